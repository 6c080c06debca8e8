//! What a handler receives.

use std::sync::Arc;

use bytes::Bytes;
use raftsearch_runtime::Instant;
use tokio::sync::oneshot;

use crate::channel::Channel;
use crate::frame::MessageKind;
use crate::{AT_ONCE, NodeId, Resource};

/// An incoming message or call.
pub struct Request {
    /// The node that sent it.
    pub sender: NodeId,
    /// The payload. It shares the connection's receive buffer, so copy what is kept for long.
    pub payload: Bytes,
    /// The way back to the caller.
    pub responder: Responder,
}

/// Answers a call, and does nothing for a one-way message. Dropping it fails the call with [`crate::CallError::Lost`].
pub struct Responder(pub(crate) Option<IncomingCall>);

pub(crate) struct IncomingCall {
    pub channel: Arc<Channel>,
    pub call_id: u32,
    pub deadline: Instant,
    pub is_batched: bool,
}

impl IncomingCall {
    fn send_reply(self, kind: MessageKind, payload: &[u8]) {
        let send_by = if self.is_batched { self.channel.leave_batch() } else { AT_ONCE };
        self.channel.send_reply(kind, self.call_id, payload, send_by);
    }
}

impl Responder {
    /// Queues the response. Does not block.
    pub fn respond(mut self, payload: &[u8]) {
        if let Some(call) = self.0.take() {
            call.send_reply(MessageKind::Response, payload);
        }
    }

    /// Queues one part of the response to a [`crate::Transport::call_in_parts`].
    pub fn send_part(&self, payload: &[u8]) {
        if let Some(call) = &self.0 {
            call.channel.send_reply(MessageKind::Response, call.call_id, payload, AT_ONCE);
        }
    }

    /// Ends a call after its last part, without a further message.
    pub fn finish_call(&mut self) {
        self.0 = None;
    }

    /// Adds the call to its connection's batch, whose responses wait for each other for a few milliseconds at most.
    pub fn join_batch(&mut self) {
        if let Some(call) = self.0.as_mut().filter(|call| !call.is_batched) {
            call.is_batched = true;
            call.channel.extend_batch();
        }
    }

    /// Returns a future that completes when the caller drops its [`crate::CallLease`] or the connection closes. Call it
    /// in the handler itself, which runs before the connection's next message is read.
    pub fn watch_lease(&self, now: Instant) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel::<()>();
        self.bind_to_lease(Arc::new(sender), now);
        async { _ = receiver.await }
    }

    /// Like [`Responder::watch_lease`], but drops `resource` instead of completing a future.
    pub fn bind_to_lease(&self, resource: Resource, now: Instant) {
        if let Some(call) = &self.0 {
            call.channel.resources.insert(call.call_id, resource, now, call.deadline);
        }
    }

    /// Keeps `resource` for as long as the caller's lease lasts, instead of the future of [`Responder::watch_lease`].
    /// Without a lease, it is dropped at some time after the deadline.
    pub fn attach_resource(&self, resource: Resource) {
        if let Some(call) = &self.0 {
            call.channel.resources.replace(call.call_id, resource);
        }
    }

    /// Returns the caller's deadline on the local clock, later by the time in transit, or `None` for a one-way message.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.0.as_ref().map(|call| call.deadline)
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some(call) = self.0.take() {
            call.send_reply(MessageKind::Dropped, &[]);
        }
    }
}
