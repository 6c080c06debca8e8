//! Searches, and the checks of each response.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::Method;
use raftsearch_model::json::encode_search_request;
use raftsearch_model::{SearchRequest, VectorEncoding};
use raftsearch_workload::{Search, Write};

use super::response::Response;
use crate::driver::Driver;
use crate::http::{Endpoint, Failure, Request, Sender};
use crate::profiling::parse_profile;
use crate::recorder::Recorder;
use crate::report::RequestKind;
use crate::verification::Sample;

/// How long past a search's deadline the driver waits for its response.
const RESPONSE_SLACK: Duration = Duration::from_millis(500);

impl Driver {
    pub async fn post_search(
        &self,
        sender: Sender,
        search: &SearchRequest,
        avoided: Option<&Arc<Endpoint>>,
    ) -> Result<Bytes, Failure> {
        // A query is `f32` in a collection of any type, so its base64 has a prefix.
        let body = match self.options.corpus.vector_encoding {
            VectorEncoding::Array => encode_search_request(search),
            _ => {
                encode_search_request(&SearchRequest { vector_encoding: VectorEncoding::TypedBase64, ..search.clone() })
            }
        };
        let request = Request {
            sender,
            body: body.into(),
            ..Request::new(Method::POST, format!("{}/search", self.collection_path), search.timeout + RESPONSE_SLACK)
        };
        self.endpoints.send_with_failover(&request, avoided).await
    }

    /// Sends `search`, by default with its agent's tokens, and checks the response. Returns the response unless the search failed
    /// or was turned into a sample.
    pub async fn send_search(
        &self,
        kind: RequestKind,
        mut search: Search,
        avoided: Option<&Arc<Endpoint>>,
        scheduled: Instant,
        recorder: &Recorder,
    ) -> Option<Bytes> {
        if search.request.tokens.is_empty() {
            search.request.tokens = self.get_agent_tokens(search.agent);
        }
        let class = self.corpus.find_tenant_class(search.tenant).filter(|_| kind == RequestKind::Search);
        let class_slot = class.map(|class| recorder.get_class_slot(class, scheduled));
        let sample_number = (kind == RequestKind::Search).then(|| recorder.select_sample(class)).flatten();
        if let Some(number) = sample_number {
            Sample::prepare_request(&mut search.request, number);
        }
        search.request.profile = kind == RequestKind::Search && self.profile_sampler.select_search();
        let start_time = self.write_log.get_time();
        let sender = if kind == RequestKind::Flood { Sender::FloodingTenant } else { Sender::Agent };
        let body = self.post_search(sender, &search.request, avoided).await;
        recorder.record_outcome(kind, scheduled, body.as_ref().map(drop));
        if let Some(slot) = class_slot {
            let error_name = body.as_ref().err().map(Failure::get_name);
            self.classes.lock().get_minute(slot).searches.record(scheduled.elapsed(), error_name);
        }
        let body = body.ok()?;
        if kind == RequestKind::Search {
            recorder.record_tenant_latency(self.get_size_class(search.tenant), scheduled);
        }
        match Response::parse(&body)
            .map(|response| response.check(&search, &self.corpus, &self.write_log, &self.generations, start_time))
        {
            Ok(Ok(())) => self.checks.lock().count("responses", 1),
            Ok(Err((name, cause))) => self.report_violation(name, format!("tenant {}: {cause}", search.request.tenant)),
            Err(failure) => self.report_violation("malformed_response", failure.to_string()),
        }
        match search.request.profile.then(|| parse_profile(&body)) {
            Some(Ok(profile)) => recorder.record_profile(&profile, self.get_size_class(search.tenant)),
            Some(Err(error)) => self.report_violation("malformed_response", format!("`profile`: {error}")),
            None => {}
        }
        if sample_number.is_some() {
            self.samples.lock().push(Sample { search, class_slot, body: body.to_vec() });
            return None;
        }
        Some(body)
    }

    /// Searches for the document of `write` through a node other than `writer`. If the document is live and no other
    /// write to it overlaps the search, the response must account for it.
    pub async fn send_follow_up(&self, write: &Write, writer: Option<&Arc<Endpoint>>, recorder: &Recorder) {
        let before = self.write_log.get_snapshot(write.document);
        let mut search = self.corpus.generate_follow_up(write, before.revision);
        search.request.tokens = self.get_agent_tokens(search.agent);
        let key = self.corpus.get_key(write.document);
        let is_covered = search
            .request
            .tokens
            .iter()
            .any(|token| self.generations.has_key(token, &key) && token.index >= before.version);
        let Some(body) = self.send_search(RequestKind::Search, search, writer, Instant::now(), recorder).await else {
            return;
        };
        let is_settled = before.settled_count.is_some() && before == self.write_log.get_snapshot(write.document);
        let (true, Ok(response)) = (is_covered && is_settled && before.is_live, Response::parse(&body)) else { return };
        if response.contains_document(write.document) {
            self.checks.lock().count("follow_ups", 1);
        } else if response.has_room_for_nearest_neighbor() {
            let path = self.get_document_path(write.document);
            self.report_violation("token_not_honored", format!("a search for {path} with its token does not find it"));
        }
    }
}
