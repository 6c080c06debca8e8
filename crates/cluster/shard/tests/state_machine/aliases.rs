//! Attempts of one request through an alias that moves.

use raftsearch_shard::{WriteOrigin, encode_keyed_write, encode_lookup};

use super::*;

#[test]
fn a_fenced_attempt_gets_no_conflict_with_the_lines_of_a_later_one() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let lines = [create_put("1", "first"), create_put("1", "second")];
    let encode_attempt = |metadata_index: LogIndex, first_line: usize| {
        let attempt = AttemptId { node: 1, session: 77, sequence: metadata_index, floor: 0 };
        let idempotency = Idempotency { key: "key".into(), scope: IdempotencyScope::Shard };
        let origin = WriteOrigin::from_bulk_request("alias", "key", &lines)
            .with_alias_resolution("key", metadata_index)
            .with_line_numbers(&[0, 1][first_line..]);
        encode_keyed_write(FormatVersion::V3, attempt, Some((&idempotency, &origin)), &lines[first_line..])
    };
    // Attempt 2 applies the first line in another collection, and attempt 3 the second line here.
    replica.apply_entry(&encode_lookup(&encode_attempt(2, 0)).unwrap());
    decode_output(&replica.apply_entry(&encode_attempt(3, 1))).unwrap();
    for (metadata_index, expected_code) in [(1, ErrorCode::CollectionNotFound), (4, ErrorCode::IdempotencyConflict)] {
        let output = replica.apply_entry(&encode_attempt(metadata_index, 0));
        assert_eq!(decode_output(&output).unwrap_err().code, expected_code);
    }
}
