//! Positions in a shard's log, and the history that decides whether the shard still has one.
//!
//! Log indexes and Raft terms repeat after all data directories return to a copy. The id of a leadership does not, and a
//! leader writes each index once, so an index and that id identify the whole log through the index.

use serde::{Deserialize, Serialize};

use crate::LogIndex;

/// The low bits of a log index that count entries. The bits above them are the recovery epoch, so a forced recovery,
/// which continues at the first index of the next epoch, never reuses a version.
pub const EPOCH_SHIFT: u32 = 40;

/// Returns the recovery epoch that `index` belongs to.
pub const fn get_epoch(index: LogIndex) -> u64 {
    index >> EPOCH_SHIFT
}

/// The random id of a leadership: consecutive entries of one leader. An election or a change of the members ends it.
pub type LeadershipId = u32;

/// The id of the log before a shard's first entry of format version 4 in an epoch.
pub const NO_LEADERSHIP: LeadershipId = 0;

/// Identifies a shard's log through one index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    /// The log index.
    pub index: LogIndex,
    /// The leadership that wrote the entry at `index`.
    pub leadership: LeadershipId,
}

impl From<LogIndex> for Position {
    fn from(index: LogIndex) -> Self {
        Self { index, leadership: NO_LEADERSHIP }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(LeadershipId, LogIndex, u64)", into = "(LeadershipId, LogIndex, u64)")]
struct Leadership {
    id: LeadershipId,
    first_index: LogIndex,
    last_index: LogIndex,
}

impl From<(LeadershipId, LogIndex, u64)> for Leadership {
    fn from((id, first_index, last_offset): (LeadershipId, LogIndex, u64)) -> Self {
        Self { id, first_index, last_index: first_index.saturating_add(last_offset) }
    }
}

impl From<Leadership> for (LeadershipId, LogIndex, u64) {
    fn from(Leadership { id, first_index, last_index }: Leadership) -> Self {
        (id, first_index, last_index - first_index)
    }
}

/// The leaderships that have written a shard's log, in log order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History(Vec<Leadership>);

impl History {
    /// The most leaderships that a shard retains. It refuses the positions of older ones.
    pub const MAX_LENGTH: usize = 1 << 16;
    /// The most leaderships that a collection retains of all shards that its reindexes have replaced.
    pub const MAX_INHERITED_LENGTH: usize = 1 << 18;

    /// Returns whether the log that ends at `last_index` includes `position`. A forced recovery excludes all earlier ones.
    /// A position without a leadership, as in a token of version 3, has only its index to check.
    pub fn contains(&self, position: Position, last_index: LogIndex) -> bool {
        position.index <= last_index
            && get_epoch(position.index) == get_epoch(last_index)
            && (position.leadership == NO_LEADERSHIP || self.find_position(position.index) == position)
    }

    /// Returns the position of the last entry through `index`, or `index` itself if its epoch has no such entry. Raft's own
    /// entries do not count, since they change no document.
    pub fn find_position(&self, index: LogIndex) -> Position {
        let leadership = self.0[..self.count_begun(index)].last();
        let leadership = leadership.filter(|leadership| get_epoch(leadership.first_index) == get_epoch(index));
        leadership.map_or(index.into(), |it| Position { index: index.min(it.last_index), leadership: it.id })
    }

    /// Appends the entry at `index`, and returns its position. If it begins a leadership, `compute_id` names that.
    pub fn record_entry(&mut self, index: LogIndex, compute_id: impl FnOnce() -> LeadershipId) -> Position {
        // Every leader begins with an entry of Raft's own, which leaves a gap here.
        if let Some(last) = self.0.last_mut().filter(|last| last.last_index + 1 == index) {
            last.last_index = index;
            return Position { index, leadership: last.id };
        }
        let id = compute_id().max(NO_LEADERSHIP + 1);
        self.0.push(Leadership { id, first_index: index, last_index: index });
        self.retain_last(Self::MAX_LENGTH);
        Position { index, leadership: id }
    }

    /// Removes all but the last `count` leaderships. Returns how many remain.
    pub fn retain_last(&mut self, count: usize) -> usize {
        self.0.drain(..self.0.len().saturating_sub(count));
        self.0.len()
    }

    /// Returns the part that decides on the positions from `first_index` on.
    pub fn copy_suffix(&self, first_index: LogIndex) -> Self {
        Self(self.0[self.count_begun(first_index).saturating_sub(1)..].to_vec())
    }

    fn count_begun(&self, index: LogIndex) -> usize {
        self.0.partition_point(|leadership| leadership.first_index <= index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Appends leaderships of two entries, and returns the positions.
    fn record_leaderships(history: &mut History, numbers: std::ops::Range<u32>, first_id: u32) -> Vec<Position> {
        let indexes = (3 * numbers.start..3 * numbers.end).filter(|index| index % 3 != 0);
        indexes.map(|index| history.record_entry(index.into(), || first_id + index)).collect()
    }

    #[test]
    fn only_lost_positions_are_refused_after_thousands_of_elections() {
        let mut history = History::default();
        let kept = record_leaderships(&mut history, 0..10, 0);
        let lost = record_leaderships(&mut history.clone(), 10..20, 0);
        let later = record_leaderships(&mut history, 10..5000, 1 << 20);
        for (positions, expected) in [(kept, true), (lost, false), (later, true)] {
            for position in positions {
                assert_eq!(history.contains(position, 15_000), expected);
                assert_eq!(history.copy_suffix(position.index).contains(position, 15_000), expected);
                assert!(!history.contains(position, position.index - 1));
                assert!(!history.contains(position, 1 << EPOCH_SHIFT));
            }
        }
    }

    #[test]
    fn a_lost_entry_of_a_kept_leadership_is_refused() {
        let mut history = History::default();
        let kept = history.record_entry(1, || 7);
        let lost = history.clone().record_entry(2, || 8);
        history.record_entry(3, || 9);
        assert_eq!((lost.leadership, history.find_position(2)), (kept.leadership, kept));
        assert!(!history.contains(lost, 3));
    }

    #[test]
    fn a_position_without_a_leadership_is_checked_by_its_index() {
        let mut history = History::default();
        assert_ne!(history.record_entry(5, || NO_LEADERSHIP).leadership, NO_LEADERSHIP);
        assert_eq!([4, 5, 10].map(|index| history.contains(index.into(), 9)), [true, true, false]);
    }

    #[test]
    fn positions_beyond_the_retention_are_refused() {
        let mut history = History::default();
        let positions = record_leaderships(&mut history, 0..History::MAX_LENGTH as u32 + 1, 0);
        assert_eq!([1, 2].map(|number| history.contains(positions[number], 1 << 20)), [false, true]);
    }
}
