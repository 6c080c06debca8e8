//! Hybrid searches for identifiers.

use raftsearch_model::{CollectionSettings, Document, json};
use raftsearch_oracle::Oracle;
use serde_json::{Value, json};

use crate::harness::*;

const OTHER_WORDS: &str =
    "my parcel was lost and no one from your support team has answered any of my calls since last week";

#[test]
fn documents_with_the_identifiers_are_first() {
    let cluster = TestCluster::get_shared();
    for (shard_count, replica_count) in [(1, 3), (12, 1)] {
        let nodes =
            cluster.create_collection(json!({"dimensions": 2, "shards": shard_count, "replicas": replica_count}));
        // The first 60 tickets lead both rankings of a search for the other words.
        let tokens = nodes[0].load((0..400).map(|number| {
            let words = if number < 60 { OTHER_WORDS } else { "printer jam" };
            let sender = if number >= 300 { "dana.reyes@northwind.example" } else { "dana.kim@contoso.example" };
            let flight = if number == 7 { "AK6044" } else { "" };
            let text = format!("{words} ORD-2024-{number:05} {sender} {flight}");
            json!({"id": number.to_string(), "text": text, "vector": [100, number], "metadata": {"number": number}})
        }));
        let settings: CollectionSettings = serde_json::from_value(nodes[0].get("").expect_success()).unwrap();
        let search = |mut body: Value| {
            (body["vector"], body["exact"], body["tokens"]) = (json!([1, 0]), json!(true), tokens.clone());
            let response = json::encode(&nodes[1].search(body.clone()).expect_success());
            (
                json::decode_search_request(&json::encode(&body)).unwrap(),
                json::decode_search_response(&response).unwrap().hits,
            )
        };
        let all_hits = search(json!({"limit": 400, "include_vector": true})).1;
        let documents: Vec<Document> = all_hits.into_iter().map(|hit| hit.document).collect();
        let long_text = format!("{OTHER_WORDS} ORD-2024-00250");
        for (body, expected) in [
            (json!({"text": "ORD-2024-00250"}), &["250"][..]),
            (json!({"text": long_text}), &["250", "0"]),
            (json!({"text": format!("AK6044 {long_text}")}), &["250", "7"]),
            (json!({"text": long_text, "limit": 150}), &["250", "0"]),
            (json!({"text": long_text, "filter": {"number": {"$ne": 250}}}), &["0"]),
            (json!({"text": format!("{OTHER_WORDS} ORD-2024-99999")}), &["0"]),
            (json!({"text": "dana.reyes@northwind.example"}), &["300", "301", "302"]),
            (json!({"text": "dana.reyes@northwind.example ord-2024-00399"}), &["399", "300"]),
        ] {
            let (request, hits) = search(body.clone());
            let ids: Vec<_> = hits.iter().map(|hit| hit.document.key.id.as_str()).collect();
            assert_eq!(&ids[..expected.len()], expected, "{body}");
            Oracle::new(&settings).unwrap().check(&request, &documents, &hits).unwrap();
        }
        for (option, value) in
            [("prefix", json!(true)), ("fuzziness", json!("auto")), ("fusion", json!({"method": "score"}))]
        {
            assert_eq!(search(json!({"text": long_text, option: value})).1[0].document.key.id, "250", "{option}");
        }
    }
}
