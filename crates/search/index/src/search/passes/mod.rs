//! The passes of a [`super::scanner::Scanner`] over postings and rows. Each has a scalar reference, and an AVX-512
//! kernel with bit-identical results.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod scalar;

use bytemuck::Zeroable;

use super::bounds::ImpactTable;
use crate::posting::{CHUNK_ROWS, Posting, WidePosting};

pub(super) const ROW_COUNT: usize = CHUNK_ROWS as usize;
/// The postings or rows that a kernel processes at once.
const LANE_COUNT: usize = 16;

/// A row and the upper bound of its score.
#[derive(Clone, Copy, Zeroable)]
#[repr(C)]
pub(super) struct BoundedRow {
    /// One of the row's postings.
    pub posting: WidePosting,
    pub bound: f32,
}

#[derive(Zeroable)]
pub(super) struct RowBuffers {
    /// By row. Every element is 0 between two scans.
    accumulators: [f32; ROW_COUNT],
    /// The first `row_count` are the rows that may still reach the threshold. Those past [`ROW_COUNT`] are padding.
    pub rows: [BoundedRow; ROW_COUNT + LANE_COUNT],
    pub row_count: usize,
}

/// Calls the kernel if the CPU has one and the input's length pays for its gathers, and otherwise the reference.
macro_rules! dispatch {
    ($length:expr, $function:ident($($argument:expr),*)) => {{
        #[cfg(target_arch = "x86_64")]
        if $length >= LANE_COUNT / 2 && *avx512::IS_SUPPORTED {
            #[allow(unsafe_code)]
            // SAFETY: the CPU has the kernel's target features.
            return unsafe { avx512::$function($($argument),*) };
        }
        scalar::$function($($argument),*)
    }};
}

/// The scores of one term.
#[derive(Clone, Copy)]
pub(super) struct TermScores<'a> {
    pub idf: f32,
    pub impacts: &'a ImpactTable,
}

/// What [`RowBuffers::append_rows`] adds up for each posting.
#[derive(Clone, Copy)]
pub(super) struct Summands<'a> {
    pub scores: Option<TermScores<'a>>,
    /// Whether the row's accumulator is added, and then set to 0.
    pub takes_accumulator: bool,
    pub constant: f32,
}

impl RowBuffers {
    /// Adds the score of each of `postings` to the accumulator of its row.
    #[inline(always)]
    pub fn accumulate_scores(&mut self, postings: &[Posting], scores: TermScores<'_>) {
        dispatch!(postings.len(), accumulate_scores(self, postings, scores))
    }

    /// Sets the accumulators of the rows of `postings` to 0.
    #[inline(always)]
    pub fn clear_accumulators(&mut self, postings: &[Posting]) {
        dispatch!(postings.len(), clear_accumulators(self, postings))
    }

    /// Appends the rows of those `postings` whose sum reaches `threshold`.
    #[inline(always)]
    pub fn append_rows(&mut self, postings: &[Posting], summands: Summands<'_>, threshold: f32) {
        dispatch!(postings.len(), append_rows(self, postings, summands, threshold))
    }

    /// Lowers the bound of each row that `bitmap` lacks by `deduction`, and keeps the rows that reach `threshold`.
    #[inline(always)]
    pub fn probe_bitmap(&mut self, bitmap: &[[u8; 8]], deduction: f32, threshold: f32) {
        dispatch!(self.row_count, probe_bitmap(self, bitmap, deduction, threshold))
    }

    /// Adds to each row's bound its accumulator less `deduction`, and keeps the rows that reach `threshold`.
    #[inline(always)]
    pub fn add_accumulators(&mut self, deduction: f32, threshold: f32) {
        dispatch!(self.row_count, add_accumulators(self, deduction, threshold))
    }

    #[inline(always)]
    pub fn retain_rows(&mut self, is_retained: impl Fn(&[f32; ROW_COUNT], &mut BoundedRow) -> bool) {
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

#[inline(always)]
pub(super) fn has_row(bitmap: &[[u8; 8]], row: usize) -> bool {
    bitmap.get(row / 64).map_or(0, |&word| u64::from_le_bytes(word)) >> (row % 64) & 1 != 0
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::search::bounds::WeightRange;
    use crate::{Bm25, Statistics};

    fn generate_postings() -> impl Strategy<Value = Vec<Posting>> {
        let row = prop_oneof![0..300u32, CHUNK_ROWS - 40..CHUNK_ROWS];
        prop::collection::btree_map(row, (1..40u32, 0..32u32), 0..200).prop_map(|postings| {
            postings.into_iter().map(|(row, (frequency, class))| Posting::new(row, frequency, class)).collect()
        })
    }

    fn list_rows(buffers: &RowBuffers) -> Vec<(usize, usize, f32)> {
        let rows = buffers.rows[..buffers.row_count].iter();
        rows.map(|row| (row.posting.get_row(), row.posting.get_impact_code(), row.bound)).collect()
    }

    proptest! {
        #[test]
        fn kernels_equal_the_reference(
            lists in [generate_postings(), generate_postings()],
            bitmap in prop::collection::vec(any::<[u8; 8]>(), 0..=ROW_COUNT / 64),
            takes_accumulator: bool,
            threshold in 1f32..3.0,
        ) {
            let bm25 = Bm25::new(&Statistics { document_count: 10, total_length: 700, document_frequencies: vec![1] });
            let scores = TermScores { idf: 2.3, impacts: &ImpactTable::new(&bm25, WeightRange { min: 1, max: 1 }) };
            let [mut actual, mut expected] = [(); 2].map(|()| bytemuck::zeroed_box::<RowBuffers>());
            macro_rules! compare_pass {
                ($function:ident($($argument:expr),*)) => {
                    actual.$function($($argument),*);
                    scalar::$function(&mut expected, $($argument),*);
                    prop_assert_eq!(list_rows(&actual), list_rows(&expected));
                    prop_assert!(actual.accumulators == expected.accumulators);
                };
            }
            let summands = Summands { scores: Some(scores), takes_accumulator, constant: 0.7 };
            compare_pass!(accumulate_scores(&lists[1], scores));
            compare_pass!(append_rows(&lists[0], summands, threshold));
            compare_pass!(append_rows(&lists[1], Summands { scores: None, ..summands }, threshold));
            compare_pass!(probe_bitmap(&bitmap, 0.4, threshold));
            compare_pass!(accumulate_scores(&lists[0], scores));
            compare_pass!(add_accumulators(1.5, threshold));
            compare_pass!(clear_accumulators(&lists[0]));
            compare_pass!(probe_bitmap(&bitmap, f32::INFINITY, threshold));
        }
    }
}
