//! The quantized forms of a query, and the error bounds that belong to them.
//!
//! Bounds apply to a monotonic function of the score. For a query q, a center c and a residual r, it is
//! - under dot: q·c + s·r, with s = q;
//! - under l2, and under cosine after normalization: -|s - r|²/2 = s·r - |r|²/2 - |s|²/2, with s = q - c.
//!
//! Only s·r is estimated, with an error proportional to |s| × |r|.

use raftsearch_model::Metric;

use crate::encoding::{
    BYTE_DEVIATION, UNDERFLOW_ERROR, get_code_model, get_max_magnitude, prepare_vector, quantize_slices,
};
use crate::kernels::{BYTE_BIAS, CodeWidth, QuerySlice, SLICE_DIMENSIONS, ScoreFormula};
use crate::lists::uses_biases;
use crate::rotation::rotate_vector;
use crate::space::{VectorSpace, compute_dot_product, compute_squared_norm};

/// The margin of a code's estimate, in standard deviations. A row whose score equals the final threshold is missed
/// with a probability of 2.3%, and a better row much less often.
pub(super) const CODE_MARGIN: f32 = 2.0;

/// The margin that the worse half of the best rows keeps: each is missed with a probability of at most 8%.
const MIN_CODE_MARGIN: f32 = 1.4;

/// The margin of a byte row's estimate, in standard deviations.
const BYTE_MARGIN: f32 = 3.5;

/// Bounds the relative `f32` rounding error of normalization, rotation and the formulas.
const ROUNDING_ERROR: f32 = 2e-6;

/// How the score of a row of lists follows from s·r.
#[derive(Clone, Copy)]
pub(super) struct ListForm {
    pub constant: f32,
    /// Whether the score includes -|r|²/2.
    pub uses_biases: bool,
    /// Whether s is relative to the center. Otherwise it is the same for all sources.
    pub is_centered: bool,
}

/// The formulas for the rows of one center.
pub(super) struct Bounds {
    /// The upper bounds from a 1-bit and a 2-bit code.
    code_uppers: [ScoreFormula; 2],
    /// The standard deviation of the error of a 2-bit code, for a row of norm 1.
    pub code_deviation: f32,
    /// The bounds from a byte row.
    pub byte_upper: ScoreFormula,
    pub byte_lower: ScoreFormula,
    /// The part of a byte row's dot product that comes from [`BYTE_BIAS`].
    pub byte_bias: i32,
}

impl Bounds {
    pub fn get_code_upper(&self, width: CodeWidth) -> ScoreFormula {
        self.code_uppers[width as usize - 1]
    }
}

/// Returns what a code's upper bound must reach under cosine without a center, given lower bounds of the k-th and
/// the k/2-th best row. All rows then have the same margin, which is larger than necessary for two reasons:
/// - A code's error is nearly orthogonal to its row, so it matters less the more similar the query is.
/// - The margin is needed in full only if the best rows are all close to the threshold. If the better half has
///   some distance from it, the margin may shrink by that distance, and the worse half is missed more often.
pub(super) fn tighten_unit_threshold(
    width: CodeWidth,
    padded_dimensions: usize,
    threshold: f32,
    half_threshold: f32,
) -> f32 {
    let deviation = get_code_model(width).error / (padded_dimensions as f32).sqrt();
    let similarity = (1.0 + threshold).clamp(0.0, 0.8);
    let actual_deviation = deviation * (1.0 - 0.88 * similarity * similarity).sqrt();
    let raised = (threshold + (CODE_MARGIN - MIN_CODE_MARGIN) * actual_deviation).min(half_threshold);
    raised.max(threshold) + CODE_MARGIN * (deviation - actual_deviation)
}

/// A query, quantized relative to each center that the search has met. Form 0 is relative to the origin.
pub(super) struct QueryForms {
    metric: Metric,
    rotated: Vec<f32>,
    norm: f32,
    difference: Vec<f32>,
    /// For each form, the slices for 1-bit codes, then the finer ones for 2-bit codes and byte rows.
    slices: Vec<QuerySlice>,
    bounds: Vec<Bounds>,
}

impl QueryForms {
    /// Returns `None` if the scores of `query` cannot be bounded.
    #[inline(always)]
    pub fn new(space: &VectorSpace, query: &[f32]) -> Option<Self> {
        let mut rotated = vec![0.0; space.padded_dimensions];
        if !space.is_quantized() || !prepare_vector(space.metric, query, &mut rotated) {
            return None;
        }
        rotate_vector(&mut rotated);
        let norm = compute_squared_norm(&rotated).sqrt() as f32;
        let difference = rotated.clone();
        let mut forms =
            Self { metric: space.metric, rotated, norm, difference, slices: Vec::new(), bounds: Vec::new() };
        forms.push_form(0.0, 0.0);
        Some(forms)
    }

    /// Returns the form and the vector s for lists whose rows have the form with `index`, which is 0 or the last.
    #[inline(always)]
    pub fn get_list_form(&self, index: u32) -> (ListForm, &[f32]) {
        let (difference, mut constant) = self.get_difference(index);
        let uses_biases = uses_biases(self.metric, compute_squared_norm(difference) as f32);
        if self.metric == Metric::Cosine && !uses_biases {
            // For unit vectors, the function of the score also equals q·r + q·c - 1 = q·r - q·(q - c).
            constant = ROUNDING_ERROR - compute_dot_product(&self.rotated, difference) as f32;
        }
        let is_centered = uses_biases && index > 0;
        (ListForm { constant, uses_biases, is_centered }, if is_centered { difference } else { &self.rotated })
    }

    /// Returns the vector s and the constant of the form with `index`, which is 0 or the last.
    #[inline(always)]
    pub fn get_difference(&self, index: u32) -> (&[f32], f32) {
        (if index == 0 { &self.rotated } else { &self.difference }, self.bounds[index as usize].byte_upper.constant)
    }

    /// Adds the form for the rotated `center` and returns its index.
    #[inline(always)]
    pub fn add_center(&mut self, center: &[f32]) -> u32 {
        let mut center_product = 0.0;
        if self.metric == Metric::Dot {
            center_product = compute_dot_product(&self.rotated, center) as f32;
        } else {
            for ((difference, query), center) in self.difference.iter_mut().zip(&self.rotated).zip(center) {
                *difference = query - center;
            }
        }
        self.push_form(compute_squared_norm(center).sqrt() as f32, center_product);
        self.bounds.len() as u32 - 1
    }

    #[inline(always)]
    pub fn get_form(&self, index: u32, width: CodeWidth) -> (&[QuerySlice], &Bounds) {
        let slice_count = self.rotated.len() / SLICE_DIMENSIONS;
        (
            &self.slices[(2 * index as usize + width as usize - 1) * slice_count..][..slice_count],
            &self.bounds[index as usize],
        )
    }

    /// Quantizes `difference`, which is s, and derives the bounds.
    #[inline(always)]
    fn push_form(&mut self, center_norm: f32, center_product: f32) {
        let (values, max_magnitude) = (&self.difference, get_max_magnitude(&self.difference));
        let coarse =
            quantize_slices(values, max_magnitude, CodeWidth::OneBit.get_max_query_magnitude(), &mut self.slices);
        let (step, component_sum) =
            quantize_slices(values, max_magnitude, CodeWidth::TwoBits.get_max_query_magnitude(), &mut self.slices);
        let root_length = (self.difference.len() as f32).sqrt();
        let norm = compute_squared_norm(&self.difference).sqrt() as f32;
        let (constant, squared_norm_weight, constant_error, norm_error) = if self.metric == Metric::Dot {
            (center_product, 0.0, ROUNDING_ERROR * self.norm * center_norm, 0.0)
        } else {
            let difference_error = ROUNDING_ERROR * (self.norm + center_norm);
            (-0.5 * norm * norm, -0.5, difference_error * (norm + difference_error), difference_error)
        };
        // `direction` is 1 for an upper bound and -1 for a lower bound.
        let create_bound = |product_weight: f32, norm_weight: f32, margin: f32, direction: f32| ScoreFormula {
            product_weight,
            norm_weight: norm_weight + direction * (margin + norm_error + UNDERFLOW_ERROR * root_length),
            squared_norm_weight: squared_norm_weight * (1.0 - direction * ROUNDING_ERROR),
            constant: constant + direction * (constant_error + UNDERFLOW_ERROR),
        };
        let code_uppers = [(CodeWidth::OneBit, coarse), (CodeWidth::TwoBits, (step, component_sum))].map(
            |(width, (step, component_sum))| {
                let model = get_code_model(width);
                let weight = step / (model.gain * root_length);
                let margin = CODE_MARGIN * model.error * norm / root_length;
                create_bound(weight, -model.mean * component_sum as f32 * weight, margin, 1.0)
            },
        );
        // Rounding to a step has a variance of step²/12, and both the row and the query are rounded.
        let row_step = 1.0 / (BYTE_DEVIATION * root_length);
        let byte_variance = (f64::from(norm * row_step).powi(2) + f64::from(step).powi(2)) / 12.0;
        let byte_margin = BYTE_MARGIN * byte_variance.sqrt() as f32;
        self.bounds.push(Bounds {
            code_uppers,
            code_deviation: get_code_model(CodeWidth::TwoBits).error * norm / root_length,
            byte_upper: create_bound(step * row_step, 0.0, byte_margin, 1.0),
            byte_lower: create_bound(step * row_step, 0.0, byte_margin, -1.0),
            byte_bias: component_sum * i32::from(BYTE_BIAS),
        });
    }
}
