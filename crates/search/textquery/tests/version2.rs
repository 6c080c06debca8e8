//! Prefixes, highlights and whole identifiers with the version 2 analyzers.

use std::collections::BTreeSet;
use std::path::Path;

use proptest::prelude::*;
use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::{Content, FieldWeights, Fuzziness, HighlightOptions, Operator, Syntax, Text, TextOptions};
use raftsearch_textquery::{Highlighter, StoredDocument, TermMatcher, TextQuery, TextSelection, Verdict};
use unicode_segmentation::UnicodeSegmentation;

const TICKET_TEXT: &str = "The installation isn't working; we'll be happily relying on O'Brien's e-mails. \
    Rechnungsnummern Überweisungsträger Straße l'installation sécurité remboursées facturación informações betalingen \
    leveransadressen laskujen számlázással siparişlerinizi İstanbul'daki zamówieniach pembayarannya bhfuil col·lecció \
    ΠΑΡΑΓΓΕΛΊΕΣ πελάτης возвращённые рахунків поруџбине والفواتير مَرْحَبًا بازپرداخت\u{200c}ها באַצאָלונגען भुगतानों \
    கட்டணங்கள் վճարումներ dana.reyes@northwind.example ORD-48213 0x80070005 v1.2.3 1,250.50 我丢了银行卡 パスワード 환불요청서 คืนเงิน";

fn parse(analyzer: Analyzer, text: &str, options: &TextOptions) -> TextQuery {
    TextQuery::parse(analyzer, text, options, &FieldWeights::new()).unwrap()
}

/// Returns `text`, unescaped, with brackets around its matches, or `None` if it has none.
fn mark_matches(analyzer: Analyzer, query: &str, options: &TextOptions, text: &str) -> Option<String> {
    let query = parse(analyzer, query, options);
    let options = HighlightOptions { pre_tag: "[".into(), post_tag: "]".into(), fragment_size: 0, max_fragments: 1 };
    let highlights = Highlighter::new(analyzer, &query, &options, usize::MAX).highlight_text(&Text::Plain(text.into()));
    let html = highlights.unwrap().remove("text")?.remove(0);
    Some(html.replace("&lt;", "<").replace("&gt;", ">").replace("&#39;", "'").replace("&amp;", "&"))
}

fn check_prefixes<'a>(words: impl Iterator<Item = &'a str>) {
    let options = TextOptions { prefix: true, ..TextOptions::default() };
    let words: BTreeSet<_> = words.collect();
    assert!(!words.is_empty());
    for name in Analyzer::list_names() {
        let analyzer = Analyzer::new(name, 2).unwrap();
        for word in &words {
            for prefix in word.char_indices().map(|(offset, character)| &word[..offset + character.len_utf8()]) {
                assert!(mark_matches(analyzer, prefix, &options, word).is_some(), "{name}: {prefix:?} of {word:?}");
            }
        }
    }
}

#[test]
fn each_prefix_finds_its_word_in_every_analyzer() {
    check_prefixes(TICKET_TEXT.split(' ').chain(TICKET_TEXT.unicode_words()));
}

#[test]
#[ignore = "needs the data set `xquad` in the directory RAFTSEARCH_TEST_DATA"]
fn each_prefix_finds_its_word_in_real_text_of_twelve_languages() {
    let path = Path::new(&std::env::var_os("RAFTSEARCH_TEST_DATA").unwrap()).join("xquad/documents.jsonl");
    let step = std::env::var("RAFTSEARCH_DOCUMENT_STEP").map_or(60, |step| step.parse().unwrap());
    let lines = std::fs::read_to_string(path).unwrap();
    let documents: Vec<serde_json::Value> = lines.lines().step_by(step).map(|line| line.parse().unwrap()).collect();
    let words = documents.iter().flat_map(|document| document["text"].as_str().unwrap().unicode_words());
    check_prefixes(words.filter(|word| word.starts_with(char::is_alphanumeric)));
}

#[test]
fn an_occurrence_counts_once_whether_its_stem_or_its_written_form_matches() {
    let analyzer = Analyzer::new("english", 2).unwrap();
    let options = TextOptions { prefix: true, fuzziness: Fuzziness::Auto, ..TextOptions::default() };
    for text in ["ins", "instal", "installat", "installation", "instalation", "installs"] {
        let query = parse(analyzer, text, &options);
        let (mut matcher, mut count) = (TermMatcher::new(&query.patterns[query.clauses[0].words[0].0], analyzer), 0);
        analyzer
            .analyze("installation", &mut Scratch::default(), |term, _, _| count += u32::from(matcher.matches(term)));
        assert_eq!(count, 1, "{text}");
    }
}

#[test]
fn highlights_mark_the_source_of_each_kind_of_term() {
    let options = TextOptions { syntax: Syntax::Simple, ..TextOptions::default() };
    for (name, query, expected) in [
        ("standard", "reyes", "ﬁ dana.[reyes]@x.example"),
        ("standard", "dana.reyes@x.example", "Dana <[dana.reyes@x.example]>"),
        ("standard", "2025550143", "Call [202 555-0143]."),
        ("standard", "wifi contoso", "[Ｗｉ－Ｆｉ] at [Contoso]™ is [Contoso's]"),
        ("standard", "卡 丢 👍", "我[丢]了银行[卡]。[👍🏽]"),
        ("standard", "Error:timeout", "An [Error:timeout], no timeout"),
        ("english", "\"not received\" installat*", "Not [installation], [not received]"),
        ("german", "Rechnung", "Die [Rechnungsnummer]"),
    ] {
        let text = expected.replace(['[', ']'], "");
        assert_eq!(mark_matches(Analyzer::new(name, 2).unwrap(), query, &options, &text).as_deref(), Some(expected));
    }
    for (query, html, expected) in [
        (
            "café \"not received\"",
            "<p>é\r\nCaf&eacute; is not&nbsp;<b>received</b></p>",
            "é\n[Café] is [not\u{a0}received]",
        ),
        ("help", "<a href='https://x.example/?a&amp;b=help'>Help</a>", "https://x.example/?a&b=[help]\n[Help]"),
    ] {
        assert_eq!(
            mark_matches(Analyzer::new("standard", 2).unwrap(), query, &options, html).as_deref(),
            Some(expected)
        );
    }
}

#[test]
fn a_whole_selection_needs_every_word_and_whole_identifiers() {
    for (query, text, expected) in [
        ("john.smith@gmail.com", "From <John.Smith@gmail.com>.", true),
        ("john.smith@gmail.com", "mary-john.smith@gmail.com johnsmith@gmail.com john.smith@gmail.com.au", false),
        ("\"from jo@x.example\"", "from jo@x.example.org", false),
        ("ORD-12345", "ORD-12345-2", false),
        ("ORD-12345 refund", "Refund of ord-12345", true),
        ("ORD-12345 refunds", "Refund of ord-12345", false),
        ("ORD-12345 refund", "Refund of ord12345", false),
        ("A-1", "A-2 B-1", false),
        ("O'Brien", "Brien", false),
        // `no` is a stop word. `not` is one too, but needs quotes.
        ("no refund", "Parcel refund", false),
        ("no refund", "refund? No, not yet", true),
    ] {
        for syntax in [Syntax::Plain, Syntax::Simple] {
            let (analyzer, options) = (
                Analyzer::new("english", 1).unwrap(),
                TextOptions { syntax, operator: Operator::And, ..TextOptions::default() },
            );
            let verifier =
                TextSelection::new(analyzer, query, &options, &FieldWeights::new(), &Default::default(), false)
                    .unwrap();
            assert_eq!(
                verifier.classify_document(
                    analyzer,
                    &StoredDocument::new("", &Content { text: Some(Text::Plain(text.into())), ..Content::default() })
                ) == Verdict::Selected,
                expected,
                "{query} in {text}"
            );
        }
    }
}

#[test]
fn a_whole_selection_needs_identifiers_as_written() {
    let common_cases = [
        ("PROJ-12", "See proj-12.", true),
        ("PROJ-12", "PROJ\u{2011}12", true),
        ("PROJ-12", "<p>PROJ-<b>12</b></p>", true),
        ("PROJ-12", "https://x.example/browse/PROJ-12", true),
        ("PROJ-12", "PROJ-1-2 PROJ12 PRO-J12", false),
        ("proj-12", "PROJ-12", true),
        ("proj-12", "proj 12 PROJ-12-3", false),
        ("müller@x.de", "MU\u{308}LLER@x.de", true),
        ("müller@x.de", "<p>m&uuml;ller&#64;x.de</p>", true),
        ("müller@x.de", "muller@x.de", false),
        ("muller@x.de", "müller@x.de", false),
        ("PROJ-12 müller@x.de", "PROJ-12 muller@x.de", false),
        ("202-555-0143", "Call (202) 555 0143", false),
        ("2025550143", "Call 202.555.0143", false),
        ("202-555-0143", "Call 202-555-0143", true),
        ("2024001", "inv2024001", false),
    ];
    let simple_cases = [
        ("PROJ-12*", "PROJ-123", true),
        ("PROJ-12*", "PROJ-1-23", false),
        ("PROJ-12 -PROJ-13", "PROJ-12", true),
        ("text:müller@x.de", "müller@x.de", true),
        ("text:müller@x.de", "muller@x.de", false),
        ("Error:E1234", "An error:E1234", true),
        ("urn:isbn:0451450523", "See urn:isbn:0451450523 now", true),
        ("urn:isbn:0451450523", "See urn:isbn:0451450524 now", false),
        ("aa:bb:cc:11:22:33", "At AA:BB:CC:11:22:33", true),
        ("aa:bb:cc:11:22:33", "At aa:bb:cc:11:22:34", false),
        ("arn:aws:s3:::bucket1", "In arn:aws:s3:::bucket1 today", true),
    ];
    let simple_cases = [&common_cases[..], &simple_cases].concat();
    for (syntax, cases) in [(Syntax::Plain, &common_cases[..]), (Syntax::Simple, &simple_cases)] {
        for (name, version) in [("standard", 1), ("standard", 2), ("english", 2)] {
            let options = TextOptions { syntax, operator: Operator::And, ..TextOptions::default() };
            for &(query, text, expected) in cases {
                let analyzer = Analyzer::new(name, version).unwrap();
                let verifier =
                    TextSelection::new(analyzer, query, &options, &FieldWeights::new(), &Default::default(), false)
                        .unwrap();
                let is_match = verifier.classify_document(
                    analyzer,
                    &StoredDocument::new("", &Content { text: Some(Text::Plain(text.into())), ..Content::default() }),
                ) == Verdict::Selected;
                assert_eq!(is_match, expected, "{query} in {text}: {analyzer:?}, {syntax:?}");
            }
        }
    }
}

proptest! {
    #[test]
    fn each_prefix_finds_a_generated_word(word in "[a-zéüñ]{1,8}(ations?|ingly|ungen|ées|ies|lerin)?|[а-яё]{1,12}|[ά-ώ]{1,12}") {
        check_prefixes(std::iter::once(word.as_str()));
    }

    #[test]
    fn every_string_parses_and_version_1_has_no_alternatives(
        text in "([-\"“a1:* é.@'+(]|the|555 ){0,30}|(?s).{0,30}",
        operator in prop::sample::select(vec![Operator::Or, Operator::And, Operator::Whole]),
        syntax in prop::sample::select(vec![Syntax::Plain, Syntax::Simple]),
    ) {
        let options = TextOptions { prefix: true, fuzziness: Fuzziness::Auto, syntax, operator, field_weights: None };
        let [old, new] = [1, 2].map(|version| parse(Analyzer::new("english", version).unwrap(), &text, &options));
        prop_assert!(new.is_consistent() && new.clauses.iter().all(|clause| clause.words[0].1 == 0));
        prop_assert!(old.clauses.iter().all(|clause| clause.alternatives.is_empty()));
    }

    #[test]
    fn a_default_query_is_plain_and_has_the_analyzed_terms(text in "([-a1: é.@'+(]|the|555 |ité){0,30}") {
        for analyzer in ["standard", "english", "french"].map(|name| Analyzer::new(name, 2).unwrap()) {
            let query = parse(analyzer, &text, &TextOptions::default());
            prop_assert!(query.is_plain());
            prop_assert_eq!(Vec::from_iter(query.patterns.into_iter().map(|pattern| pattern.term)), analyzer.analyze_query(&text));
        }
    }
}
