//! The promises of a search, for the hits of its shared tenant.

use std::time::Duration;

use raftsearch_model::{CollectionRequest, Consistency, DocumentKey, Operation, SearchRequest, WriteOptions};
use raftsearch_node::Node;
use raftsearch_simulator::SimulatedNode;

use crate::harness::*;

const COLLECTION: &str = "tenants";
const TIMEOUT: Duration = Duration::from_secs(5);

async fn commit(member: &SimulatedNode, tenant: &str, mut operation: Operation) {
    operation.key = DocumentKey::new(tenant, operation.key.id.as_str());
    let write = |node: Node| async move { node.write(COLLECTION, operation, WriteOptions::default()).await };
    member.call(TIMEOUT, write).await.unwrap().unwrap();
}

/// Both tenants have each id, so a validation of the wrong tenant's document would succeed.
#[test]
fn a_lagging_replica_does_not_return_a_deleted_document_of_either_tenant() {
    run_scenario(0..3, (1, 3), async |harness| {
        let members = harness.cluster.list_members();
        let request = CollectionRequest { shards: Some(1), multi_tenant: true, ..CollectionRequest::new(2) };
        let create = |node: Node| async move { node.create_collection(COLLECTION, request).await };
        members[0].call(TIMEOUT, create).await.unwrap().unwrap();
        for (id, tenants) in [["acme", "articles"], ["articles", "acme"]].into_iter().cycle().take(12).enumerate() {
            for tenant in tenants {
                commit(&members[0], tenant, create_put(id, "open")).await;
            }
            harness.sleep_millis(50).await;
            let get_shards = |node: Node| async move { node.get_shards(COLLECTION, false).await };
            let leader = members[0].call(TIMEOUT, get_shards).await.unwrap().unwrap()[0].leader.unwrap();
            let [leader, follower] = [leader, leader % 3 + 1].map(|id| harness.cluster.get_member(id));
            harness.cluster.isolate_member(&follower);
            commit(&leader, tenants[0], create_delete(id)).await;
            let request = SearchRequest {
                tenant: "acme".into(),
                shared_tenant: Some("articles".into()),
                ..create_search(Consistency::Validated)
            };
            let heal = async {
                harness.sleep_millis(1).await;
                harness.cluster.simulation.get_network().heal();
            };
            let search = follower.call(TIMEOUT, |node: Node| async move { node.search(COLLECTION, request).await });
            let hits = futures::join!(search, heal).0.unwrap().unwrap().hits;
            let keys: Vec<_> =
                hits.iter().map(|hit| &hit.document.key).filter(|key| key.id == create_key(id).id).collect();
            assert_eq!(keys, [&DocumentKey::new(tenants[1], create_key(id).id)]);
        }
        assert!(harness.get_counter("raftsearch_search_repeated_requests_total") > 0, "no search found a stale hit");
    });
}
