//! Rebuilds the replicas' state from a suffix of the WAL.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use raftsearch_model::LogIndex;
use raftsearch_wal::{Record, RecordLocation};

use crate::log::{LogEntry, ReplicaLog};
use crate::record::{HardState, ReplicaRecord, WalRecord};
use crate::{GroupId, ReplicaId};

/// A replica that the WAL describes.
pub(crate) struct RestoredReplica {
    pub record: ReplicaRecord,
    /// Where `record` is stored.
    pub location: RecordLocation,
    pub log: ReplicaLog,
}

#[derive(Default)]
pub(crate) struct RestoredNode {
    pub replicas: Vec<RestoredReplica>,
    pub tombstones: BTreeMap<GroupId, ReplicaId>,
    /// The oldest record with tombstones.
    pub tombstone_location: Option<RecordLocation>,
}

/// One group's records so far. Entries may precede the replica record, whose older version may have been released.
#[derive(Default)]
struct ReplayedGroup {
    record: Option<(ReplicaRecord, RecordLocation)>,
    hard_state: HardState,
    first_index: LogIndex,
    entries: Vec<(LogEntry, RecordLocation)>,
}

impl ReplayedGroup {
    fn add_entry(&mut self, index: LogIndex, entry: LogEntry, location: RecordLocation) {
        match index.checked_sub(self.first_index).filter(|&offset| offset <= self.entries.len() as u64) {
            Some(offset) => match self.entries.get_mut(offset as usize) {
                // The entry was written again so that its old segment could be released.
                Some(existing) if existing.0.term == entry.term => return existing.1 = location,
                _ => self.entries.truncate(offset as usize),
            },
            None => {
                self.entries.clear();
                self.first_index = index;
            }
        }
        self.entries.push((entry, location));
    }

    fn set_hard_state(&mut self, state: HardState) {
        self.hard_state = HardState { commit_index: state.commit_index.max(self.hard_state.commit_index), ..state };
    }

    fn restore(self, mut record: ReplicaRecord, location: RecordLocation) -> anyhow::Result<RestoredReplica> {
        let checkpoint = &record.checkpoint;
        checkpoint.configuration.validate()?;
        let mut log = ReplicaLog::new(checkpoint.index, checkpoint.term);
        let mut entries = (self.first_index..).zip(self.entries).peekable();
        if let Some((index, (entry, _))) = entries.next_if(|(index, _)| *index <= checkpoint.index) {
            log = ReplicaLog::new(index, entry.term);
        }
        for (index, (entry, location)) in entries {
            ensure!(index == log.get_last_index() + 1, "the entries before index {index} are missing");
            let term = entry.term;
            log.append(index, entry);
            log.set_location(index, term, location);
        }
        ensure!(
            log.get_term(checkpoint.index) == Some(checkpoint.term),
            "the log does not contain the checkpoint's index {}",
            checkpoint.index
        );
        log.evict_through(checkpoint.index);
        let commit_index = self.hard_state.commit_index.max(checkpoint.index);
        ensure!(commit_index <= log.get_last_index(), "the committed entry {commit_index} is missing");
        record.hard_state = HardState { commit_index, ..self.hard_state };
        Ok(RestoredReplica { record, location, log })
    }
}

/// Returns the replicas and tombstones that `records` describe.
pub(crate) fn replay_records(records: Vec<Record>) -> anyhow::Result<RestoredNode> {
    let mut groups = BTreeMap::<GroupId, ReplayedGroup>::new();
    let mut node = RestoredNode::default();
    for Record { location, kind, payload } in records {
        let sequence = location.sequence;
        match WalRecord::decode(kind, &payload).with_context(|| format!("WAL record {sequence} is invalid"))? {
            WalRecord::Entry(header, data) => {
                let group = groups.entry(header.group).or_default();
                group.hard_state.commit_index = group.hard_state.commit_index.max(header.commit_index);
                group.add_entry(header.index, header.create_entry(data), location);
            }
            WalRecord::HardState(group, state) => groups.entry(group).or_default().set_hard_state(state),
            WalRecord::Replica(record) => {
                let group = groups.entry(record.group).or_default();
                if record.resets_log {
                    *group = ReplayedGroup::default();
                }
                group.set_hard_state(record.hard_state);
                group.record = Some((record, location));
            }
            WalRecord::Tombstones(tombstones) => {
                node.tombstone_location.get_or_insert(location);
                for (group, replica) in tombstones {
                    let highest = node.tombstones.entry(group).or_default();
                    *highest = replica.max(*highest);
                }
            }
        }
    }
    for (id, mut group) in groups {
        let tombstone = node.tombstones.get(&id).copied().unwrap_or(0);
        if let Some((record, location)) = group.record.take().filter(|(record, _)| record.replica > tombstone) {
            let replica = group.restore(record, location).with_context(|| format!("the WAL of group {id} is invalid"));
            node.replicas.push(replica?);
        }
    }
    Ok(node)
}
