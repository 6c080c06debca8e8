//! The entries of a replica that are not yet published, and the proposals that wait for them.

use std::collections::VecDeque;

use bytes::Bytes;
use raftsearch_model::LogIndex;
use tokio::sync::oneshot;

use crate::log::LogEntry;
use crate::wire::Position;
use crate::{Applied, ProposeError};

pub(crate) type ProposalSender = oneshot::Sender<Result<Applied, ProposeError>>;

/// The driver appends at the back, and the applier removes from the front.
pub(crate) struct Tail {
    /// The entry before the first one of `entries`.
    pub applied: Position,
    /// The entries through this index are committed, so they may be applied.
    pub commit_index: LogIndex,
    entries: VecDeque<LogEntry>,
    bytes: u64,
    /// Ordered by term, then by index.
    proposals: VecDeque<(Position, ProposalSender)>,
}

/// A proposal's result that is ready to be sent.
pub(crate) type Resolution = (ProposalSender, Result<Applied, ProposeError>);

impl Tail {
    pub fn new(applied: Position) -> Self {
        Self { applied, commit_index: applied.index, entries: VecDeque::new(), bytes: 0, proposals: VecDeque::new() }
    }

    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (LogIndex, &LogEntry)> {
        (self.applied.index + 1..).zip(&self.entries)
    }

    pub fn get_last_position(&self) -> Position {
        let term = self.entries.back().map_or(self.applied.term, |entry| entry.term);
        Position { index: self.applied.index + self.entries.len() as u64, term }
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

    /// Returns the next committed entries: at least one if there is any, and otherwise at most `max_bytes`.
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
            let Some(entry) = self.entries.pop_front() else { break };
            self.bytes -= entry.get_size();
            let applied = Position { index: self.applied.index + 1, term: entry.term };
            self.applied = applied;
            // Terms never decrease along the committed log, so no entry of an older term can follow.
            while let Some((_, sender)) = self.proposals.pop_front_if(|(position, _)| position.term < applied.term) {
                resolutions.push((sender, Err(ProposeError::Dropped)));
            }
            if let Some((_, sender)) = self.proposals.pop_front_if(|(position, _)| *position == applied) {
                resolutions.push((sender, Ok(Applied { index: applied.index, output })));
            }
        }
        resolutions
    }

    /// Drops all entries, and gives all proposals the outcome `Unknown`.
    pub fn clear(&mut self) {
        *self = Self::new(self.applied);
    }
}
