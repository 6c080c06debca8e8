//! Decides when the indexes are built, and runs the build in the background within the memory budget.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use raftsearch_runtime::{MemoryBudget, MemoryUse, Pool, Runtime};
use raftsearch_vector::VectorSpace;

use super::build::Plan;
use super::{SegmentSet, TenantIndexes, TenantTable};
use crate::View;
use crate::segment::Segment;
use crate::source::{Shared, Source};

/// A segment is indexed if it has its shard's rows divided by this. A smaller one is soon merged.
const SEGMENT_ROW_DIVISOR: u64 = 8;
/// A build waits until the large segments have been the same for this many intervals, and while merges are replacing
/// their rows divided by [`MERGING_ROW_DIVISOR`].
const STABLE_INTERVALS: u32 = 2;
const MERGING_ROW_DIVISOR: u64 = 32;
/// A build starts at once if the indexes lack the rows divided by the first of these. For the second, it waits one
/// interval for each [`ROWS_PER_INTERVAL`] of the last build, which limits such builds to about 5% of a core.
const URGENT_ROW_DIVISOR: u64 = 2;
const MISSING_ROW_DIVISOR: u64 = 10;
const ROWS_PER_INTERVAL: u64 = 16 << 10;
/// The working memory of building a batch, relative to the batch.
const BUILD_MEMORY_FACTOR: u64 = 2;
/// The jobs of one build. More would end it sooner, but take cores from searches.
pub(super) const JOB_COUNT: usize = 2;

/// Returns the size of the largest batch that can be built and kept.
pub(super) fn compute_max_batch_bytes(budget: &MemoryBudget) -> u64 {
    let build_bytes = budget.get_share_bytes(MemoryUse::Builds) / 3 * 2;
    budget.get_share_bytes(MemoryUse::TenantIndexes).min(build_bytes / BUILD_MEMORY_FACTOR)
}

/// What one maintenance remembers for the next.
#[derive(Default)]
pub(super) struct Schedule {
    /// The large segments at the last maintenance, and the number of intervals without a change of them.
    current_segments: SegmentSet,
    stable_interval_count: u32,
    /// The segments of the last build, and the intervals until one that is not urgent may follow.
    built_segments: SegmentSet,
    intervals_until_build: u64,
    /// The unfinished jobs of that build, and those of them that wait for memory.
    job_count: usize,
    paused_jobs: Vec<Job>,
}

impl Schedule {
    /// Returns the rows of `segments`, and those of them that the last build did not include.
    fn count_rows(&self, segments: &[&Arc<Shared<Segment>>]) -> (u64, u64) {
        let (mut row_count, mut missing_count) = (0, 0);
        for &segment in segments {
            let is_built = self.built_segments.iter().any(|built| built.as_ptr() == Arc::as_ptr(segment));
            row_count += u64::from(segment.rows.get_row_count());
            missing_count += if is_built { 0 } else { u64::from(segment.rows.get_row_count()) };
        }
        (row_count, missing_count)
    }
}

impl TenantIndexes {
    /// Call it about once a second with the current view of each local shard.
    pub fn start_maintenance(self: &Arc<Self>, views: &[&View]) {
        let Some(segments) = self.list_segments(views) else { return self.discard() };
        let schedule = &mut *self.schedule.lock();
        schedule.intervals_until_build = schedule.intervals_until_build.saturating_sub(1);
        schedule.stable_interval_count = schedule.stable_interval_count.saturating_add(1);
        if !schedule.current_segments.iter().map(Weak::as_ptr).eq(segments.iter().copied().map(Arc::as_ptr)) {
            schedule.current_segments = segments.iter().copied().map(Arc::downgrade).collect();
            schedule.stable_interval_count = 0;
        }
        schedule.paused_jobs.drain(..).for_each(Job::spawn);

        let (row_count, missing_count) = schedule.count_rows(&segments);
        let divisor = if schedule.intervals_until_build == 0 { MISSING_ROW_DIVISOR } else { URGENT_ROW_DIVISOR };
        let is_stable = schedule.stable_interval_count >= STABLE_INTERVALS
            && views.iter().all(|view| !view.needs_compaction)
            && views.iter().map(|view| view.merging_row_count).sum::<u64>() * MERGING_ROW_DIVISOR <= row_count;
        if missing_count * divisor >= row_count && is_stable && schedule.job_count == 0 {
            let runtime = &views[0].directory.runtime;
            schedule.job_count = JOB_COUNT;
            schedule.intervals_until_build = row_count / ROWS_PER_INTERVAL;
            schedule.built_segments = schedule.current_segments.clone();
            let create_job = |index| Job {
                index,
                owner: Arc::downgrade(self),
                discard_count: self.discard_count.load(Ordering::Relaxed),
                runtime: runtime.clone(),
                space: views[0].space,
                segments: schedule.built_segments.clone(),
                plan: None,
            };
            (0..JOB_COUNT).map(create_job).for_each(Job::spawn);
        }
    }

    /// Frees the indexes and cancels their build.
    pub fn discard(&self) {
        let mut schedule = self.schedule.lock();
        if !std::mem::take(&mut *schedule).built_segments.is_empty() {
            self.discard_count.fetch_add(1, Ordering::SeqCst);
            self.published.store(Arc::default());
        }
    }

    /// Returns whether a build has started and not finished.
    pub fn is_building(&self) -> bool {
        self.schedule.lock().job_count > 0
    }

    /// Returns whether a build keeps segments, and so their files, alive. After [`Self::discard`], none starts to.
    pub fn is_reading_segments(&self) -> bool {
        self.running_step_count.load(Ordering::SeqCst) > 0
    }

    /// Returns the segments to index, or `None` if `views` need no index.
    fn list_segments<'a>(&self, views: &[&'a View]) -> Option<Vec<&'a Arc<Shared<Segment>>>> {
        let segments: Vec<_> = views.iter().flat_map(|view| self.iterate_large_segments(view)).collect();
        (!segments.is_empty() && !views[0].directory.runtime.memory.is_nearly_exhausted()).then_some(segments)
    }

    /// Returns the segments of `view` that are worth indexing.
    pub fn iterate_large_segments<'a>(&self, view: &'a View) -> impl Iterator<Item = &'a Arc<Shared<Segment>>> {
        let min_rows = (view.get_document_count() / SEGMENT_ROW_DIVISOR).max(self.min_segment_rows.into());
        view.snapshots.iter().filter_map(move |snapshot| match &snapshot.source {
            // In the cache, the same memory holds the codes of four times as many rows.
            Source::Segment(segment) if segment.rows.vectors.avoids_byte_rows() => None,
            Source::Segment(segment) if u64::from(snapshot.counts.rows) >= min_rows => Some(segment),
            _ => None,
        })
    }
}

/// What follows a step of a [`Job`].
enum Progress {
    Continue,
    Pause,
    Finish,
}

/// One part of a build. It keeps neither the indexes nor a segment alive between its steps.
struct Job {
    index: usize,
    owner: Weak<TenantIndexes>,
    /// The owner's count at the start.
    discard_count: u64,
    runtime: Runtime,
    space: VectorSpace,
    segments: SegmentSet,
    plan: Option<Plan>,
}

impl Job {
    fn spawn(self) {
        self.runtime.tasks.clone().spawn_blocking(Pool::Background, Box::new(move || self.run()));
    }

    fn run(mut self) {
        let Some(owner) = self.owner.upgrade() else { return };
        owner.running_step_count.fetch_add(1, Ordering::SeqCst);
        let result = if self.is_cancelled(&owner) { Ok(Progress::Finish) } else { self.run_step(&owner) };
        owner.running_step_count.fetch_sub(1, Ordering::SeqCst);
        let progress = result.unwrap_or_else(|error| {
            tracing::warn!(%error, "the build of the tenant indexes has failed");
            Progress::Finish
        });
        let mut schedule = owner.schedule.lock();
        match progress {
            _ if self.is_cancelled(&owner) => {}
            Progress::Continue => self.spawn(),
            Progress::Pause => schedule.paused_jobs.push(self),
            Progress::Finish if schedule.job_count > 1 => schedule.job_count -= 1,
            Progress::Finish => {
                drop(schedule);
                self.remove_earlier_builds(&owner);
                let mut schedule = owner.schedule.lock();
                schedule.job_count -= usize::from(!self.is_cancelled(&owner));
            }
        }
    }

    /// Builds and publishes one batch, or makes room for it.
    fn run_step(&mut self, owner: &TenantIndexes) -> crate::Result<Progress> {
        let plan = match &mut self.plan {
            Some(plan) => plan,
            None => self.plan.insert(Plan::new(self.segments.clone(), self.space, self.index, &self.runtime.memory)?),
        };
        let input = plan.pin_segments(&self.runtime);
        let max_bytes = compute_max_batch_bytes(&self.runtime.memory);
        let Some((tenant_count, byte_count)) = plan.measure_batch(max_bytes) else { return Ok(Progress::Finish) };
        let (budget, build_bytes) = (&self.runtime.memory, BUILD_MEMORY_FACTOR * byte_count);
        if byte_count > max_bytes {
            plan.skip_tenant();
            return Ok(Progress::Continue);
        }
        let Ok(memory) = budget.try_reserve(MemoryUse::TenantIndexes, byte_count) else {
            // Searches may still use the removed batches, so their memory is free only a moment later.
            return Ok(if self.remove_earlier_builds(owner) { Progress::Pause } else { Progress::Finish });
        };
        let Ok(_build_memory) = budget.try_reserve(MemoryUse::Builds, build_bytes) else { return Ok(Progress::Pause) };
        let tenants = plan.build_batch(&input, tenant_count, memory)?;
        self.update_table(owner, |table| table.extend(tenants));
        Ok(Progress::Continue)
    }

    /// Returns whether there were tenants of earlier builds.
    fn remove_earlier_builds(&self, owner: &TenantIndexes) -> bool {
        let tenant_count = owner.published.load().len();
        self.update_table(owner, |table| table.retain(|_, index| Arc::ptr_eq(&index.batch.segments, &self.segments)));
        owner.published.load().len() < tenant_count
    }

    fn update_table(&self, owner: &TenantIndexes, update: impl FnOnce(&mut TenantTable)) {
        // Cloning a table and freeing its batches take time, so neither happens under the lock of the schedule.
        let _update_guard = owner.update_lock.lock();
        let earlier_table = owner.published.load_full();
        let mut table = TenantTable::clone(&earlier_table);
        update(&mut table);
        let _schedule = owner.schedule.lock();
        if !self.is_cancelled(owner) {
            owner.published.store(Arc::new(table));
        }
    }

    fn is_cancelled(&self, owner: &TenantIndexes) -> bool {
        owner.discard_count.load(Ordering::SeqCst) != self.discard_count
    }
}
