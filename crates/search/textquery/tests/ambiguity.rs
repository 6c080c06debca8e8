//! A deletion refuses a word that may be meant as syntax, if reading it as a word would delete more.

use raftsearch_analyzer::Analyzer;
use raftsearch_model::{FieldWeights, Filter, HiddenFields, Operator, Result, SearchRequest, Syntax, TextOptions};
use raftsearch_textquery::TextSelection;

fn parse_text(text: &str, syntax: Syntax, operator: Operator) -> Result<TextSelection> {
    let options = TextOptions { syntax, operator, ..TextOptions::default() };
    let analyzer = Analyzer::new("standard", 4).unwrap();
    TextSelection::new(analyzer, text, &options, &FieldWeights::new(), &HiddenFields::default(), false)
}

/// Parses the `$text` of a request without an `operator`.
fn parse_condition(text: &str, is_negated: bool) -> Result<TextSelection> {
    let Filter::Text(condition) = Filter::from_text(text) else { unreachable!() };
    let mut request = SearchRequest::default();
    request.text_options.operator = Operator::Whole;
    let analyzer = Analyzer::new("standard", 4).unwrap();
    TextSelection::from_condition(analyzer, &condition, is_negated, &request, &FieldWeights::new())
}

fn check_refusal(text: &str, result: Result<TextSelection>, reason: &str) {
    let message = result.err().unwrap_or_else(|| panic!("{text} is accepted")).to_string();
    assert!(message.contains(reason), "{message}");
}

#[test]
fn a_negated_word_that_may_be_syntax_is_refused_unless_it_is_quoted() {
    for (word, reason) in [
        ("note:*", "presence"),
        ("2fa:*", "presence"),
        ("note：*", "presence"),
        ("note: keep", "field name"),
        ("*@example.com", "pattern"),
        ("email:*@example.com", "pattern"),
        ("*keep*", "pattern"),
        ("ORD-*-2024", "pattern"),
        ("keep|hold", "alternatives"),
        ("note:keep,hold", "alternatives"),
        ("priority:>=3", "comparison"),
        ("created:<now-7d", "comparison"),
        ("priority>2", "comparison"),
        ("priority≥2", "comparison"),
        ("note==keep", "comparison"),
        ("note!=keep", "comparison"),
        ("note= keep", "field name"),
        ("ke?p", "pattern"),
        ("keep，hold", "alternatives"),
        ("keep、hold", "alternatives"),
        ("keep;hold", "alternatives"),
        ("keep/hold", "alternatives"),
        ("keep,-hold", "alternatives"),
        ("keep,2024", "alternatives"),
    ] {
        check_refusal(word, parse_text(&format!("spam -{word}"), Syntax::Simple, Operator::And), reason);
        check_refusal(word, parse_condition(word, true), reason);
        parse_text(&format!("spam -\"{word}\""), Syntax::Simple, Operator::And).unwrap();
        parse_condition(&format!("\"{word}\""), true).unwrap();
    }
}

#[test]
fn an_operator_is_refused_where_a_word_would_delete_more() {
    for text in ["keep OR hold", "PROJ-1 OR PROJ-2", "keep || hold", "keep AND hold", "keep NOT old", "keep –old"] {
        check_refusal(text, parse_condition(text, true), "an operator");
        parse_condition(text, false).unwrap();
    }
    for syntax in [Syntax::Plain, Syntax::Simple] {
        for text in ["spam AND old", "spam && old", "SPAM NOT KEEP", "spam !keep", "spam –keep"] {
            check_refusal(text, parse_text(text, syntax, Operator::Or), "an operator");
        }
        check_refusal("NOT", parse_text("spam NOT keep", syntax, Operator::And), "an operator");
    }
    check_refusal("-keep", parse_text("spam -keep", Syntax::Plain, Operator::Or), "an operator");
}

#[test]
fn a_negated_value_that_is_apart_from_its_name_is_refused() {
    check_refusal("note=", parse_text("spam -note=\"keep\"", Syntax::Simple, Operator::And), "field name");
    for text in ["status=\"open\"", "status = open", "status : open", "note :keep"] {
        check_refusal(text, parse_condition(text, true), "field name");
    }
    check_refusal(">", parse_condition("priority > 2", true), "comparison");
}

#[test]
fn a_negated_group_and_a_separate_sign_among_alternatives_are_refused() {
    for operator in [Operator::And, Operator::Or] {
        for text in ["spam -(vip keep)", "spam -(vip OR keep)", "spam -'legal hold'", "spam -note:(vip keep)"] {
            check_refusal(text, parse_text(text, Syntax::Simple, operator), "negated group");
        }
    }
    for text in ["spam - keep", "spam --keep"] {
        check_refusal(text, parse_text(text, Syntax::Simple, Operator::Or), "an operator");
    }
}

#[test]
fn a_field_without_a_word_and_an_empty_quotation_are_refused() {
    for (text, reason) in
        [("note:*", "presence"), ("invoice customer:\"\"", "empty quotation"), ("invoice \"\"", "empty quotation")]
    {
        check_refusal(text, parse_text(text, Syntax::Simple, Operator::And), reason);
        check_refusal(text, parse_condition(text, false), reason);
    }
}

#[test]
fn ordinary_texts_are_accepted() {
    for text in [
        "DO NOT REPLY",
        "Portland OR",
        "Re: offer",
        "Invoice - March",
        "monitor 27\"",
        "*spam* open|late",
        "spam -Re: -Fwd:",
        "spam -kee* -note:kee* -***SPAM***",
        "spam -1,000 -keep, -from:<jo@example.com>",
        "spam -N/A -12/03/2024 -src/main.rs -/var/log -why? -<jo@example.com>",
        "spam -https://example.com/a/b?c=d,e",
        "spam -(202) 555-0143",
    ] {
        parse_text(text, Syntax::Simple, Operator::And).unwrap();
    }
    for text in ["spam OR junk", "spam junk -keep", "rock and roll"] {
        parse_text(text, Syntax::Simple, Operator::Or).unwrap();
    }
    for text in ["spam NOT keep", "note:*", "name=\"\""] {
        parse_text(text, Syntax::Plain, Operator::Whole).unwrap();
    }
}
