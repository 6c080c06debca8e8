//! Kernels for AVX-512 with VNNI.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::candidates::Appender;
use super::simd::{self, BlockOperations, Positions, Scores};
use super::{Candidates, CodeScan, CodeSlice, QuerySlice, SLICE_DIMENSIONS, ScoreFormula, get_query_word};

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
    // SAFETY: this function requires the same target features.
    unsafe { simd::scan_codes::<Avx512>(scan, candidates) }
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni,bmi1,bmi2,popcnt")]
pub(super) fn select_candidates(input: &Candidates, minimum: f32, limit: f32, output: &mut Candidates) {
    // SAFETY: this function requires the same target features.
    unsafe { simd::select_candidates::<Avx512>(input, minimum, limit, output) }
}

struct Avx512;

impl BlockOperations for Avx512 {
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni,bmi1,bmi2,popcnt")]
    unsafe fn compute_scores(
        codes: &[CodeSlice],
        query: &[QuerySlice],
        norms: &Scores,
        formula: &ScoreFormula,
    ) -> Scores {
        // Each bit field is masked but not shifted, so its sum is too large by a power of 4.
        let mut sums = [_mm512_setzero_si512(); 4];
        for (lines, query) in codes.iter().zip(query) {
            for (line_index, &line) in lines.iter().enumerate() {
                for (field, sum) in sums.iter_mut().enumerate() {
                    let codes = _mm512_and_si512(cast(line), _mm512_set1_epi8(3 << (2 * field)));
                    *sum =
                        _mm512_dpbusd_epi32(*sum, codes, _mm512_set1_epi32(get_query_word(query, field, line_index)));
                }
            }
        }
        let products = _mm512_add_epi32(
            _mm512_add_epi32(sums[0], _mm512_srai_epi32::<2>(sums[1])),
            _mm512_add_epi32(_mm512_srai_epi32::<4>(sums[2]), _mm512_srai_epi32::<6>(sums[3])),
        );
        let norms = cast(*norms);
        let mut scores = _mm512_mul_ps(_mm512_cvtepi32_ps(products), _mm512_set1_ps(formula.product_weight));
        scores = _mm512_add_ps(scores, _mm512_set1_ps(formula.norm_weight));
        scores = _mm512_add_ps(scores, _mm512_mul_ps(norms, _mm512_set1_ps(formula.squared_norm_weight)));
        cast(_mm512_add_ps(_mm512_mul_ps(scores, norms), _mm512_set1_ps(formula.constant)))
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni,bmi1,bmi2,popcnt")]
    unsafe fn compare_scores(scores: &Scores, minimum: f32) -> u16 {
        _mm512_cmp_ps_mask::<_CMP_GE_OQ>(cast(*scores), _mm512_set1_ps(minimum))
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni,bmi1,bmi2,popcnt")]
    unsafe fn append_masked(appender: &mut Appender<'_>, mask: u16, scores: &Scores, positions: &Positions) {
        let scores = _mm512_maskz_compress_ps(mask, cast(*scores));
        let positions = _mm512_maskz_compress_epi32(mask, cast(*positions));
        // SAFETY: guaranteed by the caller.
        unsafe { appender.append_lanes::<16>(cast(scores), cast(positions), mask.count_ones() as usize) };
    }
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
