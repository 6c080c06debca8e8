//! The consensus state of one local replica.
//!
//! `raft-rs` decides votes, log matching and commitment. It is never ticked: timeouts, heartbeats, retransmission,
//! reads from the WAL and snapshots are driven from here, so that they are per node and deterministic.

mod backlog_allowance;
mod compaction;
mod copies;
mod election;
mod heartbeat;
mod installation;
mod leadership;
mod messages;
mod only_replica;
mod persistence;
mod reconfiguration;
mod replication;
mod requests;
mod restarted_voters;
mod rollback_guard;
mod space;
mod stalls;
mod supersession;
mod survivor;
mod withdrawal;
mod write_throttle;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, Release};

use raft::{Raft, StateRole};
use raftsearch_model::{LogIndex, NodeId};
use raftsearch_runtime::{Instant, SpaceStatus};

use self::backlog_allowance::BacklogAllowance;
use self::compaction::Checkpoints;
pub(crate) use self::compaction::CompactionLimits;
use self::copies::CopyState;
use self::election::Election;
pub(crate) use self::installation::{check_next_epoch, create_epoch_checkpoint};
use self::leadership::Leadership;
use self::messages::HeldMessage;
use self::persistence::Durability;
pub(crate) use self::rollback_guard::LogProof;
use self::rollback_guard::RollbackGuard;
use self::stalls::Stalls;
pub(crate) use self::supersession::is_superseded_by;
use self::withdrawal::Withdrawal;
use self::write_throttle::WriteThrottle;
use crate::driver::{Proposal, ReadSender};
use crate::handle::ABSENT;
use crate::jump::decode_jump;
use crate::log::ReplicaLog;
use crate::log_reports::LogQueries;
use crate::log_writer::LogWriter;
use crate::peers::Peers;
use crate::record::ReplicaRecord;
use crate::shared::Shared;
use crate::terms::get_election_number;
use crate::wire::{Position, SnapshotAdvice};
use crate::{Configuration, DiskId, GroupId, GroupMember, ReplicaHandle, ReplicaId, Target};

const MAX_INFLIGHT_APPENDS: usize = 256;
/// A group is quiescent once it has not been processed for this many ticks.
pub(crate) const QUIESCENCE_DELAY_TICKS: u64 = 10;
/// A quiescent group takes part in only one of this many ticks.
pub(crate) const QUIESCENT_TICK_INTERVAL: u64 = 5;

/// Something that a group needs the driver to do.
pub(crate) enum Action {
    /// The replica is durable, so its applier may start.
    StartApplier,
    /// The replica was removed from the group.
    Remove,
    FetchSnapshot(SnapshotAdvice),
}

/// The node-wide state that groups use.
pub(crate) struct Context {
    pub shared: Arc<Shared>,
    pub writer: LogWriter,
    pub peers: Peers,
    pub space: SpaceStatus,
    /// While the disk is exhausted, the bytes of writes that followers still store, because these were in flight.
    pub write_allowance_bytes: Option<u64>,
    /// The bytes of the last append that exceeded the free space, and its tick.
    pub oversized_append: Option<(u64, u64)>,
    /// The last tick at which entries that wait for the reserve file have caused a probe of the log.
    pub space_probe_tick: u64,
    pub write_throttle: WriteThrottle,
    pub now: Instant,
    pub tick: u64,
    /// The last tick in which a peer's liveness or this node's health changed or the driver was late, which wakes all groups.
    pub disturbance_tick: u64,
    pub has_slow_appends: bool,
    /// See [`raftsearch_identity::NodeIdentity::has_copied_files`].
    pub has_copied_files: bool,
    pub election_ticks: u64,
    pub quorum_ticks: u64,
    /// The earliest campaign time of any group.
    pub next_campaign_time: Option<Instant>,
    /// The optional leadership transfers that may still start in this tick.
    pub transfer_budget: usize,
    /// The reads of old entries that are in flight.
    pub wal_read_count: usize,
    /// The groups that are processed again when such a read finishes.
    pub groups_awaiting_wal_read: BTreeSet<GroupId>,
    pub log_queries: LogQueries,
    pub actions: Vec<(GroupId, Action)>,
    /// The groups to report to subscribers.
    pub changed_groups: Vec<GroupId>,
    pub metrics: GroupMetrics,
}

impl Context {
    /// Returns the disk of `node` if it is this node or a live peer.
    fn find_disk(&self, node: NodeId) -> Option<DiskId> {
        if node == self.shared.node {
            return Some(self.shared.disk);
        }
        self.peers.get_live_peer(node).map(|peer| peer.disk)
    }
}

pub(crate) struct GroupMetrics {
    proposals: metrics::Counter,
    refused_proposals: metrics::Counter,
    elections_won: metrics::Counter,
    failovers: metrics::Counter,
    leader_timeouts: metrics::Counter,
    transfers: metrics::Counter,
    checkpoints: metrics::Counter,
}

impl GroupMetrics {
    pub fn register() -> Self {
        Self {
            proposals: metrics::counter!("raftsearch_raft_proposals_total"),
            refused_proposals: metrics::counter!("raftsearch_raft_refused_proposals_total"),
            elections_won: metrics::counter!("raftsearch_raft_elections_won_total"),
            failovers: metrics::counter!("raftsearch_raft_failovers_total"),
            leader_timeouts: metrics::counter!("raftsearch_raft_leader_timeouts_total"),
            transfers: metrics::counter!("raftsearch_raft_leadership_transfers_total"),
            checkpoints: metrics::counter!("raftsearch_raft_checkpoints_total"),
        }
    }
}

pub(crate) struct Group {
    pub id: GroupId,
    pub handle: Arc<ReplicaHandle>,
    /// Whether the group is in the driver's list of groups to process.
    pub is_queued: bool,
    /// The tick in which the group was last processed.
    active_tick: u64,
    /// Its applied index is the last durable entry that was handed to the applier, so a slow state machine delays
    /// neither configuration changes nor elections.
    raft: Raft<ReplicaLog>,
    configuration: Arc<Configuration>,
    /// The newest target that was set on this node.
    local_target: Option<Target>,
    /// The index of the last configuration that made this replica verify its files, and whether they have passed.
    verification: Option<(u64, Arc<AtomicBool>)>,
    /// Recent senders that `configuration` does not list, so that they can be answered.
    unlisted_senders: Vec<GroupMember>,
    durability: Durability,
    held_messages: Vec<HeldMessage>,
    checkpoints: Checkpoints,
    election: Election,
    rollback_guard: RollbackGuard,
    /// The processes of peers that this node had seen when a majority last elected or confirmed this replica.
    confirmed_process_count: u64,
    copy_state: CopyState,
    leadership: Option<Leadership>,
    stalls: Stalls,
    proposals: Vec<Proposal>,
    /// It exists while the state machine refuses proposals.
    backlog_allowance: Option<Box<BacklogAllowance>>,
    reads: Vec<ReadSender>,
    /// The tick at which proposals of a past leadership get the outcome `Unknown`.
    abandon_tick: Option<u64>,
    /// The last entry that was handed to the applier, which need not be durable on this node.
    dispatched_index: LogIndex,
    /// The applied index at the previous tick.
    evictable_index: LogIndex,
    /// The applied index and the tick of the last check at which the state machine had advanced or had no work.
    last_progress: (LogIndex, u64),
    /// Whether the evicted entries were requested from the WAL after the replica was damaged.
    has_reloaded_entries: bool,
    /// The tick at which this follower refused entries for lack of space, unless it has stored any since.
    space_refusal_tick: Option<u64>,
    withdrawal: Withdrawal,
}

impl Group {
    /// Creates the group's state from `record` and `log`, whose cache must cover everything above the commit index.
    pub fn new(context: &mut Context, record: &ReplicaRecord, mut log: ReplicaLog) -> raft::Result<Self> {
        let checkpoint = &record.checkpoint;
        let handle = Arc::new(ReplicaHandle::new(context.shared.clone(), record));
        log.initial_state = reconfiguration::create_raft_state(record);
        let config = raft::Config {
            id: record.replica,
            applied: checkpoint.index,
            pre_vote: true,
            // Without ticks, this only makes a replica that knows a leader ignore vote requests.
            check_quorum: true,
            skip_bcast_commit: true,
            max_size_per_msg: context.shared.tuning.max_append_bytes,
            max_inflight_msgs: MAX_INFLIGHT_APPENDS,
            ..raft::Config::default()
        };
        let raft = Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))?;
        handle.update_tail(|tail| {
            let log = raft.store();
            log.iter_evicted(checkpoint.index + 1).for_each(|(term, location)| tail.append_evicted(term, location));
            log.iter_cached(tail.get_last_evicted_index() + 1)
                .for_each(|(index, entry)| tail.append(index, entry.clone()));
        });
        let mut group = Self {
            id: record.group,
            handle,
            is_queued: false,
            active_tick: context.tick,
            raft,
            configuration: checkpoint.configuration.clone(),
            local_target: None,
            verification: None,
            unlisted_senders: Vec::new(),
            durability: Durability::new(record.hard_state),
            held_messages: Vec::new(),
            checkpoints: Checkpoints::new(checkpoint.clone()),
            election: Election::new(record.hard_state, context.tick),
            rollback_guard: RollbackGuard::default(),
            confirmed_process_count: 0,
            copy_state: CopyState::new(context, record.group, record.hard_state.term),
            leadership: None,
            stalls: Stalls::default(),
            proposals: Vec::new(),
            backlog_allowance: None,
            reads: Vec::new(),
            abandon_tick: None,
            dispatched_index: checkpoint.index,
            evictable_index: 0,
            last_progress: (0, context.tick),
            has_reloaded_entries: false,
            space_refusal_tick: None,
            withdrawal: Withdrawal::default(),
        };
        group.dispatch_committed(context);
        group.schedule_first_campaign(context);
        Ok(group)
    }

    pub fn get_replica_id(&self) -> ReplicaId {
        self.raft.id
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Returns for how many ticks the state machine has applied nothing, although entries wait or it refuses them.
    pub fn count_stalled_ticks(&mut self, context: &Context) -> u64 {
        let (handle, applied_index) = (&self.handle, self.handle.get_applied_index());
        let awaited_index = if handle.is_ready() { self.stalls.get_awaited_index() } else { 0 };
        let has_work =
            applied_index < handle.get_commit_index().max(awaited_index) || handle.is_under_pressure.load(Relaxed);
        if !has_work || handle.is_damaged() || applied_index != self.last_progress.0 {
            self.last_progress = (applied_index, context.tick);
        }
        context.tick - self.last_progress.1
    }

    fn get_commit_position(&self) -> Position {
        let (index, term) = self.raft.raft_log.commit_info();
        Position { index, term }
    }

    /// Does all the work that the preceding commands, messages and WAL batch have caused.
    pub fn process(&mut self, context: &mut Context) {
        self.active_tick = context.tick;
        self.acknowledge_durable_entries();
        self.publish_durable_vote(context);
        self.notify_commit_waiters(context);
        self.cast_lost_votes(context);
        self.observe_role(context);
        self.append_proposals(context);
        self.write_changes(context);
        self.dispatch_committed(context);
        self.write_commit_index_if_reconfigured(context);
        self.observe_role(context);
        self.start_reads();
        self.serve_lagging_followers(context);
        self.send_raft_messages(context);
        self.finish_reads();
        self.publish_status(context);
    }

    /// Runs the group's timeouts and sends its heartbeats. Returns whether it must be processed.
    pub fn tick(&mut self, context: &mut Context) -> bool {
        let is_quiescent = context.tick > self.active_tick.max(context.disturbance_tick) + QUIESCENCE_DELAY_TICKS;
        if is_quiescent && context.tick % QUIESCENT_TICK_INTERVAL != self.id.0 % QUIESCENT_TICK_INTERVAL {
            return false;
        }
        self.observe_role(context);
        let has_committed = self.commit_by_survivor_quorum(context);
        self.measure_stalls(context);
        self.start_verification_if_due(context);
        if self.handle.is_halted() {
            self.tick_halted(context);
        } else if self.is_leader() {
            self.tick_leader(context);
        } else {
            self.tick_follower(context);
            self.query_awaited_logs(context);
        }
        if self.handle.is_damaged() {
            self.request_repair(context);
        }
        if self.abandon_tick.take_if(|tick| *tick <= context.tick).is_some() && !self.is_leader() {
            self.handle.update_tail(|tail| tail.abandon_proposals_above(self.raft.raft_log.committed));
        }
        self.write_commit_index_if_idle(context);
        self.observe_role(context);
        self.publish_status(context);
        has_committed
            || !self.raft.msgs.is_empty()
            || !self.proposals.is_empty()
            || !self.reads.is_empty()
            || !self.raft.raft_log.unstable_entries().is_empty()
    }

    /// Brings `leadership` and the campaign timer in line with the role in `raft-rs`.
    fn observe_role(&mut self, context: &mut Context) {
        let (is_leader, term) = (self.is_leader(), self.raft.term);
        if self.leadership.take_if(|leadership| !is_leader || leadership.term != term).is_some() {
            // The next leader usually decides the pending proposals within this time.
            self.abandon_tick = Some(context.tick + context.election_ticks);
        }
        if is_leader && self.leadership.is_none() {
            tracing::debug!(group = %self.id, term, "became the leader");
            context.metrics.elections_won.increment(1);
            let first = Position { index: self.raft.raft_log.last_index(), term };
            let is_first_leader = get_election_number(term) == 1 && first.index == self.configuration.index + 1;
            context.metrics.failovers.increment(u64::from(!is_first_leader && self.election.has_campaigned()));
            self.leadership =
                Some(Leadership::new(first, &self.configuration, self.raft.id, context.tick, self.has_jump()));
        }
        self.update_campaign_time(context);
    }

    /// Applies the configurations among the newly committed entries, and hands all of them to the applier.
    fn dispatch_committed(&mut self, context: &mut Context) {
        loop {
            let log = &self.raft.raft_log;
            let (first_index, last_index) = (log.applied + 1, log.committed.min(log.persisted));
            if first_index > last_index {
                break;
            }
            for (index, data) in log.store.list_configurations(first_index..=last_index) {
                if decode_jump(&data).is_some() {
                    let term = self.raft.store().get_term(index).unwrap_or_default();
                    self.record_committed_jump(context, Position { index, term });
                } else if let Err(error) = self.apply_configuration(context, &data) {
                    self.halt(context, &format!("a configuration entry cannot be applied: {error:#}"));
                }
            }
            self.raft.commit_apply(last_index);
        }
        let index = self.find_last_applicable_index(context);
        if index > self.dispatched_index {
            self.dispatched_index = index;
            self.handle.update_tail(|tail| tail.commit_index = index);
            self.handle.work.notify_one();
        }
    }

    /// A committed command is durable on a majority, so it need not wait for this node's disk. A configuration does
    /// wait, and so does every entry once the disk is far behind, which fills the tail and so stops further appends.
    fn find_last_applicable_index(&self, context: &Context) -> LogIndex {
        let log = &self.raft.raft_log;
        if context.writer.get_pending_bytes() > context.shared.tuning.max_group_unapplied_bytes {
            return log.applied;
        }
        let index = self.dispatched_index.max(log.applied);
        let last_index = log.committed.min(log.unstable.offset - 1);
        let entries = log.store.iter_cached(index + 1);
        let commands = entries.take_while(|&(index, entry)| index <= last_index && !entry.is_configuration);
        commands.last().map_or(index, |(index, _)| index)
    }

    /// Copies the leader, the commit index and the quorum contact to the handle.
    fn publish_status(&mut self, context: &mut Context) {
        self.verify_log();
        if self.is_leader() && self.handle.ready_index.load(Relaxed) == ABSENT && self.raft.commit_to_current_term() {
            self.set_ready_index(context, self.raft.raft_log.committed);
        }
        let leader = self.find_route(self.raft.leader_id).map_or(ABSENT, |member| member.node);
        let has_quorum_contact = self.has_quorum_contact(context);
        let handle = &self.handle;
        if handle.leader.load(Relaxed) != leader || handle.has_quorum_contact() != has_quorum_contact {
            handle.leader.store(leader, Relaxed);
            handle.has_quorum_contact.store(has_quorum_contact, Relaxed);
            context.changed_groups.push(self.id);
        }
        if handle.get_commit_index() != self.raft.raft_log.committed {
            handle.commit_index.store(self.raft.raft_log.committed, Relaxed);
        }
    }

    fn set_ready_index(&mut self, context: &mut Context, index: LogIndex) {
        if self.handle.ready_index.swap(index, Release) != index {
            context.changed_groups.push(self.id);
        }
    }

    fn has_quorum_contact(&self, context: &Context) -> bool {
        let is_reachable = |member: &GroupMember| member.replica == self.raft.id || context.peers.is_reachable(member);
        match &self.leadership {
            _ if self.handle.is_halted() => false,
            Some(leadership) => self
                .configuration
                .has_quorum(|member| is_reachable(member) && leadership.is_in_contact(context, member.replica)),
            None => self.raft.leader_id != raft::INVALID_ID || self.configuration.has_quorum(is_reachable),
        }
    }

    /// Stops the group on this node until a forced recovery, and tells the other replicas to do the same.
    fn halt(&mut self, context: &mut Context, reason: &str) {
        if self.enter_halted_state(context) {
            tracing::error!(group = %self.id, "the group is halted until a forced recovery, because {reason}");
        }
    }

    /// Returns false if the replica was halted already.
    fn enter_halted_state(&mut self, context: &mut Context) -> bool {
        if self.handle.is_halted.swap(true, Release) {
            return false;
        }
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.set_ready_index(context, ABSENT);
        self.handle.wake_all();
        self.write_replica_record(context, false);
        true
    }

    /// Closes the handle, and refuses the requests that were not appended.
    pub fn close(&mut self) {
        self.handle.close();
        self.refuse_requests(None);
    }
}
