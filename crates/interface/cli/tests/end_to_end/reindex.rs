//! Changes of a collection's settings while it serves.

use raftsearch_client::{Client, ClientOptions};
use raftsearch_model::*;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

fn run_on(cluster: &TestCluster, arguments: &[&str]) -> Result<String, String> {
    run_command(&[arguments, &[&format!("--url={}", cluster.list_urls().join(","))]].concat())
}

/// Returns the collection's description after the switch.
pub fn reindex(collection: &Resource, request: Value) -> Value {
    collection.post("/reindex", request).expect_success();
    wait_for("the end of the reindex", || {
        Some(collection.get("").expect_success()).filter(|body| body["reindex"].is_null())
    })
}

fn contains_text(path: &std::path::Path, text: &str) -> bool {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| contains_text(&entry.path(), text)),
        Err(_) => {
            std::fs::read(path).is_ok_and(|bytes| bytes.windows(text.len()).any(|window| window == text.as_bytes()))
        }
    }
}

#[test]
fn a_reindex_shows_its_progress_refuses_a_second_one_and_can_be_cancelled() {
    let cluster = TestCluster::get_shared();
    let nodes = cluster.create_collection(json!({"dimensions": 2, "shards": 2}));
    nodes[0].load(generate_tickets(500));
    for (body, fragment) in [
        (json!({}), "`shards` or `analyzer`"),
        (json!({"shards": 0}), "`shards` is 0"),
        (json!({"analyzer": "klingon"}), "klingon"),
        (json!({"dimensions": 3}), "`dimensions`"),
        (json!({"shards": 3, "max_documents_per_second": 0}), "`max_documents_per_second` is 0"),
    ] {
        nodes[0].post("/reindex", body).expect_invalid(fragment);
    }
    assert_eq!(nodes[0].post("/reindex", json!({"shards": 2})).expect_success().get("reindex"), None);

    let request = json!({"shards": 5, "max_documents_per_second": 1});
    nodes
        .iter()
        .for_each(|node| assert_eq!(node.post("/reindex", request.clone()).expect_success()["reindex"]["shards"], 5));
    let collection = wait_for("all shards to begin", || {
        Some(nodes[1].get("").expect_success()).filter(|body| body["reindex"]["total_documents"] == 500)
    });
    assert_eq!([&collection["shards"], &collection["reindex"]["phase"]], [&json!(2), &json!("copying")]);
    nodes[2].post("/reindex", json!({"shards": 6})).expect_error(409, "already_exists");
    nodes[2].send_raw(Method::POST, "/purge", "").expect_error(409, "already_exists");
    let names = cluster.connect(1).get("/v1/collections").expect_success()["collections"].to_string();
    assert!(!names.contains("generation"), "{names}");

    let name = nodes[0].get_name();
    run_on(&cluster, &["reindex", name, "--cancel"]).unwrap();
    nodes[1].send_raw(Method::POST, "/reindex/cancel", "").expect_error(404, "not_found");
    assert_eq!(
        run_on(&cluster, &["reindex", name]).unwrap(),
        format!("{name} has 2 shards and the analyzer standard.\n")
    );
    assert!(nodes[0].search_ids(json!({"text": "tickets"})).is_empty());
    let output = run_on(&cluster, &["reindex", name, "--shards=7", "--analyzer=english"]).unwrap();
    assert_eq!(output, format!("{name} has 7 shards and the analyzer english.\n"));
    let search = json!({"text": "tickets", "limit": 1000, "rank_window": 1000});
    nodes.iter().for_each(|node| assert_eq!(node.search_ids(search.clone()).len(), 500));
}

#[test]
fn synonyms_survive_a_reindex_and_follow_its_analyzer() {
    let cluster = TestCluster::get_shared();
    let nodes = cluster.create_collection(json!({"dimensions": 2, "shards": 2}));
    let tokens = nodes[0].load(generate_tickets(3));
    nodes[0].put("/synonyms", json!({"rules": [{"terms": ["cases", "tickets", "the"]}]})).expect_success();
    let search = json!({"text": "case", "tokens": tokens});
    assert!(nodes[0].search_ids(search.clone()).is_empty());
    reindex(&nodes[0], json!({"shards": 3, "analyzer": "english"}));
    nodes.iter().for_each(|node| assert_eq!(node.search_ids(search.clone()).len(), 3));
}

#[test]
fn external_versions_of_deleted_documents_survive_two_reindexes() {
    let cluster = TestCluster::get_shared();
    let collection = cluster.create_collection(json!({"dimensions": 2, "shards": 2})).remove(0);
    collection.load((0..9000).map(|id| json!({"op": "delete", "id": id.to_string(), "external_version": 7})));
    for shard_count in [3, 1] {
        reindex(&collection, json!({"shards": shard_count}));
    }
    let lines = format_lines((0..9000).map(|id| json!({"id": id.to_string(), "external_version": 7 + id % 2})));
    let items = collection.send_raw(Method::POST, "/bulk?timeout_ms=60000", lines).expect_success()["items"].take();
    assert!((0..9000).all(|id| items[id]["error"].is_null() == (id % 2 == 1)));
}

#[test]
fn a_purge_after_a_reindex_covers_the_old_shards_and_a_backup_continues() {
    let (mut directory, repository) = (Default::default(), tempfile::tempdir().unwrap());
    let cluster = TestCluster::start_with(1, |config| directory = config.data_directory.clone());
    let collection = cluster.create_collection(json!({"dimensions": 2, "shards": 2})).remove(0);
    collection.load(generate_tickets(20).chain([json!({"id": "erased-7f3a", "text": "erased-7f3a"})]));
    let repository = repository.path().to_str().unwrap();
    run_on(&cluster, &["backup", repository]).unwrap();
    reindex(&collection, json!({"shards": 3}));
    collection.delete("/documents/erased-7f3a").expect_success();
    assert!(contains_text(&directory, "erased-7f3a"));
    collection.send_raw(Method::POST, "/purge", "").expect_success();
    assert!(!contains_text(&directory, "erased-7f3a"));

    run_on(&cluster, &["backup", repository]).unwrap();
    collection.delete("").expect_success();
    run_on(&cluster, &["restore", repository]).unwrap();
    let restored = collection.get("").expect_success();
    assert_eq!([&restored["shards"], &restored["document_count"]], [3, 20]);
}

#[test]
fn the_replica_count_and_the_field_weights_change_in_place() {
    let cluster = TestCluster::get_shared();
    let nodes =
        cluster.create_collection(json!({"dimensions": 2, "shards": 3, "replicas": 1, "field_weights": {"body": 9}}));
    let tokens = nodes[0].load([
        json!({"id": "body", "text": {"subject": "other", "body": "refund"}}),
        json!({"id": "subject", "text": {"subject": "refund", "body": "other"}}),
    ]);
    let search = json!({"text": "refund", "tokens": tokens});
    assert_eq!(nodes[1].search_ids(search.clone()), ["body", "subject"]);
    nodes[0].patch("", json!({"replicas": 4})).expect_invalid("node count is 3");
    nodes[0].patch("", json!({"field_weights": {"body": -1}})).expect_invalid("`field_weights.body`");
    nodes[0].patch("", json!({"shards": 4})).expect_invalid("`shards`");
    for replica_count in [3, 2] {
        let update = json!({"replicas": replica_count, "field_weights": {"subject": 9}});
        assert_eq!(nodes[0].patch("", update).expect_success()["replicas"], replica_count);
        for node in &nodes {
            assert_eq!(node.get("").expect_success()["field_weights"], json!({"subject": 9.0}));
            assert_eq!(node.search_ids(search.clone()), ["subject", "body"]);
        }
        nodes[2].wait_until_converged(replica_count);
    }
}

#[tokio::test]
async fn a_session_survives_a_reindex_and_the_move_of_an_alias_but_not_a_drop() {
    let cluster = TestCluster::get_shared();
    let options = ClientOptions { retry_timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::with_options(cluster.list_urls(), options).unwrap();
    let ([old, new, alias], request) = ([(); 3].map(|()| generate_name()), CollectionRequest::new(2));
    for name in [&new, &old] {
        client.create_collection(name, &request).await.unwrap();
        client.set_alias(&alias, name).await.unwrap();
    }
    let [session, direct_session] = [&alias, &old].map(|name| client.open_collection(name).start_session());
    let content = Content { text: Some(Text::Plain("ticket".into())), ..Content::default() };
    let search = SearchRequest { text: Some("ticket".into()), timeout: TIMEOUT, ..SearchRequest::default() };
    let put_and_count = async |id: &str| {
        session.put(DocumentKey::new("", id), content.clone()).await.unwrap();
        session.search(search.clone()).await.unwrap().hits.len()
    };
    assert_eq!(put_and_count("1").await, 1);
    while client
        .begin_reindex(&alias, &ReindexRequest { shards: Some(5), ..Default::default() })
        .await
        .unwrap()
        .is_some()
    {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert_eq!((put_and_count("2").await, session.get_tokens().len()), (2, 2));
    direct_session.add_tokens(session.get_tokens());

    client.set_alias(&alias, &new).await.unwrap();
    assert_eq!((put_and_count("3").await, session.get_tokens().len()), (1, 1));
    assert_eq!(session.preview_deletion(search.clone()).await.unwrap().matched_count, 1);
    let update = SettingsUpdate { replicas: Some(2), ..SettingsUpdate::default() };
    assert_eq!(client.update_settings(&alias, &update).await.unwrap().replicas, 2);
    assert_eq!(client.cancel_reindex(&new).await.unwrap_err().get_code(), Some(ErrorCode::NotFound));

    client.drop_collection(&old).await.unwrap();
    client.create_collection(&old, &request).await.unwrap();
    assert_eq!(direct_session.search(search).await.unwrap_err().get_code(), Some(ErrorCode::InvalidToken));
}
