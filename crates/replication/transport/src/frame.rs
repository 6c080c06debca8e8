//! The frames of an established connection. All integers are little-endian.
//!
//! ```text
//! frame := DATA_TAG u8, frame sequence u64, message*
//! message := kind u8, service u8, call id u32, timeout in milliseconds u32, payload length u32, payload
//! ```

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::ServiceId;

/// The first byte of a data frame. No handshake frame starts with it.
const DATA_TAG: u8 = 0;
const FRAME_HEADER_BYTES: usize = 9;
const MESSAGE_HEADER_BYTES: usize = 14;
/// The size of a frame that has only a ping.
pub(crate) const PING_FRAME_BYTES: usize = FRAME_HEADER_BYTES + MESSAGE_HEADER_BYTES;

/// What a message is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MessageKind {
    OneWay,
    Call,
    Response,
    /// The call's handler ran, but no response follows.
    Dropped,
    /// The call's service is not registered.
    NoHandler,
    /// Shows that an idle connection is alive.
    Ping,
}

impl MessageKind {
    const ALL: [Self; 6] = [Self::OneWay, Self::Call, Self::Response, Self::Dropped, Self::NoHandler, Self::Ping];
}

/// Everything of a message but its payload. Fields that a kind does not use are 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct MessageHeader {
    pub kind: MessageKind,
    pub service: ServiceId,
    pub call_id: u32,
    pub timeout_ms: u32,
}

impl MessageHeader {
    pub fn new(kind: MessageKind) -> Self {
        Self { kind, service: 0, call_id: 0, timeout_ms: 0 }
    }
}

/// Collects messages into frames.
#[derive(Default)]
pub(crate) struct FrameBuilder {
    buffer: BytesMut,
    next_sequence: u64,
}

impl FrameBuilder {
    /// A buffer that held a larger frame is freed instead of reused.
    const RETAINED_BYTES: usize = 256 << 10;

    pub fn get_byte_count(&self) -> usize {
        self.buffer.len()
    }

    pub fn push_message(&mut self, header: MessageHeader, payload: &[u8]) {
        self.buffer.reserve(FRAME_HEADER_BYTES + MESSAGE_HEADER_BYTES + payload.len());
        if self.buffer.is_empty() {
            self.buffer.put_u8(DATA_TAG);
            self.buffer.put_u64_le(self.next_sequence);
            self.next_sequence += 1;
        }
        self.buffer.put_slice(&[header.kind as u8, header.service]);
        self.buffer.put_u32_le(header.call_id);
        self.buffer.put_u32_le(header.timeout_ms);
        self.buffer.put_u32_le(payload.len() as u32);
        self.buffer.put_slice(payload);
    }

    /// Returns the frame of all messages since the last call.
    pub fn take_frame(&mut self) -> Bytes {
        if self.buffer.len() > Self::RETAINED_BYTES { std::mem::take(&mut self.buffer) } else { self.buffer.split() }
            .freeze()
    }
}

/// Removes the header of a data frame and returns its sequence, or returns `None` for any other frame.
pub(crate) fn take_frame_sequence(frame: &mut Bytes) -> Option<u64> {
    (frame.try_get_u8().ok()? == DATA_TAG).then(|| frame.try_get_u64_le().ok())?
}

/// Removes the first message of `frame`, or returns `None` if it is malformed.
pub(crate) fn take_message(frame: &mut Bytes) -> Option<(MessageHeader, Bytes)> {
    let mut fields = frame.get(..MESSAGE_HEADER_BYTES)?;
    let header = MessageHeader {
        kind: *MessageKind::ALL.get(usize::from(fields.get_u8()))?,
        service: fields.get_u8(),
        call_id: fields.get_u32_le(),
        timeout_ms: fields.get_u32_le(),
    };
    let length = fields.get_u32_le() as usize;
    frame.advance(MESSAGE_HEADER_BYTES);
    (length <= frame.len()).then(|| (header, frame.split_to(length)))
}

/// Rejects duplicated frames, and frames that so many others have overtaken that they might be duplicates.
#[derive(Default)]
pub(crate) struct DuplicateFilter {
    highest_sequence: u64,
    /// Bit `n` is set if `highest_sequence - n` has been accepted.
    accepted: u128,
}

impl DuplicateFilter {
    /// Returns whether `sequence` is certainly new.
    pub fn accept_sequence(&mut self, sequence: u64) -> bool {
        let shift_left = |bits: u128, distance: u64| bits.unbounded_shl(distance.try_into().unwrap_or(u32::MAX));
        if sequence > self.highest_sequence {
            self.accepted = shift_left(self.accepted, sequence - self.highest_sequence);
            self.highest_sequence = sequence;
        }
        let bit = shift_left(1, self.highest_sequence - sequence);
        let is_new = bit & !self.accepted != 0;
        self.accepted |= bit;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn filter_accepts_reordered_frames_inside_its_window_only() {
        let mut filter = DuplicateFilter::default();
        let accepted = [0, 0, 2, 1, 1, 200, 73, 72, u64::MAX, 201].map(|sequence| filter.accept_sequence(sequence));
        assert_eq!(accepted, [true, false, true, true, false, true, true, false, true, false]);
    }

    proptest! {
        #[test]
        fn filter_never_accepts_a_sequence_twice(sequences in prop::collection::vec(0..400u64, 0..600)) {
            let mut filter = DuplicateFilter::default();
            let mut accepted = std::collections::BTreeSet::new();
            for sequence in sequences {
                prop_assert!(!filter.accept_sequence(sequence) || accepted.insert(sequence));
            }
        }

        #[test]
        fn messages_round_trip(messages in prop::collection::vec(any::<(u8, u8, u32, u32, Vec<u8>)>(), 1..8)) {
            let mut builder = FrameBuilder::default();
            let mut expected = Vec::new();
            for (kind, service, call_id, timeout_ms, payload) in messages {
                let kind = MessageKind::ALL[usize::from(kind) % MessageKind::ALL.len()];
                let header = MessageHeader { kind, service, call_id, timeout_ms };
                builder.push_message(header, &payload);
                expected.push((header, Bytes::from(payload)));
            }
            let mut frame = builder.take_frame();
            prop_assert_eq!(take_frame_sequence(&mut frame), Some(0));
            prop_assert_eq!(std::iter::from_fn(|| take_message(&mut frame)).collect::<Vec<_>>(), expected);
        }

        #[test]
        fn arbitrary_frames_yield_no_more_than_their_bytes(
            bytes in prop::collection::vec(prop_oneof![4 => Just(0u8), 2 => 0..8u8, 1 => any::<u8>()], 0..200),
        ) {
            let mut frame = Bytes::from(bytes.clone());
            take_frame_sequence(&mut frame);
            let messages = std::iter::from_fn(|| take_message(&mut frame));
            let parsed_bytes: usize = messages.map(|(_, payload)| MESSAGE_HEADER_BYTES + payload.len()).sum();
            prop_assert!(parsed_bytes <= bytes.len());
        }
    }
}
