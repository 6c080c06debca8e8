//! Sends the requests of the checked collection, and records each attempt.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hyper::Method;
use parking_lot::Mutex;
use raftsearch_model::limits::MAX_CHUNKS;
use raftsearch_model::{
    Change, ChangesRequest, CollectionSettings, Document, DocumentKey, IncludedChunks, Operation, Result,
    SearchRequest, SearchResponse, WriteOptions, WriteResult, json,
};
use raftsearch_oracle::{Call, Condition, Event, FeedReader, History, check_history};

use crate::health::Cluster;
use crate::history_file::{Attempt, HistoryFile};
use crate::http::Request;
use crate::probing::record_overloads;

/// How long after a request's own timeout the client closes the connection.
pub const RESPONSE_MARGIN: Duration = Duration::from_secs(1);

/// The results of a write's operations.
pub type WriteResults = Result<Vec<Result<WriteResult>>>;

pub struct Recorder {
    pub cluster: Arc<Cluster>,
    /// The collection's URL path.
    pub path: String,
    /// Whether documents have chunks. Their stored order is that of their ids.
    pub has_chunks: bool,
    history: Mutex<History>,
    /// Line `i` is event `i`.
    file: HistoryFile,
}

impl Recorder {
    pub fn new(cluster: Arc<Cluster>, path: String, settings: CollectionSettings, file: &Path) -> anyhow::Result<Self> {
        let mut history = History::new(settings);
        history.begin_period(Condition::MetadataOutage, Duration::ZERO);
        Ok(Self { cluster, path, has_chunks: false, history: Mutex::new(history), file: HistoryFile::create(file)? })
    }

    /// Returns the settings after the last reindex, which may not have switched yet.
    pub fn get_last_settings(&self) -> CollectionSettings {
        self.history.lock().get_settings(u64::MAX).clone()
    }

    /// Repeats `count` recent writes that have an idempotency key: every 50th one, backward from the last.
    pub async fn repeat_keyed_writes(&self, url: &str, count: usize) {
        let select_write = |event: &Event| match &event.call {
            Call::Write { operations, is_bulk, idempotency_key: key @ Some(_), .. } => {
                Some((operations.clone(), *is_bulk, key.clone()))
            }
            _ => None,
        };
        let writes: Vec<_> =
            self.history.lock().events.iter().rev().filter_map(select_write).step_by(50).take(count).collect();
        for (operations, is_bulk, idempotency_key) in writes {
            self.write(url, &operations, is_bulk, &WriteOptions { idempotency_key, ..WriteOptions::default() }, None)
                .await;
        }
    }

    /// Tells the checker that the collection is about to be reindexed to `settings`.
    pub fn record_reindex(&self, settings: CollectionSettings) {
        self.history.lock().reindexes.push(settings);
        self.begin_period(Condition::Reindex { generation: self.get_generation() }, self.cluster.start.elapsed());
    }

    /// Returns the number of reindexes, including an unfinished one.
    pub fn get_generation(&self) -> usize {
        self.history.lock().reindexes.len()
    }

    /// See [`History::begin_period`].
    pub fn begin_period(&self, condition: Condition, start: Duration) {
        self.history.lock().begin_period(condition, start);
    }

    /// Records that `condition` has ended by now.
    pub fn end_period(&self, condition: Condition) {
        self.history.lock().end_period(condition, self.cluster.start.elapsed());
    }

    /// Tells the history the ranges of the collection's last generation, if it needs them.
    pub async fn record_ranges(&self, url: &str) -> anyhow::Result<()> {
        if !self.history.lock().has_current_ranges() {
            let shards =
                self.cluster.http.get::<json::ShardListJson>(url, &format!("{}/shards", self.path)).await?.shards;
            self.history.lock().record_ranges(&shards);
        }
        anyhow::ensure!(self.history.lock().has_current_ranges(), "{url} does not list the current shards");
        Ok(())
    }

    /// Tells the history that `parent` was split into `children`.
    pub async fn record_split(&self, url: &str, parent: u32, children: &[u32]) -> anyhow::Result<()> {
        let shards = self.cluster.http.get::<json::ShardListJson>(url, &format!("{}/shards", self.path)).await?.shards;
        anyhow::ensure!(
            self.history.lock().record_split(parent, children.try_into()?, &shards),
            "{url} does not list the shards {children:?}"
        );
        Ok(())
    }

    /// See [`History::list_live_shards`].
    pub fn list_live_shards(&self) -> Vec<u32> {
        self.history.lock().list_live_shards()
    }

    /// See [`History::find_shard_key`].
    pub fn find_shard_key(&self, shard: u32, tenants: &[&str]) -> DocumentKey {
        self.history.lock().find_shard_key(shard, tenants, "final-")
    }

    /// Writes `operations`, of which there is one unless `is_bulk`. With `cancel_after`, the client disconnects early.
    pub async fn write(
        &self,
        url: &str,
        operations: &[Operation],
        is_bulk: bool,
        options: &WriteOptions,
        cancel_after: Option<Duration>,
    ) -> Option<WriteResults> {
        let mut request = match is_bulk {
            true => self.create_bulk_request(operations, options.timeout),
            false => self.create_write_request(&operations[0], options.timeout),
        };
        request.idempotency_key.clone_from(&options.idempotency_key);
        request.timeout = cancel_after.unwrap_or(options.timeout + RESPONSE_MARGIN);
        let (name, decode): (_, fn(&[u8]) -> WriteResults) = match is_bulk {
            true => ("bulk", json::decode_bulk_response),
            false => ("write", |body| Ok(vec![Ok(json::decode_write_result(body)?)])),
        };
        let (operations, idempotency_key) = (operations.to_vec(), options.idempotency_key.clone());
        self.send(url, name, &request, decode, |result| Call::Write { operations, is_bulk, idempotency_key, result })
            .await
    }

    pub async fn get(&self, url: &str, key: &DocumentKey, timeout: Duration) -> Option<Result<Document>> {
        let mut request = Request::new(Method::GET, self.format_document_target(key, timeout), "");
        request.timeout = timeout + RESPONSE_MARGIN;
        self.send(url, "get", &request, json::decode_document, |result| Call::Get { key: key.clone(), result }).await
    }

    pub async fn search(&self, url: &str, search: SearchRequest) -> Option<Result<SearchResponse>> {
        let mut search = SearchRequest { include_positions: true, include_vector: true, ..search };
        if self.has_chunks {
            search.include_chunks = IncludedChunks::Best(MAX_CHUNKS);
        }
        let body = json::encode_search_request(&search);
        let mut request = Request::new(Method::POST, format!("{}/search", self.path), body);
        request.timeout = search.timeout + RESPONSE_MARGIN;
        // The checker expects all chunks in their stored order.
        let create_call = |mut result: Option<Result<SearchResponse>>| {
            for hit in result.iter_mut().flatten().flat_map(|response| &mut response.hits) {
                hit.document.content.chunks.sort_by(|left, right| left.id.cmp(&right.id));
            }
            Call::Search { request: SearchRequest { include_chunks: IncludedChunks::All, ..search }, result }
        };
        self.send(url, "search", &request, json::decode_search_response, create_call).await
    }

    /// Reads a page of `reader`. Each read that it amounts to is an event, whose line refers to that of the first.
    /// Returns whether it was the last page.
    pub async fn read_changes(
        &self,
        url: &str,
        changes: &ChangesRequest,
        reader: &mut FeedReader,
        keys: &[DocumentKey],
    ) -> bool {
        let body = json::encode_changes_request(changes);
        let mut request = Request::new(Method::POST, format!("{}/changes", self.path), body);
        request.timeout = changes.timeout + RESPONSE_MARGIN;
        let attempt = Attempt::send(&self.cluster, url, "changes", &request, json::decode_changes_page).await;
        let Some(Attempt { start, end, result: Some(result), line }) = attempt else { return false };
        let is_last = result.as_ref().is_ok_and(|page| !page.has_more);
        let reads = reader.apply_response(result, keys);
        let reads = reads.inspect_err(|message| self.cluster.report_violation(format!("at {end:?}: {message}")));
        let reads = reads.unwrap_or_default();
        self.cluster.findings.lock().add_count("checks", "reads of the change feed", reads.len() as u64);
        let mut history = self.history.lock();
        let reference = format!(r#"{{"request_of_event":{}}}"#, history.events.len());
        for (index, call) in reads.into_iter().enumerate() {
            history.push(Event { start, end, call });
            self.file.append_line(if index == 0 { &line } else { &reference });
        }
        is_last
    }

    /// Checks the record, and adds the verdict to the cluster's findings.
    pub fn check_record(&self) -> anyhow::Result<()> {
        let mut history = self.history.lock();
        record_overloads(&mut history);
        let verdict = check_history(&history);
        verdict.violations.iter().for_each(|violation| self.cluster.report_violation(violation));
        let mut findings = self.cluster.findings.lock();
        findings.add_count("checks", "events", history.events.len() as u64);
        findings.add_count("checks", "searches equal to the oracle", verdict.ranked_search_count as u64);
        findings.add_count("checks", "undecided events", verdict.undecided_events.len() as u64);
        self.file.flush_lines()
    }

    fn format_document_target(&self, key: &DocumentKey, timeout: Duration) -> String {
        format!("{}/documents/{}?tenant={}&timeout_ms={}", self.path, key.id, key.tenant, timeout.as_millis())
    }

    fn create_write_request(&self, operation: &Operation, timeout: Duration) -> Request {
        let mut target = self.format_document_target(&operation.key, timeout);
        target.extend(operation.if_version.map(|version| format!("&if_version={version}")));
        match &operation.change {
            Change::Put(content) => Request::new(Method::PUT, target, json::encode_content(content)),
            Change::Versioned { .. } | Change::VersionedOrEqual { .. } | Change::Copied { .. } | Change::Guarded(_) => {
                unreachable!("a history has only puts, patches and deletes")
            }
            Change::Patch(_) | Change::Edit(_) => {
                Request::new(Method::PATCH, target, json::encode_change(&operation.change))
            }
            Change::Delete => Request::new(Method::DELETE, target, ""),
        }
    }

    fn create_bulk_request(&self, operations: &[Operation], timeout: Duration) -> Request {
        let mut body = Vec::new();
        operations.iter().for_each(|operation| json::encode_bulk_line(operation, &mut body));
        Request::new(Method::POST, format!("{}/bulk?timeout_ms={}", self.path, timeout.as_millis()), body)
    }

    async fn send<T: Clone>(
        &self,
        url: &str,
        name: &str,
        request: &Request,
        decode_body: fn(&[u8]) -> Result<T>,
        create_call: impl FnOnce(Option<Result<T>>) -> Call,
    ) -> Option<Result<T>> {
        let Attempt { start, end, result, line } =
            Attempt::send(&self.cluster, url, name, request, decode_body).await?;
        let event = Event { start, end, call: create_call(result.clone()) };
        let mut history = self.history.lock();
        history.push(event);
        self.file.append_line(&line);
        result
    }
}
