//! A limit on requests in progress, for the overloads that a node does not see in its own queue: those of other nodes and
//! of the network.

use raftsearch_runtime::Instant;

use crate::tuning::queue::*;

/// A refusal or a timeout lowers the limit, which then doubles in each second.
#[derive(Default)]
pub(super) struct Window {
    pub request_count: usize,
    /// The limit after the latest reduction, and the time of that reduction.
    reduction: Option<(usize, Instant)>,
}

impl Window {
    fn get_limit(&self, now: Instant) -> usize {
        let grow = |(limit, time): (usize, Instant)| (limit as f64 * (now - time).as_secs_f64().exp2()) as usize;
        self.reduction.map_or(MAX_REQUESTS, grow).min(MAX_REQUESTS)
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.request_count >= self.get_limit(now)
    }

    pub fn is_in_use(&self, now: Instant) -> bool {
        self.request_count > 0 || self.get_limit(now) < MAX_REQUESTS
    }

    /// Lowers the limit to three quarters of the requests in progress, at most once per [`TARGET_DELAY`]. Returns false,
    /// and does nothing, if those are fewer than `min_limit`.
    pub fn reduce_limit(&mut self, min_limit: usize, now: Instant) -> bool {
        if self.request_count >= min_limit && self.reduction.is_none_or(|(_, time)| now - time >= TARGET_DELAY) {
            self.reduction = Some(((self.request_count * 3 / 4).max(min_limit), now));
        }
        self.request_count >= min_limit
    }

    /// Ends a request. One that `was_fast` raises the limit if that is nearly reached.
    pub fn end_request(&mut self, was_fast: bool) {
        if let Some((limit, _)) = &mut self.reduction {
            *limit += usize::from(was_fast && self.request_count * 3 >= *limit * 2);
        }
        self.request_count -= 1;
    }
}
