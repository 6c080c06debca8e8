//! Sends responses to peers no faster than their connections take them, and counts the memory of those that wait.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_model::NodeId;
use raftsearch_protocol::{Response, encode_message};
use raftsearch_runtime::{HashMap, Instant, MemoryUse, Pool, Reservation};
use raftsearch_transport::{Lane, MAX_MESSAGE_BYTES, Responder};

use crate::Service;

/// A larger response is encoded and decoded outside the workers that serve connections.
pub const MAX_INLINE_RESPONSE_BYTES: usize = 512 << 10;
/// A response up to this size is sent however long the connection's queue is.
const MAX_UNCHECKED_BYTES: usize = 32 << 10;
/// Larger ones wait while the queue has this much. At 64 MiB the transport would drop them, and the results of writes too.
const MAX_QUEUED_BYTES: usize = 40 << 20;
/// The part of a queue that counts toward no budget.
const UNRESERVED_QUEUE_BYTES: usize = 2 << 20;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(1);

type ConnectionLock = Arc<tokio::sync::Mutex<()>>;

/// Orders the large responses of each peer and lane.
#[derive(Default)]
pub(crate) struct ReplyLocks(Mutex<HashMap<(NodeId, usize), ConnectionLock>>);

/// The connection of a call, and when its caller stops waiting.
#[derive(Clone, Copy)]
pub struct ReplyRoute {
    /// The caller.
    pub peer: NodeId,
    /// The lane of the call.
    pub lane: Lane,
    /// When the caller stops waiting.
    pub deadline: Instant,
}

impl Service {
    /// Sends `response` to the caller of `responder`.
    pub fn send_response(self: &Arc<Self>, responder: Responder, route: ReplyRoute, response: Response) {
        let byte_count = response.estimate_byte_count();
        if self.may_send_now(route, byte_count) {
            return encode_and_respond(responder, &response);
        }
        // The last page has ended its export, so it is not refused.
        let reservation = matches!(response, Response::Export(_))
            .then(|| self.runtime.memory.charge(MemoryUse::Searches, byte_count as u64));
        let send = |response: Option<_>| encode_and_respond(responder, &response.unwrap_or(Response::Overloaded));
        match reservation {
            Some(reservation) => self.queue_reply(route, Some((response, reservation)), route.deadline, send),
            None => self.queue_read_reply(route, response, byte_count, send),
        }
    }

    /// Returns whether a reply of `byte_count` bytes may be encoded on a worker and queued.
    pub(crate) fn may_send_now(&self, route: ReplyRoute, byte_count: usize) -> bool {
        let has_room = || self.multiraft.get_transport().get_queued_bytes(route.peer, route.lane) <= MAX_QUEUED_BYTES;
        byte_count <= MAX_UNCHECKED_BYTES || (byte_count <= MAX_INLINE_RESPONSE_BYTES && has_room())
    }

    /// Passes `reply` to `send` when the connection has room. Passes `None` instead if there is no memory for
    /// `byte_count` bytes, or after half of the remaining time.
    pub(crate) fn queue_read_reply<T: Send + 'static>(
        self: &Arc<Self>,
        route: ReplyRoute,
        reply: T,
        byte_count: usize,
        send: impl FnOnce(Option<T>) + Send + 'static,
    ) {
        let now = self.runtime.now();
        let reservation = self.runtime.memory.try_reserve(MemoryUse::Searches, byte_count as u64).ok();
        self.queue_reply(route, reservation.map(|it| (reply, it)), now + (route.deadline - now) / 2, send);
    }

    fn queue_reply<T: Send + 'static>(
        self: &Arc<Self>,
        ReplyRoute { peer, lane, deadline }: ReplyRoute,
        admitted_reply: Option<(T, Reservation)>,
        latest_start: Instant,
        send: impl FnOnce(Option<T>) + Send + 'static,
    ) {
        let Some((reply, reservation)) = admitted_reply else { return send(None) };
        let service = self.clone();
        self.runtime.spawn(async move {
            let (runtime, transport) = (&service.runtime, service.multiraft.get_transport());
            let wait_for_queue = |max_bytes| async move {
                while transport.get_queued_bytes(peer, lane) > max_bytes {
                    runtime.sleep(QUEUE_POLL_INTERVAL).await;
                }
            };
            let lock = service.reply_locks.0.lock().entry((peer, lane as usize)).or_default().clone();
            let acquire_lock = async { (lock.lock().await, wait_for_queue(MAX_QUEUED_BYTES).await) };
            let Ok(_guard) = runtime.timeout_at(latest_start, acquire_lock).await else { return send(None) };
            let earlier_bytes = transport.get_queued_bytes(peer, lane);
            runtime.run_blocking(Pool::Encoding, move || send(Some(reply))).await;
            runtime.timeout_at(deadline, wait_for_queue(earlier_bytes.max(UNRESERVED_QUEUE_BYTES))).await.ok();
            drop(reservation);
        });
    }
}

fn encode_and_respond(responder: Responder, response: &Response) {
    match encode_message(response) {
        payload if payload.len() > MAX_MESSAGE_BYTES => encode_and_respond(responder, &Response::TooLarge),
        payload => responder.respond(&payload),
    }
}
