//! The initial placement of a collection, and the load figures that rebalancing shares with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftsearch_model::{CollectionSettings, Error, ErrorCode, NodeId, Result};
use raftsearch_multiraft::Target;

use crate::{ClusterState, Collection, ShardPlacement, Topology};

/// With equal zones, a node shares its shards with at most this many nodes of each other zone. Fewer make a double
/// failure less likely to cost a majority; more spread a dead node's load. See `journal/design/placement.md`.
const SCATTER_WIDTH: usize = 4;

/// How many replicas or leaderships each node has, of one collection and of all.
#[derive(Default)]
pub(crate) struct Loads {
    collection: BTreeMap<NodeId, usize>,
    total: BTreeMap<NodeId, usize>,
}

impl Loads {
    /// Counts the nodes that `get_nodes` returns for each shard of `collections`.
    pub fn count_totals<'a>(
        collections: impl Iterator<Item = &'a Arc<Collection>>,
        get_nodes: fn(&Target) -> &[NodeId],
    ) -> Self {
        let mut loads = Self::default();
        let groups = collections.flat_map(|collection| collection.iter_live_groups());
        for &node in groups.flat_map(|(_, placement)| get_nodes(&placement.target)) {
            *loads.total.entry(node).or_default() += 1;
        }
        loads
    }

    /// Makes `nodes` the counts of the current collection.
    pub fn select_collection(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.collection.clear();
        nodes.for_each(|node| *self.collection.entry(node).or_default() += 1);
    }

    /// Returns the node's count for the current collection, then for all.
    pub fn get_load(&self, node: NodeId) -> (usize, usize) {
        let get_count = |counts: &BTreeMap<NodeId, usize>| counts.get(&node).copied().unwrap_or_default();
        (get_count(&self.collection), get_count(&self.total))
    }

    pub fn add(&mut self, node: NodeId, change: isize) {
        for counts in [&mut self.collection, &mut self.total] {
            let count = counts.entry(node).or_default();
            *count = count.saturating_add_signed(change);
        }
    }

    /// Returns whether a transfer from `source` to `destination` evens out the collection, or evens out the totals and
    /// leaves the collection as even. Such transfers never cycle.
    pub fn is_improvement(&self, source: NodeId, destination: NodeId) -> bool {
        let (source, destination) = (self.get_load(source), self.get_load(destination));
        source > (destination.0 + 1, destination.1 + 1)
    }

    /// Returns the least loaded of `nodes`. Ties follow one of a few rotations, which bounds a node's peers.
    pub fn find_least_loaded(&self, topology: &Topology, nodes: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        nodes.min_by_key(|&node| {
            let load = self.get_load(node);
            (load, topology.get_rotated_rank(node, load.0 % SCATTER_WIDTH))
        })
    }
}

pub(crate) fn get_voters(target: &Target) -> &[NodeId] {
    &target.voters
}

pub(crate) fn get_leaders(target: &Target) -> &[NodeId] {
    target.preferred_leader.as_slice()
}

/// Places every shard of a new collection. The cluster must have at least `settings.replicas` active nodes. A replica goes
/// to one of the nodes with the highest `get_condition` that may hold it. Fails if a shard would need the vote of a disk
/// that a forced recovery has named as lost, because it could never elect a leader.
pub(crate) fn place_shards<Condition: Ord>(
    state: &ClusterState,
    settings: &CollectionSettings,
    get_condition: impl Fn(NodeId) -> Condition,
) -> Result<Vec<ShardPlacement>> {
    let replica_count = settings.replicas as usize;
    let topology = Topology::new(state, |_| false);
    let domain_limit = topology.compute_domain_limit(replica_count);
    let mut replica_loads = Loads::count_totals(state.collections.values(), get_voters);
    let mut leader_loads = Loads::count_totals(state.collections.values(), get_leaders);
    let mut nodes_by_condition = BTreeMap::<Condition, BTreeSet<NodeId>>::new();
    topology.iter_nodes().for_each(|node| _ = nodes_by_condition.entry(get_condition(node)).or_default().insert(node));
    let find_node = |loads: &Loads, is_candidate: &dyn Fn(&NodeId) -> bool| {
        let mut node_sets = nodes_by_condition.values().rev();
        node_sets.find_map(|nodes| loads.find_least_loaded(&topology, nodes.iter().copied().filter(is_candidate)))
    };
    let place_shard = |_| {
        let mut voters = Vec::with_capacity(replica_count);
        while voters.len() < replica_count {
            let node = find_node(&replica_loads, &|&node| topology.is_allowed(node, &voters, domain_limit))
                .expect("the domain limit admits `replicas` nodes");
            replica_loads.add(node, 1);
            voters.push(node);
        }
        // The healthiest nodes come first, and there is always a first voter.
        let healthy_voters = voters.iter().copied().filter(|&node| get_condition(node) >= get_condition(voters[0]));
        let leader = leader_loads.find_least_loaded(&topology, healthy_voters).unwrap_or(voters[0]);
        leader_loads.add(leader, 1);
        voters.sort_unstable();
        let lost_nodes = Vec::from_iter(voters.iter().filter(|node| state.lost_nodes.contains(node)));
        if 2 * lost_nodes.len() >= replica_count {
            let message = format!(
                "a new shard of {replica_count} replicas has no majority without the nodes {lost_nodes:?}, which a forced \
                 recovery has named as lost; start them on empty directories, or add new nodes and drain them"
            );
            return Err(Error::new(ErrorCode::NoQuorum, message));
        }
        Ok(ShardPlacement {
            initial_members: voters.iter().map(|node| (*node, state.nodes[node].disk)).collect(),
            current_nodes: voters.clone(),
            configuration_index: 0,
            learner_nodes: Vec::new(),
            target: Target { voters, preferred_leader: Some(leader), ..Target::default() },
        })
    };
    (0..settings.shards).map(place_shard).collect()
}
