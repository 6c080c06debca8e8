//! Corrects the depth of searches on data whose best rows are more scattered than a single search can tell.
//!
//! An audit is a search that goes on to scan all lists, and counts the best rows that it would have missed. On most
//! data the correction stays 0, and a search's result depends on nothing but the query and the rows.

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, Ordering};

/// This many searches are audited at the start and after each increase of the correction, and then one in each
/// interval.
const INITIAL_AUDIT_COUNT: u32 = 64;
const AUDIT_INTERVAL: u32 = 512;

/// The correction settles where one in this many best rows is missed.
const ROWS_PER_MISS: i32 = 36;

/// The correction grows by one step for each this many misses above that rate.
const MISSES_PER_STEP: i32 = 4;
const DEPTH_STEP: f32 = 0.3;

/// The most steps of the correction, and of the credit that audits without misses can build up.
const MAX_STEPS: i32 = 16;
const MAX_CREDIT_STEPS: i32 = 1;

const STEP_EXCESS: i32 = MISSES_PER_STEP * ROWS_PER_MISS;

/// What the audits of one tenant's lists have found. It exists only in memory.
#[derive(Default)]
pub(crate) struct AuditState {
    search_count: AtomicU32,
    /// The audits since the start or the last increase of the correction.
    audit_count: AtomicU32,
    /// An audit costs up to ten searches, so those at the start run one at a time.
    is_running: AtomicBool,
    /// The misses times [`ROWS_PER_MISS`], minus the audited rows.
    excess: AtomicI32,
}

impl AuditState {
    /// Counts a search. Returns its additional depth, and whether it is an audit.
    pub fn begin_search(&self) -> (f32, bool) {
        let index = self.search_count.fetch_add(1, Ordering::Relaxed);
        let step_count = (self.excess.load(Ordering::Relaxed) / STEP_EXCESS).max(0);
        let is_due = self.audit_count.load(Ordering::Relaxed) < INITIAL_AUDIT_COUNT;
        let is_audit =
            is_due && !self.is_running.swap(true, Ordering::Relaxed) || index % AUDIT_INTERVAL == AUDIT_INTERVAL - 1;
        (step_count as f32 * DEPTH_STEP, is_audit)
    }

    /// Records that an audit would have missed `missed_count` of its best `row_count` rows.
    pub fn record_audit(&self, missed_count: usize, row_count: usize) {
        let change = missed_count as i32 * ROWS_PER_MISS - row_count as i32;
        let add_change =
            |excess: i32| (excess + change).clamp(-MAX_CREDIT_STEPS * STEP_EXCESS, MAX_STEPS * STEP_EXCESS);
        let old_excess = self.excess.update(Ordering::Relaxed, Ordering::Relaxed, add_change);
        if add_change(old_excess) / STEP_EXCESS > old_excess.max(0) / STEP_EXCESS {
            self.audit_count.store(0, Ordering::Relaxed);
        } else {
            self.audit_count.fetch_add(1, Ordering::Relaxed);
        }
        self.is_running.store(false, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs searches of which each audit misses `missed_count` of 10 rows. Returns the last depth and the audit count.
    fn run_searches(state: &AuditState, search_count: usize, missed_count: usize) -> (f32, usize) {
        (0..search_count).fold((0.0, 0), |(_, audit_count), _| {
            let (depth, is_audit) = state.begin_search();
            if is_audit {
                state.record_audit(missed_count, 10);
            }
            (depth, audit_count + usize::from(is_audit))
        })
    }

    #[test]
    fn the_first_audits_run_one_at_a_time() {
        let state = AuditState::default();
        assert_eq!([state.begin_search().1, state.begin_search().1], [true, false]);
        state.record_audit(0, 10);
        assert!(state.begin_search().1);
    }

    #[test]
    fn correction_follows_the_misses_and_audits_become_rare() {
        let state = AuditState::default();
        assert_eq!(run_searches(&state, 1024, 0), (0.0, 66));
        let (depth, audit_count) = run_searches(&state, 4000, 2);
        assert!(depth > 4.0 && audit_count > 90, "depth {depth} after {audit_count} audits");
        assert_eq!(run_searches(&state, 150_000, 0).0, 0.0);
    }
}
