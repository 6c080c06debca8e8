//! The parts of a deletion's text that a document must have as they are written, which is all but its plain words.

use std::collections::BTreeSet;
use std::ops::Range;

use raftsearch_analyzer::{Analyzer, CharacterClass, Scratch, TokenKind};
use raftsearch_runtime::should_stop;

use super::boundaries::{CLOSING_BRACKETS, FieldText, OPENING_BRACKETS, is_word_character};
use super::numbers::{PHONE_DIGITS, collect_digits, is_digit, is_group_separator, is_grouped_number};
use crate::tokens::{TokenList, is_unspaced};

/// More than a phone number has, with its punctuation.
const MAX_PHONE_BYTES: usize = 48;

/// A case-folded text that matches only whole.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Literal {
    pub text: String,
    /// The digits of a phone number, which match a whole number with any punctuation.
    pub digits: Option<String>,
    /// Whether anything may follow `text`.
    pub is_prefix: bool,
}

impl Literal {
    pub fn new(text: &str, is_prefix: bool) -> Self {
        let is_number = is_grouped_number(text) && (!is_prefix || text.ends_with(is_digit));
        let digits = is_number.then(|| collect_digits(text));
        Self { text: text.into(), digits: digits.filter(|digits| PHONE_DIGITS.contains(&digits.len())), is_prefix }
    }

    pub fn occurs_in(&self, field: &FieldText) -> bool {
        let text = field.spelling.text.as_str();
        let has_number = |digits: &String| {
            let mut ranges = iterate_starts(text, &digits[..1]).filter_map(|start| find_digits(text, start, digits));
            ranges.any(|range| field.is_whole(range, false))
        };
        let first_word = self.text.split_whitespace().next().unwrap_or_default();
        let is_whole =
            |start| find_words(text, start, &self.text).is_some_and(|range| field.is_whole(range, self.is_prefix));
        !should_stop(text.len())
            && (self.digits.as_ref().is_some_and(has_number)
                || ((self.digits.is_none() || self.is_prefix) && iterate_starts(text, first_word).any(is_whole)))
    }
}

/// Returns the offset of each occurrence of the non-empty `pattern` in `text`, including those that overlap.
fn iterate_starts(text: &str, pattern: &str) -> impl Iterator<Item = usize> {
    let find_next = move |&start: &usize| {
        let offset = text.ceil_char_boundary(start + 1);
        Some(offset + text[offset..].find(pattern)?)
    };
    std::iter::successors(text.find(pattern), find_next).take_while(|_| !should_stop(500 + pattern.len()))
}

/// Returns the range from `start` in which `text` has `words`, with any whitespace between them.
fn find_words(text: &str, start: usize, words: &str) -> Option<Range<usize>> {
    let mut rest = &text[start..];
    for (index, word) in words.split_whitespace().enumerate() {
        if index > 0 {
            rest = rest.strip_prefix(char::is_whitespace).filter(|_| !should_stop(word.len()))?.trim_start();
        }
        rest = rest.strip_prefix(word)?;
    }
    Some(start..text.len() - rest.len())
}

/// Returns the range from `start` in which `text` has `digits`, in any groups.
fn find_digits(text: &str, start: usize, digits: &str) -> Option<Range<usize>> {
    if text[..start].ends_with(is_digit) {
        return None;
    }
    let text = &text[..text.floor_char_boundary(start + MAX_PHONE_BYTES)];
    let (mut rest, mut expected) = (&text[start..], digits);
    while let Some(digit) = expected.chars().next() {
        let gap_length = rest.chars().take_while(|&next| is_group_separator(next)).count();
        let (gap, group) = rest.split_at(gap_length);
        match group.strip_prefix("0)").filter(|_| gap.ends_with('(')) {
            Some(group) => rest = group,
            None => (rest, expected) = (group.strip_prefix(digit)?, &expected[1..]),
        }
    }
    let end = text.len() - rest.len();
    is_grouped_number(&text[start - usize::from(text[..start].ends_with('+'))..end]).then_some(start..end)
}

/// Returns the ranges of the literals in the spelling of `query`, in order. With `is_prefix`, anything may follow it.
pub(super) fn find_literals(analyzer: Analyzer, query: &FieldText, is_prefix: bool) -> Vec<Range<usize>> {
    let (text, mut scratch, mut ranges) = (query.spelling.text.as_str(), Scratch::default(), Vec::new());
    let is_space =
        |offset, next| CharacterClass::new(next) == CharacterClass::Separator && query.find_number(offset).is_none();
    for chunk in split_range(text, 0..text.len(), is_space) {
        let parts = split_chunk(analyzer, query, chunk.clone(), is_prefix, &mut scratch);
        if parts.is_empty() || are_parts_whole(analyzer, query, chunk.clone(), &parts, &mut scratch) {
            ranges.extend(parts);
        } else {
            // A document is divided in the same way, so it would have none of the parts of `1234567,89`.
            let word = trim_punctuation(text, chunk.clone());
            let word = word.start.min(parts[0].start)..word.end.max(parts[parts.len() - 1].end);
            ranges.push(if query.is_whole(word.clone(), false) { word } else { chunk });
        }
    }
    ranges
}

/// Returns whether `query` itself has the literals `parts` of its `chunk` whole, and the words between them.
fn are_parts_whole(
    analyzer: Analyzer,
    query: &FieldText,
    chunk: Range<usize>,
    parts: &[Range<usize>],
    scratch: &mut Scratch,
) -> bool {
    let mut collect_words = |range: Range<usize>| {
        let list = TokenList::new(analyzer.to_standard(), &query.spelling.text[range], scratch);
        let words = list.tokens.iter().filter(|token| token.kind != TokenKind::Part);
        BTreeSet::from_iter(words.map(|token| list.get_term(token).to_owned()))
    };
    let chunk_words = collect_words(chunk.clone());
    let gap_starts = std::iter::once(chunk.start).chain(parts.iter().map(|part| part.end));
    let mut gaps = gap_starts.zip(parts.iter().map(|part| part.start).chain([chunk.end]));
    parts.iter().all(|part| should_stop(1000) || query.is_whole(part.clone(), false))
        && gaps.all(|(start, end)| start >= end || collect_words(start..end).is_subset(&chunk_words))
}

/// Returns the ranges of the literals in the whitespace-delimited `chunk` of `query`.
fn split_chunk(
    analyzer: Analyzer,
    query: &FieldText,
    chunk: Range<usize>,
    is_prefix: bool,
    scratch: &mut Scratch,
) -> Vec<Range<usize>> {
    let (text, mut ranges) = (query.spelling.text.as_str(), Vec::new());
    let is_in_prefix = |next| CharacterClass::new(next) == CharacterClass::Punctuation && next != '"';
    let is_url = text[chunk.clone()].contains("://");
    let is_delimiter = |offset, next| match CharacterClass::new(next) {
        CharacterClass::Punctuation if next == ',' => !is_url && !is_in_amount(text, offset),
        CharacterClass::Punctuation if next.is_ascii() && is_url => "<>\"".contains(next),
        CharacterClass::Punctuation => !"-./:'?!*".contains(next) && query.find_number(offset).is_none(),
        _ => false,
    };
    for range in split_range(text, chunk.clone(), is_delimiter).take_while(|_| !should_stop(1000)) {
        let word = trim_punctuation(text, range.clone());
        if word.is_empty() {
            continue;
        }
        let has_ending = word.end < text.len();
        let word = word.start..text[word.end..].strip_prefix("'s").map_or(word.end, |rest| text.len() - rest.len());
        let tag = add_brackets(text, word.clone());
        // The punctuation of `ORD-*` and `(SPAM)*` ends no sentence.
        if is_prefix && has_ending && text[range.end..].chars().all(is_in_prefix) {
            let is_enclosed = text[chunk.start..range.start] == *"(" && range.end < text.len();
            ranges.push(if is_enclosed { chunk.start } else { tag.start }..text.len());
            break;
        } else if has_identifier(analyzer, &text[word.clone()], scratch) {
            ranges.push(word);
        } else if tag != word || text[word].contains(|next| next == '*' || is_unspaced(next)) {
            ranges.push(tag);
        }
    }
    ranges
}

/// Returns `word` with the square brackets beside it, as in `[SPAM]` and `[NOT SPAM]`.
fn add_brackets(text: &str, word: Range<usize>) -> Range<usize> {
    let start = text[..word.start].strip_suffix(OPENING_BRACKETS).map_or(word.start, str::len);
    start..text[word.end..].strip_prefix(CLOSING_BRACKETS).map_or(word.end, |rest| text.len() - rest.len())
}

/// Returns whether the comma at `offset` is that of an amount such as `$1,250`, and not that of a list.
fn is_in_amount(text: &str, offset: usize) -> bool {
    let rest = text[offset + 1..].trim_start_matches(is_digit);
    let digit_count = text[..offset].chars().rev().take(4).take_while(char::is_ascii_digit).count();
    (1..=3).contains(&digit_count) && (1..=3).contains(&(text.len() - rest.len() - offset - 1))
}

/// Splits `range` of `text` at each character for which `is_delimiter(offset, character)`.
fn split_range(
    text: &str,
    range: Range<usize>,
    is_delimiter: impl Fn(usize, char) -> bool,
) -> impl Iterator<Item = Range<usize>> {
    let characters = text[range.clone()].char_indices().map(move |(offset, next)| (range.start + offset, next));
    let delimiters = characters.filter(move |&(offset, next)| is_delimiter(offset, next));
    let delimiters =
        delimiters.map(|(offset, next)| offset..offset + next.len_utf8()).chain(Some(range.end..range.end));
    delimiters.scan(range.start, |start, delimiter| Some(std::mem::replace(start, delimiter.end)..delimiter.start))
}

/// Returns `range` without the punctuation of its sentence and a possessive ending.
fn trim_punctuation(text: &str, range: Range<usize>) -> Range<usize> {
    let is_punctuation = |next| CharacterClass::new(next) == CharacterClass::Punctuation && next != '*';
    let word = text[range.clone()]
        .trim_start_matches("...")
        .trim_start_matches(|next| is_punctuation(next) && !"-./".contains(next));
    let start = range.end - word.len();
    start..start + word.trim_end_matches(is_punctuation).trim_end_matches("'s").len()
}

/// Returns whether `word` has an identifier or a symbol, apart from its asterisks and its text in scripts without spaces.
pub(super) fn has_identifier(analyzer: Analyzer, word: &str, scratch: &mut Scratch) -> bool {
    let is_phrase = word.contains(is_unspaced);
    split_range(word, 0..word.len(), |_, next| next == '*' || is_unspaced(next) || (is_phrase && next == ' ')).any(
        |range| {
            let part = &word[trim_punctuation(word, range.clone())];
            let tokens = TokenList::new(analyzer.to_standard(), part, scratch).tokens;
            part.contains(|next| CharacterClass::new(next) == CharacterClass::Symbol)
                || (range.start == 0 && part.starts_with(|next| !is_word_character(next)))
                || tokens.iter().any(|token| token.is_identifier)
                || (part.contains(char::is_numeric) && tokens.iter().any(|token| token.position > 0))
                || is_short_host_name(part)
        },
    )
}

/// Returns whether `word` is like `hp.de` or `t.co`, which the analyzer does not count as identifiers.
fn is_short_host_name(word: &str) -> bool {
    word.bytes().all(|byte| byte.is_ascii_alphabetic() || byte == b'.')
        && word.split_once('.').is_some_and(|(name, domain)| !name.is_empty() && domain.len() == 2)
}
