//! The task that owns all groups of a node.

mod command;
mod derivation;
mod disk_monitor;
mod fetches;
mod forced_recovery;
mod lifecycle;
mod maintenance;
mod pacing;
mod problems;
mod recreation;
mod shared_round;
mod wal_limits;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use derivation::Derivation;
use raftsearch_identity::NodeIdentity;
use raftsearch_model::NodeId;
use raftsearch_runtime::{HashMap, Instant};
use raftsearch_transport::Lane;
use raftsearch_wal::RecordLocation;
use tokio::sync::{mpsc, oneshot};

pub(crate) use self::command::{Command, Inbox, Proposal, ReadSender, WalRead};
use self::fetches::Fetches;
use self::forced_recovery::ForcedRecovery;
pub(crate) use self::lifecycle::ALL_REPLICAS;
use self::lifecycle::Tombstones;
pub(crate) use self::lifecycle::remove_directories;
use self::maintenance::Maintenance;
use self::pacing::Pacing;
pub use self::problems::NodeProblems;
pub(crate) use self::recreation::{Recreation, RecreationStage};
use self::shared_round::SharedRound;
use crate::group::{Action, Context, Group, GroupMetrics, is_superseded_by};
use crate::log_reports::{LogQuery, LogReport};
use crate::log_writer::{LogWriter, RecordOwner};
use crate::peers::Peers;
use crate::shared::{Registry, Shared};
use crate::snapshot::Snapshot;
use crate::wire::{Body, Envelope, FrameHeader};
use crate::{GroupId, GroupMember, ProposeError};

/// The commands of one iteration. The limit keeps a flood from delaying ticks and finished WAL batches.
const MAX_COMMANDS_PER_ITERATION: usize = 1024;
/// Frames report a backlog of reads for this long.
const BACKLOG_REPORT_TIME: Duration = Duration::from_millis(20);

struct Shutdown {
    deadline: Instant,
    _waiters: Vec<oneshot::Sender<()>>,
}

pub(crate) struct Driver {
    context: Context,
    registry: Arc<Registry>,
    groups: HashMap<GroupId, Box<Group>>,
    /// The groups to process in this iteration.
    queued_groups: Vec<GroupId>,
    is_registry_stale: bool,
    /// Whether this node had live peers, and has none now.
    is_isolated: bool,
    tombstones: Tombstones,
    /// For each group directory, a channel that closes when the last task that was given the directory has ended.
    directory_users: HashMap<GroupId, oneshot::Receiver<()>>,
    fetches: Fetches,
    forced_recoveries: BTreeMap<GroupId, ForcedRecovery>,
    maintenance: Maintenance,
    pacing: Pacing,
    shared_round: SharedRound,
    /// Whether a peer has announced a round in this iteration, which this node must announce too.
    must_join_round: bool,
    next_tick_time: Instant,
    /// The last tick at which the WAL was not too large.
    small_wal_tick: u64,
    /// The last tick at which a replica on copied files may have repeated indexes.
    copy_tick: u64,
    shutdown: Option<Shutdown>,
}

impl Driver {
    pub fn new(shared: Arc<Shared>, registry: Arc<Registry>, identity: &NodeIdentity) -> Self {
        let (tuning, now) = (&shared.tuning, shared.runtime.now());
        let context = Context {
            writer: LogWriter::new(shared.runtime.clone(), identity.get_log().clone()),
            peers: Peers::new(identity.clone(), tuning, &shared.runtime),
            space: shared.disk_budget.get_status(),
            write_allowance_bytes: None,
            oversized_append: None,
            space_probe_tick: 0,
            write_throttle: Default::default(),
            now,
            tick: 0,
            disturbance_tick: 0,
            has_slow_appends: false,
            has_copied_files: identity.has_copied_files(),
            election_ticks: tuning.count_ticks(tuning.election_timeout),
            quorum_ticks: tuning.count_ticks(tuning.quorum_timeout),
            next_campaign_time: None,
            transfer_budget: 0,
            wal_read_count: 0,
            groups_awaiting_wal_read: BTreeSet::new(),
            log_queries: Default::default(),
            actions: Vec::new(),
            changed_groups: Vec::new(),
            metrics: GroupMetrics::register(),
            shared: shared.clone(),
        };
        Self {
            context,
            fetches: Fetches::new(&shared, registry.clone(), identity.get_transport().clone()),
            registry,
            groups: HashMap::default(),
            queued_groups: Vec::new(),
            is_registry_stale: false,
            is_isolated: false,
            tombstones: Tombstones::default(),
            directory_users: HashMap::default(),
            forced_recoveries: BTreeMap::new(),
            maintenance: Maintenance::new(&shared),
            pacing: Pacing::new(tuning.max_batch_interval),
            shared_round: SharedRound::default(),
            must_join_round: false,
            next_tick_time: now,
            small_wal_tick: 0,
            copy_tick: 0,
            shutdown: None,
        }
    }

    pub async fn run(mut self, mut inbox: Inbox) {
        let clock = self.context.shared.runtime.clock.clone();
        let (mut commands, mut proposals) = (Vec::new(), Vec::new());
        let mut wake_time = self.get_wake_time();
        let mut timer = clock.sleep_until(wake_time);
        while !self.may_stop() {
            let mut durable_records = None;
            let mut has_timer_fired = false;
            tokio::select! {
                biased;
                records = self.context.writer.wait_until_appended() => durable_records = Some(records),
                _ = inbox.commands.recv_many(&mut commands, MAX_COMMANDS_PER_ITERATION) => {}
                _ = inbox.proposals.recv_many(&mut proposals, MAX_COMMANDS_PER_ITERATION),
                    if self.pacing.get_round_end().is_none() => {}
                () = &mut timer => has_timer_fired = true,
            }
            self.context.now = clock.now();
            self.pacing.end_round_if_due(self.context.now);
            let has_synced = durable_records.is_some();
            for (owner, location) in durable_records.into_iter().flatten() {
                self.handle_durable_record(owner, location);
            }
            if has_synced {
                self.handle_finished_append();
            }
            receive_available(&mut inbox.commands, &mut commands);
            commands.drain(..).for_each(|command| self.handle_command(command));
            if self.pacing.get_round_end().is_none() {
                receive_available(&mut inbox.proposals, &mut proposals);
            }
            proposals.drain(..).for_each(|proposal| self.handle_proposal(proposal));
            self.run_timers();
            self.finish_iteration(has_synced);
            if has_timer_fired || self.get_wake_time() != wake_time {
                wake_time = self.get_wake_time();
                timer = clock.sleep_until(wake_time);
            }
        }
        drop(inbox);
        self.stop().await;
    }

    fn get_wake_time(&self) -> Instant {
        let optional_times = self.context.next_campaign_time.into_iter().chain(self.pacing.get_round_end());
        // A batch that is past its deadline waits for the one in flight.
        let batch_deadline = self.shared_round.get_batch_deadline().filter(|&time| time > self.context.now);
        optional_times.chain(batch_deadline).fold(self.next_tick_time, Instant::min)
    }

    fn may_stop(&self) -> bool {
        self.shutdown.as_ref().is_some_and(|shutdown| {
            self.context.now >= shutdown.deadline
                || !self.groups.values().any(|group| group.has_possible_successor(&self.context) || group.is_draining())
        })
    }

    /// Runs `update` on one group, and queues the group for processing if it returns true.
    fn update_group(&mut self, id: GroupId, update: impl FnOnce(&mut Group, &mut Context) -> bool) {
        if let Some(group) = self.groups.get_mut(&id)
            && update(group, &mut self.context)
        {
            queue_group(&mut self.queued_groups, group);
        }
    }

    /// Like [`Self::update_group`], for every group.
    fn update_all_groups(&mut self, mut update: impl FnMut(&mut Group, &mut Context) -> bool) {
        for group in self.groups.values_mut() {
            if update(group, &mut self.context) {
                queue_group(&mut self.queued_groups, group);
            }
        }
    }

    fn handle_durable_record(&mut self, owner: RecordOwner, location: RecordLocation) {
        match owner {
            RecordOwner::Entry { group, .. } | RecordOwner::HardState(group) | RecordOwner::Replica(group) => {
                self.update_group(group, |group, context| {
                    group.handle_durable_record(context, owner, location);
                    true
                });
            }
            RecordOwner::Tombstones => self.handle_durable_tombstones(location),
        }
    }

    fn handle_proposal(&mut self, proposal: Proposal) {
        match self.groups.get_mut(&proposal.group) {
            Some(group) => {
                group.enqueue_proposal(proposal);
                queue_group(&mut self.queued_groups, group);
            }
            None => drop(proposal.sender.send(Err(ProposeError::NotLeader { hint: None }))),
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::ReadIndex(id, sender) => self.update_group(id, |group, _| {
                group.enqueue_read(sender);
                true
            }),
            Command::PersistCommitIndex(id, index, sender) => self.update_group(id, |group, context| {
                group.persist_commit_index(context, index, sender);
                true
            }),
            Command::ReceiveFrame { node, frame, .. } => {
                if let Err(error) = self.receive_frame(node, &frame) {
                    tracing::warn!(node, "a Raft frame is invalid: {error:#}");
                }
            }
            Command::PeerConnected(node) => self.context.peers.send_empty_frame(node),
            Command::PeerDisconnected(node) => {
                self.context.peers.mark_disconnected(node);
                self.update_all_groups(|group, _| group.handle_disconnection(node));
            }
            Command::ReportLogs(queries, sender) => {
                let _ = sender.send(queries.into_iter().map(|query| self.report_log(query)).collect());
            }
            Command::ReceiveLogReports { tick, reports } => {
                for (query, report) in reports {
                    self.update_group(query.group, |group, context| {
                        group.record_log_report(context, query.replica, tick, report);
                        false
                    });
                }
            }
            Command::CreateGroup { group, descriptor, configuration } => {
                self.create_group(group, descriptor, configuration);
            }
            Command::CheckpointGroup(id, sender) => {
                self.maintenance.is_requested = true;
                self.groups.get_mut(&id).map(|group| sender.send(group.request_new_checkpoint()));
            }
            Command::PrepareDerivation { parent, child, sender } => self.prepare_derivation(parent, child, sender),
            Command::DeriveGroup(derivation, sender) => self.begin_derivation(*derivation, sender),
            Command::FinishDerivation { group, replica, snapshot, log_proof, is_parent_cold, _sender } => {
                self.finish_derivation(group, replica, snapshot, log_proof, is_parent_cold)
            }
            Command::DestroyGroup(id) => self.destroy_group(id),
            Command::DeleteReplica(id, replica) => {
                if self.groups.get(&id).is_some_and(|group| group.get_replica_id() == replica) {
                    self.remove_replica(id);
                }
            }
            Command::ListTombstones(sender) => _ = sender.send(self.tombstones.get_highest_replicas().clone()),
            Command::HaltSupersededReplica(id, replica) => {
                if self.groups.get(&id).is_some_and(|group| group.get_replica_id() == replica) {
                    self.halt_superseded_replica(id);
                }
            }
            Command::SetTarget(id, target) => self.update_group(id, |group, _| group.set_target(*target)),
            Command::ForceRecovery { group, start, sender } => self.begin_forced_recovery(group, start, sender),
            Command::RecreateGroup(recreation, stage) => self.recreate_group(recreation, stage),
            Command::FinishCheckpoint(handle, checkpoint) => self.finish_checkpoint(&handle, checkpoint),
            Command::FinishWalRead(read) => {
                self.context.wal_read_count -= 1;
                if let Some(id) = self.context.groups_awaiting_wal_read.pop_first() {
                    self.update_group(id, |_, _| true);
                }
                self.update_group(read.group, |group, _| {
                    group.finish_wal_read(read);
                    true
                });
            }
            Command::LeaseSnapshot { group, recipient, min_index, sender } => {
                self.maintenance.is_requested = true;
                if let Some(group) = self.groups.get_mut(&group)
                    && let Some(checkpoint) = group.lease_checkpoint(&self.context, &recipient, min_index)
                {
                    let _ = sender.send(Snapshot { descriptor: group.handle.get_descriptor().clone(), checkpoint });
                }
            }
            Command::RenewLease { group, replica, file, sender } => {
                if let Some(group) = self.groups.get_mut(&group)
                    && group.renew_lease(&self.context, replica, &file)
                {
                    let _ = sender.send(group.handle.clone());
                }
            }
            Command::FinishFetch(fetch, snapshot) => self.finish_fetch(*fetch, snapshot),
            Command::DiscardFiles { group, min_index, sender } => self.request_discard(group, min_index, sender),
            Command::FinishDiscard(id) => self.finish_discard(id),
            Command::CheckpointGroups(ids, sender) => _ = sender.send(self.checkpoint_groups(ids)),
            Command::SyncLog(sender) => {
                self.maintenance.sync_waiters.push((self.context.writer.get_last_batch(), sender))
            }
            Command::ProbeLog(sender) => self.probe_log(sender),
            Command::PurgeBelow(position, sender) => {
                self.purge_below(position);
                let _ = sender.send(());
            }
            Command::Shutdown(sender) => {
                let deadline = self.context.now + self.context.shared.tuning.shutdown_timeout;
                self.shutdown.get_or_insert(Shutdown { deadline, _waiters: Vec::new() })._waiters.push(sender);
                self.next_tick_time = self.context.now;
            }
        }
    }

    fn report_log(&mut self, query: LogQuery) -> LogReport {
        self.update_group(query.group, |group, context| group.step_down_if_disk_hangs(context));
        let log = self.groups.get(&query.group).map(|group| group.describe_log());
        query.create_report(self.tombstones.get_highest_replicas().get(&query.group), log)
    }

    fn receive_frame(&mut self, node: NodeId, frame: &[u8]) -> anyhow::Result<()> {
        let (header, mut envelopes) = FrameHeader::decode(frame)?;
        let Some(disk) = self.context.peers.accept_frame(node, &header) else { return Ok(()) };
        if header.announces_round && self.context.peers.can_share_rounds() {
            self.handle_round_announcement(node, !envelopes.is_empty());
        }
        if header.has_read_backlog {
            self.context.shared.any_backlog_time_ns.store(self.context.now.as_nanos(), Relaxed);
        }
        while !envelopes.is_empty() {
            let envelope = Envelope::decode(&mut envelopes)?;
            self.receive_message(GroupMember { replica: envelope.from, node, disk }, envelope);
        }
        Ok(())
    }

    /// An announcement without messages starts no round, so that the nodes do not keep answering each other.
    fn handle_round_announcement(&mut self, node: NodeId, has_messages: bool) {
        let now = self.context.now;
        self.shared_round.record_announcement(node, now);
        if self.shared_round.get_batch_deadline().is_some() {
            return;
        }
        if self.pacing.is_in_first_half(now) {
            self.shared_round.add_batch(now);
        } else if has_messages {
            self.pacing.end_round();
            self.must_join_round = true;
        }
    }

    fn receive_message(&mut self, sender: GroupMember, envelope: Envelope) {
        match (self.groups.get_mut(&envelope.group), &envelope.body) {
            (Some(group), _) if is_superseded_by(sender.replica, group.get_replica_id()) => {
                group.answer_superseded_replica(&mut self.context, sender.node, sender.replica);
            }
            (Some(group), _) if is_superseded_by(group.get_replica_id(), sender.replica) => {
                self.receive_from_later_epoch(sender.node, &envelope);
            }
            (Some(group), Body::RemovalInquiry) => {
                group.answer_removal_inquiry(&mut self.context, sender.node, sender.replica);
            }
            (Some(group), _) if group.get_replica_id() == envelope.to => {
                self.update_group(envelope.group, |group, context| group.receive(context, sender, envelope));
            }
            (local, &Body::Heartbeat { snapshot: Some(advice), .. }) => match local {
                // A disk gets a second replica of a group only after the first one's removal is committed.
                Some(group) if group.get_replica_id() < envelope.to => self.remove_replica(envelope.group),
                Some(_) => {}
                None => self.request_fetch(envelope.group, envelope.to, advice, Some(sender.node)),
            },
            (_, Body::VoteRequest { is_pre_vote: true, .. }) => {
                let response = Envelope { from: envelope.to, to: envelope.from, body: Body::ReplicaAbsent, ..envelope };
                self.context.peers.send_to_member(&sender, Lane::Control, &response);
                self.request_fetch_from_candidate(envelope.group, envelope.to, sender.node);
            }
            _ => {}
        }
    }

    fn run_timers(&mut self) {
        if self.context.now >= self.next_tick_time {
            let delay = self.context.now - self.next_tick_time;
            self.record_tick_delay(delay);

            // Missed ticks are not made up, so a stall of this node expires no timeout.
            self.next_tick_time = self.context.now + self.context.shared.tuning.heartbeat_interval;
            self.tick();
        }
        if self.context.next_campaign_time.take_if(|time| *time <= self.context.now).is_some() {
            self.update_all_groups(Group::campaign_if_due);
        }
    }

    /// Processes the queued groups, then starts the WAL batch, sends the frames and publishes the changes.
    pub fn finish_iteration(&mut self, has_synced: bool) {
        if std::mem::take(&mut self.maintenance.is_requested) {
            self.maintain_logs();
        }
        loop {
            for id in self.queued_groups.drain(..) {
                if let Some(group) = self.groups.get_mut(&id) {
                    group.is_queued = false;
                    group.process(&mut self.context);
                }
            }
            if self.context.actions.is_empty() {
                break;
            }
            for (id, action) in std::mem::take(&mut self.context.actions) {
                self.run_action(id, action);
            }
        }
        self.start_fetches();
        if self.is_registry_stale {
            self.update_log_mirroring();
        }
        let Context { writer, shared, .. } = &self.context;
        shared.disk_budget.set_queued_log_bytes(writer.get_pending_bytes() * writer.get_log().count_copies());
        self.flush_output(has_synced);
        self.publish_changes();
    }

    /// In a round, the replication frames leave when its batch is durable, so that they include the acknowledgements. In
    /// a shared round, they also leave at its start, and in a long one at once.
    fn flush_output(&mut self, has_synced: bool) {
        let Context { writer, peers, now, shared, .. } = &mut self.context;
        let backlog_time_ns = shared.own_backlog_time_ns.load(Relaxed);
        peers.has_read_backlog =
            backlog_time_ns > 0 && *now < Instant::from_nanos(backlog_time_ns) + BACKLOG_REPORT_TIME;
        let mut may_replicate = has_synced || self.pacing.is_long_round();
        let must_join_round = std::mem::take(&mut self.must_join_round);
        if self.pacing.get_round_end().is_none()
            && (must_join_round || writer.has_queued_records() || peers.has_pending_frames(Lane::Replication))
            && peers.can_share_rounds()
            && self.pacing.start_round(*now)
        {
            peers.announce_round();
            self.shared_round.begin(*now);
        }
        if self.shared_round.is_batch_due(*now) && !writer.is_appending() {
            writer.flush();
            self.shared_round.record_batch_start();
        }
        if self.pacing.get_round_end().is_none() {
            let has_started_batch = writer.flush();
            let has_started_round =
                (has_started_batch || peers.has_pending_frames(Lane::Replication)) && self.pacing.start_round(*now);
            may_replicate |= !(has_started_batch && has_started_round);
        }
        peers.flush(Lane::Control);
        if may_replicate {
            peers.flush(Lane::Replication);
        }
    }

    fn run_action(&mut self, id: GroupId, action: Action) {
        let Some(replica) = self.groups.get(&id).map(|group| group.get_replica_id()) else { return };
        match action {
            Action::StartApplier => self.start_applier(id),
            Action::Remove => self.remove_replica(id),
            Action::FetchSnapshot(advice) => {
                let leader = self.groups[&id].handle.get_leader();
                self.request_fetch(id, replica, advice, leader);
            }
        }
    }

    fn publish_changes(&mut self) {
        if std::mem::take(&mut self.is_registry_stale) {
            let replicas = self.groups.iter().map(|(&id, group)| (id, group.handle.clone())).collect();
            self.registry.replicas.store(Arc::new(replicas));
        }
        let has_liveness_changed = std::mem::take(&mut self.context.peers.has_liveness_changed);
        if has_liveness_changed {
            self.context.disturbance_tick = self.context.tick;
            self.publish_live_peers();
        }
        if has_liveness_changed || !self.context.changed_groups.is_empty() {
            self.context.shared.subscribers.notify(&self.context.changed_groups, has_liveness_changed);
            self.context.changed_groups.clear();
        }
    }

    fn publish_live_peers(&mut self) {
        let live_peers = self.context.peers.list_live_peers();
        if live_peers.is_empty() {
            self.is_isolated |= !self.registry.live_peers.load().is_empty();
        } else if std::mem::take(&mut self.is_isolated) {
            self.start_reconnection_grace();
        }
        self.registry.live_peers.store(Arc::new(live_peers));
    }
}

fn receive_available<T>(receiver: &mut mpsc::UnboundedReceiver<T>, items: &mut Vec<T>) {
    let free_count = MAX_COMMANDS_PER_ITERATION - items.len();
    items.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(free_count));
}

fn queue_group(queued_groups: &mut Vec<GroupId>, group: &mut Group) {
    if !std::mem::replace(&mut group.is_queued, true) {
        queued_groups.push(group.id);
    }
}
