//! Measures, while the lists are built, which share of their blocks a search must scan.
//!
//! There are two sets of queries, and the harder one counts. The first has the offsets of sampled rows. An offset is what
//! the clustering cannot explain, as is a query from another distribution than the rows. The second has the rows
//! themselves, which are harder where small groups of similar rows have no centroid of their own.
//!
//! Level `l` has one in 2^`l` rows, so a query's best row in it stands for the best [`FIRST_RANK`] × 2^`l` of all rows.

use std::array;

use bytemuck::{Pod, Zeroable};
use raftsearch_model::Metric;

use super::centroids::CentroidCodes;
use super::clustering::ByteRows;
use super::{BlockDirectory, CentroidQuery, PRIORITY_DEVIATIONS, uses_biases};
use crate::kernels::InstructionSet;
use crate::space::compute_squared_norm;

const LEVEL_COUNT: usize = 12;
const FIRST_RANK: f32 = 1.5;

/// Within these bounds, there are twice as many queries as the square root of the row count.
const MIN_QUERY_COUNT: usize = 256;
const MAX_QUERY_COUNT: usize = 1024;

/// [`ShareTable::max_deviations`] is this times what the best rows of [`PROMISED_RECALL`] of the queries stay below.
const DEVIATION_SLACK: f32 = 1.25;

/// The share of the best rows that the scanned blocks hold, for the promised ranks and for a whole ranking.
const PROMISED_RECALL: f32 = 0.98;
const WINDOW_RECALL: f32 = 0.95;

/// Replaces [`PROMISED_RECALL`] for the rows as queries. Each is part of its own centroid, and so easier than a new query.
const ROW_RECALL: f32 = 0.992;

/// The two recalls of the table of only the rows, with which a search from the disk begins.
const INITIAL_RECALLS: [f32; 2] = [0.97, 0.9];

/// Below [`FIRST_RANK`], the share keeps falling as it does over this many levels above it, for as many halvings of the
/// rank, and by no more than [`MIN_HALVING_RATIO`] for each.
const EXTRAPOLATED_LEVELS: usize = 4;
const MIN_HALVING_RATIO: f32 = 0.85;

/// For each level, the share of the blocks that reaches each of the two recalls.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ShareTable {
    promised: [f32; LEVEL_COUNT],
    window: [f32; LEVEL_COUNT],
    /// No row is expected to exceed the mean score of its block by more standard deviations.
    pub max_deviations: f32,
    /// The share does not fall below this at any rank.
    min_share: f32,
}

impl ShareTable {
    /// Returns the share of the blocks to scan, given how many of all rows of the lists are expected to score as high
    /// as the last promised hit, and as the last hit of the ranking.
    pub fn compute_share(&self, promised_rank: f32, window_rank: f32) -> f32 {
        let promised_share = interpolate_share(&self.promised, promised_rank).max(self.min_share);
        promised_share.max(interpolate_share(&self.window, window_rank))
    }

    /// Adds the table of the rows to that of the offsets. A row's best neighbors are of its own group, and a better one
    /// is no more likely to lie in an early block, so that table is not extrapolated.
    fn merge(self, other: Self) -> Self {
        Self {
            promised: array::from_fn(|level| self.promised[level].max(other.promised[level])),
            window: array::from_fn(|level| self.window[level].max(other.window[level])),
            max_deviations: self.max_deviations.max(other.max_deviations),
            min_share: other.promised[0],
        }
    }
}

/// Uses no logarithm, whose result may differ between platforms.
fn interpolate_share(shares: &[f32; LEVEL_COUNT], rank: f32) -> f32 {
    let ratio = (shares[0] / shares[EXTRAPOLATED_LEVELS]).sqrt().sqrt().max(MIN_HALVING_RATIO);
    let get_share = |index: usize| match index.checked_sub(EXTRAPOLATED_LEVELS) {
        Some(level) => shares.get(level).copied().unwrap_or(1.0),
        None => (index..EXTRAPOLATED_LEVELS).fold(shares[0], |share, _| share * ratio),
    };
    let position = (rank / FIRST_RANK * (1 << EXTRAPOLATED_LEVELS) as f32).max(1.0);
    let index = (position as u64).ilog2() as usize;
    let fraction = (position / (1u64 << index) as f32 - 1.0).min(1.0);
    get_share(index) + (get_share(index + 1) - get_share(index)) * fraction
}

#[derive(Clone, Copy, Default)]
pub(crate) struct RowLocation {
    pub cluster: u32,
    pub block: u32,
}

/// The best row of each query.
struct BestRows {
    /// Its block in each level, or `u32::MAX` if there is none.
    blocks: [Vec<u32>; LEVEL_COUNT],
    /// Its score in level 0.
    scores: Vec<f32>,
}

/// The calibration queries, and the location of each row.
pub(super) struct Calibration<'a> {
    rows: &'a ByteRows,
    metric: Metric,
    has_biases: bool,
    locations: Vec<RowLocation>,
    /// One in this many rows yields two adjacent queries: its offset and its residual.
    stride: usize,
    codes: CentroidCodes,
    /// The following have one element for each query.
    queries: Vec<CentroidQuery>,
    steps: Vec<f32>,
    /// 1 if the query uses the biases, and otherwise 0.
    bias_weights: Vec<f32>,
    /// What does not count as a neighbor. For an offset it is the cluster, which holds the row and its duplicates. For
    /// a residual it is the complement of the row's index.
    exclusions: Vec<u32>,
}

impl<'a> Calibration<'a> {
    pub fn new(rows: &'a ByteRows, metric: Metric, has_biases: bool) -> Self {
        let row_count = rows.rows.len();
        let stride = row_count.div_ceil((2 * row_count.isqrt()).clamp(MIN_QUERY_COUNT, MAX_QUERY_COUNT)) | 1;
        let codes = CentroidCodes::new(rows.length, 2 * row_count.div_ceil(stride));
        let (queries, steps, bias_weights, exclusions) = Default::default();
        let locations = vec![RowLocation::default(); row_count];
        Self { rows, metric, has_biases, locations, stride, codes, queries, steps, bias_weights, exclusions }
    }

    /// Records the `location` and the `offset` of the row at `index`.
    #[inline(always)]
    pub fn add_row(&mut self, index: usize, location: RowLocation, offset: &[f32]) {
        self.locations[index] = location;
        if !index.is_multiple_of(self.stride) {
            return;
        }
        let norm = self.rows.norms[index];
        let scale = f64::from(norm) / compute_squared_norm(offset).sqrt().max(f32::MIN_POSITIVE.into());
        let scaled_offset = offset.iter().map(|&component| (f64::from(component) * scale) as f32).collect();
        let mut residual = vec![0.0; offset.len()];
        self.rows.add_residual(index, &mut residual);
        for (mut query, exclusion) in [(scaled_offset, location.cluster), (residual, !(index as u32))] {
            self.steps.push(self.codes.quantize_centroid(self.queries.len(), &mut query));
            self.queries.push(CentroidQuery::new(&query));
            self.bias_weights.push(f32::from(self.has_biases && uses_biases(self.metric, norm * norm)));
            self.exclusions.push(exclusion);
        }
    }

    /// Returns the table of both sets, and that of [`INITIAL_RECALLS`]. Call it after all rows have been added.
    #[inline(always)]
    pub fn measure_shares(&self, instruction_set: InstructionSet, directory: &BlockDirectory<'_>) -> [ShareTable; 2] {
        let best_rows = self.find_best_rows(instruction_set);
        let [offset_shares] =
            self.measure_set(instruction_set, directory, &best_rows, 0, [[PROMISED_RECALL, WINDOW_RECALL]]);
        let row_recalls = [[ROW_RECALL, WINDOW_RECALL], INITIAL_RECALLS];
        let [row_shares, initial_shares] = self.measure_set(instruction_set, directory, &best_rows, 1, row_recalls);
        [offset_shares.merge(row_shares), initial_shares.merge(initial_shares)]
    }

    /// Returns the shares for every other query from `first_query`, for each pair of `recalls`.
    #[inline(always)]
    fn measure_set<const COUNT: usize>(
        &self,
        instruction_set: InstructionSet,
        directory: &BlockDirectory<'_>,
        BestRows { blocks: best_blocks, scores: best_scores }: &BestRows,
        first_query: usize,
        recalls: [[f32; 2]; COUNT],
    ) -> [ShareTable; COUNT] {
        let mut deviations = Vec::with_capacity(self.queries.len() / 2);
        let (mut list_scores, mut priorities) = (Vec::new(), vec![0.0; directory.radii.len()]);
        let mut block_ranks: [Vec<u32>; LEVEL_COUNT] = Default::default();
        for (index, query) in self.queries.iter().enumerate().skip(first_query).step_by(2) {
            let uses_biases = self.bias_weights[index] > 0.0;
            directory.compute_priorities(instruction_set, query, uses_biases, &mut list_scores, &mut priorities);
            let block = best_blocks[0][index] as usize;
            deviations.push(directory.radii.get(block).map_or(f32::INFINITY, |radius| {
                let excess = (best_scores[index] - priorities[block]) / (radius.to_f32() * query.deviation);
                PRIORITY_DEVIATIONS + excess.max(1.0)
            }));
            for (ranks, blocks) in block_ranks.iter_mut().zip(best_blocks) {
                let minimum = priorities.get(blocks[index] as usize).copied().unwrap_or(f32::NEG_INFINITY);
                let mut rank = 0;
                for &priority in &priorities {
                    rank += u32::from(priority >= minimum);
                }
                ranks.push(rank);
            }
        }
        let quantile_index = (deviations.len() as f32 * PROMISED_RECALL) as usize;
        let max_deviations = DEVIATION_SLACK * *deviations.select_nth_unstable_by(quantile_index, f32::total_cmp).1;
        let mut find_shares = |recall: f32| {
            let mut max_rank = 0;
            block_ranks.each_mut().map(|ranks| {
                max_rank = max_rank.max(*ranks.select_nth_unstable((deviations.len() as f32 * recall) as usize).1);
                max_rank as f32 / priorities.len() as f32
            })
        };
        recalls.map(|recalls| {
            let [promised, window] = recalls.map(&mut find_shares);
            ShareTable { promised, window, max_deviations, min_share: 0.0 }
        })
    }

    #[inline(always)]
    fn find_best_rows(&self, instruction_set: InstructionSet) -> BestRows {
        let count = self.queries.len();
        let (mut best_scores, mut best_blocks) = (vec![f32::NEG_INFINITY; count], vec![u32::MAX; count]);
        let mut levels: [Vec<u32>; LEVEL_COUNT] = Default::default();
        for (level, blocks) in levels.iter_mut().enumerate().rev() {
            let (start, stride) = if level == LEVEL_COUNT - 1 { (0, 1 << level) } else { (1 << level, 2 << level) };
            let added_rows: Vec<u32> = (start..self.locations.len() as u32).step_by(stride).collect();
            self.rows.visit_products(
                instruction_set,
                &added_rows,
                &self.codes,
                #[inline(always)]
                |row| {
                    let (RowLocation { cluster, block }, bias) =
                        (self.locations[row.index as usize], -0.5 * row.norm * row.norm);
                    let (products, steps, exclusions) =
                        (&row.products[..count], &self.steps[..count], &self.exclusions[..count]);
                    let (bias_weights, scores, blocks) =
                        (&self.bias_weights[..count], &mut best_scores[..count], &mut best_blocks[..count]);
                    let compute_score =
                        |query: usize| row.scale_product(products[query]) * steps[query] + bias * bias_weights[query];
                    // Few rows are the best so far of any query, and this loop stores nothing.
                    let mut better_count = 0;
                    for (query, &score) in scores.iter().enumerate() {
                        better_count += u32::from(compute_score(query) > score);
                    }
                    for query in 0..if better_count > 0 { count } else { 0 } {
                        let score = compute_score(query);
                        let is_excluded = (exclusions[query] == cluster) | (exclusions[query] == !row.index);
                        let is_better = (score > scores[query]) & !is_excluded;
                        scores[query] = if is_better { score } else { scores[query] };
                        blocks[query] = if is_better { block } else { blocks[query] };
                    }
                },
            );
            blocks.clone_from(&best_blocks);
        }
        BestRows { blocks: levels, scores: best_scores }
    }
}
