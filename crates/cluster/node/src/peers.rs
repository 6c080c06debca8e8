//! Carries the coordinator's requests over the transport.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::stream::BoxStream;
use raftsearch_admission::SearchExecutor;
use raftsearch_coordinator::{AppliedIndexes, CallError, Cluster};
use raftsearch_metadata::Phase;
use raftsearch_model::{CollectionId, FormatVersion, LogIndex, NodeId, ShardId};
use raftsearch_multiraft::GroupId;
use raftsearch_protocol::services::{COORDINATOR_SERVICE, REGISTRATION_SERVICE};
use raftsearch_protocol::{
    BatchCall, BatchEncoder, CallTimes, ForwardRoute, LeaderAction, Refusal, Reply, ReplyPart, Request, Response,
    decode_message, encode_message,
};
use raftsearch_replica::{MAX_INLINE_RESPONSE_BYTES, Origin, ReplyRoute, Service};
use raftsearch_runtime::{BoxFuture, Instant, MemoryUse, Pool, Runtime};
use raftsearch_transport::Lane;

use crate::member::Member;
use crate::{search_batches, version_5_searches};

/// A larger proposal takes the bulk lane, so that searches do not queue behind it.
const MAX_SMALL_PROPOSAL_BYTES: usize = 8 << 10;
/// A larger result of a forwarded search is not returned, because no memory budget of the caller would cover it.
const MAX_FORWARDED_RESPONSE_BYTES: usize = 2 << 20;

/// The coordinator's view of the cluster. A request to this node is a function call.
pub(crate) struct Peers(pub Arc<Service>);

impl Cluster for Peers {
    fn call(&self, node: NodeId, request: Request, deadline: Instant) -> BoxFuture<'_, Result<Response, CallError>> {
        let service = &self.0;
        if node == service.multiraft.get_node_id() {
            return Box::pin(async move { Ok(service.handle_request(request, Origin::Local, deadline).await) });
        }
        let lane = select_lane(&request);
        let (transport, payload) = (service.multiraft.get_transport(), encode_message(&request));
        // The connection is about to close, which would leave the outcome of a proposal unknown.
        if matches!(request, Request::Leader { action: LeaderAction::Propose(_), .. })
            && transport.is_lane_stalled(node, lane)
        {
            return Box::pin(std::future::ready(Err(CallError::NotSent)));
        }
        if is_cancellable(&request) {
            let call = transport.call_with_lease(node, lane, COORDINATOR_SERVICE, &payload, CallTimes::new(deadline));
            return Box::pin(
                async move { decode_response(&service.runtime, call.await.map_err(convert_error)?.0).await },
            );
        }
        let call = transport.call(node, lane, COORDINATOR_SERVICE, &payload, deadline);
        Box::pin(async move { decode_response(&service.runtime, call.await.map_err(convert_error)?).await })
    }

    fn send_batch(
        &self,
        node: NodeId,
        calls: Vec<BatchCall>,
        is_slotted: bool,
        encoder: &mut BatchEncoder,
    ) -> BoxStream<'static, ReplyPart> {
        match self.get_version() >= FormatVersion::V6 {
            true => search_batches::send_batch(&self.0, node, calls, encoder),
            false => version_5_searches::send_calls(&self.0, node, calls, is_slotted),
        }
    }

    fn answer_locally(&self, call: BatchCall) -> BoxFuture<'_, Reply> {
        Box::pin(self.0.answer_call(call, Origin::Local))
    }

    fn list_applied_indexes(&self, collection: u64, shards: &[ShardId]) -> AppliedIndexes {
        self.0.list_applied_indexes(collection, shards)
    }

    fn count_search_calls(&self) -> u64 {
        self.0.search_call_count.load(Ordering::Relaxed)
    }

    fn get_executor(&self) -> &SearchExecutor {
        &self.0.executor
    }

    fn get_synonym_index(&self) -> LogIndex {
        self.0.catalog.snapshot.load().state.synonyms.last_index
    }

    fn get_version(&self) -> FormatVersion {
        self.0.catalog.get_cluster_version()
    }

    fn get_last_aborted_switch(&self, id: CollectionId) -> Option<LogIndex> {
        let state = self.0.catalog.get_state();
        let current = state.find_successor(id).filter(|current| current.id == id)?;
        let reindex = state.reindexes.get(&current.name);
        let has_reindexed = state.last_settings_index > 0;
        (has_reindexed && reindex.is_none_or(|it| matches!(it.phase, Phase::Copying { .. }))).then_some(state.index)
    }

    fn is_node_alive(&self, node: NodeId) -> bool {
        self.0.multiraft.is_node_alive(node)
    }

    fn has_hung_disk(&self, node: NodeId) -> bool {
        self.0.multiraft.has_hung_disk(node)
    }

    fn get_silence_duration(&self, node: NodeId) -> Option<Duration> {
        self.0.multiraft.get_silence_duration(node)
    }

    fn probe_node(&self, node: NodeId) {
        self.0.multiraft.probe_node(node);
    }

    fn is_resuming(&self) -> bool {
        self.0.multiraft.is_resuming()
    }

    fn get_known_leader(&self, group: u64) -> Option<NodeId> {
        self.0.multiraft.get_replica(GroupId(group))?.get_leader()
    }
}

/// Returns the entry that `request` proposes.
fn get_proposal(request: &Request) -> Option<&Bytes> {
    match request {
        Request::Leader { action: LeaderAction::Propose(entry), .. }
        | Request::Relay { action: LeaderAction::Propose(entry), .. } => Some(entry),
        _ => None,
    }
}

/// Returns whether `request` has a whole search.
fn is_forward(request: &Request) -> bool {
    matches!(request, Request::ForwardAtVersion(..) | Request::ForwardWithDelays { .. })
}

/// Returns whether `response` reports an overload. A step that ends at its deadline has the same response.
fn is_overload(response: &Response) -> bool {
    matches!(response, Response::Overloaded | Response::Leader(Err(Refusal::Overloaded)))
}

/// Returns the lane of `request` and of its response.
fn select_lane(request: &Request) -> Lane {
    match request {
        _ if get_proposal(request).is_some_and(|entry| entry.len() > MAX_SMALL_PROPOSAL_BYTES) => Lane::Bulk,
        Request::Export(_)
        | Request::TextScan(_)
        | Request::Changes(_)
        | Request::Page { .. }
        | Request::ChangesWithHistory(..)
        | Request::DeletedVersions { .. } => Lane::Bulk,
        _ => Lane::Request,
    }
}

/// Returns whether the node stops working on `request` once its caller has gone.
fn is_cancellable(request: &Request) -> bool {
    is_forward(request) || matches!(request, Request::Describe { with_digest: true, .. })
}

fn convert_error(error: raftsearch_transport::CallError) -> CallError {
    match error {
        raftsearch_transport::CallError::NotSent(_) => CallError::NotSent,
        _ => CallError::NoResponse,
    }
}

pub(crate) async fn decode_response(runtime: &Runtime, payload: Bytes) -> Result<Response, CallError> {
    decode_payload(runtime, payload, decode_message).await.ok_or(CallError::NoResponse)
}

/// Applies `decode` to a peer's `payload`, outside the workers if that is large.
pub(crate) async fn decode_payload<T: Send + 'static>(
    runtime: &Runtime,
    payload: Bytes,
    decode: impl FnOnce(&[u8]) -> T + Send + 'static,
) -> T {
    if payload.len() <= MAX_INLINE_RESPONSE_BYTES {
        return decode(&payload);
    }
    let reservation = runtime.memory.charge(MemoryUse::Searches, payload.len() as u64);
    runtime.run_blocking(Pool::Encoding, move || (decode(&payload), reservation)).await.0
}

/// Answers peers. The handlers hold weak references, because the member owns the transport.
pub(crate) fn register_services(member: &Arc<Member>) {
    register_coordinator_service(member);
    register_registration_service(member);
    search_batches::register_search_service(member);
}

/// Coordinates a peer's search. The peer searches by itself if this node's metadata is too old or the response too large.
async fn serve_forwarded_search(member: &Member, request: Request, deadline: Instant) -> Response {
    let (call, synonym_index, version, route, delays) = match request {
        Request::ForwardAtVersion(call, index, version) => (call, index, version, ForwardRoute::Slot, Vec::new()),
        Request::ForwardWithDelays { call, synonym_index, version, route, delays } => {
            (call, synonym_index, version, route, delays)
        }
        _ => return Response::Overloaded,
    };
    let is_current =
        member.catalog.get_cluster_version() >= version && member.catalog.snapshot.load().state.index >= synonym_index;
    let entry = member.catalog.snapshot.load().entries.get(&call.collection).cloned();
    let Some(entry) = entry.filter(|entry| is_current && !entry.routes.generation.is_closed) else {
        return Response::Overloaded;
    };
    let response =
        match member.coordinator.serve_forwarded_search(&entry.routes, &call, (route, &delays), deadline).await {
            (reply, _) if version < FormatVersion::V6 => Response::Forward(Box::new(reply)),
            (reply, delays) => Response::ForwardWithDelays(delays, Box::new(reply)),
        };
    if response.estimate_byte_count() > MAX_FORWARDED_RESPONSE_BYTES { Response::TooLarge } else { response }
}

fn register_coordinator_service(member: &Arc<Member>) {
    let weak_member = Arc::downgrade(member);
    member.multiraft.get_transport().register_service(COORDINATOR_SERVICE, move |call| {
        let (Some(member), Some(deadline)) = (weak_member.upgrade(), call.responder.get_deadline()) else { return };
        let service = &member.service;
        let Some(request) = decode_message(&call.payload) else {
            return tracing::warn!(peer = call.sender, "cannot decode a request");
        };
        let (responder, route) =
            (call.responder, ReplyRoute { peer: call.sender, lane: select_lane(&request), deadline });
        let request = match request {
            // Votes cost less than a task would.
            Request::Probe(probe) => return service.send_response(responder, route, service.answer_probe(&probe)),
            Request::Search(call) => return version_5_searches::answer_search(service, call, responder, route),
            Request::Confirm(call) => return version_5_searches::answer_confirmation(service, call, responder, route),
            request => request,
        };
        let cancellation =
            OptionFuture::from(is_cancellable(&request).then(|| responder.watch_lease(service.runtime.now())));
        let is_write = get_proposal(&request).is_some();
        member.clone().runtime.spawn(async move {
            let handle_request = async {
                match request {
                    request if is_forward(&request) => {
                        Box::pin(serve_forwarded_search(&member, request, deadline)).await
                    }
                    Request::Relay { leader, group, action } => {
                        Box::pin(member.coordinator.relay_call(group, leader, action, deadline)).await
                    }
                    Request::FindGrouping(hash) => Response::FindGrouping(member.coordinator.find_page_grouping(hash)),
                    request => member.service.handle_request(request, Origin::Remote, deadline).await,
                }
            };
            let response = tokio::select! {
                biased;
                Some(()) = cancellation => return,
                response = handle_request => response,
            };
            // A caller still waits after `deadline` only if this node's clock has jumped, which is no overload. Dropping
            // `responder` fails the call as lost, so that the caller retries it.
            if !is_write && is_overload(&response) && member.runtime.now() >= deadline {
                return;
            }
            member.service.send_response(responder, route, response);
        });
    });
}

fn register_registration_service(member: &Arc<Member>) {
    let weak_member = Arc::downgrade(member);
    member.multiraft.get_transport().register_service(REGISTRATION_SERVICE, move |call| {
        let (Some(member), Some(deadline)) = (weak_member.upgrade(), call.responder.get_deadline()) else { return };
        member.runtime.clone().spawn(async move {
            let action = LeaderAction::Propose(Bytes::copy_from_slice(&call.payload));
            if let Ok(reply) = member.coordinator.call_leader(&member.metadata_route, action, deadline).await {
                call.responder.respond(&reply.output);
            }
        });
    });
}
