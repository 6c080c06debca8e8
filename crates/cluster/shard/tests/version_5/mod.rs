//! What format versions 4 and 5 add or change, as release 0.5.0 writes it.

use raftsearch_model::FormatVersion::V5;
use raftsearch_model::RoutingKey;
use raftsearch_model::json::{decode_guarded_bulk_request, decode_patch};
use raftsearch_multiraft::{Configuration, GroupId};
use raftsearch_shard::{DeletedVersion, SplitPlan, VersionOrigin, WriteOrigin, encode_keyed_write, encode_lookup};

use super::version_2::{check_log, create_log, encode_changes};
use super::*;

const LINES: &str = r#"{"id": "a", "text": "ticket", "chunks": [{"id": "c", "field": "note", "text": "late", "vector": [1, 2]}]}
    {"id": "a", "text": "without chunks"}
    {"id": "a", "op": "patch", "put_chunks": [{"id": "d", "text": "reply"}], "remove_chunks": ["c"]}
    {"id": "a", "op": "delete", "external_version": 20}
    {"id": "a", "op": "delete", "source_version": 21}
    {"id": "a", "text": "reopened", "vector": [3, 4]}"#;

fn load_fixtures() -> Fixtures {
    Fixtures::parse(include_str!("../fixtures/version-5.txt"))
}

fn create_version_5_descriptor(shard: u32) -> ShardDescriptor {
    ShardDescriptor { shard, initial_version: V5, ..create_descriptor(Metric::Dot) }
}

fn encode_delete(sequence: u64, origin: &WriteOrigin) -> Bytes {
    let attempt = AttemptId { node: 9, session: 8, sequence, floor: sequence };
    let idempotency = Idempotency { key: "key".into(), scope: IdempotencyScope::Document };
    encode_keyed_write(V5, attempt, Some((&idempotency, origin)), &create_deletes(&["b"]))
}

#[test]
fn entries_keep_their_bytes_and_effects() {
    let lines = LINES.replace(r#"{"id": "a""#, r#"{"tenant": "acme", "id": "a""#);
    let operations = decode_guarded_bulk_request(lines.as_bytes(), true).unwrap();
    let changes = operations.into_iter().map(|operation| operation.unwrap().change).collect();
    let append = decode_patch(br#"{"append": {"body": "more"}, "vector": [5, 6]}"#).unwrap();
    let origin = Some(VersionOrigin::Deletion { tenant_digest: 20 });
    let version = DeletedVersion { key_hash: 30, second_hash: 22, external_version: 23, log_index: 24, origin };
    let alias = WriteOrigin::new("alias").with_alias_resolution("key", 40);
    let restore = WriteOrigin::new("tickets").with_restore_resolution(41);
    let additions = [
        ("chunks", encode_changes(V5, 5, changes)),
        ("append", encode_changes(V5, 6, vec![append])),
        ("alias_write", encode_delete(1, &alias)),
        ("lookup", encode_lookup(&encode_delete(2, &alias)).unwrap()),
        ("restore_write", encode_delete(3, &restore)),
        ("restore_versions", Command::RestoreVersions(vec![version], restore).encode()),
    ];
    let mut log = create_log(V5);
    log.splice(log.len() - 1..log.len() - 1, additions);
    log.extend([("drop_documents", Command::DropDocuments.encode()), ("seal_dropped", Command::Seal.encode())]);
    check_log(load_fixtures(), log);
}

#[test]
fn split_keeps_its_bytes_and_effects() {
    let children = [4, 5].map(|shard| (GroupId(shard.into()), create_version_5_descriptor(shard).encode()));
    let plan = SplitPlan { cut: RoutingKey(1 << 62), children, configuration: Configuration::default() };
    let log = vec![
        ("switch_before_split", Command::SwitchFormat(V5).encode()),
        ("split", Command::Split(Box::new(plan)).encode()),
        ("delete_after_split", encode_changes(V5, 1, vec![Change::Delete])),
        ("release", Command::Release.encode()),
    ];
    check_log(load_fixtures(), log);
}

#[test]
fn descriptor_keeps_its_bytes() {
    let descriptor = create_version_5_descriptor(3);
    let bytes = load_fixtures().check_bytes("descriptor", &descriptor.encode());
    assert_eq!(ShardDescriptor::decode(&bytes).unwrap(), descriptor);
}
