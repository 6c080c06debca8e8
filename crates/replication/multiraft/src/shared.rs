//! The state that the driver shares with handles, appliers and snapshot transfers.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use parking_lot::Mutex;
use raftsearch_model::NodeId;
use raftsearch_runtime::{DiskBudget, HashMap, HashSet, Instant, Runtime};
use tokio::sync::mpsc;

use crate::driver::{Command, NodeProblems, Proposal};
use crate::opening::Openings;
use crate::snapshot::BlockedSnapshots;
use crate::subscription::Subscribers;
use crate::{DiskId, GroupId, ReplicaHandle, StateMachineFactory, Tuning};

/// The subdirectory with one directory of state machine files per group.
pub const GROUPS_DIRECTORY: &str = "groups";
/// The subdirectory with one directory of received snapshot files per group.
pub(crate) const INCOMING_DIRECTORY: &str = "incoming";

/// Returns whether the removed replicas of a group may be deleted.
pub(crate) type RemovalCheck = Box<dyn Fn(GroupId) -> bool + Send + Sync>;

/// The node's identity, settings and queues. It refers to no handle, so that handles can refer to it.
pub(crate) struct Shared {
    pub runtime: Runtime,
    pub tuning: Tuning,
    pub node: NodeId,
    pub disk: DiskId,
    pub directory: PathBuf,
    pub disk_budget: DiskBudget,
    pub factory: Arc<dyn StateMachineFactory>,
    /// The driver's inbox. Proposals and frames hold a [`Reservation`] while they are in it.
    pub commands: mpsc::UnboundedSender<Command>,
    pub proposals: mpsc::UnboundedSender<Proposal>,
    pub is_stopping: AtomicBool,
    pub queued_proposals: Arc<ByteBudget>,
    /// The sum of all tails' sizes.
    pub unapplied_bytes: AtomicU64,
    /// The reads that the node has reported.
    pub read_count: AtomicU64,
    /// The last time at which reads waited for the cores of this node, and of this node or a peer. It is 0 if they never did.
    pub own_backlog_time_ns: AtomicU64,
    pub any_backlog_time_ns: AtomicU64,
    pub subscribers: Subscribers,
    pub openings: Openings,
    pub blocked_snapshots: BlockedSnapshots,
    pub removal_check: ArcSwapOption<RemovalCheck>,
}

impl Shared {
    /// Enqueues `command`, or drops it if the driver has stopped.
    pub fn send(&self, command: Command) {
        let _ = self.commands.send(command);
    }

    pub fn may_delete_removed_replicas(&self, group: GroupId) -> bool {
        self.removal_check.load().as_ref().is_none_or(|check| check(group))
    }

    pub fn get_group_directory(&self, group: GroupId) -> PathBuf {
        self.directory.join(GROUPS_DIRECTORY).join(group.to_string())
    }

    pub fn get_incoming_directory(&self, group: GroupId) -> PathBuf {
        self.directory.join(INCOMING_DIRECTORY).join(group.to_string())
    }
}

/// What the driver publishes for lock-free reads.
#[derive(Default)]
pub(crate) struct Registry {
    pub replicas: ArcSwap<HashMap<GroupId, Arc<ReplicaHandle>>>,
    pub live_peers: ArcSwap<HashSet<NodeId>>,
    /// When each peer last timed out, and after how long a silence.
    pub silences: Mutex<HashMap<NodeId, (Instant, Duration)>>,
    /// The live nodes, this one included, that decline leaderships.
    pub degraded_nodes: Mutex<BTreeSet<NodeId>>,
    /// The live peers whose disks are full.
    pub full_peers: Mutex<BTreeSet<NodeId>>,
    /// The live nodes, this one included, whose disks hang.
    pub hung_nodes: Mutex<BTreeSet<NodeId>>,
    pub problems: Mutex<NodeProblems>,
    pub is_network_congested: AtomicBool,
    pub packet_loss: Mutex<crate::PacketLoss>,
    /// The nodes that the next tick may probe, each with its count of received frames when a call to it was late.
    pub late_nodes: Mutex<BTreeMap<NodeId, u32>>,
    /// When the driver last ticked, in nanoseconds of the monotonic clock.
    pub tick_time_ns: AtomicU64,
    /// Until when the peers may still be reconnecting after a stall or an isolation of this node.
    pub reconnection_end_ns: AtomicU64,
}

/// A bound on the bytes in a queue.
pub(crate) struct ByteBudget {
    used: AtomicU64,
    limit: u64,
}

impl ByteBudget {
    /// The bytes that are charged for an item besides its payload.
    const ITEM_OVERHEAD: u64 = 128;

    pub fn new(limit: u64) -> Arc<Self> {
        Arc::new(Self { used: AtomicU64::new(0), limit })
    }

    /// Charges one item. It succeeds while the budget is not yet exceeded, so an item of any size can pass.
    pub fn reserve(self: &Arc<Self>, payload_bytes: usize) -> Option<Reservation> {
        let bytes = payload_bytes as u64 + Self::ITEM_OVERHEAD;
        let used_before = self.used.fetch_add(bytes, Ordering::Relaxed);
        let reservation = Reservation { budget: self.clone(), bytes };
        (used_before < self.limit).then_some(reservation)
    }
}

/// Bytes that return to their budget when this is dropped.
pub(crate) struct Reservation {
    budget: Arc<ByteBudget>,
    bytes: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
