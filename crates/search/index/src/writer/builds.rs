//! Runs builds in the background and installs their segments.

use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_blockfile::Corruption;
use raftsearch_runtime::{Pool, Runtime};

use super::limiter::Refusal;
use super::state::{PendingBuild, State};
use crate::IndexError;
use crate::build::{Builder, BuiltSegment, NO_ROW};
use crate::source::Snapshot;

/// The delay after the first failure. It doubles with each further one, up to `MAX_RETRY_DELAY`.
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// How often a large build asks the limiter again.
const ADMISSION_INTERVAL: Duration = Duration::from_millis(50);

impl State {
    pub(super) fn start_build(&self, build: &PendingBuild) {
        BuildJob { state: self.this.clone(), is_cancelled: build.is_cancelled.clone(), retry_delay: RETRY_DELAY }
            .spawn(&self.builder.directory.runtime);
    }

    /// Returns the index of the logical segment that `job` builds, and its build, unless that is cancelled.
    fn find_build(&self, job: &BuildJob) -> Option<(usize, &PendingBuild)> {
        let mut builds = self
            .layout
            .segments
            .iter()
            .enumerate()
            .filter_map(|(index, segment)| Some((index, segment.build.as_ref()?)));
        builds.find(|(_, build)| {
            Arc::ptr_eq(&build.is_cancelled, &job.is_cancelled) && !job.is_cancelled.load(Ordering::Relaxed)
        })
    }

    /// Replaces the inputs of `job` by `built`, after repeating on it the changes that they received in the meantime.
    fn install_segment(&mut self, job: &BuildJob, built: BuiltSegment) -> Result<(), Corruption> {
        let Some((index, build)) = self.find_build(job) else { return Ok(()) };
        let inputs = self.get_snapshot_range(index..index + 1);
        let mut output = Snapshot::from_segment(built.segment);
        for ((input, &counts), row_map) in
            self.snapshots[inputs.clone()].iter().zip(&build.input_counts).zip(&built.row_maps)
        {
            let map_row = |row: u32| {
                let new_row = Some(row_map[row as usize]).filter(|&new_row| new_row != NO_ROW);
                new_row.ok_or_else(|| Corruption::new(format!("live row {row} belongs to no partition")))
            };
            let (deletions, patches) = input.get_changes_since(counts);
            for patch in input.get_changes().iterate_patches(patches) {
                output.patch_row(map_row(patch.row)?, patch.metadata.clone(), patch.version);
            }
            for row in input.get_changes().iterate_deletions(deletions) {
                output.delete_row(map_row(row)?)?;
            }
        }
        self.replace_snapshots(inputs, Some(output));
        self.layout.segments[index].build = None;
        self.is_disk_full = false;
        if !self.has_unpublished_changes {
            self.publish();
        }
        Ok(())
    }
}

/// A reference to a [`PendingBuild`] that keeps neither the index nor the inputs alive while it waits.
struct BuildJob {
    state: Weak<Mutex<State>>,
    is_cancelled: Arc<AtomicBool>,
    retry_delay: Duration,
}

impl BuildJob {
    fn spawn(self, runtime: &Runtime) {
        runtime.tasks.spawn_blocking(Pool::Background, Box::new(move || self.run()));
    }

    fn spawn_after(self, runtime: &Runtime, delay: Duration) {
        let task_runtime = runtime.clone();
        runtime.spawn(async move {
            task_runtime.sleep(delay).await;
            self.spawn(&task_runtime);
        });
    }

    fn retry_later(mut self, runtime: &Runtime) {
        let delay = self.retry_delay;
        self.retry_delay = (delay * 2).min(MAX_RETRY_DELAY);
        self.spawn_after(runtime, delay);
    }

    fn run(self) {
        let Some(state) = self.state.upgrade() else { return };
        let (builder, options, inputs, compresses_text) = {
            let state = state.lock();
            let Some((index, build)) = state.find_build(&self) else { return };
            let snapshots = state.snapshots[state.get_snapshot_range(index..index + 1)].iter().zip(&build.input_counts);
            let inputs: Vec<_> =
                snapshots.map(|(snapshot, &counts)| Snapshot { source: snapshot.source.clone(), counts }).collect();
            let builder =
                Builder { format_version: state.layout.segments[index].format_version, ..state.builder.clone() };
            (builder, state.options.clone(), inputs, build.compresses_text)
        };
        let runtime = &builder.directory.runtime;
        let output_bytes = inputs.iter().map(estimate_output_bytes).sum();
        // If the free space is unknown, the build's own writes report the problem.
        let space = (output_bytes >= options.large_build_bytes).then(|| builder.directory.get_space().ok()).flatten();
        let admit = |space| options.build_limiter.admit_build(output_bytes, space, runtime.tasks.get_parallelism());
        let _permit = match space.map(admit).transpose() {
            Ok(permit) => permit,
            Err(Refusal::Busy) => return self.spawn_after(runtime, ADMISSION_INTERVAL),
            // The inputs keep serving, so writes go on until their memtables fill the backlog.
            Err(Refusal::NoSpace) => {
                tracing::warn!(output_bytes, "a segment merge waits for free disk space");
                return self.retry_later(runtime);
            }
        };
        let start_time = runtime.now();
        let result = builder.build_segment(&inputs, compresses_text, &self.is_cancelled).and_then(|built| {
            let Some(built) = built else { return Ok(()) };
            metrics::counter!("raftsearch_index_built_rows_total").increment(built.segment.get_row_count().into());
            metrics::counter!("raftsearch_index_built_bytes_total").increment(built.segment.blocks.get_length());
            metrics::histogram!("raftsearch_index_build_seconds").record(runtime.now() - start_time);
            Ok(state.lock().install_segment(&self, built)?)
        });
        match result {
            Ok(()) => {}
            Err(_) if self.is_cancelled.load(Ordering::Relaxed) => {}
            Err(IndexError::Corruption(corruption)) => {
                tracing::error!(%corruption, "a segment build found damaged data");
                state.lock().corruption = Some(corruption);
            }
            Err(error) => {
                tracing::warn!(%error, "a segment build failed and will be retried");
                metrics::counter!("raftsearch_index_build_failures_total").increment(1);
                state.lock().is_disk_full =
                    matches!(&error, IndexError::Io(error) if error.kind() == ErrorKind::StorageFull);
                self.retry_later(runtime);
            }
        }
    }
}

/// Returns about how many bytes the live rows of `input` take in a segment.
fn estimate_output_bytes(input: &Snapshot) -> u64 {
    let index_factor = if input.as_memtable().is_some() { 2 } else { 1 };
    input.get_byte_count() * index_factor * input.count_live_rows() / u64::from(input.counts.rows.max(1))
}
