//! Collects the records of all groups into batches, and keeps one batch in flight.

use std::future::pending;
use std::time::Duration;

use raftsearch_identity::Log;
use raftsearch_model::LogIndex;
use raftsearch_runtime::{BoxFuture, Runtime};
use raftsearch_wal::{Batch, RecordLocation, RefusedBatch, Sequence};

use crate::GroupId;
use crate::record::WalRecord;

const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Counts batches from 1. A batch is atomic, and batches become durable in order.
pub(crate) type BatchNumber = u64;

/// Who waits for a record to become durable.
#[derive(Clone, Copy)]
pub(crate) enum RecordOwner {
    Entry { group: GroupId, index: LogIndex, term: u64 },
    HardState(GroupId),
    Replica(GroupId),
    Tombstones,
}

struct Append {
    owners: Vec<RecordOwner>,
    /// The driver's ticks since the append started.
    tick_count: u64,
    /// The writer's byte count at the end of the batch.
    end_bytes: u64,
    locations: BoxFuture<'static, Vec<RecordLocation>>,
}

pub(crate) struct LogWriter {
    runtime: Runtime,
    log: Log,
    batch: Batch,
    owners: Vec<RecordOwner>,
    append: Option<Append>,
    durable_batch: BatchNumber,
    durable_sequence: Sequence,
    written_bytes: u64,
    durable_bytes: u64,
    entry_count: u64,
}

impl LogWriter {
    pub fn new(runtime: Runtime, log: Log) -> Self {
        let (batch, durable_sequence) = (Batch::default(), log.get_synced_sequence());
        Self {
            runtime,
            log,
            batch,
            owners: Vec::new(),
            append: None,
            durable_batch: 0,
            durable_sequence,
            written_bytes: 0,
            durable_bytes: 0,
            entry_count: 0,
        }
    }

    pub fn get_log(&self) -> &Log {
        &self.log
    }

    /// Adds `record` to the next batch, and returns that batch's number.
    pub fn write(&mut self, record: &WalRecord) -> BatchNumber {
        let previous_bytes = self.batch.get_byte_count();
        record.encode_into(&mut self.batch);
        self.written_bytes += (self.batch.get_byte_count() - previous_bytes) as u64;
        self.owners.push(match record {
            WalRecord::Entry(header, _) => {
                self.entry_count += 1;
                RecordOwner::Entry { group: header.group, index: header.index, term: header.term }
            }
            WalRecord::HardState(group, _) | WalRecord::RefusedTerm(group, _) => RecordOwner::HardState(*group),
            WalRecord::Replica(record) => RecordOwner::Replica(record.group),
            WalRecord::Tombstones(_) => RecordOwner::Tombstones,
        });
        self.get_last_batch()
    }

    /// Returns the batch that contains the newest record.
    pub fn get_last_batch(&self) -> BatchNumber {
        self.durable_batch + u64::from(self.append.is_some()) + u64::from(!self.owners.is_empty())
    }

    pub fn get_durable_batch(&self) -> BatchNumber {
        self.durable_batch
    }

    pub fn is_durable(&self, batch: BatchNumber) -> bool {
        batch <= self.durable_batch
    }

    /// Returns the number of entry records since the start.
    pub fn get_entry_count(&self) -> u64 {
        self.entry_count
    }

    /// Returns the bytes of all records since the start.
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Returns the bytes of the records that are not durable yet.
    pub fn get_pending_bytes(&self) -> u64 {
        self.written_bytes - self.durable_bytes
    }

    /// Returns the last sequence that [`Self::wait_until_appended`] has returned, or that was replayed.
    pub fn get_durable_sequence(&self) -> Sequence {
        self.durable_sequence
    }

    /// Counts one tick, and returns the age in ticks of the batch in flight, or 0.
    pub fn count_tick(&mut self) -> u64 {
        self.append.as_mut().map_or(0, |append| {
            append.tick_count += 1;
            append.tick_count
        })
    }

    pub fn is_appending(&self) -> bool {
        self.append.is_some()
    }

    /// Returns whether records wait for the next batch.
    pub fn has_queued_records(&self) -> bool {
        !self.owners.is_empty()
    }

    /// Starts the next batch, unless it is empty or another is in flight. Returns whether it did.
    pub fn flush(&mut self) -> bool {
        if self.append.is_some() || self.owners.is_empty() {
            return false;
        }
        let first_attempt = self.log.append(std::mem::take(&mut self.batch));
        let (runtime, log) = (self.runtime.clone(), self.log.clone());
        let locations = Box::pin(async move {
            let mut result = first_attempt.await;
            loop {
                match result {
                    Ok(locations) => return locations,
                    Err(RefusedBatch { batch, .. }) => {
                        runtime.sleep(FULL_DISK_RETRY_INTERVAL).await;
                        result = log.append(batch).await;
                    }
                }
            }
        });
        self.append = Some(Append {
            owners: std::mem::take(&mut self.owners),
            tick_count: 0,
            end_bytes: self.written_bytes,
            locations,
        });
        true
    }

    /// Waits for the batch in flight, and returns its records. Dropping the future loses nothing.
    pub async fn wait_until_appended(&mut self) -> impl Iterator<Item = (RecordOwner, RecordLocation)> + use<> {
        let Some(append) = &mut self.append else { return pending().await };
        let locations = (&mut append.locations).await;
        let owners = std::mem::take(&mut append.owners);
        self.durable_bytes = append.end_bytes;
        self.append = None;
        self.durable_batch += 1;
        self.durable_sequence = locations.last().map_or(self.durable_sequence, |location| location.sequence);
        owners.into_iter().zip(locations)
    }
}
