//! The one queue of a node, in which clients' requests and the steps of searches and writes wait for CPU time.
//!
//! Each tenant is charged for its CPU time. Tenants within their share are served first, in the order of arrival. The
//! others take turns by their CPU time, and leave headroom for the former. Each of them has a queue of its own, which
//! overflows and sheds only its work. See `journal/design/fair-queuing.md`.

mod flows;
mod recent_count;
mod shares;
mod state;
#[cfg(test)]
mod tests;
mod window;

use std::ops::Deref;
use std::sync::{Arc, Weak};
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::{Mutex, MutexGuard};
use raftsearch_runtime::{Instant, Runtime};
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::state::{Decision, QueueState};
use crate::Bottleneck;
use crate::tuning::queue::*;

/// Returns the key of the account of `tenant`. `collection` is the first group of its collection.
pub(crate) fn hash_tenant(collection: u64, tenant: &str) -> u64 {
    xxh3_64_with_seed(tenant.as_bytes(), collection)
}

/// A kind of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// A client's read or single write, on the node that coordinates it.
    Read,
    Write,
    /// A part of a bulk write, on that node. It is never refused.
    Bulk,
    /// A single write on its shard's leader.
    Proposal,
    /// A step of a search on a worker.
    Call,
    /// The steps of each [`crate::StepKind`], on a thread of their own.
    Costly,
    DocumentRead,
    DiskSearch,
    DiskFetch,
}

impl Lane {
    const ALL: [Self; 9] = {
        use Lane::*;
        [Read, Write, Bulk, Proposal, Call, Costly, DocumentRead, DiskSearch, DiskFetch]
    };

    /// The lanes through [`Lane::Call`] share the workers.
    fn get_slot_index(self) -> usize {
        (self as usize).saturating_sub(Self::Call as usize)
    }

    fn get_window_index(self) -> Option<usize> {
        self.is_request().then_some(self as usize)
    }

    fn is_request(self) -> bool {
        matches!(self, Self::Read | Self::Write)
    }

    /// Returns whether the work holds a slot while it runs.
    fn is_step(self) -> bool {
        self as usize >= Self::Call as usize
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Slot {
    Shared,
    Reserve,
}

/// What started work holds.
#[derive(Default)]
struct Grant {
    slot: Option<Slot>,
    /// Whether it counts as work in progress of its tenant.
    is_work: bool,
    /// Whether it counts as a request in progress.
    is_in_window: bool,
    was_fast: bool,
}

/// One node's queue.
pub(crate) struct FairQueue {
    pub runtime: Runtime,
    this: Weak<Self>,
    state: Mutex<QueueState>,
    throttled_count: Counter,
}

/// The right to run. Dropping it passes that on.
pub(crate) struct Ticket<Q: Deref<Target = FairQueue>> {
    queue: Q,
    tenant: Option<u64>,
    lane: Lane,
    grant: Option<Grant>,
    /// Set while the grant is only requested.
    receiver: Option<oneshot::Receiver<Grant>>,
    /// What the tenant is charged at the end.
    cpu_time: Duration,
    /// For how long its flow had lacked slots when the work arrived.
    pub backlog_time: Duration,
    /// Whether the grant was not immediate.
    pub has_waited: bool,
}

impl FairQueue {
    pub fn new(runtime: Runtime) -> Arc<Self> {
        let state = Mutex::new(QueueState::new(runtime.clone()));
        let throttled_count = counter!("raftsearch_admission_throttled_requests_total");
        Arc::new_cyclic(|this| Self { runtime, this: this.clone(), state, throttled_count })
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        let now = self.runtime.now();
        let mut state = self.state.lock();
        state.advance_time(now);
        state
    }

    /// Waits for the turn of `tenant` in `lane`. Returns `None` if the work is refused, or still waits at `latest_start`.
    /// Work without a tenant counts as within its share.
    pub async fn acquire_ticket(
        &self,
        tenant: Option<u64>,
        lane: Lane,
        latest_start: Instant,
    ) -> Option<Ticket<&Self>> {
        let decision = self.lock_state().request_grant(tenant, lane);
        match decision {
            Decision::Start(grant) => Some(Ticket::new(self, tenant, lane, Some(grant))),
            Decision::Wait { receiver, owner, backlog_time, is_overflowing } => {
                let latest_start =
                    if is_overflowing { latest_start.min(self.runtime.now() + BURST_TIME) } else { latest_start };
                let mut ticket = Ticket::new(self, tenant, lane, None);
                (ticket.receiver, ticket.backlog_time) = (Some(receiver), backlog_time);
                Box::pin(self.wait_for_grant(ticket, owner, latest_start)).await
            }
            Decision::Refuse => None,
        }
    }

    async fn wait_for_grant<'a>(
        &self,
        mut ticket: Ticket<&'a Self>,
        owner: Option<u64>,
        latest_start: Instant,
    ) -> Option<Ticket<&'a Self>> {
        if owner.is_some() {
            self.throttled_count.increment(1);
            self.start_poller();
        }
        let lane = ticket.lane;
        let Ok(result) = self.runtime.timeout_at(latest_start, ticket.receiver.as_mut()?).await else {
            drop(ticket);
            self.lock_state().record_wait_timeout(owner, lane);
            return None;
        };
        (ticket.receiver, ticket.grant) = (None, result.ok());
        let grant = ticket.grant.as_mut()?;
        if !lane.is_step() {
            // Its work is not one step that a slot could cover, so it starts when the workers have nothing else to do.
            let _slot =
                Ticket::new(self, ticket.tenant, lane, Some(Grant { slot: grant.slot.take(), ..Grant::default() }));
            self.runtime.tasks.yield_to_io().await;
        }
        Some(ticket)
    }

    fn start_poller(&self) {
        if std::mem::replace(&mut self.state.lock().has_poller, true) {
            return;
        }
        let (queue, runtime) = (self.this.clone(), self.runtime.clone());
        self.runtime.spawn(async move {
            while queue.upgrade().is_some_and(|queue| queue.lock_state().poll_tenant_flows()) {
                runtime.sleep(POLL_INTERVAL).await;
            }
        });
    }

    /// Returns whether [`FairQueue::acquire_ticket`] would refuse at once.
    pub fn check_overload(&self, tenant: u64, lane: Lane) -> bool {
        self.lock_state().check_overload(Some(tenant), lane)
    }

    pub fn charge_time(&self, tenant: u64, cpu_time: Duration) {
        self.lock_state().shares.charge_time(tenant, cpu_time);
    }

    /// Returns whether `tenant` is over its share while others are active. If it is within, it counts as active.
    pub fn check_excess(&self, tenant: u64) -> bool {
        let shares = &mut self.lock_state().shares;
        if shares.get_excess(tenant) > 0.0 {
            return shares.protected_grants.get_count(shares.now) > 0;
        }
        shares.protected_grants.record_event(shares.now);
        false
    }

    /// Returns whether this node coordinates enough reads for bulk writes to yield to them.
    pub fn has_frequent_reads(&self) -> bool {
        self.lock_state().has_frequent_reads()
    }

    pub fn record_replica_refusal(&self, tenant: u64) {
        self.lock_state().record_replica_refusal(tenant);
    }

    /// Returns whether an overload explains that a request has timed out.
    pub fn record_request_timeout(&self, tenant: u64, lane: Lane, bottleneck: Bottleneck) -> bool {
        self.lock_state().record_request_timeout(tenant, lane, bottleneck)
    }
}

impl<Q: Deref<Target = FairQueue>> Ticket<Q> {
    fn new(queue: Q, tenant: Option<u64>, lane: Lane, grant: Option<Grant>) -> Self {
        let (cpu_time, backlog_time) = (Duration::ZERO, Duration::ZERO);
        let has_waited = grant.is_none();
        Self { queue, tenant, lane, grant, receiver: None, cpu_time, backlog_time, has_waited }
    }

    /// Moves the slot and the work into a ticket that can outlive the borrow of the queue.
    pub fn detach_work(&mut self) -> Ticket<Arc<FairQueue>> {
        let take_work = |it: &mut Grant| Grant {
            slot: it.slot.take(),
            is_work: std::mem::take(&mut it.is_work),
            ..Grant::default()
        };
        let queue = self.queue.this.upgrade().expect("the queue is borrowed");
        let grant = self.grant.as_mut().map(take_work);
        self.grant.take_if(|grant| !grant.is_in_window);
        Ticket::new(queue, self.tenant, self.lane, grant)
    }

    /// Sets what the tenant is charged at the end.
    pub fn set_cpu_time(&mut self, cpu_time: Duration) {
        self.cpu_time = cpu_time;
    }

    /// Lets the end of the request raise its windows.
    pub fn mark_fast(&mut self) {
        self.grant.iter_mut().for_each(|grant| grant.was_fast = true);
    }
}

impl<Q: Deref<Target = FairQueue>> Drop for Ticket<Q> {
    fn drop(&mut self) {
        // Work that is cancelled while it waits has a grant only if that was already sent.
        let sent_grant = self.receiver.as_mut().and_then(|receiver| (receiver.close(), receiver.try_recv().ok()).1);
        let Some(grant) = self.grant.take().or(sent_grant) else { return };
        let mut state = self.queue.lock_state();
        if let Some(tenant) = self.tenant.filter(|_| !self.cpu_time.is_zero()) {
            state.shares.charge_time(tenant, self.cpu_time);
        }
        state.end_grant(self.tenant, self.lane, grant);
        state.serve_waiters();
    }
}
