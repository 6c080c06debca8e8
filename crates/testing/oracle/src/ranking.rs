//! The top of one ranking, and the ranks that rounding allows each document.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use crate::scoring::are_close;

/// The entries that are kept past the window, because rounding may move them into it.
const EXTRA_ENTRIES: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub(crate) id: String,
    pub(crate) score: f64,
    /// A hash of all that the score depends on. Entries with equal hashes tie in every implementation.
    input_hash: u64,
}

/// Orders `(score, id)` pairs by descending score, then by ascending id.
pub(crate) fn compare_ranked(left: (f64, &str), right: (f64, &str)) -> Ordering {
    right.0.partial_cmp(&left.0).unwrap_or(Ordering::Equal).then_with(|| left.1.cmp(right.1))
}

#[derive(Clone, Debug)]
pub(crate) struct Ranking {
    /// The number of ranks that count.
    pub(crate) window: usize,
    /// The best entries, best first.
    entries: Vec<Entry>,
}

impl Ranking {
    pub(crate) fn new(window: usize) -> Self {
        Self { window, entries: Vec::new() }
    }

    pub(crate) fn offer(&mut self, id: &str, score: f64, compute_input_hash: impl FnOnce() -> u64) {
        let capacity = self.window + EXTRA_ENTRIES;
        let is_better = |entry: &Entry| compare_ranked((entry.score, &entry.id), (score, id)).is_lt();
        if self.entries.len() == capacity && self.entries.last().is_some_and(is_better) {
            return;
        }
        let index = self.entries.partition_point(is_better);
        self.entries.insert(index, Entry { id: id.to_owned(), score, input_hash: compute_input_hash() });
        self.entries.truncate(capacity);
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for entry in other.entries {
            self.offer(&entry.id, entry.score, || entry.input_hash);
        }
    }

    /// Returns the entries inside the window.
    pub(crate) fn get_top(&self) -> &[Entry] {
        &self.entries[..self.window.min(self.entries.len())]
    }

    /// Returns the ids inside the window and of the entries that are kept past it.
    pub(crate) fn iterate_ids(&self) -> impl Iterator<Item = &str> {
        self.entries.iter().map(|entry| entry.id.as_str())
    }

    /// Returns the ranks, from 1, that a right implementation may give `id`. Scores that are close but come from
    /// different inputs may be ordered either way. A document past the kept entries has the ranks beyond them.
    pub(crate) fn get_possible_ranks(&self, id: &str) -> RangeInclusive<usize> {
        let Some(index) = self.entries.iter().position(|entry| entry.id == id) else {
            return self.entries.len().max(self.window) + 1..=usize::MAX;
        };
        let entry = &self.entries[index];
        let is_close = |other: &&Entry| are_close(other.score, entry.score);
        let may_swap = |other: &&Entry| other.input_hash != entry.input_hash;
        let above = self.entries[..index].iter().rev().take_while(is_close).filter(may_swap).count();
        let below = self.entries[index + 1..].iter().take_while(is_close).filter(may_swap).count();
        index + 1 - above..=index + 1 + below
    }
}
