//! The replicas of an epoch that a forced recovery has replaced.
//!
//! Such a replica is *superseded*. It halts at once, but keeps its log and files, because the new epoch begins on a single
//! disk. It ends when its node has received a snapshot of the new epoch, or when a majority of the target has one.

use super::{Context, Group};
use crate::ReplicaId;
use crate::wire::Body;
use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_transport::Lane;

/// The replica ids of an epoch start at `epoch << REPLICA_EPOCH_SHIFT`, above any id that a lost leader has allocated.
pub(super) const REPLICA_EPOCH_SHIFT: u32 = 24;

/// Returns whether `replica` belongs to an earlier epoch than `other`.
pub(crate) fn is_superseded_by(replica: ReplicaId, other: ReplicaId) -> bool {
    replica >> REPLICA_EPOCH_SHIFT < other >> REPLICA_EPOCH_SHIFT
}

impl Group {
    /// Halts this replica, because its group has a later epoch.
    pub fn halt_as_superseded(&mut self, context: &mut Context) {
        if self.enter_halted_state(context) {
            tracing::warn!(group = %self.id, "a forced recovery has superseded this replica");
        }
    }

    /// Answers any message of the superseded `replica` on `node`. It may be a leader that has returned with a majority of
    /// the old epoch, so it would never ask about its removal.
    pub fn answer_superseded_replica(&self, context: &mut Context, node: NodeId, replica: ReplicaId) {
        if self.raft.leader_id == raft::INVALID_ID {
            return;
        }
        // A learner is promoted only once it has caught up.
        let target_voters = &self.get_target().voters;
        let copy_count = self.configuration.voters.iter().filter(|voter| target_voters.contains(&voter.node)).count();
        let is_removable = 2 * copy_count > target_voters.len()
            || context.peers.get_identity().get_cluster_version() < FormatVersion::V4;
        let body = if is_removable { Body::Removed } else { Body::Halt };
        context.peers.send_to_node(node, Lane::Control, &self.create_envelope(replica, body));
    }
}
