//! The order in which a search selects blocks. The calibration uses the same order.

use raftsearch_blockfile::{prefetch, prefetch_lines, prefetch_slice};
use raftsearch_model::Metric;

use super::centroids::CENTROID_MEAN;
use super::{BlockDirectory, ListHeader};
use crate::encoding::{get_max_magnitude, quantize_slices};
use crate::kernels::{
    BLOCK_ROWS, InstructionSet, LINE_BYTES, MAX_CENTROID_QUERY_MAGNITUDE, QuerySlice, SLICE_DIMENSIONS,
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
        let block_lines = count_centroid_lines(query.slices.len() * SLICE_DIMENSIONS);
        let mut later_lines = self.centroids.iter().skip(PREFETCH_LINES);
        list_scores.resize(self.centroids.len() / block_lines, [0.0; BLOCK_ROWS]);
        for (codes, scores) in self.centroids.chunks_exact(block_lines).zip(&mut *list_scores) {
            for line in later_lines.by_ref().take(block_lines) {
                prefetch(line);
            }
            let [products] = instruction_set.multiply_centroids(codes, [&query.slices]);
            *scores = map_lanes(|lane| (products[lane] as f32 - query.product_offset) * query.step);
        }
        let (radius_weight, mut start) = (PRIORITY_DEVIATIONS * query.deviation, 0);
        for &length in self.header.layer_lengths.iter().take_while(|&&length| length > 0) {
            let layer = start..priorities.len().min(start + length as usize);
            start = layer.end;
            let blocks = self.gains[layer.clone()].iter().zip(&self.radii[layer.clone()]);
            for ((priority, score), (gain, radius)) in
                priorities[layer].iter_mut().zip(list_scores.as_flattened()).zip(blocks)
            {
                *priority = gain.to_f32() * score + radius.to_f32() * radius_weight;
            }
        }
        if uses_biases {
            for (priority, bias) in priorities.iter_mut().zip(self.biases) {
                *priority += bias.to_f32();
            }
        }
    }
}
