//! Factors by which a search multiplies the scores of some documents.

use serde::{Deserialize, Serialize};

use crate::filter_resolution::resolve_time;
use crate::limits::{MAX_BOOST_RATIO, MAX_BOOST_WEIGHT, MAX_BOOSTS, MIN_BOOST_WEIGHT, check_limit};
use crate::{Error, Filter, Result};

/// One factor of a document's score.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Boost {
    /// The documents that the factor applies to. That of all others is 1.
    pub target: BoostTarget,
    /// The factor of a document that matches the filter, or whose age is 0.
    pub weight: f64,
}

/// The documents that a [`Boost`] applies to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BoostTarget {
    /// Those that match the filter.
    Filter(Filter),
    /// Those with a time at `key`. The factor is `1 + (weight - 1) * 0.5^(age / half_life)`.
    Recency {
        /// The dotted path of a metadata key with timestamps or Unix times. The latest of a list counts.
        key: String,
        /// The age at which the factor is halfway between the weight and 1.
        half_life_seconds: f64,
        /// The timestamp or relative time from which on the age is 0.
        origin: String,
    },
}

impl Boost {
    /// The `origin` of a boost by recency that names none.
    pub const DEFAULT_ORIGIN: &str = "now";

    /// Returns a boost of the documents that match `filter`.
    pub fn from_filter(filter: Filter, weight: f64) -> Self {
        Self { target: BoostTarget::Filter(filter), weight }
    }

    /// Returns a boost of the documents whose time at `key` is recent.
    pub fn from_recency(key: impl Into<String>, half_life: std::time::Duration, weight: f64) -> Self {
        let (key, half_life_seconds, origin) = (key.into(), half_life.as_secs_f64(), Self::DEFAULT_ORIGIN.into());
        Self { target: BoostTarget::Recency { key, half_life_seconds, origin }, weight }
    }

    /// Replaces each relative time, month and year with a timestamp, as of `unix_time_ms`.
    pub fn resolve_times(&mut self, unix_time_ms: u64) -> Result<()> {
        match &mut self.target {
            BoostTarget::Filter(filter) => filter.resolve_times(unix_time_ms),
            BoostTarget::Recency { origin, .. } => resolve_time("`origin` of `boosts`", origin, unix_time_ms),
        }
    }
}

/// Returns `score` under the positive `factor`. A factor above 1 raises a negative score too.
#[inline]
pub fn apply_boost(score: f64, factor: f64) -> f64 {
    if score < 0.0 { score / factor } else { score * factor }
}

pub(crate) fn check_boosts(boosts: &[Boost]) -> Result<()> {
    check_limit("the length of `boosts`", boosts.len(), MAX_BOOSTS)?;
    for (index, Boost { target, weight }) in boosts.iter().enumerate() {
        let problem = match target {
            _ if !(MIN_BOOST_WEIGHT..=MAX_BOOST_WEIGHT).contains(weight) => {
                format!("weight` is {weight}, but it must be between {MIN_BOOST_WEIGHT} and {MAX_BOOST_WEIGHT}")
            }
            BoostTarget::Recency { key, .. } if !crate::is_metadata_key(key) => {
                format!("recency` is \"{key:.64}\", but it must be a metadata key")
            }
            BoostTarget::Recency { half_life_seconds, .. }
                if !half_life_seconds.is_normal() || *half_life_seconds < 0.0 =>
            {
                format!("half_life` is {half_life_seconds}s, but it must be positive and finite")
            }
            _ => continue,
        };
        return Err(Error::invalid_request(format!("`boosts[{index}].{problem}")));
    }
    let ratio: f64 = boosts.iter().map(|boost| boost.weight.max(boost.weight.recip())).product();
    if ratio > MAX_BOOST_RATIO {
        return Err(Error::invalid_request(format!(
            "the largest product of the weights of `boosts` is {ratio} times the smallest, which exceeds the limit of \
             {MAX_BOOST_RATIO}"
        )));
    }
    Ok(())
}
