//! Sequence numbers under which shards deduplicate the attempts of one write.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

/// The sequence numbers of one coordinator process, shared by all shards.
#[derive(Default)]
pub(crate) struct Sequence(AtomicU64);

/// The sequence numbers of the writes to one shard whose outcome the coordinator still waits for.
#[derive(Default)]
pub(crate) struct PendingWrites(Mutex<BTreeSet<u64>>);

/// A write's sequence number, which is pending until this is dropped.
pub(crate) struct PendingWrite<'a> {
    writes: &'a PendingWrites,
    pub sequence: u64,
    /// The shard's lowest pending sequence number. The shard may forget the results below it.
    pub floor: u64,
}

impl PendingWrites {
    pub fn begin_write(&self, source: &Sequence) -> PendingWrite<'_> {
        // The number is drawn under the lock, so that no floor passes a number that is about to become pending.
        let mut pending = self.0.lock();
        let sequence = source.0.fetch_add(1, Ordering::Relaxed);
        let floor = pending.first().copied().unwrap_or(sequence);
        pending.insert(sequence);
        PendingWrite { writes: self, sequence, floor }
    }
}

impl Drop for PendingWrite<'_> {
    fn drop(&mut self) {
        self.writes.0.lock().remove(&self.sequence);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floor_stays_at_the_oldest_pending_write() {
        let (source, writes) = (Sequence::default(), PendingWrites::default());
        let first = writes.begin_write(&source);
        drop(writes.begin_write(&source));
        let third = writes.begin_write(&source);
        assert_eq!((third.sequence, third.floor), (2, 0));
        drop(first);
        assert_eq!(writes.begin_write(&source).floor, 2);
    }
}
