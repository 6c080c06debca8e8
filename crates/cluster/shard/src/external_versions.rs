//! The external versions of deleted documents. A live document has its own in its metadata.
//!
//! The same table holds the source versions of copied documents and the generations of copies, under other keys.

use std::path::Path;

use raftsearch_model::{Change, DocumentKey, ExportedVersion, FormatVersion, LogIndex, Operation};
use raftsearch_runtime::Runtime;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::idempotency::{self, Record, Retention, ScopedKey, TableManifest};
use crate::key_table::KeyTable;

pub(crate) const FILE_PREFIX: &str = "versions-";
const HOUR_MS: u64 = 60 * 60 * 1000;
/// The capacity at version 2 of all shards of a collection together, and the least of each.
const COLLECTION_RECORD_COUNT: usize = 1_000_000;
const MIN_SHARD_RECORD_COUNT: usize = 4096;
/// The size of a chunk from version 3 on. A write of a deleted document reads one.
const CHUNK_BYTES: usize = 32 << 10;

/// What a [`DeletedVersion`] stands for. Variants are only ever appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionOrigin {
    /// A deletion.
    Deletion {
        /// The [`raftsearch_model::compute_tenant_digest`] of the document's tenant.
        tenant_digest: u64,
    },
    /// A [`raftsearch_model::Change::Copied`], whose `source_version` is the record's version.
    Copy {
        /// The version that the copy gave the document. Unlike the record's log index, a reindex keeps it.
        document_version: LogIndex,
    },
    /// The start of a copy, whose generation is the record's version. Every shard has the record.
    CopyGeneration,
    /// Replaces `Copy` from format version 4 on, so that a reindex to tenant ranges finds the record's shard.
    TenantCopy {
        /// As in `Copy`.
        document_version: LogIndex,
        /// As in `Deletion`.
        tenant_digest: u64,
    },
    /// Replaces `TenantCopy` for the copy of a deletion, from format version 5 on.
    CopiedDeletion {
        /// The log index of the copy.
        document_version: LogIndex,
        /// As in `Deletion`.
        tenant_digest: u64,
    },
}

/// The external version at which a document was deleted. It names the document only by hashes, so a purge keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedVersion {
    /// The document's [`DocumentKey::compute_hash`].
    pub key_hash: u64,
    /// An independent hash of its key.
    pub second_hash: u64,
    /// The external version.
    pub external_version: u64,
    /// The log index of the deletion.
    pub log_index: LogIndex,
    /// Absent before format version 3. An entry stores it after its body.
    #[serde(skip)]
    pub origin: Option<VersionOrigin>,
}

impl DeletedVersion {
    pub(crate) fn new(
        key: &DocumentKey,
        external_version: u64,
        log_index: LogIndex,
        origin: Option<VersionOrigin>,
    ) -> Self {
        let seed = if matches!(origin, None | Some(VersionOrigin::Deletion { .. })) { 1 } else { 2 };
        let second_hash = xxh3_64_with_seed(key.tenant.as_bytes(), xxh3_64_with_seed(key.id.as_bytes(), seed));
        Self { key_hash: key.compute_hash(), second_hash, external_version, log_index, origin }
    }

    /// Returns the record that refuses copies into `tenant` below `generation`. That of the empty tenant applies to all.
    pub fn from_copy_generation(tenant: &str, generation: u64) -> Self {
        // No document has an empty id.
        Self::new(&DocumentKey::new(tenant, ""), generation, 0, Some(VersionOrigin::CopyGeneration))
    }

    fn from_record(record: Record<'_>) -> Self {
        let key = u128::from_le_bytes(record.key);
        Self {
            key_hash: (key >> 64) as u64,
            second_hash: key as u64,
            external_version: record.fingerprint,
            log_index: record.get_log_index(),
            origin: record.output.get(size_of::<LogIndex>()..).and_then(|bytes| postcard::from_bytes(bytes).ok()),
        }
    }

    /// Returns `None` for the source version of a copy, which means nothing in another collection.
    pub fn to_exported(self) -> Option<ExportedVersion> {
        let Self { key_hash, second_hash, external_version, log_index, origin } = self;
        let tenant_digest = self.get_tenant_digest();
        matches!(origin, None | Some(VersionOrigin::Deletion { .. })).then_some(ExportedVersion {
            key_hash,
            second_hash,
            tenant_digest,
            external_version,
            log_index,
        })
    }

    /// Returns the digest of the document's tenant, if the record has it.
    pub fn get_tenant_digest(&self) -> Option<u64> {
        match self.origin? {
            VersionOrigin::Deletion { tenant_digest }
            | VersionOrigin::TenantCopy { tenant_digest, .. }
            | VersionOrigin::CopiedDeletion { tenant_digest, .. } => Some(tenant_digest),
            VersionOrigin::Copy { .. } | VersionOrigin::CopyGeneration => None,
        }
    }

    /// Returns the version that a copy gave its document, or 0 for another origin.
    pub(crate) fn get_copy_version(&self) -> LogIndex {
        match self.origin {
            Some(
                VersionOrigin::Copy { document_version }
                | VersionOrigin::TenantCopy { document_version, .. }
                | VersionOrigin::CopiedDeletion { document_version, .. },
            ) => document_version,
            _ => 0,
        }
    }

    fn get_table_key(&self) -> ScopedKey {
        (u128::from(self.key_hash) << 64 | u128::from(self.second_hash)).to_le_bytes()
    }
}

impl From<ExportedVersion> for DeletedVersion {
    fn from(version: ExportedVersion) -> Self {
        let ExportedVersion { key_hash, second_hash, tenant_digest, external_version, log_index } = version;
        let origin = tenant_digest.map(|tenant_digest| VersionOrigin::Deletion { tenant_digest });
        Self { key_hash, second_hash, external_version, log_index, origin }
    }
}

/// A table whose records have the external version as their fingerprint, and the log index and origin as their output.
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

fn list_generation_keys(tenant: &str) -> [ScopedKey; 2] {
    [tenant, ""].map(|tenant| DeletedVersion::from_copy_generation(tenant, 0).get_table_key())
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

    /// Reads the records that `operations` may look up. See [`KeyTable::prefetch_records`].
    pub(crate) fn prefetch_versions(&mut self, operations: &[Operation]) -> anyhow::Result<()> {
        self.0.prefetch_records(operations.iter().flat_map(|Operation { key, change, .. }| {
            let compute_key = |origin| DeletedVersion::new(key, 0, 0, origin).get_table_key();
            let copy_keys = matches!(change.get_unguarded(), Change::Copied { .. }).then(|| {
                list_generation_keys(&key.tenant)
                    .into_iter()
                    .chain([compute_key(Some(VersionOrigin::Copy { document_version: 0 }))])
            });
            copy_keys.into_iter().flatten().chain([compute_key(None)])
        }))
    }

    pub(crate) fn find_version(&self, key: &DocumentKey) -> anyhow::Result<Option<u64>> {
        self.0.find_record(&DeletedVersion::new(key, 0, 0, None).get_table_key(), |record| record.fingerprint)
    }

    /// Returns the generation of the last copy that has begun for `tenant`, or 0.
    pub(crate) fn find_copy_generation(&self, tenant: &str) -> anyhow::Result<u64> {
        list_generation_keys(tenant).iter().try_fold(0, |generation, key| {
            Ok(self.0.find_record(key, |record| record.fingerprint)?.unwrap_or(0).max(generation))
        })
    }

    /// Returns the record that `version` would replace.
    pub(crate) fn find_previous(&self, version: &DeletedVersion) -> anyhow::Result<Option<DeletedVersion>> {
        self.0.find_record(&version.get_table_key(), DeletedVersion::from_record)
    }

    pub(crate) fn record_version(&mut self, version: DeletedVersion) {
        let mut output = version.log_index.to_le_bytes().to_vec();
        if let Some(origin) = &version.origin {
            postcard::to_io(origin, &mut output).expect("writing to a Vec succeeds");
        }
        self.0.insert_record(version.get_table_key(), version.external_version, &output);
    }

    /// Records `version`, unless one that is as high is known. Of two copies it keeps the later, whose source version may
    /// be lower.
    pub(crate) fn raise_version(&mut self, version: DeletedVersion) -> anyhow::Result<()> {
        let get_rank = |version: DeletedVersion| (version.get_copy_version(), version.external_version);
        if self.find_previous(&version)?.map(get_rank) < Some(get_rank(version)) {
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
            let log_index = record.get_log_index();
            let is_listed = log_index <= last_index
                && (versions.len() < limit || versions.last().is_some_and(|last| last.log_index == log_index));
            versions.extend(is_listed.then_some(DeletedVersion::from_record(record)));
            is_listed
        })?;
        Ok(versions)
    }
}
