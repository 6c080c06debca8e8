//! Scores, ties, limits and extreme values.

use proptest::prelude::*;
use raftsearch_model::Metric;
use raftsearch_vector::{InstructionSet, MAX_DIMENSIONS, VectorSearch, VectorSpace};
use rand::Rng;

use crate::distributions::{ALL_DISTRIBUTIONS, Distribution, Generator};
use crate::fixture::{ALL_METRICS, Fixture, MEMTABLE, Request, SEGMENT};

#[test]
fn scores_follow_their_definitions() {
    for dimensions in [1, 15, 16, 100, MAX_DIMENSIONS] {
        let mut generator = Generator::new(Distribution::VariedNorm, dimensions, 1);
        let (query, vector) = (generator.generate_vector(), generator.generate_vector());
        let sum_terms = |compute_term: fn(f64, f64) -> f64| -> f64 {
            query.iter().zip(&vector).map(|(&left, &right)| compute_term(left.into(), right.into())).sum()
        };
        let dot = sum_terms(|left, right| left * right);
        let cosine = dot / sum_terms(|left, _| left * left).sqrt() / sum_terms(|_, right| right * right).sqrt();
        let l2 = -sum_terms(|left, right| (left - right).powi(2));
        for (metric, expected) in [(Metric::Cosine, cosine), (Metric::Dot, dot), (Metric::L2, l2)] {
            let actual = VectorSpace::new(dimensions, metric).compute_score(&query, &vector);
            assert!((actual - expected).abs() <= 1e-11 * expected.abs(), "{metric:?}: {actual}, expected {expected}");
        }
    }
}

#[test]
fn all_identical_vectors_at_the_cutoff_are_returned() {
    for metric in ALL_METRICS {
        let mut generator = Generator::new(Distribution::Uniform, 64, 1);
        let (mut rows, query) = (generator.generate_rows(5000), generator.generate_vector());
        rows.iter_mut().step_by(5).for_each(|row| *row = Some(query.clone()));
        let fixture = Fixture::new(VectorSpace::new(64, metric), rows, 5000);
        let request = Request { query: &query, limit: 10, rows: 0..5000, is_matching: &[true; 5000] };
        let (hits, _) = fixture.run_search(&request, false);
        assert_eq!(hits.len(), 1000);
        assert_eq!(hits, fixture.compute_expected_hits(&request));
    }
}

#[test]
fn extreme_magnitudes_lose_no_hits() {
    let scales = [0.0, 1e-44, 1e-30, 1e-22, 1e-15, 1.0, 1e14, 1e20, f32::MAX];
    let scale_vector = |vector: Vec<f32>, scale: f32| vector.iter().map(|component| component * scale).collect();
    let mut generator = Generator::new(Distribution::Uniform, 40, 1);
    for metric in ALL_METRICS {
        for row_scales in scales.chunks(1).chain([&scales[1..7], &scales[..]]) {
            let rows = row_scales.iter().cycle().take(1500);
            let rows = rows.map(|&scale| Some(scale_vector(generator.generate_vector(), scale))).collect();
            let fixture = Fixture::new(VectorSpace::new(40, metric), rows, 1500);
            for query_scale in scales {
                let query: Vec<f32> = scale_vector(generator.generate_vector(), query_scale);
                let request = Request { query: &query, limit: 20, rows: 0..1500, is_matching: &[true; 1500] };
                let (hits, _) = fixture.run_search(&request, false);
                let recall = fixture.check_hits(&request, &hits);
                assert!(hits.iter().all(|hit| hit.score.is_finite()));
                assert!(recall >= 0.9, "recall {recall}: {metric:?}, rows {row_scales:?}, query {query_scale}");
            }
        }
    }
}

#[test]
fn rows_that_do_not_exist_are_errors() {
    let rows = Generator::new(Distribution::Uniform, 64, 1).generate_rows(80);
    let fixture = Fixture::new(VectorSpace::new(64, Metric::Dot), rows, 80);
    let mut search = VectorSearch::new(fixture.space, &[1.0; 64], 5, false);
    let error = search.add_segment(SEGMENT, &fixture.segment, 50..61, None).unwrap_err();
    assert_eq!(error.source, SEGMENT);
    assert!(error.to_string().contains("rows 50..61 exceed the vector row count 60"), "{error}");
    assert_eq!(search.add_memtable(MEMTABLE, &fixture.memtable, &[1 << 20]).unwrap_err().source, MEMTABLE);
    assert!(fixture.segment.get_vector(60).is_err() && fixture.segment.get_vector(u32::MAX).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(150))]

    #[test]
    fn any_search_agrees_with_brute_force(
        seed: u64,
        distribution in prop::sample::select(&ALL_DISTRIBUTIONS[..]),
        metric in prop::sample::select(&ALL_METRICS[..]),
        dimensions in prop_oneof![1usize..20, 20usize..200],
        row_count in prop_oneof![0u32..50, 0u32..3500],
        tenant_size in prop_oneof![1usize..70, 1usize..3000],
        limit in prop_oneof![0usize..20, 0usize..1500, Just(usize::MAX)],
        selectivity in prop_oneof![Just(1.0), 0.0..1.0, 0.0..0.05],
        vector_share in prop_oneof![Just(1.0), 0.0..1.0],
    ) {
        let mut generator = Generator::new(distribution, dimensions, seed);
        let (mut rows, query) = (generator.generate_rows(row_count as usize), generator.generate_vector());
        let random = &mut generator.random;
        rows.iter_mut().filter(|_| !random.random_bool(vector_share)).for_each(|row| *row = None);
        let is_matching: Vec<bool> = rows.iter().map(|_| random.random_bool(selectivity)).collect();
        let range = random.random_range(0..=row_count / 3)..row_count - random.random_range(0..=row_count / 5);
        let request = Request { query: &query, limit, rows: range, is_matching: &is_matching };
        let mut fixture = Fixture::new(VectorSpace::new(dimensions, metric), rows, tenant_size);

        let boundary = fixture.segment.get_row_count();
        for (index, expected) in (0u32..).zip(&fixture.rows) {
            let actual = match index.checked_sub(boundary) {
                None => fixture.segment.get_vector(index).unwrap(),
                Some(row) => fixture.memtable.get_vector(row),
            };
            prop_assert_eq!(actual, expected.as_deref().map(Into::into));
        }

        let expected = fixture.compute_expected_hits(&request);
        let approximate = fixture.run_search(&request, false);
        fixture.check_hits(&request, &approximate.0);
        for instruction_set in InstructionSet::iterate_supported() {
            fixture.space = fixture.space.with_instruction_set(instruction_set);
            prop_assert_eq!(&fixture.run_search(&request, true).0, &expected);
            prop_assert_eq!(&fixture.run_search(&request, false), &approximate);
        }

        // The same condition as a row filter instead of a mask.
        let row_filter = |source, row| is_matching[fixture.get_row_index(source, row)];
        let all_rows = vec![true; is_matching.len()];
        for exact in [false, true] {
            let unmasked = Request { is_matching: &all_rows, rows: request.rows.clone(), ..request };
            let (hits, _) = fixture.run_filtered_search(&unmasked, exact, Some(&row_filter));
            fixture.check_hits(&request, &hits);
            prop_assert!(!exact || hits == expected);
        }
    }
}
