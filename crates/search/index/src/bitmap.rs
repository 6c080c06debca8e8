//! Bit masks over rows. Bit `i` is bit `i % 64` of word `i / 64`.

use std::cmp::Ordering;

/// Returns bit `index`, or false if it is out of bounds.
#[inline]
pub(crate) fn get_bit(words: &[u64], index: u32) -> bool {
    words.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 != 0)
}

/// Sets each bit of `indexes` that is in bounds.
#[inline]
pub(crate) fn set_bits(words: &mut [u64], indexes: impl Iterator<Item = u32>) {
    for index in indexes {
        if let Some(word) = words.get_mut(index as usize / 64) {
            *word |= 1 << (index % 64);
        }
    }
}

/// Returns a mask of `bit_count` bits in which those of `indexes` are set.
pub(crate) fn create_mask(bit_count: usize, indexes: impl Iterator<Item = u32>) -> Vec<u64> {
    let mut words = vec![0; bit_count.div_ceil(64)];
    set_bits(&mut words, indexes);
    words
}

/// Returns the number of set bits.
#[inline]
pub(crate) fn count_bits(words: &[u64]) -> u32 {
    words.iter().map(|word| word.count_ones()).sum()
}

/// Clears the bits from `bit_count` on, in a mask of `bit_count.div_ceil(64)` words.
#[inline]
pub(crate) fn clear_trailing_bits(words: &mut [u64], bit_count: u32) {
    if let Some(last) = words.last_mut() {
        *last &= u64::MAX >> (bit_count.wrapping_neg() % 64);
    }
}

/// Sets the bits of `words` from `start` that are set among the first `bit_count` of `source`, or all without one.
#[inline(always)]
pub(crate) fn insert_bits(words: &mut [u64], start: usize, source: Option<&[u64]>, bit_count: usize) {
    let (words, shift) = (&mut words[start / 64..(start + bit_count).div_ceil(64)], start % 64);
    let (whole_count, last_mask) = (bit_count / 64, !(u64::MAX << (bit_count % 64)));
    let get_word = |index: usize| match index.cmp(&whole_count) {
        Ordering::Less => source.map_or(u64::MAX, |source| source[index]),
        Ordering::Equal if last_mask != 0 => source.map_or(u64::MAX, |source| source[index]) & last_mask,
        _ => 0,
    };
    let join_words = |previous: u64, word: u64| word << shift | previous >> 1 >> (63 - shift);
    let inner_end = whole_count.max(1).min(words.len());
    for index in (0..words.len().min(1)).chain(inner_end..words.len()) {
        words[index] |= join_words(index.checked_sub(1).map_or(0, get_word), get_word(index));
    }
    let Some(inner_words) = words.get_mut(1..inner_end) else { return };
    let Some(source) = source else { return inner_words.fill(u64::MAX) };
    for ((output, &previous), &word) in inner_words.iter_mut().zip(source).zip(source.get(1..).unwrap_or_default()) {
        *output = join_words(previous, word);
    }
}

/// Returns the indexes of the set bits in ascending order.
#[inline]
pub(crate) fn iterate_bits(words: &[u64]) -> impl Iterator<Item = u32> {
    words
        .iter()
        .enumerate()
        .flat_map(|(word_index, &word)| iterate_word(word).map(move |bit| word_index as u32 * 64 + bit))
}

/// Returns the indexes of the set bits of `word` in ascending order.
#[inline]
pub(crate) fn iterate_word(mut word: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros());
        word &= word.wrapping_sub(1);
        bit
    })
}

/// Sets the bits `range` of `words` to `value`.
pub(crate) fn fill_bits(words: &mut [u64], mut range: std::ops::Range<u32>, value: bool) {
    while !range.is_empty() {
        let bit_count = (64 - range.start % 64).min(range.end - range.start);
        let (word, bits) = (&mut words[range.start as usize / 64], u64::MAX >> (64 - bit_count) << (range.start % 64));
        *word = if value { *word | bits } else { *word & !bits };
        range.start += bit_count;
    }
}

/// Returns the runs of set bits in each of `words`, in ascending order.
pub(crate) fn iterate_runs(words: &[u64]) -> impl Iterator<Item = std::ops::Range<u32>> {
    (0..).step_by(64).zip(words).flat_map(|(offset, &word)| {
        let (first_bits, last_bits) = (iterate_word(word & !(word << 1)), iterate_word(word & !(word >> 1)));
        first_bits.zip(last_bits).map(move |(first, last)| offset + first..offset + last + 1)
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn inserted_masks_are_concatenated(parts in prop::collection::vec((any::<Option<[u64; 4]>>(), 0usize..=256), 0..6)) {
            let mut words = vec![0; parts.iter().map(|part| part.1).sum::<usize>().div_ceil(64)];
            let (mut start, mut expected) = (0, Vec::new());
            for (source, bit_count) in parts {
                insert_bits(&mut words, start, source.as_ref().map(|words| &words[..bit_count.div_ceil(64)]), bit_count);
                let set_bits = (0..bit_count as u32).filter(|&bit| source.is_none_or(|words| get_bit(&words, bit)));
                expected.extend(set_bits.map(|bit| start as u32 + bit));
                start += bit_count;
            }
            prop_assert_eq!(iterate_bits(&words).collect::<Vec<_>>(), expected);
        }
    }
}
