//! Fetches hits from pinned views or by id, and votes on whether hits are current.

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_admission::StepKind;
use raftsearch_context::{LocalReplica, LocalReplicas};
use raftsearch_index::{Candidates, HitLocation, RowAddress, View, prefetch_hits};
use raftsearch_model::{Document, DocumentKey, LogIndex, ShardId, get_epoch};
use raftsearch_multiraft::TailSummary;
use raftsearch_protocol::{
    Answer, Check, ConfirmCall, ConfirmReply, EarlyVote, Failure, Reply, SearchedViews, ShardWrites, Vote,
};
use raftsearch_runtime::{Interruption, should_stop};
use raftsearch_shard::may_write_key;
use smallvec::SmallVec;

use super::pins::PinTable;
use super::probe::list_writes;
use super::search::CallContext;
use super::{DroppedError, Service, convert_execution_error};

/// The coordinator fetches a larger page in batches. One document with chunks may exceed it.
const MAX_REPLY_BYTES: usize = 16 << 20;
/// A call for more documents gets a task of its own.
const MAX_PROMPT_DOCUMENTS: usize = 16;

/// A document that a call asks for.
struct RequestedDocument<'a> {
    shard: ShardId,
    tenant: &'a str,
    /// `None` if this node has no suitable view.
    location: Option<HitLocation<'a>>,
    /// A later version is not the searched document.
    max_version: LogIndex,
}

/// Returns the documents that `call` asks for, or `None` if several exceed [`MAX_REPLY_BYTES`].
fn fetch_documents(replicas: &LocalReplicas, pins: &PinTable, call: &ConfirmCall) -> Option<Vec<Option<Document>>> {
    let pinned_views: Vec<_> = call.fetches.iter().map(|fetch| pins.get_views(&fetch.pin)).collect();
    let checks = call.checks.iter().filter(|check| check.returns_documents);
    let checked_views: Vec<_> = checks.clone().map(|check| find_checked_view(replicas, check)).collect();
    let mut requests = Vec::with_capacity(call.count_documents());
    for (fetch, views) in call.fetches.iter().zip(&pinned_views) {
        requests.extend(fetch.rows.iter().map(|&(shard, row, ref id)| {
            let (tenant, id) = call.resolve_id(id);
            let location =
                views.as_ref().and_then(|views| views.get_view(shard)).map(|(_, view)| HitLocation { view, row, id });
            RequestedDocument { shard, tenant, location, max_version: LogIndex::MAX }
        }));
    }
    for (check, view) in checks.zip(&checked_views) {
        requests.extend(check.ids.iter().map(|id| {
            let (tenant, id) = call.resolve_id(id);
            let location = view.as_deref().map(|view| HitLocation { view, row: RowAddress::UNKNOWN, id });
            RequestedDocument { shard: check.shard, tenant, location, max_version: check.position }
        }));
    }
    let _scope = prefetch_hits(&call.tenant, requests.iter().filter_map(|request| request.location));

    let (mut documents, mut byte_count) = (Vec::with_capacity(requests.len()), 0);
    for RequestedDocument { shard, tenant, location, max_version } in requests {
        let result = location.map_or(Ok(None), |location| location.fetch_document(tenant, &call.parts));
        if let (Err(error), Some(replica)) = (&result, replicas.find_replica(shard)) {
            replica.report_error(error);
        }
        let document = result.ok().flatten().filter(|document| document.version <= max_version);
        let document_bytes = document.as_ref().map_or(0, Document::estimate_byte_count);
        byte_count += document_bytes;
        if (byte_count > MAX_REPLY_BYTES && !documents.is_empty()) || should_stop(500 + document_bytes) {
            return None;
        }
        documents.push(document);
    }
    Some(documents)
}

/// A replica that has applied the check's position, and no later write to a document, holds the searched document.
fn find_checked_view(replicas: &LocalReplicas, check: &Check) -> Option<Arc<View>> {
    let view = replicas.find_replica(check.shard).filter(|replica| replica.accepts_searches())?.reader.get_view();
    (view.get_log_index() >= check.position && get_epoch(view.get_log_index()) == get_epoch(check.position))
        .then_some(view)
}

impl Service {
    /// Answers `call` on the calling thread, unless it has many documents, takes more than a time slice or needs the disk.
    pub fn try_confirm_hits(&self, call: &ConfirmCall, context: CallContext) -> Option<Reply> {
        (call.count_documents() <= MAX_PROMPT_DOCUMENTS).then(|| self.confirm_inline(call, context).ok())?
    }

    fn confirm_inline(&self, call: &ConfirmCall, context: CallContext) -> Result<Reply, Interruption> {
        let confirm = || build_answer(&*self.get_replicas(call.collection)?, &self.pins, call);
        let start = self.runtime.now();
        let result =
            self.executor.create_runner(call.collection, &call.tenant, context.deadline).try_inline(confirm)?;
        Ok(self.create_reply(result, context, self.runtime.now() - start))
    }

    pub(super) async fn confirm_hits(&self, call: ConfirmCall, context: CallContext) -> Reply {
        let kind = match self.confirm_inline(&call, context) {
            Ok(reply) => return reply,
            Err(Interruption::DiskRead) => StepKind::DiskFetch,
            Err(_) => StepKind::Costly,
        };
        let runner = self.executor.create_runner(call.collection, &call.tenant, context.deadline);
        let (replicas, pins, runtime) = (self.get_replicas(call.collection), self.pins.clone(), self.runtime.clone());
        let confirm = move || {
            let start = runtime.now();
            let result = replicas.map_err(Failure::from).and_then(|replicas| build_answer(&replicas, &pins, &call));
            (result, runtime.now() - start)
        };
        // A batch is reserved by its recipient, whose earlier batches may fill the share.
        let result = Box::pin(runner.offload(kind, None, confirm)).await;
        let (result, run_time) = result.unwrap_or_else(|error| (Err(convert_execution_error(error)), Duration::ZERO));
        self.create_reply(result, context, run_time)
    }
}

fn build_answer(replicas: &LocalReplicas, pins: &PinTable, call: &ConfirmCall) -> Result<Answer, Failure> {
    let checks = call.checks.iter().take_while(|check| !should_stop(100 * check.ids.len()));
    let votes = checks.map(|check| match crate::find_requested_replica(replicas, check.shard)? {
        Some(replica) => cast_vote(replica, call, check),
        None => Ok(Vote::Abstain),
    });
    let votes = votes.collect::<Result<_, _>>()?;
    let documents = fetch_documents(replicas, pins, call).ok_or(Failure::TooLarge)?;
    Ok(Answer::Confirm(ConfirmReply { documents, votes }))
}

/// Casts the missing votes of the searched `shards` that have a candidate, and of the first, which confirms an empty
/// page. With hundreds of shards, the votes of all would take a twentieth of a search's time.
pub(super) fn cast_early_votes(
    replicas: &LocalReplicas,
    shards: &[ShardId],
    views: &SearchedViews,
    candidates: &mut Candidates,
) {
    if views.votes.is_empty() {
        return;
    }
    for view in candidates.iterate_hits_mut().map(|hit| hit.view as usize).chain([0]) {
        views.votes[view].get_or_init(|| {
            let (shard, position) = (shards[view], views.positions[view]);
            let ShardWrites { vote, writes, .. } = list_writes(replicas.find_replica(shard)?, shard, position)?;
            let written_keys = writes.iter().filter(|&&(index, _)| index > position).map(|&(_, hash)| hash).collect();
            Some(EarlyVote { vote, written_keys })
        });
    }
}

/// Looks for a write to the check's documents after its position, first in the unapplied log and then in the state. An
/// entry leaves the former only after it has entered the latter, so none that this replica acknowledged is missed.
fn cast_vote(replica: &LocalReplica, call: &ConfirmCall, check: &Check) -> Result<Vote, DroppedError> {
    // Most shards have no entry after the position, and then the hashes are not needed.
    let hashes: LazyCell<SmallVec<[u64; 4]>, _> = LazyCell::new(|| {
        check.ids.iter().map(|id| call.resolve_id(id)).map(|(tenant, id)| DocumentKey::hash_parts(tenant, id)).collect()
    });
    let mut has_pending_write = false;
    let tail = replica.handle.inspect_tail(check.position, |_, entry| {
        // A drop writes every key, so any one key finds it.
        let hashes = if hashes.is_empty() { &[0] } else { hashes.as_slice() };
        has_pending_write |= hashes.iter().any(|&hash| should_stop(entry.len() / 256) || may_write_key(entry, hash));
    });
    let may_be_outdated = || replica.reader.is_dropped() || replica.reader.may_have_written(check.position, &hashes);
    if tail.is_none_or(|tail| tail.last_index > check.position && may_be_outdated()) {
        let view = replica.reader.get_view();
        if replica.reader.is_dropped() {
            return Err(DroppedError);
        }
        let applied_index = view.get_log_index();
        if tail.is_some() && applied_index > check.position {
            for (tenant, id) in check.ids.iter().map(|id| call.resolve_id(id)).take_while(|_| !should_stop(500)) {
                match view.get_version(&DocumentKey::new(tenant, id)) {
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
