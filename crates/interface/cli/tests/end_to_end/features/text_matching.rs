//! Markup, letter case, spellings of synonyms and identifiers, with known answers.

use serde_json::{Value, json};

use crate::harness::{LATEST_VERSION, Resource, TestCluster};

/// Creates a collection whose documents have the ids 1, 2, ... and these `texts`. Earlier ones are nearer to `[1, 0]`.
fn load_texts(cluster: &TestCluster, analyzer: &str, texts: &[&str]) -> Resource {
    let collection = cluster.create_collection(json!({"dimensions": 2, "shards": 2, "analyzer": analyzer})).remove(0);
    let create_line = |(id, text): (u32, _)| json!({"id": id.to_string(), "text": text, "vector": [1, id], "metadata": {"language": "en"}});
    collection.load((1..).zip(texts).map(create_line));
    collection
}

/// Like [`load_texts`]. The collection keeps the analyzer version of the release that `cluster` runs at first.
fn load_and_upgrade(cluster: &mut TestCluster, analyzer: &str, texts: &[&str]) -> Resource {
    let collection = load_texts(cluster, analyzer, texts);
    cluster.upgrade_all_nodes();
    collection
}

fn search_text(collection: &Resource, text: &str, mut body: Value) -> Value {
    (body["text"], body["consistency"]) = (json!(text), json!("linearizable"));
    collection.search(body).expect_success()
}

#[track_caller]
fn check_ids(collection: &Resource, options: Value, cases: &[(&str, &str)]) {
    for &(text, expected) in cases {
        let response = search_text(collection, text, options.clone());
        let mut ids = crate::harness::get_ids(&response);
        ids.sort();
        assert_eq!(ids.join(" "), expected, "{text}");
    }
}

#[test]
fn the_markup_of_ordinary_mail_is_not_indexed() {
    let texts = [
        r#"<div class="">Refund not <b class="">received</b></div>"#,
        "<p>Hi</p><script defer>tracking</script><fieldset><st1:City>Rome</st1:City></fieldset>",
        "<p>Hi</p><noscript><img src='pixel'>Enable</noscript> <!-- appended",
        "if a<b and c>d, see <data>5</data>",
    ];
    let cluster = TestCluster::get_shared();
    let cases = [
        ("class tracking fieldset city pixel", ""),
        ("\"not received\"", "1"),
        ("rome enable", "2 3"),
        ("appended", "3"),
        ("\"and c\" \"data\"", "4"),
    ];
    check_ids(&load_texts(&cluster, "standard", &texts), json!({"syntax": "simple"}), &cases);
}

#[test]
fn identifiers_and_phrases_match_in_any_case_and_only_within_their_boundaries() {
    let texts = [
        "SUP-7 202-555-0143X12",
        "SUP-8 after 7 days",
        "kim@shop.example's",
        "a&kim@shop.example",
        "東京都",
        "東京、京都",
    ];
    let cluster = TestCluster::get_shared();
    let collection = load_texts(&cluster, "standard", &texts);
    check_ids(
        &collection,
        json!({"operator": "and"}),
        &[("sup-7", "1"), ("2025550143", "1"), ("kim@shop.example", "3")],
    );
    check_ids(&collection, json!({"syntax": "simple"}), &[("\"東京都\"", "5"), ("\"東京 京都\"", "6")]);
}

#[test]
fn a_prefix_keeps_the_stop_words_of_a_query_and_counts_twice() {
    let cluster = TestCluster::get_shared();
    let collection = load_texts(&cluster, "english", &["Will is out", "ask Will", "48213 is broken"]);
    check_ids(&collection, json!({"prefix": true, "operator": "and"}), &[("Will is", "1")]);
    check_ids(&collection, json!({"prefix": true}), &[("Will is", "1 2 3")]);
    let get_score = |options| search_text(&collection, "48213", options)["hits"][0]["score"].as_f64().unwrap();
    let idf = (1.0f64 + 2.5 / 1.5).ln();
    // A fuzzy prefix also counts as the prefix without edits.
    for (is_prefix, fuzziness, expected) in [(true, 0, idf), (false, 1, idf), (true, 1, 2.0 * idf)] {
        let options = json!({"syntax": "simple", "prefix": is_prefix, "fuzziness": fuzziness});
        let added_score = get_score(options) - get_score(json!({}));
        assert!((added_score - expected).abs() < 1e-8, "{added_score} differs from {expected}");
    }
}

#[test]
fn a_rare_identifier_is_first_and_counted_although_a_required_word_is_missing() {
    let cluster = TestCluster::get_shared();
    let collection = load_texts(&cluster, "standard", &["reset", "reset", "reset", "ORD-48213 broke"]);
    let options = json!({"vector": [1, 0], "operator": "and", "rank_window": 2, "limit": 2, "track_total_hits": true});
    let response = search_text(&collection, "refund ORD-48213", options);
    assert_eq!((&response["hits"][0]["id"], &response["total_hits"]), (&json!("4"), &json!(3)));
}

#[test]
fn a_hit_is_highlighted_in_its_own_language() {
    let cluster = TestCluster::get_shared();
    let response =
        search_text(&load_texts(&cluster, "multilingual", &["refunds"]), "refund", json!({"highlight": true}));
    assert_eq!(response["hits"][0]["highlights"]["text"], json!(["<em>refunds</em>"]));
}

#[test]
fn synonyms_ignore_accents_and_hyphens_but_not_symbols() {
    for version in 2..=LATEST_VERSION {
        let Some(mut cluster) = TestCluster::start_release(version) else { continue };
        let texts = ["securite wifi", "protection wlan helpdesk", "cpp", "C++", "csharp", "C#", "USB-C"];
        let collection = load_and_upgrade(&mut cluster, "french", &texts);
        let rules = [
            ["sécurité", "protection"],
            ["Wi-Fi", "wlan"],
            ["help@acme.example", "helpdesk"],
            ["c++", "cpp"],
            ["c#", "csharp"],
        ];
        collection.put("/synonyms", json!({"rules": rules.map(|terms| json!({"terms": terms}))})).expect_success();
        let mut cases = Vec::from(["securite", "protection", "wifi", "wlan"].map(|text| (text, "1 2")));
        cases.extend([
            ("help@acme.example", "2"),
            ("usb-c", "7"),
            ("c#", "4 5 6 7"),
            ("cpp", if version == 2 { "3" } else { "3 4" }),
        ]);
        check_ids(&collection, json!({"operator": "and"}), &cases);
    }
}

#[test]
fn an_ampersand_ends_an_address() {
    let cluster = TestCluster::get_shared();
    let collection = load_texts(&cluster, "standard", &["jo@a.example&ann@b.example", "sales&ann@b.example"]);
    check_ids(&collection, json!({"operator": "and"}), &[("jo@a.example", "1"), ("ann@b.example", "1")]);
}

#[test]
fn a_synonym_with_a_leading_symbol_matches_after_brackets_and_quotes() {
    let cluster = TestCluster::get_shared();
    let texts = ["[.NET]", "“.NET”", "Runtime:.NET", "**.NET**", "使用.NET", "shop.net", "so...net"];
    let collection = load_texts(&cluster, "standard", &texts);
    collection.put("/synonyms", json!({"rules": [{"terms": ["dotnet", ".net"]}]})).expect_success();
    check_ids(&collection, json!({}), &[("dotnet", "1 2 3 4 5")]);
}

#[test]
fn a_phrase_skips_no_character_at_the_end_of_a_run() {
    let texts = ["3个月", "3月份", "在3月5日", "第一3", "请看第3章", "3개월", "3号楼2层", "เลขที่3 ห้อง"];
    let cases = [
        ("\"3月\"", "2 3"),
        ("月 -3月", "1"),
        ("\"3个月\"", "1"),
        ("\"3月5日\"", "3"),
        ("\"第3\"", "5"),
        ("\"3월\"", ""),
        ("\"号楼2\"", "7"),
        ("\"3号楼\"*", "7"),
        ("\"เลขที่3 ห้อง\"", "8"),
    ];
    for version in 2..=LATEST_VERSION {
        let Some(mut cluster) = TestCluster::start_release(version) else { continue };
        check_ids(&load_and_upgrade(&mut cluster, "standard", &texts), json!({"syntax": "simple"}), &cases);
    }
}

#[test]
fn a_phrase_skips_no_character_in_segments_of_analyzer_version_2() {
    let Some(mut cluster) = TestCluster::start_release(2) else { return };
    let collection = cluster.create_collection(json!({"dimensions": 1, "shards": 1})).remove(0);
    cluster.upgrade_all_nodes();
    let texts =
        [json!({"a": "3个月", "b": "份"}), json!({"a": "一个月", "b": "3月5日"}), json!("3月月5"), json!("deleted")];
    collection.load((1..).zip(texts).map(|(id, text): (u32, _)| json!({"id": id.to_string(), "text": text})));
    collection.post("/delete_by_query", json!({"text": "deleted"})).expect_success();
    collection.post("/purge", json!({})).expect_success();
    check_ids(&collection, json!({"syntax": "simple"}), &[("\"3月\"", "2 3"), ("\"3月5\"", "2"), ("月 -3月", "1")]);
}

#[test]
fn a_space_before_the_last_character_of_a_run_is_optional_under_analyzer_version_2() {
    let Some(mut cluster) = TestCluster::start_release(2) else { return };
    let collection =
        load_and_upgrade(&mut cluster, "standard", &["山田花", "山田 花", "山田、菊花", "山田花 ok", "山田菊花"]);
    check_ids(&collection, json!({"syntax": "simple"}), &[("\"山田 花\"", "1 2 4"), ("\"山田 花 ok\"", "4")]);
}

#[test]
fn a_phrase_skips_no_character_in_another_form_under_analyzer_version_2() {
    let texts = [
        "月份 3个\u{2f49}",
        "月份 3个&#26376;",
        "3个月ที่",
        "ガス 3カｶﾞ",
        "ガス 3カカ\u{3099}",
        "月份 3\u{2f49}",
        "ガス 3ｶﾞ",
    ];
    let Some(mut cluster) = TestCluster::start_release(2) else { return };
    let cases = [("\"3月\"", "6"), ("\"3ガ\"", "7")];
    check_ids(&load_and_upgrade(&mut cluster, "standard", &texts), json!({"syntax": "simple"}), &cases);
}

#[test]
fn a_word_without_spaces_is_found_in_a_longer_or_interrupted_run() {
    let texts = ["วันที่3", "วันที่30", "ທີ່ນີ້", "王\u{2060}小明", "မြန်\u{200c}မာ", "王\u{200b}李小明"];
    let cases = [("\"ที่3\"", "1"), ("ที่", "1 2"), ("ນີ້", "3"), ("\"王小明\"", "4"), ("\"မြန်မာ\"", "5"), ("\"王李\"", "")];
    let cluster = TestCluster::get_shared();
    check_ids(&load_texts(&cluster, "standard", &texts), json!({"syntax": "simple"}), &cases);
}

#[test]
fn a_labelled_value_is_a_phrase_in_its_field_or_after_its_label() {
    for version in 2..=LATEST_VERSION {
        let Some(mut cluster) = TestCluster::start_release(version) else { continue };
        let collection = cluster.create_collection(json!({"dimensions": 1})).remove(0);
        cluster.upgrade_all_nodes();
        collection.load([
            json!({"id": "1", "text": {"Name": "王小红和李小明", "body": "王小明"}}),
            json!({"id": "2", "text": {"Name": "是王小明", "body": "Name:李四"}}),
            json!({"id": "3", "text": {"note": "Name:王小明"}}),
        ]);
        let cases = [("Name:王小明", "2 3"), ("name:王小明*", "2 3"), ("王小 -Name:王小明", "1"), ("Name:李四", "2")];
        check_ids(&collection, json!({"syntax": "simple"}), &cases);
        check_ids(&collection, json!({"syntax": "simple", "field_weights": {"note": 0}}), &[("Name:王小明", "2")]);
        let response = search_text(&collection, "Name:王小明 -是", json!({"syntax": "simple", "highlight": true}));
        assert_eq!(response["hits"][0]["highlights"], json!({"note": ["<em>Name:王小明</em>"]}));
        let deletion = json!({"text": "Name:王小明", "syntax": "simple", "dry_run": true});
        assert_eq!(collection.post("/delete_by_query", deletion).expect_success()["sample_ids"], json!(["2", "3"]));
    }
}
