//! Measures, while the index is built, how far below the [predicted score](super::ScoreModel) the blocks of hits lie.
//!
//! The queries are those of [a segment's calibration](crate::lists): the offsets of sampled rows, and the rows themselves.
//! Each gets its true hits in all rows and in two samples of them, which stand for longer rankings and for filters.

use bytemuck::{Pod, Zeroable};

use super::score_model::approximate_log2;
use super::{ListGroup, ScoreModel};
use crate::kernels::InstructionSet;
use crate::lists::{ByteRows, CentroidCodes, CentroidQuery, EncodedLists, RowLocation};
use crate::space::compute_squared_norm;

/// The hits of a query in each level. Level `l` has one in 2^([`LEVEL_BITS`] × `l`) rows.
const HIT_COUNT: usize = 8;
const LEVEL_COUNT: usize = 3;
const LEVEL_BITS: usize = 4;

/// Within these bounds, each set has as many queries as the square root of the row count.
const MIN_QUERY_COUNT: usize = 128;
const MAX_QUERY_COUNT: usize = 512;

/// The share of the hits that the scanned blocks hold, for the offsets and for the rows. A row is part of its own
/// centroid, and so easier than a new query.
const RECALLS: [f32; 2] = [0.982, 0.988];

/// Below [`HIT_COUNT`], the offsets need this many deviations less for each halving of the rank, down to the last rank.
/// The rows need no less, because their best hits are as likely as the others to be in a group without its own centroid.
const DEVIATIONS_PER_HALVING: f32 = 0.04;
const MIN_RANK: f32 = 0.25;

/// No calibration asks for less, so that a search can go deeper by multiplying the deviations.
const MIN_DEVIATIONS: f32 = 1.0;

/// For both sets of queries and each level: a block is scanned if this many of its deviations reach the predicted score.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Calibration {
    deviations: [[f32; LEVEL_COUNT]; 2],
}

impl Calibration {
    /// Makes a search scan every block.
    pub(super) const NONE: Self = Self { deviations: [[f32::INFINITY; LEVEL_COUNT]; 2] };

    /// Returns the rank whose score to predict, and the deviations, for a search of the best `rank` of `row_count` rows.
    /// Returns `None` if it must scan every block.
    #[inline(always)]
    pub fn find_limits(&self, rank: f32, row_count: usize) -> Option<(f32, f32)> {
        let halvings = approximate_log2(rank.max(MIN_RANK) / HIT_COUNT as f32);
        let position = (halvings / LEVEL_BITS as f32).clamp(0.0, (LEVEL_COUNT - 1) as f32);
        let level = (position as usize).min(LEVEL_COUNT - 2);
        let [offsets, rows] = self
            .deviations
            .map(|values| values[level] + (values[level + 1] - values[level]) * (position - level as f32));
        let deviations = rows.max(offsets + DEVIATIONS_PER_HALVING * halvings.min(0.0));
        let is_limited = offsets.is_finite() && rows.is_finite() && rank * 8.0 < row_count as f32;
        is_limited.then_some((rank.max(HIT_COUNT as f32), deviations))
    }
}

/// The best rows of one query so far, by descending score.
#[derive(Clone, Copy)]
struct Hits {
    scores: [f32; HIT_COUNT],
    blocks: [u32; HIT_COUNT],
}

impl Hits {
    fn insert(&mut self, score: f32, block: u32) {
        let index = self.scores.iter().filter(|&&other| other >= score).count();
        self.scores.copy_within(index..HIT_COUNT - 1, index + 1);
        self.blocks.copy_within(index..HIT_COUNT - 1, index + 1);
        (self.scores[index], self.blocks[index]) = (score, block);
    }
}

/// Collects the queries while the lists are encoded.
pub(super) struct Calibrator<'a> {
    rows: &'a ByteRows,
    bias_weight: f32,
    /// One in this many rows yields two adjacent queries: its offset and its residual.
    stride: usize,
    codes: CentroidCodes,
    /// The following have one element for each query.
    queries: Vec<CentroidQuery>,
    steps: Vec<f32>,
    /// The rows that are no hits: the cluster of an offset, and the complement of the index of a row.
    exclusions: Vec<u32>,
}

impl<'a> Calibrator<'a> {
    pub fn new(rows: &'a ByteRows, has_biases: bool) -> Self {
        let row_count = rows.rows.len();
        let stride = row_count.div_ceil(row_count.isqrt().clamp(MIN_QUERY_COUNT, MAX_QUERY_COUNT)) | 1;
        let codes = CentroidCodes::new(rows.length, 2 * row_count.div_ceil(stride));
        let (queries, steps, exclusions) = Default::default();
        Self { rows, bias_weight: f32::from(has_biases), stride, codes, queries, steps, exclusions }
    }

    /// Takes the row at `index` as queries, if it is in the sample.
    #[inline(always)]
    pub fn add_row(&mut self, index: usize, cluster: u32, offset: &[f32]) {
        if !index.is_multiple_of(self.stride) {
            return;
        }
        let scale =
            f64::from(self.rows.norms[index]) / compute_squared_norm(offset).sqrt().max(f32::MIN_POSITIVE.into());
        let scaled_offset: Vec<_> = offset.iter().map(|&component| (f64::from(component) * scale) as f32).collect();
        let mut residual = vec![0.0; offset.len()];
        self.rows.add_residual(index, &mut residual);
        for (mut query, exclusion) in [(scaled_offset, cluster), (residual, !(index as u32))] {
            self.steps.push(self.codes.quantize_centroid(self.queries.len(), &mut query));
            self.queries.push(CentroidQuery::new(&query));
            self.exclusions.push(exclusion);
        }
    }

    /// `locations` has the location of each row in `lists`.
    #[inline(always)]
    pub fn finish(
        &self,
        instruction_set: InstructionSet,
        lists: &EncodedLists,
        list_groups: &[ListGroup],
        locations: &[RowLocation],
    ) -> Calibration {
        let level_hits = self.find_hits(instruction_set, locations);
        let block_lists: Vec<u32> = lists.header.layer_lengths.iter().flat_map(|&length| 0..length).collect();
        let (mut list_scores, mut distances) = (Vec::new(), <[[Vec<f32>; LEVEL_COUNT]; 2]>::default());
        for (index, query) in self.queries.iter().enumerate().filter(|(_, query)| query.deviation.is_normal()) {
            query.compute_list_scores(instruction_set, &lists.centroids.lines, &mut list_scores);
            let model = ScoreModel::new(list_groups, &list_scores, query.deviation, 1.0);
            for (level, (hits, distances)) in level_hits.iter().zip(&mut distances[index % 2]).enumerate() {
                let score = model.predict_score((HIT_COUNT << (LEVEL_BITS * level)) as f32);
                for block in hits[index].blocks.into_iter().filter(|&block| block != u32::MAX).map(|it| it as usize) {
                    let mean = lists.gains[block].to_f32() * list_scores.as_flattened()[block_lists[block] as usize]
                        + lists.biases.get(block).map_or(0.0, |bias| bias.to_f32());
                    distances
                        .push(((score - mean) / (lists.radii[block].to_f32() * query.deviation)).max(MIN_DEVIATIONS));
                }
            }
        }
        let find_quantile = |distances: &mut Vec<f32>, recall: f32| match (distances.len() as f32 * recall) as usize {
            0 => f32::INFINITY,
            index => *distances.select_nth_unstable_by(index, f32::total_cmp).1,
        };
        Calibration {
            deviations: [0, 1].map(|set| distances[set].each_mut().map(|it| find_quantile(it, RECALLS[set]))),
        }
    }

    /// Returns the hits of each query in each level.
    #[inline(always)]
    fn find_hits(&self, instruction_set: InstructionSet, locations: &[RowLocation]) -> [Vec<Hits>; LEVEL_COUNT] {
        let count = self.queries.len();
        let mut hits = vec![Hits { scores: [f32::NEG_INFINITY; HIT_COUNT], blocks: [u32::MAX; HIT_COUNT] }; count];
        let (mut thresholds, mut levels) = (vec![f32::NEG_INFINITY; count], <[Vec<Hits>; LEVEL_COUNT]>::default());
        for (level, level_hits) in levels.iter_mut().enumerate().rev() {
            let get_level = |index: u32| (index.trailing_zeros() as usize / LEVEL_BITS).min(LEVEL_COUNT - 1);
            let added_rows: Vec<u32> = (0..locations.len() as u32).filter(|&index| get_level(index) == level).collect();
            self.rows.visit_products(
                instruction_set,
                &added_rows,
                &self.codes,
                #[inline(always)]
                |row| {
                    let (products, steps, thresholds) =
                        (&row.products[..count], &self.steps[..count], &mut thresholds[..count]);
                    let bias = self.rows.get_bias(row.index as usize) * self.bias_weight;
                    let compute_score = |query: usize| row.scale_product(products[query]) * steps[query] + bias;
                    // Few rows are a hit so far of any query, and this loop stores nothing.
                    let mut better_count = 0;
                    for (query, &threshold) in thresholds.iter().enumerate() {
                        better_count += u32::from(compute_score(query) > threshold);
                    }
                    let RowLocation { cluster, block } = locations[row.index as usize];
                    for query in 0..if better_count > 0 { count } else { 0 } {
                        let score = compute_score(query);
                        if score > thresholds[query] && ![cluster, !row.index].contains(&self.exclusions[query]) {
                            hits[query].insert(score, block);
                            thresholds[query] = hits[query].scores[HIT_COUNT - 1];
                        }
                    }
                },
            );
            level_hits.clone_from(&hits);
        }
        levels
    }
}
