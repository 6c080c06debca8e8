//! The external versions of deleted documents. A live document has its own in its metadata.

use raftsearch_model::{DocumentKey, LogIndex};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::idempotency::{IdempotencyTable, Record, Retention, ScopedKey};

pub(crate) const FILE_PREFIX: &str = "versions-";
const HOUR_MS: u64 = 60 * 60 * 1000;
/// The capacity of all shards of a collection together, and the least of each.
const COLLECTION_RECORD_COUNT: usize = 1_000_000;
const MIN_SHARD_RECORD_COUNT: usize = 4096;
/// The memory of a record and its index entry.
const RECORD_BYTES: u64 = 96;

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
pub(crate) struct DeletedVersions(pub(crate) IdempotencyTable);

impl DeletedVersions {
    /// A version is kept for 7 days, or for at least 1 hour while one of `shard_count` shards is over its capacity.
    pub(crate) fn compute_retention(shard_count: u32) -> Retention {
        let capacity = (COLLECTION_RECORD_COUNT / shard_count.max(1) as usize).max(MIN_SHARD_RECORD_COUNT);
        Retention { file_prefix: FILE_PREFIX, min_age_ms: HOUR_MS, max_age_ms: 7 * 24 * HOUR_MS, capacity }
    }

    pub(crate) fn find_version(&self, key: &DocumentKey) -> Option<u64> {
        self.0.find_record(&DeletedVersion::new(key, 0, 0).get_table_key()).map(|record| record.fingerprint)
    }

    pub(crate) fn record_version(&mut self, version: DeletedVersion) {
        self.0.insert_record(version.get_table_key(), version.external_version, &version.log_index.to_le_bytes());
    }

    /// Records `version` of another shard at `log_index`, unless a higher one is known.
    pub(crate) fn import_version(&mut self, version: DeletedVersion, log_index: LogIndex) {
        if self.0.find_record(&version.get_table_key()).is_none_or(|known| known.fingerprint < version.external_version)
        {
            self.record_version(DeletedVersion { log_index, ..version });
        }
    }

    /// Returns the versions that were recorded after the log index `after`, in that order.
    pub(crate) fn iterate_versions(&self, after: LogIndex) -> impl Iterator<Item = DeletedVersion> {
        let get_log_index = |record: &Record<'_>| record.output.try_into().map_or(0, LogIndex::from_le_bytes);
        self.0.iterate_records(move |record| get_log_index(record) <= after).map(move |record| {
            let key = u128::from_le_bytes(record.key);
            let log_index = get_log_index(&record);
            let (key_hash, second_hash) = ((key >> 64) as u64, key as u64);
            DeletedVersion { key_hash, second_hash, external_version: record.fingerprint, log_index }
        })
    }

    pub(crate) fn estimate_byte_count(&self) -> u64 {
        self.0.get_record_count() as u64 * RECORD_BYTES
    }
}
