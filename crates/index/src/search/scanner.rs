//! MaxScore within one partition or memtable.
//!
//! Whether a row passes a test is unpredictable, so each pass writes every row and advances its output only for those
//! that pass.

use bytemuck::Zeroable;

use super::bounds::ImpactTable;
use crate::bitmap::get_bit;
use crate::posting::{MAX_PARTITION_ROWS, Posting, find_posting};

const ROW_COUNT: usize = MAX_PARTITION_ROWS as usize;
/// A binary search for one row costs as much as spreading this many postings over the accumulators.
const POSTINGS_PER_SEARCH: usize = 12;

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

/// A row and the upper bound of its score in the lists that have been read.
#[derive(Clone, Copy, Zeroable)]
pub(super) struct BoundedRow {
    /// One of the row's postings.
    pub posting: Posting,
    pub bound: f32,
}

/// The buffers of a scan.
#[derive(Zeroable)]
pub(super) struct Scanner {
    /// By row. Every element is 0 between two passes.
    accumulators: [f32; ROW_COUNT],
    /// The first `row_count` are the rows that may still reach the threshold. The last is only written.
    rows: [BoundedRow; ROW_COUNT + 1],
    row_count: usize,
}

impl Scanner {
    /// Returns the rows in `mask` whose upper bound reaches the positive `threshold`, and some others. `lists` are
    /// sorted by ascending bound.
    #[inline(always)]
    pub fn find_rows(
        &mut self,
        lists: &[ScoredList<'_>],
        mask: Option<&[u64]>,
        impacts: &ImpactTable,
        threshold: f32,
    ) -> &[BoundedRow] {
        // A row that occurs only in the optional lists cannot reach the threshold.
        let (optional, essential) = lists.split_at(lists.partition_point(|list| list.cumulative_bound < threshold));
        let get_minimum = |lists: &[ScoredList<'_>]| threshold - lists.last().map_or(0.0, |list| list.cumulative_bound);
        self.sum_lists(essential, impacts, get_minimum(optional));
        if let Some(mask) = mask {
            self.retain_rows(|_, row| get_bit(mask, row.posting.get_row()));
        }
        let mut remaining = optional;
        while !remaining.is_empty() && self.row_count > 0 {
            // Each pass over the rows serves as many lists as have fewer postings together.
            let mut posting_count = 0;
            let start = remaining.iter().rposition(|list| {
                posting_count += list.postings.len();
                posting_count > self.row_count
            });
            let lists;
            (remaining, lists) = remaining.split_at(start.map_or(0, |index| (index + 1).min(remaining.len() - 1)));
            match lists {
                [list] if list.postings.len() > self.row_count => {
                    self.add_long_list(list, impacts, get_minimum(remaining))
                }
                _ => self.add_lists(lists, impacts, get_minimum(remaining)),
            }
        }
        &self.rows[..self.row_count]
    }

    /// Collects the rows whose sum over `lists` reaches the positive `minimum`.
    #[inline(always)]
    fn sum_lists(&mut self, lists: &[ScoredList<'_>], impacts: &ImpactTable, minimum: f32) {
        self.row_count = 0;
        // The first list tends to be the longest. It is read once, and the other lists are summed into its rows.
        let Some((first, others)) = lists.split_first() else { return };
        self.accumulate_lists(others, impacts);
        let mut count = 0;
        let mut push_row = |posting: Posting, bound: f32| {
            self.rows[count.min(ROW_COUNT)] = BoundedRow { posting, bound };
            count += usize::from(bound >= minimum);
        };
        let mut take_sum = |posting: &Posting| std::mem::take(&mut self.accumulators[posting.get_row() as usize]);
        if others.is_empty() {
            for posting in first.postings {
                push_row(*posting, first.idf * impacts.get_upper_bound(posting));
            }
        } else {
            for posting in first.postings {
                push_row(*posting, first.idf * impacts.get_upper_bound(posting) + take_sum(posting));
            }
        }
        for list in others {
            for posting in list.postings {
                push_row(*posting, take_sum(posting));
            }
        }
        self.row_count = count.min(ROW_COUNT);
    }

    /// Like [`Scanner::add_lists`], but reads only parts of `list` if few rows remain.
    #[inline(always)]
    fn add_long_list(&mut self, list: &ScoredList<'_>, impacts: &ImpactTable, minimum: f32) {
        if !list.bitmap.is_empty() {
            self.retain_rows(|_, BoundedRow { posting, bound }| {
                let word = list.bitmap.get(posting.get_row() as usize / 64).map_or(0, |&word| u64::from_le_bytes(word));
                (*bound >= minimum) | (word >> (posting.get_row() % 64) & 1 != 0)
            });
        }
        if self.row_count * POSTINGS_PER_SEARCH < list.postings.len() {
            return self.retain_rows(
                #[inline(always)]
                |_, row| {
                    if let Some(posting) = find_posting(list.postings, list.bitmap, row.posting.get_row()) {
                        row.bound += list.idf * impacts.get_upper_bound(posting);
                    }
                    row.bound >= minimum
                },
            );
        }
        self.add_lists(std::slice::from_ref(list), impacts, minimum);
    }

    /// Adds `lists` to the rows' bounds, and keeps the rows that then reach `minimum`.
    #[inline(always)]
    fn add_lists(&mut self, lists: &[ScoredList<'_>], impacts: &ImpactTable, minimum: f32) {
        self.accumulate_lists(lists, impacts);
        self.retain_rows(|accumulators, row| {
            row.bound += accumulators[row.posting.get_row() as usize];
            row.bound >= minimum
        });
        for list in lists {
            for posting in list.postings {
                self.accumulators[posting.get_row() as usize] = 0.0;
            }
        }
    }

    #[inline(always)]
    fn accumulate_lists(&mut self, lists: &[ScoredList<'_>], impacts: &ImpactTable) {
        for list in lists {
            for posting in list.postings {
                self.accumulators[posting.get_row() as usize] += list.idf * impacts.get_upper_bound(posting);
            }
        }
    }

    #[inline(always)]
    fn retain_rows(&mut self, is_retained: impl Fn(&[f32; ROW_COUNT], &mut BoundedRow) -> bool) {
        let (rows, mut count) = (&mut self.rows[..self.row_count], 0);
        for index in 0..rows.len() {
            let mut row = rows[index];
            let is_retained = is_retained(&self.accumulators, &mut row);
            rows[count] = row;
            count += usize::from(is_retained);
        }
        self.row_count = count;
    }
}
