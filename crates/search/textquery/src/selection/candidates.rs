//! The terms that every document with a literal has in an index of version 2 or later, whatever surrounds the literal.

use raftsearch_analyzer::{Analyzer, Scratch, TokenKind};
use raftsearch_runtime::should_stop;

use super::literal::Literal;
use super::numbers::is_digit;
use crate::TermPattern;
use crate::tokens::{TokenList, is_unspaced};

/// A comma joins a number with the next one if that has at most this many digits, as in `7,202-555-0143`.
const MAX_JOINED_DIGITS: usize = 3;
/// The fewest characters of a word that has a term of its own beside an apostrophe.
const MIN_VARIANT_LENGTH: usize = 3;

/// Returns sets of patterns, of each of which a document with `literal` matches one.
pub(super) fn list_necessary_patterns(analyzer: Analyzer, literal: &Literal) -> Vec<Vec<TermPattern>> {
    if let Some(digits) = &literal.digits {
        return (MAX_JOINED_DIGITS..digits.len()).map(|index| list_groups(digits, index, literal.is_prefix)).collect();
    }
    let list = TokenList::new(analyzer, &literal.text, &mut Scratch::default());
    let words: Vec<_> = list.tokens.iter().filter(|token| token.is_word()).collect();
    let patterns = words.iter().enumerate().filter_map(|(index, word)| {
        let (term, is_first, is_last) = (list.get_term(word), index == 0, index + 1 == words.len());
        if term.starts_with(is_unspaced) {
            let has_term = !may_lack_term(analyzer, term);
            return has_term.then(|| vec![create_pattern(term, (is_last && literal.is_prefix).then(|| term.into()))]);
        }
        let leading_digit_count = term.chars().take_while(char::is_ascii_digit).count();
        let has_variant = word.kind == TokenKind::Word && term.chars().count() >= MIN_VARIANT_LENGTH;
        let may_differ = ((is_first || is_last) && (!has_variant || literal.text.contains('\'')))
            || (is_first && (1..=MAX_JOINED_DIGITS).contains(&leading_digit_count))
            || (is_last && literal.is_prefix && (!term.contains(is_digit) || term.contains(['.', ','])));
        let prefix = (is_last && (literal.is_prefix || term.ends_with(is_digit))).then(|| term.into());
        (!may_differ).then(|| vec![create_pattern(term, prefix)])
    });
    patterns.collect()
}

/// Returns whether `text` has a single character of Thai, Lao, Khmer or Myanmar, which has no term in a longer run.
pub(super) fn may_lack_term(analyzer: Analyzer, text: &str) -> bool {
    let mut terms = analyzer.analyze_query(text).into_iter().take_while(|_| !should_stop(1000));
    terms.any(|term| {
        let mut has_term = !term.starts_with(is_unspaced);
        analyzer.tokenize(&term.repeat(2), &mut Scratch::default(), |token| has_term |= token.term == term);
        !has_term
    })
}

/// Returns the patterns of all groups of `digits` that have the digit at `index`.
fn list_groups(digits: &str, index: usize, is_prefix: bool) -> Vec<TermPattern> {
    let mut patterns = Vec::new();
    for start in 0..=index {
        patterns.extend((index + 1..digits.len()).map(|end| create_pattern(&digits[start..end], None)));
        let last = &digits[start..];
        let separator = if last.len() > MAX_JOINED_DIGITS || is_prefix { "" } else { "," };
        patterns.push(create_pattern(last, Some([last, separator].concat())));
    }
    // Two groups with a dot are one word, as in `+1.2025550143` and `555.0143`.
    for (start, dot) in [(0, 1), (0, 2), (0, 3), (digits.len() - 7, digits.len() - 4)] {
        let term = [&digits[start..dot], &digits[dot..]].join(".");
        patterns.push(create_pattern(&term, is_prefix.then(|| term.clone())));
    }
    patterns
}

fn create_pattern(term: &str, prefix: Option<String>) -> TermPattern {
    TermPattern { term: term.into(), prefix, max_edits: 0, field: None }
}
