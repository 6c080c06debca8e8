//! Runs builds in the background and installs their segments.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_blockfile::Corruption;
use raftsearch_model::FormatVersion;
use raftsearch_runtime::{MemoryUse, Pool, Runtime, SpaceLevel};

use super::deferral::Deferral;
use super::space::{estimate_output_bytes, is_shared};
use super::state::{PendingBuild, State};
use super::steps::{Step, find_smallest_rewrite, find_urgent_memtables, is_mostly_memtables, lacks_parity, plan_step};
use crate::IndexError;
use crate::build::{Builder, BuiltSegments, NO_ROW};
use crate::source::{Counts, Snapshot};

/// The delay after the first failure. It doubles with each further one, up to `MAX_RETRY_DELAY`.
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// How often a waiting build asks the limiter and the disk budget again.
const ADMISSION_INTERVAL: Duration = Duration::from_millis(50);
/// By this much the metadata of a build may exceed its estimate.
const COLUMN_SLACK_BYTES: u64 = 8 << 20;
/// The sealed memtables from which the builds of a combined index have the priority of costly searches.
const MIN_URGENT_MEMTABLES: usize = 3;
/// A file is oversized above this multiple of the largest one that a merge writes on this disk.
const OVERSIZED_FILE_FACTOR: u64 = 2;
/// A replica with only smaller files does not measure the disk when it opens.
const MIN_OVERSIZED_FILE_BYTES: u64 = 2 << 20;

impl State {
    pub(super) fn start_build(&self, build: &PendingBuild) {
        self.start_job(build, Vec::new());
    }

    fn start_job(&self, build: &PendingBuild, oversized_inputs: Vec<usize>) {
        BuildJob {
            state: self.this.clone(),
            is_cancelled: build.is_cancelled.clone(),
            retry_delay: RETRY_DELAY,
            sample_factor: 2,
            waiting_step: None,
            required_inputs: None,
            oversized_inputs,
            deferral: Deferral::default(),
            pool: if self.is_delaying_searches() { Pool::Search } else { Pool::Background },
        }
        .spawn(&self.builder.directory.runtime);
    }

    /// Rewrites the finished files that lack the parity which an only replica needs.
    pub(super) fn add_missing_parity(&mut self) {
        if self.builder.needs_parity() {
            self.start_local_builds(|inputs| inputs.iter().any(lacks_parity).then(Vec::new));
        }
    }

    /// Restarts the builds of a restored checkpoint. They first divide the files that were written for a much larger disk,
    /// because this disk would otherwise have to keep the space for their rewrite free.
    pub(super) fn restart_builds(&mut self) {
        let budget = &self.options.disk_budget;
        // A starting node may open its replicas before its first measurement.
        if budget.get_max_file_bytes() == u64::MAX
            && self.snapshots.iter().any(|snapshot| snapshot.get_byte_count() > MIN_OVERSIZED_FILE_BYTES)
            && let Ok(space) = self.builder.directory.get_space()
        {
            budget.record_capacity(space);
        }
        let max_bytes = match self.builder.combined_shard_map {
            None => budget.get_max_file_bytes().saturating_mul(OVERSIZED_FILE_FACTOR),
            Some(_) => u64::MAX,
        };
        let is_oversized =
            |input: &Snapshot| input.as_segment().is_some() && input.get_byte_count() > max_bytes && !is_shared(input);
        let list_oversized =
            |inputs: &[Snapshot]| Vec::from_iter((0..inputs.len()).filter(|&index| is_oversized(&inputs[index])));
        for (index, segment) in self.layout.segments.iter().enumerate() {
            let Some(build) = &segment.build else { continue };
            let inputs = &self.snapshots[self.get_snapshot_range(index..index + 1)];
            let is_divisible = segment.format_version >= FormatVersion::V2;
            self.start_job(build, if is_divisible { list_oversized(inputs) } else { Vec::new() });
        }
        self.start_local_builds(|inputs| Some(list_oversized(inputs)).filter(|indexes| !indexes.is_empty()));
    }

    /// Builds each finished segment again for whose files `select_inputs` returns a [`BuildJob::oversized_inputs`]. They keep
    /// their deleted rows, because the log has not called for these builds, and so the sizes in the layout must not change.
    fn start_local_builds(&mut self, select_inputs: impl Fn(&[Snapshot]) -> Option<Vec<usize>>) {
        for index in 0..self.layout.segments.len() {
            let (segment, inputs) =
                (&self.layout.segments[index], &self.snapshots[self.get_snapshot_range(index..index + 1)]);
            let is_finished = segment.build.as_ref().is_none_or(|build| build.is_settled);
            if !is_finished || segment.format_version < FormatVersion::V2 {
                continue;
            }
            let Some(oversized_inputs) = select_inputs(inputs) else { continue };
            let build = PendingBuild {
                input_counts: inputs
                    .iter()
                    .map(|input| Counts { rows: input.counts.rows, ..Counts::default() })
                    .collect(),
                compresses_text: self.policy.compresses_text(&segment.size),
                is_cancelled: Arc::default(),
                is_settled: false,
                is_bulk: false,
                is_deferrable: false,
            };
            self.start_job(&build, oversized_inputs);
            self.layout.segments[index].build = Some(build);
        }
    }

    /// Returns whether this is a combined index whose seals have fallen behind. With a backlog it would stop following
    /// its shards, and the direct searches of those would leave its builds even less CPU time.
    fn is_delaying_searches(&self) -> bool {
        self.builder.combined_shard_map.is_some()
            && self.snapshots.iter().filter_map(Snapshot::as_memtable).count() >= MIN_URGENT_MEMTABLES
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

    /// Replaces the inputs at `step` among those of `job` by `built`, after repeating on it the changes that they received
    /// in the meantime. Returns whether the build may need a further step.
    fn install_segment(
        &mut self,
        job: &BuildJob,
        step: Range<usize>,
        built: BuiltSegments,
    ) -> Result<bool, Corruption> {
        let Some((index, build)) = self.find_build(job) else { return Ok(false) };
        // A step that began before the replica became the only one is repeated, so that no file without parity appears.
        if self.builder.needs_parity()
            && self.layout.segments[index].format_version >= FormatVersion::V2
            && built.segments.iter().any(|segment| !segment.blocks.has_parity())
        {
            return Ok(true);
        }
        let first_input = self.get_snapshot_range(index..index + 1).start;
        let inputs = first_input + step.start..first_input + step.end;
        let mut build = build.clone();
        let outputs = Self::repeat_changes(&self.snapshots[inputs.clone()], &build.input_counts[step.clone()], built)?;
        let is_last_step = step.len() == build.input_counts.len() && outputs.len() <= 1;
        let output_counts = outputs.iter().map(|output| Counts { rows: output.counts.rows, ..Counts::default() });
        build.input_counts.splice(step, output_counts);
        if self.builder.needs_parity() && self.snapshots[inputs.clone()].iter().any(lacks_parity) {
            self.checkpoint_request.store(true, Ordering::Relaxed);
        }
        self.replace_snapshots(inputs, outputs);
        self.layout.segments[index].build = (!is_last_step).then_some(build);
        self.is_disk_full = false;
        self.add_missing_parity();
        self.publish_between_entries();
        Ok(!is_last_step)
    }

    /// Ends the build of `job`, for whose inputs no step remains.
    fn settle_build(&mut self, job: &BuildJob) {
        let Some((index, build)) = self.find_build(job) else { return };
        self.layout.segments[index].build =
            (build.input_counts.len() > 1).then(|| PendingBuild { is_settled: true, ..build.clone() });
        self.add_missing_parity();
        self.publish_between_entries();
    }

    pub(super) fn publish_between_entries(&mut self) {
        if !self.has_unpublished_changes {
            self.publish();
        }
    }

    fn repeat_changes(
        inputs: &[Snapshot],
        input_counts: &[Counts],
        built: BuiltSegments,
    ) -> Result<Vec<Snapshot>, Corruption> {
        let mut outputs = Vec::from_iter(built.segments.into_iter().map(Snapshot::from_segment));
        let mut first_rows = vec![0];
        outputs.iter().for_each(|output| first_rows.push(first_rows[first_rows.len() - 1] + output.counts.rows));
        for ((input, &counts), row_map) in inputs.iter().zip(input_counts).zip(&built.row_maps) {
            let map_row = |row: u32| {
                let new_row = Some(row_map[row as usize]).filter(|&new_row| new_row != NO_ROW);
                let new_row =
                    new_row.ok_or_else(|| Corruption::new(format!("live row {row} belongs to no partition")))?;
                let index = first_rows.partition_point(|&first_row| first_row <= new_row) - 1;
                Ok::<_, Corruption>((index, new_row - first_rows[index]))
            };
            let (deletions, patches) = input.get_changes_since(counts);
            for patch in input.get_changes().iterate_patches(patches) {
                let (index, row) = map_row(patch.row)?;
                outputs[index].patch_row(row, patch.metadata.clone(), patch.version)?;
            }
            for row in input.get_changes().iterate_deletions(deletions) {
                let (index, row) = map_row(row)?;
                outputs[index].delete_row(row)?;
            }
        }
        Ok(outputs)
    }
}

/// A reference to a [`PendingBuild`] that keeps neither the index nor the inputs alive while it waits.
struct BuildJob {
    state: Weak<Mutex<State>>,
    is_cancelled: Arc<AtomicBool>,
    retry_delay: Duration,
    /// See [`Builder::estimate_memory`]. It grows whenever a sample has proved too small.
    sample_factor: u64,
    /// The step that has not been admitted yet. Planning it has read every patch and memtable row of the inputs.
    waiting_step: Option<Step>,
    /// The inputs of the next step, because the planned one does not fit on a full disk.
    required_inputs: Option<Range<usize>>,
    /// The inputs that are yet to be divided if the disk has the space, in ascending order. The last one goes first, so the
    /// other indexes stay valid.
    oversized_inputs: Vec<usize>,
    deferral: Deferral,
    pool: Pool,
}

impl BuildJob {
    fn spawn(self, runtime: &Runtime) {
        runtime.tasks.spawn_blocking(self.pool, Box::new(move || self.run()));
    }

    fn spawn_after(self, runtime: &Runtime, delay: Duration) {
        let task_runtime = runtime.clone();
        runtime.spawn(async move {
            task_runtime.sleep(delay).await;
            self.spawn(&task_runtime);
        });
    }

    fn wait_for_admission(mut self, runtime: &Runtime, step: Step) {
        self.waiting_step = Some(step);
        self.spawn_after(runtime, ADMISSION_INTERVAL);
    }

    fn retry_later(mut self, runtime: &Runtime) {
        let delay = self.retry_delay;
        self.retry_delay = (delay * 2).min(MAX_RETRY_DELAY);
        self.spawn_after(runtime, delay);
    }

    fn run(mut self) {
        let Some(state) = self.state.upgrade() else { return };
        let (builder, options, inputs, compresses_text, is_bulk) = {
            let state = state.lock();
            let Some((index, build)) = state.find_build(&self) else { return };
            if self.deferral.should_wait(&state, build) {
                return self.spawn_after(&state.builder.directory.runtime, ADMISSION_INTERVAL);
            }
            let snapshots = state.snapshots[state.get_snapshot_range(index..index + 1)].iter().zip(&build.input_counts);
            let inputs: Vec<_> = snapshots.map(|(snapshot, &counts)| Snapshot { counts, ..snapshot.clone() }).collect();
            let builder =
                Builder { format_version: state.layout.segments[index].format_version, ..state.builder.clone() };
            (builder, state.options.clone(), inputs, build.compresses_text, build.is_bulk)
        };
        let runtime = &builder.directory.runtime;
        let _timer = options.cpu_meter.start_timer(&*runtime.clock, 1);
        let share_bytes = runtime.memory.get_share_bytes(MemoryUse::Builds);
        let sample_factor = self.sample_factor;
        let estimate_memory = |input: &Snapshot| builder.estimate_memory(input, sample_factor);
        let split_step = self.oversized_inputs.last().map(|&index| Step::create_split(index, share_bytes / 3 * 2));
        let planned_step = split_step.or(self.waiting_step.take()).map(|step| Ok(Some(step))).unwrap_or_else(|| {
            let plan =
                |candidates| plan_step(&inputs, candidates, &builder, &options, share_bytes / 3 * 2, estimate_memory);
            let smallest_step = self.required_inputs.take().map(plan).transpose()?.flatten();
            let candidates = find_urgent_memtables(&inputs, options.large_build_bytes).unwrap_or(0..inputs.len());
            smallest_step.map_or_else(|| plan(candidates), |step| Ok(Some(step)))
        });
        let step = match planned_step {
            Ok(Some(step)) => step,
            Ok(None) => return state.lock().settle_build(&self),
            Err(corruption) => return report_corruption(&state, corruption),
        };
        // Small builds, one for each thread, take a quarter of the share without waiting for large ones.
        let memory = if step.memory.get_total_bytes() <= share_bytes / 4 / runtime.tasks.get_parallelism() as u64 {
            Ok(runtime.memory.charge(MemoryUse::Builds, step.memory.get_total_bytes()))
        } else {
            runtime.memory.try_reserve(MemoryUse::Builds, step.memory.get_total_bytes())
        };
        let Ok(memory) = memory else { return self.wait_for_admission(runtime, step) };
        let (all_inputs, inputs) = (&inputs, &inputs[step.inputs.clone()]);
        let output_bytes = inputs.iter().map(estimate_output_bytes).sum();
        let is_large = output_bytes >= options.large_build_bytes;
        let is_bulk = is_bulk || is_mostly_memtables(inputs);
        let permit = is_large.then(|| options.build_limiter.admit_build(runtime.tasks.get_parallelism(), is_bulk));
        if matches!(permit, Some(None)) {
            return self.wait_for_admission(runtime, step);
        }
        // If the free space is unknown, the build's own writes report the problem.
        let space = builder.directory.get_space().ok();
        let cost = state.lock().estimate_build_cost(&builder, inputs);
        let may_start =
            |space| !inputs.iter().any(is_shared) || options.disk_budget.leaves_rewrite_space(cost.file_bytes, space);
        let reservation =
            space.map(|space| may_start(space).then(|| options.disk_budget.reserve_build(cost, space))?);
        if matches!(reservation, Some(None)) {
            if !self.oversized_inputs.is_empty() {
                // No entry has called for this step, so it waits only for space that is about to return.
                if !options.disk_budget.is_freeing_space() {
                    self.oversized_inputs.pop();
                }
                return self.spawn_after(runtime, ADMISSION_INTERVAL);
            }
            let lacks_space = space.is_some_and(|space| space.available_bytes < output_bytes);
            // While other jobs free space, the budget's rate limit divides it among the tenants.
            state.lock().is_disk_full |= !is_large && lacks_space && !options.disk_budget.is_freeing_space();
            if options.disk_budget.get_status().level >= SpaceLevel::Full {
                state.lock().request_smaller_checkpoint();
                // A step that frees space with less of it goes first.
                self.required_inputs = find_smallest_rewrite(all_inputs).filter(|inputs| *inputs != step.inputs);
                if self.required_inputs.is_some() {
                    return self.spawn_after(runtime, ADMISSION_INTERVAL);
                }
            }
            // The inputs keep serving, so writes go on until their memtables fill the backlog.
            return self.wait_for_admission(runtime, step);
        }
        // Writes wait for the builds of memtables once those accumulate.
        let may_pause =
            !is_bulk && self.pool == Pool::Background && inputs.iter().filter_map(Snapshot::as_memtable).count() <= 1;
        let is_cancelled = || {
            if may_pause {
                runtime.tasks.pause_for_searches();
            }
            self.is_cancelled.load(Ordering::Relaxed)
        };
        let start_time = runtime.now();
        let build_step = || {
            if inputs.iter().all(|input| input.count_live_rows() == 0) {
                return Ok(state.lock().install_segment(&self, step.inputs, BuiltSegments::default())?);
            }
            let built = if step.is_split {
                let (max_bytes, max_file_bytes) =
                    (step.memory.get_total_bytes(), options.disk_budget.get_max_file_bytes());
                builder.split_segment(&inputs[0], compresses_text, max_bytes, max_file_bytes, &is_cancelled)?
            } else {
                let max_column_bytes = step.memory.column_bytes + COLUMN_SLACK_BYTES;
                builder.build_segment(inputs, compresses_text, max_column_bytes, &is_cancelled)?.map(Into::into)
            };
            let Some(built) = built else { return Ok(false) };
            for segment in &built.segments {
                metrics::counter!("raftsearch_index_built_rows_total").increment(segment.get_row_count().into());
                metrics::counter!("raftsearch_index_built_bytes_total").increment(segment.blocks.get_length());
            }
            metrics::histogram!("raftsearch_index_build_seconds").record(runtime.now() - start_time);
            Ok(state.lock().install_segment(&self, step.inputs, built)?)
        };
        let result = build_step();
        drop(memory);
        // Only a checkpoint removes the divided file, and an idle shard has no other reason for one.
        if self.oversized_inputs.pop().is_some() {
            state.lock().checkpoint_request.store(true, Ordering::Relaxed);
        }
        match result {
            Ok(false) => {}
            Ok(true) => self.spawn(runtime),
            Err(IndexError::Io(error)) if error.kind() == ErrorKind::OutOfMemory && error.raw_os_error().is_none() => {
                self.sample_factor *= 4;
                self.spawn(runtime);
            }
            Err(_) if self.is_cancelled.load(Ordering::Relaxed) => {}
            Err(IndexError::Corruption(corruption)) => report_corruption(&state, corruption),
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

fn report_corruption(state: &Mutex<State>, corruption: Corruption) {
    tracing::error!(%corruption, "a segment build found damaged data");
    state.lock().corruption = Some(corruption);
}
