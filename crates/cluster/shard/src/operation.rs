//! Applies one operation: existence, `if_version` and the patch rules.

use raftsearch_index::{Index, Result};
use raftsearch_model::limits::MAX_METADATA_BYTES;
use raftsearch_model::{Change, Content, DocumentKey, LogIndex, Metadata, Operation, WriteEffect};

use crate::output::Outcome;

/// Applies `operation` as `version`. Unless the outcome is [`Outcome::Written`], `index` is unchanged.
pub(crate) fn apply_operation(index: &mut Index, operation: Operation, version: LogIndex) -> Result<Outcome> {
    let Operation { key, change, if_version } = operation;
    if let Some(expected) = if_version {
        match index.get_version(&key)?.unwrap_or(0) {
            0 if matches!(change, Change::Patch(_)) => return Ok(Outcome::PatchOfAbsentDocument),
            actual if actual != expected => return Ok(Outcome::VersionConflict { expected, actual }),
            _ => {}
        }
    }
    Ok(match change {
        Change::Put(content) => {
            let is_update = index.put(&key, content, version)?;
            Outcome::Written(if is_update { WriteEffect::Updated } else { WriteEffect::Created })
        }
        Change::Delete => {
            Outcome::Written(if index.delete(&key)? { WriteEffect::Deleted } else { WriteEffect::NotFound })
        }
        Change::Patch(Content { text: None, vector: None, metadata }) => {
            patch_metadata(index, &key, &metadata, version)?
        }
        Change::Patch(patch) => patch_content(index, &key, patch, if_version.is_some(), version)?,
    })
}

fn patch_metadata(index: &mut Index, key: &DocumentKey, patch: &Metadata, version: LogIndex) -> Result<Outcome> {
    let Some(metadata) = index.get_metadata(key)? else { return Ok(Outcome::PatchOfAbsentDocument) };
    // Merged metadata is never longer than its two parts, so most patches need no merge here.
    if metadata.as_json().len() + patch.as_json().len() > MAX_METADATA_BYTES
        && let Err(outcome) = merge_metadata(&metadata, patch)
    {
        return Ok(outcome);
    }
    index.patch_metadata(key, patch, version)?;
    Ok(Outcome::Written(WriteEffect::Updated))
}

/// The rules keep a vector from describing a text other than the one that it was computed from.
fn patch_content(
    index: &mut Index,
    key: &DocumentKey,
    patch: Content,
    has_if_version: bool,
    version: LogIndex,
) -> Result<Outcome> {
    let Some(document) = index.get_document(key)? else { return Ok(Outcome::PatchOfAbsentDocument) };
    let old = document.content;
    if patch.vector.is_none() && old.vector.is_some() {
        return Ok(Outcome::TextWithoutVector);
    }
    if patch.text.is_none() && !has_if_version {
        return Ok(Outcome::VectorWithoutVersion);
    }
    let metadata = match merge_metadata(&old.metadata, &patch.metadata) {
        Ok(metadata) => metadata,
        Err(outcome) => return Ok(outcome),
    };
    index.put(key, Content { text: patch.text.or(old.text), vector: patch.vector, metadata }, version)?;
    Ok(Outcome::Written(WriteEffect::Updated))
}

fn merge_metadata(metadata: &Metadata, patch: &Metadata) -> Result<Metadata, Outcome> {
    let merged = metadata.merge_patch(patch);
    let bytes = merged.as_json().len();
    if bytes > MAX_METADATA_BYTES {
        return Err(Outcome::MetadataTooLarge { bytes, limit: MAX_METADATA_BYTES });
    }
    Ok(merged)
}
