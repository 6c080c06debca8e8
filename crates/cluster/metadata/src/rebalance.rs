//! Plans the moves that drain and replace nodes, keep zones apart and even out the load.

use std::collections::{BTreeMap, BTreeSet};

use raftsearch_model::NodeId;

use crate::placement::{Loads, get_leaders, get_voters};
use crate::{ClusterState, Collection, Move, ShardPlacement, Topology};

/// What the planner's failure detector reports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Liveness {
    /// The nodes that do not respond. They keep their replicas, and receive none.
    pub down_nodes: BTreeSet<NodeId>,
    /// The down nodes whose replicas are to be replaced.
    pub dead_nodes: BTreeSet<NodeId>,
    /// The nodes that respond, but are stopping or have a slow or full disk.
    pub degraded_nodes: BTreeSet<NodeId>,
    /// The down nodes that have no vote in the metadata group's configuration.
    pub down_learners: BTreeSet<NodeId>,
}

impl Liveness {
    fn count_down_nodes(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|node| self.down_nodes.contains(node)).count()
    }

    /// Returns whether the shard surely has a running majority. Of its current nodes, any surplus may be learners.
    fn has_majority(&self, placement: &ShardPlacement) -> bool {
        let voter_count = placement.current_nodes.len().min(placement.target.voters.len());
        self.count_down_nodes(&placement.current_nodes) * 2 < voter_count
    }
}

struct Planner<'a> {
    liveness: &'a Liveness,
    topology: Topology,
    replica_loads: Loads,
    leader_loads: Loads,
    /// The replicas that each node is receiving.
    incoming_counts: BTreeMap<NodeId, usize>,
    max_incoming_count: usize,
    /// How many more replicas this plan may move.
    remaining_count: usize,
    moves: Vec<Move>,
}

/// Returns the next moves. Each adds, removes or replaces at most one replica of its shard, and no node receives more than
/// `max_incoming_count` replicas at once. At most `max_count` change one. Repeated calls converge to an empty plan.
pub fn plan_moves(state: &ClusterState, liveness: &Liveness, max_incoming_count: usize, max_count: usize) -> Vec<Move> {
    let mut planner = Planner {
        liveness,
        topology: Topology::new(state, |node| liveness.dead_nodes.contains(&node)),
        replica_loads: Loads::count_totals(state, get_voters),
        leader_loads: Loads::count_totals(state, get_leaders),
        incoming_counts: BTreeMap::new(),
        max_incoming_count,
        remaining_count: max_count,
        moves: Vec::new(),
    };
    let collections = || state.collections.values().filter(|collection| !collection.is_dropping);
    for placement in collections().flat_map(|collection| &collection.shards).filter(|placement| placement.is_moving()) {
        // A learner cannot be told from the replica that it replaces, so every node of the target counts.
        let is_new = |node: &&NodeId| !placement.current_nodes.contains(node);
        let has_learner = !placement.target.voters.iter().any(|node| is_new(&node));
        // A move that may be waiting for a down node must not block the moves of other shards.
        if !liveness.has_majority(placement) || (has_learner && liveness.count_down_nodes(&placement.target.voters) > 0)
        {
            continue;
        }
        for node in placement.target.voters.iter().filter(|node| has_learner || is_new(node)) {
            *planner.incoming_counts.entry(*node).or_default() += 1;
        }
    }
    collections().for_each(|collection| planner.plan_collection(collection, Planner::choose_repair));
    if planner.moves.is_empty() {
        collections().for_each(|collection| planner.plan_collection(collection, Planner::choose_transfer));
    }
    planner.moves
}

impl Planner<'_> {
    /// `choose` returns a shard's leaving and arriving node, given the collection's domain limit.
    fn plan_collection(
        &mut self,
        collection: &Collection,
        choose: fn(&Self, &ShardPlacement, usize) -> Option<(NodeId, NodeId)>,
    ) {
        let targets = || collection.shards.iter().map(|placement| &placement.target);
        self.replica_loads.select_collection(targets().flat_map(get_voters).copied());
        self.leader_loads.select_collection(targets().flat_map(get_leaders).copied());
        let replica_count = collection.settings.replicas as usize;
        let domain_limit = self.topology.compute_domain_limit(replica_count);
        for (group, placement) in collection.iter_groups() {
            let mut voters = placement.target.voters.clone();
            if self.remaining_count > 0
                && (placement.is_moving() || self.liveness.has_majority(placement))
                && let Some((source, destination)) =
                    self.choose_resize(placement, replica_count, domain_limit).or_else(|| {
                        choose(self, placement, domain_limit)
                            .map(|(source, destination)| (Some(source), Some(destination)))
                    })
            {
                self.remaining_count -= 1;
                if let Some(source) = source {
                    voters.retain(|&node| node != source);
                    self.replica_loads.add(source, -1);
                }
                if let Some(destination) = destination {
                    voters.push(destination);
                    voters.sort_unstable();
                    self.replica_loads.add(destination, 1);
                    *self.incoming_counts.entry(destination).or_default() += 1;
                }
            } else if placement.is_moving() {
                continue;
            }
            let preferred_leader = self.choose_leader(placement.target.preferred_leader, &voters);
            if voters != placement.target.voters || Some(preferred_leader) != placement.target.preferred_leader {
                self.moves.push(Move { group, base_version: placement.target.version, voters, preferred_leader });
            }
        }
    }

    /// Adds or removes one replica of a shard that does not have `replica_count`. A removal takes a down node's first
    /// and then a degraded node's, so that the remaining ones keep a majority.
    fn choose_resize(
        &self,
        placement: &ShardPlacement,
        replica_count: usize,
        domain_limit: usize,
    ) -> Option<(Option<NodeId>, Option<NodeId>)> {
        let voters = &placement.target.voters;
        let removes_down_node = voters.len() > replica_count && self.liveness.count_down_nodes(voters) > 0;
        if (placement.is_moving() && !removes_down_node) || voters.len() == replica_count {
            return None;
        }
        if voters.len() < replica_count {
            return Some((None, Some(self.choose_destination(voters, None, domain_limit)?)));
        }
        let source = voters.iter().copied().max_by_key(|&node| {
            let is_misplaced = !self.topology.is_allowed(node, &list_others(voters, node), domain_limit);
            let is_degraded = self.liveness.degraded_nodes.contains(&node);
            let shares_domain = !self.topology.is_within_limit(node, &list_others(voters, node), 1);
            let is_down = self.liveness.down_nodes.contains(&node);
            (is_down, is_degraded, is_misplaced, shares_domain, self.replica_loads.get_load(node))
        });
        Some((source, None))
    }

    /// Moves a replica that is on a draining or dead node, or in a crowded domain.
    fn choose_repair(&self, placement: &ShardPlacement, domain_limit: usize) -> Option<(NodeId, NodeId)> {
        let voters = &placement.target.voters;
        let is_misplaced = |&node: &NodeId| {
            // A move in progress is redirected only if it may never finish, as to a node that is drained for lack of
            // space. A running node must be among the current ones, which keeps it in the cluster until the next report.
            let is_leaving = self.topology.get_domain(node).is_none() && placement.current_nodes.contains(&node);
            (!placement.is_moving() || self.liveness.dead_nodes.contains(&node) || is_leaving)
                && !self.topology.is_allowed(node, &list_others(voters, node), domain_limit)
        };
        let source =
            voters.iter().copied().filter(is_misplaced).max_by_key(|&node| self.replica_loads.get_load(node))?;
        // The node that the move was to replace needs no transfer, so it waits for no other move.
        let previous_node = placement.current_nodes.iter().copied().find(|node| {
            !voters.contains(node)
                && !self.liveness.down_nodes.contains(node)
                && self.topology.is_allowed(*node, &list_others(voters, source), domain_limit)
        });
        Some((source, previous_node.or_else(|| self.choose_destination(voters, Some(source), domain_limit))?))
    }

    /// Moves a replica to a node that has fewer, unless the shard is already short of one.
    fn choose_transfer(&self, placement: &ShardPlacement, domain_limit: usize) -> Option<(NodeId, NodeId)> {
        let voters = &placement.target.voters;
        if placement.is_moving() || voters.iter().any(|node| self.liveness.down_nodes.contains(node)) {
            return None;
        }
        let transfers = voters
            .iter()
            .filter_map(|&source| Some((source, self.choose_destination(voters, Some(source), domain_limit)?)));
        transfers
            .filter(|&(source, destination)| self.replica_loads.is_improvement(source, destination))
            .max_by_key(|&(source, _)| self.replica_loads.get_load(source))
    }

    /// Returns the least loaded node that can join `voters`, in place of `source` if there is one, or `None` while that node is busy receiving.
    fn choose_destination(&self, voters: &[NodeId], source: Option<NodeId>, domain_limit: usize) -> Option<NodeId> {
        let others = source.map_or_else(|| voters.to_vec(), |source| list_others(voters, source));
        let spans_groups = self.topology.spans_search_groups(voters);
        let is_candidate = |&node: &NodeId| {
            Some(node) != source
                && !self.liveness.down_nodes.contains(&node)
                && self.topology.is_allowed(node, &others, domain_limit)
                && (!spans_groups || self.topology.spans_search_groups(&[&others[..], &[node]].concat()))
        };
        let candidates = || self.topology.iter_nodes().filter(is_candidate);
        // A leaving replica stays in its zone until the shard's next move, and fails together with that zone.
        let separate_nodes =
            candidates().filter(|&node| !self.topology.is_domain_occupied(node, &others, domain_limit));
        let destination = self.replica_loads.find_least_loaded(&self.topology, separate_nodes);
        let destination = destination.or_else(|| self.replica_loads.find_least_loaded(&self.topology, candidates()));
        destination.filter(|node| self.incoming_counts.get(node).copied().unwrap_or(0) < self.max_incoming_count)
    }

    /// Keeps `current` unless it leaves the shard or another voter leads clearly fewer shards.
    fn choose_leader(&mut self, current: Option<NodeId>, voters: &[NodeId]) -> NodeId {
        let is_usable = |node: &NodeId| self.topology.get_domain(*node).is_some();
        let best = self
            .leader_loads
            .find_least_loaded(&self.topology, voters.iter().copied().filter(is_usable))
            .unwrap_or(voters[0]);
        if let Some(current) = current {
            if voters.contains(&current) && is_usable(&current) && !self.leader_loads.is_improvement(current, best) {
                return current;
            }
            self.leader_loads.add(current, -1);
        }
        self.leader_loads.add(best, 1);
        best
    }
}

fn list_others(voters: &[NodeId], excluded: NodeId) -> Vec<NodeId> {
    voters.iter().copied().filter(|&node| node != excluded).collect()
}
