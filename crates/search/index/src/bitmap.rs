//! Bit masks over rows. Bit `i` is bit `i % 64` of word `i / 64`.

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
