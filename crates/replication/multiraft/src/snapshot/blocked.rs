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

/// A snapshot that did not fit.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub index: LogIndex,
    pub time: Instant,
    /// Whether its configuration has a voter on an earlier disk of this node.
    pub replaces_voter: bool,
}

impl Offer {
    fn is_current(&self, now: Instant) -> bool {
        now < self.time + OFFER_LIFETIME
    }
}

#[derive(Default)]
pub(crate) struct BlockedSnapshots {
    /// The last snapshot that did not fit, unless one has arrived since.
    pub offers: Mutex<BTreeMap<GroupId, Offer>>,
    /// When a peer last declined a snapshot of this node.
    pub decline_times: Mutex<BTreeMap<GroupId, Instant>>,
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

    /// Returns the groups for which, at `now`, a peer offers a snapshot that does not fit.
    pub fn list_blocked_groups(&self, now: Instant) -> Vec<GroupId> {
        self.offers.lock().iter().filter(|(_, offer)| offer.is_current(now)).map(|(&group, _)| group).collect()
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
        self.find_current_offer(group).map(|offer| offer.index)
    }

    /// Returns whether the replica of `group` waits for a snapshot that does not fit, and is to replace no voter of this node.
    pub fn is_blocked_without_lost_voter(&self, group: GroupId) -> bool {
        self.find_current_offer(group).is_some_and(|offer| !offer.replaces_voter)
    }

    fn find_current_offer(&self, group: GroupId) -> Option<Offer> {
        let offer = *self.shared.blocked_snapshots.offers.lock().get(&group)?;
        offer.is_current(self.shared.runtime.now()).then_some(offer)
    }

    /// Returns the groups of which a peer has lately declined this node's snapshot for lack of space.
    pub fn list_declined_groups(&self) -> Vec<GroupId> {
        let (mut times, now) = (self.shared.blocked_snapshots.decline_times.lock(), self.shared.runtime.now());
        times.retain(|_, time| now < *time + OFFER_LIFETIME);
        times.keys().copied().collect()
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
