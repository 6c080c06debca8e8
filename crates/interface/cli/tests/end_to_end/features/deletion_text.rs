//! The text of a deletion selects the same documents under every analyzer version.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::harness::{LATEST_VERSION, TestCluster};

/// A deletion's text, the documents that it selects, and those that it spares. A selected document that begins with
/// `~`, which is no part of its text, must be undecided instead.
type Case = (&'static str, &'static [&'static str], &'static [&'static str]);

fn check_cases(analyzers: &[&str], options: &Value, cases: &[Case]) {
    let mut failures = Vec::new();
    for version in 1..=LATEST_VERSION {
        let Some(mut cluster) = TestCluster::start_release(version) else { continue };
        let analyzers = analyzers.iter().filter(|&&analyzer| analyzer != "multilingual" || version > 1);
        let collections = Vec::from_iter(analyzers.map(|analyzer| {
            let settings = json!({"dimensions": 1, "shards": 1, "analyzer": analyzer, "multi_tenant": true});
            (analyzer, cluster.create_collection(settings).remove(0))
        }));
        cluster.upgrade_all_nodes();
        for (analyzer, collection) in collections {
            for (index, &(text, selected, spared)) in cases.iter().enumerate() {
                let (tenant, texts) = (index.to_string(), [selected, spared].concat());
                let create_line = |text: &&str| json!({"tenant": tenant, "id": text, "text": text.trim_start_matches('~'), "metadata": {"language": "en"}});
                collection.load(texts.iter().map(create_line));
                let mut body = options.clone();
                (body["tenant"], body["text"], body["dry_run"]) = (json!(tenant), json!(text), json!(true));
                let response = collection.post("/delete_by_query", body).expect_success();
                let (actual, undecided_ids) = (&response["sample_ids"], response["undecided_ids"].as_array().unwrap());
                let (undecided, selected): (BTreeSet<&str>, _) =
                    selected.iter().partition(|text| text.starts_with('~'));
                if *actual != json!(selected) || undecided.iter().any(|text| !undecided_ids.contains(&json!(text))) {
                    failures.push(format!("{analyzer} {version}: {text} selects {actual}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn an_identifier_matches_only_whole_and_wherever_it_is_whole() {
    let cases: &[Case] = &[
        (
            "ORD48213",
            &["(ord48213)", "ORD48213's", "订单ORD48213已", "id:ORD48213"],
            &["ORD48213-2", "EU-ORD48213", "ORD48213_2"],
        ),
        (
            "ORD-48213",
            &["ORD-48213,2,19.99", "ORD-48213.Please", "sent.ORD-48213", "_ORD-48213_"],
            &["ORD-48213_2", "EU_ORD-48213"],
        ),
        (
            "48213",
            &["#48213", "No.48213", "48212,48213", "48213 48214", "May 15 48213"],
            &["48213-2", "48213/2", "48213.50", "030 48213"],
        ),
        ("1.2.3", &["in 1.2.3.", "1.2.2,1.2.3"], &["1.2.3-beta", "1.2.3.RC1", "0.1.2.3"]),
        ("10.1.11.12", &["10.1.11.12:8080", "10.1.11.12,10.1.11.13"], &["10.11.1.12", "10.1.11.123"]),
        (
            "https://x.example/a",
            &["Link:https://x.example/a", "<a href='https://x.example/a'>b</a>"],
            &["https://x.example/a?id=2", "https://x.example/a/b"],
        ),
        (
            "jo@x.at",
            &["jo@x.at's", "mailto:jo@x.at", "?to=jo@x.at&a=1", "'jo@x.at'"],
            &["mary--jo@x.at", "_jo@x.at", "a&jo@x.at", "o'jo@x.at"],
        ),
        ("müller@x.de", &["<p>m&uuml;ller&#64;x.de</p>"], &["muller@x.de"]),
        ("田中@x.example", &["to 田中@x.example"], &["山田中@x.example", "田中 to ann@x.example"]),
        ("john.Smith", &["John.Smith"], &["John Smith", "john.smith.jr", "john.smith@x.example"]),
        ("C#", &["the c# SDK", "C#/.NET"], &["USB-C", "C++"]),
        ("$100", &["$100."], &["€100", "100%", "$100,000", "$1000"]),
        ("@sam", &["hi @Sam!"], &["sam", "jo@sam", "@sam_b"]),
    ];
    for options in [json!({}), json!({"syntax": "plain"}), json!({"syntax": "simple"})] {
        check_cases(&["english", "multilingual"], &options, cases);
    }
}

#[test]
fn a_number_matches_only_with_all_of_its_groups() {
    let cases: &[Case] = &[
        (
            "202-555-0143",
            &["~(202) 555.0143", "~2025550143", "202-555-0143X12", "~202 555 0143 24 hours"],
            &["+44 20 2555 0143", "+49 202 5550143"],
        ),
        (
            "(202) 555-0143",
            &["(303) 555-0188 (202) 555-0143 (404) 555-0199", "~303-555-0188,202-555-0143,404-555-0199"],
            &[],
        ),
        ("202-555-0143", &["303-555-0188,202-555-0143,404-555-0199"], &[]),
        ("202 555 0143", &["202 555 0143 24 hours"], &["+49 202 555 0143"]),
        ("555-0143", &["555-0143", "~555 0143"], &["(303) 555-0143", "303-555-0143", "303 555-0143"]),
        (
            "12345678",
            &["12345678 2 items", "in 2024 12345678"],
            &["4111 1234 5678 9010", "DE89 3704 1234 5678 0130 00", "123456.78"],
        ),
        ("20240315", &["order 20240315"], &["2024-03-15"]),
        ("4111 1111 1111", &["4111 1111 1111", "~4111-1111-1111"], &["4111 1111 1111 2222"]),
        ("4111 1111 1111 1111", &["2024-03-15 4111 1111 1111 1111 12/27"], &["4111 1111 1111 1112"]),
        (
            "01 23 45 67 89",
            &["Tel. 01 23 45 67 89 / 06 12 34 56 78", "06 12 34 56 78 01 23 45 67 89", "~01.23.45.67.89"],
            &[],
        ),
        ("+49 30 7654321", &["+49 30 7654321", "~+49 (0)30 7654321", "~+49307654321"], &["+49 30 7654321-12"]),
    ];
    for options in [json!({}), json!({"syntax": "plain"}), json!({"syntax": "simple"})] {
        check_cases(&["standard"], &options, cases);
    }
}

#[test]
fn an_exclusion_spares_its_documents() {
    let cases: &[Case] = &[
        (
            "spam -#keep -@dana -\"/srv/a.pdf\" -👍",
            &["spam"],
            &["spam #keep", "spam @dana", "spam /srv/a.pdf", "spam 👍"],
        ),
        ("spam -+49307654321", &["spam"], &["spam +49307654321"]),
        ("spam -jo@x.example", &["spam"], &["jo@x.example's spam"]),
        ("resolved -\"not\"", &["resolved"], &["NOT resolved", "isn't resolved"]),
        ("refund -\"not resolved\"", &["refund resolved"], &["refund not resolved"]),
        ("Order:#48213", &["Order:#48213"], &["#48213"]),
    ];
    check_cases(&["english"], &json!({"syntax": "simple"}), cases);
    check_cases(&["english"], &json!({"syntax": "simple", "operator": "or"}), &cases[..5]);
    check_cases(&["english"], &json!({}), &[("spam -keep", &[], &["keep spam"])]);
}

#[test]
fn a_word_does_not_select_its_compounds() {
    check_cases(&["german", "swedish"], &json!({}), &[("Test", &["ein Test"], &["Testkonto"])]);
}

#[test]
fn a_number_does_not_select_the_end_of_a_longer_one() {
    let cases: &[Case] = &[
        ("99€", &["99€", "price,99€", "19€,99€"], &["19,99€", "9,99€", "1.019,99€", "1019,99€"]),
        ("5%", &["5%", "2%,5%"], &["2,5%", "0,5%", ".5%"]),
        ("100€", &["100€"], &["1,100€"]),
        ("5550143", &["in 2024 5550143"], &["1-202 5550143", "1 202 5550143", "1 202 555-0143"]),
    ];
    check_cases(&["standard"], &json!({}), cases);
}

#[test]
fn an_adjacent_label_is_no_part_of_an_identifier() {
    let cases: &[Case] = &[
        ("+8613800138000", &["电话+8613800138000", "Tel+8613800138000"], &["1+8613800138000", "jo+8613800138000@x.at"]),
        ("ORD48213", &["订单-ORD48213", "ORD48213-已发货", "ORD48213.谢谢"], &["订单_ORD48213"]),
        ("jo@x.example", &[], &["山田.jo@x.example", "jo@x.example.中国"]),
    ];
    check_cases(&["standard"], &json!({}), cases);
}

#[test]
fn the_attributes_of_xml_elements_are_text() {
    let cases: &[Case] = &[
        ("jo@x.at", &["<param name='to' value='jo@x.at'/>"], &[]),
        ("spam -keep", &["spam"], &["spam <data tag='keep'>"]),
    ];
    check_cases(&["standard"], &json!({"syntax": "simple"}), cases);
}

#[test]
fn a_document_must_have_the_markup_of_the_text() {
    let cases: &[Case] = &[
        (
            "spam <script>alert</script>",
            &["<SCRIPT>alert</SCRIPT> and spam", "spam &lt;script&gt;alert&lt;/script&gt;"],
            &["spam", "spam alert", "spam <script>other</script>"],
        ),
        ("spam <style>p{}</style>", &["<style>p{}</style>spam"], &["spam", "<p>spam</p>"]),
        ("<p>spam<!--7f3a--></p>", &["<p>spam<!--7f3a--></p>"], &["<p>spam<!--0c1d--></p>", "<p>spam</p>"]),
        (
            "A-1 \"spam &lt;script&gt;alert&lt;/script&gt;\"",
            &["A-1 spam &lt;script&gt;alert&lt;/script&gt;"],
            &["A-1 spam"],
        ),
    ];
    for syntax in ["plain", "simple"] {
        let case_count = if syntax == "simple" { cases.len() } else { cases.len() - 1 };
        check_cases(&["english"], &json!({"syntax": syntax}), &cases[..case_count]);
    }
    let cases: &[Case] = &[
        (
            "offer <img src='a.png'>",
            &["an offer <img src='a.png'>"],
            &["offer", "<img src='a.png'> offer", "offer <img src='b.png'>"],
        ),
        ("<p>Order ORD-1 &amp; more</p>", &["<p>Order ORD-1 &amp; more</p>"], &["<p>Order ORD-2 &amp; more</p>"]),
    ];
    check_cases(&["english"], &json!({}), cases);
}

#[test]
fn a_word_matches_beside_punctuation_and_with_character_references() {
    let cases: &[Case] = &[("Müller", &["Name:Müller", "Müller.Please", "M&uuml;ller"], &["Müllerin"])];
    check_cases(&["standard", "english"], &json!({}), cases);
}

#[test]
fn a_number_is_whole_beside_a_sentence_but_not_in_a_fraction() {
    let cases: &[Case] = &[
        ("202-555-0143", &["sent.202-555-0143", "~Phone.(202) 555-0143"], &["v2.202-555-0143"]),
        ("(202) 555-0143", &["Phone.(202) 555-0143", "MA 02134 (202) 555-0143"], &[]),
        ("+49307654321", &["Telefon.+49307654321"], &[]),
        ("1234567", &["12,1234567", "1,1234567,open"], &["0,1234567", "3,1234567.", "0.1234567"]),
        ("4111 1111 1111 1111", &["4111 1111 1111 1111 12 times"], &["4111 1111 1111 1111 123"]),
    ];
    check_cases(&["standard"], &json!({}), cases);
}

#[test]
fn the_terms_of_one_written_word_match_only_together() {
    let cases: &[Case] = &[
        ("王小明", &["请联系王小明。"], &["王小红已把工单转给李小明"]),
        ("김민수", &["김민수입니다"], &["김민지 고객님, 상담원 박민수입니다"]),
        ("สมาน", &["คุณสมานโทรมา"], &["สมัครสมาชิกแล้วแต่ใช้งานไม่ได้"]),
        ("テスト", &["これはテストです"], &["コストが高い"]),
        ("out-of-office", &["Out-of-Office", "~out of office"], &["our office", "One of my parcels", "office out of"]),
        ("Mary-Jo", &["Mary-Jo"], &["Regards, Mary"]),
    ];
    for options in [json!({}), json!({"operator": "or"}), json!({"operator": "or", "syntax": "simple"})] {
        check_cases(&["standard", "english"], &options, cases);
    }
    let cases: &[Case] = &[("the auto-reply 王小明", &["auto-reply", "王小明"], &["the reply", "小明"])];
    check_cases(&["english"], &json!({"operator": "or"}), cases);
}

#[test]
fn a_word_in_several_scripts_matches_only_whole() {
    let cases: &[Case] = &[
        ("3号楼", &["住在3号楼里"], &["5号楼3层"]),
        ("3月5日", &["在3月5日到"], &["5月3日"]),
        ("T恤", &["买的T恤衫"], &["抚恤 t", "T 体恤"]),
        ("3月", &["3月份", "在3月"], &["3个月"]),
        ("第3", &["请看第3章"], &["第一3"]),
    ];
    for operator in ["and", "or"] {
        check_cases(&["standard"], &json!({"operator": operator}), cases);
    }
}

#[test]
fn a_tone_mark_does_not_continue_an_identifier() {
    let cases: &[Case] = &[
        ("0812345678", &["เบอร์0812345678"], &["เบอร์08123456789"]),
        ("เลขที่48213", &["ใบสั่งเลขที่48213"], &["เลขที่48214"]),
        ("spam -48213", &["spam"], &["spam เลขที่48213"]),
    ];
    check_cases(&["standard"], &json!({"syntax": "simple"}), cases);
}

#[test]
fn a_prefix_keeps_its_last_punctuation() {
    let cases: &[Case] = &[
        ("ORD-*", &["ord-1", "see ORD-X7"], &["my order", "ORD", "EU-ORD-1"]),
        ("test.*", &["test.user"], &["I tested it"]),
        ("refu*", &["refund"], &["ref"]),
        ("[SPAM]*", &["[SPAM] offer", "[spam]offer", "Re:[EXT][SPAM] a"], &["block this spammer", "[NOT SPAM] a"]),
        ("a[0]*", &["a[0] is null"], &["a[01] is null"]),
        ("2024-001-*", &["2024-001-7"], &["2024-0012-7"]),
    ];
    check_cases(&["english"], &json!({"syntax": "simple"}), cases);
    check_cases(&["standard"], &json!({"prefix": true}), &[("IT-", &["IT-7"], &["It is broken", "One item"])]);
}

#[test]
fn a_name_with_an_apostrophe_matches_its_possessive() {
    let cases: &[Case] = &[
        ("Sean O'Brien", &["Sean O'Brien's order", "Sean O’Brien’s", "Sean O'Brien"], &["Sean O'Briens' Brien"]),
        ("spam -O'Brien", &["spam"], &["O'Brien's mail went to spam"]),
    ];
    check_cases(&["standard"], &json!({"syntax": "simple"}), cases);
}

#[test]
fn an_identifier_is_whole_in_a_list_and_after_a_postcode() {
    let cases: &[Case] = &[
        (
            "202-555-0143",
            &[
                "202-555-0143/202-555-0199",
                "202-555-0199/202-555-0143",
                "~MA 02134 (202) 555-0143",
                "02134 202-555-0143",
            ],
            &["202-555-0143/2"],
        ),
        ("jo@example.com", &["al@example.com/jo@example.com"], &["al/jo@example.com"]),
    ];
    check_cases(&["standard"], &json!({}), cases);
}

#[test]
fn a_label_in_a_script_without_spaces_matches_as_text() {
    let cases: &[Case] = &[
        ("件名:返金", &["件名:返金"], &["返金"]),
        ("Re:返金処理", &["Re:返金処理"], &["返金処理"]),
        ("注文番号:48213", &["注文番号:48213"], &["48213"]),
        ("spam -状態:保留 -状態:確認中", &["spam"], &["spam 状態:保留", "spam 状態:確認中"]),
    ];
    check_cases(&["standard"], &json!({"syntax": "simple"}), cases);
}

#[test]
fn an_exclusion_applies_in_a_field_of_weight_0() {
    let cluster = TestCluster::start_with(1, |_| {});
    let collection = cluster.create_collection(json!({"dimensions": 1, "field_weights": {"note": 0}})).remove(0);
    collection.load(["keep", "A-1", "other"].map(|note| json!({"id": note, "text": {"body": "spam", "note": note}})));
    for (text, expected) in [("spam -note:keep -A-1", json!(["other"])), ("other", json!([]))] {
        let body = json!({"text": text, "syntax": "simple", "dry_run": true});
        assert_eq!(collection.post("/delete_by_query", body).expect_success()["sample_ids"], expected);
    }
}

#[test]
fn an_alternative_matches_whole_and_a_slash_separates_only_long_numbers() {
    check_cases(&["standard"], &json!({"operator": "or"}), &[("O'Brien spam", &["O'Brien", "spam"], &["Brien"])]);
    let cases: &[Case] = &[
        ("48213", &["48213/48214"], &["48213/2024-001"]),
        ("202 555 0143", &["202 555 0143/202 555 0199", "202 555 0199/202 555 0143"], &[]),
    ];
    check_cases(&["standard"], &json!({}), cases);
}

#[test]
fn asterisks_and_square_brackets_belong_to_their_word() {
    let cases: &[Case] = &[
        ("***SPAM***", &["Re: ***Spam*** offer"], &["spammer", "my spam folder", "***SPAM***MER"]),
        ("*urgent*", &["it is *urgent*!"], &["urgently", "not urgent"]),
        ("4111****", &["card 4111****"], &["41112222", "4111"]),
        ("[SPAM]", &["Re:[EXT][Spam]offer"], &["my spam folder", "[NOT SPAM]"]),
        ("[PROJ-12]", &["[PROJ-12]", "~PROJ-12"], &["[PROJ-123]"]),
    ];
    for syntax in ["plain", "simple"] {
        check_cases(&["english"], &json!({"syntax": syntax}), cases);
    }
    let cases: &[Case] = &[("\"*** SPAM ***\"", &["*** SPAM *** offer"], &["my spam folder"])];
    check_cases(&["english"], &json!({"syntax": "simple"}), cases);
}

#[test]
fn a_number_selects_neither_a_regrouped_prefix_nor_one_side_of_a_slash() {
    let cases: &[Case] = &[
        ("2024-001*", &["2024-0017", "~2024001"], &["202-400-1999"]),
        ("555.0143*", &["555.01439"], &["555-01439"]),
        ("1234567", &["1234567/1234568", "/a/1234567/b"], &["1234567/2024-001", "2024-001/1234567", "1234567/20240"]),
        ("030 7654321", &["0171 1234567/030 7654321"], &[]),
    ];
    check_cases(&["standard"], &json!({"syntax": "simple"}), cases);
}

#[test]
fn a_script_without_spaces_matches_as_written() {
    let cases: &[Case] = &[
        ("ที่3", &["วันที่3"], &["วันที่30", "วัน3"]),
        ("ที", &["ทันที"], &["วันที่"]),
        ("100元", &["价格100元", "50元,100元"], &["价格1,100元", "2.100元"]),
        ("价格100", &["价格100元"], &["价格100,50元", "价格100,000元"]),
        ("\"山田 太郎\"", &["山田\n 太郎様"], &["山田の太郎", "太郎 山田"]),
        ("๑๒", &["ห้อง๑๒"], &["๑๒๓"]),
        ("\"ที่3 ok\"", &["วันที่3 OK", "~วันที่3, ok"], &["ok วันที่3"]),
        ("\"late refu\"*", &["late refund"], &["refund late"]),
    ];
    for operator in ["and", "or"] {
        check_cases(&["standard"], &json!({"syntax": "simple", "operator": operator}), cases);
    }
}

#[test]
fn a_possessive_ending_belongs_to_its_literal() {
    let cases: &[Case] = &[
        ("麦当劳McDonald's", &["在麦当劳McDonald's吃", "麦当劳McDonald’s"], &["麦当劳 s"]),
        ("[John's]", &["[John's]"], &["[John Smith] s"]),
        ("PROJ-12's owner", &["PROJ-12's owner"], &["PROJ-123's owner"]),
        ("jo@x.example's", &["jo@x.example's order"], &["ann.jo@x.example's"]),
    ];
    check_cases(&["standard", "english"], &json!({}), cases);
}

#[test]
fn a_quotation_with_other_punctuation_is_undecided_in_every_script() {
    let cases: &[Case] = &[
        (
            "\"订单 48213\"",
            &["订单 48213", "~您的订单：48213", "~订单48213"],
            &["订单：48213-2", "48213订单", "订单号48213"],
        ),
        ("\"ジョン スミス\"", &["~ジョン・スミス様"], &["ジョンとスミス"]),
        ("\"请退款。\"", &["~请退款"], &["请退、款"]),
        ("\"3月 refund\"", &["~在3月, refund"], &["3个月 refund 3月"]),
        ("\"วันที่ ok\"", &["~วันที่: ok"], &["ok วันที่"]),
    ];
    check_cases(&["standard"], &json!({"syntax": "simple"}), cases);
}

#[test]
fn the_last_punctuation_of_a_prefix_may_have_an_asterisk() {
    let cases: &[Case] = &[("count(*)", &["select count(*) from t"], &["count *", "count(id)"])];
    check_cases(&["standard"], &json!({"prefix": true}), cases);
}

#[test]
fn a_word_without_spaces_matches_with_its_format_characters() {
    let cases: &[Case] = &[
        ("မြန်\u{200c}မာ", &["မြန်\u{200c}မာ", "မြန်မာ"], &["မာ မြန်"]),
        ("မြန်မာ", &["မြန်\u{200c}မာ", "မြန\u{200c}်မာ"], &["မြန် မာ"]),
        ("王小明", &["王\u{2060}小明", "请王小\u{ad}明来"], &["王\u{200b}小明", "小明\u{2060}王"]),
        ("王\u{2060}小明", &["请联系王\u{2060}小明", "王小明"], &["王 李小明"]),
    ];
    check_cases(&["standard"], &json!({}), cases);
}

#[test]
fn a_word_whose_parts_are_not_whole_in_it_matches_as_written() {
    let cases: &[Case] = &[
        (
            "1234567,89",
            &["1234567,89", "paid 1234567,89.", "1234567,\u{200e}89"],
            &["1234567 89", "1234567,891", "1234567"],
        ),
        ("paid (48213,100).", &["(48213,100) paid", "~48213,100 paid"], &["paid 48213 100"]),
        ("3,14159265", &["is 3,14159265"], &["3 of 14159265", "13,14159265"]),
        ("48213,48214", &["48213,48214"], &["48213", "48214 and 48213"]),
        ("48213, 48214", &["48213,48214", "48214 and 48213"], &["48213"]),
    ];
    for syntax in ["plain", "simple"] {
        check_cases(&["standard", "english"], &json!({"syntax": syntax}), cases);
    }
}

#[test]
fn an_accent_without_a_letter_is_no_part_of_a_word() {
    let cases: &[Case] = &[
        ("´PROJ-12´", &["´PROJ-12´", "PROJ-12"], &["PROJ-123"]),
        ("PROJ-12", &["´PROJ-12´", "\u{301}PROJ-12"], &["PROJ-12\u{301}"]),
        ("\u{e48}วัน", &["\u{e48}วัน"], &["ที่วัน"]),
    ];
    check_cases(&["standard"], &json!({}), cases);
}

#[test]
fn a_slash_separates_a_local_phone_number_and_the_long_numbers_of_a_path() {
    let cases: &[Case] = &[
        ("13800138000", &["13800138000/88886666", "88886666/13800138000"], &["13800138000/2"]),
        ("48213", &["https://x.example/1234567/48213", "GET /48213/1234567"], &["1234567/48213"]),
    ];
    check_cases(&["standard"], &json!({}), cases);
}
