//! Files, crashes, a full disk and back pressure.

use std::sync::atomic::Ordering;
use std::time::Duration;

use raftsearch_index::{Backlog, IndexOptions};
use raftsearch_model::{Change, Content, DocumentKey, FormatVersion, Metadata, Text};
use raftsearch_simulation::Exit;

use crate::generator::TENANTS;
use crate::model::Entry;
use crate::replica::Subject;

#[test]
fn view_names_the_last_entry_that_put_several_documents() {
    let mut subject = Subject::new(1, 100);
    let put_document = |id: &str| (DocumentKey::new(TENANTS[0], id), Change::Put(Content::default()));
    subject.apply_random_writes(3);
    assert_eq!(subject.replica.get_view().get_last_bulk_index(), 0);
    subject.apply_entry(&Entry::Write(vec![put_document("a"), put_document("b")]));
    subject.apply_random_writes(10);
    assert_eq!(subject.replica.get_view().get_last_bulk_index(), 4);
}

#[test]
fn power_loss_at_any_disk_operation_leaves_the_old_or_the_new_checkpoint() {
    for operation_count in 0.. {
        let mut subject = Subject::new(operation_count, 64);
        subject.apply_random_writes(300);
        subject.replica.finish_builds();
        let mut durable = (subject.replica.write_checkpoint(), subject.model.clone());
        subject.replica.host.get_disk().schedule_crash(operation_count, "", Exit::PowerLoss);
        for _ in 0..6 {
            subject.apply_random_writes(200);
            subject.replica.advance_time(Duration::from_millis(200));
            if let Ok(checkpoint) = subject.replica.index.begin_checkpoint().run() {
                subject.replica.index.remove_unused_files(&checkpoint.files).ok();
                durable = (checkpoint, subject.model.clone());
            }
        }
        let has_completed = subject.replica.host.get_disk().cancel_crash();
        subject.replica.restart(&durable.0.manifest).unwrap();
        assert!(subject.replica.list_files().iter().all(|name| !name.ends_with(".building")));
        subject.model = durable.1;
        subject.replica.finish_builds();
        subject.check_view();
        if has_completed {
            assert!(operation_count > 20, "the history has only {operation_count} disk operations");
            break;
        }
    }
}

#[test]
fn checkpoint_captures_the_state_at_its_beginning() {
    let mut subject = Subject::new(1, 16);
    subject.apply_random_writes(300);
    let (job, model) = (subject.replica.index.begin_checkpoint(), subject.model.clone());
    subject.apply_random_writes(300);
    subject.replica.finish_builds();
    subject.replica.restart(&job.run().unwrap().manifest).unwrap();
    subject.model = model;
    subject.check_view();
}

#[test]
fn only_retained_and_current_files_remain() {
    let mut subject = Subject::new(2, 16);
    let [first, _, last] = [0, 1, 2].map(|_| {
        subject.apply_random_writes(500);
        subject.apply_entry(&Entry::Compact);
        subject.replica.finish_builds();
        (subject.replica.index.begin_checkpoint().run().unwrap(), subject.model.clone())
    });
    subject.replica.index.remove_unused_files(&first.0.files).unwrap();
    subject.replica.advance_time(Duration::from_secs(1));
    let mut expected_files = [first.0.files.clone(), last.0.files].concat();
    expected_files.sort();
    assert_eq!(subject.replica.list_files(), expected_files);
    subject.replica.restart(&first.0.manifest).unwrap();
    subject.model = first.1;
    subject.check_view();
}

#[test]
fn builds_are_retried_after_a_full_disk() {
    let mut subject = Subject::new(3, 16);
    subject.replica.host.get_disk().set_available_bytes(Some(0));
    subject.apply_random_writes(100);
    subject.replica.advance_time(Duration::from_secs(5));
    assert_eq!(subject.replica.index.get_backlog(), Backlog::DiskFull);
    subject.check_view();
    subject.replica.host.get_disk().set_available_bytes(None);
    subject.replica.finish_builds();
    assert_eq!(subject.replica.index.get_backlog(), Backlog::Normal);
    assert!(subject.replica.get_view().get_storage_summary().segment_count > 0);
    subject.check_view();
}

#[test]
fn state_file_fits_the_free_space_or_is_refused_before_it_is_written() {
    // The state has 1.1 MB, which version 4 pads to 2 MiB.
    for (initial_version, fits) in [(FormatVersion::V4, false), (FormatVersion::V5, true)] {
        let mut subject = Subject::with_options(0, &IndexOptions { initial_version, ..IndexOptions::default() });
        let content = Content { text: Some(Text::Plain("!".repeat(1_100_000))), ..Content::default() };
        subject.apply_entry(&Entry::Write(vec![(DocumentKey::new(TENANTS[0], "a"), Change::Put(content))]));
        subject.replica.host.get_disk().set_available_bytes(Some(1_800_000));
        let operation_count = subject.replica.host.get_disk().get_operation_count();
        assert_eq!(subject.replica.index.begin_checkpoint().run().is_ok(), fits);
        assert_eq!(subject.replica.host.get_disk().get_operation_count() > operation_count, fits);
    }
}

#[test]
fn small_shard_that_deletions_have_shrunk_calls_for_a_checkpoint() {
    let mut subject = Subject::with_options(0, &IndexOptions { large_build_bytes: 1 << 20, ..IndexOptions::default() });
    let request = subject.replica.index.get_checkpoint_request();
    let mut apply_and_compact = |rows: std::ops::Range<u32>, create_change: fn(u32) -> Change| {
        let changes = rows.map(|row| (DocumentKey::new(TENANTS[0], row.to_string()), create_change(row)));
        subject.apply_entry(&Entry::Write(changes.collect()));
        subject.apply_entry(&Entry::Compact);
        subject.replica.finish_builds();
        let is_requested = request.swap(false, Ordering::Relaxed);
        subject.replica.write_checkpoint();
        is_requested
    };
    let create_put = |row| Change::Put(Content { text: Some(Text::Plain(format!("word{row}"))), ..Content::default() });
    apply_and_compact(0..2000, create_put);
    assert!(!apply_and_compact(0..100, |_| Change::Delete));
    assert!(apply_and_compact(100..1980, |_| Change::Delete));
}

#[test]
fn large_merge_waits_for_space_and_then_calls_for_a_checkpoint() {
    let options = IndexOptions { max_memtable_rows: 16, large_build_bytes: 1 << 10, ..IndexOptions::default() };
    let mut subject = Subject::with_options(9, &options);
    let request = subject.replica.index.get_checkpoint_request();
    subject.apply_random_writes(300);
    subject.replica.finish_builds();
    assert!(!request.load(Ordering::Relaxed), "no checkpoint holds the replaced segments");
    let old_files = subject.replica.write_checkpoint().files;

    subject.replica.advance_time(Duration::from_secs(1));
    subject.replica.host.get_disk().set_available_bytes(Some(1 << 10));
    let operation_count = subject.replica.host.get_disk().get_operation_count();
    subject.apply_entry(&Entry::Compact);
    subject.replica.advance_time(Duration::from_secs(30));
    assert_eq!(subject.replica.host.get_disk().get_operation_count(), operation_count);
    assert!(subject.replica.index.has_pending_builds());
    assert_eq!(subject.replica.index.get_backlog(), Backlog::Normal);

    subject.replica.host.get_disk().set_available_bytes(None);
    subject.replica.finish_builds();
    assert!(request.load(Ordering::Relaxed));
    subject.replica.write_checkpoint();
    assert!(!request.load(Ordering::Relaxed));
    assert!(subject.replica.list_files().iter().all(|name| !old_files.contains(name)));
    subject.check_view();
}

#[test]
fn backlog_grows_while_builds_wait() {
    let mut subject = Subject::new(4, 2);
    let mut levels = Vec::new();
    for id in 0..100 {
        subject.put_text(&id.to_string(), "text".into());
        levels.push(subject.replica.index.get_backlog());
    }
    subject.replica.finish_builds();
    levels.push(subject.replica.index.get_backlog());
    levels.dedup();
    assert_eq!(levels, [Backlog::Normal, Backlog::High, Backlog::Full, Backlog::Normal]);
}

#[test]
fn backlog_ends_before_the_large_merge_that_includes_its_memtables() {
    let options = IndexOptions { max_memtable_rows: 2, large_build_bytes: 200 << 10, ..IndexOptions::default() };
    let mut subject = Subject::with_options(10, &options);
    for id in 0..20 {
        subject.put_text(&format!("large{id}"), (0..5000).map(|word| format!("w{id}x{word} ")).collect());
    }
    subject.apply_entry(&Entry::Compact);
    subject.replica.finish_builds();
    (0..50).for_each(|id| subject.put_text(&id.to_string(), "text".into()));
    subject.apply_entry(&Entry::Compact);
    assert_eq!(subject.replica.index.get_backlog(), Backlog::High);

    while subject.replica.index.get_backlog() == Backlog::High {
        subject.replica.advance_time(Duration::from_micros(500));
    }
    assert!(subject.replica.index.has_pending_builds());
    subject.replica.finish_builds();
    assert_eq!(subject.replica.get_view().get_storage_summary().segment_count, 1);
    subject.check_view();
}

#[test]
fn finished_build_does_not_publish_unpublished_changes() {
    let mut subject = Subject::new(5, 16);
    subject.apply_random_writes(100);
    let entry = Entry::Write((0..50).map(|_| subject.generator.draw_operation()).collect());
    subject.replica.apply_entry(101, &entry);
    subject.replica.finish_builds();
    assert_eq!(subject.replica.get_view().get_log_index(), 100);
    subject.check_view();
}

#[test]
fn purge_removes_deleted_text_and_superseded_metadata_from_the_files() {
    let mut subject = Subject::new(6, 4);
    let set_note = |id: &str, note: &str| {
        let metadata = Metadata::from_stored_json(format!(r#"{{"note":"{note}"}}"#));
        (DocumentKey::new(TENANTS[0], id), Change::Patch(Content { metadata, ..Content::default() }))
    };
    for id in 0..20 {
        subject.put_text(&id.to_string(), if id == 7 { "a secret word" } else { "a public word" }.into());
    }
    subject.apply_entry(&Entry::Write(vec![set_note("8", "secret")]));
    subject.apply_entry(&Entry::Purge);
    let is_stored = |subject: &mut Subject| {
        subject.replica.finish_builds();
        let manifest = subject.replica.write_checkpoint().manifest;
        subject.replica.advance_time(Duration::from_secs(1));
        let files = subject.replica.list_files().into_iter().map(|name| subject.replica.read_file(&name));
        files.chain([manifest]).any(|bytes| bytes.windows(6).any(|window| window == b"secret"))
    };
    assert!(is_stored(&mut subject));
    subject
        .apply_entry(&Entry::Write(vec![(DocumentKey::new(TENANTS[0], "7"), Change::Delete), set_note("8", "public")]));
    assert!(is_stored(&mut subject));
    subject.apply_entry(&Entry::Purge);
    assert!(!is_stored(&mut subject));
    subject.check_view();
}

#[test]
fn only_bulk_writes_need_a_compaction() {
    let mut subject = Subject::new(7, 16);
    subject.apply_random_writes(200);
    assert!(!subject.replica.get_view().needs_compaction());
    let entry = Entry::Write((0..200).map(|_| subject.generator.draw_operation()).collect());
    subject.apply_entry(&entry);
    assert!(subject.replica.get_view().needs_compaction());
    subject.apply_entry(&Entry::Compact);
    subject.replica.finish_builds();
    let view = subject.replica.get_view();
    assert!(!view.needs_compaction());
    assert_eq!((view.get_storage_summary().segment_count, view.get_storage_summary().memtable_row_count), (1, 0));
}

#[test]
fn digest_reflects_every_change() {
    let mut subject = Subject::new(8, 4);
    let mut digests = vec![subject.replica.get_view().compute_digest().unwrap()];
    for id in ["a", "b", "a", "a", "c"] {
        subject.put_text(id, "same text".into());
        digests.push(subject.replica.get_view().compute_digest().unwrap());
    }
    assert_eq!(digests.iter().collect::<std::collections::BTreeSet<_>>().len(), digests.len());
}
