//! A deletion's divided text has only words with one reading, and quotations.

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
fn a_negated_word_that_is_not_plain_is_refused_unless_it_is_quoted() {
    let words = "note:* 2fa:* note：* note: note= note::keep note:-1 *@example.com email:*@example.com *keep* ORD-*-2024 \
        keep|hold note:keep,hold priority:>=3 created:<now-7d priority>2 priority≥2 note==keep note!=keep ke?p keep，hold \
        keep、hold keep;hold keep/hold keep,-hold keep,2024 keep, keep? 12345,67890 12345;67890 PROJ-1/PROJ-2 1..3 \
        al@example.com/jo@example.com al@example.com+jo@example.com keep&hold keep+hold kee% kee_ kee＊ keep~1 keep^2 \
        +keep (keep) [keep] 'keep' a:b:c not OR And";
    for word in words.split(' ') {
        let quoted_form = format!("write `-\"{word}\"`");
        check_refusal(word, parse_text(&format!("spam -{word}"), Syntax::Simple, Operator::And), &quoted_form);
        check_refusal(word, parse_condition(word, true), &format!("write `\"{word}\"`"));
        parse_text(&format!("spam -\"{word}\""), Syntax::Simple, Operator::And).unwrap();
        parse_condition(&format!("\"{word}\""), true).unwrap();
    }
}

#[test]
fn an_operator_or_a_separate_sign_is_refused_in_every_divided_text() {
    let texts = "keep OR hold;keep or hold;keep || hold;keep | hold;spam AND old;spam && old;SPAM NOT KEEP;spam not keep;\
        spam Not, keep;spam !keep;spam ! keep;spam –keep;spam - keep;spam --keep;spam ~keep;spam ¬keep;spam , keep;\
        keep / hold;status = open;status : open;note :keep;priority > 2";
    for text in texts.split(';') {
        for (syntax, operator) in
            [Syntax::Plain, Syntax::Simple].into_iter().flat_map(|it| [(it, Operator::And), (it, Operator::Or)])
        {
            check_refusal(text, parse_text(text, syntax, operator), "If it is text, write");
        }
        for is_negated in [false, true] {
            check_refusal(text, parse_condition(text, is_negated), "If it is text, write");
        }
    }
    for operator in [Operator::And, Operator::Or] {
        check_refusal("-keep", parse_text("spam -keep", Syntax::Plain, operator), "`\"syntax\": \"simple\"`");
    }
}

#[test]
fn every_word_is_plain_beside_an_exclusion_and_among_alternatives() {
    let texts = "spam -(vip keep);spam -(vip OR keep);spam -'legal hold';spam -note:(vip keep);spam -note: keep;\
        spam -vip, keep;spam -vip /keep;spam -vip (keep);spam -priority >3;spam -12345 - 67890";
    for text in texts.split(';') {
        for operator in [Operator::And, Operator::Or] {
            check_refusal(text, parse_text(text, Syntax::Simple, operator), "punctuation may be");
        }
    }
    for text in ["spam +urgent", "(spam junk) offer", "spam&old junk"] {
        check_refusal(text, parse_text(text, Syntax::Simple, Operator::Or), "punctuation may be");
    }
}

#[test]
fn a_quotation_is_closed_filled_and_between_spaces() {
    for (text, reason) in [
        ("note:*", "presence"),
        ("invoice customer:\"\"", "empty quotation"),
        ("invoice \"\"", "empty quotation"),
        ("invoice \"\u{200b}\"", "empty quotation"),
        ("spam -\"legal hold -keep", "not closed"),
        ("spam -\"vip” -“keep\"", "several quotations"),
        ("monitor 27\"", "lacks a space"),
        ("spam !\"legal hold\"", "lacks a space"),
        ("spam –\"legal hold\"", "lacks a space"),
        ("spam -note=\"keep\"", "lacks a space"),
        ("spam -\"vip\",\"legal hold\"", "lacks a space"),
        ("spam -\"vip\", \"legal hold\"", "lacks a space"),
        ("spam -\"legal hold\"~2", "lacks a space"),
        ("[\"keep\",\"hold\"]", "lacks a space"),
    ] {
        check_refusal(text, parse_text(text, Syntax::Simple, Operator::And), reason);
        check_refusal(text, parse_condition(text, false), reason);
    }
}

#[test]
fn a_negated_condition_is_one_word_or_quotation() {
    for text in ["keep hold", "\"keep\" \"hold\"", "keep -old"] {
        check_refusal(text, parse_condition(text, true), "is negated and has several words");
    }
    for text in ["keep, hold", "keep; hold", "keep| hold", "\"keep\", \"hold\"", "status=\"open\""] {
        check_refusal(text, parse_condition(text, true), "which has `");
    }
}

#[test]
fn ordinary_texts_are_accepted() {
    for text in [
        "\"DO NOT REPLY\" offer",
        "Re: [SPAM] offer, C# 1,000 N/A https://example.com/a/b?c=d,e",
        "*spam* open|late",
        "spam, junk -kee* -note:kee* -ORD-* -\"***SPAM***\" -note:\"on hold\"",
        "spam -jo+shop@example.com -O’Brien -#keep -@dana -$100 -v1.2.3 -10:30 -note=keep -हिन्दी -保留 -👍",
        "spam -(202) 555-0143",
        r#"spam -"Bar “Luna” SL" -"27\" monitor""#,
        "spam -+49 (0)30 7654321",
    ] {
        parse_text(text, Syntax::Simple, Operator::And).unwrap();
    }
    for text in ["spam, junk", "spam junk -keep", "[SPAM]"] {
        parse_text(text, Syntax::Simple, Operator::Or).unwrap();
    }
    for text in ["spam NOT keep", "note:*", "name=\"\""] {
        parse_text(text, Syntax::Plain, Operator::Whole).unwrap();
    }
}
