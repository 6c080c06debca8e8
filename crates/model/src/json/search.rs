//! The JSON forms of a search and of its response.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

use super::document::ContentJson;
use super::filter::{decode_filter, format_filter};
use super::parse::{append, decode, encode, format_tenant, parse_tenant, parse_timeout};
use super::text::{TextJson, TextSchema};
use super::vector::VectorJson;
use crate::limits::{MAX_TOKENS, check_limit};
use crate::{Consistency, Document, DocumentKey, Fusion, Hit, Result, SearchRequest, SearchResponse};

const DEFAULT_RANK_CONSTANT: f64 = 60.0;
/// The buffer space that is reserved for each hit of a response.
const TYPICAL_HIT_BYTES: usize = 1024;

/// A keyword, vector or hybrid search.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
#[schema(as = SearchRequest)]
pub struct SearchRequestJson<'a> {
    /// Required exactly in a multi-tenant collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<Cow<'a, str>>,
    /// The keyword query. Its terms are ORed, and any string is valid.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    text: Option<QueryText<'a>>,
    /// The vector query.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<f32>>)]
    vector: Option<VectorJson<'a>>,
    /// A MongoDB-style condition on metadata, applied before ranking.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    filter: Option<&'a RawValue>,
    /// The most hits to return; by default 10.
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<usize>,
    /// The hits to skip; by default 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    offset: Option<usize>,
    /// How many hits each ranking contributes to a hybrid search; by default the greater of 50 and `limit`.
    #[serde(skip_serializing_if = "Option::is_none")]
    rank_window: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fusion: Option<FusionJson>,
    /// Whether the vector ranking must find the exact nearest neighbors; by default false.
    #[serde(skip_serializing_if = "Option::is_none")]
    exact: Option<bool>,
    /// Tokens of writes. The search reflects all of them, or fails.
    #[serde(skip_serializing_if = "Option::is_none")]
    tokens: Option<Vec<String>>,
    /// The deadline in milliseconds; by default 1000.
    #[serde(skip_serializing_if = "Option::is_none")]
    timeout_ms: Option<u64>,
    /// Whether unreachable shards are named in a successful response instead of failing the search; by default false.
    #[serde(skip_serializing_if = "Option::is_none")]
    allow_partial: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    consistency: Option<Consistency>,
    /// Whether hits carry their vectors; by default false.
    #[serde(skip_serializing_if = "Option::is_none")]
    include_vector: Option<bool>,
    /// Whether the response carries `positions`; by default false.
    #[serde(skip_serializing_if = "Option::is_none")]
    include_positions: Option<bool>,
}

/// A query string in which an unpaired surrogate escape, as left by cutting UTF-16 text, becomes U+FFFD.
#[derive(Debug, Serialize)]
struct QueryText<'a>(Cow<'a, str>);

impl<'de> Deserialize<'de> for QueryText<'_> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(QueryTextVisitor).map(|text| Self(text.into()))
    }
}

struct QueryTextVisitor;

impl Visitor<'_> for QueryTextVisitor {
    type Value = String;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<String, E> {
        Ok(String::from_utf8_lossy(bytes).into_owned())
    }
}

/// How a hybrid search combines its two rankings.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Fusion)]
struct FusionJson {
    /// By default `rrf`.
    method: Option<FusionMethod>,
    /// The constant that `rrf` adds to each rank; by default 60.
    k: Option<f64>,
}

/// A fusion method. `rrf` is reciprocal rank fusion: the sum of `1 / (k + rank)`, with ranks from 1.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum FusionMethod {
    #[default]
    Rrf,
}

impl From<Fusion> for FusionJson {
    fn from(fusion: Fusion) -> Self {
        match fusion {
            Fusion::ReciprocalRank { k } => Self { method: Some(FusionMethod::Rrf), k: Some(k) },
        }
    }
}

impl From<FusionJson> for Fusion {
    fn from(json: FusionJson) -> Self {
        match json.method.unwrap_or_default() {
            FusionMethod::Rrf => Self::ReciprocalRank { k: json.k.unwrap_or(DEFAULT_RANK_CONSTANT) },
        }
    }
}

/// A document that a search found.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Hit)]
struct HitJson<'a> {
    id: Cow<'a, str>,
    /// Present exactly in a multi-tenant collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<Cow<'a, str>>,
    /// The log index of the document's last write.
    version: u64,
    /// The fused score, or the score of the only ranking.
    score: f64,
    /// The BM25 score, or null if the hit is outside the keyword ranking's window.
    keyword_score: Option<f64>,
    /// The exact similarity, or null if the hit is outside the vector ranking's window.
    vector_score: Option<f64>,
    #[schema(value_type = Option<TextSchema>)]
    text: Option<TextJson<'a>>,
    /// The embedding, if the search has `include_vector`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<f32>>)]
    vector: Option<VectorJson<'a>>,
    #[serde(borrow)]
    #[schema(value_type = Object)]
    metadata: Option<&'a RawValue>,
}

impl<'a> HitJson<'a> {
    fn new(hit: &'a Hit) -> Self {
        let Hit { document: Document { key, version, content }, score, keyword_score, vector_score } = hit;
        let ContentJson { text, vector, metadata } = ContentJson::new(content);
        Self {
            id: key.id.as_str().into(),
            tenant: format_tenant(&key.tenant),
            version: *version,
            score: *score,
            keyword_score: *keyword_score,
            vector_score: *vector_score,
            text,
            vector,
            metadata,
        }
    }

    fn into_hit(self) -> Result<Hit> {
        let Self { id, tenant, version, score, keyword_score, vector_score, text, vector, metadata } = self;
        let content = ContentJson { text, vector, metadata }.into_content()?;
        let document = Document { key: DocumentKey::new(tenant.unwrap_or_default(), id), version, content };
        Ok(Hit { document, score, keyword_score, vector_score })
    }
}

/// The answer to a search.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = SearchResponse)]
pub struct SearchResponseJson<'a> {
    /// The hits, best first. Ties go to the smaller `id`.
    #[serde(borrow)]
    hits: Vec<HitJson<'a>>,
    /// The collection's shard count.
    total_shards: u32,
    /// The shards that the search does not cover. It is empty unless the search has `allow_partial`.
    unreachable_shards: Vec<u32>,
    /// The time that the node spent on the search.
    took_ms: f64,
    /// If the search has `include_positions`: for each covered shard, the log index whose prefix the search saw.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, u64>>)]
    positions: Option<BTreeMap<u32, u64>>,
}

/// Encodes a search. Fields with default values are omitted.
pub fn encode_search_request(request: &SearchRequest) -> Vec<u8> {
    fn omit_default<T: PartialEq>(value: T, default: T) -> Option<T> {
        (value != default).then_some(value)
    }
    let defaults = SearchRequest::default();
    let filter = request.filter.as_ref().map(|filter| to_raw_value(&format_filter(filter)).expect("a value encodes"));
    encode(&SearchRequestJson {
        tenant: format_tenant(&request.tenant),
        text: request.text.as_deref().map(|text| QueryText(text.into())),
        vector: request.vector.as_deref().map(|vector| VectorJson(vector.into())),
        filter: filter.as_deref(),
        limit: omit_default(request.limit, defaults.limit),
        offset: omit_default(request.offset, defaults.offset),
        // The default window grows with `limit`, so a request that changes only `limit` stays valid.
        rank_window: omit_default(request.rank_window, defaults.rank_window),
        fusion: omit_default(request.fusion, defaults.fusion).map(Into::into),
        exact: omit_default(request.exact, defaults.exact),
        tokens: omit_default(request.tokens.iter().map(ToString::to_string).collect(), Vec::new()),
        timeout_ms: omit_default(request.timeout, defaults.timeout).map(|timeout| timeout.as_millis() as u64),
        allow_partial: omit_default(request.allow_partial, defaults.allow_partial),
        consistency: omit_default(request.consistency, defaults.consistency),
        include_vector: omit_default(request.include_vector, defaults.include_vector),
        include_positions: omit_default(request.include_positions, defaults.include_positions),
    })
}

/// Decodes a search and fills in the defaults.
pub fn decode_search_request(body: &[u8]) -> Result<SearchRequest> {
    let json: SearchRequestJson = decode(body)?;
    let defaults = SearchRequest::default();
    let limit = json.limit.unwrap_or(defaults.limit);
    let tokens = json.tokens.unwrap_or_default();
    check_limit("the length of `tokens`", tokens.len(), MAX_TOKENS)?;
    Ok(SearchRequest {
        tenant: parse_tenant(json.tenant)?,
        text: json.text.map(|text| text.0.into_owned()),
        vector: json.vector.map(|vector| vector.0.into_owned()),
        filter: json.filter.map(|filter| decode_filter(filter.get())).transpose()?,
        limit,
        offset: json.offset.unwrap_or(defaults.offset),
        rank_window: json.rank_window.unwrap_or(defaults.rank_window.max(limit)),
        fusion: json.fusion.map_or(defaults.fusion, Into::into),
        exact: json.exact.unwrap_or(defaults.exact),
        tokens: tokens.iter().map(|token| token.parse()).collect::<Result<_>>()?,
        timeout: json.timeout_ms.map_or(Ok(defaults.timeout), parse_timeout)?,
        allow_partial: json.allow_partial.unwrap_or(defaults.allow_partial),
        consistency: json.consistency.unwrap_or(defaults.consistency),
        include_vector: json.include_vector.unwrap_or(defaults.include_vector),
        include_positions: json.include_positions.unwrap_or(defaults.include_positions),
    })
}

/// Encodes the response to a search that took `elapsed`.
pub fn encode_search_response(response: &SearchResponse, elapsed: Duration) -> Vec<u8> {
    let json = SearchResponseJson {
        hits: response.hits.iter().map(HitJson::new).collect(),
        total_shards: response.total_shards,
        unreachable_shards: response.unreachable_shards.clone(),
        took_ms: elapsed.as_micros() as f64 / 1000.0,
        positions: response.positions.as_ref().map(|positions| positions.iter().copied().collect()),
    };
    let mut body = Vec::with_capacity((response.hits.len() + 1) * TYPICAL_HIT_BYTES);
    append(&json, &mut body);
    body
}

/// Decodes the response to a search.
pub fn decode_search_response(body: &[u8]) -> Result<SearchResponse> {
    let json: SearchResponseJson = decode(body)?;
    Ok(SearchResponse {
        hits: json.hits.into_iter().map(HitJson::into_hit).collect::<Result<_>>()?,
        total_shards: json.total_shards,
        unreachable_shards: json.unreachable_shards,
        positions: json.positions.map(|positions| positions.into_iter().collect()),
    })
}
