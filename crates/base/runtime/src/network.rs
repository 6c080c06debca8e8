//! Connections that carry frames.
//!
//! A frame arrives whole or not at all. Callers must tolerate the loss, duplication and reordering of frames, which the
//! simulator injects although one TCP connection does not.

use std::io;

use bytes::Bytes;

use crate::BoxFuture;

/// The largest frame that a connection sends or accepts.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

/// The sending half of a connection.
pub trait FrameSender: Send {
    /// Sends `frames` in order, in as few system calls as possible. After an error, or if the future is dropped before
    /// it completes, the connection must not be used for sending again.
    fn send<'a>(&'a mut self, frames: &'a [Bytes]) -> BoxFuture<'a, io::Result<()>>;
}

/// The receiving half of a connection.
pub trait FrameReceiver: Send {
    /// Returns the next frame. A closed connection is an error. Dropping the future loses no data.
    fn receive(&mut self) -> BoxFuture<'_, io::Result<Bytes>> {
        Box::pin(async move {
            loop {
                if let Some(frame) = self.receive_part().await? {
                    return Ok(frame);
                }
            }
        })
    }

    /// Like [`Self::receive`], but returns `None` whenever bytes arrive that complete no frame.
    fn receive_part(&mut self) -> BoxFuture<'_, io::Result<Option<Bytes>>>;
}

/// A connection. Dropping it, or both of its halves, closes it. Dropping the sending half alone may do so too.
pub trait Connection: FrameSender + FrameReceiver {
    /// Splits the connection, and moves its I/O to the executor of the calling task.
    fn split(self: Box<Self>) -> io::Result<(Box<dyn FrameSender>, Box<dyn FrameReceiver>)>;
}

/// A listening socket.
pub trait Listener: Send {
    /// Returns the next incoming connection.
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Connection>>>;

    /// Returns the address that is listened on, with the chosen port if port 0 was requested.
    fn get_local_address(&self) -> io::Result<String>;
}

/// A network whose addresses have the form `host:port`.
pub trait Network: Send + Sync {
    /// Listens on `address`.
    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>>;

    /// Connects to `address`.
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Connection>>>;

    /// Succeeds if the process at `address` answers a few bytes. Only a network whose [`Self::connect`] needs large
    /// packets supports it.
    fn ping_listener(&self, _address: &str) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }
}
