//! Round trips of everything that this crate decodes, and its behavior on arbitrary and damaged bytes.

use std::sync::Arc;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::log::LogEntry;
use crate::record::{HardState, ReplicaRecord, StoredCheckpoint, WalRecord, encode_value};
use crate::snapshot::{Chunk, Snapshot, SnapshotCall, decode_message, is_plain_file_name};
use crate::wire::{Body, Envelope, FRAME_HEADER_BYTES, FrameHeader, Position, SnapshotAdvice};
use crate::{Checkpoint, Configuration, GroupId};

fn create_configuration() -> Configuration {
    Configuration::create_initial(&[(1, 10), (2, 20), (3, u64::MAX)], Some(2))
}

fn create_envelopes() -> Vec<Envelope> {
    let position = Position { index: 300, term: 4 };
    let entries = vec![
        LogEntry { term: 4, is_configuration: false, data: Bytes::from_static(b"command") },
        LogEntry { term: 5, is_configuration: true, data: encode_value(&create_configuration()).into() },
    ];
    let bodies = [
        Body::Append { previous: position, commit_index: 299, entries },
        Body::AppendAccepted { index: 7, commit_index: 6 },
        Body::AppendRejected { index: 7, commit_index: 6, hint: position },
        Body::VoteRequest { is_pre_vote: true, is_transfer: false, last: position, commit: Position::default() },
        Body::VoteRequest { is_pre_vote: false, is_transfer: true, last: position, commit: position },
        Body::VoteResponse { is_pre_vote: true, is_granted: false, commit: position },
        Body::VoteResponse { is_pre_vote: false, is_granted: true, commit: Position::default() },
        Body::TimeoutNow,
        Body::ReadProbe { context: u64::MAX },
        Body::ReadProbeResponse { context: 0 },
        Body::Heartbeat {
            commit: position,
            snapshot: Some(SnapshotAdvice { min_index: 9, source: 2, is_required: true }),
        },
        Body::CommitNotice { commit: position },
        Body::HeartbeatResponse { commit: position, is_ready: true },
        Body::RemovalInquiry,
        Body::Removed,
        Body::Halt,
    ];
    bodies.into_iter().map(|body| Envelope { group: GroupId(1 << 40), from: 1, to: 2, term: 5, body }).collect()
}

fn create_frame() -> Vec<u8> {
    let mut frame = vec![0; FRAME_HEADER_BYTES];
    FrameHeader {
        watermark: [3; _],
        health: Default::default(),
        is_idle: true,
        is_receiving_no_frames: false,
        is_probe: true,
        has_read_backlog: true,
        announces_round: true,
    }
    .encode_into(&mut frame);
    create_envelopes().iter().for_each(|envelope| envelope.encode_into(&mut frame));
    frame
}

fn create_checkpoint() -> Arc<StoredCheckpoint> {
    let state = Some(Checkpoint { data: Bytes::from_static(b"manifest"), files: vec!["a".into(), "b".into()] });
    Arc::new(StoredCheckpoint::create_initial(Position { index: 9, term: 2 }, Arc::new(create_configuration()), state))
}

fn decode_frame(frame: &[u8]) -> anyhow::Result<Vec<Envelope>> {
    let (_, mut input) = FrameHeader::decode(frame)?;
    std::iter::from_fn(|| (!input.is_empty()).then(|| Envelope::decode(&mut input))).collect()
}

/// Returns `bytes` with some runs overwritten and its end possibly cut off.
fn damage(bytes: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let run = (any::<Index>(), prop_oneof![any::<u8>(), Just(0), Just(0xff)], 1..10_usize);
    (vec(run, 0..4), proptest::option::of(any::<Index>())).prop_map(move |(runs, end)| {
        let mut damaged = bytes.clone();
        for (start, value, length) in runs {
            damaged.iter_mut().skip(start.index(bytes.len())).take(length).for_each(|byte| *byte = value);
        }
        damaged.truncate(end.map_or(bytes.len(), |end| end.index(bytes.len())));
        damaged
    })
}

fn generate_stored_bytes() -> impl Strategy<Value = Vec<u8>> {
    let record = ReplicaRecord {
        group: GroupId(3),
        replica: 2,
        descriptor: Bytes::from_static(b"descriptor"),
        hard_state: HardState { term: 2, vote: 1, commit_index: 9 },
        checkpoint: create_checkpoint(),
        resets_log: true,
        is_halted: false,
    };
    let snapshot = Snapshot { descriptor: record.descriptor.clone(), checkpoint: create_checkpoint() };
    prop_oneof![vec(any::<u8>(), 0..64), damage(encode_value(&record)), damage(encode_value(&(1_u8, Some(snapshot))))]
}

#[test]
fn messages_survive_encoding_and_conversion() {
    assert_eq!(decode_frame(&create_frame()).unwrap(), create_envelopes());
    for envelope in create_envelopes() {
        if let Some(message) = envelope.clone().into_raft() {
            assert_eq!(Envelope::from_raft(envelope.group, &message), Some(envelope));
        }
    }
}

#[test]
fn an_unknown_version_is_refused() {
    let mut frame = create_frame();
    frame[FRAME_HEADER_BYTES - 2] = 2;
    assert_eq!(decode_frame(&frame).unwrap_err().to_string(), "the frame has version 2, expected 1");
}

#[test]
fn a_claimed_entry_count_allocates_nothing() {
    // The group, sender, recipient, term, the variant `Append`, its position and commit index, and the entry count.
    let bytes = encode_value(&([1_u8, 1, 2, 1, 0, 0, 0, 0], u64::MAX >> 1));
    assert!(Envelope::decode(&mut &bytes[..]).is_err());
}

#[test]
fn a_snapshot_names_only_files_in_its_directory() {
    assert!(is_plain_file_name("0123.segment"));
    assert!(!["", ".", "..", "../wal", "/a", "a/b", "a/", "a.partial"].into_iter().any(is_plain_file_name));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 20, ..ProptestConfig::default() })]

    #[test]
    fn a_damaged_frame_is_refused_or_yields_sound_messages(frame in damage(create_frame())) {
        for message in decode_frame(&frame).into_iter().flatten().filter_map(Envelope::into_raft) {
            prop_assert!(message.term > 0 && message.from > 0);
            prop_assert!(message.entries.iter().all(|entry| (1..=message.term).contains(&entry.term)));
        }
    }

    #[test]
    fn damaged_records_and_snapshot_calls_cause_no_panic(kind in 0..6_u8, bytes in generate_stored_bytes()) {
        if let Ok(WalRecord::Replica(record)) = WalRecord::decode(kind, &Bytes::from(bytes.clone())) {
            prop_assert!(record.descriptor.len() + record.checkpoint.get_files().len() <= bytes.len());
            let _ = record.checkpoint.configuration.validate();
        }
        if let Ok(Some(snapshot)) = decode_message::<Option<Snapshot>>(&bytes) {
            prop_assert!(snapshot.checkpoint.configuration.iter_members().count() <= bytes.len());
        }
        let _ = (decode_message::<SnapshotCall>(&bytes), decode_message::<Option<Chunk>>(&bytes));
    }
}
