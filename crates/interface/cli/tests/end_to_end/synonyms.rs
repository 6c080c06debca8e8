//! A tenant's synonyms.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::harness::*;

const WORDS: [&str; 9] = ["refund", "money", "back", "credit", "note", "printer", "late", "laptop", "macbook"];
const REFUND: &[&str] = &["refund", "money back", "credit note"];
const LAPTOP: &[&str] = &["laptop", "macbook"];
const TICKET_COUNT: usize = 2500;

/// Returns the subject and the body.
fn create_fields(number: usize) -> [Vec<&'static str>; 2] {
    let choose_word =
        |index: usize| WORDS[(number * 31 + index * (number / 9 % 11) + index * index * (number % 2)) % WORDS.len()];
    [(0..2).map(choose_word).collect(), (2..3 + number % 5).map(choose_word).collect()]
}

/// Returns the BM25 score of each match. A term is the sum of its phrases, and each of `required` lists terms of which
/// a match needs one.
fn compute_scores(terms: &[&[&str]], required: &[&[usize]], subject_weight: f64) -> BTreeMap<String, f64> {
    let tickets: Vec<_> = (0..TICKET_COUNT).map(create_fields).collect();
    let get_length = |fields: &[Vec<&str>; 2]| (fields[0].len() + fields[1].len()) as f64;
    let average_length = tickets.iter().map(get_length).sum::<f64>() / TICKET_COUNT as f64;
    let count_phrases = |words: &[&str], phrases: &[&str]| {
        let count_phrase = |phrase: &&str| {
            words.windows(phrase.split(' ').count()).filter(|window| window.join(" ") == *phrase).count()
        };
        phrases.iter().map(count_phrase).sum::<usize>() as f64
    };
    let weigh_term = |[subject, body]: &[Vec<&str>; 2], phrases| {
        subject_weight * count_phrases(subject, phrases) + count_phrases(body, phrases)
    };
    let frequencies: Vec<Vec<_>> =
        terms.iter().map(|phrases| tickets.iter().map(|fields| weigh_term(fields, phrases)).collect()).collect();
    let compute_idf = |frequencies: &Vec<f64>| {
        let count = frequencies.iter().filter(|&&frequency| frequency > 0.0).count() as f64;
        (1.0 + (TICKET_COUNT as f64 - count + 0.5) / (count + 0.5)).ln()
    };
    let idfs: Vec<_> = frequencies.iter().map(compute_idf).collect();
    let is_match =
        |&number: &usize| required.iter().all(|terms| terms.iter().any(|&term| frequencies[term][number] > 0.0));
    let score_ticket = |number: usize| {
        let norm = 1.2 * (0.25 + 0.75 * get_length(&tickets[number]) / average_length);
        let parts = frequencies.iter().zip(&idfs).map(|(all, idf)| idf * all[number] / (all[number] + norm));
        (number.to_string(), parts.sum::<f64>())
    };
    (0..TICKET_COUNT).filter(is_match).map(score_ticket).filter(|(_, score)| *score > 0.0).collect()
}

fn create_rules() -> Value {
    json!({"rules": [{"terms": REFUND, "also_finds": []}, {"terms": ["Laptop"], "also_finds": ["MacBook"]}]})
}

#[test]
fn scores_with_synonyms_equal_the_brute_force_scores() {
    let cluster = TestCluster::get_shared();
    for (shard_count, replica_count) in [(1, 3), (512, 1)] {
        let nodes = cluster.create_collection(
            json!({"dimensions": 1, "shards": shard_count, "replicas": replica_count, "multi_tenant": true}),
        );
        let create_line = |tenant: &str, number: usize| {
            let [subject, body] = create_fields(number).map(|words| words.join(" "));
            json!({"tenant": tenant, "id": number.to_string(), "text": {"subject": subject, "body": body}})
        };
        nodes[0].load(
            ["acme", "globex"]
                .into_iter()
                .flat_map(|tenant| (0..TICKET_COUNT).map(move |number| create_line(tenant, number))),
        );
        // The purge writes segments, and the last documents replace some of theirs.
        let replace_tickets =
            |step| nodes[0].load((0..TICKET_COUNT).step_by(step).map(|number| create_line("acme", number)));
        replace_tickets(50);
        nodes[0].post("/purge", json!({})).expect_success();
        replace_tickets(30);
        nodes[0].put("/synonyms?tenant=acme", create_rules()).expect_success();
        assert_eq!(nodes[1].get("/synonyms?tenant=acme").expect_success(), create_rules());
        let check_search = |mut body: Value, terms: &[&[&str]], required: &[&[usize]]| {
            body.as_object_mut().unwrap().entry("tenant").or_insert(json!("acme"));
            (body["track_total_hits"], body["limit"]) = (json!(true), json!(40));
            let expected = compute_scores(terms, required, body["field_weights"]["subject"].as_f64().unwrap_or(1.0));
            let mut best_scores: Vec<_> = expected.values().copied().collect();
            best_scores.sort_by(|left, right| right.total_cmp(left));
            let response = nodes[1].search(body.clone()).expect_success();
            assert!(expected.len() > 10 && response["total_hits"] == expected.len(), "{body}: {}", expected.len());
            for (hit, best_score) in response["hits"].as_array().unwrap().iter().zip(best_scores) {
                let score = hit["score"].as_f64().unwrap();
                assert!(
                    (score - best_score).abs() + (score - expected[hit["id"].as_str().unwrap()]).abs() < 1e-9,
                    "{body}: {hit}"
                );
            }
        };
        check_search(json!({"text": "refund"}), &[&["refund"], REFUND], &[]);
        check_search(json!({"text": "Money back laptop"}), &[&["money"], &["back"], &["laptop"], REFUND, LAPTOP], &[]);
        check_search(json!({"text": "refund credit note"}), &[&["refund"], &["credit"], &["note"], REFUND], &[]);
        check_search(
            json!({"text": "late money back", "operator": "and", "syntax": "simple"}),
            &[&["late"], &["money"], &["back"], REFUND],
            &[&[0], &[1, 3], &[2, 3]],
        );
        for weight in [0.0, 3.0] {
            check_search(json!({"text": "refund", "field_weights": {"subject": weight}}), &[&["refund"], REFUND], &[]);
        }
        check_search(json!({"text": "macbook back money"}), &[&["macbook"], &["back"], &["money"]], &[]);
        for (option, value) in [("synonyms", json!(false)), ("tenant", json!("globex")), ("syntax", json!("simple"))] {
            check_search(json!({"text": "\"refund\"", option: value}), &[&["refund"]], &[]);
        }
        nodes[0].delete("").expect_success();
    }
}

#[test]
fn synonyms_are_stemmed_highlighted_and_erased_but_never_widen_a_deletion() {
    let cluster = TestCluster::get_shared();
    let settings = json!({"dimensions": 1, "shards": 2, "multi_tenant": true, "analyzer": "english"});
    let collection = cluster.create_collection(settings.clone()).remove(0);
    let texts =
        ["we want our money back", "back the money", "two credit notes", "refunded", "out of office", "out the office"];
    collection
        .load(texts.iter().enumerate().map(|(id, text)| json!({"tenant": "acme", "id": id.to_string(), "text": text})));
    let rules = json!({"rules": [{"terms": REFUND}, {"terms": ["ooo", "out of office"]}]});
    collection.put("/synonyms?tenant=acme", rules.clone()).expect_success();
    let list_highlights = |text: &str| {
        let body = json!({"tenant": "acme", "text": text, "highlight": true, "consistency": "linearizable"});
        let hits = collection.search(body).expect_success()["hits"].take();
        Value::from_iter(hits.as_array().unwrap().iter().map(|hit| hit["highlights"]["text"][0].clone()))
    };
    assert_eq!(
        list_highlights("refunds"),
        json!(["<em>refunded</em>", "two <em>credit notes</em>", "we want our <em>money back</em>"])
    );
    assert_eq!(list_highlights("OOO"), json!(["<em>out of office</em>"]));
    let selection = json!({"tenant": "acme", "text": "refund"});
    assert_eq!(collection.post("/count", selection).expect_success()["count"], 3);
    for (text, expected_count) in [("refund", 0), ("refunded", 1)] {
        let deletion = collection.post("/delete_by_query", json!({"tenant": "acme", "text": text})).expect_success();
        assert_eq!(
            (&deletion["deleted"], &deletion["undecided"]),
            (&json!(expected_count), &json!(1 - expected_count))
        );
    }

    let put_rule = |rule: Value| collection.put("/synonyms?tenant=acme", json!({"rules": [rule]}));
    put_rule(json!({"terms": ["alone"]})).expect_invalid("`rules[0]` needs two");
    put_rule(json!({"terms": ["a", "?!"]})).expect_invalid("no searchable word");
    put_rule(json!({"terms": ["a", "b".repeat(257)]})).expect_error(413, "too_large");
    put_rule(json!({"terms": vec!["word"; 20_000]})).expect_error(413, "too_large");
    collection.put("/synonyms", rules.clone()).expect_invalid("`tenant`");

    let count_rules = || collection.get("/synonyms?tenant=acme").expect_success()["rules"].as_array().unwrap().len();
    assert_eq!(count_rules(), 2);
    collection.delete("/tenants/acme").expect_success();
    assert_eq!(count_rules(), 0);
    collection.put("/synonyms?tenant=acme", rules).expect_success();
    collection.delete("").expect_success();
    collection.put("", settings).expect_success();
    assert_eq!(count_rules(), 0);
}

#[test]
fn synonyms_outlive_a_reindex_into_languages() {
    let cluster = TestCluster::get_shared();
    let collection = cluster.create_collection(json!({"dimensions": 1, "shards": 1})).remove(0);
    collection.load([json!({"id": "1", "text": "Rechnungen", "metadata": {"language": "de"}})]);
    collection.put("/synonyms", json!({"rules": [{"terms": ["Faktura", "Rechnung"]}]})).expect_success();
    assert_eq!(collection.post("/count", json!({"text": "Faktura"})).expect_success()["count"], 0);
    reindex(&collection, json!({"analyzer": "multilingual", "shards": 2}));
    assert_eq!(collection.post("/count", json!({"text": "Faktura", "language": "de"})).expect_success()["count"], 1);
}
