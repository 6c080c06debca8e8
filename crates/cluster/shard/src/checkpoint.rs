//! The encoding of a checkpoint's inline data. Versions 1 to 5 are positional, and new state belongs in [`TaggedState`].

use raftsearch_model::tagged::{decode_tagged, encode_tagged};
use raftsearch_model::{
    FormatError, FormatVersion, History, LogIndex, decode_with_extensions, encode_with_extensions, split_version,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::attempts::AttemptTable;
use crate::deletion_overflow::DeletionOverflow;
use crate::deletions::DeletionManifest;
use crate::idempotency::TableManifest;
use crate::reindex::ReindexState;
use crate::running_hash::RunningHash;
use crate::split::SplitRecord;
use crate::version_3_history::Version3History;

/// The inline data of a checkpoint. A part that `version` lacks is not stored, and decodes to its default value.
#[derive(Default)]
pub(crate) struct CheckpointData {
    pub version: FormatVersion,
    pub manifest: Manifest,
    pub extension: ManifestExtension,
    pub histories: StoredHistories,
    pub tagged: TaggedState,
}

impl CheckpointData {
    pub fn encode(&self) -> Vec<u8> {
        let Self { version, manifest, extension, histories, tagged } = self;
        match *version >= FormatVersion::V6 {
            // `histories` omits its last fields, so nothing can follow it.
            true => encode_with_extensions(*version, manifest, extension, &(encode_tagged(&[], tagged), histories)),
            false => encode_with_extensions(*version, manifest, extension, histories),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        if split_version(bytes)?.0 < FormatVersion::V6 {
            let (version, manifest, extension, histories) = decode_with_extensions(bytes)?;
            return Ok(Self { version, manifest, extension, histories, tagged: TaggedState::default() });
        }
        let (version, manifest, extension, (tagged, histories)): (_, _, _, (Vec<u8>, _)) =
            decode_with_extensions(bytes)?;
        Ok(Self { version, manifest, extension, histories, tagged: decode_tagged(&tagged)? })
    }
}

/// What version 6 and later versions add. It is encoded with its field names, so a new field needs only a default. The
/// children of a split inherit it.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct TaggedState {
    /// See [`crate::attach_role_index`].
    pub role_index: LogIndex,
}

/// What every version stores.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub is_dropped: bool,
    pub attempts: AttemptTable,
    pub idempotency: TableManifest,
    pub index: Option<Vec<u8>>,
}

/// What version 2 adds after the [`Manifest`]. A checkpoint of version 1 yields the default value.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ManifestExtension {
    pub running_hash: RunningHash,
    pub deletions: DeletionManifest,
    pub deleted_versions: TableManifest,
    pub reindex: ReindexState,
    /// The bytes that have expired at the start of `deleted_versions`, which a trim at version 2 makes unpredictable.
    /// The release of that version neither writes nor reads this last field. Version 3 always has it, since [`StoredHistories`] follow.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_last_field")]
    pub front_offset: Option<u32>,
}

/// What version 3 adds after the [`ManifestExtension`].
#[derive(Default, Deserialize)]
pub(crate) struct StoredHistories {
    pub version_3: Version3History,
    /// It is present from version 4 on.
    #[serde(deserialize_with = "deserialize_last_field")]
    pub current: Option<History>,
    /// It is present in a shard that has been split, which has `current` too.
    #[serde(deserialize_with = "deserialize_last_field")]
    pub split: Option<SplitRecord>,
    /// It may be present from version 5 on.
    #[serde(deserialize_with = "deserialize_last_field")]
    pub deletion_overflow: Option<DeletionOverflow>,
    /// See `DeduplicationTables::has_lost_keys`. It may be present from cluster version 5 on.
    #[serde(deserialize_with = "deserialize_last_field")]
    pub lost_keys: Option<()>,
}

impl Serialize for StoredHistories {
    /// Omits the absent fields at the end, which earlier versions lack.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { version_3, current, split, deletion_overflow, lost_keys } = self;
        match (current, split, deletion_overflow) {
            _ if lost_keys.is_some() => (version_3, current, split, deletion_overflow, lost_keys).serialize(serializer),
            (None, None, None) => version_3.serialize(serializer),
            (_, None, None) => (version_3, current).serialize(serializer),
            (_, _, None) => (version_3, current, split).serialize(serializer),
            _ => (version_3, current, split, deletion_overflow).serialize(serializer),
        }
    }
}

pub(crate) fn deserialize_last_field<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}
