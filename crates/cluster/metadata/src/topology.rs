//! The failure domains over which a group's replicas are spread.

use std::collections::BTreeMap;

use raftsearch_model::NodeId;

use crate::state::PLACEMENT_GROUP_COUNT;
use crate::{ClusterState, Collection, NodeRecord};

/// Placement groups count as zones only if each has this many nodes. A lone node would have to hold every shard.
const MIN_PLACEMENT_GROUP_SIZE: usize = 2;
/// With fewer groups of that size, there are usually at most four nodes, of which any two hold a full copy.
const MIN_SEARCH_GROUP_COUNT: usize = 2;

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
    /// While one placement group is too small to count, the members of the others.
    search_groups: Vec<Vec<NodeId>>,
    /// The domain of each draining or excluded node whose zone has other nodes.
    leaving_domains: BTreeMap<NodeId, usize>,
}

impl Topology {
    /// Describes the nodes of `state` that are neither draining nor excluded.
    pub fn new(state: &ClusterState, is_excluded: impl Fn(NodeId) -> bool) -> Self {
        let nodes: Vec<_> =
            state.nodes.iter().filter(|&(&node, record)| !record.is_draining && !is_excluded(node)).collect();
        let list_members = |group| {
            let members = nodes.iter().filter(|(_, record)| record.zone.is_none() && record.placement_group == group);
            Vec::from_iter(members.map(|&(&node, _)| node))
        };
        let mut groups = Vec::from_iter((0..PLACEMENT_GROUP_COUNT).map(list_members));
        groups.retain(|members| members.len() >= MIN_PLACEMENT_GROUP_SIZE);
        let uses_groups = groups.len() == usize::from(PLACEMENT_GROUP_COUNT);
        // A group with less than a third of all nodes would hold more than its share of the replicas.
        groups.retain(|members| members.len() * usize::from(PLACEMENT_GROUP_COUNT) >= nodes.len());
        let search_groups = if uses_groups || groups.len() < MIN_SEARCH_GROUP_COUNT { Vec::new() } else { groups };
        let topology = Self::assign_domains(nodes, uses_groups);
        let zones = state.nodes.iter().filter_map(|(&node, record)| Some((node, record.zone.as_ref()?)));
        let zone_domains =
            BTreeMap::from_iter(zones.clone().filter_map(|(node, zone)| Some((zone, topology.get_domain(node)?))));
        let leaving_zones = zones.filter(|&(node, _)| topology.get_domain(node).is_none());
        let leaving_domains = leaving_zones.filter_map(|(node, zone)| Some((node, *zone_domains.get(zone)?))).collect();
        Self { search_groups, leaving_domains, ..topology }
    }

    /// Describes the domains that searches of `collection` prefer. These stay the placement groups while those that are
    /// large enough hold full copies, because a search then asks the fewest nodes.
    pub fn create_for_searches(state: &ClusterState, collection: &Collection) -> Self {
        let topology = Self::new(state, |_| false);
        let keeps_groups = !topology.search_groups.is_empty()
            && collection.iter_live_groups().all(|(_, shard)| topology.spans_search_groups(&shard.target.voters));
        if keeps_groups { Self::assign_domains(state.nodes.iter().collect(), true) } else { topology }
    }

    /// Returns whether each of the search groups has one of `voters`, and they have a further replica to balance with.
    pub(crate) fn spans_search_groups(&self, voters: &[NodeId]) -> bool {
        voters.len() > self.search_groups.len()
            && self.search_groups.iter().all(|members| members.iter().any(|node| voters.contains(node)))
    }

    fn assign_domains(nodes: Vec<(&NodeId, &NodeRecord)>, uses_groups: bool) -> Self {
        let mut indexes = BTreeMap::new();
        let mut topology = Self {
            domains: BTreeMap::new(),
            domain_sizes: Vec::new(),
            search_groups: Vec::new(),
            leaving_domains: BTreeMap::new(),
        };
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

    pub(crate) fn count_domains(&self) -> usize {
        self.domain_sizes.len()
    }

    /// Returns whether `node` may join a shard that has `voters`, and keeps `others` of them.
    pub(crate) fn may_join(&self, voters: &[NodeId], others: &[NodeId], node: NodeId, domain_limit: usize) -> bool {
        !voters.contains(&node)
            && self.is_allowed(node, others, domain_limit)
            && (self.search_groups.is_empty()
                || !self.spans_search_groups(voters)
                || self.spans_search_groups(&[others, &[node]].concat()))
    }

    /// Returns the fewest replicas per domain with which `replica_count` replicas fit.
    pub(crate) fn compute_domain_limit(&self, replica_count: usize) -> usize {
        let fits = |limit: &usize| self.domain_sizes.iter().map(|size| size.min(limit)).sum::<usize>() >= replica_count;
        (1..replica_count).find(fits).unwrap_or(replica_count)
    }

    /// Returns whether `node` may hold a shard's replica beside `others`. No domain gets a second while another has none.
    pub(crate) fn is_allowed(&self, node: NodeId, others: &[NodeId], domain_limit: usize) -> bool {
        let has_replica = |domain| others.iter().any(|&other| self.get_domain(other) == Some(domain));
        self.is_within_limit(node, others, domain_limit)
            && (!self.get_domain(node).is_some_and(has_replica) || (0..self.domain_sizes.len()).all(has_replica))
    }

    /// Returns whether `node`'s domain is full until the leaving ones among `others` have moved.
    pub(crate) fn is_domain_occupied(&self, node: NodeId, others: &[NodeId], domain_limit: usize) -> bool {
        let find_domain = |node: &NodeId| self.get_domain(*node).or(self.leaving_domains.get(node).copied());
        others.iter().filter(|other| find_domain(other) == find_domain(&node)).count() >= domain_limit
    }

    /// Returns whether `node` may hold a replica beside `others`, with at most `domain_limit` in its domain.
    pub(crate) fn is_within_limit(&self, node: NodeId, others: &[NodeId], domain_limit: usize) -> bool {
        let domain = self.get_domain(node);
        domain.is_some()
            && !others.contains(&node)
            && others.iter().filter(|&&other| self.get_domain(other) == domain).count() < domain_limit
    }
}
