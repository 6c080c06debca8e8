//! Compares the stored documents with the acknowledged writes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use raftsearch_model::json::decode_document;
use raftsearch_model::{Document, ErrorCode};

use crate::driver::Driver;
use crate::http::Request;
use crate::traffic::Backoff;

const CONCURRENCY: usize = 192;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// About how many loaded documents are read besides the written ones. The document count covers the rest.
const LOADED_SAMPLE_COUNT: u64 = 2000;

impl Driver {
    /// Returns the number of live documents that follows from this instance's write log.
    pub fn compute_document_count(&self) -> u64 {
        let loaded_count = self.options.corpus.documents;
        let initial_count = loaded_count + self.imported_count.load(Relaxed);
        self.write_log.list_documents().into_iter().fold(initial_count, |count, document| {
            count + u64::from(self.write_log.get_snapshot(document).is_live) - u64::from(document < loaded_count)
        })
    }

    pub(super) async fn check_document_count(&self) -> Result<()> {
        let (count, expected) = (self.get_collection().await?.document_count, self.compute_document_count());
        if count != Some(expected) {
            self.report_violation("wrong_document_count", format!("the count is {count:?}, expected {expected}"));
        }
        Ok(())
    }

    /// Reads every document that was written, and a sample of the loaded ones.
    pub(super) async fn read_back_documents(self: &Arc<Self>) -> Result<()> {
        let loaded_count = self.options.corpus.documents;
        let loaded = (0..loaded_count).step_by(loaded_count.div_ceil(LOADED_SAMPLE_COUNT) as usize);
        let loaded = loaded.filter(|&document| self.is_tenant_driven(self.corpus.get_tenant(document)));
        stream::iter(self.write_log.list_documents().into_iter().chain(loaded))
            .map(|document| tokio::spawn(self.clone().read_back_document(document)))
            .buffer_unordered(CONCURRENCY)
            .map(|result| result?)
            .try_collect()
            .await
    }

    async fn read_back_document(self: Arc<Self>, index: u64) -> Result<()> {
        let state = self.write_log.list_states(index).pop().and_then(|(_, state)| state);
        let mut expected = state.map(|state| state.generate_document(&self.corpus, index));
        let actual = self.get_document(index).await?;
        if let (Some(expected @ Document { version: 0, .. }), Some(actual)) = (&mut expected, &actual) {
            expected.version = actual.version;
        }
        self.checks.lock().count("read_backs", 1);
        if actual != expected {
            let [actual, expected] = [actual, expected].map(|document| document.map(|document| document.version));
            let path = self.get_document_path(index);
            self.report_violation(
                "lost_write",
                format!("{path} at version {actual:?} differs from the write at {expected:?}"),
            );
        }
        Ok(())
    }

    async fn get_document(&self, index: u64) -> Result<Option<Document>> {
        let request = Request::new(Method::GET, self.get_document_path(index), REQUEST_TIMEOUT);
        let mut backoff = Backoff::new(RETRY_TIMEOUT);
        loop {
            match self.endpoints.choose(None).send(&request).await {
                Ok(body) => return Ok(Some(decode_document(&body)?)),
                Err(failure) if failure.get_code() == Some(ErrorCode::NotFound) => return Ok(None),
                Err(_) if backoff.wait().await => {}
                Err(failure) => return Err(failure).with_context(|| format!("GET {} failed", request.path)),
            }
        }
    }
}
