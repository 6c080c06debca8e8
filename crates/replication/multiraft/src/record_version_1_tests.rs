//! The bytes and the meaning of the WAL records and configuration entries of format version 1.

use std::sync::Arc;

use bytes::Bytes;
use raftsearch_fixture::Fixtures;

use crate::record::{EntryHeader, HardState, ReplicaRecord, StoredCheckpoint, WalRecord, encode_value};
use crate::{Checkpoint, Configuration, GroupId, GroupMember, Target};

fn load_fixtures() -> Fixtures {
    Fixtures::parse(include_str!("../tests/fixtures/records-version-1.txt"))
}

fn create_joint_configuration() -> Configuration {
    let create_member = |replica| GroupMember { replica, node: replica + 10, disk: replica << 60 };
    Configuration {
        index: 300,
        voters: [1, 2].map(create_member).into(),
        outgoing_voters: [2, 3].map(create_member).into(),
        learners: vec![create_member(4)],
        target: Target { version: 6, voters: vec![11, 12], learners: vec![14], preferred_leader: Some(12) },
        next_replica: 5,
    }
}

#[test]
fn configuration_entries_keep_their_bytes() {
    let mut fixtures = load_fixtures();
    let initial = Configuration::create_initial(&[(8, 80), (7, 70)], None);
    for (name, configuration) in [("initial", initial), ("joint", create_joint_configuration())] {
        let bytes = fixtures.check_bytes(&format!("configuration.{name}"), &encode_value(&configuration));
        assert_eq!(Configuration::decode(&bytes).unwrap(), configuration);
    }
}

#[test]
fn records_keep_their_kinds_and_bytes() {
    let group = GroupId(1 << 40);
    let header = EntryHeader { group, index: 500, term: 7, commit_index: 499, is_configuration: false };
    let hard_state = HardState { term: 7, vote: 2, commit_index: 450 };
    let configuration = Arc::new(create_joint_configuration());
    let create_replica = |state, resets_log, is_halted| {
        let checkpoint = Arc::new(StoredCheckpoint::create_initial(
            crate::wire::Position { index: 400, term: 6 },
            configuration.clone(),
            state,
        ));
        let descriptor = Bytes::from_static(b"descriptor");
        WalRecord::Replica(ReplicaRecord {
            group,
            replica: 3,
            descriptor,
            hard_state,
            checkpoint,
            resets_log,
            is_halted,
        })
    };
    let state = Checkpoint { data: Bytes::from_static(b"manifest"), files: vec!["a".into(), "b".into()] };
    let configuration_header = EntryHeader { is_configuration: true, ..header };
    let records = [
        ("entry.command", WalRecord::Entry(header, Bytes::from_static(b"command"))),
        ("entry.empty", WalRecord::Entry(header, Bytes::new())),
        ("entry.configuration", WalRecord::Entry(configuration_header, encode_value(&configuration).into())),
        ("hard_state", WalRecord::HardState(group, hard_state)),
        ("replica.empty", create_replica(None, true, false)),
        ("replica.halted", create_replica(Some(state), false, true)),
        ("tombstones", WalRecord::Tombstones(vec![(GroupId::METADATA, 4), (group, u64::MAX)])),
    ];
    let mut fixtures = load_fixtures();
    for (name, record) in records {
        // A fixture is the record's kind, then its payload.
        let bytes = fixtures.check_bytes(name, &record.encode(|kind, parts| [vec![kind], parts.concat()].concat()));
        assert_eq!(WalRecord::decode(bytes[0], &bytes.slice(1..)).unwrap(), record);
    }
}
