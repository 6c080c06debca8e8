//! What a deletion finds only in the metadata, in the id or in an encoding makes a document undecided.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use encoding_rs::Encoding;
use proptest::prelude::*;
use raftsearch_analyzer::Analyzer;
use raftsearch_model::{
    Content, FieldWeights, HiddenFields, Metadata, Operator, Result, SearchRequest, Syntax, Text, TextCondition,
    TextOptions,
};
use raftsearch_textquery::{StoredDocument, TextSelection, Verdict};
use serde_json::{Value, json};

const ADDRESS: &str = "jo.smith@example.com";

fn create_analyzer() -> Analyzer {
    Analyzer::new("standard", 4).unwrap()
}

fn create_options() -> TextOptions {
    TextOptions { syntax: Syntax::Simple, operator: Operator::And, ..TextOptions::default() }
}

fn parse_selection(text: &str) -> Result<TextSelection> {
    let (weights, hidden_fields) = (FieldWeights::new(), HiddenFields::default());
    TextSelection::new(create_analyzer(), text, &create_options(), &weights, &hidden_fields, false)
}

fn parse_negation(text: &str) -> TextSelection {
    let condition =
        TextCondition { text: text.into(), options: create_options(), is_scored: false, encoded_query: Vec::new() };
    let request = SearchRequest::default();
    TextSelection::from_condition(create_analyzer(), &condition, true, &request, &FieldWeights::new()).unwrap()
}

fn classify_document(selection: &TextSelection, id: &str, text: &str, metadata: Value) -> Verdict {
    let metadata = Metadata::from_object(metadata.as_object().unwrap());
    let content = Content { text: Some(Text::Plain(text.into())), metadata, ..Content::default() };
    selection.classify_document(create_analyzer(), &StoredDocument::new(id, &content))
}

#[test]
fn an_excluded_word_in_a_tag_or_an_encoding_makes_a_document_undecided() {
    let base64 = STANDARD.encode("a legal hold");
    for (word, value, expected) in [
        ("hold", "legal-hold", Verdict::Undecided),
        ("\"legal hold\"", "legal_hold", Verdict::Undecided),
        ("\"legal hold\"", "legal%20hold", Verdict::Undecided),
        ("\"legal hold\"", "legal ho=\r\nld", Verdict::Undecided),
        ("Müller", "M=C3=BCller", Verdict::Undecided),
        ("Müller", "M=C3=BCller=\r\n and", Verdict::Undecided),
        ("hold", &base64, Verdict::Undecided),
        ("hold", "threshold", Verdict::Selected),
    ] {
        let exclusion = parse_selection(&format!("spam -{word}")).unwrap();
        for selection in [&exclusion, &parse_negation(word)] {
            let metadata = json!({"labels": [{"name": value}]});
            assert_eq!(classify_document(selection, "1", "spam", metadata), expected, "{word} in {value}");
        }
        // In a text, a search finds the word in these values, which spares the document.
        let expected = if value.contains(['-', '_', '%']) { Verdict::Spared } else { expected };
        assert_eq!(classify_document(&exclusion, "1", &format!("spam {value}"), json!({})), expected, "{value}");
    }
}

#[test]
fn an_address_in_wrapped_or_nested_encodings_makes_a_document_undecided() {
    let selection = parse_selection(ADDRESS).unwrap();
    let body = STANDARD.encode(format!("Hello dear customer service team, please write to {ADDRESS} today"));
    let wrap_lines = |separator| [&body[..76], &body[76..]].join(separator);
    let (start, end) = ADDRESS.split_at(17);
    for text in [
        wrap_lines("\n> > "),
        wrap_lines(" "),
        wrap_lines("<br>"),
        wrap_lines("<br>&gt; "),
        wrap_lines("\\r\\n"),
        wrap_lines("%0A"),
        format!("To: =?utf-8?B?{}?=\r\n =?utf-8?b?{}?=", STANDARD.encode(start), STANDARD.encode(end)),
        format!("To: =?utf-8?Q?{start}?=\r\n =?utf-8?Q?{end}?="),
        STANDARD.encode("https://shop.example/u?email=jo.smith%40example.com"),
        STANDARD.encode("<p>Write to jo.smith&#64;<b>example</b>.com</p>"),
        STANDARD.encode(r#"{"sub": "jo.smith\u0040example.com"}"#),
        "> /u?email=3Djo.smith%4=\n> 0example.com".into(),
        r"jo.smith\\u0040example.com".into(),
        "> jo.smith<sp=\n> an>=40</span>example.com".into(),
    ] {
        assert_eq!(classify_document(&selection, "1", &text, json!({})), Verdict::Undecided, "{text}");
        assert_eq!(classify_document(&selection, "1", "", json!({"raw": text})), Verdict::Undecided, "{text}");
    }
}

#[test]
fn a_name_in_another_charset_or_order_of_encodings_makes_a_document_undecided() {
    let encode = |label: &str, text| Encoding::for_label(label.as_bytes()).unwrap().encode(text).0;
    let mut cases = vec![
        ("José Müller", STANDARD.encode(encode("latin1", "Hallo, hier ist José Müller aus Berlin"))),
        ("José Müller", "?state=%7B%22name%22%3A%20%22Jos%5Cu00e9%20M%5Cu00fcller%22%7D".into()),
        ("José Müller", "{\"name\": \"Jos\\u00=\ne9 M\\u00fcller\"}".into()),
        ("jo@example.com", "From: =3D?utf-8?q?jo=3D40example=3D2Ecom?=3D".into()),
    ];
    let utf16 = Vec::from_iter("\u{feff}Hi José Müller".encode_utf16().flat_map(u16::to_le_bytes));
    cases.extend([
        ("José Müller", format!("charset=utf-16\n\n{}", STANDARD.encode(utf16))),
        ("José Müller", "charset=gbk ?name=Jos%C3%A9+M%C3%BCller&sig=%8F%A2".into()),
        ("José Müller", r"\u001b[32mJos\u00e9 M\u00fcller".into()),
        ("José Müller", "Jos=3DC3=3DA9 M=3DC3=3DBCller".into()),
        ("Петров", "filename*0*=utf-8''%D0%9F%D0%B5%D1;\r\n filename*1*=%82%D1%80%D0%BE%D0%B2.pdf".into()),
        ("Петров", "filename*=koi8-r''%F0%C5%D4%D2%CF%D7.pdf".into()),
        ("Jo Smith", "name*0=\"Jo Sm\"; name*1=\"ith.pdf\"".into()),
        ("Петров", "charset=&quot;koi8-r&quot;\n\n=F0=C5=D4=D2=CF=D7".into()),
        ("山田", "charset=CP932\n\n=8E=52=93=63".into()),
        ("山田", "charset=iso-2022-jp\n\n\u{1b}$B;3ED\u{1b}(B".into()),
        ("王小明", "?q=%E7%8E%8B%E5%B0%8F%E6%98%8E%E5%8D...".into()),
    ]);
    for (label, name) in [
        ("gb2312", "王小明"),
        ("gb2312", "谢伟"),
        ("euc-kr", "홍철호"),
        ("iso-2022-jp", "山田太郎"),
        ("koi8-r", "Иван Петров"),
    ] {
        let bytes = encode(label, name);
        let header = format!("Content-Type: text/plain; charset=\"{label}\"\nContent-Transfer-Encoding: base64\n\n");
        let base64_mail = format!("{header}{}", STANDARD.encode([&bytes[..], b", regards"].concat()));
        let printable_mail = bytes.iter().fold(header.clone(), |text, byte| format!("{text}={byte:02X}"));
        cases.push((name, format!("From: =?{label}?B?{}?=", STANDARD.encode(&bytes))));
        // A forwarded e-mail declares its charset only inside Base64.
        cases.push((name, STANDARD.encode([header.as_bytes(), &bytes, b", regards"].concat())));
        for mail in [base64_mail, printable_mail] {
            cases.extend([(name, STANDARD.encode(&mail)), (name, mail)]);
        }
    }
    for (name, text) in cases {
        let selection = parse_selection(&format!("\"{name}\"")).unwrap();
        assert_eq!(classify_document(&selection, "1", &text, json!({})), Verdict::Undecided, "{text}");
    }
}

#[test]
fn an_excluded_flag_makes_a_document_undecided_if_it_is_set() {
    for selection in [parse_selection("spam -hold").unwrap(), parse_negation("hold")] {
        let values = json!([
            [true, false],
            [1, 0],
            [2, 0.0],
            ["active", "Off"],
            [{"since": "2024-01-01"}, {}],
            ["TRUE", "false"],
            ["Yes", "no"],
            ["Y", ""],
            ["1", null],
            [[true], []],
            [{"active": true}, {"active": false}],
        ]);
        for key in ["hold", "legal_hold", "legalHold", "isOnHold", "GDPRHold", "Legal Hold"] {
            for pair in values.as_array().unwrap() {
                let verdicts =
                    [0, 1].map(|index| classify_document(&selection, "1", "spam", json!({key: pair[index]})));
                assert_eq!(verdicts, [Verdict::Undecided, Verdict::Selected], "{key}: {pair}");
            }
        }
        assert_eq!(classify_document(&selection, "1", "spam", json!({"threshold": 1})), Verdict::Selected);
    }
    let selection = parse_selection("spam -\"legal hold\"").unwrap();
    for metadata in [json!({"legalHold": true}), json!({"legal": {"hold": true}}), json!({"tags": ["LegalHold"]})] {
        assert_eq!(classify_document(&selection, "1", "spam", metadata), Verdict::Undecided);
    }
}

#[test]
fn an_exclusion_matches_consecutive_words_of_a_key_or_tag_in_any_spelling() {
    let tags = format!("{}legalHold", "customer,".repeat(40));
    let cases = [
        ("legalHold", json!({"legalHold": {"active": true}})),
        ("legalHold", json!({"fields": {"legalHold": {"value": true}}})),
        ("legalHold", json!({"isLegalHold": true})),
        ("legalHold", json!({"legal_hold_since": "2024"})),
        ("legalHold", json!({"tags": ["legal-hold"]})),
        ("doNotDeleteUntilReview", json!({"doNotDeleteUntilReview": {"since": "2024"}})),
        ("eDiscovery", json!({"eDiscovery": {"case": 7}})),
        ("isVIP", json!({"isVIP": {"since": "2024"}})),
        ("2fa", json!({"has2FA": true})),
        ("hold", json!({"tags": ["GDPRHold"]})),
        ("vip", json!({"tags": ["VIPCustomer"]})),
        ("HR", json!({"tags": ["HRHold"]})),
        ("P1", json!({"tags": ["P1Incident"]})),
        ("hold", json!({"tags": tags})),
        ("hold", json!({"tags": format!("{}legalHold", "customer\n".repeat(100))})),
        ("\"2fa reset\"", json!({"tags": ["2faReset"]})),
        ("\"keep for SOC2\"", json!({"tags": ["keepForSOC2"]})),
        ("\"PayPal dispute\"", json!({"tags": ["PayPalDispute"]})),
        ("\"do not delete\"", json!({"DONOTDELETE": true})),
    ];
    for (word, metadata) in cases {
        for selection in [parse_selection(&format!("spam -{word}")).unwrap(), parse_negation(word)] {
            let verdicts = [metadata.clone(), json!({"legalHold": {"active": false}, "threshold": "VIPER"})]
                .map(|it| classify_document(&selection, "1", "spam", it));
            assert_eq!(verdicts, [Verdict::Undecided, Verdict::Selected], "{word}: {metadata}");
        }
    }
}

#[test]
fn an_excluded_number_does_not_match_the_digits_of_a_time_or_price() {
    for (number, value) in [("2023", "20:23:12"), ("1999", "19.99")] {
        let selection = parse_selection(&format!("spam -{number}")).unwrap();
        assert_eq!(classify_document(&selection, "1", "spam", json!({"value": value})), Verdict::Selected, "{number}");
    }
}

#[test]
fn a_key_makes_a_document_undecided_for_a_selecting_word_only_as_a_flag() {
    let selection = parse_selection("order").unwrap();
    let verdicts = [json!({"order_id": "A7"}), json!({"hasOrder": "yes"})]
        .map(|it| classify_document(&selection, "1", "spam", it));
    assert_eq!(verdicts, [Verdict::Spared, Verdict::Undecided]);
}

#[test]
fn a_base64_body_that_is_only_a_short_name_makes_a_document_undecided() {
    let text = format!("charset=koi8-r\n\n{}", STANDARD.encode(b"\xf0\xa3\xd4\xd2"));
    let verdict = classify_document(&parse_selection("Пётр").unwrap(), "1", &text, json!({}));
    assert_eq!(verdict, Verdict::Undecided, "the name is not listed");
}

#[test]
fn a_short_name_in_base64_makes_a_document_undecided() {
    for name in ["Li", "Ann", "Jim", "jim", "John", "José", "王明", "Jo Wu", "Müller", "Jo Smith"] {
        let (selection, token) = (parse_selection(&format!("\"{name}\"")).unwrap(), STANDARD.encode(name));
        for text in [
            token.clone(),
            format!("Content-Transfer-Encoding: base64\r\n\r\n{token}\r\n--boundary--"),
            format!("https://shop.example/?user={}&page=2", token.replace('=', "%3D")),
            format!("https://shop.example/users/{}", token.trim_end_matches('=')),
            STANDARD.encode(format!("{{\"user\": \"{token}\"}}")),
        ] {
            assert_eq!(classify_document(&selection, "1", &text, json!({})), Verdict::Undecided, "{name} in {text}");
        }
        let text = "ASAP: my iPhone 15 from 2024 shows HTML error E404 for order 12345678, McDonald said";
        assert_eq!(classify_document(&selection, "1", text, json!({})), Verdict::Spared, "{name}");
    }
}

#[test]
fn a_name_in_an_encoded_html_mail_that_is_pasted_into_html_makes_a_document_undecided() {
    let selection = parse_selection("\"José Müller\"").unwrap();
    for body in ["<p>Hi <b>Jos=C3=A9</b> M=C3=BCller</p>", "<p>Hi Jos&eacute;&nbsp;M&uuml;ller</p>"] {
        // A soft line break never divides an escape.
        for offset in (0..body.len()).filter(|&offset| !body[offset.saturating_sub(2)..offset].contains('=')) {
            let source = format!("{}=\n{}", &body[..offset], &body[offset..]);
            let source = source.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
            for text in [
                format!("<pre>{source}</pre>"),
                source.replace('\n', "<br>"),
                source.replace('\n', "<br />\n"),
                format!("<div>{}</div>", source.replace('\n', "</div><div>")),
            ] {
                assert_eq!(classify_document(&selection, "1", &text, json!({})), Verdict::Undecided, "{text}");
            }
        }
    }
}

#[test]
fn a_name_in_an_encoded_reply_that_is_quoted_in_html_makes_a_document_undecided() {
    for text in ["<pre>&gt; Mr M=C3=\n&gt; =BCller</pre>", "<p>&gt;&nbsp;Mr M=C3=<br>&gt;&nbsp;=BCller</p>"] {
        let verdict = classify_document(&parse_selection("Müller").unwrap(), "1", text, json!({}));
        assert_eq!(verdict, Verdict::Undecided, "{text}");
    }
}

#[test]
fn a_link_beside_binary_data_in_base64_makes_a_document_undecided() {
    let text = STANDARD.encode("\u{1}\u{2}https://shop.example/?email=jo.smith%40example.com\u{3}\u{4}");
    assert_eq!(classify_document(&parse_selection(ADDRESS).unwrap(), "1", &text, json!({})), Verdict::Undecided);
}

#[test]
fn an_id_counts_only_for_an_address_or_a_long_number() {
    for (text, id, expected) in [(ADDRESS, ADDRESS, Verdict::Undecided), ("12", "12", Verdict::Spared)] {
        assert_eq!(classify_document(&parse_selection(text).unwrap(), id, "refund", json!({})), expected);
    }
}

#[test]
fn the_values_of_a_list_are_separate_texts() {
    let selection = parse_selection("1234").unwrap();
    assert_eq!(classify_document(&selection, "", "", json!({"codes": [12, 34]})), Verdict::Spared);
    assert_eq!(classify_document(&selection, "", "", json!({"codes": [12, [1234]]})), Verdict::Undecided);
}

#[test]
fn an_operator_needs_quotes_in_every_form_that_folds_to_it() {
    for word in ["ＮＯＴ", "ａｎｄ", "Ｏr", "N\u{ad}OT", "ＮＯＴ，"] {
        assert!(parse_selection(&format!("spam {word} keep")).is_err(), "{word}");
        assert!(parse_selection(&format!("spam \"{word}\" keep")).is_ok(), "{word}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(5000) })]

    #[test]
    fn no_fragment_of_an_escape_hides_an_encoded_address(
        noise in r"(=\?|\?=|\?[BQ]\?|[=%\\é王\n u4dA]|\\ud83d|QUJDREVGR0hJSktM){0,12}",
    ) {
        let (selection, text) = (parse_selection(ADDRESS).unwrap(), format!("{noise} jo.smith%40example.com {noise}"));
        prop_assert_eq!(classify_document(&selection, "", &text, json!({})), Verdict::Undecided);
    }
}

#[test]
fn a_name_that_is_broken_inside_angle_brackets_before_a_quoted_line_makes_a_document_undecided() {
    for text in ["wrote to <Herr M=C3=\n> =BCller>", "wrote to <Herr M=C3=BC=\r\n>> ller> today"] {
        let verdict = classify_document(&parse_selection("Müller").unwrap(), "1", text, json!({}));
        assert_eq!(verdict, Verdict::Undecided, "{text}");
    }
}
