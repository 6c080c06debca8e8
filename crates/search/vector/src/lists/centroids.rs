//! Centroids, quantized to 4 bits per dimension in the layout that [`crate::kernels`] describes.

use crate::encoding::round_to_byte;
use crate::kernels::{BLOCK_ROWS, LINE_BYTES, Line, SLICE_DIMENSIONS, count_centroid_lines};
use crate::space::compute_squared_norm;

/// A component is its code minus this, times the centroid's step.
pub(crate) const CENTROID_MEAN: f32 = 7.5;

/// The step of the best uniform 4-bit quantizer of a standard normal variable.
const NORMAL_STEP: f64 = 0.335;

/// The codes of a number of centroids.
#[derive(Default)]
pub(crate) struct CentroidCodes {
    pub lines: Vec<Line>,
    pub block_lines: usize,
}

impl CentroidCodes {
    pub fn new(padded_dimensions: usize, count: usize) -> Self {
        let block_lines = count_centroid_lines(padded_dimensions);
        Self { lines: vec![[0; LINE_BYTES]; count.div_ceil(BLOCK_ROWS) * block_lines], block_lines }
    }

    /// Stores the code of `centroid` at `index`, replaces `centroid` with what the code stands for, and returns the step.
    #[inline(always)]
    pub fn quantize_centroid(&mut self, index: usize, centroid: &mut [f32]) -> f32 {
        let step = (NORMAL_STEP * (compute_squared_norm(centroid) / centroid.len() as f64).sqrt()) as f32;
        let scale = if step.is_normal() { 1.0 / step } else { 0.0 };
        let block = &mut self.lines[index / BLOCK_ROWS * self.block_lines..][..self.block_lines];
        for (slice, lines) in
            centroid.as_chunks_mut::<SLICE_DIMENSIONS>().0.iter_mut().zip(block.as_chunks_mut::<8>().0)
        {
            let mut codes = [0u8; SLICE_DIMENSIONS];
            for (code, component) in codes.iter_mut().zip(slice) {
                *code = round_to_byte((*component * scale + CENTROID_MEAN).clamp(0.0, 15.0)) as u8;
                *component = (f32::from(*code) - CENTROID_MEAN) * step;
            }
            let words: [u32; 16] = bytemuck::cast(codes);
            for (line_index, line) in lines.iter_mut().enumerate() {
                line.as_chunks_mut().0[index % BLOCK_ROWS] =
                    (words[line_index] | words[line_index + 8] << 4).to_ne_bytes();
            }
        }
        step
    }
}
