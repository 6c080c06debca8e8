//! A deletion selects the documents that have its text, under every analyzer version.

use proptest::prelude::*;
use proptest::sample::select;
use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::{Content, FieldWeights, Operator, Result, Syntax, Text, TextOptions};
use raftsearch_textquery::{TermMatcher, TextSelection};

/// The parts of generated texts, separated by `|`.
const FRAGMENTS: &str = "*|(|)|[|]|'|’|´|-|+|/|:|.|,|,|@|#|$|%|_| | | | |'s|://|John|the|running|Müller|PROJ-12|jo@example.com|\
    202-555-0143|(202) 555 0143|48213|1234567|89|1,000|１２３|王小明|订|ジョン|ｶﾞ|・|ก|น้ำ|\u{e48}|ကျွန်|한글|\u{200d}|\u{ad}|\u{fe0f}|\u{301}|\
    \u{200b}|İ|ﬁ|½|™|😀|&amp;|&#39;";

fn parse_selection(analyzer: Analyzer, text: &str, syntax: Syntax) -> Result<TextSelection> {
    let options = TextOptions { syntax, operator: Operator::And, ..TextOptions::default() };
    TextSelection::new(analyzer, text, &options, &FieldWeights::new(), &[], false)
}

/// Returns whether an index of `analyzer` supplies the document with `text`, and `selection` matches it.
fn is_selected(analyzer: Analyzer, selection: &TextSelection, text: &str) -> bool {
    let (candidates, mut terms) = (selection.candidate_query.clone().unwrap_or_default(), Vec::new());
    analyzer.analyze(text, &mut Scratch::default(), |term, position, _| terms.push((term.to_owned(), position)));
    let list_positions = |pattern| {
        let mut matcher = TermMatcher::new(pattern);
        terms.iter().filter(|(term, _)| matcher.matches(term)).map(|&(_, position)| position.into()).collect()
    };
    let positions: Vec<Vec<u64>> = candidates.patterns.iter().map(list_positions).collect();
    candidates.clauses.iter().all(|clause| !clause.list_match_starts(&positions).is_empty())
        && selection.matches(&Content { text: Some(Text::Plain(text.into())), ..Content::default() })
}

fn generate_analyzer() -> impl Strategy<Value = Analyzer> {
    (select(vec!["standard", "english", "german"]), 1..=3u32)
        .prop_map(|(name, version)| Analyzer::new(name, version).unwrap())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(5000) })]

    #[test]
    fn a_text_selects_the_documents_that_have_it_or_is_refused(
        fragments in prop::collection::vec(select(Vec::from_iter(FRAGMENTS.split('|'))), 1..7),
        analyzer in generate_analyzer(),
    ) {
        let text = fragments.concat();
        if let Ok(selection) = parse_selection(analyzer, &text, Syntax::Plain) {
            for document in [text.clone(), format!("Dear team, {text} is wrong")] {
                prop_assert!(is_selected(analyzer, &selection, &document), "{document:?}");
            }
        }
    }

    #[test]
    fn format_characters_hide_no_word_of_a_script_without_spaces(
        characters in prop::collection::vec((select(Vec::from_iter("王小ジกที่မြန်".chars())), "[\u{200c}\u{2060}]?"), 1..8),
        (prefix, suffix) in ("[ก王 ]?", "[ก王 ]?"),
        analyzer in generate_analyzer(),
    ) {
        let text = String::from_iter(['ม'].iter().chain(characters.iter().map(|(character, _)| character)));
        let interrupted = String::from_iter(characters.iter().map(|(character, format)| format!("{format}{character}")));
        let document = format!("{prefix}ม{interrupted}{suffix}");
        // NFKC reorders marks only if they are adjacent.
        prop_assume!(raftsearch_analyzer::Spelling::new(&document).text.contains(&raftsearch_analyzer::Spelling::new(&text).text));
        prop_assert!(is_selected(analyzer, &parse_selection(analyzer, &text, Syntax::Plain).unwrap(), &document), "{document:?}");
    }
}

#[test]
fn a_text_whose_words_would_not_match_it_is_refused() {
    let analyzer = Analyzer::new("standard", 3).unwrap();
    let error = parse_selection(analyzer, "offer <img src='a.png'>", Syntax::Simple).err().unwrap();
    assert!(error.to_string().contains("would not match an identical document"), "{error}");
}

#[test]
fn a_document_must_have_the_signs_of_the_text() {
    let cases = [
        ("{{name}}", "Dear {{Name}}, thanks", "my name"),
        ("★SPAM★", "Re:★SPAM★ offer", "my spam folder"),
        ("<SPAM>", "<p>&lt;SPAM&gt; offer</p>", "my spam folder"),
        ("★ review", "★ review", "★★★★★ review"),
        ("✓ exported", "exported: ✓.", "✗ exported"),
        (">90 days", "idle (>90 days)", "idle <90 days"),
        ("<10000", "<10000", ">10000"),
        ("A→B", "a→b", "B→A"),
        ("Jo <jo@example.com>", "jo@example.com (Jo)", "Jo <al@example.com>"),
        ("open|late", "late, open", "open"),
    ];
    check_cases(&[Syntax::Plain, Syntax::Simple], &cases);
    check_cases(&[Syntax::Simple], &[("★SPA*", "★SPAM★", "spam")]);
}

#[test]
fn adjacent_markup_neither_continues_nor_supplies_a_sign() {
    let cases = [
        ("<id>48213</id>", "<order><id>48213</id></order>", "id 48213"),
        ("<password>", "<password>secret</password>", "password"),
        ("{{name}}", "<subject>{{title}}{{name}}</subject>", "<subject>name</subject>"),
        ("★SPAM★", "<subject>★SPAM★</subject>", "★★SPAM★★"),
        ("{id=48213}", "{order={id=48213}}", "id=48213"),
        ("{name}", "{name}", "{{name}}"),
        ("{{name}", "{{name}", "{{name}}"),
        (">90 days", "<td class='age'>&gt;90 days</td>", "<td class='age'>90 days</td>"),
        ("< 90 days", "<p>&lt; 90 days.</p>", "<p>&gt; 90 days.</p>"),
    ];
    check_cases(&[Syntax::Plain, Syntax::Simple], &cases);
}

/// Each of `cases` has a text, a document that it selects, and one that it spares.
fn check_cases(syntaxes: &[Syntax], cases: &[(&str, &str, &str)]) {
    for analyzer in (1..=3).map(|version| Analyzer::new("standard", version).unwrap()) {
        for &syntax in syntaxes {
            for &(text, selected, spared) in cases {
                let selection = parse_selection(analyzer, text, syntax).unwrap();
                assert!(is_selected(analyzer, &selection, selected), "{text} spares {selected}");
                assert!(!is_selected(analyzer, &selection, spared), "{text} selects {spared}");
            }
        }
    }
}

#[test]
fn phone_numbers_codes_and_short_host_names_stay_whole() {
    let cases = [
        ("11 98765-4321", "call (11) 98765-4321", "call 21 98765-4321 on 11 May"),
        ("98765 43210", "call 9876543210", "43210 98765"),
        ("8 (912) 345-67-89", "call 89123456789", "8 calls from (912) 345-67-89"),
        ("8123 4567", "call 8123 4567", "card 8123, PIN 4567"),
        ("020 7946 0958, Jo", "Jo: 02079460958", "Jo: 020 7946 1111, PIN 0958"),
        ("٠٥٠ ١٢٣ ٤٥٦٧", "call ٠٥٠ ١٢٣ ٤٥٦٧", "٠٥٠ ٩٩٩ ٤٥٦٧ about ١٢٣"),
        ("ORD-٤٨٢١٣", "ord-٤٨٢١٣", "ORD-٤٨٢١٣-٢"),
        ("hp.de", "see hp.de.", "impresora hp de la oficina"),
    ];
    check_cases(&[Syntax::Plain, Syntax::Simple], &cases);
}

#[test]
#[should_panic(expected = "selects Jo")]
fn known_issue_an_ambiguous_phone_number_stays_whole_beside_a_word() {
    check_cases(&[Syntax::Plain], &[("Jo 98765 43210", "Jo 98765 43210", "Jo: order 98765 to OH 43210")]);
}

#[test]
#[should_panic(expected = "spares call")]
fn known_issue_a_phone_number_in_arabic_indic_digits_may_differ_in_punctuation() {
    check_cases(&[Syntax::Plain], &[("٠٥٠ ١٢٣ ٤٥٦٧", "call ٠٥٠١٢٣٤٥٦٧", "other")]);
}

#[test]
#[should_panic(expected = "spares call")]
fn known_issue_a_phone_number_may_have_a_line_break() {
    check_cases(&[Syntax::Plain], &[("98765 43210", "call 98765\n43210", "other")]);
}

#[test]
#[should_panic(expected = "spares call")]
fn known_issue_a_slash_separates_ambiguous_phone_numbers() {
    check_cases(&[Syntax::Plain], &[("98765 43210", "call 98765 43210/98765 43211", "other")]);
}

#[test]
#[should_panic(expected = "selects >90,000")]
fn known_issue_a_separator_continues_a_number_with_a_sign() {
    check_cases(&[Syntax::Plain], &[(">90 days", ">90 days", ">90,000 in 90 days")]);
}

fn check_cdata_selection(version: u32) {
    let analyzer = Analyzer::new("standard", version).unwrap();
    let [address, markup] =
        ["jo@example.com", "cdata"].map(|text| parse_selection(analyzer, text, Syntax::Plain).unwrap());
    for content in [
        "for jo@example.com]]>",
        "Jo <jo@example.com>]]>",
        "<a href='mailto:jo@example.com'>é</a>]]>",
        "jo@example.com é",
        "if a<b mail jo@example.com]]>",
        "if c>a and a<b mail jo@example.com]]>",
    ] {
        let text = format!("<p>Log:</p><![CDATA[{content}");
        assert!(is_selected(analyzer, &address, &text), "the section is not indexed: {text}");
        assert!(!is_selected(analyzer, &markup, &text), "{text}");
    }
}

#[test]
fn cdata_is_text() {
    check_cdata_selection(3);
}

#[test]
#[should_panic(expected = "the section is not indexed")]
fn known_issue_cdata_is_text_under_analyzer_version_2() {
    check_cdata_selection(2);
}
