//! The JSON form of a search.

use std::borrow::Cow;
use std::fmt;

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

use super::boost::{BoostJson, parse_boosts};
use super::facet_request::FacetRequestJson;
use super::filter::decode_filter;
use super::filter_format::format_filter;
use super::parse::{decode, encode, format_tenant, parse_tenant, parse_timeout};
use super::search_options::{
    FusionJson, HighlightJson, SortFieldJson, format_cursor, format_fuzziness, parse_cursor, parse_fuzziness,
};
use super::vector::{VectorJson, VectorSchema};
use crate::limits::{MAX_TOKENS, check_limit};
use crate::{
    Consistency, FieldWeights, HighlightOptions, IncludedChunks, Operator, Result, SearchRequest, Syntax, TextOptions,
    VectorEncoding,
};

/// A keyword, vector or hybrid search.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
#[schema(as = SearchRequest)]
pub struct SearchRequestJson<'a> {
    /// Required exactly in a multi-tenant collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(default, deserialize_with = "super::strings::deserialize_optional_identifier")]
    tenant: Option<Cow<'a, str>>,
    /// The keyword query. By default its terms are ORed. Any string is valid, except in the `query` syntax.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    text: Option<QueryText<'a>>,
    /// The vector query.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<VectorSchema>)]
    vector: Option<VectorJson<'a>>,
    /// A MongoDB-style condition on the metadata, the id (`$id`) and the text (`$text`), applied before ranking.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    filter: Option<&'a RawValue>,
    /// The most hits to return; by default 10.
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<usize>,
    /// The hits to skip; by default 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    offset: Option<usize>,
    /// How many hits each ranking contributes to a hybrid search; by default 50. Pages continue past it.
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
    /// How many of its best chunks each hit carries; by default 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    include_chunks: Option<usize>,
    /// The form of the returned vectors; by default `array`.
    #[serde(skip_serializing_if = "Option::is_none")]
    vector_encoding: Option<VectorEncoding>,
    /// Whether the response carries `positions`; by default false.
    #[serde(skip_serializing_if = "Option::is_none")]
    include_positions: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    syntax: Option<Syntax>,
    #[serde(skip_serializing_if = "Option::is_none")]
    operator: Option<Operator>,
    /// Whether the last word of `text` also matches the terms that start with it; by default false.
    #[serde(skip_serializing_if = "Option::is_none")]
    prefix: Option<bool>,
    /// The typing errors that a word may have: 0 (the default), 1, 2 or `"auto"`.
    #[serde(skip_serializing_if = "Option::is_none")]
    fuzziness: Option<serde_json::Value>,
    /// Weights of named text fields, which override the collection's weights of those fields.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, f64>>)]
    field_weights: Option<FieldWeights>,
    /// In a `multilingual` collection, the language of `text` and of the only documents that are searched, such as `de`.
    #[serde(skip_serializing_if = "Option::is_none")]
    language: Option<String>,
    /// Whether the tenant's synonyms apply to `text`; by default true.
    #[serde(skip_serializing_if = "Option::is_none")]
    synonyms: Option<bool>,
    /// The id of a document whose vector stands for `vector`. That document is no hit.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(default, deserialize_with = "super::strings::deserialize_optional_identifier")]
    similar_to: Option<String>,
    /// The lowest score in the vector ranking.
    #[serde(skip_serializing_if = "Option::is_none")]
    min_vector_score: Option<f64>,
    /// Orders the hits by metadata keys, `id` or `_score`, and then by id.
    #[serde(skip_serializing_if = "Option::is_none")]
    sort: Option<Vec<SortFieldJson>>,
    /// The `cursor` of the previous page, or in a sorted search that of its last hit.
    #[serde(skip_serializing_if = "Option::is_none")]
    search_after: Option<String>,
    /// Whether the response carries `total_hits`; by default false. It makes `linearizable` the default.
    #[serde(skip_serializing_if = "Option::is_none")]
    track_total_hits: Option<bool>,
    /// The metadata keys whose values are counted. They make `linearizable` the default.
    #[serde(skip_serializing_if = "Option::is_none")]
    facets: Option<Vec<FacetRequestJson>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    highlight: Option<HighlightJson>,
    /// The only parts that hits carry: `text`, `text.NAME`, `metadata` and `metadata.KEY`.
    #[serde(skip_serializing_if = "Option::is_none")]
    include_fields: Option<Vec<String>>,
    /// Factors of the scores in both rankings, which apply before the best hits are selected.
    #[serde(skip_serializing_if = "Option::is_none")]
    boosts: Option<Vec<BoostJson>>,
    /// A metadata key. Only the best document of each of its values is a hit.
    #[serde(skip_serializing_if = "Option::is_none")]
    group_by: Option<String>,
    /// A second tenant, such as a knowledge base, whose documents are ranked and counted with those of `tenant`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(default, deserialize_with = "super::strings::deserialize_optional_identifier")]
    shared_tenant: Option<String>,
    /// Whether the response carries `profile`; by default false. An API key with `filter` or `hidden_fields` gets a 403.
    #[serde(skip_serializing_if = "Option::is_none")]
    profile: Option<bool>,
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

/// Encodes a search. Fields with default values are omitted, so one with totals or facets is linearizable unless it is `Local`.
pub fn encode_search_request(request: &SearchRequest) -> Vec<u8> {
    fn omit_default<T: PartialEq>(value: T, default: T) -> Option<T> {
        (value != default).then_some(value)
    }
    let defaults = SearchRequest::default();
    let filter = request.filter.as_ref().map(|filter| to_raw_value(&format_filter(filter)).expect("a value encodes"));
    encode(&SearchRequestJson {
        tenant: format_tenant(&request.tenant),
        text: request.text.as_deref().map(|text| QueryText(text.into())),
        vector: request.vector.as_ref().map(|vector| VectorJson(Cow::Borrowed(vector), request.vector_encoding)),
        filter: filter.as_deref(),
        limit: omit_default(request.limit, defaults.limit),
        offset: omit_default(request.offset, defaults.offset),
        rank_window: omit_default(request.rank_window, defaults.rank_window),
        fusion: omit_default(
            FusionJson::new(request.fusion, request.fusion_weights),
            FusionJson::new(defaults.fusion, defaults.fusion_weights),
        ),
        exact: omit_default(request.exact, defaults.exact),
        tokens: omit_default(request.tokens.iter().map(ToString::to_string).collect(), Vec::new()),
        timeout_ms: omit_default(request.timeout, defaults.timeout).map(|timeout| timeout.as_millis() as u64),
        allow_partial: omit_default(request.allow_partial, defaults.allow_partial),
        consistency: omit_default(request.consistency, defaults.consistency),
        vector_encoding: request.vector_encoding.to_request_field().filter(|_| request.include_vector),
        include_vector: omit_default(request.include_vector, defaults.include_vector),
        include_chunks: if let IncludedChunks::Best(count) = request.include_chunks { Some(count) } else { None },
        include_positions: omit_default(request.include_positions, defaults.include_positions),
        syntax: omit_default(request.text_options.syntax, Syntax::default()),
        operator: omit_default(request.text_options.operator, Operator::default()),
        prefix: omit_default(request.text_options.prefix, false),
        fuzziness: omit_default(request.text_options.fuzziness, defaults.text_options.fuzziness).map(format_fuzziness),
        field_weights: request.text_options.field_weights.clone(),
        language: request.language.clone(),
        synonyms: omit_default(request.use_synonyms, defaults.use_synonyms),
        similar_to: request.similar_to.clone(),
        min_vector_score: request.min_vector_score,
        sort: request.sort.as_ref().map(|fields| fields.iter().map(SortFieldJson::new).collect()),
        search_after: request.search_after.as_ref().map(format_cursor),
        track_total_hits: omit_default(request.track_total_hits, false),
        facets: (!request.facets.is_empty()).then(|| request.facets.iter().map(FacetRequestJson::new).collect()),
        highlight: request.highlight.clone().map(HighlightJson::Options),
        include_fields: request.include_fields.clone(),
        boosts: (!request.boosts.is_empty()).then(|| request.boosts.iter().map(BoostJson::new).collect()),
        group_by: request.group_by.clone(),
        shared_tenant: request.shared_tenant.clone(),
        profile: omit_default(request.profile, false),
    })
}

/// Only hits can be validated, so a search that counts other documents is linearizable by default.
fn choose_default_consistency(request: &SearchRequest, usual_default: Consistency) -> Consistency {
    if request.has_aggregations() { Consistency::Linearizable } else { usual_default }
}

/// Decodes a search and fills in the defaults.
pub fn decode_search_request(body: &[u8]) -> Result<SearchRequest> {
    Ok(decode::<SearchRequestJson>(body)?
        .into_request(SearchRequest::default())?
        .remove_blank_text()
        .remove_default_sort())
}

/// Returns the `tenant` of a search without decoding the rest, if it is the first field and has no escape.
pub fn peek_search_tenant(body: &[u8]) -> Option<&str> {
    let tokens = [&b"{"[..], b"\"tenant\"", b":"];
    let value = tokens.into_iter().try_fold(body, |rest, token| rest.trim_ascii_start().strip_prefix(token))?;
    Deserialize::deserialize(&mut serde_json::Deserializer::from_slice(value)).ok()
}

impl SearchRequestJson<'_> {
    pub(super) fn into_request(self, defaults: SearchRequest) -> Result<SearchRequest> {
        let limit = self.limit.unwrap_or(defaults.limit);
        let tokens = self.tokens.unwrap_or_default();
        check_limit("the length of `tokens`", tokens.len(), MAX_TOKENS)?;
        let (fusion, fusion_weights) = self.fusion.unwrap_or_default().parse()?;
        if (self.syntax, self.operator) == (Some(Syntax::Query), Some(Operator::Or)) {
            let message =
                "`operator` is \"or\", but the `query` syntax requires all adjacent clauses; write OR in `text`";
            return Err(crate::Error::invalid_request(message));
        }
        let mut request = SearchRequest {
            tenant: parse_tenant(self.tenant)?,
            text: self.text.map(|text| text.0.into_owned()),
            vector: self.vector.map(|vector| vector.0.into_owned()),
            filter: self.filter.map(|filter| decode_filter(filter.get())).transpose()?,
            limit,
            offset: self.offset.unwrap_or(defaults.offset),
            rank_window: self.rank_window.unwrap_or(defaults.rank_window),
            fusion,
            fusion_weights,
            exact: self.exact.unwrap_or(defaults.exact),
            tokens: tokens.iter().map(|token| token.parse()).collect::<Result<_>>()?,
            timeout: self.timeout_ms.map_or(Ok(defaults.timeout), parse_timeout)?,
            allow_partial: self.allow_partial.unwrap_or(defaults.allow_partial),
            consistency: defaults.consistency,
            vector_encoding: self.vector_encoding.unwrap_or_default(),
            include_vector: self.include_vector.unwrap_or(defaults.include_vector),
            include_chunks: self
                .include_chunks
                .filter(|&count| count > 0)
                .map_or(IncludedChunks::None, IncludedChunks::Best),
            include_positions: self.include_positions.unwrap_or(defaults.include_positions),
            text_options: TextOptions {
                syntax: self.syntax.unwrap_or_default(),
                operator: self.operator.unwrap_or_default(),
                prefix: self.prefix.unwrap_or_default(),
                fuzziness: self.fuzziness.map(parse_fuzziness).transpose()?.unwrap_or_default(),
                field_weights: self.field_weights,
            },
            language: self.language,
            use_synonyms: self.synonyms.unwrap_or(defaults.use_synonyms),
            hidden_fields: defaults.hidden_fields,
            similar_to: self.similar_to,
            min_vector_score: self.min_vector_score,
            sort: self.sort.map(|fields| fields.into_iter().map(SortFieldJson::parse).collect()).transpose()?,
            search_after: self.search_after.as_deref().map(parse_cursor).transpose()?,
            track_total_hits: self.track_total_hits.unwrap_or_default(),
            facets: self.facets.into_iter().flatten().map(FacetRequestJson::parse).collect::<Result<_>>()?,
            highlight: self.highlight.and_then(|highlight| match highlight {
                HighlightJson::Enabled(is_enabled) => is_enabled.then(HighlightOptions::default),
                HighlightJson::Options(options) => Some(options),
            }),
            include_fields: self.include_fields,
            boosts: self.boosts.map_or(Ok(Vec::new()), parse_boosts)?,
            group_by: self.group_by,
            shared_tenant: self.shared_tenant,
            profile: self.profile.unwrap_or_default(),
        };
        request.consistency = self.consistency.unwrap_or(choose_default_consistency(&request, defaults.consistency));
        Ok(request)
    }
}
