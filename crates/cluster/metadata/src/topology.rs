//! The failure domains over which a group's replicas are spread.

use std::collections::BTreeMap;

use raftsearch_model::NodeId;

use crate::state::PLACEMENT_GROUP_COUNT;
use crate::{ClusterState, Collection, NodeRecord};

/// Placement groups count as zones only if each has this many nodes. A lone node would have to hold every shard.
const MIN_PLACEMENT_GROUP_SIZE: usize = 2;
/// Of fewer nodes, any two hold a full copy of a collection with three replicas.
const MIN_NODES_FOR_GROUPED_SEARCHES: usize = 5;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Domain<'a> {
    Zone(&'a str),
    PlacementGroup(u8),
    Node(NodeId),
}

/// The nodes that may receive replicas, each with its failure domain: its zone, else its placement group, else itself.
pub struct Topology {
    /// Each node's domain, and its rank among the nodes of that domain.
    domains: BTreeMap<NodeId, (usize, usize)>,
    domain_sizes: Vec<usize>,
}

impl Topology {
    /// Describes the nodes of `state` that are neither draining nor excluded.
    pub fn new(state: &ClusterState, is_excluded: impl Fn(NodeId) -> bool) -> Self {
        let nodes: Vec<_> =
            state.nodes.iter().filter(|&(&node, record)| !record.is_draining && !is_excluded(node)).collect();
        let uses_groups = (0..PLACEMENT_GROUP_COUNT).all(|group| {
            let members = nodes.iter().filter(|(_, record)| record.zone.is_none() && record.placement_group == group);
            members.count() >= MIN_PLACEMENT_GROUP_SIZE
        });
        Self::assign_domains(nodes, uses_groups)
    }

    /// Describes the domains that searches of `collection` prefer. When one placement group becomes too small to count,
    /// the others keep their full copies, so a search that stays within its group still asks the fewest nodes.
    pub fn create_for_searches(state: &ClusterState, collection: &Collection) -> Self {
        let topology = Self::new(state, |_| false);
        let has_full_copy = |group| {
            let is_member = |node| state.nodes.get(node).is_some_and(|record| record.placement_group == group);
            collection.shards.iter().all(|shard| shard.target.voters.iter().any(is_member))
        };
        let node_count = topology.domains.len();
        let keeps_groups = topology.domain_sizes.len() == node_count
            && node_count >= MIN_NODES_FOR_GROUPED_SEARCHES
            && (0..PLACEMENT_GROUP_COUNT).any(has_full_copy);
        if keeps_groups { Self::assign_domains(state.nodes.iter().collect(), true) } else { topology }
    }

    fn assign_domains(nodes: Vec<(&NodeId, &NodeRecord)>, uses_groups: bool) -> Self {
        let mut indexes = BTreeMap::new();
        let mut topology = Self { domains: BTreeMap::new(), domain_sizes: Vec::new() };
        for (&node, record) in nodes {
            let domain = match &record.zone {
                Some(zone) => Domain::Zone(zone),
                None if uses_groups => Domain::PlacementGroup(record.placement_group),
                None => Domain::Node(node),
            };
            let next_index = indexes.len();
            let index = *indexes.entry(domain).or_insert(next_index);
            topology.domain_sizes.resize(indexes.len(), 0);
            topology.domains.insert(node, (index, topology.domain_sizes[index]));
            topology.domain_sizes[index] += 1;
        }
        topology
    }

    /// Returns a number that is equal for the nodes of one domain, or `None` if `node` may not receive replicas.
    pub fn get_domain(&self, node: NodeId) -> Option<usize> {
        self.domains.get(&node).map(|&(domain, _)| domain)
    }

    /// Returns how many nodes of its domain have a lower id.
    pub fn get_rank(&self, node: NodeId) -> usize {
        self.get_rotated_rank(node, 0)
    }

    /// Returns the node's rank in its domain after each domain has rotated `round` times by its own number. Nodes of
    /// equal rank in one round therefore differ in the next.
    pub(crate) fn get_rotated_rank(&self, node: NodeId, round: usize) -> usize {
        self.domains.get(&node).map_or(0, |&(domain, rank)| (rank + domain * round) % self.domain_sizes[domain])
    }

    pub(crate) fn iter_nodes(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.domains.keys().copied()
    }

    /// Returns the fewest replicas per domain with which `replica_count` replicas fit.
    pub(crate) fn compute_domain_limit(&self, replica_count: usize) -> usize {
        let fits = |limit: &usize| self.domain_sizes.iter().map(|size| size.min(limit)).sum::<usize>() >= replica_count;
        (1..replica_count).find(fits).unwrap_or(replica_count)
    }

    /// Returns whether `node` may hold a replica beside `others`, with at most `domain_limit` in its domain.
    pub(crate) fn is_allowed(&self, node: NodeId, others: &[NodeId], domain_limit: usize) -> bool {
        let domain = self.get_domain(node);
        domain.is_some()
            && !others.contains(&node)
            && others.iter().filter(|&&other| self.get_domain(other) == domain).count() < domain_limit
    }
}
