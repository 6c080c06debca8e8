//! The JSON forms of a document and of its parts.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::JsonChunks;
use super::document_chunk::{ChunkJson, format_chunks, parse_chunks};
use super::parse::{decode, encode, format_tenant};
use super::text::{TextJson, TextSchema};
use super::value::decode_bounded_object;
use super::vector::{VectorJson, VectorSchema};
use crate::json_tree::DuplicateKeys;
use crate::limits::{MAX_METADATA_BYTES, check_limit};
use crate::{Content, Document, DocumentKey, Metadata, Result, Token, VectorEncoding};

/// The text, vector, metadata and chunks of a document. Each is optional.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Content)]
pub struct ContentJson<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<TextSchema>)]
    pub(super) text: Option<TextJson<'a>>,
    /// The embedding, stored in the collection's `vector_type`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<VectorSchema>)]
    pub(super) vector: Option<VectorJson<'a>>,
    /// Any JSON object.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub(super) metadata: Option<&'a RawValue>,
    /// Up to 1,000 further texts and vectors. A put without it or `Raftsearch-Client-Version` fails if the document has chunks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) chunks: Option<Vec<ChunkJson<'a>>>,
}

impl<'a> ContentJson<'a> {
    pub(super) fn new(content: &'a Content, encoding: VectorEncoding) -> Self {
        Self {
            text: content.text.as_ref().map(TextJson::new),
            vector: content.vector.as_ref().map(|vector| VectorJson(Cow::Borrowed(vector), encoding)),
            metadata: Some(borrow_metadata(&content.metadata)),
            chunks: format_chunks(&content.chunks, encoding),
        }
    }

    pub(super) fn into_put(self, needs_guard: bool) -> Result<crate::Change> {
        let is_guarded = needs_guard && self.chunks.is_none();
        Ok(crate::Change::Put(self.into_content()?).with_guard(is_guarded))
    }

    pub(super) fn into_content(self) -> Result<Content> {
        Ok(Content {
            text: self.text.map(|text| text.text.into_owned()),
            vector: self.vector.map(|vector| vector.0.into_owned()),
            metadata: self.metadata.map(|json| decode_metadata(json.get())).transpose()?.unwrap_or_default(),
            chunks: parse_chunks(self.chunks),
        })
    }
}

/// A stored document.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Document)]
pub struct DocumentJson<'a> {
    id: Cow<'a, str>,
    /// Present exactly in a multi-tenant collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<Cow<'a, str>>,
    /// The log index of the document's last write.
    version: u64,
    /// The log position of the read, which a write can pass as `if_version`. Only a get with `include_token` has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    #[schema(value_type = Option<TextSchema>)]
    text: Option<TextJson<'a>>,
    /// The stored embedding.
    #[schema(value_type = Option<VectorSchema>)]
    vector: Option<VectorJson<'a>>,
    #[serde(borrow)]
    #[schema(value_type = Object)]
    metadata: Option<&'a RawValue>,
    /// Omitted if the document has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    chunks: Option<Vec<ChunkJson<'a>>>,
}

impl<'a> DocumentJson<'a> {
    pub(super) fn new(document: &'a Document, encoding: VectorEncoding) -> Self {
        let ContentJson { text, vector, metadata, chunks } = ContentJson::new(&document.content, encoding);
        let (id, tenant) = (document.key.id.as_str().into(), format_tenant(&document.key.tenant));
        Self { id, tenant, version: document.version, token: None, text, vector, metadata, chunks }
    }

    pub(super) fn into_document(self) -> Result<Document> {
        let Self { id, tenant, version, text, vector, metadata, chunks, .. } = self;
        let content = ContentJson { text, vector, metadata, chunks }.into_content()?;
        Ok(Document { key: DocumentKey::new(tenant.unwrap_or_default(), id), version, content })
    }
}

pub(super) fn borrow_metadata(metadata: &Metadata) -> &RawValue {
    serde_json::from_str(metadata.as_json()).expect("metadata holds a JSON object")
}

/// Decodes and normalizes the value of a `metadata` field.
pub fn decode_metadata(json: &str) -> Result<Metadata> {
    // An escape takes up to 6 bytes for one that is stored.
    let max_bytes = if json.len() <= 6 * MAX_METADATA_BYTES { json.len() } else { MAX_METADATA_BYTES };
    let metadata = Metadata::from_tree(&decode_bounded_object("metadata", json, max_bytes, DuplicateKeys::KeepLast)?);
    if json.len() > MAX_METADATA_BYTES {
        check_limit("the byte length of `metadata`", metadata.as_json().len(), MAX_METADATA_BYTES)?;
    }
    Ok(metadata)
}

/// Encodes the body of a put or patch.
pub fn encode_content(content: &Content) -> Vec<u8> {
    encode(&ContentJson::new(content, VectorEncoding::Array))
}

/// Decodes the body of a put.
pub fn decode_content(body: &[u8]) -> Result<Content> {
    decode::<ContentJson>(body)?.into_content()
}

/// Like [`decode_content`]. With `needs_guard`, a put without `chunks` is [`crate::Change::Guarded`].
pub fn decode_put(body: &[u8], needs_guard: bool) -> Result<crate::Change> {
    decode::<ContentJson>(body)?.into_put(needs_guard)
}

/// Encodes the response to a get.
pub fn encode_document(document: &Document) -> Vec<u8> {
    encode_document_as(document, VectorEncoding::Array)
}

/// Like [`encode_document`], with the vector in `encoding`.
pub fn encode_document_as(document: &Document, encoding: VectorEncoding) -> Vec<u8> {
    encode(&DocumentJson::new(document, encoding))
}

/// Returns [`encode_document`] with `token` as one chunk.
pub fn split_document(document: Document, token: Option<Token>) -> JsonChunks {
    JsonChunks::from_part(document.estimate_byte_count(), move |encoding, output| {
        let token = token.map(|token| token.to_string());
        super::parse::append(&DocumentJson { token, ..DocumentJson::new(&document, encoding) }, output)
    })
}

/// Returns the chunks of an envelope whose first array is `documents`.
pub(super) fn split_documents(
    documents: Vec<Document>,
    envelope_bytes: usize,
    encode_envelope: impl FnOnce() -> Vec<u8> + Send + 'static,
) -> JsonChunks {
    let append_item =
        |document, encoding, output: &mut _| super::parse::append(&DocumentJson::new(&document, encoding), output);
    JsonChunks::from_list(documents, Document::estimate_byte_count, append_item, envelope_bytes, encode_envelope)
}

/// Decodes the response to a get with `include_token`.
pub fn decode_document_and_token(body: &[u8]) -> Result<(Document, Token)> {
    let document = decode::<DocumentJson>(body)?;
    let token = document.token.as_deref().unwrap_or_default().parse()?;
    Ok((document.into_document()?, token))
}

/// Decodes the response to a get.
pub fn decode_document(body: &[u8]) -> Result<Document> {
    decode::<DocumentJson>(body)?.into_document()
}
