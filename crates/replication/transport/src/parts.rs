//! Calls whose response comes in several parts. Only the caller knows which part is the last.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{Stream, StreamExt};
use raftsearch_runtime::Instant;

use crate::channel::{Channel, Recipient};
use crate::transport::compute_timeout_ms;
use crate::{AT_ONCE, CallLease, Lane, NodeId, SendError, ServiceId, Transport};

/// The parts that the callee sends with [`crate::Responder::send_part`], in any order. The stream has no timeout. It ends
/// if the callee drops the call or the connection closes. Dropping it abandons the call.
pub struct ResponseParts {
    channel: Arc<Channel>,
    call_id: u32,
    receiver: mpsc::UnboundedReceiver<Bytes>,
    /// It is `None` after the first part.
    sent_at: Option<Instant>,
    lease: Option<Arc<CallLease>>,
}

impl Transport {
    /// Queues a call, and returns the parts of its response. The callee learns of `deadline`.
    pub fn call_in_parts(
        &self,
        peer: NodeId,
        lane: Lane,
        service: ServiceId,
        payload: &[u8],
        deadline: Instant,
    ) -> Result<ResponseParts, SendError> {
        let (now, (sender, receiver)) = (self.shared.runtime.now(), mpsc::unbounded());
        let channel = self.shared.get_channel(peer, lane)?;
        let timeout_ms = compute_timeout_ms(deadline - now);
        let call_id = channel.enqueue_call(service, timeout_ms, payload, AT_ONCE, Recipient::Parts(sender))?;
        Ok(ResponseParts { channel, call_id, receiver, sent_at: Some(now), lease: None })
    }
}

impl ResponseParts {
    /// Returns the call's lease, which ends when this stream and all clones are dropped. A call has none before this.
    pub fn acquire_lease(&mut self) -> Arc<CallLease> {
        self.lease.get_or_insert_with(|| Arc::new(CallLease::new(self.channel.clone(), self.call_id))).clone()
    }

    /// Ends the call after its last part. The end of its lease is then not urgent.
    pub fn finish_call(self) {
        self.lease.iter().for_each(|lease| lease.is_answered.store(true, Relaxed));
    }
}

impl Stream for ResponseParts {
    type Item = Bytes;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Bytes>> {
        let part = std::task::ready!(self.receiver.poll_next_unpin(context));
        if let Some(sent_at) = self.sent_at.take().filter(|_| part.is_some()) {
            self.channel.record_latency(sent_at);
        }
        Poll::Ready(part)
    }
}

impl Drop for ResponseParts {
    fn drop(&mut self) {
        self.channel.remove_call(self.call_id);
    }
}
