//! The JSON form of a document's chunks.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::vector::{VectorJson, VectorSchema};
use crate::{Chunk, DEFAULT_CHUNK_FIELD, VectorEncoding};

/// A part of a document, such as a comment or a passage. It needs `text` or `vector`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Chunk)]
pub(super) struct ChunkJson<'a> {
    /// Unique within the document.
    #[serde(deserialize_with = "super::strings::deserialize_identifier")]
    id: Cow<'a, str>,
    /// The text field that the chunk counts as. The default, `chunks`, is omitted in responses.
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<Cow<'a, str>>,
    /// Searched together with the document's other text.
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<Cow<'a, str>>,
    /// The embedding, stored in the collection's `vector_type`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<VectorSchema>)]
    vector: Option<VectorJson<'a>>,
}

/// The id of a chunk, in the forms that [`ChunkJson`] accepts.
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct ChunkIdJson<'a>(
    #[serde(deserialize_with = "super::strings::deserialize_identifier")] pub Cow<'a, str>,
);

/// Returns `None` if `chunks` is empty.
pub(super) fn format_chunks(chunks: &[Chunk], encoding: VectorEncoding) -> Option<Vec<ChunkJson<'_>>> {
    let formatted = chunks.iter().map(|Chunk { id, field, text, vector }| ChunkJson {
        id: id.into(),
        field: (field != DEFAULT_CHUNK_FIELD).then(|| field.into()),
        text: text.as_ref().map(Cow::from),
        vector: vector.as_ref().map(|vector| VectorJson(Cow::Borrowed(vector), encoding)),
    });
    (!chunks.is_empty()).then(|| formatted.collect())
}

pub(super) fn parse_chunks(chunks: Option<Vec<ChunkJson<'_>>>) -> Vec<Chunk> {
    let parse_chunk = |ChunkJson { id, field, text, vector }| Chunk {
        id: id.into_owned(),
        field: field.unwrap_or(DEFAULT_CHUNK_FIELD.into()).into_owned(),
        text: text.map(Cow::into_owned),
        vector: vector.map(|vector| vector.0.into_owned()),
    };
    chunks.into_iter().flatten().map(parse_chunk).collect()
}
