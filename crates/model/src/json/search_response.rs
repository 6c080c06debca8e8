//! The JSON form of the response to a search.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::document::ContentJson;
use super::parse::{append, decode, format_tenant};
use super::search_options::{FacetCountJson, FacetsJson, format_cursor, format_facets, parse_cursor, parse_facets};
use super::text::{TextJson, TextSchema};
use super::vector::VectorJson;
use crate::{Document, DocumentKey, Highlights, Hit, Result, SearchResponse};

/// The buffer space that is reserved for each hit of a response.
const TYPICAL_HIT_BYTES: usize = 1024;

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
    /// In a sorted search, the `search_after` of the hits that follow.
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
    /// If the search has `highlight`: HTML fragments of each text field with a match.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, Vec<String>>>)]
    highlights: Option<Cow<'a, Highlights>>,
}

impl<'a> HitJson<'a> {
    fn new(hit: &'a Hit) -> Self {
        let Hit {
            document: Document { key, version, content },
            score,
            keyword_score,
            vector_score,
            cursor,
            highlights,
        } = hit;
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
            cursor: cursor.as_ref().map(format_cursor),
            highlights: highlights.as_ref().map(Cow::Borrowed),
        }
    }

    fn into_hit(self) -> Result<Hit> {
        let Self {
            id,
            tenant,
            version,
            score,
            keyword_score,
            vector_score,
            text,
            vector,
            metadata,
            cursor,
            highlights,
        } = self;
        let content = ContentJson { text, vector, metadata }.into_content()?;
        let document = Document { key: DocumentKey::new(tenant.unwrap_or_default(), id), version, content };
        let cursor = cursor.as_deref().map(parse_cursor).transpose()?;
        Ok(Hit { document, score, keyword_score, vector_score, cursor, highlights: highlights.map(Cow::into_owned) })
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
    /// If the search has `track_total_hits`: the number of matching documents.
    #[serde(skip_serializing_if = "Option::is_none")]
    total_hits: Option<u64>,
    /// For each requested key, its most frequent values among the matching documents.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, Vec<FacetCountJson>>>)]
    facets: Option<FacetsJson>,
}

/// Encodes the response to a search that took `elapsed`.
pub fn encode_search_response(response: &SearchResponse, elapsed: Duration) -> Vec<u8> {
    let json = SearchResponseJson {
        hits: response.hits.iter().map(HitJson::new).collect(),
        total_shards: response.total_shards,
        unreachable_shards: response.unreachable_shards.clone(),
        took_ms: elapsed.as_micros() as f64 / 1000.0,
        total_hits: response.total_hits,
        facets: (!response.facets.is_empty()).then(|| format_facets(&response.facets)),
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
        total_hits: json.total_hits,
        facets: json.facets.map(parse_facets).unwrap_or_default(),
        positions: json.positions.map(|positions| positions.into_iter().collect()),
    })
}
