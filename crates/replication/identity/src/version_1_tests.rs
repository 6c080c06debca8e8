//! Pins the bytes of the handshake messages of format version 1.

use raftsearch_fixture::assert_encodings;
use raftsearch_model::FormatVersion;

use crate::handshake_message::{ClusterDescription, ClusterStatus, HandshakeMessage};
use crate::history::{History, Watermark};
use crate::{BootstrapRecord, InitialMember};

#[test]
fn greetings_keep_their_bytes() {
    let bootstrap_record = BootstrapRecord {
        cluster_id: u64::MAX,
        format_version: FormatVersion::V1,
        initial_members: [(1, InitialMember { disk_id: 301, address: "node1:7701".into() })].into(),
    };
    let mut history = History::new(302);
    history.begin_boot(303, 304);
    history.begin_boot(305, 306);
    let member = HandshakeMessage {
        sender: 2,
        address: "node2:7701".into(),
        history,
        status: ClusterStatus::Member(307),
        needs_description: false,
        description: Some(ClusterDescription {
            bootstrap_record: bootstrap_record.clone(),
            addresses: [(3, "node3:7701".into())].into(),
            departed_peers: [4, 5].into(),
        }),
        recipient: Some(6),
        recipient_watermarks: vec![Watermark { disk_id: 308, boot_number: 7, boot_id: 309, sequence: 310 }],
        verified_boot: Some(311),
        versions: None,
        former_addresses: [].into(),
        extension: Default::default(),
    };
    let create_forming = |proposal| HandshakeMessage {
        status: ClusterStatus::Forming { initial_members: vec![1, 2], proposal },
        needs_description: true,
        description: None,
        recipient: None,
        verified_boot: None,
        ..member.clone()
    };
    let messages = [create_forming(None), create_forming(Some(bootstrap_record)), member];
    let fixtures = include_str!("../fixtures/messages-1.hex");
    let encode = |message: &HandshakeMessage| message.encode().into();
    assert_encodings(fixtures, "greeting", messages, encode, |bytes| HandshakeMessage::decode(bytes).unwrap());
}
