//! The reference kernels, in portable code.

use super::{DenseLine, Kernels, LANE_COUNT, LINE_ROWS, Lanes, Weights, Window, map_lanes};
use crate::tenant_index::keyword::lists::{CODE_BITS, read_dense_code};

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
    fn match_rows(self, window: &Window, row: u16) -> u32 {
        collect_bits(window, |posting| posting >> CODE_BITS >= row) as u32
    }

    #[inline(always)]
    fn match_values(self, values: Lanes<f32>, minimum: f32) -> u32 {
        collect_bits(&values, |value| value >= minimum) as u32
    }

    #[inline(always)]
    fn look_up_lanes(self, table: &Lanes<f32>, indexes: Lanes<u32>) -> Lanes<f32> {
        map_lanes(|lane| table[indexes[lane] as usize % LANE_COUNT])
    }

    #[inline(always)]
    fn compress_lanes(self, values: Lanes<u32>, mask: u32, output: &mut Lanes<u32>) {
        let mut count = 0;
        for (lane, value) in values.into_iter().enumerate() {
            output[count % LANE_COUNT] = value;
            count += (mask >> lane & 1) as usize;
        }
    }

    #[inline(always)]
    fn round_up(self, scores: Lanes<f32>) -> Weights {
        map_lanes(|lane| scores[lane].ceil() as u8)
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
