//! The specification of one document.

use std::rc::Rc;

use raftsearch_model::{Change, Content, Document, ErrorCode, ExpectedVersion, LogIndex, Operation, Text, WriteEffect};

/// A document, or `None` if it does not exist.
pub(super) type State = Option<Rc<Document>>;

/// What one operation returned.
pub(super) type LineResult = Result<WriteEffect, ErrorCode>;

/// The version that a write at an unknown log index gives its document.
pub(super) const UNKNOWN_VERSION: LogIndex = 0;

/// Applies `operation` as `version`. An error leaves `state` unchanged.
pub(super) fn apply_operation(state: &mut State, operation: &Operation, version: LogIndex) -> LineResult {
    let is_expected_version = match (operation.if_version, &state) {
        (None, _) | (Some(ExpectedVersion::Number(0)), None) => true,
        (Some(ExpectedVersion::Number(0)), Some(_)) | (Some(_), None) => false,
        (Some(expected), Some(document)) => expected.matches(document.version),
    };
    let (content, effect) = match (&operation.change, &state) {
        (
            Change::Versioned { .. } | Change::VersionedOrEqual { .. } | Change::Copied { .. } | Change::Guarded(_),
            _,
        ) => {
            unreachable!("a history has only puts, patches and deletes")
        }
        (Change::Patch(_) | Change::Edit(_), None) => return Err(ErrorCode::NotFound),
        _ if !is_expected_version => return Err(ErrorCode::VersionConflict),
        (Change::Delete, _) => return Ok(state.take().map_or(WriteEffect::NotFound, |_| WriteEffect::Deleted)),
        (Change::Put(content), None) => (content.clone(), WriteEffect::Created),
        (Change::Put(content), Some(_)) => (content.clone(), WriteEffect::Updated),
        (Change::Patch(patch), Some(document)) => {
            (merge_patch(&document.content, patch, operation)?, WriteEffect::Updated)
        }
        (Change::Edit(edit), Some(document)) => {
            let mut content = merge_patch(&document.content, &edit.content, operation)?;
            content.chunks.retain(|chunk| !edit.removed_chunks.contains(&chunk.id));
            (content, WriteEffect::Updated)
        }
    };
    *state = Some(Rc::new(Document { key: operation.key.clone(), version, content }));
    Ok(effect)
}

/// Returns whether `operation` is an otherwise valid patch of named fields to an unnamed text, which a shard refuses.
pub(super) fn erases_plain_text(state: &State, operation: &Operation) -> bool {
    let old_text = state.as_ref().and_then(|document| document.content.text.as_ref());
    matches!(old_text, Some(Text::Plain(text)) if !text.is_empty())
        && matches!(operation.change, Change::Patch(Content { text: Some(Text::Fields(_)), .. }))
        && apply_operation(&mut state.clone(), operation, UNKNOWN_VERSION).is_ok()
}

fn merge_patch(old: &Content, patch: &Content, operation: &Operation) -> Result<Content, ErrorCode> {
    let is_allowed = match (&patch.text, &patch.vector) {
        (Some(_), None) => old.vector.is_none(),
        (None, Some(_)) => operation.if_version.is_some(),
        _ => true,
    };
    if !is_allowed {
        return Err(ErrorCode::InvalidRequest);
    }
    let mut text = patch.text.as_ref().or(old.text.as_ref()).cloned();
    if let (Some(Text::Fields(fields)), Some(Text::Fields(old_fields))) = (&mut text, &old.text) {
        fields.extend(old_fields.iter().cloned());
        fields.sort_by(|left, right| left.0.cmp(&right.0));
        fields.dedup_by(|later, earlier| later.0 == earlier.0);
    }
    let mut chunks = old.chunks.clone();
    for chunk in &patch.chunks {
        match chunks.iter_mut().find(|stored| stored.id == chunk.id) {
            Some(stored) => stored.clone_from(chunk),
            None => chunks.push(chunk.clone()),
        }
    }
    Ok(Content {
        text,
        vector: patch.vector.as_ref().or(old.vector.as_ref()).cloned(),
        metadata: old.metadata.merge_patch(&patch.metadata),
        chunks,
    })
}

/// Returns whether `operation` is the put or patch whose distinct metadata `document` carries.
pub(super) fn is_author(operation: &Operation, document: &Document) -> bool {
    let metadata = &document.content.metadata;
    operation.key == document.key
        && match &operation.change {
            Change::Put(content) => content.metadata == *metadata,
            change => change.get_content().is_some_and(|patch| metadata.merge_patch(&patch.metadata) == *metadata),
        }
}

/// Describes `state` for a violation.
pub(super) fn describe_state(state: Option<&Document>) -> String {
    state.map_or("no document".to_owned(), |document| {
        let Content { text, vector, metadata, chunks } = &document.content;
        format!("version {} with {}, {text:?}, {vector:?} and {chunks:?}", document.version, metadata.as_json())
    })
}
