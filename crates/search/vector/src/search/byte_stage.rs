//! The second stage: tight bounds from byte rows, and the threshold that follows from them.
//!
//! In a pass of a [`super::DocumentRanking`], the rows of segments have an estimate in place of their lower bound.

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;
use smallvec::SmallVec;

use super::query::{CODE_MARGIN, QueryForms};
use super::row_mask::iterate_set_bits;
use super::selection::find_cutoff;
use super::source::{Source, SourceCorruption};
use super::{BATCH_BYTES, BatchFilter, RowFilter, prefetch_slice};
use crate::encoding::ABSENT_BYTE;
use crate::kernels::{CodeWidth, InstructionSet, SLICE_DIMENSIONS};
use crate::space::VectorSpace;

/// Loops collect a mask of this many rows before they move any, for the reason given in `kernels::simd`.
pub(super) const MASK_BITS: usize = u64::BITS as usize;

/// The number of survivors that a search with a usual limit does not exceed.
const INITIAL_CAPACITY: usize = 320;

/// A row, with the tag of its source and the index of that source in the search.
#[derive(Clone, Copy)]
pub(super) struct RowReference {
    pub source: u32,
    pub source_index: u32,
    pub row: u32,
}

/// A row that awaits its bounds.
struct PendingRow<'a> {
    reference: RowReference,
    byte_row: &'a [u8],
    norm: &'a f32,
    form_index: u32,
}

/// Bounds the scores of rows in prefetched batches, and keeps those that may be among the best.
pub(super) struct ByteStage<'a> {
    pub forms: QueryForms,
    instruction_set: InstructionSet,
    limit: usize,
    batch_length: usize,
    batch: Vec<PendingRow<'a>>,
    /// The upper bound of each kept row, and its lower bound at the same index.
    survivors: Vec<(f32, RowReference)>,
    lower_bounds: Vec<f32>,
    /// The lower bounds of at least `limit` survivors reach this value, unless it is negative infinity.
    threshold: f32,
    /// The number of survivors at which the threshold is raised.
    prune_length: usize,
    pub row_filter: Option<RowFilter<'a>>,
    pub batch_filter: Option<BatchFilter<'a>>,
    /// The number of leading survivors that `row_filter` has accepted.
    accepted_count: usize,
    /// The number of rows that `row_filter` has tested, and has rejected.
    tested_count: usize,
    rejected_count: usize,
    pub row_count: usize,
}

impl<'a> ByteStage<'a> {
    /// `limit` is positive.
    pub fn new(space: &VectorSpace, forms: QueryForms, limit: usize) -> Self {
        let batch_length = (BATCH_BYTES / space.padded_dimensions).clamp(1, MASK_BITS);
        Self {
            forms,
            instruction_set: space.instruction_set,
            limit,
            batch_length,
            batch: Vec::with_capacity(batch_length),
            survivors: Vec::with_capacity(INITIAL_CAPACITY),
            lower_bounds: Vec::with_capacity(INITIAL_CAPACITY),
            threshold: f32::NEG_INFINITY,
            prune_length: 3 * limit + 64,
            row_filter: None,
            batch_filter: None,
            accepted_count: 0,
            tested_count: 0,
            rejected_count: 0,
            row_count: 0,
        }
    }

    pub fn get_threshold(&self) -> f32 {
        self.threshold
    }

    /// Returns about which share of the best rows `row_filter` accepts.
    pub fn get_filter_selectivity(&self) -> f32 {
        (self.tested_count - self.rejected_count + 1) as f32 / (self.tested_count + 1) as f32
    }

    /// Returns a lower bound of the best `limit / 2` rows. Call it directly after [`Self::raise_threshold`].
    pub fn compute_half_threshold(&self) -> f32 {
        self.find_lower_bound(self.limit.div_ceil(2))
    }

    /// Returns a lower bound of the best `count` rows. Call it directly after [`Self::raise_threshold`].
    pub fn find_lower_bound(&self, count: usize) -> f32 {
        self.instruction_set.vectorize(
            #[inline(always)]
            || find_cutoff(&self.lower_bounds, count, count / 16),
        )
    }

    /// Returns the number of survivors whose lower bounds reach `minimum`.
    pub fn count_lower_bounds(&self, minimum: f32) -> usize {
        self.lower_bounds.iter().filter(|&&bound| bound >= minimum).count()
    }

    /// Like [`Self::find_lower_bound`], without any tolerance.
    #[inline(always)]
    pub fn find_exact_bound(&self, count: usize) -> f32 {
        let cutoff = find_cutoff(&self.lower_bounds, count, 0);
        self.lower_bounds.iter().copied().filter(|&bound| bound >= cutoff).reduce(f32::min).unwrap_or(cutoff)
    }

    #[inline(always)]
    pub fn push_row(
        &mut self,
        source: &Source<'a>,
        row: u32,
        norm: &'a f32,
        form_index: u32,
    ) -> Result<(), SourceCorruption> {
        let byte_row = source.read_byte_row(row)?;
        prefetch_slice(byte_row);
        prefetch(norm);
        let reference = RowReference { source: source.tag, source_index: source.index, row };
        self.batch.push(PendingRow { reference, byte_row, norm, form_index });
        if self.batch.len() == self.batch_length {
            self.bound_batch();
            if self.survivors.len() >= self.prune_length {
                self.raise_threshold();
            }
        }
        Ok(())
    }

    /// Adds a row whose 2-bit code has `upper_bound`, without reading its byte row.
    pub fn push_code_bound(&mut self, source: &Source<'a>, row: u32, norm: f32, form_index: u32, upper_bound: f32) {
        let deviation = self.forms.get_form(form_index, CodeWidth::TwoBits).1.code_deviation * norm;
        self.push_estimate(source, row, upper_bound - CODE_MARGIN * deviation, deviation);
    }

    /// Adds a row by an `estimate` whose error has the standard `deviation`.
    #[inline]
    pub fn push_estimate(&mut self, source: &Source<'a>, row: u32, estimate: f32, deviation: f32) {
        self.push_bounds(source, row, estimate, estimate + CODE_MARGIN * deviation);
    }

    /// Adds a row whose bounds are known.
    #[inline]
    pub fn push_bounds(&mut self, source: &Source<'a>, row: u32, lower_bound: f32, upper_bound: f32) {
        self.survivors.push((upper_bound, RowReference { source: source.tag, source_index: source.index, row }));
        self.lower_bounds.push(lower_bound);
        if self.survivors.len() >= self.prune_length {
            self.raise_threshold();
        }
    }

    /// Derives the threshold from all pushed rows, and removes the survivors below it.
    pub fn raise_threshold(&mut self) {
        self.bound_batch();
        if let Some(filter) = self.row_filter {
            let survivor_count = self.survivors.len();
            let batch_filter = self.batch_filter;
            self.retain_survivors(self.accepted_count, |chunk| {
                let rows: SmallVec<[_; MASK_BITS]> = chunk.iter().map(|(_, it)| (it.source, it.row)).collect();
                let test_each_row = || collect_mask(&rows, |&(source, row)| filter(source, row));
                batch_filter.map_or_else(test_each_row, |filter| filter(&rows) & u64::MAX >> (MASK_BITS - rows.len()))
            });
            self.tested_count += survivor_count - self.accepted_count;
            self.rejected_count += survivor_count - self.survivors.len();
        }
        self.threshold = self.threshold.max(self.find_lower_bound(self.limit));
        let threshold = self.threshold;
        self.retain_survivors(0, |chunk| collect_mask(chunk, |&(upper_bound, _)| upper_bound >= threshold));
        self.accepted_count = self.survivors.len();
        self.prune_length = 3 * self.survivors.len().max(self.limit) + 64;
    }

    /// Removes the survivors from index `start` on whose bits `test_chunk` leaves 0.
    fn retain_survivors(&mut self, start: usize, test_chunk: impl Fn(&[(f32, RowReference)]) -> u64) {
        let (survivors, lower_bounds, mut length) = (&mut self.survivors[..], &mut self.lower_bounds[..], start);
        for chunk_start in (start..survivors.len()).step_by(MASK_BITS) {
            let mask = test_chunk(&survivors[chunk_start..survivors.len().min(chunk_start + MASK_BITS)]);
            for index in iterate_set_bits(mask).map(|bit| chunk_start + bit) {
                (survivors[length], lower_bounds[length]) = (survivors[index], lower_bounds[index]);
                length += 1;
            }
        }
        self.survivors.truncate(length);
        self.lower_bounds.truncate(length);
    }

    /// Returns the rows that may need an exact score with their upper bounds, and their lower bounds.
    pub fn finish(&mut self) -> (&[(f32, RowReference)], &[f32]) {
        self.raise_threshold();
        (&self.survivors, &self.lower_bounds)
    }

    fn bound_batch(&mut self) {
        if should_stop(self.batch.first().map_or(0, |row| self.batch.len() * (20 + row.byte_row.len() / 8))) {
            return self.batch.clear();
        }
        let (instruction_set, threshold) = (self.instruction_set, self.threshold);
        let (batch, forms) = (&self.batch[..], &self.forms);
        let [mut upper_bounds, mut lower_bounds] = [[0.0; MASK_BITS]; 2];
        let mask = instruction_set.specialize(
            #[inline(always)]
            |instruction_set| {
                let (mut products, mut norms, mut present_rows, mut start) = ([0; MASK_BITS], [0.0; MASK_BITS], 0, 0);
                for rows in batch.chunk_by(|left, right| left.form_index == right.form_index) {
                    let (query, formulas) = forms.get_form(rows[0].form_index, CodeWidth::TwoBits);
                    let indexes = start..MASK_BITS.min(start + rows.len());
                    for (index, row) in indexes.clone().zip(rows) {
                        // The constant length removes a loop from each product.
                        let product = match (query, row.byte_row.first_chunk::<SLICE_DIMENSIONS>()) {
                            (&[slice], Some(bytes)) => instruction_set.multiply_bytes(bytes, &[slice]),
                            _ => instruction_set.multiply_bytes(row.byte_row, query),
                        };
                        (products[index], norms[index]) = (product - formulas.byte_bias, *row.norm);
                        present_rows |= u64::from(row.byte_row[0] != ABSENT_BYTE) << index;
                    }
                    let (upper, lower) = (formulas.byte_upper, formulas.byte_lower);
                    for index in indexes {
                        upper_bounds[index] = upper.evaluate(products[index], norms[index]);
                        lower_bounds[index] = lower.evaluate(products[index], norms[index]);
                    }
                    start += rows.len();
                }
                present_rows & collect_mask(&upper_bounds, |&bound| bound >= threshold)
            },
        );
        self.survivors.extend(iterate_set_bits(mask).map(|index| (upper_bounds[index], batch[index].reference)));
        self.lower_bounds.extend(iterate_set_bits(mask).map(|index| lower_bounds[index]));
        self.row_count += self.batch.len();
        self.batch.clear();
    }
}

/// Returns one bit for `predicate` of each of at most [`MASK_BITS`] `items`.
#[inline(always)]
pub(super) fn collect_mask<T>(items: &[T], predicate: impl Fn(&T) -> bool) -> u64 {
    let mut mask = 0;
    for (index, item) in items.iter().enumerate() {
        mask |= u64::from(predicate(item)) << index;
    }
    mask
}
