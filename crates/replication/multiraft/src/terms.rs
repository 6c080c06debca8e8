//! Terms that do not repeat, and the history of a log's terms. See `journal/bugs/rule-unique-terms.md`.
//!
//! Raft compares logs by index and term, which assumes that a term has one leader. A voter whose disk was rolled back can
//! vote twice in a term. So the high bits of a term count the elections, and each candidate draws the low bits at random.

use raftsearch_model::LogIndex;
use serde::{Deserialize, Serialize};

use crate::wire::Position;

const RANDOM_TERM_BITS: u32 = 24;
const SKIPPED_ELECTION_COUNT: u64 = 1 << 16;
/// The terms that a checkpoint retains. A position in an earlier term cannot be checked, and passes.
const MAX_HISTORY_LENGTH: usize = 256;

/// Returns the number of the election of `term`. It rises by 1 with each campaign.
pub fn get_election_number(term: u64) -> u64 {
    term >> RANDOM_TERM_BITS
}

/// Returns the term of a campaign that follows `previous_term`.
pub(crate) fn create_next_term(previous_term: u64, random_value: u64) -> u64 {
    (get_election_number(previous_term) + 1) << RANDOM_TERM_BITS | random_value >> (u64::BITS - RANDOM_TERM_BITS)
}

/// Returns a term that no campaign after `term` reaches soon.
pub(crate) fn skip_elections(term: u64) -> u64 {
    term + (SKIPPED_ELECTION_COUNT << RANDOM_TERM_BITS)
}

/// The first known entry of each recent term of a committed log. It outlasts the compaction of those entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TermHistory(Vec<Position>);

impl TermHistory {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records the next committed entry.
    pub fn record_entry(&mut self, position: Position) {
        if self.0.last().is_none_or(|last| last.term != position.term) {
            self.0.push(position);
            self.0.drain(..self.0.len().saturating_sub(MAX_HISTORY_LENGTH));
        }
    }

    /// Records that the log continues at `target` after `last_index`. The skipped indexes get term 0, which no entry has.
    pub fn record_jump(&mut self, last_index: LogIndex, target: Position) {
        self.record_entry(Position { index: last_index + 1, term: 0 });
        self.record_entry(target);
    }

    /// Returns the term of the entry at `index`, which must not be above the last recorded one.
    pub fn find_term(&self, index: LogIndex) -> Option<u64> {
        self.0.iter().rev().find(|first| first.index <= index).map(|first| first.term)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_term_exceeds_every_term_of_the_previous_election() {
        let highest_term = create_next_term(7, u64::MAX);
        assert_eq!(get_election_number(highest_term), 1);
        assert_eq!(create_next_term(highest_term, 0), highest_term + 1);
    }

    #[test]
    fn history_has_the_term_of_each_retained_index() {
        let mut history = TermHistory::default();
        (0..2 * MAX_HISTORY_LENGTH as u64 + 2)
            .for_each(|index| history.record_entry(Position { index, term: index / 2 }));
        assert_eq!([1, 2, 3, 4].map(|index| history.find_term(index)), [None, Some(1), Some(1), Some(2)]);
    }
}
