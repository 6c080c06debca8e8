//! Estimates how many good rows the blocks that a search has left out still hold.
//!
//! The calibration cannot foresee every query. One that lies inside a large, tight cluster, or whose norm is far from
//! those of the rows, needs more blocks than any calibration query, which shows in a low threshold.

use super::listed_range::ListedRange;
use crate::lists::PRIORITY_DEVIATIONS;

/// The blocks that are sampled from all ranges together, and the least from each.
const SAMPLE_BLOCKS: usize = 512;
const MIN_RANGE_SAMPLE_BLOCKS: usize = 32;

/// The normal distribution of the scores of one block, and the matching rows that it stands for.
struct SampledBlock {
    mean: f32,
    deviation: f32,
    match_count: f32,
}

pub(super) struct UnscannedSample {
    blocks_per_range: usize,
    blocks: Vec<SampledBlock>,
}

impl UnscannedSample {
    pub fn new(range_count: usize) -> Self {
        let blocks_per_range = (SAMPLE_BLOCKS / range_count).max(MIN_RANGE_SAMPLE_BLOCKS);
        Self { blocks_per_range, blocks: Vec::with_capacity(blocks_per_range * range_count) }
    }

    /// Samples the blocks of `range` whose priorities are below its cutoff. `priorities` has one in `block_stride`
    /// blocks, and `deviation` is that of the query.
    #[inline(always)]
    pub fn add_range(&mut self, range: &ListedRange<'_>, priorities: &[f32], block_stride: usize, deviation: f32) {
        if range.cutoff == f32::NEG_INFINITY {
            return;
        }
        let stride = priorities.len().div_ceil(self.blocks_per_range) | 1;
        let match_count = (range.match_count * stride) as f32 / priorities.len() as f32;
        let blocks = (stride / 2..priorities.len()).step_by(stride);
        let blocks = blocks.map(|index| (priorities[index], range.lists.directory.radii[index * block_stride]));
        self.blocks.extend(blocks.map(|(priority, radius)| SampledBlock {
            mean: priority + range.form.constant - PRIORITY_DEVIATIONS * deviation * radius.to_f32(),
            deviation: deviation * radius.to_f32(),
            match_count: match_count * f32::from(priority < range.cutoff),
        }));
    }

    /// Returns the expected number of matching rows that reach `threshold`, in a space of `dimensions`.
    #[inline(always)]
    pub fn estimate_row_count(&self, threshold: f32, dimensions: usize) -> f32 {
        // A sum in fixed point can be vectorized, and is the same in any order.
        const UNIT: f32 = 65_536.0;
        let (mut sum, curvature) = (0u64, 0.25 / dimensions as f32);
        for block in &self.blocks {
            let gap = ((threshold - block.mean) / block.deviation).clamp(0.0, 7.0);
            // A product of unit vectors has a lighter tail than a normal variable.
            let count = block.match_count * compute_tail_probability(gap + gap * gap * gap * curvature);
            sum += u64::from((count * UNIT) as u32);
        }
        sum as f32 / UNIT
    }
}

/// Returns the probability that a standard normal variable exceeds `value` ≥ 0. This is formula 26.2.19 of
/// Abramowitz and Stegun, which unlike `exp` gives the same result on every platform.
#[inline(always)]
fn compute_tail_probability(value: f32) -> f32 {
    const COEFFICIENTS: [f32; 6] = [4.889_06e-5, 3.800_36e-5, 3.277_626_3e-3, 2.114_100_6e-2, 4.986_734_7e-2, 1.0];
    let polynomial = COEFFICIENTS.iter().fold(5.383e-6, |sum, coefficient| sum * value + coefficient);
    0.5 * (0..4).fold(1.0 / polynomial, |power, _| power * power)
}
