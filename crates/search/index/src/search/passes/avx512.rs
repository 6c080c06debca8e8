//! The passes for AVX-512 with VBMI.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::sync::LazyLock;

use bytemuck::cast;

use raftsearch_vector::InstructionSet;

use super::{LANE_COUNT, ROW_COUNT, RowBuffers, Summands, TermScores};
use crate::posting::{IMPACT_CODE_COUNT, LENGTH_CLASS_MINIMA, Posting, SATURATED_FREQUENCY};

pub(super) static IS_SUPPORTED: LazyLock<bool> = LazyLock::new(|| InstructionSet::detect().has_avx512());

/// Moves each 3 bytes into one lane.
const WIDENING_INDEXES: [u32; LANE_COUNT] = {
    let (mut indexes, mut lane) = ([0; LANE_COUNT], 0);
    while lane < LANE_COUNT {
        indexes[lane] = 0x0202_0100 + 0x0303_0303 * lane as u32;
        lane += 1;
    }
    indexes
};
/// Interleaves the lower halves of two vectors.
const INTERLEAVING_INDEXES: [u32; LANE_COUNT] = [0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23];
const EVEN_INDEXES: [u32; LANE_COUNT] = [0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30];

/// Returns the mask of the first `count` lanes, or of all if there are fewer.
#[inline(always)]
fn select_lanes(count: usize) -> u16 {
    ((1u32 << count.min(LANE_COUNT)) - 1) as u16
}

/// Returns the first [`LANE_COUNT`] of `postings`, and the lanes that have one.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
fn load_postings(postings: &[Posting]) -> (__m512i, u16) {
    let byte_mask = (1 << (postings.len().min(LANE_COUNT) * size_of::<Posting>())) - 1;
    // SAFETY: the mask selects only bytes of `postings`.
    let bytes = unsafe { _mm512_maskz_loadu_epi8(byte_mask, postings.as_ptr().cast()) };
    (_mm512_permutexvar_epi8(cast(WIDENING_INDEXES), bytes), select_lanes(postings.len()))
}

/// Returns the row of each of `postings`, which is below [`ROW_COUNT`].
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
fn get_rows(postings: __m512i) -> __m512i {
    let rows = _mm512_srli_epi32::<{ IMPACT_CODE_COUNT.ilog2() }>(postings);
    _mm512_and_si512(rows, _mm512_set1_epi32(ROW_COUNT as i32 - 1))
}

/// A division costs less than a gather from the table of impacts.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
fn compute_scores(scores: TermScores<'_>, postings: __m512i) -> __m512 {
    let [low_norms, high_norms]: [__m512; 2] = cast(scores.impacts.norms);
    let saturated = _mm512_set1_epi32(SATURATED_FREQUENCY as i32);
    let counts = _mm512_and_si512(_mm512_srli_epi32::<{ LENGTH_CLASS_MINIMA.len().ilog2() }>(postings), saturated);
    let frequencies = _mm512_cvtepi32_ps(counts);
    let divisors = _mm512_add_ps(frequencies, _mm512_permutex2var_ps(low_norms, postings, high_norms));
    let unsaturated_lanes = _mm512_cmpneq_epi32_mask(counts, saturated);
    let impacts = _mm512_mask_div_ps(_mm512_set1_ps(1.0), unsaturated_lanes, frequencies, divisors);
    _mm512_mul_ps(_mm512_set1_ps(scores.idf), impacts)
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
fn load_accumulators(buffers: &RowBuffers, postings: __m512i, lanes: u16) -> __m512 {
    let start = buffers.accumulators.as_ptr();
    // SAFETY: each row has an accumulator.
    unsafe { _mm512_mask_i32gather_ps::<4>(_mm512_setzero_ps(), lanes, get_rows(postings), start) }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
fn store_accumulators(buffers: &mut RowBuffers, postings: __m512i, lanes: u16, values: __m512) {
    // SAFETY: each row has an accumulator.
    unsafe { _mm512_mask_i32scatter_ps::<4>(buffers.accumulators.as_mut_ptr(), lanes, get_rows(postings), values) }
}

/// Stores those of `lanes` that reach `threshold` as the rows from `index`. Returns the index after them. It
/// overwrites [`LANE_COUNT`] rows.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
fn store_rows(
    buffers: &mut RowBuffers,
    index: usize,
    postings: __m512i,
    bounds: __m512,
    lanes: u16,
    threshold: f32,
) -> usize {
    let lanes = _mm512_mask_cmp_ps_mask::<_CMP_GE_OQ>(lanes, bounds, _mm512_set1_ps(threshold));
    let postings = _mm512_maskz_compress_epi32(lanes, postings);
    let bounds = _mm512_maskz_compress_epi32(lanes, _mm512_castps_si512(bounds));
    let upper_indexes = _mm512_add_epi32(cast(INTERLEAVING_INDEXES), _mm512_set1_epi32(LANE_COUNT as i32 / 2));
    let halves = [
        _mm512_permutex2var_epi32(postings, cast(INTERLEAVING_INDEXES), bounds),
        _mm512_permutex2var_epi32(postings, upper_indexes, bounds),
    ];
    // SAFETY: the rows have the size of two vectors, and are valid with any bits.
    unsafe { buffers.rows[index..index + LANE_COUNT].as_mut_ptr().cast::<[__m512i; 2]>().write_unaligned(halves) };
    ROW_COUNT.min(index + lanes.count_ones() as usize)
}

/// Returns the postings and the bounds of the [`LANE_COUNT`] rows from `index`, and the lanes that have a row.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
fn load_rows(buffers: &RowBuffers, index: usize) -> (__m512i, __m512, u16) {
    // SAFETY: the rows have the size of two vectors, and no padding.
    let [low, high] =
        unsafe { buffers.rows[index..index + LANE_COUNT].as_ptr().cast::<[__m512i; 2]>().read_unaligned() };
    let odd_indexes = _mm512_add_epi32(cast(EVEN_INDEXES), _mm512_set1_epi32(1));
    let bounds = _mm512_castsi512_ps(_mm512_permutex2var_epi32(low, odd_indexes, high));
    (_mm512_permutex2var_epi32(low, cast(EVEN_INDEXES), high), bounds, select_lanes(buffers.row_count - index))
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
pub(super) fn accumulate_scores(buffers: &mut RowBuffers, postings: &[Posting], scores: TermScores<'_>) {
    for chunk in postings.chunks(LANE_COUNT) {
        let (postings, lanes) = load_postings(chunk);
        let sums = _mm512_add_ps(load_accumulators(buffers, postings, lanes), compute_scores(scores, postings));
        store_accumulators(buffers, postings, lanes, sums);
    }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
pub(super) fn clear_accumulators(buffers: &mut RowBuffers, postings: &[Posting]) {
    for chunk in postings.chunks(LANE_COUNT) {
        let (postings, lanes) = load_postings(chunk);
        store_accumulators(buffers, postings, lanes, _mm512_setzero_ps());
    }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
pub(super) fn append_rows(buffers: &mut RowBuffers, postings: &[Posting], summands: Summands<'_>, threshold: f32) {
    let mut count = buffers.row_count;
    for chunk in postings.chunks(LANE_COUNT) {
        let (postings, lanes) = load_postings(chunk);
        let mut sums =
            if let Some(scores) = summands.scores { compute_scores(scores, postings) } else { _mm512_setzero_ps() };
        if summands.takes_accumulator {
            let accumulators = load_accumulators(buffers, postings, lanes);
            sums = _mm512_add_ps(sums, accumulators);
            store_accumulators(buffers, postings, lanes, _mm512_setzero_ps());
        }
        let bounds = _mm512_add_ps(sums, _mm512_set1_ps(summands.constant));
        count = store_rows(buffers, count, postings, bounds, lanes, threshold);
    }
    buffers.row_count = count;
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
pub(super) fn probe_bitmap(buffers: &mut RowBuffers, bitmap: &[[u8; 8]], deduction: f32, threshold: f32) {
    let (mut count, bit_count) = (0, _mm512_set1_epi32(ROW_COUNT.min(bitmap.len() * 64) as i32));
    for index in (0..buffers.row_count).step_by(LANE_COUNT) {
        let (postings, bounds, lanes) = load_rows(buffers, index);
        let rows = get_rows(postings);
        let (word_indexes, read_lanes) =
            (_mm512_srli_epi32::<5>(rows), _mm512_mask_cmplt_epi32_mask(lanes, rows, bit_count));
        // SAFETY: `bitmap` has the rows of `read_lanes`.
        let words = unsafe {
            _mm512_mask_i32gather_epi32::<4>(_mm512_setzero_si512(), read_lanes, word_indexes, bitmap.as_ptr().cast())
        };
        let absent_lanes = _mm512_testn_epi32_mask(_mm512_rorv_epi32(words, rows), _mm512_set1_epi32(1));
        let bounds = _mm512_mask_sub_ps(bounds, absent_lanes, bounds, _mm512_set1_ps(deduction));
        count = store_rows(buffers, count, postings, bounds, lanes, threshold);
    }
    buffers.row_count = count;
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
pub(super) fn add_accumulators(buffers: &mut RowBuffers, deduction: f32, threshold: f32) {
    let mut count = 0;
    for index in (0..buffers.row_count).step_by(LANE_COUNT) {
        let (postings, bounds, lanes) = load_rows(buffers, index);
        let changes = _mm512_sub_ps(load_accumulators(buffers, postings, lanes), _mm512_set1_ps(deduction));
        count = store_rows(buffers, count, postings, _mm512_add_ps(bounds, changes), lanes, threshold);
    }
    buffers.row_count = count;
}
