//! The JSON forms of the requests that read or delete many documents, and of aliases.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::JsonChunks;
use super::document::{DocumentJson, split_documents};
use super::parse::{decode, encode, parse_tenant, parse_timeout};
use super::search::SearchRequestJson;
use super::search_options::format_cursor;
use crate::limits::{MAX_RESULT_WINDOW, check_limit};
use crate::{
    Consistency, Document, DocumentKey, Error, IncludedChunks, Result, SearchRequest, SearchResponse, VectorEncoding,
};

/// The default deadline of a request that reads many documents.
pub const DEFAULT_SCAN_TIMEOUT: Duration = Duration::from_secs(5);
/// The default deadline of a request that deletes or purges many documents.
pub const DEFAULT_DELETION_TIMEOUT: Duration = Duration::from_secs(60);
const DEFAULT_SCROLL_LIMIT: usize = 100;

/// The fields of a search that select documents, which a count, a scroll and a deletion share.
pub(super) const SELECTION_FIELDS: [&str; 10] =
    ["tenant", "text", "filter", "syntax", "operator", "prefix", "fuzziness", "field_weights", "tokens", "timeout_ms"];

/// Decodes a search body that may have only [`SELECTION_FIELDS`] and `other_fields`. It is linearizable by default.
pub(super) fn decode_selection(
    body: &[u8],
    other_fields: &[&str],
    limit: usize,
    timeout: Duration,
) -> Result<SearchRequest> {
    let fields: BTreeMap<String, Option<serde::de::IgnoredAny>> = decode(body)?;
    let allowed_fields = [&SELECTION_FIELDS, other_fields].concat();
    if let Some(field) = fields.keys().find(|field| !allowed_fields.contains(&field.as_str())) {
        let expected = allowed_fields.join("`, `");
        return Err(Error::invalid_request(format!("unknown field `{field:.64}`, expected one of `{expected}`")));
    }
    let defaults = SearchRequest { limit, timeout, consistency: Consistency::Linearizable, ..SearchRequest::default() };
    decode::<SearchRequestJson>(body)?.into_request(defaults)
}

/// Decodes the body of a count, as a search without hits.
pub fn decode_count_request(body: &[u8]) -> Result<SearchRequest> {
    let request =
        decode_selection(body, &["consistency", "allow_partial", "language", "synonyms"], 0, DEFAULT_SCAN_TIMEOUT)?;
    Ok(SearchRequest { track_total_hits: true, ..request }.remove_blank_text())
}

/// Decodes the body of a scroll, as a search in order of id.
pub fn decode_scroll_request(body: &[u8]) -> Result<SearchRequest> {
    let other_fields = [
        "consistency",
        "limit",
        "search_after",
        "include_vector",
        "vector_encoding",
        "include_fields",
        "language",
        "synonyms",
    ];
    let mut request = decode_selection(body, &other_fields, DEFAULT_SCROLL_LIMIT, DEFAULT_SCAN_TIMEOUT)?;
    request.include_chunks = IncludedChunks::All;
    if request.limit == 0 {
        return Err(Error::invalid_request("`limit` is 0, but a scroll needs at least 1"));
    }
    Ok(SearchRequest { sort: Some(Vec::new()), ..request }.remove_blank_text())
}

/// The answer to a count.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Count)]
pub struct CountJson {
    /// The matching documents.
    pub count: u64,
    /// The number of shards that can hold the searched tenants. Under `hash` routing, all can.
    pub total_shards: u32,
    /// The shards that the count does not cover. It is empty unless the request has `allow_partial`.
    pub unreachable_shards: Vec<u32>,
    /// The shards whose `tokens` the count has not checked, as in a search. It is omitted if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unchecked_shards: Vec<u32>,
}

impl From<SearchResponse> for CountJson {
    fn from(response: SearchResponse) -> Self {
        let SearchResponse { total_hits, total_shards, unreachable_shards, unchecked_shards, .. } = response;
        Self { count: total_hits.unwrap_or_default(), total_shards, unreachable_shards, unchecked_shards }
    }
}

/// One page of a scroll.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = ScrollPage)]
pub struct ScrollPageJson<'a> {
    /// The documents, in ascending order of id.
    #[serde(borrow)]
    documents: Vec<DocumentJson<'a>>,
    /// The `search_after` of the next page, or null after the last page.
    cursor: Option<String>,
}

/// Returns the chunks of the response to a scroll for `limit` documents.
pub fn split_scroll_page(response: SearchResponse, limit: usize) -> JsonChunks {
    let last_hit = response.hits.last().filter(|_| response.hits.len() == limit);
    let cursor = last_hit.and_then(|hit| hit.cursor.as_ref()).map(format_cursor);
    let documents = response.hits.into_iter().map(|hit| hit.document).collect();
    split_documents(documents, 0, || encode(&ScrollPageJson { documents: Vec::new(), cursor }))
}

/// Decodes the response to a scroll into its documents and its cursor.
pub fn decode_scroll_page(body: &[u8]) -> Result<(Vec<Document>, Option<String>)> {
    let ScrollPageJson { documents, cursor } = decode(body)?;
    Ok((documents.into_iter().map(DocumentJson::into_document).collect::<Result<_>>()?, cursor))
}

/// A request for several documents of one tenant.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = MultiGetRequest)]
pub struct MultiGetRequestJson {
    /// Required exactly in a multi-tenant collection.
    #[serde(default, deserialize_with = "super::strings::deserialize_optional_identifier")]
    tenant: Option<String>,
    /// The ids.
    #[serde(deserialize_with = "super::strings::deserialize_identifiers")]
    ids: Vec<String>,
    /// The form of the returned vectors; by default `array`.
    #[serde(skip_serializing_if = "Option::is_none")]
    vector_encoding: Option<VectorEncoding>,
    /// The deadline in milliseconds; by default 5000.
    timeout_ms: Option<u64>,
}

/// Decodes the body of an `mget` into its keys, its timeout and its `vector_encoding`.
pub fn decode_multi_get_request(body: &[u8]) -> Result<(Vec<DocumentKey>, Duration, VectorEncoding)> {
    let json: MultiGetRequestJson = decode(body)?;
    check_limit("the length of `ids`", json.ids.len(), MAX_RESULT_WINDOW)?;
    let tenant = parse_tenant(json.tenant)?;
    check_limit("the byte length of `tenant`", tenant.len(), crate::limits::MAX_TENANT_BYTES)?;
    let keys = json.ids.into_iter().map(|id| DocumentKey::new(tenant.as_str(), id)).collect();
    Ok((
        keys,
        json.timeout_ms.map_or(Ok(DEFAULT_SCAN_TIMEOUT), parse_timeout)?,
        json.vector_encoding.unwrap_or_default(),
    ))
}

/// The answer to an `mget`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = MultiGetResponse)]
pub struct MultiGetResponseJson<'a> {
    /// For each id, in order, its document or null.
    #[serde(borrow)]
    documents: Vec<Option<DocumentJson<'a>>>,
}

/// Returns the chunks of the response to an `mget`.
pub fn split_multi_get_response(documents: Vec<Option<Document>>) -> JsonChunks {
    JsonChunks::from_list(
        documents,
        |document| document.as_ref().map_or(size_of::<Document>(), Document::estimate_byte_count),
        |document, encoding, output| {
            super::parse::append(&document.as_ref().map(|it| DocumentJson::new(it, encoding)), output)
        },
        0,
        || encode(&MultiGetResponseJson { documents: Vec::new() }),
    )
}

/// Decodes the response to an `mget`.
pub fn decode_multi_get_response(body: &[u8]) -> Result<Vec<Option<Document>>> {
    let documents = decode::<MultiGetResponseJson>(body)?.documents.into_iter();
    documents.map(|document| document.map(DocumentJson::into_document).transpose()).collect()
}

/// A tenant that has documents.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Tenant)]
pub struct TenantJson {
    /// The tenant's name.
    pub tenant: String,
    /// Its live documents.
    pub document_count: u64,
}

/// One page of a collection's tenants.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = TenantList)]
pub struct TenantListJson {
    /// The tenants, in ascending order of name.
    pub tenants: Vec<TenantJson>,
    /// The `after` of the next page, or null after the last page.
    pub next: Option<String>,
}

/// The target of an alias.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Alias)]
pub struct AliasJson {
    /// The collection's name.
    pub collection: String,
}

/// All aliases.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = AliasList)]
pub struct AliasListJson {
    /// The name of each alias's collection.
    pub aliases: BTreeMap<String, String>,
}
