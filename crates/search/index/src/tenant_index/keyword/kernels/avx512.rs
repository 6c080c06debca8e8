//! The kernels for AVX-512.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;
use raftsearch_vector::InstructionSet;

use super::{DenseLine, Kernels, LINE_ROWS, Lanes, Weights, Window};

#[derive(Clone, Copy)]
pub(in crate::tenant_index::keyword) struct Avx512(());

impl Avx512 {
    pub fn new(instruction_set: InstructionSet) -> Option<Self> {
        instruction_set.has_avx512().then_some(Self(()))
    }
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vpopcntdq,bmi1,bmi2,popcnt")]
fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

impl Kernels for Avx512 {
    #[inline(always)]
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { vectorize(function) }
    }

    #[inline(always)]
    fn match_rows(self, window: &Window, row: u16) -> u32 {
        // SAFETY: as above.
        unsafe { _mm512_cmpge_epu16_mask(cast(*window), _mm512_set1_epi16((row << 4) as i16)) }
    }

    #[inline(always)]
    fn match_values(self, values: Lanes<f32>, minimum: f32) -> u32 {
        // SAFETY: as above.
        unsafe { _mm512_cmp_ps_mask::<_CMP_GE_OQ>(cast(values), _mm512_set1_ps(minimum)).into() }
    }

    #[inline(always)]
    fn look_up_lanes(self, table: &Lanes<f32>, indexes: Lanes<u32>) -> Lanes<f32> {
        // SAFETY: as above.
        unsafe { cast(_mm512_permutexvar_ps(cast(indexes), cast(*table))) }
    }

    #[inline(always)]
    fn compress_lanes(self, values: Lanes<u32>, mask: u32, output: &mut Lanes<u32>) {
        // SAFETY: as above.
        *output = unsafe { cast(_mm512_mask_compress_epi32(cast(values), mask as u16, cast(values))) };
    }

    #[inline(always)]
    fn round_up(self, scores: Lanes<f32>) -> Weights {
        // SAFETY: as above.
        unsafe {
            let integers = _mm512_cvt_roundps_epu32::<{ _MM_FROUND_TO_POS_INF | _MM_FROUND_NO_EXC }>(cast(scores));
            cast(_mm512_cvtusepi32_epi8(integers))
        }
    }

    #[inline(always)]
    fn add_weights(self, sums: &mut [u8; LINE_ROWS], line: &DenseLine, weights: &Weights) {
        // SAFETY: as above.
        unsafe {
            let (weights, line) = (_mm512_broadcast_i32x4(cast(*weights)), cast(*line));
            for (sums, codes) in sums.as_chunks_mut::<64>().0.iter_mut().zip([line, _mm512_srli_epi16::<4>(line)]) {
                let added = _mm512_shuffle_epi8(weights, _mm512_and_si512(codes, _mm512_set1_epi8(15)));
                *sums = cast(_mm512_adds_epu8(cast(*sums), added));
            }
        }
    }

    #[inline(always)]
    fn match_bytes(self, bytes: &[u8; 64], minimum: u8) -> u64 {
        // SAFETY: as above.
        unsafe { _mm512_cmpge_epu8_mask(cast(*bytes), _mm512_set1_epi8(minimum as i8)) }
    }
}
