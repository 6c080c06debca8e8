//! A limit on the frames that the whole network carries, as at a saturated switch.

use std::time::Duration;

/// The time after which TCP first repeats a dropped packet. It doubles with each further drop.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_DOUBLINGS: u32 = 5;

/// One queue that the frames of all links pass.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NetworkCapacity {
    /// The rate at which the queue drains.
    pub frames_per_second: f64,
    /// A frame that would wait longer is dropped. Its connection then stalls until a retransmission gets through.
    pub max_queue_delay: Duration,
}

/// The state of that queue.
#[derive(Default)]
pub(super) struct SharedQueue {
    pub capacity: Option<NetworkCapacity>,
    /// When the last queued frame leaves.
    busy_until: Duration,
}

impl SharedQueue {
    /// Queues a frame at `now` and returns its delay, or `None` if it is dropped.
    pub fn enqueue_frame(&mut self, now: Duration) -> Option<Duration> {
        let Some(capacity) = self.capacity else { return Some(Duration::ZERO) };
        let delay = self.busy_until.saturating_sub(now);
        (delay <= capacity.max_queue_delay).then(|| {
            self.busy_until = now + delay + Duration::from_secs_f64(capacity.frames_per_second.recip());
            delay
        })
    }
}

/// Returns how long a sender waits after a drop that follows `earlier_drop_count` drops of the same frame.
pub(super) fn compute_retransmission_timeout(earlier_drop_count: u32) -> Duration {
    MIN_RETRANSMISSION_TIMEOUT * (1 << earlier_drop_count.min(MAX_RETRANSMISSION_DOUBLINGS))
}
