//! The SIMD kernels of the keyword ranking. Every instruction set gives the results of the scalar reference.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod scalar;

#[cfg(target_arch = "x86_64")]
pub(super) use avx2::Avx2;
#[cfg(target_arch = "x86_64")]
pub(super) use avx512::Avx512;
pub(super) use scalar::Scalar;

use super::lists::{CODE_COUNT, DenseLine, LINE_ROWS, Window};

/// By frequency code, what a posting adds to the sum of its row.
pub(super) type Weights = [u8; CODE_COUNT];

pub(super) const LANE_COUNT: usize = 16;
pub(super) type Lanes<T> = [T; LANE_COUNT];

/// Returns `compute_lane` of each lane. It is always inlined, and so vectorized for the caller's instruction set.
#[inline(always)]
pub(super) fn map_lanes<T: Copy + Default>(compute_lane: impl Fn(usize) -> T) -> Lanes<T> {
    let mut lanes = [T::default(); LANE_COUNT];
    for (lane, value) in lanes.iter_mut().enumerate() {
        *value = compute_lane(lane);
    }
    lanes
}

/// Returns the mask of the first `count` lanes, or of all.
#[inline(always)]
pub(super) fn get_lane_mask(count: usize) -> u32 {
    (1 << count.min(LANE_COUNT)) - 1
}

/// A value of an implementing type proves that the CPU has its instructions.
pub(super) trait Kernels: Copy {
    /// Calls `function`, compiled for these instructions as far as it is inlined.
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T;

    /// Returns one bit for each posting of `window` whose row is at least `row`.
    fn match_rows(self, window: &Window, row: u16) -> u32;

    /// Returns one bit for each of `values` that is at least `minimum`.
    fn match_values(self, values: Lanes<f32>, minimum: f32) -> u32;

    /// Returns the element of `table` at the low four bits of each of `indexes`.
    fn look_up_lanes(self, table: &Lanes<f32>, indexes: Lanes<u32>) -> Lanes<f32>;

    /// Writes the `values` in the lanes of `mask` to the start of `output`. Its other elements become arbitrary.
    fn compress_lanes(self, values: Lanes<u32>, mask: u32, output: &mut Lanes<u32>);

    /// Rounds `scores`, which are not negative, up to bytes. A byte saturates.
    fn round_up(self, scores: Lanes<f32>) -> Weights;

    /// Adds to each of `sums` the weight of its row's frequency code in `line`. A sum saturates.
    fn add_weights(self, sums: &mut [u8; LINE_ROWS], line: &DenseLine, weights: &Weights);

    /// Returns one bit for each of `bytes` that is at least `minimum`.
    fn match_bytes(self, bytes: &[u8; 64], minimum: u8) -> u64;
}

/// Evaluates `$body` with `$kernels` as the [`Kernels`] of an [`raftsearch_vector::InstructionSet`].
macro_rules! dispatch_kernels {
    ($instruction_set:expr, |$kernels:ident| $body:expr) => {{
        use $crate::tenant_index::keyword::kernels;
        match $instruction_set {
            #[cfg(target_arch = "x86_64")]
            set if let Some($kernels) = kernels::Avx512::new(set) => $body,
            #[cfg(target_arch = "x86_64")]
            set if let Some($kernels) = kernels::Avx2::new(set) => $body,
            _ => {
                let $kernels = kernels::Scalar;
                $body
            }
        }
    }};
}
pub(super) use dispatch_kernels;

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use raftsearch_vector::InstructionSet;

    use super::*;

    proptest! {
        #[test]
        fn kernels_equal_the_reference(
            window: Window,
            lane in 0..32usize,
            values in prop::array::uniform16(0.0..300.0f32),
            indexes: Lanes<u32>,
            mask: u16,
            sums: [u8; LINE_ROWS],
            line: DenseLine,
            weights: Weights,
            minimum: u8,
        ) {
            for instruction_set in InstructionSet::iterate_supported() {
                dispatch_kernels!(instruction_set, |kernels| {
                    let row = window[lane] >> 4;
                    prop_assert_eq!(kernels.match_rows(&window, row), Scalar.match_rows(&window, row));
                    let value = values[lane % LANE_COUNT];
                    prop_assert_eq!(kernels.match_values(values, value), Scalar.match_values(values, value));
                    prop_assert_eq!(kernels.round_up(values), Scalar.round_up(values));
                    prop_assert_eq!(kernels.look_up_lanes(&values, indexes), Scalar.look_up_lanes(&values, indexes));
                    let (mut actual, mut expected, count) = ([0; _], [0; _], mask.count_ones() as usize);
                    kernels.compress_lanes(indexes, mask.into(), &mut actual);
                    Scalar.compress_lanes(indexes, mask.into(), &mut expected);
                    prop_assert_eq!(&actual[..count], &expected[..count]);
                    prop_assert_eq!(kernels.match_bytes(&line, minimum), Scalar.match_bytes(&line, minimum));
                    let (mut actual, mut expected) = (sums, sums);
                    kernels.add_weights(&mut actual, &line, &weights);
                    Scalar.add_weights(&mut expected, &line, &weights);
                    prop_assert_eq!(actual, expected);
                });
            }
        }
    }
}
