//! Prepares the checkpoint of a shard for another group or another recovery epoch.

use raftsearch_model::{FormatVersion, LogIndex};
use raftsearch_multiraft::Checkpoint;

use crate::checkpoint::CheckpointData;
use crate::{Fence, SplitRecord};

#[derive(Default)]
struct DecodedCheckpoint {
    data: CheckpointData,
    files: Vec<String>,
}

impl DecodedCheckpoint {
    fn decode(checkpoint: &Checkpoint, min_version: FormatVersion) -> Option<Self> {
        let data = CheckpointData::decode(&checkpoint.data).ok().filter(|data| data.version >= min_version)?;
        Some(Self { data, files: checkpoint.files.clone() })
    }

    fn encode(mut self) -> Checkpoint {
        self.data.version = self.data.version.max(FormatVersion::V2);
        Checkpoint { data: self.data.encode().into(), files: self.files }
    }
}

/// Returns `checkpoint` as that of a retired shard. It is empty if `checkpoint` is absent, or predates fences.
pub fn retire_checkpoint(checkpoint: Option<Checkpoint>) -> Checkpoint {
    let mut decoded = checkpoint.and_then(|it| DecodedCheckpoint::decode(&it, FormatVersion::V2)).unwrap_or_default();
    decoded.data.extension.reindex.advance_fence(Fence::Retired);
    decoded.encode()
}

/// Like [`retire_checkpoint`], for a shard whose documents a reindex has copied. A state from before the retirement may lack
/// the idempotency keys of copied writes, which the result records. It needs cluster version 5.
pub fn retire_reindexed_checkpoint(checkpoint: Option<Checkpoint>) -> Checkpoint {
    let mut decoded = checkpoint.and_then(|it| DecodedCheckpoint::decode(&it, FormatVersion::V2)).unwrap_or_default();
    if decoded.data.extension.reindex.fence != Fence::Retired {
        if decoded.data.version < FormatVersion::V3 {
            // Earlier versions store no `StoredHistories`.
            decoded = DecodedCheckpoint::default();
            (decoded.data.version, decoded.data.extension.front_offset) = (FormatVersion::V5, Some(0));
        }
        decoded.data.extension.reindex.advance_fence(Fence::Retired);
        decoded.data.histories.lost_keys = Some(());
    }
    decoded.encode()
}

/// Returns the `checkpoint` of a retired shard as that of one that serves.
pub fn reactivate_checkpoint(checkpoint: Checkpoint) -> Checkpoint {
    let Some(mut decoded) = DecodedCheckpoint::decode(&checkpoint, FormatVersion::V2) else { return checkpoint };
    (decoded.data.extension.reindex.fence, decoded.data.histories.lost_keys) = (Fence::default(), None);
    decoded.encode()
}

/// Returns the `checkpoint` of a shard as the one with which any descendant begins at `index`. The descendant removes the
/// documents outside its range when it opens. Returns `None` if the shard is dropped or released, or below version 3.
pub fn inherit_checkpoint(checkpoint: &Checkpoint, index: LogIndex) -> Option<Checkpoint> {
    let mut decoded = DecodedCheckpoint::decode(checkpoint, FormatVersion::V3)?;
    let earlier_split = decoded.data.histories.split.replace(SplitRecord::create_inherited(index));
    decoded.data.histories.current.get_or_insert_default();
    (!decoded.data.manifest.is_dropped && earlier_split.is_none_or(|it| !it.is_released)).then(|| decoded.encode())
}

/// Returns whether `checkpoint` has the state of its shard at a split, so that a child can open it.
pub fn is_split_checkpoint(checkpoint: &Checkpoint) -> bool {
    DecodedCheckpoint::decode(checkpoint, FormatVersion::V3).is_some_and(|it| {
        !it.data.manifest.is_dropped && it.data.histories.split.is_some_and(|split| !split.is_released)
    })
}
