//! Sends batches concurrently, and keeps the file's order for each document.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use memchr::{memchr, memrchr};
use raftsearch_client::{ClientError, Collection};
use raftsearch_model::{ErrorCode, WriteOptions, WriteResult};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::batch::Batch;
use super::report::Report;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

type Outcomes = Vec<raftsearch_model::Result<WriteResult>>;

struct Upload {
    batch: Batch,
    task: JoinHandle<raftsearch_client::Result<Outcomes>>,
}

pub async fn upload_batches(
    collection: Collection,
    mut batches: mpsc::Receiver<Result<Option<Batch>>>,
    concurrency: usize,
    report: &mut Report,
) -> Result<()> {
    let mut uploads = VecDeque::<Upload>::new();
    let max_body_bytes = Arc::new(AtomicUsize::new(usize::MAX));
    let read_result = loop {
        let mut batch = match batches.recv().await.context("the thread that reads the file has panicked")? {
            Ok(Some(batch)) => batch,
            end => break end.map(drop),
        };
        // Two rows of one document are never in progress together, so that the later row wins.
        while uploads.len() >= concurrency
            || uploads.iter().any(|upload| !upload.batch.key_hashes.is_disjoint(&batch.key_hashes))
        {
            finish_oldest(&mut uploads, report).await?;
        }
        let lines = std::mem::take(&mut batch.body).into();
        let task = tokio::spawn(write_lines(collection.clone(), lines, max_body_bytes.clone()));
        uploads.push_back(Upload { batch, task });
    };
    while !uploads.is_empty() {
        finish_oldest(&mut uploads, report).await?;
    }
    read_result
}

/// Writes `lines` in order, in requests of up to `max_body_bytes`, which shrinks whenever a proxy refuses a request's size.
async fn write_lines(
    collection: Collection,
    mut lines: Bytes,
    max_body_bytes: Arc<AtomicUsize>,
) -> raftsearch_client::Result<Outcomes> {
    let options = WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: None };
    let mut outcomes = Vec::new();
    while let Some(first_line_end) = memchr(b'\n', &lines) {
        let limit = max_body_bytes.load(Ordering::Relaxed).min(lines.len());
        let end = memrchr(b'\n', &lines[..limit]).unwrap_or(first_line_end);
        match collection.write_bulk_lines(lines.slice(..=end), &options).await {
            Err(ClientError::Api(error)) if error.code == ErrorCode::TooLarge && end > first_line_end => {
                max_body_bytes.fetch_min(end / 2, Ordering::Relaxed);
                continue;
            }
            Err(ClientError::Api(error)) if error.code == ErrorCode::TooLarge => outcomes.push(Err(error)),
            result => outcomes.extend(result?),
        }
        lines = lines.slice(end + 1..);
    }
    Ok(outcomes)
}

async fn finish_oldest(uploads: &mut VecDeque<Upload>, report: &mut Report) -> Result<()> {
    let Some(Upload { batch, task }) = uploads.pop_front() else { return Ok(()) };
    let outcomes =
        task.await?.with_context(|| format!("cannot write the rows from line {}", batch.rows[0].line_number))?;
    report.record_batch(&batch.rows, outcomes)
}
