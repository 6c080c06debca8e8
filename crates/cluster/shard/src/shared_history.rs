//! A replica's [`History`], which searches check while entries are applied.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use parking_lot::Mutex;
use raftsearch_model::{History, LogIndex, Position, get_epoch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) struct SharedHistory {
    history: Mutex<History>,
    /// The position of the last entry since the replica opened. Most tokens are of its leadership, and need no lock.
    last_leadership: AtomicU32,
    last_index: AtomicU64,
}

impl SharedHistory {
    pub fn new(history: History) -> Self {
        Self { history: Mutex::new(history), last_leadership: AtomicU32::default(), last_index: AtomicU64::default() }
    }

    /// `stamp` has the random id and the time of the leader's process, so no other leadership begins with it at `index`.
    pub fn record_entry(&self, index: LogIndex, stamp: &[u8]) {
        let position = self.history.lock().record_entry(index, || xxh3_64_with_seed(stamp, index) as u32);
        self.last_leadership.store(position.leadership, Ordering::Relaxed);
        self.last_index.store(index, Ordering::Release);
    }

    /// On another thread than the writer's, the index may be older than the leadership.
    pub fn get_last_position(&self) -> Position {
        let index = self.last_index.load(Ordering::Acquire);
        Position { index, leadership: self.last_leadership.load(Ordering::Relaxed) }
    }

    /// See [`History::contains`].
    pub fn contains(&self, position: Position, last_index: LogIndex) -> bool {
        let last = self.get_last_position();
        let is_recent = position.leadership == last.leadership
            && position.index <= last.index.min(last_index)
            && get_epoch(position.index) == get_epoch(last_index);
        is_recent || self.history.lock().contains(position, last_index)
    }

    pub fn copy_suffix(&self, first_index: LogIndex) -> History {
        self.history.lock().copy_suffix(first_index)
    }
}
