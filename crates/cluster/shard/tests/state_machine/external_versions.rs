//! How long a shard knows an external version.

use super::*;

impl Replica<'_> {
    fn accepts_put(&mut self, id: &str, version: u64) -> bool {
        let result = self.write_one(None, set_external_version(create_put(id, "late"), version));
        assert!(matches!(result, Ok(_) | Err(ErrorCode::VersionConflict)), "{result:?}");
        result.is_ok()
    }

    fn delete_versions(&mut self, ids: std::ops::Range<u32>, version: u64) {
        let deletions = ids.map(|id| set_external_version(create_delete(&id.to_string()), version));
        assert!(self.write_batch(None, deletions.collect()).unwrap().iter().all(Result::is_ok));
    }
}

#[test]
fn versions_that_version_2_has_trimmed_stay_trimmed_until_version_3() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::with_version(&simulation, "a", FormatVersion::V2);
    replica.delete_versions(0..2, 10);
    replica.advance_minutes(62);
    replica.delete_versions(2..3, 10);
    let trim = Command::TrimDeletions.encode();
    assert_eq!(replica.stamper.stamp_time(trim.clone()), None);
    replica.apply_entry(&trim);
    replica.restart_from_checkpoint();
    assert!(replica.accepts_put("0", 5) && !replica.accepts_put("2", 5));
    replica.apply_command(&Command::SwitchFormat(FormatVersion::V3)).unwrap();
    replica.apply_entry(&trim);
    assert!(!replica.accepts_put("1", 5));
}

#[test]
fn any_number_of_versions_is_kept_for_7_days_in_files() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    replica.delete_versions(0..260_000, 10);
    replica.delete_versions(0..2000, 20);
    replica.advance_minutes(7 * 24 * 60 - 1);
    replica.restart_from_checkpoint();
    assert!(replica.get_reader().count_deletion_bytes() < 260_000 * 9);
    assert_eq!(replica.get_reader().list_deleted_versions(0, 1).unwrap().len(), 260_000);
    assert_eq!(replica.get_reader().list_deleted_versions(1, 1).unwrap().len(), 2000);
    assert!(!replica.accepts_put("0", 15) && !replica.accepts_put("2000", 10) && replica.accepts_put("2000", 15));
    replica.advance_minutes(4);
    assert!(replica.accepts_put("0", 15));
}

#[test]
fn a_write_without_an_external_version_does_not_lower_it() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let changes = [
        Change::Delete,
        Change::Put(Content::default()),
        Change::Put(create_content(None, None, r#"{"_external_version":3}"#)),
        Change::Patch(create_content(None, None, r#"{"_external_version":null}"#)),
    ];
    for (id, change) in ["a", "b", "c", "d"].into_iter().zip(changes) {
        assert!(replica.accepts_put(id, 10));
        replica.write_one(None, create_operation(id, change, None)).unwrap();
        assert!(!replica.accepts_put(id, 10) && replica.accepts_put(id, 11), "{id}");
    }
}
