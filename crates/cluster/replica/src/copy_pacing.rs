//! Limits the bulk writes of a shard whose reindex cannot keep up with them, so that the copy ends under any load.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_multiraft::{EntryClass, GroupId};
use raftsearch_runtime::Instant;
use raftsearch_shard::{classify_entry, list_written_keys};

/// A limit ends this long after its last grant, so a copy that is stuck blocks no write.
const LIMIT_DURATION: Duration = Duration::from_secs(5);
/// A bulk write up to this size is an application's edit and not a load, while its tenant writes little.
const MAX_EXEMPT_DOCUMENTS: usize = 32;

struct Limit {
    /// The documents that bulk writes may still change. The last admitted entry makes it negative.
    credit: i64,
    expiry: Instant,
}

/// The limits of the shards that this node leads.
#[derive(Default)]
pub struct CopyPacing {
    has_limits: AtomicBool,
    limits: Mutex<BTreeMap<GroupId, Limit>>,
}

impl CopyPacing {
    /// Limits the bulk writes of `group` to the number of documents that `update` returns for its current credit.
    pub fn update_credit(&self, group: GroupId, now: Instant, update: impl FnOnce(i64) -> i64) {
        let mut limits = self.limits.lock();
        let credit = update(limits.get(&group).filter(|limit| now < limit.expiry).map_or(0, |limit| limit.credit));
        limits.insert(group, Limit { credit, expiry: now + LIMIT_DURATION });
        self.has_limits.store(true, Ordering::Relaxed);
    }

    /// Ends the limit of `group`.
    pub fn remove_limit(&self, group: GroupId) {
        let mut limits = self.limits.lock();
        limits.remove(&group);
        self.has_limits.store(!limits.is_empty(), Ordering::Relaxed);
    }

    /// Charges `entry` to the credit of `group`, or returns false if it has to wait. `is_exempt` means that it is
    /// within the quota of its tenant.
    pub(crate) fn try_admit_entry(&self, group: GroupId, entry: &[u8], is_exempt: bool, now: Instant) -> bool {
        if !self.has_limits.load(Ordering::Relaxed) || classify_entry(entry) != EntryClass::BulkWrite {
            return true;
        }
        let mut limits = self.limits.lock();
        let Some(limit) = limits.get_mut(&group).filter(|limit| now < limit.expiry) else { return true };
        let document_count = list_written_keys(entry).map_or(0, <[_]>::len);
        let is_admitted = limit.credit > 0 || (is_exempt && document_count <= MAX_EXEMPT_DOCUMENTS);
        if is_admitted {
            limit.credit -= document_count as i64;
        }
        is_admitted
    }
}
