//! A fixed pseudo-random orthogonal transform in O(d log d). It is part of the stored format.
//!
//! Each round flips signs and applies a Walsh-Hadamard transform to the largest power-of-two prefix or suffix. If that
//! leaves components out, prefix and suffix alternate, and a butterfly between the two halves follows each pair.

use std::array;
use std::f32::consts::FRAC_1_SQRT_2;

use crate::space::MAX_DIMENSIONS;

/// A power-of-two length needs half as many, because each round covers all components.
const MAX_ROUND_COUNT: usize = 6;
const LANES: usize = 16;

type Lanes = [f32; LANES];

static SIGNS: [[f32; MAX_DIMENSIONS]; MAX_ROUND_COUNT] = generate_signs();

/// Draws the signs from the top bit of a linear congruential generator.
const fn generate_signs() -> [[f32; MAX_DIMENSIONS]; MAX_ROUND_COUNT] {
    let mut signs = [[1.0; MAX_DIMENSIONS]; MAX_ROUND_COUNT];
    let mut state = 1u64;
    let mut index = 0;
    while index < MAX_ROUND_COUNT * MAX_DIMENSIONS {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        if state >> 63 == 1 {
            signs[index / MAX_DIMENSIONS][index % MAX_DIMENSIONS] = -1.0;
        }
        index += 1;
    }
    signs
}

/// Rotates `vector`, whose length is a positive multiple of 64.
#[inline(always)]
pub(crate) fn rotate_vector(vector: &mut [f32]) {
    let chunks = vector.as_chunks_mut::<LANES>().0;
    let chunk_count = chunks.len();
    let window_length = 1 << chunk_count.ilog2();
    let round_count = if window_length == chunk_count { MAX_ROUND_COUNT / 2 } else { MAX_ROUND_COUNT };
    for (round, signs) in SIGNS[..round_count].iter().enumerate() {
        let window_start = if round % 2 == 0 { 0 } else { chunk_count - window_length };
        apply_hadamard(&mut chunks[window_start..][..window_length], signs.as_chunks().0);
        if window_start > 0 {
            apply_butterfly(chunks, FRAC_1_SQRT_2);
        }
    }
}

#[inline(always)]
fn apply_hadamard(chunks: &mut [Lanes], signs: &[Lanes]) {
    let scale = 1.0 / ((chunks.len() * LANES) as f32).sqrt();
    for (chunk, signs) in chunks.iter_mut().zip(signs) {
        // Without this barrier, LLVM vectorizes across chunks with gathers instead of within each chunk.
        std::hint::black_box(());
        let flipped = array::from_fn(|lane| chunk[lane] * (signs[lane] * scale));
        *chunk = mix_lanes::<8>(mix_lanes::<4>(mix_lanes::<2>(mix_lanes::<1>(flipped))));
    }
    for level in 1..=chunks.len().ilog2() {
        for group in chunks.chunks_mut(1 << level) {
            apply_butterfly(group, 1.0);
        }
    }
}

#[inline(always)]
fn mix_lanes<const STRIDE: usize>(lanes: Lanes) -> Lanes {
    let signs: Lanes = array::from_fn(|lane| if lane & STRIDE == 0 { 1.0 } else { -1.0 });
    array::from_fn(|lane| lanes[lane ^ STRIDE] + lanes[lane] * signs[lane])
}

/// Replaces the two halves of `chunks` with their sum and difference, times `scale`.
#[inline(always)]
fn apply_butterfly(chunks: &mut [Lanes], scale: f32) {
    let (first_half, second_half) = chunks.split_at_mut(chunks.len() / 2);
    for (first, second) in first_half.as_flattened_mut().iter_mut().zip(second_half.as_flattened_mut()) {
        (*first, *second) = ((*first + *second) * scale, (*first - *second) * scale);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::space::compute_dot_product;

    #[test]
    fn basis_vectors_stay_orthonormal_and_spread_over_all_components() {
        for length in [64, 128, 192, 320, 384, 768, 960, 1088, 4032, 4096] {
            let rotate_basis_vector = |index: usize| {
                let mut vector = vec![0.0; length];
                vector[index] = 1.0;
                rotate_vector(&mut vector);
                vector
            };
            let first = rotate_basis_vector(0);
            for index in (1..length).step_by(31) {
                let rotated = rotate_basis_vector(index);
                assert!((compute_dot_product(&rotated, &rotated) - 1.0).abs() < 1e-5);
                assert!(compute_dot_product(&rotated, &first).abs() < 1e-5);
                // The kurtosis of a normal distribution is 3.
                let kurtosis = rotated.iter().map(|component| component.powi(4)).sum::<f32>() * length as f32;
                assert!(kurtosis < 5.0, "kurtosis {kurtosis} at length {length}, index {index}");
            }
        }
    }
}
