//! Searches of one tenant's vectors in memory.

use raftsearch_model::Metric;
use raftsearch_vector::{
    InstructionSet, SearchCounters, TenantVectors, TenantVectorsWriter, VectorHit, VectorSearch, VectorSpace,
};
use rand::prelude::*;

use crate::distributions::{ALL_DISTRIBUTIONS, Distribution, Generator};
use crate::fixture::{ALL_METRICS, Fixture, Request, Row, SEGMENT};

/// The rows of the segment of a fixture, in an index. Its memtable is not searched.
struct Tenant {
    fixture: Fixture,
    vectors: TenantVectors,
}

fn build_vectors(space: VectorSpace, rows: &[Row]) -> Option<TenantVectors> {
    let mut writer = TenantVectorsWriter::new(space, rows.len());
    // The first tenant moves the second away from the start of their memory.
    for rows in [&rows[..rows.len().min(3)], rows] {
        writer.push_tenant(rows.len() as u32, |row| Ok::<_, ()>(rows[row as usize].as_deref())).unwrap();
    }
    writer.finish().0.pop().unwrap()
}

impl Tenant {
    fn new(space: VectorSpace, mut rows: Vec<Row>) -> Self {
        let (vectors, row_count) = (build_vectors(space, &rows).unwrap(), rows.len());
        rows.resize((row_count * 4).div_ceil(3), None);
        // Small tenants get no lists, which the segment does not need.
        let fixture = Fixture::new(space, rows, 1000);
        assert_eq!(fixture.segment.get_row_count() as usize, row_count);
        Self { fixture, vectors }
    }

    fn create_request<'a>(&self, query: &'a [f32], limit: usize, is_matching: &'a [bool]) -> Request<'a> {
        Request { query, limit, rows: 0..self.fixture.segment.get_row_count(), is_matching }
    }

    /// `lane_rows` tells which rows the lane mask has, and `is_accepted` is the row filter.
    fn run_search(
        &self,
        request: &Request,
        lane_rows: Option<&[bool]>,
        is_accepted: Option<&[bool]>,
    ) -> (Vec<VectorHit>, SearchCounters) {
        // The bits beyond the rows stay set, because the search must ignore them.
        let mut mask = vec![u64::MAX; request.is_matching.len().div_ceil(64)];
        (0..).zip(request.is_matching).for_each(|(row, &flag)| mask[row / 64] ^= u64::from(!flag) << (row % 64));
        let mut lane_mask = Vec::new();
        if let Some(flags) = lane_rows {
            lane_mask.resize(self.vectors.count_lane_words(), 0);
            self.vectors.set_lanes(request.rows.clone().filter(|&row| flags[row as usize]), &mut lane_mask);
        }
        let read_vector = |row| {
            assert!(request.is_matching[row as usize], "the vector of row {row} is not in the mask");
            self.fixture.segment.read_stored_vector(row)
        };
        let filter = |_, row: u32| is_accepted.is_none_or(|flags| flags[row as usize]);
        let mut search = VectorSearch::new(self.fixture.space, request.query, request.limit, false);
        is_accepted.inspect(|_| search.set_row_filter(&filter));
        let mask = request.is_matching.contains(&false).then_some(&mask[..]);
        search.add_tenant_vectors(SEGMENT, &self.vectors, mask, &lane_mask, &read_vector).unwrap();
        search.finish_with_counters().unwrap()
    }

    /// Returns the mean recall@10 of `queries`, and the mean share of the rows whose signs were scanned.
    fn measure_recall(&self, queries: &[Vec<f32>], is_matching: &[bool]) -> (f64, f64) {
        let (mut recall_sum, mut scanned_count) = (0.0, 0);
        for query in queries {
            let request = self.create_request(query, 10, is_matching);
            let (hits, counters) = self.run_search(&request, None, None);
            recall_sum += self.fixture.check_hits(&request, &hits);
            scanned_count += counters.list_row_count;
        }
        (recall_sum / queries.len() as f64, scanned_count as f64 / (queries.len() * is_matching.len()) as f64)
    }
}

#[test]
fn recall_is_high_for_every_distribution_metric_and_filter() {
    const ROW_COUNT: usize = 9000;
    let mut recalls = Vec::new();
    for (seed, distribution) in (0..).zip(ALL_DISTRIBUTIONS) {
        for (metric, dimensions) in ALL_METRICS.into_iter().zip([64, 40, 130].into_iter().cycle().skip(seed as usize)) {
            let mut generator = Generator::new(distribution, dimensions, seed);
            let tenant = Tenant::new(VectorSpace::new(dimensions, metric), generator.generate_rows(ROW_COUNT));
            let queries: Vec<_> = (0..60).map(|_| generator.generate_vector()).collect();
            let rows = tenant.fixture.rows.iter().flatten();
            let scores: Vec<_> = rows.map(|row| tenant.fixture.space.compute_score(&queries[0], row)).collect();
            let mut sorted_scores = scores.clone();
            sorted_scores.sort_by(f64::total_cmp);
            let filters = [
                ("none", vec![true; ROW_COUNT]),
                ("random", (0..ROW_COUNT).map(|_| generator.random.random_bool(0.15)).collect()),
                ("region", scores.iter().map(|&score| score <= sorted_scores[ROW_COUNT / 4]).collect()),
            ];
            for (name, is_matching) in filters {
                let (recall, _) = tenant.measure_recall(&queries, &is_matching);
                recalls.push((recall, distribution, metric, name));
            }
        }
    }
    recalls.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mean = recalls.iter().map(|case| case.0).sum::<f64>() / recalls.len() as f64;
    assert!(recalls[0].0 >= 0.95 && mean >= 0.98, "mean {mean}, lowest {:.3?}", &recalls[..5]);
}

#[test]
fn query_in_a_cluster_scans_fewer_blocks_than_one_outside() {
    let mut generator = Generator::new(Distribution::Clustered, 64, 1);
    let tenant = Tenant::new(VectorSpace::new(64, Metric::Cosine), generator.generate_rows(30_000));
    let [(inner_recall, inner_share), (outer_recall, outer_share)] =
        [generator, Generator::new(Distribution::Uniform, 64, 2)].map(|mut generator| {
            let queries: Vec<_> = (0..100).map(|_| generator.generate_vector()).collect();
            tenant.measure_recall(&queries, &[true; 30_000])
        });
    assert!(inner_recall >= 0.97 && outer_recall >= 0.97, "recalls {inner_recall} and {outer_recall}");
    assert!(inner_share < 0.04 && outer_share > 2.0 * inner_share, "shares {inner_share} and {outer_share}");
}

#[test]
fn hits_are_complete_and_equal_with_any_lane_mask_and_instruction_set() {
    for (seed, row_count) in (0..).zip([1, 100, 500, 3000, 12_000]) {
        let (metric, dimensions) = (ALL_METRICS[seed as usize % 3], [64, 100][seed as usize % 2]);
        let mut generator = Generator::new(Distribution::Clustered, dimensions, seed);
        let mut rows = generator.generate_rows(row_count);
        rows.iter_mut().skip(1).step_by(7).for_each(|row| *row = None);
        let create_tenant =
            |set| Tenant::new(VectorSpace::new(dimensions, metric).with_instruction_set(set), rows.clone());
        let tenants: Vec<_> = InstructionSet::iterate_supported().map(create_tenant).collect();
        for (limit, selectivity) in [(1, 1.0), (10, 0.95), (9, 0.3), (50, 0.1), (10, 0.005), (700, 0.9), (20_000, 0.5)]
        {
            let query = generator.generate_vector();
            let mut draw_flags =
                |share| (0..row_count).map(|_| generator.random.random_bool(share)).collect::<Vec<_>>();
            let (in_mask, is_accepted, is_stale) = (draw_flags(selectivity), draw_flags(0.2), draw_flags(0.3));
            let request = tenants[0].create_request(&query, limit, &in_mask);
            for is_accepted in [None, Some(&is_accepted[..])] {
                let expected = tenants[0].run_search(&request, None, is_accepted).0;
                let is_matching: Vec<_> =
                    (0..row_count).map(|row| in_mask[row] && is_accepted.is_none_or(|flags| flags[row])).collect();
                tenants[0].fixture.check_hits(&tenants[0].create_request(&query, limit, &is_matching), &expected);
                let superset: Vec<_> =
                    in_mask.iter().zip(&is_stale).map(|(in_mask, is_stale)| in_mask | is_stale).collect();
                for (tenant, lane_rows) in tenants.iter().flat_map(|it| [(it, &in_mask), (it, &superset)]) {
                    let hits = tenant.run_search(&request, Some(lane_rows), is_accepted).0;
                    assert_eq!(hits, expected, "{row_count} rows, limit {limit}, selectivity {selectivity}");
                }
            }
        }
    }
}

#[test]
fn extreme_queries_and_equal_rows_get_the_best_hits() {
    const ROW_COUNT: usize = 3000;
    for metric in ALL_METRICS {
        let mut generator = Generator::new(Distribution::Uniform, 64, 3);
        let direction = generator.generate_vector();
        for rows in [generator.generate_rows(ROW_COUNT), vec![Some(direction.clone()); ROW_COUNT]] {
            let tenant = Tenant::new(VectorSpace::new(64, metric), rows);
            for scale in [0.0, 1e-38, 1e-25, 1.0, -1.0, 1e13, 1e30] {
                let query: Vec<_> = direction.iter().map(|component| component * scale).collect();
                let request = tenant.create_request(&query, 10, &[true; ROW_COUNT]);
                let recall = tenant.fixture.check_hits(&request, &tenant.run_search(&request, None, None).0);
                assert!(recall >= 0.8, "recall {recall} for {metric:?} at scale {scale}");
            }
        }
    }
}

#[test]
fn tenant_has_no_vectors_unless_all_can_be_quantized() {
    let create_rows =
        |dimensions, last: Option<f32>| vec![Some(vec![1.0; dimensions]), last.map(|it| vec![it; dimensions])];
    assert!(build_vectors(VectorSpace::new(64, Metric::Dot), &create_rows(64, None)).is_some());
    assert!(build_vectors(VectorSpace::new(64, Metric::Dot), &create_rows(64, Some(1e20))).is_none());
    assert!(build_vectors(VectorSpace::new(64, Metric::Cosine), &create_rows(64, Some(0.0))).is_none());
    assert!(build_vectors(VectorSpace::new(16, Metric::Dot), &create_rows(16, None)).is_none());
    assert!(build_vectors(VectorSpace::new(64, Metric::Dot), &[None, None]).is_none());
}
