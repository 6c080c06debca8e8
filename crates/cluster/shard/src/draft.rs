//! The patch rules, on a document that is read once and written once for any number of patches.

use std::collections::BTreeMap;

use raftsearch_blockfile::Corruption;
use raftsearch_index::{Index, Result};
use raftsearch_model::limits::{MAX_METADATA_BYTES, MAX_TEXT_BYTES, MAX_TEXT_FIELDS};
use raftsearch_model::{
    Chunk, ChunkedSize, Content, DocumentKey, Edit, EditRefusal, FormatVersion, LogIndex, Metadata, MetadataEditor,
    Text, Vector, WriteEffect, merge_chunks,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::output::Outcome;

/// The work of merging one stored chunk with a patch. It decides where an entry ends.
const CHUNK_MERGE_BYTES: usize = 32;

/// A stored document with the patches that it has received.
pub(crate) struct Draft {
    metadata: MetadataEditor,
    /// Whether `text`, `vector` and `chunks` are loaded. A patch of the metadata alone needs none of them.
    has_row: bool,
    text: Option<Text>,
    vector: Option<Vector>,
    chunks: Vec<Chunk>,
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
            chunks: Vec::new(),
            is_changed: false,
            is_row_changed: false,
            loaded_bytes: metadata.as_json().len(),
        }))
    }

    /// Loads the text, the vector and the chunks, unless they are loaded.
    pub(crate) fn load_row(&mut self, index: &Index, key: &DocumentKey) -> Result<()> {
        if !self.has_row
            && let Some(document) = index.get_document(key)?
        {
            self.loaded_bytes += document.content.get_byte_count();
            (self.has_row, self.text, self.vector) = (true, document.content.text, document.content.vector);
            self.chunks = document.content.chunks;
        }
        Ok(())
    }

    /// Returns the bytes that were loaded or copied since the last call.
    pub(crate) fn take_loaded_bytes(&mut self) -> usize {
        std::mem::take(&mut self.loaded_bytes)
    }

    /// Returns the size of the loaded parts.
    pub(crate) fn get_byte_count(&self) -> usize {
        let vector_bytes = self.vector.as_ref().map_or(0, |vector| vector.as_bytes().len());
        let chunk_bytes: usize = self.chunks.iter().map(Chunk::get_byte_count).sum();
        self.metadata.get_byte_count() + self.text.as_ref().map_or(0, Text::get_byte_count) + vector_bytes + chunk_bytes
    }

    /// Returns whether the document has chunks, if they are loaded.
    pub(crate) fn has_chunks(&self) -> Option<bool> {
        self.has_row.then_some(!self.chunks.is_empty())
    }

    pub(crate) fn is_changed(&self) -> bool {
        self.is_changed
    }

    pub(crate) fn get_external_version(&self) -> Option<u64> {
        self.metadata.get_external_version()
    }

    /// Applies `edit` entirely or not at all, by the rules of `entry_version`. They keep a vector from describing a text
    /// other than the one that it was computed from.
    pub(crate) fn apply_edit(
        &mut self,
        edit: Edit,
        has_if_version: bool,
        entry_version: FormatVersion,
        shard_version: FormatVersion,
    ) -> Result<Outcome> {
        let Edit {
            content: mut patch,
            removed_fields,
            appended_text,
            added_values,
            removed_values,
            removes_vector,
            removed_chunks,
        } = edit;
        let removed_fields = &removed_fields[..];
        let field_lengths = self.compute_field_lengths(&patch.text, &appended_text);
        let joined_bytes = match (&appended_text, &self.text) {
            (None, _) => 0,
            (Some(Text::Fields(_)), _) => field_lengths.values().sum(),
            (_, Some(Text::Fields(old))) if !old.is_empty() => return Ok(Outcome::StringAppendedToFields),
            (Some(Text::Plain(new)), old) => count_joined_bytes(old.as_ref().map_or(0, Text::get_byte_count), new),
        };
        // The second release copied the text, and the work decides where its entries end.
        if entry_version < FormatVersion::V3 {
            self.loaded_bytes += joined_bytes;
        }
        let merges_fields = entry_version > FormatVersion::V1;
        match (appended_text.as_ref().or(patch.text.as_ref()), &patch.vector) {
            (Some(Text::Plain(_)), _) if joined_bytes > MAX_TEXT_BYTES => {
                return Ok(Outcome::TextTooLarge { field_count: 1, bytes: joined_bytes });
            }
            (Some(_), None) if self.vector.is_some() && !removes_vector => return Ok(Outcome::TextWithoutVector),
            (None, Some(_)) if !has_if_version => return Ok(Outcome::VectorWithoutVersion),
            (Some(Text::Fields(_)), _) if merges_fields => {
                if let Some(refusal) = self.find_field_refusal(&field_lengths, removed_fields) {
                    return Ok(refusal);
                }
            }
            _ => {}
        }
        let keeps_stored_text = || match (&appended_text, &patch.text) {
            (None, Some(Text::Plain(_))) => false,
            (None, _) => self
                .merge_field_lengths(&field_lengths, removed_fields)
                .keys()
                .any(|name| !field_lengths.contains_key(name)),
            (Some(_), _) => true,
        };
        if shard_version >= FormatVersion::V5 && patch.vector.is_some() && !has_if_version && keeps_stored_text() {
            return Ok(Outcome::VectorOfStoredText);
        }
        if !self.chunks.is_empty() || !patch.chunks.is_empty() {
            let own_text_bytes = match (&appended_text, &patch.text) {
                (None, None) => self.text.as_ref().map_or(0, Text::get_byte_count),
                (None, Some(Text::Plain(text))) => text.len(),
                (Some(Text::Plain(_)), _) => joined_bytes,
                _ => self.merge_field_lengths(&field_lengths, removed_fields).values().sum(),
            };
            self.loaded_bytes += self.chunks.len() * CHUNK_MERGE_BYTES;
            let chunks = merge_chunks(&self.chunks, &patch.chunks, &removed_chunks);
            let vector = chunks.iter().find_map(|chunk| chunk.vector.as_ref());
            let dimensions = vector.map_or(0, |vector| vector.as_slice().get_dimensions() as u32);
            let size = ChunkedSize::measure(own_text_bytes, chunks, dimensions);
            if size.check().is_err() {
                return Ok(Outcome::ChunksTooLarge(size));
            }
        }
        let metadata_patch = parse_metadata(&patch.metadata)?;
        let list_edits = (added_values != Metadata::default() || removed_values != Metadata::default())
            .then(|| Ok::<_, Corruption>([parse_metadata(&added_values)?, parse_metadata(&removed_values)?]))
            .transpose()?;
        let is_nested = |path| self.metadata.is_nested_path(path, &metadata_patch);
        if shard_version >= FormatVersion::V6
            && list_edits
                .iter()
                .flatten()
                .chain([&metadata_patch])
                .flat_map(MetadataEditor::iterate_keys)
                .any(is_nested)
        {
            return Ok(Outcome::PatchOfNestedPath);
        }
        let result = if let Some([added, removed]) = list_edits {
            // Earlier releases rebuilt the lists for each edit, and the work decides where their entries end.
            self.loaded_bytes += if shard_version < FormatVersion::V5 {
                self.metadata.get_byte_count()
            } else {
                let keys = added.iterate_keys().chain(removed.iterate_keys());
                keys.map(|key| self.metadata.count_unindexed_bytes(key)).sum()
            };
            self.metadata.apply_edit(metadata_patch, &added, &removed, MAX_METADATA_BYTES)
        } else {
            self.metadata.merge_patch(metadata_patch, MAX_METADATA_BYTES).map_err(EditRefusal::TooLarge)
        };
        match result {
            Ok(()) => {}
            Err(EditRefusal::ListEditOfObject) => return Ok(Outcome::ListEditOfObject),
            Err(EditRefusal::TooLarge(bytes)) => {
                return Ok(Outcome::MetadataTooLarge { bytes, limit: MAX_METADATA_BYTES });
            }
        }
        self.is_changed = true;
        if let Some(appended_text) = appended_text {
            patch.text = Some(self.resolve_append(patch.text, appended_text));
        }
        if patch.text.is_some() || patch.vector.is_some() || removes_vector {
            (self.is_row_changed, self.vector) = (true, patch.vector);
        }
        if !patch.chunks.is_empty() || !removed_chunks.is_empty() {
            let (previous_count, adds_chunks) = (self.chunks.len(), !patch.chunks.is_empty());
            self.chunks = merge_chunks(std::mem::take(&mut self.chunks), patch.chunks, &removed_chunks);
            self.is_row_changed |= adds_chunks || self.chunks.len() != previous_count;
        }
        self.text = match (self.text.take(), patch.text) {
            (Some(Text::Fields(old)), Some(Text::Fields(new))) if merges_fields => {
                Some(Text::Fields(merge_fields(old.into_iter().chain(new), removed_fields).into_iter().collect()))
            }
            (old, new) => new.or(old),
        };
        Ok(Outcome::Written(WriteEffect::Updated))
    }

    fn get_fields(&self) -> &[(String, String)] {
        if let Some(Text::Fields(fields)) = &self.text { fields } else { &[] }
    }

    /// Returns the new length of each field that `patch_text` or `appended_text` names.
    fn compute_field_lengths<'a>(
        &self,
        patch_text: &'a Option<Text>,
        appended_text: &'a Option<Text>,
    ) -> BTreeMap<&'a str, usize> {
        let mut lengths = BTreeMap::new();
        if let Some(Text::Fields(fields)) = patch_text {
            lengths.extend(fields.iter().map(|(name, text)| (name.as_str(), text.len())));
        }
        if let Some(Text::Fields(fields)) = appended_text {
            for (name, new) in fields {
                let old = self.get_fields().iter().find(|(old_name, _)| old_name == name);
                lengths.insert(name, count_joined_bytes(old.map_or(0, |(_, old)| old.len()), new));
            }
        }
        lengths
    }

    /// Returns the text of a patch that sets the named fields of `patch_text` and appends `appended_text`. It moves the
    /// extended strings out of `self.text`, so that patch must be applied.
    fn resolve_append(&mut self, patch_text: Option<Text>, appended_text: Text) -> Text {
        let (old_plain, old_fields) = match &mut self.text {
            Some(Text::Plain(text)) => (Some(text), &mut [][..]),
            Some(Text::Fields(fields)) => (None, &mut fields[..]),
            None => (None, &mut [][..]),
        };
        match appended_text {
            Text::Plain(new) => Text::Plain(join_lines(old_plain, new)),
            Text::Fields(appended_fields) => {
                let set_fields = if let Some(Text::Fields(fields)) = patch_text { fields } else { Vec::new() };
                let joined_fields = merge_fields(appended_fields.into_iter(), &[]).into_iter().map(|(name, new)| {
                    let old = old_fields.iter_mut().find(|(old_name, _)| *old_name == name).map(|(_, old)| old);
                    (name, join_lines(old, new))
                });
                Text::Fields(merge_fields(set_fields.into_iter().chain(joined_fields), &[]).into_iter().collect())
            }
        }
    }

    /// Returns the length of each field after a patch that sets `field_lengths` and removes `removed_fields`.
    fn merge_field_lengths<'a>(
        &'a self,
        field_lengths: &BTreeMap<&'a str, usize>,
        removed_fields: &[String],
    ) -> BTreeMap<&'a str, usize> {
        let old_lengths = self.get_fields().iter().map(|(name, text)| (name.as_str(), text.len()));
        merge_fields(old_lengths.chain(field_lengths.iter().map(|(&name, &length)| (name, length))), removed_fields)
    }

    fn find_field_refusal(&self, field_lengths: &BTreeMap<&str, usize>, removed_fields: &[String]) -> Option<Outcome> {
        if matches!(&self.text, Some(Text::Plain(text)) if !text.is_empty()) {
            return Some(Outcome::FieldsOfPlainText);
        }
        let lengths = self.merge_field_lengths(field_lengths, removed_fields);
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
            hash = xxh3_64_with_seed(self.vector.as_ref().map_or(&[], Vector::as_bytes), hash);
            hash = match &self.text {
                None => hash,
                Some(Text::Plain(text)) => xxh3_64_with_seed(text.as_bytes(), hash),
                Some(Text::Fields(fields)) => {
                    let parts = fields.iter().flat_map(|(name, text)| [name, text]);
                    parts.fold(hash, |hash, part| xxh3_64_with_seed(part.as_bytes(), hash))
                }
            };
            for chunk in &self.chunks {
                let vector = chunk.vector.as_ref().map_or(&[][..], Vector::as_bytes);
                let parts = [chunk.id.as_bytes(), chunk.field.as_bytes(), chunk.get_text().as_bytes(), vector];
                hash = parts.into_iter().fold(hash, |hash, part| xxh3_64_with_seed(part, hash));
            }
            // The clone drops the spare capacity of appends, which a memtable would keep without counting it.
            index.put(
                key,
                Content { text: self.text.clone(), vector: self.vector, metadata, chunks: self.chunks },
                version,
            )?;
        } else {
            index.set_metadata(key, metadata, version)?;
        }
        Ok(hash)
    }
}

/// Takes `old`, and appends `new` on a new line.
fn join_lines(old: Option<&mut String>, new: String) -> String {
    match old {
        Some(old) if !old.is_empty() => std::mem::take(old) + "\n" + &new,
        _ => new,
    }
}

/// Returns the length of the result of [`join_lines`].
fn count_joined_bytes(old_bytes: usize, new: &str) -> usize {
    old_bytes + usize::from(old_bytes > 0) + new.len()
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

pub(crate) fn parse_metadata(metadata: &Metadata) -> Result<MetadataEditor, Corruption> {
    MetadataEditor::new(metadata).map_err(describe_malformed_metadata)
}

pub(crate) fn parse_external_version(metadata: &Metadata) -> Result<Option<u64>, Corruption> {
    metadata.find_external_version().map_err(describe_malformed_metadata)
}

fn describe_malformed_metadata(error: impl std::fmt::Display) -> Corruption {
    Corruption::new(format!("the metadata is malformed: {error}"))
}
