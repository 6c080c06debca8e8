//! `mget`, `count`, `scroll`, tenants, deletion by query, purge and aliases.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::harness::{Resource, TestCluster, generate_name};

/// Loads `count` tickets of each tenant. Every third is open.
fn load_tenants(cluster: &TestCluster, tenants: &[(&str, usize)]) -> Vec<Resource> {
    let nodes = cluster.create_collection(json!({"dimensions": 1, "shards": 7, "multi_tenant": true}));
    let keys = tenants.iter().flat_map(|&(tenant, count)| (0..count).map(move |number| (tenant, number)));
    nodes[0].load(keys.map(|(tenant, number)| {
        json!({"tenant": tenant, "id": format!("{number:05}"), "text": "ticket", "vector": [1],
               "metadata": {"open": number % 3 == 0}})
    }));
    nodes
}

fn count_documents(node: &Resource, mut body: Value) -> Value {
    body["timeout_ms"] = json!(60_000);
    node.post("/count", body).expect_success()["count"].clone()
}

#[test]
fn mget_answers_each_id_in_order() {
    let cluster = TestCluster::get_shared();
    let nodes = load_tenants(&cluster, &[("a", 2), ("b", 9)]);
    let response = nodes[1].post("/mget", json!({"tenant": "a", "ids": ["00001", "00005", "00000"]})).expect_success();
    let get_document = |id: &str| nodes[2].get(&format!("/documents/{id}?tenant=a")).expect_success();
    assert_eq!(response["documents"], json!([get_document("00001"), null, get_document("00000")]));
}

#[test]
fn a_scroll_returns_each_lasting_document_once_despite_writes() {
    let cluster = TestCluster::get_shared();
    let nodes = load_tenants(&cluster, &[("a", 300), ("b", 9)]);
    let (mut ids, mut cursor) = (Vec::new(), Value::Null);
    for node in nodes.iter().cycle() {
        let body = json!({"tenant": "a", "filter": {"open": true}, "limit": 30, "search_after": cursor});
        let page = node.post("/scroll", body).expect_success();
        ids.extend(page["documents"].as_array().unwrap().iter().map(|document| document["id"].clone()));
        cursor = page["cursor"].clone();
        if cursor.is_null() {
            break;
        }
        node.load([
            json!({"op": "delete", "tenant": "a", "id": ids.last()}),
            json!({"tenant": "a", "id": "00000", "metadata": {"open": true}}),
            json!({"tenant": "a", "id": "00297", "metadata": {"open": true}}),
        ]);
    }
    assert_eq!(ids, (0..300).step_by(3).map(|number| format!("{number:05}")).collect::<Vec<_>>());
}

#[test]
fn deletions_by_query_and_by_tenant_spare_all_else() {
    let cluster = TestCluster::get_shared();
    let nodes = load_tenants(&cluster, &[("a", 16_500), ("b", 9), ("c", 30)]);
    let deletion =
        nodes[1].post("/delete_by_query", json!({"tenant": "a", "filter": {"open": false}})).expect_success();
    assert_eq!(deletion["deleted"], 11_000);
    let body = json!({"tenant": "a", "text": "ticket", "consistency": "local", "tokens": deletion["tokens"]});
    assert_eq!(count_documents(&nodes[2], body), 5500);
    assert_eq!(count_documents(&nodes[2], json!({"tenant": "c", "filter": {"open": false}})), 20);

    assert_eq!(nodes[2].delete("/tenants/b").expect_success()["deleted"], 9);
    assert_eq!(nodes[2].delete("/tenants/b").expect_success()["deleted"], 0);
    let list_tenants = |query: &str| nodes[0].get(&format!("/tenants?{query}")).expect_success();
    let (first, last) = (json!({"tenant": "a", "document_count": 5500}), json!({"tenant": "c", "document_count": 30}));
    assert_eq!(list_tenants(""), json!({"tenants": [first, last], "next": null}));
    assert_eq!(list_tenants("limit=1"), json!({"tenants": [first], "next": "a"}));
    assert_eq!(list_tenants("limit=1&after=a")["tenants"], json!([last]));
}

#[test]
fn a_deletion_by_query_spares_documents_that_stop_matching_meanwhile() {
    let cluster = TestCluster::get_shared();
    let nodes = load_tenants(&cluster, &[("a", 6000)]);
    let patch_ticket = |number: usize| {
        // Half of the patches leave the document matching, under a new version.
        let patch = json!({"metadata": {"open": number % 3 == 1}});
        nodes[1].patch(&format!("/documents/{number:05}?tenant=a"), patch).status == 200 && number % 3 == 1
    };
    let reopened_count = std::thread::scope(|scope| {
        let editor = scope.spawn(|| (0..600).filter(|&number| number % 3 > 0 && patch_ticket(number)).count());
        nodes[0].post("/delete_by_query", json!({"tenant": "a", "filter": {"open": false}})).expect_success();
        editor.join().unwrap()
    });
    assert_eq!(count_documents(&nodes[2], json!({"tenant": "a", "filter": {"open": false}})), 0);
    assert_eq!(count_documents(&nodes[2], json!({"tenant": "a"})), 2000 + reopened_count);
}

#[test]
fn an_alias_moves_on_all_nodes_at_once() {
    let cluster = TestCluster::get_shared();
    let collections = [1, 2].map(|count| load_tenants(&cluster, &[("a", count)]).remove(0));
    let (root, alias) = (cluster.connect(1), generate_name());
    let set_alias =
        |alias: &str, target: &str| root.put(&format!("/v1/aliases/{alias}"), json!({"collection": target}));
    for round in 0..10 {
        set_alias(&alias, collections[round % 2].get_name()).expect_success();
        for node in [3, 2, 1] {
            assert_eq!(count_documents(&cluster.open_collection(node, &alias), json!({"tenant": "a"})), round % 2 + 1);
        }
    }
    assert_eq!(root.get("/v1/aliases").expect_success()["aliases"][&alias], collections[1].get_name());
    set_alias(&alias, "absent").expect_error(404, "collection_not_found");
    set_alias(collections[0].get_name(), collections[1].get_name()).expect_error(409, "already_exists");
    let by_alias = cluster.open_collection(2, &alias);
    by_alias.put("", json!({"dimensions": 1})).expect_error(409, "already_exists");
    by_alias.delete("").expect_error(404, "collection_not_found");

    root.delete(&format!("/v1/aliases/{alias}")).expect_success();
    by_alias.get("").expect_error(404, "collection_not_found");
    set_alias(&alias, collections[0].get_name()).expect_success();
    collections[0].delete("").expect_success();
    root.delete(&format!("/v1/aliases/{alias}")).expect_error(404, "not_found");
}

fn find_file_with(path: &Path, text: &str) -> Option<PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().find_map(|entry| find_file_with(&entry.path(), text)),
        Err(_) => memchr::memmem::find(&std::fs::read(path).ok()?, text.as_bytes()).map(|_| path.to_owned()),
    }
}

#[test]
fn a_purge_removes_deleted_and_replaced_text_from_every_disk() {
    let mut cluster = TestCluster::start(3);
    let nodes = cluster.create_collection(json!({"dimensions": 1, "shards": 2}));
    // The first documents end up in segments, and the last ones in memtables.
    let create_line = |number: usize| match number % 10_000 {
        0 => json!({"id": number.to_string(), "text": "zzsecrettext"}),
        1 => json!({"id": number.to_string(), "text": "zzkept", "metadata": {"note": "zzsecretnote"}}),
        _ => json!({"id": number.to_string(), "text": "ticket"}),
    };
    nodes[0].load((0..20_000).map(create_line));
    nodes[0].load((20_000..20_010).map(create_line));
    assert_eq!(nodes[1].post("/delete_by_query", json!({"text": "zzsecrettext"})).expect_success()["deleted"], 3);
    nodes[1]
        .load([1, 10_001, 20_001].map(|id| json!({"op": "patch", "id": id.to_string(), "metadata": {"note": null}})));
    nodes[0].wait_until_converged(3);
    let directories: Vec<_> = cluster.list_nodes().into_iter().map(|id| cluster.get_data_directory(id)).collect();
    assert!(directories.iter().all(|directory| find_file_with(directory, "zzsecret").is_some()));

    nodes[2].post("/purge", json!({})).expect_success();
    for directory in &directories {
        assert_eq!(find_file_with(directory, "zzsecret"), None);
    }
    cluster.kill_node(3).unwrap();
    nodes[0].post("/purge?timeout_ms=3000", json!({})).expect_error(504, "outcome_unknown");
    cluster.stop_all().unwrap();
    cluster.start_all().unwrap();
    assert_eq!(count_documents(&nodes[2], json!({"text": "zzkept ticket"})), 20_007);
}
