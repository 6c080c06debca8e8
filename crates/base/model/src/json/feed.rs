//! The JSON forms of the change feed.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, Value};
use utoipa::{IntoParams, ToSchema};

use super::JsonChunks;
use super::document::ContentJson;
use super::document_chunk::ChunkJson;
use super::parse::{decode, encode, format_tenant, parse_tenant, parse_timeout};
use super::text::{TextJson, TextSchema};
use super::vector::{VectorJson, VectorSchema};
use crate::limits::{MAX_RESULT_WINDOW, check_limit};
use crate::{
    ChangesPage, ChangesRequest, Document, DocumentChange, DocumentKey, Error, FeedStart, Result, VectorEncoding,
};

/// The `cursor` that stands for [`FeedStart::Now`].
const NOW_CURSOR: &str = "now";

/// Asks for a page of changes.
#[derive(Debug, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[schema(as = ChangesRequest)]
#[into_params(parameter_in = Query)]
pub struct ChangesRequestJson {
    /// The `cursor` of the previous page, or `now` to skip all acknowledged writes. Without it, the feed begins with all
    /// documents that exist.
    cursor: Option<String>,
    /// Only this tenant's changes. It must be the same on every page.
    #[serde(default, deserialize_with = "deserialize_tenant")]
    tenant: Option<String>,
    /// The most changes to return, up to 10,000; by default 1000.
    limit: Option<usize>,
    /// Whether documents carry their vectors; by default false.
    include_vector: Option<bool>,
    /// The form of the returned vectors; by default `array`.
    #[serde(skip_serializing_if = "Option::is_none")]
    vector_encoding: Option<VectorEncoding>,
    /// Whether deletions are returned; by default true. An API key with a filter must pass false.
    include_deletions: Option<bool>,
    /// The deadline in milliseconds; by default 10000.
    timeout_ms: Option<u64>,
}

pub(super) fn deserialize_tenant<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<String>, D::Error> {
    // A query string has no raw JSON value, which the identifiers of other requests are read from.
    match Value::deserialize(deserializer)? {
        Value::Null => Ok(None),
        Value::String(name) => Ok(Some(name)),
        Value::Number(number) if !number.is_f64() => Ok(Some(number.to_string())),
        _ => Err(serde::de::Error::custom("expected a string or a 64-bit integer")),
    }
}

impl TryFrom<ChangesRequestJson> for ChangesRequest {
    type Error = Error;

    fn try_from(json: ChangesRequestJson) -> Result<Self> {
        let default = Self::default();
        let limit = json.limit.unwrap_or(default.limit);
        if limit == 0 {
            return Err(Error::invalid_request("`limit` is 0, but it must be at least 1"));
        }
        check_limit("`limit`", limit, MAX_RESULT_WINDOW)?;
        Ok(Self {
            start: match json.cursor.as_deref() {
                None => FeedStart::Beginning,
                Some(NOW_CURSOR) => FeedStart::Now,
                Some(cursor) => FeedStart::Cursor(cursor.parse()?),
            },
            tenant: Some(parse_tenant(json.tenant)?).filter(|tenant| !tenant.is_empty()),
            filter: None,
            hidden_fields: default.hidden_fields,
            limit,
            vector_encoding: json.vector_encoding.unwrap_or_default(),
            include_vector: json.include_vector.unwrap_or(default.include_vector),
            include_deletions: json.include_deletions.unwrap_or(default.include_deletions),
            timeout: json.timeout_ms.map_or(Ok(default.timeout), parse_timeout)?,
        })
    }
}

/// What a change did.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ChangeKind {
    Put,
    Delete,
}

/// A document's state after a put or a patch, or its deletion.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = DocumentChange)]
pub(super) struct DocumentChangeJson<'a> {
    op: ChangeKind,
    id: Cow<'a, str>,
    /// Present exactly in a multi-tenant collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<Cow<'a, str>>,
    /// The log index of the change. It ascends for each document.
    version: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<TextSchema>)]
    text: Option<TextJson<'a>>,
    /// Present only with `include_vector`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<VectorSchema>)]
    vector: Option<VectorJson<'a>>,
    /// The whole metadata.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    metadata: Option<&'a RawValue>,
    /// All chunks. They have their vectors only with `include_vector`.
    #[serde(skip_serializing_if = "Option::is_none")]
    chunks: Option<Vec<ChunkJson<'a>>>,
}

impl<'a> DocumentChangeJson<'a> {
    pub(super) fn new(change: &'a DocumentChange, encoding: VectorEncoding) -> Self {
        let (op, ContentJson { text, vector, metadata, chunks }) = match change {
            DocumentChange::Written(document) => (ChangeKind::Put, ContentJson::new(&document.content, encoding)),
            DocumentChange::Deleted { .. } => (ChangeKind::Delete, ContentJson::default()),
        };
        let (DocumentKey { tenant, id }, version) = (change.get_key(), change.get_version());
        Self { op, id: id.into(), tenant: format_tenant(tenant), version, text, vector, metadata, chunks }
    }

    pub(super) fn into_change(self) -> Result<DocumentChange> {
        let Self { op, id, tenant, version, text, vector, metadata, chunks } = self;
        let key = DocumentKey::new(tenant.unwrap_or_default(), id);
        if op == ChangeKind::Delete {
            return Ok(DocumentChange::Deleted { key, version });
        }
        let content = ContentJson { text, vector, metadata, chunks }.into_content()?;
        Ok(DocumentChange::Written(Document { key, version, content }))
    }
}

/// A page of changes.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = ChangesPage)]
pub struct ChangesPageJson<'a> {
    /// The changes, to be applied in order.
    #[serde(borrow)]
    changes: Vec<DocumentChangeJson<'a>>,
    /// The `cursor` of the next page.
    cursor: String,
    /// If false, the pages so far reflect every write that was acknowledged before this request.
    has_more: bool,
}

/// Encodes the body of a request for changes.
pub fn encode_changes_request(request: &ChangesRequest) -> Vec<u8> {
    encode(&ChangesRequestJson {
        cursor: match &request.start {
            FeedStart::Beginning => None,
            FeedStart::Now => Some(NOW_CURSOR.into()),
            FeedStart::Cursor(cursor) => Some(cursor.to_string()),
        },
        tenant: request.tenant.clone(),
        limit: Some(request.limit),
        vector_encoding: request.vector_encoding.to_request_field(),
        include_vector: Some(request.include_vector),
        include_deletions: Some(request.include_deletions),
        timeout_ms: Some(request.timeout.as_millis() as u64),
    })
}

/// Decodes the body of a request for changes.
pub fn decode_changes_request(body: &[u8]) -> Result<ChangesRequest> {
    decode::<ChangesRequestJson>(body)?.try_into()
}

/// Returns the chunks of a page of changes.
pub fn split_changes_page(ChangesPage { changes, cursor, has_more }: ChangesPage) -> JsonChunks {
    JsonChunks::from_list(
        changes,
        DocumentChange::estimate_byte_count,
        |change, encoding, output| super::parse::append(&DocumentChangeJson::new(&change, encoding), output),
        size_of_val(&cursor.positions[..]),
        move || encode(&ChangesPageJson { changes: Vec::new(), cursor: cursor.to_string(), has_more }),
    )
}

/// Decodes a page of changes.
pub fn decode_changes_page(body: &[u8]) -> Result<ChangesPage> {
    let ChangesPageJson { changes, cursor, has_more } = decode(body)?;
    let changes = changes.into_iter().map(DocumentChangeJson::into_change).collect::<Result<_>>()?;
    Ok(ChangesPage { changes, cursor: cursor.parse()?, has_more })
}
