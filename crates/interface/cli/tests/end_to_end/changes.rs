//! The change feed.

use std::collections::BTreeMap;

use raftsearch_client::Client;
use raftsearch_client::model::{ChangesRequest, DocumentChange, DocumentKey, FeedStart};
use serde_json::{Value, json};

use crate::harness::*;

/// A reader's copy: the last change of each tenant and id.
#[derive(Default)]
struct Mirror {
    query: &'static str,
    cursor: Option<String>,
    changes: BTreeMap<(String, String), Value>,
}

impl Mirror {
    /// Reads pages of 37 changes, from the nodes in turn, until none follows. Returns the number of changes.
    fn catch_up(&mut self, nodes: &[Resource]) -> usize {
        let mut change_count = 0;
        for node in nodes.iter().cycle() {
            let cursor = self.cursor.as_ref().map_or(String::new(), |cursor| format!("&cursor={cursor}"));
            let page = node.get(&format!("/changes?limit=37&timeout_ms=60000{}{cursor}", self.query)).expect_success();
            let changes = page["changes"].as_array().unwrap();
            assert!(changes.len() <= 37);
            change_count += changes.len();
            for change in changes {
                let key = ["tenant", "id"].map(|field| change[field].as_str().unwrap().to_owned()).into();
                let previous = self.changes.insert(key, change.clone());
                assert!(previous.is_none_or(|previous| previous["version"].as_u64() < change["version"].as_u64()));
            }
            self.cursor = page["cursor"].as_str().map(Into::into);
            if page["has_more"] == false {
                break;
            }
        }
        change_count
    }

    fn list_rounds(&self) -> BTreeMap<(String, String), Value> {
        let puts = self.changes.iter().filter(|(_, change)| change["op"] == "put");
        puts.map(|(key, change)| (key.clone(), change["metadata"]["round"].clone())).collect()
    }
}

#[test]
fn readers_of_a_collection_and_a_tenant_converge_with_1_and_512_shards_across_a_restart() {
    let mut cluster = TestCluster::start(3);
    for shards in [1, 512] {
        let nodes = cluster.create_collection(json!({"dimensions": 1, "shards": shards, "multi_tenant": true}));
        let mut mirrors = ["", "&tenant=acme"].map(|query| Mirror { query, ..Mirror::default() });
        let mut expected = BTreeMap::new();
        for round in 1..=4 {
            nodes[0].load((0..300).step_by(round).filter_map(|number| {
                let key = (["acme", "globex", "initech"][number / 7 % 3].to_owned(), number.to_string());
                let mut line = json!({"tenant": key.0, "id": key.1, "metadata": {"round": round}});
                match (number / round + round) % 5 {
                    0 => line = expected.remove(&key).map(|_| json!({"op": "delete", "tenant": key.0, "id": key.1}))?,
                    1 if expected.insert(key.clone(), json!(round)).is_some() => line["op"] = json!("patch"),
                    _ => drop(expected.insert(key, json!(round))),
                }
                Some(line)
            }));
            if round == 3 {
                cluster.stop_all().unwrap();
                cluster.start_all().unwrap();
                nodes[0].wait_until_converged(3);
            }
            assert!(mirrors.iter_mut().all(|mirror| mirror.catch_up(&nodes) > 0 && mirror.catch_up(&nodes) == 0));
            assert_eq!(mirrors[0].list_rounds(), expected);
            let acme = expected.clone().into_iter().filter(|((tenant, _), _)| tenant == "acme");
            assert_eq!(mirrors[1].list_rounds(), acme.collect());
        }
    }
}

#[test]
fn a_purge_erases_deleted_ids_and_expires_only_the_readers_that_lack_them() {
    let cluster = TestCluster::start(1);
    let nodes = cluster.create_collection(json!({"dimensions": 1, "shards": 1, "multi_tenant": true}));
    let ids = (0..2000).map(|number| format!("erased-{number}@example.com"));
    nodes[0].load(ids.clone().map(|id| json!({"tenant": "erased-tenant", "id": id})));
    let [mut late, mut other, mut current] =
        ["", "&tenant=acme", ""].map(|query| Mirror { query, ..Mirror::default() });
    assert_eq!([&mut late, &mut other, &mut current].map(|mirror| mirror.catch_up(&nodes)), [2000, 0, 2000]);
    nodes[0].load(ids.map(|id| json!({"op": "delete", "tenant": "erased-tenant", "id": id, "external_version": 2})));
    assert_eq!(current.catch_up(&nodes), 2000);
    nodes[0].send_raw(reqwest::Method::POST, "/purge", "").expect_success();

    let mut search_files = std::process::Command::new("grep");
    search_files.args(["-rlF", "erased-"]).arg(cluster.get_data_directory(1));
    assert_eq!(search_files.status().unwrap().code(), Some(1), "a file holds a deleted id or tenant");
    nodes[0].post("/changes", json!({"cursor": late.cursor})).expect_error(410, "cursor_expired");
    assert_eq!((other.catch_up(&nodes), current.catch_up(&nodes)), (0, 0));
    let stale_put = nodes[0].put("/documents/erased-1@example.com?tenant=erased-tenant&external_version=1", json!({}));
    stale_put.expect_error(409, "version_conflict");
}

#[test]
fn pages_of_large_documents_are_bounded_and_make_progress() {
    let cluster = TestCluster::get_shared();
    let collection = cluster.create_collection(json!({"dimensions": 1, "shards": 8})).remove(0);
    let text = format!("{} ", "a".repeat(1023)).repeat(3 << 10);
    (0..6).for_each(|id| drop(collection.put(&format!("/documents/{id}"), json!({"text": text})).expect_success()));
    let (mut page, mut change_count) = (json!({}), 0);
    while page["has_more"] != false {
        page = collection.post("/changes", json!({"cursor": page["cursor"]})).expect_success();
        let page_size = page["changes"].as_array().unwrap().len();
        assert!(page_size <= 2);
        change_count += page_size;
    }
    assert_eq!(change_count, 6);
}

#[test]
fn invalid_parameters_and_foreign_cursors_are_refused() {
    let cluster = TestCluster::get_shared();
    let [tickets, articles] = [true, false].map(|multi_tenant| {
        cluster.create_collection(json!({"dimensions": 1, "shards": 2, "multi_tenant": multi_tenant})).remove(0)
    });
    let cursor = &tickets.get("/changes?tenant=7").expect_success()["cursor"];
    tickets.post("/changes", json!({"cursor": cursor, "tenant": 7})).expect_success();
    tickets.post("/changes", json!({"cursor": cursor})).expect_invalid("`tenant` is absent");
    tickets.post("/changes", json!({"cursor": cursor.as_str().unwrap()[1..]})).expect_invalid("`cursor`");
    tickets.get("/changes?limit=0").expect_invalid("`limit`");
    tickets.get("/changes?limit=10001").expect_error(413, "too_large");
    articles.get("/changes?tenant=acme").expect_invalid("not multi-tenant");
    let cursor = &articles.get("/changes").expect_success()["cursor"];
    tickets.post("/changes", json!({"cursor": cursor})).expect_error(410, "cursor_expired");
}

#[test]
fn the_client_reads_changes_from_now_on() {
    let cluster = TestCluster::get_shared();
    let resource = cluster.create_collection(json!({"dimensions": 2, "shards": 2})).remove(0);
    resource.load(generate_tickets(3));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let collection = Client::new([cluster.get_url(1)]).unwrap().open_collection(resource.get_name());
        let request = ChangesRequest { start: FeedStart::Now, include_vector: true, ..ChangesRequest::default() };
        let first_page = collection.read_changes(&request).await.unwrap();
        assert!(first_page.changes.is_empty() && !first_page.has_more);
        let [patched, deleted] = ["000", "001"].map(|id| DocumentKey::new("", id));
        collection.patch(patched.clone(), Default::default()).await.unwrap();
        let version = collection.delete(deleted.clone()).await.unwrap().token.index;
        let request = ChangesRequest { start: FeedStart::Cursor(first_page.cursor), ..request };
        let mut changes = collection.read_changes(&request).await.unwrap().changes;
        changes.sort_by_key(|change| change.get_key().clone());
        let document = collection.get(&patched).await.unwrap().unwrap();
        assert_eq!(changes, [DocumentChange::Written(document), DocumentChange::Deleted { key: deleted, version }]);
    });
}
