//! Tells the entries that add data from those that a full disk accepts.

use raftsearch_model::{Change, Operation, ShardId};
use raftsearch_multiraft::EntryClass;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::command::Entry;
use crate::{AttemptId, Idempotency, IdempotencyScope, ShardDescriptor};

/// Returns the class of `entry`. It decodes no operation after the first one that is not a delete.
pub fn classify_entry(entry: &[u8]) -> EntryClass {
    match Entry::parse(entry) {
        Some((_, Entry::Write(write))) => classify_write(write.body).unwrap_or(EntryClass::Write),
        Some((_, Entry::Import(_) | Entry::RaiseVersions(_))) => EntryClass::BulkWrite,
        _ => EntryClass::Maintenance,
    }
}

/// Returns a hash of the collection of `descriptor` and of the tenant of the first operation of `entry`.
pub fn hash_tenant(descriptor: &[u8], entry: &[u8]) -> Option<u64> {
    let (_, Entry::Write(write)) = Entry::parse(entry)? else { return None };
    let ((_, _, _, operation), _) =
        postcard::take_from_bytes::<(AttemptId, Option<Idempotency>, usize, Operation)>(write.body).ok()?;
    let collection = ShardDescriptor::decode(descriptor).ok()?.collection;
    Some(xxh3_64_with_seed(operation.key.tenant.as_bytes(), collection))
}

/// Returns the tenant of `entry` if that is a write of one document. It decodes nothing after the tenant.
pub fn peek_single_write_tenant(entry: &[u8]) -> Option<&str> {
    let (_, Entry::Write(write)) = Entry::parse(entry)? else { return None };
    let ((_, _, operation_count, tenant), _) =
        postcard::take_from_bytes::<(AttemptId, Option<Idempotency>, usize, &str)>(write.body).ok()?;
    (operation_count == 1).then_some(tenant)
}

/// Returns whether `entry` drops its shard.
pub fn is_drop_entry(entry: &[u8]) -> bool {
    matches!(Entry::parse(entry), Some((_, Entry::Drop)))
}

/// Returns whether `entry` is an [`crate::Import`] of a copier that has caught up with its source.
pub fn is_following_import(entry: &[u8]) -> bool {
    let Some((_, Entry::Import(import))) = Entry::parse(entry) else { return false };
    postcard::take_from_bytes::<(ShardId, bool)>(import.body).is_ok_and(|((_, is_bulk), _)| !is_bulk)
}

/// Returns whether `entry` may change documents.
pub fn writes_documents(entry: &[u8]) -> bool {
    matches!(Entry::parse(entry), Some((_, Entry::Write(_) | Entry::Import(_))))
}

/// Returns whether `entry` is a result of [`crate::encode_lookup`], and so changes no document.
pub fn is_lookup_entry(entry: &[u8]) -> bool {
    matches!(decode_idempotency(entry), Some(Idempotency { scope: IdempotencyScope::Lookup { .. }, .. }))
}

/// Returns whether `entry` is a write with an idempotency key.
pub(crate) fn has_idempotency_key(entry: &[u8]) -> bool {
    decode_idempotency(entry).is_some()
}

fn decode_idempotency(entry: &[u8]) -> Option<Idempotency> {
    let (_, Entry::Write(write)) = Entry::parse(entry)? else { return None };
    let ((_, idempotency), _) = postcard::take_from_bytes::<(AttemptId, Option<Idempotency>)>(write.body).ok()?;
    idempotency
}

/// Returns whether `entry` deletes a document with an external version, or adds other records to their table.
pub(crate) fn has_versioned_deletion(entry: &[u8]) -> bool {
    let write = match Entry::parse(entry) {
        Some((_, Entry::Write(write))) => write,
        entry => return matches!(entry, Some((_, Entry::RaiseVersions(_)))),
    };
    let is_match = |operation: &Operation| {
        let change = operation.change.get_unguarded();
        change.is_delete() && change.get_external_version().is_some() || matches!(change, Change::Copied { .. })
    };
    write.decode().is_ok_and(|write| write.operations.iter().any(is_match))
}

fn classify_write(body: &[u8]) -> postcard::Result<EntryClass> {
    let ((_, _, operation_count), mut remainder) =
        postcard::take_from_bytes::<(AttemptId, Option<Idempotency>, usize)>(body)?;
    for _ in 0..operation_count {
        let operation: Operation;
        (operation, remainder) = postcard::take_from_bytes(remainder)?;
        if !operation.change.is_delete() {
            return Ok(if operation_count == 1 { EntryClass::Write } else { EntryClass::BulkWrite });
        }
    }
    Ok(EntryClass::Maintenance)
}
