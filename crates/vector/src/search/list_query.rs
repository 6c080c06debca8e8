//! The form of a query that scores centroids and the signs of offsets.
//!
//! With s as in [`super::query`], a centroid c and an offset o, a row's score is s·c + s·o + bias + constant. Only s·o
//! is estimated, with an error proportional to |s| × |o|.

use std::array;

use super::margins::Margins;
use super::query::{UNDERFLOW_ERROR, get_max_magnitude, quantize_slices};
use crate::encoding::{get_code_model, round_to_byte};
use crate::kernels::{
    BLOCK_ROWS, Candidates, CodeWidth, InstructionSet, MAX_CENTROID_QUERY_MAGNITUDE, QuerySlice, SLICE_DIMENSIONS,
    SignTables, count_centroid_lines,
};
use crate::lists::{CENTROID_ERROR, CENTROID_MEAN, Lists};
use crate::space::{compute_squared_norm, sum_magnitudes};

/// The margin of an estimate, in standard deviations. The error is orthogonal to the offset, so for the best rows the
/// margin is about a tenth larger.
pub(super) const SIGN_MARGINS: Margins = Margins { strict: 2.0, relaxed: 1.35 };

/// The additional margin of a list whose offsets are all the quantization error of its centroid. Its rows have one
/// common error, so they would all be missed together.
const COMMON_ERROR_MARGIN: f32 = 2.5;

/// A list's priority is the score of an offset that has the list's radius and this cosine similarity with the query.
const TYPICAL_SIMILARITY: f32 = 0.5;

/// The greatest sum of the unrounded entries of a slice. Rounding 16 entries adds at most 8.
const MAX_ENTRY_SUM: f64 = 246.0;

/// A query, quantized for the lists of one center.
pub(super) struct ListQuery {
    slices: Vec<QuerySlice>,
    /// The step of `slices`, and the part of their product with a centroid that comes from [`CENTROID_MEAN`].
    step: f32,
    product_offset: f32,
    pub tables: Vec<SignTables>,
    /// The product with a row's signs is its sum of entries times this, minus `magnitude_sum`.
    pub entry_step: f32,
    magnitude_sum: f32,
    norm: f32,
    /// The standard deviation of that product's error.
    deviation: f32,
    constant: f32,
}

impl ListQuery {
    /// `difference` is s, and `constant` is added to every score.
    #[inline(always)]
    pub fn new(difference: &[f32], constant: f32) -> Self {
        let mut slices = Vec::with_capacity(difference.len() / SLICE_DIMENSIONS);
        let max_magnitude = get_max_magnitude(difference);
        let (step, component_sum) =
            quantize_slices(difference, max_magnitude, MAX_CENTROID_QUERY_MAGNITUDE, &mut slices);
        let value_slices = difference.as_chunks::<SLICE_DIMENSIONS>().0;
        let max_slice_sum = value_slices.iter().fold(0.0, |max, values| sum_magnitudes(values).max(max));
        let entry_step = (2.0 * max_slice_sum / MAX_ENTRY_SUM) as f32;
        let scale = if max_magnitude > UNDERFLOW_ERROR { 2.0 / entry_step } else { 0.0 };
        let mut tables = vec![SignTables::default(); value_slices.len()];
        for (tables, values) in tables.iter_mut().zip(value_slices) {
            for (index, values) in values.as_chunks::<4>().0.iter().enumerate() {
                let mut entries = [0.0; BLOCK_ROWS];
                // Keeps the compiler from vectorizing across tables, with gathers.
                for (bit, value) in std::hint::black_box(values).iter().enumerate() {
                    for (signs, entry) in entries.iter_mut().enumerate() {
                        let product = value * if signs >> bit & 1 == 1 { scale } else { -scale };
                        *entry += if product > 0.0 { product } else { 0.0 };
                    }
                }
                tables[index % 2][index / 2] = entries.map(|entry| round_to_byte(entry) as u8);
            }
        }
        let (norm, model) = (compute_squared_norm(difference).sqrt() as f32, get_code_model(CodeWidth::OneBit));
        Self {
            slices,
            step,
            product_offset: CENTROID_MEAN * component_sum as f32,
            tables,
            entry_step,
            magnitude_sum: sum_magnitudes(difference) as f32,
            norm,
            deviation: model.error * 2.0 * model.gain * norm,
            constant: constant + UNDERFLOW_ERROR,
        }
    }

    /// Appends each list's priority to `priorities`, at the position that is its index there, and the score of its
    /// centroid to `centroid_scores`.
    #[inline(always)]
    pub fn score_centroids(
        &self,
        instruction_set: InstructionSet,
        lists: &Lists<'_>,
        priorities: &mut Candidates,
        centroid_scores: &mut Vec<f32>,
    ) {
        let (end, radius_weight) = (priorities.len() + lists.list_count, TYPICAL_SIMILARITY * self.norm);
        let block_lines = count_centroid_lines(self.slices.len() * SLICE_DIMENSIONS);
        for (codes, headers) in lists.centroids.chunks_exact(block_lines).zip(lists.headers) {
            let [products] = instruction_set.multiply_centroids(codes, [&self.slices]);
            let scores: [f32; BLOCK_ROWS] = array::from_fn(|lane| {
                (products[lane] as f32 - self.product_offset) * self.step * headers.steps[lane] + self.constant
            });
            centroid_scores.extend_from_slice(&scores);
            priorities.push_block(array::from_fn(|lane| {
                scores[lane] + headers.biases[lane] + radius_weight * headers.radii[lane]
            }));
        }
        priorities.truncate(end);
        centroid_scores.truncate(end);
    }

    /// Returns the weight of a row's scale in its upper bound with `margin`, for a list with this centroid `step` and `radius`.
    #[inline(always)]
    pub fn compute_scale_weight(&self, margin: f32, step: f32, radius: f32) -> f32 {
        let error_ratio = CENTROID_ERROR * step / radius;
        let common_share = (error_ratio * error_ratio * (self.slices.len() * SLICE_DIMENSIONS) as f32).min(1.0);
        (margin + COMMON_ERROR_MARGIN * common_share) * self.deviation - self.magnitude_sum
    }
}
