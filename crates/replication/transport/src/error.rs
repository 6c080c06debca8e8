//! Errors of messages and calls.

use crate::MAX_MESSAGE_BYTES;

/// Why a message certainly did not reach a handler.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The lane has no connection to the peer.
    #[error("the peer is not connected")]
    NotConnected,
    /// The peer or the network does not keep up with the lane.
    #[error("the send queue to the peer is full")]
    QueueFull,
    /// The payload is longer than [`MAX_MESSAGE_BYTES`].
    #[error("the message exceeds {MAX_MESSAGE_BYTES} bytes")]
    TooLarge,
    /// The peer has not registered the service.
    #[error("the peer has no handler for the service")]
    NoHandler,
}

/// Why a call has no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The handler did not run and never will.
    #[error(transparent)]
    NotSent(#[from] SendError),
    /// The connection closed, or the peer dropped the response. The handler may have run.
    #[error("the call or its response was lost")]
    Lost,
    /// The deadline passed. The handler may have run, or may still run.
    #[error("the deadline of the call passed")]
    Timeout,
}
