//! What a shard that a reindex has replaced answers after a forced recovery.

use raftsearch_shard::{Fence, reactivate_checkpoint, retire_reindexed_checkpoint};

use super::*;

#[test]
fn a_state_from_before_the_retirement_refuses_the_keys_that_it_does_not_have() {
    for (was_retired, expected_code) in [(false, ErrorCode::NoQuorum), (true, ErrorCode::CollectionNotFound)] {
        let simulation = Simulation::new(1);
        let mut replica = Replica::new(&simulation, "a");
        let first_result = replica.write_one(Some("known"), create_put("1", "a"));
        if was_retired {
            replica.apply_command(&Command::SetFence(Fence::Retired)).unwrap();
        }
        // The second recovery keeps what the first has recorded.
        for _ in 0..2 {
            let checkpoint = retire_reindexed_checkpoint(Some(replica.restart_from_checkpoint()));
            replica.machine = open_machine(&replica.runtime, FormatVersion::LATEST, Some(&checkpoint));
            assert_eq!(replica.write_one(Some("known"), create_put("1", "a")), first_result);
            assert_eq!(replica.write_one(Some("other"), create_put("1", "a")), Err(expected_code));
            assert_eq!(replica.write_one(None, create_put("1", "a")), Err(ErrorCode::CollectionNotFound));
        }
        let checkpoint = reactivate_checkpoint(replica.restart_from_checkpoint());
        replica.machine = open_machine(&replica.runtime, FormatVersion::LATEST, Some(&checkpoint));
        replica.apply_command(&Command::SetFence(Fence::Retired)).unwrap();
        assert_eq!(replica.write_one(Some("other"), create_put("1", "a")), Err(ErrorCode::CollectionNotFound));
    }
}
