//! Sends responses to peers no faster than their connections take them, and counts the memory of those that wait.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_model::NodeId;
use raftsearch_protocol::{Response, encode_message};
use raftsearch_runtime::{HashMap, Instant, MemoryUse, Pool};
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

/// The way back to the caller of a request.
pub struct ReplyTarget {
    /// The open call.
    pub responder: Responder,
    /// The caller.
    pub peer: NodeId,
    /// The lane of the call.
    pub lane: Lane,
    /// When the caller stops waiting.
    pub deadline: Instant,
}

impl ReplyTarget {
    /// Sends `response`, and leaves its pin to the caller's lease.
    pub fn answer_call(self, service: &Arc<Service>, mut response: Response) {
        if let Response::Search(reply) = &mut response
            && let Some(lease) = reply.pin.lease.take()
        {
            self.responder.attach_resource(lease);
        }
        let (transport, byte_count) = (service.multiraft.get_transport(), response.estimate_byte_count());
        let has_room = || transport.get_queued_bytes(self.peer, self.lane) <= MAX_QUEUED_BYTES;
        if byte_count <= MAX_UNCHECKED_BYTES || (byte_count <= MAX_INLINE_RESPONSE_BYTES && has_room()) {
            return self.send_response(&response);
        }
        service.runtime.spawn(self.queue_response(service.clone(), response, byte_count as u64));
    }

    /// Refuses a read for whose `byte_count` bytes there is no memory, or which waits for half of its time.
    fn queue_response(self, service: Arc<Service>, response: Response, byte_count: u64) -> impl Future<Output = ()> {
        let (memory, now) = (&service.runtime.memory, service.runtime.now());
        let Self { peer, lane, deadline, .. } = self;
        let (reservation, latest_start) = match response {
            // The last page has ended its export.
            Response::Export(_) => (Ok(memory.charge(MemoryUse::Searches, byte_count)), deadline),
            _ => (memory.try_reserve(MemoryUse::Searches, byte_count), now + (deadline - now) / 2),
        };
        let admitted = reservation.map(|reservation| (response, reservation));
        async move {
            let Ok((response, _reservation)) = admitted else { return self.send_response(&Response::Overloaded) };
            let (runtime, transport) = (&service.runtime, service.multiraft.get_transport());
            let wait_for_queue = |max_bytes| async move {
                while transport.get_queued_bytes(peer, lane) > max_bytes {
                    runtime.sleep(QUEUE_POLL_INTERVAL).await;
                }
            };
            let lock = service.reply_locks.0.lock().entry((peer, lane as usize)).or_default().clone();
            let acquire_lock = async { (lock.lock().await, wait_for_queue(MAX_QUEUED_BYTES).await) };
            let Ok(_guard) = runtime.timeout_at(latest_start, acquire_lock).await else {
                return self.send_response(&Response::Overloaded);
            };
            let earlier_bytes = transport.get_queued_bytes(peer, lane);
            runtime.run_blocking(Pool::Encoding, move || self.send_response(&response)).await;
            runtime.timeout_at(deadline, wait_for_queue(earlier_bytes.max(UNRESERVED_QUEUE_BYTES))).await.ok();
        }
    }

    fn send_response(self, response: &Response) {
        match encode_message(response) {
            payload if payload.len() > MAX_MESSAGE_BYTES => self.send_response(&Response::TooLarge),
            payload => self.responder.respond(&payload),
        }
    }
}
