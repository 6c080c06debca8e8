//! A shard's part in a reindex: a source is fenced, and a target imports the source's changes.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use raftsearch_index::Index;
use raftsearch_model::{DocumentChange, FormatVersion, LogIndex, ShardId};
use serde::{Deserialize, Serialize};

use crate::external_versions::{DeletedVersion, DeletedVersions};

/// Whether a shard accepts new writes. The numbers identify the attempts to switch, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fence {
    /// It refuses them, and serves reads.
    Frozen(u64),
    /// It accepts them, and ignores a late freeze of this attempt.
    Lifted(u64),
    /// It has been replaced. It serves no reads, and answers only the retries of its earlier writes.
    Retired,
}

impl Default for Fence {
    fn default() -> Self {
        Self::Lifted(0)
    }
}

impl Fence {
    fn get_rank(self) -> (u64, u8) {
        match self {
            Self::Frozen(attempt) => (attempt, 0),
            Self::Lifted(attempt) => (attempt, 1),
            Self::Retired => (u64::MAX, 2),
        }
    }
}

/// Changes of one shard of the source, for one shard of the target. They keep their versions.
///
/// A sender may send an import only after the target has committed all earlier changes of that source.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Import {
    /// The shard that the changes come from.
    pub source: ShardId,
    /// If false, the index lays the changes out like single writes.
    pub is_bulk: bool,
    /// The changes, by ascending version.
    pub changes: Vec<DocumentChange>,
    /// The external versions of deleted documents, in any order.
    pub deleted_versions: Vec<DeletedVersion>,
}

/// The replicated state of this module.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReindexState {
    pub fence: Fence,
    /// Whether a client's write has arrived. Any later import is a duplicate, and would overwrite it.
    pub has_writes: bool,
    /// The highest imported version of each shard of the source.
    imported_versions: BTreeMap<ShardId, LogIndex>,
}

impl ReindexState {
    /// Ignores a `fence` that precedes the current one.
    pub fn advance_fence(&mut self, fence: Fence) {
        self.fence = std::cmp::max_by_key(self.fence, fence, |fence| fence.get_rank());
    }

    /// Applies the changes that no earlier import has superseded. Returns their size.
    pub fn apply_import(
        &mut self,
        index: &mut Index,
        deleted_versions: &Mutex<DeletedVersions>,
        log_index: LogIndex,
        import: Import,
        format_version: FormatVersion,
    ) -> anyhow::Result<usize> {
        if self.has_writes {
            return Ok(0);
        }
        for version in import.deleted_versions {
            deleted_versions.lock().raise_version(DeletedVersion { log_index, ..version })?;
        }
        let (imported_version, mut byte_count) = (self.imported_versions.entry(import.source).or_default(), 0);
        for change in import.changes {
            // One version may span imports, and storing a change of the latest version twice has no effect.
            if change.get_version() < *imported_version {
                continue;
            }
            // A copier repeats an import that is slow to apply. If each repetition were as slow, none would end in time.
            if format_version >= FormatVersion::V3
                && change.get_version() == *imported_version
                && index.get_version(change.get_key())? == Some(*imported_version)
            {
                continue;
            }
            *imported_version = change.get_version();
            byte_count += change.estimate_byte_count();
            match change {
                DocumentChange::Written(document) => index.put(&document.key, document.content, document.version)?,
                DocumentChange::Deleted { key, .. } => index.delete(&key)?,
            };
            if !import.is_bulk {
                index.finish_entry(log_index);
            }
        }
        Ok(byte_count)
    }
}
