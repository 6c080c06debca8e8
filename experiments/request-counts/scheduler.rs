//! Shares a node's cores fairly between the searches of different tenants, and refuses what would wait too long.
//!
//! Without it, excess searches would wait in socket buffers and executor queues, where nothing can see or refuse them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_runtime::{HashMap, HashSet, Instant};
use tokio::sync::oneshot;

use crate::tuning::scheduler::*;

/// The search was refused, because it would wait too long.
#[derive(Debug, PartialEq, Eq)]
pub struct QueueFullError;

#[derive(Clone, Copy)]
enum SearchPermitKind {
    Shared,
    /// The reserve slot of this tenant.
    Reserve(u64),
}

struct Waiter {
    enqueued_at: Instant,
    grant: oneshot::Sender<SearchPermitKind>,
}

#[derive(Default)]
struct TenantQueue {
    /// Oldest first.
    waiters: VecDeque<Waiter>,
    /// How often the tenant is in the rotation: at least once, and at most once per waiter.
    rotation_entry_count: usize,
}

impl TenantQueue {
    fn join_rotation(&mut self, tenant: u64, rotation: &mut VecDeque<u64>) {
        if self.rotation_entry_count < self.waiters.len()
            && self.rotation_entry_count * ROTATION_SHARE_DIVISOR <= rotation.len()
        {
            self.rotation_entry_count += 1;
            rotation.push_back(tenant);
        }
    }
}

struct Queue {
    free_slots: usize,
    reserve_slot_count: usize,
    /// The tenants that have a reserve slot.
    reserve_holders: HashSet<u64>,
    /// The waiting searches of each tenant. No list is empty.
    waiters: HashMap<u64, TenantQueue>,
    /// The total length of the lists of `waiters`.
    waiter_count: usize,
    /// The keys of `waiters`, in round-robin order.
    rotation: VecDeque<u64>,
    /// When the queue last stopped being empty.
    busy_since: Instant,
}

/// A fair queue for a fixed number of slots.
pub struct Scheduler {
    queue: Mutex<Queue>,
    max_wait: Duration,
    /// A shorter queue refuses nothing. It is that of clients that wait for their answers, and so cannot grow.
    min_refusing_length: usize,
}

/// The right to run one search. Dropping it passes the slot on.
pub struct SearchPermit<'a> {
    scheduler: &'a Scheduler,
    kind: SearchPermitKind,
    /// For how long searches had been waiting without a break when this one arrived.
    backlog_time: Duration,
    /// Set while the slot is only requested.
    grant: Option<oneshot::Receiver<SearchPermitKind>>,
}

impl Scheduler {
    /// Creates a scheduler that refuses searches whose expected wait exceeds `max_wait`.
    pub fn new(slot_count: usize, max_wait: Duration, min_refusing_length: usize) -> Self {
        let queue = Queue {
            free_slots: slot_count,
            reserve_slot_count: 0,
            reserve_holders: HashSet::default(),
            waiters: HashMap::default(),
            waiter_count: 0,
            rotation: VecDeque::new(),
            busy_since: Instant::default(),
        };
        Self { queue: Mutex::new(queue), max_wait, min_refusing_length }
    }

    /// Adds `slot_count` slots of which each tenant may hold one, so that it need not wait for long searches of others.
    pub fn with_reserve(mut self, slot_count: usize) -> Self {
        self.queue.get_mut().reserve_slot_count = slot_count;
        self
    }

    /// Waits for a slot. Searches run in the order of their arrival, except that a tenant's excess over its share of
    /// the rotation waits behind the searches of other tenants.
    pub async fn acquire_slot(&self, tenant: u64, now: Instant) -> Result<SearchPermit<'_>, QueueFullError> {
        let mut slot = self.request_slot(tenant, now)?;
        if let Some(grant) = &mut slot.grant {
            slot.kind = grant.await.expect("a waiter leaves the queue only by a grant");
            slot.grant = None;
        }
        Ok(slot)
    }

    fn request_slot(&self, tenant: u64, now: Instant) -> Result<SearchPermit<'_>, QueueFullError> {
        let mut queue = self.queue.lock();
        if queue.free_slots > 0 {
            queue.free_slots -= 1;
            return Ok(SearchPermit {
                scheduler: self,
                kind: SearchPermitKind::Shared,
                backlog_time: Duration::ZERO,
                grant: None,
            });
        }
        if queue.reserve_holders.len() < queue.reserve_slot_count && queue.reserve_holders.insert(tenant) {
            return Ok(SearchPermit {
                scheduler: self,
                kind: SearchPermitKind::Reserve(tenant),
                backlog_time: Duration::ZERO,
                grant: None,
            });
        }
        let Queue { waiters, waiter_count, rotation, busy_since, .. } = &mut *queue;
        let Some(next_tenant) = rotation.front() else {
            *busy_since = now;
            return Ok(self.enqueue(&mut queue, tenant, now));
        };
        // A tenant with a queue waits about as long as the oldest search in it. Any other waits for one rotation, which
        // the next tenant has just waited for, unless its search stood behind others of its own.
        let get_wait = |tenant: &u64| Some(now - waiters.get(tenant)?.waiters.front()?.enqueued_at);
        let has_backlog = |tenant: &u64| waiters[tenant].waiters.len() > 1;
        let wait = get_wait(&tenant).or_else(|| get_wait(next_tenant).filter(|_| !has_backlog(next_tenant)));
        // During a flood every stall makes all tenants wait too long, but only the flood is worth refusing.
        let has_average_share =
            (waiters.get(&tenant).map_or(0, |queue| queue.waiters.len()) + 1) * waiters.len() >= *waiter_count;
        if has_average_share
            && *waiter_count >= self.min_refusing_length
            && wait.is_some_and(|wait| wait > self.max_wait)
            && now - *busy_since > self.max_wait * BURST_FACTOR
        {
            return Err(QueueFullError);
        }
        Ok(self.enqueue(&mut queue, tenant, now))
    }

    fn release_slot(&self, kind: SearchPermitKind) {
        let mut queue = self.queue.lock();
        match kind {
            SearchPermitKind::Shared => queue.pass_on_shared_slot(),
            SearchPermitKind::Reserve(tenant) => queue.pass_on_reserve_slot(tenant),
        }
    }

    fn enqueue(&self, queue: &mut Queue, tenant: u64, now: Instant) -> SearchPermit<'_> {
        let (grant, receiver) = oneshot::channel();
        let tenant_queue = queue.waiters.entry(tenant).or_default();
        tenant_queue.waiters.push_back(Waiter { enqueued_at: now, grant });
        tenant_queue.join_rotation(tenant, &mut queue.rotation);
        queue.waiter_count += 1;
        SearchPermit {
            scheduler: self,
            kind: SearchPermitKind::Shared,
            backlog_time: now - queue.busy_since,
            grant: Some(receiver),
        }
    }
}

impl Queue {
    fn pass_on_shared_slot(&mut self) {
        while let Some(waiter) = self.pop_waiter(0) {
            if waiter.grant.send(SearchPermitKind::Shared).is_ok() {
                return;
            }
        }
        self.free_slots += 1;
    }

    fn pass_on_reserve_slot(&mut self, holder: u64) {
        self.reserve_holders.remove(&holder);
        while let Some(index) = self.rotation.iter().position(|tenant| !self.reserve_holders.contains(tenant)) {
            let tenant = self.rotation[index];
            if self.pop_waiter(index).is_some_and(|waiter| waiter.grant.send(SearchPermitKind::Reserve(tenant)).is_ok())
            {
                self.reserve_holders.insert(tenant);
                return;
            }
        }
    }

    /// Removes the oldest waiter of the tenant at `index` of the rotation.
    fn pop_waiter(&mut self, index: usize) -> Option<Waiter> {
        let tenant = self.rotation.remove(index)?;
        let tenant_queue = self.waiters.get_mut(&tenant)?;
        let waiter = tenant_queue.waiters.pop_front();
        self.waiter_count -= 1;
        tenant_queue.rotation_entry_count -= 1;
        tenant_queue.join_rotation(tenant, &mut self.rotation);
        if tenant_queue.waiters.is_empty() {
            self.waiters.remove(&tenant);
        }
        waiter
    }
}

impl SearchPermit<'_> {
    /// `scheduler` is the one that has granted the slot.
    pub(crate) fn into_owned(self, scheduler: Arc<Scheduler>) -> OwnedSearchPermit {
        OwnedSearchPermit(scheduler, std::mem::ManuallyDrop::new(self).kind)
    }

    /// Returns whether the search arrived at a queue that no short burst explains.
    pub fn has_met_backlog(&self) -> bool {
        self.backlog_time >= MIN_BACKLOG_TIME
    }
}

impl Drop for SearchPermit<'_> {
    fn drop(&mut self) {
        // A search that is cancelled while it waits owns a slot only if that was already granted.
        if let Some(mut grant) = self.grant.take() {
            grant.close();
            let Ok(kind) = grant.try_recv() else { return };
            self.kind = kind;
        }
        self.scheduler.release_slot(self.kind);
    }
}

/// A [`SearchPermit`] that can move to another thread.
pub(crate) struct OwnedSearchPermit(Arc<Scheduler>, SearchPermitKind);

impl Drop for OwnedSearchPermit {
    fn drop(&mut self) {
        self.0.release_slot(self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_WAIT: Duration = Duration::from_millis(50);
    const START: Instant = Instant::from_nanos(0);

    fn is_granted(slot: &SearchPermit) -> bool {
        slot.grant.as_ref().is_none_or(|grant| !grant.is_empty())
    }

    #[test]
    fn tenant_overtakes_the_flood_of_another() {
        let scheduler = Scheduler::new(1, MAX_WAIT, 0);
        let mut flood: VecDeque<_> = (0..10).map(|_| scheduler.request_slot(1, START).unwrap()).collect();
        let other = scheduler.request_slot(2, START).unwrap();
        flood.pop_front();
        assert!(is_granted(&flood[0]) && !is_granted(&other));
        flood.pop_front();
        assert!(is_granted(&other) && !is_granted(&flood[0]));
    }

    #[test]
    fn large_tenant_within_its_share_is_served_in_the_order_of_arrival() {
        let scheduler = Scheduler::new(1, MAX_WAIT, 0);
        let get_tenant = |index| if index % 10 == 0 { 0 } else { index };
        let mut slots: VecDeque<_> =
            (0..200).map(|index| scheduler.request_slot(get_tenant(index), START).unwrap()).collect();
        while let Some(slot) = slots.pop_front() {
            assert!(is_granted(&slot) && !slots.iter().any(is_granted));
        }
    }

    #[test]
    fn only_a_lasting_backlog_is_refused_and_only_for_its_tenant() {
        let scheduler = Scheduler::new(1, MAX_WAIT, 0);
        let _flood: Vec<_> = (0..10).map(|_| scheduler.request_slot(1, START).unwrap()).collect();
        assert!(scheduler.request_slot(1, START + MAX_WAIT * 2).is_ok());
        assert_eq!(scheduler.request_slot(1, START + MAX_WAIT * (BURST_FACTOR + 1)).err(), Some(QueueFullError));
        assert!(scheduler.request_slot(2, START + MAX_WAIT * (BURST_FACTOR + 1)).is_ok());
    }

    #[test]
    fn stall_during_a_flood_refuses_no_other_tenant() {
        let scheduler = Scheduler::new(1, MAX_WAIT, 0);
        let _slots = [1, 2, 1, 1, 1, 1, 1, 1, 1].map(|tenant| scheduler.request_slot(tenant, START).unwrap());
        assert!(scheduler.request_slot(3, START + MAX_WAIT * (BURST_FACTOR + 1)).is_ok());
        assert!(scheduler.request_slot(2, START + MAX_WAIT * (BURST_FACTOR + 1)).is_ok());
        assert_eq!(scheduler.request_slot(1, START + MAX_WAIT * (BURST_FACTOR + 1)).err(), Some(QueueFullError));
    }

    #[test]
    fn backlog_of_many_tenants_refuses_a_new_one() {
        let scheduler = Scheduler::new(1, MAX_WAIT, 0);
        let _slots: Vec<_> = (0..10).map(|tenant| scheduler.request_slot(tenant, START).unwrap()).collect();
        assert_eq!(scheduler.request_slot(99, START + MAX_WAIT * (BURST_FACTOR + 1)).err(), Some(QueueFullError));
    }

    #[test]
    fn short_queue_refuses_nothing() {
        let (scheduler, late) = (Scheduler::new(1, MAX_WAIT, 10), START + MAX_WAIT * (BURST_FACTOR + 1));
        let _slots: Vec<_> = (0..10).map(|_| scheduler.request_slot(1, START).unwrap()).collect();
        let _tenth_waiter = scheduler.request_slot(1, late).unwrap();
        assert_eq!(scheduler.request_slot(1, late).err(), Some(QueueFullError));
    }

    #[test]
    fn each_tenant_gets_one_reserve_slot_beside_the_long_searches_of_others() {
        let scheduler = Scheduler::new(1, MAX_WAIT, 0).with_reserve(2);
        let mut slots = Vec::from([1, 1, 1, 2, 3].map(|tenant| scheduler.request_slot(tenant, START).unwrap()));
        assert!(slots.iter().map(is_granted).eq([true, true, false, true, false]));
        slots.remove(3);
        assert!(slots.iter().map(is_granted).eq([true, true, false, true]));
        slots.clear();
        let queue = scheduler.queue.lock();
        assert_eq!((queue.free_slots, queue.reserve_holders.len()), (1, 0));
    }

    #[test]
    fn cancelled_waiter_loses_no_slot() {
        let scheduler = Scheduler::new(1, MAX_WAIT, 0);
        let [running, cancelled, granted] = [1, 2, 3].map(|tenant| scheduler.request_slot(tenant, START).unwrap());
        drop(cancelled);
        drop(running);
        assert!(is_granted(&granted));
        drop(granted);
        assert_eq!(scheduler.queue.lock().free_slots, 1);
    }
}
