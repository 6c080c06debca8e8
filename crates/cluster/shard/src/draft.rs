//! The patch rules, on a document that is read once and written once for any number of patches.

use std::collections::BTreeMap;

use raftsearch_blockfile::Corruption;
use raftsearch_index::{Index, Result};
use raftsearch_model::limits::{MAX_METADATA_BYTES, MAX_TEXT_BYTES, MAX_TEXT_FIELDS};
use raftsearch_model::{Content, DocumentKey, FormatVersion, LogIndex, Metadata, MetadataEditor, Text, WriteEffect};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::output::Outcome;

/// A stored document with the patches that it has received.
pub(crate) struct Draft {
    metadata: MetadataEditor,
    /// Whether `text` and `vector` are loaded. A patch of the metadata alone needs neither.
    has_row: bool,
    text: Option<Text>,
    vector: Option<Vec<f32>>,
    is_changed: bool,
    is_row_changed: bool,
    loaded_bytes: usize,
}

impl Draft {
    /// Loads the metadata of the document with `key`.
    pub(crate) fn load(index: &Index, key: &DocumentKey) -> Result<Option<Self>> {
        let Some(metadata) = index.get_metadata(key)? else { return Ok(None) };
        Ok(Some(Self {
            metadata: parse_metadata(&metadata)?,
            has_row: false,
            text: None,
            vector: None,
            is_changed: false,
            is_row_changed: false,
            loaded_bytes: metadata.as_json().len(),
        }))
    }

    /// Loads the text and the vector, unless they are loaded.
    pub(crate) fn load_row(&mut self, index: &Index, key: &DocumentKey) -> Result<()> {
        if !self.has_row
            && let Some(document) = index.get_document(key)?
        {
            self.loaded_bytes += document.content.get_byte_count();
            (self.has_row, self.text, self.vector) = (true, document.content.text, document.content.vector);
        }
        Ok(())
    }

    /// Returns the bytes that were loaded since the last call.
    pub(crate) fn take_loaded_bytes(&mut self) -> usize {
        std::mem::take(&mut self.loaded_bytes)
    }

    pub(crate) fn is_changed(&self) -> bool {
        self.is_changed
    }

    /// Applies `patch` entirely or not at all, by the rules of `entry_version`. They keep a vector from describing a text
    /// other than the one that it was computed from.
    pub(crate) fn apply_patch(
        &mut self,
        patch: Content,
        removed_fields: &[String],
        has_if_version: bool,
        entry_version: FormatVersion,
    ) -> Result<Outcome> {
        match (&patch.text, &patch.vector) {
            (Some(_), None) if self.vector.is_some() => return Ok(Outcome::TextWithoutVector),
            (None, Some(_)) if !has_if_version => return Ok(Outcome::VectorWithoutVersion),
            _ => {}
        }
        let merges_fields = entry_version > FormatVersion::V1;
        if let (true, Some(Text::Fields(fields))) = (merges_fields, &patch.text)
            && let Some(refusal) = self.find_field_refusal(fields, removed_fields)
        {
            return Ok(refusal);
        }
        if let Err(bytes) = self.metadata.merge_patch(parse_metadata(&patch.metadata)?, MAX_METADATA_BYTES) {
            return Ok(Outcome::MetadataTooLarge { bytes, limit: MAX_METADATA_BYTES });
        }
        self.is_changed = true;
        if patch.text.is_some() || patch.vector.is_some() {
            (self.is_row_changed, self.vector) = (true, patch.vector);
        }
        self.text = match (self.text.take(), patch.text) {
            (Some(Text::Fields(old)), Some(Text::Fields(new))) if merges_fields => {
                Some(Text::Fields(merge_fields(old.into_iter().chain(new), removed_fields).into_iter().collect()))
            }
            (old, new) => new.or(old),
        };
        Ok(Outcome::Written(WriteEffect::Updated))
    }

    fn find_field_refusal(&self, fields: &[(String, String)], removed_fields: &[String]) -> Option<Outcome> {
        let old_fields = match &self.text {
            Some(Text::Fields(fields)) => &fields[..],
            Some(Text::Plain(text)) if !text.is_empty() => return Some(Outcome::FieldsOfPlainText),
            _ => &[],
        };
        let lengths = old_fields.iter().chain(fields).map(|(name, text)| (name.as_str(), text.len()));
        let lengths = merge_fields(lengths, removed_fields);
        let (field_count, bytes) = (lengths.len(), lengths.values().sum());
        (field_count > MAX_TEXT_FIELDS || bytes > MAX_TEXT_BYTES)
            .then_some(Outcome::TextTooLarge { field_count, bytes })
    }

    /// Writes the changes, if there are any, as `version` of the document with `key`. Returns a hash of `seed` and what
    /// it has written.
    pub(crate) fn store(self, index: &mut Index, key: &DocumentKey, version: LogIndex, seed: u64) -> Result<u64> {
        if !self.is_row_changed && !self.is_changed {
            return Ok(seed);
        }
        let metadata = self.metadata.to_metadata();
        let mut hash = xxh3_64_with_seed(metadata.as_json().as_bytes(), seed);
        if self.is_row_changed {
            hash = xxh3_64_with_seed(bytemuck::cast_slice(self.vector.as_deref().unwrap_or_default()), hash);
            hash = match &self.text {
                None => hash,
                Some(Text::Plain(text)) => xxh3_64_with_seed(text.as_bytes(), hash),
                Some(Text::Fields(fields)) => {
                    let parts = fields.iter().flat_map(|(name, text)| [name, text]);
                    parts.fold(hash, |hash, part| xxh3_64_with_seed(part.as_bytes(), hash))
                }
            };
            index.put(key, Content { text: self.text, vector: self.vector, metadata }, version)?;
        } else {
            index.set_metadata(key, metadata, version)?;
        }
        Ok(hash)
    }
}

/// Keeps the last value of each name that is not in `removed_fields`.
fn merge_fields<K: Ord + std::borrow::Borrow<str>, V>(
    fields: impl Iterator<Item = (K, V)>,
    removed_fields: &[String],
) -> BTreeMap<K, V> {
    let mut merged = BTreeMap::new();
    merged.extend(fields);
    removed_fields.iter().for_each(|name| drop(merged.remove(name.as_str())));
    merged
}

fn parse_metadata(metadata: &Metadata) -> Result<MetadataEditor, Corruption> {
    MetadataEditor::new(metadata).map_err(|error| Corruption::new(format!("the metadata is malformed: {error}")))
}
