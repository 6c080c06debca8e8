//! Counts the requests in progress by tenant, and decides which new ones are refused or throttled.
//!
//! The limit is on requests in progress, so it holds wherever they wait: in a run queue, for a peer or for a disk.

use std::time::Duration;

use raftsearch_runtime::Instant;

/// The requests in progress that one tenant may always have, so that a client that waits for its responses on this many
/// connections is not refused.
const TENANT_LIMIT: u32 = 512;
/// A tenant's own requests count toward the limit once more, divided by this, so the busiest tenants are refused first.
const TENANT_WEIGHT_DIVISOR: u32 = 4;
const DEFAULT_LIMIT: u32 = TENANT_LIMIT + TENANT_LIMIT / TENANT_WEIGHT_DIVISOR;
/// The limit that also holds during a burst.
const MAX_LIMIT: u32 = 16384;
/// The lowest value to which refusals by replicas reduce the limit.
const MIN_REDUCED_LIMIT: u32 = 16;
/// How long the limit may be exceeded before requests are refused, so that a stall, an election or a burst fails none.
const BURST_TIME: Duration = Duration::from_millis(500);
/// An excess has ended when no request has met the limit for this long.
const RECOVERY_TIME: Duration = Duration::from_millis(100);
/// The half-life of a [`RecentCount`], and the shortest time between two reductions of the limit.
const EPOCH: Duration = Duration::from_millis(50);
/// A tenant floods the node if it has this many requests in progress and a third of the arrivals.
const FLOOD_REQUEST_COUNT: u32 = 32;
/// With this many it needs no share of the arrivals, because each of its requests is costly.
const COSTLY_FLOOD_REQUEST_COUNT: u32 = 256;
/// How long a tenant stays throttled after its flood.
const FLOOD_TIME: Duration = Duration::from_millis(250);
/// The recent arrivals from other tenants without which a flood harms nobody.
const MIN_OTHER_ARRIVALS: u32 = 2;
/// Tenants are counted by hash, so two may share a count.
const TENANT_BUCKET_COUNT: usize = 16384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    Normal,
    /// The request waits for the throttle, and does not count toward the limit of the other tenants.
    Flood,
}

/// Counts events, and halves the count after each [`EPOCH`].
#[derive(Clone, Copy, Default)]
struct RecentCount {
    epoch: u32,
    count: u32,
}

impl RecentCount {
    fn get_count(self, epoch: u32) -> u32 {
        self.count.checked_shr(epoch.wrapping_sub(self.epoch)).unwrap_or(0)
    }

    /// Returns the new count.
    fn record_event(&mut self, epoch: u32) -> u32 {
        *self = Self { epoch, count: self.get_count(epoch) + 1 };
        self.count
    }
}

#[derive(Clone, Copy, Default)]
struct Tenant {
    request_count: u32,
    arrivals: RecentCount,
    flood_end: Instant,
}

pub(super) struct Ledger {
    tenants: Vec<Tenant>,
    /// The requests in progress of each [`Class`].
    request_counts: [u32; 2],
    /// The latest time that a caller has given.
    now: Instant,
    arrivals: RecentCount,
    /// The requests of [`Class::Normal`] that were admitted below the limit.
    admissions: RecentCount,
    /// The first and the last time at which a request met the limit, in the latest excess.
    excess: Option<(Instant, Instant)>,
    /// The limit after the latest refusal by a replica, and the time of that refusal.
    reduced_limit: Option<(u32, Instant)>,
}

impl Ledger {
    pub fn new() -> Self {
        Self {
            tenants: vec![Tenant::default(); TENANT_BUCKET_COUNT],
            request_counts: [0; 2],
            now: Instant::default(),
            arrivals: RecentCount::default(),
            admissions: RecentCount::default(),
            excess: None,
            reduced_limit: None,
        }
    }

    /// Counts a request as in progress, or refuses it. Both results give its class.
    pub fn begin_request(&mut self, tenant_hash: u64, now: Instant) -> Result<Class, Class> {
        self.now = self.now.max(now);
        let (index, epoch) = (get_bucket(tenant_hash), (self.now.as_nanos() / EPOCH.as_nanos() as u64) as u32);
        let class = self.classify_request(index, epoch);
        let tenant_count = self.tenants[index].request_count;
        let is_admitted = match class {
            Class::Normal => self.check_limit(tenant_count, epoch),
            Class::Flood => tenant_count < TENANT_LIMIT,
        };
        if !is_admitted || self.request_counts[class as usize] >= MAX_LIMIT {
            return Err(class);
        }
        self.tenants[index].request_count += 1;
        self.request_counts[class as usize] += 1;
        Ok(class)
    }

    pub fn end_request(&mut self, tenant_hash: u64, class: Class) {
        self.tenants[get_bucket(tenant_hash)].request_count -= 1;
        self.request_counts[class as usize] -= 1;
    }

    /// Lowers the limit, because a search that one replica refuses has wasted the work of all others. The refusal of a
    /// busy tenant says nothing of the rest.
    pub fn record_replica_refusal(&mut self, tenant_hash: u64, now: Instant) {
        let request_count = self.request_counts[Class::Normal as usize];
        let is_busy_tenant = self.tenants[get_bucket(tenant_hash)].request_count * 8 > request_count;
        if !is_busy_tenant && self.reduced_limit.is_none_or(|(_, time)| now - time >= EPOCH) {
            self.reduced_limit = Some(((request_count * 3 / 4).max(MIN_REDUCED_LIMIT), now));
        }
    }

    fn classify_request(&mut self, index: usize, epoch: u32) -> Class {
        let tenant = &mut self.tenants[index];
        let (arrival_count, own_arrival_count) =
            (self.arrivals.record_event(epoch), tenant.arrivals.record_event(epoch));
        let has_many_arrivals = own_arrival_count * 3 > arrival_count;
        let min_request_count = if has_many_arrivals { FLOOD_REQUEST_COUNT } else { COSTLY_FLOOD_REQUEST_COUNT };
        if tenant.request_count >= min_request_count
            && tenant.request_count * 2 > self.request_counts[Class::Normal as usize]
            && arrival_count >= own_arrival_count + MIN_OTHER_ARRIVALS
        {
            tenant.flood_end = self.now + FLOOD_TIME;
        }
        if self.now < tenant.flood_end { Class::Flood } else { Class::Normal }
    }

    /// Returns whether a request of [`Class::Normal`] is admitted.
    fn check_limit(&mut self, tenant_count: u32, epoch: u32) -> bool {
        let load = self.request_counts[Class::Normal as usize] + tenant_count / TENANT_WEIGHT_DIVISOR;
        // By Little's law, requests that number the recent admissions take under two epochs, so a fast node gets more.
        let limit = DEFAULT_LIMIT.max(self.admissions.get_count(epoch));
        if let Some((reduced_limit, time)) = self.reduced_limit {
            // The limit grows slowly near the value that was too high, and is back after about a second.
            let reduced_limit = f64::from(reduced_limit) * (1.0 + (self.now - time).as_secs_f64().powi(3) * 4.0);
            if reduced_limit >= f64::from(limit) {
                self.reduced_limit = None;
            } else if f64::from(load) >= reduced_limit {
                self.extend_excess();
                return false;
            }
        }
        if load >= limit {
            // What a burst admits says nothing of what the node completes.
            return self.extend_excess() <= BURST_TIME;
        }
        self.admissions.record_event(epoch);
        true
    }

    /// Records that a request met the limit, and returns how long the excess has lasted.
    fn extend_excess(&mut self) -> Duration {
        let now = self.now;
        let start = self.excess.filter(|&(_, last)| now - last < RECOVERY_TIME).map_or(now, |(start, _)| start);
        self.excess = Some((start, now));
        now - start
    }
}

fn get_bucket(tenant_hash: u64) -> usize {
    tenant_hash as usize % TENANT_BUCKET_COUNT
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn get_time(milliseconds: u64) -> Instant {
        Instant::default() + Duration::from_millis(milliseconds)
    }

    /// Offers a request of the tenant `get_tenant(time)` in each millisecond of `times`. Returns how many of each class
    /// are admitted, and leaves them in progress.
    fn offer_requests(ledger: &mut Ledger, times: Range<u64>, get_tenant: fn(u64) -> u64) -> [u32; 2] {
        let mut counts = [0; 2];
        let classes = times.filter_map(|time| ledger.begin_request(get_tenant(time), get_time(time)).ok());
        classes.for_each(|class| counts[class as usize] += 1);
        counts
    }

    #[test]
    fn only_tenant_is_never_throttled_and_is_refused_after_a_lasting_excess() {
        let mut ledger = Ledger::new();
        assert_eq!(offer_requests(&mut ledger, 0..2000, |_| 0), [TENANT_LIMIT + 501, 0]);
        (0..502).for_each(|_| ledger.end_request(0, Class::Normal));
        assert_eq!(offer_requests(&mut ledger, 2000..2010, |_| 0), [1, 0]);
    }

    #[test]
    fn flood_is_throttled_and_takes_nothing_from_the_limit_of_others() {
        let mut ledger = Ledger::new();
        let counts = offer_requests(&mut ledger, 0..2000, |time| if time % 4 == 0 { time + 1 } else { 0 });
        assert_eq!(counts, [500 + FLOOD_REQUEST_COUNT, TENANT_LIMIT - FLOOD_REQUEST_COUNT]);
        (0..counts[1]).for_each(|_| ledger.end_request(0, Class::Flood));
        assert_eq!(offer_requests(&mut ledger, 2300..2301, |_| 0), [1, 0]);
    }

    #[test]
    fn tenant_with_a_tenth_of_the_arrivals_is_throttled_only_when_it_fills_the_node() {
        let mut ledger = Ledger::new();
        for time in 0..3000 {
            let tenant = if time % 10 == 0 { 0 } else { time };
            let is_filling = tenant == 0 && time / 10 >= u64::from(COSTLY_FLOOD_REQUEST_COUNT);
            assert_eq!(ledger.begin_request(tenant, get_time(time)).unwrap() == Class::Flood, is_filling);
            if tenant != 0 {
                ledger.end_request(tenant, Class::Normal);
            }
        }
    }

    #[test]
    fn each_burst_is_admitted_up_to_the_hard_limit() {
        let mut ledger = Ledger::new();
        for time in [0, 1000] {
            let admitted_count = (0..20_000).filter(|_| ledger.begin_request(0, get_time(time)).is_ok()).count();
            assert_eq!(admitted_count, MAX_LIMIT as usize);
            (0..admitted_count).for_each(|_| ledger.end_request(0, Class::Normal));
        }
    }

    #[test]
    fn fast_node_may_have_more_requests_in_progress() {
        let mut ledger = Ledger::new();
        for number in 0..80_000 {
            ledger.begin_request(0, get_time(number / 40)).unwrap();
            if number % 20 != 0 || number > 20_000 {
                ledger.end_request(0, Class::Normal);
            }
        }
    }

    #[test]
    fn refusal_of_a_quiet_tenant_by_a_replica_lowers_the_limit_for_a_time() {
        let mut ledger = Ledger::new();
        offer_requests(&mut ledger, 0..100, |time| if time < 20 { 0 } else { time });
        ledger.record_replica_refusal(0, get_time(100));
        assert_eq!(offer_requests(&mut ledger, 100..101, |time| time), [1, 0]);
        ledger.record_replica_refusal(50, get_time(101));
        assert_eq!(offer_requests(&mut ledger, 101..200, |time| time), [0, 0]);
        assert_eq!(offer_requests(&mut ledger, 1100..1200, |time| time), [100, 0]);
    }
}
