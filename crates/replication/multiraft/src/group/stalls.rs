//! Notices that a replica commits or applies nothing, although heartbeats, which need neither a disk nor large packets,
//! are answered.

use std::sync::atomic::Ordering::Relaxed;

use raftsearch_model::{FormatVersion, LogIndex};
use raftsearch_transport::Lane;

use super::{Context, Group};
use crate::GroupMember;

/// A follower lags once it may lack entries that were committed this many quorum timeouts ago. It outlasts a failover.
const MAX_LAG_QUORUM_TIMEOUTS: u64 = 3;

/// Measures for how long an index has not advanced although it should.
#[derive(Default)]
struct StallTimer {
    /// The index and the tick at which it began to wait.
    start: Option<(LogIndex, u64)>,
}

impl StallTimer {
    fn record_tick(&mut self, tick: u64, index: LogIndex, is_waiting: bool) {
        let unchanged_start = self.start.filter(|&(start_index, _)| start_index == index);
        self.start = is_waiting.then(|| unchanged_start.unwrap_or((index, tick)));
    }

    fn count_ticks(&self, context: &Context) -> u64 {
        self.start.map_or(0, |(_, start_tick)| context.tick - start_tick)
    }
}

#[derive(Default)]
pub(super) struct Stalls {
    commit: StallTimer,
    /// Unlike `commit`, it also runs on followers, and during elections.
    progress: StallTimer,
    apply: StallTimer,
    /// A leader that has resigned declines the leadership before this tick.
    penalty_end_tick: u64,
    /// A leader's commit index that is not applied yet, and the tick at which it was received.
    awaited_commit: Option<(LogIndex, u64)>,
    /// The replica has applied all that was committed at this tick.
    caught_up_tick: u64,
}

impl Stalls {
    pub fn record_leader_commit(&mut self, commit_index: LogIndex, tick: u64) {
        self.awaited_commit.get_or_insert((commit_index, tick));
    }

    pub fn get_awaited_index(&self) -> LogIndex {
        self.awaited_commit.map_or(0, |(index, _)| index)
    }
}

/// The timeout is just below the 2 s within which a shard without a majority refuses writes.
fn get_commit_timeout_ticks(context: &Context) -> u64 {
    context.quorum_ticks * 7 / 4
}

impl Group {
    pub(super) fn measure_stalls(&mut self, context: &Context) {
        let (log, applied_index) = (&self.raft.raft_log, self.handle.get_applied_index());
        let has_uncommitted_entries = self.is_leader() && log.committed < log.last_index();
        self.stalls.commit.record_tick(context.tick, log.committed, has_uncommitted_entries);
        self.stalls.apply.record_tick(context.tick, applied_index, applied_index < self.dispatched_index);
        let awaits_majority = log.committed < log.last_index() || self.raft.leader_id == raft::INVALID_ID;
        self.stalls.progress.record_tick(context.tick, log.committed, awaits_majority);
        self.handle.is_commit_stalled.store(self.is_commit_stalled(context), Relaxed);
        self.handle.lacks_storing_majority.store(self.lacks_storing_majority(context), Relaxed);
        if let Some((_, tick)) = self.stalls.awaited_commit.take_if(|(index, _)| *index <= applied_index) {
            self.stalls.caught_up_tick = self.stalls.caught_up_tick.max(tick);
        }
        // A replica that is not ready serves nothing, and has caught up when it becomes ready.
        if self.is_leader() || !self.handle.is_ready() {
            self.stalls.caught_up_tick = context.tick;
        }
        let is_lagging = context.tick > self.stalls.caught_up_tick + MAX_LAG_QUORUM_TIMEOUTS * context.quorum_ticks;
        self.handle.is_lagging.store(is_lagging, Relaxed);
    }

    /// Returns whether this leader has waited too long for a majority. A sole voter waits for no other.
    fn is_commit_stalled(&self, context: &Context) -> bool {
        self.stalls.commit.count_ticks(context) >= get_commit_timeout_ticks(context)
            && self.configuration.iter_voters().count() > 1
    }

    /// See [`crate::ReplicaHandle::lacks_storing_majority`]. Full disks are a cause of their own.
    fn lacks_storing_majority(&self, context: &Context) -> bool {
        if self.stalls.progress.count_ticks(context) < get_commit_timeout_ticks(context)
            || self.configuration.iter_voters().count() == 1
            || self.lacks_majority_with_space(context)
        {
            return false;
        }
        let identity = context.peers.get_identity();
        // Below version 5, a hung disk is reported only as a slow one.
        let reports_hung_disks = identity.get_cluster_version() >= FormatVersion::V5;
        let can_store = |voter: &GroupMember| {
            self.find_member_health(context, voter).is_some_and(|health| match reports_hung_disks {
                true => !health.is_disk_hung && !health.is_disk_full,
                false => !health.declines_leadership,
            })
        };
        let has_stalled_link =
            |voter: &GroupMember| identity.get_transport().is_lane_stalled(voter.node, Lane::Replication);
        // The links between the other voters may work, so those can be a majority without this one.
        !self.configuration.has_quorum(|voter| can_store(voter) && !has_stalled_link(voter))
            && !self.configuration.has_quorum(|voter| can_store(voter) && voter.replica != self.raft.id)
    }

    /// Returns whether a backlog has lately moved on the link to a voter, which explains a late commit.
    pub(super) fn is_transferring(&self, context: &Context) -> bool {
        let timeout = context.shared.tuning.heartbeat_interval * get_commit_timeout_ticks(context) as u32;
        let transport = context.peers.get_identity().get_transport();
        self.configuration.iter_voters().any(|voter| {
            transport
                .get_last_transfer_time(voter.node, Lane::Replication)
                .is_some_and(|time| context.now < time + timeout)
        })
    }

    /// Returns whether this replica should not lead. A follower's timeout is shorter, so that an entry which takes long
    /// on every replica causes no transfer.
    pub(super) fn is_stalled(&self, context: &Context) -> bool {
        let timeout_ticks = if self.is_leader() { context.quorum_ticks } else { context.quorum_ticks / 2 };
        self.stalls.apply.count_ticks(context) > timeout_ticks || context.tick < self.stalls.penalty_end_tick
    }

    /// Reacts to a query for the log, whose sender reaches a majority but no leader. A node whose disk hangs cannot complete a
    /// handshake with a restarted voter, and its heartbeats would keep the others from electing that majority's leader.
    /// Returns whether this replica has stepped down.
    pub fn step_down_if_disk_hangs(&mut self, context: &Context) -> bool {
        let must_step_down = self.is_leader()
            && context.peers.own_health.is_disk_hung
            && !self.configuration.has_quorum(|voter| context.peers.get_live_member(voter).is_some());
        if must_step_down {
            tracing::warn!(group = %self.id, "stepping down, because the disk hangs and other voters are a majority");
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
        must_step_down
    }

    /// Returns whether a follower that votes has acknowledged an entry which this leader has not committed.
    fn has_follower_with_uncommitted_entries(&self) -> bool {
        self.configuration.iter_voters().filter(|voter| voter.replica != self.raft.id).any(|voter| {
            self.raft.prs().get(voter.replica).is_some_and(|progress| progress.matched > self.raft.raft_log.committed)
        })
    }

    /// Resigns if this leader commits nothing, no slow link explains that, and healthy followers are a quorum without it.
    /// Returns whether it did.
    pub(super) fn resign_if_commit_is_stalled(&mut self, context: &mut Context) -> bool {
        // A follower without space for an entry reports throttling at once, but a full disk only after the commit timeout.
        // A successor that has the entry could neither commit nor [withdraw](super::withdrawal) it.
        let is_healthy_follower = |voter: &GroupMember| {
            self.leadership.as_ref().is_some_and(|leadership| leadership.is_in_contact(context, voter.replica))
                && context.peers.get_live_member(voter).is_some_and(|peer| {
                    let may_refuse = peer.health.delays_bulk_writes && self.has_follower_with_uncommitted_entries();
                    !peer.health.declines_leadership && !may_refuse
                })
        };
        let must_resign = self.handle.is_commit_stalled()
            && self.may_abandon_entries(context)
            && !self.is_transferring(context)
            && self.configuration.has_quorum(is_healthy_follower);
        if must_resign {
            tracing::warn!(group = %self.id, "resigning, because followers answer heartbeats but store no entries");
            let successors = Vec::from_iter(self.configuration.voters.iter().copied().filter(is_healthy_follower));
            let tuning = &context.shared.tuning;
            self.stalls.penalty_end_tick = context.tick + tuning.count_ticks(tuning.slow_disk_penalty);
            self.resign_to(context, &successors);
        }
        must_resign
    }
}
