//! Keeps the views of other nodes' searches until their deadlines.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use raftsearch_coordinator::protocol::{Pin, PinnedViews};
use raftsearch_runtime::{Instant, Runtime};

/// Beyond this count the pins that expire first are dropped, and their searches repeat on new views.
const MAX_PINS: usize = 1 << 16;

pub(crate) struct PinTable {
    /// The views by their expiry in nanoseconds and their id.
    pins: Mutex<BTreeMap<(u64, u64), PinnedViews>>,
    /// It starts at a random value, so that no id of an earlier process finds other views.
    next_id: AtomicU64,
}

impl PinTable {
    pub fn new(runtime: &Runtime) -> Self {
        Self { pins: Mutex::default(), next_id: AtomicU64::new(runtime.random.generate_u64()) }
    }

    /// Keeps `views` until `deadline`.
    pub fn insert(&self, views: PinnedViews, now: Instant, deadline: Instant) -> Pin {
        self.remove_expired(now);
        let (expiry, id) = (deadline.as_nanos(), self.next_id.fetch_add(1, Ordering::Relaxed));
        self.pins.lock().insert((expiry, id), views);
        Pin::Remote { expiry, id }
    }

    pub fn get_views(&self, pin: &Pin) -> Option<PinnedViews> {
        match pin {
            Pin::Local(views) => Some(views.clone()),
            Pin::Remote { expiry, id } => self.pins.lock().get(&(*expiry, *id)).cloned(),
        }
    }

    pub fn remove_expired(&self, now: Instant) {
        // The views are freed outside the lock.
        while let Some(views) = self.pop_expired(now) {
            drop(views);
        }
    }

    fn pop_expired(&self, now: Instant) -> Option<PinnedViews> {
        let mut pins = self.pins.lock();
        let is_full = pins.len() >= MAX_PINS;
        pins.first_entry().filter(|entry| is_full || entry.key().0 < now.as_nanos()).map(|entry| entry.remove())
    }
}
