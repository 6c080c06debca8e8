//! Timestamps, null, `$id`, `$prefix`, `$elemMatch`, wide integers and sort orders, with known answers.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Resource, TestCluster, get_ids};

/// Creates a collection whose documents have the ids 1, 2, ... and these `metadata` objects.
pub(super) fn load_metadata(cluster: &TestCluster, metadata: Value) -> Resource {
    let collection = cluster.create_collection(json!({"dimensions": 1, "shards": 3})).remove(0);
    let documents = (1..).zip(metadata.as_array().unwrap());
    collection.load(documents.map(|(id, metadata)| json!({"id": id.to_string(), "metadata": metadata})));
    collection
}

#[track_caller]
pub(super) fn find_ids(collection: &Resource, field: &str, value: Value) -> String {
    collection.search_ids(json!({field: value, "consistency": "linearizable"})).join(" ")
}

#[track_caller]
fn check_filters(collection: &Resource, cases: Value) {
    for case in cases.as_array().unwrap() {
        assert_eq!(find_ids(collection, "filter", case[0].clone()), case[1], "{}", case[0]);
    }
}

pub(super) fn format_days_ago(day_count: i64) -> String {
    (jiff::Timestamp::now() - jiff::SignedDuration::from_hours(24 * day_count)).to_string()
}

#[test]
fn timestamps_compare_and_sort_as_instants_and_are_returned_as_written() {
    let cluster = TestCluster::get_shared();
    let values =
        ["2024-03-15T10:00:00Z", "2024-03-16 01:30:00 +0530", "2024-03-15", "2024-03-15T20:00:00-08:00", "unknown"];
    let collection = load_metadata(&cluster, json!(values.map(|value| json!({"at": value}))));
    let cases = json!([
        [{"at": {"$gte": "2024-03-15 00:00:00", "$lte": "2024-03-15 23:59:59"}}, "1 2 3"],
        [{"at": {"$lte": "2024-03-15"}}, "1 2 3"],
        [{"at": {"$lt": "2024-03-15"}}, ""],
        [{"at": {"$gt": "2024-03-15"}}, "4"],
        [{"at": "2024-03-15"}, "1 2 3"],
        [{"at": {"$ne": "2024-03-15"}}, "4 5"],
        [{"at": {"$in": ["2024-03-15 20:00", "2024-03-16", "unknown"]}}, "2 4 5"],
        [{"at": {"$gte": "2024-03", "$lte": "2024-03"}}, "1 2 3 4"],
        [{"at": {"$gte": "2024-3", "$lte": "2024/03"}}, "1 2 3 4"],
        [{"at": {"$lt": "yesterday"}}, "5"],
        [{"at": {"$prefix": "2024-03-15"}}, "1 3 4"],
    ]);
    check_filters(&collection, cases);
    assert_eq!(find_ids(&collection, "sort", json!([{"at": "asc"}])), "3 1 2 4 5");
    assert_eq!(collection.get("/documents/2").expect_success()["metadata"]["at"], values[1]);
    for bound in ["2024-02-31", "2024-13-5", "2024-03-15T25:00", "now-30", "now-30 days", "now()", "now-9000y"] {
        collection.search(json!({"filter": {"at": {"$lt": bound}}})).expect_invalid(bound);
    }
    collection.search(json!({"filter": {"at": "now/d"}})).expect_invalid("relative time");
}

#[test]
fn relative_bounds_count_from_the_present() {
    let cluster = TestCluster::get_shared();
    let collection = load_metadata(&cluster, json!([-3, 3, 40, 400].map(|days| json!({"at": format_days_ago(days)}))));
    let cases = json!([
        [{"at": {"$gte": "now-30d", "$lte": "now"}}, "2"],
        [{"at": {"$gt": "now+1d/d"}}, "1"],
        [{"at": {"$lt": "now-1y"}}, "4"],
    ]);
    check_filters(&collection, cases);
}

#[test]
fn null_matches_a_missing_key_and_sorts_last() {
    let cluster = TestCluster::get_shared();
    let collection = load_metadata(&cluster, json!([{"a": "kim"}, {"a": null}, {"a": "lee"}, {"a": [null, "jo"]}]));
    collection.patch("/documents/1", json!({"metadata": {"a": null}})).expect_success();
    let cases = json!([
        [{"a": null}, "1 2 4"],
        [{"a": {"$ne": null}}, "3"],
        [{"a": {"$in": [null, "lee"]}}, "1 2 3 4"],
        [{"a": {"$exists": false}}, "1"],
    ]);
    check_filters(&collection, cases);
    assert_eq!(find_ids(&collection, "sort", json!([{"a": "asc"}])), "4 3 1 2");
    assert_eq!(find_ids(&collection, "sort", json!([{"a": "desc"}])), "3 4 1 2");
}

#[test]
fn element_matches_and_ids_select_documents() {
    let cluster = TestCluster::get_shared();
    let metadata = json!([
        {"f": [{"id": 1, "value": "gold"}, {"id": 2, "value": "red"}], "n": [1, 9]},
        {"f": [{"id": 1, "value": "silver"}, {"id": 2, "value": "gold"}], "n": [5]},
        {"f": [{"id": 1}], "n": 5},
    ]);
    let cases = json!([
        [{"f.id": 1, "f.value": "gold"}, "1 2"],
        [{"f": {"$elemMatch": {"id": 1, "value": "gold"}}}, "1"],
        [{"f": {"$elemMatch": {"id": 1, "value": {"$ne": "gold"}}}}, "2 3"],
        [{"n": {"$elemMatch": {"$gt": 2, "$lt": 8}}}, "2"],
        [{"$id": 2}, "2"],
        [{"$id": {"$nin": ["1", "7"]}}, "2 3"],
        [{"$or": [{"$id": {"$gte": "3"}}, {"f.value": {"$prefix": "r"}}]}, "1 3"],
    ]);
    let collection = load_metadata(&cluster, metadata);
    check_filters(&collection, cases);
    collection.search(json!({"filter": {"$id": {"$lt": 10}}})).expect_invalid("bytewise");
}

#[test]
fn integers_beyond_64_bits_keep_their_digits() {
    let cluster = TestCluster::get_shared();
    let collection = load_metadata(&cluster, json!([{}]));
    let numbers = ["89014103211118510721", "89014103211118510720"];
    let put_number = |id, number| {
        collection.send_raw(Method::PUT, &format!("/documents/{id}"), format!(r#"{{"metadata": {{"sim": {number}}}}}"#))
    };
    (1..).zip(numbers).for_each(|(id, number)| drop(put_number(id, number).expect_success()));
    collection.patch("/documents/1", json!({"metadata": {"other": 1}})).expect_success();
    let body = format!(
        r#"{{"filter": {{"sim": {}}}, "facets": ["sim"], "include_fields": ["metadata.sim"], "timeout_ms": 60000}}"#,
        numbers[0]
    );
    let response = collection.build_request(Method::POST, "/search").body(body).send().unwrap().text().unwrap();
    assert_eq!(get_ids(&response.parse().unwrap()), ["1"]);
    assert_eq!(response.matches(numbers[0]).count(), 2, "{response}");
    assert_eq!(find_ids(&collection, "sort", json!([{"sim": "asc"}])), "2 1");
    put_number(3, "170141183460469231731687303715884105728").expect_invalid("must be a string");
}

#[test]
fn hits_sort_by_id_and_by_score() {
    let cluster = TestCluster::get_shared();
    let collection = cluster.create_collection(json!({"dimensions": 1, "metric": "dot", "replicas": 1})).remove(0);
    let documents = (1..).zip([("refund a b", 2, 1), ("refund", 3, 0), ("refund a", 1, 1)]);
    let tokens = collection.load(documents.map(|(id, (text, component, priority))| {
        json!({"id": id.to_string(), "text": text, "vector": [component], "metadata": {"priority": priority}})
    }));
    let search = |mut body: Value, sort: Value| {
        (body["sort"], body["tokens"]) = (sort, tokens.clone());
        collection.search(body)
    };
    let (keyword, vector) = (json!({"text": "refund"}), json!({"vector": [1]}));
    let hybrid = json!({"text": "refund", "vector": [1]});
    for (body, sort, expected) in [
        (&keyword, json!([{"id": "desc"}]), "3 2 1"),
        (&vector, json!([{"_id": "desc"}]), "3 2 1"),
        (&hybrid, json!([{"priority": "desc"}, {"$id": "desc"}]), "3 1 2"),
        (&keyword, json!([{"_score": "asc"}]), "1 3 2"),
        (&keyword, json!([{"priority": "desc"}, {"_score": "desc"}]), "3 1 2"),
        (&vector, json!([{"_score": "asc"}]), "3 1 2"),
    ] {
        assert_eq!(get_ids(&search(body.clone(), sort.clone()).expect_success()).join(" "), expected, "{sort}");
    }
    let weighted = json!({"text": "refund a", "field_weights": {"text": 2}});
    for body in [&keyword, &weighted, &vector, &hybrid] {
        let [ranked, sorted] = [json!(null), json!([{"_score": "desc"}])].map(|sort| {
            let mut hits = search(body.clone(), sort).expect_success()["hits"].take();
            hits.as_array_mut().unwrap().iter_mut().for_each(|hit| hit["cursor"] = Value::Null);
            hits
        });
        assert_eq!(sorted, ranked);
    }
    search(hybrid, json!([{"_score": "asc"}])).expect_invalid("`_score`");
    let cursor = search(keyword, json!([{"id": "desc"}])).expect_success()["hits"][0]["cursor"].take();
    assert_eq!(get_ids(&search(json!({"search_after": cursor}), json!([{"id": "desc"}])).expect_success()), ["2", "1"]);
    search(json!({"search_after": cursor}), json!([{"priority": "asc"}])).expect_invalid("another `sort`");
}

#[test]
fn a_blank_text_leaves_the_selection_to_the_filter() {
    let cluster = TestCluster::get_shared();
    let collection = load_metadata(&cluster, json!([{"status": "open"}, {"status": "closed"}]));
    let body = json!({"text": " ", "filter": {"status": "open"}, "consistency": "linearizable", "timeout_ms": 60_000});
    assert_eq!(collection.search_ids(body.clone()), ["1"]);
    assert_eq!(collection.post("/count", body.clone()).expect_success()["count"], 1);
    assert_eq!(collection.post("/scroll", body).expect_success()["documents"][0]["id"], "1");
}

#[test]
fn month_and_year_bounds_compare_with_timestamps_and_with_stored_months() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 1, "shards": 1}))[0];
    let values = ["2024-05", "2024-06", "2024-06-30T23:00:00Z", "2025-01-01T00:00:00Z", "", "unknown"];
    let tokens =
        collection.load(values.iter().enumerate().map(|(id, value)| json!({"id": id, "metadata": {"at": value}})));
    for (range, expected) in [
        (json!({"$gte": "2024-06"}), "1 2 3"),
        (json!({"$lte": "2024-06"}), "0 1 2"),
        (json!({"$gte": "2024", "$lt": "2025"}), "0 1 2"),
    ] {
        assert_eq!(
            collection.search_ids(json!({"filter": {"at": range}, "tokens": tokens})).join(" "),
            expected,
            "{range}"
        );
    }
}

#[test]
fn years_and_months_are_periods_in_every_century_and_spelling() {
    let cluster = TestCluster::get_shared();
    let values = ["2024-12-15T10:00:00Z", "2024/2", "2024/10", "20/03/2025"];
    let collection = load_metadata(&cluster, json!(values.map(|value| json!({"at": value, "list": [value]}))));
    let cases = json!([
        [{"at": {"$gte": "1899", "$lte": "9999"}}, "1 2 3 4"],
        [{"at": {"$lt": "2100-01"}}, "1 2 3"],
        [{"at": {"$lt": "2024/3"}}, "2"],
        [{"list": {"$elemMatch": {"$gte": "2024/3"}}}, "1 3"],
    ]);
    check_filters(&collection, cases);
    for bound in ["2024-13", "2100-02-31"] {
        collection.search(json!({"filter": {"at": {"$lt": bound}}})).expect_invalid(bound);
    }
}

#[test]
fn a_cursor_fits_only_its_own_sort_keys() {
    let cluster = TestCluster::get_shared();
    let collection = load_metadata(&cluster, json!([{"a": 1, "b": 2}, {"a": 2, "b": 1}]));
    let search = |key: &str, cursor: &Value| {
        collection.search(json!({"sort": [{key: "asc"}], "search_after": cursor, "consistency": "linearizable"}))
    };
    let cursor = search("a", &Value::Null).expect_success()["hits"][0]["cursor"].take();
    assert_eq!(get_ids(&search("a", &cursor).expect_success()), ["2"]);
    search("b", &cursor).expect_invalid("another `sort`");
}

#[test]
fn the_result_set_of_a_sorted_vector_search_ignores_the_limit() {
    let cluster = TestCluster::get_shared();
    let collection = cluster.create_collection(json!({"dimensions": 2})).remove(0);
    collection.load((0..80).map(|id| json!({"id": id.to_string(), "vector": [1, id]})));
    let body = json!({"vector": [1, 0], "sort": [{"$id": "asc"}], "limit": 70, "track_total_hits": true});
    assert_eq!(collection.search(body).expect_success()["total_hits"], 50);
}
