//! What format version 2 adds or changes.

use raftsearch_model::{Document, DocumentChange, Edit, FormatVersion};
use raftsearch_shard::{DeletedVersion, Fence, Import, encode_write};

use super::*;

pub fn encode_changes(version: FormatVersion, sequence: u64, changes: Vec<Change>) -> Bytes {
    let operations = Vec::from_iter(changes.into_iter().map(|change| create_operation("a", change, None)));
    let idempotency = Idempotency { key: sequence.to_string(), scope: IdempotencyScope::Shard };
    encode_write(version, AttemptId { node: 7, session: 8, sequence, floor: sequence }, Some(&idempotency), &operations)
}

#[test]
fn entries_keep_their_bytes_and_effects() {
    check_log(Fixtures::parse(include_str!("../fixtures/version-2.txt")), create_log(FormatVersion::V2));
}

/// Returns a log that switches the shard to `version`, has every kind of entry of version 2, and retires the shard.
pub fn create_log(version: FormatVersion) -> Vec<(&'static str, Bytes)> {
    let encode_changes = |sequence, changes| encode_changes(version, sequence, changes);
    let content =
        create_content(create_fields(&[("body", "b"), ("title", "t")]), Some(1.5), r#"{"l":[1],"o":{"p":1}}"#);
    let key = DocumentKey::new("acme", "a");
    let import = Import {
        source: 2,
        is_bulk: true,
        changes: vec![
            DocumentChange::Deleted { key: key.clone(), version: 1 },
            DocumentChange::Written(Document { key, version: 2, content: content.clone() }),
        ],
        deleted_versions: vec![DeletedVersion {
            key_hash: 3,
            second_hash: 4,
            external_version: 5,
            log_index: 6,
            origin: None,
        }],
    };
    let parse_lists = |json: &str| Metadata::from_stored_json(json.into());
    let edit = Edit {
        content: create_content(create_fields(&[("note", "n")]), None, "{}"),
        removed_fields: vec!["title".into()],
        appended_text: create_fields(&[("body", "c")]),
        added_values: parse_lists(r#"{"l":[2]}"#),
        removed_values: parse_lists(r#"{"l":[1]}"#),
        removes_vector: true,
        removed_chunks: Vec::new(),
    };
    let edits = [
        edit,
        Edit { appended_text: Some(Text::Plain("d".into())), ..Edit::default() },
        Edit { added_values: parse_lists(r#"{"o":[2]}"#), ..Edit::default() },
    ];
    let put = |external_version| Change::Versioned { external_version, content: Some(Box::new(content.clone())) };
    vec![
        ("switch_format", Command::SwitchFormat(version).encode()),
        ("import", Command::Import(import).encode()),
        (
            "versioned",
            encode_changes(1, vec![Change::Versioned { external_version: 9, content: None }, put(9), put(10)]),
        ),
        ("edit", encode_changes(2, edits.map(|edit| Change::Edit(Box::new(edit))).into())),
        ("trim_deletions", Command::TrimDeletions.encode()),
        ("rewrite_segment", Command::RewriteSegment.encode()),
        ("freeze", Command::SetFence(Fence::Frozen(300)).encode()),
        ("frozen_delete", encode_changes(3, vec![Change::Delete])),
        ("lift", Command::SetFence(Fence::Lifted(300)).encode()),
        ("delete", encode_changes(4, vec![Change::Delete])),
        ("erase_keys", Command::EraseKeys { last_version: 5 }.encode()),
        ("retire", Command::SetFence(Fence::Retired).encode()),
    ]
}

pub fn check_log(mut fixtures: Fixtures, log: Vec<(&str, Bytes)>) {
    let mut replica = Replica::open(None, 0);
    for (name, entry) in log {
        let entry = fixtures.check_bytes(&format!("{name}.entry"), &entry);
        fixtures.check_bytes(&format!("{name}.output"), &replica.apply_entry(&entry));
        let checkpoint = replica.simulation.block_on(replica.machine.begin_checkpoint()).unwrap();
        let data = fixtures.check_bytes(&format!("{name}.checkpoint"), &checkpoint.data);
        replica = Replica::open(Some(&Checkpoint { data, files: Vec::new() }), replica.log_index);
    }
}
