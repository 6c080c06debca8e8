//! Examples and refusals of boosts, groups, buckets and a shared tenant.

use std::time::{Duration, SystemTime};

use raftsearch_client::Client;
use raftsearch_model::{Boost, Buckets, FacetRequest, Interval, Scalar, SearchRequest};
use serde_json::{Value, json};

use crate::harness::{Resource, TestCluster, get_ids, wait_for_success};

fn load_tickets(cluster: &TestCluster) -> Vec<Resource> {
    let nodes = cluster.create_collection(json!({"dimensions": 2, "metric": "l2", "shards": 5, "multi_tenant": true}));
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let tickets = [
        ("acme", "1#0", "refund refund", [0, 1], 1, now - 900 * 86_400),
        ("acme", "1#1", "order ORD-77120 was lost", [9, 9], 1, now - 900 * 86_400),
        ("acme", "2#0", "refund for a card", [0, 2], 2, now - 60),
        ("articles", "1#0", "how to get a refund of an order", [0, 3], 1, 1_700_000_000),
    ];
    nodes[0].load(tickets.map(|(tenant, id, text, vector, ticket, created_at)| {
        json!({"tenant": tenant, "id": id, "text": text, "vector": vector,
               "metadata": {"ticket": ticket, "created_at": created_at}})
    }));
    nodes[0].wait_until_converged(3);
    nodes
}

#[test]
fn recency_counts_from_now_and_raises_negative_scores() {
    let cluster = TestCluster::get_shared();
    let nodes = load_tickets(&cluster);
    let boosts = json!([{"recency": "created_at", "half_life": "1w", "weight": 5}]);
    for (field, query) in [("text", json!("refund")), ("vector", json!([0, 0]))] {
        assert_eq!(nodes[1].search_ids(json!({"tenant": "acme", field: query}))[0], "1#0");
        assert_eq!(nodes[1].search_ids(json!({"tenant": "acme", field: query, "boosts": boosts}))[0], "2#0");
    }
}

#[test]
fn the_chunk_with_an_identifier_represents_its_group() {
    let cluster = TestCluster::get_shared();
    let body = json!({"tenant": "acme", "text": "refund ORD-77120", "vector": [0, 2], "group_by": "ticket"});
    assert_eq!(load_tickets(&cluster)[2].search_ids(body), ["1#1", "2#0"]);
}

#[test]
fn similar_to_leaves_out_only_the_document_of_its_own_tenant() {
    let cluster = TestCluster::get_shared();
    let body = json!({"tenant": "acme", "shared_tenant": "articles", "similar_to": "1#0"});
    let response = load_tickets(&cluster)[1].search(body).expect_success();
    assert_eq!(get_ids(&response), ["2#0", "1#0", "1#1"]);
    assert_eq!(response["hits"][1]["tenant"], "articles");
}

#[test]
fn the_rust_client_sends_every_option() {
    let cluster = TestCluster::get_shared();
    let name = load_tickets(&cluster)[0].get_name().to_owned();
    let years = Buckets::Histogram { interval: Interval::Year, time_zone: Some("Asia/Tokyo".into()) };
    let request = SearchRequest {
        tenant: "acme".into(),
        shared_tenant: Some("articles".into()),
        text: Some("refund order".into()),
        boosts: vec![Boost::from_recency("created_at", Duration::from_secs(86_400), 100.0)],
        group_by: Some("ticket".into()),
        facets: vec![FacetRequest::from_buckets("created_at", years)],
        consistency: raftsearch_model::Consistency::Linearizable,
        timeout: crate::harness::TIMEOUT,
        ..SearchRequest::default()
    };
    let search = async { Client::new(cluster.list_urls()).unwrap().open_collection(&name).search(request).await };
    let response = tokio::runtime::Runtime::new().unwrap().block_on(search).unwrap();
    let keys: Vec<_> = response.hits.iter().map(|hit| (&*hit.document.key.tenant, &*hit.document.key.id)).collect();
    assert_eq!(keys, [("acme", "2#0"), ("articles", "1#0"), ("acme", "1#1")]);
    assert_eq!(response.facets[0].counts[0], (Scalar::String("2023-01-01T00:00:00+09:00".into()), 1));
}

#[test]
fn an_option_that_cannot_apply_is_refused() {
    let cluster = TestCluster::get_shared();
    let nodes = load_tickets(&cluster);
    let (boost, sort) = (json!({"filter": {"a": 1}, "weight": 1000}), json!([{"a": "asc"}]));
    let create_facet = |options: Value| json!({"facets": [options]});
    for (fields, expected) in [
        (json!({"boosts": [boost], "sort": sort}), "no `sort`"),
        (json!({"boosts": [boost], "text": null, "filter": {}}), "need `text` or a vector"),
        (json!({"boosts": [boost, boost, boost]}), "product of the weights"),
        (json!({"boosts": [{"filter": {}, "weight": 0}]}), "`boosts[0].weight` is 0"),
        (json!({"boosts": [{"filter": {}, "half_life": "1d"}]}), "either `filter`"),
        (json!({"boosts": [boost, {"recency": "a"}]}), "in `boosts[1]`"),
        (json!({"boosts": [{"recency": "a", "half_life": "1M"}]}), "`half_life` is \"1M\""),
        (json!({"boosts": [{"recency": "a", "half_life": "0d"}]}), "must be positive"),
        (json!({"boosts": [{"recency": "a", "half_life": "1d", "origin": "today"}]}), "`origin` of `boosts`"),
        (json!({"group_by": "a", "sort": sort}), "no `sort`"),
        (json!({"group_by": "$id"}), "metadata key"),
        (json!({"shared_tenant": "acme"}), "another tenant"),
        (json!({"shared_tenant": ""}), "`shared_tenant`"),
        (json!({"facets": ["a", {"key": "a", "interval": "day"}]}), "give one of them a `name`"),
        (create_facet(json!({"key": "a", "interval": "day", "limit": 3})), "only one of"),
        (create_facet(json!({"key": "a", "interval": "fortnight"})), "`quarter`"),
        (create_facet(json!({"key": "a", "time_zone": "UTC"})), "only with `interval`"),
        (create_facet(json!({"key": "a", "interval": "day", "time_zone": "Mars/Olympus"})), "`time_zone`"),
        (create_facet(json!({"key": "a", "ranges": []})), "must have a range"),
        (create_facet(json!({"key": "a", "ranges": [{"from": 1, "to": "now"}]})), "as numbers or as times"),
        (create_facet(json!({"key": "a", "ranges": [{"from": "soon"}]})), "must be a time"),
        (create_facet(json!({"key": "a", "ranges": [{"from": "now", "to": "now-1d"}]})), "after its `to`"),
    ] {
        let mut body = json!({"tenant": "acme", "text": "refund"});
        body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        nodes[0].search(body).expect_invalid(expected);
    }
    for route in ["/count", "/scroll", "/delete_by_query"] {
        let body = json!({"tenant": "acme", "text": "refund", "shared_tenant": "articles"});
        nodes[0].post(route, body).expect_invalid("shared_tenant");
    }
}

#[test]
fn segments_of_version_1_serve_the_options_after_an_upgrade() {
    let Some(mut cluster) = TestCluster::start_release(1) else { return };
    let nodes = cluster.create_collection(json!({"dimensions": 1, "shards": 1, "multi_tenant": true}));
    let times = ["2024-03-15", "2024-03-31T23:00:00-02:00", "2024/4/2 10:00"].into_iter().cycle().zip(0..9000);
    nodes[0]
        .load(times.map(
            |(time, id)| json!({"tenant": "a", "id": id.to_string(), "text": "refund", "metadata": {"at": time}}),
        ));
    let options = json!({
        "boosts": [{"recency": "at", "half_life": "1d", "origin": "2024-04-03"}],
        "group_by": "at",
        "shared_tenant": "b",
        "facets": [{"key": "at", "interval": "month"}],
    });
    let mut body = json!({"tenant": "a", "text": "refund"});
    for (name, value) in options.as_object().unwrap() {
        body[name] = value.clone();
    }
    cluster.upgrade_all_nodes();
    let response = wait_for_success(|| nodes[0].search(body.clone()));
    assert_eq!(get_ids(&response), ["1001", "1", "0"]);
    let months = [("2024-03-01T00:00:00Z", 3000), ("2024-04-01T00:00:00Z", 6000)];
    assert_eq!(response["facets"]["at"], json!(months.map(|(value, count)| json!({"value": value, "count": count}))));
}
