//! The JSON form of the response to a search.
//!
//! The structs define the schema and the decoder. The encoder appends constant keys and stored metadata as they are,
//! where `serde` would scan the former and parse the latter for every hit.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::JsonChunks;
use super::document::ContentJson;
use super::document_chunk::{ChunkJson, format_chunks};
use super::parse::{append, decode};
use super::search_options::{FacetCountJson, FacetsJson, format_cursor, format_facets, parse_cursor, parse_facets};
use super::text::{TextJson, TextSchema, append_string, append_text, load_into_cache};
use super::vector::{VectorJson, VectorSchema};
use crate::{
    Content, Document, DocumentKey, EncodedVector, Highlights, Hit, Result, Scalar, SearchProfile, SearchResponse,
    VectorEncoding,
};

/// The usual size of the fields after the hits.
const ENVELOPE_BYTES: usize = 256;

/// A document that a search found.
#[derive(Debug, Deserialize, ToSchema)]
#[schema(as = Hit)]
struct HitJson<'a> {
    id: Cow<'a, str>,
    /// Present exactly in a multi-tenant collection.
    tenant: Option<Cow<'a, str>>,
    /// The log index of the document's last write.
    version: u64,
    /// The fused score, or the score of the only ranking.
    score: f64,
    /// The BM25 score, or null if the hit is outside the keyword ranking's window and does not tie with its last hit.
    keyword_score: Option<f64>,
    /// The exact similarity, or null if the hit is outside the vector ranking's window and does not tie with its last hit.
    vector_score: Option<f64>,
    #[schema(value_type = Option<TextSchema>)]
    text: Option<TextJson<'a>>,
    /// The embedding, if the search has `include_vector`.
    #[schema(value_type = Option<VectorSchema>)]
    vector: Option<VectorJson<'a>>,
    #[serde(borrow)]
    #[schema(value_type = Object)]
    metadata: Option<&'a RawValue>,
    /// If the search has `include_chunks`: the best chunks, best first. Omitted if there are none.
    chunks: Option<Vec<ChunkJson<'a>>>,
    /// In a sorted search, the `search_after` of the hits that follow.
    cursor: Option<String>,
    /// If the search has `highlight`: HTML fragments of each text field with a match.
    #[schema(value_type = Option<BTreeMap<String, Vec<String>>>)]
    highlights: Option<Cow<'a, Highlights>>,
}

impl HitJson<'_> {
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
            chunks,
            cursor,
            highlights,
        } = self;
        let content = ContentJson { text, vector, metadata, chunks }.into_content()?;
        let document = Document { key: DocumentKey::new(tenant.unwrap_or_default(), id), version, content };
        let cursor = cursor.as_deref().map(parse_cursor).transpose()?;
        Ok(Hit { document, score, keyword_score, vector_score, cursor, highlights: highlights.map(Cow::into_owned) })
    }
}

/// The answer to a search.
#[derive(Debug, Deserialize, ToSchema)]
#[schema(as = SearchResponse)]
pub struct SearchResponseJson<'a> {
    /// The hits, best first. Ties go to the smaller `id`.
    #[serde(borrow)]
    hits: Vec<HitJson<'a>>,
    /// The number of shards that can hold the searched tenants. Under `hash` routing, all can.
    total_shards: u32,
    /// The shards that the search does not cover. It is empty unless the search has `allow_partial`.
    unreachable_shards: Vec<u32>,
    /// The shards that cannot hold the searched tenants, and of which `tokens` names several leaderships. The search has not
    /// checked that their newest token stands for the others. It is omitted if there are none.
    #[serde(default)]
    unchecked_shards: Vec<u32>,
    /// The time that the node spent on the search.
    #[expect(dead_code, reason = "a `SearchResponse` has no duration")]
    took_ms: f64,
    /// If the search has `include_positions`: for each covered shard, the log index whose prefix the search saw.
    #[schema(value_type = Option<BTreeMap<String, u64>>)]
    positions: Option<BTreeMap<u32, u64>>,
    /// If the search has `track_total_hits`: the number of matching documents.
    total_hits: Option<u64>,
    /// For each requested facet, its most frequent values or its buckets among the matching documents.
    #[schema(value_type = Option<BTreeMap<String, Vec<FacetCountJson>>>)]
    facets: Option<FacetsJson>,
    /// If the search has neither a sort order nor `offset`, and its page is full: the `search_after` of the next page.
    cursor: Option<String>,
    /// If the search has `profile`: where it has spent its time.
    profile: Option<SearchProfile>,
}

/// Encodes the response to a search that took `elapsed`.
pub fn encode_search_response(response: &SearchResponse, elapsed: Duration) -> Vec<u8> {
    split_search_response(response.clone(), elapsed).encode_chunk(usize::MAX)
}

/// Returns the chunks of [`encode_search_response`].
pub fn split_search_response(mut response: SearchResponse, elapsed: Duration) -> JsonChunks {
    let hits = std::mem::take(&mut response.hits);
    // The texts were read before the wait for the votes, usually on another core.
    hits.iter().take(128).flat_map(|hit| &hit.document.content.text).for_each(load_into_cache);
    let count_bytes =
        |count: &(Scalar, u64)| size_of_val(count) + if let Scalar::String(value) = &count.0 { value.len() } else { 0 };
    let facet_bytes: usize = response.facets.iter().flat_map(|facet| &facet.counts).map(count_bytes).sum();
    let encode = move || encode_envelope(&response, elapsed);
    JsonChunks::from_list(hits, Hit::estimate_byte_count, append_hit, ENVELOPE_BYTES + facet_bytes, encode)
}

fn encode_envelope(response: &SearchResponse, elapsed: Duration) -> Vec<u8> {
    let SearchResponse {
        hits: _,
        total_shards,
        unreachable_shards,
        total_hits,
        facets,
        positions,
        cursor,
        unchecked_shards,
        profile,
    } = response;
    let mut body = Vec::with_capacity(ENVELOPE_BYTES);
    let output = &mut body;
    append_field(r#"{"hits":[],"total_shards":"#, Some(total_shards), output);
    append_field(r#","unreachable_shards":"#, Some(unreachable_shards), output);
    append_field(r#","unchecked_shards":"#, Some(unchecked_shards).filter(|shards| !shards.is_empty()), output);
    append_field(r#","took_ms":"#, Some(elapsed.as_micros() as f64 / 1000.0), output);
    let positions = positions.as_ref().map(|positions| BTreeMap::from_iter(positions.iter().copied()));
    append_field(r#","positions":"#, positions, output);
    append_field(r#","total_hits":"#, *total_hits, output);
    append_field(r#","facets":"#, (!facets.is_empty()).then(|| format_facets(facets)), output);
    append_field(r#","cursor":"#, cursor.as_ref().map(format_cursor), output);
    append_field(r#","profile":"#, profile.as_ref(), output);
    output.push(b'}');
    body
}

fn append_hit(hit: Hit, encoding: VectorEncoding, output: &mut Vec<u8>) {
    let Hit { document, score, keyword_score, vector_score, cursor, highlights } = &hit;
    let Document { key, version, content: Content { text, vector, metadata, chunks } } = document;
    output.extend_from_slice(br#"{"id":"#);
    append_string(&key.id, output);
    if !key.tenant.is_empty() {
        output.extend_from_slice(br#","tenant":"#);
        append_string(&key.tenant, output);
    }
    append_field(r#","version":"#, Some(version), output);
    append_field(r#","score":"#, Some(score), output);
    append_field(r#","keyword_score":"#, Some(keyword_score), output);
    append_field(r#","vector_score":"#, Some(vector_score), output);
    output.extend_from_slice(br#","text":"#);
    append_text(text.as_ref(), output);
    append_field(r#","vector":"#, vector.as_ref().map(|vector| EncodedVector(vector, encoding)), output);
    output.extend_from_slice(br#","metadata":"#);
    output.extend_from_slice(metadata.as_json().as_bytes());
    append_field(r#","chunks":"#, format_chunks(chunks, encoding), output);
    append_field(r#","cursor":"#, cursor.as_ref().map(format_cursor), output);
    append_field(r#","highlights":"#, highlights.as_ref(), output);
    output.push(b'}');
}

/// Appends `prefix`, which ends with a key and its colon, and `value`. Appends nothing if `value` is `None`.
#[inline]
fn append_field(prefix: &str, value: Option<impl Serialize>, output: &mut Vec<u8>) {
    if let Some(value) = value {
        output.extend_from_slice(prefix.as_bytes());
        append(&value, output);
    }
}

/// Decodes the response to a search.
pub fn decode_search_response(body: &[u8]) -> Result<SearchResponse> {
    let json: SearchResponseJson = decode(body)?;
    Ok(SearchResponse {
        hits: json.hits.into_iter().map(HitJson::into_hit).collect::<Result<_>>()?,
        total_shards: json.total_shards,
        unreachable_shards: json.unreachable_shards,
        unchecked_shards: json.unchecked_shards,
        profile: json.profile.map(Box::new),
        total_hits: json.total_hits,
        cursor: json.cursor.as_deref().map(parse_cursor).transpose()?,
        facets: json.facets.map(parse_facets).unwrap_or_default(),
        positions: json.positions.map(|positions| positions.into_iter().collect()),
    })
}
