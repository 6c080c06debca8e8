//! Kernels for NEON. They use only the base instruction set, which every 64-bit Arm CPU has.

use std::arch::aarch64::*;

use bytemuck::cast;

use super::candidates::Appender;
use super::{BLOCK_ROWS, Candidates, CodeScan, CodeSlice, QuerySlice, SLICE_DIMENSIONS, get_query_word, scalar};

const LANES: usize = 4;

/// For each 4-bit mask, the byte indexes that move its 32-bit lanes to the front.
static COMPRESS_INDEXES: [u128; 16] = {
    let mut table = [0; 16];
    let mut mask = 1usize;
    while mask < 16 {
        table[mask] = table[mask & (mask - 1)] << 32 | (0x0302_0100 + 0x0404_0404 * mask.trailing_zeros() as u128);
        mask += 1;
    }
    table
};

pub(super) fn is_supported() -> bool {
    std::arch::is_aarch64_feature_detected!("neon")
}

#[target_feature(enable = "neon")]
pub(super) fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

#[target_feature(enable = "neon")]
pub(super) fn scan_codes(scan: &CodeScan<'_>, candidates: &mut Candidates) {
    let mut appender = candidates.create_appender(scan.masks.len() * BLOCK_ROWS);
    let (formula, threshold) = (scan.formula, vdupq_n_f32(scan.threshold));
    scan.visit_blocks(
        #[inline(always)]
        |query, block| {
            for (quarter, &norms) in block.norms.as_chunks::<LANES>().0.iter().enumerate() {
                let mut products = vdupq_n_s32(0);
                for (lines, query) in block.codes.iter().zip(query) {
                    products = vpadalq_s16(products, multiply_codes(lines, quarter, query));
                }
                let mut scores = vmulq_n_f32(vcvtq_f32_s32(products), formula.product_weight);
                scores = vaddq_f32(scores, vdupq_n_f32(formula.norm_weight));
                scores = vaddq_f32(scores, vmulq_n_f32(cast(norms), formula.squared_norm_weight));
                scores = vaddq_f32(vmulq_f32(scores, cast(norms)), vdupq_n_f32(formula.constant));
                let mask = extract_mask(vcgeq_f32(scores, threshold)) & u32::from(block.mask) >> (quarter * LANES);
                let first_position = block.first_position + (quarter * LANES) as u32;
                let positions = vaddq_u32(cast([0u32, 1, 2, 3]), vdupq_n_u32(first_position));
                // SAFETY: the appender has room for every row of every block.
                unsafe { append_masked(&mut appender, mask, scores, positions) };
            }
        },
    );
}

/// Returns two partial dot products of `query` with each of 4 rows of `lines`.
#[inline]
#[target_feature(enable = "neon")]
fn multiply_codes(lines: &CodeSlice, quarter: usize, query: &QuerySlice) -> int16x8_t {
    let (mut low_sums, mut high_sums) = (vdupq_n_s16(0), vdupq_n_s16(0));
    for (line_index, line) in lines.iter().enumerate() {
        let bytes = cast(line.as_chunks::<16>().0[quarter]);
        let fields = [bytes, vshrq_n_u8::<2>(bytes), vshrq_n_u8::<4>(bytes), vshrq_n_u8::<6>(bytes)];
        for (field, shifted) in fields.into_iter().enumerate() {
            let codes = vreinterpretq_s8_u8(vandq_u8(shifted, vdupq_n_u8(3)));
            let components = vreinterpretq_s8_s32(vdupq_n_s32(get_query_word(query, field, line_index)));
            low_sums = vmlal_s8(low_sums, vget_low_s8(codes), vget_low_s8(components));
            high_sums = vmlal_high_s8(high_sums, codes, components);
        }
    }
    vpaddq_s16(low_sums, high_sums)
}

#[inline]
#[target_feature(enable = "neon")]
pub(super) fn multiply_bytes(byte_row: &[[u8; SLICE_DIMENSIONS]], query: &[QuerySlice]) -> i32 {
    let mut sum = vdupq_n_s32(0);
    for (bytes, query) in byte_row.iter().zip(query) {
        for (&bytes, &query) in bytes.as_chunks::<8>().0.iter().zip(query.as_chunks::<8>().0) {
            sum = vpadalq_s16(sum, vmulq_s16(vreinterpretq_s16_u16(vmovl_u8(cast(bytes))), vmovl_s8(cast(query))));
        }
    }
    vaddvq_s32(sum)
}

#[target_feature(enable = "neon")]
pub(super) fn select_candidates(input: &Candidates, minimum: f32, limit: f32, output: &mut Candidates) {
    let mut appender = output.create_appender(input.len());
    let score_chunks = input.get_scores().as_chunks::<LANES>().0;
    for (&scores, &positions) in score_chunks.iter().zip(input.get_positions().as_chunks::<LANES>().0) {
        let scores = cast(scores);
        let mask =
            extract_mask(vandq_u32(vcgeq_f32(scores, vdupq_n_f32(minimum)), vcltq_f32(scores, vdupq_n_f32(limit))));
        // SAFETY: the appender has room for all of `input`.
        unsafe { append_masked(&mut appender, mask, scores, cast(positions)) };
    }
    drop(appender);
    scalar::select_candidates_from(score_chunks.len() * LANES, input, minimum, limit, output);
}

/// Returns one bit for each lane of a comparison's result.
#[inline]
#[target_feature(enable = "neon")]
fn extract_mask(comparison: uint32x4_t) -> u32 {
    vaddvq_u32(vandq_u32(comparison, cast([1u32, 2, 4, 8])))
}

/// # Safety
/// `appender` has room for the lanes in `mask`.
#[inline]
#[target_feature(enable = "neon")]
unsafe fn append_masked(appender: &mut Appender<'_>, mask: u32, scores: float32x4_t, positions: uint32x4_t) {
    let indexes = cast(COMPRESS_INDEXES[mask as usize]);
    let (scores, positions) = (vqtbl1q_u8(cast(scores), indexes), vqtbl1q_u8(cast(positions), indexes));
    // SAFETY: guaranteed by the caller.
    unsafe { appender.append_lanes::<LANES>(cast(scores), cast(positions), mask.count_ones() as usize) };
}
