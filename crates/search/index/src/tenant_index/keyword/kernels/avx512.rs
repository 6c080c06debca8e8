//! The kernels for AVX-512.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;

use raftsearch_vector::InstructionSet;

use super::{DenseLine, Kernels, LINE_ROWS, Weights, Window};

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
    fn match_row(self, window: &Window, row: u16) -> u32 {
        // SAFETY: as above, and the window has 64 bytes.
        unsafe {
            let rows = _mm512_srli_epi16::<4>(_mm512_loadu_si512(window.as_ptr().cast()));
            _mm512_cmpeq_epi16_mask(rows, _mm512_set1_epi16(row as i16))
        }
    }

    #[inline(always)]
    fn match_codes(self, window: &Window, min_code: u16) -> u32 {
        // SAFETY: as above.
        unsafe {
            let codes = _mm512_and_si512(_mm512_loadu_si512(window.as_ptr().cast()), _mm512_set1_epi16(15));
            _mm512_cmpge_epu16_mask(codes, _mm512_set1_epi16(min_code as i16))
        }
    }

    #[inline(always)]
    fn add_weights(self, sums: &mut [u8; LINE_ROWS], line: &DenseLine, weights: &Weights) {
        // SAFETY: the CPU has the target features, and any bits are valid for the transmuted types.
        unsafe {
            let (weights, line) =
                (_mm512_broadcast_i32x4(bytemuck::cast(*weights)), transmute::<DenseLine, __m512i>(*line));
            for (sums, codes) in sums.as_chunks_mut::<64>().0.iter_mut().zip([line, _mm512_srli_epi16::<4>(line)]) {
                let added = _mm512_shuffle_epi8(weights, _mm512_and_si512(codes, _mm512_set1_epi8(15)));
                *sums = transmute::<__m512i, [u8; 64]>(_mm512_adds_epu8(transmute::<[u8; 64], __m512i>(*sums), added));
            }
        }
    }

    #[inline(always)]
    fn match_bytes(self, bytes: &[u8; 64], minimum: u8) -> u64 {
        // SAFETY: the CPU has the target features, and `bytes` has 64.
        unsafe { _mm512_cmpge_epu8_mask(_mm512_loadu_si512(bytes.as_ptr().cast()), _mm512_set1_epi8(minimum as i8)) }
    }
}
