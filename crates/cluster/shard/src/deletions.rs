//! The recent deletions of a shard, which the change feed returns beside the live documents.
//!
//! Records form a queue in log order, cut into chunks that expire whole. The log is replicated state. The
//! records of a durable chunk leave the memory, and a reader loads its file.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use raftsearch_model::{DocumentKey, LogIndex};
use raftsearch_runtime::Runtime;
use serde::{Deserialize, Serialize};

use crate::chunk::Chunk;
use crate::deletion_overflow::DeletionOverflow;

pub(crate) const FILE_PREFIX: &str = "deletions-";
/// How long a deletion is retained while the log is within its capacity.
const RETENTION_MS: u64 = 24 * 60 * 60 * 1000;
/// The capacity of all shards of a collection together, and the least of each.
const COLLECTION_BYTES: usize = 64 << 20;
const MIN_SHARD_BYTES: usize = 256 << 10;
/// The capacity of the overflow is that of the log divided by this, up to [`MAX_OVERFLOW_BYTES`].
const OVERFLOW_DIVISOR: usize = 4;
const MAX_OVERFLOW_BYTES: usize = 512 << 10;
/// The size at which a chunk is full.
const CHUNK_BYTES: usize = 32 << 10;

/// The key of a deleted document.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum DeletedKey<'a> {
    Known {
        tenant: &'a str,
        id: &'a str,
    },
    /// A purge has erased the key. The hash lets the readers of other tenants continue.
    Erased {
        tenant_hash: u64,
    },
}

impl DeletedKey<'_> {
    pub(crate) fn compute_tenant_hash(self) -> u64 {
        match self {
            Self::Known { tenant, .. } => DocumentKey::hash_tenant(tenant),
            Self::Erased { tenant_hash } => tenant_hash,
        }
    }
}

/// Describes the last record of a chunk.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ChunkEnd {
    version: LogIndex,
    time_ms: u64,
}

/// The part of a log that a checkpoint holds inline.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DeletionManifest {
    floor: LogIndex,
    erased_through: LogIndex,
    chunk_files: Vec<(ChunkEnd, String)>,
    open_end: ChunkEnd,
    open_chunk: Vec<u8>,
}

pub(crate) struct DeletionLog {
    runtime: Runtime,
    directory: Arc<Path>,
    capacity_bytes: usize,
    /// The log has every deletion after this version.
    floor: LogIndex,
    /// What is left of the deletions through `floor`.
    overflow: Arc<DeletionOverflow>,
    /// The keys of all deletions through this version are erased.
    erased_through: LogIndex,
    full_chunks: VecDeque<(ChunkEnd, Arc<Chunk>)>,
    full_bytes: usize,
    /// The part of `full_bytes` that is in memory.
    resident_bytes: usize,
    open_end: ChunkEnd,
    open_chunk: Vec<u8>,
}

impl DeletionLog {
    /// Restores the log of one of `shard_count` shards from `manifest`, `overflow` and the files in `directory`.
    pub(crate) fn load(
        runtime: &Runtime,
        directory: &Path,
        shard_count: u32,
        manifest: DeletionManifest,
        overflow: Option<DeletionOverflow>,
    ) -> anyhow::Result<Self> {
        let DeletionManifest { floor, erased_through, chunk_files, open_end, open_chunk } = manifest;
        let capacity_bytes = (COLLECTION_BYTES / shard_count.max(1) as usize).max(MIN_SHARD_BYTES);
        let mut log = Self {
            runtime: runtime.clone(),
            directory: directory.into(),
            capacity_bytes,
            floor,
            overflow: Arc::new(overflow.unwrap_or_else(|| DeletionOverflow::new(floor))),
            erased_through,
            full_chunks: VecDeque::new(),
            full_bytes: 0,
            resident_bytes: 0,
            open_end,
            open_chunk,
        };
        for (end, name) in chunk_files {
            log.push_chunk(end, Arc::new(Chunk::load(runtime, directory, FILE_PREFIX, name)?.copy_without_records()));
        }
        Ok(log)
    }

    /// Returns what [`DeletionLog::load`] needs once the chunks of [`DeletionLog::iterate_chunks`] are stored.
    pub(crate) fn create_manifest(&self) -> DeletionManifest {
        DeletionManifest {
            floor: self.floor,
            erased_through: self.erased_through,
            chunk_files: self.full_chunks.iter().map(|(end, chunk)| (*end, chunk.get_file_name().to_owned())).collect(),
            open_end: self.open_end,
            open_chunk: self.open_chunk.clone(),
        }
    }

    /// Returns the overflow, unless it is of no use to any reader.
    pub(crate) fn copy_overflow(&self) -> Option<DeletionOverflow> {
        (self.overflow.get_min_floor() < self.floor).then(|| DeletionOverflow::clone(&self.overflow))
    }

    pub(crate) fn iterate_chunks(&self) -> impl Iterator<Item = &Arc<Chunk>> {
        self.full_chunks.iter().map(|(_, chunk)| chunk)
    }

    /// Returns the size of the records in memory.
    pub(crate) fn get_byte_count(&self) -> usize {
        self.resident_bytes + self.open_chunk.len() + self.overflow.records.len()
    }

    /// Frees the records that a checkpoint has made durable.
    pub(crate) fn release_durable_records(&mut self) {
        let is_releasable = |chunk: &Chunk| chunk.is_durable() && !chunk.get_records().is_empty();
        for (_, chunk) in self.full_chunks.iter_mut().filter(|(_, chunk)| is_releasable(chunk)) {
            self.resident_bytes -= chunk.get_byte_count();
            *chunk = Arc::new(chunk.copy_without_records());
        }
    }

    /// Returns whether a checkpoint would free memory.
    pub(crate) fn has_resident_chunks(&self) -> bool {
        self.resident_bytes > 0
    }

    /// Returns the version after which the log has every deletion of the tenant, or else of all tenants.
    pub(crate) fn get_floor(&self, tenant_hash: Option<u64>) -> LogIndex {
        tenant_hash.map_or(self.floor, |hash| self.overflow.get_floor(hash))
    }

    /// Declares that deletions through `version` were not recorded.
    pub(crate) fn set_floor(&mut self, version: LogIndex) {
        (self.floor, self.overflow) = (version, Arc::new(DeletionOverflow::new(version)));
    }

    pub(crate) fn record_deletion(&mut self, key: &DocumentKey, version: LogIndex, time_ms: u64) {
        append_record(&mut self.open_chunk, version, DeletedKey::Known { tenant: &key.tenant, id: &key.id });
        self.open_end = ChunkEnd { version, time_ms };
        if self.open_chunk.len() >= CHUNK_BYTES {
            let records = std::mem::take(&mut self.open_chunk);
            self.push_chunk(self.open_end, Arc::new(Chunk::new(FILE_PREFIX, records)));
        }
    }

    /// Removes the chunks that exceed the capacity, or the retention at `time_ms`. It may block.
    pub(crate) fn remove_expired_chunks(&mut self, time_ms: u64) {
        self.remove_chunks(time_ms, self.capacity_bytes);
    }

    /// Removes the older half of the full chunks, or the last one.
    pub(crate) fn trim_chunks(&mut self) {
        self.remove_chunks(0, self.full_bytes / 2);
    }

    fn remove_chunks(&mut self, time_ms: u64, capacity_bytes: usize) {
        let has_expired = |end: &ChunkEnd| time_ms.saturating_sub(end.time_ms) > RETENTION_MS;
        while let Some((end, chunk)) =
            self.full_chunks.pop_front_if(|(end, _)| self.full_bytes > capacity_bytes || has_expired(end))
        {
            self.full_bytes -= chunk.get_byte_count();
            self.resident_bytes -= chunk.get_records().len();
            // Without its records, all tenants lose the chunk.
            match (!has_expired(&end)).then(|| self.read_chunk(&chunk)) {
                Some(Ok(records)) => {
                    let overflow_bytes = (self.capacity_bytes / OVERFLOW_DIVISOR).min(MAX_OVERFLOW_BYTES);
                    Arc::make_mut(&mut self.overflow).append_records(&records, overflow_bytes);
                    self.floor = end.version;
                }
                None | Some(Err(_)) => self.set_floor(end.version),
            }
        }
        if !self.open_chunk.is_empty() && has_expired(&self.open_end) {
            self.set_floor(self.open_end.version);
            self.open_chunk = Vec::new();
        }
    }

    /// Erases the keys of the deletions through `last_version`. It removes those whose tenant and id fail `is_owned`, because
    /// an erased key expires the cursors that precede it.
    pub(crate) fn erase_keys(
        &mut self,
        last_version: LogIndex,
        is_owned: impl Fn(&str, &str) -> bool,
    ) -> anyhow::Result<()> {
        let erase_records = |records: &[u8]| {
            let mut erased = Vec::new();
            for (version, key) in iterate_records(records) {
                let key = match key {
                    DeletedKey::Known { tenant, id } if version <= last_version && !is_owned(tenant, id) => continue,
                    DeletedKey::Known { tenant, .. } if version <= last_version => {
                        DeletedKey::Erased { tenant_hash: DocumentKey::hash_tenant(tenant) }
                    }
                    key => key,
                };
                append_record(&mut erased, version, key);
            }
            erased
        };
        let mut chunks = self.full_chunks.clone();
        for (_, chunk) in chunks.iter_mut().filter(|(end, _)| end.version > self.erased_through) {
            *chunk = Arc::new(Chunk::new(FILE_PREFIX, erase_records(&self.read_chunk(chunk)?)));
        }
        chunks.retain(|(_, chunk)| chunk.get_byte_count() > 0);
        (self.full_bytes, self.resident_bytes) = (0, 0);
        self.full_chunks.clear();
        chunks.into_iter().for_each(|(end, chunk)| self.push_chunk(end, chunk));
        self.open_chunk = erase_records(&self.open_chunk);
        Arc::make_mut(&mut self.overflow).records = erase_records(&self.overflow.records);
        self.erased_through = self.erased_through.max(last_version);
        Ok(())
    }

    /// Returns a copy that has at least the deletions from `first_version` on, to be read without a lock.
    pub(crate) fn copy_suffix(&self, first_version: LogIndex) -> Self {
        let first_chunk = self.full_chunks.partition_point(|(end, _)| end.version < first_version);
        Self {
            runtime: self.runtime.clone(),
            directory: self.directory.clone(),
            overflow: match first_version > self.floor {
                true => Arc::new(DeletionOverflow::new(self.floor)),
                false => self.overflow.clone(),
            },
            full_chunks: self.full_chunks.range(first_chunk..).cloned().collect(),
            open_chunk: if self.open_end.version < first_version { Vec::new() } else { self.open_chunk.clone() },
            ..*self
        }
    }

    /// Returns the records of each chunk, by ascending version. It blocks, and fails if a file is damaged or gone.
    pub(crate) fn read_chunks(&self) -> impl Iterator<Item = anyhow::Result<Cow<'_, [u8]>>> {
        let full_chunks = self.iterate_chunks().map(|chunk| self.read_chunk(chunk));
        [Ok(self.overflow.records[..].into())].into_iter().chain(full_chunks).chain([Ok(self.open_chunk[..].into())])
    }

    /// Returns whether this log still has every chunk of `copy`, so that none of their files may have been removed.
    pub(crate) fn retains_chunks(&self, copy: &Self) -> bool {
        self.erased_through == copy.erased_through
            && copy
                .iterate_chunks()
                .next()
                .is_none_or(|first| self.iterate_chunks().any(|chunk| chunk.get_file_name() == first.get_file_name()))
    }

    fn read_chunk<'a>(&self, chunk: &'a Chunk) -> anyhow::Result<Cow<'a, [u8]>> {
        if !chunk.get_records().is_empty() {
            return Ok(chunk.get_records().into());
        }
        let loaded = Chunk::load(&self.runtime, &self.directory, FILE_PREFIX, chunk.get_file_name().into())?;
        Ok(loaded.get_records().to_vec().into())
    }

    fn push_chunk(&mut self, end: ChunkEnd, chunk: Arc<Chunk>) {
        self.full_bytes += chunk.get_byte_count();
        self.resident_bytes += chunk.get_records().len();
        self.full_chunks.push_back((end, chunk));
    }
}

pub(crate) fn append_record(records: &mut Vec<u8>, version: LogIndex, key: DeletedKey<'_>) {
    postcard::to_io(&(version, key), records).expect("writing to a Vec succeeds");
}

/// Returns the version and the key of each deletion. The checksums of checkpoints and chunks have verified `records`.
pub(crate) fn iterate_records(mut records: &[u8]) -> impl Iterator<Item = (LogIndex, DeletedKey<'_>)> {
    std::iter::from_fn(move || {
        let record;
        (record, records) = postcard::take_from_bytes(records).ok()?;
        Some(record)
    })
}
