//! Proposes and applies configuration changes, and tells removed replicas so.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState, Entry, EntryType,
};
use raft::{INVALID_ID, RaftState};
use raftsearch_model::NodeId;
use raftsearch_transport::Lane;

use super::{Context, Group};
use crate::handle::ABSENT;
use crate::membership::{ClusterView, is_target_reached, plan_next_configuration};
use crate::record::{ReplicaRecord, encode_value};
use crate::wire::Body;
use crate::{Configuration, DiskId, GroupId, GroupMember, ReplicaId, Target};

pub(super) fn create_raft_state(record: &ReplicaRecord) -> RaftState {
    let list_ids = |members: &[GroupMember]| members.iter().map(|member| member.replica).collect();
    let (configuration, state) = (&record.checkpoint.configuration, record.hard_state);
    RaftState {
        hard_state: raft::eraftpb::HardState {
            term: state.term,
            vote: state.vote,
            commit: state.commit_index,
            ..Default::default()
        },
        conf_state: ConfState {
            voters: list_ids(&configuration.voters),
            voters_outgoing: list_ids(&configuration.outgoing_voters),
            learners: list_ids(&configuration.learners),
            ..ConfState::default()
        },
    }
}

/// Returns the changes that take `raft-rs` from `current` to `next`, which must be one step apart.
fn list_raft_changes(current: &Configuration, next: &Configuration) -> Vec<ConfChangeV2> {
    let list_missing = |members: &[GroupMember], others: &[GroupMember], change_type| -> Vec<ConfChangeSingle> {
        let missing = members.iter().filter(|member| !others.contains(member));
        missing.map(|member| ConfChangeSingle { change_type, node_id: member.replica, ..Default::default() }).collect()
    };
    let create_change = |transition, changes: Vec<ConfChangeSingle>| ConfChangeV2 {
        transition,
        changes: changes.into(),
        ..ConfChangeV2::default()
    };
    if next.is_joint() {
        let mut changes = list_missing(&next.voters, &current.voters, ConfChangeType::AddNode);
        changes.extend(list_missing(&current.voters, &next.voters, ConfChangeType::RemoveNode));
        return vec![create_change(ConfChangeTransition::Explicit, changes)];
    }
    let mut learner_changes = list_missing(&current.learners, &next.learners, ConfChangeType::RemoveNode);
    learner_changes.extend(list_missing(&next.learners, &current.learners, ConfChangeType::AddLearnerNode));
    // An empty change leaves the joint configuration.
    let leave_joint = current.is_joint().then(ConfChangeV2::default);
    let simple_changes =
        learner_changes.into_iter().map(|change| create_change(ConfChangeTransition::Auto, vec![change]));
    leave_joint.into_iter().chain(simple_changes).collect()
}

struct LeaderView<'a> {
    group: &'a Group,
    context: &'a Context,
}

impl ClusterView for LeaderView<'_> {
    fn get_disk(&self, node: NodeId) -> Option<DiskId> {
        self.context.find_disk(node)
    }

    fn is_caught_up(&self, member: &GroupMember) -> bool {
        let Group { id, handle, configuration, .. } = self.group;
        let is_node_reported = *id == GroupId::METADATA
            || handle.reported_configuration_index.load(Relaxed) >= configuration.index
            || configuration.voters.iter().any(|voter| voter.node == member.node);
        (is_node_reported && self.group.is_caught_up(self.context, member.replica))
            || self.group.list_lost_voters(self.context)[0] == Some(*member)
    }
}

impl Group {
    /// Returns whether the target has changed.
    pub fn set_target(&mut self, mut target: Target) -> bool {
        target.learners.retain(|node| !target.voters.contains(node));
        let is_newer = self.local_target.as_ref().is_none_or(|current| target.version >= current.version);
        let is_accepted = is_newer && !target.voters.is_empty() && self.local_target.as_ref() != Some(&target);
        if is_accepted {
            self.local_target = Some(target);
        }
        is_accepted
    }

    pub fn take_local_target(&mut self) -> Option<Target> {
        self.local_target.take()
    }

    /// Returns the newer of the local target and the one in the log.
    pub fn get_target(&self) -> &Target {
        let logged = &self.configuration.target;
        self.local_target.as_ref().filter(|local| local.version >= logged.version).unwrap_or(logged)
    }

    pub(super) fn is_removed(&self) -> bool {
        self.configuration.is_removed(self.raft.id)
    }

    /// Returns false if `next` has fewer voters, until a quorum of it has stored the entry with its target. In an idle group,
    /// a voter whose disk hangs passes for caught up, and the smaller group might have no majority without it.
    pub(super) fn may_reduce_voters(&self, next: &Configuration) -> bool {
        let has_stored_target = |voter: &GroupMember| {
            self.raft.prs().get(voter.replica).is_some_and(|progress| progress.matched >= self.configuration.index)
        };
        next.voters.len() >= self.configuration.voters.len()
            || (!self.must_log_target() && next.has_quorum(has_stored_target))
    }

    pub(super) fn propose_next_configuration(&mut self, context: &Context) {
        let view = LeaderView { group: self, context };
        let must_log_target = self.must_log_target();
        if (!must_log_target && is_target_reached(&self.configuration, self.get_target(), &view))
            || self.raft.has_pending_conf()
            || !self.raft.commit_to_current_term()
        {
            return;
        }
        // A new member replaces the removed replica that its disk may still have.
        let is_allowed = |next: &Configuration| {
            next.learners.iter().all(|learner| self.configuration.find_member(learner.replica).is_some())
                || context.shared.may_delete_removed_replicas(self.id)
        };
        let mut next = match plan_next_configuration(&self.configuration, self.get_target(), &view).filter(is_allowed) {
            Some(next) if next.voters.len() > 1 && self.may_reduce_voters(&next) => next,
            _ if must_log_target => {
                Configuration { target: self.get_target().clone(), ..(*self.configuration).clone() }
            }
            Some(next) if next.voters.len() == 1 && self.may_keep_only(context, next.voters[0].replica) => next,
            _ => return,
        };
        next.index = self.raft.raft_log.last_index() + 1;
        tracing::debug!(group = %self.id, "proposing {next:?}");
        self.raft.pending_conf_index = next.index;
        // The data is not a protobuf message. `raft-rs` parses it only in a proposal message, which this bypasses.
        let data = encode_value(&next).into();
        self.append_entries(&mut [Entry { entry_type: EntryType::EntryConfChangeV2, data, ..Entry::default() }]);
    }

    pub(super) fn apply_configuration(&mut self, context: &mut Context, data: &[u8]) -> anyhow::Result<()> {
        let next = Arc::new(Configuration::decode(data)?);
        if self.is_leader() && !next.is_voter(self.raft.id) {
            self.resign_to(context, &next.voters);
        }
        for change in list_raft_changes(&self.configuration, &next) {
            self.raft.apply_conf_change(&change)?;
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.update_followers(&next, self.raft.id, context.tick);
            leadership.configuration_barrier = None;
        }
        let previous = &self.configuration;
        let previous_voters = if previous.is_joint() { &previous.outgoing_voters } else { &previous.voters };
        if previous_voters.len() < next.voters.len()
            || previous.iter_voters().any(|voter| !next.is_voter(voter.replica) && !context.peers.is_reachable(voter))
        {
            self.handle.repair_configuration_index.store(next.index, Relaxed);
        }
        self.handle.configuration.store(next.clone());
        self.configuration = next;
        if self.is_removed() {
            self.set_ready_index(context, ABSENT);
        }
        context.changed_groups.push(self.id);
        Ok(())
    }

    /// Steps down, and lets the voter with the longest log campaign at once.
    pub(super) fn resign_to(&mut self, context: &mut Context, voters: &[GroupMember]) {
        self.send_heartbeats(context);
        let get_matched_index =
            |voter: &&GroupMember| self.raft.prs().get(voter.replica).map(|progress| progress.matched);
        if let Some(successor) = voters.iter().max_by_key(get_matched_index) {
            self.send_now(context, successor, Lane::Control, Body::TimeoutNow);
        }
        self.raft.become_follower(self.raft.term, INVALID_ID);
    }

    /// Asks the nodes that may lead the group. A leader sends nothing to a replica that it has removed.
    pub(super) fn inquire_about_removal(&mut self, context: &mut Context) {
        /// Every node is a learner of the metadata group, so learners are asked in turn.
        const MAX_LEARNERS_PER_INQUIRY: usize = 3;
        if context.tick < self.election.inquiry_tick + context.election_ticks {
            return;
        }
        self.election.inquiry_tick = context.tick;
        let batches = self.configuration.learners.chunks(MAX_LEARNERS_PER_INQUIRY);
        let batch_index = (context.tick / context.election_ticks) as usize % batches.len().max(1);
        let learners = batches.skip(batch_index).take(1).flatten();
        let mut nodes = Vec::from_iter(self.configuration.iter_voters().chain(learners).map(|member| member.node));
        nodes.extend(&self.get_target().voters);
        nodes.sort_unstable();
        nodes.dedup();
        let envelope = self.create_envelope(INVALID_ID, Body::RemovalInquiry);
        for node in nodes {
            if context.peers.get_live_peer(node).is_some() {
                context.peers.send_without_ending_idleness(node, Lane::Control, &envelope);
            }
        }
    }

    /// Finds out when a majority durably knows that the configuration is committed. Until then, a power loss can return
    /// the group to the previous one, whose voters must still exist.
    ///
    /// Every entry is stored with the commit index, so the commit of an entry that was appended after the configuration
    /// took effect proves it.
    pub(super) fn confirm_configuration(&mut self) {
        let is_durable = self.handle.is_configuration_durable(&self.configuration);
        let Some(leadership) = self.leadership.as_mut().filter(|_| !is_durable) else { return };
        match leadership.configuration_barrier {
            None => {
                leadership.configuration_barrier = Some(self.raft.raft_log.last_index() + 1);
                self.append_entries(&mut [Entry::default()]);
            }
            Some(barrier) if barrier <= self.raft.raft_log.committed => {
                self.handle.durable_configuration_index.store(self.configuration.index, Relaxed);
            }
            Some(_) => {}
        }
    }

    /// Confirms a removal once no election can need the removed replica's vote, and no forced recovery its data. A group
    /// without a leader may have lost its other copies.
    pub fn answer_removal_inquiry(&self, context: &mut Context, node: NodeId, replica: ReplicaId) {
        if self.configuration.is_removed(replica)
            && self.handle.is_configuration_durable(&self.configuration)
            && self.raft.leader_id != INVALID_ID
            && context.shared.may_delete_removed_replicas(self.id)
        {
            context.peers.send_to_node(node, Lane::Control, &self.create_envelope(replica, Body::Removed));
        }
    }
}
