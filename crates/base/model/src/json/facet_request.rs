//! The JSON form of a request for a facet.

use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

use crate::json_tree::DuplicateKeys;
use crate::{Buckets, Error, FacetRange, FacetRequest, Interval, JsonTree, Result};

const DEFAULT_LIMIT: usize = 10;

/// A metadata key whose 10 most frequent values are returned, or a key and options.
#[derive(Debug, Serialize, ToSchema)]
#[serde(untagged)]
#[schema(as = FacetRequest)]
pub(super) enum FacetRequestJson {
    Key(String),
    Options(FacetOptionsJson),
}

/// A facet of distinct values, of ranges or of calendar intervals.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "a metadata key, or an object with `key`")]
#[schema(as = FacetOptions)]
pub(super) struct FacetOptionsJson {
    /// The dotted path of a metadata key.
    key: String,
    /// The facet's key in the response; by default `key`.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    /// The most distinct values to return; by default 10.
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<usize>,
    /// Counts these ranges instead of distinct values.
    #[serde(skip_serializing_if = "Option::is_none")]
    ranges: Option<Vec<FacetRangeJson>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    interval: Option<Interval>,
    /// The zone of `interval`, such as `Europe/Berlin` or `+05:30`; by default UTC.
    #[serde(skip_serializing_if = "Option::is_none")]
    time_zone: Option<String>,
}

/// A range of numbers, or of timestamps and relative times.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = FacetRange)]
struct FacetRangeJson {
    /// The range's `value` in the response; by default `FROM..TO`.
    name: Option<String>,
    /// The inclusive start.
    #[schema(value_type = Option<Value>)]
    from: Option<Box<RawValue>>,
    /// The exclusive end.
    #[schema(value_type = Option<Value>)]
    to: Option<Box<RawValue>>,
}

/// A derived untagged enum would neither keep the digits of a bound nor name the field that is wrong.
impl<'de> Deserialize<'de> for FacetRequestJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = <&RawValue>::deserialize(deserializer)?.get();
        let result = match json.starts_with('"') {
            true => serde_json::from_str(json).map(Self::Key),
            false => super::strict::deserialize_strictly(json).map(Self::Options),
        };
        result.map_err(de::Error::custom)
    }
}

impl FacetRequestJson {
    pub(super) fn new(facet: &FacetRequest) -> Self {
        let mut json = FacetOptionsJson { key: facet.key.clone(), name: facet.name.clone(), ..Default::default() };
        let format_bound = |bound| to_raw_value(&JsonTree::Scalar(bound)).expect("a scalar encodes");
        let format_range = |FacetRange { name, from, to }| FacetRangeJson {
            name,
            from: from.map(format_bound),
            to: to.map(format_bound),
        };
        match facet.buckets.clone() {
            None => json.limit = Some(facet.limit),
            Some(Buckets::Ranges(ranges)) => json.ranges = Some(ranges.into_iter().map(format_range).collect()),
            Some(Buckets::Histogram { interval, time_zone }) => {
                (json.interval, json.time_zone) = (Some(interval), time_zone)
            }
        }
        Self::Options(json)
    }

    pub(super) fn parse(self) -> Result<FacetRequest> {
        let FacetOptionsJson { key, name, limit, ranges, interval, time_zone } = match self {
            Self::Key(key) => FacetOptionsJson { key, ..FacetOptionsJson::default() },
            Self::Options(options) => options,
        };
        let buckets = match (limit, ranges, interval, time_zone) {
            (limit, None, None, None) => {
                return Ok(FacetRequest { name, ..FacetRequest::new(key, limit.unwrap_or(DEFAULT_LIMIT)) });
            }
            (None, Some(ranges), None, None) => {
                Buckets::Ranges(ranges.into_iter().map(FacetRangeJson::parse).collect::<Result<_>>()?)
            }
            (None, None, Some(interval), time_zone) => Buckets::Histogram { interval, time_zone },
            _ => {
                return Err(Error::invalid_request(format!(
                    "the facet of \"{key:.64}\" takes only one of `limit`, `ranges` and `interval`, and `time_zone` \
                     only with `interval`"
                )));
            }
        };
        Ok(FacetRequest { name, ..FacetRequest::from_buckets(key, buckets) })
    }
}

impl FacetRangeJson {
    fn parse(self) -> Result<FacetRange> {
        let parse_bound = |json: Box<RawValue>| match JsonTree::parse(json.get(), DuplicateKeys::KeepLast) {
            Ok(JsonTree::Scalar(bound)) => Ok(bound),
            _ => Err(Error::invalid_request(format!(
                "a bound of `ranges` of `facets` is {:.64}, but it must be a number or a time",
                json.get()
            ))),
        };
        let (from, to) = (self.from.map(parse_bound).transpose()?, self.to.map(parse_bound).transpose()?);
        Ok(FacetRange { name: self.name, from, to })
    }
}
