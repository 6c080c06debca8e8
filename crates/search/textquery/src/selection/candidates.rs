//! The terms that every document with a literal has in an index of version 2 or later, whatever surrounds the literal.

use std::ops::Range;

use raftsearch_analyzer::{Analyzer, Scratch, TokenKind, is_mark};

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
            if analyzer.get_version() == 2 && find_second_character(term).is_some() {
                return Some(list_bigram_patterns(term, words.get(index + 1).map(|next| list.get_term(next))));
            }
            let has_term = analyzer.get_version() > 2 || has_unigram(analyzer, term);
            return has_term.then(|| vec![create_pattern(term, (is_last && literal.is_prefix).then(|| term.into()))]);
        }
        let leading_digit_count = term.chars().take_while(char::is_ascii_digit).count();
        let has_variant = word.kind == TokenKind::Word && term.chars().count() >= MIN_VARIANT_LENGTH;
        let may_differ = ((is_first || is_last) && (!has_variant || literal.text.contains('\'')))
            || (is_first && (1..=MAX_JOINED_DIGITS).contains(&leading_digit_count))
            || (is_last && literal.is_prefix && (!term.contains(is_digit) || term.contains(['.', ','])));
        // A format character beside the separator of a number divides its term.
        let (term, is_divided) = term.split_once(['.', ',']).map_or((term, false), |(start, _)| (start, true));
        let prefix = (is_divided || (is_last && (literal.is_prefix || term.ends_with(is_digit)))).then(|| term.into());
        (!may_differ).then(|| vec![create_pattern(term, prefix)])
    });
    patterns.collect()
}

/// Returns whether `character` is a term in any run. In version 2 it is not if it is Thai, Lao, Khmer or Myanmar, or if a
/// format character can detach its marks.
fn has_unigram(analyzer: Analyzer, character: &str) -> bool {
    let mut has_term = false;
    analyzer.tokenize(&character.repeat(2), &mut Scratch::default(), |token| has_term |= token.term == character);
    has_term && !character.contains(is_mark)
}

/// Returns the byte range of the second character of `term` that is no combining mark.
fn find_second_character(term: &str) -> Option<Range<usize>> {
    let (start, character) = term.char_indices().filter(|&(_, character)| !is_mark(character)).nth(1)?;
    Some(start..start + character.len_utf8())
}

/// Returns the patterns of the terms that may have the second character of `bigram` in version 2, where a format
/// character ends a run: that character may begin one, and lose its marks.
fn list_bigram_patterns(bigram: &str, next_term: Option<&str>) -> Vec<TermPattern> {
    let create_prefix = |prefix: &str| create_pattern(prefix, Some(prefix.into()));
    let Some(second) = find_second_character(bigram) else { return Vec::new() };
    let (whole, character) = (create_prefix(&bigram[..second.end]), &bigram[second.clone()]);
    let next_bigram = next_term.and_then(|term| Some(&term[..find_second_character(term)?.end]));
    match next_bigram.filter(|next| second.end == bigram.len() && next.starts_with(character)) {
        Some(next) => vec![whole, create_pattern(character, None), create_prefix(next)],
        None => vec![whole, create_prefix(character)],
    }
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
