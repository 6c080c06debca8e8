//! Bulk loading.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use raftsearch_model::json::{decode_bulk_response, encode_bulk_line_as};
use raftsearch_model::limits::MAX_BODY_BYTES;
use raftsearch_model::{Change, DocumentKey, ErrorCode, Operation};
use raftsearch_workload::{Corpus, CorpusKind};
use serde::Deserialize;

use crate::driver::Driver;
use crate::http::{Failure, Request};
use crate::recorder::Recorder;
use crate::report::RequestKind;
use crate::traffic::Backoff;

const SERVER_TIMEOUT: Duration = Duration::from_secs(60);
/// How long one batch is retried.
const RETRY_TIMEOUT: Duration = Duration::from_secs(300);
const TYPICAL_LINE_BYTES: usize = 650;
const TYPICAL_COMPONENT_BYTES: usize = 13;
const TYPICAL_CHUNK_COUNT: usize = 3;
/// The documents per request of an import with `--import-rate`.
const PACED_BATCH_SIZE: u64 = 100;
const IMPORT_TENANT: &str = "imported";
/// Keeps an import to one of the driver's threads.
static IMPORT_GENERATOR: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// Returns the put of the document that is loaded at `position`.
pub(crate) fn generate_load_operation(corpus: &Corpus, position: u64) -> Operation {
    generate_put(corpus, corpus.get_load_index(position))
}

/// Returns the put of the document with `index`. A tenant's documents have consecutive indexes.
fn generate_put(corpus: &Corpus, index: u64) -> Operation {
    Operation { key: corpus.get_key(index), change: Change::Put(corpus.generate_content(index)), if_version: None }
}

fn generate_import_operation(corpus: &Corpus, position: u64) -> Operation {
    let key = DocumentKey::new(IMPORT_TENANT, position.to_string());
    Operation { key, ..generate_load_operation(corpus, position) }
}

/// A sequence of documents. The name keeps the idempotency keys of different sequences apart.
#[derive(Clone, Copy)]
struct Source {
    name: &'static str,
    generate_operation: fn(&Corpus, u64) -> Operation,
    /// Whether the driver measures other requests meanwhile, which generating a batch must not delay.
    is_paced: bool,
}

impl Driver {
    /// Returns the load positions of this instance.
    pub fn get_load_positions(&self) -> Range<u64> {
        let (count, share) = (self.options.corpus.documents, self.options.traffic.share);
        count * share.index / share.count..count * (share.index + 1) / share.count
    }

    /// Loads this instance's documents and waits until every replica has applied them.
    pub async fn load_corpus(self: &Arc<Self>, recorder: &Arc<Recorder>) -> Result<()> {
        let generate_operation =
            if self.options.collection.load_by_tenant { generate_put } else { generate_load_operation };
        let source = Source { name: "load", generate_operation, is_paced: false };
        self.send_batches(source, self.get_load_positions(), recorder).await?;
        self.wait_until_replicated(false).await
    }

    /// Loads `count` documents into a tenant that is not searched.
    pub async fn import_documents(self: &Arc<Self>, count: u64, recorder: &Arc<Recorder>) -> Result<()> {
        let start = self.imported_count.fetch_add(count, Relaxed);
        let source = Source { name: "import", generate_operation: generate_import_operation, is_paced: true };
        self.send_batches(source, start..start + count, recorder).await
    }

    fn estimate_line_bytes(&self) -> usize {
        let vector_count = if self.corpus.get_spec().kind == CorpusKind::Growth { TYPICAL_CHUNK_COUNT } else { 1 };
        TYPICAL_LINE_BYTES + TYPICAL_COMPONENT_BYTES * self.corpus.get_spec().dimensions * vector_count
    }

    async fn send_batches(
        self: &Arc<Self>,
        source: Source,
        positions: Range<u64>,
        recorder: &Arc<Recorder>,
    ) -> Result<()> {
        let (rate, start_time) = (self.options.traffic.import_rate.filter(|_| source.is_paced), Instant::now());
        let batch_size = (rate.map_or(self.options.collection.batch_size, |_| PACED_BATCH_SIZE))
            .min((MAX_BODY_BYTES / 2 / self.estimate_line_bytes()) as u64);
        let batches =
            positions.clone().step_by(batch_size as usize).map(|start| start..positions.end.min(start + batch_size));
        let wait_until_due = async |batch: Range<u64>| {
            if let Some(rate) = rate {
                let delay = Duration::from_secs_f64((batch.start - positions.start) as f64 / rate);
                tokio::time::sleep_until((start_time + delay).into()).await;
            }
            batch
        };
        stream::iter(batches)
            .then(wait_until_due)
            .map(|batch| tokio::spawn(self.clone().send_batch(source, batch, recorder.clone())))
            .buffer_unordered(self.options.collection.load_concurrency)
            .map(|result| result?)
            .try_collect()
            .await
    }

    async fn send_batch(self: Arc<Self>, source: Source, positions: Range<u64>, recorder: Arc<Recorder>) -> Result<()> {
        let count = positions.end - positions.start;
        let mut body = Vec::with_capacity(count as usize * self.estimate_line_bytes());
        let turn = if source.is_paced { Some(IMPORT_GENERATOR.lock().await) } else { None };
        for position in positions.clone() {
            encode_bulk_line_as(
                &(source.generate_operation)(&self.corpus, position),
                self.options.corpus.vector_encoding,
                &mut body,
            );
            if turn.is_some() {
                tokio::task::yield_now().await;
            }
        }
        drop(turn);
        let path = format!("{}/bulk?timeout_ms={}", self.collection_path, SERVER_TIMEOUT.as_millis());
        let request = Request {
            body: body.into(),
            idempotency_key: Some(format!("{}-{positions:?}", source.name)),
            ..Request::new(Method::POST, path, 2 * SERVER_TIMEOUT)
        };
        let (start, mut backoff) = (Instant::now(), Backoff::new(RETRY_TIMEOUT));
        while let Err(failure) = self.endpoints.choose(None).send(&request).await.and_then(|body| check_items(&body)) {
            let is_transient = matches!(failure.get_code(), Some(ErrorCode::Overloaded | ErrorCode::NoQuorum));
            recorder.count_retry(&failure);
            if !((is_transient || failure.is_outcome_unknown()) && backoff.wait().await) {
                return Err(failure).with_context(|| format!("the bulk request for documents {positions:?} failed"));
            }
        }
        recorder.record_outcome(RequestKind::Bulk, start, Ok(()));
        recorder.count_documents(count);
        Ok(())
    }
}

/// Returns the first error of a bulk response.
fn check_items(body: &[u8]) -> Result<(), Failure> {
    #[derive(Deserialize)]
    struct Summary {
        errors: bool,
    }
    if serde_json::from_slice(body).is_ok_and(|summary: Summary| !summary.errors) {
        return Ok(());
    }
    let items = decode_bulk_response(body).map_err(|error| Failure::MalformedResponse(error.message))?;
    items.into_iter().try_for_each(|item| item.map(drop).map_err(Failure::Api))
}
