//! The entry point: starts the driver, and gives access to the replicas.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use raftsearch_identity::{IdentityConfig, NodeIdentity, WaitCause};
use raftsearch_model::{LogIndex, NodeId};
use raftsearch_runtime::{DiskBudget, Instant, Pool, Runtime};
use raftsearch_transport::{PeerEvent, Transport};
use tokio::sync::{mpsc, oneshot};

use crate::driver::{ALL_REPLICAS, Recreation, RecreationStage};
use crate::driver::{Command, Driver, Inbox, NodeProblems};
use crate::log_reports::{register_log_report_service, report_stored_logs};
use crate::replay::replay_log;
use crate::shared::{ByteBudget, Registry, Shared};
use crate::snapshot::register_snapshot_service;
use crate::subscription::Subscribers;
use crate::wire::FRAME_SERVICE;
use crate::{
    Configuration, DiskId, EpochStart, ForcedRecoveryError, GroupId, ReplicaHandle, StateMachineFactory, Subscription,
    Target, Tuning,
};

/// The bytes of proposals, and separately of frames, that may wait for the driver.
const MAX_QUEUED_BYTES: u64 = 256 << 20;

/// The settings of one node.
#[derive(Clone, Debug, Default)]
pub struct MultiRaftConfig {
    /// The node's identity, directory and addresses. `tuning` sets the size of the WAL's segments.
    pub identity: IdentityConfig,
    /// Timeouts and limits.
    pub tuning: Tuning,
}

/// A node that has locked its directory and listens, but has not joined its cluster yet.
pub struct Startup {
    runtime: Runtime,
    node: NodeId,
    tuning: Tuning,
    disk_budget: DiskBudget,
    identity: raftsearch_identity::Startup,
}

impl Startup {
    /// Locks the data directory, reads the WAL and listens. It does not wait for peers.
    pub async fn open(runtime: Runtime, config: MultiRaftConfig) -> anyhow::Result<Self> {
        let MultiRaftConfig { mut identity, tuning } = config;
        identity.wal.segment_bytes = tuning.wal_segment_bytes;
        identity.max_reserve_file_bytes = tuning.max_reserve_file_bytes;
        identity.min_volume_bytes = tuning.min_volume_bytes;
        let (node, disk_budget) = (identity.node_id, identity.disk_budget.clone());
        let identity = raftsearch_identity::Startup::open(runtime.clone(), identity).await?;
        Ok(Self { runtime, node, tuning, disk_budget, identity })
    }

    /// Returns the transport, on which further services may be registered.
    pub fn get_transport(&self) -> &Transport {
        self.identity.get_transport()
    }

    /// Returns what [`Self::finish`] waits for.
    pub fn get_wait_cause(&self) -> WaitCause {
        self.identity.get_wait_cause()
    }

    /// Waits until the cluster is founded or joined, then starts the replicas that are on the disk.
    pub async fn finish(self, factory: Arc<dyn StateMachineFactory>) -> anyhow::Result<MultiRaft> {
        let (runtime, stored_log) = (self.runtime.clone(), self.identity.get_stored_log());
        tokio::select! {
            biased;
            result = self.start_replicas(factory) => result,
            never = report_stored_logs(&runtime, stored_log) => match never {},
        }
    }

    async fn start_replicas(self, factory: Arc<dyn StateMachineFactory>) -> anyhow::Result<MultiRaft> {
        let identity = self.identity.finish().await?;
        let log = identity.get_log().clone();
        let restored = self.runtime.run_blocking(Pool::Log, move || replay_log(&log)).await?;
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let (proposals, proposal_receiver) = mpsc::unbounded_channel();
        let inbox = Inbox { commands: command_receiver, proposals: proposal_receiver };
        let shared = Arc::new(Shared {
            removal_check: Default::default(),
            runtime: self.runtime,
            tuning: self.tuning,
            node: self.node,
            disk: identity.get_disk_id(),
            directory: identity.get_directory().to_owned(),
            disk_budget: self.disk_budget,
            factory,
            commands,
            proposals,
            is_stopping: false.into(),
            queued_proposals: ByteBudget::new(MAX_QUEUED_BYTES),
            unapplied_bytes: AtomicU64::new(0),
            read_count: AtomicU64::new(0),
            own_backlog_time_ns: AtomicU64::new(0),
            any_backlog_time_ns: AtomicU64::new(0),
            subscribers: Subscribers::default(),
            openings: Default::default(),
            blocked_snapshots: Default::default(),
        });
        let registry = Arc::<Registry>::default();
        let mut driver = Driver::new(shared.clone(), registry.clone(), &identity);
        driver.restore(restored).await?;
        register_snapshot_service(shared.clone(), identity.get_transport());
        register_log_report_service(&identity, shared.commands.clone());
        forward_peer_traffic(&identity, &shared.commands);
        identity.get_transport().spawn_on_io_thread(driver.run(inbox));
        let scratch_group = GroupId(u64::MAX - (shared.runtime.random.generate_u64() >> 32));
        Ok(MultiRaft { shared, registry, identity, scratch_group })
    }
}

fn forward_peer_traffic(identity: &NodeIdentity, commands: &mpsc::UnboundedSender<Command>) {
    let transport = identity.get_transport();
    let (frame_commands, budget) = (commands.clone(), ByteBudget::new(MAX_QUEUED_BYTES));
    transport.register_service(FRAME_SERVICE, move |request| {
        if let Some(_reservation) = budget.reserve(request.payload.len()) {
            let _ = frame_commands.send(Command::ReceiveFrame {
                node: request.sender,
                frame: request.payload,
                _reservation,
            });
        }
    });
    let event_commands = commands.clone();
    transport.subscribe(move |event| {
        let _ = event_commands.send(match event {
            PeerEvent::Connected(node) => Command::PeerConnected(node),
            PeerEvent::Disconnected(node) => Command::PeerDisconnected(node),
        });
    });
    let handshake_commands = commands.clone();
    identity.subscribe(move |node, _| drop(handshake_commands.send(Command::PeerConnected(node))));
    for node in transport.list_connected_peers() {
        let _ = commands.send(Command::PeerConnected(node));
    }
}

/// All replicas of one node. Cloning is cheap.
#[derive(Clone)]
pub struct MultiRaft {
    pub(crate) shared: Arc<Shared>,
    pub(crate) registry: Arc<Registry>,
    identity: NodeIdentity,
    /// A group id that no group has.
    scratch_group: GroupId,
}

/// Whether a node can store a new replica, from the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeCondition {
    /// It does not respond.
    Down,
    /// Its disk is full or hangs.
    DiskBlocked,
    /// It stores entries.
    Writable,
}

impl MultiRaft {
    /// Runs [`Startup::open`] and [`Startup::finish`].
    pub async fn start(
        runtime: Runtime,
        config: MultiRaftConfig,
        factory: Arc<dyn StateMachineFactory>,
    ) -> anyhow::Result<Self> {
        Startup::open(runtime, config).await?.finish(factory).await
    }

    /// Returns this node's id.
    pub fn get_node_id(&self) -> NodeId {
        self.shared.node
    }

    /// Returns the transport, on which further services may be registered.
    pub fn get_transport(&self) -> &Transport {
        self.identity.get_transport()
    }

    /// Returns the path of a directory for derived files. It is that of a group that does not exist, so the next start
    /// removes it, also if that is of an earlier release.
    pub fn get_scratch_directory(&self) -> std::path::PathBuf {
        self.shared.get_group_directory(self.scratch_group)
    }

    /// Returns whether `group` names the scratch directory of an earlier process.
    pub fn is_former_scratch_group(&self, group: GroupId) -> bool {
        group != self.scratch_group && group.0 >= u64::MAX - u64::from(u32::MAX)
    }

    /// Returns the source of the bootstrap record, disk ids and peer addresses.
    pub fn get_identity(&self) -> &NodeIdentity {
        &self.identity
    }

    /// Returns true for this node, and for a connected peer that was heard within the election timeout.
    pub fn is_node_alive(&self, node: NodeId) -> bool {
        node == self.shared.node || self.registry.live_peers.load().contains(&node)
    }

    /// Makes this node confirm removals from a group, and add members to it, only while `check` returns true for that group.
    /// `check` must not block.
    pub fn set_removal_check(&self, check: impl Fn(GroupId) -> bool + Send + Sync + 'static) {
        self.shared.removal_check.store(Some(Arc::new(Box::new(check))));
    }

    /// Returns for how long `node` has been silent, if it has timed out but its connections are open. They outlast its
    /// silence by about 3 s, but not its process.
    pub fn get_silence_duration(&self, node: NodeId) -> Option<Duration> {
        if self.is_node_alive(node) || !self.get_transport().is_connected(node) {
            return None;
        }
        self.registry.silences.lock().get(&node).map(|&(time, silence)| silence + (self.shared.runtime.now() - time))
    }

    /// Sets the links across which leaderships move away from packet loss.
    pub fn set_packet_loss(&self, packet_loss: crate::PacketLoss) {
        *self.registry.packet_loss.lock() = packet_loss;
    }

    /// Returns the live nodes, this one included, that are stopping or have a slow or full disk.
    pub fn list_degraded_nodes(&self) -> BTreeSet<NodeId> {
        self.registry.degraded_nodes.lock().clone()
    }

    /// Returns the live peers whose disks are full.
    pub fn list_full_peers(&self) -> BTreeSet<NodeId> {
        self.registry.full_peers.lock().clone()
    }

    /// Returns whether `node` is live, but reports that its disk hangs. Below cluster version 5, none does.
    pub fn has_hung_disk(&self, node: NodeId) -> bool {
        self.registry.hung_nodes.lock().contains(&node)
    }

    /// Returns how well `node`, which may be this one, could store a new replica.
    pub fn get_node_condition(&self, node: NodeId) -> NodeCondition {
        let is_disk_full = match node == self.shared.node {
            true => self.get_identity().get_log().is_disk_full(),
            false => self.registry.full_peers.lock().contains(&node),
        };
        match self.is_node_alive(node) {
            false => NodeCondition::Down,
            true if is_disk_full || self.has_hung_disk(node) => NodeCondition::DiskBlocked,
            true => NodeCondition::Writable,
        }
    }

    /// Notes that a request waits for `node`. A peer that shares no group with this node sends few frames, so without
    /// this its silence is noticed late.
    pub fn probe_node(&self, node: NodeId) {
        self.registry.late_nodes.lock().entry(node).or_insert_with(|| self.get_transport().count_received_frames(node));
    }

    /// Returns whether the frames of several peers have lately arrived late.
    pub fn is_network_congested(&self) -> bool {
        self.registry.is_network_congested.load(Ordering::Relaxed)
    }

    /// Returns whether this process has just resumed from a pause, or has heard its first peer after an isolation. Its
    /// peers reconnect one by one, so for a moment they look dead although they are not.
    pub fn is_resuming(&self) -> bool {
        let (now, tuning) = (self.shared.runtime.now(), &self.shared.tuning);
        let tick_time = Instant::from_nanos(self.registry.tick_time_ns.load(Ordering::Acquire));
        now - tick_time > tuning.quorum_timeout + tuning.heartbeat_interval
            || now.as_nanos() < self.registry.reconnection_end_ns.load(Ordering::Relaxed)
    }

    /// Enqueues the creation of the local replica of a new group, whose `members` must be equal on all nodes.
    ///
    /// It may be repeated at any time, and does nothing unless this disk is among `members` and never had the replica.
    pub fn create_group(
        &self,
        group: GroupId,
        descriptor: Bytes,
        members: &[(NodeId, DiskId)],
        preferred_leader: Option<NodeId>,
    ) {
        self.create_group_at_index(group, 0, descriptor, members, preferred_leader);
    }

    /// Like [`Self::create_group`], for a log that begins at `first_index`, which is equal on all nodes.
    pub fn create_group_at_index(
        &self,
        group: GroupId,
        first_index: LogIndex,
        descriptor: Bytes,
        members: &[(NodeId, DiskId)],
        preferred_leader: Option<NodeId>,
    ) {
        let initial = Configuration::create_initial(members, preferred_leader);
        let configuration = Arc::new(Configuration { index: first_index, ..initial });
        self.shared.send(Command::CreateGroup { group, descriptor, configuration });
    }

    /// Waits for a new checkpoint of `group`, unless its local replica is absent, closed or damaged first.
    pub async fn checkpoint_group(&self, group: GroupId) {
        if let Ok(checkpoint) = self.call_driver(|sender| Command::CheckpointGroup(group, sender)).await {
            let _ = checkpoint.await;
        }
    }

    /// Links or copies the files of the newest checkpoint of `parent` for a later [`Self::derive_group`] of `child`. Returns
    /// `None` if `parent` is not intact, or `child` exists or is receiving files.
    pub async fn prepare_derivation(&self, parent: GroupId, child: GroupId) -> Option<std::io::Result<()>> {
        self.call_driver(|sender| Command::PrepareDerivation { parent, child, sender }).await.ok()
    }

    /// Makes one attempt to create the local replica of `derivation.group`. It may be repeated at any time, and does nothing
    /// unless this disk is a founding voter that never had the replica, and has an intact replica of the parent.
    pub async fn derive_group(&self, derivation: crate::Derivation) {
        let _ = self.call_driver(|sender| Command::DeriveGroup(Box::new(derivation), sender)).await;
    }

    /// Enqueues the removal of the local replica and its files. This disk never holds a replica of `group` again.
    pub fn destroy_group(&self, group: GroupId) {
        self.shared.send(Command::DestroyGroup(group));
    }

    /// Enqueues the removal of the local `replica` and its files, although it may be a member. To `group`, it has crashed for good.
    pub fn delete_replica(&self, group: GroupId, replica: crate::ReplicaId) {
        self.shared.send(Command::DeleteReplica(group, replica));
    }

    /// Returns the groups that [`Self::destroy_group`] has removed from this disk, or none if the node has stopped.
    pub async fn list_destroyed_groups(&self) -> Vec<GroupId> {
        let tombstones = self.list_tombstones().await.into_iter();
        tombstones.filter(|&(_, replica)| replica == ALL_REPLICAS).map(|(group, _)| group).collect()
    }

    /// Returns the highest replica of each group that this disk has deleted, or none if the node has stopped.
    pub async fn list_tombstones(&self) -> BTreeMap<GroupId, crate::ReplicaId> {
        let (sender, receiver) = oneshot::channel();
        self.shared.send(Command::ListTombstones(sender));
        receiver.await.unwrap_or_default()
    }

    /// Enqueues the halt of the local `replica`, whose `group` has a later epoch. That epoch decides when it is deleted.
    pub fn halt_superseded_replica(&self, group: GroupId, replica: crate::ReplicaId) {
        self.shared.send(Command::HaltSupersededReplica(group, replica));
    }

    /// Sets the membership that the local replica works toward whenever it leads. An older version is ignored.
    ///
    /// The target is not durable and needs an existing replica, so every node sets it after a restart and whenever a
    /// replica appears.
    pub fn set_target(&self, group: GroupId, target: Target) {
        self.shared.send(Command::SetTarget(group, Box::new(target)));
    }

    /// Makes the local replica the only voter of `group`, after the permanent loss of a majority or a divergence.
    ///
    /// The whole local log is applied, and the log continues at `start`. Entries that this replica
    /// lacks are lost, and all other replicas are replaced. Returns the last index of the old epoch that was kept. The
    /// caller must run this on one node only, with an epoch that the group has never had.
    pub async fn force_recovery(&self, group: GroupId, start: EpochStart) -> Result<LogIndex, ForcedRecoveryError> {
        let (sender, receiver) = oneshot::channel();
        self.shared.send(Command::ForceRecovery { group, start, sender });
        receiver.await.unwrap_or(Err(ForcedRecoveryError::NoReplica))
    }

    /// Creates an empty replica as the only voter of `group`, at `start`, after the loss of all
    /// replicas. The conditions of [`Self::force_recovery`] apply. Returns 0, because no entry is kept.
    pub async fn recreate_group(
        &self,
        group: GroupId,
        start: EpochStart,
        descriptor: Bytes,
        target: Target,
    ) -> Result<LogIndex, ForcedRecoveryError> {
        self.recreate_group_from(None, group, start, descriptor, target).await
    }

    /// Like [`Self::recreate_group`]. With `source`, the replica begins with the applied state of the local replica of that
    /// group, as `start` converts it, and shares its files. The epoch must then be above that replica's.
    pub async fn recreate_group_from(
        &self,
        source: Option<GroupId>,
        group: GroupId,
        start: EpochStart,
        descriptor: Bytes,
        target: Target,
    ) -> Result<LogIndex, ForcedRecoveryError> {
        let (sender, receiver) = oneshot::channel();
        let stage = source.map_or(RecreationStage::Empty, RecreationStage::Requested);
        self.shared
            .send(Command::RecreateGroup(Box::new(Recreation { group, start, descriptor, target, sender }), stage));
        receiver.await.unwrap_or(Err(ForcedRecoveryError::NoReplica))
    }

    /// Counts one read of the node's state machines. While reads are frequent, writes are batched to leave them the CPU.
    pub fn record_read(&self) {
        self.shared.read_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Records that reads wait for this node's cores at `now`. The next frames tell the peers.
    pub fn record_read_backlog(&self, now: Instant) {
        self.shared.own_backlog_time_ns.store(now.as_nanos(), Ordering::Relaxed);
        self.shared.any_backlog_time_ns.store(now.as_nanos(), Ordering::Relaxed);
    }

    /// Returns the last time at which this node or a peer reported that reads wait for its cores.
    pub fn get_last_read_backlog(&self) -> Option<Instant> {
        Some(self.shared.any_backlog_time_ns.load(Ordering::Relaxed)).filter(|&time| time > 0).map(Instant::from_nanos)
    }

    /// Returns what was wrong on this node at most one quorum timeout ago.
    pub fn get_problems(&self) -> NodeProblems {
        self.registry.problems.lock().clone()
    }

    /// Returns the groups with a local replica, in ascending order.
    pub fn list_groups(&self) -> Vec<GroupId> {
        let mut groups: Vec<GroupId> = self.registry.replicas.load().keys().copied().collect();
        groups.sort_unstable();
        groups
    }

    /// Returns the local replica of `group`, without locking. A handle may be cached until it is closed.
    pub fn get_replica(&self, group: GroupId) -> Option<Arc<ReplicaHandle>> {
        self.registry.replicas.load().get(&group).cloned()
    }

    /// Returns a receiver of the changes after this call.
    pub fn subscribe(&self) -> Subscription {
        self.shared.subscribers.subscribe()
    }

    /// Transfers the leaderships, closes all replicas and the transport, and unlocks the data directory.
    pub async fn shutdown(&self) {
        self.shared.is_stopping.store(true, Ordering::Release);
        let (sender, receiver) = oneshot::channel();
        self.shared.send(Command::Shutdown(sender));
        let _ = receiver.await;
        self.identity.shutdown().await;
    }

    /// Returns whether [`MultiRaft::shutdown`] has begun.
    pub fn is_stopping(&self) -> bool {
        self.shared.is_stopping.load(Ordering::Acquire)
    }
}
