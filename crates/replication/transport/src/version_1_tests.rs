//! Pins the bytes of the handshake and of the frames of format version 1.

use bytes::Bytes;
use raftsearch_fixture::assert_encodings;

use crate::Lane;
use crate::frame::{FrameBuilder, MessageHeader, MessageKind, take_frame_sequence, take_message};
use crate::handshake::{Answer, Hello, decode_handshake, encode_handshake};

const FIXTURES: &str = include_str!("../fixtures/messages-1.hex");

#[test]
fn hellos_keep_their_bytes() {
    let lanes =
        Lane::ALL.map(|lane| Hello::Lane { cluster_id: u64::MAX, sender: 2, sender_process: 300, recipient: 4, lane });
    let hellos = lanes.into_iter().chain([Hello::AddressCall(Bytes::from_static(b"call"))]);
    assert_encodings(FIXTURES, "hello", hellos, encode_handshake, |bytes| decode_handshake(bytes).unwrap());
}

#[test]
fn answers_keep_their_bytes() {
    let answers = [
        Answer::LaneAccepted { process: 301 },
        Answer::Response(Bytes::from_static(b"response")),
        Answer::Refused("reason".into()),
    ];
    assert_encodings(FIXTURES, "answer", answers, encode_handshake, |bytes| decode_handshake(bytes).unwrap());
}

#[test]
fn frames_keep_their_bytes() {
    use MessageKind::{Call, Dropped, NoHandler, OneWay, Ping, Response};
    let create_message =
        |kind| (MessageHeader { kind, service: 16, call_id: 70_000, timeout_ms: 302 }, Bytes::from_static(b"payload"));
    let messages = Vec::from([OneWay, Call, Response, Dropped, NoHandler, Ping].map(create_message));
    let encode_second_frame = |messages: &Vec<(MessageHeader, Bytes)>| {
        let mut builder = FrameBuilder::default();
        builder.push_message(MessageHeader::new(Ping), &[]);
        builder.take_frame();
        messages.iter().for_each(|(header, payload)| builder.push_message(*header, payload));
        builder.take_frame().into()
    };
    assert_encodings(FIXTURES, "frame", [messages], encode_second_frame, |bytes| {
        let mut frame = Bytes::copy_from_slice(bytes);
        assert_eq!(take_frame_sequence(&mut frame), Some(1));
        std::iter::from_fn(|| take_message(&mut frame)).collect()
    });
}
