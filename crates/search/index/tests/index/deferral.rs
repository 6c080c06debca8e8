//! The merges of single writes on a node that is busy and serves no searches.

use std::time::Duration;

use raftsearch_runtime::Pool;

use crate::model::Entry;
use crate::replica::Subject;

const MEMTABLE_ROWS: u32 = 8;

fn create_subject(is_busy: bool) -> Subject {
    let subject = Subject::new(1, MEMTABLE_ROWS);
    subject.replica.host.set_pool_latency(Pool::Background, Duration::from_millis(1)..=Duration::from_millis(1));
    subject.replica.host.set_busy_without_searches(is_busy);
    subject
}

/// Puts one document per 10 ms, with each of `ids`.
fn put_documents(subject: &mut Subject, ids: std::ops::Range<u32>) {
    for id in ids {
        subject.put_text(&id.to_string(), format!("ticket {id}"));
        subject.replica.advance_time(Duration::from_millis(10));
    }
}

/// Applies one entry without a change per 10 ms for `duration_ms`, so that the index is not idle.
fn apply_empty_entries(subject: &mut Subject, duration_ms: u32) {
    for _ in 0..duration_ms / 10 {
        subject.apply_entry(&Entry::Write(Vec::new()));
        subject.replica.advance_time(Duration::from_millis(10));
    }
}

#[test]
fn deferred_merges_write_less_and_yield_the_same_segments() {
    let [(eager_count, eager_files), (deferred_count, deferred_files)] = [false, true].map(|is_busy| {
        let mut subject = create_subject(is_busy);
        for seal in 0..60 {
            put_documents(&mut subject, seal * MEMTABLE_ROWS..(seal + 1) * MEMTABLE_ROWS);
            assert!(
                subject.replica.get_view().get_storage_summary().memtable_row_count <= 9 * u64::from(MEMTABLE_ROWS)
            );
            subject.check_view();
        }
        subject.replica.finish_builds();
        let operation_count = subject.replica.host.get_disk().get_operation_count();
        let names = subject.replica.write_checkpoint().files.into_iter().filter(|name| name.ends_with(".segment"));
        (operation_count, Vec::from_iter(names.map(|name| subject.replica.read_file(&name))))
    });
    assert!(deferred_count * 2 < eager_count, "{deferred_count} disk operations, and {eager_count} without deferral");
    assert!(deferred_files == eager_files, "the segments differ");
}

#[test]
fn deferral_ends_with_searches_idleness_a_purge_a_compaction_or_its_timeout() {
    let causes: [fn(&mut Subject); 5] = [
        |subject| subject.replica.host.set_busy_without_searches(false),
        |subject| subject.replica.advance_time(Duration::from_millis(110)),
        |subject| subject.apply_entry(&Entry::Purge),
        |subject| subject.apply_entry(&Entry::Compact),
        |subject| apply_empty_entries(subject, 9000),
    ];
    for (index, end_deferral) in causes.into_iter().enumerate() {
        let mut subject = create_subject(true);
        put_documents(&mut subject, 0..2 * MEMTABLE_ROWS);
        apply_empty_entries(&mut subject, 1000);
        assert!(subject.replica.index.has_pending_builds());
        end_deferral(&mut subject);
        apply_empty_entries(&mut subject, 100);
        assert!(!subject.replica.index.has_pending_builds(), "cause {index}");
    }
}
