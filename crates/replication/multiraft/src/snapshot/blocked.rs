//! The replicas whose snapshots do not fit on the disk.
//!
//! Such a replica cannot carry out a purge. It therefore stores no entry during one, until the others have committed more
//! than it holds. It then installs their checkpoint without any file, which replaces its log, and counts as damaged until
//! the files fit.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_model::LogIndex;
use raftsearch_runtime::Instant;

use crate::{GroupId, MultiRaft};

/// A source that is still running repeats its offer within this time.
const OFFER_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct BlockedSnapshots {
    /// The index and the time of the last snapshot that did not fit, unless one has arrived since.
    pub offers: Mutex<BTreeMap<GroupId, (LogIndex, Instant)>>,
    /// The index of the last purge entry, and the deadline of that purge.
    purges: Mutex<BTreeMap<GroupId, (LogIndex, Instant)>>,
    /// The index of the last checkpoint that was installed without files.
    pub emptied_indexes: Mutex<BTreeMap<GroupId, LogIndex>>,
}

impl BlockedSnapshots {
    /// Returns the index that a purge waits for at `now`, if the replica of `group` is to be emptied for it.
    pub fn find_purge_index(&self, group: GroupId, now: Instant) -> Option<LogIndex> {
        let (index, deadline) = *self.purges.lock().get(&group)?;
        (now < deadline).then_some(index)
    }

    /// Returns whether, at `now`, a peer offers a snapshot that does not fit for a group that `has_replica` accepts.
    pub fn has_current_offer(&self, now: Instant, has_replica: impl Fn(&GroupId) -> bool) -> bool {
        self.offers.lock().iter().any(|(group, &(_, time))| now < time + OFFER_LIFETIME && has_replica(group))
    }
}

impl MultiRaft {
    /// Returns whether the replica of `group` waits for a snapshot that at first did not fit on the disk, or is being emptied.
    pub fn is_snapshot_blocked(&self, group: GroupId) -> bool {
        let blocked = &self.shared.blocked_snapshots;
        blocked.find_purge_index(group, self.shared.runtime.now()).is_some()
            || blocked.offers.lock().contains_key(&group)
    }

    /// Returns the index of a snapshot of `group` that a peer offers now, and that does not fit on the disk.
    pub fn find_blocked_snapshot_index(&self, group: GroupId) -> Option<LogIndex> {
        let (index, time) = *self.shared.blocked_snapshots.offers.lock().get(&group)?;
        (self.shared.runtime.now() < time + OFFER_LIFETIME).then_some(index)
    }

    /// Until `deadline`, has the replica of `group` give up its files and its log instead of applying the purge at `index`.
    pub fn begin_emptying(&self, group: GroupId, index: LogIndex, deadline: Instant) {
        let mut purges = self.shared.blocked_snapshots.purges.lock();
        let purge = purges.entry(group).or_default();
        *purge = (purge.0.max(index), purge.1.max(deadline));
    }

    /// Lets the replica of `group` store entries and files again, unless a purge after `index` has begun.
    pub fn end_emptying(&self, group: GroupId, index: LogIndex) {
        self.shared.blocked_snapshots.purges.lock().retain(|&id, purge| id != group || purge.0 > index);
    }

    /// Returns whether the replica of `group` has given up all files from before `index`.
    pub fn is_replica_emptied(&self, group: GroupId, index: LogIndex) -> bool {
        self.shared.blocked_snapshots.emptied_indexes.lock().get(&group).is_some_and(|&emptied| emptied >= index)
    }
}
