//! The JSON forms of the optional parts of a search.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

use crate::json_tree::DuplicateKeys;
use crate::{Cursor, Direction, Error, Facet, Fusion, FusionWeights, Fuzziness, JsonTree, Result, SortField};

const DEFAULT_RANK_CONSTANT: f64 = 60.0;
const CURSOR_FORMAT_VERSION: u8 = 1;

/// How a hybrid search combines its two rankings.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Fusion)]
pub(super) struct FusionJson {
    /// By default `rrf`.
    method: Option<FusionMethod>,
    /// The constant that `rrf` adds to each rank; by default 60.
    #[serde(skip_serializing_if = "Option::is_none")]
    k: Option<f64>,
    weights: Option<FusionWeights>,
}

/// A fusion method. `rrf` sums `weight / (k + rank)`, with ranks from 1. `score` sums the weighted scores after scaling
/// each ranking's window to the range from 1/n to 1, for n hits.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum FusionMethod {
    #[default]
    Rrf,
    Score,
}

impl FusionJson {
    pub(super) fn new(fusion: Fusion, weights: FusionWeights) -> Self {
        let (method, k) = match fusion {
            Fusion::ReciprocalRank { k } => (FusionMethod::Rrf, Some(k)),
            Fusion::NormalizedScore => (FusionMethod::Score, None),
        };
        Self { method: Some(method), k, weights: Some(weights) }
    }

    pub(super) fn parse(self) -> Result<(Fusion, FusionWeights)> {
        let fusion = match (self.method.unwrap_or_default(), self.k) {
            (FusionMethod::Rrf, k) => Fusion::ReciprocalRank { k: k.unwrap_or(DEFAULT_RANK_CONSTANT) },
            (FusionMethod::Score, None) => Fusion::NormalizedScore,
            (FusionMethod::Score, Some(k)) => {
                return Err(Error::invalid_request(format!("`fusion.k` is {k}, but only the method `rrf` has `k`")));
            }
        };
        Ok((fusion, self.weights.unwrap_or_default()))
    }
}

pub(super) fn format_fuzziness(fuzziness: Fuzziness) -> Value {
    match fuzziness {
        Fuzziness::Edits(edit_count) => edit_count.into(),
        Fuzziness::Auto => "auto".into(),
    }
}

pub(super) fn parse_fuzziness(value: Value) -> Result<Fuzziness> {
    match (value.as_u64(), value.as_str()) {
        (Some(edit_count @ 0..=2), _) => Ok(Fuzziness::Edits(edit_count as u8)),
        (_, Some(name)) if name.eq_ignore_ascii_case("auto") => Ok(Fuzziness::Auto),
        _ => Err(Error::invalid_request(format!(
            "`fuzziness` is {:.64}, but it must be 0, 1, 2 or \"auto\"",
            value.to_string()
        ))),
    }
}

/// A metadata key and its direction, such as `{"created_at": "desc"}`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = SortField)]
pub(super) struct SortFieldJson(BTreeMap<String, Direction>);

impl SortFieldJson {
    pub(super) fn new(field: &SortField) -> Self {
        Self([(field.key.clone(), field.direction)].into())
    }

    pub(super) fn parse(mut self) -> Result<SortField> {
        let key_count = self.0.len();
        let field = self.0.pop_first().filter(|_| key_count == 1).map(|(key, direction)| SortField { key, direction });
        field.ok_or_else(|| {
            Error::invalid_request(format!(
                "an element of `sort` has {key_count} keys, but it must have one, as in {{\"created_at\": \"desc\"}}"
            ))
        })
    }
}

pub(super) fn format_cursor(cursor: &Cursor) -> String {
    URL_SAFE_NO_PAD.encode(postcard::to_stdvec(&(CURSOR_FORMAT_VERSION, cursor)).expect("a cursor has a known length"))
}

pub(super) fn parse_cursor(text: &str) -> Result<Cursor> {
    let bytes = URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
    match postcard::take_from_bytes(&bytes) {
        Ok(((CURSOR_FORMAT_VERSION, cursor), [])) => Ok(cursor),
        _ => Err(Error::invalid_request(format!("`search_after` is \"{text:.64}\", which is not a `cursor`"))),
    }
}

/// A value of a metadata key, and the documents that have it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = FacetCount)]
pub(super) struct FacetCountJson {
    #[schema(value_type = Value)]
    value: Box<RawValue>,
    count: u64,
}

pub(super) type FacetsJson = BTreeMap<String, Vec<FacetCountJson>>;

pub(super) fn format_facets(facets: &[Facet]) -> FacetsJson {
    let format_count = |(value, count)| FacetCountJson {
        value: to_raw_value(&JsonTree::Scalar(value)).expect("a scalar encodes"),
        count,
    };
    facets.iter().map(|facet| (facet.key.clone(), facet.counts.iter().cloned().map(format_count).collect())).collect()
}

pub(super) fn parse_facets(json: FacetsJson) -> Vec<Facet> {
    let parse_count = |json: FacetCountJson| match JsonTree::parse(json.value.get(), DuplicateKeys::KeepLast) {
        Ok(JsonTree::Scalar(value)) => Some((value, json.count)),
        _ => None,
    };
    json.into_iter()
        .map(|(key, counts)| Facet { key, counts: counts.into_iter().filter_map(parse_count).collect() })
        .collect()
}

/// `true` for the default options, or the options.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(
    untagged,
    expecting = "expected a Boolean, or an object with `pre_tag`, `post_tag`, `fragment_size` and `max_fragments`"
)]
#[schema(as = Highlight)]
pub(super) enum HighlightJson {
    Enabled(bool),
    #[serde(deserialize_with = "super::strict::deserialize_variant")]
    Options(crate::HighlightOptions),
}
