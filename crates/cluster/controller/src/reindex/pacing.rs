//! Decides when, and how far, a copier limits the bulk writes of its shard.

use std::time::Duration;

use raftsearch_multiraft::GroupId;
use raftsearch_replica::Service;
use raftsearch_runtime::Instant;

/// A copier that has followed the writes for this long without catching up limits them until the reindex ends.
const MAX_LAG_TIME: Duration = Duration::from_secs(5);
/// A batch of existing documents that takes this long has waited for overloaded nodes.
const SLOW_BATCH_TIME: Duration = Duration::from_secs(1);
/// After a slow batch, bulk writes may change this many documents for each one of that batch.
const WRITES_PER_EXISTING_DOCUMENT: i64 = 2;
/// A lagging copier copies this many changes for each one that it admits, so that its backlog shrinks.
const CHANGES_PER_WRITE: i64 = 2;
/// The documents that bulk writes may change between two complete pages, and the most that they can save up.
const MAX_CREDIT: i64 = 256;

/// The limit ends when this is dropped.
pub(super) struct Pacer<'a> {
    service: &'a Service,
    group: GroupId,
    /// When the copier began to follow the writes, or last caught up with them.
    lag_start: Option<Instant>,
    has_lagged: bool,
}

impl<'a> Pacer<'a> {
    pub fn new(service: &'a Service, group: GroupId) -> Self {
        Self { service, group, lag_start: None, has_lagged: false }
    }

    /// Returns whether the writes have outpaced the copy.
    pub fn has_lagged(&self) -> bool {
        self.has_lagged
    }

    /// Records an import of `count` existing documents that began at `start`.
    pub fn record_initial_batch(&self, count: usize, start: Instant) {
        if self.service.runtime.now() - start >= SLOW_BATCH_TIME {
            self.add_credit(count as i64 * WRITES_PER_EXISTING_DOCUMENT);
        } else {
            self.service.copy_pacing.remove_limit(self.group);
        }
    }

    /// Records an import of `count` later changes that began at `start`.
    pub fn record_later_batch(&mut self, count: usize, start: Instant) {
        self.has_lagged |= self.service.runtime.now() - *self.lag_start.get_or_insert(start) >= MAX_LAG_TIME;
        if self.has_lagged {
            self.add_credit(count as i64 / CHANGES_PER_WRITE);
        }
    }

    /// Records that the target has every change of the view that was read.
    pub fn record_complete_page(&mut self) {
        self.lag_start = None;
        match self.has_lagged {
            true => self.service.copy_pacing.update_credit(self.group, self.service.runtime.now(), |_| MAX_CREDIT),
            false => self.service.copy_pacing.remove_limit(self.group),
        }
    }

    fn add_credit(&self, count: i64) {
        let add = |credit: i64| (credit + count).min(MAX_CREDIT);
        self.service.copy_pacing.update_credit(self.group, self.service.runtime.now(), add);
    }
}

impl Drop for Pacer<'_> {
    fn drop(&mut self) {
        self.service.copy_pacing.remove_limit(self.group);
    }
}
