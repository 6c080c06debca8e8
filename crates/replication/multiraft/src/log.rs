//! The in-memory index of one replica's log.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use raftsearch_model::LogIndex;
use raftsearch_wal::RecordLocation;
use serde::{Deserialize, Serialize};

/// A log entry without its index. An entry without data is a new leader's no-op.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: u64,
    /// Whether `data` is an encoded [`crate::Configuration`], or a [jump](crate::jump).
    pub is_configuration: bool,
    pub data: Bytes,
}

impl LogEntry {
    /// Returns the approximate memory use, which all byte limits count.
    pub fn get_size(&self) -> u64 {
        (self.data.len() + size_of::<Self>()) as u64
    }

    pub fn is_command(&self) -> bool {
        !self.is_configuration && !self.data.is_empty()
    }

    pub fn from_raft(entry: &Entry) -> Self {
        let is_configuration = entry.entry_type == EntryType::EntryConfChangeV2;
        Self { term: entry.term, is_configuration, data: entry.data.clone() }
    }

    pub fn into_raft(self, index: LogIndex) -> Entry {
        let entry_type = if self.is_configuration { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        Entry { entry_type, term: self.term, index, data: self.data, ..Entry::default() }
    }
}

struct EntryLocation {
    term: u64,
    /// `None` until the entry is durable.
    location: Option<RecordLocation>,
}

/// The term and WAL location of every retained entry, and the data of the newest ones.
///
/// The cache is a suffix of the log that includes every entry that is not both committed and durable. The WAL
/// positions of the slots increase.
#[derive(Default)]
pub(crate) struct ReplicaLog {
    /// The index and term of the entry before the first slot.
    start_index: LogIndex,
    start_term: u64,
    slots: VecDeque<EntryLocation>,
    cache: VecDeque<LogEntry>,
    cache_bytes: u64,
    /// The data of the retained configuration entries, evicted or not.
    configurations: BTreeMap<LogIndex, Bytes>,
    /// What `raft-rs` reads once, at its construction.
    pub initial_state: RaftState,
}

impl ReplicaLog {
    pub fn new(start_index: LogIndex, start_term: u64) -> Self {
        Self { start_index, start_term, ..Self::default() }
    }

    /// Returns the index before the first retained entry.
    pub fn get_start_index(&self) -> LogIndex {
        self.start_index
    }

    pub fn set_start_term(&mut self, term: u64) {
        self.start_term = term;
    }

    pub fn get_last_index(&self) -> LogIndex {
        self.start_index + self.slots.len() as u64
    }

    pub fn get_first_cached_index(&self) -> LogIndex {
        self.get_last_index() + 1 - self.cache.len() as u64
    }

    pub fn get_cache_bytes(&self) -> u64 {
        self.cache_bytes
    }

    fn get_offset(&self, index: LogIndex) -> Option<usize> {
        usize::try_from(index.checked_sub(self.start_index + 1)?).ok()
    }

    pub fn get_term(&self, index: LogIndex) -> Option<u64> {
        if index == self.start_index {
            return Some(self.start_term);
        }
        Some(self.slots.get(self.get_offset(index)?)?.term)
    }

    pub fn get_location(&self, index: LogIndex) -> Option<RecordLocation> {
        self.slots.get(self.get_offset(index)?)?.location
    }

    /// Records where an entry is stored, unless it was replaced or compacted meanwhile.
    pub fn set_location(&mut self, index: LogIndex, term: u64, location: RecordLocation) {
        if let Some(slot) = self.get_offset(index).and_then(|offset| self.slots.get_mut(offset))
            && slot.term == term
        {
            slot.location = Some(location);
        }
    }

    /// Returns the entries from `first_index`, which must not be below the first cached index.
    pub fn iter_cached(&self, first_index: LogIndex) -> impl Iterator<Item = (LogIndex, &LogEntry)> {
        (first_index..).zip(self.cache.range((first_index - self.get_first_cached_index()) as usize..))
    }

    /// Stores `entry` at `index`, and removes the previous entries from that index on.
    pub fn append(&mut self, index: LogIndex, entry: LogEntry) {
        while self.get_last_index() >= index && self.slots.pop_back().is_some() {
            self.cache_bytes -= self.cache.pop_back().map_or(0, |removed| removed.get_size());
        }
        assert_eq!(index, self.get_last_index() + 1, "log entries must be contiguous");
        self.slots.push_back(EntryLocation { term: entry.term, location: None });
        self.replace_configurations(index, &entry);
        self.cache_bytes += entry.get_size();
        self.cache.push_back(entry);
    }

    /// Appends a stored entry, without its data, to a log that caches nothing. Removes the previous entries from `index` on.
    pub fn append_evicted(&mut self, index: LogIndex, entry: &LogEntry, location: RecordLocation) {
        self.slots.truncate((index - self.start_index - 1) as usize);
        self.slots.push_back(EntryLocation { term: entry.term, location: Some(location) });
        self.replace_configurations(index, entry);
    }

    /// Notes that `entry` at `index` is the last one.
    fn replace_configurations(&mut self, index: LogIndex, entry: &LogEntry) {
        while let Some(replaced) = self.configurations.last_entry().filter(|last| *last.key() >= index) {
            replaced.remove();
        }
        if entry.is_configuration {
            // The data shares its allocation with a whole batch or frame.
            self.configurations.insert(index, Bytes::copy_from_slice(&entry.data));
        }
    }

    /// Returns the index and the data of each configuration entry at `indexes`.
    pub fn list_configurations(&self, indexes: RangeInclusive<LogIndex>) -> Vec<(LogIndex, Bytes)> {
        self.configurations.range(indexes).map(|(&index, data)| (index, data.clone())).collect()
    }

    /// Returns the term and the location of each evicted entry from `first_index`.
    pub fn iter_evicted(&self, first_index: LogIndex) -> impl Iterator<Item = (u64, RecordLocation)> {
        (first_index..self.get_first_cached_index())
            .map_while(|index| self.get_term(index).zip(self.get_location(index)))
    }

    /// Puts back the data of the entries that directly precede the cache.
    pub fn extend_cache_backward(&mut self, entries: Vec<LogEntry>) {
        for entry in entries.into_iter().rev() {
            self.cache_bytes += entry.get_size();
            self.cache.push_front(entry);
        }
    }

    /// Drops the data of the entries through `index`.
    pub fn evict_through(&mut self, index: LogIndex) {
        while self.get_first_cached_index() <= index
            && let Some(entry) = self.cache.pop_front()
        {
            self.cache_bytes -= entry.get_size();
        }
    }

    /// Removes the entries through `index`, which a checkpoint must cover.
    pub fn compact_through(&mut self, index: LogIndex) {
        let Some(term) = self.get_term(index).filter(|_| index > self.start_index) else { return };
        self.evict_through(index);
        self.configurations = self.configurations.split_off(&(index + 1));
        self.slots.drain(..(index - self.start_index) as usize);
        (self.start_index, self.start_term) = (index, term);
        if self.slots.len() < self.slots.capacity() / 4 {
            self.slots.shrink_to(self.slots.len() * 2);
        }
    }

    /// Returns the last index that is stored below the WAL byte `position`, or the start index.
    pub fn find_last_index_below(&self, position: u64) -> LogIndex {
        let is_below = |slot: &EntryLocation| slot.location.is_some_and(|location| location.position < position);
        if !self.slots.front().is_some_and(is_below) {
            return self.start_index;
        }
        self.start_index + self.slots.partition_point(is_below) as u64
    }
}

/// Returns the locations of the first of `entries`, through the one that reaches `max_bytes`.
pub(crate) fn take_locations(
    entries: impl Iterator<Item = (u64, RecordLocation)>,
    max_bytes: u64,
) -> Vec<RecordLocation> {
    let mut bytes = 0;
    let locations = entries.map(|(_, location)| location).take_while(|location| {
        let is_below_limit = bytes < max_bytes;
        bytes += u64::from(location.length);
        is_below_limit
    });
    locations.collect()
}

impl Storage for ReplicaLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.start_index {
            return Err(StorageError::Compacted.into());
        }
        if low < self.get_first_cached_index() {
            // The group reads such entries from the WAL and sends them itself.
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let max_size = max_size.into().unwrap_or(u64::MAX);
        let mut size = 0;
        let entries = self.iter_cached(low).take_while(|&(index, entry)| {
            size += entry.get_size();
            index < high && (index == low || size <= max_size)
        });
        Ok(entries.map(|(index, entry)| entry.clone().into_raft(index)).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let error = if index < self.start_index { StorageError::Compacted } else { StorageError::Unavailable };
        self.get_term(index).ok_or(error.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.start_index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    /// Followers fetch snapshots themselves, so `raft-rs` never sends one.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
