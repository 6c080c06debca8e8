//! A deletion selects the documents that have its text, under every analyzer version.

use proptest::prelude::*;
use proptest::sample::select;
use raftsearch_analyzer::Analyzer;
use raftsearch_model::{Content, FieldWeights, HiddenFields, Operator, Result, Syntax, Text, TextOptions};
use raftsearch_textquery::{StoredDocument, TextSelection, Verdict};

/// The parts of generated texts, separated by `|`.
const FRAGMENTS: &str = "*|(|)|[|]|'|’|´|-|+|/|:|.|,|,|@|#|$|%|_| | | | |'s|://|John|the|running|Müller|PROJ-12|jo@example.com|\
    202-555-0143|(202) 555 0143|48213|1234567|89|1,000|１２３|王小明|订|ジョン|ｶﾞ|・|ก|น้ำ|\u{e48}|ကျွန်|한글|\u{200d}|\u{ad}|\u{fe0f}|\u{301}|\
    \u{200b}|İ|ﬁ|½|™|😀|&amp;|&#39;";

/// The `plain` syntax stands for a request without options, whose text is not divided.
fn parse_selection(analyzer: Analyzer, text: &str, syntax: Syntax) -> Result<TextSelection> {
    let operator = if syntax == Syntax::Plain { Operator::Whole } else { Operator::And };
    let options = TextOptions { syntax, operator, ..TextOptions::default() };
    TextSelection::new(analyzer, text, &options, &FieldWeights::new(), &HiddenFields::default(), false)
}

fn classify_text(analyzer: Analyzer, selection: &TextSelection, text: &str) -> Verdict {
    let content = Content { text: Some(Text::Plain(text.into())), ..Content::default() };
    selection.classify_document(analyzer, &StoredDocument::new("", &content))
}

fn is_selected(analyzer: Analyzer, selection: &TextSelection, text: &str) -> bool {
    classify_text(analyzer, selection, text) == Verdict::Selected
}

fn generate_analyzer() -> impl Strategy<Value = Analyzer> {
    (select(vec!["standard", "english", "german"]), 1..=4u32)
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
    fn a_document_with_the_letters_and_digits_of_the_text_is_never_spared(
        parts in prop::collection::vec(("[a-z0-9é王]{1,3}", "[-. @/]?", "([-. \n_\u{301}]|<b>|</b>|<br>|&nbsp;){0,2}"), 1..5),
        (prefix, suffix) in select(vec![("", ""), ("x", "7"), ("<p><!--", "--></p>")]),
        analyzer in generate_analyzer(),
    ) {
        let text = String::from_iter(parts.iter().map(|(part, gap, _)| format!("{part}{gap}")));
        let variant = String::from_iter(parts.iter().map(|(part, _, gap)| format!("{part}{gap}")));
        let variant = if prefix.contains('<') { variant.replace(['<', '>'], "\0").split('\0').step_by(2).collect() } else { variant };
        let selection = parse_selection(analyzer, &text, Syntax::Plain).unwrap();
        prop_assert_ne!(classify_text(analyzer, &selection, &format!("<p>{prefix}{variant}{suffix}")), Verdict::Spared);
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
fn a_tag_that_the_syntax_divides_is_undecided() {
    let (analyzer, text) = (Analyzer::new("standard", 3).unwrap(), "offer <img src='a.png'>");
    let selection = parse_selection(analyzer, text, Syntax::Simple).unwrap();
    assert_eq!(classify_text(analyzer, &selection, text), Verdict::Undecided);
}

#[test]
fn a_document_must_have_the_signs_of_the_text() {
    let cases = [
        ("{{name}}", "Dear {{Name}}, thanks", "my name"),
        ("★SPAM★", "Re:★SPAM★ offer", "my spam folder"),
        ("<SPAM>", "<p>&lt;SPAM&gt; offer</p>", "my spam folder"),
        (">90 days", "idle (>90 days)", "idle <90 days"),
        ("<10000", "<10000", ">10000"),
        ("A→B", "a→b", "B→A"),
        ("Jo <jo@example.com>", "From: jo <Jo@example.com>", "Jo <al@example.com>"),
        ("open|late", "Open|Late", "open"),
    ];
    check_cases(&[Syntax::Plain, Syntax::Simple], &cases);
    check_cases(&[Syntax::Simple], &[("★SPA*", "★SPAM★", "spam")]);
    check_cases(&[Syntax::Simple], &[(r#""27\" monitor""#, "a 27\" monitor", "27 monitor")]);
    check_quoted_cases(&[("★ review", "★ review", "★★★★★ review"), ("✓ exported", "(✓ exported)", "✗ exported")]);
}

#[test]
fn adjacent_markup_neither_continues_nor_supplies_a_sign() {
    let cases = [
        ("<id>48213</id>", "<order><id>48213</id></order>", "id 48213"),
        ("<password>", "<password>secret</password>", "password"),
        ("{{name}}", "<subject>{{title}}{{name}}</subject>", "<subject>name</subject>"),
        ("★SPAM★", "<subject>★SPAM★</subject>", "★★SPAM★★"),
        ("{id=48213}", "{order={id=48213}}", "id=48213"),
        ("{id=48213}", "{order={id=48213},n=1}", "id=48213"),
        ("{name}", "{name}", "{{name}}"),
        ("{{name}", "{{name}", "{{name}}"),
        (">90 days", "<td class='age'>&gt;90 days</td>", "<td class='age'>90 days</td>"),
    ];
    check_cases(&[Syntax::Plain, Syntax::Simple], &cases);
    check_quoted_cases(&[("< 90 days", "<p>&lt; 90 days.</p>", "<p>&gt; 90 days.</p>")]);
}

/// Like [`check_cases`], for texts with a separate sign, which needs quotes in a divided text.
fn check_quoted_cases(cases: &[(&str, &str, &str)]) {
    check_cases(&[Syntax::Plain], cases);
    for &(text, selected, spared) in cases {
        check_cases(&[Syntax::Simple], &[(&format!("\"{text}\""), selected, spared)]);
    }
}

/// Each of `cases` has a text, a document that it selects, and one that it spares. A first document that begins with
/// `~` has other digit groups, so it must be undecided, and the text itself must be selected.
fn check_cases(syntaxes: &[Syntax], cases: &[(&str, &str, &str)]) {
    for analyzer in (1..=3).map(|version| Analyzer::new("standard", version).unwrap()) {
        for &syntax in syntaxes {
            for &(text, selected, spared) in cases {
                let selection = parse_selection(analyzer, text, syntax).unwrap();
                let selected = selected.strip_prefix('~').map_or(selected, |undecided| {
                    assert_eq!(classify_text(analyzer, &selection, undecided), Verdict::Undecided, "{text}");
                    text
                });
                assert!(is_selected(analyzer, &selection, selected), "{text} spares {selected}");
                assert!(!is_selected(analyzer, &selection, spared), "{text} selects {spared}");
            }
        }
    }
}

#[test]
fn phone_numbers_codes_and_short_host_names_stay_whole() {
    let cases = [
        ("11 98765-4321", "call 11 98765-4321", "call 21 98765-4321 on 11 May"),
        ("98765 43210", "call 98765 43210", "43210 98765"),
        ("8 (912) 345-67-89", "call 8 (912) 345-67-89", "8 calls from (912) 345-67-89"),
        ("11 98765-4321", "~call (11) 98765-4321", "call 21 98765-4321 on 11 May"),
        ("98765 43210", "~call 9876543210", "43210 98765"),
        ("8 (912) 345-67-89", "~call 89123456789", "8 calls from (912) 345-67-89"),
        ("8123 4567", "call 8123 4567", "card 8123, PIN 4567"),
        ("٠٥٠ ١٢٣ ٤٥٦٧", "call ٠٥٠ ١٢٣ ٤٥٦٧", "٠٥٠ ٩٩٩ ٤٥٦٧ about ١٢٣"),
        ("ORD-٤٨٢١٣", "ord-٤٨٢١٣", "ORD-٤٨٢١٣-٢"),
        ("+8613800138000", "Tel+8613800138000", "1+8613800138000"),
        ("+8613800138000", "电话+8613800138000", "jo+8613800138000@x.at"),
        ("+49307654321", "Telefon.+49307654321", "49307654321"),
        ("2024-001", "~202-4001", "2024001"),
        ("hp.de", "see hp.de.", "impresora hp de la oficina"),
    ];
    check_cases(&[Syntax::Plain, Syntax::Simple], &cases);
    for document in ["Jo: 020 7946 0958", "~Jo: 02079460958"] {
        check_cases(&[Syntax::Simple], &[("020 7946 0958, Jo", document, "Jo: 020 7946 1111, PIN 0958")]);
    }
}

#[test]
fn a_phone_number_is_whole_beside_words_line_breaks_and_slashes_and_in_any_digits() {
    let cases = [
        ("Jo 98765 43210", "Jo 98765 43210", "Jo: order 98765 to OH 43210"),
        ("٠٥٠ ١٢٣ ٤٥٦٧", "call ٠٥٠ ١٢٣ ٤٥٦٧", "call ٠٥٠ ١٢٣ ٤٥٦٧٨"),
        ("٠٥٠ ١٢٣ ٤٥٦٧", "~call ٠٥٠١٢٣٤٥٦٧", "call ٠٥٠١٢٣٤٥٦٧٨"),
        ("98765 43210", "call 98765\n43210", "<td>98765</td> <td>43210</td>"),
        ("555 0143", "call 555\n0143", "call (202) 555\n0143"),
        ("98765 43210", "call 98765 43210/98765 43211", "call 98765 43210/2"),
        ("98765 43211", "call 98765 43210/98765 43211", "call 2/98765 43211"),
    ];
    check_cases(&[Syntax::Plain, Syntax::Simple], &cases);
}

#[test]
fn the_first_and_the_last_word_of_a_text_are_whole() {
    let cases = [
        (">90", ">90 days", ">90,000 in 90 days"),
        (">90 days", ">90 days", ">90,000 in 90 days"),
        ("paid 100", "paid 100, thanks", "paid 100,000"),
        ("100 dollars", "total,100 dollars", "21,100 dollars"),
        ("we can", "'we can'", "we can't"),
        ("Brien called", "Brien called", "O'Brien called"),
    ];
    check_cases(&[Syntax::Plain, Syntax::Simple], &cases);
}

#[test]
fn a_hidden_field_changes_no_verdict() {
    let (analyzer, hidden_fields) = (Analyzer::new("standard", 3).unwrap(), HiddenFields(vec!["text.note".into()]));
    let options = TextOptions { syntax: Syntax::Simple, operator: Operator::And, ..TextOptions::default() };
    let fields = vec![("body".into(), "spam".into()), ("note".into(), "no-reply".into())];
    let content = Content { text: Some(Text::Fields(fields)), ..Content::default() };
    for (text, expected) in
        [("note:no-reply", Verdict::Spared), ("noreply", Verdict::Spared), ("spam -reply", Verdict::Selected)]
    {
        let selection =
            TextSelection::new(analyzer, text, &options, &FieldWeights::new(), &hidden_fields, false).unwrap();
        assert_eq!(selection.classify_document(analyzer, &StoredDocument::new("", &content)), expected, "{text}");
    }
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
        assert!(is_selected(analyzer, &address, &text), "{text}");
        assert!(!is_selected(analyzer, &markup, &text), "{text}");
    }
}

#[test]
fn cdata_is_text() {
    (1..=4).for_each(check_cdata_selection);
}

#[test]
fn no_character_hides_a_document_that_equals_the_text() {
    let analyzer = Analyzer::new("standard", 4).unwrap();
    for character in ('\0'..'\u{20000}').filter(|&it| raftsearch_analyzer::is_mark(it) || it < '\u{3400}') {
        let text = format!("order {character} 4711");
        let selection = parse_selection(analyzer, &text, Syntax::Plain).unwrap();
        assert_ne!(classify_text(analyzer, &selection, &text), Verdict::Spared, "{text:?}");
    }
}

#[test]
fn a_match_in_another_encoding_is_undecided() {
    let analyzer = Analyzer::new("standard", 4).unwrap();
    let selection = parse_selection(analyzer, "jö@example.com", Syntax::Plain).unwrap();
    for document in [
        "https://shop.example/u?email=j%C3%B6%40example.com",
        "<a href=\"/u?email=j%f6%40example.com\">Unsubscribe</a>",
        "/go?to=%2Fu%3Femail%3Dj%25C3%25B6%2540example.com",
        "To: j=C3=\r\n=B6@example.com",
        r#"{"to": "j\u00f6\u0040example.com"}"#,
        r"b'j\xc3\xb6@example.com'",
        "To: =?utf-8?B?asO2QGV4YW1wbGUuY29t?=",
        "https://shop.example/u/asO2QGV4YW1wbGUuY29t",
        "Encoding: base64\n\nTWFpbCBqw7ZAZXhh\r\nbXBsZS5jb20=",
    ] {
        assert_eq!(classify_text(analyzer, &selection, document), Verdict::Undecided, "{document}");
    }
    for document in ["al%40example.com", "100% = \\u12é \\", "YWxAZXhhbXBsZS5jb20=", "\n\n\n\n\n\n\n\n\n\n\n\n"] {
        assert_eq!(classify_text(analyzer, &selection, document), Verdict::Spared, "{document}");
    }
}
