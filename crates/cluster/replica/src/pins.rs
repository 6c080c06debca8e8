//! Keeps the views of searches between their steps.
//!
//! A pin ends with its last lease or at its search's deadline. It may also be evicted at any time, and its search then
//! repeats on new views.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_index::View;
use raftsearch_model::ShardId;
use raftsearch_protocol::{Pin, PinnedViews};
use raftsearch_runtime::{Instant, Runtime};
use tokio::sync::oneshot;

/// Beyond this count the pins that expire first are evicted.
const MAX_PINS: usize = 1 << 16;
/// Younger pins are those of ordinary searches, which end by themselves.
const MIN_EVICTED_AGE: Duration = Duration::from_millis(100);

/// A pin's expiry in nanoseconds, and its id.
type PinKey = (u64, u64);

pub(super) struct PinEntry {
    /// The collection's first group.
    pub collection: u64,
    pub views: PinnedViews,
    pub created_at: Instant,
    /// Dropping it interrupts the search that is running on the views.
    pub _eviction_signal: Option<oneshot::Sender<()>>,
}

pub(crate) struct PinTable {
    pins: Mutex<BTreeMap<PinKey, PinEntry>>,
    /// It starts at a random value, so that no id of an earlier process finds other views.
    next_id: AtomicU64,
}

/// Removes a pin when it is dropped.
struct PinLease {
    table: Arc<PinTable>,
    key: PinKey,
}

impl Drop for PinLease {
    fn drop(&mut self) {
        let _entry = self.table.pins.lock().remove(&self.key);
    }
}

/// Views are always freed outside the lock.
impl PinTable {
    pub fn new(runtime: &Runtime) -> Arc<Self> {
        Arc::new(Self { pins: Mutex::default(), next_id: AtomicU64::new(runtime.random.generate_u64()) })
    }

    /// Keeps `entry` until `deadline`, or until the result and its clones are dropped.
    pub(super) fn insert(self: &Arc<Self>, entry: PinEntry, deadline: Instant) -> Pin {
        self.remove_expired(entry.created_at);
        let key @ (expiry, id) = (deadline.as_nanos(), self.next_id.fetch_add(1, Ordering::Relaxed));
        self.pins.lock().insert(key, entry);
        Pin { expiry, id, lease: Some(Arc::new(PinLease { table: self.clone(), key })) }
    }

    pub fn get_views(&self, pin: &Pin) -> Option<PinnedViews> {
        self.pins.lock().get(&(pin.expiry, pin.id)).map(|entry| entry.views.clone())
    }

    pub fn count_pins(&self) -> usize {
        self.pins.lock().len()
    }

    /// Evicts the pins that are [`MIN_EVICTED_AGE`] old and have a view that `is_evicted`.
    pub fn evict(&self, now: Instant, mut is_evicted: impl FnMut(u64, ShardId, &View) -> bool) {
        let pins = self.pins.lock();
        let old_pins = pins.iter().filter(|(_, entry)| now - entry.created_at >= MIN_EVICTED_AGE);
        let old_pins: Vec<_> = old_pins.map(|(&key, entry)| (key, entry.collection, entry.views.clone())).collect();
        drop(pins);
        for (key, collection, views) in old_pins {
            if views.iterate_views().any(|(shard, view)| is_evicted(collection, shard, view)) {
                let _entry = self.pins.lock().remove(&key);
            }
        }
    }

    pub fn remove_expired(&self, now: Instant) {
        while self.pop_expired(now).is_some() {}
    }

    fn pop_expired(&self, now: Instant) -> Option<PinEntry> {
        let mut pins = self.pins.lock();
        let is_full = pins.len() >= MAX_PINS;
        pins.first_entry().filter(|entry| is_full || entry.key().0 < now.as_nanos()).map(|entry| entry.remove())
    }
}
