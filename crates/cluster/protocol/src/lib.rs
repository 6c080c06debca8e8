//! Peer messages, service ids and their versions.
//!
//! Invariants:
//!
//! - A request or response is the `postcard` encoding of its type, so the fields of a released type never change.
//! - A later version only appends variants to enums. A node sends those once it knows that the cluster is at that version.
//! - A service id keeps its meaning in every release.
//!
//! The messages of Raft and of the handshakes belong to the replication crates, which know nothing of documents.

mod batch;
mod batch_encoding;
mod control;
pub mod health;
pub mod loads;
mod messages;
mod probe;
pub mod recovery;
pub mod services;
pub mod splits;
mod trace;
mod upgrade;
mod views;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use batch::*;
pub use batch_encoding::{BatchEncoder, EncodedBatch, PartEncoder, decode_batch, decode_part};
pub use control::{decode_control, encode_control};
pub use messages::*;
pub use probe::{ProbeCall, ShardWrites};
pub use raftsearch_transport::{AT_ONCE, CallTimes};
pub use trace::{CallTrace, SearchTrace};
pub use upgrade::{UpgradeCall, UpgradeReply};
pub use views::ViewSet;

/// The buffer size that most messages fit in.
const MESSAGE_CAPACITY: usize = 1 << 10;

/// Encodes a [`Request`] or a [`Response`].
pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(message, Vec::with_capacity(MESSAGE_CAPACITY)).expect("a message has a known length")
}

/// Decodes the result of [`encode_message`]. Returns `None` if `bytes` are malformed.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
