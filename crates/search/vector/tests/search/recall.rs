//! Recall with default settings, and the work that it takes.

use raftsearch_model::Metric;
use raftsearch_vector::VectorSpace;
use rand::Rng;

use crate::distributions::{ALL_DISTRIBUTIONS, Distribution, Generator};
use crate::fixture::{ALL_METRICS, Fixture, Request};

const QUERY_COUNT: usize = 25;

/// Returns the mean recall@10, and the mean number of vectors read.
fn measure_searches(fixture: &Fixture, generator: &mut Generator, selectivity: f64) -> (f64, usize) {
    let is_matching: Vec<bool> = fixture.rows.iter().map(|_| generator.random.random_bool(selectivity)).collect();
    let (mut recall_sum, mut vector_count) = (0.0, 0);
    for _ in 0..QUERY_COUNT {
        let query = &generator.generate_vector();
        let request = Request { query, limit: 10, rows: 0..fixture.rows.len() as u32, is_matching: &is_matching };
        let (hits, counters) = fixture.run_search(&request, false);
        recall_sum += fixture.check_hits(&request, &hits);
        vector_count += counters.vector_count;
    }
    (recall_sum / QUERY_COUNT as f64, vector_count / QUERY_COUNT)
}

fn check_recall(dimensions: usize, row_count: usize, tenant_size: usize, selectivities: &[f64]) {
    for distribution in ALL_DISTRIBUTIONS {
        let mut generator = Generator::new(distribution, dimensions, 1);
        let rows = generator.generate_rows(row_count);
        for metric in ALL_METRICS {
            let fixture = Fixture::new(VectorSpace::new(dimensions, metric), rows.clone(), tenant_size);
            for &selectivity in selectivities {
                let (recall, vector_count) = measure_searches(&fixture, &mut generator, selectivity);
                let case = format!("{distribution:?}, {metric:?}, {dimensions} dimensions, selectivity {selectivity}");
                println!("{case}: recall {recall:.3}, {vector_count} vectors read");
                assert!(recall >= 0.97, "recall {recall} for {case}");
            }
        }
    }
}

#[test]
fn recall_holds_at_every_selectivity() {
    check_recall(64, 6000, 4000, &[1.0, 0.5, 0.1, 0.02, 0.001, 0.0]);
}

#[test]
fn recall_holds_in_tenants_too_small_for_a_center() {
    check_recall(64, 3000, 20, &[1.0]);
}

#[test]
fn recall_holds_at_few_dimensions() {
    for dimensions in [1, 2, 16, 17, 65] {
        check_recall(dimensions, 2500, 2500, &[1.0]);
    }
}

#[test]
fn recall_holds_at_many_dimensions() {
    check_recall(384, 1500, 1500, &[1.0]);
    check_recall(1000, 500, 500, &[1.0]);
}

#[test]
fn most_rows_are_rejected_by_their_codes() {
    use Distribution::*;
    let cases = [(Uniform, Metric::Cosine), (Clustered, Metric::Dot), (Offset, Metric::Cosine), (Offset, Metric::L2)];
    for (distribution, metric) in cases {
        let mut generator = Generator::new(distribution, 64, 2);
        let fixture = Fixture::new(VectorSpace::new(64, metric), generator.generate_rows(20_000), 3000);
        let query = &generator.generate_vector();
        let request = Request { query, limit: 10, rows: 0..15_000, is_matching: &[true; 20_000] };
        let (_, counters) = fixture.run_search(&request, false);
        assert_eq!(counters.code_count, 15_000);
        assert!(
            counters.byte_row_count < 800 && counters.vector_count < 30,
            "{distribution:?} {metric:?} {counters:?}"
        );
    }
}

#[test]
fn recall_holds_with_one_bit_codes() {
    for (distribution, dimensions, row_count) in
        [(Distribution::Clustered, 64, 120_000), (Distribution::Clustered, 256, 16_000)]
    {
        let mut generator = Generator::new(distribution, dimensions, 3);
        let rows = generator.generate_rows(row_count);
        let is_matching = &vec![true; row_count];
        for metric in ALL_METRICS {
            // Larger tenants would get lists.
            let fixture = Fixture::new(VectorSpace::new(dimensions, metric), rows.clone(), 3072);
            let (mut recall_sum, mut one_bit_code_count) = (0.0, 0);
            for _ in 0..QUERY_COUNT {
                let query = &generator.generate_vector();
                let request = Request { query, limit: 10, rows: 0..row_count as u32, is_matching };
                let (hits, counters) = fixture.run_search(&request, false);
                recall_sum += fixture.check_hits(&request, &hits);
                one_bit_code_count += counters.one_bit_code_count;
            }
            let recall = recall_sum / QUERY_COUNT as f64;
            println!("{distribution:?}, {metric:?}: recall {recall:.3}, {one_bit_code_count} 1-bit codes");
            assert!(recall >= 0.95 && one_bit_code_count > 0, "{distribution:?}, {metric:?}: recall {recall}");
        }
    }
}

/// The rows of a tight cluster share their code's error, so its effect shows only over many clusters.
#[test]
fn no_tight_cluster_is_systematically_missed() {
    let mut min_recall = 1.0f64;
    for seed in 0..60 {
        let mut generator = Generator::new(Distribution::TightClusters, 64, seed);
        // Each vector is followed by its negation, so that no center separates the rows of a cluster.
        let add_negation = |vector: Vec<f32>| [Some(vector.iter().map(|component| -component).collect()), Some(vector)];
        let rows = (0..2000).flat_map(|_| add_negation(generator.generate_vector())).collect();
        let fixture = Fixture::new(VectorSpace::new(64, Metric::L2), rows, 4000);
        min_recall = min_recall.min(measure_searches(&fixture, &mut generator, 1.0).0);
    }
    assert!(min_recall >= 0.97, "the worst of 60 data sets has recall {min_recall}");
}
