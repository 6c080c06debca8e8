//! Builds and back pressure under a small memory budget.

use std::path::Path;
use std::time::Duration;

use raftsearch_index::{Backlog, Index};
use raftsearch_model::{Change, Content, DocumentKey, Metadata, Text};
use raftsearch_runtime::{MemoryBudget, MemoryUse};
use rand::Rng;

use crate::generator::TENANTS;
use crate::model::Entry;
use crate::replica::{DIRECTORY, Replica, Subject, create_settings};

/// Returns the number of segment files in the checkpoint that it reopens.
fn reopen_with_limit(replica: &mut Replica, limit_bytes: u64) -> usize {
    let checkpoint = replica.write_checkpoint();
    replica.host.cut_power();
    replica.runtime = replica.host.start();
    replica.runtime.memory = MemoryBudget::new(limit_bytes);
    let (runtime, options, manifest) =
        (replica.runtime.clone(), replica.options.clone(), Some(&checkpoint.manifest[..]));
    replica.index = Index::open(runtime, Path::new(DIRECTORY), &create_settings(), options, manifest).unwrap();
    checkpoint.files.iter().filter(|name| name.ends_with(".segment")).count()
}

fn create_metadata_write(id: &str, create_change: fn(Content) -> Change, json: String) -> Entry {
    let content = Content { metadata: Metadata::from_stored_json(json), ..Content::default() };
    Entry::Write(vec![(DocumentKey::new(TENANTS[0], id), create_change(content))])
}

#[test]
fn merges_that_exceed_the_budget_leave_more_files_with_the_same_documents() {
    let mut extra_file_count = 0;
    for seed in 0..28 {
        // Under the lowest limits, every rewrite is a split.
        let limit_bytes = if seed < 24 { (1 + seed % 8) << 20 } else { (seed - 23) << 17 };
        let (mut limited, mut unlimited) = (Subject::new(seed, 5), Subject::new(seed, 5));
        for step in 0..200 {
            if step % 30 == 0 {
                reopen_with_limit(&mut limited.replica, limit_bytes);
                limited.check_view();
            }
            let entry = if step == 199 { Entry::Purge } else { limited.generator.draw_entry() };
            limited.apply_entry(&entry);
            unlimited.apply_entry(&entry);
            limited.replica.advance_time(Duration::from_millis(limited.generator.random.random_range(0..90)));
        }
        let [limited, unlimited] = [limited, unlimited].map(|mut subject| {
            subject.replica.finish_builds();
            subject.check_view();
            let view = subject.replica.get_view();
            assert_eq!(
                (view.count_patch_bytes(), subject.replica.runtime.memory.get_used_bytes(MemoryUse::Builds)),
                (0, 0)
            );
            let (digest, file_count) =
                (view.compute_digest().unwrap(), reopen_with_limit(&mut subject.replica, 4 << 30));
            subject.replica.finish_builds();
            (digest, file_count, subject.replica.write_checkpoint().files)
        });
        assert_eq!((limited.0, limited.2), (unlimited.0, unlimited.2), "seed {seed}");
        extra_file_count += limited.1 - unlimited.1;
    }
    assert!(extra_file_count > 0);
}

#[test]
fn a_merge_finishes_although_its_sample_misses_the_large_metadata() {
    let mut subject = Subject::new(1, 64);
    for id in 0..128 {
        let values = "0,".repeat(if id == 1 || id == 2 { 190_000 } else { 0 });
        subject.apply_entry(&create_metadata_write(&id.to_string(), Change::Put, format!(r#"{{"k":[{values}0]}}"#)));
        subject.replica.finish_builds();
    }
    assert_eq!(reopen_with_limit(&mut subject.replica, 4 << 30), 1);
    subject.check_view();
}

#[test]
fn patches_that_outrun_their_builds_stop_the_apply() {
    let mut subject = Subject::new(1, 64);
    reopen_with_limit(&mut subject.replica, 256 << 20);
    subject.apply_entry(&create_metadata_write("1", Change::Put, format!(r#"{{"k":"{}"}}"#, "x".repeat(1_000_000))));
    for views in 0..8 {
        assert_ne!(subject.replica.index.get_backlog(), Backlog::Full);
        subject.apply_entry(&create_metadata_write("1", Change::Patch, format!(r#"{{"views":{views}}}"#)));
    }
    assert_eq!(subject.replica.index.get_backlog(), Backlog::Full);
    subject.replica.finish_builds();
    assert_eq!(subject.replica.runtime.memory.get_used_bytes(MemoryUse::Memtables), 0);
}

#[test]
fn a_replaced_memtable_counts_for_as_long_as_a_view_holds_it() {
    let mut subject = Subject::new(1, 64);
    subject.apply_entry(&create_metadata_write("1", Change::Put, format!(r#"{{"k":"{}"}}"#, "x".repeat(100_000))));
    let (view, memory) = (subject.replica.get_view(), subject.replica.runtime.memory.clone());
    subject.apply_entry(&Entry::Compact);
    subject.replica.finish_builds();
    assert!(memory.get_used_bytes(MemoryUse::Views) > 100_000);
    assert_eq!(memory.get_used_bytes(MemoryUse::Memtables), 0);
    drop(view);
    assert_eq!(memory.get_used_bytes(MemoryUse::Views), 0);
}

#[test]
fn a_row_that_is_inverted_in_place_keeps_its_terms() {
    let mut subject = Subject::new(1, 64);
    // The generator's words follow those that fill the inverter's buffer of terms.
    let mut text = "xyz ".repeat(600_000);
    for _ in 0..200 {
        let operation = subject.generator.draw_operation();
        if let Some(Text::Plain(words)) = operation.1.get_content().and_then(|content| content.text.as_ref()) {
            text.extend([words, " "]);
        }
        subject.apply_entry(&Entry::Write(vec![operation]));
    }
    for tenant in TENANTS {
        let content = Content { text: Some(Text::Plain(text.clone())), ..Content::default() };
        subject.apply_entry(&Entry::Write(vec![(DocumentKey::new(tenant, "long"), Change::Put(content))]));
    }
    subject.apply_entry(&Entry::Compact);
    subject.replica.finish_builds();
    subject.check_view();
}

/// Returns a subject with 128 documents of 200 distinct terms each.
fn load_distinct_terms(max_posting_bytes: u64) -> Subject {
    let mut subject = Subject::new(1, 64);
    subject.replica.options.max_posting_bytes = max_posting_bytes;
    reopen_with_limit(&mut subject.replica, 4 << 30);
    for id in 0..128 {
        let text = Vec::from_iter((0..200).map(|index| (id * 200 + index).to_string())).join(" ");
        let content = Content { text: Some(Text::Plain(text)), ..Content::default() };
        subject.apply_entry(&Entry::Write(vec![(DocumentKey::new(TENANTS[0], id.to_string()), Change::Put(content))]));
        subject.replica.finish_builds();
    }
    subject
}

#[test]
fn a_merge_leaves_several_files_beyond_the_limit_of_posting_bytes() {
    for (max_posting_bytes, expected_file_count) in [(1 << 30, 1), (1 << 10, 2)] {
        let mut subject = load_distinct_terms(max_posting_bytes);
        assert_eq!(reopen_with_limit(&mut subject.replica, 4 << 30), expected_file_count);
        subject.check_view();
    }
}

#[test]
fn a_purge_rewrites_a_segment_from_a_higher_memory_limit() {
    let mut subject = load_distinct_terms(1 << 30);
    reopen_with_limit(&mut subject.replica, 2 << 20);
    subject.apply_entry(&Entry::Write(vec![(DocumentKey::new(TENANTS[0], "1"), Change::Delete)]));
    subject.apply_entry(&Entry::Purge);
    subject.replica.finish_builds();
    assert_eq!(subject.replica.get_view().estimate_garbage().0, 0, "the deleted row remains");
    assert!(reopen_with_limit(&mut subject.replica, 2 << 20) > 1);
    subject.check_view();
}

#[test]
fn an_only_replica_adds_parity_to_a_segment_from_a_higher_memory_limit() {
    let mut subject = load_distinct_terms(1 << 30);
    subject.apply_entry(&Entry::Write(vec![(DocumentKey::new(TENANTS[0], "1"), Change::Delete)]));
    subject.apply_entry(&create_metadata_write("70", Change::Patch, r#"{"k":1}"#.to_owned()));
    reopen_with_limit(&mut subject.replica, 2 << 20);
    subject.replica.index.set_only_replica(true);
    assert!(subject.replica.get_view().is_adding_parity());
    for id in 128..512 {
        subject.apply_entry(&create_metadata_write(&id.to_string(), Change::Put, r#"{"k":1}"#.to_owned()));
        subject.replica.finish_builds();
        assert!(!subject.replica.get_view().is_adding_parity());
    }
    subject.check_view();
    assert!(reopen_with_limit(&mut subject.replica, 2 << 20) > 1);
    subject.check_view();
}

#[test]
fn a_split_keeps_the_changes_that_arrive_meanwhile_and_merges_to_the_same_file() {
    let [split_files, expected_files] = [4 << 20, 4 << 30].map(|limit_bytes| {
        let mut subject = load_distinct_terms(1 << 30);
        reopen_with_limit(&mut subject.replica, limit_bytes);
        let create_deletion = |id| Entry::Write(vec![(DocumentKey::new(TENANTS[0], id), Change::Delete)]);
        for ids in [["1", "2"], ["0", "70"], ["127", "71"]] {
            subject.apply_entry(&create_deletion(ids[0]));
            subject.apply_entry(&create_metadata_write(ids[1], Change::Patch, r#"{"k":1}"#.to_owned()));
            if ids[0] == "1" {
                subject.apply_entry(&Entry::Purge);
            }
        }
        subject.replica.finish_builds();
        subject.check_view();
        assert_eq!(reopen_with_limit(&mut subject.replica, 4 << 30) > 1, limit_bytes == 4 << 20);
        subject.replica.finish_builds();
        subject.check_view();
        subject.replica.write_checkpoint().files
    });
    assert_eq!(split_files, expected_files);
}

#[test]
fn a_memtable_whose_build_exceeds_the_share_of_builds_is_split() {
    for (limit_bytes, is_split) in [(4 << 20, true), (4 << 30, false)] {
        let mut subject = Subject::new(1, 64);
        reopen_with_limit(&mut subject.replica, limit_bytes);
        let create_put = |id: u32| {
            let text = Vec::from_iter((0..1000).map(|index| (id * 1000 + index).to_string())).join(" ");
            let content = Content { text: Some(Text::Plain(text)), ..Content::default() };
            (DocumentKey::new(TENANTS[0], id.to_string()), Change::Put(content))
        };
        subject.apply_entry(&Entry::Write((0..16).map(create_put).collect()));
        subject.apply_entry(&Entry::Compact);
        subject.replica.finish_builds();
        subject.check_view();
        assert_eq!(reopen_with_limit(&mut subject.replica, 4 << 30) > 1, is_split);
    }
}

#[test]
fn a_segment_whose_metadata_exceeds_the_memory_limit_is_split() {
    let mut subject = Subject::new(1, 64);
    for id in 0..256 {
        let json = format!(r#"{{"k":[{}0]}}"#, "0,".repeat(1000));
        subject.apply_entry(&create_metadata_write(&id.to_string(), Change::Put, json));
        subject.replica.finish_builds();
    }
    subject.apply_entry(&Entry::Compact);
    subject.replica.finish_builds();
    assert_eq!(reopen_with_limit(&mut subject.replica, 8 << 20), 1);
    subject.apply_entry(&Entry::Write(vec![(DocumentKey::new(TENANTS[0], "1"), Change::Delete)]));
    subject.apply_entry(&Entry::Purge);
    subject.replica.finish_builds();
    assert!(reopen_with_limit(&mut subject.replica, 8 << 20) > 1);
    subject.check_view();
}
