//! Fetches hits from pinned views or by id, and votes on whether hits are current.

use std::cell::LazyCell;

use raftsearch_coordinator::ViewSet;
use raftsearch_coordinator::protocol::{Check, ConfirmCall, ConfirmReply, Fetch, Response, Vote};
use raftsearch_index::IndexError;
use raftsearch_model::limits::MAX_RESPONSE_BYTES;
use raftsearch_model::{Document, DocumentKey, LogIndex, ShardId, get_epoch};
use raftsearch_multiraft::TailSummary;
use raftsearch_shard::may_write_key;

use super::{DroppedError, Service};
use crate::catalog::{LocalReplica, LocalReplicas};

/// The documents of one response.
struct DocumentList<'a> {
    replicas: &'a LocalReplicas,
    include_vector: bool,
    documents: Vec<Option<Document>>,
    byte_count: usize,
}

impl DocumentList<'_> {
    /// Appends the result of `read`, or `None` once the documents exceed the size of a response.
    fn append_document(&mut self, shard: ShardId, read: impl FnOnce() -> Result<Option<Document>, IndexError>) {
        let document = if self.byte_count > MAX_RESPONSE_BYTES { Ok(None) } else { read() };
        if let (Err(error), Some(replica)) = (&document, self.replicas.find_replica(shard)) {
            replica.report_error(error);
        }
        let document = document.ok().flatten();
        self.byte_count += document.as_ref().map_or(0, |document| document.content.get_byte_count());
        self.documents.push(document);
    }

    fn append_rows(&mut self, views: Option<&ViewSet>, tenant: &str, fetch: &Fetch) {
        let get_view = |shard| Some(views?.get_view(shard)?.1);
        for (shard, row, _) in &fetch.rows {
            get_view(*shard).inspect(|view| view.prefetch_document(*row));
        }
        let include_vector = self.include_vector;
        for (shard, row, id) in &fetch.rows {
            self.append_document(*shard, || {
                let Some(view) = get_view(*shard) else { return Ok(None) };
                view.locate_candidate(*row, tenant, id)?.map(|row| view.fetch_document(row, include_vector)).transpose()
            });
        }
    }

    /// A replica that has applied the check's position, and no later write to a document, holds the searched document.
    fn append_checked_documents(&mut self, tenant: &str, check: &Check) {
        let replica = self.replicas.find_replica(check.shard).filter(|replica| replica.is_ready());
        let view = replica.map(|replica| replica.reader.get_view()).filter(|view| {
            view.get_log_index() >= check.position && get_epoch(view.get_log_index()) == get_epoch(check.position)
        });
        let include_vector = self.include_vector;
        for id in &check.ids {
            self.append_document(check.shard, || {
                let Some(view) = &view else { return Ok(None) };
                let row = view.find_row(&DocumentKey::new(tenant, id.as_str()))?;
                let document = row.map(|row| view.fetch_document(row, include_vector)).transpose()?;
                Ok(document.filter(|document| document.version <= check.position))
            });
        }
    }
}

impl Service {
    pub(super) fn confirm_hits(&self, call: &ConfirmCall) -> Result<Response, DroppedError> {
        let replicas = self.get_replicas(call.collection)?;
        let votes = call.checks.iter().map(|check| match replicas.find_replica(check.shard) {
            Some(replica) => cast_vote(replica, &call.tenant, check),
            None => Ok(Vote::Abstain),
        });
        let votes = votes.collect::<Result<_, _>>()?;
        let documents = Vec::with_capacity(call.count_documents());
        let mut list =
            DocumentList { replicas: &replicas, include_vector: call.include_vector, documents, byte_count: 0 };
        for fetch in &call.fetches {
            list.append_rows(self.pins.get_views(&fetch.pin).as_deref(), &call.tenant, fetch);
        }
        for check in call.checks.iter().filter(|check| check.returns_documents) {
            list.append_checked_documents(&call.tenant, check);
        }
        Ok(if list.byte_count > MAX_RESPONSE_BYTES {
            Response::TooLarge
        } else {
            Response::Confirm(ConfirmReply { documents: list.documents, votes })
        })
    }
}

/// Returns the replica's vote on every document of its view at `position`, if its log has no later entry.
pub(super) fn cast_early_vote(replica: &LocalReplica, position: LogIndex) -> Option<Vote> {
    let tail = replica.handle.inspect_tail(|_, _| ()).filter(|tail| tail.last_index <= position)?;
    Some(Vote::Current { configuration_index: tail.configuration_index, voter_count: tail.voter_count? })
}

/// Looks for a write to the check's documents after its position, first in the unapplied log and then in the state. An
/// entry leaves the former only after it has entered the latter, so none that this replica acknowledged is missed.
fn cast_vote(replica: &LocalReplica, tenant: &str, check: &Check) -> Result<Vote, DroppedError> {
    // Most shards have no entry after the position, and then the keys are not needed.
    let keys = LazyCell::new(|| check.ids.iter().map(|id| DocumentKey::new(tenant, id.as_str())).collect::<Vec<_>>());
    let mut has_pending_write = false;
    let tail = replica.handle.inspect_tail(|index, entry| {
        let may_write = |key: &DocumentKey| may_write_key(entry, key.compute_hash());
        // A drop writes every key, so any one key finds it.
        let is_conflict = || if keys.is_empty() { may_write_key(entry, 0) } else { keys.iter().any(may_write) };
        has_pending_write |= index > check.position && is_conflict();
    });
    if tail.is_none_or(|tail| tail.last_index > check.position) {
        let view = replica.reader.get_view();
        if replica.reader.is_dropped() {
            return Err(DroppedError);
        }
        let applied_index = view.get_log_index();
        if tail.is_some() && applied_index > check.position {
            for key in keys.iter() {
                match view.get_version(key) {
                    Ok(Some(version)) if version <= check.position => {}
                    Ok(_) => return Ok(Vote::Stale { applied_index }),
                    Err(error) => {
                        replica.report_error(&error);
                        return Ok(Vote::Abstain);
                    }
                }
            }
        }
    }
    Ok(match tail {
        None => Vote::Abstain,
        Some(TailSummary { configuration_index, voter_count: Some(voter_count), .. }) if !has_pending_write => {
            Vote::Current { configuration_index, voter_count }
        }
        Some(_) => Vote::Undecided,
    })
}
