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

/// A value of an implementing type proves that the CPU has its instructions.
pub(super) trait Kernels: Copy {
    /// Calls `function`, compiled for these instructions as far as it is inlined.
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T;

    /// Returns one bit for each posting of `window` that has `row`.
    fn match_row(self, window: &Window, row: u16) -> u32;

    /// Returns one bit for each posting of `window` whose frequency code is at least `min_code`, which is positive.
    fn match_codes(self, window: &Window, min_code: u16) -> u32;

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
            min_code in 1..16u16,
            sums: [u8; LINE_ROWS],
            line: DenseLine,
            weights: Weights,
            minimum: u8,
        ) {
            for instruction_set in InstructionSet::iterate_supported() {
                dispatch_kernels!(instruction_set, |kernels| {
                    let row = window[lane] >> 4;
                    prop_assert_eq!(kernels.match_row(&window, row), Scalar.match_row(&window, row));
                    prop_assert_eq!(kernels.match_codes(&window, min_code), Scalar.match_codes(&window, min_code));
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
