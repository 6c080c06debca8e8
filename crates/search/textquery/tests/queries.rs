//! Parsing and highlighting.

use proptest::prelude::*;
use raftsearch_analyzer::Analyzer;
use raftsearch_model::{ErrorCode, FieldWeights, Fuzziness, HighlightOptions, Operator, Syntax, Text, TextOptions};
use raftsearch_textquery::{Highlighter, Role, TextQuery};

fn create_simple_options() -> TextOptions {
    TextOptions { syntax: Syntax::Simple, ..TextOptions::default() }
}

fn parse(analyzer: &str, text: &str, options: &TextOptions) -> TextQuery {
    TextQuery::parse(Analyzer::new(analyzer, 1).unwrap(), text, options, &FieldWeights::new()).unwrap()
}

/// Writes each clause as its role's sign and its patterns, with `_` for a skipped position.
fn describe(analyzer: &str, text: &str, options: &TextOptions) -> String {
    let query = parse(analyzer, text, options);
    let clauses = query.clauses.iter().map(|clause| {
        let mut words = vec!["_".to_owned(); clause.words.last().unwrap().1 as usize + 1];
        for &(index, offset) in &clause.words {
            let pattern = &query.patterns[index];
            let field = pattern.field.as_ref().map_or(String::new(), |field| format!("{field}:"));
            let prefix = pattern.prefix.as_ref().map_or(String::new(), |prefix| format!("|{prefix}*"));
            words[offset as usize] = format!("{field}{}{prefix}{}", pattern.term, "~".repeat(pattern.max_edits.into()));
        }
        let sign = match clause.role {
            Role::Optional => "",
            Role::Required => "+",
            Role::Mandatory => "!",
            Role::Excluded => "-",
            Role::Scored => "?",
        };
        format!("{sign}{}", words.join(" "))
    });
    clauses.collect::<Vec<_>>().join(", ")
}

fn highlight(query: &str, text: &str, options: &HighlightOptions) -> Vec<String> {
    let query = parse("standard", query, &create_simple_options());
    let mut highlighter = Highlighter::new(Analyzer::new("standard", 1).unwrap(), &query, options, usize::MAX);
    highlighter.highlight_text(&Text::Plain(text.into())).unwrap().remove("text").unwrap_or_default()
}

#[test]
fn simple_syntax_has_phrases_exclusions_fields_and_prefixes() {
    for (text, expected) in [
        (r#"refund "not received" -spam"#, "refund, !not received, -spam"),
        (r#"subject:Refund -body:“a b” re*"#, "re|re*, !subject:refund, -body:a body:b"),
        ("ERR-4012 jo@example.com e-mail", "err 4012, jo example.com, e, mail"),
        ("- --help http://x 10:30 \"open end", "help, http, x, 10 30, !open end"),
        ("\"\" -\" * :", ""),
    ] {
        assert_eq!(describe("standard", text, &create_simple_options()), expected);
    }
    assert_eq!(describe("english", "\"the states of the art\"", &create_simple_options()), "!state _ _ art");
}

#[test]
fn plain_syntax_ignores_punctuation() {
    assert!(parse("standard", r#"-a "b c" d* ERR-4012"#, &TextOptions::default()).is_plain());
}

#[test]
fn only_the_word_being_typed_is_a_prefix() {
    let options = TextOptions { prefix: true, operator: Operator::And, ..TextOptions::default() };
    assert_eq!(describe("english", "late refunds", &options), "+late, +refund|refunds*");
    assert_eq!(describe("english", "late refunds ", &options), "+late, +refund");
    assert_eq!(describe("english", "late the", &options), "the|the*, +late");
}

#[test]
fn automatic_fuzziness_grows_with_the_word_and_spares_numbers_and_phrases() {
    let options = TextOptions { fuzziness: Fuzziness::Auto, ..create_simple_options() };
    assert_eq!(
        describe("standard", r#"my card refund 123456 "exact""#, &options),
        "my, card~, refund~~, 123456, !exact"
    );
}

#[test]
fn too_many_terms_are_refused() {
    let analyzer = Analyzer::new("standard", 1).unwrap();
    for text in [format!("\"{}", "a ".repeat(5000)), (0..5000).map(|number| format!("w{number} ")).collect()] {
        let result = TextQuery::parse(analyzer, &text, &create_simple_options(), &FieldWeights::new());
        assert_eq!(result.unwrap_err().code, ErrorCode::TooLarge);
    }
}

#[test]
fn highlights_are_escaped_and_follow_phrases() {
    let options = HighlightOptions::default();
    assert_eq!(
        highlight("\"not received\" cafe -spam", "<b>Café</b> not here & not received, spam", &options),
        ["&lt;b&gt;<em>Café</em>&lt;/b&gt; not here &amp; <em>not received</em>, spam"]
    );
    assert_eq!(
        highlight("申请退款 istanbul", "👍🏽İSTANBUL 我想申请退款。", &options),
        ["👍🏽<em>İSTANBUL</em> 我想<em>申请退款</em>。"]
    );
    assert!(highlight("absent", "some text", &options).is_empty());
}

#[test]
fn the_fragments_with_the_most_matches_are_kept_in_order() {
    let filler = " lorem ipsum".repeat(10);
    let text = format!("key one{filler} key two{filler} key key three{filler}");
    let options = HighlightOptions { fragment_size: 20, max_fragments: 2, ..HighlightOptions::default() };
    assert_eq!(
        highlight("key", &text, &options),
        ["<em>key</em> one lorem ipsum", "<em>key</em> <em>key</em> three lorem"]
    );
}

#[test]
fn a_name_that_no_field_can_have_is_text() {
    let query = parse("standard", &format!("{}:\"late refund\"", "a".repeat(100_000)), &create_simple_options());
    assert_eq!(query.patterns.len(), 3);
    assert!(query.patterns.iter().all(|pattern| pattern.field.is_none()));
}

#[test]
fn highlights_of_all_hits_share_one_size_limit() {
    let query = parse("standard", "0", &TextOptions::default());
    let options = HighlightOptions { pre_tag: "x".repeat(128), fragment_size: 0, ..HighlightOptions::default() };
    let mut highlighter = Highlighter::new(Analyzer::new("standard", 1).unwrap(), &query, &options, 20_000);
    let text = Text::Plain("0 ".repeat(100));
    assert!(highlighter.highlight_text(&text).is_ok());
    assert_eq!(highlighter.highlight_text(&text).unwrap_err().code, ErrorCode::TooLarge);
}

#[test]
fn a_rare_word_gets_a_fragment_before_a_frequent_one() {
    let text = "The agent sent the form to the bank. ".repeat(12) + &"Nothing happened. ".repeat(20) + "A chargeback.";
    for max_fragments in [1, 3] {
        let options = HighlightOptions { max_fragments, ..HighlightOptions::default() };
        let fragments = highlight("the chargeback", &text, &options);
        assert_eq!(fragments.len(), max_fragments);
        assert!(fragments[max_fragments - 1].contains("<em>chargeback</em>"));
    }
}

proptest! {
    #[test]
    fn fragments_are_parts_of_any_unicode_text(
        text in "[^&<>\"']{0,80}|[aİ👍🏽ﷺ㍿ｶﾞ東ก่ำ\u{301}\u{200d} .]{0,80}",
        fragment_size in 0..30usize,
    ) {
        let options = HighlightOptions { fragment_size, ..HighlightOptions::default() };
        let query: String = text.chars().step_by(2).chain(" ".chars()).chain(text.chars().take(9)).collect();
        for fragment in highlight(&query, &text, &options) {
            prop_assert!(fragment.contains("<em>"));
            prop_assert!(text.contains(&fragment.replace("<em>", "").replace("</em>", "")));
        }
    }

    #[test]
    fn every_string_parses(text in "[-\"“a1:* é.]{0,30}|(?s).{0,30}") {
        let options = TextOptions { prefix: true, fuzziness: Fuzziness::Auto, ..create_simple_options() };
        let query = parse("english", &text, &options);
        prop_assert!(query.clauses.iter().all(|clause| clause.words[0].1 == 0));
    }
}
