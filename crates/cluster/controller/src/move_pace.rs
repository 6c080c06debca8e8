//! Decides how many replicas start to move, from the load of the nodes. See `journal/design/moves-under-load.md`.
//!
//! Small replicas move at once, and each costs several nodes milliseconds of CPU time at the priority of searches.

use std::time::Duration;

use raftsearch_runtime::Instant;

/// The moves per round of the controller: at least, at first, and at most.
const MIN_RATE: f64 = 0.25;
const FIRST_RATE: f64 = 2.0;
const MAX_RATE: f64 = 6.0;
/// What a round adds to the rate, or the factor on it if searches have met a backlog since the last round.
const RATE_INCREASE: f64 = 0.25;
const DECREASE_FACTOR: f64 = 0.75;
/// Rounds that follow a pause of this length start with [`FIRST_RATE`] again.
const RESTART_TIME: Duration = Duration::from_secs(5);

pub(super) struct MovePace {
    rate: f64,
    /// The fraction of a move that earlier rounds have left.
    remainder: f64,
    last_round: Option<Instant>,
}

impl MovePace {
    pub fn new() -> Self {
        Self { rate: FIRST_RATE, remainder: 0.0, last_round: None }
    }

    /// Returns the moves of the round at `now`. `last_backlog` is when a search last met a backlog on any node.
    pub fn count_moves(&mut self, now: Instant, last_backlog: Option<Instant>) -> usize {
        self.rate = match self.last_round.replace(now).filter(|&time| now - time < RESTART_TIME) {
            None => FIRST_RATE,
            Some(time) if last_backlog >= Some(time) => (self.rate * DECREASE_FACTOR).max(MIN_RATE),
            Some(_) => (self.rate + RATE_INCREASE).min(MAX_RATE),
        };
        let count = self.remainder + self.rate;
        self.remainder = count.fract();
        count as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_speed_up_without_a_backlog_and_slow_down_but_never_stop_with_one() {
        let (mut pace, mut now) = (MovePace::new(), Instant::default());
        let mut count_moves = |has_backlog: bool| -> usize {
            let run_round = |_| {
                now += Duration::from_millis(100);
                pace.count_moves(now, has_backlog.then_some(now))
            };
            (0..40).map(run_round).sum()
        };
        let counts = [false, false, true, true].map(&mut count_moves);
        assert_eq!([counts[1], counts[3]], [240, 10]);
    }
}
