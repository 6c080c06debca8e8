//! Sends batches concurrently, and keeps the file's order for each document.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result};
use raftsearch_client::Collection;
use raftsearch_model::{WriteOptions, WriteResult};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::batch::Batch;
use super::report::Report;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

struct Upload {
    batch: Batch,
    task: JoinHandle<raftsearch_client::Result<Vec<raftsearch_model::Result<WriteResult>>>>,
}

pub async fn upload_batches(
    collection: Collection,
    mut batches: mpsc::Receiver<Result<Batch>>,
    concurrency: usize,
    report: &mut Report,
) -> Result<()> {
    let mut uploads = VecDeque::<Upload>::new();
    let read_result = loop {
        let mut batch = match batches.recv().await {
            Some(Ok(batch)) => batch,
            end => break end.transpose().map(drop),
        };
        // Two rows of one document are never in progress together, so that the later row wins.
        while uploads.len() >= concurrency
            || uploads.iter().any(|upload| !upload.batch.key_hashes.is_disjoint(&batch.key_hashes))
        {
            finish_oldest(&mut uploads, report).await?;
        }
        let (collection, body) = (collection.clone(), std::mem::take(&mut batch.body));
        let options = WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: None };
        let task = tokio::spawn(async move { collection.write_bulk_lines(body.into(), &options).await });
        uploads.push_back(Upload { batch, task });
    };
    while !uploads.is_empty() {
        finish_oldest(&mut uploads, report).await?;
    }
    read_result
}

async fn finish_oldest(uploads: &mut VecDeque<Upload>, report: &mut Report) -> Result<()> {
    let Some(Upload { batch, task }) = uploads.pop_front() else { return Ok(()) };
    let outcomes =
        task.await?.with_context(|| format!("cannot write the rows from line {}", batch.rows[0].line_number))?;
    report.record_batch(&batch.rows, outcomes)
}
