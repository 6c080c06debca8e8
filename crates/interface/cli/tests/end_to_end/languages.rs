//! A language per document and per search.

use raftsearch_model::{CollectionSettings, Document, json};
use raftsearch_oracle::Oracle;
use serde_json::{Value, json};

use crate::harness::*;

/// The spellings of each language's tag, its analyzer, and its words.
const LANGUAGES: [([Option<&str>; 2], &str, &str); 4] = [
    ([Some("de"), Some("de-AT")], "german", "Rechnungen Rechnungsnummer Häuser Drucker die modem Lieferungen"),
    ([Some("EN"), Some("english")], "english", "invoices invoiced printers the modem printing deliveries"),
    ([Some("zh"), Some("zh_TW")], "standard", "银行卡 发票 打印机 modem"),
    ([None, Some("?")], "standard", "invoices Rechnungen modem"),
];

fn create_line(number: usize, language: usize) -> Value {
    let words: Vec<_> = LANGUAGES[number % 4].2.split(' ').collect();
    let text: Vec<_> =
        (0..2 + number % 7).map(|index| words[(number / 4 + index * index * number / 5) % words.len()]).collect();
    let metadata = json!({"language": LANGUAGES[language].0[number / 4 % 2]});
    json!({"id": number.to_string(), "text": text.join(" "), "vector": [50, number], "metadata": metadata})
}

#[test]
fn a_search_equals_that_of_a_collection_of_its_language() {
    let cluster = TestCluster::get_shared();
    for (shard_count, replica_count) in [(1, 3), (512, 1)] {
        let nodes = cluster.create_collection(
            json!({"dimensions": 2, "shards": shard_count, "replicas": replica_count, "analyzer": "multilingual"}),
        );
        // Every third document gets its language from a patch. The purge writes segments before that.
        nodes[0].load((0..3000).map(|number| create_line(number, (number + usize::from(number % 3 == 0)) % 4)));
        nodes[0].load([create_line(1, 1)]);
        nodes[0].post("/purge", json!({})).expect_success();
        let create_patch = |number: usize| json!({"op": "patch", "id": number.to_string(), "metadata": create_line(number, number % 4)["metadata"]});
        nodes[0].load((0..3000).step_by(3).map(create_patch));
        let settings: CollectionSettings = serde_json::from_value(nodes[0].get("").expect_success()).unwrap();
        let search = |mut body: Value| {
            (body["exact"], body["consistency"]) = (json!(true), json!("linearizable"));
            let response = json::encode(&nodes[1].search(body.clone()).expect_success());
            (
                json::decode_search_request(&json::encode(&body)).unwrap(),
                json::decode_search_response(&response).unwrap(),
            )
        };
        let all_hits = search(json!({"filter": {}, "limit": 3000, "include_vector": true})).1.hits;
        let documents: Vec<Document> = all_hits.into_iter().map(|hit| hit.document).collect();
        for (index, text) in [(0, "Rechnung Haus modem"), (1, "the invoice printer modem"), (2, "银行 modem")] {
            let ([language, _], analyzer, _) = LANGUAGES[index];
            let oracle = Oracle::new(&CollectionSettings { analyzer: analyzer.into(), ..settings.clone() }).unwrap();
            let own_documents =
                documents.iter().filter(|document| document.key.id.parse::<usize>().unwrap() % 4 == index);
            for vector in [Value::Null, json!([1, 0])] {
                let (request, response) =
                    search(json!({"text": text, "vector": vector, "language": language, "limit": 30}));
                assert_eq!(response.hits.len(), 30);
                oracle.check(&request, own_documents.clone(), &response.hits).unwrap();
            }
            assert_eq!(nodes[2].post("/count", json!({"language": language})).expect_success()["count"], 750);
        }

        // Without a language, a word matches wherever it is written.
        for word in ["invoices", "Rechnungen", "Häuser", "the", "modem", "发票"] {
            let has_word = |number: &usize| {
                create_line(*number, 0)["text"].as_str().unwrap().split(' ').any(|other| other == word)
            };
            let (_, response) = search(json!({"text": word, "track_total_hits": true, "highlight": true}));
            assert_eq!(response.total_hits, Some((0..3000).filter(has_word).count() as u64), "{word}");
            assert!(response.hits[0].highlights.as_ref().unwrap()["text"][0].contains(&format!("<em>{word}</em>")));
        }
        let (_, response) = search(json!({"text": "Haus", "language": "german", "highlight": true}));
        assert!(response.hits[0].highlights.as_ref().unwrap()["text"][0].contains("<em>Häuser</em>"));
        nodes[0].search(json!({"text": "a", "language": "klingon"})).expect_invalid("`language` is \"klingon\"");
        nodes[0].delete("").expect_success();
    }
    let nodes = cluster.create_collection(json!({"dimensions": 2, "shards": 1}));
    nodes[0].search(json!({"text": "a", "language": "de"})).expect_invalid("not `multilingual`");
}
