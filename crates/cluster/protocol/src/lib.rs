//! Peer messages, service ids and their versions.
//!
//! Invariants:
//!
//! - A request is encoded at the cluster version, which every member supports, and a response at its request's version.
//! - Versions 2 and 3 are the `postcard` encoding of the types themselves. `version_1` lists what version 1 has of them.
//! - Version 3 only appends variants to enums. A node sends those once it knows that the cluster is at version 3.
//! - A service id keeps its meaning in every release.
//!
//! The messages of Raft and of the handshakes belong to the replication crates, which know nothing of documents.

mod control;
pub mod health;
mod messages;
pub mod recovery;
pub mod services;
mod upgrade;
mod version_1;
mod views;

use raftsearch_model::FormatVersion;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use control::{decode_control, encode_control};
pub use messages::*;
pub use raftsearch_transport::{AT_ONCE, CallTimes};
pub use upgrade::{UpgradeCall, UpgradeReply};
pub use views::ViewSet;

use crate::version_1::Frozen;

/// The buffer size that most messages fit in.
const MESSAGE_CAPACITY: usize = 1 << 10;

/// Encodes a [`Request`] or a [`Response`]. Returns `None` if it holds a variant that `version` lacks.
pub fn encode_message(version: FormatVersion, message: &(impl Serialize + Frozen)) -> Option<Vec<u8>> {
    let mut output = Vec::with_capacity(MESSAGE_CAPACITY);
    match version {
        FormatVersion::V1 => message.write_to(&mut output).map(|()| output),
        _ => postcard::to_extend(message, output).ok(),
    }
}

/// Decodes the result of [`encode_message`]. Returns `None` if `bytes` are malformed.
pub fn decode_message<T: DeserializeOwned + Frozen>(version: FormatVersion, mut bytes: &[u8]) -> Option<T> {
    match version {
        FormatVersion::V1 => T::read_from(&mut bytes),
        _ => postcard::from_bytes(bytes).ok(),
    }
}
