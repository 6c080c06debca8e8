//! The terms, identifiers and offsets of version 2.

use proptest::prelude::*;
use raftsearch_analyzer::{Analyzer, MAX_TERM_BYTES, Scratch, TokenKind};

fn create_standard() -> Analyzer {
    Analyzer::new("standard", 2).unwrap()
}

#[track_caller]
fn check_words(text: &str, expected: &str) {
    let mut words = Vec::new();
    create_standard().tokenize(text, &mut Scratch::default(), |token| {
        words.extend((token.kind == TokenKind::Word).then(|| token.term.to_owned()));
    });
    assert_eq!(words.join(" "), expected);
}

fn list_tokens(name: &str, version: u32, text: &str) -> (Vec<(String, u32)>, u32) {
    let (analyzer, mut tokens) = (Analyzer::new(name, version).unwrap(), Vec::new());
    let length =
        analyzer.analyze(text, &mut Scratch::default(), |term, position, _| tokens.push((term.into(), position)));
    (tokens, length)
}

fn has_identifier(document: &str, query: &str) -> bool {
    let [identifier] = &create_standard().list_identifiers(query)[..] else { panic!("{query} is not one identifier") };
    list_tokens("standard", 2, document).0.iter().any(|(term, _)| *term == identifier.term)
}

#[test]
fn punctuation_splits_words_but_not_numbers() {
    check_words(
        "Jo.Doe@example.com a_b v1.2.3 1,000.50 3.5 12345,67890",
        "jo doe example com a b v1 2 3 1,000.50 3.5 12345 67890",
    );
    check_words("can’t I'd Contoso™ co\u{ad}op a\u{200b}b 👍🏽 ❤️ © 🇩🇪", "cant i'd contoso coop a b 👍 ❤ 🇩🇪");
}

#[test]
fn accents_are_removed_but_vowels_and_voicing_marks_stay() {
    check_words("Café Việt ΟΔΌΣ οδός счёт замо\u{301}к أحمد", "cafe viet οδοσ οδοσ счет замок احمد");
    check_words("バス パス ハス हिंदी कुल कल กิน йод كَتَبَ", "バス パス ハス हिंदी कुल कल กิน йод كَتَبَ");
}

#[test]
fn html_is_read_as_its_visible_text_and_link_targets() {
    check_words("<P>Caf&eacute; not&nbsp;re<b>ceiv</b>ed</P><p>&#x41;&#66;</p>", "cafe not received ab");
    check_words("<style>p { color: red }</style><!-- note --><div class=x>one<br/>two<o:p></o:p></div>", "one two");
    check_words("<a href=\"mailto:jo@x.example\">Ask</a> now", "ask now mailto jo x example");
    check_words("<p>From <dana@x.example>: press <Enter> &lt;b&gt;</p>", "from dana x example press enter b");
}

#[test]
fn plain_text_with_angle_brackets_loses_nothing() {
    for text in [
        "Dana <dana@x.example> and <a@x.example> wrote <https://x.example/?a=1&copy=2>; AT&T &notes;",
        "if a<b and c>d then x < 3 <3 List<Object>, if x<b then y=2 and c>d",
        "the <table> and <script> tags <!-- break --> here <b",
    ] {
        assert_eq!(list_tokens("standard", 2, text), list_tokens("standard", 2, &text.replace(['<', '>', ';'], " ")));
    }
}

#[test]
fn identifiers_are_recognized_alone_and_among_words() {
    let identifiers = r"ORD-12345|ord12345|PROJ-42|SUP-7|Dana.Reyes|INV-2024-001|112-1234567-1234567|#48213|0x80070005|E1234|X7K9Q2|
        ERR_CONN_RESET|dana.reyes+it@northwind.example|o'brien@x.example|mail.northwind.example|10.0.0.1|v1.2.3|
        (202) 555-0143|202.555.0143|+49 30 1234567|+12025550143|4111 1111 1111 1111|DE89 3704 0044 0532 0130 00|
        /var/log/syslog|C:\Users\dana\a.txt|https://x.example/a/b?c=1|aa:bb:cc:00:11:22|
        123e4567-e89b-12d3-a456-426614174000|order#48213|email:dana@x.example";
    for identifier in identifiers.split('|').map(str::trim) {
        let sentence = format!("Please check {identifier}. Thanks");
        assert!(has_identifier(&sentence.to_lowercase(), identifier), "{identifier}");
        assert!(has_identifier(identifier, &sentence), "{identifier}");
    }
}

#[test]
fn ordinary_words_and_small_numbers_are_no_identifiers() {
    let text = "refund REFUND Wi-Fi follow-up can't and/or e.g. U.S. AT&T 2024 or 42, $1,299.99 10:30 2024-03-15, \
                3/15/2024 24/7 mp3 2fa iphone15 256gb 30-day top-10 1hr20min arrived.Please Error:timeout 2023 2024";
    assert_eq!(create_standard().list_identifiers(text), []);
}

#[test]
fn a_document_has_an_identifier_in_any_format_but_not_a_similar_one() {
    for (document, query, expected) in [
        ("ORD12345", "ord-12345", true),
        ("https://x.example/orders/ORD-12345?to=dana@x.example", "ORD-12345", true),
        ("https://x.example/orders/ORD-12345?to=dana@x.example", "dana@x.example", true),
        ("+1 (202) 555-0143 24 hours", "202.555.0143", true),
        ("+44 (0)20 7946 0958", "020 7946 0958", true),
        ("+44 (0)20 7946 0958", "+442079460958", true),
        ("001-202-555-0143x12", "2025550143", true),
        ("0049 30 7654321", "030 7654321", true),
        ("ORD-12345-2 ORD-123456 ORD 12345", "ORD-12345", false),
        ("a.jo.doe@x.example jodoe@x.example jo_doe@x.example jo.doe@x.example.org", "jo.doe@x.example", false),
        ("10.11.1.1 10.1.11.10", "10.1.11.1", false),
        ("INV-12-345", "INV-123-45", false),
    ] {
        assert_eq!(has_identifier(document, query), expected, "{query} in {document}");
    }
}

const IRREGULAR_TEXT: &str = "(?s).{0,60}|[aİ👍🏽ﷺ㍿ｶﾞ東ก่ำ\u{301}\u{200d}\u{feff}ـَʼ™１ .'@]{0,60}|[01a +().,:/_'-]{0,80}|\
    (</?(p|b|style|script|title|a href=|x)|[<>\"'= \r\n\0é東a/]|<!--|-->|<[?!]|<!doctype html|&(eacute|#0|#x301|lt)?;?){0,30}|\
    ([aé1]{1,99}[.@'-]){0,8}|(a-){120,140}";

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn tokens_are_well_formed_in_any_text(text in IRREGULAR_TEXT, name in prop::sample::select(Vec::from_iter(Analyzer::list_names()))) {
        for analyzer in [create_standard(), Analyzer::new(name, 2).unwrap(), Analyzer::new(name, 4).unwrap()] {
            let mut last_position = 0;
            analyzer.tokenize(&text, &mut Scratch::default(), |token| {
                assert!((1..=MAX_TERM_BYTES).contains(&token.term.len()));
                assert!(text.get(token.range).is_some_and(|source| !source.is_empty()));
                assert!(token.position >= last_position);
                last_position = token.position;
            });
            let terms = analyzer.analyze_query(&text);
            prop_assert!(analyzer.list_identifiers(&text).iter().all(|identifier| terms.contains(&identifier.term)));
        }
    }

    #[test]
    fn plain_words_keep_the_terms_and_lengths_of_version_1(text in "(([a-zA-Z]{1,9}|the|refunds)[.,!?]? ){1,30}word") {
        for name in ["standard", "english", "french"] {
            let (mut tokens, length) = list_tokens(name, 2, &text);
            tokens.retain(|(term, _)| name == "standard" || !term.contains(raftsearch_analyzer::STEM_SEPARATOR));
            prop_assert_eq!((tokens, length), list_tokens(name, 1, &text));
            let [old_terms, new_terms] = [1, 2].map(|version| Analyzer::new(name, version).unwrap().analyze_query(&text));
            prop_assert_eq!(old_terms, new_terms);
        }
    }
}

#[test]
fn identifiers_of_one_case_weigh_more_than_those_of_a_class() {
    for (texts, expected) in [
        ("ORD-2024-00250 SUP-7 1234567 dana@northwind.example 0x8007ABCD 202-555-0143 https://northwind.example/a", 2),
        ("11.0.3 AK6044 E1234 northwind.example British_Airways", 1),
    ] {
        for text in texts.split(' ') {
            assert_eq!(create_standard().list_identifiers(text)[0].weight, expected, "{text}");
        }
    }
}

#[test]
fn a_negative_contraction_is_also_indexed_as_not() {
    for (name, expected) in [("standard", "not"), ("english", "not\t")] {
        let (tokens, length) = list_tokens(name, 2, "hasn't");
        assert_eq!((tokens, length), (vec![("hasnt".into(), 0), (expected.into(), 0)], 1));
    }
}

#[test]
fn a_direction_mark_does_not_hide_a_phone_number() {
    let terms = Analyzer::new("standard", 3).unwrap().analyze_query("\u{202d}(202) 555-0143\u{202c}");
    assert!(terms.contains(&"2025550143".to_owned()), "{terms:?}");
}
