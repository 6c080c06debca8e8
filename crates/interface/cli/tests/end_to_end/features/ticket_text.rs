//! What agents type finds the text that tickets really have, in memtables and in segments.

use raftsearch_model::json::{self, CollectionJson};
use raftsearch_oracle::Oracle;
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Resource, TestCluster, get_ids};

/// Moves the documents of a collection with one shard into a segment.
fn seal_memtable(node: &Resource) {
    node.load([json!({"id": "deleted", "text": "deleted"})]);
    node.load([json!({"op": "delete", "id": "deleted"})]);
    node.post("/purge", json!({})).expect_success();
}

/// Loads `texts` under their indexes as ids. Each case is a query and its hits in any order, or `FIRST > OTHERS`.
#[track_caller]
fn check_searches(analyzer: &str, options: Value, texts: Value, cases: &[(&str, &str)]) {
    let cluster = TestCluster::get_shared();
    let node = &cluster.create_collection(json!({"dimensions": 1, "shards": 1, "analyzer": analyzer}))[0];
    node.load(
        texts.as_array().unwrap().iter().enumerate().map(|(id, text)| json!({"id": id.to_string(), "text": text})),
    );
    let search = |&(text, _): &(&str, &str)| {
        let mut body = json!({"text": text, "consistency": "linearizable", "highlight": true, "limit": 50});
        body.as_object_mut().unwrap().extend(options.as_object().unwrap().clone());
        let response = node.search(body.clone()).expect_success();
        body["highlight"] = json!(false);
        assert_eq!(node.search_ids(body), get_ids(&response), "{text}");
        response
    };
    let responses: Vec<_> = cases.iter().map(search).collect();
    seal_memtable(node);
    let mut failures = Vec::new();
    for (case @ (text, expected), response) in cases.iter().zip(responses) {
        assert_eq!(search(case)["hits"], response["hits"], "{text}");
        assert!(response["hits"].as_array().unwrap().iter().all(|hit| hit["highlights"] != json!({})), "{text}");
        let mut ids = get_ids(&response);
        let first = if expected.contains('>') && !ids.is_empty() { ids.remove(0) + " > " } else { String::new() };
        ids.sort_by_key(|id| id.parse::<u32>().unwrap());
        let actual = first + &ids.join(" ");
        failures.extend((actual != *expected).then(|| format!("{text}: expected [{expected}], got [{actual}]")));
    }
    assert!(failures.is_empty(), "{analyzer} with {options}: {failures:#?}");
    node.delete("").expect_success();
}

#[test]
fn identifiers_are_found_by_their_whole_their_parts_and_their_unpunctuated_form() {
    let texts = json!([
        "Mail from Dana <dana.reyes@northwind.example> about the delivery that she has not had yet",
        "Dana Reyes, Northwind, for example",
        r"See C:\Scans\invoice_march.pdf and https://help.contoso.test/orders/ORD-48213?lang=de",
        "ORD-77 has 48213 items and ERR_CONN_RESET at 10.1.11.1",
        "INV2024001 for 1,250 units",
    ]);
    let cases = [
        ("reyes", "0 1"),
        ("dana.reyes@northwind.example", "0 > 1"),
        ("Northwind.example", "0 > 1"),
        ("danareyes", "0"),
        ("invoice", "2"),
        ("pdf", "2"),
        ("contoso", "2"),
        ("ord-48213", "2 > 3"),
        ("ORD48213", "2"),
        ("conn", "3"),
        ("2024001", "4"),
        ("INV-2024001", "4"),
        ("1250", "4"),
    ];
    for analyzer in ["standard", "english"] {
        check_searches(analyzer, json!({}), texts.clone(), &cases);
    }
    let cases = [("dana.reyes@northwind.example", "0"), ("ORD-48213", "2"), ("INV-2024001", "4"), ("10.11.1.1", "")];
    check_searches("standard", json!({"operator": "and"}), texts.clone(), &cases);
    check_searches("standard", json!({"syntax": "simple"}), texts, &cases);
}

#[test]
fn phone_numbers_match_in_any_format() {
    let texts = json!([
        "Call (202) 555-0143",
        "2025550143",
        "+1 202.555.0143",
        "+12025550143",
        "+49 30 7654321",
        "(415) 777-0188"
    ]);
    let mut cases =
        ["2025550143", "202-555-0143", "(202) 555 0143", "+1 202 555 0143"].map(|text| (text, "0 1 2 3")).to_vec();
    cases.push(("030/7654321", "4"));
    for options in [json!({}), json!({"operator": "and"}), json!({"syntax": "simple"})] {
        check_searches("standard", options, texts.clone(), &cases);
    }
}

#[test]
fn apostrophes_and_hyphens_are_optional() {
    let texts =
        json!(["Contoso's contract", "I can't print", "Wi-Fi drops", "wifi is slow", "O’Brien cant e-mail", "Contoso"]);
    let cases = [
        ("contoso", "0 5"),
        ("Contoso’s", "0 5"),
        ("cant", "1 4"),
        ("can't", "1 4"),
        ("can", ""),
        ("wifi", "2 3"),
        ("wi‑fi", "2 > 3"),
        ("obrien email", "4"),
    ];
    for (analyzer, operator) in [("standard", "or"), ("standard", "and"), ("english", "or"), ("english", "and")] {
        check_searches(analyzer, json!({"operator": operator}), texts.clone(), &cases);
    }
}

#[test]
fn html_bodies_match_by_their_visible_text() {
    let texts =
        json!(["<p style=\"color: red\">Caf&eacute; voucher <b>not</b>&nbsp;received</p>", "style <color> a<b"]);
    let cases = [("café", "0"), ("\"not received\"", "0"), ("style color", "1"), ("nbsp eacute p", ""), ("b", "1")];
    check_searches("standard", json!({"syntax": "simple"}), texts, &cases);
}

#[test]
fn single_characters_accents_and_emoji_match_in_every_script() {
    let texts = json!([
        "我丢了银行卡",
        "订单没有到",
        "Η παραγγελία άργησε",
        "Нужен счёт",
        "مَرْحَبًا",
        "שָׁלוֹם",
        "waiting😡",
        "👍🏽",
        "バス"
    ]);
    let cases = [
        ("卡", "0"),
        ("单", "1"),
        ("银行", "0"),
        ("行银", ""),
        ("ΠΑΡΑΓΓΕΛΙΑ", "2"),
        ("счет", "3"),
        ("مرحبا", "4"),
        ("שלום", "5"),
        ("😡", "6"),
        ("👍", "7"),
        ("パス ハス ハ", ""),
    ];
    check_searches("standard", json!({}), texts, &cases);
}

#[test]
fn compounds_are_found_by_their_parts() {
    let texts = json!([
        "Rechnungsnummer fehlt",
        "Paket fehlt",
        "Kreditkartenabrechnungen",
        "Supportanfrage",
        "Einstellung",
        "Passwortzurücksetzung"
    ]);
    let cases = [
        ("Rechnung", "0"),
        ("Nummern", "0"),
        ("Kreditkarte", "2"),
        ("Karte", "2"),
        ("Support", "3"),
        ("Passwort", "5"),
        ("Abrechnung", "2"),
        ("Stellung", ""),
    ];
    check_searches("german", json!({}), texts, &cases);
    check_searches("dutch", json!({}), json!(["factuurnummer", "pakket"]), &[("facturen", "0"), ("nummer", "0")]);
    check_searches("swedish", json!({}), json!(["leveransadressen", "paket"]), &[("leverans", "0"), ("adress", "0")]);
}

#[test]
fn phrases_keep_their_stop_words() {
    let texts = json!(["Parcel not received", "Parcel received, thanks", "Parcel was received by IT"]);
    let cases = [
        ("\"not received\"", "0"),
        ("\"parcels not received\"", "0"),
        ("parcel -\"not received\"", "1 2"),
        ("not thanks", "1"),
        ("IT", "2"),
    ];
    check_searches("english", json!({"syntax": "simple"}), texts.clone(), &cases);
    check_searches("english", json!({}), texts, &cases[3..]);
}

#[test]
fn prefixes_typing_errors_and_accents_work_with_stemming() {
    let texts =
        json!(["Installation fails", "Application crashes", "Received, but not paid", "dana@northwind.example"]);
    let cases = [("inst", "0"), ("installat", "0"), ("installation", "0"), ("installs", "0"), ("dana@north", "3")];
    check_searches("english", json!({"prefix": true, "operator": "and"}), texts.clone(), &cases);
    let cases = [("applicaton", "1"), ("aplication", "1"), ("instalaltion", "0"), ("recieving", "2"), ("note", "")];
    check_searches("english", json!({"fuzziness": "auto"}), texts, &cases);
    let texts = json!(["Alerte de sécurité", "alerte de securite", "l'ordinateur remboursé"]);
    let cases = [
        ("securite", "0 1"),
        ("sécurité", "0 1"),
        ("\"de sécurité\"", "0 1"),
        ("ordinateurs", "2"),
        ("remboursées", "2"),
    ];
    for operator in ["or", "and"] {
        check_searches("french", json!({"syntax": "simple", "operator": operator}), texts.clone(), &cases);
    }
    let cases = [("facturacion", "0 1"), ("facturación", "0 1")];
    check_searches("spanish", json!({}), json!(["facturación", "facturacion"]), &cases);
}

#[test]
fn colons_field_names_and_quotation_marks_mean_what_was_typed() {
    let texts = json!(["Export ends with Error:timeout", {"subject": "Late refund", "Body": "timeout"}, "refund late at db:5432"]);
    let cases = [
        ("Error:timeout", "0"),
        ("Error:time*", "0"),
        ("db:5432", "2"),
        ("timeout -Error:timeout", "1"),
        ("Subject:refund", "1"),
        ("body:timeout", "1"),
        ("„late refund“", "1"),
        ("« late refund »", "1"),
        ("「late refund」", "1"),
    ];
    check_searches("standard", json!({"syntax": "simple"}), texts, &cases);
}

#[test]
fn scores_of_irregular_text_equal_the_oracles() {
    let pieces = "the|not|not not not|refunds|refund|Wi-Fi|wifi|can't|dana.reyes@x.example|reyes|ORD-48213|ord48213|\
                  (202) 555-0143|2025550143|<p>Caf&eacute;</p>|résumé|resume|银行卡|卡|😡|Rechnungsnummer|Rechnung";
    let (pieces, mut random) = (Vec::from_iter(pieces.split('|')), StdRng::seed_from_u64(1));
    let mut generate_text = |max_count: usize| {
        Vec::from_iter((0..random.random_range(1..=max_count)).map(|_| *pieces.choose(&mut random).unwrap())).join(" ")
    };
    let cluster = TestCluster::get_shared();
    for analyzer in ["standard", "english", "german"] {
        let node = &cluster.create_collection(json!({"dimensions": 1, "shards": 1, "analyzer": analyzer}))[0];
        node.load((0..800).map(|id| json!({"id": id.to_string(), "text": generate_text(8)})));
        seal_memtable(node);
        node.load((700..900).map(|id| json!({"id": id.to_string(), "text": generate_text(8)})));
        let page = node.post("/scroll", json!({"limit": 1000})).expect_success();
        let (documents, _) = json::decode_scroll_page(&json::encode(&page)).unwrap();
        let collection: CollectionJson = serde_json::from_value(node.get("").expect_success()).unwrap();
        let oracle = Oracle::new(&collection.settings).unwrap();
        for body in (0..60).map(|_| json!({"text": generate_text(3), "consistency": "linearizable"})) {
            let request = json::decode_search_request(&json::encode(&body)).unwrap();
            let response = json::decode_search_response(&json::encode(&node.search(body.clone()).expect_success()));
            let result = oracle.check(&request, &documents, &response.unwrap().hits);
            assert!(result.is_ok(), "{analyzer}, {body}: {result:?}");
        }
    }
}
