//! Turns ordinals into a bit mask. The loops over dense columns are written for the compiler to vectorize.

use std::ops::Range;

use crate::column::{Entries, Ordinals};

/// Up to this many ranges, one vectorized pass per range is faster than a binary search per row.
const MAX_VECTORIZED_RANGES: usize = 8;

/// Sets bit `row - first_row` of `mask` for each row of `entries` that has an ordinal in `ranges`.
pub(crate) fn mark_rows(entries: &Entries<'_>, ranges: &[Range<u32>], first_row: u32, mask: &mut [u64]) {
    match entries.ordinals {
        Ordinals::U8(ordinals) => mark_typed_rows(entries.rows, ordinals, ranges, first_row, mask),
        Ordinals::U16(ordinals) => mark_typed_rows(entries.rows, ordinals, ranges, first_row, mask),
        Ordinals::U32(ordinals) => mark_typed_rows(entries.rows, ordinals, ranges, first_row, mask),
    }
}

/// Sets bit `row - rows.start` of `mask` for each of `rows` that is set in `words`, which start with the word of the
/// first row and are one more than those of `mask`.
pub(crate) fn mark_bitmap(words: &[u64], rows: &Range<u32>, mask: &mut [u64]) {
    let shift = rows.start % 64;
    for ((word, low), high) in mask.iter_mut().zip(words).zip(&words[1..]) {
        *word |= low >> shift | high << 1 << (63 - shift);
    }
    if let Some(last) = mask.last_mut() {
        *last &= u64::MAX >> (rows.len().wrapping_neg() % 64);
    }
}

fn mark_typed_rows<T: Copy + Ord + Into<u32> + TryFrom<u32>>(
    rows: Option<&[u32]>,
    ordinals: &[T],
    ranges: &[Range<u32>],
    first_row: u32,
    mask: &mut [u64],
) {
    if rows.is_none() && ranges.len() <= MAX_VECTORIZED_RANGES {
        for range in ranges {
            // Every ordinal of the column fits `T`, but the exclusive end may not.
            if let (Ok(first), Ok(last)) = (T::try_from(range.start), T::try_from(range.end - 1)) {
                mark_dense_range(ordinals, first, last, mask);
            }
        }
        return;
    }
    for (index, &ordinal) in ordinals.iter().enumerate() {
        let ordinal = ordinal.into();
        let range = ranges.get(ranges.partition_point(|range| range.end <= ordinal));
        let bit = rows.map_or(index, |rows| (rows[index] - first_row) as usize);
        mask[bit / 64] |= u64::from(range.is_some_and(|range| range.start <= ordinal)) << (bit % 64);
    }
}

fn mark_dense_range<T: Copy + Ord>(ordinals: &[T], first: T, last: T, mask: &mut [u64]) {
    let is_in_range = |ordinal: T| (first <= ordinal) & (ordinal <= last);
    let (blocks, tail) = ordinals.as_chunks::<64>();
    for (word, block) in mask.iter_mut().zip(blocks) {
        let flags: [u8; 64] = std::array::from_fn(|index| u8::from(is_in_range(block[index])));
        *word |= pack_flags(&flags);
    }
    if !tail.is_empty() {
        mask[blocks.len()] |= tail.iter().rev().fold(0, |word, &ordinal| word << 1 | u64::from(is_in_range(ordinal)));
    }
}

/// Returns a word whose bit `i` is `flags[i]`, which is 0 or 1.
#[inline]
fn pack_flags(flags: &[u8; 64]) -> u64 {
    // The multiplication gathers the lowest bit of each of eight bytes in the top byte.
    let pack_byte = |index: usize| u64::from_le_bytes(flags.as_chunks().0[index]).wrapping_mul(0x0102_0408_1020_4080);
    u64::from_le_bytes(std::array::from_fn(|index| (pack_byte(index) >> 56) as u8))
}
