//! The stored bytes: equal on every CPU, and safe to read when damaged.

use std::ops::Range;
use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use raftsearch_blockfile::{Corruption, Section};
use raftsearch_model::{FormatVersion, Metric};
use raftsearch_vector::{DocumentRanking, InstructionSet, SegmentVectors, VectorHit, VectorSearch, VectorSpace};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::distributions::{Distribution, Generator};
use crate::fixture::{ALL_METRICS, Row, write_section, write_versioned_section};

/// Returns rows that depend on no random number or math library.
fn generate_sample_rows(space: VectorSpace, rows: Range<usize>) -> Vec<Row> {
    let generate_row = |row: usize| -> Row {
        let (offset, scale) = match row {
            200..400 | 1200.. => (5.0, 1.0),
            450 => (0.0, 1e30),
            _ => (0.0, 1.0),
        };
        let generate_component = |index: usize| {
            let hash = xxh3_64(&(row as u64 * 10_000 + index as u64).to_le_bytes());
            (f32::from(hash as i16) / 32768.0 + offset) * scale
        };
        (row % 500 != 150).then(|| (0..space.get_dimensions()).map(generate_component).collect())
    };
    rows.map(generate_row).collect()
}

/// Returns a section with every kind of partition that has no lists.
fn write_sample_section(space: VectorSpace) -> Vec<u8> {
    write_versioned_section(space, FormatVersion::V1, &generate_sample_rows(space, 0..1210), 100)
}

#[test]
fn stored_bytes_are_the_same_on_every_cpu() {
    for instruction_set in InstructionSet::iterate_supported() {
        let mut hasher = Xxh3::new();
        for dimensions in [3, 64, 100, 384] {
            for metric in ALL_METRICS {
                let space = VectorSpace::new(dimensions, metric).with_instruction_set(instruction_set);
                hasher.update(&write_sample_section(space));
            }
        }
        assert_eq!(
            hasher.digest(),
            14657620406139695269,
            "{instruction_set}: a change of these bytes needs a new format version"
        );
    }
}

/// The first release gives codes to tenants of one group each. Their unit vectors form one partition.
#[test]
fn a_large_tenant_of_version_1_is_stored_like_small_tenants() {
    let space = VectorSpace::new(64, Metric::Cosine);
    let rows = Generator::new(Distribution::Uniform, 64, 1).generate_rows(5000);
    let [large, small] = [5000, 1024].map(|size| write_versioned_section(space, FormatVersion::V1, &rows, size));
    assert!(large == small);
}

#[test]
fn long_vectors_have_the_same_lists_on_every_cpu() {
    let hash_section = |instruction_set, version| {
        let space = VectorSpace::new(129, Metric::L2).with_instruction_set(instruction_set);
        xxh3_64(&write_versioned_section(space, version, &generate_sample_rows(space, 500..4700), 4150))
    };
    let latest_hash = hash_section(InstructionSet::detect(), FormatVersion::LATEST);
    for instruction_set in InstructionSet::iterate_supported() {
        assert_eq!(hash_section(instruction_set, FormatVersion::V5), 227859027650556818, "{instruction_set}");
        assert_eq!(hash_section(instruction_set, FormatVersion::LATEST), latest_hash, "{instruction_set}");
    }
}

#[test]
fn a_section_of_another_version_or_space_is_refused() {
    let space = VectorSpace::new(64, Metric::L2);
    let mut bytes = write_sample_section(space);
    let get_error =
        |space, bytes: &[u8]| SegmentVectors::open(space, Section::from_bytes(bytes)).err().unwrap().to_string();
    assert!(get_error(VectorSpace::new(65, Metric::L2), &bytes).contains("dimensions is 64, expected 65"));
    assert!(get_error(VectorSpace::new(64, Metric::Dot), &bytes).contains("metric tag is 2, expected 1"));
    *bytes.iter_mut().nth_back(3).unwrap() = 200;
    assert!(
        get_error(space, &bytes).contains(&format!("format version is 200, expected 1 to {}", FormatVersion::LATEST))
    );
}

/// Opens `bytes`, reads every row and searches it in each mode.
fn read_section(space: VectorSpace, bytes: &[u8]) -> Result<(), Corruption> {
    let segment = SegmentVectors::open(space, Section::from_bytes(bytes))?;
    let row_count = segment.get_row_count();
    for row in 0..row_count {
        assert!(segment.get_vector(row)?.is_none_or(|vector| vector.get_dimensions() == space.get_dimensions()));
    }
    let query = vec![0.5; space.get_dimensions()];
    for exact in [false, true] {
        let mut search = VectorSearch::new(space, &query, 10, exact);
        search.add_segment(0, &segment, 0..row_count, None).map_err(|error| error.corruption)?;
        assert!(search.finish().map_err(|error| error.corruption)?.iter().all(|hit| hit.row < row_count));
    }
    let mut ranking = DocumentRanking::new(space, &query, 10, (10, 1.0), 1);
    while let Some(mut search) = ranking.begin_pass() {
        search.add_segment(0, &segment, 0..row_count, None).map_err(|error| error.corruption)?;
        let estimates = search.finish_with_estimates().map_err(|error| error.corruption)?;
        assert!(estimates.rows.iter().all(|estimate| estimate.row < row_count));
        let score_hit = |hit: &mut VectorHit| {
            hit.score = space.compute_scores(&query, segment.get_vector(hit.row)?).fold(hit.score, f64::max);
            Ok(())
        };
        ranking.score_documents(estimates, |hits| hits.iter_mut().try_for_each(score_hit))?;
    }
    Ok(())
}

static SAMPLE_SECTIONS: LazyLock<Vec<(VectorSpace, Vec<u8>)>> = LazyLock::new(|| {
    let small =
        [(3, Metric::L2), (20, Metric::Cosine), (20, Metric::Dot), (70, Metric::L2)].map(|(dimensions, metric)| {
            let space = VectorSpace::new(dimensions, metric);
            (space, write_sample_section(space))
        });
    let listed = [(17, Metric::Cosine), (17, Metric::L2), (129, Metric::L2)].map(|(dimensions, metric)| {
        let space = VectorSpace::new(dimensions, metric);
        (space, write_section(space, &generate_sample_rows(space, 500..4700), 4150))
    });
    small.into_iter().chain(listed).collect()
});

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    /// The sections have no checksums, so the damage reaches the parser and the kernels.
    #[test]
    fn damaged_sections_cause_no_panic(
        sample: Index,
        overwrites in prop::collection::vec(
            (
                prop_oneof![0usize..30, 0usize..3000, 0usize..200_000],
                prop_oneof![4 => Just(1usize), 1 => 1usize..2000],
                prop_oneof![
                    any::<u32>(),
                    0u32..12,
                    0u32..1300,
                    prop::sample::select(&[f32::NAN, -f32::NAN, f32::INFINITY, f32::MIN, -1.0][..]).prop_map(f32::to_bits),
                ],
            ),
            0..4,
        ),
        removed_length in prop_oneof![9 => Just(0), 1 => 0usize..20_000],
    ) {
        let (space, original) = sample.get(&SAMPLE_SECTIONS);
        let mut bytes = original[..original.len().saturating_sub(removed_length)].to_vec();
        for (words_from_end, word_count, value) in overwrites {
            let words = bytes.as_chunks_mut::<4>().0.iter_mut().rev().skip(words_from_end).take(word_count);
            words.for_each(|word| *word = value.to_le_bytes());
        }
        let result = read_section(*space, &bytes);
        prop_assert!(result.is_ok() || bytes != *original);
    }
}

#[test]
fn hash_of_the_vectors_ignores_their_byte_rows_and_codes() {
    let (space, mut bytes) = (VectorSpace::new(64, Metric::Dot), Vec::new());
    let mut writer = raftsearch_vector::SegmentVectorsWriter::new(space, FormatVersion::LATEST);
    writer.push_tenant(&[Some(&[0.5; 64])], &mut bytes).unwrap();
    writer.finish(&mut bytes).unwrap();
    let hash_vectors = |bytes: &[u8]| SegmentVectors::open(space, Section::from_bytes(bytes))?.hash_vectors(0);
    for (offset, is_vector) in [(63, false), (64, true), (319, true), (320, false)] {
        let mut changed = bytes.clone();
        changed[offset] ^= 1;
        assert_eq!(hash_vectors(&changed).unwrap() != hash_vectors(&bytes).unwrap(), is_vector, "offset {offset}");
    }
}
