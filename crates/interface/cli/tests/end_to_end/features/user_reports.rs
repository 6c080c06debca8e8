//! Faults that users of other search engines have reported in ranking, vector search, values and text.

use rand::prelude::*;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Resource, TestCluster, get_ids};

fn search_current(node: &Resource, mut body: Value) -> Value {
    body["consistency"] = json!("linearizable");
    node.search(body).expect_success()
}

fn generate_vector(random: &mut StdRng) -> Vec<f32> {
    (0..32).map(|_| random.random_range(-1.0..1.0)).collect()
}

#[test]
fn another_tenant_does_not_change_scores() {
    let cluster = TestCluster::get_shared();
    let node = &cluster.create_collection(json!({"dimensions": 1, "multi_tenant": true}))[0];
    node.load([("1", "late refund"), ("2", "late")].map(|(id, text)| json!({"tenant": "a", "id": id, "text": text})));
    let search = || search_current(node, json!({"tenant": "a", "text": "late refund"}))["hits"].clone();
    let hits_before = search();
    node.load((0..500).map(|id| json!({"tenant": "b", "id": id.to_string(), "text": "refund of a very long text"})));
    assert_eq!(hits_before.as_array().unwrap().len(), 2);
    assert_eq!(search(), hits_before);
}

#[test]
fn hybrid_pages_and_totals_describe_one_set() {
    let cluster = TestCluster::get_shared();
    let node = &cluster.create_collection(json!({"dimensions": 1, "metric": "dot"}))[0];
    node.load((0..500).map(|number| {
        let text = if number % 10 == 0 { "refund" } else { "other" };
        json!({"id": format!("{number:03}"), "text": text, "vector": [number], "metadata": {"text": text}})
    }));
    let search = |offset: usize, limit: usize| {
        let body = json!({"text": "refund", "vector": [1], "offset": offset, "limit": limit,
                          "track_total_hits": true, "facets": ["text"]});
        search_current(node, body)
    };
    let whole_page = search(0, 25);
    assert_eq!((0..5).flat_map(|page| get_ids(&search(page * 5, 5))).collect::<Vec<_>>(), get_ids(&whole_page));
    // The 50 keyword matches and the 50 nearest neighbors have 5 documents in common.
    assert_eq!(whole_page["total_hits"], 95);
    assert_eq!(
        whole_page["facets"]["text"],
        json!([{"value": "refund", "count": 50}, {"value": "other", "count": 45}])
    );
}

#[test]
fn cursor_pages_repeat_and_skip_nothing_through_any_node_while_the_order_changes() {
    let cluster = TestCluster::get_shared();
    for query in [json!({"text": "refund", "vector": [1]}), json!({"text": "refund"}), json!({"vector": [1]})] {
        let nodes = cluster.create_collection(json!({"dimensions": 1, "metric": "dot"}));
        let create_document = |number: usize, weight: usize| json!({"id": format!("{number:03}"), "text": "refund ".repeat(1 + weight % 50), "vector": [weight]});
        nodes[0].load((0..130).map(|number| create_document(number, number)));
        let (mut body, mut ids) = (query.clone(), Vec::new());
        for page_index in 0..14 {
            let page = search_current(&nodes[page_index % nodes.len()], body.clone());
            assert_eq!(page["cursor"].is_string(), page_index < 13, "{query}: page {page_index}");
            ids.extend(get_ids(&page));
            body["search_after"] = page["cursor"].clone();
            nodes[0].load((0..130).map(|number| create_document(number, number * (page_index + 7) % 131)));
        }
        ids.sort();
        assert_eq!(ids, Vec::from_iter((0..130).map(|number| format!("{number:03}"))), "{query}");
    }
}

#[test]
fn cursor_pages_equal_offset_pages_and_fit_no_other_order() {
    let cluster = TestCluster::get_shared();
    let node = &cluster.create_collection(json!({"dimensions": 1, "metric": "dot"}))[0];
    node.load((0..300).map(|number| json!({"id": number, "text": format!("w{}", number % 3), "vector": [number]})));
    let mut cursor = Value::Null;
    for offset in (0..240).step_by(30) {
        let page = search_current(node, json!({"text": "w0", "vector": [1], "limit": 30, "search_after": cursor}));
        let expected = search_current(node, json!({"text": "w0", "vector": [1], "limit": 30, "offset": offset}));
        assert_eq!(page["hits"], expected["hits"]);
        cursor = page["cursor"].clone();
    }
    let search = |field: &str, value: Value| node.search(json!({"text": "w0", "search_after": cursor, field: value}));
    search("offset", json!(1)).expect_invalid("only one of them");
    search("limit", json!(9761)).expect_error(413, "too_large");
    search("sort", json!([{"priority": "asc"}])).expect_invalid("another `sort`");
    let sorted_cursor = &search_current(node, json!({"sort": [{"id": "asc"}]}))["hits"][0]["cursor"];
    node.search(json!({"text": "w0", "search_after": sorted_cursor})).expect_invalid("`sort` is missing");
}

#[test]
fn selective_filters_deletions_and_identical_vectors_cost_no_hits() {
    let cluster = TestCluster::get_shared();
    let node = &cluster.create_collection(json!({"dimensions": 32, "shards": 1}))[0];
    let mut random = StdRng::seed_from_u64(1);
    let template = generate_vector(&mut random);
    node.load((0..12_000).map(|number| {
        let vector = if number % 12 == 1 { template.clone() } else { generate_vector(&mut random) };
        json!({"id": number.to_string(), "vector": vector, "metadata": {"rare": number % 1000 == 0}})
    }));
    let find_ids = |body: Value| get_ids(&search_current(node, body));
    let mut found_count = 0;
    for query in (0..20).map(|_| generate_vector(&mut random)) {
        let (exact, approximate) =
            (find_ids(json!({"vector": query, "exact": true})), find_ids(json!({"vector": query})));
        found_count += approximate.iter().filter(|id| exact.contains(id)).count();
    }
    assert!(found_count >= 190, "{found_count} of 200 neighbors");

    let filtered = json!({"vector": template, "filter": {"rare": true}});
    let nearest = find_ids(filtered.clone());
    assert_eq!(nearest.len(), 10);
    node.load(nearest[..5].iter().map(|id| json!({"op": "delete", "id": id})));
    assert_eq!(find_ids(filtered).len(), 7);
}

#[test]
fn invalid_vectors_are_refused() {
    let cluster = TestCluster::get_shared();
    let node = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    for vector in ["[0, 0]", "[NaN, 1]", "[1e39, 1]", "[1]"] {
        node.send_raw(Method::PUT, "/documents/1", format!(r#"{{"vector": {vector}}}"#)).expect_invalid("vector");
    }
    assert_eq!(node.post("/count", json!({})).expect_success()["count"], 0);
}

#[test]
fn large_integers_filter_sort_and_count_exactly() {
    let cluster = TestCluster::get_shared();
    let node = &cluster.create_collection(json!({"dimensions": 1}))[0];
    let values = [i64::MIN, i64::MIN + 1, 1 << 53, (1 << 53) + 1, 1_700_000_000_000_000_001, i64::MAX - 1, i64::MAX];
    node.load(values.iter().map(|value| json!({"id": value.to_string(), "metadata": {"n": value}})));
    for (index, value) in values.iter().enumerate() {
        let response =
            search_current(node, json!({"filter": {"n": {"$gte": value}}, "sort": [{"n": "asc"}], "facets": ["n"]}));
        assert_eq!(get_ids(&response), values[index..].iter().map(i64::to_string).collect::<Vec<_>>());
        assert_eq!(response["facets"]["n"][0], json!({"value": value, "count": 1}));
    }
}

#[test]
fn words_are_found_and_highlighted_inside_unspaced_text() {
    let cluster = TestCluster::get_shared();
    let node = &cluster.create_collection(json!({"dimensions": 1}))[0];
    let cases = [
        ("我想申请", "退款", "谢谢"),
        ("私は", "パスワード", "を忘れました"),
        ("ฉันต้องการขอ", "คืนเงิน", "ค่าสินค้า"),
        ("👨‍👩‍👧 ﬁ ", "İzmir", " 👍🏽"),
    ];
    node.load(cases.map(|(before, word, after)| json!({"id": word, "text": format!("{before}{word}{after}")})));
    for (before, word, after) in cases {
        let hit = &search_current(node, json!({"text": word, "highlight": true}))["hits"][0];
        assert!(hit["keyword_score"].as_f64().unwrap() > 0.0);
        assert_eq!(hit["highlights"]["text"], json!([format!("{before}<em>{word}</em>{after}")]));
    }
}
