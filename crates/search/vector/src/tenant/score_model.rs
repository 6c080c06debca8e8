//! Predicts, before any block is scanned, which score the hits of a query reach.
//!
//! The scores of a list count as normally distributed: their mean comes from the centroid, and their deviation from the
//! radius. A search scans each block whose mean is within a [calibrated](super::Calibration) number of its own deviations
//! of the predicted score. So a query near a few lists scans few blocks, and one that is far from all lists scans many.
//!
//! The sums have a fixed order and use no library function, so every CPU selects the same blocks.

use bytemuck::{Pod, Zeroable};

use crate::encoding::UNDERFLOW_ERROR;
use crate::kernels::{BLOCK_ROWS, map_lanes};
use crate::lists::BFloat16;

/// A standard normal variable exceeds z with a probability of about 2^-(1 + z × (first + second × z)).
const TAIL_COEFFICIENTS: [f32; 2] = [1.034, 0.6];
/// That formula holds within this range of z. A list that is further away has no hits.
const MIN_DEVIATIONS: f32 = -0.86;
const MAX_DEVIATIONS: f32 = 10.0;

/// The first guess of a score is this many deviations above the mean of the most promising list.
const FIRST_DEVIATIONS: f32 = 3.2;
/// A guess whose rank is wrong by at most this many halvings gets one last correction.
const MAX_RANK_ERROR: f32 = 1.5;
const MAX_STEP_COUNT: usize = 16;

const MANTISSA_UNIT: f32 = (1 << 23) as f32;
const EXPONENT_BIAS: f32 = 127.0;

type Lanes = [f32; BLOCK_ROWS];

/// The means over the rows of each of [`BLOCK_ROWS`] lists.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ListGroup {
    pub gains: [BFloat16; BLOCK_ROWS],
    pub radii: [BFloat16; BLOCK_ROWS],
    pub biases: [BFloat16; BLOCK_ROWS],
    /// 0 in a lane without a list.
    pub row_counts: [u16; BLOCK_ROWS],
}

/// The distributions of the scores of [`BLOCK_ROWS`] lists.
struct Distributions {
    means: Lanes,
    inverse_deviations: Lanes,
    row_counts: Lanes,
}

/// The model of one query.
pub(crate) struct ScoreModel {
    groups: Vec<Distributions>,
    /// At least half of the rows are expected to reach the first, and none to reach the third. The second is a guess.
    min_score: f32,
    first_score: f32,
    max_score: f32,
}

impl ScoreModel {
    /// `list_scores` has the query's product with each centroid, and `deviation` is that of its product with a random
    /// unit vector. `bias_weight` multiplies the biases.
    #[inline(always)]
    pub fn new(list_groups: &[ListGroup], list_scores: &[Lanes], deviation: f32, bias_weight: f32) -> Self {
        let mut groups = Vec::with_capacity(list_groups.len());
        let ([mut min_means, mut first_scores], mut max_deviations) =
            ([[f32::MAX; BLOCK_ROWS], [f32::MIN; BLOCK_ROWS]], [0.0; BLOCK_ROWS]);
        for (lists, scores) in list_groups.iter().zip(list_scores) {
            // Without this barrier, LLVM vectorizes across groups with gathers instead of within each group.
            std::hint::black_box(());
            let means =
                map_lanes(|lane| lists.gains[lane].to_f32() * scores[lane] + lists.biases[lane].to_f32() * bias_weight);
            let deviations = map_lanes(|lane| lists.radii[lane].to_f32() * deviation + UNDERFLOW_ERROR);
            min_means = map_lanes(|lane| select_min(min_means[lane], means[lane]));
            max_deviations = map_lanes(|lane| select_max(max_deviations[lane], deviations[lane]));
            first_scores =
                map_lanes(|lane| select_max(first_scores[lane], means[lane] + FIRST_DEVIATIONS * deviations[lane]));
            let row_counts = map_lanes(|lane| f32::from(lists.row_counts[lane]));
            groups.push(Distributions {
                means,
                inverse_deviations: map_lanes(|lane| 1.0 / deviations[lane]),
                row_counts,
            });
        }
        let first_score = reduce_lanes(first_scores, select_max);
        let max_score = first_score + MAX_DEVIATIONS * reduce_lanes(max_deviations, select_max);
        Self { groups, min_score: reduce_lanes(min_means, select_min), first_score, max_score }
    }

    /// Returns the score that `rank` rows are expected to reach, or a lower one. It uses Newton's method on the logarithm
    /// of the rank, and bisection where that diverges.
    #[inline(always)]
    pub fn predict_score(&self, rank: f32) -> f32 {
        let (mut low, mut score, mut high) = (self.min_score, self.first_score, self.max_score);
        for _ in 0..MAX_STEP_COUNT {
            let (row_count, density) = self.count_rows(score);
            let error = approximate_log2(row_count / rank);
            *if error >= 0.0 { &mut low } else { &mut high } = score;
            let next_score = score + error * row_count / density;
            let is_inside = (low..=high).contains(&next_score);
            if is_inside && error.abs() <= MAX_RANK_ERROR {
                return next_score;
            }
            score = if is_inside { next_score } else { 0.5 * low + 0.5 * high };
        }
        low
    }

    /// Returns how many rows are expected to reach `score`, and that number times the rate at which its binary logarithm
    /// falls.
    #[inline(always)]
    pub fn count_rows(&self, score: f32) -> (f32, f32) {
        let [linear, quadratic] = TAIL_COEFFICIENTS;
        let [mut row_counts, mut densities] = [[0.0; BLOCK_ROWS]; 2];
        for group in &self.groups {
            // See `Self::new`.
            std::hint::black_box(());
            for lane in 0..BLOCK_ROWS {
                let distance = (score - group.means[lane]) * group.inverse_deviations[lane];
                let clamped = select_max(MIN_DEVIATIONS, select_min(MAX_DEVIATIONS, distance));
                let slope = linear + quadratic * clamped;
                let row_count = group.row_counts[lane] * approximate_exp2(-1.0 - slope * clamped);
                let row_count = if distance < MAX_DEVIATIONS { row_count } else { 0.0 };
                row_counts[lane] += row_count;
                densities[lane] += row_count * (slope + quadratic * clamped) * group.inverse_deviations[lane];
            }
        }
        (reduce_lanes(row_counts, |left, right| left + right), reduce_lanes(densities, |left, right| left + right))
    }
}

/// Unlike `f32::min`, it is one instruction. It returns `left` if `right` is NaN.
#[inline(always)]
fn select_min(left: f32, right: f32) -> f32 {
    if right < left { right } else { left }
}

#[inline(always)]
fn select_max(left: f32, right: f32) -> f32 {
    if right > left { right } else { left }
}

#[inline(always)]
fn reduce_lanes(lanes: Lanes, combine: impl Fn(f32, f32) -> f32) -> f32 {
    // Without this barrier, LLVM vectorizes the caller's loop at the width of the last steps.
    let mut lanes = std::hint::black_box(lanes);
    for width in [8, 4, 2, 1] {
        (0..width).for_each(|lane| lanes[lane] = combine(lanes[lane], lanes[lane + width]));
    }
    lanes[0]
}

/// Interpolates linearly between the powers of two. `exponent` is in -126..128.
#[inline(always)]
fn approximate_exp2(exponent: f32) -> f32 {
    // The sum has 15 fractional bits at the end of its mantissa.
    const SHIFT: f32 = 256.0 + EXPONENT_BIAS;
    f32::from_bits((exponent + SHIFT).to_bits() << 9 >> 1)
}

/// The inverse of [`approximate_exp2`]. `value` is not negative.
#[inline(always)]
pub(crate) fn approximate_log2(value: f32) -> f32 {
    value.to_bits() as f32 / MANTISSA_UNIT - EXPONENT_BIAS
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_model(lists: &[(f32, f32, u16)]) -> ScoreModel {
        let mut group = ListGroup::zeroed();
        for (lane, &(mean, radius, row_count)) in lists.iter().enumerate() {
            [group.gains[lane], group.radii[lane]] = [mean, radius].map(BFloat16::round_toward_zero);
            group.row_counts[lane] = row_count;
        }
        ScoreModel::new(&[group], &[[1.0; BLOCK_ROWS]], 1.0, 1.0)
    }

    #[test]
    fn predicted_scores_are_the_quantiles_of_the_lists() {
        let model = create_model(&[(8.0, 2.0, 10_000), (-64.0, 0.001, 50_000)]);
        for (rank, deviations) in [(1587.0, 1.0), (227.5, 2.0), (13.5, 3.0), (0.32, 4.0)] {
            let score = model.predict_score(rank);
            assert!((score - (8.0 + 2.0 * deviations)).abs() < 0.3, "{score} at rank {rank}");
        }
    }

    #[test]
    fn list_without_a_radius_is_not_above_the_predicted_score_of_its_rows() {
        let score = create_model(&[(4.0, 0.0, 100), (0.0, 1.0, 1000)]).predict_score(8.0);
        assert!((3.5..=4.0).contains(&score), "{score}");
    }
}
