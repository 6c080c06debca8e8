//! The JSON form of a patch.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::document::{ContentJson, borrow_metadata};
use super::document_chunk::{ChunkIdJson, ChunkJson};
use super::parse::{decode, encode};
use super::text::{TextJson, TextSchema};
use super::value::decode_bounded_object;
use super::vector::{VectorJson, VectorSchema};
use crate::json_tree::DuplicateKeys;
use crate::limits::MAX_METADATA_BYTES;
use crate::{Change, Edit, Error, Metadata, Result, Text, VectorEncoding};

/// The changes to a document. Each is optional, and all apply at one version.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Patch)]
pub struct PatchJson<'a> {
    /// A string replaces the text. Named fields are merged, and `null` removes one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<TextSchema>)]
    pub(super) text: Option<TextJson<'a>>,
    /// Replaces the embedding.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<VectorSchema>)]
    pub(super) vector: Option<VectorJson<'a>>,
    /// Its top-level keys are merged, and `null` removes one.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub(super) metadata: Option<&'a RawValue>,
    /// Appended, on a new line, to a text that is a string or to named fields.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<TextSchema>)]
    pub(super) append: Option<TextJson<'a>>,
    /// For each top-level metadata key, the values to add to its list unless it has them, such as `{"tags": ["vip"]}`.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub(super) add: Option<&'a RawValue>,
    /// For each top-level metadata key, the values to remove from its list. It applies before `add`.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub(super) remove: Option<&'a RawValue>,
    /// Whether the embedding is removed, which lets the text change without a new one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) remove_vector: Option<bool>,
    /// Each replaces the whole chunk with its id, or else is appended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) put_chunks: Option<Vec<ChunkJson<'a>>>,
    /// The ids of the chunks to remove. An id that the document lacks is ignored.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub(super) remove_chunks: Option<Vec<ChunkIdJson<'a>>>,
}

impl<'a> PatchJson<'a> {
    /// Returns the fields of any kind of change.
    pub(super) fn new(change: &'a Change, encoding: VectorEncoding) -> Self {
        let ContentJson { text, vector, metadata, chunks } =
            change.get_content().map(|content| ContentJson::new(content, encoding)).unwrap_or_default();
        let mut json = Self { text, vector, metadata, put_chunks: chunks, ..Self::default() };
        if let Change::Edit(edit) = change {
            let borrow_lists = |lists: &'a Metadata| (*lists != Metadata::default()).then(|| borrow_metadata(lists));
            if json.text.is_none() && !edit.removed_fields.is_empty() {
                json.text = Some(TextJson::new(const { &Text::Fields(Vec::new()) }));
            }
            json.text.iter_mut().for_each(|text| text.null_fields = edit.removed_fields.clone());
            json.append = edit.appended_text.as_ref().map(TextJson::new);
            (json.add, json.remove) = (borrow_lists(&edit.added_values), borrow_lists(&edit.removed_values));
            json.remove_vector = edit.removes_vector.then_some(true);
            let removed_ids = edit.removed_chunks.iter().map(|id| ChunkIdJson(id.into()));
            json.remove_chunks = (!edit.removed_chunks.is_empty()).then(|| removed_ids.collect());
        }
        json
    }

    /// Returns `chunks` with the fields that a put takes, or fails if there is another one.
    pub(super) fn into_content_json(self, chunks: Option<Vec<ChunkJson<'a>>>) -> Result<ContentJson<'a>> {
        if self.put_chunks.is_some() || self.remove_chunks.is_some() {
            return Err(Error::invalid_request("`put_chunks` and `remove_chunks` need `op` \"patch\""));
        }
        let Self { text, vector, metadata, append: None, add: None, remove: None, remove_vector: None, .. } = self
        else {
            return Err(Error::invalid_request("`append`, `add`, `remove` and `remove_vector` need `op` \"patch\""));
        };
        Ok(ContentJson { text, vector, metadata, chunks })
    }

    pub(super) fn into_change(self) -> Result<Change> {
        let Self { mut text, vector, metadata, append, add, remove, remove_vector, put_chunks, remove_chunks } = self;
        let removed_chunks = Vec::from_iter(remove_chunks.into_iter().flatten().map(|id| id.0.into_owned()));
        let removed_fields = text.as_mut().map(|text| std::mem::take(&mut text.null_fields)).unwrap_or_default();
        let content = ContentJson { text, vector, metadata, chunks: put_chunks }.into_content()?;
        let removes_vector = remove_vector == Some(true);
        let has_removals = removes_vector || !removed_fields.is_empty() || !removed_chunks.is_empty();
        if !has_removals && append.is_none() && add.is_none() && remove.is_none() {
            return Ok(Change::Patch(content));
        }
        let decode_lists = |field, json: Option<&RawValue>| {
            let decode =
                |json: &RawValue| decode_bounded_object(field, json.get(), MAX_METADATA_BYTES, DuplicateKeys::Refuse);
            json.map_or(Ok(Metadata::default()), |json| decode(json).map(|lists| Metadata::from_tree(&lists)))
        };
        Ok(Change::Edit(Box::new(Edit {
            content,
            removed_fields,
            appended_text: append.map(|text| text.text.into_owned()),
            added_values: decode_lists("add", add)?,
            removed_values: decode_lists("remove", remove)?,
            removes_vector,
            removed_chunks,
        })))
    }
}

/// Encodes the body of the single write of `change`. An external version belongs in the query string.
pub fn encode_change(change: &Change) -> Vec<u8> {
    encode_change_as(change, VectorEncoding::Array)
}

/// Like [`encode_change`], with the vector in `encoding`.
pub fn encode_change_as(change: &Change, encoding: VectorEncoding) -> Vec<u8> {
    // Arrays of many chunks would exceed the values of a request, and a cluster that stores chunks accepts base64.
    let encoding = if change.has_chunks() { VectorEncoding::TypedBase64 } else { encoding };
    match change.get_content() {
        None => Vec::new(),
        Some(_) if change.is_patch() => encode(&PatchJson::new(change, encoding)),
        Some(content) => encode(&ContentJson::new(content, encoding)),
    }
}

/// Decodes the body of a patch.
pub fn decode_patch(body: &[u8]) -> Result<Change> {
    decode::<PatchJson>(body)?.into_change()
}
