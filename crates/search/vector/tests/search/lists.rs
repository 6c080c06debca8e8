//! Tenants that are large enough for lists.

use raftsearch_model::{FormatVersion, Metric};
use raftsearch_vector::{InstructionSet, VectorSpace};
use rand::Rng;
use rand_distr::StandardNormal;
use xxhash_rust::xxh3::xxh3_64;

use crate::distributions::{ALL_DISTRIBUTIONS, Distribution, Generator};
use crate::fixture::{ALL_METRICS, Fixture, Request, Row, write_versioned_section};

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

/// So many blocks are selected that they take several batches and tiers.
#[test]
fn a_long_scan_of_contiguous_lists_finds_the_best_rows() {
    let mut generator = Generator::new(Distribution::Uniform, 129, 16);
    let fixture = Fixture::new(VectorSpace::new(129, Metric::L2), generator.generate_rows(120_000), 120_000);
    let (recall, row_count) = measure_searches(&fixture, &mut generator, 10, &vec![true; 120_000]);
    assert!(recall >= 0.95 && row_count > 80_000, "recall {recall}, {row_count} rows");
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

/// Returns the mean recall of unfiltered searches of the segment.
fn measure_query_recall(fixture: &Fixture, mut generate_query: impl FnMut() -> Vec<f32>) -> f64 {
    let (rows, is_matching) = (0..fixture.segment.get_row_count(), &vec![true; fixture.rows.len()]);
    let recalls = (0..QUERY_COUNT).map(|_| {
        let request = Request { query: &generate_query(), limit: 10, rows: rows.clone(), is_matching };
        fixture.check_hits(&request, &fixture.run_search(&request, false).0)
    });
    recalls.sum::<f64>() / QUERY_COUNT as f64
}

#[test]
fn recall_holds_for_queries_of_another_norm_than_the_rows() {
    let mut generator = Generator::new(Distribution::Uniform, 64, 9);
    let mut generate_vector = |scale: f32| generator.generate_vector().iter().map(|value| value * scale).collect();
    let rows = (0..32_000).map(|row| Some(generate_vector(0.5 + (row % 101) as f32 / 100.0))).collect();
    let fixture = Fixture::new(VectorSpace::new(64, Metric::L2), rows, 32_000);
    for scale in [0.1, 1.0, 2.0, 4.0, 100.0] {
        let recall = measure_query_recall(&fixture, || generate_vector(scale));
        assert!(recall >= 0.95, "recall {recall} at scale {scale}");
    }
}

/// No calibration query has its best row in the tight cluster, because the other rows surround it.
#[test]
fn recall_holds_inside_a_large_tight_cluster() {
    for (dimensions, metric) in [(64, Metric::Cosine), (64, Metric::L2), (192, Metric::Cosine)] {
        let mut tight = Generator::new(Distribution::Offset, dimensions, 10);
        let mut scattered = Generator::new(Distribution::Uniform, dimensions, 11);
        let rows = [scattered.generate_rows(2000), tight.generate_rows(18_000)].concat();
        let fixture = Fixture::new(VectorSpace::new(dimensions, metric), rows, 20_000);
        let recall = measure_query_recall(&fixture, || tight.generate_vector());
        assert!(recall >= 0.95, "recall {recall} for {metric:?} at {dimensions} dimensions");
    }
}

/// Most groups have no centroid of their own, and k-means puts their rows into one cluster near the origin.
#[test]
fn recall_holds_for_many_small_groups_of_varied_norm() {
    let mut generator = Generator::new(Distribution::Uniform, 768, 15);
    let mut generate_group = |_| (generator.generate_vector(), generator.random.random_range(-1.5..0.9f32).exp());
    let groups: Vec<_> = (0..3000).map(&mut generate_group).collect();
    let mut generate_vector = || {
        let (center, radius) = &groups[3000f32.powf(generator.random.random()) as usize - 1];
        let scale = (0.3 * generator.random.sample::<f32, _>(StandardNormal)).exp();
        let add_noise = |(center, noise): (&f32, f32)| scale * (center + radius * noise);
        center.iter().zip(generator.generate_vector()).map(add_noise).collect::<Vec<f32>>()
    };
    let rows: Vec<Row> = (0..32_000).map(|_| Some(generate_vector())).collect();
    for metric in [Metric::Dot, Metric::L2] {
        let fixture = Fixture::new(VectorSpace::new(768, metric), rows.clone(), 12_000);
        let recall = (0..4).map(|_| measure_query_recall(&fixture, &mut generate_vector)).sum::<f64>() / 4.0;
        println!("{metric:?}: recall {recall:.3}");
        assert!(recall >= 0.95, "recall {recall} for {metric:?}");
    }
}

#[test]
fn recall_holds_if_the_row_filter_rejects_most_rows() {
    let mut generator = Generator::new(Distribution::Anisotropic, 64, 12);
    let fixture = Fixture::new(VectorSpace::new(64, Metric::Cosine), generator.generate_rows(32_000), 32_000);
    for divisor in [3, 100, 5000] {
        let is_matching: &Vec<bool> = &(0..32_000).map(|row| row % divisor == 0).collect();
        let recalls = (0..QUERY_COUNT).map(|_| {
            let query = &generator.generate_vector();
            let request = Request { query, limit: 10, rows: 0..24_000, is_matching: &[true; 32_000] };
            let hits = fixture.run_filtered_search(&request, false, Some(&|_, row| row % divisor == 0)).0;
            fixture.check_hits(&Request { is_matching, ..request }, &hits)
        });
        let recall = recalls.sum::<f64>() / QUERY_COUNT as f64;
        assert!(recall >= 0.95, "recall {recall} for one in {divisor} rows");
    }
}

#[test]
fn hits_do_not_depend_on_earlier_searches() {
    let mut generator = Generator::new(Distribution::Sparse, 64, 13);
    let fixture = Fixture::new(VectorSpace::new(64, Metric::Cosine), generator.generate_rows(16_000), 16_000);
    let queries = generator.generate_rows(300);
    let run_searches = || {
        let create_request = |query| Request { query, limit: 10, rows: 0..12_000, is_matching: &[true; 16_000] };
        queries.iter().flatten().map(|query| fixture.run_search(&create_request(query), false)).collect::<Vec<_>>()
    };
    assert!(run_searches() == run_searches());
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

/// The first tenant has only lists. The second has codes as well, which follow the omitted ones of the first.
#[test]
fn a_search_for_many_of_few_rows_scans_their_codes() {
    let mut generator = Generator::new(Distribution::Offset, 64, 14);
    let rows = generator.generate_rows(52_000);
    for metric in ALL_METRICS {
        let fixture =
            Fixture { prefers_lists: false, ..Fixture::new(VectorSpace::new(64, metric), rows.clone(), 33_001) };
        let mut recall_sum = 0.0;
        for (rows, code_count) in [(0..33_001, 0), (33_001..39_000, 5999)].into_iter().cycle().take(QUERY_COUNT) {
            let request =
                Request { query: &generator.generate_vector(), limit: 50, rows, is_matching: &[true; 52_000] };
            let (hits, counters) = fixture.run_search(&request, false);
            assert_eq!((counters.code_count, counters.list_row_count > 0), (code_count, code_count == 0));
            recall_sum += fixture.check_hits(&request, &hits);
        }
        assert!(recall_sum >= 0.95 * QUERY_COUNT as f64, "recall sum {recall_sum} for {metric:?}");
    }
}

#[test]
fn stored_lists_are_the_same_on_every_cpu() {
    for instruction_set in InstructionSet::iterate_supported() {
        let space = VectorSpace::new(40, Metric::Cosine).with_instruction_set(instruction_set);
        // The footer holds the version.
        for (version, expected) in [(FormatVersion::V2, 9108609201663511341), (FormatVersion::V3, 1002039105116624522)]
        {
            let hash = xxh3_64(&write_versioned_section(space, version, &generate_mixed_rows(), 4099));
            assert_eq!(hash, expected, "{instruction_set}: a change of these bytes needs a new format version");
        }
    }
}
