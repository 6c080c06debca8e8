//! The interface to one local replica.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use bytes::Bytes;
use event_listener::Event;
use parking_lot::Mutex;
use raftsearch_identity::NodeIdentity;
use raftsearch_model::{LogIndex, NodeId};
use smallvec::SmallVec;
use tokio::sync::{Notify, oneshot};

use crate::driver::{Command, Proposal};
use crate::record::ReplicaRecord;
use crate::shared::Shared;
use crate::tail::Tail;
use crate::wire::Position;
use crate::{ClosedError, Configuration, GroupId, MAX_ENTRY_BYTES, ProposeError, ReadError, Reader, ReplicaId};

/// The stored form of an absent leader, and of a ready index that is not known yet.
pub(crate) const ABSENT: u64 = u64::MAX;

/// A committed and published proposal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// The entry's log index.
    pub index: LogIndex,
    /// What the state machine returned for the entry.
    pub output: Bytes,
}

/// What a voter reports along with its tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TailSummary {
    /// The index of the newest configuration entry, applied or in the tail.
    pub configuration_index: LogIndex,
    /// The voters of that configuration, unless it is joint or still in the tail.
    pub voter_count: Option<u32>,
    /// The index of the last entry of the log.
    pub last_index: LogIndex,
}

/// One local replica. Its getters are atomic loads that do not involve the driver.
///
/// A handle belongs to one state machine. Installing a snapshot closes it and registers a new one.
pub struct ReplicaHandle {
    pub(crate) shared: Arc<Shared>,
    group: GroupId,
    replica: ReplicaId,
    descriptor: Bytes,
    pub(crate) reader: OnceLock<Reader>,
    /// See [`crate::StateMachine::get_checkpoint_request`].
    pub(crate) machine_checkpoint_request: OnceLock<Option<Arc<AtomicBool>>>,
    pub(crate) configuration: ArcSwap<Configuration>,
    /// The files of the newest checkpoint.
    pub(crate) checkpoint_files: ArcSwap<Vec<String>>,
    pub(crate) leader: AtomicU64,
    pub(crate) commit_index: AtomicU64,
    pub(crate) applied_index: AtomicU64,
    /// [`crate::StateMachine::get_derivation_index`], or `ABSENT`. It is set before `applied_index` covers it.
    pub(crate) derivation_index: AtomicU64,
    /// The last term and vote that were durable.
    pub(crate) durable_vote: Mutex<(u64, ReplicaId)>,
    /// The applied index from which the replica counts as caught up.
    pub(crate) ready_index: AtomicU64,
    pub(crate) durable_configuration_index: AtomicU64,
    /// The last configuration that raised the voter count, or removed a voter which this node could not reach.
    pub(crate) repair_configuration_index: AtomicU64,
    pub(crate) reported_configuration_index: AtomicU64,
    /// [`NodeIdentity::count_other_disks`] when the replica was last known to have every committed entry.
    pub(crate) confirmed_other_disk_count: AtomicU64,
    /// Whether a rollback of the disk before this process is ruled out for the log. See `Group::verify_log`.
    pub(crate) is_log_verified: AtomicBool,
    pub(crate) has_quorum_contact: AtomicBool,
    pub(crate) is_commit_stalled: AtomicBool,
    pub(crate) lacks_storing_majority: AtomicBool,
    pub(crate) is_lagging: AtomicBool,
    pub(crate) is_under_pressure: AtomicBool,
    pub(crate) is_apply_paused: AtomicBool,
    pub(crate) is_halted: AtomicBool,
    is_cold: AtomicBool,
    is_damaged: AtomicBool,
    /// Whether intact files do not suffice to repair the state.
    pub(crate) requires_snapshot: AtomicBool,
    pub(crate) is_disputed: AtomicBool,
    is_closed: AtomicBool,
    pub(crate) is_checkpoint_requested: AtomicBool,
    pub(crate) is_cleanup_requested: AtomicBool,
    /// Set before `is_cleanup_requested` is cleared.
    pub(crate) is_cleanup_running: AtomicBool,
    tail: Mutex<Tail>,
    pub(crate) tail_bytes: AtomicU64,
    /// Wakes the applier.
    pub(crate) work: Notify,
    /// Wakes those who wait for the applied index.
    pub(crate) progress: Event,
}

impl ReplicaHandle {
    pub(crate) fn new(shared: Arc<Shared>, record: &ReplicaRecord) -> Self {
        let checkpoint = &record.checkpoint;
        let is_cold = checkpoint.state.is_some() && shared.factory.needs_warmup(record.group);
        Self {
            shared,
            group: record.group,
            replica: record.replica,
            descriptor: record.descriptor.clone(),
            reader: OnceLock::new(),
            machine_checkpoint_request: OnceLock::new(),
            configuration: ArcSwap::new(checkpoint.configuration.clone()),
            checkpoint_files: ArcSwap::from_pointee(checkpoint.get_files().to_vec()),
            leader: AtomicU64::new(ABSENT),
            commit_index: AtomicU64::new(checkpoint.index),
            applied_index: AtomicU64::new(0),
            derivation_index: AtomicU64::new(ABSENT),
            durable_vote: Mutex::default(),
            ready_index: AtomicU64::new(ABSENT),
            durable_configuration_index: AtomicU64::new(0),
            repair_configuration_index: AtomicU64::new(0),
            reported_configuration_index: AtomicU64::new(0),
            confirmed_other_disk_count: AtomicU64::new(ABSENT),
            is_log_verified: AtomicBool::new(false),
            has_quorum_contact: AtomicBool::new(false),
            is_commit_stalled: AtomicBool::new(false),
            lacks_storing_majority: AtomicBool::new(false),
            is_lagging: AtomicBool::new(false),
            is_under_pressure: AtomicBool::new(false),
            is_apply_paused: AtomicBool::new(false),
            is_halted: AtomicBool::new(record.is_halted),
            is_cold: AtomicBool::new(is_cold),
            is_damaged: AtomicBool::new(false),
            requires_snapshot: AtomicBool::new(false),
            is_disputed: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
            is_checkpoint_requested: AtomicBool::new(false),
            is_cleanup_requested: AtomicBool::new(false),
            is_cleanup_running: AtomicBool::new(false),
            tail: Mutex::new(Tail::new(Position { index: checkpoint.index, term: checkpoint.term })),
            tail_bytes: AtomicU64::new(0),
            work: Notify::new(),
            progress: Event::new(),
        }
    }

    /// Returns the group's id.
    pub fn get_group(&self) -> GroupId {
        self.group
    }

    /// Returns the replica's id within the group.
    pub fn get_replica_id(&self) -> ReplicaId {
        self.replica
    }

    /// Returns the descriptor that the group was created with.
    pub fn get_descriptor(&self) -> &Bytes {
        &self.descriptor
    }

    /// Returns the state machine's read side, which never changes. It is `None` until the state machine is open, and
    /// always `Some` once the replica is ready or a wait for an index has succeeded.
    pub fn get_reader(&self) -> Option<&Reader> {
        self.reader.get()
    }

    /// Returns the node that this replica believes to lead the group.
    pub fn get_leader(&self) -> Option<NodeId> {
        Some(self.leader.load(Relaxed)).filter(|&node| node != ABSENT)
    }

    /// Returns whether this replica believes that it leads the group.
    pub fn is_leader(&self) -> bool {
        self.get_leader() == Some(self.shared.node)
    }

    /// Returns the last index that the state machine has published, or 0 until it is open.
    pub fn get_applied_index(&self) -> LogIndex {
        self.applied_index.load(Acquire)
    }

    /// Returns the last index that this replica knows to be committed.
    pub fn get_commit_index(&self) -> LogIndex {
        self.commit_index.load(Relaxed)
    }

    /// Returns whether the replica has caught up with a leader since its start, and is neither waiting for a snapshot
    /// nor damaged, halted, removed or closed.
    pub fn is_ready(&self) -> bool {
        self.get_applied_index() >= self.ready_index.load(Acquire) && !self.is_damaged()
    }

    /// Returns whether reads of the state machine are still slow. A cold replica votes and can win an election, but no
    /// leader promotes it or transfers the leadership to it.
    pub fn is_cold(&self) -> bool {
        self.is_cold.load(Relaxed)
    }

    /// Ends [`Self::is_cold`].
    pub fn mark_warm(&self) {
        self.is_cold.store(false, Relaxed);
    }

    /// Returns whether the replica has lately heard from a leader or from a majority of the voters.
    pub fn has_quorum_contact(&self) -> bool {
        self.has_quorum_contact.load(Relaxed)
    }

    /// Returns whether the replica has had every committed entry during this process, and no other disk can have replaced
    /// it since. Only then does it repair a pair of voters by itself.
    pub fn is_confirmed_current(&self, identity: &NodeIdentity) -> bool {
        self.confirmed_other_disk_count.load(Relaxed) == identity.count_other_disks()
    }

    /// Returns whether this ready follower may lack entries that were committed several seconds ago.
    pub fn is_lagging(&self) -> bool {
        self.is_lagging.load(Relaxed)
    }

    /// Returns whether the replica leads, but refuses proposals because no majority stores its entries.
    pub fn is_commit_stalled(&self) -> bool {
        self.is_commit_stalled.load(Relaxed)
    }

    /// Returns whether the group has long failed to commit or to elect, and the voters that are down, report a hung disk or
    /// are behind a stalled link leave no majority. No other leader could commit either.
    pub fn lacks_storing_majority(&self) -> bool {
        self.lacks_storing_majority.load(Relaxed)
    }

    /// Returns whether no majority answers, or none stores entries. It precedes every other cause of a refusal.
    pub fn lacks_majority(&self) -> bool {
        !self.has_quorum_contact() || self.lacks_storing_majority()
    }

    /// Returns whether the replica was removed, or replaced by another handle.
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Acquire)
    }

    /// Returns whether the state machine is damaged and waits to be rebuilt from a peer.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Acquire)
    }

    /// Returns whether the group stopped because its replicas have diverged. Only a forced recovery resumes it.
    pub fn is_halted(&self) -> bool {
        self.is_halted.load(Acquire)
    }

    /// Returns the newest configuration that this replica knows to be committed.
    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.configuration.load_full()
    }

    /// Returns whether this replica, as a leader, has proved that no power loss can return the group to a configuration
    /// before `configuration`. Only then may the replicas that it removed disappear.
    pub fn is_configuration_durable(&self, configuration: &Configuration) -> bool {
        self.durable_configuration_index.load(Relaxed) >= configuration.index
    }

    /// Returns whether this replica leads, and its followers may still count fewer voters, or a lost one that it has removed.
    pub fn is_repair_unconfirmed(&self) -> bool {
        self.is_leader()
            && self.durable_configuration_index.load(Relaxed) < self.repair_configuration_index.load(Relaxed)
    }

    /// States that the metadata lists the members of the configuration at `index`. Until then, a leader gives no further
    /// node a vote, because nothing would keep that node from leaving the cluster. The metadata group is exempt.
    pub fn mark_configuration_reported(&self, index: LogIndex) {
        self.reported_configuration_index.store(index, Relaxed);
    }

    /// Returns the term and the index of the last entry of the local log, which need not be committed.
    pub fn get_last_term_and_index(&self) -> (u64, LogIndex) {
        let last = self.tail.lock().get_last_position();
        (last.term, last.index)
    }

    /// Returns the last term that was durable, and the replica that this one voted for in it, or 0.
    pub fn get_durable_vote(&self) -> (u64, ReplicaId) {
        *self.durable_vote.lock()
    }

    /// Waits until the state machine has published `index`.
    pub async fn wait_until_applied(&self, index: LogIndex) -> Result<(), ClosedError> {
        let poll_result = || {
            if self.is_closed() || self.is_damaged() || self.is_halted() {
                return Some(Err(ClosedError));
            }
            (self.get_applied_index() >= index && self.reader.get().is_some()).then_some(Ok(()))
        };
        loop {
            if let Some(result) = poll_result() {
                return result;
            }
            let listener = self.progress.listen();
            if let Some(result) = poll_result() {
                return result;
            }
            listener.await;
        }
    }

    /// Appends `data` to the log if this replica leads the group, and returns once the entry is published locally.
    ///
    /// The proposal is enqueued before the future is polled, and is never forwarded. Dropping the future leaves the
    /// outcome unknown.
    pub fn propose(&self, data: Bytes) -> impl Future<Output = Result<Applied, ProposeError>> + Send + use<> {
        self.propose_with_exemption(data, false)
    }

    /// Like [`Self::propose`]. If `is_exempt`, backpressure refuses the entry only at twice the usual backlog or for lack of
    /// disk space. The caller limits the rate of such entries.
    pub fn propose_with_exemption(
        &self,
        data: Bytes,
        is_exempt: bool,
    ) -> impl Future<Output = Result<Applied, ProposeError>> + Send + use<> {
        let receiver = self.enqueue_proposal(data, is_exempt);
        async move { receiver?.await.unwrap_or(Err(ProposeError::Unknown)) }
    }

    fn enqueue_proposal(
        &self,
        data: Bytes,
        is_exempt: bool,
    ) -> Result<oneshot::Receiver<Result<Applied, ProposeError>>, ProposeError> {
        if data.is_empty() || data.len() > MAX_ENTRY_BYTES {
            return Err(ProposeError::InvalidSize);
        }
        let reservation = self.shared.queued_proposals.reserve(data.len()).ok_or(ProposeError::Overloaded)?;
        let (sender, receiver) = oneshot::channel();
        let proposal = Proposal { group: self.group, data, is_exempt, sender, _reservation: reservation };
        self.shared.proposals.send(proposal).map_err(|_| ProposeError::NotLeader { hint: None })?;
        Ok(receiver)
    }

    /// Returns an index that covers every entry committed before the call, if this replica leads the group. The caller
    /// then waits until some replica has applied that index.
    pub fn read_index(&self) -> impl Future<Output = Result<LogIndex, ReadError>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        self.shared.send(Command::ReadIndex(self.group, sender));
        async move { receiver.await.unwrap_or(Err(ReadError::NotLeader { hint: None })) }
    }

    /// Returns once a restart would apply the entries through the applied `index`, without hearing from a leader.
    pub async fn persist_commit_index(&self, index: LogIndex) -> Result<(), ClosedError> {
        let (sender, receiver) = oneshot::channel();
        self.shared.send(Command::PersistCommitIndex(self.group, index, sender));
        receiver.await.map_err(|_| ClosedError)
    }

    /// Logs why a read of the replica has failed, unless it is closed.
    pub fn log_read_error(&self, error: &dyn std::fmt::Display) {
        if !self.is_closed() {
            tracing::error!(group = %self.group, "cannot read the replica: {error:#}");
        }
    }

    /// Like [`Self::report_corruption`], for a state that only a peer's may replace.
    pub fn discard_state(&self) {
        self.requires_snapshot.store(true, Relaxed);
        self.report_corruption();
    }

    /// Stops the state machine. It is then rebuilt from a peer or, failing that, reopened once its own checkpoint passes
    /// verification. The replica keeps its log and its vote. A closed replica reports nothing, because its files may have been
    /// removed on purpose.
    pub fn report_corruption(&self) {
        if !self.is_damaged.swap(true, Release) && !self.is_closed() {
            tracing::error!(group = %self.group, "the replica is damaged and will be rebuilt from a peer or its checkpoint");
            metrics::counter!("raftsearch_raft_damaged_replicas_total").increment(1);
            self.wake_all();
            self.shared.subscribers.notify(&[self.group], false);
        }
    }

    /// Records whether the state differs from another replica's while no majority shows which one is right.
    pub fn set_disputed(&self, is_disputed: bool) {
        self.is_disputed.store(is_disputed, Relaxed);
    }

    /// Visits every command above both `position` and the published applied index, which includes all there that this
    /// replica has acknowledged. The caller must take the state machine's view after this call, because an entry leaves
    /// the tail only once it is published.
    ///
    /// Returns `None` if the replica must abstain, because it is not a voter, or is not open, damaged, halted or closed.
    /// It also abstains while such a command is only in the WAL, and while a rollback may have removed one from its log.
    pub fn inspect_tail(&self, position: LogIndex, mut visit: impl FnMut(LogIndex, &Bytes)) -> Option<TailSummary> {
        if !self.is_log_verified.load(Acquire) {
            return None;
        }
        let tail = self.tail.lock();
        let configuration = self.configuration.load();
        let is_usable = self.reader.get().is_some() && !self.is_closed() && !self.is_damaged() && !self.is_halted();
        if !is_usable || !configuration.is_voter(self.replica) || tail.has_evicted_entry_above(position) {
            return None;
        }
        let mut configuration_index = configuration.index;
        let mut commands = SmallVec::<[(LogIndex, Bytes); 8]>::new();
        for (index, entry) in tail.iter_entries() {
            if entry.is_configuration {
                configuration_index = configuration_index.max(index);
            } else if index > position && entry.is_command() {
                commands.push((index, entry.data.clone()));
            }
        }
        let last_index = tail.get_last_position().index;
        drop(tail);
        commands.iter().for_each(|(index, data)| visit(*index, data));
        let is_stable = configuration_index == configuration.index && !configuration.is_joint();
        let voter_count = is_stable.then_some(configuration.voters.len() as u32);
        Some(TailSummary { configuration_index, voter_count, last_index })
    }

    /// Runs `update` on the locked tail, and accounts for the change of its size.
    pub(crate) fn update_tail<T>(&self, update: impl FnOnce(&mut Tail) -> T) -> T {
        let mut tail = self.tail.lock();
        let previous_bytes = tail.get_bytes();
        let result = update(&mut tail);
        if tail.get_bytes() != previous_bytes {
            self.tail_bytes.store(tail.get_bytes(), Relaxed);
            self.shared.unapplied_bytes.fetch_add(tail.get_bytes().wrapping_sub(previous_bytes), Relaxed);
        }
        result
    }

    /// Returns whether a requested removal of unused files has not finished. A damaged replica removes none.
    pub(crate) fn is_cleanup_pending(&self) -> bool {
        !self.is_damaged() && (self.is_cleanup_requested.load(Acquire) || self.is_cleanup_running.load(Acquire))
    }

    pub(crate) fn close(&self) {
        self.is_closed.store(true, Release);
        self.ready_index.store(ABSENT, Release);
        self.leader.store(ABSENT, Relaxed);
        self.has_quorum_contact.store(false, Relaxed);
        self.update_tail(Tail::clear);
        self.wake_all();
    }

    pub(crate) fn wake_all(&self) {
        self.work.notify_one();
        self.progress.notify(usize::MAX);
    }
}
