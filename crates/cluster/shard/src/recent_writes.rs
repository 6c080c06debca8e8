//! The keys that a replica's last entries wrote.
//!
//! A vote asks whether a document was written after a view that is usually one or two entries old. This list answers
//! that from a cache line or two, where a lookup in the index takes several cache misses for each document.

use std::collections::VecDeque;

use raftsearch_model::{LogIndex, get_epoch};

const MAX_WRITE_COUNT: usize = 64;

/// It is not replicated state: how far back it reaches depends on when the replica was opened.
#[derive(Default)]
pub(crate) struct RecentWrites {
    /// `writes` is complete for the entries after this index. It is `None` while that holds for no index.
    start: Option<LogIndex>,
    /// Log indexes and key hashes, oldest first.
    writes: VecDeque<(LogIndex, u64)>,
}

impl RecentWrites {
    /// Records the entry at `index`, which follows all entries that were recorded.
    pub fn record_entry(&mut self, index: LogIndex, key_hashes: impl ExactSizeIterator<Item = u64>) {
        let is_same_epoch = self.start.is_some_and(|start| get_epoch(start) == get_epoch(index));
        if !is_same_epoch || key_hashes.len() > MAX_WRITE_COUNT {
            self.start = Some(index);
            return self.writes.clear();
        }
        let excess_count = (self.writes.len() + key_hashes.len()).saturating_sub(MAX_WRITE_COUNT);
        if let Some((last_removed_index, _)) = self.writes.drain(..excess_count).next_back() {
            self.start = Some(last_removed_index);
        }
        self.writes.extend(key_hashes.map(|hash| (index, hash)));
    }

    /// Returns false only if no recorded entry after `position` has a key hash that `is_match` accepts.
    pub fn may_have_write(&self, position: LogIndex, is_match: impl Fn(u64) -> bool) -> bool {
        self.iter_writes(position).is_none_or(|mut writes| writes.any(|(_, hash)| is_match(hash)))
    }

    /// Iterates over the log index and the key hash of each write after `position`, unless some are no longer recorded.
    pub fn iter_writes(&self, position: LogIndex) -> Option<impl Iterator<Item = (LogIndex, u64)>> {
        let writes = self.writes.iter().rev().copied().take_while(move |&(index, _)| index > position);
        (position >= self.start?).then_some(writes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_write_is_missed_and_recent_positions_are_answered_exactly() {
        let mut recent = RecentWrites::default();
        assert!(recent.may_have_write(9, |_| false));
        let mut history = Vec::new();
        for (index, key_count) in (10..200).zip([1, 1, 0, 30, 2, 40, 1, 65, 1, 64, 1, 3].into_iter().cycle()) {
            let hashes: Vec<_> = (0..key_count).map(|offset| (index * 7 + offset) % 100).collect();
            recent.record_entry(index, hashes.iter().copied());
            history.extend(hashes.iter().map(|&hash| (index, hash)));
            assert!(recent.writes.len() <= MAX_WRITE_COUNT && recent.may_have_write(9, |_| false));
            for position in index.saturating_sub(12).max(10)..=index {
                let later: Vec<_> = history.iter().filter(|write| write.0 > position).map(|write| write.1).collect();
                for key in 0..100 {
                    let expected = later.contains(&key) || later.len() > MAX_WRITE_COUNT;
                    assert_eq!(recent.may_have_write(position, |hash| hash == key), expected);
                }
            }
        }
    }
}
