//! Quantization of residuals to byte rows and codes. All arithmetic has a fixed order, so every CPU gives equal bytes.

use raftsearch_model::Metric;

use crate::kernels::{BYTE_BIAS, LINE_BYTES, SLICE_DIMENSIONS, SLICE_LINES};
use crate::rotation::rotate_vector;
use crate::space::{VectorSpace, compute_squared_norm};

/// The standard deviation of a byte row's components. They are clipped at 4.5 times this.
pub(crate) const BYTE_DEVIATION: f32 = 127.0 / 4.5;

/// The first byte of the byte row of a row without a vector. No quantized component has this value.
pub(crate) const ABSENT_BYTE: u8 = 0;

/// The mean of (code - 1.5) × component over standard normal components, for the best uniform 2-bit quantizer.
pub(crate) const CODE_GAIN: f32 = 0.885;

/// The standard deviation of a code's estimate of the dot product of two unit vectors, times √dimensions.
pub(crate) const CODE_ERROR: f32 = 0.37;

/// Score bounds are `f32`, and could overflow for vectors with a larger norm.
const MAX_BOUNDED_NORM: f64 = 1e15;

/// Writes `vector` to the start of `output`, normalized under cosine. Returns false if the scores of `vector` cannot
/// be bounded, so that they must be computed exactly.
#[inline(always)]
pub(crate) fn prepare_vector(metric: Metric, vector: &[f32], output: &mut [f32]) -> bool {
    let norm = compute_squared_norm(vector).sqrt();
    let (scale, is_bounded) =
        if metric == Metric::Cosine { (1.0 / norm, norm > 0.0) } else { (1.0, norm <= MAX_BOUNDED_NORM) };
    let scale = if is_bounded { scale } else { 0.0 };
    for (output, &component) in output.iter_mut().zip(vector) {
        *output = (f64::from(component) * scale) as f32;
    }
    is_bounded
}

/// Rounds `value`, which is in -127..=127, with operations that every SIMD instruction set has.
#[inline(always)]
pub(crate) fn round_to_byte(value: f32) -> i8 {
    const MANTISSA_SHIFT: f32 = (3 << 22) as f32;
    (value + MANTISSA_SHIFT).to_bits() as i8
}

/// Quantizes the direction of `residual` to `byte_row` and returns its norm. Both have the padded length of `space`.
/// Overwrites `residual`.
#[inline(always)]
pub(crate) fn encode_byte_row(space: &VectorSpace, residual: &mut [f32], byte_row: &mut [u8]) -> f32 {
    let norm = compute_squared_norm(residual).sqrt();
    let byte_row_norm = f64::from(BYTE_DEVIATION) * (space.padded_dimensions as f64).sqrt();
    let scale = if norm > 0.0 { byte_row_norm / norm } else { 0.0 };
    for component in residual.iter_mut() {
        *component = (f64::from(*component) * scale) as f32;
    }
    rotate_vector(residual);
    for (byte, component) in byte_row.iter_mut().zip(residual) {
        *byte = round_to_byte(component.clamp(-127.0, 127.0)) as u8 ^ BYTE_BIAS;
    }
    norm as f32
}

/// Writes the code of `byte_row` to row `lane` of `block`, in the layout that [`crate::kernels`] describes.
#[inline(always)]
pub(crate) fn encode_code(byte_row: &[u8], lane: usize, block: &mut [u8]) {
    let slices = byte_row.as_chunks::<SLICE_DIMENSIONS>().0;
    let step = choose_code_step(slices);
    let boundaries = [BYTE_BIAS - step, BYTE_BIAS - 1, BYTE_BIAS + step - 1];
    for (slice, lines) in slices.iter().zip(block.as_chunks_mut::<{ SLICE_LINES * LINE_BYTES }>().0) {
        let mut packed = [0u8; 16];
        for (field, bytes) in slice.as_chunks::<16>().0.iter().enumerate() {
            for (packed, &byte) in packed.iter_mut().zip(bytes) {
                let code =
                    u8::from(byte > boundaries[0]) + u8::from(byte > boundaries[1]) + u8::from(byte > boundaries[2]);
                *packed |= code << (2 * field);
            }
        }
        for (line, word) in lines.as_chunks_mut::<LINE_BYTES>().0.iter_mut().zip(packed.as_chunks::<4>().0) {
            line[lane * 4..][..4].copy_from_slice(word);
        }
    }
}

/// Returns the largest quantizer step at which the row's own gain reaches [`CODE_GAIN`].
///
/// With one step for all rows, a code would be a few percent too short or too long along its own row. All rows of a
/// tight cluster would share that error for every query near them, and an unlucky cluster would never be found.
#[inline(always)]
fn choose_code_step(slices: &[[u8; SLICE_DIMENSIONS]]) -> u8 {
    let target = (CODE_GAIN * BYTE_DEVIATION * (slices.len() * SLICE_DIMENSIONS) as f32) as u32;
    let outer_target = target.saturating_sub(sum_magnitudes_from(slices, 0) / 2);
    let mut step = 12;
    for increment in [16, 8, 4, 2, 1] {
        step += u8::from(sum_magnitudes_from(slices, step + increment) >= outer_target) * increment;
    }
    step
}

/// Sums the magnitudes of the components whose magnitude is at least `minimum`.
#[inline(always)]
fn sum_magnitudes_from(slices: &[[u8; SLICE_DIMENSIONS]], minimum: u8) -> u32 {
    let mut sum = 0;
    for slice in slices {
        let mut slice_sum = 0u16;
        for byte in slice {
            let magnitude = byte.abs_diff(BYTE_BIAS);
            slice_sum += u16::from(if magnitude >= minimum { magnitude } else { 0 });
        }
        sum += u32::from(slice_sum);
    }
    sum
}
