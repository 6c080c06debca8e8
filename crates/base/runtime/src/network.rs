//! Connections that carry frames.
//!
//! A frame arrives whole or not at all. Callers must tolerate the loss, duplication and reordering of frames, which the
//! simulator injects although one TCP connection does not.

use std::io;
use std::time::Duration;

use bytes::Bytes;

use crate::BoxFuture;

/// The largest frame that a connection sends or accepts.
pub const MAX_FRAME_BYTES: usize = 256 << 20;
/// While half of a listener's handshakes are in use, a new connection is closed if it stays silent for this long. Idle
/// connections would otherwise keep those of peers in the backlog.
pub const CROWDED_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// What the operating system has observed of a connection's outgoing packets. The counts wrap around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkStatistics {
    /// The packets with data, including retransmissions.
    pub sent_count: u32,
    /// The packets that were sent again because they seemed lost.
    pub retransmitted_count: u32,
}

/// The sending half of a connection.
pub trait FrameSender: Send {
    /// Sends `frames` in order, in as few system calls as possible. After an error, or if the future is dropped before
    /// it completes, the connection must not be used for sending again.
    fn send<'a>(&'a mut self, frames: &'a [Bytes]) -> BoxFuture<'a, io::Result<()>>;

    /// Returns the statistics since the connection was opened, if the system has them. It is a system call.
    fn read_statistics(&self) -> Option<LinkStatistics> {
        None
    }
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

    /// Returns how many accepted connections may be open before they have identified themselves.
    fn get_max_handshake_count(&self) -> usize {
        usize::MAX
    }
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
