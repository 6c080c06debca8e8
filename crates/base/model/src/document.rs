//! Documents and their identity.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Chunk, LogIndex, MetadataEditor, Vector};

/// The metadata key that names a document's language in a collection with the analyzer `multilingual`.
pub const LANGUAGE_KEY: &str = "language";

/// A document's identity.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocumentKey {
    /// The tenant. It is empty exactly if the collection is not multi-tenant.
    pub tenant: String,
    /// The id within the tenant.
    pub id: String,
}

impl DocumentKey {
    /// Creates a key.
    pub fn new(tenant: impl Into<String>, id: impl Into<String>) -> Self {
        Self { tenant: tenant.into(), id: id.into() }
    }

    /// Returns a hash of the tenant and the id. Stored data depends on it, so it never changes.
    pub fn compute_hash(&self) -> u64 {
        Self::hash_parts(&self.tenant, &self.id)
    }

    /// Returns the [`DocumentKey::compute_hash`] of the key of `tenant` and `id`.
    pub fn hash_parts(tenant: &str, id: &str) -> u64 {
        Self::hash_id(Self::hash_tenant(tenant), id)
    }

    /// Returns the first step of [`DocumentKey::hash_parts`], which all keys of `tenant` share.
    #[inline]
    pub fn hash_tenant(tenant: &str) -> u64 {
        xxh3_64(tenant.as_bytes())
    }

    /// Returns the hash of the key of `id` in the tenant with `tenant_hash`.
    #[inline]
    pub fn hash_id(tenant_hash: u64, id: &str) -> u64 {
        xxh3_64_with_seed(id.as_bytes(), tenant_hash)
    }
}

/// A document's searchable text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Text {
    /// One unnamed string.
    Plain(String),
    /// `(name, text)` pairs with distinct names, sorted by name.
    Fields(Vec<(String, String)>),
}

impl Text {
    /// Returns the length in bytes, summed over the fields.
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Plain(text) => text.len(),
            Self::Fields(fields) => fields.iter().map(|(_, text)| text.len()).sum(),
        }
    }
}

/// A document's metadata: a JSON object, kept as compact JSON text with sorted keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata(String);

impl Metadata {
    /// Encodes `object`.
    pub fn from_object(object: &Map<String, Value>) -> Self {
        if object.is_empty() {
            return Self::default();
        }
        Self(serde_json::to_string(object).expect("a JSON object with string keys serializes"))
    }

    /// Wraps text that [`Metadata::as_json`] returned earlier.
    pub fn from_stored_json(json: String) -> Self {
        if json == "{}" { Self::default() } else { Self(json) }
    }

    /// Returns the JSON text.
    pub fn as_json(&self) -> &str {
        if self.0.is_empty() { "{}" } else { &self.0 }
    }

    /// Decodes the object, with integers beyond 64 bits rounded. [`Metadata::to_tree`] keeps them.
    pub fn to_object(&self) -> Map<String, Value> {
        serde_json::from_str(self.as_json()).expect("metadata holds a JSON object")
    }

    /// Returns the value of [`LANGUAGE_KEY`], if it is a string.
    pub fn get_language(&self) -> Option<String> {
        #[derive(Deserialize)]
        struct Fields {
            language: String,
        }
        serde_json::from_str::<Fields>(&self.0).ok().map(|fields| fields.language)
    }

    /// Returns the document's external version. It fails for stored text that is not a JSON object.
    pub fn find_external_version(&self) -> serde_json::Result<Option<u64>> {
        match self.0.contains(crate::EXTERNAL_VERSION_KEY) {
            true => Ok(MetadataEditor::new(self)?.get_external_version()),
            false => Ok(None),
        }
    }

    /// Returns this metadata with each top-level key of `patch` replaced, or removed if its value is null.
    pub fn merge_patch(&self, patch: &Metadata) -> Self {
        self.try_merge_patch(patch).expect("metadata holds a JSON object")
    }

    /// Like [`Metadata::merge_patch`], for stored text that may not be a JSON object.
    pub fn try_merge_patch(&self, patch: &Metadata) -> serde_json::Result<Self> {
        let mut editor = MetadataEditor::new(self)?;
        editor.merge_patch(MetadataEditor::new(patch)?, usize::MAX).expect("no length exceeds `usize::MAX`");
        Ok(editor.to_metadata())
    }
}

/// What a document holds besides its identity.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Content {
    /// The text, if any.
    pub text: Option<Text>,
    /// The embedding, if any.
    #[serde(with = "crate::vector_encoding::positional")]
    pub vector: Option<Vector>,
    /// The metadata.
    pub metadata: Metadata,
    /// The chunks, with distinct ids. In a patch, those to add or replace.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub chunks: Vec<Chunk>,
}

impl Content {
    /// Returns the size of the text, the vector, the metadata and the chunks.
    pub fn get_byte_count(&self) -> usize {
        let vector_bytes = self.vector.as_ref().map_or(0, |vector| vector.as_bytes().len());
        let chunk_bytes: usize = self.chunks.iter().map(Chunk::get_byte_count).sum();
        self.text.as_ref().map_or(0, Text::get_byte_count) + vector_bytes + self.metadata.as_json().len() + chunk_bytes
    }

    /// Returns the size of the text and of the chunks' texts.
    pub fn count_text_bytes(&self) -> usize {
        let chunk_bytes: usize = self.chunks.iter().map(|chunk| chunk.get_text().len()).sum();
        self.text.as_ref().map_or(0, Text::get_byte_count) + chunk_bytes
    }

    /// Iterates over the vector and the chunks' vectors.
    pub fn iterate_vectors(&self) -> impl Iterator<Item = &Vector> {
        self.vector.iter().chain(self.chunks.iter().flat_map(|chunk| &chunk.vector))
    }

    /// Like [`Self::iterate_vectors`], for changing them.
    pub fn iterate_vectors_mut(&mut self) -> impl Iterator<Item = &mut Vector> {
        self.vector.iter_mut().chain(self.chunks.iter_mut().flat_map(|chunk| &mut chunk.vector))
    }
}

/// One version of a stored document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Document {
    /// The identity.
    pub key: DocumentKey,
    /// The log index of the write that produced this version.
    pub version: LogIndex,
    /// The text, vector and metadata.
    pub content: Content,
}

impl Document {
    /// Returns about how much memory the document takes, with its key and the names of its fields.
    pub fn estimate_byte_count(&self) -> usize {
        let fields = if let Some(Text::Fields(fields)) = &self.content.text { &fields[..] } else { &[] };
        let name_bytes = size_of_val(fields) + fields.iter().map(|(name, _)| name.len()).sum::<usize>();
        size_of::<Self>()
            + self.key.tenant.len()
            + self.key.id.len()
            + name_bytes
            + size_of_val(&*self.content.chunks)
            + self.content.get_byte_count()
    }
}
