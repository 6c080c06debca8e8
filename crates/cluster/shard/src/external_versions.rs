//! The external versions of deleted documents. A live document has its own in its metadata.

use std::path::Path;

use raftsearch_model::{DocumentKey, FormatVersion, LogIndex};
use raftsearch_runtime::Runtime;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::idempotency::{self, Retention, ScopedKey, TableManifest};
use crate::key_table::KeyTable;

pub(crate) const FILE_PREFIX: &str = "versions-";
const HOUR_MS: u64 = 60 * 60 * 1000;
/// The capacity at version 2 of all shards of a collection together, and the least of each.
const COLLECTION_RECORD_COUNT: usize = 1_000_000;
const MIN_SHARD_RECORD_COUNT: usize = 4096;
/// The size of a chunk from version 3 on. A write of a deleted document reads one.
const CHUNK_BYTES: usize = 32 << 10;

/// The external version at which a document was deleted. It names the document only by hashes, so a purge keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedVersion {
    /// The document's [`DocumentKey::compute_hash`], which selects its shard.
    pub key_hash: u64,
    /// An independent hash of its key.
    pub second_hash: u64,
    /// The external version.
    pub external_version: u64,
    /// The log index of the deletion.
    pub log_index: LogIndex,
}

impl DeletedVersion {
    pub(crate) fn new(key: &DocumentKey, external_version: u64, log_index: LogIndex) -> Self {
        let second_hash = xxh3_64_with_seed(key.tenant.as_bytes(), xxh3_64_with_seed(key.id.as_bytes(), 1));
        Self { key_hash: key.compute_hash(), second_hash, external_version, log_index }
    }

    fn get_table_key(&self) -> ScopedKey {
        (u128::from(self.key_hash) << 64 | u128::from(self.second_hash)).to_le_bytes()
    }
}

/// A table whose records have the external version as their fingerprint, and the log index as their output.
pub(crate) struct DeletedVersions(pub(crate) KeyTable);

/// A version is kept for 7 days. Before format version 3, that is 1 hour while one of `shard_count` shards is over its
/// capacity.
pub(crate) fn compute_retention(format_version: FormatVersion, shard_count: u32) -> Retention {
    let max_age_ms = 7 * 24 * HOUR_MS;
    let (min_age_ms, capacity, chunk_bytes) = if format_version >= FormatVersion::V3 {
        (max_age_ms, 0, CHUNK_BYTES)
    } else {
        let capacity = (COLLECTION_RECORD_COUNT / shard_count.max(1) as usize).max(MIN_SHARD_RECORD_COUNT);
        (HOUR_MS, capacity, idempotency::CHUNK_BYTES)
    };
    Retention { file_prefix: FILE_PREFIX, min_age_ms, max_age_ms, capacity, chunk_bytes }
}

impl DeletedVersions {
    pub(crate) fn load(
        runtime: &Runtime,
        directory: &Path,
        retention: Retention,
        manifest: TableManifest,
        front_offset: u32,
    ) -> anyhow::Result<Self> {
        let mut table = KeyTable::load(runtime, directory, retention, manifest)?;
        table.recent.advance_front(front_offset);
        Ok(Self(table))
    }

    pub(crate) fn find_version(&self, key: &DocumentKey) -> anyhow::Result<Option<u64>> {
        self.0.find_record(&DeletedVersion::new(key, 0, 0).get_table_key(), |record| record.fingerprint)
    }

    pub(crate) fn record_version(&mut self, version: DeletedVersion) {
        self.0.insert_record(version.get_table_key(), version.external_version, &version.log_index.to_le_bytes());
    }

    /// Records `version`, unless one that is as high is known.
    pub(crate) fn raise_version(&mut self, version: DeletedVersion) -> anyhow::Result<()> {
        if self.0.find_record(&version.get_table_key(), |known| known.fingerprint)? < Some(version.external_version) {
            self.record_version(version);
        }
        Ok(())
    }

    /// Returns the versions that the entries after `after` and through `last_index` have recorded, in that order: all, or
    /// at least `limit` and every one of the last entry.
    pub(crate) fn list_versions(
        &self,
        after: LogIndex,
        last_index: LogIndex,
        limit: usize,
    ) -> anyhow::Result<Vec<DeletedVersion>> {
        let mut versions = Vec::<DeletedVersion>::new();
        self.0.visit_records(after, |record| {
            let (key, log_index) = (u128::from_le_bytes(record.key), record.get_log_index());
            let is_listed = log_index <= last_index
                && (versions.len() < limit || versions.last().is_some_and(|last| last.log_index == log_index));
            let (key_hash, second_hash, external_version) = ((key >> 64) as u64, key as u64, record.fingerprint);
            versions.extend(is_listed.then_some(DeletedVersion { key_hash, second_hash, external_version, log_index }));
            is_listed
        })?;
        Ok(versions)
    }
}
