//! Version 4 adds the second reading of ambiguous text, and removes no term.

use std::collections::BTreeSet;

use proptest::prelude::*;
use raftsearch_analyzer::{Analyzer, Scratch};

fn list_tokens(version: u32, text: &str) -> BTreeSet<(String, u32)> {
    let mut tokens = BTreeSet::new();
    Analyzer::new("standard", version).unwrap().analyze(text, &mut Scratch::default(), |term, position, range| {
        assert!(text.get(range).is_some_and(|source| !source.is_empty()));
        tokens.insert((term.into(), position));
    });
    tokens
}

fn has_term(text: &str, expected: &str) -> bool {
    list_tokens(4, text).iter().any(|(term, _)| term == expected)
}

#[test]
fn well_formed_markup_has_no_second_reading() {
    let text = "<?xml version='1.0'?><!DOCTYPE html><![if !vml]><td nowrap class=\"\" data-v-1 width = 5>a</td >\
                <img alt='a<b' title=\"Jo <jo@x.example>\"/><br /><!-- note --><script defer>if (a<b c) {}</script>\r\n\
                <p\r\nclass=a\r\nid\r\n=b lang=''>b</p\r\n>";
    assert_eq!(list_tokens(4, text), list_tokens(4, "a b"));
}

#[test]
fn an_address_is_indexed_without_the_text_that_touches_it() {
    for (text, address, expected) in [
        ("k=sales&service@shop.de", "sales&service@shop.de", true),
        ("k=sales&service@shop.de", "service@shop.de", true),
        ("https://x.example/?to=r&d@shop.de.Thanks", "r&d@shop.de", true),
        ("jo@shop.de.please", "jo@shop.de", true),
        ("jo@mail.shop.co.uk.We", "jo@mail.shop.co.uk", true),
        ("JO@SHOP.DE.PLEASE", "jo@shop.de", true),
        ("jo@shop.de.2nd", "jo@shop.de", true),
        ("jo@shop.de-thanks", "jo@shop.de", true),
        ("jo@shop.com.au", "jo@shop.com", false),
        ("sales&jo@shop.de a.jo@shop.de", "jo@shop.de", false),
    ] {
        assert_eq!(has_term(text, address), expected, "{address} in {text}");
    }
}

#[test]
fn a_punctuated_word_with_a_digit_is_an_identifier_if_it_is_rare() {
    let text = "IT-7 2024-0042 24/42 A-1-2 order#48213 ORD-12345 Wi-Fi 3.5 mp3 in 2023 2024";
    let identifiers = Analyzer::new("standard", 4).unwrap().list_identifiers(text);
    assert_eq!(
        Vec::from_iter(identifiers.iter().map(|identifier| (identifier.term.as_str(), identifier.requires_rarity))),
        [
            ("it7", true),
            ("20240042", true),
            ("24/42", true),
            ("a-1-2", true),
            ("48213", false),
            ("ord12345", false),
            ("3.5", true)
        ]
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn every_token_of_version_3_remains(
        text in "(</?(p|b|style|script|title|a href=|x)|</p>|[<>\"'= \r\n\0é東a/]|<!--|-->|<[?!]|<!\\[CDATA\\[|\\]\\]>|&lt;){0,30}|\
                 ((de|A|1|é)[.@&=/'-]){0,20}"
    ) {
        prop_assert!(list_tokens(3, &text).is_subset(&list_tokens(4, &text)));
    }

    #[test]
    fn a_word_after_a_stray_angle_bracket_is_indexed(
        text in "<p>Hi</p> if a<(/?[abipx]|/3|\\?php|!) (and |y=2 |it's |é ){0,3}reorder( now| n=5)?(</p>|<br>| c>d|>)?"
    ) {
        prop_assert!(has_term(&text, "reorder"));
    }
}
