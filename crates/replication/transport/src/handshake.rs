//! The first frame in each direction of a connection: a magic, the protocol version, a `postcard` value, and optional
//! padding. From cluster version 4 on, the last 8 bytes of the padding are a silence report (see [`crate::suspension`]).
//! From version 5 on, the 8 bytes before them are the sender's wall-clock time.

use std::io;

use bytes::{Buf, Bytes};
use raftsearch_runtime::Connection;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::suspension::SilenceReport;
use crate::{Lane, NodeId};

const MAGIC: &[u8; 4] = b"RSPR";
const PROTOCOL_VERSION: u8 = 1;
/// It exceeds a jumbo packet, so that a link which drops large packets completes no padded handshake.
pub(crate) const MIN_HANDSHAKE_BYTES: usize = 9 << 10;
const REPORT_BYTES: usize = 2 * size_of::<u64>();

/// What the dialing side asks for.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Hello {
    /// A connection for `lane`.
    Lane { cluster_id: u64, sender: NodeId, sender_process: u64, recipient: NodeId, lane: Lane },
    /// One call, whose response ends the connection.
    AddressCall(Bytes),
    /// A connection to the peer `recipient`, on which another handshake follows. Versions 1 and 2 lack it.
    Relay { cluster_id: u64, recipient: NodeId },
}

impl Hello {
    /// Returns whether this hello and its answer are padded: those of a probe, which is an empty call, and of each
    /// lane. Padding every repeated handshake message would saturate a slow link.
    pub fn is_padded(&self) -> bool {
        match self {
            Self::Lane { .. } => true,
            Self::AddressCall(payload) => payload.is_empty(),
            Self::Relay { .. } => false,
        }
    }
}

/// The accepting side's answer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    LaneAccepted { process: u64 },
    Response(Bytes),
    Refused(String),
}

/// Sends `value` as a handshake frame. It is padded if it has a `report`.
pub(crate) async fn send_handshake(
    connection: &mut dyn Connection,
    value: &impl Serialize,
    report: Option<SilenceReport>,
) -> io::Result<()> {
    let mut frame = encode_handshake(value);
    if let Some(SilenceReport { silence_ms, unix_time_ms }) = report {
        frame.resize(frame.len().max(MIN_HANDSHAKE_BYTES - REPORT_BYTES), 0);
        frame.extend(unix_time_ms.to_le_bytes());
        frame.extend(silence_ms.to_le_bytes());
    }
    connection.send(&[frame.into()]).await
}

pub(crate) fn encode_handshake(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, [&MAGIC[..], &[PROTOCOL_VERSION]].concat()).expect("a handshake has a known length")
}

/// Receives a handshake frame. Fails with [`io::ErrorKind::InvalidData`] if the other side has another protocol.
/// Also returns its report, which has a meaning only in the handshake of a lane.
pub(crate) async fn receive_handshake<T: DeserializeOwned>(
    connection: &mut dyn Connection,
) -> io::Result<(T, SilenceReport)> {
    // A relay sends empty frames while it receives one.
    let mut frame = Bytes::new();
    while frame.is_empty() {
        frame = connection.receive().await?;
    }
    let value = decode_handshake(&frame).map_err(|reason| io::Error::new(io::ErrorKind::InvalidData, reason))?;
    if frame.len() < MIN_HANDSHAKE_BYTES {
        return Ok((value, SilenceReport::default()));
    }
    let mut fields = &frame[frame.len() - REPORT_BYTES..];
    Ok((value, SilenceReport { unix_time_ms: fields.get_u64_le(), silence_ms: fields.get_u64_le() }))
}

pub(crate) fn decode_handshake<T: DeserializeOwned>(frame: &[u8]) -> Result<T, String> {
    match frame.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
        Some((&PROTOCOL_VERSION, body)) => {
            postcard::from_bytes(body).map_err(|error| format!("the handshake is malformed: {error}"))
        }
        Some((version, _)) => {
            Err(format!("the peer protocol has version {version}, but this program speaks {PROTOCOL_VERSION}"))
        }
        None => Err("the first frame is not a peer handshake".to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn unknown_version_is_named() {
        let error = decode_handshake::<Hello>(b"RSPR\x07").unwrap_err();
        assert_eq!(error, "the peer protocol has version 7, but this program speaks 1");
    }

    proptest! {
        #[test]
        fn arbitrary_handshakes_yield_no_more_than_their_bytes(variant in 0..4u8, body in any::<Vec<u8>>()) {
            let frame = [&MAGIC[..], &[PROTOCOL_VERSION, variant], &body].concat();
            if let Ok(Hello::AddressCall(payload)) = decode_handshake(&frame) {
                prop_assert!(payload.len() < body.len());
            }
            if let Ok(Answer::Refused(reason)) = decode_handshake(&frame) {
                prop_assert!(reason.len() < body.len());
            }
        }
    }
}
