//! Fetches hits from pinned views, and votes on whether hits are current.

use raftsearch_coordinator::protocol::{Check, ConfirmCall, ConfirmReply, Fetch, Response, Vote};
use raftsearch_model::limits::MAX_RESPONSE_BYTES;
use raftsearch_model::{Document, DocumentKey};
use raftsearch_shard::may_write_key;

use super::{DroppedError, Service, find_replica};
use crate::catalog::{LocalReplica, LocalReplicas};

impl Service {
    pub fn confirm_hits(&self, call: &ConfirmCall) -> Response {
        let mut byte_count = 0;
        let reply = self.get_replicas(call.collection).and_then(|replicas| {
            let votes = call.checks.iter().map(|check| {
                find_replica(&replicas, check.shard).map_or(Ok(Vote::Abstain), |replica| cast_vote(replica, check))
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
        for &(_, view_index, row) in &fetch.rows {
            views.get(view_index as usize)?.prefetch_document(row);
        }
        let documents = fetch.rows.iter().map(|&(shard, view_index, row)| {
            let document = views.get(view_index as usize)?.fetch_document(row, include_vector);
            if let (Err(error), Some(replica)) = (&document, find_replica(replicas, shard)) {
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
fn cast_vote(replica: &LocalReplica, check: &Check) -> Result<Vote, DroppedError> {
    let configuration = replica.handle.get_configuration();
    let mut has_pending_write = false;
    let tail = replica.handle.inspect_tail(|index, entry| {
        let may_write = |key: &DocumentKey| may_write_key(entry, key.compute_hash());
        // A drop writes every key, so any one key finds it.
        let is_conflict =
            || if check.keys.is_empty() { may_write_key(entry, 0) } else { check.keys.iter().any(may_write) };
        has_pending_write |= index > check.position && is_conflict();
    });
    let view = replica.reader.get_view();
    if replica.reader.is_dropped() {
        return Err(DroppedError);
    }
    let Some(tail) = tail else { return Ok(Vote::Abstain) };
    let applied_index = view.get_log_index();
    if applied_index > check.position {
        for key in &check.keys {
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
    if has_pending_write || tail.configuration_index != configuration.index || configuration.is_joint() {
        return Ok(Vote::Undecided);
    }
    Ok(Vote::Current { configuration_index: configuration.index, voter_count: configuration.voters.len() as u32 })
}
