//! Sends batches concurrently, and keeps the file's order for each document.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use bytes::Bytes;
use memchr::{memchr, memchr_iter, memrchr};
use parking_lot::Mutex;
use raftsearch_client::{ClientError, Collection};
use raftsearch_model::{Error, ErrorCode, TokenSet, WriteOptions, WriteResult};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::batch::Batch;
use super::checkpoint::{KEY_RETENTION, PartState};
use super::report::{BatchOrigin, Report};
use super::vectors::encode_vectors;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// A slower batch lowers the concurrency, so that requests which share a slow link stay within their timeout.
const TARGET_BATCH_DURATION: Duration = Duration::from_secs(8);

const EXPIRED_KEY: &str = "the idempotency key of the interrupted request has expired";
const UNREPEATABLE_PART: &str = "the interrupted import may have applied this row, in a request that is now too large to \
                                 repeat; check the document";

type Outcomes = Vec<raftsearch_model::Result<WriteResult>>;

struct Upload {
    batch: Batch,
    task: JoinHandle<Result<(Outcomes, Duration)>>,
}

pub async fn upload_batches(
    collection: Collection,
    mut batches: mpsc::Receiver<Result<Option<Batch>>>,
    max_concurrency: usize,
    report: &Arc<Mutex<Report>>,
) -> Result<()> {
    let mut uploads = VecDeque::<Upload>::new();
    let max_body_bytes = Arc::new(AtomicUsize::new(usize::MAX));
    let mut concurrency = 1;
    let read_result = loop {
        let mut batch = match batches.recv().await.context("the thread that reads the file has panicked")? {
            Ok(Some(batch)) => batch,
            end => break end.map(drop),
        };
        // Two rows of one document are never in progress together, so that the later row wins.
        while uploads.len() >= concurrency
            || uploads.iter().any(|upload| !upload.batch.key_hashes.is_disjoint(&batch.key_hashes))
        {
            let is_slow = finish_oldest(&collection, &mut uploads, report).await? > TARGET_BATCH_DURATION;
            concurrency = (if is_slow { concurrency - 1 } else { concurrency + 1 }).clamp(1, max_concurrency);
        }
        let origin = report.lock().begin_batch(&batch)?;
        let lines = std::mem::take(&mut batch.body).into();
        let upload = write_lines(collection.clone(), lines, origin, report.clone(), max_body_bytes.clone());
        uploads.push_back(Upload { batch, task: tokio::spawn(upload) });
    };
    while !uploads.is_empty() {
        finish_oldest(&collection, &mut uploads, report).await?;
    }
    read_result
}

/// Writes `lines` in order, and halves a part whose size a proxy refuses. `report` records the parts, so that a resumed
/// import sends the same ones under the same idempotency keys. Only a lowered limit splits them further, if they are
/// repeatable. Each key covers the earlier parts and their versions, so that all parts after a repeated one apply again.
async fn write_lines(
    collection: Collection,
    lines: Bytes,
    origin: BatchOrigin,
    report: Arc<Mutex<Report>>,
    max_body_bytes: Arc<AtomicUsize>,
) -> Result<(Outcomes, Duration)> {
    let (mut outcomes, start) = (Vec::new(), Instant::now());
    let import_id = report.lock().checkpoint.import_id;
    let BatchOrigin { first_row_index, is_unrepeatable, is_repetition, first_send_time } = origin;
    let seed = if is_unrepeatable { 0 } else { first_send_time.duration_since(UNIX_EPOCH)?.as_nanos() as u64 };
    let (mut parts, mut previous_hash) = (vec![lines], seed);
    while let Some(part) = parts.pop().filter(|part| !part.is_empty()) {
        let middle = memrchr(b'\n', &part[..part.len() / 2]).or_else(|| memchr(b'\n', &part[..part.len() - 1]));
        let hash = xxh3_64_with_seed(&part, previous_hash);
        let key = format!("import-{import_id:x}-{first_row_index}-{}-{hash:x}", outcomes.len());
        let mut refusal = Error::new(ErrorCode::TooLarge, "the row was too large for the interrupted import");
        let earlier_state = report.lock().get_part_state(first_row_index, &key);
        let may_fit = middle.is_none() || part.len() <= max_body_bytes.load(Ordering::Relaxed);
        if earlier_state.map_or(may_fit, |state| state == PartState::Sent) {
            report.lock().record_part(origin, &key, PartState::Sent)?;
            let options = WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: Some(key.clone()) };
            // The parts and their keys do not depend on the encoding, which an upgrade may change before a retry.
            let (encoding, lines) = (collection.get_vector_encoding(), part.clone());
            let body = tokio::task::spawn_blocking(move || encode_vectors(&lines, encoding)).await?.into();
            // The client counts a key's age only from its own first attempt.
            let reuses_key = if is_unrepeatable { earlier_state.is_some() } else { is_repetition };
            let key_age = first_send_time.elapsed().ok().filter(|_| reuses_key);
            let timeout =
                key_age.map_or(Some(Duration::MAX), |age| KEY_RETENTION.checked_sub(age)).context(EXPIRED_KEY)?;
            let write = tokio::time::timeout(timeout, collection.write_bulk_lines(body, &options));
            match write.await.ok().context(EXPIRED_KEY)? {
                Err(ClientError::Api(error)) if error.code == ErrorCode::TooLarge => {
                    max_body_bytes.fetch_min(part.len() - 1, Ordering::Relaxed);
                    if earlier_state.is_some() {
                        let error = Error::new(ErrorCode::TooLarge, UNREPEATABLE_PART);
                        outcomes.extend(memchr_iter(b'\n', &part).map(|_| Err(error.clone())));
                        previous_hash = hash;
                        continue;
                    }
                    refusal = error;
                }
                result => {
                    let part_outcomes = result?;
                    // A resumed import repeats the lines that failed for a transient cause, so no later part may precede them.
                    let mut errors = part_outcomes.iter().filter_map(|outcome| outcome.clone().err());
                    if errors.any(|error| ClientError::Api(error).is_transient()) {
                        parts.clear();
                    }
                    // A part whose key has expired gets new versions. An unrepeatable one is never sent that late.
                    let results = part_outcomes.iter().flatten().filter(|_| !is_unrepeatable);
                    previous_hash =
                        results.fold(hash, |seed, result| xxh3_64_with_seed(&result.token.index.to_le_bytes(), seed));
                    outcomes.extend(part_outcomes);
                    continue;
                }
            }
        }
        report.lock().record_part(origin, &key, PartState::Split)?;
        if let Some(middle) = middle {
            parts.extend([part.slice(middle + 1..), part.slice(..=middle)]);
        } else {
            outcomes.push(Err(refusal));
            previous_hash = hash;
        }
    }
    Ok((outcomes, start.elapsed()))
}

/// Returns how long the upload took.
async fn finish_oldest(
    collection: &Collection,
    uploads: &mut VecDeque<Upload>,
    report: &Mutex<Report>,
) -> Result<Duration> {
    let Some(Upload { batch, task }) = uploads.pop_front() else { return Ok(Duration::ZERO) };
    let (outcomes, duration) =
        task.await?.with_context(|| format!("cannot write the rows from line {}", batch.rows[0].line_number))?;
    let tokens = outcomes.iter().filter_map(|outcome| match outcome {
        Ok(result) => Some(result.token),
        Err(error) => error.token.as_deref().copied(),
    });
    if tokens.clone().any(|token| report.lock().checkpoint.needs_hash(token)) {
        let newest_tokens = Vec::from(TokenSet::from(Vec::from_iter(tokens.clone())));
        let expected = Vec::from_iter(report.lock().checkpoint.hashed_tokens.values().copied());
        let hashed_tokens = match collection.hash_tokens(&newest_tokens, &expected).await {
            // The checks at the end of the import and before it resumes report the cause.
            Err(error) if error.get_code() == Some(ErrorCode::InvalidToken) && expected.is_empty() => Vec::new(),
            result => result.context("cannot confirm the imported rows")?,
        };
        let known_tokens = hashed_tokens.into_iter().filter(|hashed| hashed.hash != Default::default());
        report.lock().checkpoint.hashed_tokens = known_tokens.map(|hashed| (hashed.token.shard, hashed)).collect();
    }
    let mut report = report.lock();
    tokens.for_each(|token| report.checkpoint.tokens.insert(token));
    report.record_batch(&batch, outcomes).map(|()| duration)
}
