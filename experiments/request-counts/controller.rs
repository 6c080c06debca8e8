//! Counts the requests in progress by tenant, and decides which new ones are refused or throttled.
//!
//! The limit is on requests in progress, so it holds wherever they wait: in a run queue, for a peer or for a disk. Shares
//! of it are max-min fair: what much busier tenants have beyond a tenant's own count does not count against that tenant.

use std::time::Duration;

use raftsearch_runtime::{HashMap, Instant};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::reduced_limit::ReducedLimit;
use crate::tuning::controller::*;

/// The kind of a request. A tenant's reads and writes are counted separately.
#[derive(Clone, Copy)]
pub enum Access {
    /// It changes nothing.
    Read,
    /// It changes documents or metadata.
    Write,
}

/// What a request that has timed out was waiting for.
#[derive(Clone, Copy)]
pub enum Bottleneck {
    /// The cores or disks of live nodes, which the requests of one tenant may occupy.
    Nodes,
    /// A congested network.
    Network,
}

const LEVEL_COUNT: usize = u32::BITS as usize + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Normal,
    /// The request waits for the throttle, and does not count toward the limit of the other tenants.
    Flood,
}

/// The reads or the writes of one tenant. They are counted separately, so that writes which wait for an election do not get
/// the tenant's searches throttled. The two differ in the lowest bit.
#[derive(Clone, Copy)]
pub(crate) struct Flow(usize);

impl Flow {
    pub fn new(collection: &str, tenant: &str, access: Access) -> Self {
        let hash = xxh3_64_with_seed(tenant.as_bytes(), xxh3_64(collection.as_bytes()));
        Self(hash as usize % TENANT_BUCKET_COUNT * 2 + usize::from(matches!(access, Access::Write)))
    }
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

    fn record_event(&mut self, epoch: u32) {
        *self = Self { epoch, count: self.get_count(epoch) + 1 };
    }
}

#[derive(Clone, Copy, Default)]
struct FlowState {
    /// The requests in progress of each [`Class`].
    request_counts: [u32; 2],
    arrivals: RecentCount,
    flood_end: Instant,
    /// Until when the tenant's queue is short.
    overflow_end: Instant,
}

impl FlowState {
    fn count_requests(&self) -> u32 {
        self.request_counts.iter().sum()
    }
}

/// Groups counts that are within a factor of two.
fn get_level(count: u32) -> usize {
    (u32::BITS - count.leading_zeros()) as usize
}

pub(crate) struct AdmissionController {
    flows: Vec<FlowState>,
    /// The requests in progress of each [`Class`].
    request_counts: [u32; 2],
    /// The requests of [`Class::Normal`] in progress, by the [`get_level`] of their number within their flow.
    level_counts: [u32; LEVEL_COUNT],
    /// The requests of [`Class::Flood`] that wait for the throttle.
    waiter_count: u32,
    /// The latest time that a caller has given.
    now: Instant,
    arrivals: RecentCount,
    /// The requests of [`Class::Normal`] that were admitted below the limit.
    admissions: RecentCount,
    /// The first and the last time at which a request met the limit, in the latest excess.
    excess: Option<(Instant, Instant)>,
    /// The requests that have ended, and those of them that have timed out.
    completions: RecentCount,
    timeouts: RecentCount,
    reduced_limit: ReducedLimit,
    /// The limits of the flows whose own requests were the overload.
    reduced_flow_limits: HashMap<usize, ReducedLimit>,
}

impl AdmissionController {
    pub fn new() -> Self {
        Self {
            flows: vec![FlowState::default(); 2 * TENANT_BUCKET_COUNT],
            request_counts: [0; 2],
            level_counts: [0; LEVEL_COUNT],
            waiter_count: 0,
            now: Instant::default(),
            arrivals: RecentCount::default(),
            admissions: RecentCount::default(),
            excess: None,
            completions: RecentCount::default(),
            timeouts: RecentCount::default(),
            reduced_limit: ReducedLimit::default(),
            reduced_flow_limits: HashMap::default(),
        }
    }

    /// Counts a request as in progress, or refuses it. Both results give its class.
    pub fn begin_request(&mut self, flow: Flow, now: Instant) -> Result<Class, Class> {
        let (class, index) = (self.check_request(flow, now)?, flow.0);
        self.record_arrival(index);
        // What a burst admits says nothing of what the node completes.
        if class == Class::Normal && self.excess.is_none_or(|(_, last)| last < self.now) {
            self.admissions.record_event(self.get_epoch());
        }
        let flow_count = &mut self.flows[index].request_counts[class as usize];
        self.level_counts[get_level(*flow_count)] += u32::from(class == Class::Normal);
        *flow_count += 1;
        self.request_counts[class as usize] += 1;
        self.waiter_count += u32::from(class == Class::Flood);
        Ok(class)
    }

    /// Returns what [`AdmissionController::begin_request`] would, and counts the request only if it is refused.
    pub fn check_request(&mut self, flow: Flow, now: Instant) -> Result<Class, Class> {
        self.now = self.now.max(now);
        let index = flow.0;
        let class = self.classify_request(index);
        let is_admitted = match class {
            Class::Normal => self.check_limit(index),
            Class::Flood => self.check_flood_limit(index),
        };
        if is_admitted && self.request_counts[class as usize] < MAX_LIMIT {
            return Ok(class);
        }
        self.record_arrival(index);
        Err(class)
    }

    /// Records that a request of [`Class::Flood`] no longer waits for the throttle.
    pub fn end_wait(&mut self) {
        self.waiter_count -= 1;
    }

    pub fn end_request(&mut self, flow: Flow, class: Class) {
        let flow_count = &mut self.flows[flow.0].request_counts[class as usize];
        *flow_count -= 1;
        self.level_counts[get_level(*flow_count)] -= u32::from(class == Class::Normal);
        self.request_counts[class as usize] -= 1;
        self.completions.record_event(self.get_epoch());
    }

    /// Lowers the limit, because a search that one replica refuses has wasted the work of all others.
    pub fn record_replica_refusal(&mut self, flow: Flow, now: Instant) {
        self.now = self.now.max(now);
        self.reduce_limit(flow, Bottleneck::Nodes);
    }

    /// Records a search that has waited in no queue.
    pub fn record_fast_search(&mut self, flow: Flow) {
        self.reduced_limit.record_fast_search(self.request_counts[Class::Normal as usize]);
        if let Some(limit) = self.reduced_flow_limits.get_mut(&flow.0) {
            limit.record_fast_search(self.flows[flow.0].count_requests());
        }
    }

    /// Records a search that has waited long for the cores.
    pub fn record_slow_search(&mut self, flow: Flow, now: Instant) {
        self.now = self.now.max(now);
        self.reduced_limit.record_slow_search(self.request_counts[Class::Normal as usize], self.now);
        if let Some(limit) = self.reduced_flow_limits.get_mut(&flow.0) {
            limit.record_slow_search(self.flows[flow.0].count_requests(), self.now);
        }
    }

    /// Lowers the limit, unless the timeout is an exception. Returns whether the node is overloaded.
    pub fn record_timeout(&mut self, flow: Flow, bottleneck: Bottleneck, now: Instant) -> bool {
        self.now = self.now.max(now);
        let epoch = self.get_epoch();
        self.timeouts.record_event(epoch);
        let is_frequent =
            self.timeouts.get_count(epoch) * MAX_REQUESTS_PER_TIMEOUT >= self.completions.get_count(epoch);
        (is_frequent && self.reduce_limit(flow, bottleneck))
            || self.excess.is_some_and(|(_, last)| self.now - last < BURST_TIME)
    }

    /// Lowers the node's limit, or only that of `flow` if it has over an eighth of the requests and may be the cause.
    /// Returns false if too few requests are in progress to be an overload.
    fn reduce_limit(&mut self, flow: Flow, bottleneck: Bottleneck) -> bool {
        let (flow_count, now) = (self.flows[flow.0].count_requests(), self.now);
        let node_count = self.request_counts[Class::Normal as usize];
        match bottleneck {
            Bottleneck::Network => self.reduced_limit.record_failure(node_count, MIN_CONGESTED_LIMIT, now),
            Bottleneck::Nodes if flow_count * 8 <= node_count => {
                self.reduced_limit.record_failure(node_count, MIN_REDUCED_LIMIT, now)
            }
            Bottleneck::Nodes => {
                self.reduced_flow_limits.retain(|_, limit| !limit.is_expired(now));
                self.reduced_flow_limits.entry(flow.0).or_default().record_failure(flow_count, MIN_REDUCED_LIMIT, now)
            }
        }
    }

    /// Returns whether the tenant of `flow` has sent more than an eighth of the recent requests.
    pub fn is_dominant_tenant(&self, flow: Flow) -> bool {
        let get_count = |index: usize| self.flows[index].arrivals.get_count(self.get_epoch());
        get_count(flow.0) + get_count(flow.0 ^ 1) > self.arrivals.get_count(self.get_epoch()) / 8
    }

    fn get_epoch(&self) -> u32 {
        (self.now.as_nanos() / EPOCH.as_nanos() as u64) as u32
    }

    fn record_arrival(&mut self, index: usize) {
        let epoch = self.get_epoch();
        self.arrivals.record_event(epoch);
        self.flows[index].arrivals.record_event(epoch);
    }

    fn classify_request(&mut self, index: usize) -> Class {
        let (epoch, now) = (self.get_epoch(), self.now);
        let sibling_arrival_count = self.flows[index ^ 1].arrivals.get_count(epoch);
        let flow = &mut self.flows[index];
        let (arrival_count, own_arrival_count) = (self.arrivals.get_count(epoch), flow.arrivals.get_count(epoch));
        let min_request_count = if own_arrival_count * 5 > arrival_count * 3 {
            FLOOD_REQUEST_COUNT
        } else if now < flow.flood_end {
            THROTTLED_FLOOD_REQUEST_COUNT
        } else {
            COSTLY_FLOOD_REQUEST_COUNT
        };
        let fills_node = flow.count_requests() >= min_request_count
            && flow.count_requests() * 2 > self.request_counts[Class::Normal as usize];
        let is_overflowing = own_arrival_count * 4 > arrival_count && now < flow.overflow_end;
        if (fills_node || is_overflowing)
            && arrival_count >= own_arrival_count + sibling_arrival_count + MIN_OTHER_ARRIVALS
        {
            flow.flood_end = now + FLOOD_TIME;
        }
        if now < flow.flood_end { Class::Flood } else { Class::Normal }
    }

    /// Returns whether a request of [`Class::Flood`] is admitted. A long queue suits only clients that wait for their
    /// responses, so a tenant that has overflowed it gets a short one.
    fn check_flood_limit(&mut self, index: usize) -> bool {
        let flow = &mut self.flows[index];
        let is_refused = flow.count_requests() >= TENANT_LIMIT
            || (self.now < flow.overflow_end && self.waiter_count.min(flow.count_requests()) >= SHORT_QUEUE_LENGTH);
        if is_refused {
            flow.overflow_end = self.now + RECOVERY_TIME;
        }
        !is_refused
    }

    /// Returns whether a request of [`Class::Normal`] is admitted.
    fn check_limit(&mut self, index: usize) -> bool {
        let tenant_count = self.flows[index].count_requests();
        let competing_count: u32 = self.level_counts.iter().take(get_level(tenant_count) + 2).sum();
        let load = competing_count + tenant_count / TENANT_WEIGHT_DIVISOR;
        // By Little's law, requests that number the recent admissions take under two epochs, so a fast node gets more.
        let limit = DEFAULT_LIMIT.max(self.admissions.get_count(self.get_epoch()));
        let is_reached =
            |reduced: &ReducedLimit, count| reduced.get_limit(limit, self.now).is_some_and(|limit| count >= limit);
        if is_reached(&self.reduced_limit, load)
            || self.reduced_flow_limits.get(&index).is_some_and(|reduced| is_reached(reduced, tenant_count))
        {
            self.extend_excess();
            return false;
        }
        load < limit || self.extend_excess() <= BURST_TIME
    }

    /// Records that a request met the limit, and returns how long the excess has lasted.
    fn extend_excess(&mut self) -> Duration {
        let now = self.now;
        let start = self.excess.filter(|&(_, last)| now - last < RECOVERY_TIME).map_or(now, |(start, _)| start);
        self.excess = Some((start, now));
        now - start
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn get_flow(tenant: u64) -> Flow {
        Flow(tenant as usize * 2)
    }

    fn get_time(milliseconds: u64) -> Instant {
        Instant::default() + Duration::from_millis(milliseconds)
    }

    /// Offers a request of the tenant `get_tenant(time)` in each millisecond of `times`. Returns how many of each class
    /// are admitted, and leaves them in progress.
    fn offer_requests(controller: &mut AdmissionController, times: Range<u64>, get_tenant: fn(u64) -> u64) -> [u32; 2] {
        let mut counts = [0; 2];
        let classes =
            times.filter_map(|time| controller.begin_request(get_flow(get_tenant(time)), get_time(time)).ok());
        classes.for_each(|class| counts[class as usize] += 1);
        counts
    }

    #[test]
    fn only_tenant_is_never_throttled_and_is_refused_after_a_lasting_excess() {
        let mut controller = AdmissionController::new();
        assert_eq!(offer_requests(&mut controller, 0..2000, |_| 0), [TENANT_LIMIT + 501, 0]);
        (0..502).for_each(|_| controller.end_request(get_flow(0), Class::Normal));
        assert_eq!(offer_requests(&mut controller, 2000..2010, |_| 0), [1, 0]);
    }

    #[test]
    fn own_writes_do_not_get_the_searches_of_a_tenant_throttled() {
        let mut controller = AdmissionController::new();
        for time in 0..500 {
            let flow = Flow::new("tickets", "", if time % 4 == 0 { Access::Write } else { Access::Read });
            assert_eq!(controller.begin_request(flow, get_time(time)), Ok(Class::Normal));
        }
    }

    #[test]
    fn flood_is_throttled_and_takes_nothing_from_the_limit_of_others() {
        let mut controller = AdmissionController::new();
        let counts = offer_requests(&mut controller, 0..2000, |time| if time % 4 == 0 { time + 1 } else { 0 });
        assert_eq!(counts, [500 + FLOOD_REQUEST_COUNT, TENANT_LIMIT - FLOOD_REQUEST_COUNT]);
        (0..counts[1]).for_each(|_| {
            controller.end_wait();
            controller.end_request(get_flow(0), Class::Flood);
        });
        assert_eq!(offer_requests(&mut controller, 2000..2050, |_| 0), [0, SHORT_QUEUE_LENGTH]);
        assert_eq!(offer_requests(&mut controller, 2900..2901, |_| 0), [1, 0]);
    }

    #[test]
    fn tenant_with_a_tenth_of_the_arrivals_is_throttled_only_when_it_fills_the_node() {
        let mut controller = AdmissionController::new();
        for time in 0..3000 {
            let tenant = if time % 10 == 0 { 0 } else { time };
            let is_filling = tenant == 0 && time / 10 >= u64::from(COSTLY_FLOOD_REQUEST_COUNT);
            assert_eq!(controller.begin_request(get_flow(tenant), get_time(time)).unwrap() == Class::Flood, is_filling);
            if tenant != 0 {
                controller.end_request(get_flow(tenant), Class::Normal);
            }
        }
    }

    #[test]
    fn busy_tenants_that_fill_the_limit_get_no_low_rate_tenant_refused() {
        let mut controller = AdmissionController::new();
        offer_requests(&mut controller, 0..2000, |time| time % 5);
        assert_eq!(offer_requests(&mut controller, 2000..2010, |time| time % 5), [0, 0]);
        assert_eq!(offer_requests(&mut controller, 2010..2410, |time| time), [400, 0]);
    }

    #[test]
    fn each_burst_is_admitted_up_to_the_hard_limit() {
        let mut controller = AdmissionController::new();
        for time in [0, 1000] {
            let admitted_count =
                (0..20_000).filter(|_| controller.begin_request(get_flow(0), get_time(time)).is_ok()).count();
            assert_eq!(admitted_count, MAX_LIMIT as usize);
            (0..admitted_count).for_each(|_| controller.end_request(get_flow(0), Class::Normal));
        }
    }

    #[test]
    fn fast_node_may_have_more_requests_in_progress() {
        let mut controller = AdmissionController::new();
        for number in 0..80_000 {
            controller.begin_request(get_flow(0), get_time(number / 40)).unwrap();
            if number % 20 != 0 || number > 20_000 {
                controller.end_request(get_flow(0), Class::Normal);
            }
        }
    }

    #[test]
    fn refusal_of_a_low_rate_tenant_by_a_replica_lowers_the_limit_for_a_time() {
        let mut controller = AdmissionController::new();
        offer_requests(&mut controller, 0..100, |time| if time < 20 { 0 } else { time });
        controller.record_replica_refusal(get_flow(0), get_time(100));
        assert_eq!(offer_requests(&mut controller, 100..101, |time| time), [1, 0]);
        controller.record_replica_refusal(get_flow(50), get_time(101));
        assert_eq!(offer_requests(&mut controller, 101..200, |time| time), [0, 0]);
        assert_eq!(offer_requests(&mut controller, 2100..2200, |time| time), [100, 0]);
    }

    #[test]
    fn timeout_of_a_busy_tenant_lowers_only_its_own_limit() {
        let mut controller = AdmissionController::new();
        offer_requests(&mut controller, 0..100, |time| if time < 20 { 0 } else { time });
        assert!(controller.record_timeout(get_flow(0), Bottleneck::Nodes, get_time(1000)));
        assert_eq!(offer_requests(&mut controller, 1000..1010, |_| 0), [0, 0]);
        assert_eq!(offer_requests(&mut controller, 1010..1020, |time| time), [10, 0]);
    }

    #[test]
    fn few_requests_in_progress_are_an_overload_only_of_a_congested_network() {
        let mut controller = AdmissionController::new();
        offer_requests(&mut controller, 0..8, |_| 0);
        assert!(!controller.record_timeout(get_flow(0), Bottleneck::Nodes, get_time(1000)));
        assert_eq!(offer_requests(&mut controller, 1000..1001, |_| 0), [1, 0]);
        assert!(controller.record_timeout(get_flow(0), Bottleneck::Network, get_time(1001)));
        assert_eq!(offer_requests(&mut controller, 1001..1002, |_| 0), [0, 0]);
    }

    #[test]
    fn timeout_among_many_completions_lowers_no_limit() {
        let mut controller = AdmissionController::new();
        offer_requests(&mut controller, 0..100, |time| time);
        (50..100).for_each(|tenant| controller.end_request(get_flow(tenant), Class::Normal));
        assert!(!controller.record_timeout(get_flow(0), Bottleneck::Network, get_time(100)));
        assert_eq!(offer_requests(&mut controller, 100..110, |time| time), [10, 0]);
    }

    #[test]
    fn slow_search_lowers_the_limit_only_soon_after_a_failure() {
        for (slow_time, expected_count) in [(5000, 0), (15_000, 1)] {
            let mut controller = AdmissionController::new();
            offer_requests(&mut controller, 0..100, |time| time);
            controller.record_replica_refusal(get_flow(0), get_time(100));
            controller.record_slow_search(get_flow(1), get_time(slow_time));
            assert_eq!(offer_requests(&mut controller, slow_time..slow_time + 1, |time| time), [expected_count, 0]);
        }
    }
}
