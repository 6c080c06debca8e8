//! The top of one ranking, and the ranks that rounding allows each document.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use itertools::Itertools;

use crate::scoring::are_close;

/// The entries that are kept past the window, because rounding may move them into it. If ranks are shared, so are
/// all that are close to its last one.
const EXTRA_ENTRIES: usize = 64;
/// The most orders of ties that are tried for one page. A page that needs a later one is rejected.
pub(crate) const MAX_ORDER_COUNT: usize = 5000;

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub(crate) id: String,
    pub(crate) score: f64,
    /// A hash of all that the score depends on. Entries with equal hashes tie in every implementation.
    input_hash: u64,
    /// Adjacent entries with equal levels have equal scores.
    level: (usize, u64),
}

/// One order of consecutive entries whose scores only rounding separates.
pub(crate) struct TieOrder {
    first_index: usize,
    entries: Vec<Entry>,
}

/// Orders `(score, id)` pairs by descending score, then by ascending id.
pub(crate) fn compare_ranked(left: (f64, &str), right: (f64, &str)) -> Ordering {
    right.0.partial_cmp(&left.0).unwrap_or(Ordering::Equal).then_with(|| left.1.cmp(right.1))
}

#[derive(Clone, Debug)]
pub(crate) struct Ranking {
    /// The number of ranks that count.
    pub(crate) window: usize,
    /// Whether equal scores share the best of their positions as their rank.
    shares_ranks: bool,
    /// The best entries, best first.
    entries: Vec<Entry>,
}

impl Ranking {
    pub(crate) fn new(window: usize, shares_ranks: bool) -> Self {
        Self { window, shares_ranks, entries: Vec::new() }
    }

    pub(crate) fn offer(&mut self, id: &str, score: f64, compute_input_hash: impl FnOnce() -> u64) {
        let capacity = self.window + EXTRA_ENTRIES;
        let is_better = |entry: &Entry| compare_ranked((entry.score, &entry.id), (score, id)).is_lt();
        if self.entries.get(capacity - 1).is_some_and(is_better) && !self.may_share_last_rank(score) {
            return;
        }
        let index = self.entries.partition_point(is_better);
        self.entries.insert(
            index,
            Entry {
                id: id.to_owned(),
                score,
                input_hash: compute_input_hash(),
                level: (usize::MAX, (score + 0.0).to_bits()),
            },
        );
        while self.entries[capacity.min(self.entries.len())..]
            .last()
            .is_some_and(|last| !self.may_share_last_rank(last.score))
        {
            self.entries.pop();
        }
    }

    /// Returns whether an entry with `score` may share the rank of the last entry of the full window.
    fn may_share_last_rank(&self, score: f64) -> bool {
        self.shares_ranks && self.get_top().last().is_some_and(|last| are_close(last.score, score))
    }

    /// Iterates over the entries whose fusion ranks are at most `window`, with their indexes and those ranks.
    pub(crate) fn iterate_ranked(&self, window: usize) -> impl Iterator<Item = (usize, usize, &Entry)> {
        let mut rank = 1;
        let entries = self.entries.iter().enumerate().map(move |(index, entry)| {
            if !self.shares_ranks || entry.level != self.entries[rank - 1].level {
                rank = index + 1;
            }
            (index, rank, entry)
        });
        entries.take_while(move |&(_, rank, _)| rank <= window)
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for entry in other.entries {
            self.offer(&entry.id, entry.score, || entry.input_hash);
        }
    }

    /// Returns the entries inside the window.
    fn get_top(&self) -> &[Entry] {
        &self.entries[..self.window.min(self.entries.len())]
    }

    /// Returns the ids inside the window and of the entries that are kept past it.
    pub(crate) fn iterate_ids(&self) -> impl Iterator<Item = &str> {
        self.entries.iter().map(|entry| entry.id.as_str())
    }

    /// Returns the possible orders of each tie that rounding decides. Entries with equal inputs have equal scores, and
    /// `reported_scores`, by id, show how some of the scores were rounded.
    pub(crate) fn list_tie_orders(&self, reported_scores: &BTreeMap<&str, f64>) -> Vec<Vec<TieOrder>> {
        let (mut ties, mut first_index) = (Vec::new(), 0);
        for tie in self.entries.chunk_by(|left, right| are_close(left.score, right.score)) {
            let get_reported = |entry: &Entry| Some((entry.input_hash, *reported_scores.get(entry.id.as_str())?));
            let reported: BTreeMap<_, _> = tie.iter().filter_map(get_reported).collect();
            // A score level holds the inputs that have one score. The levels of an order descend.
            let sorted = reported.iter().sorted_by(|left, right| right.1.total_cmp(left.1)).collect_vec();
            let levels = sorted.chunk_by(|left, right| left.1 == right.1);
            let mut orders = vec![levels.map(|level| level.iter().map(|(input, _)| **input).collect()).collect_vec()];
            for input in tie.iter().map(|entry| entry.input_hash).unique().filter(|input| !reported.contains_key(input))
            {
                orders =
                    orders.iter().flat_map(|levels| iterate_insertions(levels, input)).take(MAX_ORDER_COUNT).collect();
            }
            let sort_entries = |levels: &Vec<Vec<u64>>| {
                let find_level = |entry: &Entry| levels.iter().position(|level| level.contains(&entry.input_hash));
                let set_level = |entry: &Entry| Entry {
                    level: (first_index, find_level(entry).unwrap_or(0) as u64),
                    ..entry.clone()
                };
                tie.iter().sorted_by_key(|entry| (find_level(entry), &entry.id)).map(set_level).collect_vec()
            };
            let orders = orders.iter().map(sort_entries).unique_by(|entries| {
                entries.iter().map(|entry| (entry.id.clone(), self.shares_ranks.then_some(entry.level))).collect_vec()
            });
            ties.push(orders.map(|entries| TieOrder { first_index, entries }).collect());
            first_index += tie.len();
        }
        ties
    }

    pub(crate) fn apply_order(&mut self, order: &TieOrder) {
        self.entries[order.first_index..].iter_mut().zip(&order.entries).for_each(|(old, new)| old.clone_from(new));
    }

    /// Returns the ranks that a right fusion may give `id`.
    pub(crate) fn get_possible_fusion_ranks(&self, id: &str) -> RangeInclusive<usize> {
        let positions = self.get_possible_ranks(id);
        let index = self.entries.iter().position(|entry| entry.id == id);
        let Some(index) = index.filter(|_| self.shares_ranks) else { return positions };
        let entry = &self.entries[index];
        let above = self.entries[..index].iter().rev().take_while(|other| are_close(other.score, entry.score));
        let tied_count = above.filter(|other| other.input_hash == entry.input_hash).count();
        positions.start() - tied_count..=positions.end() - tied_count
    }

    /// Returns the positions, from 1, that a right implementation may give `id`. Scores that are close but come from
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

/// Returns each way to add `input` to one of the score `levels`, or as a level of its own.
fn iterate_insertions(levels: &[Vec<u64>], input: u64) -> impl Iterator<Item = Vec<Vec<u64>>> {
    let ranges = (0..levels.len()).map(|index| index..index + 1).chain((0..=levels.len()).map(|index| index..index));
    ranges.map(move |range| {
        let level = levels[range.clone()].iter().flatten().copied().chain([input]).collect();
        [&levels[..range.start], &[level], &levels[range.end..]].concat()
    })
}
