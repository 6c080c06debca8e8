//! Pins the bytes of the snapshot messages of format version 1.

use raftsearch_fixture::assert_encodings;

use super::*;
use crate::Checkpoint;
use crate::version_1_tests::{FIXTURES, create_configuration};

fn assert_messages<T: Serialize + DeserializeOwned>(set_name: &str, values: impl IntoIterator<Item = T>) {
    assert_encodings(FIXTURES, set_name, values, encode_message, |bytes| decode_message(bytes).unwrap());
}

#[test]
fn calls_keep_their_bytes() {
    let operations = [
        Operation::Lease { disk: u64::MAX, min_index: 301 },
        Operation::Read { file: "a.segment".into(), offset: 1 << 33 },
        Operation::Verify { file: "b.segment".into() },
    ];
    assert_messages(
        "snapshot_call",
        operations.map(|operation| SnapshotCall { group: GroupId(302), replica: 3, operation }),
    );
}

#[test]
fn responses_keep_their_bytes() {
    let create_snapshot = |state| {
        let checkpoint = StoredCheckpoint::create_initial(
            crate::wire::Position { index: 303, term: 4 },
            Arc::new(create_configuration()),
            state,
        );
        Some(Snapshot { descriptor: Bytes::from_static(b"descriptor"), checkpoint: Arc::new(checkpoint) })
    };
    let state = Checkpoint { data: Bytes::from_static(b"state"), files: vec!["a.segment".into()] };
    assert_messages("snapshot_lease", [create_snapshot(Some(state)), create_snapshot(None), None]);
    assert_messages("snapshot_chunk", [Some(Chunk { file_length: 304, data: Bytes::from_static(b"chunk") }), None]);
    assert_messages("snapshot_verification", [Some(()), None]);
}
