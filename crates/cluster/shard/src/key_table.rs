//! A shard's idempotency keys or external versions: the recent ones in memory, and the others in checkpoint files.
//!
//! Once a chunk is durable, only 8 bytes of each of its keys stay in memory. A retry reads the chunk again, and so does a
//! new key with a probability of the key count divided by 2^40. Which keys are in memory is not replicated state.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use raftsearch_model::LogIndex;
use raftsearch_runtime::Runtime;

use crate::chunk::Chunk;
use crate::command::Stamp;
use crate::idempotency::{IdempotencyTable, Record, Retention, ScopedKey, TableManifest, iterate_chunk};

/// The low bits of an index entry, which number its chunk. They wrap around long after the chunk has expired.
const CHUNK_MASK: u64 = (1 << 24) - 1;

#[derive(Clone)]
struct StoredChunk {
    /// It has no records.
    file: Arc<Chunk>,
    record_count: usize,
    last_time_ms: u64,
    /// See [`Record::get_log_index`].
    last_log_index: LogIndex,
}

#[derive(Clone)]
pub(crate) struct KeyTable {
    runtime: Runtime,
    directory: PathBuf,
    pub recent: IdempotencyTable,
    /// The chunks before those of `recent`, oldest first.
    stored_chunks: VecDeque<StoredChunk>,
    first_chunk_number: u64,
    /// For each stored record, 40 bits of its key and its chunk's number, in ascending order.
    index: Vec<u64>,
    /// The entries of `index` whose chunk has expired.
    expired_count: usize,
    /// The encoded record of each key of [`KeyTable::prefetch_records`] that has one in a file.
    prefetched_records: BTreeMap<ScopedKey, Vec<u8>>,
}

fn get_tag(key: &ScopedKey) -> u64 {
    u128::from_le_bytes(*key) as u64 & !CHUNK_MASK
}

impl KeyTable {
    /// Restores the table of a checkpoint. It verifies every file, but holds only one at a time, unless `retention` has
    /// a capacity, for which all records are counted in memory.
    pub fn load(
        runtime: &Runtime,
        directory: &Path,
        retention: Retention,
        mut manifest: TableManifest,
    ) -> anyhow::Result<Self> {
        let file_names = if retention.capacity == 0 { std::mem::take(&mut manifest.chunk_files) } else { Vec::new() };
        let mut table = Self {
            runtime: runtime.clone(),
            directory: directory.to_owned(),
            recent: IdempotencyTable::load(runtime, directory, retention, manifest)?,
            stored_chunks: VecDeque::new(),
            first_chunk_number: 0,
            index: Vec::new(),
            expired_count: 0,
            prefetched_records: BTreeMap::new(),
        };
        for name in file_names {
            table.add_stored_chunk(&Chunk::load(runtime, directory, retention.file_prefix, name)?);
        }
        table.index.sort_unstable();
        table.index.shrink_to_fit();
        Ok(table)
    }

    pub fn create_manifest(&self) -> TableManifest {
        let mut manifest = self.recent.create_manifest();
        manifest.chunk_files = self.iterate_chunks().map(|chunk| chunk.get_file_name().to_owned()).collect();
        manifest
    }

    /// Returns the chunks that a checkpoint needs as files.
    pub fn iterate_chunks(&self) -> impl Iterator<Item = &Arc<Chunk>> {
        self.stored_chunks.iter().map(|chunk| &chunk.file).chain(self.recent.get_full_chunks())
    }

    pub fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.stored_chunks.is_empty()
    }

    pub fn get_time_ms(&self) -> u64 {
        self.recent.get_time_ms()
    }

    pub fn estimate_byte_count(&self) -> u64 {
        self.recent.estimate_byte_count() + size_of_val(&*self.index) as u64
    }

    /// Advances the time to that of an entry, and forgets the keys that have expired by then.
    pub fn advance_time(&mut self, stamp: Stamp) {
        self.recent.advance_time(stamp);
        while let Some(chunk) = self.stored_chunks.pop_front_if(|chunk| self.recent.has_expired(chunk.last_time_ms)) {
            self.first_chunk_number += 1;
            self.expired_count += chunk.record_count;
        }
        if self.expired_count > self.index.len() / 8 {
            let (first_number, chunk_count) = (self.first_chunk_number, self.stored_chunks.len() as u64);
            self.index.retain(|entry| entry.wrapping_sub(first_number) & CHUNK_MASK < chunk_count);
            self.index.shrink_to_fit();
            self.expired_count = 0;
        }
    }

    /// Returns false only if `key` has no record. It reads no file.
    pub fn may_have_record(&self, key: &ScopedKey) -> bool {
        self.recent.find_record(key).is_some() || self.find_chunk_offsets(key).next().is_some()
    }

    /// Returns the result of `convert` for the latest record of `key`. It fails if a file is damaged.
    pub fn find_record<T>(&self, key: &ScopedKey, convert: impl FnOnce(Record<'_>) -> T) -> anyhow::Result<Option<T>> {
        if let Some(record) = self.recent.find_record(key) {
            return Ok(Some(convert(record)));
        }
        if let Some(bytes) = self.prefetched_records.get(key) {
            return Ok(Some(convert(postcard::from_bytes(bytes)?)));
        }
        for offset in BTreeSet::from_iter(self.find_chunk_offsets(key)).into_iter().rev() {
            let chunk = self.load_chunk(&self.stored_chunks[offset])?;
            let is_match = |record: &Record<'_>| record.key == *key && !self.recent.has_expired(record.time_ms);
            if let Some(record) = iterate_chunk(chunk.get_records()).filter(is_match).last() {
                return Ok(Some(convert(record)));
            }
        }
        Ok(None)
    }

    /// Reads the stored records of `keys` for [`KeyTable::find_record`], with one read of each file. Call
    /// [`KeyTable::clear_prefetched_records`] before the time advances or records are released.
    pub fn prefetch_records(&mut self, keys: impl Iterator<Item = ScopedKey>) -> anyhow::Result<()> {
        let mut keys_by_chunk = BTreeMap::<usize, BTreeSet<ScopedKey>>::new();
        for key in keys {
            for offset in self.find_chunk_offsets(&key) {
                keys_by_chunk.entry(offset).or_default().insert(key);
            }
        }
        let mut records = BTreeMap::new();
        for (offset, keys) in keys_by_chunk {
            for record in iterate_chunk(self.load_chunk(&self.stored_chunks[offset])?.get_records()) {
                if keys.contains(&record.key) && !self.recent.has_expired(record.time_ms) {
                    records.insert(record.key, postcard::to_stdvec(&record)?);
                }
            }
        }
        self.prefetched_records = records;
        Ok(())
    }

    pub fn clear_prefetched_records(&mut self) {
        self.prefetched_records.clear();
    }

    /// Returns the offsets in `stored_chunks` of the chunks that may have `key`.
    fn find_chunk_offsets(&self, key: &ScopedKey) -> impl Iterator<Item = usize> {
        let tag = get_tag(key);
        self.index[self.find_first_entry(tag)..]
            .iter()
            .take_while(move |&entry| entry & !CHUNK_MASK == tag)
            .map(|entry| (entry.wrapping_sub(self.first_chunk_number) & CHUNK_MASK) as usize)
            .filter(|&offset| offset < self.stored_chunks.len())
    }

    /// Passes the records whose [`Record::get_log_index`] is above `after` to `visit`, in order, while it returns true.
    pub fn visit_records(&self, after: LogIndex, mut visit: impl FnMut(Record<'_>) -> bool) -> anyhow::Result<()> {
        let is_skipped =
            |record: &Record<'_>| record.get_log_index() <= after || self.recent.has_expired(record.time_ms);
        let first_index = self.stored_chunks.partition_point(|stored| stored.last_log_index <= after);
        for stored in self.stored_chunks.range(first_index..) {
            if !iterate_chunk(self.load_chunk(stored)?.get_records()).skip_while(is_skipped).all(&mut visit) {
                return Ok(());
            }
        }
        self.recent.iterate_records(is_skipped).all(visit);
        Ok(())
    }

    fn load_chunk(&self, stored: &StoredChunk) -> anyhow::Result<Chunk> {
        Chunk::load(&self.runtime, &self.directory, self.recent.get_file_prefix(), stored.file.get_file_name().into())
    }

    /// Returns the index of the first entry from `tag` on. Tags are uniform, so it is near its interpolated position.
    fn find_first_entry(&self, tag: u64) -> usize {
        let (length, mut radius) = (self.index.len(), 64);
        let estimate = ((u128::from(tag) * length as u128) >> 64) as usize;
        loop {
            let (start, end) = (estimate.saturating_sub(radius), length.min(estimate + radius));
            if (start == 0 || self.index[start] < tag) && (end == length || self.index[end] >= tag) {
                return start + self.index[start..end].partition_point(|&entry| entry < tag);
            }
            radius *= 8;
        }
    }

    /// Remembers `output` under `key`, instead of any earlier record.
    pub fn insert_record(&mut self, key: ScopedKey, fingerprint: u64, output: &[u8]) {
        self.recent.insert_record(key, fingerprint, output);
    }

    /// Frees the records that a checkpoint has made durable. It takes time in proportion to all keys.
    pub fn release_durable_records(&mut self) {
        let old_length = self.index.len();
        while let Some(chunk) = self.recent.take_durable_chunk() {
            self.add_stored_chunk(&chunk);
        }
        if self.index.len() > old_length {
            // A stable sort merges the two runs in linear time.
            self.index[old_length..].sort_unstable();
            self.index.sort();
            self.index.shrink_to_fit();
        }
    }

    fn add_stored_chunk(&mut self, chunk: &Chunk) {
        let number = (self.first_chunk_number + self.stored_chunks.len() as u64) & CHUNK_MASK;
        let mut stored = StoredChunk {
            file: Arc::new(chunk.copy_without_records()),
            record_count: 0,
            last_time_ms: 0,
            last_log_index: 0,
        };
        for record in iterate_chunk(chunk.get_records()) {
            self.index.push(get_tag(&record.key) | number);
            (stored.record_count, stored.last_time_ms) = (stored.record_count + 1, record.time_ms);
            stored.last_log_index = record.get_log_index();
        }
        self.stored_chunks.push_back(stored);
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_simulation::Simulation;
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    const KEYS_PER_MINUTE: u64 = 300;

    #[test]
    fn stored_keys_answer_like_those_in_memory_and_take_8_bytes_each() {
        let (host, directory) = (Simulation::new(0).add_host("host"), Path::new("/"));
        let runtime = host.start();
        let mut table = KeyTable::load(&runtime, directory, Retention::default(), TableManifest::default()).unwrap();
        let mut reference = IdempotencyTable::default();
        // Keys return after they have expired, and pairs of them share a tag.
        let create_key =
            |number: u64| (xxh3_128(&(number / 2 % 3000).to_le_bytes()) ^ u128::from(number % 2) << 100).to_le_bytes();
        for minute in 0..60 {
            let stamp = Stamp { clock_id: 1, time_ms: minute * 60_000 };
            table.advance_time(stamp);
            reference.advance_time(stamp);
            for number in (minute * KEYS_PER_MINUTE..(minute + 1) * KEYS_PER_MINUTE).filter(|_| minute < 40) {
                let output = number.to_le_bytes().repeat(125);
                table.insert_record(create_key(number), 7, &output);
                reference.insert_record(create_key(number), 7, &output);
            }
            if minute % 3 == 2 {
                Chunk::store_all(&runtime, directory, table.iterate_chunks().map(Arc::as_ref), false).unwrap();
                table.release_durable_records();
                assert!(table.estimate_byte_count() < 20 * KEYS_PER_MINUTE * 8 + (300 << 10));
            }
            if minute % 12 == 11 {
                table = KeyTable::load(&runtime, directory, Retention::default(), table.create_manifest()).unwrap();
            }
            table.prefetch_records((minute..6000).step_by(2 * 97).map(create_key)).unwrap();
            for key in (minute..6000).step_by(97).map(create_key) {
                let expected = reference.find_record(&key).map(|record| record.output);
                assert_eq!(
                    table.find_record(&key, |it| it.output.to_vec()).unwrap().as_deref(),
                    expected,
                    "minute {minute}"
                );
            }
            table.clear_prefetched_records();
            assert_eq!(table.create_manifest().chunk_files, reference.create_manifest().chunk_files);
            if minute == 30 {
                let key = create_key(20 * KEYS_PER_MINUTE);
                assert_eq!(table.find_record(&key, |it| it.fingerprint).unwrap(), Some(7));
                host.get_disk().set_failing_operation(Some(raftsearch_simulation::DiskOperation::Read));
                assert!(table.find_record(&key, |it| it.output.to_vec()).is_err());
                host.get_disk().set_failing_operation(None);
            }
        }
        assert_eq!(table.estimate_byte_count(), 0);
    }
}
