//! Records the outcomes of rows: the counts, the file of rejected rows, and the checkpoint.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use raftsearch_client::{ClientError, Collection};
use raftsearch_model::{ErrorCode, WriteResult};
use serde_json::json;

use super::batch::Batch;
use super::checkpoint::{Checkpoint, Counts, PartState, has_key_expired};
use super::source::Row;
use super::upload::UNREPEATABLE_PART;

/// How many rejections are also shown on the terminal.
const SHOWN_REJECTIONS: u64 = 5;

#[derive(clap::Args)]
pub struct ReportArguments {
    /// Record the progress in this file, and resume from it if it exists. A finished import removes it.
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Append rejected rows, with their line numbers and reasons, to this JSON Lines file.
    #[arg(long, value_name = "FILE", default_value = "rejected-rows.jsonl")]
    rejects: PathBuf,
    /// Stop once more rows than this have been rejected.
    #[arg(long, value_name = "ROWS", default_value_t = 10_000)]
    max_rejects: u64,
}

pub struct Report {
    arguments: ReportArguments,
    pub checkpoint: Checkpoint,
    /// Whether a version conflict means that the row is skipped on purpose.
    skips_conflicts: bool,
    /// The hash of the document's key of each put that this process has imported.
    put_key_hashes: Vec<u64>,
    progress_bar: ProgressBar,
}

/// What the idempotency keys of a batch depend on, besides its lines.
#[derive(Clone, Copy)]
pub struct BatchOrigin {
    pub first_row_index: u64,
    pub is_unrepeatable: bool,
    /// Whether an interrupted import may have used the keys.
    pub is_repetition: bool,
    pub first_send_time: SystemTime,
}

/// Formats a rejection for the terminal.
pub fn describe_rejection(line_number: u64, reason: &str) -> String {
    format!("line {line_number}: {}", reason.replace(char::is_control, " "))
}

impl Report {
    /// `options` describes everything besides `file` that the requests depend on.
    pub async fn open(
        arguments: ReportArguments,
        collection: &Collection,
        file: &Path,
        options: &str,
        skips_conflicts: bool,
        progress_bar: ProgressBar,
    ) -> Result<Self> {
        let checkpoint = match &arguments.checkpoint {
            Some(path) => Checkpoint::load(path, file, options, collection)
                .await
                .with_context(|| format!("cannot resume from {}", path.display()))?,
            None => Checkpoint::new(),
        };
        let mut report = Self { arguments, checkpoint, skips_conflicts, put_key_hashes: Vec::new(), progress_bar };
        report.save_progress(report.checkpoint.counts, "")?;
        Ok(report)
    }

    fn has_checkpoint_file(&self) -> bool {
        self.arguments.checkpoint.is_some()
    }

    /// Records that `batch` is about to be sent. A node may commit a request in several entries, whose keys expire one by
    /// one, so an expired batch that is repeatable gets new keys. One that expires after it was formed keeps them, and fails.
    pub fn begin_batch(&mut self, batch: &Batch) -> Result<BatchOrigin> {
        let Checkpoint { append_times, send_times, resent_batches, .. } = &mut self.checkpoint;
        if batch.is_expired && send_times.get(&batch.first_row_index).is_some_and(|&time| has_key_expired(time)) {
            send_times.remove(&batch.first_row_index);
            resent_batches.insert(batch.first_row_index);
        }
        let times = if batch.is_unrepeatable { append_times } else { send_times };
        let origin = BatchOrigin {
            first_row_index: batch.first_row_index,
            is_unrepeatable: batch.is_unrepeatable,
            is_repetition: times.contains_key(&batch.first_row_index),
            first_send_time: *times.entry(batch.first_row_index).or_insert_with(SystemTime::now),
        };
        self.save_progress(self.checkpoint.counts, "").map(|()| origin)
    }

    /// Records the `state` of the request `key`. Unless its batch is unrepeatable, only a split counts.
    pub fn record_part(&mut self, origin: BatchOrigin, key: &str, state: PartState) -> Result<()> {
        if state == PartState::Sent && !origin.is_unrepeatable {
            return Ok(());
        }
        self.checkpoint.append_parts.entry(origin.first_row_index).or_default().insert(key.to_owned(), state);
        self.save_progress(self.checkpoint.counts, "")
    }

    pub fn get_part_state(&self, first_row_index: u64, key: &str) -> Option<PartState> {
        self.checkpoint.append_parts.get(&first_row_index)?.get(key).copied()
    }

    /// Records the next `batch` of the file. `outcomes` has an item for each row without a defect.
    pub fn record_batch(&mut self, batch: &Batch, outcomes: Vec<raftsearch_model::Result<WriteResult>>) -> Result<()> {
        let imported_lines = batch.put_key_hashes.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_ok());
        self.put_key_hashes.extend(imported_lines.filter_map(|(key_hash, _)| *key_hash));
        let mut outcomes = outcomes.into_iter().zip(&batch.may_be_outdated);
        let (mut counts, mut rejections) = (self.checkpoint.counts, String::new());
        counts.skipped += batch.superseded_count;
        counts.possibly_applied += batch.unrepeatable_count;
        for row in &batch.rows {
            let reason = match &row.defect {
                Some(defect) => defect.clone(),
                None => match outcomes.next().context("the bulk response has too few items")? {
                    (Ok(_), _) => {
                        counts.imported += 1;
                        continue;
                    }
                    (Err(error), &may_be_outdated)
                        if (self.skips_conflicts || may_be_outdated) && error.code == ErrorCode::VersionConflict =>
                    {
                        counts.skipped += 1;
                        continue;
                    }
                    (Err(error), _) if batch.is_repetition && error.message == UNREPEATABLE_PART => {
                        counts.possibly_applied += 1;
                        error.message
                    }
                    (Err(error), _)
                        if batch.is_repetition
                            && matches!(error.code, ErrorCode::VersionConflict | ErrorCode::NotFound) =>
                    {
                        counts.possibly_applied += 1;
                        let cause = describe_row_error(row, ClientError::Api(error))?;
                        format!("the interrupted import may have applied this row: {cause}")
                    }
                    (Err(error), _) => describe_row_error(row, ClientError::Api(error))?,
                },
            };
            counts.rejected += 1;
            if counts.rejected <= SHOWN_REJECTIONS {
                self.progress_bar.suspend(|| super::print_notice(describe_rejection(row.line_number, &reason)));
            }
            rejections += &format!("{}\n", json!({"line": row.line_number, "reason": reason, "row": row.json}));
        }
        self.save_progress(counts, &rejections)?;
        let limit = self.arguments.max_rejects;
        ensure!(
            counts.rejected - counts.possibly_applied <= limit,
            "more rows were rejected than --max-rejects {limit} allows"
        );
        Ok(())
    }

    /// With a checkpoint, it syncs `rejections`, because a resumed import skips their rows. A pipe cannot be synced.
    fn append_rejections(&self, rejections: &str) -> std::io::Result<()> {
        let path = &self.arguments.rejects;
        let mut file = File::options().create(true).append(true).open(path)?;
        let length = file.metadata()?.len();
        // A resumed import would append its first line to a torn one.
        file.write_all(rejections.as_bytes()).inspect_err(|_| drop(file.set_len(length)))?;
        if self.has_checkpoint_file() && file.metadata()?.is_file() {
            file.sync_all()?;
            File::open(path.canonicalize()?.with_file_name("."))?.sync_all()?;
        }
        Ok(())
    }

    fn save_progress(&mut self, counts: Counts, rejections: &str) -> Result<()> {
        if !rejections.is_empty() {
            let path = &self.arguments.rejects;
            self.append_rejections(rejections).with_context(|| format!("cannot write {}", path.display()))?;
        }
        self.checkpoint.counts = counts;
        let row_count = self.checkpoint.get_row_count();
        self.checkpoint.append_times.retain(|&index, _| index >= row_count);
        self.checkpoint.send_times.retain(|&index, _| index >= row_count);
        self.checkpoint.resent_batches.retain(|&index| index >= row_count);
        self.checkpoint.append_parts.retain(|&index, _| index >= row_count);
        self.progress_bar.set_message(format!("{row_count} rows"));
        if let Some(path) = &self.arguments.checkpoint {
            self.checkpoint.save(path).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    /// Prints the counts, and fails if `result` is an error or a row was rejected.
    pub fn finish(&mut self, result: Result<()>) -> Result<()> {
        self.progress_bar.finish_and_clear();
        let Counts { imported, skipped, rejected, .. } = self.checkpoint.counts;
        let elapsed = self.progress_bar.elapsed();
        let mut summary =
            format!("{imported} rows imported, {skipped} skipped, {rejected} rejected in {elapsed:.1?}\n");
        self.put_key_hashes.sort_unstable();
        let replacement_count = self.put_key_hashes.windows(2).filter(|pair| pair[0] == pair[1]).count();
        if replacement_count > 0 {
            summary += &format!("{replacement_count} rows replaced an earlier row with the same id\n");
        }
        // A closed output must not fail an import that has ended.
        std::io::stdout().write_all(summary.as_bytes()).ok();
        if let Some(path) = self.arguments.checkpoint.as_ref().filter(|path| path.exists()) {
            result.context("the import stopped, and the same command resumes it")?;
            fs::remove_file(path)?;
        } else {
            result?;
        }
        ensure!(rejected == 0, "{rejected} rows were rejected; see {}", self.arguments.rejects.display());
        Ok(())
    }
}

/// Returns the reason for rejecting `row`, or fails if `error` is not the row's fault.
fn describe_row_error(row: &Row, error: ClientError) -> Result<String> {
    match error {
        ClientError::Api(ref api_error) if !error.is_transient() && api_error.code != ErrorCode::CollectionNotFound => {
            // The server numbers the lines of the request, not those of the file.
            let message = api_error.message.strip_prefix("line ").and_then(|rest| rest.split_once(": "));
            Ok(message.map_or(api_error.message.as_str(), |(_, reason)| reason).to_owned())
        }
        error => bail!("cannot write the row on line {}: {error}", row.line_number),
    }
}
