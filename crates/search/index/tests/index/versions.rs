//! The switch of an index to a later format version.

use raftsearch_blockfile::locate_parts;
use raftsearch_index::IndexOptions;
use raftsearch_model::{Change, Content, DocumentKey, FormatVersion};

use crate::model::Entry;
use crate::replica::Subject;

/// Returns the segment files just after the switch and after all rewrites. `between_steps` decides which builds have
/// finished at each step.
fn switch_and_rewrite(seed: u64, between_steps: impl Fn(&mut Subject)) -> [Vec<String>; 2] {
    let options = IndexOptions { initial_version: FormatVersion::V1, max_memtable_rows: 8, ..IndexOptions::default() };
    [0, 8].map(|rewrite_count| {
        let mut subject = Subject::with_options(seed, &options);
        for _ in 0..10 {
            subject.apply_random_writes(15);
            between_steps(&mut subject);
        }
        subject.replica.index.raise_format_version(FormatVersion::V2);
        subject.apply_entry(&Entry::Write(Vec::new()));
        between_steps(&mut subject);
        for _ in 0..rewrite_count {
            subject.replica.index.rewrite_outdated_segment();
            subject.apply_random_writes(1);
            between_steps(&mut subject);
        }
        subject.replica.finish_builds();
        subject.check_view();
        let view = subject.replica.get_view();
        assert_eq!(view.get_format_version(), FormatVersion::V2);
        assert_eq!(view.get_outdated_segment_count() == 0, rewrite_count > 0);
        let mut files = subject.replica.write_checkpoint().files;
        files.retain(|name| name.ends_with(".segment"));
        files
    })
}

#[test]
fn segments_do_not_depend_on_builds_or_restarts_around_the_switch() {
    for seed in 0..10 {
        let expected = switch_and_rewrite(seed, |subject| subject.replica.finish_builds());
        assert!(expected[0].iter().all(|name| !expected[1].contains(name)), "seed {seed}");
        assert_eq!(switch_and_rewrite(seed, |_| {}), expected, "seed {seed}");
        let restart = |subject: &mut Subject| {
            let checkpoint = subject.replica.write_checkpoint();
            subject.replica.restart(&checkpoint.manifest).unwrap();
        };
        assert_eq!(switch_and_rewrite(seed, restart), expected, "seed {seed}");
    }
}

fn assert_adjacent_hashes_form_no_cluster(initial_version: FormatVersion) {
    let keys = (0..).map(|id| DocumentKey::new("acme", id.to_string())).filter(|key| key.compute_hash() >> 60 == 0);
    let entry = Entry::Write(keys.take(1000).map(|key| (key, Change::Put(Content::default()))).collect());
    let mut subject = Subject::with_options(0, &IndexOptions { initial_version, ..IndexOptions::default() });
    subject.apply_entry(&entry);
    subject.apply_entry(&Entry::Compact);
    subject.replica.finish_builds();
    let files = subject.replica.write_checkpoint().files;
    let content = subject.replica.read_file(files.iter().find(|name| name.ends_with(".segment")).unwrap());
    let (_, range) = locate_parts(&content).into_iter().find(|(name, _)| name.ends_with("keys")).unwrap();
    let (slots, _) = content[range].as_chunks::<4>();
    let longest_cluster = slots.split(|slot| *slot == [0; 4]).map(<[_]>::len).max().unwrap();
    // Each put must find its key in the segment.
    subject.apply_entry(&entry);
    assert!((1..=100).contains(&longest_cluster), "the longest cluster has {longest_cluster} keys");
}

#[test]
fn keys_with_adjacent_hashes_form_no_cluster_from_version_3_on() {
    assert_adjacent_hashes_form_no_cluster(FormatVersion::V3);
}
