//! The reference kernels, in portable code.

use super::{DenseLine, Kernels, LINE_ROWS, Weights, Window};
use crate::tenant_index::keyword::lists::{CODE_BITS, CODE_MASK, read_dense_code};

#[derive(Clone, Copy)]
pub(in crate::tenant_index::keyword) struct Scalar;

#[inline(always)]
fn collect_bits<T: Copy>(values: &[T], is_match: impl Fn(T) -> bool) -> u64 {
    values.iter().enumerate().fold(0, |bits, (index, &value)| bits | u64::from(is_match(value)) << index)
}

impl Kernels for Scalar {
    #[inline(always)]
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        function()
    }

    #[inline(always)]
    fn match_row(self, window: &Window, row: u16) -> u32 {
        collect_bits(window, |posting| posting >> CODE_BITS == row) as u32
    }

    #[inline(always)]
    fn match_codes(self, window: &Window, min_code: u16) -> u32 {
        collect_bits(window, |posting| posting & CODE_MASK as u16 >= min_code) as u32
    }

    #[inline(always)]
    fn add_weights(self, sums: &mut [u8; LINE_ROWS], line: &DenseLine, weights: &Weights) {
        for (row, sum) in sums.iter_mut().enumerate() {
            *sum = sum.saturating_add(weights[usize::from(read_dense_code(line, row))]);
        }
    }

    #[inline(always)]
    fn match_bytes(self, bytes: &[u8; 64], minimum: u8) -> u64 {
        collect_bits(bytes, |byte| byte >= minimum)
    }
}
