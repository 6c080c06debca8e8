//! What format version 3 adds or changes.

use raftsearch_model::FormatVersion::V3;
use raftsearch_shard::{DeletedVersion, Import, VersionOrigin, WriteOrigin, encode_keyed_write, encode_lookup};

use super::version_2::{check_log, create_log, encode_changes};
use super::*;

fn encode_deletes(sequence: u64, key: &str, scope: IdempotencyScope, origin: &WriteOrigin, ids: &[&str]) -> Bytes {
    let attempt = AttemptId { node: 9, session: 8, sequence, floor: sequence };
    encode_keyed_write(V3, attempt, Some((&Idempotency { key: key.into(), scope }, origin)), &create_deletes(ids))
}

#[test]
fn entries_keep_their_bytes_and_effects() {
    use IdempotencyScope::{Document, Shard};
    let origins = [
        VersionOrigin::Deletion { tenant_digest: 20 },
        VersionOrigin::Copy { document_version: 21 },
        VersionOrigin::CopyGeneration,
    ];
    let deleted_versions = Vec::from_iter((30..).zip(origins).map(|(key_hash, origin)| DeletedVersion {
        key_hash,
        second_hash: 22,
        external_version: 23,
        log_index: 24,
        origin: Some(origin),
    }));
    let import = Import { deleted_versions: deleted_versions.clone(), ..Import::default() };
    let copy = |source_version, generation, has_content: bool| Change::Copied {
        source_version,
        empty_index: 0,
        generation,
        content: has_content.then(Box::default),
    };
    let copies = vec![copy(5, None, true), copy(4, None, true), copy(6, Some(1), true), copy(7, None, false)];
    let alias = WriteOrigin::new("alias").with_alias_resolution("single", 40);
    let bulk = WriteOrigin::from_bulk_request("tickets", "bulk", &create_deletes(&["b", "c", "d"]));
    let late_write = encode_deletes(7, "late", Document, &alias.with_alias_resolution("late", 40), &["b"]);
    let later_attempt = encode_deletes(6, "late", Document, &alias.with_alias_resolution("late", 41), &["b"]);
    let additions = [
        ("import_origins", Command::Import(import).encode()),
        ("raise_versions", Command::RaiseVersions(deleted_versions).encode()),
        ("copied", encode_changes(V3, 5, copies)),
        ("alias_write", encode_deletes(1, "single", Document, &alias, &["b"])),
        ("lookup", encode_lookup(&encode_deletes(2, "single", Document, &alias, &["b"])).unwrap()),
        ("bulk", encode_deletes(3, "bulk", Shard, &bulk.with_line_numbers(&[0, 2]), &["b", "d"])),
        ("bulk_retry", encode_deletes(4, "bulk", Shard, &bulk.with_line_numbers(&[0, 2]), &["b", "d"])),
        ("bulk_retry_of_one_line", encode_deletes(5, "bulk", Shard, &bulk.with_line_numbers(&[2]), &["d"])),
        ("lookup_of_unknown_key", encode_lookup(&later_attempt).unwrap()),
        ("fenced_alias_write", late_write),
    ];
    let mut log = create_log(V3);
    log.splice(log.len() - 1..log.len() - 1, additions);
    log.extend([("drop", Command::Drop.encode()), ("compact_dropped", Command::Compact.encode())]);
    let mut fixtures = Fixtures::parse(include_str!("../fixtures/version-3.txt"));
    let descriptor = ShardDescriptor { initial_version: V3, ..create_descriptor(Metric::Dot) };
    assert_eq!(ShardDescriptor::decode(&fixtures.check_bytes("descriptor", &descriptor.encode())).unwrap(), descriptor);
    check_log(fixtures, log);
}
