//! Appends, list edits and external versions.

use raftsearch_client::Client;
use raftsearch_client::model::{Change, Content, DocumentKey, Edit, ErrorCode, Operation, Text, json as model_json};
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

fn create_collection(cluster: &TestCluster) -> Resource {
    cluster.create_collection(json!({"dimensions": 2, "shards": 1})).remove(0)
}

#[test]
fn concurrent_and_repeated_appends_each_apply_once() {
    let cluster = TestCluster::get_shared();
    let nodes = cluster.create_collection(json!({"dimensions": 2, "shards": 1}));
    nodes[0].put("/documents/1", json!({"text": {"subject": "refund"}, "vector": [1, 0]})).expect_success();
    let append_comments = |first: usize| {
        for number in (first..100).step_by(4) {
            let chunks = json!([{"id": "last", "vector": [1, number]}]);
            let patch = json!({
                "append": {"comments": format!("c{number}")}, "remove_vector": true, "put_chunks": chunks, "add": {"n": number},
            });
            let [original, retry] = [number, number + 1].map(|node| {
                nodes[node % 3]
                    .send_with_key(Method::PATCH, "/documents/1", &number.to_string(), &patch)
                    .expect_success()
            });
            assert_eq!(original, retry);
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|first| drop(scope.spawn(move || append_comments(first)))));

    let document = nodes[1].get("/documents/1").expect_success();
    let comments = document["text"]["comments"].as_str().unwrap().lines();
    let mut numbers: Vec<u64> = comments.map(|comment| comment[1..].parse().unwrap()).collect();
    assert_eq!(document["metadata"]["n"], json!(numbers));
    assert_eq!(document["chunks"][0]["vector"][1].as_f64(), Some(numbers[99] as f64));
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..100));
    let search = json!({"text": "c57", "filter": {"n": 99}, "consistency": "linearizable"});
    assert_eq!(nodes[2].search_ids(search), ["1"]);
    nodes[0].wait_until_converged(3);
}

#[test]
fn lists_are_sets_in_order_of_addition() {
    let cluster = TestCluster::get_shared();
    let collection = create_collection(&cluster);
    let metadata = json!({"tags": ["a", "b", "a", 1.0], "single": "x", "empty": null, "emptied": [true]});
    collection.put("/documents/1", json!({"text": "t", "vector": [1, 0], "metadata": metadata})).expect_success();
    let patch = json!({
        "add": {"tags": ["c", "b", "c", 1, "1"], "single": "y", "empty": [1], "new": ["n"]},
        "remove": {"tags": "a", "emptied": [true], "absent": ["z"]},
        "metadata": {"status": "open"},
    });
    collection.patch("/documents/1", patch).expect_success();
    let document = collection.get("/documents/1").expect_success();
    let expected = json!({
        "tags": ["b", 1.0, "c", "1"], "single": ["x", "y"], "empty": [1], "emptied": [], "new": ["n"], "status": "open",
    });
    assert_eq!((&document["metadata"], &document["vector"]), (&expected, &json!([1.0, 0.0])));
}

#[test]
fn a_refused_edit_changes_nothing() {
    let cluster = TestCluster::get_shared();
    let collection = create_collection(&cluster);
    collection.load([
        json!({"id": "fields", "text": {"subject": "a"}, "vector": [1, 0], "metadata": {"owner": {"id": 1}}}),
        json!({"id": "plain", "text": "a"}),
    ]);
    let read_documents = || collection.post("/mget", json!({"ids": ["fields", "plain"]})).expect_success();
    let original = read_documents();
    for (id, patch, fragment) in [
        ("fields", json!({"append": {"body": "b"}, "add": {"tags": 1}}), "`remove_vector`"),
        ("fields", json!({"append": "b", "remove_vector": true}), "named fields"),
        ("plain", json!({"append": {"body": "b"}}), "one string"),
        ("fields", json!({"append": {"body": "b"}, "remove_vector": true, "add": {"owner": 2}}), "holds an object"),
        ("fields", json!({"vector": [1, 1], "remove_vector": true}), "`remove_vector`"),
        ("fields", json!({"text": {"body": null}, "append": {"body": "b"}}), "different named fields"),
        ("fields", json!({"metadata": {"tags": []}, "add": {"tags": 1}}), "both"),
        ("fields", json!({"add": {"tags": [null]}}), "`add.tags`"),
        ("fields", json!({"remove": ["tags"]}), "`remove`"),
        ("fields?external_version=1", json!({}), "`external_version`"),
    ] {
        collection.patch(&format!("/documents/{id}"), patch).expect_invalid(fragment);
    }
    for (id, text) in [("plain", json!("a".repeat(4 << 20))), ("fields", json!({"subject": "a".repeat(4 << 20)}))] {
        let patch = json!({"append": text, "remove_vector": true, "add": {"tags": 1}});
        collection.patch(&format!("/documents/{id}"), patch).expect_error(413, "too_large");
    }
    collection.put("/documents/plain", json!({"append": "b"})).expect_invalid("`append`");
    collection.patch("/documents/absent", json!({"append": "b"})).expect_error(404, "not_found");
    assert_eq!(read_documents(), original);
}

/// An entry counts each document once.
#[test]
fn many_appends_to_a_large_document_are_split_into_bounded_entries() {
    for (document_count, entry_line_counts) in [(10, 1..=8), (1, 30..=30)] {
        let cluster = TestCluster::start(3);
        let collection = create_collection(&cluster);
        let text = format!("{} ", "a".repeat(1023)).repeat(1 << 10);
        for id in 0..document_count {
            collection.put(&format!("/documents/{id}"), json!({"text": text})).expect_success();
        }
        let create_line =
            |number: usize| json!({"op": "patch", "id": number % document_count, "append": number.to_string()});
        let lines = format_lines((0..30).map(create_line));
        let send_lines =
            || collection.send_with_key(Method::POST, "/bulk?timeout_ms=60000", "key", &lines).expect_success();
        let response = send_lines();
        assert_eq!((&response["errors"], &send_lines()), (&json!(false), &response));
        let versions: Vec<_> = response["items"].as_array().unwrap().iter().map(|item| &item["version"]).collect();
        assert!(versions.chunk_by(PartialEq::eq).all(|entry| entry_line_counts.contains(&entry.len())), "{versions:?}");
        for id in 0..document_count {
            let document = collection.get(&format!("/documents/{id}")).expect_success();
            let expected = (id..30).step_by(document_count).map(|number| number.to_string());
            assert!(document["text"].as_str().unwrap().lines().skip(1).eq(expected));
        }
    }
}

#[test]
fn the_highest_external_version_wins_in_any_order_and_across_restarts() {
    let mut cluster = TestCluster::start(1);
    let collection = create_collection(&cluster);
    let orders = [[1, 2, 3], [1, 3, 2], [2, 1, 3], [2, 3, 1], [3, 1, 2], [3, 2, 1]];
    // The id is the index of the order, and the version that is a deletion.
    let cases: Vec<_> =
        (0..6).flat_map(|order| [2, 3].map(|deletion| (format!("{order}-{deletion}"), order, deletion))).collect();
    for step in 0..3 {
        let lines = cases.iter().map(|(id, order, deletion)| match orders[*order][step] {
            version if version == *deletion => json!({"op": "delete", "id": id, "external_version": version}),
            version => {
                json!({"id": id, "external_version": version, "metadata": {"a": version, "_external_version": 9}})
            }
        });
        let response = collection.send_raw(Method::POST, "/bulk", format_lines(lines)).expect_success();
        for ((_, order, _), item) in cases.iter().zip(response["items"].as_array().unwrap()) {
            let is_stale = orders[*order][..step].iter().any(|&earlier| earlier > orders[*order][step]);
            assert_eq!(item["error"]["code"].as_str(), is_stale.then_some("version_conflict"));
        }
        // A purge forces a checkpoint.
        collection.send_raw(Method::POST, "/purge", "").expect_success();
        cluster.stop_all().unwrap();
        cluster.start_all().unwrap();
    }
    for (id, _, deletion) in &cases {
        let expected = if *deletion == 3 { Value::Null } else { json!({"a": 3, "_external_version": 3}) };
        assert_eq!(collection.get(&format!("/documents/{id}")).body["metadata"], expected);
        collection.put(&format!("/documents/{id}?external_version=3"), json!({})).expect_error(409, "version_conflict");
    }
}

#[test]
fn the_client_sends_edits_and_external_versions() {
    let cluster = TestCluster::get_shared();
    let resource = create_collection(&cluster);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let collection = Client::new([cluster.get_url(1)]).unwrap().open_collection(resource.get_name());
        let (key, options) = (DocumentKey::new("", "1"), Default::default());
        let create_operation = |change| Operation { key: key.clone(), change, if_version: None };
        let content = Content { vector: Some(vec![1.0, 0.0].into()), ..Content::default() };
        let put = create_operation(Change::Put(content).with_external_version(Some(u64::MAX), false).unwrap());
        collection.write(&put, &options).await.unwrap();
        let edit = Edit {
            appended_text: Some(Text::Plain("a".into())),
            added_values: model_json::decode_metadata(r#"{"tags": ["x", "y"]}"#).unwrap(),
            removes_vector: true,
            ..Edit::default()
        };
        collection.edit(key.clone(), edit.clone()).await.unwrap();
        let removal = Edit { removed_values: model_json::decode_metadata(r#"{"tags": "x"}"#).unwrap(), ..edit };
        let stale_delete = create_operation(Change::Delete.with_external_version(Some(1), false).unwrap());
        let lines = [create_operation(Change::Edit(Box::new(removal))), put, stale_delete.clone()];
        let results = collection.write_bulk(&lines, &options).await.unwrap();
        let codes: Vec<_> = results.into_iter().map(|result| result.err().map(|error| error.code)).collect();
        assert_eq!(codes, [None, Some(ErrorCode::VersionConflict), Some(ErrorCode::VersionConflict)]);
        let error = collection.write(&stale_delete, &options).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::VersionConflict));
    });
    let document = resource.get("/documents/1").expect_success();
    assert_eq!((&document["text"], &document["vector"]), (&json!("a\na"), &Value::Null));
    assert_eq!(document["metadata"], json!({"tags": ["y", "x"], "_external_version": u64::MAX}));
}

#[test]
fn the_client_takes_no_unknown_route_for_an_absent_document() {
    let cluster = TestCluster::get_shared();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let collection = Client::new([format!("{}/v1", cluster.get_url(1))]).unwrap().open_collection("tickets");
        assert!(collection.get(&DocumentKey::new("", "1")).await.unwrap_err().to_string().contains("no route"));
    });
}
