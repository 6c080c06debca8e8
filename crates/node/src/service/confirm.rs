//! Fetches hits from pinned views, and votes on whether hits are current.

use std::cell::LazyCell;

use raftsearch_coordinator::protocol::{Check, ConfirmCall, ConfirmReply, Fetch, Response, Vote};
use raftsearch_model::limits::MAX_RESPONSE_BYTES;
use raftsearch_model::{Document, DocumentKey};
use raftsearch_multiraft::TailSummary;
use raftsearch_shard::may_write_key;

use super::{DroppedError, Service};
use crate::catalog::{LocalReplica, LocalReplicas};

impl Service {
    pub fn confirm_hits(&self, call: &ConfirmCall) -> Response {
        let mut byte_count = 0;
        let reply = self.get_replicas(call.collection).and_then(|replicas| {
            let votes = call.checks.iter().map(|check| {
                replicas
                    .find_replica(check.shard)
                    .map_or(Ok(Vote::Abstain), |replica| cast_vote(replica, &call.tenant, check))
            });
            let documents = call
                .fetches
                .iter()
                .map(|fetch| self.fetch_documents(&replicas, fetch, call.include_vector, &mut byte_count));
            Ok(ConfirmReply { votes: votes.collect::<Result<_, _>>()?, documents: documents.collect() })
        });
        if byte_count > MAX_RESPONSE_BYTES {
            return Response::TooLarge;
        }
        reply.map_or(Response::Dropped, Response::Confirm)
    }

    /// Adds the documents' size to `byte_count`, and gives up once that exceeds the size of a response.
    fn fetch_documents(
        &self,
        replicas: &LocalReplicas,
        fetch: &Fetch,
        include_vector: bool,
        byte_count: &mut usize,
    ) -> Option<Vec<Document>> {
        let views = self.pins.get_views(&fetch.pin)?;
        for &(shard, row) in &fetch.rows {
            views.get_view(shard)?.1.prefetch_document(row);
        }
        let documents = fetch.rows.iter().map(|&(shard, row)| {
            let document = views.get_view(shard)?.1.fetch_document(row, include_vector);
            if let (Err(error), Some(replica)) = (&document, replicas.find_replica(shard)) {
                replica.report_error(error);
            }
            *byte_count += document.as_ref().map_or(0, |document| document.content.get_byte_count());
            document.ok().filter(|_| *byte_count <= MAX_RESPONSE_BYTES)
        });
        documents.collect()
    }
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
