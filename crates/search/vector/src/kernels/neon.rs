//! Kernels for NEON. They use only the base instruction set, which every 64-bit Arm CPU has.

use std::arch::aarch64::*;

use bytemuck::cast;

use super::candidates::Appender;
use super::signs::SignSlice;
use super::simd::{self, BlockOperations, Positions, Products, Scores};
use super::{
    BlockSelection, Candidates, CodeScan, LaneBytes, Line, QuerySlice, SLICE_DIMENSIONS, ScoreFormula, SignTables,
    get_query_word,
};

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
pub(super) fn scan_codes<const BITS: usize>(scan: &CodeScan<'_>, candidates: &mut Candidates) {
    // SAFETY: this function requires the same target features.
    unsafe {
        simd::scan_codes::<Neon, BITS, _>(
            scan,
            scan.query,
            |codes, query| multiply_block::<BITS>(codes, query),
            candidates,
        )
    }
}

#[target_feature(enable = "neon")]
pub(super) fn select_candidates(input: &Candidates, minimum: f32, limit: f32, output: &mut Candidates) {
    // SAFETY: this function requires the same target features.
    unsafe { simd::select_candidates::<Neon>(input, minimum, limit, output) }
}

#[target_feature(enable = "neon")]
pub(super) fn select_blocks(selection: &BlockSelection<'_>, output: &mut Candidates) {
    // SAFETY: this function requires the same target features.
    unsafe { simd::select_blocks::<Neon>(selection, output) }
}

#[inline]
#[target_feature(enable = "neon")]
pub(super) fn find_max_level(levels: &LaneBytes) -> u8 {
    let [first, second]: [uint8x16_t; 2] = cast(*levels);
    vmaxvq_u8(vmaxq_u8(first, second))
}

#[inline]
#[target_feature(enable = "neon")]
pub(super) fn compare_levels(levels: &LaneBytes, minimum: u8) -> u32 {
    let mut bytes = [0; 4];
    for (byte, levels) in bytes.iter_mut().zip(cast::<_, [uint8x8_t; 4]>(*levels)) {
        *byte = vaddv_u8(vand_u8(vcge_u8(levels, vdup_n_u8(minimum)), cast([1u8, 2, 4, 8, 16, 32, 64, 128])));
    }
    u32::from_le_bytes(bytes)
}

struct Neon;

impl BlockOperations for Neon {
    #[inline]
    #[target_feature(enable = "neon")]
    unsafe fn compute_scores(products: Products, norms: &Scores, formula: &ScoreFormula) -> Scores {
        let mut quarters: [float32x4_t; 4] = cast(*norms);
        for (quarter, products) in quarters.iter_mut().zip(cast::<_, [int32x4_t; 4]>(products)) {
            let norms = *quarter;
            let mut scores = vmulq_n_f32(vcvtq_f32_s32(products), formula.product_weight);
            scores = vaddq_f32(scores, vdupq_n_f32(formula.norm_weight));
            scores = vaddq_f32(scores, vmulq_n_f32(norms, formula.squared_norm_weight));
            *quarter = vaddq_f32(vmulq_f32(scores, norms), vdupq_n_f32(formula.constant));
        }
        cast(quarters)
    }

    #[inline]
    #[target_feature(enable = "neon")]
    unsafe fn compare_scores(scores: &Scores, minimum: f32) -> u16 {
        let mut bits = vdupq_n_u32(0);
        for (quarter, scores) in cast::<_, [float32x4_t; 4]>(*scores).into_iter().enumerate() {
            let lane_bits = cast([1u32, 2, 4, 8].map(|bit| bit << (quarter * LANES)));
            bits = vorrq_u32(bits, vandq_u32(vcgeq_f32(scores, vdupq_n_f32(minimum)), lane_bits));
        }
        vaddvq_u32(bits) as u16
    }

    #[inline]
    #[target_feature(enable = "neon")]
    unsafe fn append_masked(appender: &mut Appender<'_>, mask: u16, scores: &Scores, positions: &Positions) {
        let (scores, positions): ([uint8x16_t; 4], [uint8x16_t; 4]) = (cast(*scores), cast(*positions));
        for quarter in 0..4 {
            let mask = mask >> (quarter * LANES) & 15;
            let indexes = cast(COMPRESS_INDEXES[usize::from(mask)]);
            let (scores, positions) = (vqtbl1q_u8(scores[quarter], indexes), vqtbl1q_u8(positions[quarter], indexes));
            // SAFETY: guaranteed by the caller.
            unsafe { appender.append_lanes::<LANES>(cast(scores), cast(positions), mask.count_ones() as usize) };
        }
    }
}

/// Returns two partial dot products of `query` with each of 4 rows of `lines`.
#[inline]
#[target_feature(enable = "neon")]
fn multiply_codes<const BITS: usize>(lines: &[Line], quarter: usize, query: &QuerySlice) -> int16x8_t {
    let (mut low_sums, mut high_sums) = (vdupq_n_s16(0), vdupq_n_s16(0));
    for (line_index, line) in lines[..2 * BITS].iter().enumerate() {
        let bytes = cast(line.as_chunks::<16>().0[quarter]);
        for field in 0..8 / BITS {
            let shifted = vshlq_u8(bytes, vdupq_n_s8(-((field * BITS) as i8)));
            let codes = vreinterpretq_s8_u8(vandq_u8(shifted, vdupq_n_u8((1 << BITS) - 1)));
            let components = vreinterpretq_s8_s32(vdupq_n_s32(get_query_word::<BITS>(query, field, line_index)));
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

#[inline]
#[target_feature(enable = "neon")]
fn multiply_block<const BITS: usize>(codes: &[Line], query: &[QuerySlice]) -> Products {
    let mut products = [vdupq_n_s32(0); 4];
    for (lines, query) in codes.chunks_exact(2 * BITS).zip(query) {
        for (quarter, products) in products.iter_mut().enumerate() {
            *products = vpadalq_s16(*products, multiply_codes::<BITS>(lines, quarter, query));
        }
    }
    cast(products)
}

#[inline]
#[target_feature(enable = "neon")]
pub(super) fn sum_entries(signs: &SignSlice, [low_tables, high_tables]: &SignTables) -> LaneBytes {
    let mut sums = [vdupq_n_u8(0); 2];
    for ((&column, &low_table), &high_table) in signs.iter().zip(low_tables).zip(high_tables) {
        let [column, [low_table, _], [high_table, _]]: [[uint8x16_t; 2]; 3] = cast([column, low_table, high_table]);
        for (sums, bytes) in sums.iter_mut().zip(column) {
            let low = vqtbl1q_u8(low_table, vandq_u8(bytes, vdupq_n_u8(15)));
            *sums = vaddq_u8(*sums, vaddq_u8(low, vqtbl1q_u8(high_table, vshrq_n_u8::<4>(bytes))));
        }
    }
    cast(sums)
}

#[inline]
#[target_feature(enable = "neon")]
pub(super) fn multiply_centroids<const COUNT: usize>(
    block: &[[Line; 8]],
    queries: [&[QuerySlice]; COUNT],
) -> [Products; COUNT] {
    queries.map(|query| multiply_block::<4>(block.as_flattened(), query))
}
