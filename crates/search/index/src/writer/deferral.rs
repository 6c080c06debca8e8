//! Postpones the merges of single writes while those keep the cores busy and few searches run.
//!
//! Each seal calls for a merge that replaces the builds of the previous seals. A merge that has waited for several seals
//! writes each row once instead of once per seal. The layout is the same either way, so replicas need not agree on the
//! wait. See `journal/design/deferred-merges.md`.

use std::time::Duration;

use raftsearch_model::LogIndex;
use raftsearch_runtime::{Instant, MemoryUse, SpaceLevel};

use super::state::{PendingBuild, State};
use crate::source::Snapshot;

/// All deferred builds of an index start once it has this many sealed memtables.
const MAX_SEALED_MEMTABLES: usize = 8;
/// No build is deferred while the node's memtables take more than their share of memory divided by this.
const MEMORY_SHARE_DIVISOR: u64 = 4;
/// The longest wait of one build.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(10);

/// The wait of one build.
#[derive(Default)]
pub(super) struct Deferral {
    start_time: Option<Instant>,
    /// The log index at the previous check.
    log_index: Option<LogIndex>,
    has_ended: bool,
}

impl Deferral {
    /// Returns whether `build` should wait until the next check. Once the result is false, it stays so.
    pub fn should_wait(&mut self, state: &State, build: &PendingBuild) -> bool {
        let runtime = &state.builder.directory.runtime;
        let previous_index = self.log_index.replace(state.log_index);
        let is_index_idle = previous_index == Some(state.log_index);
        self.has_ended = self.has_ended
            || is_index_idle
            || !build.is_deferrable
            || !runtime.tasks.is_busy_without_searches()
            || runtime.now() >= *self.start_time.get_or_insert_with(|| runtime.now()) + DEFERRAL_TIMEOUT;
        if !self.has_ended && previous_index.is_none() {
            metrics::counter!("raftsearch_index_deferred_builds_total").increment(1);
        }
        !self.has_ended
    }
}

impl State {
    /// Returns whether the index and its node can keep another sealed memtable and the inputs of its merge.
    pub(super) fn has_capacity_for_deferral(&self) -> bool {
        let memory = &self.builder.directory.runtime.memory;
        self.builder.combined_shard_map.is_none()
            && self.snapshots.iter().filter_map(Snapshot::as_memtable).count() < MAX_SEALED_MEMTABLES
            && memory.get_used_bytes(MemoryUse::Memtables)
                < memory.get_share_bytes(MemoryUse::Memtables) / MEMORY_SHARE_DIVISOR
            && self.options.disk_budget.get_status().level == SpaceLevel::Ample
    }

    /// Lets each pending build start at its next check.
    pub(super) fn end_deferrals(&mut self) {
        let builds = self.layout.segments.iter_mut().filter_map(|segment| segment.build.as_mut());
        builds.for_each(|build| build.is_deferrable = false);
    }
}
