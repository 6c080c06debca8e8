//! Decides which work starts, waits or is refused.

use std::cmp::Reverse;
use std::time::Duration;

use raftsearch_runtime::{HashMap, HashSet, Instant, Pool, Runtime};
use tokio::sync::oneshot;

use super::flows::{Flow, Flows};
use super::recent_count::RecentCount;
use super::shares::Shares;
use super::window::Window;
use super::{Grant, Lane, Slot};
use crate::Bottleneck;
use crate::tuning::queue::*;

/// The workers, or the threads of one kind.
#[derive(Default)]
struct Slots {
    free_count: usize,
    /// Each tenant may hold one of these further slots, so that it need not wait for the long steps of others.
    reserve_count: usize,
    reserve_holders: HashSet<u64>,
}

impl Slots {
    fn find_slot(&self, tenant: Option<u64>) -> Option<Slot> {
        let has_reserve = |tenant| self.reserve_holders.len() < self.reserve_count && !self.is_reserve_holder(tenant);
        if self.free_count > 0 { Some(Slot::Shared) } else { tenant.is_some_and(has_reserve).then_some(Slot::Reserve) }
    }

    fn is_reserve_holder(&self, tenant: u64) -> bool {
        self.reserve_holders.contains(&tenant)
    }
}

pub(super) enum Decision {
    Start(Grant),
    /// The work waits in the flows of `owner`, which have had no free slot for `backlog_time`.
    Wait {
        receiver: oneshot::Receiver<Grant>,
        owner: Option<u64>,
        backlog_time: Duration,
        is_overflowing: bool,
    },
    Refuse,
}

pub(super) struct QueueState {
    pub shares: Shares,
    /// The slots of each [`Lane::get_slot_index`].
    slots: [Slots; 5],
    /// The waiters of the tenants that are within their share.
    shared_flows: Flows,
    /// The waiters of each other tenant.
    tenant_flows: HashMap<u64, Flows>,
    /// Whether any flow may have a waiter.
    has_waiters: bool,
    grants_since_tenant_flow: usize,
    /// All requests that this node coordinates.
    window: Window,
    /// The tenant, and the index of its window, that has last had over half of those requests.
    dominant_window: Option<(u64, usize)>,
    completions: RecentCount,
    timeouts: RecentCount,
    /// Until when an overload explains a timeout.
    overload_end: Instant,
    /// Whether a task calls [`QueueState::poll_tenant_flows`].
    pub has_poller: bool,
}

impl QueueState {
    pub fn new(runtime: Runtime) -> Self {
        let core_count = runtime.tasks.get_parallelism();
        let slot_counts = [
            (core_count * WORKER_SLOTS_PER_CORE, 0),
            (core_count, Pool::RESERVE_SEARCH_THREAD_COUNT),
            (Pool::DOCUMENT_READ_THREAD_COUNT, 0),
            (core_count * (Pool::DISK_SEARCH_THREADS_PER_CORE - 1), core_count),
            (core_count * Pool::DISK_FETCH_THREADS_PER_CORE, 0),
        ];
        Self {
            shares: Shares::new(runtime),
            slots: slot_counts.map(|(free_count, reserve_count)| Slots {
                free_count,
                reserve_count,
                ..Slots::default()
            }),
            shared_flows: Flows::default(),
            tenant_flows: HashMap::default(),
            has_waiters: false,
            grants_since_tenant_flow: 0,
            window: Window::default(),
            dominant_window: None,
            completions: RecentCount::new(TARGET_DELAY),
            timeouts: RecentCount::new(TARGET_DELAY),
            overload_end: Instant::default(),
            has_poller: false,
        }
    }

    pub fn advance_time(&mut self, now: Instant) {
        self.shares.advance_time(now, !self.has_waiters);
    }

    /// Returns whether neither the headroom for other tenants nor its window holds back `tenant` in `lane`.
    fn may_run(&self, tenant: u64, lane: Lane) -> bool {
        let (shares, now) = (&self.shares, self.shares.now);
        let is_paced = match lane {
            Lane::Bulk => self.has_frequent_reads(),
            _ => shares.protected_grants.get_count(now) >= MIN_PROTECTED_COUNT && shares.get_excess(tenant) > 0.0,
        };
        (!is_paced || (shares.has_budget(tenant) && shares.has_room(tenant, lane)))
            && !self.is_window_full(tenant, lane)
    }

    pub fn has_frequent_reads(&self) -> bool {
        self.shares.reads.get_count(self.shares.now) >= MIN_PROTECTED_COUNT
    }

    fn is_window_full(&self, tenant: u64, lane: Lane) -> bool {
        let find_window = |index: usize| Some(&self.shares.find_account(tenant)?.windows[index]);
        lane.get_window_index().and_then(find_window).is_some_and(|window| window.is_full(self.shares.now))
    }

    /// Returns `tenant` if its work in `lane` has a flow of its own.
    fn find_owner(&self, tenant: Option<u64>, lane: Lane) -> Option<u64> {
        tenant.filter(|&tenant| {
            lane == Lane::Bulk
                || self.shares.get_excess(tenant) > 0.0
                || self.is_window_full(tenant, lane)
                || self.slots[lane.get_slot_index()].is_reserve_holder(tenant)
                || self.tenant_flows.get(&tenant).is_some_and(|flows| !flows.get_flow(lane).is_empty())
        })
    }

    fn find_flow(&mut self, owner: Option<u64>, lane: Lane) -> Option<&mut Flow> {
        let flows = owner.map_or(Some(&mut self.shared_flows), |tenant| self.tenant_flows.get_mut(&tenant));
        flows.map(|flows| flows.get_flow_mut(lane))
    }

    /// Returns whether new work of `tenant` in `lane` is refused.
    pub fn check_overload(&mut self, tenant: Option<u64>, lane: Lane) -> bool {
        self.check_flow(self.find_owner(tenant, lane), lane)
    }

    fn check_flow(&mut self, owner: Option<u64>, lane: Lane) -> bool {
        let now = self.shares.now;
        let must_overflow = self.shared_flows.get_flow(lane).is_overflowing(now);
        let is_refused = (lane.is_request() && self.window.is_full(now))
            || (lane != Lane::Bulk
                && self.find_flow(owner, lane).is_some_and(|flow| flow.check_overflow(must_overflow, now)));
        if is_refused {
            self.overload_end = now + BURST_TIME;
        }
        is_refused
    }

    pub fn request_grant(&mut self, tenant: Option<u64>, lane: Lane) -> Decision {
        let (owner, now) = (self.find_owner(tenant, lane), self.shares.now);
        if self.check_flow(owner, lane) {
            return Decision::Refuse;
        }
        if lane == Lane::Read {
            self.shares.reads.record_event(now);
        }
        if owner.is_some() {
            self.shares.pacing_end = now + BURST_TIME;
        }
        let own_flows = owner.and_then(|tenant| self.tenant_flows.get(&tenant));
        let slot = self.slots[lane.get_slot_index()].find_slot(tenant);
        let is_idle = |flows: &Flows| flows.get_flow(lane).is_idle(now) && !flows.has_late_calls(now);
        let may_start = match lane {
            Lane::Proposal if owner.is_none() => true,
            // These need a slot only to take turns with a backlog.
            Lane::Read | Lane::Write | Lane::Proposal | Lane::Bulk => {
                is_idle(&self.shared_flows) && own_flows.is_none_or(is_idle)
            }
            _ => slot.is_some() && own_flows.is_none_or(|flows| flows.get_flow(lane).is_empty()),
        };
        if may_start && owner.is_none_or(|tenant| self.may_run(tenant, lane)) {
            return Decision::Start(self.begin_grant(tenant, owner, lane, slot.filter(|_| lane.is_step())));
        }
        let flows = owner.map_or(&mut self.shared_flows, |tenant| self.tenant_flows.entry(tenant).or_default());
        let flow = flows.get_flow_mut(lane);
        let receiver = flow.push_waiter(tenant, now);
        let backlog_time = if slot.is_none() { flow.get_busy_time(now) } else { Duration::ZERO };
        let is_overflowing = flow.is_overflowing(now);
        self.has_waiters = true;
        if slot.is_some() {
            self.serve_waiters();
        }
        Decision::Wait { receiver, owner, backlog_time, is_overflowing }
    }

    fn begin_grant(&mut self, tenant: Option<u64>, owner: Option<u64>, lane: Lane, slot: Option<Slot>) -> Grant {
        let (now, slots) = (self.shares.now, &mut self.slots[lane.get_slot_index()]);
        match slot {
            Some(Slot::Shared) => slots.free_count -= 1,
            Some(Slot::Reserve) => slots.reserve_holders.extend(tenant),
            None => {}
        }
        if let Some(flow) = self.find_flow(owner, lane) {
            flow.grants.record_event(now);
        }
        if let Some((tenant, index)) = tenant.zip(lane.get_window_index()) {
            let own_window = &mut self.shares.get_account(tenant).windows[index];
            own_window.request_count += 1;
            self.window.request_count += 1;
            if own_window.request_count * 2 > self.window.request_count {
                self.dominant_window = Some((tenant, index));
            }
        }
        if let Some(tenant) = tenant {
            self.shares.begin_work(tenant, lane);
        }
        Grant { slot, is_work: true, is_in_window: lane.is_request(), was_fast: false }
    }

    /// Returns what `grant` holds. The caller then serves the waiters.
    pub fn end_grant(&mut self, tenant: Option<u64>, lane: Lane, grant: Grant) {
        let slots = &mut self.slots[lane.get_slot_index()];
        slots.free_count += usize::from(grant.slot == Some(Slot::Shared));
        let Some(tenant) = tenant else { return };
        if grant.slot == Some(Slot::Reserve) {
            slots.reserve_holders.remove(&tenant);
        }
        if grant.is_work {
            self.shares.end_work(tenant, lane);
        }
        if let Some(index) = lane.get_window_index().filter(|_| grant.is_in_window) {
            self.shares.get_account(tenant).windows[index].end_request(grant.was_fast);
            self.window.end_request(grant.was_fast);
            self.completions.record_event(self.shares.now);
        }
    }

    /// Gives the free slots to the tenants within their share, and then to the tenant that is least over it.
    pub fn serve_waiters(&mut self) {
        while self.has_waiters {
            let is_tenant_flow_due = self.grants_since_tenant_flow >= MAX_SHARED_GRANTS;
            let next = match is_tenant_flow_due {
                true => self.select_tenant_flow().or_else(|| self.select_shared_flow()),
                false => self.select_shared_flow().or_else(|| self.select_tenant_flow()),
            };
            let Some((owner, lane)) = next else {
                self.has_waiters =
                    self.shared_flows.has_waiters() || self.tenant_flows.values().any(Flows::has_waiters);
                return;
            };
            self.grants_since_tenant_flow =
                if is_tenant_flow_due || owner.is_some() { 0 } else { self.grants_since_tenant_flow + 1 };
            let flows = owner.and_then(|tenant| self.tenant_flows.get_mut(&tenant)).unwrap_or(&mut self.shared_flows);
            let Some(waiter) = flows.pop_waiter(lane).filter(|waiter| !waiter.sender.is_closed()) else { continue };
            let slot = self.slots[lane.get_slot_index()].find_slot(waiter.tenant);
            if let Err(grant) = waiter.sender.send(self.begin_grant(waiter.tenant, owner, lane, slot)) {
                self.end_grant(waiter.tenant, lane, grant);
            }
        }
    }

    fn has_slot(&self, tenant: Option<u64>, lane: Lane) -> bool {
        self.slots[lane.get_slot_index()].find_slot(tenant).is_some()
    }

    fn select_shared_flow(&self) -> Option<(Option<u64>, Lane)> {
        let selection = self.shared_flows.select_lane(self.shares.now, |lane, it| self.has_slot(it.tenant, lane));
        selection.map(|(lane, _)| (None, lane))
    }

    fn select_tenant_flow(&self) -> Option<(Option<u64>, Lane)> {
        let selections = self.tenant_flows.iter().filter_map(|(&tenant, flows)| {
            let may_start = |lane, _: &_| self.has_slot(Some(tenant), lane) && self.may_run(tenant, lane);
            let (lane, delay) = flows.select_lane(self.shares.now, may_start)?;
            // The bits of non-negative floats have the order of their values.
            Some(((self.shares.get_excess(tenant).to_bits(), Reverse(delay)), (Some(tenant), lane)))
        });
        selections.min_by_key(|&(rank, _)| rank).map(|(_, selection)| selection)
    }

    /// Serves the waiters that time has given a budget or a window. Returns whether it has to be called again.
    pub fn poll_tenant_flows(&mut self) -> bool {
        let now = self.shares.now;
        self.tenant_flows.retain(|_, flows| flows.retain_open_waiters(now));
        self.serve_waiters();
        self.has_poller = !self.tenant_flows.is_empty();
        self.has_poller
    }

    /// Records that a waiter in the flow of `owner` has timed out.
    pub fn record_wait_timeout(&mut self, owner: Option<u64>, lane: Lane) {
        let now = self.shares.now;
        if let Some(flow) = self.find_flow(owner, lane).filter(|_| lane != Lane::Bulk) {
            flow.record_overflow(now);
            flow.remove_closed_waiters();
        }
    }

    /// Holds back the reads of `tenant`, because a search that one replica refuses has wasted the work of all others.
    pub fn record_replica_refusal(&mut self, tenant: u64) {
        let now = self.shares.now;
        self.shares.get_account(tenant).windows[0].reduce_limit(MIN_WINDOW, now);
    }

    /// Lowers the node's window unless the timeout is an exception, or only that of `tenant` if it has over an eighth of
    /// the requests and may be the cause. A tenant with over half of them is taken for the cause of every timeout. Returns
    /// whether the node is overloaded.
    pub fn record_request_timeout(&mut self, tenant: u64, lane: Lane, bottleneck: Bottleneck) -> bool {
        let now = self.shares.now;
        self.timeouts.record_event(now);
        let is_frequent = self.timeouts.get_count(now) * MAX_REQUESTS_PER_TIMEOUT >= self.completions.get_count(now);
        let is_dominant = |&(tenant, index): &(u64, usize)| {
            let account = self.shares.find_account(tenant);
            account.is_some_and(|account| account.windows[index].request_count * 2 > self.window.request_count)
        };
        let (tenant, index) =
            self.dominant_window.filter(is_dominant).unwrap_or((tenant, usize::from(lane == Lane::Write)));
        let own_window = &mut self.shares.get_account(tenant).windows[index];
        let (window, min_limit) = match bottleneck {
            Bottleneck::Network => (&mut self.window, MIN_WINDOW),
            Bottleneck::Nodes if own_window.request_count * 8 > self.window.request_count => {
                (own_window, MIN_OVERLOAD_REQUESTS)
            }
            Bottleneck::Nodes => (&mut self.window, MIN_OVERLOAD_REQUESTS),
        };
        if is_frequent && window.reduce_limit(min_limit, now) {
            self.overload_end = now + BURST_TIME;
        }
        now < self.overload_end
    }
}
