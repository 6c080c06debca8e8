//! Pins the bytes of the frames of format version 1.

use bytes::Bytes;
use raftsearch_fixture::assert_encodings;

use crate::log::LogEntry;
use crate::record::encode_value;
use crate::wire::*;
use crate::{Configuration, GroupId, GroupMember, Target};

pub(crate) const FIXTURES: &str = include_str!("../fixtures/messages-1.hex");

pub(crate) fn create_configuration() -> Configuration {
    let create_members = |replica| vec![GroupMember { replica, node: replica + 10, disk: replica + 1_000 }];
    Configuration {
        index: 400,
        voters: create_members(1),
        outgoing_voters: create_members(2),
        learners: create_members(3),
        target: Target { version: 401, voters: vec![11], learners: vec![13], preferred_leader: Some(11) },
        next_replica: 4,
    }
}

#[test]
fn services_keep_their_ids() {
    assert_eq!([FRAME_SERVICE, SNAPSHOT_SERVICE], [1, 2]);
}

#[test]
fn frame_headers_keep_their_bytes() {
    let headers = (0..5).map(|flag| FrameHeader {
        watermark: std::array::from_fn(|index| index as u8),
        health: ReportedHealth { declines_leadership: flag == 0, is_disk_full: flag == 1, ..ReportedHealth::default() },
        is_idle: flag == 2,
        is_receiving_no_frames: flag == 3,
        is_probe: flag == 4,
        has_read_backlog: false,
        announces_round: false,
    });
    let encode = |header: &FrameHeader| {
        let mut frame = vec![0; FRAME_HEADER_BYTES];
        header.encode_into(&mut frame);
        frame
    };
    assert_encodings(FIXTURES, "frame_header", headers, encode, |bytes| FrameHeader::decode(bytes).unwrap().0);
}

#[test]
fn envelopes_keep_their_bytes() {
    let (last, commit) = (Position { index: 399, term: 5 }, Position { index: 390, term: 4 });
    let entries = vec![
        LogEntry { term: 6, is_configuration: true, data: encode_value(&create_configuration()).into() },
        LogEntry { term: 7, is_configuration: false, data: Bytes::from_static(b"entry") },
    ];
    let bodies = [
        Body::Append { previous: last, commit_index: 391, entries },
        Body::AppendAccepted { index: 402, commit_index: 392 },
        Body::AppendRejected { index: 403, commit_index: 393, hint: last },
        Body::VoteRequest { is_pre_vote: true, is_transfer: false, last, commit },
        Body::VoteResponse { is_pre_vote: false, is_granted: true, commit },
        Body::TimeoutNow,
        Body::ReadProbe { context: 404 },
        Body::ReadProbeResponse { context: 405 },
        Body::Heartbeat { commit, snapshot: None },
        Body::Heartbeat { commit, snapshot: Some(SnapshotAdvice { min_index: 406, source: 12, is_required: true }) },
        Body::CommitNotice { commit },
        Body::HeartbeatResponse { commit, is_ready: true },
        Body::RemovalInquiry,
        Body::Removed,
        Body::Halt,
    ];
    let envelopes = bodies.map(|body| Envelope { group: GroupId(407), from: 1, to: 2, term: 8, body });
    let encode = |envelope: &Envelope| {
        let mut frame = Vec::new();
        envelope.encode_into(&mut frame);
        frame
    };
    assert_encodings(FIXTURES, "envelope", envelopes, encode, |mut bytes| Envelope::decode(&mut bytes).unwrap());
}
