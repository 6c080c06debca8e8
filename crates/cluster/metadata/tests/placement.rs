//! Placement and rebalancing, driven through the commands that a cluster would commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proptest::prelude::*;
use raftsearch_metadata::*;
use raftsearch_model::{CollectionRequest, ErrorCode, FormatVersion, NodeId, Result};

const MAX_INCOMING_COUNT: usize = 8;

fn apply(state: &mut ClusterState, command: Command) -> Result<Outcome> {
    state.index += 1;
    state.apply_command(state.index, command)
}

fn register_node(state: &mut ClusterState, node: NodeId, zone: Option<String>) -> Outcome {
    apply(state, Command::RegisterNode { node, address: format!("host{node}:1"), zone, disk: node }).unwrap()
}

fn get_zone(node: NodeId, zone_count: u64) -> Option<String> {
    node.checked_rem(zone_count).map(|zone| format!("zone-{zone}"))
}

fn create_cluster(node_count: u64, zone_count: u64) -> ClusterState {
    let mut state = ClusterState::create_initial((1..=node_count).map(|node| (node, String::new(), node)));
    for node in 1..=node_count {
        register_node(&mut state, node, get_zone(node, zone_count));
    }
    state
}

fn build_creation(state: &ClusterState, shards: Option<u32>, replicas: Option<u32>) -> Command {
    let request = CollectionRequest { shards, replicas, ..CollectionRequest::new(8) };
    let collection = plan_collection(state, state.index, "tickets", request, 1, |_| true).unwrap();
    Command::CreateCollection { collection, base_index: state.index }
}

fn create_collection(state: &mut ClusterState, shards: Option<u32>, replicas: Option<u32>) -> Result<Outcome> {
    apply(state, build_creation(state, shards, replicas))
}

/// Plans and completes moves until none is left, and returns how many replicas moved.
fn settle(state: &mut ClusterState, liveness: &Liveness) -> usize {
    let mut moved_count = 0;
    for max_count in [2, usize::MAX].into_iter().cycle().take(10_000) {
        let moves = plan_moves(state, liveness, &mut LoadHistory::default(), MAX_INCOMING_COUNT, max_count);
        if moves.is_empty() {
            return moved_count;
        }
        let mut incoming_counts = BTreeMap::<NodeId, usize>::new();
        let mut reports = Vec::new();
        for change in &moves {
            let old_voters = &state.find_placement(change.group).unwrap().target.voters;
            let arrivals: Vec<_> = change.voters.iter().filter(|node| !old_voters.contains(node)).collect();
            assert!(arrivals.len() <= 1);
            assert_eq!(BTreeSet::from_iter(&change.voters).len(), old_voters.len());
            assert!(change.voters.contains(&change.preferred_leader));
            arrivals.iter().for_each(|&&node| *incoming_counts.entry(node).or_default() += 1);
            reports.push(ConfigurationReport::from_voters(change.group, state.index, change.voters.clone()));
        }
        assert!(incoming_counts.values().all(|&count| count <= MAX_INCOMING_COUNT));
        assert!(incoming_counts.values().sum::<usize>() <= max_count);
        moved_count += incoming_counts.values().sum::<usize>();
        apply(state, Command::ApplyMoves(moves)).unwrap();
        apply(state, Command::ReportConfigurations(reports)).unwrap();
    }
    panic!("the moves did not converge");
}

fn get_shards(state: &ClusterState) -> &[ShardPlacement] {
    &state.collections["tickets"].shards
}

fn compute_spread(state: &ClusterState, is_counted: impl Fn(&ShardPlacement, NodeId) -> bool) -> usize {
    let count_shards = |&node: &NodeId| get_shards(state).iter().filter(|shard| is_counted(shard, node)).count();
    let counts: Vec<_> = state.nodes.keys().map(count_shards).collect();
    counts.iter().max().unwrap() - counts.iter().min().unwrap()
}

fn assert_domains_apart(state: &ClusterState) {
    let topology = Topology::new(state, |_| false);
    for shard in get_shards(state) {
        let domains: BTreeSet<_> = shard.target.voters.iter().filter_map(|&node| topology.get_domain(node)).collect();
        assert_eq!(domains.len(), 3, "{shard:?}");
    }
}

fn assert_even(state: &ClusterState) {
    assert!(compute_spread(state, |shard, node| shard.target.voters.contains(&node)) <= 1);
    assert!(compute_spread(state, |shard, node| shard.target.preferred_leader == Some(node)) <= 3);
}

#[test]
fn each_third_of_a_large_cluster_holds_one_even_copy() {
    for (node_count, zone_count, shard_count) in [(3, 0, 512), (90, 0, 512), (90, 3, 512), (300, 3, 4096)] {
        let mut state = create_cluster(node_count, zone_count);
        create_collection(&mut state, Some(shard_count), None).unwrap();
        assert_eq!(settle(&mut state, &Liveness::default()), 0);
        assert_domains_apart(&state);
        assert_even(&state);
        let shared_shards = get_shards(&state).iter().filter(|shard| shard.target.voters.contains(&1));
        let peers: BTreeSet<_> = shared_shards.flat_map(|shard| &shard.target.voters).collect();
        assert!(peers.len() <= 9, "node 1 shares shards with {peers:?}");
    }
}

#[test]
fn growing_from_three_to_nine_nodes_moves_only_the_surplus() {
    let mut state = create_cluster(3, 0);
    create_collection(&mut state, Some(510), None).unwrap();
    for node in 4..=9 {
        register_node(&mut state, node, None);
    }
    assert_eq!(settle(&mut state, &Liveness::default()), 1020);
    assert_domains_apart(&state);
    assert_even(&state);
}

#[test]
fn down_node_keeps_its_replicas_until_it_is_dead() {
    let mut state = create_cluster(6, 3);
    create_collection(&mut state, Some(24), None).unwrap();
    let mut liveness = Liveness { down_nodes: [1].into(), ..Liveness::default() };
    assert_eq!(settle(&mut state, &liveness), 0);
    liveness.dead_nodes.insert(1);
    assert_eq!(settle(&mut state, &liveness), 12);
    assert_domains_apart(&state);
    assert!(!plan_metadata_voters(&state, &liveness).contains(&1));
}

#[test]
fn each_zone_keeps_a_full_copy_with_more_replicas_than_zones() {
    let mut state = create_cluster(6, 3);
    create_collection(&mut state, Some(24), Some(4)).unwrap();
    for node in 7..=9 {
        register_node(&mut state, node, get_zone(node, 3));
        settle(&mut state, &Liveness::default());
        assert_domains_apart(&state);
    }
}

#[test]
fn lower_replica_count_removes_no_only_replica_of_a_zone() {
    let mut state = create_cluster(5, 3);
    register_node(&mut state, 7, get_zone(7, 3));
    register_node(&mut state, 8, get_zone(8, 3));
    create_collection(&mut state, Some(12), Some(5)).unwrap();
    Arc::make_mut(state.collections.get_mut("tickets").unwrap()).settings.replicas = 4;
    let moves = plan_moves(&state, &Liveness::default(), &mut LoadHistory::default(), MAX_INCOMING_COUNT, usize::MAX);
    apply(&mut state, Command::ApplyMoves(moves)).unwrap();
    assert!(get_shards(&state).iter().all(|shard| shard.target.voters.len() == 4));
    assert_domains_apart(&state);
}

#[test]
fn dead_node_loses_its_metadata_vote_even_if_it_is_alone_in_its_zone() {
    let state = create_cluster(4, 3);
    for dead_node in 1..=4 {
        let liveness =
            Liveness { down_nodes: [dead_node].into(), dead_nodes: [dead_node].into(), ..Liveness::default() };
        assert_eq!(plan_metadata_voters(&state, &liveness), Vec::from_iter((1..=4).filter(|&node| node != dead_node)));
    }
}

#[test]
fn drain_is_refused_without_a_node_for_the_replicas() {
    let mut state = create_cluster(3, 0);
    create_collection(&mut state, None, None).unwrap();
    assert_eq!(apply(&mut state, Command::DrainNode(1)).unwrap_err().code, ErrorCode::InvalidRequest);
    assert_eq!(apply(&mut state, Command::DrainNode(7)).unwrap_err().code, ErrorCode::NotFound);
}

#[test]
fn every_removed_disk_of_a_reused_id_is_refused() {
    let mut state = create_cluster(3, 0);
    state.version = FormatVersion::V3;
    let create_registration = |disk| Command::RegisterNode { node: 4, address: String::new(), zone: None, disk };
    for disk in [10, 11] {
        for command in [create_registration(disk), Command::DrainNode(4), Command::RemoveNode(4)] {
            assert_eq!(apply(&mut state, command), Ok(Outcome::Done));
        }
    }
    for disk in [10, 11] {
        assert_eq!(apply(&mut state, create_registration(disk)), Ok(Outcome::NodeRemoved));
    }
}

#[test]
fn unadopted_node_changes_both_its_address_and_its_disk_only_in_a_move_of_the_cluster() {
    let mut state = create_cluster(3, 0);
    for (address, disk, original_address, expected) in [
        ("a:1", 10, "", Outcome::Done),
        ("b:1", 11, "c:1", Outcome::Outdated),
        ("a:1", 11, "", Outcome::Done),
        ("b:1", 11, "", Outcome::Done),
        ("c:1", 12, "b:1", Outcome::Done),
    ] {
        let (address, original_addresses) = (address.to_owned(), vec![original_address.to_owned()]);
        let command = Command::RegisterUnadoptedNode { node: 4, address, zone: None, disk, original_addresses };
        assert_eq!(apply(&mut state, command), Ok(expected));
        assert_eq!(state.nodes[&4].disk == disk, expected == Outcome::Done);
    }
}

#[test]
fn repeated_creation_needs_equal_settings() {
    let mut state = create_cluster(2, 0);
    create_collection(&mut state, None, None).unwrap();
    let settings = &state.collections["tickets"].settings;
    assert_eq!((settings.shards, settings.replicas), (8, 2));
    let check_shards = |shards| {
        check_equal_settings(&state.collections["tickets"], &CollectionRequest { shards, ..CollectionRequest::new(8) })
    };
    assert_eq!((check_shards(None), check_shards(Some(8))), (Ok(()), Ok(())));
    assert_eq!(check_shards(Some(9)).unwrap_err().code, ErrorCode::AlreadyExists);
}

#[test]
fn late_duplicate_does_not_revive_a_dropped_collection() {
    let mut state = create_cluster(3, 0);
    let creation = build_creation(&state, None, None);
    apply(&mut state, creation.clone()).unwrap();
    let id = state.collections["tickets"].id;
    apply(&mut state, Command::FinishDrop(id)).unwrap();
    assert_eq!(apply(&mut state, creation), Ok(Outcome::Outdated));
    assert!(state.collections.is_empty());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn drained_node_leaves_with_domains_apart(
        node_count in 6..14u64,
        has_zones: bool,
        shard_count in 1..60u32,
        drained_node in 1..=6u64,
    ) {
        let zone_count = if has_zones { 3 } else { 0 };
        let mut state = create_cluster(node_count, zone_count);
        create_collection(&mut state, Some(shard_count), None).unwrap();
        apply(&mut state, Command::DrainNode(drained_node)).unwrap();
        settle(&mut state, &Liveness::default());
        let voters = plan_metadata_voters(&state, &Liveness::default());
        let base_version = state.metadata_target.version;
        apply(&mut state, Command::SetMetadataVoters { base_version, voters }).unwrap();
        apply(&mut state, Command::RemoveNode(drained_node)).unwrap();

        prop_assert!(!state.nodes.contains_key(&drained_node));
        prop_assert_eq!(state.metadata_target.voters.len(), 5);
        assert_domains_apart(&state);
        prop_assert_eq!(register_node(&mut state, drained_node, None), Outcome::NodeRemoved);
    }
}

#[test]
fn two_placement_groups_keep_full_copies_on_five_even_nodes() {
    for (node_count, shard_count) in [(6, 12), (6, 40), (6, 512), (3, 12), (3, 512)] {
        let mut state = create_cluster(node_count, 0);
        create_collection(&mut state, Some(shard_count), None).unwrap();
        if node_count == 6 {
            apply(&mut state, Command::DrainNode(6)).unwrap();
        }
        (node_count + 1..=5).for_each(|node| _ = register_node(&mut state, node, None));
        settle(&mut state, &Liveness::default());
        state.nodes.remove(&6);
        assert!(compute_spread(&state, |shard, node| shard.target.voters.contains(&node)) <= 2);
        assert!(compute_spread(&state, |shard, node| shard.target.preferred_leader == Some(node)) <= 3);
        let topology = Topology::create_for_searches(&state, &state.collections["tickets"]);
        assert_eq!(topology.get_domain(1), topology.get_domain(4));
    }
}

#[test]
fn small_placement_groups_give_up_their_full_copies_in_a_larger_cluster() {
    let mut state = create_cluster(5, 0);
    create_collection(&mut state, Some(24), None).unwrap();
    (6..=11).for_each(|node| _ = register_node(&mut state, node, get_zone(node, 3)));
    settle(&mut state, &Liveness::default());
    assert_even(&state);
}

#[test]
fn drain_redirects_the_unfinished_moves_to_its_node() {
    for (replica_count, node_count) in [(1, 4), (3, 4), (2, 5), (3, 5)] {
        let (mut state, liveness) = (create_cluster(3, 0), Liveness::default());
        create_collection(&mut state, Some(64), Some(replica_count)).unwrap();
        (4..=node_count).for_each(|node| _ = register_node(&mut state, node, None));
        // The shards report their learners, which never catch up.
        let start_moves = |state: &mut ClusterState| {
            let moves = plan_moves(state, &liveness, &mut LoadHistory::default(), MAX_INCOMING_COUNT, usize::MAX);
            apply(state, Command::ApplyMoves(moves)).unwrap();
            let reports = Vec::from_iter(state.collections["tickets"].iter_groups().map(|(group, shard)| {
                let nodes = Vec::from_iter(BTreeSet::from_iter(shard.iter_nodes()));
                ConfigurationReport::from_voters(group, state.index, nodes)
            }));
            apply(state, Command::ReportConfigurations(reports)).unwrap();
            get_shards(state).iter().any(|shard| shard.target.voters.iter().any(|&node| node > 3))
        };
        assert!(start_moves(&mut state));
        (4..=node_count).for_each(|node| _ = apply(&mut state, Command::DrainNode(node)).unwrap());
        assert!(!start_moves(&mut state), "a shard with {replica_count} replicas still moves to a draining node");
    }
}

#[test]
fn drains_in_two_zones_keep_the_zones_apart_after_every_move() {
    let mut state = create_cluster(6, 3);
    create_collection(&mut state, Some(96), None).unwrap();
    [4, 5].into_iter().for_each(|node| _ = apply(&mut state, Command::DrainNode(node)).unwrap());
    for _ in 0..100 {
        let moves =
            plan_moves(&state, &Liveness::default(), &mut LoadHistory::default(), MAX_INCOMING_COUNT, usize::MAX);
        let create_report = |it: &Move| ConfigurationReport::from_voters(it.group, state.index, it.voters.clone());
        let reports = moves.iter().map(create_report).collect();
        apply(&mut state, Command::ApplyMoves(moves)).unwrap();
        apply(&mut state, Command::ReportConfigurations(reports)).unwrap();
        for shard in get_shards(&state) {
            assert_eq!(BTreeSet::from_iter(shard.iter_nodes().map(|node| get_zone(node, 3))).len(), 3, "{shard:?}");
        }
    }
    assert!(get_shards(&state).iter().flat_map(ShardPlacement::iter_nodes).all(|node| ![4, 5].contains(&node)));
}

#[test]
fn no_zone_of_three_has_the_metadata_majority() {
    let mut state = create_cluster(3, 3);
    for (node, expected_count) in [(6, 3), (9, 3), (12, 3), (4, 5)] {
        register_node(&mut state, node, get_zone(node, 3));
        let voters = plan_metadata_voters(&state, &Liveness::default());
        assert_eq!(voters.len(), expected_count);
        assert!(voters.iter().filter(|&node| node % 3 == 0).count() * 2 < voters.len());
    }
}

fn set_replica_count(state: &mut ClusterState, replica_count: u32) {
    Arc::make_mut(state.collections.get_mut("tickets").unwrap()).settings.replicas = replica_count;
}

/// Applies one plan, and returns the voters of the first shard's target.
fn apply_plan(state: &mut ClusterState, liveness: &Liveness) -> Vec<NodeId> {
    let moves = plan_moves(state, liveness, &mut LoadHistory::default(), MAX_INCOMING_COUNT, usize::MAX);
    apply(state, Command::ApplyMoves(moves)).unwrap();
    get_shards(state)[0].target.voters.clone()
}

/// Returns four nodes with a shard that has its voter on node 1, and receives its second replica on node 2.
fn create_cluster_with_learner(version: FormatVersion) -> ClusterState {
    let mut state = ClusterState { version, ..create_cluster(4, 0) };
    create_collection(&mut state, Some(1), Some(1)).unwrap();
    set_replica_count(&mut state, 2);
    assert_eq!(apply_plan(&mut state, &Liveness::default()), [1, 2]);
    let group = state.collections["tickets"].iter_groups().next().unwrap().0;
    let report = ConfigurationReport { group, index: 5, nodes: vec![1, 2], learner_nodes: vec![2] };
    apply(&mut state, Command::ReportConfigurations(vec![report])).unwrap();
    state
}

#[test]
fn dead_learner_is_replaced_and_below_version_5_drained() {
    let liveness = Liveness { down_nodes: [2].into(), dead_nodes: [2].into(), ..Liveness::default() };
    assert_eq!(apply_plan(&mut create_cluster_with_learner(FormatVersion::V5), &liveness), [1, 3]);

    let mut state = create_cluster_with_learner(FormatVersion::V4);
    assert_eq!(get_shards(&state)[0].learner_nodes, [0; 0]);
    apply(&mut state, Command::DrainNode(2)).unwrap();
    assert_eq!(apply_plan(&mut state, &liveness), [1, 3]);
}

#[test]
fn added_replica_that_cannot_be_stored_is_redirected_or_cancelled() {
    let mut state = create_cluster_with_learner(FormatVersion::V5);
    let group = state.collections["tickets"].iter_groups().next().unwrap().0;
    let liveness =
        Liveness { blocked_replicas: [(group, 2)].into(), degraded_nodes: [3].into(), ..Liveness::default() };
    assert_eq!(apply_plan(&mut state.clone(), &liveness), [1, 4]);

    let liveness = Liveness { degraded_nodes: [1, 3, 4].into(), ..liveness };
    assert_eq!(apply_plan(&mut state, &liveness), [1, 2]);
    set_replica_count(&mut state, 1);
    assert_eq!(apply_plan(&mut state, &liveness), [1]);
}

#[test]
fn id_of_a_removed_node_is_reserved_while_revocations_wait_for_it() {
    let create_registration = |disk| Command::RegisterNode { node: 4, address: String::new(), zone: None, disk };
    for release in [create_registration(10), Command::MarkLostNodes(vec![4])] {
        let mut state = ClusterState { version: FormatVersion::V5, ..create_cluster(3, 0) };
        for command in [create_registration(10), Command::DrainNode(4), Command::RemoveNode(4)] {
            apply(&mut state, command).unwrap();
        }
        assert_eq!(apply(&mut state, create_registration(11)), Ok(Outcome::IdReserved));
        let base_version = state.metadata_target.version;
        apply(&mut state, Command::ClearMemberLists { base_version, unconfirmed_nodes: vec![4] }).unwrap();
        assert_eq!(apply(&mut state, create_registration(11)), Ok(Outcome::IdReserved));
        assert_eq!(state.unconfirmed_removals, [4].into());
        apply(&mut state, release).unwrap();
        assert_eq!(apply(&mut state, create_registration(11)), Ok(Outcome::Done));
    }
}
