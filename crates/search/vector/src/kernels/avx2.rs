//! Kernels for AVX2.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::candidates::Appender;
use super::signs::SignSlice;
use super::simd::{self, BlockOperations, Positions, Products, Scores};
use super::{
    BlockSelection, Candidates, CodeScan, LaneBytes, Line, QuerySlice, SLICE_DIMENSIONS, ScoreFormula, SignTables,
    get_query_word,
};

const LANES: usize = 8;

/// For each 8-bit mask, the indexes of its set bits, one in each byte.
static SET_BIT_INDEXES: [u64; 256] = {
    let mut table = [0; 256];
    let mut mask = 1usize;
    while mask < 256 {
        table[mask] = table[mask & (mask - 1)] << 8 | mask.trailing_zeros() as u64;
        mask += 1;
    }
    table
};

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("f16c")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub(super) fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub(super) fn scan_codes<const BITS: usize>(scan: &CodeScan<'_>, candidates: &mut Candidates) {
    // SAFETY: this function requires the same target features.
    unsafe {
        simd::scan_codes::<Avx2, BITS, _>(
            scan,
            scan.query,
            |codes, query| multiply_block::<BITS>(codes, query),
            candidates,
        )
    }
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub(super) fn select_candidates(input: &Candidates, minimum: f32, limit: f32, output: &mut Candidates) {
    // SAFETY: this function requires the same target features.
    unsafe { simd::select_candidates::<Avx2>(input, minimum, limit, output) }
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub(super) fn select_blocks(selection: &BlockSelection<'_>, output: &mut Candidates) {
    // SAFETY: this function requires the same target features.
    unsafe { simd::select_blocks::<Avx2>(selection, output) }
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn find_max_level(levels: &LaneBytes) -> u8 {
    let [first, second]: [__m128i; 2] = cast(*levels);
    let complements = _mm_xor_si128(_mm_max_epu8(first, second), _mm_set1_epi8(-1));
    !_mm_cvtsi128_si32(_mm_minpos_epu16(_mm_min_epu8(complements, _mm_srli_epi16::<8>(complements)))) as u8
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn compare_levels(levels: &LaneBytes, minimum: u8) -> u32 {
    let maxima = _mm256_max_epu8(cast(*levels), _mm256_set1_epi8(minimum as i8));
    _mm256_movemask_epi8(_mm256_cmpeq_epi8(maxima, cast(*levels))) as u32
}

struct Avx2;

impl BlockOperations for Avx2 {
    #[inline]
    #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
    unsafe fn compute_scores(products: Products, norms: &Scores, formula: &ScoreFormula) -> Scores {
        let products: [__m256i; 2] = cast(products);
        let mut halves: [__m256; 2] = cast(*norms);
        for (half, products) in halves.iter_mut().zip(products) {
            let norms = *half;
            let mut scores = _mm256_mul_ps(_mm256_cvtepi32_ps(products), _mm256_set1_ps(formula.product_weight));
            scores = _mm256_add_ps(scores, _mm256_set1_ps(formula.norm_weight));
            scores = _mm256_add_ps(scores, _mm256_mul_ps(norms, _mm256_set1_ps(formula.squared_norm_weight)));
            *half = _mm256_add_ps(_mm256_mul_ps(scores, norms), _mm256_set1_ps(formula.constant));
        }
        cast(halves)
    }

    #[inline]
    #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
    unsafe fn compare_scores(scores: &Scores, minimum: f32) -> u16 {
        let mut mask = 0;
        for (half, scores) in cast::<_, [__m256; 2]>(*scores).into_iter().enumerate() {
            mask |= _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GE_OQ>(scores, _mm256_set1_ps(minimum))) << (half * LANES);
        }
        mask as u16
    }

    #[inline]
    #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
    unsafe fn append_masked(appender: &mut Appender<'_>, mask: u16, scores: &Scores, positions: &Positions) {
        let (scores, positions): ([__m256; 2], [__m256i; 2]) = (cast(*scores), cast(*positions));
        for (half, mask) in mask.to_le_bytes().into_iter().enumerate() {
            let indexes = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(SET_BIT_INDEXES[usize::from(mask)] as i64));
            let scores = _mm256_permutevar8x32_ps(scores[half], indexes);
            let positions = _mm256_permutevar8x32_epi32(positions[half], indexes);
            // SAFETY: guaranteed by the caller.
            unsafe { appender.append_lanes::<LANES>(cast(scores), cast(positions), mask.count_ones() as usize) };
        }
    }
}

/// Returns the dot products of `query` with the first or second 8 rows of `lines`.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_codes<const BITS: usize>(lines: &[Line], half: usize, query: &QuerySlice) -> __m256i {
    // The odd fields are not shifted down, so their sum is too large by a factor of 2^BITS: at most 16 × 12 × 128.
    let mut sums = [_mm256_setzero_si256(); 2];
    for (line_index, line) in lines[..2 * BITS].iter().enumerate() {
        let bytes = cast(line.as_chunks::<32>().0[half]);
        for field in 0..8 / BITS {
            let shifted = _mm256_srlv_epi32(bytes, _mm256_set1_epi32((field / 2 * 2 * BITS) as i32));
            let codes = _mm256_and_si256(shifted, _mm256_set1_epi8(((1 << BITS) - 1) << (field % 2 * BITS)));
            let products =
                _mm256_maddubs_epi16(codes, _mm256_set1_epi32(get_query_word::<BITS>(query, field, line_index)));
            sums[field % 2] = _mm256_add_epi16(sums[field % 2], products);
        }
    }
    _mm256_madd_epi16(
        _mm256_add_epi16(sums[0], _mm256_sra_epi16(sums[1], _mm_cvtsi32_si128(BITS as i32))),
        _mm256_set1_epi16(1),
    )
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn multiply_bytes(byte_row: &[[u8; SLICE_DIMENSIONS]], query: &[QuerySlice]) -> i32 {
    let mut sum = _mm256_setzero_si256();
    for (bytes, query) in byte_row.iter().zip(query) {
        for (&bytes, &query) in bytes.as_chunks::<16>().0.iter().zip(query.as_chunks::<16>().0) {
            let products = _mm256_madd_epi16(_mm256_cvtepu8_epi16(cast(bytes)), _mm256_cvtepi8_epi16(cast(query)));
            sum = _mm256_add_epi32(sum, products);
        }
    }
    cast::<_, [i32; LANES]>(sum).iter().sum()
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply_block<const BITS: usize>(codes: &[Line], query: &[QuerySlice]) -> Products {
    let mut products = [_mm256_setzero_si256(); 2];
    for (lines, query) in codes.chunks_exact(2 * BITS).zip(query) {
        for (half, products) in products.iter_mut().enumerate() {
            *products = _mm256_add_epi32(*products, multiply_codes::<BITS>(lines, half, query));
        }
    }
    cast(products)
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn sum_entries(signs: &SignSlice, [low_tables, high_tables]: &SignTables) -> LaneBytes {
    let mut sums = _mm256_setzero_si256();
    for ((&column, &low_table), &high_table) in signs.iter().zip(low_tables).zip(high_tables) {
        let low = _mm256_shuffle_epi8(cast(low_table), _mm256_and_si256(cast(column), _mm256_set1_epi8(15)));
        let high_signs = _mm256_and_si256(_mm256_srli_epi16::<4>(cast(column)), _mm256_set1_epi8(15));
        sums = _mm256_add_epi8(sums, _mm256_add_epi8(low, _mm256_shuffle_epi8(cast(high_table), high_signs)));
    }
    cast(sums)
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn multiply_centroids<const COUNT: usize>(
    block: &[[Line; 8]],
    queries: [&[QuerySlice]; COUNT],
) -> [Products; COUNT] {
    let mut products = [[_mm256_setzero_si256(); 2]; COUNT];
    for (slice, lines) in block.iter().enumerate() {
        let mut sums = [[_mm256_setzero_si256(); 2]; COUNT];
        for (line_index, &line) in lines.iter().enumerate() {
            let [first, second]: [__m256i; 2] = cast(line);
            let fields = [[first, second], [_mm256_srli_epi16::<4>(first), _mm256_srli_epi16::<4>(second)]];
            for (field, halves) in fields.into_iter().enumerate() {
                for (sums, query) in sums.iter_mut().zip(queries) {
                    let components = _mm256_set1_epi32(get_query_word::<4>(&query[slice], field, line_index));
                    for (sum, bytes) in sums.iter_mut().zip(halves) {
                        let codes = _mm256_and_si256(bytes, _mm256_set1_epi8(15));
                        *sum = _mm256_add_epi16(*sum, _mm256_maddubs_epi16(codes, components));
                    }
                }
            }
        }
        for (product, &sum) in products.as_flattened_mut().iter_mut().zip(sums.as_flattened()) {
            *product = _mm256_add_epi32(*product, _mm256_madd_epi16(sum, _mm256_set1_epi16(1)));
        }
    }
    bytemuck::pod_read_unaligned(bytemuck::bytes_of(&products))
}
