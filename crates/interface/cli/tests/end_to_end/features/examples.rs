//! Each search option on a few readable tickets.

use serde_json::{Value, json};

use crate::harness::{Resource, TestCluster, get_ids};

/// Returns a function that searches four tickets with their tokens.
fn load_tickets(cluster: &TestCluster, settings: Value) -> impl Fn(Value) -> Value {
    let mut nodes = cluster.create_collection(settings);
    let tokens = nodes[0].load([
        json!({"id": "1", "text": {"subject": "Refund not received", "body": "Error ERR-4012 <b>again</b>"},
               "vector": [1, 0], "metadata": {"due": "2024-03-01T01:00:00+02:00", "user": {"name": "jo", "tier": 2}}}),
        json!({"id": "2", "text": {"subject": "Card declined", "body": "Refund, refund! Not yet received"},
               "vector": [1, 1], "metadata": {"due": "2024-02-29T23:30:00Z"}}),
        json!({"id": "3", "text": "ERR-5000 on order 4012, write to jo@example.com", "vector": [0, 1]}),
        json!({"id": "4", "text": "Invoices", "metadata": {"due": "2024-02-29T20:00:00-08:00"}}),
    ]);
    let node: Resource = nodes.remove(1);
    move |mut body| {
        body["tokens"] = tokens.clone();
        node.search(body).body
    }
}

#[test]
fn text_options_select_and_order_tickets() {
    let cluster = TestCluster::get_shared();
    let search =
        load_tickets(&cluster, json!({"dimensions": 2, "analyzer": "english", "field_weights": {"subject": 5}}));
    for (body, expected) in [
        (json!({"text": "refund"}), vec!["1", "2"]),
        (json!({"text": "refund", "field_weights": {"subject": 1}}), vec!["2", "1"]),
        (json!({"text": "refund card", "operator": "and"}), vec!["2"]),
        (json!({"text": "ERR-4012", "syntax": "simple"}), vec!["1"]),
        (json!({"text": "jo@example.com", "syntax": "simple"}), vec!["3"]),
        (json!({"text": "refund -declined", "syntax": "simple"}), vec!["1"]),
        (json!({"text": "\"received error\"", "syntax": "simple"}), vec![]),
        (json!({"text": "invo", "prefix": true}), vec!["4"]),
        (json!({"text": "invoices", "prefix": true}), vec!["4"]),
        (json!({"text": "invo ", "prefix": true}), vec![]),
        (json!({"text": "decilned", "fuzziness": "auto"}), vec!["2"]),
        (json!({"sort": [{"due": "asc"}]}), vec!["1", "2", "4", "3"]),
        (json!({"sort": [{"due": "desc"}], "offset": 1}), vec!["2", "1", "3"]),
        (json!({"filter": {"due": {"$gt": "2024-03-01T00:15:00+01:00"}}}), vec!["2", "4"]),
        (json!({"filter": {"user.tier": 2}}), vec!["1"]),
        (json!({"similar_to": "1"}), vec!["2", "3"]),
        (json!({"similar_to": "1", "min_vector_score": 0.5}), vec!["2"]),
    ] {
        assert_eq!(get_ids(&search(body.clone())), expected, "{body}");
    }
}

#[test]
fn fusion_weights_scale_each_ranking() {
    let cluster = TestCluster::get_shared();
    let search = load_tickets(&cluster, json!({"dimensions": 2}));
    let list_scores = |fusion: Value| {
        let response = search(json!({"text": "refund", "vector": [0, 1], "fusion": fusion}));
        let hits = response["hits"].as_array().unwrap().iter();
        hits.map(|hit| format!("{}={:.3}", hit["id"].as_str().unwrap(), hit["score"].as_f64().unwrap()))
            .collect::<Vec<_>>()
    };
    assert_eq!(list_scores(json!({"k": 1, "weights": {"vector": 6}})), ["3=3.000", "2=2.500", "1=1.833"]);
    assert_eq!(list_scores(json!({"method": "score", "weights": {"keyword": 0.5}})), ["2=1.305", "3=1.000", "1=0.583"]);
}

#[test]
fn hits_carry_highlights_and_only_the_included_fields() {
    let cluster = TestCluster::get_shared();
    let search = load_tickets(&cluster, json!({"dimensions": 2}));
    let body = json!({"text": "again", "highlight": true, "include_fields": ["text.subject", "metadata.user.name"]});
    let hit = &search(body)["hits"][0];
    assert_eq!(hit["highlights"], json!({"body": ["Error ERR-4012 <em>again</em>"]}));
    assert_eq!(hit["text"], json!({"subject": "Refund not received"}));
    assert_eq!(hit["metadata"], json!({"user": {"name": "jo"}}));
}

#[test]
fn bad_options_name_the_field() {
    let cluster = TestCluster::get_shared();
    let node = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    node.load([json!({"id": "plain"})]);
    for (body, fragment) in [
        (json!({"text": "a", "fuzziness": 3}), "`fuzziness` is 3"),
        (json!({"text": "a", "syntax": "lucene"}), "`syntax`"),
        (json!({"text": "a", "field_weights": {"body": -1}}), "`field_weights.body` is -1"),
        (json!({"text": "a", "fusion": {"method": "score", "k": 1}}), "`fusion.k` is 1"),
        (json!({"text": "a", "fusion": {"weights": {"vector": -1}}}), "`fusion.weights.vector` is -1"),
        (json!({"text": "a", "min_vector_score": 0}), "`min_vector_score`"),
        (json!({"text": "a", "highlight": {"size": 1}}), "`highlight`"),
        (json!({"text": "a", "include_fields": ["status"]}), "\"status\""),
        (json!({"sort": [{"a": "up"}]}), "`sort"),
        (json!({"sort": [{"a": "asc", "b": "asc"}]}), "2 keys"),
        (json!({"sort": [], "search_after": "?"}), "`search_after` is \"?\""),
        (json!({"facets": ["a", "a"]}), "twice"),
        (json!({"similar_to": "plain"}), "no vector"),
        (json!({"similar_to": "plain", "vector": [1, 0]}), "both"),
    ] {
        node.search(body).expect_invalid(fragment);
    }
    node.search(json!({"similar_to": "absent"})).expect_error(404, "not_found");
    node.post("/count", json!({"vector": [1, 0]})).expect_invalid("`vector`");
    node.post("/delete_by_query", json!({})).expect_invalid("`filter`");
    node.get("/tenants").expect_invalid("not multi-tenant");
}
