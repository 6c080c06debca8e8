//! A shard refuses the writes whose coordinator has missed a change of roles.

use raftsearch_shard::{attach_role_index, encode_lookup};

use super::*;

fn encode_attempt(sequence: u64, key: &str, role_index: LogIndex) -> Bytes {
    let attempt = AttemptId { node: 2, session: 77, sequence, floor: 0 };
    let idempotency = Idempotency { key: key.into(), scope: IdempotencyScope::Document };
    let entry = encode_write(FormatVersion::V5, attempt, Some(&idempotency), &[create_put("secret", "secret")]);
    attach_role_index(entry, role_index)
}

fn encode_fence(role_index: LogIndex) -> Bytes {
    attach_role_index(encode_lookup(&encode_attempt(100, "unused", 0)).unwrap(), role_index)
}

fn is_fenced(output: &[u8]) -> bool {
    decode_output(output).is_err_and(|error| error.code == ErrorCode::CollectionNotFound)
}

#[test]
fn role_index_survives_a_checkpoint_and_refuses_only_lower_ones() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::with_version(&simulation, "a", FormatVersion::V5);
    replica.apply_entry(&encode_fence(7));
    assert_eq!(replica.restart_from_checkpoint().data[0], 6);
    for (sequence, (role_index, expected)) in (1..).zip([(0, true), (6, true), (7, false), (9, false), (8, true)]) {
        let output = replica.apply_entry(&encode_attempt(sequence, &sequence.to_string(), role_index));
        assert_eq!(is_fenced(&output), expected, "role index {role_index}");
    }
}

#[test]
fn leader_logs_no_document_of_an_outdated_write_and_keeps_the_result_of_an_applied_attempt() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let first_output = replica.apply_entry(&encode_attempt(1, "first", 3));
    replica.apply_entry(&encode_fence(7));
    let [repetition, delayed] = [encode_attempt(1, "first", 3), encode_attempt(2, "second", 3)].map(|entry| {
        assert!(replica.get_reader().may_repeat_write(&entry));
        let entry = replica.get_reader().remove_repeated_operations(entry).unwrap();
        assert!(!entry.windows(6).any(|bytes| bytes == b"secret"));
        replica.apply_entry(&entry)
    });
    assert_eq!(repetition, first_output);
    assert!(is_fenced(&delayed));
}
