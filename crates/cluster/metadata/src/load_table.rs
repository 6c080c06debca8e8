//! The CPU time and the bytes that the targets give each node, and the moves that even them out.
//!
//! Every step lowers the sum of the nodes' squared weights, so under constant loads the steps never cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Add, Mul, Sub};

use raftsearch_model::NodeId;
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::HashMap;

use crate::rebalance::list_others;
use crate::{ClusterState, Liveness, LoadHistory, Topology, is_placed_by_load};

/// The deviation of a node at which balancing starts, and that below which it ends, as fractions of the mean.
pub(crate) const START_TOLERANCE: f64 = 0.15;
pub(crate) const END_TOLERANCE: f64 = 0.08;
/// Differences in CPU time are relative to the mean per node, but to at least this, so an idle cluster moves nothing.
const MIN_REFERENCE_CORES: f64 = 0.02;
/// This is added to the size of each replica, so that empty shards are spread too.
const REPLICA_OVERHEAD_BYTES: f64 = (16 << 20) as f64;
/// The importance of bytes, relative to CPU time.
const BYTES_IMPORTANCE: f64 = 2.0 / 3.0;
/// No step takes a node above this multiple of the mean bytes, unless it relieves a node that has more.
const MAX_BYTES_RATIO: f64 = 1.3;
/// Two nodes must differ by this much more than a step transfers, so that a small error cannot make its reverse a gain.
const MARGIN: f64 = 0.03;
/// A step lowers the deviation of its node by at least this fraction of a mean replica.
const MIN_PROGRESS: f64 = 0.2;
/// The most different nodes with which a node tries steps, in its own domain and in the others each.
const PARTNER_COUNT: usize = 8;
/// One plan examines at most this many nodes without finding a step.
const MAX_EXAMINED_NODES: usize = 48;

/// CPU time and bytes, in units of a mean node, times their importance.
#[derive(Clone, Copy, Default)]
struct Weight {
    cpu: f64,
    bytes: f64,
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { cpu: self.cpu + other.cpu, bytes: self.bytes + other.bytes }
    }
}

impl Sub for Weight {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { cpu: self.cpu - other.cpu, bytes: self.bytes - other.bytes }
    }
}

impl Mul<f64> for Weight {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { cpu: self.cpu * factor, bytes: self.bytes * factor }
    }
}

impl Weight {
    fn dot(self, other: Self) -> f64 {
        self.cpu * other.cpu + self.bytes * other.bytes
    }

    fn compute_mean(weights: impl Iterator<Item = Self>) -> Self {
        let (sum, count) = weights.fold((Self::default(), 0.0), |(sum, count), weight| (sum + weight, count + 1.0));
        sum * (1.0 / f64::max(count, 1.0))
    }

    /// A shortfall counts half, since it limits no throughput.
    fn compute_deviation(self, mean: Self) -> f64 {
        let Self { cpu, bytes } = self - mean;
        cpu.max(bytes).max(cpu.min(bytes) / -2.0)
    }
}

/// A replica that may move for load.
struct Replica<'a> {
    group: GroupId,
    voters: &'a [NodeId],
    domain_limit: usize,
    weight: Weight,
}

#[derive(Default)]
struct NodeLoad<'a> {
    weight: Weight,
    /// The nodes of one pool can exchange replicas.
    pool: Option<usize>,
    pool_mean: Weight,
    replicas: Vec<Replica<'a>>,
}

/// The move of one replica.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub group: GroupId,
    pub source: NodeId,
    pub destination: NodeId,
}

/// One transfer, or two in opposite directions.
type Step = [Option<Transfer>; 2];

/// It has the running nodes that may hold replicas, and is empty if no collection is placed by load.
#[derive(Default)]
pub(crate) struct LoadTable<'a> {
    nodes: BTreeMap<NodeId, NodeLoad<'a>>,
    /// The weight of one replica of each shard.
    weights: HashMap<GroupId, Weight>,
}

impl<'a> LoadTable<'a> {
    pub fn new(state: &'a ClusterState, liveness: &Liveness, topology: &Topology, history: &LoadHistory) -> Self {
        let collections = || state.collections.values().filter(|collection| !collection.is_dropping);
        let placed_collections = || collections().filter(|collection| is_placed_by_load(collection));
        if placed_collections().next().is_none() {
            return Self::default();
        }
        // A replica cannot leave its domain if each domain must have exactly one.
        let has_fixed_domains =
            placed_collections().all(|it| it.settings.replicas as usize == topology.count_domains());
        let create_load =
            |node| NodeLoad { pool: topology.get_domain(node).filter(|_| has_fixed_domains), ..NodeLoad::default() };
        let running_nodes = topology.iter_nodes().filter(|node| !liveness.down_nodes.contains(node));
        let mut nodes = BTreeMap::from_iter(running_nodes.map(|node| (node, create_load(node))));
        let weights = compute_weights(state, history, topology.iter_nodes().len());
        for collection in collections() {
            let replica_count = collection.settings.replicas as usize;
            let domain_limit = topology.compute_domain_limit(replica_count);
            for (group, placement) in collection.iter_live_groups() {
                let (voters, weight) = (&placement.target.voters, weights[&group]);
                let is_movable = is_placed_by_load(collection)
                    && history.find_load(group).is_some()
                    && voters.len() == replica_count
                    && liveness.is_at_rest(placement);
                for &node in voters {
                    let Some(load) = nodes.get_mut(&node) else { continue };
                    load.weight = load.weight + weight;
                    if is_movable && !history.has_cooldown(group, node) {
                        load.replicas.push(Replica { group, voters, domain_limit, weight });
                    }
                }
            }
        }
        for pool in BTreeSet::from_iter(nodes.values().map(|load| load.pool)) {
            let mean = Weight::compute_mean(nodes.values().filter(|load| load.pool == pool).map(|load| load.weight));
            nodes.values_mut().filter(|load| load.pool == pool).for_each(|load| load.pool_mean = mean);
        }
        Self { nodes, weights }
    }

    /// Returns a number that orders nodes by how much a replica of `group` on them adds to the imbalance.
    pub fn compute_cost(&self, group: GroupId, node: NodeId) -> usize {
        let cost = self.nodes.get(&node).zip(self.weights.get(&group)).map(|(load, &weight)| load.weight.dot(weight));
        (cost.unwrap_or(0.0) * 1e12) as usize
    }

    /// Adds `change` replicas of `group` to the weight of `node`.
    pub fn add_replicas(&mut self, group: GroupId, node: NodeId, change: isize) {
        if let Some((load, &weight)) = self.nodes.get_mut(&node).zip(self.weights.get(&group)) {
            load.weight = load.weight + weight * change as f64;
        }
    }

    /// Returns the nodes beyond `tolerance` that a step would improve.
    pub fn list_unbalanced_nodes(
        &self,
        topology: &Topology,
        tolerance: f64,
        can_receive: impl Fn(NodeId) -> bool,
    ) -> BTreeSet<NodeId> {
        let nodes = self.list_deviating_nodes(tolerance).into_iter().take(MAX_EXAMINED_NODES);
        nodes.filter(|&node| self.find_step(node, topology, tolerance, &can_receive).is_some()).collect()
    }

    /// Returns the transfers of the next steps, at most one for each shard, and applies them to the weights. A node for which
    /// `is_busy` holds, or that has taken part in a step, waits for the next plan. The last step may exceed `max_count` by one.
    pub fn plan_transfers(
        &mut self,
        topology: &Topology,
        max_count: usize,
        can_receive: impl Fn(NodeId) -> bool,
        is_busy: impl Fn(NodeId) -> bool,
    ) -> Vec<Transfer> {
        let (mut transfers, mut failure_count) = (Vec::<Transfer>::new(), 0);
        for node in self.list_deviating_nodes(END_TOLERANCE) {
            if transfers.len() >= max_count || failure_count >= MAX_EXAMINED_NODES {
                break;
            }
            let is_free = |node| !is_busy(node) && transfers.iter().all(|other| other.destination != node);
            let step = self.find_step(node, topology, END_TOLERANCE, &can_receive);
            let step = step.filter(|step| step.iter().flatten().all(|transfer| is_free(transfer.destination)));
            failure_count += usize::from(step.is_none());
            for transfer @ Transfer { group, source, destination } in step.into_iter().flatten().flatten() {
                self.add_replicas(group, source, -1);
                self.add_replicas(group, destination, 1);
                self.nodes.values_mut().for_each(|load| load.replicas.retain(|replica| replica.group != group));
                transfers.push(transfer);
            }
        }
        transfers
    }

    /// Returns the nodes beyond `tolerance`, the worst first.
    fn list_deviating_nodes(&self, tolerance: f64) -> Vec<NodeId> {
        let deviations = self.nodes.iter().map(|(&node, load)| (load.weight.compute_deviation(load.pool_mean), node));
        sort_descending(deviations.filter(|&(deviation, _)| deviation > tolerance))
    }

    /// Returns the nodes of the pool of `node` that differ most from it, and by more than `tolerance`.
    fn list_partners(&self, node: NodeId, topology: &Topology, tolerance: f64) -> Vec<NodeId> {
        let own = &self.nodes[&node];
        let gaps = self.nodes.iter().filter(|(_, other)| other.pool == own.pool).map(|(&partner, other)| {
            let gap = own.weight - other.weight;
            (gap.dot(gap), partner)
        });
        let partners = sort_descending(gaps.filter(|&(squared_gap, _)| squared_gap > tolerance * tolerance));
        let (inside, outside): (Vec<_>, Vec<_>) =
            partners.into_iter().partition(|&partner| topology.get_domain(partner) == topology.get_domain(node));
        inside.into_iter().take(PARTNER_COUNT).chain(outside.into_iter().take(PARTNER_COUNT)).collect()
    }

    /// Returns the step with the highest gain per transfer among those that bring `node` nearer to the mean.
    fn find_step(
        &self,
        node: NodeId,
        topology: &Topology,
        tolerance: f64,
        can_receive: &impl Fn(NodeId) -> bool,
    ) -> Option<Step> {
        let own = &self.nodes[&node];
        let deviation = Some(own.weight.compute_deviation(own.pool_mean)).filter(|&deviation| deviation > tolerance)?;
        // The first choice is to transfer nothing in this direction.
        let list_choices = |source: NodeId, destination: NodeId| {
            let replicas = self.nodes[&source].replicas.iter().filter(|replica| {
                can_receive(destination)
                    && topology.may_join(
                        replica.voters,
                        &list_others(replica.voters, source),
                        destination,
                        replica.domain_limit,
                    )
            });
            let choices =
                replicas.map(|replica| (Some(Transfer { group: replica.group, source, destination }), replica.weight));
            Vec::from_iter([(None, Weight::default())].into_iter().chain(choices))
        };
        let (mut best_gain, mut best_step) = (0.0, None);
        for partner in self.list_partners(node, topology, tolerance) {
            let other = &self.nodes[&partner];
            let max_deviation = deviation - MIN_PROGRESS / own.replicas.len().max(other.replicas.len()).max(1) as f64;
            let max_bytes = (own.pool_mean.bytes * MAX_BYTES_RATIO).max(own.weight.bytes).max(other.weight.bytes);
            let incoming_choices = list_choices(partner, node);
            for (outgoing, outgoing_weight) in list_choices(node, partner) {
                for &(incoming, incoming_weight) in &incoming_choices {
                    let moved = outgoing_weight - incoming_weight;
                    let gain = moved.dot(own.weight - other.weight - moved);
                    let gain_per_transfer = if outgoing.is_some() && incoming.is_some() { gain / 2.0 } else { gain };
                    if gain_per_transfer > best_gain
                        && gain >= MARGIN * moved.dot(moved).sqrt()
                        && (own.weight - moved).compute_deviation(own.pool_mean) <= max_deviation
                        && (own.weight - moved).bytes.max((other.weight + moved).bytes) <= max_bytes
                    {
                        (best_gain, best_step) = (gain_per_transfer, Some([outgoing, incoming]));
                    }
                }
            }
        }
        best_step
    }
}

/// Returns the weight of one replica of each shard. A hashed or unmeasured shard gets the mean of its collection.
fn compute_weights(state: &ClusterState, history: &LoadHistory, node_count: usize) -> HashMap<GroupId, Weight> {
    let (mut weights, mut total) = (HashMap::default(), Weight::default());
    for collection in state.collections.values().filter(|collection| !collection.is_dropping) {
        let replica_count = f64::from(collection.settings.replicas);
        let find_weight = |group| {
            history
                .find_load(group)
                .map(|load| Weight { cpu: load.cores / replica_count, bytes: load.byte_count as f64 })
        };
        let mean = Weight::compute_mean(collection.iter_live_groups().filter_map(|(group, _)| find_weight(group)));
        for (group, _) in collection.iter_live_groups() {
            let weight = find_weight(group).filter(|_| is_placed_by_load(collection)).unwrap_or(mean);
            let weight = weight + Weight { cpu: 0.0, bytes: REPLICA_OVERHEAD_BYTES };
            total = total + weight * replica_count;
            weights.insert(group, weight);
        }
    }
    let mean = total * (1.0 / node_count.max(1) as f64);
    for Weight { cpu, bytes } in weights.values_mut() {
        *cpu /= mean.cpu.max(MIN_REFERENCE_CORES);
        *bytes *= BYTES_IMPORTANCE / mean.bytes;
    }
    weights
}

fn sort_descending(values: impl Iterator<Item = (f64, NodeId)>) -> Vec<NodeId> {
    let mut values = Vec::from_iter(values);
    values.sort_by(|left, right| right.0.total_cmp(&left.0));
    values.into_iter().map(|(_, node)| node).collect()
}
