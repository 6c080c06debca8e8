//! Collects the operating system's statistics of the connections.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use raftsearch_runtime::{FrameSender, LinkStatistics};

/// The statistics of one connection. Its writer reads them at most once between two collections, and only after a send.
#[derive(Default)]
pub(crate) struct StatisticsSampler {
    has_sample: AtomicBool,
    /// The last sample that was collected, and the latest one.
    samples: Mutex<[LinkStatistics; 2]>,
}

impl StatisticsSampler {
    pub fn sample_if_due(&self, sender: &dyn FrameSender) {
        if !self.has_sample.load(Relaxed) {
            self.has_sample.store(true, Relaxed);
            if let Some(statistics) = sender.read_statistics() {
                self.samples.lock()[1] = statistics;
            }
        }
    }

    /// Adds the counts since the last collection to `total`.
    pub fn collect_into(&self, total: &mut LinkStatistics) {
        let [previous, latest] = &mut *self.samples.lock();
        total.sent_count += latest.sent_count.wrapping_sub(previous.sent_count);
        total.retransmitted_count += latest.retransmitted_count.wrapping_sub(previous.retransmitted_count);
        *previous = *latest;
        self.has_sample.store(false, Relaxed);
    }
}
