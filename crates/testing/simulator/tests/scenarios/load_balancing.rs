//! Placement by load, with faults during the moves.

use std::collections::BTreeMap;

use futures::future::join;
use raftsearch_model::{
    CollectionRequest, Consistency, DocumentKey, NodeId, Operation, Routing, SearchRequest, ShardId, ShardStatus,
};
use raftsearch_node::Tuning;
use raftsearch_simulator::Cluster;

use crate::harness::*;

const MOVES: &str = "raftsearch_placement_moves_total";

/// Returns the highest count of replicas of `hot_shards` on one node.
fn count_most_replicas(shards: &[ShardStatus], hot_shards: &BTreeMap<ShardId, String>) -> usize {
    let mut counts = BTreeMap::<NodeId, usize>::new();
    for replica in shards.iter().filter(|it| hot_shards.contains_key(&it.shard)).flat_map(|it| &it.replicas) {
        *counts.entry(replica.node).or_default() += 1;
    }
    counts.into_values().max().unwrap()
}

impl Harness<'_> {
    /// Writes one ticket for each of many tenants, and returns a tenant of each shard that has a replica on node 1.
    async fn create_hot_tenants(&self) -> BTreeMap<ShardId, String> {
        let (member, mut tenants) = (self.cluster.get_member(1), BTreeMap::new());
        for tenant in (0..40).map(|number| format!("tenant{number}")) {
            let put = Operation { key: DocumentKey::new(&tenant, "000"), ..create_put(0, "open") };
            tenants.insert(self.commit(&member, [put]).await.shard, tenant);
        }
        let shards = self.get_shards(&member).await.unwrap();
        assert_eq!(shards.iter().map(|shard| shard.documents.unwrap()).sum::<u64>(), 40);
        tenants.retain(|&shard, _| shards[shard as usize].replicas.iter().any(|replica| replica.node == 1));
        assert_eq!(tenants.len(), 4);
        tenants
    }

    /// Every search must succeed, and find its tenant's ticket.
    async fn search_tenants(&self, node: NodeId, tenants: &BTreeMap<ShardId, String>, round_count: usize) {
        for tenant in (0..round_count).flat_map(|_| tenants.values()) {
            let request = SearchRequest { tenant: tenant.clone(), ..create_search(Consistency::Validated) };
            assert_eq!(list_ids(&self.find_hits(&self.cluster.get_member(node), request).await), [0]);
            self.sleep_millis(8).await;
        }
    }
}

#[test]
fn hot_shards_spread_despite_a_fault_of_the_planner_and_then_stay() {
    let create_cluster = |simulation| Cluster::new(simulation, 6, 3, Tuning::create_for_simulation());
    let request = create_request(Routing::Tenant);
    for (seed, fault) in (0..).zip(["none", "power loss", "pause", "isolation", "wipe"]) {
        run_scenario_with(seed..seed + 1, create_cluster, &request, async |harness| {
            let (cluster, tenants) = (harness.cluster, harness.create_hot_tenants().await);
            let planner = cluster.get_member(get_metadata_replica(&cluster.get_member(1)).get_leader().unwrap());
            let entry = cluster.get_member(planner.id % 6 + 1);
            let inject_fault = async {
                for _ in 0..1000 {
                    if harness.get_counter(MOVES) == 0 {
                        harness.sleep_millis(10).await;
                    }
                }
                match fault {
                    "power loss" | "wipe" => planner.host.cut_power(),
                    "pause" => planner.host.pause(),
                    "isolation" => cluster.isolate_member(&planner),
                    _ => {}
                }
                if fault == "wipe" {
                    planner.host.get_disk().wipe();
                }
                harness.sleep_millis(2_000).await;
                planner.host.resume();
                cluster.simulation.get_network().heal();
            };
            join(harness.search_tenants(entry.id, &tenants, 350), inject_fault).await;
            let shards = harness.get_shards(&entry).await.unwrap();
            assert_eq!(count_most_replicas(&shards, &tenants), 2, "{fault}: {shards:?}");
            assert!(shards.iter().all(|it| (it.load.unwrap() > 0.01) == tenants.contains_key(&it.shard)), "{shards:?}");

            let move_count = harness.get_counter(MOVES);
            harness.search_tenants(entry.id, &tenants, 450).await;
            assert_eq!(harness.get_counter(MOVES), move_count, "{fault}");
        });
    }
}

fn create_request(routing: Routing) -> CollectionRequest {
    CollectionRequest { shards: Some(8), replicas: Some(3), multi_tenant: true, routing, ..CollectionRequest::new(2) }
}

#[test]
fn hashed_shards_stay_although_one_node_gets_all_searches() {
    let create_cluster = |simulation| Cluster::new(simulation, 6, 3, Tuning::create_for_simulation());
    run_scenario_with(0..1, create_cluster, &create_request(Routing::Hash), async |harness| {
        harness.search_tenants(1, &harness.create_hot_tenants().await, 150).await;
        assert_eq!(harness.get_counter(MOVES), 0);
    });
}
