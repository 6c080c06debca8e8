//! Decides whether a combined index pays off, builds it, and keeps it current while no search does.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use raftsearch_model::ShardId;
use raftsearch_runtime::{HashMap, MemoryUse, Pool};

use super::CombinedIndex;
use super::base::Base;
use super::follower::Follower;
use crate::View;
use crate::build::Builder;
use crate::files::Directory;
use crate::history::Revision;
use crate::source::Snapshot;
use crate::writer::MAX_SMALL_SHARD_ROWS;

/// A node with fewer shards of a collection has about as many small sources as a combined index.
const MIN_LOCAL_SHARDS: u32 = 8;
/// The tail of a large shard may have its base's rows divided by the first, up to the second, beyond those of a small shard.
const BASE_ROW_DIVISOR: u64 = 16;
const MAX_EXTRA_TAIL_ROWS: u64 = 48 << 10;
/// Following one change costs as much as searching this many shards directly.
const SHARDS_PER_CHANGE: u64 = 10;
/// The changes per maintenance interval that are followed even without searches.
const MIN_FOLLOWED_CHANGES: u64 = 1000;
/// The maintenance intervals from the start of one build to that of the next.
const MIN_BUILD_INTERVALS: u32 = 10;
/// An index that does not pay off is discarded when its shards divided by this can no longer be followed.
const LOST_SHARD_DIVISOR: usize = 16;
/// The shards that are merged into one of the first segments, which bounds the memory of merging their vocabularies.
const SHARDS_PER_SEGMENT: usize = 32;
/// One such segment is built at a time for each this many cores.
const CORES_PER_BUILD: usize = 4;

/// The current view of each local shard.
type ShardViews = Vec<(ShardId, Arc<View>)>;

/// The sources of a view that follow its base.
#[derive(Clone)]
pub(super) struct ShardTail {
    pub shard: ShardId,
    pub view: Arc<View>,
    pub base: Base,
}

impl ShardTail {
    fn get_snapshots(&self) -> &[Snapshot] {
        &self.view.snapshots[self.base.count_segments()..]
    }

    /// With more rows, the cost per source is too small a part of a search to justify a copy.
    fn compute_max_rows(&self) -> u64 {
        let base_rows: u64 =
            self.view.snapshots[..self.base.count_segments()].iter().map(Snapshot::count_live_rows).sum();
        MAX_SMALL_SHARD_ROWS + MAX_EXTRA_TAIL_ROWS.min(base_rows / BASE_ROW_DIVISOR)
    }
}

/// What one maintenance remembers for the next.
#[derive(Default)]
pub(super) struct Schedule {
    pub is_running: bool,
    revisions: HashMap<ShardId, Revision>,
    intervals_until_build: u32,
    /// Whether the shards were too large for an index at the last warm-up.
    is_oversized: bool,
}

impl Schedule {
    /// Returns the shards that are neither in `revisions` nor were there at the last maintenance. A replica that is not
    /// ready for a moment thus keeps its rows.
    fn list_departed_shards(&self, revisions: &HashMap<ShardId, Revision>, shard_count: u32) -> Vec<ShardId> {
        (0..shard_count).filter(|shard| !revisions.contains_key(shard) && !self.revisions.contains_key(shard)).collect()
    }

    /// Returns the changes since the last call, if there was one. A shard that was opened meanwhile starts at a random
    /// revision, and has none.
    fn count_new_changes(&mut self, revisions: HashMap<ShardId, Revision>) -> Option<u64> {
        let previous = std::mem::replace(&mut self.revisions, revisions);
        let counts = previous.iter().filter_map(|(shard, old)| Some(self.revisions.get(shard)?.wrapping_sub(*old)));
        (!previous.is_empty()).then(|| counts.filter(|&count| count <= u32::MAX.into()).sum())
    }
}

impl CombinedIndex {
    /// Builds, updates or discards the index in the background. Call it about once a second, with a function that
    /// returns the current view of each local shard.
    pub fn start_maintenance(self: &Arc<Self>, list_views: impl FnOnce() -> Vec<(ShardId, Arc<View>)>) {
        let views = list_views();
        if self.suspension_count.load(Ordering::SeqCst) == 0 {
            self.tenant_indexes.start_maintenance(&views.iter().map(|(_, view)| &**view).collect::<Vec<_>>());
        }
        self.spawn_maintenance(|| views, false);
    }

    /// Returns whether the index lacks few of the local `shards`, or cannot have them. Otherwise it starts to add
    /// them, although no search has shown yet that this pays off.
    pub fn warm_up(
        self: &Arc<Self>,
        shards: impl Iterator<Item = ShardId>,
        list_views: impl FnOnce() -> Vec<(ShardId, Arc<View>)>,
    ) -> bool {
        let published = self.published.load();
        let is_missing =
            |&shard: &ShardId| published.as_ref().is_none_or(|view| view.revisions[shard as usize].is_none());
        let is_warm = self.settings.shards < self.options.min_combined_shards
            || shards.filter(|&shard| self.shard_map.has_shard(shard)).filter(is_missing).count()
                < self.options.min_combined_shards as usize
            || self.suspension_count.load(Ordering::SeqCst) > 0
            || self.has_failed.load(Ordering::Relaxed)
            || std::mem::take(&mut self.schedule.lock().is_oversized);
        if !is_warm {
            self.spawn_maintenance(list_views, true);
        }
        is_warm
    }

    fn spawn_maintenance(self: &Arc<Self>, list_views: impl FnOnce() -> ShardViews, is_warmup: bool) {
        let mut schedule = self.schedule.lock();
        let is_suspended = self.suspension_count.load(Ordering::SeqCst) > 0;
        if self.settings.shards < self.options.min_combined_shards || schedule.is_running || is_suspended {
            return;
        }
        let mut views = list_views();
        // A lagging replica of a shard that has been split still has the documents of its children.
        views.retain(|&(shard, _)| self.shard_map.has_shard(shard));
        schedule.is_running = views.len() >= self.options.min_combined_shards.clamp(1, MIN_LOCAL_SHARDS) as usize;
        if !schedule.is_running {
            return self.discard(&mut self.follower.lock());
        }
        drop(schedule);
        let (this, runtime) = (self.clone(), views[0].1.directory.runtime.clone());
        let job = move || {
            this.run_maintenance(views, is_warmup);
            this.schedule.lock().is_running = false;
        };
        // While the job holds the follower's lock, searches search the changed shards directly. So it must not starve.
        runtime.tasks.spawn_blocking(Pool::Disk, Box::new(job));
    }

    fn run_maintenance(self: &Arc<Self>, views: ShardViews, is_warmup: bool) {
        let revisions = views.iter().map(|(shard, view)| (*shard, view.revision)).collect();
        let (departed_shards, change_count, may_build) = {
            let mut schedule = self.schedule.lock();
            schedule.intervals_until_build = schedule.intervals_until_build.saturating_sub(1);
            let departed_shards = schedule.list_departed_shards(&revisions, self.shard_map.get_id_limit() as u32);
            (departed_shards, schedule.count_new_changes(revisions), schedule.intervals_until_build == 0)
        };
        let saved_changes = self.search_count.swap(0, Ordering::Relaxed) * views.len() as u64 / SHARDS_PER_CHANGE;
        let pays_off = is_warmup || change_count.is_some_and(|count| count <= MIN_FOLLOWED_CHANGES + saved_changes);

        let create_tail =
            |(shard, view): (_, Arc<View>)| ShardTail { shard, base: Base::new(&view, &self.tenant_indexes), view };
        let tails: Vec<_> = views.into_iter().map(create_tail).collect();
        let iterate_snapshots = || tails.iter().flat_map(ShardTail::get_snapshots);
        let row_count: u64 = iterate_snapshots().map(Snapshot::count_live_rows).sum();
        let max_row_count: u64 = tails.iter().map(ShardTail::compute_max_rows).sum();
        let spare_bytes = self.options.disk_budget.get_status().get_spare_bytes();
        // The merge of the first segments needs their space again.
        let fits = || {
            (1..=max_row_count).contains(&row_count)
                && 2 * iterate_snapshots().map(Snapshot::get_byte_count).sum::<u64>() < spare_bytes
        };
        if is_warmup && !fits() {
            self.schedule.lock().is_oversized = true;
        }
        let lost_shards = self.follower.lock().as_ref().map(|follower| follower.list_lost_shards(&tails));
        match lost_shards {
            Some(lost_shards) => {
                let is_outdated = !pays_off && lost_shards.len() * LOST_SHARD_DIVISOR > tails.len();
                if is_outdated || row_count > 2 * max_row_count || spare_bytes == 0 {
                    return self.discard(&mut self.follower.lock());
                }
                let shards = [departed_shards, lost_shards].concat();
                self.update_follower(&mut self.follower.lock(), |follower| follower.remove_shards(&shards));
                self.follow_views(if pays_off { &tails } else { &[] });
            }
            None if pays_off && may_build && fits() => {
                self.schedule.lock().intervals_until_build = MIN_BUILD_INTERVALS;
                self.create_follower(&tails[0].view);
            }
            None => return,
        }
        if pays_off && fits() {
            self.start_builds(tails, saved_changes > 0 && !is_warmup);
        }
    }

    /// Also publishes the index's finished merges.
    fn follow_views(&self, tails: &[ShardTail]) {
        let Some(published) = self.published.load_full() else { return };
        for ShardTail { shard, view, .. } in tails {
            if published.revisions[*shard as usize] != Some(view.revision) {
                let follow = |follower: &mut Follower| follower.follow_view(*shard, view).map(drop);
                self.update_follower(&mut self.follower.lock(), follow);
            }
        }
        self.update_follower(&mut self.follower.lock(), |_| Ok(()));
    }

    fn create_follower(&self, view: &View) {
        let mut slot = self.follower.lock();
        if self.suspension_count.load(Ordering::SeqCst) > 0 {
            return;
        }
        let View { space, analyzer, directory, .. } = view;
        let directory = Directory::open_shared(
            directory.runtime.clone(),
            directory.cache.clone(),
            directory.open_files.clone(),
            &self.directory_path,
        );
        let directory = match directory {
            Ok(directory) => directory,
            Err(error) => return self.discard_after_error(&mut slot, &error.into()),
        };
        let builder = Builder {
            is_only_replica: false,
            has_directory_copy: false,
            format_version: raftsearch_model::FormatVersion::LATEST,
            directory,
            space: *space,
            analyzer: *analyzer,
            combined_shard_map: Some(self.shard_map.clone()),
        };
        let mut directories = self.directories.lock();
        directories.retain(|directory| directory.strong_count() > 0);
        directories.push(Arc::downgrade(&builder.directory));
        *slot = Some(Follower::new(builder, &self.settings, &self.options));
    }

    /// Starts to add the shards that the index lacks: all of them at first, and later those that the node receives.
    fn start_builds(self: &Arc<Self>, tails: Vec<ShardTail>, is_searched: bool) {
        let mut slot = self.follower.lock();
        let Some(follower) = slot.as_mut() else { return };
        let tails = follower.request_new_shards(tails);
        // Searches cost several times as much without most of the index, and may leave no idle time for its builds.
        let is_urgent = is_searched && tails.len() >= self.options.min_combined_shards as usize;
        let pool = if is_urgent { Pool::Search } else { Pool::Background };
        let job_count = (follower.builder.directory.runtime.tasks.get_parallelism() / CORES_PER_BUILD).max(1);
        for tails in tails.chunks(tails.len().div_ceil(job_count).max(SHARDS_PER_SEGMENT)) {
            let (builder, is_cancelled) = (follower.builder.clone(), follower.is_cancelled.clone());
            SegmentJob { combined: Arc::downgrade(self), builder, is_cancelled, tails: tails.to_vec(), pool }.spawn();
        }
    }
}

/// Adds the rows of `tails` to the follower that `is_cancelled` belongs to, one segment at a time.
struct SegmentJob {
    combined: Weak<CombinedIndex>,
    builder: Builder,
    is_cancelled: Arc<AtomicBool>,
    tails: Vec<ShardTail>,
    pool: Pool,
}

impl SegmentJob {
    fn spawn(self) {
        let runtime = self.builder.directory.runtime.clone();
        runtime.tasks.spawn_blocking(self.pool, Box::new(move || self.run()));
    }

    /// The index is disposable, so a build that does not fit the memory budget fails.
    fn build_segment(&self, inputs: &[Snapshot]) -> crate::Result<Option<crate::build::BuiltSegment>> {
        let memory = &self.builder.directory.runtime.memory;
        let estimates = inputs.iter().map(|input| Ok(self.builder.estimate_memory(input, 1)?.get_total_bytes()));
        let (byte_count, max_bytes) =
            (estimates.sum::<crate::Result<u64>>()?, memory.get_share_bytes(MemoryUse::Builds));
        let reservation =
            (byte_count <= max_bytes).then(|| memory.try_reserve(MemoryUse::Builds, byte_count).ok()).flatten();
        let _reservation = reservation.ok_or(std::io::Error::from(std::io::ErrorKind::OutOfMemory))?;
        let is_cancelled = || {
            if self.pool == Pool::Background {
                self.builder.directory.runtime.tasks.pause_for_searches();
            }
            self.is_cancelled.load(Ordering::Relaxed)
        };
        self.builder.build_segment(inputs, false, max_bytes, &is_cancelled)
    }

    fn run(mut self) {
        let tails = self.tails.split_off(self.tails.len().saturating_sub(SHARDS_PER_SEGMENT));
        let inputs: Vec<_> = tails.iter().flat_map(ShardTail::get_snapshots).cloned().collect();
        let has_rows = inputs.iter().any(|input| input.count_live_rows() > 0);
        let built = if has_rows { self.build_segment(&inputs) } else { Ok(None) };
        let Some(combined) = self.combined.upgrade() else { return };
        let mut slot = combined.follower.lock();
        if self.is_cancelled.load(Ordering::Relaxed) {
            return;
        }
        combined.update_follower(&mut slot, |follower| follower.add_shards(&tails, built?.map(|built| built.segment)));
        if slot.is_some() && !self.tails.is_empty() {
            self.spawn();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arriving_departing_and_reopened_shards_count_as_no_changes() {
        let mut schedule = Schedule::default();
        let mut count =
            |revisions: &[(ShardId, Revision)]| schedule.count_new_changes(revisions.iter().copied().collect());
        assert_eq!(count(&[(0, u64::MAX), (1, 1 << 50), (2, 1 << 51)]), None);
        assert_eq!(count(&[(0, 2), (1, 1 << 60), (3, 1 << 52)]), Some(3));
    }
}
