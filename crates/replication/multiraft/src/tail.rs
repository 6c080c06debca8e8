//! The entries of a replica that are not yet published, and the proposals that wait for them.

use std::collections::VecDeque;

use bytes::Bytes;
use raftsearch_model::LogIndex;
use raftsearch_wal::RecordLocation;
use tokio::sync::oneshot;

use crate::log::{LogEntry, take_locations};
use crate::wire::Position;
use crate::{Applied, ProposeError};

pub(crate) type ProposalSender = oneshot::Sender<Result<Applied, ProposeError>>;

/// The driver appends at the back, and the applier removes from the front.
pub(crate) struct Tail {
    /// The entry before the first one of `evicted` and `entries`.
    pub applied: Position,
    /// The entries through this index are committed, so they may be applied.
    pub commit_index: LogIndex,
    /// The term and the WAL location of the committed entries before `entries`. After failed checkpoints, those that a
    /// replica applies again when it opens may exceed the memory.
    evicted: VecDeque<(u64, RecordLocation)>,
    entries: VecDeque<LogEntry>,
    /// It includes the evicted entries.
    bytes: u64,
    /// Ordered by term, then by index.
    proposals: VecDeque<(Position, ProposalSender)>,
}

/// A proposal's result that is ready to be sent.
pub(crate) type Resolution = (ProposalSender, Result<Applied, ProposeError>);

impl Tail {
    pub fn new(applied: Position) -> Self {
        Self {
            applied,
            commit_index: applied.index,
            evicted: VecDeque::new(),
            entries: VecDeque::new(),
            bytes: 0,
            proposals: VecDeque::new(),
        }
    }

    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    /// Returns the index after which [`Self::iter_entries`] begins.
    pub fn get_last_evicted_index(&self) -> LogIndex {
        self.applied.index + self.evicted.len() as u64
    }

    /// Returns whether an unapplied entry above `index` is evicted.
    pub fn has_evicted_entry_above(&self, index: LogIndex) -> bool {
        self.get_last_evicted_index() > index.max(self.applied.index)
    }

    /// Appends a committed entry without its data. It precedes any [`Self::append`].
    pub fn append_evicted(&mut self, term: u64, location: RecordLocation) {
        self.bytes += u64::from(location.length);
        self.evicted.push_back((term, location));
    }

    /// Returns the locations of the next evicted entries, which have about `max_bytes`.
    pub fn list_evicted(&self, max_bytes: u64) -> Vec<RecordLocation> {
        take_locations(self.evicted.iter().copied(), max_bytes)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (LogIndex, &LogEntry)> {
        (self.get_last_evicted_index() + 1..).zip(&self.entries)
    }

    pub fn get_last_position(&self) -> Position {
        let evicted_term = self.evicted.back().map_or(self.applied.term, |&(term, _)| term);
        let term = self.entries.back().map_or(evicted_term, |entry| entry.term);
        Position { index: self.get_last_evicted_index() + self.entries.len() as u64, term }
    }

    /// Stores `entry` at `index`, and removes the previous entries from that index on. Their proposals keep waiting,
    /// because another replica may still commit them.
    pub fn append(&mut self, index: LogIndex, entry: LogEntry) {
        while self.get_last_position().index >= index
            && let Some(removed) = self.entries.pop_back()
        {
            self.bytes -= removed.get_size();
        }
        self.bytes += entry.get_size();
        self.entries.push_back(entry);
    }

    pub fn add_proposal(&mut self, position: Position, sender: ProposalSender) {
        self.proposals.push_back((position, sender));
    }

    pub fn has_proposals(&self) -> bool {
        !self.proposals.is_empty()
    }

    /// Gives the outcome `Unknown` to the proposals above `index`.
    pub fn abandon_proposals_above(&mut self, index: LogIndex) {
        self.proposals.retain(|(position, _)| position.index <= index);
    }

    /// Returns the next committed entries in memory: at least one if there is any, and otherwise at most `max_bytes`.
    pub fn copy_committed(&self, max_bytes: u64) -> Vec<LogEntry> {
        let mut bytes = 0;
        let entries = self.iter_entries().take_while(|&(index, entry)| {
            let is_first = bytes == 0;
            bytes += entry.get_size();
            index <= self.commit_index && (is_first || bytes <= max_bytes)
        });
        entries.map(|(_, entry)| entry.clone()).collect()
    }

    /// Removes one published entry for each of `outputs`, and returns the proposals that this decides.
    pub fn remove_published(&mut self, outputs: Vec<Bytes>) -> Vec<Resolution> {
        let mut resolutions = Vec::new();
        for output in outputs {
            let evicted = self.evicted.pop_front().map(|(term, location)| (term, u64::from(location.length)));
            let removed = evicted.or_else(|| self.entries.pop_front().map(|entry| (entry.term, entry.get_size())));
            let Some((term, bytes)) = removed else { break };
            self.bytes -= bytes;
            let applied = Position { index: self.applied.index + 1, term };
            self.applied = applied;
            // Terms never decrease along the committed log, so no entry of an older term can follow.
            while let Some((_, sender)) = self.proposals.pop_front_if(|(position, _)| position.term < applied.term) {
                resolutions.push((sender, Err(ProposeError::Dropped)));
            }
            if let Some((_, sender)) = self.proposals.pop_front_if(|(position, _)| *position == applied) {
                resolutions.push((sender, Ok(Applied { index: applied.index, output })));
            }
        }
        if self.evicted.is_empty() {
            self.evicted.shrink_to_fit();
        }
        resolutions
    }

    /// Drops all entries, and gives all proposals the outcome `Unknown`.
    pub fn clear(&mut self) {
        *self = Self::new(self.applied);
    }
}
