//! The JSON forms of the change feed with one cursor for each shard.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::feed::{DocumentChangeJson, deserialize_tenant};
use super::parse::{append, decode, encode, format_tenant, parse_tenant, parse_timeout};
use super::{ErrorJson, ErrorResponseJson, JsonChunks};
use crate::{
    DocumentKey, Error, ExportedVersion, Result, ShardChangesRequest, ShardPage, ShardRead, ShardStart, VectorEncoding,
};

/// Asks for new cursors with `start`, or for a page of each of `shards`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = ShardChangesRequest)]
pub struct ShardChangesRequestJson {
    /// Returns a cursor for each shard that can have documents of `tenant` and `range`, and no changes.
    start: Option<ShardStart>,
    /// Up to 256 reads.
    shards: Option<Vec<ShardReadJson>>,
    /// Only this tenant's documents. Like `hashes` and `range`, it must be the same in all requests of a cursor.
    #[serde(default, deserialize_with = "deserialize_tenant")]
    tenant: Option<String>,
    /// Whether the pages have the hashes of documents instead of changes; by default false.
    hashes: Option<bool>,
    /// With `hashes`, only the documents of this `range`, which a page of any collection has returned.
    range: Option<String>,
    /// The most changes or hashes of each shard, up to 10,000; by default 1000.
    limit: Option<usize>,
    /// The form of the returned vectors; by default `array`.
    vector_encoding: Option<VectorEncoding>,
    /// The deadline in milliseconds; by default 10000.
    timeout_ms: Option<u64>,
}

/// What a request reads of one shard.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = ShardRead)]
struct ShardReadJson {
    /// The `cursor` of the shard's previous page, or one of its `children`.
    cursor: String,
    /// The `token` of a later page of which the reader may have applied a part. The cursor expires if the shard has lost it.
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    /// Reads these documents of the shard instead of its changes: a put or a delete for each, in order. At most 10,000 in a request.
    #[serde(skip_serializing_if = "Option::is_none")]
    keys: Option<Vec<DocumentKeyJson>>,
    /// Whether `deleted_versions` follow the last change; by default false. A later page has those that are left out.
    include_deleted_versions: Option<bool>,
}

/// A document's identity.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = DocumentKey)]
struct DocumentKeyJson {
    id: String,
    /// Required exactly in a multi-tenant collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<String>,
}

/// A document's identity, and a hash of all of its content.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = DocumentHash)]
struct DocumentHashJson<'a> {
    id: Cow<'a, str>,
    /// Present exactly in a multi-tenant collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<Cow<'a, str>>,
    /// 16 hexadecimal digits, which are equal for equal documents of collections with the same `vector_type`.
    hash: String,
}

/// The result for one shard. Empty lists are omitted.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = ShardPage)]
struct ShardPageJson<'a> {
    shard: u32,
    /// Stands for the documents that the shard can have. It is omitted if the collection lacks the shard.
    #[serde(skip_serializing_if = "Option::is_none")]
    range: Option<String>,
    /// The start of the next page. After an `error` with the `reason` `deletions` it skips those deletions, and after any other it is that of the request.
    cursor: String,
    /// A position that covers the page.
    token: String,
    /// If false, the pages so far reflect every write that was acknowledged before this request, or the page has all `keys`.
    has_more: bool,
    /// The current state of each document that has changed, with its vectors.
    #[serde(borrow, default, skip_serializing_if = "Vec::is_empty")]
    changes: Vec<DocumentChangeJson<'a>>,
    /// A document that is written during the listing appears again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    hashes: Vec<DocumentHashJson<'a>>,
    /// The external versions of deleted documents, to be imported after `changes`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    deleted_versions: Vec<ExportedVersion>,
    /// If the shard has been split, the cursors that replace `cursor`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    children: Vec<String>,
    /// Why the page is empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ErrorJson>,
}

/// The results of a request for the changes of shards.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = ShardPageList)]
pub struct ShardPageListJson<'a> {
    /// One page for each element of the request's `shards`, in order.
    #[serde(borrow)]
    shards: Vec<ShardPageJson<'a>>,
}

impl ShardReadJson {
    fn new(read: &ShardRead) -> Self {
        let convert_key = |key: &DocumentKey| DocumentKeyJson {
            id: key.id.clone(),
            tenant: format_tenant(&key.tenant).map(Into::into),
        };
        Self {
            cursor: read.cursor.to_string(),
            token: read.token.map(|token| token.to_string()),
            keys: (!read.keys.is_empty()).then(|| read.keys.iter().map(convert_key).collect()),
            include_deleted_versions: Some(read.include_deleted_versions),
        }
    }

    fn into_read(self) -> Result<ShardRead> {
        if self.keys.as_ref().is_some_and(Vec::is_empty) {
            return Err(Error::invalid_request("`keys` is [], but it must name a document or be absent"));
        }
        let convert_key = |key: DocumentKeyJson| Ok(DocumentKey::new(parse_tenant(key.tenant)?, key.id));
        Ok(ShardRead {
            cursor: self.cursor.parse()?,
            token: self.token.map(|token| token.parse()).transpose()?,
            keys: self.keys.into_iter().flatten().map(convert_key).collect::<Result<_>>()?,
            include_deleted_versions: self.include_deleted_versions.unwrap_or_default(),
        })
    }
}

impl<'a> ShardPageJson<'a> {
    fn new(page: &'a ShardPage, encoding: VectorEncoding) -> Self {
        let convert_hash = |(key, hash): &'a (DocumentKey, u64)| DocumentHashJson {
            id: key.id.as_str().into(),
            tenant: format_tenant(&key.tenant),
            hash: format!("{hash:016x}"),
        };
        Self {
            shard: page.shard,
            range: page.range.map(|range| range.to_string()),
            cursor: page.cursor.to_string(),
            token: page.cursor.token.to_string(),
            has_more: page.has_more,
            changes: page.changes.iter().map(|change| DocumentChangeJson::new(change, encoding)).collect(),
            hashes: page.hashes.iter().map(convert_hash).collect(),
            deleted_versions: page.deleted_versions.clone(),
            children: page.children.iter().map(ToString::to_string).collect(),
            error: page.error.clone().map(|error| ErrorResponseJson::from(error).error),
        }
    }

    fn into_page(self) -> Result<ShardPage> {
        let convert_hash = |DocumentHashJson { id, tenant, hash }| {
            let hash = u64::from_str_radix(&hash, 16)
                .map_err(|_| Error::invalid_request(format!("`hash` is \"{hash:.64}\", which is not hexadecimal")))?;
            Ok((DocumentKey::new(tenant.unwrap_or_default(), id), hash))
        };
        Ok(ShardPage {
            shard: self.shard,
            range: self.range.map(|range| range.parse()).transpose()?,
            cursor: self.cursor.parse()?,
            has_more: self.has_more,
            changes: self.changes.into_iter().map(DocumentChangeJson::into_change).collect::<Result<_>>()?,
            hashes: self.hashes.into_iter().map(convert_hash).collect::<Result<_>>()?,
            deleted_versions: self.deleted_versions,
            children: self.children.iter().map(|cursor| cursor.parse()).collect::<Result<_>>()?,
            error: self.error.map(|error| ErrorResponseJson { error }.into()),
        })
    }
}

/// Encodes the body of a request for the changes of shards.
pub fn encode_shard_changes_request(request: &ShardChangesRequest) -> Vec<u8> {
    encode(&ShardChangesRequestJson {
        start: request.start,
        shards: Some(request.shards.iter().map(ShardReadJson::new).collect()),
        tenant: request.tenant.clone(),
        hashes: Some(request.lists_hashes),
        range: request.range.map(|range| range.to_string()),
        limit: Some(request.limit),
        vector_encoding: request.vector_encoding.to_request_field(),
        timeout_ms: Some(request.timeout.as_millis() as u64),
    })
}

/// Decodes the body of a request for the changes of shards.
pub fn decode_shard_changes_request(body: &[u8]) -> Result<ShardChangesRequest> {
    let (json, default) = (decode::<ShardChangesRequestJson>(body)?, ShardChangesRequest::default());
    Ok(ShardChangesRequest {
        start: json.start,
        shards: json.shards.into_iter().flatten().map(ShardReadJson::into_read).collect::<Result<_>>()?,
        tenant: Some(parse_tenant(json.tenant)?).filter(|tenant| !tenant.is_empty()),
        lists_hashes: json.hashes.unwrap_or_default(),
        range: json.range.map(|range| range.parse()).transpose()?,
        limit: json.limit.unwrap_or(default.limit),
        vector_encoding: json.vector_encoding.unwrap_or_default(),
        timeout: json.timeout_ms.map_or(Ok(default.timeout), parse_timeout)?,
    })
}

/// Returns the chunks of the response that has `pages`.
pub fn split_shard_pages(pages: Vec<ShardPage>) -> JsonChunks {
    JsonChunks::from_list(
        pages,
        ShardPage::estimate_byte_count,
        |page, encoding, output| append(&ShardPageJson::new(&page, encoding), output),
        0,
        || encode(&ShardPageListJson { shards: Vec::new() }),
    )
}

/// Decodes the result of [`split_shard_pages`].
pub fn decode_shard_pages(body: &[u8]) -> Result<Vec<ShardPage>> {
    decode::<ShardPageListJson>(body)?.shards.into_iter().map(ShardPageJson::into_page).collect()
}
