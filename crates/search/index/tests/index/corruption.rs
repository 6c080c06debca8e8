//! Damaged files. Set `FUZZ_CASES` to run more mutations.

use std::path::Path;
use std::time::Duration;

use raftsearch_blockfile::{BlockFile, BlockFileWriter};
use raftsearch_index::{
    Candidates, Checkpoint, Index, IndexError, IndexOptions, Query, Result, RowAddress, SearchPlan, verify_file,
};
use raftsearch_model::{Content, Document, DocumentKey, Metadata, Text};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedMutRandom, IndexedRandom};

use crate::model::Entry;
use crate::replica::{DIRECTORY, Subject, create_settings};

fn get_case_count(default: usize) -> usize {
    std::env::var("FUZZ_CASES").map_or(default, |count| count.parse().expect("FUZZ_CASES is a number"))
}

/// Returns a subject with segments, deletions, patches and a memtable, and its checkpoint.
fn create_subject(seed: u64, write_count: usize) -> (Subject, Checkpoint) {
    let mut subject = Subject::new(seed, 64);
    subject.apply_random_writes(write_count);
    subject.apply_entry(&Entry::Compact);
    subject.replica.finish_builds();
    subject.apply_random_writes(20);
    subject.replica.finish_builds();
    let checkpoint = subject.replica.write_checkpoint();
    (subject, checkpoint)
}

/// Returns the candidates of `query` and their documents.
fn search(subject: &Subject, query: &Query) -> Result<(Candidates, Vec<Document>)> {
    let view = subject.replica.get_view();
    let candidates = SearchPlan::new(&[&view], query)?.execute()?;
    let hits = candidates.keyword.iter().map(|hit| &hit.candidate).chain(&candidates.vector);
    let documents = hits.map(|hit| view.fetch_document(hit.row, true)).collect::<Result<_>>()?;
    Ok((candidates, documents))
}

#[test]
fn flipped_bit_gives_an_error_or_the_right_answer() {
    let (mut subject, checkpoint) = create_subject(1, 1500);
    let queries: Vec<_> = (0..10).map(|_| subject.generator.draw_query()).collect();
    let answers: Vec<_> = queries.iter().map(|query| search(&subject, query).unwrap()).collect();
    let (mut right_count, mut error_count) = (0, 0);
    for _ in 0..get_case_count(200) {
        let name = checkpoint.files.choose(&mut subject.generator.random).unwrap();
        let path = Path::new(DIRECTORY).join(name);
        let offset = subject.generator.random.random_range(0..subject.replica.read_file(name).len());
        let flip_bit =
            |subject: &Subject| subject.replica.host.get_disk().modify_file(&path, |bytes| bytes[offset] ^= 4).unwrap();
        flip_bit(&subject);
        assert!(matches!(verify_file(&subject.replica.runtime, &path), Err(IndexError::Corruption(_))));
        if subject.replica.restart(&checkpoint.manifest).is_ok() {
            for (query, expected) in queries.iter().zip(&answers) {
                match search(&subject, query) {
                    Ok(actual) => (assert_eq!(&actual, expected), right_count += 1),
                    Err(error) => (assert!(matches!(error, IndexError::Corruption(_))), error_count += 1),
                };
            }
            assert!(subject.replica.get_view().scrub().is_err());
        }
        flip_bit(&subject);
    }
    assert!(right_count > 0 && error_count > 0, "{right_count} right answers and {error_count} errors");
}

#[test]
fn merge_of_a_damaged_segment_fails_later_writes_and_checkpoints() {
    let (mut subject, checkpoint) = create_subject(2, 1500);
    let name = checkpoint.files.iter().find(|name| name.ends_with(".segment")).unwrap();
    let text = subject.replica.read_file(name);
    subject
        .replica
        .host
        .get_disk()
        .modify_file(&Path::new(DIRECTORY).join(name), |bytes| bytes[text.len() * 3 / 4] ^= 1)
        .unwrap();
    subject.replica.restart(&checkpoint.manifest).unwrap();
    subject.apply_entry(&Entry::Purge);
    subject.replica.advance_time(Duration::from_secs(5));
    let (key, _) = subject.generator.draw_operation();
    assert!(matches!(subject.replica.index.delete(&key), Err(IndexError::Corruption(_))));
    assert!(matches!(subject.replica.index.begin_checkpoint().run(), Err(IndexError::Corruption(_))));
}

fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut StdRng) {
    for _ in 0..*[1, 2, 10, 100].choose(random).unwrap() {
        let offset = random.random_range(0..=bytes.len());
        let length = (bytes.len() - offset).min(random.random_range(1..=8));
        match random.random_range(0..100) {
            0 => bytes.truncate(offset),
            1..20 => bytes[offset..offset + length].fill(u8::MAX),
            20..40 => bytes[offset..offset + length].fill(0),
            _ => bytes.get_mut(offset).into_iter().for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
        }
    }
}

/// Runs every reader of stored bytes, and returns how many of them failed.
fn count_failed_reads(subject: &mut Subject) -> usize {
    let view = subject.replica.get_view();
    let mut failures = vec![view.compute_digest().is_err()];
    for _ in 0..8 {
        let query = subject.generator.draw_query();
        failures.push(search(subject, &query).is_err());
        let (key, _) = subject.generator.draw_operation();
        failures.push(view.get_document(&key).is_err());
        failures.push(subject.replica.index.patch_metadata(&key, &Metadata::default(), 1 << 20).is_err());
        failures.push(subject.replica.index.delete(&key).is_err());
    }
    subject.replica.index.purge();
    subject.replica.index.finish_entry(1 << 20);
    subject.replica.advance_time(Duration::from_secs(1));
    subject.replica.index.publish(1 << 20);
    failures.push(subject.replica.get_view().compute_digest().is_err());
    failures.into_iter().filter(|&has_failed| has_failed).count()
}

#[test]
fn malformed_section_with_valid_checksums_causes_no_panic() {
    let mut failure_count = 0;
    for write_count in [60, 600] {
        let (mut subject, checkpoint) = create_subject(3, write_count);
        let name = checkpoint.files.iter().find(|name| name.ends_with(".segment")).unwrap();
        let path = Path::new(DIRECTORY).join(name);
        let file = BlockFile::open(name, subject.replica.read_file(name).into()).unwrap();
        let read_section = |(name, _)| (name, file.get_section(name).unwrap().read_all().unwrap().to_vec());
        let original_sections: Vec<_> = file.list_sections().map(read_section).collect();
        for _ in 0..get_case_count(600) {
            let mut sections = original_sections.clone();
            mutate_bytes(
                &mut sections.choose_mut(&mut subject.generator.random).unwrap().1,
                &mut subject.generator.random,
            );
            let disk = &subject.replica.runtime.disk;
            disk.remove_file(&path).unwrap();
            let mut writer = BlockFileWriter::new(disk.create_file(&path).unwrap());
            sections.iter().for_each(|(name, bytes)| writer.write_section(name, bytes).unwrap());
            writer.finish().unwrap().0.sync().unwrap();
            disk.sync_directory(Path::new(DIRECTORY)).unwrap();
            failure_count +=
                subject.replica.restart(&checkpoint.manifest).map_or(0, |()| count_failed_reads(&mut subject));
        }
    }
    assert!(failure_count > 0, "no mutation reached a reader");
}

#[test]
fn malformed_manifest_causes_no_panic() {
    let (mut subject, _) = create_subject(4, 60);
    subject.apply_entry(&Entry::Compact);
    subject.apply_random_writes(4);
    let checkpoint = subject.replica.write_checkpoint();
    assert!(checkpoint.files.iter().all(|name| name.ends_with(".segment")), "the state is not in the manifest");
    let mut opened_count = 0;
    for _ in 0..get_case_count(1000) {
        let mut manifest = checkpoint.manifest.clone();
        mutate_bytes(&mut manifest, &mut subject.generator.random);
        if subject.replica.restart(&manifest).is_ok() {
            opened_count += 1;
            count_failed_reads(&mut subject);
        }
    }
    assert!(opened_count > 0, "no mutation reached a reader");
    let error = subject.replica.restart(&[200]).unwrap_err().to_string();
    assert!(error.contains("the format version is 200"), "{error}");
}

#[test]
fn damage_after_the_first_read_is_neither_served_nor_copied() {
    let executor = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let runtime = executor.block_on(async { raftsearch_runtime::system::create_runtime() });
    let (key, vector) = (DocumentKey::new("tenant-name", "row-id"), vec![1.5f32, 2.5, 3.5, 4.5]);
    let metadata = Metadata::from_stored_json(r#"{"note":"NOTE"}"#.into());
    let content = Content { text: Some(Text::Plain("TEXT".into())), vector: Some(vector.clone()), metadata };
    let version = 0x1122_3344u64;
    let patterns: [&[u8]; 6] =
        [b"TEXT", br#"note":"NOTE"#, b"row-id", b"tenant-name", &version.to_le_bytes(), bytemuck::cast_slice(&vector)];
    for pattern in patterns {
        let directory = tempfile::tempdir().unwrap();
        let mut index =
            Index::open(runtime.clone(), directory.path(), &create_settings(), IndexOptions::default(), None).unwrap();
        index.put(&key, content.clone(), version).unwrap();
        index.compact();
        while index.has_pending_builds() {
            std::thread::yield_now();
        }
        index.publish(version);
        let (view, address) = (index.get_reader().get_view(), RowAddress { source: 0, row: 0 });
        assert_eq!(view.fetch_document(address, true).unwrap().content, content);
        view.scrub().unwrap();

        let path = directory.path().join(&index.begin_checkpoint().run().unwrap().files[0]);
        let offset = std::fs::read(&path).unwrap().windows(pattern.len()).position(|bytes| bytes == pattern).unwrap();
        runtime.disk.open_file(&path).unwrap().write_all_at(&[pattern[0] ^ 1], offset as u64).unwrap();
        assert!(matches!(view.fetch_document(address, true), Err(IndexError::Corruption(_))), "{pattern:?}");

        index.put(&DocumentKey::new("other", "other"), content.clone(), version + 1).unwrap();
        index.compact();
        while index.begin_checkpoint().run().is_ok() {
            assert!(index.has_pending_builds(), "{pattern:?} was copied");
        }
        assert!(matches!(view.compute_digest(), Err(IndexError::Corruption(_))), "{pattern:?}");
    }
}
