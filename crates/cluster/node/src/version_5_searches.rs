//! Adapts the calls of searches to the messages of cluster version 5, which has one message for each call.

use std::sync::{Arc, OnceLock};

use futures::stream::{BoxStream, FuturesUnordered, StreamExt};
use raftsearch_model::NodeId;
use raftsearch_protocol::services::COORDINATOR_SERVICE;
use raftsearch_protocol::{
    Answer, BatchCall, CallRequest, CallTimes, ConfirmCall, EarlyVote, Failure, Pin, Reply, ReplyPart, Request,
    Response, SearchCall, SearchReply, SearchedViews, encode_message,
};
use raftsearch_replica::{Origin, ReplyRoute, Service};
use raftsearch_transport::{Lane, Resource, Responder};

use crate::peers::decode_response;

/// See [`raftsearch_coordinator::Cluster::send_batch`].
pub(crate) fn send_calls(
    service: &Service,
    node: NodeId,
    calls: Vec<BatchCall>,
    is_slotted: bool,
) -> BoxStream<'static, ReplyPart> {
    let start_call = |(index, BatchCall { request, deadline })| {
        let request = match request {
            CallRequest::Search(call) => Request::Search(SearchCall { is_batched: is_slotted, ..call }),
            CallRequest::Confirm(call) => Request::Confirm(call),
        };
        let (transport, payload) = (service.multiraft.get_transport(), encode_message(&request));
        let call =
            transport.call_with_lease(node, Lane::Request, COORDINATOR_SERVICE, &payload, CallTimes::new(deadline));
        let runtime = service.runtime.clone();
        async move {
            let receive_answer = async {
                let (payload, lease) = call.await.or(Err(Failure::Lost))?;
                convert_response(decode_response(&runtime, payload).await.or(Err(Failure::Lost))?, Arc::new(lease))
            };
            let reply = receive_answer.await.into();
            // The peer may need the views of the request's pins until it has answered.
            drop(request);
            (index, reply)
        }
    };
    let call_count = calls.len();
    let replies: FuturesUnordered<_> = calls.into_iter().enumerate().map(start_call).collect();
    replies.ready_chunks(call_count).map(|replies| ReplyPart { queue_delay: None, replies }).boxed()
}

fn convert_response(response: Response, lease: Resource) -> Result<Answer, Failure> {
    match response {
        Response::Search(SearchReply { omissions, positions, votes, pin, candidates }) => {
            let convert_vote = |vote| EarlyVote { vote, written_keys: Default::default() };
            let votes = votes.into_iter().map(|vote| OnceLock::from(vote.map(convert_vote))).collect();
            let pin = Pin { lease: Some(lease), ..pin };
            Ok(Answer::Search(Arc::new(SearchedViews { omissions, positions, votes, pin }), candidates))
        }
        Response::Confirm(reply) => Ok(Answer::Confirm(reply)),
        Response::Dropped => Err(Failure::Dropped),
        Response::Overloaded => Err(Failure::Overloaded),
        Response::TooLarge => Err(Failure::TooLarge),
        Response::NeedsVersion(version) => Err(Failure::NeedsVersion(version)),
        _ => Err(Failure::Lost),
    }
}

/// Answers a [`Request::Search`]. Call it in the transport's handler.
pub(crate) fn answer_search(service: &Arc<Service>, call: SearchCall, mut responder: Responder, route: ReplyRoute) {
    if call.is_batched && service.has_reached_indexes(&call) {
        responder.join_batch();
        service.runtime.tasks.expect_bursts();
    }
    let cancellation = responder.watch_lease(service.runtime.now());
    spawn_answer(service, CallRequest::Search(call), responder, route, cancellation);
}

/// Answers a [`Request::Confirm`]. Call it in the transport's handler.
pub(crate) fn answer_confirmation(service: &Arc<Service>, call: ConfirmCall, responder: Responder, route: ReplyRoute) {
    match service.try_confirm_hits(&call, service.create_context(Origin::Remote, route.deadline)) {
        Some(reply) => send_reply(service, reply, responder, route),
        None => spawn_answer(service, CallRequest::Confirm(call), responder, route, std::future::pending()),
    }
}

fn spawn_answer(
    service: &Arc<Service>,
    request: CallRequest,
    responder: Responder,
    route: ReplyRoute,
    cancellation: impl Future<Output = ()> + Send + 'static,
) {
    let (runtime, service) = (&service.runtime, service.clone());
    runtime.spawn(async move {
        tokio::select! {
            biased;
            () = cancellation => {}
            reply = service.answer_call(BatchCall { request, deadline: route.deadline }, Origin::Remote) => {
                send_reply(&service, reply, responder, route);
            }
        }
    });
}

fn send_reply(service: &Arc<Service>, reply: Reply, responder: Responder, route: ReplyRoute) {
    let response = match reply.result {
        Ok(Answer::Search(views, candidates)) => {
            views.pin.lease.iter().for_each(|lease| responder.attach_resource(lease.clone()));
            // A vote of version 5 holds for every document of its view.
            let get_vote = |view| views.get_vote(view).filter(|it| it.written_keys.is_empty()).map(|it| it.vote);
            Response::Search(SearchReply {
                omissions: views.omissions.clone(),
                positions: views.positions.clone(),
                votes: (0..views.votes.len()).map(get_vote).collect(),
                pin: Pin { lease: None, ..views.pin },
                candidates,
            })
        }
        Ok(Answer::Confirm(reply)) => Response::Confirm(reply),
        // Dropping `responder` fails the call as lost.
        Err(Failure::Lost) => return,
        Err(failure) => failure.into(),
    };
    service.send_response(responder, route, response);
}
