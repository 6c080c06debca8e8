//! Rebuilds the replicas' state from a suffix of the WAL.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use raftsearch_identity::Log;
use raftsearch_model::LogIndex;
use raftsearch_wal::{Record, RecordLocation, WalError};

use crate::log::{LogEntry, ReplicaLog};
use crate::record::{HardState, ReplicaRecord, WalRecord, read_entry};
use crate::{GroupId, ReplicaId};

/// A replica that the WAL describes.
pub(crate) struct RestoredReplica {
    pub record: ReplicaRecord,
    /// Where `record` is stored.
    pub location: RecordLocation,
    pub log: ReplicaLog,
    /// See [`WalRecord::RefusedTerm`].
    pub refused_term: Option<u64>,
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
    refused_term: Option<u64>,
    /// It has no data, because a checkpoint may cover gigabytes of entries. Its start term is unknown.
    log: ReplicaLog,
}

impl ReplayedGroup {
    fn add_entry(&mut self, index: LogIndex, entry: &LogEntry, location: RecordLocation) {
        let term = entry.term;
        if !(self.log.get_start_index() + 1..=self.log.get_last_index() + 1).contains(&index) {
            self.log = ReplicaLog::new(index - 1, 0);
        }
        if self.log.get_term(index) == Some(term) {
            // The entry was written again so that its old segment could be released.
            self.log.set_location(index, term, location);
        } else {
            self.log.append_evicted(index, entry, location);
        }
    }

    fn set_hard_state(&mut self, state: HardState) {
        self.hard_state = HardState { commit_index: state.commit_index.max(self.hard_state.commit_index), ..state };
    }

    fn restore(self, mut record: ReplicaRecord, location: RecordLocation) -> anyhow::Result<RestoredReplica> {
        let checkpoint = &record.checkpoint;
        checkpoint.configuration.validate()?;
        let (mut log, first_index) = (self.log, checkpoint.index + 1);
        if log.get_start_index() == log.get_last_index() {
            log = ReplicaLog::new(checkpoint.index, checkpoint.term);
        } else if log.get_start_index() < checkpoint.index {
            log.compact_through(log.get_start_index() + 1);
        } else {
            ensure!(log.get_start_index() == checkpoint.index, "entry {first_index} is missing");
            log.set_start_term(checkpoint.term);
        }
        ensure!(
            log.get_term(checkpoint.index) == Some(checkpoint.term),
            "the log does not contain the checkpoint's index {}",
            checkpoint.index
        );
        let commit_index = self.hard_state.commit_index.max(checkpoint.index);
        ensure!(commit_index <= log.get_last_index(), "the committed entry {commit_index} is missing");
        record.hard_state = HardState { commit_index, ..self.hard_state };
        Ok(RestoredReplica { record, location, log, refused_term: self.refused_term })
    }
}

/// The records so far.
#[derive(Default)]
pub(crate) struct Replay {
    groups: BTreeMap<GroupId, ReplayedGroup>,
    node: RestoredNode,
}

impl Replay {
    pub fn add_record(&mut self, Record { location, kind, payload }: Record) -> anyhow::Result<()> {
        let (Self { groups, node }, sequence) = (self, location.sequence);
        match WalRecord::decode(kind, &payload).with_context(|| format!("WAL record {sequence} is invalid"))? {
            WalRecord::Entry(header, data) => {
                ensure!(header.index > 0, "WAL record {sequence} has the log index 0");
                let group = groups.entry(header.group).or_default();
                group.hard_state.commit_index = group.hard_state.commit_index.max(header.commit_index);
                group.add_entry(header.index, &header.create_entry(data), location);
            }
            WalRecord::HardState(group, state) => groups.entry(group).or_default().set_hard_state(state),
            WalRecord::RefusedTerm(group, term) => groups.entry(group).or_default().refused_term = term,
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
        Ok(())
    }

    /// Returns the tombstones and the replicas, whose logs have no data yet.
    pub fn finish(self) -> anyhow::Result<RestoredNode> {
        let mut node = self.node;
        for (id, mut group) in self.groups {
            let tombstone = node.tombstones.get(&id).copied().unwrap_or(0);
            if let Some((record, location)) = group.record.take().filter(|(record, _)| record.replica > tombstone) {
                let replica =
                    group.restore(record, location).with_context(|| format!("the WAL of group {id} is invalid"));
                node.replicas.push(replica?);
            }
        }
        Ok(node)
    }
}

/// Returns the replicas and tombstones of the records that `read_records` passes to its argument, without any data.
pub(crate) fn replay_records(
    read_records: impl FnOnce(&mut dyn FnMut(Record)) -> Result<(), WalError>,
) -> anyhow::Result<RestoredNode> {
    let (mut replay, mut result) = (Replay::default(), Ok(()));
    read_records(&mut |record| {
        if result.is_ok() {
            result = replay.add_record(record);
        }
    })?;
    result.and_then(|()| replay.finish())
}

/// Returns the replicas and tombstones that `wal` describes, with the data of the uncommitted entries. It blocks.
pub(crate) fn replay_log(wal: &Log) -> anyhow::Result<RestoredNode> {
    let mut node = replay_records(|visit| wal.replay_records(visit))?;
    for RestoredReplica { record, log, .. } in &mut node.replicas {
        let entries = (record.hard_state.commit_index + 1..=log.get_last_index()).map(|index| {
            read_entry(wal, record.group, index, log.get_location(index).expect("a replayed entry has a location"))
        });
        log.extend_cache_backward(entries.collect::<anyhow::Result<_>>()?);
    }
    Ok(node)
}
