//! What a leader logs of a write that has a result.

use super::*;

fn encode_attempt(sequence: u64, key: Option<&str>) -> Bytes {
    let attempt = AttemptId { node: 2, session: 77, sequence, floor: 0 };
    let idempotency = key.map(|key| Idempotency { key: key.into(), scope: IdempotencyScope::Document });
    encode_write(FormatVersion::V4, attempt, idempotency.as_ref(), &[create_put("secret", "secret")])
}

fn remove_operations(replica: &Replica<'_>, entry: Bytes) -> Bytes {
    assert!(replica.get_reader().may_repeat_write(&entry));
    let entry = replica.get_reader().remove_repeated_operations(entry).unwrap();
    assert!(!entry.windows(6).any(|bytes| bytes == b"secret"));
    entry
}

#[test]
fn repetition_of_an_attempt_or_a_key_gets_the_first_output_without_its_document() {
    for (key, second_sequence) in [(None, 1), (Some("key"), 2)] {
        let simulation = Simulation::new(1);
        let mut replica = Replica::new(&simulation, "a");
        assert!(!replica.get_reader().may_repeat_write(&encode_attempt(1, key)));
        let expected = replica.apply_entry(&encode_attempt(1, key));
        replica.restart_from_checkpoint();
        let repetition = remove_operations(&replica, encode_attempt(second_sequence, key));
        assert_eq!(replica.apply_entry(&repetition), expected);
    }
}

#[test]
fn repetition_whose_key_expires_before_it_applies_has_an_unknown_outcome() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    replica.apply_entry(&encode_attempt(1, Some("key")));
    let repetition = remove_operations(&replica, encode_attempt(2, Some("key")));
    replica.advance_minutes(20);
    assert_eq!(decode_output(&replica.apply_entry(&repetition)).unwrap_err().code, ErrorCode::OutcomeUnknown);
    assert!(!replica.get_reader().may_repeat_write(&encode_attempt(3, Some("key"))));
}
