//! A whole stored document, as the texts that a deletion compares.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use heck::ToTitleCase;
use raftsearch_model::Content;
use raftsearch_model::limits::MAX_FIELD_NAME_BYTES;
use raftsearch_runtime::should_stop;
use serde_json::value::RawValue;

use super::literal::{StoredField, append_alphanumerics};
use crate::matcher::list_texts;

/// The id, the fields, the chunks and the metadata of one document. All texts of a deletion share their folded forms.
pub struct StoredDocument<'a> {
    pub(super) content: &'a Content,
    pub(super) id: StoredField<'a>,
    /// The name and the text of each field and chunk.
    pub(super) fields: Vec<(&'a str, StoredField<'a>)>,
    metadata_alphanumerics: OnceCell<Option<String>>,
}

impl<'a> StoredDocument<'a> {
    /// `content` may lack only its vectors. A part that it lacks can neither select nor spare the document.
    pub fn new(id: &'a str, content: &'a Content) -> Self {
        let fields = list_texts(content).into_iter().map(|(name, text)| (name, StoredField::new(text))).collect();
        Self { content, id: StoredField::new(id), fields, metadata_alphanumerics: OnceCell::new() }
    }

    /// Returns the results of [`append_alphanumerics`] for all metadata values, unless they are too large. Most lack a
    /// literal's, and are read once.
    pub(super) fn get_metadata_alphanumerics(&self) -> Option<&str> {
        let collect_all = || {
            let (mut alphanumerics, source_bytes) = (String::new(), self.content.metadata.as_json().len());
            let is_too_large =
                self.has_metadata_value(&mut |_, text| !append_alphanumerics(text, &mut alphanumerics, source_bytes));
            (!is_too_large).then_some(alphanumerics)
        };
        self.metadata_alphanumerics.get_or_init(collect_all).as_deref()
    }

    /// Returns whether `is_match` holds for the dotted path and the text of a metadata value. The text of an object or a
    /// Boolean is empty. A key is a text of its object too if it may be an address or an id, or is a flag that is set. The
    /// words of such a flag's path are one too, so that `legalHold` has the word `hold`.
    pub(super) fn has_metadata_value(&self, is_match: &mut dyn FnMut(&str, &str) -> bool) -> bool {
        self.has_metadata_text(is_set_flag, is_match)
    }

    /// Like [`Self::has_metadata_value`], where any value but a spelling of `false` sets its key, as in `"hold": "2024"`.
    /// No list of spellings could tell which of them should spare a document.
    pub(super) fn has_sparing_metadata(&self, is_match: &mut dyn FnMut(&str, &str) -> bool) -> bool {
        self.has_metadata_text(has_set_value, &mut |key, text| {
            let has_camel_case = || {
                let pairs = text.chars().zip(text.chars().skip(1));
                // As in `legalHold`, or in `HRHold` and `P1Incident`.
                pairs.clone().any(|(left, right)| left.is_lowercase() && right.is_uppercase())
                    || text.chars().zip(pairs.skip(1)).any(|(previous, (first, second))| {
                        previous.is_alphanumeric() && first.is_uppercase() && second.is_lowercase()
                    })
            };
            is_match(key, text)
                || text.len() <= MAX_FIELD_NAME_BYTES && has_camel_case() && is_match(key, &text.to_title_case())
        })
    }

    fn has_metadata_text(&self, is_set: FlagTest, is_match: &mut dyn FnMut(&str, &str) -> bool) -> bool {
        let json = self.content.metadata.as_json();
        json != "{}" && has_value("", json, is_set, is_match)
    }
}

/// Returns whether the JSON text of a value sets its key.
type FlagTest = fn(&str) -> bool;

/// Returns whether the value `json`, or the only element of that list, is one of `spellings`.
fn has_spelling(json: &str, spellings: &[&str]) -> bool {
    let value = json.trim_matches(|next: char| matches!(next, '[' | ']' | '"') || next.is_ascii_whitespace());
    spellings.iter().any(|spelling| value.eq_ignore_ascii_case(spelling))
}

fn is_set_flag(json: &str) -> bool {
    has_spelling(json, &["true", "t", "yes", "y", "on", "x", "1", "1.0"])
}

/// An object's own values decide for it.
fn has_set_value(json: &str) -> bool {
    !json.starts_with('{') && !has_spelling(json, &["false", "f", "no", "n", "off", "0", "0.0", "null", "none", ""])
}

/// It keeps no value, because metadata may have hundreds of thousands.
fn has_value(path: &str, json: &str, is_set: FlagTest, is_match: &mut dyn FnMut(&str, &str) -> bool) -> bool {
    const INVARIANT: &str = "metadata holds valid JSON";
    match json.as_bytes()[0] {
        _ if should_stop(200 + json.len() * 5) => false,
        b'[' => {
            let elements: Vec<&RawValue> = serde_json::from_str(json).expect(INVARIANT);
            elements.iter().any(|element| has_value(path, element.get(), is_set, is_match))
        }
        b'{' => {
            let entries: BTreeMap<String, &RawValue> = serde_json::from_str(json).expect(INVARIANT);
            let has_match = entries.iter().any(|(key, value)| {
                let mut inner_path = if path.is_empty() { key.clone() } else { [path, key].join(".") };
                // No condition has a longer name.
                inner_path.truncate(inner_path.ceil_char_boundary(inner_path.len().min(MAX_FIELD_NAME_BYTES + 1)));
                let is_flag = is_set(value.get());
                has_value(&inner_path, value.get(), is_set, is_match)
                    || (is_flag || key.contains(|next: char| next == '@' || next.is_numeric())) && is_match(path, key)
                    || is_flag && is_match(path, &inner_path.to_title_case())
                    || is_flag && !path.is_empty() && is_match(path, &path.replace('.', " "))
            });
            has_match || is_match(path, "")
        }
        b'"' => is_match(path, &serde_json::from_str::<String>(json).expect(INVARIANT)),
        b't' | b'f' | b'n' => is_match(path, ""),
        _ => is_match(path, json),
    }
}
