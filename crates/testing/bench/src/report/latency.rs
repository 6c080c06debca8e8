//! Latency histograms that survive a round trip through JSON.

use std::time::Duration;

use anyhow::{Error, Result};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2Serializer};
use serde::{Deserialize, Serialize};

use super::Merge;

const SIGNIFICANT_DIGITS: u8 = 2;

/// Durations in microseconds, rounded up by less than 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "LatencyJson", try_from = "LatencyJson")]
pub(crate) struct Latency(Histogram<u64>);

#[derive(Serialize, Deserialize)]
struct LatencyJson {
    count: u64,
    #[serde(default)]
    mean_ms: f64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
    /// The HdrHistogram V2 encoding, in Base64.
    histogram: String,
}

impl Default for Latency {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid"))
    }
}

impl Latency {
    pub fn record(&mut self, duration: Duration) {
        self.0.record(duration.as_micros() as u64).expect("the histogram grows to hold any value");
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub fn get_mean_ms(&self) -> f64 {
        self.0.mean() / 1000.0
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }

    /// Returns the median, p99, p99.9 and the maximum.
    pub fn get_percentiles_ms(&self) -> [f64; 4] {
        [0.5, 0.99, 0.999, 1.0].map(|quantile| self.get_quantile_ms(quantile))
    }
}

impl Merge for Latency {
    fn merge_from(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows to hold any value");
    }
}

impl From<Latency> for LatencyJson {
    fn from(latency: Latency) -> Self {
        let mut bytes = Vec::new();
        V2Serializer::new().serialize(&latency.0, &mut bytes).expect("the counts fit the encoding");
        let [p50_ms, p99_ms, p999_ms, max_ms] = latency.get_percentiles_ms();
        Self {
            count: latency.get_count(),
            mean_ms: latency.get_mean_ms(),
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
            histogram: STANDARD.encode(bytes),
        }
    }
}

impl TryFrom<LatencyJson> for Latency {
    type Error = Error;

    fn try_from(json: LatencyJson) -> Result<Self> {
        let mut histogram = Deserializer::new().deserialize(&mut STANDARD.decode(json.histogram)?.as_slice())?;
        histogram.auto(true);
        Ok(Self(histogram))
    }
}
