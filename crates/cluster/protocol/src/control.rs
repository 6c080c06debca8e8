//! The encoding of control messages, which are all messages outside the path of searches and writes.

use raftsearch_model::FormatVersion;
use raftsearch_model::tagged::{decode_tagged, encode_tagged};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A varint with a redundant last byte, which `postcard` never writes.
const TAGGED_PREFIX: &[u8] = &[0x80, 0];

/// Encodes a request at the cluster version, or a reply at the version of its request.
pub fn encode_control(version: FormatVersion, message: &impl Serialize) -> Vec<u8> {
    match version >= FormatVersion::V4 {
        true => encode_tagged(TAGGED_PREFIX, message),
        false => postcard::to_stdvec(message).expect("a control message has a known length"),
    }
}

/// Decodes the result of [`encode_control`], with the version for its reply. Returns `None` if `bytes` are malformed.
pub fn decode_control<T: DeserializeOwned>(bytes: &[u8]) -> Option<(FormatVersion, T)> {
    match bytes.strip_prefix(TAGGED_PREFIX) {
        Some(body) => Some((FormatVersion::V4, decode_tagged(body).ok()?)),
        None => Some((FormatVersion::V3, postcard::from_bytes(bytes).ok()?)),
    }
}
