//! Carries the batches of searches over the transport.

use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt};
use raftsearch_model::NodeId;
use raftsearch_protocol::services::SEARCH_SERVICE;
use raftsearch_protocol::{BatchCall, BatchEncoder, EncodedBatch, Failure, ReplyPart, decode_batch, decode_part};
use raftsearch_replica::Service;
use raftsearch_runtime::Runtime;
use raftsearch_transport::{Lane, Resource, ResponseParts};

use crate::member::Member;
use crate::peers::decode_payload;

/// One message of a batch, until each of its calls has a reply.
struct SentMessage {
    runtime: Runtime,
    /// It is `None` if the message could not be queued.
    parts: Option<ResponseParts>,
    /// Keeps the searched views on the peer.
    lease: Option<Resource>,
    /// The index in the batch of the message's first call.
    first_index: usize,
    /// The calls without a reply. The peer may need the views of their pins until it has answered.
    calls: Vec<Option<BatchCall>>,
}

impl SentMessage {
    async fn receive_part(mut self) -> Option<(ReplyPart, Self)> {
        if self.calls.iter().all(Option::is_none) {
            return None;
        }
        let mut part = self.decode_next_part().await.unwrap_or_else(|| {
            self.parts = None;
            let replies = (0..self.calls.len()).map(|index| (index, Err(Failure::Lost).into())).collect();
            ReplyPart { queue_delay: None, replies }
        });
        part.replies.retain(|&(index, _)| self.calls.get_mut(index).and_then(Option::take).is_some());
        part.replies.iter_mut().for_each(|(index, _)| *index += self.first_index);
        if self.calls.iter().all(Option::is_none) {
            self.lease = None;
            self.parts.take().into_iter().for_each(ResponseParts::finish_call);
        }
        Some((part, self))
    }

    async fn decode_next_part(&mut self) -> Option<ReplyPart> {
        let (payload, lease) = (self.parts.as_mut()?.next().await?, self.lease.clone());
        decode_payload(&self.runtime, payload, |payload| decode_part(payload, lease)).await
    }
}

/// See [`raftsearch_coordinator::Cluster::send_batch`]. A very large batch takes several messages.
pub(crate) fn send_batch(
    service: &Service,
    node: NodeId,
    mut calls: Vec<BatchCall>,
    encoder: &mut BatchEncoder,
) -> BoxStream<'static, ReplyPart> {
    let (mut streams, mut first_index) = (Vec::new(), 0);
    while !calls.is_empty() {
        let EncodedBatch { payload, call_count } = encoder.encode_batch(&calls, service.runtime.now());
        let deadline = calls[..call_count].iter().map(|call| call.deadline).max().unwrap_or_default();
        let transport = service.multiraft.get_transport();
        let mut parts = transport.call_in_parts(node, Lane::Request, SEARCH_SERVICE, payload, deadline).ok();
        let has_searches = calls[..call_count].iter().any(BatchCall::is_search);
        let lease = parts.as_mut().filter(|_| has_searches).map(|parts| parts.acquire_lease() as Resource);
        let calls = calls.drain(..call_count).map(Some).collect();
        let message = SentMessage { runtime: service.runtime.clone(), parts, lease, first_index, calls };
        streams.push(stream::unfold(message, SentMessage::receive_part).boxed());
        first_index += call_count;
    }
    match <[_; 1]>::try_from(streams) {
        Ok([stream]) => stream,
        Err(streams) => stream::select_all(streams).boxed(),
    }
}

pub(crate) fn register_search_service(member: &Arc<Member>) {
    let weak_service = Arc::downgrade(&member.service);
    member.multiraft.get_transport().register_service(SEARCH_SERVICE, move |request| {
        let Some(service) = weak_service.upgrade() else { return };
        match decode_batch(&request.payload, service.runtime.now()) {
            Some(calls) => service.answer_batch(calls, request.sender, request.responder),
            None => tracing::warn!(peer = request.sender, "cannot decode a batch of searches"),
        }
    });
}
