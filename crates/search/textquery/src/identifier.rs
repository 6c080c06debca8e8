//! Identifiers as they are written. Their terms lack accents and often punctuation, so different ones can share a term.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use raftsearch_analyzer::{Analyzer, MAX_TERM_BYTES, Scratch, Token, TokenKind, normalize_spelling};
use raftsearch_model::{Syntax, TextOptions};
use raftsearch_runtime::should_stop;

use crate::is_same_field;
use crate::syntax::{Item, split_items};

const PHONE_DIGITS: RangeInclusive<usize> = 7..=15;

/// An identifier that a document needs.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Identifier {
    term: String,
    spelling: String,
    field: Option<String>,
    /// The spelling of all of an unquoted `name:word`, such as `urn:isbn:0451450523`.
    spelling_with_field: Option<String>,
    is_prefix: bool,
}

impl Identifier {
    /// Returns whether `token`, of the `text` of the field `field_name`, is this identifier.
    pub fn matches(&self, token: &Token<'_>, field_name: &str, text: &str) -> bool {
        let is_match =
            |actual: &str, expected: &str| actual == expected || (self.is_prefix && actual.starts_with(expected));
        // The query `name:word` also matches that very text.
        let follows_label = |label: &str| {
            let before = text[..token.range.start].strip_suffix(':').unwrap_or_default();
            before.get(before.len().saturating_sub(label.len())..).is_some_and(|name| is_same_field(name, label))
        };
        let is_whole_item =
            |spelling: &str| token.term.contains(':') && is_match(&compute_spelling(token, text), spelling);
        if self.spelling_with_field.as_deref().is_some_and(is_whole_item) {
            return true;
        }
        is_match(token.term, &self.term)
            && self.field.as_deref().is_none_or(|field| is_same_field(field, field_name) || follows_label(field))
            && is_match(&compute_spelling(token, text), &self.spelling)
    }
}

/// Returns the outermost identifiers of the query `text`, without those of its exclusions.
pub(crate) fn list_required_identifiers(analyzer: Analyzer, text: &str, options: &TextOptions) -> BTreeSet<Identifier> {
    let (mut identifiers, mut scratch) = (BTreeSet::new(), Scratch::default());
    let mut add_item = |item: Item<'_>| {
        let (mut last_identifier, mut end) = (None, 0);
        let text_with_field = item.text_with_field.filter(|text| text.len() <= MAX_TERM_BYTES);
        let spelling_with_field = text_with_field.map(|text| normalize_spelling(text.trim_end_matches('*')));
        analyzer.tokenize(item.text, &mut scratch, |token| {
            if token.position < end {
                return;
            }
            identifiers.extend(last_identifier.take());
            if token.is_identifier || is_hyphenated_code(&token, item.text) {
                end = token.position + token.word_count;
                let (spelling, field) = (compute_spelling(&token, item.text), item.field.map(Into::into));
                last_identifier = Some(Identifier {
                    term: token.term.into(),
                    spelling,
                    field,
                    spelling_with_field: spelling_with_field.clone(),
                    is_prefix: false,
                });
            }
        });
        let is_prefix = item.has_wildcard || (options.prefix && item.is_unfinished);
        identifiers.extend(last_identifier.map(|identifier| Identifier { is_prefix, ..identifier }));
    };
    match options.syntax {
        Syntax::Plain => {
            add_item(Item { text, is_unfinished: !text.ends_with(char::is_whitespace), ..Item::default() })
        }
        Syntax::Simple => {
            let items = split_items(analyzer, text).take_while(|_| !should_stop(1000));
            items.filter(|item| !item.is_excluded).for_each(add_item);
        }
    }
    identifiers
}

/// Returns whether `token` is like `proj-12`, which the analyzer takes for an identifier only in uppercase.
fn is_hyphenated_code(token: &Token<'_>, text: &str) -> bool {
    token.kind == TokenKind::Span
        && token.term.starts_with(char::is_alphabetic)
        && token.term.contains(char::is_numeric)
        && text[token.range.clone()].chars().all(|character| character.is_alphanumeric() || character == '-')
}

/// Returns the digits of a phone number, and any other `token` as it is written in `text`.
fn compute_spelling(token: &Token<'_>, text: &str) -> String {
    let spelling = normalize_spelling(&text[token.range.clone()]);
    let is_phone_number = PHONE_DIGITS.contains(&token.term.len())
        && token.term.bytes().all(|byte| byte.is_ascii_digit())
        && !spelling.contains(char::is_alphabetic);
    if is_phone_number { token.term.into() } else { spelling }
}
