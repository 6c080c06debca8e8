//! How many lists a search scans.
//!
//! The depth of a list is the quantile function of the standard normal distribution at the share of the lists that have
//! a higher priority. On this scale the depths of the best rows are about normally distributed, with a deviation that
//! depends little on the data and a mean that each search observes.

use super::margins::Margins;

/// A search ends this far beyond the mean depth of the best rows. The first margin leaves about 2% of them unscanned,
/// and the second 4%.
const DEPTH_MARGINS: Margins = Margins { strict: 1.7, relaxed: 1.45 };

/// Beyond this depth, which is a third of the lists, further lists add little to the cost, so it goes half as far again.
const CHEAP_DEPTH: f32 = -0.43;

/// The mean includes this share of a row at the depth that is typical of vectors without structure. It decides if
/// lists have few of the best rows.
const PRIOR_WEIGHT: f32 = 0.15;
const PRIOR_DEPTH: f32 = -1.5;

/// Returns the depth that a search for a ranking of `window` rows must reach, given the `depths` of those that it has found in lists.
pub(super) fn compute_required_depth(depths: &[f32], window: usize) -> f32 {
    let mean = (depths.iter().sum::<f32>() + PRIOR_WEIGHT * PRIOR_DEPTH) / (depths.len() as f32 + PRIOR_WEIGHT);
    let depth = mean + DEPTH_MARGINS.interpolate(window);
    depth + 0.5 * (depth - CHEAP_DEPTH).max(0.0)
}

/// Returns the share of the lists up to `depth`. This is formula 26.2.19 of Abramowitz and Stegun, which unlike `exp`
/// gives the same result on every platform.
pub(super) fn compute_share(depth: f32) -> f32 {
    const COEFFICIENTS: [f32; 6] = [4.889_06e-5, 3.800_36e-5, 3.277_626_3e-3, 2.114_100_6e-2, 4.986_734_7e-2, 1.0];
    let magnitude = depth.abs().min(8.0);
    let polynomial = COEFFICIENTS.iter().fold(5.383e-6, |sum, coefficient| sum * magnitude + coefficient);
    let tail = 0.5 * (0..4).fold(1.0 / polynomial, |power, _| power * power);
    if depth > 0.0 { 1.0 - tail } else { tail }
}
