//! Chooses the voters of the metadata group.

use raftsearch_model::NodeId;

use crate::{ClusterState, Liveness, Topology};

const SMALL_VOTER_COUNT: usize = 3;
const LARGE_VOTER_COUNT: usize = 5;

/// Returns, in ascending order, five voters if there are that many nodes and else up to three, spread over the failure
/// domains. Current voters stay where they can. Dead voters count only if fewer than three others remain. Down learners
/// never do, because a target that names a down node as a new voter is never reached.
/// It takes three if only they keep a majority without any one domain.
pub fn plan_metadata_voters(state: &ClusterState, liveness: &Liveness) -> Vec<NodeId> {
    let is_down_learner = |node| liveness.down_learners.contains(&node);
    let mut topology = Topology::new(state, |node| is_down_learner(node) || liveness.dead_nodes.contains(&node));
    if topology.iter_nodes().len() < SMALL_VOTER_COUNT {
        topology = Topology::new(state, is_down_learner);
    }
    let node_count = topology.iter_nodes().len();
    let survives_domain = |count| topology.compute_domain_limit(count) * 2 < count;
    let is_large =
        node_count >= LARGE_VOTER_COUNT && (survives_domain(LARGE_VOTER_COUNT) || !survives_domain(SMALL_VOTER_COUNT));
    let voter_count = if is_large { LARGE_VOTER_COUNT } else { node_count.min(SMALL_VOTER_COUNT) };
    let domain_limit = topology.compute_domain_limit(voter_count);
    let mut candidates: Vec<_> = topology.iter_nodes().collect();
    candidates.sort_by_key(|node| {
        let is_voter = state.metadata_target.voters.contains(node);
        let is_unfit = if is_voter { &liveness.dead_nodes } else { &liveness.down_nodes }.contains(node);
        (is_unfit, !is_voter)
    });
    let mut voters = Vec::new();
    for node in candidates {
        if voters.len() < voter_count && topology.is_within_limit(node, &voters, domain_limit) {
            voters.push(node);
        }
    }
    voters.sort_unstable();
    voters
}
