//! Records the stages and the calls of the search that the current task runs.
//!
//! Invariant: a search is in exactly one stage at any time, so its stages add up to its duration, also if it fails. The
//! options are in `journal/design/search-stages.md`.

use std::cell::RefCell;
use std::time::Duration;

use raftsearch_model::SearchStage;
use raftsearch_protocol::{CallTrace, SearchTrace};
use raftsearch_runtime::{Instant, Runtime};

/// A search that repeats its steps records only its first calls.
const MAX_CALL_COUNT: usize = 1024;

tokio::task_local! {
    static CURRENT: RefCell<StageRecorder>;
}

/// The trace of the current task's search. Outside [`StageRecorder::run_search`], its functions do nothing.
pub struct StageRecorder {
    stage: SearchStage,
    stage_start: Instant,
    trace: SearchTrace,
}

impl StageRecorder {
    /// Runs `future` as one search, which begins in `stage` at `start`.
    pub fn run_search<F: Future>(stage: SearchStage, start: Instant, future: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(RefCell::new(Self { stage, stage_start: start, trace: SearchTrace::default() }), future)
    }

    fn update_current<T: Default>(update: impl FnOnce(&mut Self) -> T) -> T {
        CURRENT.try_with(|current| update(&mut current.borrow_mut())).unwrap_or_default()
    }

    fn switch_stage(&mut self, stage: SearchStage, now: Instant) {
        self.trace.durations[self.stage as usize] += now - self.stage_start;
        (self.stage, self.stage_start) = (stage, now);
    }

    /// Ends the current stage, and begins `stage`.
    pub fn enter_stage(runtime: &Runtime, stage: SearchStage) {
        Self::update_current(|current| current.switch_stage(stage, runtime.now()));
    }

    /// Ends the current stage, and returns all that has been recorded.
    pub fn take_trace(runtime: &Runtime) -> SearchTrace {
        Self::update_current(|current| {
            current.switch_stage(current.stage, runtime.now());
            std::mem::take(&mut current.trace)
        })
    }

    /// Records the calls of a step that ends at `now`, and of which `slot_wait` has passed before they were sent.
    pub(crate) fn record_step(
        now: Instant,
        slot_wait: Duration,
        list_calls: impl FnOnce(SearchStage, &mut Vec<CallTrace>),
    ) {
        Self::update_current(|current| {
            current.switch_stage(current.stage, now);
            current.trace.move_duration(current.stage, SearchStage::Slot, slot_wait);
            list_calls(current.stage, &mut current.trace.calls);
            current.trace.calls.truncate(MAX_CALL_COUNT);
        });
    }

    /// Divides the time in [`SearchStage::Forward`] by the `owner_trace` of the node that has coordinated the search.
    pub(crate) fn record_forward(now: Instant, mut owner_trace: SearchTrace) {
        Self::update_current(|current| {
            // A hedge has recorded stages of its own for that time.
            if current.stage == SearchStage::Forward {
                current.switch_stage(current.stage, now);
                for (stage, duration) in SearchStage::ALL.into_iter().zip(owner_trace.durations) {
                    current.trace.move_duration(SearchStage::Forward, stage, duration);
                }
            }
            current.trace.calls.append(&mut owner_trace.calls);
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn get_instant(milliseconds: u64) -> Instant {
        Instant::default() + Duration::from_millis(milliseconds)
    }

    fn switch_stage(stage: SearchStage, milliseconds: u64) {
        StageRecorder::update_current(|current| current.switch_stage(stage, get_instant(milliseconds)));
    }

    /// Returns the stages of `search` that have taken any time, with their milliseconds.
    fn record_stages(search: impl FnOnce()) -> Vec<(&'static str, f64)> {
        let run = async {
            search();
            StageRecorder::update_current(|current| current.trace.to_profile())
        };
        let profile = StageRecorder::run_search(SearchStage::Parse, get_instant(0), run).now_or_never().unwrap();
        let stages = profile.stages.iter_stages().filter(|&(_, milliseconds)| milliseconds > 0.0);
        stages.map(|(stage, milliseconds)| (stage.get_name(), milliseconds)).collect()
    }

    fn create_owner_trace() -> SearchTrace {
        let mut trace = SearchTrace::default();
        trace.durations[SearchStage::Gather as usize] = Duration::from_millis(6);
        trace
    }

    #[test]
    fn repeated_stages_add_up_and_the_slot_is_no_part_of_the_gather() {
        let stages = record_stages(|| {
            switch_stage(SearchStage::Gather, 1);
            StageRecorder::record_step(get_instant(6), Duration::from_millis(3), |_, _| {});
            switch_stage(SearchStage::Merge, 6);
            switch_stage(SearchStage::Gather, 7);
            switch_stage(SearchStage::Merge, 11);
        });
        assert_eq!(stages, [("parse", 1.0), ("slot", 3.0), ("gather", 6.0), ("merge", 1.0)]);
    }

    #[test]
    fn stages_of_the_owner_divide_the_forward_but_never_exceed_it() {
        for (end, expected) in [(10, &[("forward", 4.0), ("gather", 6.0)][..]), (5, &[("gather", 5.0)])] {
            let stages = record_stages(|| {
                switch_stage(SearchStage::Forward, 0);
                StageRecorder::record_forward(get_instant(end), create_owner_trace());
            });
            assert_eq!(stages, expected);
        }
    }

    #[test]
    fn owner_that_answers_during_a_hedge_adds_no_time() {
        let stages = record_stages(|| {
            switch_stage(SearchStage::Forward, 0);
            switch_stage(SearchStage::Gather, 20);
            StageRecorder::record_forward(get_instant(22), create_owner_trace());
            switch_stage(SearchStage::Admission, 22);
        });
        assert_eq!(stages, [("forward", 20.0), ("gather", 2.0)]);
    }
}
