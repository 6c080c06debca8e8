//! A text that a document must have in one piece and as it is written.

use std::borrow::Cow;
use std::cell::OnceCell;

use raftsearch_analyzer::{Spelling, collect_alphanumerics, has_markup, list_readings};
use raftsearch_runtime::should_stop;
use serde::{Deserialize, Serialize};

use super::Verdict;
use super::boundaries::FieldText;
use super::encodings::list_decodings;
use super::numbers::{PHONE_DIGITS, count_digits};

pub(super) const SENTENCE_PUNCTUATION: [char; 5] = ['.', ',', ';', '?', '!'];

/// One field of a document. Most fields lack a literal's letters and digits, and need no spelling.
pub(super) struct StoredField<'a> {
    pub source: Cow<'a, str>,
    /// The result of [`append_alphanumerics`].
    alphanumerics: OnceCell<String>,
    visible_text: OnceCell<FieldText>,
    text_with_markup: OnceCell<FieldText>,
}

impl<'a> StoredField<'a> {
    pub fn new(source: impl Into<Cow<'a, str>>) -> Self {
        let (visible_text, text_with_markup) = (OnceCell::new(), OnceCell::new());
        Self { source: source.into(), alphanumerics: OnceCell::new(), visible_text, text_with_markup }
    }

    fn get_alphanumerics(&self) -> &str {
        self.alphanumerics.get_or_init(|| {
            let mut alphanumerics = String::new();
            append_alphanumerics(&self.source, &mut alphanumerics);
            alphanumerics
        })
    }
}

/// Appends the letters and digits of each of the [`list_readings`] of `source` and of its [`list_decodings`], also
/// without the `(0)` of `+49 (0)30`. A space follows each.
pub(super) fn append_alphanumerics(source: &str, output: &mut String) {
    if source.is_empty() {
        return;
    }
    for text in [Cow::Borrowed(source)].into_iter().chain(list_decodings(source).into_iter().map(Cow::Owned)) {
        let mut readings = list_readings(&text);
        for trunk_prefix in ["(0)", "（0）"] {
            let visible_text = readings.last().filter(|text| text.contains(trunk_prefix));
            readings.extend(visible_text.map(|text| text.replace(trunk_prefix, "").into()));
        }
        readings.iter().for_each(|reading| output.extend([&*collect_alphanumerics(reading), " "]));
    }
}

/// A spelling that matches only whole.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Literal {
    pub text: String,
    /// The letters and digits of `text`, and of `text` without the `(0)` of `+49 (0)30`.
    alphanumerics: Vec<String>,
    /// Whether anything may follow `text`.
    pub is_prefix: bool,
    /// Whether `text` is HTML. Only then does a document's markup select it, or else `class` would select most HTML.
    has_markup: bool,
}

impl Literal {
    pub fn new(source: &str, is_prefix: bool) -> Self {
        let text = Spelling::with_markup(source).text.trim().to_owned();
        let mut alphanumerics = vec![collect_alphanumerics(&text), collect_alphanumerics(&text.replace("(0)", ""))];
        alphanumerics.dedup_by(|shorter, whole| shorter == whole || shorter.is_empty());
        Self { alphanumerics, has_markup: has_markup(&text), text, is_prefix }
    }

    /// Returns whether the text has at least the digits of a phone number.
    pub fn has_long_number(&self) -> bool {
        count_digits(&self.text) >= *PHONE_DIGITS.start()
    }

    /// Returns whether the text is an e-mail address or a long number, whose letters and digits occur in no other word.
    pub fn is_identifier(&self) -> bool {
        self.has_long_number() || self.text.find('@').is_some_and(|offset| offset > 0)
    }

    /// Returns whether `alphanumerics`, which [`append_alphanumerics`] has written, has the text's letters and digits.
    pub fn is_in_alphanumerics(&self, alphanumerics: &str) -> bool {
        self.alphanumerics.iter().any(|sequence| !should_stop(alphanumerics.len()) && alphanumerics.contains(sequence))
    }

    pub fn classify_field(&self, field: &StoredField<'_>) -> Verdict {
        if self.text.is_empty() || !self.is_in_alphanumerics(field.get_alphanumerics()) {
            return Verdict::Spared;
        }
        let occurs_in = |text: &OnceCell<FieldText>, spell: fn(&str) -> Spelling| {
            self.occurs_in(text.get_or_init(|| FieldText::new(spell(&field.source))))
        };
        if occurs_in(&field.visible_text, Spelling::new)
            || (self.has_markup && occurs_in(&field.text_with_markup, Spelling::with_markup))
        {
            Verdict::Selected
        } else if self.alphanumerics[0].is_empty() && !field.source.contains(&self.text) {
            Verdict::Spared
        } else {
            Verdict::Undecided
        }
    }

    fn occurs_in(&self, field: &FieldText) -> bool {
        let text = field.spelling.text.as_str();
        // The boundary rules see the `+` of a phone number as its neighbor.
        let sign_length = usize::from(self.text.starts_with('+') && self.has_long_number());
        let is_whole = |start| field.is_whole(start + sign_length..start + self.text.len(), self.is_prefix);
        !should_stop(text.len()) && iterate_starts(text, &self.text).any(is_whole)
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
