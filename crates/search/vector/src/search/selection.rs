//! Approximate order statistics.

/// Counting is vectorized and free of branches, so this many passes cost less than one exact selection.
const MAX_BISECTION_STEPS: usize = 14;

/// About this many scores of a sample reach its cutoff. A denser sample than the given stride saves no time.
const SAMPLE_COUNT: usize = 256;
const MIN_SAMPLE_STRIDE: usize = 5;

/// Returns the least number of candidates that are refined to raise the threshold of the best `limit` rows.
pub(super) fn count_promising_candidates(limit: usize) -> usize {
    limit + limit / 4 + 4
}

/// Returns a value that at least `count` of `scores` reach, and normally no more than `count + tolerance`. Returns
/// negative infinity if there are fewer than `count` scores. `count` is positive.
#[inline(always)]
pub(super) fn find_cutoff(scores: &[f32], count: usize, tolerance: usize) -> f32 {
    if scores.len() < count {
        return f32::NEG_INFINITY;
    }
    let (mut min_key, mut max_key) = (i32::MAX, i32::MIN);
    for score in scores {
        let key = flip_negative(score.to_bits() as i32);
        (min_key, max_key) = (min_key.min(key), max_key.max(key));
    }
    let [mut low, mut high] = [min_key, max_key].map(|key| f32::from_bits(flip_negative(key) as u32));
    if scores.len() <= count + tolerance || min_key == max_key {
        return low;
    }
    for _ in 0..MAX_BISECTION_STEPS {
        let middle = 0.5 * low + 0.5 * high;
        let mut reached_count = 0u32;
        for &score in scores {
            reached_count += u32::from(score >= middle);
        }
        match (reached_count as usize).checked_sub(count) {
            None => high = middle,
            Some(excess) if excess <= tolerance => return middle,
            Some(_) => low = middle,
        }
    }
    select_exactly(scores, count)
}

/// Returns the stride of a sample of scores from which the cutoff of their best `count` can be estimated.
pub(super) fn compute_sample_stride(count: usize) -> usize {
    Some((count / SAMPLE_COUNT) | 1).filter(|&stride| stride >= MIN_SAMPLE_STRIDE).unwrap_or(1)
}

/// Converts between the bits of a float and an integer of the same order, whose minimum and maximum vectorize.
#[inline(always)]
fn flip_negative(bits: i32) -> i32 {
    bits ^ ((bits >> 31) as u32 >> 1) as i32
}

/// Handles ties and outliers, on which bisection does not converge.
fn select_exactly(scores: &[f32], count: usize) -> f32 {
    *scores.to_vec().select_nth_unstable_by(count - 1, |left, right| right.total_cmp(left)).1
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn cutoff_is_within_the_tolerance(
            scores in prop::collection::vec(prop_oneof![20 => -1f32..1.0, 5 => Just(0.5), 1 => -1e30f32..1e30], 0..300),
            count in 1usize..100,
            tolerance in 0usize..10,
        ) {
            let cutoff = find_cutoff(&scores, count, tolerance);
            prop_assert!(scores.iter().filter(|&&score| score >= cutoff).count() >= count.min(scores.len()));
            prop_assert!(scores.iter().filter(|&&score| score > cutoff).count() <= count + tolerance);
        }
    }
}
