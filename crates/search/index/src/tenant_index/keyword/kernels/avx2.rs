//! The kernels for AVX2.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;
use raftsearch_vector::InstructionSet;

use super::{DenseLine, Kernels, LINE_ROWS, Weights, Window};

#[derive(Clone, Copy)]
pub(in crate::tenant_index::keyword) struct Avx2(());

impl Avx2 {
    pub fn new(instruction_set: InstructionSet) -> Option<Self> {
        instruction_set.has_avx2().then_some(Self(()))
    }

    /// Returns one bit for each 16-bit lane of two comparisons.
    #[inline(always)]
    fn pack_lanes(self, low: __m256i, high: __m256i) -> u32 {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { _mm256_movemask_epi8(_mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi16(low, high))) as u32 }
    }
}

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
    fn match_row(self, window: &Window, row: u16) -> u32 {
        let [low, high]: [__m256i; 2] = cast(*window);
        // SAFETY: as above.
        unsafe {
            let row = _mm256_set1_epi16(row as i16);
            let (low, high) = (_mm256_srli_epi16::<4>(low), _mm256_srli_epi16::<4>(high));
            self.pack_lanes(_mm256_cmpeq_epi16(low, row), _mm256_cmpeq_epi16(high, row))
        }
    }

    #[inline(always)]
    fn match_codes(self, window: &Window, min_code: u16) -> u32 {
        let [low, high]: [__m256i; 2] = cast(*window);
        // SAFETY: as above.
        unsafe {
            let (mask, lower_code) = (_mm256_set1_epi16(15), _mm256_set1_epi16(min_code as i16 - 1));
            let (low, high) = (_mm256_and_si256(low, mask), _mm256_and_si256(high, mask));
            self.pack_lanes(_mm256_cmpgt_epi16(low, lower_code), _mm256_cmpgt_epi16(high, lower_code))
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
