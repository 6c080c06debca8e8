//! The chunks of a document: further texts and vectors under its one version. They need format version 4.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_CHUNK_ID_BYTES, MAX_CHUNKED_ELEMENTS, MAX_CHUNKS, MAX_FIELD_NAME_BYTES, MAX_TEXT_BYTES, check_limit,
};
use crate::{CollectionSettings, Error, Result, Vector};

/// The text field of a chunk that names none.
pub const DEFAULT_CHUNK_FIELD: &str = "chunks";
/// What a chunk takes in a memtable besides its content.
const CHUNK_OVERHEAD_BYTES: usize = 64;

/// A part of a document, such as a comment or a passage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    /// The id, which is unique within the document.
    pub id: String,
    /// The text field that the chunk counts as.
    pub field: String,
    /// The text, if any.
    pub text: Option<String>,
    /// The embedding, if any.
    #[serde(with = "crate::vector_encoding::positional")]
    pub vector: Option<Vector>,
}

impl Chunk {
    /// Creates a chunk of [`DEFAULT_CHUNK_FIELD`].
    pub fn new(id: impl Into<String>, text: Option<String>, vector: Option<Vector>) -> Self {
        Self { id: id.into(), field: DEFAULT_CHUNK_FIELD.into(), text, vector }
    }

    /// Returns the text, or the empty string.
    pub fn get_text(&self) -> &str {
        self.text.as_deref().unwrap_or_default()
    }

    /// Returns the size of all parts and of their bookkeeping. Log entries and memtables end by it, so it never changes
    /// within a format version.
    pub fn get_byte_count(&self) -> usize {
        let vector_bytes = self.vector.as_ref().map_or(0, |vector| vector.as_bytes().len());
        CHUNK_OVERHEAD_BYTES + self.id.len() + self.field.len() + self.get_text().len() + vector_bytes
    }

    fn check(&self, settings: &CollectionSettings) -> Result<()> {
        check_limit("the byte length of `id`", self.id.len(), MAX_CHUNK_ID_BYTES)?;
        check_limit("the byte length of `field`", self.field.len(), MAX_FIELD_NAME_BYTES)?;
        match &self.vector {
            _ if self.id.is_empty() => Err(Error::invalid_request("`id` is \"\", but it must not be empty")),
            _ if self.field.is_empty() => Err(Error::invalid_request("`field` is \"\", but it must not be empty")),
            Some(vector) => settings.convert_vector(vector, settings.vector_type).map(drop),
            None if self.text.is_none() => Err(Error::invalid_request("a chunk needs `text` or `vector`")),
            None => Ok(()),
        }
    }
}

/// The quantities that limit a document with chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkedSize {
    chunk_count: usize,
    text_bytes: usize,
    /// See [`MAX_CHUNKED_ELEMENTS`].
    element_count: usize,
}

impl ChunkedSize {
    /// Measures a document with `chunks`, whose own text has `own_text_bytes`, in a collection of `dimensions`.
    pub fn measure<'a>(own_text_bytes: usize, chunks: impl IntoIterator<Item = &'a Chunk>, dimensions: u32) -> Self {
        let mut size = Self { chunk_count: 0, text_bytes: own_text_bytes, element_count: own_text_bytes };
        for chunk in chunks {
            let component_count = if chunk.vector.is_some() { dimensions as usize } else { 0 };
            size.chunk_count += 1;
            size.text_bytes += chunk.get_text().len();
            size.element_count += chunk.id.len() + chunk.field.len() + chunk.get_text().len() + component_count;
        }
        size
    }

    /// Fails if a quantity exceeds its limit.
    pub fn check(self) -> Result<()> {
        check_limit("the number of the document's chunks", self.chunk_count, MAX_CHUNKS)?;
        check_limit("the byte length of `text` and the texts of the chunks", self.text_bytes, MAX_TEXT_BYTES)?;
        let quantity =
            "the sum of the chunks' vector components and the bytes of all texts, chunk ids and chunk fields";
        check_limit(quantity, self.element_count, MAX_CHUNKED_ELEMENTS)
    }
}

/// The chunks that each hit of a search has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IncludedChunks {
    /// No chunk.
    #[default]
    None,
    /// At most this many, best first.
    Best(usize),
    /// All that `include_fields` leaves, in their stored order. Only a scroll has this.
    All,
}

/// Checks the `chunks` that a request has in `parameter`, and the `removed_ids` of the same request.
pub(crate) fn check_chunks(
    settings: &CollectionSettings,
    parameter: &str,
    chunks: &[Chunk],
    removed_ids: &[String],
) -> Result<()> {
    check_limit(format_args!("the length of `{parameter}`"), chunks.len(), MAX_CHUNKS)?;
    check_limit("the length of `remove_chunks`", removed_ids.len(), MAX_CHUNKS)?;
    let mut ids = BTreeSet::new();
    for (index, chunk) in chunks.iter().enumerate() {
        chunk
            .check(settings)
            .map_err(|error| Error::new(error.code, format!("`{parameter}[{index}]`: {}", error.message)))?;
        if !ids.insert(&chunk.id) {
            return Err(Error::invalid_request(format!("`{parameter}` has the id \"{:.64}\" twice", chunk.id)));
        }
    }
    for id in removed_ids {
        check_limit("the byte length of an id of `remove_chunks`", id.len(), MAX_CHUNK_ID_BYTES)?;
        if ids.contains(id) {
            return Err(Error::invalid_request(format!("\"{id:.64}\" is in both `{parameter}` and `remove_chunks`")));
        }
    }
    Ok(())
}

/// Returns `stored` without `removed_ids`. Each of `added` replaces the chunk with its id, or else is appended.
pub fn merge_chunks<T: std::borrow::Borrow<Chunk>>(
    stored: impl IntoIterator<Item = T>,
    added: impl IntoIterator<Item = T>,
    removed_ids: &[String],
) -> Vec<T> {
    let removed_ids = BTreeSet::from_iter(removed_ids);
    let mut merged = Vec::from_iter(stored.into_iter().filter(|chunk| !removed_ids.contains(&chunk.borrow().id)));
    let indexes: BTreeMap<_, usize> = merged.iter().map(|chunk| &chunk.borrow().id).zip(0..).collect();
    let added = Vec::from_iter(added.into_iter().map(|chunk| (indexes.get(&chunk.borrow().id).copied(), chunk)));
    for (index, chunk) in added {
        match index {
            Some(index) => merged[index] = chunk,
            None => merged.push(chunk),
        }
    }
    merged
}
