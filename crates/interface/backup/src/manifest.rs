//! The description of one backup.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use raftsearch_client::model::{CollectionId, CollectionSettings, KeyRange, Token};
use raftsearch_routing::{KeyLayout, ShardMap};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::repository::compute_checksum;

/// Version 3 has no base64 vectors, no documents with `chunks`, no tenant routing and no suffixes in the names of objects. It is written if it
/// suffices, so that release 0.3.0 reads a backup of its cluster.
/// Version 2 also has no versions of deleted documents, and version 1 also has no aliases and no synonyms.
const FORMAT_VERSION: u32 = 5;
pub(crate) const SUFFIX_SEPARATOR: char = '-';

/// A stored object. Its name is the SHA-256 of its content, on S3 with a suffix of the backup that stored it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ObjectReference {
    pub name: String,
    pub byte_count: u64,
}

impl ObjectReference {
    pub fn get_checksum(&self) -> &str {
        self.name.split_once(SUFFIX_SEPARATOR).map_or(&self.name, |(checksum, _)| checksum)
    }
}

/// An object of documents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub object: ObjectReference,
    pub document_count: u64,
    /// The lowest and the highest tenant, which earlier releases read.
    pub tenants: (String, String),
    /// Whether a vector is stored as base64, or a document has the field `chunks`.
    #[serde(default)]
    pub needs_version_4: bool,
}

/// One shard at one log position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ShardBackup {
    pub position: Token,
    /// The routing keys of the documents. Manifests of release 0.3.0 and earlier lack them.
    #[serde(default)]
    pub range: Option<KeyRange>,
    pub document_count: u64,
    /// The sorted fingerprints of the live documents.
    pub fingerprints: ObjectReference,
    /// Every live document once, and versions that have been replaced or deleted.
    pub chunks: Vec<Chunk>,
}

impl ShardBackup {
    pub fn iter_objects(&self) -> impl Iterator<Item = &ObjectReference> {
        self.chunks.iter().map(|chunk| &chunk.object).chain([&self.fingerprints])
    }
}

/// Returns the map of `shards`, or fails if their ranges omit or repeat a key.
pub(crate) fn build_shard_map(settings: &CollectionSettings, shards: &[ShardBackup]) -> Result<ShardMap> {
    let ranges = (0..).zip(shards).map(|(number, shard)| shard.range.unwrap_or(KeyRange::from_prefix(number)));
    anyhow::ensure!(shards.len() == settings.shards as usize, raftsearch_routing::InvalidShardMap::Ranges);
    let layout = match KeyLayout::from_settings(settings) {
        // A split adds a shard, but no prefix.
        KeyLayout::Hash(_) => {
            KeyLayout::Hash(ranges.clone().filter(|range| range.first.get_halves().1 == 0).count() as u32)
        }
        layout => layout,
    };
    Ok(ShardMap::from_ranges(layout, ranges)?)
}

/// One collection in a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollectionBackup {
    /// The collection's settings.
    pub settings: CollectionSettings,
    /// The shard count before the collection's splits, if it has had any. Release 0.4.0 omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) initial_shards: Option<u32>,
    /// The aliases that named the collection.
    #[serde(default)]
    pub aliases: Vec<String>,
    /// The synonyms of all tenants, if there are any.
    #[serde(default)]
    pub(crate) synonyms: Option<ObjectReference>,
    /// The external versions of deleted documents.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) deleted_versions: Vec<ObjectReference>,
    pub(crate) shards: Vec<ShardBackup>,
    /// The id of the backup in which the collection took the name of a dropped one. Earlier backups are not its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) first_backup: Option<String>,
    /// The id of the collection from whose backup this one was restored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) restored_from: Option<CollectionId>,
    /// Whether a restore was merging into the collection during the backup. It needs format version 5.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_half_merged: bool,
}

impl CollectionBackup {
    /// Returns the shard count before the collection's splits. Each of them adds two ids and one shard.
    pub(crate) fn get_initial_shard_count(&self) -> u32 {
        let id_limit = self.shards.iter().map(|shard| shard.position.shard + 1).max().unwrap_or(0);
        self.initial_shards.unwrap_or((2 * self.settings.shards).saturating_sub(id_limit))
    }

    pub(crate) fn get_collection_id(&self) -> CollectionId {
        self.shards[0].position.issuer
    }

    /// Returns the live documents of all tenants.
    pub fn get_document_count(&self) -> u64 {
        self.shards.iter().map(|shard| shard.document_count).sum()
    }

    /// Returns the size of all objects that the collection needs.
    pub fn get_byte_count(&self) -> u64 {
        self.iter_objects().map(|object| object.byte_count).sum()
    }

    pub(crate) fn iter_objects(&self) -> impl Iterator<Item = &ObjectReference> {
        self.shards.iter().flat_map(ShardBackup::iter_objects).chain(&self.synonyms).chain(&self.deleted_versions)
    }
}

/// One backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// A sequence number and the time at which the backup began. Later backups sort after earlier ones.
    pub id: String,
    /// The bytes that this backup added to its repository.
    pub added_bytes: u64,
    /// The collections, by name.
    pub collections: BTreeMap<String, CollectionBackup>,
    /// Whether the manifest may have been stored after a takeover of the lock. Retention may then have sent a deletion
    /// of its objects, so no later backup refers to them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_unconfirmed: bool,
}

#[derive(Serialize, Deserialize)]
struct ManifestFile {
    format_version: u32,
    /// The SHA-256 of the text of `backup`.
    checksum: String,
    backup: Box<RawValue>,
}

impl Manifest {
    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        let backup = serde_json::value::to_raw_value(self)?;
        let checksum = compute_checksum(backup.get().as_bytes());
        let mut chunks = self.collections.values().flat_map(|backup| &backup.shards).flat_map(|shard| &shard.chunks);
        let needs_version_4 = chunks.any(|chunk| chunk.needs_version_4)
            || self.iter_objects().any(|object| object.name.contains(SUFFIX_SEPARATOR))
            || self
                .collections
                .values()
                .any(|backup| !backup.settings.vector_type.is_f32() || !backup.settings.routing.is_hash());
        let format_version = match self.collections.values().any(|backup| backup.is_half_merged) {
            true => 5,
            false if needs_version_4 => 4,
            false => 3,
        };
        Ok(serde_json::to_vec(&ManifestFile { format_version, checksum, backup })?)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        let file: ManifestFile = serde_json::from_slice(bytes).context("it is damaged")?;
        let version = file.format_version;
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            "it has format version {version}, but this program reads 1 to {FORMAT_VERSION}"
        );
        ensure!(file.checksum == compute_checksum(file.backup.get().as_bytes()), "it is damaged: its checksum differs");
        Ok(serde_json::from_str(file.backup.get())?)
    }

    pub(crate) fn iter_objects(&self) -> impl Iterator<Item = &ObjectReference> {
        self.collections.values().flat_map(CollectionBackup::iter_objects)
    }
}
