//! The JSON form of a boost.

use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

use super::filter::decode_filter;
use super::filter_format::format_filter;
use crate::limits::{MAX_BOOSTS, MAX_FILTER_BYTES, check_limit};
use crate::{Boost, BoostTarget, Error, Result};

const DEFAULT_WEIGHT: f64 = 2.0;
const SECONDS_PER_UNIT: [(&str, f64); 5] = [("s", 1.0), ("m", 60.0), ("h", 3600.0), ("d", 86_400.0), ("w", 604_800.0)];

/// A factor of the score. It has either `filter`, or `recency` and `half_life`.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
#[schema(as = Boost)]
pub(super) struct BoostJson {
    /// The documents whose factor is `weight`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    filter: Option<Box<RawValue>>,
    /// A metadata key with timestamps or Unix times. The factor is `1 + (weight - 1) * 0.5^(age / half_life)`.
    #[serde(skip_serializing_if = "Option::is_none")]
    recency: Option<String>,
    /// A number and a unit of `s`, `m`, `h`, `d` and `w`, such as `30d`.
    #[serde(skip_serializing_if = "Option::is_none")]
    half_life: Option<String>,
    /// The time from which on the age is 0; by default `now`.
    #[serde(skip_serializing_if = "Option::is_none")]
    origin: Option<String>,
    /// By default 2. A weight below 1 demotes.
    weight: Option<f64>,
}

impl BoostJson {
    pub(super) fn new(boost: &Boost) -> Self {
        let json = Self { weight: Some(boost.weight), ..Self::default() };
        match &boost.target {
            BoostTarget::Filter(filter) => {
                Self { filter: Some(to_raw_value(&format_filter(filter)).expect("a value encodes")), ..json }
            }
            BoostTarget::Recency { key, half_life_seconds, origin } => Self {
                recency: Some(key.clone()),
                half_life: Some(format!("{half_life_seconds}s")),
                origin: Some(origin.clone()),
                ..json
            },
        }
    }

    fn parse(self) -> Result<Boost> {
        let target = match (self.filter, self.recency, self.half_life, self.origin) {
            (Some(filter), None, None, None) => BoostTarget::Filter(decode_filter(filter.get())?),
            (None, Some(key), Some(half_life), origin) => BoostTarget::Recency {
                key,
                half_life_seconds: parse_half_life(&half_life)?,
                origin: origin.unwrap_or_else(|| Boost::DEFAULT_ORIGIN.into()),
            },
            _ => {
                let message = "a boost must have either `filter`, or `recency`, `half_life` and optionally `origin`";
                return Err(Error::invalid_request(message));
            }
        };
        Ok(Boost { target, weight: self.weight.unwrap_or(DEFAULT_WEIGHT) })
    }
}

pub(super) fn parse_boosts(boosts: Vec<BoostJson>) -> Result<Vec<Boost>> {
    check_limit("the length of `boosts`", boosts.len(), MAX_BOOSTS)?;
    let byte_count = boosts.iter().flat_map(|boost| &boost.filter).map(|filter| filter.get().len()).sum();
    check_limit("the byte length of the filters of `boosts`", byte_count, MAX_FILTER_BYTES)?;
    let parse_boost = |(index, json): (usize, BoostJson)| {
        json.parse().map_err(|error| Error::new(error.code, format!("in `boosts[{index}]`: {}", error.message)))
    };
    boosts.into_iter().enumerate().map(parse_boost).collect()
}

fn parse_half_life(text: &str) -> Result<f64> {
    let parse = |&(unit, seconds): &(&str, f64)| Some(text.strip_suffix(unit)?.trim().parse::<f64>().ok()? * seconds);
    SECONDS_PER_UNIT.iter().find_map(parse).ok_or_else(|| {
        Error::invalid_request(format!(
            "`half_life` is \"{text:.64}\", but it must be a number and a unit of s, m (minutes), h, d and w, such as 30d"
        ))
    })
}
