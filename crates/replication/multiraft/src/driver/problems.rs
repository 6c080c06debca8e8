//! Finds what keeps a node's replicas from applying their logs or from truncating them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use raftsearch_model::NodeId;
use serde::{Deserialize, Serialize};

use super::Driver;
use crate::GroupId;

/// A condition is a problem once it has lasted this many quorum timeouts.
const PROBLEM_QUORUM_TIMEOUTS: u64 = 10;
/// The WAL is too large at this multiple of [`crate::Tuning::retained_wal_bytes`].
const LARGE_WAL_FACTOR: u64 = 3;

/// What is wrong on one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProblems {
    /// The groups whose replica has long applied nothing, although entries wait or it refuses them.
    pub stalled_groups: Vec<GroupId>,
    /// The groups whose last checkpoint has failed or does not end.
    pub failing_checkpoint_groups: Vec<GroupId>,
    /// The groups whose replica waits to be rebuilt from a peer.
    pub damaged_groups: Vec<GroupId>,
    /// The groups whose replica differs from another, while no majority shows which one is right.
    pub disputed_groups: Vec<GroupId>,
    /// Whether the WAL has long been much larger than it should be.
    pub is_wal_growing: bool,
    /// For each running node, the groups that wait for its log, because their other voters may have been rolled back.
    #[serde(default, with = "raftsearch_model::tagged")]
    pub awaited_nodes: BTreeMap<NodeId, Vec<GroupId>>,
    /// The groups whose snapshot does not fit on the disk. No peer receives them below version 5.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "Vec::is_empty")]
    pub blocked_snapshot_groups: Vec<GroupId>,
    /// Whether the links of this node lose packets, unlike the other links of its peers. It needs version 5.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "std::ops::Not::not")]
    pub has_packet_loss: bool,
}

impl Driver {
    /// Publishes the node's problems, also as metrics.
    pub(super) fn update_problems(&mut self) {
        let context = &self.context;
        let timeout_ticks = PROBLEM_QUORUM_TIMEOUTS * context.quorum_ticks;
        // The oldest segment may hold one large batch, of which only the end is needed.
        let segments = context.writer.get_log().list_segments();
        let wal_bytes: u64 = segments.iter().skip(1).map(|segment| segment.byte_count).sum();
        if wal_bytes <= LARGE_WAL_FACTOR * context.shared.tuning.retained_wal_bytes {
            self.small_wal_tick = context.tick;
        }
        let is_wal_growing = context.tick >= self.small_wal_tick + timeout_ticks;
        let blocked_snapshot_groups = context.shared.blocked_snapshots.list_blocked_groups(context.now);
        let has_packet_loss = context.peers.packet_loss.is_local;
        let mut problems =
            NodeProblems { is_wal_growing, has_packet_loss, blocked_snapshot_groups, ..NodeProblems::default() };
        for (&id, group) in &mut self.groups {
            problems.stalled_groups.extend((group.count_stalled_ticks(context) >= timeout_ticks).then_some(id));
            problems.failing_checkpoint_groups.extend(group.is_checkpoint_failing(context).then_some(id));
            problems.disputed_groups.extend(group.handle.is_disputed.load(Relaxed).then_some(id));
            problems.damaged_groups.extend(group.handle.is_damaged().then_some(id));
            for node in group.list_awaited_nodes(context) {
                problems.awaited_nodes.entry(node).or_default().push(id);
            }
        }
        metrics::gauge!("raftsearch_raft_stalled_replicas").set(problems.stalled_groups.len() as f64);
        metrics::gauge!("raftsearch_raft_failing_checkpoints").set(problems.failing_checkpoint_groups.len() as f64);
        metrics::gauge!("raftsearch_raft_unrepaired_replicas").set(problems.damaged_groups.len() as f64);
        metrics::gauge!("raftsearch_wal_growing").set(u8::from(is_wal_growing));
        *self.registry.problems.lock() = problems;
    }
}
