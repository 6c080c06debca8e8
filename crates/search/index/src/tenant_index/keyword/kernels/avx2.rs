//! The kernels for AVX2.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;
use raftsearch_vector::InstructionSet;

use super::{DenseLine, Kernels, LINE_ROWS, Lanes, Weights, Window};

#[derive(Clone, Copy)]
pub(in crate::tenant_index::keyword) struct Avx2(());

impl Avx2 {
    pub fn new(instruction_set: InstructionSet) -> Option<Self> {
        instruction_set.has_avx2().then_some(Self(()))
    }

    #[inline(always)]
    fn look_up_half(self, table: &Lanes<f32>, indexes: __m256i) -> __m256 {
        let [low, high]: [__m256; 2] = cast(*table);
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe {
            let (low, high) = (_mm256_permutevar8x32_ps(low, indexes), _mm256_permutevar8x32_ps(high, indexes));
            _mm256_blendv_ps(low, high, cast(_mm256_slli_epi32::<28>(indexes)))
        }
    }

    #[inline(always)]
    fn compress_half(self, values: __m256i, mask: u8) -> [u32; 8] {
        let lanes = i64::from_le_bytes(MASK_LANES[usize::from(mask)]);
        // SAFETY: as above.
        unsafe { cast(_mm256_permutevar8x32_epi32(values, _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(lanes)))) }
    }
}

/// By mask, the indexes of its set bits.
static MASK_LANES: [[u8; 8]; 256] = {
    let (mut table, mut mask) = ([[0; 8]; 256], 0usize);
    while mask < table.len() {
        let (mut bits, mut count) = (mask, 0);
        while bits != 0 {
            table[mask][count] = bits.trailing_zeros() as u8;
            (bits, count) = (bits & (bits - 1), count + 1);
        }
        mask += 1;
    }
    table
};

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

impl Kernels for Avx2 {
    #[inline(always)]
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { vectorize(function) }
    }

    #[inline(always)]
    fn match_rows(self, window: &Window, row: u16) -> u32 {
        let [low, high]: [__m256i; 2] = cast(*window);
        // SAFETY: as above.
        unsafe {
            let (low, high) = (_mm256_srli_epi16::<4>(low), _mm256_srli_epi16::<4>(high));
            let row = _mm256_set1_epi16(row as i16);
            let is_lower = _mm256_packs_epi16(_mm256_cmpgt_epi16(row, low), _mm256_cmpgt_epi16(row, high));
            !_mm256_movemask_epi8(_mm256_permute4x64_epi64::<0b11_01_10_00>(is_lower)) as u32
        }
    }

    #[inline(always)]
    fn match_values(self, values: Lanes<f32>, minimum: f32) -> u32 {
        let [low, high]: [__m256; 2] = cast(values);
        // SAFETY: as above.
        unsafe {
            let minimum = _mm256_set1_ps(minimum);
            let low = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GE_OQ>(low, minimum));
            (low | _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GE_OQ>(high, minimum)) << 8) as u32
        }
    }

    #[inline(always)]
    fn look_up_lanes(self, table: &Lanes<f32>, indexes: Lanes<u32>) -> Lanes<f32> {
        let [low, high]: [__m256i; 2] = cast(indexes);
        cast([self.look_up_half(table, low), self.look_up_half(table, high)])
    }

    #[inline(always)]
    fn compress_lanes(self, values: Lanes<u32>, mask: u32, output: &mut Lanes<u32>) {
        let ([low, high], [low_mask, high_mask, ..]) = (cast::<_, [__m256i; 2]>(values), mask.to_le_bytes());
        output[..8].copy_from_slice(&self.compress_half(low, low_mask));
        output[low_mask.count_ones() as usize..][..8].copy_from_slice(&self.compress_half(high, high_mask));
    }

    #[inline(always)]
    fn round_up(self, scores: Lanes<f32>) -> Weights {
        let [low, high]: [__m256; 2] = cast(scores);
        // SAFETY: as above.
        unsafe {
            let maximum = _mm256_set1_ps(u8::MAX.into());
            let low = _mm256_cvtps_epi32(_mm256_ceil_ps(_mm256_min_ps(low, maximum)));
            let high = _mm256_cvtps_epi32(_mm256_ceil_ps(_mm256_min_ps(high, maximum)));
            let words = _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi32(low, high));
            cast(_mm_packus_epi16(_mm256_castsi256_si128(words), _mm256_extracti128_si256::<1>(words)))
        }
    }

    #[inline(always)]
    fn add_weights(self, sums: &mut [u8; LINE_ROWS], line: &DenseLine, weights: &Weights) {
        let [first, second]: [__m256i; 2] = cast(*line);
        // SAFETY: as above.
        unsafe {
            let weights = _mm256_broadcastsi128_si256(cast(*weights));
            let codes = [first, second, _mm256_srli_epi16::<4>(first), _mm256_srli_epi16::<4>(second)];
            for (sums, codes) in sums.as_chunks_mut::<32>().0.iter_mut().zip(codes) {
                let added = _mm256_shuffle_epi8(weights, _mm256_and_si256(codes, _mm256_set1_epi8(15)));
                *sums = cast(_mm256_adds_epu8(cast(*sums), added));
            }
        }
    }

    #[inline(always)]
    fn match_bytes(self, bytes: &[u8; 64], minimum: u8) -> u64 {
        let [low, high]: [__m256i; 2] = cast(*bytes);
        // SAFETY: as above.
        unsafe {
            let minimum = _mm256_set1_epi8(minimum as i8);
            let low = _mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_max_epu8(low, minimum), low));
            let high = _mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_max_epu8(high, minimum), high));
            u64::from(low as u32) | u64::from(high as u32) << 32
        }
    }
}
