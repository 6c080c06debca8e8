//! Prepares the checkpoint of a shard for another group or another recovery epoch.

use raftsearch_model::{FormatVersion, LogIndex, decode_with_extensions, encode_with_extensions};
use raftsearch_multiraft::Checkpoint;

use super::{Manifest, ManifestExtension, StoredHistories};
use crate::{Fence, SplitRecord};

#[derive(Default)]
struct DecodedCheckpoint {
    version: FormatVersion,
    manifest: Manifest,
    extension: ManifestExtension,
    histories: StoredHistories,
    files: Vec<String>,
}

impl DecodedCheckpoint {
    fn decode(checkpoint: &Checkpoint, min_version: FormatVersion) -> Option<Self> {
        let (version, manifest, extension, histories) = decode_with_extensions(&checkpoint.data).ok()?;
        (version >= min_version).then(|| Self {
            version,
            manifest,
            extension,
            histories,
            files: checkpoint.files.clone(),
        })
    }

    fn encode(self) -> Checkpoint {
        let version = self.version.max(FormatVersion::V2);
        let data = encode_with_extensions(version, &self.manifest, &self.extension, &self.histories);
        Checkpoint { data: data.into(), files: self.files }
    }
}

/// Returns `checkpoint` as that of a retired shard. It is empty if `checkpoint` is absent, or predates fences.
pub fn retire_checkpoint(checkpoint: Option<Checkpoint>) -> Checkpoint {
    let mut decoded = checkpoint.and_then(|it| DecodedCheckpoint::decode(&it, FormatVersion::V2)).unwrap_or_default();
    decoded.extension.reindex.advance_fence(Fence::Retired);
    decoded.encode()
}

/// Like [`retire_checkpoint`], for a shard whose documents a reindex has copied. A state from before the retirement may lack
/// the idempotency keys of copied writes, which the result records. It needs cluster version 5.
pub fn retire_reindexed_checkpoint(checkpoint: Option<Checkpoint>) -> Checkpoint {
    let mut decoded = checkpoint.and_then(|it| DecodedCheckpoint::decode(&it, FormatVersion::V2)).unwrap_or_default();
    if decoded.extension.reindex.fence != Fence::Retired {
        if decoded.version < FormatVersion::V3 {
            // Earlier versions store no `StoredHistories`.
            decoded = DecodedCheckpoint { version: FormatVersion::V5, ..DecodedCheckpoint::default() };
            decoded.extension.front_offset = Some(0);
        }
        decoded.extension.reindex.advance_fence(Fence::Retired);
        decoded.histories.lost_keys = Some(());
    }
    decoded.encode()
}

/// Returns the `checkpoint` of a retired shard as that of one that serves.
pub fn reactivate_checkpoint(checkpoint: Checkpoint) -> Checkpoint {
    let Some(mut decoded) = DecodedCheckpoint::decode(&checkpoint, FormatVersion::V2) else { return checkpoint };
    (decoded.extension.reindex.fence, decoded.histories.lost_keys) = (Fence::default(), None);
    decoded.encode()
}

/// Returns the `checkpoint` of a shard as the one with which any descendant begins at `index`. The descendant removes the
/// documents outside its range when it opens. Returns `None` if the shard is dropped or released, or below version 3.
pub fn inherit_checkpoint(checkpoint: &Checkpoint, index: LogIndex) -> Option<Checkpoint> {
    let mut decoded = DecodedCheckpoint::decode(checkpoint, FormatVersion::V3)?;
    let earlier_split = decoded.histories.split.replace(SplitRecord::create_inherited(index));
    decoded.histories.current.get_or_insert_default();
    (!decoded.manifest.is_dropped && earlier_split.is_none_or(|it| !it.is_released)).then(|| decoded.encode())
}

/// Returns whether `checkpoint` has the state of its shard at a split, so that a child can open it.
pub fn is_split_checkpoint(checkpoint: &Checkpoint) -> bool {
    DecodedCheckpoint::decode(checkpoint, FormatVersion::V3)
        .is_some_and(|it| !it.manifest.is_dropped && it.histories.split.is_some_and(|split| !split.is_released))
}
