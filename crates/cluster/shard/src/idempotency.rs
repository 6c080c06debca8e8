//! Remembers the outputs of writes that carry an `Idempotency-Key`. A second table holds external versions.
//!
//! Records form a queue in log order, cut into chunks. A full chunk never changes, so a checkpoint writes it once, as a
//! file, and the cost of a checkpoint does not grow with the number of remembered keys.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use raftsearch_model::{DocumentKey, LogIndex};
use raftsearch_runtime::Runtime;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::chunk::Chunk;
use crate::command::Stamp;
use crate::{Idempotency, IdempotencyScope};

pub(crate) const FILE_PREFIX: &str = "idempotency-";
/// The most that one entry advances the table's time, so that one wrong stamp cannot expire a key early.
const MAX_STEP_MS: u64 = 60 * 1000;
/// The size at which a chunk of idempotency keys is full.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;
/// The memory of a key and its location in a B-tree.
const LOCATION_BYTES: usize = 40;

/// When the records of a table expire.
#[derive(Clone, Copy)]
pub(crate) struct Retention {
    pub(crate) file_prefix: &'static str,
    /// The age beyond which a record expires while the table has more than `capacity` records.
    pub(crate) min_age_ms: u64,
    pub(crate) max_age_ms: u64,
    pub(crate) capacity: usize,
    /// The size at which a chunk is full.
    pub(crate) chunk_bytes: usize,
}

impl Default for Retention {
    /// That of idempotency keys. The promise is 10 minutes.
    fn default() -> Self {
        const RETENTION_MS: u64 = 15 * 60 * 1000;
        Self {
            file_prefix: FILE_PREFIX,
            min_age_ms: RETENTION_MS,
            max_age_ms: RETENTION_MS,
            capacity: 0,
            chunk_bytes: CHUNK_BYTES,
        }
    }
}

/// A hash of a key and its scope.
pub(crate) type ScopedKey = [u8; 16];

/// Returns the hash of `idempotency` for a write whose first operation is on `document`.
pub(crate) fn compute_scoped_key(idempotency: &Idempotency, document: Option<&DocumentKey>) -> ScopedKey {
    let Idempotency { key, scope } = idempotency;
    let no_document = None::<&DocumentKey>;
    let bytes = match scope {
        IdempotencyScope::Document => postcard::to_stdvec(&(key, document)),
        IdempotencyScope::Shard | IdempotencyScope::FirstPart { .. } => postcard::to_stdvec(&(key, no_document)),
        IdempotencyScope::LaterPart { .. } => postcard::to_stdvec(&(key, no_document, scope)),
        IdempotencyScope::Lookup { scoped_key, .. } | IdempotencyScope::Repetition { scoped_key, .. } => {
            return *scoped_key;
        }
    };
    xxh3_128(&bytes.expect("strings have a known length")).to_le_bytes()
}

/// The first write under a key.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record<'a> {
    pub(crate) key: ScopedKey,
    pub(crate) time_ms: u64,
    /// A hash of the operations.
    pub(crate) fingerprint: u64,
    pub(crate) output: &'a [u8],
}

impl Record<'_> {
    /// Returns the start of the output of a record of an external version.
    pub(crate) fn get_log_index(&self) -> LogIndex {
        self.output.first_chunk().copied().map_or(0, LogIndex::from_le_bytes)
    }
}

/// Time as the log shows it. It advances only between two stamps of one clock, so it never outruns real time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct LogClock {
    time_ms: u64,
    last_stamp: Stamp,
}

/// The part of a table that a checkpoint holds inline.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct TableManifest {
    clock: LogClock,
    pub(crate) chunk_files: Vec<String>,
    open_chunk: Vec<u8>,
}

/// A record's chunk number and byte offset. Chunk numbers are local to the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Location {
    chunk: u32,
    offset: u32,
}

/// The unexpired keys of one shard.
#[derive(Clone, Default)]
pub(crate) struct IdempotencyTable {
    retention: Retention,
    /// The records from `front` on.
    record_count: usize,
    clock: LogClock,
    full_chunks: VecDeque<Arc<Chunk>>,
    open_chunk: Vec<u8>,
    /// The oldest unexpired record. It is in the first full chunk, or in the open chunk if there is none.
    front: Location,
    locations: BTreeMap<ScopedKey, Location>,
}

impl IdempotencyTable {
    pub(crate) fn is_empty(&self) -> bool {
        self.record_count == 0
    }

    /// Restores the table of a checkpoint from `manifest` and the files in `directory`.
    pub(crate) fn load(
        runtime: &Runtime,
        directory: &Path,
        retention: Retention,
        manifest: TableManifest,
    ) -> anyhow::Result<Self> {
        let TableManifest { clock, chunk_files, open_chunk } = manifest;
        let full_chunks: VecDeque<_> = chunk_files
            .into_iter()
            .map(|name| Chunk::load(runtime, directory, retention.file_prefix, name).map(Arc::new))
            .collect::<anyhow::Result<_>>()?;
        let mut table = Self { clock, full_chunks, open_chunk, ..Self::default() };
        table.set_retention(retention)?;
        Ok(table)
    }

    /// Indexes every record of the chunks that `retention` keeps, including those that had been removed.
    pub(crate) fn set_retention(&mut self, retention: Retention) -> anyhow::Result<()> {
        (self.retention, self.front, self.record_count) = (retention, Location::default(), 0);
        self.locations.clear();
        let chunks = self.full_chunks.iter().map(|chunk| chunk.get_records()).chain([&self.open_chunk[..]]);
        for (chunk, records) in (0..).zip(chunks) {
            let mut remaining = records;
            while !remaining.is_empty() {
                let (record, rest) = decode_record(remaining).context("an idempotency record is malformed")?;
                self.locations.insert(record.key, Location { chunk, offset: (records.len() - remaining.len()) as u32 });
                (remaining, self.record_count) = (rest, self.record_count + 1);
            }
        }
        self.remove_expired_records();
        Ok(())
    }

    /// Returns what [`IdempotencyTable::load`] needs once [`IdempotencyTable::get_full_chunks`] are stored.
    pub(crate) fn create_manifest(&self) -> TableManifest {
        let chunk_files = self.full_chunks.iter().map(|chunk| chunk.get_file_name().to_owned()).collect();
        TableManifest { clock: self.clock, chunk_files, open_chunk: self.open_chunk.clone() }
    }

    pub(crate) fn get_full_chunks(&self) -> &VecDeque<Arc<Chunk>> {
        &self.full_chunks
    }

    /// Advances the time to that of an entry, and forgets the keys that have expired by then.
    pub(crate) fn advance_time(&mut self, stamp: Stamp) {
        let last_stamp = self.clock.last_stamp;
        if stamp.clock_id == last_stamp.clock_id {
            // Concurrent proposals may reach the log out of the order of their stamps.
            let Some(step_ms) = stamp.time_ms.checked_sub(last_stamp.time_ms) else { return };
            self.clock.time_ms += step_ms.min(MAX_STEP_MS);
        }
        self.clock.last_stamp = stamp;
        self.remove_expired_records();
    }

    /// Returns the time as the log shows it.
    pub(crate) fn get_time_ms(&self) -> u64 {
        self.clock.time_ms
    }

    /// Returns whether a record of `time_ms` has expired, whatever the record count.
    pub(crate) fn has_expired(&self, time_ms: u64) -> bool {
        self.clock.time_ms.saturating_sub(time_ms) > self.retention.max_age_ms
    }

    /// Removes and returns the oldest full chunk if it is durable. Its first records may have expired.
    pub(crate) fn take_durable_chunk(&mut self) -> Option<Arc<Chunk>> {
        let chunk = self.full_chunks.pop_front_if(|chunk| chunk.is_durable())?;
        for record in iterate_chunk(&chunk.get_records()[self.front.offset as usize..]) {
            if self.locations.get(&record.key).is_some_and(|location| location.chunk == self.front.chunk) {
                self.locations.remove(&record.key);
            }
            self.record_count -= 1;
        }
        self.front = Location { chunk: self.front.chunk.wrapping_add(1), offset: 0 };
        Some(chunk)
    }

    pub(crate) fn estimate_byte_count(&self) -> u64 {
        let chunk_bytes = self.full_chunks.len() * self.retention.chunk_bytes + self.open_chunk.capacity();
        (chunk_bytes + self.record_count * LOCATION_BYTES) as u64
    }

    pub(crate) fn find_record(&self, key: &ScopedKey) -> Option<Record<'_>> {
        Some(decode_record(self.get_records_from(*self.locations.get(key)?))?.0)
    }

    /// Remembers `output` under `key`, instead of any earlier record.
    pub(crate) fn insert_record(&mut self, key: ScopedKey, fingerprint: u64, output: &[u8]) {
        let chunk = self.front.chunk.wrapping_add(self.full_chunks.len() as u32);
        self.locations.insert(key, Location { chunk, offset: self.open_chunk.len() as u32 });
        let record = Record { key, time_ms: self.clock.time_ms, fingerprint, output };
        postcard::to_io(&record, &mut self.open_chunk).expect("writing to a Vec succeeds");
        if self.open_chunk.len() >= self.retention.chunk_bytes {
            self.full_chunks
                .push_back(Arc::new(Chunk::new(self.retention.file_prefix, std::mem::take(&mut self.open_chunk))));
        }
        self.record_count += 1;
        self.remove_expired_records();
    }

    /// Removes the records that would expire if the table were over its capacity. Those of the first chunk return in
    /// [`IdempotencyTable::load`], unless [`IdempotencyTable::advance_front`] follows.
    pub(crate) fn trim_records(&mut self) {
        let capacity = std::mem::take(&mut self.retention.capacity);
        self.remove_expired_records();
        self.retention.capacity = capacity;
    }

    pub(crate) fn get_front_offset(&self) -> u32 {
        self.front.offset
    }

    /// Removes the records of a loaded table that precede `offset` in its first chunk.
    pub(crate) fn advance_front(&mut self, offset: u32) {
        self.remove_records(|table, _| table.front.chunk == 0 && table.front.offset < offset);
    }

    pub(crate) fn get_file_prefix(&self) -> &'static str {
        self.retention.file_prefix
    }

    /// Returns the unexpired records, oldest first, including replaced ones, without the prefix for which `is_skipped`.
    pub(crate) fn iterate_records(&self, is_skipped: impl Fn(&Record<'_>) -> bool) -> impl Iterator<Item = Record<'_>> {
        let chunks = self.full_chunks.iter().map(|chunk| chunk.get_records()).chain([&self.open_chunk[..]]);
        let starts_skipped = |records: &&[u8]| decode_record(records).is_some_and(|(first, _)| is_skipped(&first));
        let skipped_count = chunks.clone().skip(1).take_while(starts_skipped).count();
        let chunks = [self.get_records_from(self.front)].into_iter().chain(chunks.skip(1)).skip(skipped_count);
        let records = chunks.flat_map(iterate_chunk);
        records.skip_while(move |record| is_skipped(record))
    }

    /// Returns the rest of a chunk.
    fn get_records_from(&self, location: Location) -> &[u8] {
        let chunk = self.full_chunks.get(location.chunk.wrapping_sub(self.front.chunk) as usize);
        &chunk.map_or(&self.open_chunk[..], |chunk| chunk.get_records())[location.offset as usize..]
    }

    fn remove_expired_records(&mut self) {
        self.remove_records(|table, record| {
            let Retention { min_age_ms, max_age_ms, capacity, .. } = table.retention;
            let age_limit_ms = if table.record_count > capacity { min_age_ms } else { max_age_ms };
            table.clock.time_ms.saturating_sub(record.time_ms) > age_limit_ms
        });
    }

    /// Removes the oldest record while `is_removed`.
    fn remove_records(&mut self, is_removed: impl Fn(&Self, &Record<'_>) -> bool) {
        loop {
            let records = self.get_records_from(self.front);
            let Some((record, rest)) = decode_record(records) else { return };
            if !is_removed(self, &record) {
                return;
            }
            let (key, record_bytes, is_last) = (record.key, records.len() - rest.len(), rest.is_empty());
            // A loaded chunk may hold an expired record whose key was used again.
            if self.locations.get(&key) == Some(&self.front) {
                self.locations.remove(&key);
            }
            self.record_count -= 1;
            self.front.offset += record_bytes as u32;
            if is_last {
                self.front = Location { chunk: self.front.chunk.wrapping_add(1), offset: 0 };
                if self.full_chunks.pop_front().is_none() {
                    self.open_chunk = Vec::new();
                }
            }
        }
    }
}

pub(crate) fn iterate_chunk(mut records: &[u8]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        let record;
        (record, records) = decode_record(records)?;
        Some(record)
    })
}

fn decode_record(records: &[u8]) -> Option<(Record<'_>, &[u8])> {
    postcard::take_from_bytes(records).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE_MS: u64 = 60 * 1000;

    #[test]
    fn a_key_expires_after_the_retention_and_frees_its_memory() {
        let mut table = IdempotencyTable::default();
        let create_key = |minute: u64| u128::from(minute).to_le_bytes();
        for minute in 0..60 {
            table.advance_time(Stamp { clock_id: 1, time_ms: minute * MINUTE_MS });
            if minute < 40 {
                table.insert_record(create_key(minute), minute, &[7; CHUNK_BYTES / 3]);
            }
            for earlier in 0..=minute.min(39) {
                let fingerprint = table.find_record(&create_key(earlier)).map(|record| record.fingerprint);
                assert_eq!(fingerprint, (minute - earlier <= 15).then_some(earlier));
            }
        }
        assert!(table.locations.is_empty() && table.full_chunks.is_empty() && table.open_chunk.is_empty());
    }

    #[test]
    fn differing_clocks_and_one_jump_expire_nothing() {
        let mut table = IdempotencyTable::default();
        table.insert_record([1; 16], 1, &[]);
        for round in 0..100 {
            table.advance_time(Stamp { clock_id: 1, time_ms: round });
            table.advance_time(Stamp { clock_id: 2, time_ms: 1000 * MINUTE_MS + round });
        }
        table.advance_time(Stamp { clock_id: 2, time_ms: u64::MAX });
        assert!(table.find_record(&[1; 16]).is_some());
    }
}
