//! Applies the operations of one entry, within a bound on their work.

use std::collections::BTreeMap;

use raftsearch_index::{Index, Result};
use raftsearch_model::{Change, DocumentKey, FormatVersion, LogIndex, Operation, WriteEffect};

use crate::command::EncodedWrite;
use crate::draft::Draft;
use crate::output::Outcome;

/// An entry of version 2 ends with the operation at which its work reaches this. Its output then has fewer outcomes than
/// it has operations, and the proposer sends the others again.
pub const MAX_ENTRY_WORK_BYTES: usize = 8 << 20;
/// What a row or a patch takes besides its content.
const OPERATION_BYTES: usize = 256;
/// From this work on, the patches of one document are written to the index together. A smaller entry leaves the same
/// rows as in a release that writes each patch.
const MIN_COALESCING_WORK_BYTES: usize = 1 << 20;

/// Returns the work of `operation` apart from reading a patched document. A row without a vector takes a vector's space
/// in a segment. Outputs depend on this function, so it never changes within a format version.
pub fn count_work_bytes(operation: &Operation, dimensions: u32) -> usize {
    operation.change.get_content().map_or(0, |content| {
        let writes_row = content.text.is_some() || matches!(operation.change, Change::Put(_));
        let padding_bytes =
            if writes_row && content.vector.is_none() { dimensions as usize * size_of::<f32>() } else { 0 };
        OPERATION_BYTES + operation.key.id.len() + content.get_byte_count() + padding_bytes
    })
}

/// The state of applying one entry.
pub(crate) struct EntryWriter<'a> {
    index: &'a mut Index,
    entry: &'a EncodedWrite<'a>,
    log_index: LogIndex,
    work_bytes: usize,
    /// What is stored is added to it.
    content_hash: &'a mut u64,
    /// The documents that may be patched again.
    drafts: BTreeMap<DocumentKey, Draft>,
    deleted_keys: Vec<DocumentKey>,
}

/// What applying an entry's operations has done.
pub(crate) struct AppliedOperations {
    pub(crate) outcomes: Vec<Outcome>,
    pub(crate) work_bytes: usize,
    pub(crate) deleted_keys: Vec<DocumentKey>,
}

impl<'a> EntryWriter<'a> {
    pub(crate) fn new(
        index: &'a mut Index,
        entry: &'a EncodedWrite<'a>,
        log_index: LogIndex,
        content_hash: &'a mut u64,
    ) -> Self {
        Self { index, entry, log_index, work_bytes: 0, content_hash, drafts: BTreeMap::new(), deleted_keys: Vec::new() }
    }

    /// Applies a prefix of `operations`, which is not empty unless they are.
    pub(crate) fn apply_operations(mut self, operations: Vec<Operation>, dimensions: u32) -> Result<AppliedOperations> {
        let mut outcomes = Vec::with_capacity(operations.len());
        for operation in operations {
            if self.work_bytes >= MAX_ENTRY_WORK_BYTES && self.entry.version > FormatVersion::V1 {
                break;
            }
            self.work_bytes += count_work_bytes(&operation, dimensions);
            outcomes.push(self.apply_operation(operation)?);
        }
        for (key, draft) in self.drafts {
            *self.content_hash = draft.store(self.index, &key, self.log_index, *self.content_hash)?;
        }
        Ok(AppliedOperations { outcomes, work_bytes: self.work_bytes, deleted_keys: self.deleted_keys })
    }

    /// Unless the outcome is [`Outcome::Written`], the document is unchanged.
    fn apply_operation(&mut self, Operation { key, change, if_version }: Operation) -> Result<Outcome> {
        if let Some(expected) = if_version {
            let is_changed = self.drafts.get(&key).is_some_and(Draft::is_changed);
            match if is_changed { self.log_index } else { self.index.get_version(&key)?.unwrap_or(0) } {
                0 if change.is_patch() => return Ok(Outcome::PatchOfAbsentDocument),
                actual if actual != expected => return Ok(Outcome::VersionConflict { expected, actual }),
                _ => {}
            }
        }
        let draft = self.drafts.remove(&key);
        let (patch, removed_fields) = match change {
            Change::Put(content) => {
                let is_update = self.index.put(&key, content, self.log_index)?;
                return Ok(Outcome::Written(if is_update { WriteEffect::Updated } else { WriteEffect::Created }));
            }
            Change::Delete => {
                let is_deleted = self.index.delete(&key)?;
                self.deleted_keys.extend(is_deleted.then_some(key));
                return Ok(Outcome::Written(if is_deleted { WriteEffect::Deleted } else { WriteEffect::NotFound }));
            }
            Change::Patch(patch) => (patch, Vec::new()),
            Change::PatchWithRemovals { content, removed_fields } => (*content, removed_fields),
        };
        let draft = if draft.is_some() { draft } else { Draft::load(self.index, &key)? };
        let Some(mut draft) = draft else { return Ok(Outcome::PatchOfAbsentDocument) };
        if patch.text.is_some() || patch.vector.is_some() {
            draft.load_row(self.index, &key)?;
        }
        self.work_bytes += draft.take_loaded_bytes();
        let outcome = draft.apply_patch(patch, &removed_fields, if_version.is_some(), self.entry.version)?;
        if self.work_bytes >= MIN_COALESCING_WORK_BYTES && self.entry.is_key_repeated(key.compute_hash()) {
            self.drafts.insert(key, draft);
        } else {
            *self.content_hash = draft.store(self.index, &key, self.log_index, *self.content_hash)?;
        }
        Ok(outcome)
    }
}
