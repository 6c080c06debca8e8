//! Keeps a majority that depends on a restarted voter from discarding the log of a voter that still runs.
//!
//! A restarted voter may have been rolled back while a crash made its peers forget the watermark that would show it. Its
//! vote could then elect a leader that lacks committed entries. Such a majority therefore waits, without a timeout, for
//! every other voter whose process answers a small message of any of its members, so that the newest log among them wins.
//! The wait for a voter ends when it grants the pre-vote, or [reports](crate::log_reports) a log that is no newer than the
//! candidate's.
//!
//! A voter counts as restarted unless its process already ran when this replica last had every committed entry. A closed
//! connection is no restart: the process keeps its log and its watermarks.
//!
//! Votes on search hits form a majority too. A restarted replica abstains from those until its log is verified.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use raftsearch_model::{FormatVersion, LogIndex, NodeId};

use super::{Context, Group};
use crate::log_reports::{LocalLog, LogReport, has_log_reports};
use crate::log_writer::BatchNumber;
use crate::record::WalRecord;
use crate::wire::{Body, Envelope, Position};
use crate::{GroupMember, ReplicaHandle, ReplicaId};

/// Shows that a replica has had every committed entry during this process. See [`Group::find_log_proof`].
pub(crate) struct LogProof {
    complete_log_tick: u64,
    other_disk_count: u64,
}

#[derive(Default)]
pub(super) struct RollbackGuard {
    /// The last tick at which this replica had every committed entry.
    complete_log_tick: Option<u64>,
    /// Two values of `complete_log_tick`, each with the last index of the log at that tick. The first replaces the second
    /// once that log is applied and has no entry at which a group is derived.
    complete_log_samples: [Option<(u64, LogIndex)>; 2],
    /// The voters that have granted a pre-vote for the next term, with the `running_voters` of their last grants.
    granting_voters: BTreeMap<ReplicaId, Vec<ReplicaId>>,
    /// The last report of each voter, with the tick at which it was requested.
    log_reports: BTreeMap<ReplicaId, (u64, LogReport)>,
    /// The end of each candidate's log, according to its last request for a vote.
    candidate_logs: BTreeMap<ReplicaId, Position>,
    /// The last term in which this replica has committed an entry as the leader, during this process.
    pub committing_term: Option<u64>,
    /// See [`WalRecord::RefusedTerm`].
    refused_term: Option<u64>,
    /// The last batch that cleared `refused_term`.
    revocation_batch: BatchNumber,
}

impl RollbackGuard {
    pub fn record_complete_log(&mut self, tick: u64, last_index: LogIndex, handle: &ReplicaHandle) {
        self.complete_log_tick = Some(tick);
        let [newest, _] = self.complete_log_samples;
        let precedes_derivation =
            |index: LogIndex| index <= handle.get_applied_index() && index < handle.derivation_index.load(Relaxed);
        if newest.is_none_or(|(_, index)| precedes_derivation(index)) {
            self.complete_log_samples = [Some((tick, last_index)), newest];
        }
    }

    pub fn record_candidate_log(&mut self, candidate: ReplicaId, last: Position) {
        self.candidate_logs.insert(candidate, last);
    }

    pub fn clear_responses(&mut self) {
        self.granting_voters.clear();
        self.log_reports.clear();
        self.candidate_logs.clear();
    }
}

impl Group {
    /// Returns what a replica that is derived at `index` inherits, if this one had every committed entry at a time before
    /// `index`. The derived group had no entry then, and this process has not been rolled back since.
    pub fn find_log_proof(&self, index: LogIndex) -> Option<LogProof> {
        let mut samples = self.rollback_guard.complete_log_samples.into_iter().flatten();
        let (complete_log_tick, _) = samples.find(|&(_, last_index)| last_index < index)?;
        Some(LogProof { complete_log_tick, other_disk_count: self.handle.confirmed_other_disk_count.load(Relaxed) })
    }

    /// Lets a derived replica elect its first leader without a hung voter, and repair a pair of voters.
    pub fn inherit_log_proof(&mut self, proof: LogProof) {
        self.rollback_guard.complete_log_tick = Some(proof.complete_log_tick);
        self.handle.confirmed_other_disk_count.store(proof.other_disk_count, Relaxed);
        self.handle.is_log_verified.store(true, Release);
    }

    /// Lets this replica vote on hits once its log ends in the term of a leader that this process has heard from, or is.
    ///
    /// That log has every entry that an earlier term has committed. It also has every entry of this term that the replica
    /// has acknowledged, because the leader's process has the watermarks of those acknowledgements, and has accepted the
    /// handshake. The replica may still lag, so that one which cannot catch up counts toward a majority.
    pub(super) fn verify_log(&self) {
        if !self.handle.is_log_verified.load(Relaxed)
            && self.raft.leader_id != raft::INVALID_ID
            && self.handle.get_last_term_and_index().0 == self.raft.term
        {
            self.handle.is_log_verified.store(true, Release);
        }
    }

    /// Returns whether the process of `voter` already ran at `tick`.
    fn has_run_since(&self, context: &Context, voter: &GroupMember, tick: u64) -> bool {
        voter.replica == self.raft.id || context.peers.is_same_process_since(voter.node, tick)
    }

    /// Returns whether the voters that satisfy `predicate` are a quorum without those that have restarted.
    fn has_quorum_without_restarts(&self, context: &Context, predicate: impl Fn(&GroupMember) -> bool) -> bool {
        self.rollback_guard.complete_log_tick.is_some_and(|tick| {
            self.configuration.has_quorum(|voter| predicate(voter) && self.has_run_since(context, voter, tick))
        })
    }

    fn get_last_position(&self) -> Position {
        Position { index: self.raft.raft_log.last_index(), term: self.raft.raft_log.last_term() }
    }

    /// Returns the tick of the last report of `voter`, unless it may have had an entry then that a log which ends at `last`
    /// lacks. The report says nothing about a later restart of another voter, which may have lost later entries.
    fn find_clearing_report(&self, voter: ReplicaId, last: Position, ignores_abandoned_entries: bool) -> Option<u64> {
        let &(tick, report) = self.rollback_guard.log_reports.get(&voter)?;
        let is_cleared = match report {
            LogReport::AbandonedEntries { last: reported, count } if ignores_abandoned_entries => {
                (reported.term, reported.index.saturating_sub(count.into())) <= (last.term, last.index)
            }
            LogReport::LastEntry(reported) | LogReport::AbandonedEntries { last: reported, .. } => {
                (reported.term, reported.index) <= (last.term, last.index)
            }
            // Term 0 precedes a group's first election, and a start-up that takes long must not stop creations.
            LogReport::Starting => self.raft.term == 0,
            LogReport::Incomparable => false,
        };
        is_cleared.then_some(tick)
    }

    /// Returns the voters that this replica's pre-vote waits for, although a majority has granted it.
    fn list_awaited_voters(&self, context: &Context) -> Vec<GroupMember> {
        let granting_voters = &self.rollback_guard.granting_voters;
        let has_granted =
            |voter: &GroupMember| voter.replica == self.raft.id || granting_voters.contains_key(&voter.replica);
        if !self.configuration.has_quorum(has_granted)
            || self.has_quorum_without_restarts(context, has_granted)
            || (self.raft.term == 0 && !has_log_reports(context))
        {
            return Vec::new();
        }
        // A voter that has become unreachable no longer updates its report.
        let reporting_voters = self.configuration.iter_voters().filter(|voter| context.peers.is_reachable(voter));
        let reported_voters =
            BTreeSet::from_iter(reporting_voters.filter_map(|voter| granting_voters.get(&voter.replica)).flatten());
        let is_cleared = |voter: &GroupMember| {
            // Only a later leader can have committed the entries that `voter` has abandoned, with a majority of the others. If
            // each such majority has a granting voter that has not restarted, then the candidate has those entries.
            let ignores_abandoned_entries = self.rollback_guard.complete_log_tick.is_some_and(|tick| {
                let is_intact = |other: &GroupMember| has_granted(other) && self.has_run_since(context, other, tick);
                !self.configuration.has_quorum(|other| other != voter && !is_intact(other))
            });
            self.find_clearing_report(voter.replica, self.get_last_position(), ignores_abandoned_entries).is_some_and(
                |tick| {
                    self.configuration
                        .has_quorum(|other| has_granted(other) && self.has_run_since(context, other, tick))
                },
            )
        };
        let awaited_voters = self.configuration.iter_voters().filter(|voter| {
            !has_granted(voter)
                && !is_cleared(voter)
                && (context.peers.may_be_running(voter) || reported_voters.contains(&voter.replica))
        });
        awaited_voters.copied().collect()
    }

    /// Asks the awaited voters for their logs. In a long election, it also asks those that only another candidate may wait
    /// for, which may not reach them.
    pub(super) fn query_awaited_logs(&self, context: &mut Context) {
        if !self.election.has_campaigned() || !has_log_reports(context) {
            return;
        }
        let awaited_voters = self.list_awaited_voters(context);
        for voter in self.configuration.iter_voters().filter(|voter| voter.replica != self.raft.id) {
            let is_disconnected =
                || context.peers.get_live_member(voter).is_none() && context.peers.may_be_running(voter);
            if awaited_voters.contains(voter) || (self.election.has_backed_off() && is_disconnected()) {
                context.log_queries.add(self.id, voter);
            }
        }
    }

    /// Returns what a query for this replica's log needs.
    pub fn describe_log(&self) -> LocalLog {
        let last = self.get_last_position();
        let count = u16::try_from(last.index - self.raft.raft_log.committed).unwrap_or(u16::MAX);
        let report = match self.rollback_guard.committing_term == Some(last.term) && !self.is_leader() && count > 0 {
            true => LogReport::AbandonedEntries { last, count },
            false => LogReport::LastEntry(last),
        };
        LocalLog { replica: self.raft.id, is_halted: self.handle.is_halted(), report }
    }

    /// Records the answer to a query of `tick`. If that ends the wait, the pre-vote is repeated at once.
    pub fn record_log_report(&mut self, context: &mut Context, voter: ReplicaId, tick: u64, report: LogReport) {
        if !self.election.has_campaigned() {
            return;
        }
        let was_waiting = !self.list_awaited_voters(context).is_empty();
        self.rollback_guard.log_reports.insert(voter, (tick, report));
        if was_waiting && self.list_awaited_voters(context).is_empty() {
            self.schedule_campaign(context, Duration::ZERO);
        }
    }

    /// Records that the node of `voter` has no replica, and so no log to wait for.
    pub(super) fn record_absent_voter(&mut self, context: &mut Context, voter: ReplicaId) {
        self.rollback_guard.granting_voters.remove(&voter);
        self.record_log_report(context, voter, context.tick, LogReport::LastEntry(Position::default()));
    }

    /// Returns the message that grants the pre-vote of `candidate`.
    pub(super) fn create_pre_vote_grant(&self, context: &Context, candidate: &GroupMember, commit: Position) -> Body {
        let candidate_log = self.rollback_guard.candidate_logs.get(&candidate.replica);
        let is_cleared = |voter: &GroupMember| {
            let tick = candidate_log.and_then(|&last| self.find_clearing_report(voter.replica, last, false));
            tick.is_some_and(|tick| {
                let mut live_voters =
                    self.configuration.iter_voters().filter(|other| context.peers.get_live_member(other).is_some());
                live_voters.all(|other| self.has_run_since(context, other, tick))
            })
        };
        let running_voters = self.configuration.iter_voters().filter(|voter| {
            ![self.raft.id, candidate.replica].contains(&voter.replica)
                && context.peers.may_be_running(voter)
                && !is_cleared(voter)
        });
        Body::PreVoteGrant { commit, running_voters: running_voters.map(|voter| voter.replica).collect() }
    }

    /// Records `grant`, and returns whether grants may be counted.
    pub(super) fn record_pre_vote_grant(&mut self, context: &Context, grant: &Envelope) -> bool {
        let running_voters = match &grant.body {
            Body::PreVoteGrant { running_voters, .. } => running_voters.clone(),
            _ => Vec::new(),
        };
        self.rollback_guard.granting_voters.insert(grant.from, running_voters);
        self.list_awaited_voters(context).is_empty()
    }

    /// Returns whether this leader may resign to a follower that lacks some of its entries. That follower skips the
    /// pre-vote. Once an entry of this term is committed, a majority has every earlier write.
    pub(super) fn may_abandon_entries(&self, context: &Context) -> bool {
        self.raft.commit_to_current_term()
            || self.has_only_refused_entries()
            || self.has_quorum_without_restarts(context, |voter| context.peers.get_live_member(voter).is_some())
    }

    /// Returns whether no uncommitted entry can be an acknowledged write, even if a follower was rolled back.
    fn has_only_refused_entries(&self) -> bool {
        self.rollback_guard.refused_term.is_some_and(|term| {
            let mut entries = self.raft.store().iter_cached(self.raft.raft_log.committed + 1);
            entries.all(|(_, entry)| entry.term == term || entry.data.is_empty())
        })
    }

    /// Stores that a majority refuses this leader's entries, so that it may abandon them after a restart too.
    pub(super) fn record_refusal(&mut self, context: &mut Context) {
        let term = Some(self.raft.term);
        if self.rollback_guard.refused_term != term
            && self.raft.commit_to_current_term()
            && context.peers.get_identity().get_cluster_version() >= FormatVersion::V4
        {
            self.rollback_guard.refused_term = term;
            self.write_changes(context);
            self.write_hard_state(context);
            context.writer.write(&WalRecord::RefusedTerm(self.id, term));
        }
    }

    /// Starts to revoke [`Self::record_refusal`], and returns whether that is durable, so that entries may be committed.
    pub(super) fn revoke_refusal(&mut self, context: &mut Context) -> bool {
        if self.rollback_guard.refused_term.take().is_some() {
            self.rollback_guard.revocation_batch = context.writer.write(&WalRecord::RefusedTerm(self.id, None));
        }
        context.writer.is_durable(self.rollback_guard.revocation_batch)
    }

    pub fn restore_refused_term(&mut self, term: Option<u64>) {
        self.rollback_guard.refused_term = term;
    }

    /// Returns the nodes whose logs the group waits for, instead of continuing with a majority of the others.
    pub fn list_awaited_nodes(&self, context: &Context) -> Vec<NodeId> {
        if self.is_leader() && self.handle.is_commit_stalled() && !self.may_abandon_entries(context) {
            return vec![context.shared.node];
        }
        self.list_awaited_voters(context).iter().map(|voter| voter.node).collect()
    }
}
