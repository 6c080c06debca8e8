//! Decides when a replica without a leader campaigns.
//!
//! The followers of a suspected leader take turns in a fixed order, so an election needs no random timeout. Only a
//! campaign that got past its pre-vote backs off randomly, because a second one would split the vote.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use raftsearch_model::NodeId;
use raftsearch_runtime::Instant;

use super::{Context, Group};
use crate::record::HardState;
use crate::wire::Position;
use crate::{GroupMember, ReplicaId};

/// The pre-vote interval doubles after each this many attempts, up to 8 times its initial value.
const ATTEMPTS_PER_BACKOFF_STEP: u32 = 4;
/// The wait after a term change doubles up to this many times, so that an election also completes on slow disks.
const MAX_TERM_BACKOFF_SHIFT: u32 = 6;

pub(super) struct Election {
    /// The tick of the last message from a leader.
    pub contact_tick: u64,
    /// The tick of the last removal inquiry.
    pub inquiry_tick: u64,
    campaign_time: Option<Instant>,
    last_pre_vote_time: Instant,
    /// The pre-votes since a leader was last known.
    attempt_count: u32,
    /// The changes of term or vote since a leader was last known.
    vote_change_count: u32,
    observed_vote: (u64, ReplicaId),
    /// The leader that was last suspected. It gets no turn.
    suspect: ReplicaId,
    /// While a pre-vote follows a campaign that timed out, the votes which that campaign had received.
    suspended_votes: Vec<(ReplicaId, bool)>,
}

impl Election {
    pub fn new(state: HardState, tick: u64) -> Self {
        Self {
            contact_tick: tick,
            inquiry_tick: tick,
            campaign_time: None,
            last_pre_vote_time: Instant::default(),
            attempt_count: 0,
            vote_change_count: 0,
            observed_vote: (state.term, state.vote),
            suspect: INVALID_ID,
            suspended_votes: Vec::new(),
        }
    }

    /// Returns whether the replica has run a pre-vote since it last knew a leader, which a transfer skips.
    pub fn has_campaigned(&self) -> bool {
        self.attempt_count > 0
    }

    /// Returns whether several pre-votes have failed since the replica last knew a leader.
    pub fn has_backed_off(&self) -> bool {
        self.attempt_count >= ATTEMPTS_PER_BACKOFF_STEP
    }
}

impl Group {
    /// Forgets the leader, which lets this replica grant votes and campaign.
    pub(super) fn suspect_leader(&mut self) {
        self.election.suspect = std::mem::replace(&mut self.raft.leader_id, INVALID_ID);
    }

    /// Suspects the leader if it is on `node`, and returns whether it is.
    pub fn handle_node_timeout(&mut self, node: NodeId) -> bool {
        let is_leader_node = self.find_route(self.raft.leader_id).is_some_and(|leader| leader.node == node);
        if is_leader_node {
            self.suspect_leader();
        }
        is_leader_node
    }

    /// Reacts to a closed connection. Returns whether the group has a member on `node`.
    pub fn handle_disconnection(&mut self, node: NodeId) -> bool {
        if self.handle_node_timeout(node) {
            return true;
        }
        let mut is_affected = false;
        for member in self.configuration.iter_members().filter(|member| member.node == node) {
            is_affected = true;
            if let Some(progress) = self.raft.mut_prs().get_mut(member.replica) {
                // Appends in flight are lost, and none is sent until the follower answers a heartbeat.
                let next_index = progress.next_idx;
                progress.become_probe();
                progress.next_idx = next_index;
                progress.pause();
            }
        }
        is_affected
    }

    /// Returns whether a replica may win an election: `raft-rs` requires a new leader's log to be durable.
    pub(super) fn is_log_durable(&self) -> bool {
        self.raft.raft_log.persisted == self.raft.raft_log.last_index()
    }

    pub(super) fn declines_leadership(&self, context: &Context) -> bool {
        context.peers.own_health.declines_leadership || self.handle.is_damaged() || self.is_stalled(context)
    }

    /// A new group's preferred leader campaigns at once. A restarted replica first waits for a leader's heartbeat.
    pub(super) fn schedule_first_campaign(&mut self, context: &mut Context) {
        let tuning = &context.shared.tuning;
        let is_new = self.raft.term == 0;
        let delay = match self.get_target().preferred_leader {
            _ if self.configuration.iter_voters().count() == 1 => Duration::ZERO,
            Some(node) if is_new && node != context.shared.node => 2 * tuning.election_timeout,
            _ if is_new => Duration::ZERO,
            _ => 2 * tuning.heartbeat_interval,
        };
        self.schedule_campaign(context, delay + self.get_turn_delay(context));
    }

    /// Lets the preferred leader of a group that has just been derived campaign at once. While it is live, the others wait
    /// for its election, which takes several syncs. Their campaigns would split the vote, and requests wait meanwhile.
    pub fn schedule_campaign_after_derivation(&mut self, context: &mut Context) {
        let preferred_node = self.get_target().preferred_leader;
        let is_expected_leader = |voter: &GroupMember| {
            Some(voter.node) == preferred_node
                && context.peers.get_live_member(voter).is_some_and(|peer| !peer.health.declines_leadership)
        };
        if preferred_node == Some(context.shared.node) {
            self.schedule_campaign(context, self.get_turn_delay(context));
        } else if self.configuration.iter_voters().any(is_expected_leader) {
            self.schedule_campaign(context, context.shared.tuning.election_timeout + self.get_turn_delay(context));
        }
    }

    pub(super) fn update_campaign_time(&mut self, context: &mut Context) {
        let has_unconfirmed_voter = self.is_leader() && self.has_unconfirmed_voter(context);
        if self.is_leader() && self.raft.commit_to_current_term() && !has_unconfirmed_voter {
            self.record_current_leader(context);
        }
        let election = &mut self.election;
        let vote = (self.raft.term, self.raft.vote);
        let has_vote_changed = std::mem::replace(&mut election.observed_vote, vote) != vote;
        if self.raft.state == StateRole::Leader && self.raft.commit_to_current_term() {
            self.rollback_guard.committing_term = Some(self.raft.term);
            if !has_unconfirmed_voter {
                self.rollback_guard.record_complete_log(context.tick, self.raft.raft_log.last_index(), &self.handle);
            }
        }
        if self.raft.leader_id != INVALID_ID || has_vote_changed {
            self.rollback_guard.clear_responses();
        }
        if self.raft.leader_id != INVALID_ID || !self.raft.promotable() || self.handle.is_halted() {
            (election.campaign_time, election.attempt_count, election.vote_change_count) = (None, 0, 0);
        } else if has_vote_changed {
            let shift = election.vote_change_count.min(MAX_TERM_BACKOFF_SHIFT);
            election.vote_change_count += 1;
            let delay = context.shared.tuning.campaign_interval * (4 << shift);
            self.schedule_campaign(context, delay + generate_jitter(context, delay));
        } else if election.campaign_time.is_none() {
            self.schedule_campaign(context, self.get_turn_delay(context));
        }
    }

    /// Rounds a delayed campaign up to a grid, so that the campaigns of many groups share frames and WAL batches.
    pub(super) fn schedule_campaign(&mut self, context: &mut Context, delay: Duration) {
        let grid_ns = if delay.is_zero() { 0 } else { context.shared.tuning.campaign_interval.as_nanos() as u64 / 4 };
        let time_ns = (context.now + delay).as_nanos().next_multiple_of(grid_ns.max(1));
        self.election.campaign_time = Some(Instant::from_nanos(time_ns));
        self.register_campaign_time(context);
    }

    fn register_campaign_time(&self, context: &mut Context) {
        context.next_campaign_time = context.next_campaign_time.into_iter().chain(self.election.campaign_time).min();
    }

    /// Orders voters: the preferred leader first, and the others so that a failed node's groups spread evenly.
    pub(super) fn get_leader_rank(&self, member: &GroupMember) -> (bool, u64) {
        let mixed = (self.id.0 ^ member.replica.rotate_left(32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (self.get_target().preferred_leader != Some(member.node), hash)
    }

    fn get_turn_delay(&self, context: &Context) -> Duration {
        let tuning = &context.shared.tuning;
        let Some(own) = self.configuration.find_member(self.raft.id) else { return tuning.election_timeout };
        if self.declines_leadership(context) {
            return tuning.election_timeout;
        }
        let earlier_voters = self.configuration.iter_voters().filter(|voter| {
            voter.replica != self.election.suspect
                && context.peers.get_live_member(voter).is_some_and(|peer| !peer.health.declines_leadership)
                && self.get_leader_rank(voter) < self.get_leader_rank(own)
        });
        tuning.campaign_interval * earlier_voters.count() as u32
    }

    /// A candidate with an older log cannot win, and has no leader either, so this replica need not wait for its turn.
    pub(super) fn campaign_if_log_is_newer(&mut self, context: &mut Context, candidate: Position) {
        if self.raft.leader_id == INVALID_ID
            && self.election.vote_change_count == 0
            && self.election.attempt_count < ATTEMPTS_PER_BACKOFF_STEP
            && !self.declines_leadership(context)
            && !self.raft.raft_log.is_up_to_date(candidate.index, candidate.term)
        {
            self.schedule_campaign(context, Duration::ZERO);
        }
    }

    /// Returns to the campaign of `term` if only pre-votes have followed it, so that a slow voter's grant still counts. A
    /// pre-vote changes neither the term, the vote nor the log.
    pub(super) fn resume_campaign(&mut self, term: u64) {
        let votes = &mut self.election.suspended_votes;
        if self.raft.state == StateRole::PreCandidate && self.raft.term == term && !votes.is_empty() {
            self.raft.state = StateRole::Candidate;
            self.raft.mut_prs().reset_votes();
            votes.drain(..).for_each(|(voter, is_granted)| self.raft.mut_prs().record_vote(voter, is_granted));
        }
    }

    /// Returns whether this replica is still syncing a vote. A pre-vote that it granted meanwhile would leave together
    /// with that vote, and depose the winner.
    pub(super) fn is_storing_vote(&self, context: &Context) -> bool {
        self.election.vote_change_count > 0 && !context.writer.is_durable(self.durability.vote_batch)
    }

    /// Returns whether a pre-vote of `rival`, whose log ends at `last`, has crossed one of this replica and ranks below it.
    /// If each granted the other's, both would campaign and split the vote.
    pub(super) fn wins_pre_vote_tie(&self, context: &Context, rival: &GroupMember, last: Position) -> bool {
        let (log, own) = (&self.raft.raft_log, self.configuration.find_member(self.raft.id));
        self.raft.state == StateRole::PreCandidate
            && context.now < self.election.last_pre_vote_time + context.shared.tuning.campaign_interval
            && (last.term, last.index) == (log.last_term(), log.last_index())
            && !self.declines_leadership(context)
            && own.is_some_and(|own| self.get_leader_rank(own) < self.get_leader_rank(rival))
    }

    /// Starts a pre-vote if its time has come. Returns whether the group must be processed.
    pub fn campaign_if_due(&mut self, context: &mut Context) -> bool {
        self.observe_role(context);
        if self.election.campaign_time.is_none_or(|time| time > context.now) {
            self.register_campaign_time(context);
            return false;
        }
        let interval = context.shared.tuning.campaign_interval;
        if !self.is_log_durable() || !context.writer.is_durable(self.durability.vote_batch) {
            // A candidate's wait for votes starts anew, because its requests have not even been sent.
            let delay = if self.raft.state == StateRole::Candidate { 8 * interval } else { interval / 4 };
            self.schedule_campaign(context, delay);
            return false;
        }
        let shift = (self.election.attempt_count / ATTEMPTS_PER_BACKOFF_STEP).min(3);
        self.schedule_campaign(context, interval * (2 << shift) + generate_jitter(context, interval));
        let is_reachable = |voter: &GroupMember| voter.replica == self.raft.id || context.peers.is_reachable(voter);
        if !self.has_quorum_contact(context) && !self.has_survivor_quorum(context, is_reachable) {
            return false;
        }
        self.election.attempt_count += 1;
        self.election.last_pre_vote_time = context.now;
        if self.raft.state != StateRole::PreCandidate {
            let votes = self.raft.prs().votes().iter().filter(|_| self.raft.state == StateRole::Candidate);
            self.election.suspended_votes = votes.map(|(&voter, &is_granted)| (voter, is_granted)).collect();
        }
        self.step_raft(context, Message { msg_type: MessageType::MsgHup, ..Message::default() });
        true
    }
}

fn generate_jitter(context: &Context, limit: Duration) -> Duration {
    limit * (context.shared.runtime.random.generate_u64() % 1024) as u32 / 1024
}
