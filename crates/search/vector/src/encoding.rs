//! Quantization of residuals to byte rows and codes. All arithmetic has a fixed order, so every CPU gives equal bytes.

use raftsearch_model::Metric;

use crate::kernels::{BYTE_BIAS, CodeWidth, Line, QuerySlice, SLICE_DIMENSIONS};
use crate::rotation::rotate_vector;
use crate::space::{VectorSpace, compute_squared_norm};

/// The standard deviation of a byte row's components. They are clipped at 4.5 times this.
pub(crate) const BYTE_DEVIATION: f32 = 127.0 / 4.5;

/// The first byte of the byte row of a row without a vector. No quantized component has this value.
pub(crate) const ABSENT_BYTE: u8 = 0;

/// Bounds the absolute error from `f32` underflow. Queries with only smaller components are quantized to zero.
pub(crate) const UNDERFLOW_ERROR: f32 = 1e-30;

/// How codes relate to the standard normal components that they quantize.
pub(crate) struct CodeModel {
    pub mean: f32,
    /// The mean of (code - `mean`) × component.
    pub gain: f32,
    /// The standard deviation of the estimated dot product of two orthogonal unit vectors, times √dimensions. It
    /// includes the rounding of the query.
    pub error: f32,
}

/// Returns the model of the sign, or of the best uniform 2-bit quantizer.
pub(crate) const fn get_code_model(width: CodeWidth) -> CodeModel {
    match width {
        CodeWidth::OneBit => CodeModel { mean: 0.5, gain: 0.399, error: 0.77 },
        CodeWidth::TwoBits => CodeModel { mean: 1.5, gain: 0.885, error: 0.37 },
    }
}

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

/// Rounds `value`, which is in -128..=255, modulo 256, with operations that every SIMD instruction set has.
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
pub(crate) fn encode_code(width: CodeWidth, byte_row: &[u8], lane: usize, block: &mut [Line]) {
    let slices = byte_row.as_chunks::<SLICE_DIMENSIONS>().0;
    match width {
        CodeWidth::OneBit => pack_codes::<8>(slices, &[BYTE_BIAS], lane, block),
        CodeWidth::TwoBits => {
            let step = choose_code_step(slices);
            pack_codes::<16>(slices, &[BYTE_BIAS - step + 1, BYTE_BIAS, BYTE_BIAS + step], lane, block);
        }
    }
}

/// A component's code is the number of `boundaries` that it reaches. The codes of a slice take `BYTES` bytes.
#[inline(always)]
fn pack_codes<const BYTES: usize>(
    slices: &[[u8; SLICE_DIMENSIONS]],
    boundaries: &[u8],
    lane: usize,
    block: &mut [Line],
) {
    for (slice, lines) in slices.iter().zip(block.chunks_exact_mut(BYTES / 4)) {
        let mut codes = [0u8; SLICE_DIMENSIONS];
        for boundary in boundaries {
            codes.iter_mut().zip(slice).for_each(|(code, byte)| *code += u8::from(byte >= boundary));
        }
        for (line_index, line) in lines.iter_mut().enumerate() {
            let mut word = 0;
            for field in 0..SLICE_DIMENSIONS / BYTES {
                word |= u32::from_le_bytes(codes.as_chunks().0[field * BYTES / 4 + line_index]) << (field * BYTES / 8);
            }
            line.as_chunks_mut().0[lane] = word.to_le_bytes();
        }
    }
}

/// Returns the largest quantizer step at which the row's own gain reaches that of the model.
///
/// With one step for all rows, a code would be a few percent too short or too long along its own row. All rows of a
/// tight cluster would share that error for every query near them, and an unlucky cluster would never be found.
#[inline(always)]
fn choose_code_step(slices: &[[u8; SLICE_DIMENSIONS]]) -> u8 {
    let target =
        (get_code_model(CodeWidth::TwoBits).gain * BYTE_DEVIATION * (slices.len() * SLICE_DIMENSIONS) as f32) as u32;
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

#[inline(always)]
pub(crate) fn get_max_magnitude(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().fold(0, |max, value| max.max(value.abs().to_bits())))
}

/// Appends `values` to `slices`, scaled so that `max_magnitude` becomes `max_component`. Returns the step and the sum of
/// the components.
#[inline(always)]
pub(crate) fn quantize_slices(
    values: &[f32],
    max_magnitude: f32,
    max_component: i8,
    slices: &mut Vec<QuerySlice>,
) -> (f32, i32) {
    let step = max_magnitude / f32::from(max_component);
    let scale = if max_magnitude > UNDERFLOW_ERROR { 1.0 / step } else { 0.0 };
    let mut component_sum = 0;
    for values in values.as_chunks::<SLICE_DIMENSIONS>().0 {
        let mut slice = [0; SLICE_DIMENSIONS];
        for (byte, value) in slice.iter_mut().zip(values) {
            *byte = round_to_byte(value * scale);
            component_sum += i32::from(*byte);
        }
        slices.push(slice);
    }
    (step, component_sum)
}
