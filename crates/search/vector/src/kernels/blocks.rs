//! The input of the selection of blocks.

use bytemuck::{Pod, Zeroable};

use super::{BLOCK_ROWS, map_lanes};
use crate::lists::BFloat16;

/// The gain of a block in the upper half, and its radius in the lower half.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct BlockShape(u32);

impl BlockShape {
    pub fn new(gain: BFloat16, radius: BFloat16) -> Self {
        Self(gain.to_f32().to_bits() | radius.to_f32().to_bits() >> 16)
    }

    #[inline(always)]
    fn get_gain(self) -> f32 {
        f32::from_bits(self.0 & 0xffff_0000)
    }

    #[inline(always)]
    pub fn get_radius(self) -> f32 {
        f32::from_bits(self.0 << 16)
    }
}

/// One layer of lists. A block is selected if its mean score plus `radius_weight` times its radius reaches `minimum`.
pub(crate) struct BlockSelection<'a> {
    /// The position of the first block, and the number of blocks. The arrays have whole groups.
    pub first_block: u32,
    pub block_count: usize,
    pub list_scores: &'a [[f32; BLOCK_ROWS]],
    pub shapes: &'a [[BlockShape; BLOCK_ROWS]],
    /// Empty if the scores have no biases.
    pub biases: &'a [[BFloat16; BLOCK_ROWS]],
    pub bias_weight: f32,
    pub radius_weight: f32,
    pub minimum: f32,
}

impl BlockSelection<'_> {
    /// Returns the mean scores of the blocks of `group`, and the values that must reach `minimum`.
    #[inline(always)]
    pub(super) fn compute_scores(&self, group: usize) -> [[f32; BLOCK_ROWS]; 2] {
        let (shapes, scores) = (&self.shapes[group], &self.list_scores[group]);
        let mut means = map_lanes(|lane| shapes[lane].get_gain() * scores[lane]);
        if let Some(biases) = self.biases.get(group) {
            means = map_lanes(|lane| means[lane] + biases[lane].to_f32() * self.bias_weight);
        }
        [means, map_lanes(|lane| means[lane] + shapes[lane].get_radius() * self.radius_weight)]
    }
}
