//! A reader of the change feed, whose pages become reads that the history checker can judge.

use std::collections::BTreeMap;

use raftsearch_model::{
    Change, ChangesPage, ChangesRequest, Document, DocumentChange, DocumentKey, Error, ErrorCode, FeedCursor,
    FeedStart, Result, WriteEffect, get_epoch,
};

use super::outages::is_read_outage;
use super::writes::{Outcome, Write};
use super::{Call, Event, History, Verdict, ViolationKind};

/// Keeps a copy of a collection or a tenant.
#[derive(Debug, Default)]
pub struct FeedReader {
    /// The tenant, or `None` for all.
    pub tenant: Option<String>,
    /// Whether a purge may expire the cursor.
    pub has_purges: bool,
    /// Whether a forced recovery may expire the cursor.
    pub has_forced_recovery: bool,
    /// Whether shards may be split, so that an error may name one that the cursor lacks. The history must have it.
    pub has_splits: bool,
    cursor: Option<FeedCursor>,
    /// The cursor that has expired since the last page.
    expired_cursor: Option<FeedCursor>,
    changes: BTreeMap<DocumentKey, DocumentChange>,
}

impl FeedReader {
    /// Creates a reader that begins with all documents.
    pub fn new(tenant: Option<String>, has_purges: bool) -> Self {
        Self { tenant, has_purges, ..Self::default() }
    }

    /// Returns the request of the next page, with the default `limit` and `timeout`.
    pub fn create_request(&self) -> ChangesRequest {
        let start = self.cursor.clone().map_or(FeedStart::Beginning, FeedStart::Cursor);
        ChangesRequest { start, tenant: self.tenant.clone(), include_vector: true, ..ChangesRequest::default() }
    }

    /// Applies a response, and returns the linearizable reads that it amounts to: one of each written document and,
    /// after the last page, one of each of `keys` from the copy. It fails with the description of a broken promise.
    pub fn apply_response(&mut self, result: Result<ChangesPage>, keys: &[DocumentKey]) -> Result<Vec<Call>, String> {
        let has_shard = |shard| {
            self.cursor.as_ref().is_none_or(|cursor| (shard as usize) < cursor.positions.len()) || self.has_splits
        };
        let page = match result {
            Ok(page) => page,
            Err(error) if error.code == ErrorCode::CursorExpired && self.cursor.is_some() => {
                self.expired_cursor = self.cursor.take();
                self.changes.clear();
                return Ok(Vec::new());
            }
            Err(error) if is_read_outage(&error, has_shard) => return Ok(vec![Call::FailedRead { error }]),
            Err(error) => return Err(format!("the change feed returned {error:?}")),
        };
        let get_identity = |cursor: &FeedCursor| (cursor.collection, cursor.first_group);
        let is_recovered = |cursor: &FeedCursor| {
            // The child of a later split is compared with the highest of the earlier positions.
            let highest = cursor.positions.iter().max_by_key(|position| position.get_minimum_index());
            let mut positions = cursor.positions.iter().chain(highest.into_iter().cycle()).zip(&page.cursor.positions);
            self.has_forced_recovery
                && positions.any(|(old, new)| get_epoch(old.get_minimum_index()) < get_epoch(new.get_minimum_index()))
        };
        let expired_cursor = self.expired_cursor.take().filter(|cursor| !is_recovered(cursor));
        let mut reads = Vec::new();
        if let Some(cursor) = expired_cursor.filter(|cursor| get_identity(cursor) == get_identity(&page.cursor)) {
            if !self.has_purges {
                return Err(format!("{cursor:?} has expired without a purge, a reindex or a forced recovery"));
            }
            reads.push(Call::FeedExpiry { cursor });
        }
        self.cursor = Some(page.cursor);
        for change in page.changes {
            let key = change.get_key();
            let previous_version =
                self.changes.insert(key.clone(), change.clone()).map(|previous| previous.get_version());
            if !self.covers_key(key) || previous_version >= Some(change.get_version()) {
                return Err(format!("the feed of {:?} has {change:?} after version {previous_version:?}", self.tenant));
            }
            reads.extend(get_document(&change).map(|document| create_read(key, Some(document))));
        }
        let copied_keys = keys.iter().filter(|key| !page.has_more && self.covers_key(key));
        reads.extend(copied_keys.map(|key| create_read(key, self.changes.get(key).and_then(get_document))));
        Ok(reads)
    }

    fn covers_key(&self, key: &DocumentKey) -> bool {
        self.tenant.as_ref().is_none_or(|tenant| *tenant == key.tenant)
    }
}

/// Reports each cursor that expired although its reader lacked no deletion that a purge could have erased.
pub(super) fn check_expiries(history: &History, writes: &[Write], verdict: &mut Verdict) {
    for (event, Event { end, call, .. }) in history.events.iter().enumerate() {
        let Call::FeedExpiry { cursor } = call else { continue };
        let last_index = cursor.positions.iter().map(|position| position.get_minimum_index()).max().unwrap_or(0);
        let has_unread_deletion = |write: &Write| {
            write.operations.iter().enumerate().any(|(line, operation)| {
                let mut shards = history.list_shards(&operation.key, last_index).into_iter().rev();
                let Some(position) = shards.find_map(|shard| cursor.positions.get(shard as usize)) else {
                    return false;
                };
                let read_order = position.get_order().max((position.start, u64::MAX));
                let may_have_deleted = match &write.outcome {
                    Outcome::Refused => false,
                    Outcome::Unknown => operation.change == Change::Delete,
                    Outcome::Evaluated(results) => results[line] == Ok(WriteEffect::Deleted),
                };
                may_have_deleted
                    && cursor.tenant.as_ref().is_none_or(|tenant| *tenant == operation.key.tenant)
                    && write.index.is_none_or(|index| (index, u64::MAX) > read_order)
            })
        };
        if !writes.iter().filter(|write| write.start < *end).any(has_unread_deletion) {
            let message = format!("{cursor:?} has expired, but precedes no deletion");
            verdict.report(ViolationKind::UnexpectedResponse, event, message);
        }
    }
}

fn get_document(change: &DocumentChange) -> Option<&Document> {
    if let DocumentChange::Written(document) = change { Some(document) } else { None }
}

fn create_read(key: &DocumentKey, document: Option<&Document>) -> Call {
    let result = document.cloned().ok_or_else(|| Error::new(ErrorCode::NotFound, "the feed's copy lacks it"));
    Call::Get { key: key.clone(), result: Some(result) }
}
