//! The ranking of segments that exceed the memory, against brute force.

use raftsearch_model::{FormatVersion, Metric};
use raftsearch_vector::{InstructionSet, VectorSpace};
use rand::Rng;

use crate::distributions::{ALL_DISTRIBUTIONS, Distribution, Generator};
use crate::fixture::{ALL_METRICS, Fixture, Request, Row};

const DIMENSIONS: usize = 192;
const QUERY_COUNT: usize = 25;

/// Returns the mean recall, and the mean number of scored documents.
fn measure_searches(fixture: &Fixture, generator: &mut Generator, limit: usize, is_matching: &[bool]) -> (f64, usize) {
    let (mut recall_sum, mut scored_count) = (0.0, 0);
    for _ in 0..QUERY_COUNT {
        let query = &generator.generate_vector();
        let request = Request { query, limit, rows: 0..fixture.rows.len() as u32, is_matching };
        let (hits, count) = fixture.rank_by_estimates(&request, 1);
        recall_sum += fixture.check_hits(&request, &hits);
        scored_count += count;
    }
    (recall_sum / QUERY_COUNT as f64, scored_count / QUERY_COUNT)
}

#[test]
fn recall_holds_for_every_distribution_metric_and_selectivity() {
    for distribution in ALL_DISTRIBUTIONS {
        let mut generator = Generator::new(distribution, DIMENSIONS, 4);
        let rows = generator.generate_rows(8000);
        for metric in ALL_METRICS {
            // The first tenant has lists, and the second only codes.
            let fixture = Fixture::new(VectorSpace::new(DIMENSIONS, metric), rows.clone(), 5000);
            let results = [(10, 1.0), (10, 0.3), (10, 0.03), (10, 0.002), (50, 1.0)].map(|(limit, selectivity)| {
                let is_matching = Vec::from_iter(rows.iter().map(|_| generator.random.random_bool(selectivity)));
                measure_searches(&fixture, &mut generator, limit, &is_matching)
            });
            println!("{distribution:?}, {metric:?}: recalls and scored documents {results:.3?}");
            assert!(results.iter().all(|&(recall, _)| recall >= 0.97), "{distribution:?}, {metric:?}: {results:?}");
        }
    }
}

#[test]
fn recall_holds_with_the_lists_of_version_5() {
    let mut generator = Generator::new(Distribution::Clustered, DIMENSIONS, 9);
    let rows = generator.generate_rows(8000);
    for metric in ALL_METRICS {
        let fixture =
            Fixture::create_versioned(VectorSpace::new(DIMENSIONS, metric), FormatVersion::V5, rows.clone(), 5000);
        assert!(measure_searches(&fixture, &mut generator, 10, &[true; 8000]).0 >= 0.97, "{metric:?}");
    }
}

#[test]
fn recall_holds_if_the_matches_are_adjacent_or_far_from_the_query() {
    let mut generator = Generator::new(Distribution::Anisotropic, DIMENSIONS, 5);
    let fixture = Fixture::new(VectorSpace::new(DIMENSIONS, Metric::Cosine), generator.generate_rows(16_000), 16_000);
    let is_adjacent = Vec::from_iter((0..16_000).map(|row| (7100..7400).contains(&row)));
    assert!(measure_searches(&fixture, &mut generator, 10, &is_adjacent).0 >= 0.97);
    let recalls = (0..QUERY_COUNT).map(|_| {
        let query = &generator.generate_vector();
        let is_distant = |row: &Row| fixture.space.compute_score(query, row.as_ref().unwrap()) < -0.3;
        let is_matching = &Vec::from_iter(fixture.rows.iter().map(is_distant));
        let request = Request { query, limit: 10, rows: 0..12_000, is_matching };
        fixture.check_hits(&request, &fixture.rank_by_estimates(&request, 1).0)
    });
    let recall = recalls.sum::<f64>() / QUERY_COUNT as f64;
    assert!(recall >= 0.95, "recall {recall}");
}

/// The rows of a document are similar, so a few documents fill the pool of the first pass.
#[test]
fn documents_of_many_rows_are_found_in_further_passes() {
    const ROWS_PER_DOCUMENT: usize = 100;
    let mut generator = Generator::new(Distribution::Uniform, DIMENSIONS, 6);
    let centers = generator.generate_rows(80);
    let mut add_noise = |center: &Row| {
        let noise = generator.generate_vector();
        Some(Vec::from_iter(center.iter().flatten().zip(noise).map(|(center, noise)| center + 0.1 * noise)))
    };
    let rows = Vec::from_iter((0..8000).map(|row| add_noise(&centers[row / ROWS_PER_DOCUMENT])));
    for metric in ALL_METRICS {
        let fixture = Fixture::new(VectorSpace::new(DIMENSIONS, metric), rows.clone(), 5000);
        let mut found_count = 0;
        for query in centers.iter().flatten().take(QUERY_COUNT) {
            let score_row = |row: &Row| fixture.space.compute_score(query, row.as_ref().unwrap());
            let score_document = |rows: &[Row]| rows.iter().map(score_row).fold(f64::MIN, f64::max);
            let mut expected = Vec::from_iter(rows.chunks(ROWS_PER_DOCUMENT).map(score_document));
            expected.sort_by(|left, right| right.total_cmp(left));
            let request = Request { query, limit: 10, rows: 0..8000, is_matching: &[true; 8000] };
            let hits = fixture.rank_by_estimates(&request, ROWS_PER_DOCUMENT as u32).0;
            assert_eq!(hits.len(), 10);
            found_count += hits.iter().filter(|hit| expected[..10].contains(&hit.score)).count();
        }
        assert!(found_count * 100 >= QUERY_COUNT * 10 * 97, "{metric:?}: {found_count} hits were found");
    }
}

#[test]
fn absent_zero_and_huge_vectors_are_ranked_exactly() {
    let mut generator = Generator::new(Distribution::Uniform, DIMENSIONS, 7);
    let mut rows = generator.generate_rows(2000);
    rows.iter_mut().step_by(7).for_each(|row| *row = None);
    (rows[100], rows[1900]) = (Some(vec![0.0; DIMENSIONS]), Some(vec![1e30; DIMENSIONS]));
    for metric in ALL_METRICS {
        let fixture = Fixture::new(VectorSpace::new(DIMENSIONS, metric), rows.clone(), 500);
        for (component, limit) in [(0.0, 10), (1e30, 10), (1.0, 2000)] {
            let request = Request { query: &[component; DIMENSIONS], limit, rows: 0..2000, is_matching: &[true; 2000] };
            let recall = fixture.check_hits(&request, &fixture.rank_by_estimates(&request, 1).0);
            assert!(recall == 1.0 || metric == Metric::Cosine && component > 1.0, "{metric:?}, {component}: {recall}");
        }
    }
}

#[test]
fn hits_are_the_same_on_every_cpu_and_after_other_searches() {
    let mut generator = Generator::new(Distribution::Clustered, DIMENSIONS, 8);
    let (rows, queries) = (generator.generate_rows(8000), generator.generate_rows(10));
    let results = InstructionSet::iterate_supported().flat_map(|instruction_set| {
        let space = VectorSpace::new(DIMENSIONS, Metric::Cosine).with_instruction_set(instruction_set);
        let fixture = Fixture::new(space, rows.clone(), 5000);
        let create_request = |query| Request { query, limit: 10, rows: 0..8000, is_matching: &[true; 8000] };
        let run_search = |query| fixture.rank_by_estimates(&create_request(query), 1);
        [(); 2].map(|()| Vec::from_iter(queries.iter().flatten().map(|query| run_search(&query[..]))))
    });
    let results = Vec::from_iter(results);
    assert!(results.iter().all(|result| *result == results[0]));
}
