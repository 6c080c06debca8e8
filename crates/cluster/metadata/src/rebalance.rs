//! Plans the moves that drain and replace nodes, keep zones apart and even out the load.

use std::collections::{BTreeMap, BTreeSet};

use raftsearch_model::{FormatVersion, NodeId, Routing};
use raftsearch_multiraft::GroupId;

use crate::load_table::{END_TOLERANCE, LoadTable, START_TOLERANCE, Transfer};
use crate::placement::{Loads, get_leaders, get_voters};
use crate::{ClusterState, Collection, LoadHistory, Move, ShardPlacement, Topology, is_placed_by_load};

/// A node that is receiving this many replicas gets no further one for load, which is less urgent than a repair.
const MAX_INCOMING_FOR_LOAD: usize = 2;

/// What the planner's failure detector reports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Liveness {
    /// The nodes that do not respond. They keep their replicas, and receive none.
    pub down_nodes: BTreeSet<NodeId>,
    /// The down nodes whose replicas are to be replaced.
    pub dead_nodes: BTreeSet<NodeId>,
    /// The nodes that respond, but are stopping or have a slow or full disk.
    pub degraded_nodes: BTreeSet<NodeId>,
    /// The shards, each with a node that has lately had no disk space for its snapshot, or a learner on a full or hung disk.
    pub blocked_replicas: BTreeSet<(GroupId, NodeId)>,
    /// The down nodes that have no vote in the metadata group's configuration.
    pub down_learners: BTreeSet<NodeId>,
}

impl Liveness {
    fn count_down_nodes(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|node| self.down_nodes.contains(node)).count()
    }

    /// Returns whether the shard surely has a running majority.
    fn has_majority(&self, placement: &ShardPlacement) -> bool {
        let voters = placement.list_voter_nodes();
        self.count_down_nodes(&voters) * 2 < voters.len().min(placement.count_voters())
    }

    /// Returns whether the running `node` may get a replica that another node could take or keep.
    fn can_receive(&self, node: NodeId) -> bool {
        !self.degraded_nodes.contains(&node)
    }

    /// Like [`Self::can_receive`], for a replica of `group`.
    fn can_receive_shard(&self, group: GroupId, node: NodeId) -> bool {
        self.can_receive(node) && !self.blocked_replicas.contains(&(group, node))
    }

    /// Returns whether the shard has all its replicas and no move, so that it can afford an optional one.
    pub(crate) fn is_at_rest(&self, placement: &ShardPlacement) -> bool {
        !placement.is_moving() && self.count_down_nodes(&placement.target.voters) == 0
    }
}

/// The shard that is being planned.
#[derive(Clone, Copy)]
struct Shard<'a> {
    group: GroupId,
    placement: &'a ShardPlacement,
    /// The most replicas that one domain may have.
    domain_limit: usize,
    is_placed_by_load: bool,
    /// False for a parent below version 5. It is empty, so it is only repaired and adds no load.
    is_live: bool,
}

struct Planner<'a> {
    state: &'a ClusterState,
    liveness: &'a Liveness,
    topology: Topology,
    /// The replica counts of the hashed collections.
    replica_loads: Loads,
    load_table: LoadTable<'a>,
    leader_loads: Loads,
    /// The replicas that each node is receiving.
    incoming_counts: BTreeMap<NodeId, usize>,
    max_incoming_count: usize,
    /// How many more replicas this plan may move.
    remaining_count: usize,
    moves: Vec<Move>,
}

/// Returns the next moves. Each adds, removes or replaces at most one replica of its shard, and no node receives more than
/// `max_incoming_count` replicas at once. At most `max_count` change one, or one more to complete an exchange. Repeated
/// calls converge to an empty plan.
pub fn plan_moves(
    state: &ClusterState,
    liveness: &Liveness,
    history: &mut LoadHistory,
    max_incoming_count: usize,
    max_count: usize,
) -> Vec<Move> {
    let topology = Topology::new(state, |node| liveness.dead_nodes.contains(&node));
    let hashed_collections = state.collections.values().filter(|it| it.settings.routing == Routing::Hash);
    let mut planner = Planner {
        state,
        liveness,
        load_table: LoadTable::new(state, liveness, &topology, history),
        topology,
        replica_loads: Loads::count_totals(hashed_collections, get_voters),
        leader_loads: Loads::count_totals(state.collections.values(), get_leaders),
        incoming_counts: BTreeMap::new(),
        max_incoming_count,
        remaining_count: max_count,
        moves: Vec::new(),
    };
    let collections = || state.collections.values().filter(|collection| !collection.is_dropping);
    let shards = collections().flat_map(|collection| state.iter_placed_shards(collection));
    for (.., placement) in shards.filter(|(.., placement)| placement.is_moving()) {
        // Below version 5, a learner cannot be told from the replica that it replaces, so every node of the target counts.
        let voters = placement.list_voter_nodes();
        let is_new = |node: &&NodeId| !voters.contains(node);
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
        collections().for_each(|collection| planner.plan_collection(collection, Planner::choose_redirection));
    }
    if planner.moves.is_empty() {
        collections().for_each(|collection| planner.plan_collection(collection, Planner::choose_transfer));
    }
    if history.needs_review() {
        let mut groups = collections().filter(|it| is_placed_by_load(it)).flat_map(|it| it.iter_live_groups());
        let tolerance = if history.is_balancing() { END_TOLERANCE } else { START_TOLERANCE };
        let nodes =
            planner.load_table.list_unbalanced_nodes(&planner.topology, tolerance, |node| liveness.can_receive(node));
        history.record_review(nodes, groups.any(|(_, placement)| placement.is_moving()));
    }
    if planner.moves.is_empty() && history.is_balancing() {
        let transfers = planner.plan_load_transfers();
        transfers.iter().for_each(|transfer| history.start_cooldown(transfer.group, transfer.destination));
        let choose = |_: &Planner, shard: Shard| {
            transfers.iter().find(|it| it.group == shard.group).map(|it| (it.source, it.destination))
        };
        collections().for_each(|collection| planner.plan_collection(collection, choose));
    }
    planner.moves
}

impl Planner<'_> {
    fn plan_load_transfers(&mut self) -> Vec<Transfer> {
        let max_incoming_count = self.max_incoming_count.min(MAX_INCOMING_FOR_LOAD);
        let is_busy = |node| self.incoming_counts.get(&node).copied().unwrap_or(0) >= max_incoming_count;
        let can_receive = |node| self.liveness.can_receive(node);
        let transfers = self.load_table.plan_transfers(&self.topology, self.remaining_count, can_receive, is_busy);
        self.remaining_count = transfers.len();
        transfers
    }

    /// Returns a key that orders nodes by how unsuitable their load makes them for a replica of `shard`.
    fn get_load(&self, shard: Shard, node: NodeId) -> (usize, usize) {
        match shard.is_placed_by_load {
            true => (self.load_table.compute_cost(shard.group, node), 0),
            false => self.replica_loads.get_load(node),
        }
    }

    fn add_replicas(&mut self, shard: Shard, node: NodeId, change: isize) {
        if !shard.is_live {
            return;
        }
        self.load_table.add_replicas(shard.group, node, change);
        if !shard.is_placed_by_load {
            self.replica_loads.add(node, change);
        }
    }

    /// A shard without a majority keeps its target, unless it is moving. Below version 5, a learner counts as a voter, so
    /// the drain of a down node does not depend on that count.
    fn may_change_target(&self, placement: &ShardPlacement) -> bool {
        let (voters, liveness) = (&placement.target.voters, self.liveness);
        let may_be_drained_learner = |node| {
            liveness.down_nodes.contains(node) && self.state.nodes.get(node).is_some_and(|record| record.is_draining)
        };
        placement.is_moving()
            || liveness.has_majority(placement)
            || (self.state.version < FormatVersion::V5
                && liveness.count_down_nodes(voters) < voters.len()
                && voters.iter().any(may_be_drained_learner))
    }

    /// `choose` returns a shard's leaving and arriving node.
    fn plan_collection(&mut self, collection: &Collection, choose: impl Fn(&Self, Shard) -> Option<(NodeId, NodeId)>) {
        let targets = || collection.iter_live_groups().map(|(_, placement)| &placement.target);
        self.replica_loads.select_collection(targets().flat_map(get_voters).copied());
        self.leader_loads.select_collection(targets().flat_map(get_leaders).copied());
        let replica_count = collection.settings.replicas as usize;
        let domain_limit = self.topology.compute_domain_limit(replica_count);
        for (id, group, placement) in self.state.iter_placed_shards(collection) {
            // Its replicas are the source of its children's.
            if self.state.splits.contains_key(&group.0) {
                continue;
            }
            let is_live = collection.shard_map.has_shard(id);
            let is_placed_by_load = is_live && is_placed_by_load(collection);
            let shard = Shard { group, placement, domain_limit, is_placed_by_load, is_live };
            let mut voters = placement.target.voters.clone();
            if self.remaining_count > 0
                && self.may_change_target(placement)
                && let Some((source, destination)) = self
                    .choose_resize(shard, replica_count)
                    .or_else(|| choose(self, shard).map(|(source, destination)| (Some(source), Some(destination))))
            {
                self.remaining_count -= 1;
                if let Some(source) = source {
                    voters.retain(|&node| node != source);
                    self.add_replicas(shard, source, -1);
                }
                if let Some(destination) = destination {
                    voters.push(destination);
                    voters.sort_unstable();
                    self.add_replicas(shard, destination, 1);
                    *self.incoming_counts.entry(destination).or_default() += 1;
                }
            } else if placement.is_moving() {
                continue;
            }
            let current_leader = placement.target.preferred_leader;
            let preferred_leader = match is_live {
                true => self.choose_leader(current_leader, &voters),
                false => current_leader.filter(|node| voters.contains(node)).unwrap_or(voters[0]),
            };
            if voters != placement.target.voters || Some(preferred_leader) != placement.target.preferred_leader {
                self.moves.push(Move { group, base_version: placement.target.version, voters, preferred_leader });
            }
        }
    }

    /// Adds or removes one replica of a shard that does not have `replica_count`. A removal takes a down node's first
    /// and then a degraded node's, so that the remaining ones keep a majority. It does not wait for a learner.
    fn choose_resize(&self, shard: Shard, replica_count: usize) -> Option<(Option<NodeId>, Option<NodeId>)> {
        let Shard { group, placement, domain_limit, .. } = shard;
        let voters = &placement.target.voters;
        let is_learner = |node: &NodeId| placement.learner_nodes.contains(node);
        let may_interrupt_move = voters.len() > replica_count
            && (self.liveness.count_down_nodes(voters) > 0 || voters.iter().any(is_learner));
        if (placement.is_moving() && !may_interrupt_move) || voters.len() == replica_count {
            return None;
        }
        if voters.len() < replica_count {
            return Some((None, Some(self.choose_destination(shard, None)?)));
        }
        let source = voters.iter().copied().max_by_key(|&node| {
            let is_misplaced = !self.topology.is_allowed(node, &list_others(voters, node), domain_limit);
            let is_degraded = !self.liveness.can_receive_shard(group, node);
            let shares_domain = !self.topology.is_within_limit(node, &list_others(voters, node), 1);
            let is_down = self.liveness.down_nodes.contains(&node);
            let is_stuck_learner = is_degraded && is_learner(&node);
            let load = self.get_load(shard, node);
            (is_down, is_stuck_learner, is_degraded, is_misplaced, shares_domain, is_learner(&node), load)
        });
        Some((source, None))
    }

    /// Moves a replica that is on a draining or dead node, or in a crowded domain.
    fn choose_repair(&self, shard: Shard) -> Option<(NodeId, NodeId)> {
        let Shard { placement, domain_limit, .. } = shard;
        let voters = &placement.target.voters;
        let is_misplaced = |&node: &NodeId| {
            // A move in progress is redirected only if it may never finish, as to a node that is drained for lack of
            // space. A running node must be among the current ones, which keeps it in the cluster until the next report.
            let is_leaving = self.topology.get_domain(node).is_none() && placement.current_nodes.contains(&node);
            (!placement.is_moving() || self.liveness.dead_nodes.contains(&node) || is_leaving)
                && !self.topology.is_allowed(node, &list_others(voters, node), domain_limit)
        };
        let source = voters.iter().copied().filter(is_misplaced).max_by_key(|&node| self.get_load(shard, node))?;
        Some((source, self.choose_successor(shard, source)?))
    }

    /// Gives another destination to a move whose learner cannot be stored, if one may store it.
    fn choose_redirection(&self, shard: Shard) -> Option<(NodeId, NodeId)> {
        let Shard { group, placement, .. } = shard;
        let mut nodes = placement.target.voters.iter().copied().filter(|node| placement.current_nodes.contains(node));
        let source =
            nodes.find(|&node| placement.is_moving() && self.liveness.blocked_replicas.contains(&(group, node)))?;
        let destination = self.choose_successor(shard, source)?;
        let has_replica = placement.list_voter_nodes().contains(&destination);
        let is_blocked = self.liveness.blocked_replicas.contains(&(group, destination));
        (!is_blocked && (has_replica || self.liveness.can_receive(destination))).then_some((source, destination))
    }

    /// Returns the node that takes the place of `source`.
    fn choose_successor(&self, shard: Shard, source: NodeId) -> Option<NodeId> {
        let Shard { group, placement, domain_limit, .. } = shard;
        let voters = &placement.target.voters;
        // The node that the move was to replace needs no transfer, so it waits for no other move.
        let previous_node = placement.list_voter_nodes().into_iter().find(|node| {
            !voters.contains(node)
                && !self.liveness.down_nodes.contains(node)
                && !self.liveness.blocked_replicas.contains(&(group, *node))
                && self.topology.is_allowed(*node, &list_others(voters, source), domain_limit)
        });
        previous_node.or_else(|| self.choose_destination(shard, Some(source)))
    }

    /// Moves a replica of a hashed shard to a node that has fewer, unless the shard is already short of one.
    fn choose_transfer(&self, shard: Shard) -> Option<(NodeId, NodeId)> {
        let voters = &shard.placement.target.voters;
        if shard.is_placed_by_load || !shard.is_live || !self.liveness.is_at_rest(shard.placement) {
            return None;
        }
        let transfers =
            voters.iter().filter_map(|&source| Some((source, self.choose_destination(shard, Some(source))?)));
        transfers
            .filter(|&(_, destination)| self.liveness.can_receive_shard(shard.group, destination))
            .filter(|&(source, destination)| self.replica_loads.is_improvement(source, destination))
            .max_by_key(|&(source, _)| self.replica_loads.get_load(source))
    }

    /// Returns the least loaded node that can join `shard`, in place of `source` if there is one, or `None` while that node is busy receiving.
    /// It is a degraded node, or one without space for the shard, only if no other can join.
    fn choose_destination(&self, shard: Shard, source: Option<NodeId>) -> Option<NodeId> {
        let (voters, domain_limit) = (&shard.placement.target.voters, shard.domain_limit);
        let others = source.map_or_else(|| voters.to_vec(), |source| list_others(voters, source));
        let is_candidate = |&node: &NodeId| {
            !self.liveness.down_nodes.contains(&node) && self.topology.may_join(voters, &others, node, domain_limit)
        };
        let can_receive = |node| self.liveness.can_receive_shard(shard.group, node);
        let has_healthy_node = self.topology.iter_nodes().any(|node| is_candidate(&node) && can_receive(node));
        let is_fit = |&node: &NodeId| !has_healthy_node || can_receive(node);
        let candidates = || self.topology.iter_nodes().filter(is_candidate).filter(is_fit);
        // A leaving replica stays in its zone until the shard's next move, and fails together with that zone.
        let mut separate_nodes =
            candidates().filter(|&node| !self.topology.is_domain_occupied(node, &others, domain_limit));
        let find_least_loaded = |nodes: &mut dyn Iterator<Item = NodeId>| match shard.is_placed_by_load {
            true => nodes.min_by_key(|&node| self.get_load(shard, node)),
            false => self.replica_loads.find_least_loaded(&self.topology, nodes),
        };
        let destination = find_least_loaded(&mut separate_nodes).or_else(|| find_least_loaded(&mut candidates()));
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

pub(crate) fn list_others(voters: &[NodeId], excluded: NodeId) -> Vec<NodeId> {
    voters.iter().copied().filter(|&node| node != excluded).collect()
}
