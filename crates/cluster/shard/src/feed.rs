//! Reads a shard's changes since a position: the live documents of later versions, and the later deletions.
//!
//! A page depends only on the position and a view, so the next one may come from any replica that is as far.

use raftsearch_columns::DocumentFilter;
use raftsearch_index::{Result, RowAddress, View};
use raftsearch_model::{
    ChangeOrder, ChangeQuery, DocumentChange, DocumentKey, FeedExpiry, FeedPosition, LogIndex, Metadata, ShardChanges,
    get_epoch,
};

use crate::chunk::convert_load_error;
use crate::deletions::{DeletedKey, DeletionLog, iterate_records};
use crate::split::OwnedKeys;

enum Candidate {
    Row(RowAddress),
    Deletion(DocumentKey),
}

/// Returns the order after which a reader at `position` needs deletions, if it reads `view` next.
pub(crate) fn get_deletion_start(position: FeedPosition, view: &View) -> ChangeOrder {
    position.get_order().max((get_start(position, view), u64::MAX))
}

fn get_start(position: FeedPosition, view: &View) -> LogIndex {
    if position == FeedPosition::default() { view.get_log_index() } else { position.start }
}

/// `deletions` is at least as recent as `view`, which has reached the minimum index of `query.after`.
pub(crate) fn read_changes(
    view: &View,
    deletions: &DeletionLog,
    owned_keys: OwnedKeys,
    query: &ChangeQuery,
) -> Result<Result<ShardChanges, FeedExpiry>> {
    let (after, applied_index) = (query.after, view.get_log_index());
    if after != FeedPosition::default() && get_epoch(after.get_minimum_index()) != get_epoch(applied_index) {
        return Ok(Err(FeedExpiry::Recovery));
    }
    let mut candidates = Vec::new();
    if query.include_deletions
        && let Err(expiry) = collect_deletions(view, deletions, owned_keys, query, &mut candidates)?
    {
        return Ok(Err(expiry));
    }
    let rows = view.list_changed_rows(query.tenant.as_deref(), after.get_order(), query.limit)?;
    // If set, the page ends after this version although later changes may exist.
    let mut final_version = rows.last().filter(|_| rows.len() > query.limit).map(|((version, _), _)| *version);
    candidates.extend(rows.into_iter().map(|(order, address)| (order, Candidate::Row(address))));
    candidates.sort_by_key(|(order, _)| *order);

    let create_position = |(version, key_hash): ChangeOrder| {
        let start = Some(get_start(after, view)).filter(|&start| start >= version).unwrap_or(0);
        FeedPosition { version, key_hash: Some(key_hash), start }
    };
    let filter = query.filter.as_ref().map(|filter| DocumentFilter::new(filter, view.get_format_version()));
    let (mut changes, mut byte_count, mut tested_bytes, mut last_order) = (Vec::new(), 0, 0, after.get_order());
    for (order, candidate) in candidates {
        if final_version.is_some_and(|version| order.0 > version) {
            break;
        }
        // A position never holds the key hash of a document that the filter hides, from which its id could be guessed.
        if let (Some(filter), Candidate::Row(address)) = (&filter, &candidate) {
            let is_match = view.test_changed_row(*address, |id: &str, metadata: &Metadata| {
                tested_bytes += metadata.as_json().len();
                filter.matches(id, metadata)
            })?;
            if tested_bytes > query.max_bytes {
                final_version = Some(order.0);
            }
            if !is_match {
                continue;
            }
        }
        let change = match candidate {
            Candidate::Row(address) => DocumentChange::Written(view.read_changed_row(address, query.include_vector)?),
            Candidate::Deletion(key) => DocumentChange::Deleted { key, version: order.0 },
        };
        byte_count += change.estimate_byte_count();
        let is_full = changes.len() >= query.limit || byte_count > query.max_bytes;
        // No position lies between two keys of equal hashes.
        if is_full && order != last_order && !(changes.is_empty() && query.requires_progress) {
            // After a whole version, the reader lacks none of its deletions, whose keys a purge may erase.
            let end = if order.0 > last_order.0 { (last_order.0, u64::MAX) } else { last_order };
            let next = if changes.is_empty() { after } else { create_position(end) };
            return Ok(Ok(ShardChanges { changes, next, is_complete: false }));
        }
        changes.push(change);
        last_order = order;
    }
    let next = final_version.map(|version| create_position((version, u64::MAX)));
    let is_complete = next.is_none();
    Ok(Ok(ShardChanges { changes, next: next.unwrap_or(FeedPosition::after_version(applied_index)), is_complete }))
}

/// Appends all deletions that the reader lacks, or more than `query.limit` and every deletion of the last version.
fn collect_deletions(
    view: &View,
    deletions: &DeletionLog,
    owned_keys: OwnedKeys,
    query: &ChangeQuery,
    candidates: &mut Vec<(ChangeOrder, Candidate)>,
) -> Result<Result<(), FeedExpiry>> {
    let start = get_deletion_start(query.after, view);
    if query.after == FeedPosition::default() {
        return Ok(Ok(()));
    }
    let tenant_hash = query.tenant.as_deref().map(DocumentKey::hash_tenant);
    if (deletions.get_floor(tenant_hash), u64::MAX) > start {
        return Ok(Err(FeedExpiry::Retention));
    }
    let mut version_keys = std::collections::BTreeSet::new();
    let mut last_version = 0;
    for records in deletions.read_chunks() {
        let records = records.map_err(convert_load_error)?;
        for (version, key) in iterate_records(&records).skip_while(|(version, _)| (*version, u64::MAX) <= start) {
            if version > view.get_log_index() || (candidates.len() > query.limit && version > last_version) {
                return Ok(Ok(()));
            }
            if std::mem::replace(&mut last_version, version) != version {
                version_keys.clear();
            }
            match key {
                DeletedKey::Erased { tenant_hash: erased } if tenant_hash.is_none_or(|hash| hash == erased) => {
                    return Ok(Err(FeedExpiry::Purge));
                }
                DeletedKey::Known { tenant, id } if query.tenant.as_ref().is_none_or(|expected| expected == tenant) => {
                    let (order, key) = ((version, DocumentKey::hash_parts(tenant, id)), DocumentKey::new(tenant, id));
                    // One entry may delete a document several times, and a row that follows the deletion stands for both.
                    if order > start
                        && owned_keys.has_key(tenant, id)
                        && version_keys.insert(key.clone())
                        && view.get_version(&key)? != Some(version)
                    {
                        candidates.push((order, Candidate::Deletion(key)));
                    }
                }
                _ => {}
            }
        }
    }
    Ok(Ok(()))
}
