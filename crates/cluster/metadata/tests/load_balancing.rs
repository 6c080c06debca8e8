//! Placement by load, driven through the surveys and commands of a cluster.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use raftsearch_metadata::*;
use raftsearch_model::{CollectionRequest, FormatVersion, NodeId, Routing};
use raftsearch_multiraft::GroupId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SHARD_BYTES: u64 = 1 << 30;

#[derive(Default)]
struct Cluster {
    state: ClusterState,
    history: LoadHistory,
    liveness: Liveness,
    /// The true loads. A survey multiplies each by a factor within `noise` of 1.
    loads: BTreeMap<GroupId, ShardLoad>,
    noise: f64,
    seed: u64,
}

impl Cluster {
    fn new(node_count: u64, zone_count: u64) -> Self {
        let mut state = ClusterState::create_initial((1..=node_count).map(|node| (node, String::new(), node)));
        state.version = FormatVersion::V4;
        let mut cluster = Self { state, ..Self::default() };
        (1..=node_count).for_each(|node| cluster.register_node(node, zone_count));
        cluster
    }

    fn apply_command(&mut self, command: Command) {
        self.state.index += 1;
        self.state.apply_command(self.state.index, command).unwrap();
    }

    fn register_node(&mut self, node: NodeId, zone_count: u64) {
        let zone = node.checked_rem(zone_count).map(|zone| format!("zone-{zone}"));
        self.apply_command(Command::RegisterNode { node, address: format!("host{node}:1"), zone, disk: node });
    }

    fn sample_fraction(&self, group: GroupId, round: u64) -> f64 {
        xxh3_64_with_seed(&(group.0 << 32 | round).to_le_bytes(), self.seed) as f64 / u64::MAX as f64
    }

    /// Gives equal shards the loads of 9,000 tenants whose sizes and searches follow Zipf's law, at 2 cores per node.
    fn create_collection(&mut self, name: &str, routing: Routing, shards: u32, replicas: u32) {
        let request = CollectionRequest {
            shards: Some(shards),
            replicas: Some(replicas),
            multi_tenant: true,
            routing,
            ..CollectionRequest::new(8)
        };
        let collection = plan_collection(&self.state, self.state.index, name, request, 1, |_| true).unwrap();
        self.apply_command(Command::CreateCollection { collection, base_index: self.state.index });
        let mut groups = Vec::from_iter(self.state.collections[name].iter_groups().map(|(group, _)| group));
        groups.sort_by(|&left, &right| self.sample_fraction(left, 0).total_cmp(&self.sample_fraction(right, 0)));
        let compute_weight = |index| 1.0 / (9.68 * f64::from(index) / f64::from(shards) - 1.0).exp().ceil();
        let scale = 2.0 * self.state.nodes.len() as f64 / (0..shards).map(compute_weight).sum::<f64>();
        for (index, group) in (0..).zip(groups) {
            self.loads.insert(group, ShardLoad { cores: compute_weight(index) * scale, byte_count: SHARD_BYTES });
        }
    }

    fn record_survey(&mut self) {
        let loads = Vec::from_iter(self.loads.iter().map(|(&group, &load)| {
            let error = 2.0 * self.sample_fraction(group, self.history.get_survey_count() + 1) - 1.0;
            (group, ShardLoad { cores: load.cores * (1.0 + self.noise * error), ..load })
        }));
        self.history.record_survey(&self.state, loads);
    }

    /// Completes and checks the moves that follow each of `survey_count` surveys. Returns how many replicas moved.
    fn run_surveys(&mut self, survey_count: usize) -> usize {
        let mut moved_count = 0;
        for _ in 0..survey_count {
            self.record_survey();
            while let Some(count) = self.complete_plan() {
                moved_count += count;
            }
        }
        moved_count
    }

    fn complete_plan(&mut self) -> Option<usize> {
        let moves = plan_moves(&self.state, &self.liveness, &mut self.history, 8, 6);
        let topology = Topology::new(&self.state, |_| false);
        let count_domains =
            |nodes: &[NodeId]| BTreeSet::from_iter(nodes.iter().filter_map(|&node| topology.get_domain(node))).len();
        let (mut reports, mut moved_count) = (Vec::new(), 0);
        for change in &moves {
            let old_voters = &self.state.find_placement(change.group).unwrap().target.voters;
            let arrivals = Vec::from_iter(change.voters.iter().filter(|node| !old_voters.contains(node)));
            assert!(arrivals.len() <= 1 && change.voters.contains(&change.preferred_leader));
            assert!(!arrivals.iter().any(|node| self.liveness.down_nodes.contains(node)));
            assert_eq!(BTreeSet::from_iter(&change.voters).len(), old_voters.len());
            assert!(count_domains(&change.voters) >= count_domains(old_voters));
            moved_count += arrivals.len();
            reports.push(ConfigurationReport::from_voters(change.group, self.state.index, change.voters.clone()));
        }
        assert!(moved_count <= 7);
        moves.first()?;
        self.apply_command(Command::ApplyMoves(moves));
        self.apply_command(Command::ReportConfigurations(reports));
        Some(moved_count)
    }

    /// Returns the highest node's CPU time and bytes, relative to the means.
    fn compute_imbalance(&self) -> [f64; 2] {
        let mut sums = BTreeMap::from_iter(self.state.nodes.keys().map(|&node| (node, [0.0; 2])));
        for (&group, load) in &self.loads {
            let voters = &self.state.find_placement(group).unwrap().target.voters;
            for node in voters {
                let [cores, bytes] = sums[node];
                sums.insert(*node, [cores + load.cores / voters.len() as f64, bytes + load.byte_count as f64]);
            }
        }
        [0, 1].map(|index| {
            let values = || sums.values().map(|sum| sum[index]);
            values().fold(0.0, f64::max) * sums.len() as f64 / values().sum::<f64>()
        })
    }

    #[track_caller]
    fn assert_balanced(&self) {
        let [cpu, bytes] = self.compute_imbalance();
        assert!(cpu <= 1.25 && bytes <= 1.31, "the CPU ratio is {cpu}, and the byte ratio {bytes}");
    }

    fn list_groups(&self, node: NodeId) -> BTreeSet<GroupId> {
        let has_replica = |group: &GroupId| self.state.find_placement(*group).unwrap().target.voters.contains(&node);
        self.loads.keys().copied().filter(has_replica).collect()
    }

    fn scale_loads(&mut self, groups: &BTreeSet<GroupId>, factor: f64) {
        groups.iter().for_each(|group| self.loads.get_mut(group).unwrap().cores *= factor);
    }
}

/// Returns 12 nodes in 3 zones with 48 shards of equal loads.
fn create_even_cluster(routing: Routing) -> Cluster {
    let mut cluster = Cluster::new(12, 3);
    cluster.create_collection("tickets", routing, 48, 3);
    cluster.loads.values_mut().for_each(|load| load.cores = 1.0);
    assert_eq!(cluster.run_surveys(5), 0);
    cluster
}

fn assert_noisy_loads_converge(seed: u64, zone_count: u64, noise: f64) {
    let mut cluster = Cluster { seed, noise, ..Cluster::new(30, zone_count) };
    cluster.create_collection("tickets", Routing::Tenant, 170, 3);
    assert!(cluster.run_surveys(10) <= 510 / 4);
    cluster.assert_balanced();
    let moved_count = cluster.run_surveys(100);
    assert!(moved_count <= 510 / 20, "{moved_count} replicas moved");
    cluster.assert_balanced();
}

#[test]
fn noise_of_a_fifth_does_not_keep_balancing_running() {
    assert_noisy_loads_converge(5960709300423574119, 5, 0.19679794399840553);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn noisy_loads_converge_and_then_move_almost_nothing(seed: u64, zone_count in prop::sample::select(&[0, 1, 3, 5][..]), noise in 0.0..0.2) {
        assert_noisy_loads_converge(seed, zone_count, noise);
    }

    #[test]
    fn moves_under_constant_loads_end_in_any_cluster(seed: u64, node_count in 3..20u64, zone_count in 0..5u64, shards in 1..60u32, replicas in 1..=3u32) {
        let mut cluster = Cluster { seed, ..Cluster::new(node_count, zone_count) };
        cluster.create_collection("hashed", Routing::Hash, 7, 2);
        cluster.run_surveys(1);
        let list_voters = |cluster: &Cluster| {
            Vec::from_iter(cluster.state.collections["hashed"].shards.iter().map(|shard| shard.target.voters.clone()))
        };
        let hashed_voters = list_voters(&cluster);
        cluster.create_collection("tickets", Routing::Tenant, shards, replicas);
        cluster.run_surveys(200);
        prop_assert_eq!(cluster.run_surveys(40), 0);
        prop_assert_eq!(list_voters(&cluster), hashed_voters);
    }
}

#[test]
fn only_a_lasting_imbalance_moves_replicas() {
    let mut cluster = create_even_cluster(Routing::Tenant);
    let groups = cluster.list_groups(1);
    for (factor, survey_count) in [(10.0, 1), (0.1, 10), (10.0, 2), (0.1, 10), (3.0, 2)] {
        cluster.scale_loads(&groups, factor);
        assert_eq!(cluster.run_surveys(survey_count), 0);
    }
    assert!(cluster.run_surveys(10) > 0);
    cluster.assert_balanced();
}

#[test]
fn small_lasting_imbalance_moves_replicas() {
    let mut cluster = create_even_cluster(Routing::Tenant);
    cluster.run_surveys(30);
    cluster.scale_loads(&cluster.list_groups(1), 1.4);
    assert!(cluster.run_surveys(20) > 0);
}

#[test]
fn hashed_shards_and_an_idle_cluster_move_nothing() {
    for (routing, cores) in [(Routing::Hash, 1.0), (Routing::Tenant, 0.0001)] {
        let mut cluster = Cluster { noise: 1.0, ..Cluster::new(12, 3) };
        cluster.create_collection("tickets", routing, 48, 3);
        cluster.loads.values_mut().for_each(|load| load.cores = cores);
        cluster.scale_loads(&cluster.list_groups(1), 5.0);
        assert_eq!(cluster.run_surveys(50), 0);
    }
}

#[test]
fn bytes_are_balanced_without_traffic() {
    let mut cluster = create_even_cluster(Routing::Tenant);
    let groups = cluster.list_groups(1);
    for (group, load) in &mut cluster.loads {
        *load = ShardLoad { cores: 0.0, byte_count: if groups.contains(group) { SHARD_BYTES } else { 0 } };
    }
    cluster.history = LoadHistory::default();
    cluster.run_surveys(5);
    assert!(cluster.compute_imbalance()[1] <= 1.01);
}

#[test]
fn new_nodes_get_their_part_and_a_dead_node_leaves_no_overloaded_one() {
    let mut cluster = Cluster::new(27, 3);
    cluster.create_collection("tickets", Routing::Tenant, 170, 3);
    cluster.run_surveys(5);
    (28..=30).for_each(|node| cluster.register_node(node, 3));
    assert!(cluster.run_surveys(5) <= 2 * 510 / 10);
    assert!((28..=30).all(|node| cluster.list_groups(node).len() >= 12));
    cluster.assert_balanced();

    cluster.liveness = Liveness { down_nodes: [1].into(), dead_nodes: [1].into(), ..Liveness::default() };
    cluster.run_surveys(5);
    assert_eq!(cluster.list_groups(1), BTreeSet::new());
    cluster.state.nodes.remove(&1);
    assert!(cluster.compute_imbalance()[0] <= 1.25 * 10.0 / 9.0);
}

#[test]
fn shards_of_a_down_node_stay_and_a_degraded_node_receives_nothing() {
    let mut cluster = create_even_cluster(Routing::Tenant);
    cluster.liveness = Liveness { down_nodes: [2].into(), degraded_nodes: [4].into(), ..Liveness::default() };
    let (state, down_groups, degraded_groups) = (cluster.state.clone(), cluster.list_groups(2), cluster.list_groups(4));
    cluster.scale_loads(&cluster.list_groups(1), 5.0);
    assert!(cluster.run_surveys(10) > 0);
    let list_voters = |state: &ClusterState, group| state.find_placement(group).unwrap().target.voters.clone();
    assert!(down_groups.iter().all(|&group| list_voters(&cluster.state, group) == list_voters(&state, group)));
    assert!(cluster.list_groups(4).is_subset(&degraded_groups));
}

#[test]
fn new_leader_moves_nothing_before_its_own_surveys() {
    let mut cluster = create_even_cluster(Routing::Tenant);
    cluster.scale_loads(&cluster.list_groups(1), 5.0);
    cluster.run_surveys(60);
    cluster.history = LoadHistory::default();
    assert_eq!(cluster.complete_plan(), None);
    assert_eq!(cluster.run_surveys(10), 0);
}

/// With `--nocapture`, it prints the times of the plans.
#[test]
#[allow(clippy::disallowed_methods, clippy::disallowed_types)]
fn large_cluster_converges() {
    let mut cluster = Cluster { noise: 0.1, ..Cluster::new(300, 3) };
    cluster.create_collection("tickets", Routing::Tenant, 4096, 3);
    let (initial_imbalance, mut moved_count, mut durations) = (cluster.compute_imbalance(), 0, Vec::new());
    for _ in 0..5 {
        cluster.record_survey();
        loop {
            let (start_time, count) = (std::time::Instant::now(), cluster.complete_plan());
            durations.push(start_time.elapsed());
            let Some(count) = count else { break };
            moved_count += count;
        }
    }
    durations.sort();
    println!(
        "{initial_imbalance:.2?} to {:.2?} by {moved_count} moves; plans take {:?} in the median and {:?} at most",
        cluster.compute_imbalance(),
        durations[durations.len() / 2],
        durations.last(),
    );
    cluster.assert_balanced();
    assert!(moved_count <= 3 * 4096 / 10);
}
