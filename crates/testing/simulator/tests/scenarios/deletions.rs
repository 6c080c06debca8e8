//! Deletions of many documents that a fault or a change of the metadata interrupts.

use std::time::Duration;

use raftsearch_model::json::{decode_content, decode_deletion_request};
use raftsearch_model::{
    Change, CollectionRequest, Consistency, Content, Deletion, DocumentKey, ErrorCode, Operation, Result,
    SearchRequest, SynonymRule, SynonymSet, WriteOptions,
};
use raftsearch_node::Node;
use raftsearch_routing::ShardMap;

use crate::harness::*;
use crate::loading::call_node;

const TIMEOUT: Duration = Duration::from_secs(1);

/// Gives the tenant `acme` synonyms and 30 documents, of which only the first has a text and a status.
async fn create_tickets(node: Node, name: &str, (shard_count, replica_count): (u32, u32)) -> Result<()> {
    let (shards, replicas) = (Some(shard_count), Some(replica_count));
    node.create_collection(
        name,
        CollectionRequest { shards, replicas, multi_tenant: true, ..CollectionRequest::new(2) },
    )
    .await?;
    let puts = (0..30).map(|id| Operation {
        key: DocumentKey::new("acme", id.to_string()),
        change: if id == 0 { create_put(id, "closed").change } else { Change::Put(Content::default()) },
        if_version: None,
    });
    assert!(node.write_bulk(name, puts.collect(), WriteOptions::default()).await?.iter().all(Result::is_ok));
    let rule = SynonymRule { terms: vec!["refund".into(), "repayment".into()], also_finds: Vec::new() };
    node.set_synonyms(name, "acme", SynonymSet { rules: vec![rule] }).await
}

/// Returns whether the tenant has documents, and whether it has synonyms.
async fn inspect_tenant(node: Node, name: &str) -> Result<[bool; 2]> {
    let request = SearchRequest { tenant: "acme".into(), ..create_search(Consistency::Linearizable) };
    Ok([!node.search(name, request).await?.hits.is_empty(), !node.get_synonyms(name, "acme").await?.rules.is_empty()])
}

async fn delete_unless_open(node: Node) -> Result<Deletion> {
    let body = br#"{"tenant": "acme", "filter": {"status": {"$ne": "open"}}, "timeout_ms": 1000}"#;
    node.delete_by_query("tickets", decode_deletion_request(body)?).await
}

#[test]
fn an_interrupted_deletion_with_a_negation_continues() {
    run_scenario(0..1, (1, 3), async |harness| {
        let mut interruption_count = 0;
        for round in 0..40 {
            call_node(harness, |node| create_tickets(node, "tickets", (3, 1))).await.unwrap();
            let kill = async {
                harness.cluster.simulation.sleep(Duration::from_micros(200 * round)).await;
                harness.cluster.get_member(2 + round % 2).host.kill();
            };
            let (result, ()) = futures::join!(call_node(harness, delete_unless_open), kill);
            interruption_count += u32::from(result == Err(ErrorCode::OutcomeUnknown));
            harness.converge().await;
            call_node(harness, delete_unless_open).await.unwrap();
        }
        assert!(interruption_count > 0);
    });
}

#[test]
fn a_tenant_deletion_stays_in_one_collection_when_its_alias_moves() {
    run_scenario(0..1, (1, 3), async |harness| {
        for round in 0..30 {
            for name in ["new", "old"] {
                call_node(harness, |node| create_tickets(node, name, (3, 3))).await.unwrap();
            }
            call_node(harness, async |node| node.set_alias("tickets", "old").await).await.unwrap();
            let delete = async {
                harness.cluster.simulation.sleep(Duration::from_micros(100 * round)).await;
                call_node(harness, async |node| node.delete_tenant("tickets", "acme".into(), TIMEOUT).await).await
            };
            let move_alias = call_node(harness, async |node| node.set_alias("tickets", "new").await);
            futures::try_join!(delete, move_alias).unwrap();
            let old = call_node(harness, |node| inspect_tenant(node, "old")).await.unwrap();
            let new = call_node(harness, |node| inspect_tenant(node, "new")).await.unwrap();
            assert_eq!([old, new], [[old[0]; 2], [!old[0]; 2]]);
        }
    });
}

#[test]
fn a_tenant_deletion_without_a_metadata_majority_reports_its_effect_by_its_deadline() {
    run_scenario(0..1, (1, 3), async |harness| {
        // One of these has its only replica on node 1.
        let names = ["first", "second", "third"];
        for name in names {
            call_node(harness, |node| create_tickets(node, name, (1, 1))).await.unwrap();
        }
        harness.isolate_node(1);
        let (mut codes, start) = (Vec::new(), harness.cluster.simulation.get_elapsed());
        for name in names {
            let result =
                call_node(harness, async move |node| node.delete_tenant(name, "acme".into(), TIMEOUT).await).await;
            codes.push(result.unwrap_err());
        }
        assert!(
            codes.contains(&ErrorCode::OutcomeUnknown)
                && harness.cluster.simulation.get_elapsed() - start <= 3 * TIMEOUT
        );
        harness.cluster.simulation.get_network().heal();
        harness.converge().await;
        for (name, code) in names.into_iter().zip(codes) {
            let [has_documents, _] = call_node(harness, |node| inspect_tenant(node, name)).await.unwrap();
            assert!(has_documents || code == ErrorCode::OutcomeUnknown, "{code}");
        }
    });
}

#[test]
fn a_deletion_with_several_negated_keys_continues_after_a_partly_applied_last_write() {
    let create_witnesses = async |node: Node| {
        let request = CollectionRequest { shards: Some(3), replicas: Some(1), ..CollectionRequest::new(2) };
        node.create_collection("tickets", request).await?;
        for (shard, name) in (0..).zip(["hold", "pinned", "locked"]) {
            let mut keys = (0..100).map(|id| DocumentKey::new("", id.to_string()));
            let key = keys.find(|key| ShardMap::create_hashed(3).find_shard(key) == shard).unwrap();
            let change = Change::Put(decode_content(format!(r#"{{"metadata": {{"{name}": false}}}}"#).as_bytes())?);
            node.write("tickets", Operation { key, change, if_version: None }, WriteOptions::default()).await?;
        }
        Ok(())
    };
    let delete_unmarked = async |node: Node| {
        let body = br#"{"filter": {"hold": {"$ne": true}, "pinned": {"$ne": true}, "locked": {"$ne": true}},
            "timeout_ms": 1000}"#;
        node.delete_by_query("tickets", decode_deletion_request(body)?).await
    };
    run_scenario(0..1, (1, 3), async move |harness| {
        let mut partial_write_count = 0;
        for round in 0..80 {
            call_node(harness, create_witnesses).await.unwrap();
            let kill = async {
                harness.cluster.simulation.sleep(Duration::from_micros(300 * round)).await;
                harness.cluster.get_member(2 + round % 2).host.kill();
            };
            let _ = futures::join!(call_node(harness, delete_unmarked), kill);
            harness.converge().await;
            let deleted_count = call_node(harness, delete_unmarked).await.unwrap().deleted_count;
            partial_write_count += u32::from(deleted_count == 1);
        }
        assert!(partial_write_count > 0);
    });
}
