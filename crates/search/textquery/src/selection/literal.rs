//! A text that a document must have in one piece and as it is written.

use std::cell::OnceCell;
use std::ops::Range;

use raftsearch_analyzer::{Spelling, collect_alphanumerics, has_markup, list_readings};
use raftsearch_runtime::should_stop;
use serde::{Deserialize, Serialize};

use super::Verdict;
use super::boundaries::FieldText;
use super::numbers::{PHONE_DIGITS, collect_digits, is_digit, is_group_separator, is_grouped_number};

pub(super) const SENTENCE_PUNCTUATION: [char; 5] = ['.', ',', ';', '?', '!'];
/// More than a phone number has, with its punctuation.
const MAX_PHONE_BYTES: usize = 48;

/// One field of a document. Most fields lack a literal's letters and digits, and need no spelling.
pub(super) struct StoredField<'a> {
    source: &'a str,
    /// The letters and digits of each of [`list_readings`], and of the text without the `(0)` of `+49 (0)30`.
    alphanumerics: Vec<String>,
    visible_text: OnceCell<FieldText>,
    text_with_markup: OnceCell<FieldText>,
}

impl<'a> StoredField<'a> {
    pub fn new(source: &'a str) -> Self {
        let mut readings = list_readings(source);
        for trunk_prefix in ["(0)", "（0）"] {
            let visible_text = readings.last().filter(|text| text.contains(trunk_prefix));
            readings.extend(visible_text.map(|text| text.replace(trunk_prefix, "").into()));
        }
        let alphanumerics = readings.iter().map(|text| collect_alphanumerics(text)).collect();
        Self { source, alphanumerics, visible_text: OnceCell::new(), text_with_markup: OnceCell::new() }
    }

    fn has_alphanumerics(&self, sequence: &str) -> bool {
        self.alphanumerics.iter().any(|text| !should_stop(text.len()) && text.contains(sequence))
    }
}

/// A spelling that matches only whole.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Literal {
    pub text: String,
    alphanumerics: String,
    /// The digits of a text that is only a phone number, which match a whole number with any punctuation.
    pub digits: Option<String>,
    /// Whether anything may follow `text`.
    pub is_prefix: bool,
    /// Whether `text` is HTML. Only then does a document's markup select it, or else `class` would select most HTML.
    has_markup: bool,
}

impl Literal {
    pub fn new(source: &str, is_prefix: bool) -> Self {
        let text = Spelling::with_markup(source).text.trim().to_owned();
        let number = if is_prefix { &text } else { text.trim_end_matches(SENTENCE_PUNCTUATION).trim_end_matches(')') };
        let number = number.trim_start_matches('(');
        let digits = (number.ends_with(is_digit) && is_grouped_number(number)).then(|| collect_digits(number));
        let digits = digits.filter(|digits| PHONE_DIGITS.contains(&digits.len()));
        Self { alphanumerics: collect_alphanumerics(&text), has_markup: has_markup(&text), text, digits, is_prefix }
    }

    pub fn classify_field(&self, field: &StoredField<'_>) -> Verdict {
        if self.text.is_empty()
            || !self.digits.iter().chain([&self.alphanumerics]).any(|it| field.has_alphanumerics(it))
        {
            return Verdict::Spared;
        }
        let occurs_in = |text: &OnceCell<FieldText>, spell: fn(&str) -> Spelling| {
            self.occurs_in(text.get_or_init(|| FieldText::new(spell(field.source))))
        };
        if occurs_in(&field.visible_text, Spelling::new)
            || (self.has_markup && occurs_in(&field.text_with_markup, Spelling::with_markup))
        {
            Verdict::Selected
        } else if self.alphanumerics.is_empty() && !field.source.contains(&self.text) {
            Verdict::Spared
        } else {
            Verdict::Undecided
        }
    }

    fn occurs_in(&self, field: &FieldText) -> bool {
        let text = field.spelling.text.as_str();
        let has_number = |digits: &String| {
            let mut ranges = iterate_starts(text, &digits[..1]).filter_map(|start| find_digits(text, start, digits));
            ranges.any(|range| field.is_whole(range, false))
        };
        let is_whole = |start| field.is_whole(start..start + self.text.len(), self.is_prefix);
        !should_stop(text.len())
            && (self.digits.as_ref().is_some_and(has_number)
                || ((self.digits.is_none() || self.is_prefix) && iterate_starts(text, &self.text).any(is_whole)))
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
