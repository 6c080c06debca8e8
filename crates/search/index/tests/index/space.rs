//! The disk space of segments, and its estimates.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use raftsearch_index::{Index, IndexOptions};
use raftsearch_model::{Change, Chunk, CollectionSettings, Content, DocumentKey, FormatVersion, Metadata, Text};
use raftsearch_runtime::{DiskSpace, Instant};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use crate::generator::TENANTS;
use crate::model::Entry;
use crate::replica::{DIRECTORY, Replica, Subject, create_settings};

const DIMENSIONS: usize = 1024;
const DOCUMENT_COUNT: usize = 1000;

type ContentFactory = fn(usize) -> Content;

fn create_key(id: usize) -> DocumentKey {
    DocumentKey::new(TENANTS[0], id.to_string())
}

fn create_metadata(value: serde_json::Value) -> Metadata {
    Metadata::from_object(value.as_object().unwrap())
}

fn create_words(id: usize) -> String {
    (0..2000).map(|word| format!("w{id}x{word} ")).collect()
}

fn create_vector_content() -> Content {
    Content { vector: Some(vec![1.0; DIMENSIONS].into()), ..Content::default() }
}

fn create_chunked_content(_id: usize) -> Content {
    let create_chunk = |id: usize| Chunk {
        id: id.to_string(),
        field: "body".into(),
        text: None,
        vector: create_vector_content().vector,
    };
    Content { chunks: (0..8).map(create_chunk).collect(), ..Content::default() }
}

fn create_attachment(id: usize) -> Content {
    Content { metadata: create_metadata(json!({"attachment": create_words(id)})), ..Content::default() }
}

/// Returns a replica with one segment, in which one document in 100 is a result of `create_large_content`.
fn create_replica(initial_version: FormatVersion, create_large_content: ContentFactory) -> Replica {
    let mut replica = Replica::new(0, &IndexOptions { initial_version, ..IndexOptions::default() });
    let settings = CollectionSettings { dimensions: DIMENSIONS as u32, ..create_settings() };
    replica.index =
        Index::open(replica.runtime.clone(), Path::new(DIRECTORY), &settings, replica.options.clone(), None).unwrap();
    let create_put = |id: usize| {
        let small_content = Content { text: Some(Text::Plain("refund".into())), ..Content::default() };
        (create_key(id), Change::Put(if id.is_multiple_of(100) { create_large_content(id) } else { small_content }))
    };
    apply_entries(&mut replica, [Entry::Write((0..DOCUMENT_COUNT).map(create_put).collect()), Entry::Compact]);
    replica.finish_builds();
    replica
}

fn apply_entries(replica: &mut Replica, entries: impl IntoIterator<Item = Entry>) {
    for entry in entries {
        let log_index = replica.get_view().get_log_index() + 1;
        replica.apply_entry(log_index, &entry);
        replica.index.publish(log_index);
    }
}

fn change_large_documents(change: &Change) -> Entry {
    Entry::Write((0..DOCUMENT_COUNT).step_by(100).map(|id| (create_key(id), change.clone())).collect())
}

#[test]
fn garbage_counts_the_bytes_of_a_few_large_documents() {
    let create_text = |id| Content { text: Some(Text::Plain(create_words(id))), ..Content::default() };
    let removal =
        Content { metadata: Metadata::from_stored_json(r#"{"attachment":null}"#.into()), ..Content::default() };
    let cases: [(ContentFactory, _); 5] = [
        (create_attachment, Change::Delete),
        (create_attachment, Change::Patch(removal)),
        (create_text, Change::Delete),
        (create_chunked_content, Change::Delete),
        (|_| create_vector_content(), Change::Delete),
    ];
    for (case, (create_content, change)) in cases.into_iter().enumerate() {
        let mut replica = create_replica(FormatVersion::LATEST, create_content);
        apply_entries(&mut replica, [change_large_documents(&change)]);
        let (garbage_bytes, total_bytes) = replica.get_view().estimate_garbage();
        apply_entries(&mut replica, [Entry::Purge]);
        replica.finish_builds();
        let freed_bytes = total_bytes - replica.get_view().estimate_garbage().1;
        assert!(
            (freed_bytes / 3..=freed_bytes / 10 * 11).contains(&garbage_bytes),
            "case {case}: estimated {garbage_bytes} bytes of garbage, and freed {freed_bytes}"
        );
    }
}

#[test]
fn garbage_of_many_small_documents_is_small() {
    let mut replica = create_replica(FormatVersion::LATEST, create_attachment);
    apply_entries(
        &mut replica,
        [Entry::Write((1..300).step_by(2).map(|id| (create_key(id), Change::Delete)).collect())],
    );
    let (garbage_bytes, total_bytes) = replica.get_view().estimate_garbage();
    assert!((1..total_bytes / 32).contains(&garbage_bytes), "{garbage_bytes} of {total_bytes}");
}

#[test]
fn absent_vectors_take_no_space() {
    let own_vector_put = Entry::Write(vec![(create_key(1), Change::Put(create_vector_content()))]);
    for entry in [change_large_documents(&Change::Delete), own_vector_put] {
        let mut replica = create_replica(FormatVersion::LATEST, create_chunked_content);
        let initial_bytes = replica.get_view().estimate_garbage().1;
        apply_entries(&mut replica, [entry, Entry::Purge, Entry::Compact]);
        replica.finish_builds();
        let final_bytes = replica.get_view().estimate_garbage().1;
        assert!(final_bytes < initial_bytes + (32 << 10), "{initial_bytes} bytes grew to {final_bytes}");
    }
}

#[test]
fn build_of_version_4_waits_for_the_space_of_absent_vectors() {
    let mut replica = create_replica(FormatVersion::V4, create_chunked_content);
    replica.advance_time(Duration::from_secs(1));
    replica.host.get_disk().set_available_bytes(Some((DOCUMENT_COUNT * DIMENSIONS * size_of::<f32>()) as u64));
    let operation_count = replica.host.get_disk().get_operation_count();
    apply_entries(&mut replica, [change_large_documents(&Change::Delete), Entry::Purge]);
    replica.advance_time(Duration::from_secs(5));
    assert_eq!(replica.host.get_disk().get_operation_count(), operation_count);
    replica.host.get_disk().set_available_bytes(None);
    replica.finish_builds();
}

#[test]
fn estimate_of_a_memtable_covers_its_distinct_terms_and_columns() {
    fn create_text(id: usize, count: usize, format_word: fn(u64) -> String) -> Content {
        let words = (0..count).map(|index| format_word(xxh3_64(&(id * count + index).to_le_bytes())));
        Content { text: Some(Text::Plain(words.collect())), ..Content::default() }
    }
    let factories: [ContentFactory; 5] = [
        |id| create_text(id, 100, |hash| format!("{:06x} ", hash >> 40)),
        |id| create_text(id, 20, |hash| format!("{hash:016x}{hash:016x} ")),
        |id| create_text(id, 100, |hash| char::from_u32(0x4e00 + hash as u32 % 4000).unwrap().into()),
        |id| create_text(id, 100, |hash| format!("word{} ", hash % 300)),
        |id| {
            let entries = (0..50).map(|key| (format!("{id}x{key}"), json!(1)));
            Content { metadata: Metadata::from_object(&entries.collect()), ..Content::default() }
        },
    ];
    for (case, create_content) in factories.into_iter().enumerate() {
        let mut replica = Replica::new(0, &IndexOptions::default());
        let puts = (0..200).map(|id| (create_key(id), Change::Put(create_content(id))));
        apply_entries(&mut replica, [Entry::Write(puts.collect())]);
        let estimated_bytes = replica.get_view().estimate_rewrite_bytes();
        apply_entries(&mut replica, [Entry::Compact]);
        replica.finish_builds();
        let file_bytes = replica.get_view().estimate_garbage().1;
        println!("case {case}: estimated {estimated_bytes} bytes, and wrote {file_bytes}");
        assert!((file_bytes..2 * file_bytes).contains(&estimated_bytes), "case {case}");
    }
}

#[test]
fn segment_from_a_much_larger_disk_is_divided_if_that_fits() {
    for (fits, has_several_files) in [(true, false), (true, true), (false, false)] {
        let mut subject = Subject::new(1, 64);
        let (budget, runtime) = (subject.replica.options.disk_budget.clone(), subject.replica.runtime.clone());
        // A merge writes files of up to a twelfth of this.
        let total_bytes = if has_several_files { 120 << 20 } else { 1 << 40 };
        budget.record_space(DiskSpace { available_bytes: total_bytes, total_bytes }, runtime.now());
        for start in (0..300).step_by(30) {
            let puts = (start..start + 30).map(|id| (create_key(id), Change::Put(create_attachment(id))));
            subject.apply_entry(&Entry::Write(puts.collect()));
        }
        subject.apply_entry(&Entry::Compact);
        subject.replica.finish_builds();
        subject.apply_entry(&Entry::Write(vec![(create_key(7), Change::Delete)]));
        let replica = &mut subject.replica;
        let (checkpoint, file_bytes) = (replica.write_checkpoint(), replica.get_view().estimate_garbage().1);
        replica.host.get_disk().set_capacity(if fits { 3 * file_bytes } else { file_bytes * 3 / 2 });
        let segment_count = checkpoint.files.iter().filter(|name| name.ends_with(".segment")).count();
        assert_eq!(segment_count > 1, has_several_files);
        // The restarted node has not measured its disk yet.
        replica.options.disk_budget = Default::default();
        let budget = replica.options.disk_budget.clone();
        let space = replica.runtime.disk.get_space(Path::new(DIRECTORY)).unwrap();
        replica.restart(&checkpoint.manifest).unwrap();
        replica.finish_builds();
        let reserve_bytes =
            space.available_bytes as i64 - budget.record_space(space, replica.runtime.now()).headroom_bytes;
        assert_eq!(reserve_bytes < file_bytes as i64 / 2, fits, "{reserve_bytes} are reserved for {file_bytes} bytes");
        assert!(!fits || replica.index.get_checkpoint_request().load(Ordering::Relaxed));
        subject.check_view();
    }
}

/// Returns a replica whose memtable has the documents `0..100`, of 20 KB each.
fn create_replica_with_memtable() -> Replica {
    let mut replica = Replica::new(0, &IndexOptions::default());
    let puts = (0..100).map(|id| (create_key(id), Change::Put(create_attachment(id))));
    apply_entries(&mut replica, [Entry::Write(puts.collect())]);
    replica
}

fn create_deletions(ids: std::ops::Range<usize>) -> Entry {
    Entry::Write(ids.map(|id| (create_key(id), Change::Delete)).collect())
}

#[test]
fn checkpoint_needs_no_space_for_purged_rows_and_leads_to_the_same_segment() {
    let [mut restarted, mut running] = [(); 2].map(|()| {
        let mut replica = create_replica_with_memtable();
        apply_entries(&mut replica, [create_deletions(0..75), Entry::Purge, create_deletions(75..80)]);
        replica
    });
    restarted.host.get_disk().set_available_bytes(Some(800 << 10));
    let checkpoint = restarted.write_checkpoint();
    restarted.host.get_disk().set_available_bytes(None);
    restarted.restart(&checkpoint.manifest).unwrap();
    assert_eq!(restarted.get_view().get_document_count(), 20);
    restarted.finish_builds();
    running.finish_builds();
    assert_eq!(restarted.write_checkpoint(), running.write_checkpoint());
}

#[test]
fn headroom_counts_the_deleted_rows_that_a_pending_build_still_writes() {
    let mut replica = create_replica_with_memtable();
    let headrooms = [Entry::Compact, create_deletions(0..60)].map(|entry| {
        apply_entries(&mut replica, [entry]);
        let space = DiskSpace { available_bytes: 1 << 30, total_bytes: 1 << 30 };
        replica.options.disk_budget.record_space(space, Instant::default()).headroom_bytes
    });
    assert_eq!(headrooms[0], headrooms[1]);
}
