//! Framed connections between peers, in independent lanes.
#![allow(unused, missing_docs)]
use bytes::Bytes;
use raftsearch_runtime::Instant;

pub type NodeId = u64;
/// Selects a handler. 0 belongs to `recovery`, 1 to 15 to `multiraft`, 16 and above to `node`.
pub type ServiceId = u8;
pub const MAX_MESSAGE_BYTES: usize = 128 << 20;

/// Each lane is a connection of its own. `Control` and `Replication` run on a dedicated thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Control,
    Replication,
    Request,
    Bulk,
}

/// Why a message certainly did not reach a handler.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the peer is not connected")]
    NotConnected,
    #[error("the send queue is full")]
    QueueFull,
    #[error("the message is too large")]
    TooLarge,
    #[error("the peer has no handler for the service")]
    NoHandler,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The handler did not run and never will.
    #[error(transparent)]
    NotSent(#[from] SendError),
    /// The connection closed, or the handler dropped its `Responder`. The handler may have run.
    #[error("the call was lost")]
    Lost,
    /// The handler may have run, or may still run.
    #[error("the deadline passed")]
    Timeout,
}

/// `Connected`: all lanes are up. `Disconnected`: one of them closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerEvent {
    Connected(NodeId),
    Disconnected(NodeId),
}

/// An incoming message or call. `payload` shares the receive buffer: copy what is kept for long.
pub struct Request {
    pub sender: NodeId,
    pub payload: Bytes,
    pub responder: Responder,
}

/// Answers a call. For a one-way message it does nothing.
pub struct Responder {}
impl Responder {
    pub fn respond(self, payload: &[u8]) {
        todo!()
    }
    /// The caller's deadline on the local clock; `None` for a one-way message.
    pub fn get_deadline(&self) -> Option<Instant> {
        todo!()
    }
}

/// Cloning is cheap. A node is not its own peer.
#[derive(Clone)]
pub struct Transport {}
impl Transport {
    /// `handler` runs on the task that reads the connection: it must not block, so spawn or enqueue longer work.
    pub fn register_service(&self, service: ServiceId, handler: impl Fn(Request) + Send + Sync + 'static) {
        todo!()
    }
    /// Queues a one-way message. Never blocks.
    pub fn send(&self, peer: NodeId, lane: Lane, service: ServiceId, payload: &[u8]) -> Result<(), SendError> {
        todo!()
    }
    /// Queues the call at once, before the future is polled. Dropping the future abandons the call.
    pub fn call(
        &self,
        peer: NodeId,
        lane: Lane,
        service: ServiceId,
        payload: &[u8],
        deadline: Instant,
    ) -> impl Future<Output = Result<Bytes, CallError>> + Send + use<> {
        async { todo!() }
    }
    pub fn is_connected(&self, peer: NodeId) -> bool {
        todo!()
    }
    pub fn list_connected_peers(&self) -> Vec<NodeId> {
        todo!()
    }
    /// Bytes that wait to be written to the socket.
    pub fn get_queued_bytes(&self, peer: NodeId, lane: Lane) -> usize {
        todo!()
    }
    /// `listener` must not block. Events before this call are not repeated.
    pub fn subscribe(&self, listener: impl Fn(PeerEvent) + Send + Sync + 'static) {
        todo!()
    }
    pub fn get_node_id(&self) -> NodeId {
        todo!()
    }
}
