//! The upper bounds that a scan of lists yields, at one byte per row.
//!
//! A row's bound is its block's offset plus the block's weight times the row's level. Its position is the index of its
//! block among the scanned ones times [`SIGN_BLOCK_ROWS`], plus its lane.

use std::ops::Range;

use super::selection::find_cutoff;
use crate::encoding::round_to_byte;
use crate::kernels::{InstructionSet, LaneBytes, SIGN_BLOCK_ROWS};

/// About this many bounds of a sample reach its cutoff.
const SAMPLE_COUNT: usize = 6;

/// This many lanes of a mask are extracted without a branch. Few masks have more.
const UNCONDITIONAL_LANES: usize = 4;

/// What the refinement needs of a scanned row.
#[derive(Clone, Copy)]
pub(super) struct ScannedRow {
    /// Its lane plus [`SIGN_BLOCK_ROWS`] times its element of [`ScannedBlocks::list_blocks`].
    pub lane: u32,
    pub bound: f32,
    /// What one level adds to the bound.
    pub weight: f32,
}

#[derive(Default)]
pub(super) struct ScannedBlocks {
    /// These have one element for each block. No level is 255.
    pub levels: Vec<LaneBytes>,
    pub offsets: Vec<f32>,
    pub weights: Vec<f32>,
    /// The index of the block's records, in units of a block's records.
    pub list_blocks: Vec<u32>,
    /// The lanes that have a row and have not been taken.
    pub remaining_lanes: Vec<u32>,
    /// For each range, the index after its last block.
    pub range_ends: Vec<usize>,
    /// Scratch space.
    min_levels: Vec<u8>,
    lane_masks: Vec<(u32, u32)>,
}

impl ScannedBlocks {
    pub fn with_capacity(count: usize) -> Self {
        let [offsets, weights] = [count; 2].map(Vec::with_capacity);
        let [list_blocks, remaining_lanes] = [count; 2].map(Vec::with_capacity);
        Self { levels: Vec::with_capacity(count), offsets, weights, list_blocks, remaining_lanes, ..Self::default() }
    }

    pub fn clear(&mut self) {
        self.levels.clear();
        [&mut self.offsets, &mut self.weights].into_iter().for_each(Vec::clear);
        [&mut self.list_blocks, &mut self.remaining_lanes].into_iter().for_each(Vec::clear);
        self.range_ends.clear();
    }

    pub fn get_range_blocks(&self, range_index: usize) -> Range<usize> {
        range_index.checked_sub(1).map_or(0, |previous| self.range_ends[previous])..self.range_ends[range_index]
    }

    #[inline(always)]
    pub fn get_row(&self, position: usize) -> ScannedRow {
        let (index, lane) = (position / SIGN_BLOCK_ROWS, position % SIGN_BLOCK_ROWS);
        let weight = self.weights[index];
        let bound = f32::from(self.levels[index][lane]) * weight + self.offsets[index];
        ScannedRow { lane: self.list_blocks[index] * SIGN_BLOCK_ROWS as u32 + lane as u32, bound, weight }
    }

    /// Returns a bound that about `count` rows reach, or negative infinity if there are fewer.
    #[inline(always)]
    pub fn estimate_bound(&self, instruction_set: InstructionSet, count: usize) -> f32 {
        let (block_count, stride) = (self.levels.len(), (count / SAMPLE_COUNT) | 1);
        let sample_count = (count / stride).max(1);
        let mut sample = Vec::with_capacity(block_count / stride + 1);
        if count < block_count {
            for index in (0..block_count).step_by(stride) {
                // The compiler does not vectorize a maximum of bytes.
                let mut max_level = 0;
                for bit in (0..u8::BITS).rev() {
                    max_level |=
                        u8::from(instruction_set.compare_levels(&self.levels[index], max_level | 1 << bit) != 0) << bit;
                }
                sample.push(f32::from(max_level) * self.weights[index] + self.offsets[index]);
            }
            // In clustered data, the best blocks have many of the best rows each.
            let cutoff = find_cutoff(&sample, sample_count, SAMPLE_COUNT / 2);
            for (index, maximum) in (0..).step_by(stride).zip(std::mem::take(&mut sample)) {
                if maximum >= cutoff {
                    let positions = index * SIGN_BLOCK_ROWS..(index + 1) * SIGN_BLOCK_ROWS;
                    sample.extend(positions.map(|position| self.get_row(position).bound));
                }
            }
        } else {
            sample.extend(
                (0..block_count * SIGN_BLOCK_ROWS).step_by(stride).map(|position| self.get_row(position).bound),
            );
        }
        find_cutoff(&sample, sample_count, SAMPLE_COUNT / 2)
    }

    /// Replaces `positions` with those of the remaining rows of `blocks` whose bounds reach `cutoff`, in ascending
    /// order. Returns their number.
    #[inline(always)]
    pub fn take_rows(
        &mut self,
        instruction_set: InstructionSet,
        blocks: Range<usize>,
        cutoff: f32,
        positions: &mut Vec<u32>,
    ) -> usize {
        if self.min_levels.len() < blocks.len() {
            self.min_levels.resize(blocks.len(), 0);
            self.lane_masks.resize(blocks.len(), (0, 0));
        }
        let (min_levels, masks) = (&mut self.min_levels[..blocks.len()], &mut self.lane_masks[..blocks.len()]);
        let formulas = self.offsets[blocks.clone()].iter().zip(&self.weights[blocks.clone()]);
        for (min_level, (offset, weight)) in min_levels.iter_mut().zip(formulas) {
            let level = (cutoff - offset) / weight;
            let level = if level > 0.0 { level } else { 0.0 };
            *min_level = round_to_byte(if level < 255.0 { level } else { 255.0 }) as u8;
        }
        let (mut mask_count, mut first_position) = (0, (blocks.start * SIGN_BLOCK_ROWS) as u32);
        let mut position_count = 0;
        let lanes = self.remaining_lanes[blocks.clone()].iter_mut();
        for ((levels, remaining_lanes), &min_level) in self.levels[blocks].iter().zip(lanes).zip(&*min_levels) {
            let mask = instruction_set.compare_levels(levels, min_level) & *remaining_lanes;
            *remaining_lanes ^= mask;
            masks[mask_count] = (first_position, mask);
            mask_count += usize::from(mask != 0);
            position_count += mask.count_ones() as usize;
            first_position += SIGN_BLOCK_ROWS as u32;
        }
        positions.resize(position_count + UNCONDITIONAL_LANES, 0);
        let mut end = 0;
        for &(first_position, mut mask) in &masks[..mask_count] {
            let start = end;
            end += mask.count_ones() as usize;
            for start in (start..end).step_by(UNCONDITIONAL_LANES) {
                for position in &mut positions[start..start + UNCONDITIONAL_LANES] {
                    *position = first_position + mask.trailing_zeros();
                    mask &= mask.wrapping_sub(1);
                }
            }
        }
        positions.truncate(position_count);
        position_count
    }
}
