//! Tenants that are large enough for lists.

use raftsearch_model::Metric;
use raftsearch_vector::{InstructionSet, VectorSpace};
use rand::Rng;
use xxhash_rust::xxh3::xxh3_64;

use crate::distributions::{ALL_DISTRIBUTIONS, Distribution, Generator};
use crate::fixture::{ALL_METRICS, Fixture, Request, Row, write_section};

const QUERY_COUNT: usize = 60;

/// Returns rows in which each vector is followed by its negation, so that no partition gets a center.
fn generate_symmetric_rows(generator: &mut Generator, count: usize) -> Vec<Row> {
    let add_negation = |vector: Vec<f32>| [Some(vector.iter().map(|component| -component).collect()), Some(vector)];
    (0..count / 2).flat_map(|_| add_negation(generator.generate_vector())).collect()
}

/// Returns the mean recall of searches of the segment's rows that `is_matching`, all of which must use lists, and the
/// mean number of scanned rows.
fn measure_searches(fixture: &Fixture, generator: &mut Generator, limit: usize, is_matching: &[bool]) -> (f64, usize) {
    let (mut recall_sum, mut row_count) = (0.0, 0);
    for _ in 0..QUERY_COUNT {
        let query = &generator.generate_vector();
        let request = Request { query, limit, rows: 0..fixture.segment.get_row_count(), is_matching };
        let (hits, counters) = fixture.run_search(&request, false);
        assert!(counters.list_row_count > 0 && counters.code_count == 0, "{counters:?}");
        recall_sum += fixture.check_hits(&request, &hits);
        row_count += counters.list_row_count;
    }
    (recall_sum / QUERY_COUNT as f64, row_count / QUERY_COUNT)
}

fn measure_recall(fixture: &Fixture, generator: &mut Generator, selectivity: f64) -> f64 {
    let is_matching: Vec<bool> = fixture.rows.iter().map(|_| generator.random.random_bool(selectivity)).collect();
    measure_searches(fixture, generator, 10, &is_matching).0
}

fn check_recall(dimensions: usize, row_count: usize) {
    for distribution in ALL_DISTRIBUTIONS {
        let mut generator = Generator::new(distribution, dimensions, 4);
        let rows = generator.generate_rows(row_count);
        for metric in ALL_METRICS {
            let fixture = Fixture::new(VectorSpace::new(dimensions, metric), rows.clone(), row_count);
            for selectivity in [1.0, 0.3] {
                let recall = measure_recall(&fixture, &mut generator, selectivity);
                let case = format!("{distribution:?}, {metric:?}, {dimensions} dimensions, selectivity {selectivity}");
                println!("{case}: recall {recall:.3}");
                assert!(recall >= 0.95, "recall {recall} for {case}");
            }
        }
    }
}

#[test]
fn recall_holds_for_every_distribution_and_metric() {
    check_recall(64, 12_000);
}

#[test]
fn recall_holds_at_few_dimensions() {
    check_recall(17, 8000);
}

#[test]
fn recall_holds_at_many_dimensions() {
    check_recall(200, 6000);
}

#[test]
fn clustered_rows_are_found_in_few_lists() {
    let mut generator = Generator::new(Distribution::Clustered, 64, 5);
    let fixture = Fixture::new(VectorSpace::new(64, Metric::Cosine), generator.generate_rows(60_000), 15_000);
    for limit in [1, 10, 100] {
        let (recall, row_count) = measure_searches(&fixture, &mut generator, limit, &[true; 60_000]);
        assert!(recall >= 0.97 && row_count < 45_000 / 2, "limit {limit}: recall {recall}, {row_count} rows");
    }
}

#[test]
fn recall_holds_if_the_filter_excludes_the_nearest_lists() {
    for distribution in [Distribution::Uniform, Distribution::Clustered, Distribution::Anisotropic] {
        let mut generator = Generator::new(distribution, 64, 7);
        let fixture = Fixture::new(VectorSpace::new(64, Metric::Cosine), generator.generate_rows(16_000), 16_000);
        let mut recall_sum = 0.0;
        for _ in 0..QUERY_COUNT {
            let query = &generator.generate_vector();
            let is_distant = |row: &Row| fixture.space.compute_score(query, row.as_ref().unwrap()) < 0.0;
            let is_matching: &Vec<bool> = &fixture.rows.iter().map(is_distant).collect();
            let request = Request { query, limit: 10, rows: 0..12_000, is_matching };
            recall_sum += fixture.check_hits(&request, &fixture.run_search(&request, false).0);
        }
        let recall = recall_sum / QUERY_COUNT as f64;
        println!("{distribution:?}: recall {recall:.3}");
        assert!(recall >= 0.95, "recall {recall} for {distribution:?}");
    }
}

/// Hashed words with TF-IDF weights: rows are clustered by their topic, but a rare word outweighs it.
#[test]
fn recall_holds_where_the_best_rows_are_scattered() {
    let mut generator = Generator::new(Distribution::Uniform, 256, 8);
    let words: Vec<_> = (0..4100).map(|_| generator.generate_vector()).collect();
    let mut generate_text = || {
        let (topic, rare_word) = (generator.random.random_range(0..100), generator.random.random_range(100..4100));
        let add_words = |(topic, rare_word): (&f32, &f32)| topic + 1.1 * rare_word;
        words[topic].iter().zip(&words[rare_word]).map(add_words).collect::<Vec<f32>>()
    };
    let rows = (0..16_000).map(|_| Some(generate_text())).collect();
    let fixture = Fixture::new(VectorSpace::new(256, Metric::Cosine), rows, 16_000);
    let recalls = (0..400).map(|_| {
        let request = Request { query: &generate_text(), limit: 10, rows: 0..12_000, is_matching: &[true; 16_000] };
        fixture.check_hits(&request, &fixture.run_search(&request, false).0)
    });
    let recall = recalls.sum::<f64>() / 400.0;
    println!("recall {recall:.3}");
    assert!(recall >= 0.95, "recall {recall}");
}

#[test]
fn no_tight_cluster_is_systematically_missed() {
    for seed in 0..40 {
        let mut generator = Generator::new(Distribution::TightClusters, 64, seed);
        let rows = generate_symmetric_rows(&mut generator, 5600);
        let recall =
            measure_recall(&Fixture::new(VectorSpace::new(64, Metric::Cosine), rows, 5600), &mut generator, 1.0);
        assert!(recall >= 0.97, "recall {recall} for seed {seed}");
    }
}

/// Returns 5 tenants of 4,099 rows, whose boundaries lie inside blocks. Tenants 0, 2 and 3 have lists, and the others
/// have codes because they lack 4 vectors. The rows depend on no random number or math library.
fn generate_mixed_rows() -> Vec<Row> {
    let generate_component = |index: u64| f32::from(xxh3_64(&index.to_le_bytes()) as i16);
    let generate_vector = |row: u64| (row * 40..row * 40 + 40).map(generate_component).collect();
    (0..27_324).map(|row| (!matches!(row, 5000..5004 | 9000 | 17_000..17_004)).then(|| generate_vector(row))).collect()
}

#[test]
fn rows_are_found_in_any_range_of_lists_and_codes() {
    let mut generator = Generator::new(Distribution::Uniform, 40, 6);
    let fixtures: Vec<_> = InstructionSet::iterate_supported()
        .map(|set| VectorSpace::new(40, Metric::Cosine).with_instruction_set(set))
        .map(|space| Fixture::new(space, generate_mixed_rows(), 4099))
        .collect();
    let (fixture, random) = (&fixtures[0], &mut generator.random);
    let boundary_rows = (1..5).flat_map(|tenant| tenant * 4099 - 17..tenant * 4099 + 17);
    for (row, selectivity) in boundary_rows.chain((0..20_000).step_by(211)).zip([1.0, 0.3, 0.01].into_iter().cycle()) {
        let mut is_matching: Vec<bool> = fixture.rows.iter().map(|_| random.random_bool(selectivity)).collect();
        is_matching[row as usize] = true;
        let rows = random.random_range(0..=row)..random.random_range(row + 1..21_000);
        let query = fixture.rows[row as usize].as_ref().unwrap();
        let request = Request { query, limit: 3, rows, is_matching: &is_matching };
        let result = fixture.run_search(&request, false);
        fixture.check_hits(&request, &result.0);
        assert_eq!(result.0[0].row, row);
        assert!(fixtures[1..].iter().all(|other| other.run_search(&request, false) == result));
        assert_eq!(fixture.run_search(&request, true).0, fixture.compute_expected_hits(&request));
    }
    let request = Request { query: &[1.0; 40], limit: 30_000, rows: 0..20_493, is_matching: &[true; 27_324] };
    let (hits, counters) = fixture.run_search(&request, false);
    assert_eq!((hits, counters.code_count), (fixture.compute_expected_hits(&request), 2 * 4099 - 2));
}

#[test]
fn stored_lists_are_the_same_on_every_cpu() {
    for instruction_set in InstructionSet::iterate_supported() {
        let space = VectorSpace::new(40, Metric::Cosine).with_instruction_set(instruction_set);
        let hash = xxh3_64(&write_section(space, &generate_mixed_rows(), 4099));
        assert_eq!(hash, 18103384890185890395, "{instruction_set}: a change of these bytes needs a new format version");
    }
}
