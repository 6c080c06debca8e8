//! How long the calls of each tenant's searches usually take.
//!
//! With tenant routing, one call searches a few documents and the next a million, so the mean of all calls fits neither.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::tuning::tenant_latencies::*;

/// The smoothed latency of a tenant's median call, in microseconds. Concurrent updates may lose a sample.
#[derive(Default)]
pub struct TenantLatency(AtomicU32);

impl TenantLatency {
    /// Returns the smoothed latency, which is zero before the first sample.
    pub fn get_latency(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed).into())
    }

    /// Records the median call of a search. A slow node loses against its hedge, so it does not raise the expectation.
    pub fn record_latency(&self, latency: Duration) {
        let sample = latency.min(MAX_LATENCY).as_micros() as u32;
        self.0.store((self.0.load(Relaxed) * (SMOOTHING - 1) + sample) / SMOOTHING, Relaxed);
    }
}

/// A fixed table. Tenants that collide share an entry, which can only change when a call is hedged.
pub struct TenantLatencies(Vec<TenantLatency>);

impl Default for TenantLatencies {
    fn default() -> Self {
        Self(std::iter::repeat_with(TenantLatency::default).take(ENTRY_COUNT).collect())
    }
}

impl TenantLatencies {
    /// Returns the entry of `tenant`. `collection` is any id of its collection.
    pub fn get_entry(&self, collection: u64, tenant: &str) -> &TenantLatency {
        &self.0[xxh3_64_with_seed(tenant.as_bytes(), collection) as usize % ENTRY_COUNT]
    }
}
