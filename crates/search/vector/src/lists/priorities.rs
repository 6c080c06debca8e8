//! The order in which a search selects blocks. The calibration uses the same order.

use raftsearch_blockfile::{prefetch, prefetch_lines, prefetch_slice};
use raftsearch_model::Metric;

use super::centroids::CENTROID_MEAN;
use super::{BlockDirectory, ListHeader};
use crate::encoding::{get_max_magnitude, quantize_slices};
use crate::kernels::{
    BLOCK_ROWS, InstructionSet, LINE_BYTES, Line, MAX_CENTROID_QUERY_MAGNITUDE, QuerySlice, SLICE_DIMENSIONS,
    count_centroid_lines, map_lanes,
};
use crate::space::compute_squared_norm;

/// A block's priority is the mean of its scores plus this many standard deviations.
pub(crate) const PRIORITY_DEVIATIONS: f32 = 4.0;

/// Under cosine, a query within this squared distance of the center is taken relative to it, which reduces the error.
const MAX_CENTERED_SQUARED_DISTANCE: f32 = 0.7;

/// The lines that [`prefetch_slice`] loads.
const PREFETCH_LINES: usize = 64;

/// Returns whether a query at `squared_distance` from the center of lists that have biases is scored with them.
#[inline(always)]
pub(crate) fn uses_biases(metric: Metric, squared_distance: f32) -> bool {
    metric == Metric::L2 || metric == Metric::Cosine && squared_distance < MAX_CENTERED_SQUARED_DISTANCE
}

/// A query, quantized for centroids.
pub(crate) struct CentroidQuery {
    slices: Vec<QuerySlice>,
    /// The step of `slices`, and the part of their product with a centroid that comes from [`CENTROID_MEAN`].
    step: f32,
    product_offset: f32,
    /// The standard deviation of the query's product with a random unit vector.
    pub deviation: f32,
}

impl CentroidQuery {
    #[inline(always)]
    pub fn new(query: &[f32]) -> Self {
        let mut slices = Vec::with_capacity(query.len() / SLICE_DIMENSIONS);
        let (step, component_sum) =
            quantize_slices(query, get_max_magnitude(query), MAX_CENTROID_QUERY_MAGNITUDE, &mut slices);
        let deviation = (compute_squared_norm(query) / query.len() as f64).sqrt() as f32;
        Self { slices, step, product_offset: CENTROID_MEAN * component_sum as f32, deviation }
    }

    /// Replaces `list_scores` by the product of the query with each of `centroids`.
    #[inline(always)]
    pub fn compute_list_scores(
        &self,
        instruction_set: InstructionSet,
        centroids: &[Line],
        list_scores: &mut Vec<[f32; BLOCK_ROWS]>,
    ) {
        let block_lines = count_centroid_lines(self.slices.len() * SLICE_DIMENSIONS);
        let mut later_lines = centroids.iter().skip(PREFETCH_LINES);
        list_scores.resize(centroids.len() / block_lines, [0.0; BLOCK_ROWS]);
        for (codes, scores) in centroids.chunks_exact(block_lines).zip(&mut *list_scores) {
            for line in later_lines.by_ref().take(block_lines) {
                prefetch(line);
            }
            let [products] = instruction_set.multiply_centroids(codes, [&self.slices]);
            *scores = map_lanes(|lane| (products[lane] as f32 - self.product_offset) * self.step);
        }
    }
}

impl BlockDirectory<'_> {
    /// Starts loading what [`Self::compute_priorities`] reads first.
    #[inline(always)]
    pub fn prefetch_start(&self) {
        prefetch_lines(self.header, size_of::<ListHeader>().div_ceil(LINE_BYTES));
        prefetch_slice(self.centroids);
        for values in [self.gains, self.radii] {
            prefetch_slice(values);
        }
    }

    /// Writes the priority of each block to `priorities`. `list_scores` is scratch space.
    #[inline(always)]
    pub fn compute_priorities(
        &self,
        instruction_set: InstructionSet,
        query: &CentroidQuery,
        uses_biases: bool,
        list_scores: &mut Vec<[f32; BLOCK_ROWS]>,
        priorities: &mut [f32],
    ) {
        query.compute_list_scores(instruction_set, self.centroids, list_scores);
        self.compute_strided_priorities(query, uses_biases, list_scores.as_flattened(), 0, 1, priorities);
    }

    /// Fills `priorities` with those of the blocks `first_block`, `first_block + stride` and so on.
    #[inline(always)]
    pub fn compute_strided_priorities(
        &self,
        query: &CentroidQuery,
        uses_biases: bool,
        list_scores: &[f32],
        first_block: usize,
        stride: usize,
        priorities: &mut [f32],
    ) {
        let (radius_weight, mut layer_start, mut count) = (PRIORITY_DEVIATIONS * query.deviation, 0, 0);
        if let Some((lists @ [_, ..], last_list)) =
            self.block_lists.get(first_block..).zip(list_scores.len().checked_sub(1))
        {
            let (gains, radii) = (&self.gains[first_block..][..lists.len()], &self.radii[first_block..][..lists.len()]);
            // The gather has its own loop, so that the arithmetic is vectorized.
            update_strided(priorities, lists.len(), stride, |_, index| {
                list_scores[last_list.min(lists[index] as usize)]
            });
            update_strided(priorities, lists.len(), stride, |score, index| {
                gains[index].to_f32() * score + radii[index].to_f32() * radius_weight
            });
        }
        for &length in self.header.layer_lengths.iter().filter(|_| self.block_lists.is_empty()) {
            let layer_end = self.radii.len().min(layer_start + list_scores.len().min(length as usize));
            let block = first_block + count * stride;
            if block < layer_end && count < priorities.len() {
                let (gains, radii) = (&self.gains[block..layer_end], &self.radii[block..layer_end]);
                let scores = &list_scores[block - layer_start..][..gains.len()];
                update_strided(&mut priorities[count..], gains.len(), stride, |_, index| {
                    gains[index].to_f32() * scores[index] + radii[index].to_f32() * radius_weight
                });
                count += gains.len().div_ceil(stride);
            }
            layer_start = layer_end;
        }
        if uses_biases {
            let biases = self.biases.get(first_block..).unwrap_or_default();
            update_strided(priorities, biases.len(), stride, |priority, index| priority + biases[index].to_f32());
        }
    }
}

/// Replaces element `i` of `output` by `update(element, i * stride)`, while that index is below `input_count`.
#[inline(always)]
fn update_strided(output: &mut [f32], input_count: usize, stride: usize, update: impl Fn(f32, usize) -> f32) {
    for (element, index) in output.iter_mut().zip(0..input_count.div_ceil(stride)) {
        *element = update(*element, index * stride);
    }
}
