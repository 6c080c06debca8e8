//! Answers the repeated attempts of writes that a parent received before this node deleted it.
//!
//! A coordinator whose attempt got no response repeats it in the same shard. A mere refusal would leave its outcome unknown.

use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_context::get_shard_reader;
use raftsearch_coordinator::protocol::LeaderReply;
use raftsearch_multiraft::{GroupId, ReplicaHandle};
use raftsearch_runtime::{HashMap, Instant};
use raftsearch_shard::FinalAttempts;

use super::Service;

/// A coordinator that is cut off for longer reports `outcome_unknown`.
const RETENTION: Duration = Duration::from_secs(60);

/// The attempts of each deleted parent, with their expiry.
#[derive(Default)]
pub(crate) struct DeletedParents(Mutex<HashMap<GroupId, (FinalAttempts, Instant)>>);

impl DeletedParents {
    /// Returns the reply of the parent `group` to `entry`, if that is a write and the parent is remembered.
    pub fn answer_write(&self, group: GroupId, entry: &[u8]) -> Option<LeaderReply> {
        let output = self.0.lock().get(&group)?.0.find_output(entry)?;
        Some(LeaderReply { index: 0, output, document: None })
    }

    pub fn remove_expired(&self, now: Instant) {
        self.0.lock().retain(|_, (_, expiry)| now < *expiry);
    }
}

impl Service {
    /// Enqueues the deletion of the local replica `handle` of a parent.
    pub fn delete_parent(&self, handle: &ReplicaHandle) {
        let reader = get_shard_reader(handle).filter(|_| !handle.is_damaged() && !handle.is_halted());
        if let Some(attempts) = reader.and_then(|reader| reader.copy_final_attempts()) {
            self.deleted_parents.0.lock().insert(handle.get_group(), (attempts, self.runtime.now() + RETENTION));
        }
        self.multiraft.delete_replica(handle.get_group(), handle.get_replica_id());
    }
}
