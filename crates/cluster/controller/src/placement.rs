//! The metadata leader's tasks: rebalancing, replacing and removing nodes, and finishing drops.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_context::{MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_metadata::{ClusterState, Command, Liveness, LoadHistory, plan_metadata_voters, plan_moves};
use raftsearch_model::NodeId;
use raftsearch_multiraft::{Configuration, GroupId};
use raftsearch_runtime::Instant;

use super::blocked_moves::BlockedMoves;
use super::move_pace::MovePace;
use super::removal_probes::RemovalProbes;

const CONTROL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn control_cluster(
    member: &MemberContext,
    history: &Mutex<LoadHistory>,
    blocked_moves: &BlockedMoves,
) -> Infallible {
    let mut down_since = BTreeMap::<NodeId, Instant>::new();
    // The inputs of the last plan that was empty. Planning is skipped until one of them changes.
    let mut idle_inputs = None;
    let mut pace = MovePace::new();
    let mut removal_probes = RemovalProbes::default();
    loop {
        member.runtime.sleep(CONTROL_INTERVAL).await;
        let Some(handle) = member.multiraft.get_replica(GroupId::METADATA).filter(|handle| handle.is_leader()) else {
            down_since.clear();
            continue;
        };
        let state = member.catalog.get_committed_state();
        let configuration = handle.get_configuration();
        let mut liveness = observe_liveness(member, &state, &configuration, &mut down_since);
        liveness.blocked_replicas = blocked_moves.list_replicas();
        let inputs = (state.index, configuration.index, history.lock().get_survey_count(), liveness.clone());
        if idle_inputs.as_ref() != Some(&inputs) {
            removal_probes.add_failed_nodes(member, &state, &mut liveness).await;
            let move_count = pace.count_moves(member.runtime.now(), member.multiraft.get_last_read_backlog());
            let commands = plan_commands(member, &state, &liveness, &mut history.lock(), move_count, &configuration);
            idle_inputs = (commands.is_empty() && move_count > 0).then_some(inputs);
            for command in commands {
                tracing::debug!(?command, "changing the cluster");
                // A failed proposal is planned again from the state that follows it.
                member.propose_command(command, member.runtime.now() + PROPOSAL_TIMEOUT).await.ok();
            }
        }
        for collection in state.collections.values().filter(|collection| collection.is_dropping) {
            member.finish_drop(collection.id, member.runtime.now() + PROPOSAL_TIMEOUT).await.ok();
        }
    }
}

fn observe_liveness(
    member: &MemberContext,
    state: &ClusterState,
    configuration: &Configuration,
    down_since: &mut BTreeMap<NodeId, Instant>,
) -> Liveness {
    let now = member.runtime.now();
    let mut liveness = Liveness { degraded_nodes: member.multiraft.list_degraded_nodes(), ..Liveness::default() };
    for (&node, record) in &state.nodes {
        if record.is_registered && member.multiraft.is_node_alive(node) {
            down_since.remove(&node);
            continue;
        }
        liveness.down_nodes.insert(node);
        if configuration.iter_voters().all(|voter| voter.node != node) {
            liveness.down_learners.insert(node);
        }
        if record.is_draining || now - *down_since.entry(node).or_insert(now) >= member.config.tuning.replacement_delay
        {
            liveness.dead_nodes.insert(node);
        }
    }
    liveness
}

fn plan_commands(
    member: &MemberContext,
    state: &ClusterState,
    liveness: &Liveness,
    history: &mut LoadHistory,
    move_count: usize,
    configuration: &Configuration,
) -> Vec<Command> {
    let mut commands = Vec::new();
    let moves = plan_moves(state, liveness, history, member.config.tuning.max_incoming_replicas, move_count);
    let replica_moves = moves
        .iter()
        .filter(|it| state.find_placement(it.group).is_some_and(|placement| placement.target.voters != it.voters));
    metrics::counter!("raftsearch_placement_moves_total").increment(replica_moves.count() as u64);
    if !moves.is_empty() {
        commands.push(Command::ApplyMoves(moves));
    }
    let voters = plan_metadata_voters(state, liveness);
    // Moves need the metadata group, so it shrinks only when a running node's drain has no more of them.
    let is_handing_over = |node: &NodeId| {
        state.nodes.get(node).is_some_and(|record| record.is_draining)
            && !liveness.down_nodes.contains(node)
            && state.iter_placements().any(|placement| placement.current_nodes.contains(node))
    };
    let current_voters = &state.metadata_target.voters;
    if voters != *current_voters
        && (voters.len() >= current_voters.len() || !current_voters.iter().any(is_handing_over))
    {
        commands.push(Command::SetMetadataVoters { base_version: state.metadata_target.version, voters });
    }
    // A running node stays until the earlier lists of members are cleared, because that may need its vote.
    let mut has_earlier_lists = !state.earlier_member_lists.is_empty();
    for (&node, record) in &state.nodes {
        if record.is_draining
            && (!has_earlier_lists || liveness.down_nodes.contains(&node))
            && !state.is_node_needed(node)
            && configuration.iter_voters().all(|voter| voter.node != node)
        {
            commands.push(Command::RemoveNode(node));
            has_earlier_lists = true;
        }
    }
    commands
}
