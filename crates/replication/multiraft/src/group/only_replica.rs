//! Prepares a voter to become the only one, which no peer can repair.
//!
//! 1. The leader logs the target without a change of the members.
//! 2. The remaining voter adds parity to its files and a second copy to its log, and verifies a checkpoint of those files.
//!    Until then its heartbeat responses say that it is not ready. It need not lead, which a slow disk would prevent.
//! 3. The leader removes the other voters.

use std::sync::atomic::Ordering::Relaxed;

use raft::eraftpb::EntryType;

use super::{Context, Group};
use crate::ReplicaId;
use crate::verification::spawn_verification;

impl Group {
    /// Returns whether the log must tell a voter that it is to become the only one, or that this was cancelled. The
    /// same holds for any other target with fewer voters; see [`Self::may_reduce_voters`].
    pub(super) fn must_log_target(&self) -> bool {
        let (logged, expected) = (&self.configuration.target.voters, &self.get_target().voters);
        self.has_several_settled_voters()
            && logged != expected
            && logged.len().min(expected.len()) < self.configuration.voters.len()
    }

    fn has_several_settled_voters(&self) -> bool {
        self.configuration.voters.len() > 1 && !self.configuration.is_joint()
    }

    fn is_becoming_only_replica(&self) -> bool {
        self.is_only_replica() && self.has_several_settled_voters() && self.configuration.is_voter(self.raft.id)
    }

    fn is_adding_redundancy(&self, context: &Context) -> bool {
        self.handle.get_applied_index() < self.configuration.index
            || self.handle.get_reader().is_none_or(|reader| context.shared.factory.is_adding_parity(reader))
            || context.writer.get_log().find_unmirrored_end().is_some()
    }

    /// Returns whether the verification for the current configuration has passed, or `None` if it has not started.
    fn get_verification_result(&self) -> Option<bool> {
        let verification = self.verification.as_ref().filter(|(index, _)| *index == self.configuration.index);
        verification.map(|(_, is_verified)| is_verified.load(Relaxed))
    }

    pub(super) fn start_verification_if_due(&mut self, context: &Context) {
        if self.is_becoming_only_replica()
            && self.get_verification_result().is_none()
            && !self.handle.is_damaged()
            && !self.is_adding_redundancy(context)
        {
            let checkpoint = self.request_new_checkpoint();
            self.verification = Some((self.configuration.index, spawn_verification(self.handle.clone(), checkpoint)));
        }
    }

    fn is_prepared(&self, context: &Context) -> bool {
        self.get_verification_result() == Some(true) && !self.handle.is_damaged() && !self.is_adding_redundancy(context)
    }

    /// Returns whether this follower is preparing to become the only voter, or has yet to apply a committed configuration,
    /// which may ask for that.
    pub(super) fn delays_removal_of_peers(&self, context: &Context) -> bool {
        let log = &self.raft.raft_log;
        let has_pending_configuration = log.applied < log.committed
            && (log.unstable_entries().iter().any(|entry| entry.entry_type != EntryType::EntryNormal)
                || !log.store.list_configurations(log.applied + 1..=log.committed).is_empty());
        has_pending_configuration || (self.is_becoming_only_replica() && !self.is_prepared(context))
    }

    /// Returns whether this leader may propose a configuration whose only incoming voter is `replica`.
    pub(super) fn may_keep_only(&self, context: &Context, replica: ReplicaId) -> bool {
        match self.leadership.as_ref().and_then(|leadership| leadership.get_follower(replica)) {
            _ if !self.has_several_settled_voters() => true,
            Some(follower) => follower.is_ready && follower.commit_index >= self.configuration.index,
            None => self.is_prepared(context),
        }
    }
}
