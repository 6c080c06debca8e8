//! The switch of an index to a later format version.

use raftsearch_index::IndexOptions;
use raftsearch_model::FormatVersion;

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
