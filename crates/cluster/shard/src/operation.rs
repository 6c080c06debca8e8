//! Applies the operations of one entry, within a bound on their work.

use std::collections::BTreeMap;

use anyhow::Result;
use parking_lot::Mutex;
use raftsearch_index::Index;
use raftsearch_model::limits::MAX_METADATA_BYTES;
use raftsearch_model::{
    Change, Content, DocumentKey, EXTERNAL_VERSION_KEY, Edit, ExpectedVersion, FormatVersion, JsonTree, LANGUAGE_KEY,
    LogIndex, MetadataEditor, Operation, Scalar, Token, WriteEffect, compute_tenant_digest,
};

use crate::command::EncodedWrite;
use crate::draft::{Draft, parse_external_version, parse_metadata};
use crate::external_versions::{DeletedVersion, DeletedVersions, VersionOrigin};
use crate::output::Outcome;

/// An entry of version 2 ends with the operation at which its work reaches this. Its output then has fewer outcomes than
/// it has operations, and the proposer sends the others again.
pub const MAX_ENTRY_WORK_BYTES: usize = 8 << 20;
/// In an entry of up to this many operations, only patches count the documents that they read.
const MAX_ATOMIC_OPERATIONS: usize = 32;
/// What a row or a patch takes besides its content.
const OPERATION_BYTES: usize = 256;
/// From this work on, the patches of one document are written to the index together. A smaller entry leaves the same
/// rows as in a release that writes each patch.
const MIN_COALESCING_WORK_BYTES: usize = 1 << 20;

/// Returns the work of `operation` apart from reading a patched document. A row without a vector takes a vector's space
/// in a segment. Outputs depend on this function, so it never changes within a format version.
pub fn count_work_bytes(operation: &Operation, dimensions: u32) -> usize {
    operation.change.get_content().map_or(0, |content| {
        let (writes_row, extension_bytes) = match &operation.change {
            Change::Edit(edit) => (edit.changes_row(), edit.count_extension_bytes()),
            change => (content.text.is_some() || change.is_put() || change.has_chunks(), 0),
        };
        let padding_bytes =
            if writes_row && content.vector.is_none() { dimensions as usize * size_of::<f32>() } else { 0 };
        OPERATION_BYTES + operation.key.id.len() + content.get_byte_count() + padding_bytes + extension_bytes
    })
}

/// The state of applying one entry.
pub(crate) struct EntryWriter<'a> {
    index: &'a mut Index,
    deleted_versions: &'a Mutex<DeletedVersions>,
    entry: &'a EncodedWrite<'a>,
    /// It exceeds the version of `entry` if that comes from a node with outdated metadata.
    shard_version: FormatVersion,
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
        deleted_versions: &'a Mutex<DeletedVersions>,
        entry: &'a EncodedWrite<'a>,
        shard_version: FormatVersion,
        log_index: LogIndex,
        content_hash: &'a mut u64,
    ) -> Self {
        Self {
            index,
            deleted_versions,
            entry,
            shard_version,
            log_index,
            work_bytes: 0,
            content_hash,
            drafts: BTreeMap::new(),
            deleted_keys: Vec::new(),
        }
    }

    /// Applies a prefix of `operations`, which is not empty unless they are.
    pub(crate) fn apply_operations(
        mut self,
        operations: Vec<Operation>,
        dimensions: u32,
        has_token: impl Fn(Token) -> bool,
    ) -> Result<AppliedOperations> {
        if operations.len() > MAX_ATOMIC_OPERATIONS {
            self.deleted_versions.lock().prefetch_versions(&operations)?;
        }
        let mut outcomes = Vec::with_capacity(operations.len());
        for operation in operations {
            if self.work_bytes >= MAX_ENTRY_WORK_BYTES && self.entry.version > FormatVersion::V1 {
                break;
            }
            self.work_bytes += count_work_bytes(&operation, dimensions);
            outcomes.push(match operation.if_version {
                Some(ExpectedVersion::Token(token)) if !has_token(token) => Outcome::LostToken(token),
                _ => self.apply_operation(operation)?,
            });
        }
        self.deleted_versions.lock().0.clear_prefetched_records();
        for (key, draft) in self.drafts {
            *self.content_hash = draft.store(self.index, &key, self.log_index, *self.content_hash)?;
        }
        Ok(AppliedOperations { outcomes, work_bytes: self.work_bytes, deleted_keys: self.deleted_keys })
    }

    /// Unless the outcome is [`Outcome::Written`], the document is unchanged.
    fn apply_operation(&mut self, Operation { key, change, if_version }: Operation) -> Result<Outcome> {
        if let Some(expected) = if_version {
            match (self.get_version(&key)?, expected) {
                (0, _) if change.is_patch() => return Ok(Outcome::PatchOfAbsentDocument),
                (actual, _) if expected.matches(actual) => {}
                (actual, ExpectedVersion::Number(expected)) => {
                    return Ok(Outcome::VersionConflict { expected, actual });
                }
                (actual, ExpectedVersion::Token(_)) => return Ok(Outcome::TokenConflict { actual }),
            }
        }
        let edit = match change {
            Change::Put(content) => {
                let previous_version = self.find_external_version(&key)?;
                if previous_version.is_some() && previous_version > parse_external_version(&content.metadata)? {
                    self.retain_external_version(&key, previous_version)?;
                }
                return self.put_document(key, content);
            }
            Change::Delete => {
                self.retain_external_version(&key, self.find_external_version(&key)?)?;
                return self.delete_document(key);
            }
            Change::Versioned { external_version, content } => {
                return self.apply_versioned(key, external_version, false, content);
            }
            Change::VersionedOrEqual { external_version, content } => {
                return self.apply_versioned(key, external_version, true, content);
            }
            Change::Copied { source_version, empty_index, generation, content } => {
                return self.apply_copy(key, source_version, empty_index, generation, content);
            }
            Change::Guarded(put) => {
                if self.has_chunks(&key)? {
                    return Ok(Outcome::PutOverUnknownChunks);
                }
                return self.apply_operation(Operation { key, change: *put, if_version: None });
            }
            Change::Patch(content) => Edit { content, ..Edit::default() },
            Change::Edit(edit) => *edit,
        };
        let Some(mut draft) = self.take_draft(&key)? else { return Ok(Outcome::PatchOfAbsentDocument) };
        // A new language indexes the row again, which must count as work.
        if edit.changes_row()
            || ([&edit.content.metadata, &edit.added_values, &edit.removed_values]
                .iter()
                .any(|metadata| metadata.as_json().contains(LANGUAGE_KEY))
                && self.index.is_multilingual())
        {
            draft.load_row(self.index, &key)?;
        }
        let (previous_version, document_bytes) = (draft.get_external_version(), draft.get_byte_count());
        let outcome = draft.apply_edit(edit, if_version.is_some(), self.entry.version, self.shard_version)?;
        if self.shard_version >= FormatVersion::V3 && previous_version > draft.get_external_version() {
            self.retain_external_version(&key, previous_version)?;
        }
        self.release_draft(key, draft, document_bytes)?;
        Ok(outcome)
    }

    /// Returns the external version of the live document with `key`, from format version 3 on.
    fn find_external_version(&self, key: &DocumentKey) -> Result<Option<u64>> {
        Ok(match self.drafts.get(key) {
            _ if self.shard_version < FormatVersion::V3 => None,
            Some(draft) => draft.get_external_version(),
            None => self.index.get_metadata(key)?.map_or(Ok(None), |metadata| parse_external_version(&metadata))?,
        })
    }

    /// Keeps a version that a write without one takes from the metadata, as that of a deletion is kept.
    fn retain_external_version(&self, key: &DocumentKey, version: Option<u64>) -> Result<()> {
        let version = version.map(|version| self.create_deleted_version(key, version));
        version.map_or(Ok(()), |version| self.deleted_versions.lock().raise_version(version))
    }

    fn create_deleted_version(&self, key: &DocumentKey, version: u64) -> DeletedVersion {
        let origin = (self.shard_version >= FormatVersion::V3)
            .then(|| VersionOrigin::Deletion { tenant_digest: compute_tenant_digest(&key.tenant) });
        DeletedVersion::new(key, version, self.log_index, origin)
    }

    /// Applies a [`Change::Copied`] of the source version `given`.
    fn apply_copy(
        &mut self,
        key: DocumentKey,
        given: LogIndex,
        empty_index: LogIndex,
        generation: Option<u64>,
        content: Option<Box<Content>>,
    ) -> Result<Outcome> {
        let (document_version, tenant_digest) = (self.log_index, compute_tenant_digest(&key.tenant));
        let origin = match self.shard_version >= FormatVersion::V4 {
            true if content.is_none() && self.shard_version >= FormatVersion::V5 => {
                VersionOrigin::CopiedDeletion { document_version, tenant_digest }
            }
            true => VersionOrigin::TenantCopy { document_version, tenant_digest },
            false => VersionOrigin::Copy { document_version },
        };
        let record = DeletedVersion::new(&key, given, self.log_index, Some(origin));
        let previous = self.deleted_versions.lock().find_previous(&record)?;
        if let Some(previous) = previous.filter(|previous| previous.get_copy_version() > empty_index) {
            let stored = previous.external_version;
            // Only a source that has been rolled back has a put with the version of a deletion.
            let replaces_deletion =
                content.is_some() && matches!(previous.origin, Some(VersionOrigin::CopiedDeletion { .. }));
            let unedited_version = if replaces_deletion { 0 } else { previous.get_copy_version() };
            if stored > given || (stored == given && unedited_version != self.get_version(&key)?) {
                return Ok(Outcome::SourceVersionConflict { given, stored });
            }
        }
        if let Some(given) = generation
            && (content.is_some() || self.get_version(&key)? != 0)
        {
            let stored = self.deleted_versions.lock().find_copy_generation(&key.tenant)?;
            if stored > given {
                return Ok(Outcome::CopyGenerationConflict { given, stored });
            }
        }
        self.deleted_versions.lock().record_version(record);
        let change = content.map_or(Change::Delete, |content| Change::Put(*content));
        self.apply_operation(Operation { key, change, if_version: None })
    }

    fn has_chunks(&self, key: &DocumentKey) -> Result<bool> {
        self.drafts.get(key).and_then(Draft::has_chunks).map_or_else(|| Ok(self.index.has_chunks(key)?), Ok)
    }

    /// Returns the version of the document with `key`, or 0 if it does not exist.
    fn get_version(&self, key: &DocumentKey) -> Result<LogIndex> {
        let is_changed = self.drafts.get(key).is_some_and(Draft::is_changed);
        Ok(if is_changed { self.log_index } else { self.index.get_version(key)?.unwrap_or(0) })
    }

    fn put_document(&mut self, key: DocumentKey, content: Content) -> Result<Outcome> {
        self.drafts.remove(&key);
        let is_update = self.index.put(&key, content, self.log_index)?;
        Ok(Outcome::Written(if is_update { WriteEffect::Updated } else { WriteEffect::Created }))
    }

    fn delete_document(&mut self, key: DocumentKey) -> Result<Outcome> {
        self.drafts.remove(&key);
        let is_deleted = self.index.delete(&key)?;
        self.deleted_keys.extend(is_deleted.then_some(key));
        Ok(Outcome::Written(if is_deleted { WriteEffect::Deleted } else { WriteEffect::NotFound }))
    }

    /// Puts `content`, or else deletes, if `given` is above every external version that the document is known to have had.
    /// With `allows_equal`, it may equal the highest.
    fn apply_versioned(
        &mut self,
        key: DocumentKey,
        given: u64,
        allows_equal: bool,
        content: Option<Box<Content>>,
    ) -> Result<Outcome> {
        let mut stored = self.deleted_versions.lock().find_version(&key)?;
        if let Some(draft) = self.take_draft(&key)? {
            stored = stored.max(draft.get_external_version());
            let max_work_bytes =
                if self.entry.iter_key_hashes().len() <= MAX_ATOMIC_OPERATIONS { 0 } else { usize::MAX };
            self.release_draft(key.clone(), draft, max_work_bytes)?;
        }
        if let Some(stored) = stored.filter(|&stored| stored > given || stored == given && !allows_equal) {
            return Ok(Outcome::ExternalVersionConflict { given, stored });
        }
        let Some(content) = content else {
            self.deleted_versions.lock().record_version(self.create_deleted_version(&key, given));
            return self.delete_document(key);
        };
        let mut metadata = parse_metadata(&content.metadata)?;
        let patch = [(EXTERNAL_VERSION_KEY.to_owned(), JsonTree::Scalar(Scalar::Integer(given.into())))];
        match metadata.merge_patch(MetadataEditor::from_values(patch.into()), MAX_METADATA_BYTES) {
            Ok(()) => self.put_document(key, Content { metadata: metadata.to_metadata(), ..*content }),
            Err(bytes) => Ok(Outcome::MetadataTooLarge { bytes, limit: MAX_METADATA_BYTES }),
        }
    }

    fn take_draft(&mut self, key: &DocumentKey) -> Result<Option<Draft>> {
        Ok(self.drafts.remove(key).map_or_else(|| Draft::load(self.index, key), |draft| Ok(Some(draft)))?)
    }

    /// Stores `draft`, or keeps it for a later operation of the entry. From version 3 on, what it has loaded and copied counts
    /// as at most `max_work_bytes`.
    fn release_draft(&mut self, key: DocumentKey, mut draft: Draft, max_work_bytes: usize) -> Result<()> {
        let max_work_bytes = if self.entry.version >= FormatVersion::V3 { max_work_bytes } else { usize::MAX };
        self.work_bytes += draft.take_loaded_bytes().min(max_work_bytes);
        if self.work_bytes >= MIN_COALESCING_WORK_BYTES && self.entry.is_key_repeated(key.compute_hash()) {
            self.drafts.insert(key, draft);
        } else {
            *self.content_hash = draft.store(self.index, &key, self.log_index, *self.content_hash)?;
        }
        Ok(())
    }
}
