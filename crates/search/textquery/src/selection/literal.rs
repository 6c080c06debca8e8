//! A text that a document must have in one piece and as it is written.

use std::borrow::Cow;
use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;

use raftsearch_analyzer::{Spelling, collect_alphanumerics, has_markup, list_readings};
use raftsearch_runtime::should_stop;
use serde::{Deserialize, Serialize};

use super::Verdict;
use super::boundaries::FieldText;
use super::encodings::has_decoding;
use super::numbers::{PHONE_DIGITS, count_digits};

pub(super) const SENTENCE_PUNCTUATION: [char; 5] = ['.', ',', ';', '?', '!'];
/// The letters and digits of all forms of a text are kept up to this size, however short the text is.
const MIN_CACHE_BYTES: usize = 1 << 20;
/// A shorter literal would often be in the random letters of an id.
const MIN_NAME_BYTES: usize = 3;

/// One field of a document. Most fields lack a literal's letters and digits, and need no spelling.
pub(super) struct StoredField<'a> {
    pub source: Cow<'a, str>,
    /// The result of [`append_alphanumerics`], unless that is too large.
    alphanumerics: OnceCell<Option<String>>,
    /// The results of [`Self::search_literals`].
    literal_results: RefCell<BTreeMap<Literal, bool>>,
    visible_text: OnceCell<FieldText>,
    text_with_markup: OnceCell<FieldText>,
}

impl<'a> StoredField<'a> {
    pub fn new(source: impl Into<Cow<'a, str>>) -> Self {
        let (visible_text, text_with_markup) = (OnceCell::new(), OnceCell::new());
        Self {
            source: source.into(),
            alphanumerics: OnceCell::new(),
            literal_results: RefCell::default(),
            visible_text,
            text_with_markup,
        }
    }

    /// Returns a field whose encodings are ignored. That changes no [`Verdict::Selected`].
    pub fn without_decodings(source: &'a str) -> Self {
        let mut alphanumerics = String::new();
        has_alphanumeric_reading(source, &mut |reading| {
            alphanumerics.extend([reading, " "]);
            false
        });
        Self { alphanumerics: Some(alphanumerics).into(), ..Self::new(source) }
    }

    fn get_alphanumerics(&self) -> Option<&str> {
        let collect_all = || {
            let mut alphanumerics = String::new();
            append_alphanumerics(&self.source, &mut alphanumerics, self.source.len()).then_some(alphanumerics)
        };
        self.alphanumerics.get_or_init(collect_all).as_deref()
    }

    /// If the forms of the text are too large to keep, looks for all of `literals` while it decodes them once.
    pub fn search_literals<'b>(&self, literals: impl Iterator<Item = &'b Literal>) {
        if self.get_alphanumerics().is_some() {
            return;
        }
        let mut results = self.literal_results.borrow_mut();
        let mut missing = Vec::from_iter(literals.filter(|literal| !results.contains_key(*literal)));
        if !missing.is_empty() {
            has_alphanumeric_form(&self.source, &mut |form| {
                results.extend(missing.extract_if(.., |it| it.is_in_alphanumerics(form)).map(|it| (it.clone(), true)));
                missing.is_empty()
            });
            results.extend(missing.into_iter().map(|it| (it.clone(), false)));
        }
    }

    /// Returns whether a form of the text has the letters and digits of `literal`.
    fn has_alphanumerics(&self, literal: &Literal) -> bool {
        if let Some(alphanumerics) = self.get_alphanumerics() {
            return literal.is_in_alphanumerics(alphanumerics);
        }
        self.search_literals([literal].into_iter());
        self.literal_results.borrow()[literal]
    }
}

/// Appends the letters and digits of each form of `source`, and a space after each. Returns `false` instead of letting
/// `output` grow to many times `source_bytes`, the size of all its sources.
pub(super) fn append_alphanumerics(source: &str, output: &mut String, source_bytes: usize) -> bool {
    let max_bytes = (4 * source_bytes).max(MIN_CACHE_BYTES);
    !has_alphanumeric_form(source, &mut |alphanumerics| {
        output.extend([alphanumerics, " "]);
        output.len() > max_bytes
    })
}

/// Like [`has_alphanumeric_reading`], for `source` and its decodings.
fn has_alphanumeric_form(source: &str, is_match: &mut dyn FnMut(&str) -> bool) -> bool {
    let mut has_reading = |text: &str| has_alphanumeric_reading(text, is_match);
    !source.is_empty() && (has_reading(source) || has_decoding(source, &mut has_reading))
}

/// Returns whether `is_match` holds for the letters and digits of one of the [`list_readings`] of `text`, also without the
/// `(0)` of `+49 (0)30`.
fn has_alphanumeric_reading(text: &str, is_match: &mut dyn FnMut(&str) -> bool) -> bool {
    let mut readings = list_readings(text);
    for trunk_prefix in ["(0)", "（0）"] {
        let visible_text = readings.last().filter(|text| text.contains(trunk_prefix));
        readings.extend(visible_text.map(|text| text.replace(trunk_prefix, "").into()));
    }
    readings.iter().any(|reading| is_match(&collect_alphanumerics(reading)))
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

    /// Returns whether the text's letters and digits are consecutive words of the key or tag `name`, in any spelling. So
    /// `legalHold` and `legal hold` are both in `isLegalHold`, `legal_hold_since` and `LEGALHOLD`. A number is in none,
    /// because `20:23` is not `2023`.
    pub fn is_in_name(&self, name: &StoredField<'_>) -> bool {
        let pattern = self.alphanumerics[0].as_str();
        if pattern.len() < MIN_NAME_BYTES || !pattern.contains(char::is_alphabetic) || !name.has_alphanumerics(self) {
            return false;
        }
        let (mut text, mut boundaries) = (String::new(), vec![0]);
        for word in split_name(&name.source).take_while(|_| !should_stop(50)) {
            text += &collect_alphanumerics(word);
            boundaries.push(text.len());
        }
        let is_boundary = |offset| boundaries.binary_search(&offset).is_ok();
        iterate_starts(&text, pattern)
            .any(|start| is_boundary(start) && (self.is_prefix || is_boundary(start + pattern.len())))
    }

    pub fn classify_field(&self, field: &StoredField<'_>) -> Verdict {
        if self.text.is_empty() || !field.has_alphanumerics(self) {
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

/// Returns the words of a name such as `has2FA`, `GDPRHold` or `legal_hold`.
fn split_name(mut rest: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let starts_word = |&(previous, (offset, next)): &(char, (usize, char))| {
            let precedes_lowercase = || rest[offset + next.len_utf8()..].starts_with(char::is_lowercase);
            !previous.is_alphanumeric()
                || previous.is_numeric() != next.is_numeric()
                || next.is_uppercase() && (!previous.is_uppercase() || precedes_lowercase())
        };
        let next_start = rest.chars().zip(rest.char_indices().skip(1)).find(starts_word);
        let word;
        (word, rest) = rest.split_at(next_start.map_or(rest.len(), |(_, (offset, _))| offset));
        (!word.is_empty()).then_some(word)
    })
}

/// Returns the offset of each occurrence of the non-empty `pattern` in `text`, including those that overlap.
fn iterate_starts(text: &str, pattern: &str) -> impl Iterator<Item = usize> {
    let find_next = move |&start: &usize| {
        let offset = text.ceil_char_boundary(start + 1);
        Some(offset + text[offset..].find(pattern)?)
    };
    std::iter::successors(text.find(pattern), find_next).take_while(|_| !should_stop(500 + pattern.len()))
}
