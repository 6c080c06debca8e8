//! Charges CPU time to tenants, and decides which of them are over their share and when those may run.
//!
//! A cost is a number of seconds of all cores together, so no constant depends on the size of the node.

use std::time::Duration;

use raftsearch_runtime::{CpuUsage, HashMap, Instant, Runtime};

use super::Lane;
use super::recent_count::RecentCount;
use super::window::Window;
use crate::tuning::queue::*;

/// A token bucket of costs. It is the value of its clock at which it is full again, and each has another clock.
#[derive(Clone, Copy, Default)]
struct Bucket(f64);

impl Bucket {
    fn charge(&mut self, cost: f64, clock: f64) {
        self.0 = (self.0.max(clock) + cost).min(clock + MAX_DEBT);
    }

    fn is_empty(self, clock: f64) -> bool {
        self.0 > clock + BURST_COST
    }
}

/// A tenant's work in one lane.
#[derive(Clone, Copy, Default)]
struct Work {
    started_count: u32,
    mean_cost: f64,
}

/// What a node knows of one tenant.
#[derive(Default)]
pub(super) struct Account {
    /// Its clock is [`Shares::virtual_time`]. The tenant is over its share while this is empty.
    share: Bucket,
    /// It fills at [`MIN_SHARE`].
    guarantee: Bucket,
    work: [Work; Lane::ALL.len()],
    /// The cost since the last work has ended. It includes the steps that wait in no lane, such as fetches.
    latest_cost: f64,
    /// The reads and the writes that this node coordinates. Writes that wait for an election must not hold up searches.
    pub windows: [Window; 2],
}

pub(super) struct Shares {
    runtime: Runtime,
    accounts: HashMap<u64, Account>,
    /// At this number of `accounts`, the idle ones are removed.
    eviction_count: usize,
    /// The cost to which each tenant has been entitled so far. It follows the tenants that are over their share, and
    /// grows by at least [`IDLE_SHARE`] while nothing waits.
    virtual_time: f64,
    /// It fills at [`MAX_UTILIZATION`], and pays for all that the process does except builds.
    spare: Bucket,
    /// The latest sample, its time, and the cost that `spare` has been charged since.
    usage: (CpuUsage, Instant, f64),
    /// Until when `spare` may be needed. A sample takes tens of microseconds, so it is rare otherwise.
    pub pacing_end: Instant,
    /// The grants to tenants within their share, and the clients' reads.
    pub protected_grants: RecentCount,
    pub reads: RecentCount,
    /// The latest time that a caller has given.
    pub now: Instant,
}

impl Shares {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            usage: (runtime.tasks.get_cpu_usage(), runtime.now(), 0.0),
            runtime,
            accounts: HashMap::default(),
            eviction_count: MIN_EVICTION_COUNT,
            virtual_time: 0.0,
            spare: Bucket::default(),
            pacing_end: Instant::default(),
            protected_grants: RecentCount::new(BURST_TIME),
            reads: RecentCount::new(BURST_TIME),
            now: Instant::default(),
        }
    }

    /// `is_idle` means that nothing has waited since the last call.
    pub fn advance_time(&mut self, now: Instant, is_idle: bool) {
        if is_idle {
            self.virtual_time += (now - self.now).as_secs_f64() * IDLE_SHARE;
        }
        self.now = self.now.max(now);
        // Charges miss the work of Raft, the transport and the kernel, and estimates are wrong.
        let (last_usage, sampled_at, charged_cost) = self.usage;
        if now - sampled_at >= if now < self.pacing_end { USAGE_INTERVAL } else { BURST_TIME } {
            self.usage = (self.runtime.tasks.get_cpu_usage(), now, 0.0);
            let cost = self.convert_time(self.usage.0.foreground_time.saturating_sub(last_usage.foreground_time));
            // The bucket overflows only by what the interval has left unused.
            self.spare.0 += cost - charged_cost;
            self.spare.charge(0.0, self.get_seconds() * MAX_UTILIZATION);
        }
    }

    fn get_seconds(&self) -> f64 {
        self.now.as_nanos() as f64 / 1e9
    }

    fn convert_time(&self, cpu_time: Duration) -> f64 {
        cpu_time.as_secs_f64() / self.usage.0.capacity
    }

    /// Returns the account of `tenant`, which is created if necessary.
    pub fn get_account(&mut self, tenant: u64) -> &mut Account {
        if self.accounts.len() >= self.eviction_count {
            let (virtual_time, now) = (self.virtual_time, self.now);
            self.accounts.retain(|_, account| {
                account.share.is_empty(virtual_time)
                    || account.work.iter().any(|work| work.started_count > 0)
                    || account.windows.iter().any(|window| window.is_in_use(now))
            });
            self.eviction_count = MIN_EVICTION_COUNT.max(2 * self.accounts.len());
        }
        self.accounts.entry(tenant).or_default()
    }

    pub fn find_account(&self, tenant: u64) -> Option<&Account> {
        self.accounts.get(&tenant)
    }

    /// Returns the cost by which `tenant` is over its share, or 0.
    pub fn get_excess(&self, tenant: u64) -> f64 {
        self.find_account(tenant).map_or(0.0, |account| (account.share.0 - self.virtual_time - BURST_COST).max(0.0))
    }

    /// Returns whether `tenant` can run without taking the node beyond [`MAX_UTILIZATION`], or has had too little.
    pub fn has_budget(&self, tenant: u64) -> bool {
        let seconds = self.get_seconds();
        !self.spare.is_empty(seconds * MAX_UTILIZATION)
            || self.find_account(tenant).is_none_or(|account| !account.guarantee.is_empty(seconds * MIN_SHARE))
    }

    /// Returns whether the work of `tenant` in progress in `lane` is expected to cost less than [`MAX_STARTED_COST`].
    /// Otherwise any number of costly requests could start before the first has been charged.
    pub fn has_room(&self, tenant: u64, lane: Lane) -> bool {
        let work = self.find_account(tenant).map(|account| account.work[lane as usize]).unwrap_or_default();
        f64::from(work.started_count) * work.mean_cost < MAX_STARTED_COST
    }

    pub fn begin_work(&mut self, tenant: u64, lane: Lane) {
        let account = self.get_account(tenant);
        account.work[lane as usize].started_count += 1;
        let share = account.share;
        if !share.is_empty(self.virtual_time) && lane != Lane::Bulk {
            self.protected_grants.record_event(self.now);
        }
        // The tenant stays over its share, and the others are entitled to as much as it has had.
        self.virtual_time = self.virtual_time.max(share.0 - 2.0 * BURST_COST);
    }

    pub fn end_work(&mut self, tenant: u64, lane: Lane) {
        let account = self.get_account(tenant);
        let (work, cost) = (&mut account.work[lane as usize], std::mem::take(&mut account.latest_cost));
        work.started_count -= 1;
        // The mean rises quickly, so that the first costly request holds back the next.
        work.mean_cost = cost.midpoint(work.mean_cost).max(work.mean_cost * COST_DECAY);
    }

    pub fn charge_time(&mut self, tenant: u64, cpu_time: Duration) {
        let (cost, seconds, virtual_time) = (self.convert_time(cpu_time), self.get_seconds(), self.virtual_time);
        self.spare.0 += cost;
        self.usage.2 += cost;
        let account = self.get_account(tenant);
        account.latest_cost += cost;
        account.share.charge(cost, virtual_time);
        account.guarantee.charge(cost, seconds * MIN_SHARE);
    }

    #[cfg(test)]
    pub fn count_accounts(&self) -> usize {
        self.accounts.len()
    }
}
