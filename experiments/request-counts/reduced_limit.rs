//! A limit on requests in progress that a sign of overload has lowered, and that grows back by itself.

use raftsearch_runtime::Instant;

use crate::tuning::controller::{EPOCH, MIN_REDUCED_LIMIT, OVERLOAD_MEMORY_TIME};

#[derive(Default)]
pub(crate) struct ReducedLimit {
    /// The limit after the latest reduction, and the time of that reduction.
    reduction: Option<(u32, Instant)>,
    /// Until when slow searches lower the limit too.
    overload_end: Instant,
}

impl ReducedLimit {
    /// Lowers the limit, because a request has failed while `request_count` were in progress. Returns false, and does
    /// nothing, if those are fewer than `min_limit`.
    pub fn record_failure(&mut self, request_count: u32, min_limit: u32, now: Instant) -> bool {
        if request_count >= min_limit {
            self.overload_end = now + OVERLOAD_MEMORY_TIME;
            self.reduce_limit(request_count, min_limit, now);
        }
        request_count >= min_limit
    }

    /// Lowers the limit if requests have lately failed, so that it does not grow until they fail again.
    pub fn record_slow_search(&mut self, request_count: u32, now: Instant) {
        if request_count >= MIN_REDUCED_LIMIT && !self.is_expired(now) {
            self.reduce_limit(request_count, MIN_REDUCED_LIMIT, now);
        }
    }

    /// Raises the limit, because a search was fast although `request_count` requests nearly used it up.
    pub fn record_fast_search(&mut self, request_count: u32) {
        if let Some((limit, _)) = &mut self.reduction {
            *limit += u32::from(request_count * 3 >= *limit * 2);
        }
    }

    /// Returns whether the last failure is forgotten.
    pub fn is_expired(&self, now: Instant) -> bool {
        now >= self.overload_end
    }

    /// Returns the limit at `now`, unless it has reached `usual_limit`. It doubles in each second.
    pub fn get_limit(&self, usual_limit: u32, now: Instant) -> Option<u32> {
        let (limit, time) = self.reduction.filter(|&(_, time)| now < time + OVERLOAD_MEMORY_TIME)?;
        let limit = f64::from(limit) * (now - time).as_secs_f64().exp2();
        (limit < f64::from(usual_limit)).then_some(limit as u32)
    }

    fn reduce_limit(&mut self, request_count: u32, min_limit: u32, now: Instant) {
        if self.reduction.is_none_or(|(_, time)| now - time >= EPOCH) {
            self.reduction = Some(((request_count * 3 / 4).max(min_limit), now));
        }
    }
}
