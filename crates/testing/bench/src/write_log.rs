//! The acknowledged writes of each document, from which its state at any log index follows.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use raftsearch_model::{Change, Document, LogIndex, merge_chunks};
use raftsearch_workload::{Corpus, Write, WriteKind};

const PARTITION_COUNT: u64 = 256;

/// A live version of a document.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct State {
    /// 0 for the loaded version, whose log index is not recorded.
    pub version: LogIndex,
    pub revision: u64,
    /// The index of the last patch since the put. Every patch sets the same fields.
    patch: Option<u64>,
    /// The indexes of the writes that have added a chunk since the put.
    chunk_writes: Vec<u64>,
}

impl State {
    pub const LOADED: Self = Self { version: 0, revision: 0, patch: None, chunk_writes: Vec::new() };

    pub fn generate_document(&self, corpus: &Corpus, index: u64) -> Document {
        let mut content = corpus.generate_revision(index, self.revision);
        for &write_index in self.patch.iter().chain(&self.chunk_writes) {
            let Change::Patch(patch) = corpus.generate_operation(&corpus.generate_write(write_index)).change else {
                unreachable!("write {write_index} is a patch")
            };
            content.metadata = content.metadata.merge_patch(&patch.metadata);
            content.chunks = merge_chunks(content.chunks, patch.chunks, &[]);
        }
        Document { key: corpus.get_key(index), version: self.version, content }
    }
}

struct Acknowledgement {
    version: LogIndex,
    write_index: u64,
    kind: WriteKind,
    revision: Option<u64>,
    /// The write log's clock when the acknowledgement arrived.
    time: u64,
}

#[derive(Default)]
struct DocumentLog {
    /// Sorted by version.
    acknowledgements: Vec<Acknowledgement>,
    started_count: u64,
    settled_count: u64,
    has_started_delete: bool,
}

/// What the acknowledged writes have made of a document.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Snapshot {
    /// The version of the last write, or 0.
    pub version: LogIndex,
    /// The revision of the last put.
    pub revision: u64,
    pub is_live: bool,
    /// The number of writes that were ever started, if none is in flight.
    pub settled_count: Option<u64>,
}

pub(crate) struct WriteLog {
    loaded_count: u64,
    partitions: Vec<Mutex<HashMap<u64, DocumentLog>>>,
    /// The number of acknowledgements so far.
    clock: AtomicU64,
}

impl WriteLog {
    pub fn new(loaded_count: u64) -> Self {
        let partitions = (0..PARTITION_COUNT).map(|_| Mutex::default()).collect();
        Self { loaded_count, partitions, clock: AtomicU64::new(0) }
    }

    fn lock_partition(&self, document: u64) -> MutexGuard<'_, HashMap<u64, DocumentLog>> {
        self.partitions[(document % PARTITION_COUNT) as usize].lock()
    }

    /// Returns a time that is later than that of every acknowledgement so far, and of no later one.
    pub fn get_time(&self) -> u64 {
        self.clock.load(SeqCst)
    }

    pub fn begin_write(&self, write: &Write) {
        let mut partition = self.lock_partition(write.document);
        let log = partition.entry(write.document).or_default();
        log.started_count += 1;
        log.has_started_delete |= write.kind == WriteKind::Delete;
    }

    /// Records that `write` was applied at `version`, or will never be.
    pub fn settle_write(&self, write: &Write, version: Option<LogIndex>) {
        let mut partition = self.lock_partition(write.document);
        let log = partition.entry(write.document).or_default();
        log.settled_count += 1;
        if let Some(version) = version {
            let (time, revision) = (self.clock.fetch_add(1, SeqCst), write.get_revision());
            let index = log.acknowledgements.partition_point(|earlier| earlier.version <= version);
            let acknowledgement =
                Acknowledgement { version, write_index: write.index, kind: write.kind, revision, time };
            log.acknowledgements.insert(index, acknowledgement);
        }
    }

    pub fn has_started_delete(&self, document: u64) -> bool {
        self.lock_partition(document).get(&document).is_some_and(|log| log.has_started_delete)
    }

    /// Returns a write, acknowledged before `time`, that deleted or superseded `version` of `document`.
    pub fn find_superseding_write(&self, document: u64, version: LogIndex, time: u64) -> Option<(WriteKind, LogIndex)> {
        let partition = self.lock_partition(document);
        let newest_first = partition.get(&document)?.acknowledgements.iter().rev();
        newest_first
            .take_while(|write| {
                write.version > version || (write.version == version && write.kind == WriteKind::Delete)
            })
            .find(|write| write.time < time)
            .map(|write| (write.kind, write.version))
    }

    pub fn get_snapshot(&self, document: u64) -> Snapshot {
        let mut partition = self.lock_partition(document);
        let log = partition.entry(document).or_default();
        let is_loaded = document < self.loaded_count;
        Snapshot {
            version: log.acknowledgements.last().map_or(0, |write| write.version),
            revision: log.acknowledgements.iter().rev().find_map(|write| write.revision).unwrap_or(0),
            is_live: log.acknowledgements.last().map_or(is_loaded, |write| write.kind != WriteKind::Delete),
            settled_count: (log.started_count == log.settled_count).then_some(log.settled_count),
        }
    }

    /// Returns each state of `document` with the log index from which it holds, oldest first. `None` is absence.
    pub fn list_states(&self, document: u64) -> Vec<(LogIndex, Option<State>)> {
        let mut state = (document < self.loaded_count).then_some(State::LOADED);
        let mut states = vec![(0, state.clone())];
        for write in self.lock_partition(document).get(&document).iter().flat_map(|log| &log.acknowledgements) {
            let version = write.version;
            state = match (write.kind, write.revision) {
                (_, Some(revision)) => Some(State { version, revision, ..State::LOADED }),
                (WriteKind::Patch, _) => state.map(|state| State { version, patch: Some(write.write_index), ..state }),
                (WriteKind::AddChunk, _) => state.map(|mut state| {
                    state.chunk_writes.push(write.write_index);
                    State { version, ..state }
                }),
                _ => None,
            };
            states.push((version, state.clone()));
        }
        states
    }

    /// Returns the documents that were ever written, in ascending order.
    pub fn list_documents(&self) -> Vec<u64> {
        let mut documents = Vec::new();
        self.partitions.iter().for_each(|partition| documents.extend(partition.lock().keys()));
        documents.sort_unstable();
        documents
    }

    /// Returns the index and the version of every acknowledged write.
    pub fn list_acknowledged_writes(&self) -> Vec<(u64, LogIndex)> {
        let mut writes = Vec::new();
        for partition in &self.partitions {
            let partition = partition.lock();
            let acknowledgements = partition.values().flat_map(|log| &log.acknowledgements);
            writes.extend(acknowledgements.map(|write| (write.write_index, write.version)));
        }
        writes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acknowledge(write_log: &WriteLog, index: u64, kind: WriteKind, version: LogIndex) {
        let write = Write { index, kind, document: 0, tenant: 0, agent: 0, has_follow_up: false };
        write_log.begin_write(&write);
        write_log.settle_write(&write, Some(version));
    }

    #[test]
    fn states_follow_versions_and_not_the_order_of_acknowledgements() {
        let write_log = WriteLog::new(1);
        acknowledge(&write_log, 0, WriteKind::Delete, 30);
        acknowledge(&write_log, 1, WriteKind::Patch, 20);
        acknowledge(&write_log, 2, WriteKind::Replace, 10);
        let replaced = State { version: 10, revision: 3, ..State::LOADED };
        let patched = State { version: 20, patch: Some(1), ..replaced.clone() };
        assert_eq!(
            write_log.list_states(0),
            [(0, Some(State::LOADED)), (10, Some(replaced)), (20, Some(patched)), (30, None)]
        );
        assert_eq!(
            write_log.get_snapshot(0),
            Snapshot { version: 30, revision: 3, is_live: false, settled_count: Some(3) }
        );
    }

    #[test]
    fn only_writes_acknowledged_before_a_search_make_its_hits_stale() {
        let write_log = WriteLog::new(1);
        acknowledge(&write_log, 0, WriteKind::Replace, 10);
        let time = write_log.get_time();
        acknowledge(&write_log, 1, WriteKind::Delete, 20);
        assert_eq!(write_log.find_superseding_write(0, 5, time), Some((WriteKind::Replace, 10)));
        assert_eq!(write_log.find_superseding_write(0, 10, time), None);
        assert_eq!(write_log.find_superseding_write(0, 10, write_log.get_time()), Some((WriteKind::Delete, 20)));
    }
}
