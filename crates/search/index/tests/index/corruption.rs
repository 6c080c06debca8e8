//! Damaged files. Set `FUZZ_CASES` to run more mutations.

use std::fmt::Debug;
use std::path::Path;
use std::time::Duration;

use raftsearch_blockfile::{BlockFileWriter, BlockReader};
use raftsearch_index::{Candidates, Checkpoint, IndexError, Query, Result, RowAddress, SearchPlan, verify_file};
use raftsearch_model::{Document, Metadata};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedMutRandom, IndexedRandom};

use crate::model::Entry;
use crate::replica::{DIRECTORY, Subject};

fn get_case_count(default: usize) -> usize {
    std::env::var("FUZZ_CASES").map_or(default, |count| count.parse().expect("FUZZ_CASES is a number"))
}

/// Returns a subject with segments, deletions, patches and a memtable, and its checkpoint.
fn create_subject(seed: u64, write_count: usize) -> (Subject, Checkpoint) {
    fill_subject(Subject::new(seed, 64), write_count)
}

fn fill_subject(mut subject: Subject, write_count: usize) -> (Subject, Checkpoint) {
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
    let name = find_segment(&checkpoint);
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

fn find_segment(checkpoint: &Checkpoint) -> &str {
    checkpoint.files.iter().find(|name| name.ends_with(".segment")).unwrap()
}

fn read_sections(subject: &Subject, checkpoint: &Checkpoint) -> Vec<(String, Vec<u8>)> {
    let file = subject.replica.runtime.disk.open_file(&Path::new(DIRECTORY).join(find_segment(checkpoint))).unwrap();
    let file = BlockReader::open("segment", file).unwrap();
    file.list_sections().map(|(name, _)| (name.to_owned(), file.read_section(name).unwrap())).collect()
}

/// Writes `sections` with valid checksums, and returns a manifest in which they replace a segment of `checkpoint`.
fn forge_segment(subject: &Subject, checkpoint: &Checkpoint, sections: &[(String, Vec<u8>)]) -> Vec<u8> {
    let (name, path) = (find_segment(checkpoint), Path::new(DIRECTORY).join("forged"));
    let disk = &subject.replica.runtime.disk;
    let mut writer = BlockFileWriter::new(disk.create_file(&path).unwrap());
    sections.iter().for_each(|(name, bytes)| writer.write_section(name, bytes).unwrap());
    let (file, content_hash) = writer.finish().unwrap();
    file.sync().unwrap();
    let (mut manifest, new_name) = (checkpoint.manifest.clone(), format!("{content_hash:032x}.segment"));
    let name_offset = manifest.windows(name.len()).position(|bytes| bytes == name.as_bytes()).unwrap();
    manifest[name_offset..][..name.len()].copy_from_slice(new_name.as_bytes());
    disk.rename(&path, &path.with_file_name(new_name)).unwrap();
    disk.sync_directory(Path::new(DIRECTORY)).unwrap();
    manifest
}

#[test]
fn checksums_tell_a_wrong_index_from_other_documents() {
    let (mut subject, checkpoint) = create_subject(9, 600);
    let original = subject.replica.get_view().list_segment_checksums(false).unwrap();
    for (name, is_index) in [("postings", true), ("mixed_keys", true), ("term_hashes", true), ("records", false)] {
        let mut sections = read_sections(&subject, &checkpoint);
        sections.iter_mut().find(|section| section.0 == name).unwrap().1[0] ^= 1;
        subject.replica.restart(&forge_segment(&subject, &checkpoint, &sections)).unwrap();
        let checksums = subject.replica.get_view().list_segment_checksums(false).unwrap();
        let (actual, expected) = checksums.iter().zip(&original).find(|(actual, expected)| actual != expected).unwrap();
        assert_eq!(actual.input_hash == expected.input_hash, is_index, "section {name}");
    }
}

#[test]
fn malformed_section_with_valid_checksums_causes_no_panic() {
    let mut failure_count = 0;
    for write_count in [60, 600] {
        let (mut subject, checkpoint) = create_subject(3, write_count);
        let original_sections = read_sections(&subject, &checkpoint);
        for _ in 0..get_case_count(600) {
            let mut sections = original_sections.clone();
            mutate_bytes(
                &mut sections.choose_mut(&mut subject.generator.random).unwrap().1,
                &mut subject.generator.random,
            );
            let manifest = forge_segment(&subject, &checkpoint, &sections);
            failure_count += subject.replica.restart(&manifest).map_or(0, |()| count_failed_reads(&mut subject));
        }
    }
    assert!(failure_count > 0, "no mutation reached a reader");
}

#[test]
fn malformed_section_of_chunks_causes_no_panic() {
    let mut failure_count = 0;
    for probability in [0.0, 1.0, 0.5] {
        let mut subject = Subject::new(10, 64);
        subject.generator.own_vector_probability = Some(probability);
        let (mut subject, checkpoint) = fill_subject(subject, 100);
        let original_sections = read_sections(&subject, &checkpoint);
        for _ in 0..get_case_count(200) {
            let mut sections = original_sections.clone();
            let mut targets =
                Vec::from_iter(sections.iter_mut().filter(|(name, _)| {
                    name.starts_with("chunk_") || name.starts_with("vector_") || name == "records"
                }));
            let random = &mut subject.generator.random;
            mutate_bytes(&mut targets.choose_mut(random).unwrap().1, random);
            let manifest = forge_segment(&subject, &checkpoint, &sections);
            failure_count += subject.replica.restart(&manifest).map_or(0, |()| count_failed_reads(&mut subject));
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
fn file_with_the_content_of_another_is_refused() {
    let (mut subject, checkpoint) = create_subject(5, 100);
    let (other, other_checkpoint) = create_subject(6, 100);
    let (path, content) =
        (Path::new(DIRECTORY).join(&checkpoint.files[0]), other.replica.read_file(&other_checkpoint.files[0]));
    subject.replica.host.get_disk().modify_file(&path, |bytes| *bytes = content).unwrap();
    assert!(verify_file(&subject.replica.runtime, &path).is_err() && subject.replica.get_view().scrub().is_err());
    let error = subject.replica.restart(&checkpoint.manifest).unwrap_err().to_string();
    assert!(error.contains("the content hash is"), "{error}");
}

/// Counts `result` in `counts`, as right or as failed. Any other result is a wrong answer.
fn count_result<T: Debug + PartialEq>(counts: &mut [usize; 2], result: Result<T>, expected: &T) {
    counts[usize::from(result.is_err())] += 1;
    match result {
        Ok(actual) => assert_eq!(&actual, expected),
        Err(error) => assert!(matches!(error, IndexError::Corruption(_)), "{error}"),
    }
}

#[test]
fn damage_after_the_first_read_is_neither_served_nor_copied() {
    for is_evicted in [false, true] {
        let mut counts = [0, 0];
        for section_index in 0.. {
            let (mut subject, checkpoint) = create_subject(7, 400);
            let (view, keys) = (subject.replica.get_view(), subject.generator.list_keys());
            let queries: Vec<_> = (0..10).map(|_| subject.generator.draw_query()).collect();
            let answers: Vec<_> = queries.iter().map(|query| search(&subject, query).unwrap()).collect();
            let documents: Vec<_> = keys.iter().map(|key| view.get_document(key).unwrap()).collect();
            let export_documents = || view.export_page(RowAddress::default(), 0).map(|(page, _)| page.changed);
            let (digest, exported) = (view.compute_digest().unwrap(), export_documents().unwrap());

            let name = find_segment(&checkpoint);
            let path = Path::new(DIRECTORY).join(name);
            let file = BlockReader::open(name, subject.replica.runtime.disk.open_file(&path).unwrap()).unwrap();
            let Some((section, _)) = file.list_sections().filter(|&(_, length)| length > 0).nth(section_index) else {
                break;
            };
            let range = file.find_section(section).unwrap();
            let flip_bits = |bytes: &mut Vec<u8>| bytes[range].iter_mut().for_each(|byte| *byte ^= 1);
            subject.replica.host.get_disk().modify_file(&path, flip_bits).unwrap();
            let cache = subject.replica.options.block_cache.clone();
            cache.set_capacity(if is_evicted { 0 } else { u64::MAX });

            for (query, expected) in queries.iter().zip(&answers) {
                count_result(&mut counts, search(&subject, query), expected);
            }
            for (key, expected) in keys.iter().zip(&documents) {
                count_result(&mut counts, view.get_document(key), expected);
                let version = expected.as_ref().map(|document| document.version);
                count_result(&mut counts, subject.replica.index.get_version(key), &version);
            }
            count_result(&mut counts, export_documents(), &exported);
            subject.apply_entry(&Entry::Purge);
            subject.replica.advance_time(Duration::from_secs(5));
            count_result(&mut counts, subject.replica.get_view().compute_digest(), &digest);
            assert!(view.scrub().is_err() && view.check_reads().is_err(), "section {section}");
            assert_eq!(cache.count_pinned_files(), 0);
        }
        assert!(counts[0] > 0 && (counts[1] > 0) == is_evicted, "{counts:?} right and failed reads");
    }
}

#[test]
fn index_works_without_any_cache_capacity() {
    let mut subject = Subject::new(8, 64);
    let cache = subject.replica.options.block_cache.clone();
    cache.set_capacity(0);
    for _ in 0..10 {
        subject.apply_random_writes(200);
        subject.replica.finish_builds();
        subject.check_view();
        cache.set_capacity(0);
        assert_eq!(cache.get_statistics().used_bytes, 0);
    }
}
