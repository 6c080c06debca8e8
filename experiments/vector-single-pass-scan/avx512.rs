//! Kernels for AVX-512 with VNNI.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::candidates::Appender;
use super::{BLOCK_ROWS, Candidates, CodeScan, QuerySlice, SLICE_DIMENSIONS, get_query_word, scalar};

pub(super) fn is_supported() -> bool {
    super::avx2::is_supported()
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vnni")
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni,bmi1,bmi2,popcnt")]
pub(super) fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni,bmi1,bmi2,popcnt")]
pub(super) fn scan_codes(scan: &CodeScan<'_>, candidates: &mut Candidates) {
    let mut appender = candidates.create_appender(scan.masks.len() * BLOCK_ROWS);
    let (formula, threshold) = (scan.formula, _mm512_set1_ps(scan.threshold));
    let lane_indexes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    scan.visit_blocks(
        #[inline(always)]
        |query, block| {
            // Each bit field is masked but not shifted, so its sum is too large by a power of 4.
            let mut sums = [_mm512_setzero_si512(); 4];
            for (lines, query) in block.codes.iter().zip(query) {
                for (line_index, &line) in lines.iter().enumerate() {
                    for (field, sum) in sums.iter_mut().enumerate() {
                        let codes = _mm512_and_si512(cast(line), _mm512_set1_epi8(3 << (2 * field)));
                        *sum = _mm512_dpbusd_epi32(
                            *sum,
                            codes,
                            _mm512_set1_epi32(get_query_word(query, field, line_index)),
                        );
                    }
                }
            }
            let products = _mm512_add_epi32(
                _mm512_add_epi32(sums[0], _mm512_srai_epi32::<2>(sums[1])),
                _mm512_add_epi32(_mm512_srai_epi32::<4>(sums[2]), _mm512_srai_epi32::<6>(sums[3])),
            );
            let norms = cast(*block.norms);
            let mut scores = _mm512_mul_ps(_mm512_cvtepi32_ps(products), _mm512_set1_ps(formula.product_weight));
            scores = _mm512_add_ps(scores, _mm512_set1_ps(formula.norm_weight));
            scores = _mm512_add_ps(scores, _mm512_mul_ps(norms, _mm512_set1_ps(formula.squared_norm_weight)));
            scores = _mm512_add_ps(_mm512_mul_ps(scores, norms), _mm512_set1_ps(formula.constant));
            let mask = _mm512_mask_cmp_ps_mask::<_CMP_GE_OQ>(block.mask, scores, threshold);
            let positions = _mm512_add_epi32(lane_indexes, _mm512_set1_epi32(block.first_position as i32));
            // SAFETY: the appender has room for every row of every block.
            unsafe { append_masked(&mut appender, mask, scores, positions) };
        },
    );
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vnni")]
pub(super) fn multiply_bytes(byte_row: &[[u8; SLICE_DIMENSIONS]], query: &[QuerySlice]) -> i32 {
    let mut sum = _mm512_setzero_si512();
    for (&bytes, &query) in byte_row.iter().zip(query) {
        sum = _mm512_dpbusd_epi32(sum, cast(bytes), cast(query));
    }
    _mm512_reduce_add_epi32(sum)
}

#[target_feature(enable = "avx512bw,popcnt")]
pub(super) fn select_candidates(input: &Candidates, minimum: f32, limit: f32, output: &mut Candidates) {
    let mut appender = output.create_appender(input.len());
    for (&scores, &positions) in
        input.get_scores().as_chunks::<16>().0.iter().zip(input.get_positions().as_chunks::<16>().0)
    {
        let mask = _mm512_cmp_ps_mask::<_CMP_GE_OQ>(cast(scores), _mm512_set1_ps(minimum));
        let mask = _mm512_mask_cmp_ps_mask::<_CMP_LT_OQ>(mask, cast(scores), _mm512_set1_ps(limit));
        // SAFETY: the appender has room for all of `input`.
        unsafe { append_masked(&mut appender, mask, cast(scores), cast(positions)) };
    }
    drop(appender);
    scalar::select_candidates_from(input.len() / 16 * 16, input, minimum, limit, output);
}

/// # Safety
/// `appender` has room for the lanes in `mask`.
#[inline]
#[target_feature(enable = "avx512bw,popcnt")]
unsafe fn append_masked(appender: &mut Appender<'_>, mask: u16, scores: __m512, positions: __m512i) {
    let (scores, positions) = (_mm512_maskz_compress_ps(mask, scores), _mm512_maskz_compress_epi32(mask, positions));
    // SAFETY: guaranteed by the caller.
    unsafe { appender.append_lanes::<16>(cast(scores), cast(positions), mask.count_ones() as usize) };
}
