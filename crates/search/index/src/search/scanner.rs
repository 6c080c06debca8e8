//! MaxScore within one chunk or memtable.
//!
//! A row starts with its score in the essential lists plus the bounds of all optional lists. Each pass over an optional
//! list lowers that, and drops the rows below the threshold. Whether a row passes a test is unpredictable, so each pass
//! writes every row and advances its output only for those that pass.

use bytemuck::Zeroable;
use raftsearch_blockfile::{prefetch, prefetch_slice};

use super::bounds::ImpactTable;
use super::passes::{BoundedRow, ROW_COUNT, RowBuffers, Summands, TermScores, has_row};
use crate::posting::{Posting, count_earlier_rows};

const WORD_COUNT: usize = ROW_COUNT / 64;
/// A binary search for one row costs as much as spreading this many postings over the accumulators.
const POSTINGS_PER_SEARCH: usize = 12;
/// An optional list is prefetched unless it has more bytes than this for each row that is looked up in it.
const PREFETCHED_BYTES_PER_ROW: usize = 256;
/// For more rows than this, a bitmap's bits are counted once for all of them.
const MAX_SEPARATELY_RANKED_ROWS: usize = 3;

/// One term of the unit that is being scanned.
pub(super) struct ScoredList<'a> {
    pub postings: &'a [Posting],
    pub bitmap: &'a [[u8; 8]],
    pub idf: f32,
    /// The upper bound of the term's score.
    pub bound: f32,
    /// The sum of the bounds of this and all earlier lists.
    pub cumulative_bound: f32,
}

/// The buffers of a scan.
#[derive(Zeroable)]
pub(super) struct Scanner {
    buffers: RowBuffers,
    /// For the rows that a dense list has, the index in `rows` and that of the posting.
    matches: [(u16, u16); ROW_COUNT],
}

/// Returns the optional and the essential lists. A row that occurs only in the former cannot reach `threshold`.
#[inline(always)]
fn split_lists<'a, 'b>(lists: &'a [ScoredList<'b>], threshold: f32) -> (&'a [ScoredList<'b>], &'a [ScoredList<'b>]) {
    lists.split_at(lists.partition_point(|list| list.cumulative_bound < threshold))
}

/// Returns the postings that [`Scanner::find_rows`] reads in any case.
#[inline(always)]
pub(super) fn count_essential_postings(lists: &[ScoredList<'_>], threshold: f32) -> usize {
    split_lists(lists, threshold).1.iter().map(|list| list.postings.len()).sum()
}

/// Starts loading what [`Scanner::find_rows`] is likely to read. Returns the number of cache lines.
#[inline(always)]
pub(super) fn prefetch_lists(lists: &[ScoredList<'_>], threshold: f32) -> usize {
    let (optional, essential) = split_lists(lists, threshold);
    let mut row_count = count_essential_postings(lists, threshold);
    let mut line_count = essential.iter().map(|list| prefetch_slice(list.postings)).sum();
    for list in optional.iter().rev() {
        let bytes: &[u8] =
            if list.bitmap.is_empty() { bytemuck::cast_slice(list.postings) } else { list.bitmap.as_flattened() };
        if bytes.len() > row_count * PREFETCHED_BYTES_PER_ROW {
            break;
        }
        line_count += prefetch_slice(bytes);
        // An estimate of the rows that the list leaves.
        row_count /= 2;
    }
    line_count
}

impl Scanner {
    /// Returns the rows in `mask` whose upper bound reaches the positive `threshold`, and some others. `lists` are
    /// sorted by ascending bound. Unless `mask` `is_selective`, it is read only for the rows that remain.
    #[inline(always)]
    pub fn find_rows(
        &mut self,
        lists: &[ScoredList<'_>],
        mask: Option<&[u64]>,
        is_selective: bool,
        impacts: &ImpactTable,
        threshold: f32,
    ) -> &[BoundedRow] {
        let (optional, essential) = split_lists(lists, threshold);
        self.sum_lists(essential, optional.last().map_or(0.0, |list| list.cumulative_bound), impacts, threshold);
        self.apply_mask(mask.filter(|_| is_selective));
        let mut remaining = optional;
        while let [earlier @ .., list] = remaining
            && self.buffers.row_count > 0
        {
            if !list.bitmap.is_empty() {
                self.buffers.probe_bitmap(list.bitmap, list.bound, threshold);
                remaining = earlier;
            } else if self.buffers.row_count * POSTINGS_PER_SEARCH < list.postings.len() {
                self.search_list(list, impacts, threshold);
                remaining = earlier;
            } else {
                // One pass over the rows serves as many lists as have fewer postings together.
                let mut posting_count = list.postings.len();
                let last_excluded = earlier.iter().rposition(|list| {
                    posting_count += list.postings.len();
                    posting_count > self.buffers.row_count || !list.bitmap.is_empty()
                });
                let lists;
                (remaining, lists) = remaining.split_at(last_excluded.map_or(0, |index| index + 1));
                self.add_lists(lists, impacts, threshold);
            }
        }
        // The postings of dense lists are read last, because they are the only data that was not prefetched.
        for list in optional.iter().rev().filter(|list| !list.bitmap.is_empty()) {
            if self.buffers.row_count > 0 {
                self.add_dense_list(list, impacts, threshold);
            }
        }
        self.apply_mask(mask.filter(|_| !is_selective));
        &self.buffers.rows[..self.buffers.row_count]
    }

    #[inline(always)]
    fn apply_mask(&mut self, mask: Option<&[u64]>) {
        const _: () = assert!(cfg!(target_endian = "little"), "a mask's words are read as those of a bitmap");
        if let Some(mask) = mask {
            self.buffers.probe_bitmap(bytemuck::cast_slice(mask), f32::INFINITY, 0.0);
        }
    }

    /// Collects the rows of `lists` whose sum plus `optional_bound`, which is less than `threshold`, reaches it.
    #[inline(always)]
    fn sum_lists(&mut self, lists: &[ScoredList<'_>], optional_bound: f32, impacts: &ImpactTable, threshold: f32) {
        self.buffers.row_count = 0;
        // The first list tends to be the longest. It is read once, and the other lists are summed into its rows.
        let Some((first, others)) = lists.split_first() else { return };
        self.accumulate_lists(others, impacts);
        let summands = Summands {
            scores: Some(TermScores { idf: first.idf, impacts }),
            takes_accumulator: true,
            constant: optional_bound,
        };
        if others.is_empty() {
            return self.buffers.append_rows(
                first.postings,
                Summands { takes_accumulator: false, ..summands },
                threshold,
            );
        }
        self.buffers.append_rows(first.postings, summands, threshold);
        for list in others {
            self.buffers.append_rows(list.postings, Summands { scores: None, ..summands }, threshold);
        }
    }

    /// Replaces the bound of the dense `list` by its score in the rows that it has.
    #[inline(always)]
    fn add_dense_list(&mut self, list: &ScoredList<'_>, impacts: &ImpactTable, threshold: f32) {
        let (rows, mut row_count, mut match_count) = (&mut self.buffers.rows[..self.buffers.row_count], 0, 0);
        for index in 0..rows.len() {
            let row = rows[index];
            let is_retained = row.bound >= threshold;
            rows[row_count] = row;
            self.matches[match_count % ROW_COUNT] = (row_count as u16, row.posting.get_row() as u16);
            match_count += usize::from(is_retained & has_row(list.bitmap, row.posting.get_row()));
            row_count += usize::from(is_retained);
        }
        self.buffers.row_count = row_count;
        let matches = &mut self.matches[..match_count];
        if match_count <= MAX_SEPARATELY_RANKED_ROWS {
            matches.iter_mut().for_each(|(_, row)| *row = count_earlier_rows(list.bitmap, usize::from(*row)) as u16);
        } else {
            let (mut earlier_counts, mut count) = ([0u16; WORD_COUNT], 0u16);
            for (earlier_count, &word) in earlier_counts.iter_mut().zip(list.bitmap) {
                *earlier_count = count;
                count = count.wrapping_add(u64::from_le_bytes(word).count_ones() as u16);
            }
            for (_, row) in matches.iter_mut() {
                let word_index = usize::from(*row) / 64;
                let earlier_bits = u64::from_le_bytes(list.bitmap[word_index]) & !(u64::MAX << (*row % 64));
                *row = earlier_counts[word_index % WORD_COUNT].wrapping_add(earlier_bits.count_ones() as u16);
                prefetch(list.postings.as_ptr().wrapping_add(usize::from(*row)));
            }
        }
        for &mut (index, rank) in matches {
            let impact =
                list.postings.get(usize::from(rank)).map_or(0.0, |posting| impacts.get_upper_bound(posting.widen()));
            rows[usize::from(index)].bound += list.idf * impact - list.bound;
        }
    }

    /// Replaces the bound of `list` by its score, with one binary search for each row.
    #[inline(always)]
    fn search_list(&mut self, list: &ScoredList<'_>, impacts: &ImpactTable, threshold: f32) {
        self.buffers.retain_rows(
            #[inline(always)]
            |_, row| {
                let target = row.posting.get_row() as u32;
                if let Ok(index) = list.postings.binary_search_by_key(&target, Posting::get_row) {
                    row.bound += list.idf * impacts.get_upper_bound(list.postings[index].widen());
                }
                row.bound -= list.bound;
                row.bound >= threshold
            },
        );
    }

    /// Replaces the bounds of `lists` by their scores.
    #[inline(always)]
    fn add_lists(&mut self, lists: &[ScoredList<'_>], impacts: &ImpactTable, threshold: f32) {
        self.accumulate_lists(lists, impacts);
        let total_bound: f32 = lists.iter().map(|list| list.bound).sum();
        self.buffers.add_accumulators(total_bound, threshold);
        for list in lists {
            self.buffers.clear_accumulators(list.postings);
        }
    }

    #[inline(always)]
    fn accumulate_lists(&mut self, lists: &[ScoredList<'_>], impacts: &ImpactTable) {
        for &ScoredList { postings, idf, .. } in lists {
            self.buffers.accumulate_scores(postings, TermScores { idf, impacts });
        }
    }
}
