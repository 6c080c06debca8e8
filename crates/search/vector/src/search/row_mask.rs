//! The matching rows of a segment, and their conversion to one mask for each block of codes.

use std::ops::Range;

use raftsearch_runtime::should_stop;

use crate::kernels::BLOCK_ROWS;
use crate::segment::GROUP_ROWS;

/// Bit `i` of `words` tells whether row `first_row + i` matches. Without `words`, every row matches.
#[derive(Clone, Copy)]
pub(super) struct RowMask<'a> {
    pub first_row: u32,
    pub words: Option<&'a [u64]>,
}

impl RowMask<'_> {
    /// Appends one mask for each block that overlaps `rows`, with the bits of the matching rows among `rows`. Returns
    /// their number. `rows` is not empty, lies in one group and starts at or after `first_row`.
    #[inline(always)]
    pub fn append_block_masks(&self, rows: &Range<u32>, output: &mut Vec<u16>) -> usize {
        let (start, end) = (rows.start as usize, rows.end as usize);
        let (aligned_start, output_start) = (start - start % BLOCK_ROWS, output.len());
        if self.words.is_none() && rows.len() == GROUP_ROWS {
            output.extend_from_slice(&[u16::MAX; GROUP_ROWS / BLOCK_ROWS]);
            return GROUP_ROWS;
        }
        let mut match_count = 0;
        for word_start in (aligned_start..end).step_by(64) {
            let word = self.read_clipped_word(word_start, rows);
            match_count += word.count_ones() as usize;
            output.extend_from_slice(&bytemuck::cast::<u64, [u16; 4]>(word));
        }
        output.truncate(output_start + (end - aligned_start).div_ceil(BLOCK_ROWS));
        match_count
    }

    /// Returns whether `row` matches and is among `rows`, which start at or after `first_row`.
    #[inline(always)]
    pub fn contains_row(&self, row: u32, rows: &Range<u32>) -> bool {
        let bit = row.wrapping_sub(self.first_row) as usize;
        rows.contains(&row) && self.words.is_none_or(|words| words[bit / 64] >> (bit % 64) & 1 == 1)
    }

    /// Calls `visit` with each matching row among `rows`, until it fails. `rows` start at or after `first_row`.
    #[inline(always)]
    pub fn visit_rows<E>(&self, rows: &Range<u32>, mut visit: impl FnMut(u32) -> Result<(), E>) -> Result<(), E> {
        let word_range =
            (rows.start - self.first_row) as usize / 64..((rows.end - self.first_row) as usize).div_ceil(64);
        for chunk_start in word_range.clone().step_by(64).take_while(|_| !should_stop(64)) {
            let chunk = chunk_start..word_range.end.min(chunk_start + 64);
            // Finding the occupied words first saves one unpredictable branch for each word.
            let mut occupied_words = u64::MAX >> (64 - chunk.len());
            if let Some(words) = self.words {
                occupied_words =
                    (0..).zip(&words[chunk]).fold(0, |bits, (bit, &word)| bits | u64::from(word != 0) << bit);
            }
            for word_index in iterate_set_bits(occupied_words).map(|bit| chunk_start + bit) {
                let word_start = self.first_row as usize + 64 * word_index;
                for bit in iterate_set_bits(self.read_clipped_word(word_start, rows)) {
                    visit((word_start + bit) as u32)?;
                }
            }
        }
        Ok(())
    }

    /// Returns how many of `rows` match. `rows` start at or after `first_row`.
    #[inline(always)]
    pub fn count_matches(&self, rows: &Range<u32>) -> usize {
        let starts = (rows.start as usize..rows.end as usize).step_by(64);
        starts.map(|start| self.read_clipped_word(start, rows).count_ones() as usize).sum()
    }

    /// Returns about how many of `rows` match, judged by a sample. `rows` start at or after `first_row`.
    #[inline(always)]
    pub fn estimate_match_count(&self, rows: &Range<u32>) -> usize {
        const SAMPLE_WORDS: usize = 32;
        if self.words.is_none() {
            return rows.len();
        }
        let stride = rows.len().div_ceil(SAMPLE_WORDS).max(64);
        let starts = (rows.start as usize..rows.end as usize).step_by(stride);
        starts.map(|start| self.read_clipped_word(start, rows).count_ones() as usize).sum::<usize>() * stride / 64
    }

    /// Returns the bits of the 64 rows from `word_start`, which are clear outside `rows`.
    #[inline(always)]
    fn read_clipped_word(&self, word_start: usize, rows: &Range<u32>) -> u64 {
        let (first_row, end) = (word_start.max(rows.start as usize), rows.end as usize);
        if first_row >= end.min(word_start + 64) {
            return 0;
        }
        self.read_word(first_row) << (first_row - word_start) & u64::MAX >> (word_start + 64).saturating_sub(end)
    }

    /// Returns the bits of the 64 rows from `row`.
    #[inline(always)]
    fn read_word(&self, row: usize) -> u64 {
        let Some(words) = self.words else { return u64::MAX };
        let bit = row - self.first_row as usize;
        let next_word = words.get(bit / 64 + 1).copied().unwrap_or(0);
        ((u128::from(next_word) << 64 | u128::from(words[bit / 64])) >> (bit % 64)) as u64
    }
}

/// Calls `visit` with the index of each set bit of `block_masks`, until it fails.
#[inline(always)]
pub(super) fn visit_set_bits<E>(block_masks: &[u16], mut visit: impl FnMut(u32) -> Result<(), E>) -> Result<(), E> {
    for (word_index, masks) in block_masks.chunks(4).enumerate() {
        let word = masks.iter().rev().fold(0, |word, &mask| word << BLOCK_ROWS | u64::from(mask));
        for bit in iterate_set_bits(word) {
            visit((word_index * 64 + bit) as u32)?;
        }
    }
    Ok(())
}

/// Returns the indexes of the set bits of `word`, in ascending order.
#[inline(always)]
pub(super) fn iterate_set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    (0..word.count_ones()).map(move |_| {
        let index = word.trailing_zeros() as usize;
        word &= word - 1;
        index
    })
}
