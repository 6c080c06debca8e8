//! Framed connections between peers, in independent lanes.
//!
//! Two peers share one connection per [`Lane`], which carries one-way messages, calls and responses in both
//! directions. Senders append to the connection's queue without blocking, and its writer sends everything that has
//! accumulated as one frame, so batches grow with load. Only a busy request lane with a long round trip also waits for
//! the timer's next tick. A caller may let its call wait for others, and a callee may answer a batch of calls in one frame,
//! or one call in parts.
//!
//! Invariants:
//!
//! - A handler runs at most once per message or call. Nothing is sent again after a reconnection.
//! - [`CallError::NotSent`] means that the handler did not run and never will.
//! - When a connection closes, its pending calls fail at once.
//! - Lanes connect only nodes of one cluster that were introduced by [`Transport::set_peer`]. Anybody else can reach
//!   only the handler of [`Transport::register_address_handler`].
//! - A peer is identified by what it says, and reached at the address given for it, never at a source address.
//! - Two peers whose link is broken may connect through a third, which relays only to its own peers.
//! - Every send queue is bounded.
//!
//! The crate knows nothing of what the messages mean.

mod acceptor;
mod channel;
mod congestion;
mod dialer;
mod error;
mod frame;
mod handshake;
mod io_thread;
mod lease;
mod pacer;
mod parts;
mod peer;
mod progress;
mod relay;
mod request;
mod statistics;
mod suspension;
mod transport;
#[cfg(test)]
mod version_1_tests;

use raftsearch_runtime::Instant;

pub use error::{CallError, SendError};
pub use lease::{CallLease, Resource};
pub use parts::ResponseParts;
pub use request::{Request, Responder};
pub use suspension::PeerSilences;
pub use transport::{CallTimes, Transport};

/// The `send_by` of a message that waits for no others.
pub const AT_ONCE: Instant = Instant::from_nanos(0);

/// A node's id.
pub type NodeId = u64;

/// Selects the handler of a message.
pub type ServiceId = u8;

/// The largest payload of a message, call or response.
pub const MAX_MESSAGE_BYTES: usize = 128 << 20;

/// A class of traffic with a connection of its own, so that it never queues behind another class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Lane {
    /// Heartbeats and votes. Runs on the I/O thread, so busy workers cannot delay it.
    Control,
    /// Log entries. Runs on the I/O thread.
    Replication,
    /// Searches and forwarded writes. Runs on the shared workers.
    Request,
    /// Snapshots and other large transfers. Runs on the shared workers.
    Bulk,
}

impl Lane {
    /// Every lane.
    pub const ALL: [Self; 4] = [Self::Control, Self::Replication, Self::Request, Self::Bulk];

    /// Returns the name that metrics and logs use.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Control => "control",
            Self::Replication => "replication",
            Self::Request => "request",
            Self::Bulk => "bulk",
        }
    }
}

/// A change of the connections to a peer. The events of one peer alternate, starting with `Connected`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerEvent {
    /// All lanes are connected.
    Connected(NodeId),
    /// A lane has closed.
    Disconnected(NodeId),
}
