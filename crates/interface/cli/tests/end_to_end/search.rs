//! The fields of a search and of its response.

use std::f64::consts::FRAC_1_SQRT_2;

use serde_json::{Value, json};

use crate::harness::*;

#[track_caller]
fn assert_close(actual: &Value, expected: f64) {
    assert!((actual.as_f64().unwrap() - expected).abs() < 1e-9, "{actual} differs from {expected}");
}

#[test]
fn scores_follow_their_formulas() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    let tokens = collections[0].load([
        json!({"id": "a", "text": {"subject": "Refund", "body": "refund délayed"}, "vector": [0, 2], "metadata": {"n": 1}}),
        json!({"id": "b", "text": "ＲＥＦＵＮＤ"}),
        json!({"id": "c", "vector": [3, 3]}),
    ]);
    let compute_bm25 = |df: f64, tf: f64, length: f64| {
        (1.0 + (2.0 - df + 0.5) / (df + 0.5)).ln() * tf / (tf + 1.2 * (0.25 + 0.75 * length / (4.0 / 2.0)))
    };
    let score_of_a = compute_bm25(2.0, 2.0, 3.0) + compute_bm25(1.0, 1.0, 3.0);
    let text = "refund delayed REFUND";

    let keyword = collections[1].search(json!({"text": text, "tokens": tokens})).expect_success();
    assert_eq!(get_ids(&keyword), ["a", "b"]);
    assert_close(&keyword["hits"][0]["score"], score_of_a);
    assert_close(&keyword["hits"][1]["keyword_score"], compute_bm25(2.0, 1.0, 1.0));

    let search = json!({"text": text, "vector": [1, 0], "tokens": tokens, "fusion": {"method": "rrf", "k": 10}});
    let hybrid = collections[2].search(search).expect_success();
    assert_eq!(get_ids(&hybrid), ["a", "c", "b"]);
    let [a, c, b] = [0, 1, 2].map(|rank| &hybrid["hits"][rank]);
    assert_close(&a["score"], 1.0 / 11.0 + 1.0 / 12.0);
    assert_close(&a["keyword_score"], score_of_a);
    assert_close(&c["vector_score"], FRAC_1_SQRT_2);
    assert_eq!([c.get("keyword_score"), b.get("vector_score")], [Some(&Value::Null); 2]);
    assert_eq!((&a["text"]["subject"], &a["metadata"]), (&json!("Refund"), &json!({"n": 1})));
    assert!(a["version"].is_u64() && a.get("tenant").is_none() && a.get("vector").is_none(), "{a}");
    assert_eq!((&hybrid["total_shards"], &hybrid["unreachable_shards"]), (&json!(3), &json!([])));
    assert!(hybrid["took_ms"].is_number() && hybrid.get("positions").is_none());
}

#[test]
fn vector_scores_are_exact_under_each_metric() {
    let cluster = TestCluster::get_shared();
    for (metric, expected) in [("cosine", 0.6), ("dot", 6.0), ("l2", -17.0)] {
        let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1, "metric": metric}))[0];
        let tokens = collection.load([json!({"id": "a", "vector": [3, 4]})]);
        for exact in [false, true] {
            let search = json!({"vector": [2, 0], "exact": exact, "include_vector": true, "tokens": tokens});
            let hit = &collection.search(search).expect_success()["hits"][0];
            assert_close(&hit["score"], expected);
            assert_eq!((&hit["vector_score"], &hit["vector"]), (&hit["score"], &json!([3.0, 4.0])));
        }
    }
}

#[test]
fn extreme_vectors_are_ranked() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 1}))[0];
    let vectors = [("huge", [3e38, 3e38]), ("tiny", [1e-44, 0.0]), ("unit", [0.0, 1.0])];
    let tokens = collection.load(vectors.map(|(id, vector)| json!({"id": id, "vector": vector})));
    for vector in [[1.0, 0.0], [3e38, 0.0], [1e-44, 0.0]] {
        assert_eq!(collection.search_ids(json!({"vector": vector, "limit": 2, "tokens": tokens})), ["tiny", "huge"]);
    }
}

#[test]
fn pages_neither_repeat_nor_skip() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 4}))[0];
    let tokens = collection.load(generate_tickets(120));
    let tied = collection.search_ids(json!({"text": "ticket", "offset": 100, "tokens": tokens}));
    assert_eq!(tied, (100..110).map(|number| number.to_string()).collect::<Vec<_>>());

    let create_page =
        |offset, limit| json!({"text": "ticket", "vector": [0, 1], "offset": offset, "limit": limit, "tokens": tokens});
    let pages: Vec<_> = (0..19).flat_map(|page| collection.search_ids(create_page(7 * page, 7))).collect();
    assert_eq!((pages.len(), std::collections::BTreeSet::from_iter(&pages).len()), (120, 120));
    for limit in [1, 50, 60, 101, 1000] {
        assert_eq!(collection.search_ids(create_page(0, limit)), pages[..limit.min(120)]);
    }
    assert!(collection.search_ids(create_page(0, 0)).is_empty());
    assert!(
        collection.search_ids(json!({"text": "ticket", "vector": [0, 1], "limit": 0, "rank_window": 1})).is_empty()
    );
    assert!(collection.search_ids(json!({"text": "ticket", "limit": 0})).is_empty());
    assert!(collection.search_ids(json!({"vector": [0, 1], "limit": 0})).is_empty());
}

#[test]
fn filters_follow_their_definitions() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 2}))[0];
    let values = [json!(2), json!(2.0), json!("2"), json!([1, 5]), json!(9007199254740993_u64), json!(true)];
    let metadata = values.into_iter().map(|value| json!({"k": value})).chain([json!({"other": 1})]);
    let lines = ('a'..)
        .zip(metadata)
        .map(|(id, metadata)| json!({"id": id, "text": "x", "vector": [1, 0], "metadata": metadata}));
    let tokens = collection.load(lines);
    for (filter, expected) in [
        (json!({}), "abcdefg"),
        (json!({"k": 2}), "ab"),
        (json!({"k": {"$eq": "2"}}), "c"),
        (json!({"k": {"$ne": 2.0}}), "cdefg"),
        (json!({"k": {"$gt": 2}}), "de"),
        (json!({"k": {"$gte": 2, "$lte": 2}}), "abd"),
        (json!({"k": {"$lt": 2}}), "d"),
        (json!({"k": {"$gt": 9007199254740992_u64}}), "e"),
        (json!({"k": {"$in": [5, true]}}), "df"),
        (json!({"k": {"$in": []}}), ""),
        (json!({"k": {"$nin": [5, 2]}}), "cefg"),
        (json!({"k": {"$exists": false}}), "g"),
        (json!({"$or": [{"other": 1}, {"$and": [{"k": 1}, {"k": 5}]}]}), "dg"),
    ] {
        for (field, query) in [("text", json!("x")), ("vector", json!([1, 0]))] {
            let ids = collection.search_ids(json!({field: query, "filter": filter, "tokens": tokens}));
            assert_eq!(ids.concat(), expected, "{field} search with {filter}");
        }
    }
}

#[test]
fn any_string_is_a_valid_text() {
    let cluster = TestCluster::get_shared();
    let collection = &cluster.create_collection(json!({"dimensions": 2, "shards": 2}))[0];
    let tokens = collection.load([json!({"id": "a", "text": "請求書の返金をお願いします"})]);
    for text in ["", " ", "\"(*:-\\", "\u{0}🙂İ", &"x".repeat(100_000)] {
        assert!(collection.search_ids(json!({"text": text, "tokens": tokens})).is_empty());
    }
    assert_eq!(collection.search_ids(json!({"text": "返金", "tokens": tokens})), ["a"]);
}

#[test]
fn each_consistency_level_keeps_its_promise_through_every_node() {
    let cluster = TestCluster::get_shared();
    let collections = cluster.create_collection(json!({"dimensions": 2, "shards": 3}));
    for round in 0..30 {
        let (writer, reader) = (&collections[round % 3], &collections[round / 3 % 3]);
        let (path, text) = (format!("/documents/{round}"), format!("term{round}"));
        let write = writer.put(&path, json!({"text": text})).expect_success();
        let (consistency, tokens) = match round % 4 {
            0 => ("local", json!([write["token"]])),
            1 => ("validated", json!([write["token"]])),
            _ => ("linearizable", json!([])),
        };
        let search = json!({"text": text, "consistency": consistency, "tokens": tokens, "include_positions": true});
        let response = reader.search(search).expect_success();
        assert_eq!(response["hits"][0]["version"], write["version"], "{consistency}");
        assert_eq!(response["positions"].as_object().unwrap().len(), 3);
        assert!(response["positions"][write["shard"].to_string()].as_u64() >= write["version"].as_u64());

        writer.delete(&path).expect_success();
        assert!(reader.search_ids(json!({"text": text})).is_empty());
    }
}
