//! Refuses the requests that a node cannot coordinate soon, starting with the tenants that have the most in progress.
//!
//! The limit is on requests in progress, so it holds wherever they wait: in a run queue, for a peer or for a disk. The
//! measurements are in `journal/admission.md`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::Mutex;
use raftsearch_coordinator::RateMeter;
use raftsearch_model::{Error, ErrorCode, Result};
use raftsearch_runtime::Instant;
use tokio::sync::{Semaphore, SemaphorePermit};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The requests in progress that are always allowed. One tenant may have 512 of them, so a client that waits for its
/// responses on that many connections is never refused.
const MIN_LIMIT: u64 = 640;
/// A tenant's own requests count toward the limit once more, divided by this. That leaves room for the other tenants.
const TENANT_WEIGHT_DIVISOR: u64 = 4;
/// How long the limit may be exceeded before requests are refused, so that a stall, an election or a burst fails none.
const BURST_TIME: Duration = Duration::from_millis(500);
/// An excess has ended when no request has met the limit for this long.
const RECOVERY_TIME: Duration = Duration::from_millis(100);
/// The limit that also holds during a burst.
const MAX_REQUESTS: u64 = 16384;
const MAX_BULK_REQUESTS: usize = 64;
/// Tenants are counted by hash, so two may share a count.
const TENANT_BUCKET_COUNT: usize = 4096;

pub(crate) struct Admission {
    request_count: AtomicU64,
    tenant_counts: Vec<AtomicU64>,
    admissions: RateMeter,
    /// The first and the last time at which a request met the limit, in the latest excess.
    excess: Mutex<Option<(Instant, Instant)>>,
    bulk_permits: Semaphore,
    refusals: Counter,
    bulk_refusals: Counter,
}

/// A request in progress, until this is dropped.
pub(crate) struct Permit<'a> {
    counts: [&'a AtomicU64; 2],
}

impl Admission {
    pub fn new() -> Self {
        Self {
            request_count: AtomicU64::new(0),
            tenant_counts: (0..TENANT_BUCKET_COUNT).map(|_| AtomicU64::new(0)).collect(),
            admissions: RateMeter::default(),
            excess: Mutex::new(None),
            bulk_permits: Semaphore::new(MAX_BULK_REQUESTS),
            refusals: counter!("raftsearch_admission_refusals_total", "kind" => "request"),
            bulk_refusals: counter!("raftsearch_admission_refusals_total", "kind" => "bulk"),
        }
    }

    /// Admits a search, a read or a single write, or refuses it at once.
    pub fn admit_request(&self, collection: &str, tenant: &str, now: Instant) -> Result<Permit<'_>> {
        let hash = xxh3_64_with_seed(tenant.as_bytes(), xxh3_64(collection.as_bytes()));
        let counts = [&self.request_count, &self.tenant_counts[hash as usize % TENANT_BUCKET_COUNT]];
        let [request_count, tenant_count] = counts.map(|count| count.fetch_add(1, Relaxed));
        let permit = Permit { counts };
        // By Little's law, as many requests as one window admits take one window each, so a fast node gets more.
        let limit = MIN_LIMIT.max(self.admissions.get_count(now));
        let is_over_limit = request_count + tenant_count / TENANT_WEIGHT_DIVISOR >= limit;
        if request_count >= MAX_REQUESTS || (is_over_limit && self.extend_excess(now) > BURST_TIME) {
            self.refusals.increment(1);
            let message = format!("the node has {request_count} requests in progress, {tenant_count} of this tenant");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        // What a burst admits says nothing of what the node completes.
        if !is_over_limit {
            self.admissions.record_event(now);
        }
        Ok(permit)
    }

    /// Admits a request that reads or writes many documents, or refuses it at once.
    pub fn admit_bulk_request(&self) -> Result<SemaphorePermit<'_>> {
        self.bulk_permits.try_acquire().map_err(|_| {
            self.bulk_refusals.increment(1);
            Error::new(ErrorCode::Overloaded, format!("the node has {MAX_BULK_REQUESTS} bulk requests in progress"))
        })
    }

    /// Records that a request met the limit, and returns how long the excess has lasted.
    fn extend_excess(&self, now: Instant) -> Duration {
        let mut excess = self.excess.lock();
        let start = excess.filter(|&(_, last)| now - last < RECOVERY_TIME).map_or(now, |(start, _)| start);
        *excess = Some((start, now));
        now - start
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        for count in self.counts {
            count.fetch_sub(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(milliseconds: u64) -> Instant {
        Instant::default() + Duration::from_millis(milliseconds)
    }

    /// Offers one request of `tenant` in each millisecond of `times`, and keeps the admitted ones in progress.
    fn offer_requests<'a>(admission: &'a Admission, tenant: &str, times: std::ops::Range<u64>) -> Vec<Permit<'a>> {
        times.filter_map(|time| admission.admit_request("tickets", tenant, get_time(time)).ok()).collect()
    }

    #[test]
    fn lasting_excess_refuses_the_flooding_tenant_only() {
        let admission = Admission::new();
        let mut flood = offer_requests(&admission, "flood", 0..2000);
        assert_eq!(flood.len(), 512 + 501);
        flood.truncate(512);
        assert!(offer_requests(&admission, "flood", 2000..2010).is_empty());
        assert_eq!(offer_requests(&admission, "other", 2010..2020).len(), 10);
        flood.pop();
        assert_eq!(offer_requests(&admission, "flood", 2020..2030).len(), 1);
    }

    #[test]
    fn each_burst_is_admitted_up_to_the_hard_limit() {
        let admission = Admission::new();
        for time in [0, 1000] {
            let burst = (0..20_000).filter_map(|_| admission.admit_request("tickets", "acme", get_time(time)).ok());
            assert_eq!(burst.collect::<Vec<_>>().len() as u64, MAX_REQUESTS);
        }
    }

    #[test]
    fn fast_node_may_have_more_requests_in_progress() {
        let admission = Admission::new();
        let mut in_progress = std::collections::VecDeque::new();
        for number in 0..80_000 {
            in_progress.push_front(admission.admit_request("tickets", "acme", get_time(number / 40)).unwrap());
            in_progress.truncate((number as usize / 20).clamp(1, 1000));
        }
    }
}
