//! The planes that a query reads, their integer weights, and the distribution of the weighted sum.
//!
//! After the rotation a query's components are normally distributed, so half of them hold 93% of its squared norm. The
//! planes of the others say almost nothing about a score and are not read.

use super::query::{CODE_MARGIN, MIN_CODE_MARGIN};
use crate::encoding::BYTE_DEVIATION;
use crate::kernels::BYTE_BIAS;
use crate::planes::PLANE_BOUNDARIES;

/// The least-squares weight of a sign alone, and the weights of the high and the low bit together, per unit of a
/// query component.
const SIGN_WEIGHT: f32 = 0.8;
const PAIR_WEIGHTS: [f32; 2] = [0.98, 0.53];

/// The shares of a component's variance that its high bit explains, and that its low bit explains in addition.
const EXPLAINED_SHARES: [f32; 2] = [0.637, 0.245];

/// A low bit is worth as much as the high bit of a component that is this many times smaller.
const LOW_CUTOFF_FACTOR: f32 = 1.61;

/// The real weight of the integer weight 1.
const WEIGHT_STEP: f32 = 0.33;

/// The cost of a row that passes the scan, in bytes of planes, in addition to its byte row.
const PASSING_ROW_BYTES: f32 = 1500.0;

/// Above this similarity, a row's sum is too far from normally distributed, so the minimum sum stops rising.
const MAX_SIMILARITY: f32 = 0.8;

/// The number of dimensions that are processed together. It fixes the order of additions on every CPU.
const LANES: usize = 16;

/// Query components, scaled to a mean square of 1, and the signed integer weights of their high and low bits.
#[derive(Default)]
struct Components {
    values: [f32; LANES],
    high_weights: [f32; LANES],
    low_weights: [f32; LANES],
}

/// A query as a weighted sum of planes. A plane with a negative weight is inverted, so the sum is never negative.
pub(super) struct PlaneQuery {
    components: Vec<Components>,
}

impl PlaneQuery {
    /// Selects the planes for finding the best `limit` of `match_count` rows among `row_count` scanned rows.
    /// `rotated` has norm 1.
    #[inline(always)]
    pub fn new(rotated: &[f32], limit: usize, match_count: usize, row_count: usize) -> Self {
        let cutoff = choose_cutoff(rotated.len(), limit, match_count, row_count);
        let scale = (rotated.len() as f32).sqrt();
        let mut components = Vec::with_capacity(rotated.len() / LANES);
        for values in rotated.as_chunks::<LANES>().0 {
            let mut chunk = Components::default();
            for (lane, value) in values.iter().map(|value| value * scale).enumerate() {
                let [high_weight, low_weight] = match value.abs() {
                    magnitude if magnitude >= LOW_CUTOFF_FACTOR * cutoff => PAIR_WEIGHTS,
                    magnitude if magnitude >= cutoff => [SIGN_WEIGHT, 0.0],
                    _ => [0.0; 2],
                };
                chunk.values[lane] = value;
                chunk.high_weights[lane] = (high_weight * value / WEIGHT_STEP).round();
                chunk.low_weights[lane] = (low_weight * value / WEIGHT_STEP).round();
            }
            components.push(chunk);
        }
        Self { components }
    }

    /// Returns the signed weight of each plane.
    pub fn list_weights(&self) -> Vec<i32> {
        let mut weights = Vec::with_capacity(self.components.len() * LANES);
        for chunk in &self.components {
            weights.extend((0..LANES).map(|lane| [chunk.high_weights[lane] as i32, chunk.low_weights[lane] as i32]));
        }
        weights.into_flattened()
    }

    /// Returns the lowest sum of a candidate, given lower bounds of the k-th and the k/2-th best cosine similarity.
    /// The margins are those of [`super::query::tighten_unit_threshold`].
    #[inline(always)]
    pub fn compute_minimum_sum(&self, similarity: f32, half_similarity: f32) -> u32 {
        if similarity < -MAX_SIMILARITY {
            return 0;
        }
        let (mean, deviation) = self.compute_distribution(similarity.min(MAX_SIMILARITY));
        let (half_mean, _) = self.compute_distribution(half_similarity.max(similarity).min(MAX_SIMILARITY));
        let minimum = (half_mean.max(mean) - CODE_MARGIN * deviation).min(mean - MIN_CODE_MARGIN * deviation);
        minimum.round() as u32
    }

    /// Returns the mean and the standard deviation of the sum of a row with `similarity` to the query. Such a row is
    /// `similarity` times the query plus an orthogonal part, whose direction the rotation makes random.
    #[inline(always)]
    fn compute_distribution(&self, similarity: f32) -> (f32, f32) {
        let inverse_spread = 1.0 / (1.0 - similarity * similarity).sqrt();
        let [mut means, mut variances, mut query_covariances] = [[0.0; LANES]; 3];
        for chunk in &self.components {
            // Keeps the compiler from vectorizing across chunks, with gathers.
            let chunk = std::hint::black_box(chunk);
            for lane in 0..LANES {
                let (value, high, low) = (chunk.values[lane], chunk.high_weights[lane], chunk.low_weights[lane]);
                // The weighted bits of the codes 0 to 3.
                let sums = [0.0, low, high, high + low];
                let (mut first_moment, mut second_moment) = (0.0, 0.0);
                for code in 0..PLANE_BOUNDARIES.len() {
                    let boundary = (f32::from(PLANE_BOUNDARIES[code]) - 0.5 - f32::from(BYTE_BIAS)) / BYTE_DEVIATION;
                    let (tail, density) = evaluate_normal((boundary - similarity * value) * inverse_spread);
                    let (below, above) = (sums[code], sums[code + 1]);
                    first_moment += (above - below) * tail;
                    second_moment += (above * above - below * below) * tail;
                    query_covariances[lane] += (above - below) * density * value;
                }
                means[lane] += first_moment - (high + low).min(0.0);
                variances[lane] += second_moment - first_moment * first_moment;
            }
        }
        let [mean, variance, query_covariance] =
            [means, variances, query_covariances].map(|lanes| lanes.iter().sum::<f32>());
        // The orthogonal part has no variance along the query.
        let length = (self.components.len() * LANES) as f32;
        let variance = (variance - query_covariance * query_covariance / length) * length / (length - 1.0);
        (mean, variance.max(0.0).sqrt())
    }
}

/// Returns the magnitude from which a component's sign is read. It minimizes the cost of the planes and of the rows
/// that pass if the rows are isotropic, and affects only speed.
fn choose_cutoff(dimensions: usize, limit: usize, match_count: usize, row_count: usize) -> f32 {
    // The k-th best score, in standard deviations.
    let mut threshold = 0.0;
    for increment in [4.0, 2.0, 1.0, 0.5, 0.25, 0.125] {
        if evaluate_normal(threshold + increment).0 * match_count as f32 >= limit as f32 {
            threshold += increment;
        }
    }
    let compute_cost = |cutoff: f32| {
        let (mut planes_per_dimension, mut explained) = (0.0, 0.0);
        for (cutoff, share) in [cutoff, LOW_CUTOFF_FACTOR * cutoff].into_iter().zip(EXPLAINED_SHARES) {
            let (tail, density) = evaluate_normal(cutoff);
            planes_per_dimension += 2.0 * tail;
            explained += share * 2.0 * (cutoff * density + tail);
        }
        let passing_share =
            evaluate_normal(threshold * explained.sqrt() - MIN_CODE_MARGIN * (1.0 - explained).sqrt()).0;
        let passing_bytes = passing_share * match_count as f32 * (PASSING_ROW_BYTES + dimensions as f32);
        planes_per_dimension * (dimensions * row_count) as f32 / 8.0 + passing_bytes
    };
    let costs = (3..=14).map(|tenths| tenths as f32 / 10.0).map(|cutoff| (compute_cost(cutoff), cutoff));
    costs.min_by(|left, right| left.0.total_cmp(&right.0)).expect("the range is not empty").1
}

/// Returns the probability that a standard normal variable exceeds `value`, and its density there. This is formula
/// 26.2.19 of Abramowitz and Stegun and its derivative, which unlike `exp` give the same result on every platform.
#[inline(always)]
fn evaluate_normal(value: f32) -> (f32, f32) {
    const COEFFICIENTS: [f32; 6] = [4.889_06e-5, 3.800_36e-5, 3.277_626_3e-3, 2.114_100_6e-2, 4.986_734_7e-2, 1.0];
    let magnitude = value.abs().min(8.0);
    let (mut polynomial, mut derivative) = (5.383e-6, 0.0);
    for coefficient in COEFFICIENTS {
        derivative = derivative * magnitude + polynomial;
        polynomial = polynomial * magnitude + coefficient;
    }
    let inverse = 1.0 / polynomial;
    let tail = 0.5 * (0..4).fold(inverse, |power, _| power * power);
    (if value < 0.0 { 1.0 - tail } else { tail }, 16.0 * tail * derivative * inverse)
}
