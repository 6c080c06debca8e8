//! Pins the bytes of the greetings of format version 1.

use raftsearch_fixture::assert_encodings;
use raftsearch_model::FormatVersion;

use crate::greeting::{ClusterDescription, ClusterStatus, Greeting};
use crate::history::{History, Watermark};
use crate::{Founder, Genesis};

#[test]
fn greetings_keep_their_bytes() {
    let genesis = Genesis {
        cluster_id: u64::MAX,
        format_version: FormatVersion::V1,
        founders: [(1, Founder { disk_id: 301, address: "node1:7701".into() })].into(),
    };
    let mut history = History::new(302);
    history.begin_boot(303, 304);
    history.begin_boot(305, 306);
    let member = Greeting {
        sender: 2,
        address: "node2:7701".into(),
        history,
        status: ClusterStatus::Member(307),
        needs_description: false,
        description: Some(ClusterDescription {
            genesis: genesis.clone(),
            addresses: [(3, "node3:7701".into())].into(),
            departed_peers: [4, 5].into(),
        }),
        recipient: Some(6),
        recipient_watermarks: vec![Watermark { disk_id: 308, boot_number: 7, boot_id: 309, sequence: 310 }],
        verified_boot: Some(311),
        versions: None,
    };
    let create_forming = |proposal| Greeting {
        status: ClusterStatus::Forming { founders: vec![1, 2], proposal },
        needs_description: true,
        description: None,
        recipient: None,
        verified_boot: None,
        ..member.clone()
    };
    let greetings = [create_forming(None), create_forming(Some(genesis)), member];
    let fixtures = include_str!("../fixtures/messages-1.hex");
    let encode = |greeting: &Greeting| greeting.encode().into();
    assert_encodings(fixtures, "greeting", greetings, encode, |bytes| Greeting::decode(bytes).unwrap());
}
