//! The form of a query that scores centroids and the signs of offsets.
//!
//! With s as in [`super::query`], a centroid c and an offset o, a row's score is s·c + s·o + bias + constant. Only s·o
//! is estimated, with an error proportional to |s| × |o|.

use super::margins::Margins;
use super::query::{UNDERFLOW_ERROR, get_max_magnitude, quantize_slices};
use crate::encoding::{get_code_model, round_to_byte};
use crate::kernels::{
    BLOCK_ROWS, Candidates, CodeWidth, InstructionSet, MAX_CENTROID_QUERY_MAGNITUDE, QuerySlice, SLICE_DIMENSIONS,
    SignTables, count_centroid_lines, map_lanes,
};
use crate::lists::{CENTROID_ERROR, CENTROID_MEAN, List, Lists};
use crate::space::{compute_squared_norm, sum_magnitudes};

/// The margins of an estimate from 1 and from 2 bits, in standard deviations. The error is orthogonal to the offset, so
/// for the best rows a margin is about a tenth larger.
pub(super) const SIGN_MARGINS: [Margins; 2] =
    [Margins { strict: 1.9, relaxed: 1.3 }, Margins { strict: 2.2, relaxed: 1.6 }];

/// The low bits of a list are read if an unrelated row needs an estimate of fewer than this many standard deviations
/// to pass by its signs. That is 2.3% of the rows, whose refinement would cost as much.
const MIN_SIGN_GAP: f32 = 2.0;

/// The additional error, like [`crate::encoding::CodeModel::error`], that a list allows for if its offsets are all the
/// quantization error of its centroid. Its rows then have one common error, and would all be missed together.
const COMMON_ERROR: f32 = 2.0;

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
    entry_step: f32,
    magnitude_sum: f32,
    norm: f32,
    root_length: f32,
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

        Self {
            slices,
            step,
            product_offset: CENTROID_MEAN * component_sum as f32,
            tables,
            entry_step,
            magnitude_sum: sum_magnitudes(difference) as f32,
            norm: compute_squared_norm(difference).sqrt() as f32,
            root_length: (difference.len() as f32).sqrt(),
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
            let scores: [f32; BLOCK_ROWS] = map_lanes(|lane| {
                (products[lane] as f32 - self.product_offset) * self.step * headers.steps[lane] + self.constant
            });
            centroid_scores.extend_from_slice(&scores);
            priorities.push_block(map_lanes(|lane| {
                scores[lane] + headers.biases[lane] + radius_weight * headers.radii[lane]
            }));
        }
        priorities.truncate(end);
        centroid_scores.truncate(end);
    }

    /// Returns how many bits of each dimension to read in `list`, whose centroid's score is `gap` below the threshold.
    #[inline(always)]
    pub fn choose_width(&self, list: &List<'_>, gap: f32, sign_margin: f32) -> CodeWidth {
        let error = get_code_model(CodeWidth::OneBit).error;
        let min_gap = sign_margin * error + MIN_SIGN_GAP * (1.0 + error * error).sqrt();
        let is_near = (gap - list.bias) * self.root_length < min_gap * self.norm * list.radius;
        if is_near && !list.low_blocks.is_empty() { CodeWidth::TwoBits } else { CodeWidth::OneBit }
    }

    /// Returns the `sum_weight` and the `scale_weight` of a [`crate::kernels::SignScan`] for upper bounds with `margin`.
    #[inline(always)]
    pub fn compute_weights(&self, list: &List<'_>, width: CodeWidth, margin: f32) -> [f32; 2] {
        let error_ratio = CENTROID_ERROR * list.step * self.root_length / list.radius;
        let common_error = COMMON_ERROR * (error_ratio * error_ratio).min(1.0);
        let model = get_code_model(width);
        let scale_weight =
            2.0 * ((margin * model.error + common_error) * model.gain * self.norm - model.mean * self.magnitude_sum);
        let stored_width = if list.low_blocks.is_empty() { CodeWidth::OneBit } else { CodeWidth::TwoBits };
        let scale_ratio = get_code_model(stored_width).gain / model.gain;
        [self.entry_step * scale_ratio, scale_weight * scale_ratio]
    }
}
