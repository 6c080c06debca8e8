//! Turns ordinals into a bit mask. The loops over dense columns are written for the compiler to vectorize.

use std::ops::Range;

use raftsearch_runtime::should_stop;
use wide::u8x16;

use crate::column::{Entries, Ordinals, iterate_set_bits};

/// Up to this many ranges, one vectorized pass per range is faster than a lookup per row.
const MAX_VECTORIZED_RANGES: usize = 8;
/// The entries between two checks for an interruption. A row may have any number of them.
const BATCH_ENTRIES: usize = 1 << 18;

/// Sets bit `row - first_row` of `mask` for each row of `entries` that has an ordinal in `ranges`.
pub(crate) fn mark_rows(entries: &Entries<'_>, ranges: &[Range<u32>], first_row: u32, mask: &mut [u64]) {
    match entries.ordinals {
        Ordinals::U8(ordinals) => mark_in_batches(entries.rows, ordinals, ranges, first_row, mask),
        Ordinals::U16(ordinals) => mark_in_batches(entries.rows, ordinals, ranges, first_row, mask),
        Ordinals::U32(ordinals) => mark_in_batches(entries.rows, ordinals, ranges, first_row, mask),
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

fn mark_in_batches<T: Copy + Ord + Into<u32> + TryFrom<u32>>(
    rows: Option<&[u32]>,
    ordinals: &[T],
    ranges: &[Range<u32>],
    first_row: u32,
    mask: &mut [u64],
) {
    let batches = ordinals.chunks(BATCH_ENTRIES).take_while(|batch| !should_stop(batch.len() / 4));
    for (start, batch) in (0..).step_by(BATCH_ENTRIES).zip(batches) {
        match rows {
            Some(rows) => mark_typed_rows(Some(&rows[start..]), batch, ranges, first_row, mask),
            None => mark_typed_rows(None, batch, ranges, first_row, &mut mask[start / 64..]),
        }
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
                mark_dense(ordinals, |ordinal| (first <= ordinal) & (ordinal <= last), mask);
            }
        }
        return;
    }
    let end = ranges.last().map_or(0, |last| last.end as usize);
    if let [range] = ranges {
        let length = range.end - range.start;
        mark_entries(rows, ordinals, |ordinal| ordinal.wrapping_sub(range.start) < length, first_row, mask);
    } else if ranges.iter().map(ExactSizeIterator::len).sum::<usize>() + end / 64 < ordinals.len() * 8 {
        let mut selected = vec![0u64; end / 64 + 1];
        ranges.iter().cloned().flatten().for_each(|ordinal| selected[ordinal as usize / 64] |= 1 << (ordinal % 64));
        let is_selected = |ordinal: u32| {
            let bit = end.min(ordinal as usize);
            selected[bit / 64] >> (bit % 64) & 1 != 0
        };
        mark_entries(rows, ordinals, is_selected, first_row, mask);
    } else {
        let find_range = |ordinal| ranges.get(ranges.partition_point(|range| range.end <= ordinal));
        let is_selected = |ordinal| find_range(ordinal).is_some_and(|range| range.start <= ordinal);
        mark_entries(rows, ordinals, is_selected, first_row, mask);
    }
}

fn mark_entries<T: Copy + Into<u32>>(
    rows: Option<&[u32]>,
    ordinals: &[T],
    is_selected: impl Fn(u32) -> bool,
    first_row: u32,
    mask: &mut [u64],
) {
    let is_selected = |ordinal: T| is_selected(ordinal.into());
    let Some(rows) = rows else { return mark_dense(ordinals, is_selected, mask) };
    for (rows, ordinals) in rows.chunks(64).zip(ordinals.chunks(64)) {
        let mut selected = [0];
        mark_dense(ordinals, is_selected, &mut selected);
        for bit in iterate_set_bits(&selected).map(|index| (rows[index] - first_row) as usize) {
            mask[bit / 64] |= 1 << (bit % 64);
        }
    }
}

#[inline]
fn mark_dense<T: Copy>(ordinals: &[T], is_selected: impl Fn(T) -> bool, mask: &mut [u64]) {
    let (blocks, tail) = ordinals.as_chunks::<64>();
    for (word, block) in mask.iter_mut().zip(blocks) {
        let mut flags = [[0u8; 16]; 4];
        for (flag, &ordinal) in flags.as_flattened_mut().iter_mut().zip(block) {
            *flag = u8::from(is_selected(ordinal)).wrapping_neg();
        }
        *word |= flags
            .into_iter()
            .rev()
            .fold(0, |word, flags| word << 16 | u64::from(u8x16::from_array(flags).to_bitmask()));
    }
    if !tail.is_empty() {
        mask[blocks.len()] |= tail.iter().rev().fold(0, |word, &ordinal| word << 1 | u64::from(is_selected(ordinal)));
    }
}
