//! Kernels for AVX-512 with VNNI and VBMI.

use std::arch::x86_64::*;

use bytemuck::cast;
use smallvec::SmallVec;

pub(super) use super::avx2::find_max_level;
use super::candidates::Appender;
use super::signs::SignSlice;
use super::simd::{self, BlockOperations, Positions, Products, Scores};
use super::{
    BlockSelection, Candidates, CodeScan, LaneBytes, Line, QuerySlice, SLICE_DIMENSIONS, ScoreFormula, SignTables,
    get_query_word,
};

pub(super) fn is_supported() -> bool {
    super::avx2::is_supported()
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vnni")
        && is_x86_feature_detected!("avx512vpopcntdq")
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,avx512vpopcntdq,bmi1,bmi2,popcnt")]
pub(super) fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,avx512vpopcntdq,bmi1,bmi2,popcnt")]
pub(super) fn scan_codes<const BITS: usize>(scan: &CodeScan<'_>, candidates: &mut Candidates) {
    if BITS == 1 {
        let tables: SmallVec<[SliceTables; 12]> = scan.query.iter().map(|slice| build_tables(slice)).collect();
        // SAFETY: this function requires the same target features.
        unsafe {
            simd::scan_codes::<Avx512, 1, _>(scan, &tables, |codes, tables| multiply_one_bit(codes, tables), candidates)
        }
    } else {
        // SAFETY: as above.
        unsafe {
            simd::scan_codes::<Avx512, 2, _>(
                scan,
                scan.query,
                |codes, query| multiply_two_bits(codes, query),
                candidates,
            )
        }
    }
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,avx512vpopcntdq,bmi1,bmi2,popcnt")]
pub(super) fn select_candidates(input: &Candidates, minimum: f32, limit: f32, output: &mut Candidates) {
    // SAFETY: this function requires the same target features.
    unsafe { simd::select_candidates::<Avx512>(input, minimum, limit, output) }
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,avx512vpopcntdq,bmi1,bmi2,popcnt")]
pub(super) fn select_blocks(selection: &BlockSelection<'_>, output: &mut Candidates) {
    // SAFETY: this function requires the same target features.
    unsafe { simd::select_blocks::<Avx512>(selection, output) }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vl")]
pub(super) fn compare_levels(levels: &LaneBytes, minimum: u8) -> u32 {
    _mm256_cmpge_epu8_mask(cast(*levels), _mm256_set1_epi8(minimum as i8))
}

struct Avx512;

impl BlockOperations for Avx512 {
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,avx512vpopcntdq,bmi1,bmi2,popcnt")]
    unsafe fn compute_scores(products: Products, norms: &Scores, formula: &ScoreFormula) -> Scores {
        let norms = cast(*norms);
        let mut scores = _mm512_mul_ps(_mm512_cvtepi32_ps(cast(products)), _mm512_set1_ps(formula.product_weight));
        scores = _mm512_add_ps(scores, _mm512_set1_ps(formula.norm_weight));
        scores = _mm512_add_ps(scores, _mm512_mul_ps(norms, _mm512_set1_ps(formula.squared_norm_weight)));
        cast(_mm512_add_ps(_mm512_mul_ps(scores, norms), _mm512_set1_ps(formula.constant)))
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,avx512vpopcntdq,bmi1,bmi2,popcnt")]
    unsafe fn compare_scores(scores: &Scores, minimum: f32) -> u16 {
        _mm512_cmp_ps_mask::<_CMP_GE_OQ>(cast(*scores), _mm512_set1_ps(minimum))
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,avx512vpopcntdq,bmi1,bmi2,popcnt")]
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

#[inline]
#[target_feature(enable = "avx512bw,avx512vnni")]
fn multiply_two_bits(codes: &[Line], query: &[QuerySlice]) -> Products {
    // A field is masked but not shifted down, so each sum is too large by a power of 4.
    let mut sums = [_mm512_setzero_si512(); 4];
    for (lines, query) in codes.as_chunks::<4>().0.iter().zip(query) {
        for (line_index, &line) in lines.iter().enumerate() {
            for (field, sum) in sums.iter_mut().enumerate() {
                let codes = _mm512_and_si512(cast(line), _mm512_set1_epi8(3 << (2 * field)));
                *sum =
                    _mm512_dpbusd_epi32(*sum, codes, _mm512_set1_epi32(get_query_word::<2>(query, field, line_index)));
            }
        }
    }
    cast(_mm512_add_epi32(
        _mm512_add_epi32(sums[0], _mm512_srai_epi32::<2>(sums[1])),
        _mm512_add_epi32(_mm512_srai_epi32::<4>(sums[2]), _mm512_srai_epi32::<6>(sums[3])),
    ))
}

/// For each line of a slice of 1-bit codes and each half of a byte: entry `16b + n` is the dot product of the query
/// with the value `n` in that half of a row's byte `b`.
type SliceTables = [[__m512i; 2]; 2];

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn build_tables(query: &QuerySlice) -> SliceTables {
    const ENTRIES_WITH_BIT: [u64; 4] =
        [0xaaaa_aaaa_aaaa_aaaa, 0xcccc_cccc_cccc_cccc, 0xf0f0_f0f0_f0f0_f0f0, 0xff00_ff00_ff00_ff00];
    let entry_bytes = cast([[0u8; 16], [1; 16], [2; 16], [3; 16]]);
    let mut tables = [[_mm512_setzero_si512(); 2]; 2];
    for (line, tables) in tables.iter_mut().enumerate() {
        for field in 0..8 {
            let dimensions = _mm512_add_epi8(entry_bytes, _mm512_set1_epi8((8 * field + 4 * line) as i8));
            let components = _mm512_maskz_permutexvar_epi8(ENTRIES_WITH_BIT[field % 4], dimensions, cast(*query));
            tables[field / 4] = _mm512_add_epi8(tables[field / 4], components);
        }
    }
    tables
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,avx512vnni")]
fn multiply_one_bit(codes: &[Line], tables: &[SliceTables]) -> Products {
    let mut products = _mm512_setzero_si512();
    for (lines, tables) in codes.as_chunks::<2>().0.iter().zip(tables) {
        let mut sums = _mm512_setzero_si512();
        for (&line, tables) in lines.iter().zip(tables) {
            for (nibbles, &table) in [cast(line), _mm512_srli_epi32::<4>(cast(line))].into_iter().zip(tables) {
                let entries =
                    _mm512_or_si512(_mm512_and_si512(nibbles, _mm512_set1_epi8(15)), _mm512_set1_epi32(0x3020_1000));
                sums = _mm512_add_epi8(sums, _mm512_permutexvar_epi8(entries, table));
            }
        }
        products = _mm512_dpbusd_epi32(products, _mm512_set1_epi8(1), sums);
    }
    cast(products)
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub(super) fn sum_entries(signs: &SignSlice, tables: &SignTables) -> LaneBytes {
    let (tables, mut sums): ([[__m512i; 4]; 2], _) = (cast(*tables), _mm512_setzero_si512());
    for (index, bytes) in cast::<_, [__m512i; 4]>(*signs).into_iter().enumerate() {
        let low = _mm512_shuffle_epi8(tables[0][index], _mm512_and_si512(bytes, _mm512_set1_epi8(15)));
        let high_signs = _mm512_and_si512(_mm512_srli_epi16::<4>(bytes), _mm512_set1_epi8(15));
        sums = _mm512_add_epi8(sums, _mm512_add_epi8(low, _mm512_shuffle_epi8(tables[1][index], high_signs)));
    }
    cast(_mm256_add_epi8(_mm512_castsi512_si256(sums), _mm512_extracti64x4_epi64::<1>(sums)))
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vnni")]
pub(super) fn multiply_centroids<const COUNT: usize>(
    block: &[[Line; 8]],
    queries: [&[QuerySlice]; COUNT],
) -> [Products; COUNT] {
    // The high field is masked but not shifted down, so its sum is 16 times too large.
    let mut sums = [[_mm512_setzero_si512(); 2]; COUNT];
    for (slice, lines) in block.iter().enumerate() {
        for (line_index, &line) in lines.iter().enumerate() {
            for (sums, query) in sums.iter_mut().zip(queries) {
                for (field, sum) in sums.iter_mut().enumerate() {
                    let codes = _mm512_and_si512(cast(line), _mm512_set1_epi8(15 << (4 * field)));
                    let components = _mm512_set1_epi32(get_query_word::<4>(&query[slice], field, line_index));
                    *sum = _mm512_dpbusd_epi32(*sum, codes, components);
                }
            }
        }
    }
    let mut products = [Products::default(); COUNT];
    for (products, [low, high]) in products.iter_mut().zip(sums) {
        *products = cast(_mm512_add_epi32(low, _mm512_srai_epi32::<4>(high)));
    }
    products
}
