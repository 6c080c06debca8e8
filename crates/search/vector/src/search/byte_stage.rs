//! The second stage: tight bounds from byte rows, and the threshold that follows from them.

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;

use super::query::QueryForms;
use super::row_mask::iterate_set_bits;
use super::selection::find_cutoff;
use super::source::{Source, SourceCorruption};
use super::{BATCH_BYTES, RowFilter, prefetch_slice};
use crate::encoding::ABSENT_BYTE;
use crate::kernels::{CodeWidth, InstructionSet};
use crate::space::VectorSpace;

/// Loops collect a mask of this many rows before they move any, for the reason given in `kernels::simd`.
const MASK_BITS: usize = u64::BITS as usize;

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

    /// Derives the threshold from all pushed rows, and removes the survivors below it.
    pub fn raise_threshold(&mut self) {
        self.bound_batch();
        if let Some(filter) = self.row_filter {
            let survivor_count = self.survivors.len();
            self.retain_survivors(self.accepted_count, |_, reference| filter(reference.source, reference.row));
            self.tested_count += survivor_count - self.accepted_count;
            self.rejected_count += survivor_count - self.survivors.len();
        }
        self.threshold = self.threshold.max(self.find_lower_bound(self.limit));
        let threshold = self.threshold;
        self.retain_survivors(0, |upper_bound, _| upper_bound >= threshold);
        self.accepted_count = self.survivors.len();
        self.prune_length = 3 * self.survivors.len().max(self.limit) + 64;
    }

    /// Removes the survivors from index `start` on that fail `is_retained`.
    fn retain_survivors(&mut self, start: usize, is_retained: impl Fn(f32, RowReference) -> bool) {
        let (survivors, lower_bounds, mut length) = (&mut self.survivors[..], &mut self.lower_bounds[..], start);
        for chunk_start in (start..survivors.len()).step_by(MASK_BITS) {
            let chunk = survivors[chunk_start..].iter().take(MASK_BITS).rev();
            let mask = chunk.fold(0, |mask, &(bound, reference)| mask << 1 | u64::from(is_retained(bound, reference)));
            for index in iterate_set_bits(mask).map(|bit| chunk_start + bit) {
                (survivors[length], lower_bounds[length]) = (survivors[index], lower_bounds[index]);
                length += 1;
            }
        }
        self.survivors.truncate(length);
        self.lower_bounds.truncate(length);
    }

    /// Returns the rows that need an exact score.
    pub fn finish(&mut self) -> impl Iterator<Item = RowReference> {
        self.raise_threshold();
        self.survivors.iter().map(|&(_, reference)| reference)
    }

    fn bound_batch(&mut self) {
        if should_stop(self.batch.first().map_or(0, |row| self.batch.len() * (20 + row.byte_row.len() / 8))) {
            return self.batch.clear();
        }
        let (instruction_set, threshold) = (self.instruction_set, self.threshold);
        let (batch, forms) = (&self.batch[..], &self.forms);
        let mut bounds = [(0.0, 0.0); MASK_BITS];
        let mask = instruction_set.vectorize(
            #[inline(always)]
            || {
                let (mut mask, mut form_index, mut form) = (0, 0, forms.get_form(0, CodeWidth::TwoBits));
                for (index, (row, bounds)) in batch.iter().zip(&mut bounds).enumerate() {
                    if row.form_index != form_index {
                        (form_index, form) = (row.form_index, forms.get_form(row.form_index, CodeWidth::TwoBits));
                    }
                    let (query, formulas) = form;
                    let product = instruction_set.multiply_bytes(row.byte_row, query) - formulas.byte_bias;
                    let upper_bound = formulas.byte_upper.evaluate(product, *row.norm);
                    *bounds = (upper_bound, formulas.byte_lower.evaluate(product, *row.norm));
                    mask |= u64::from((upper_bound >= threshold) & (row.byte_row[0] != ABSENT_BYTE)) << index;
                }
                mask
            },
        );
        self.survivors.extend(iterate_set_bits(mask).map(|index| (bounds[index].0, batch[index].reference)));
        self.lower_bounds.extend(iterate_set_bits(mask).map(|index| bounds[index].1));
        self.row_count += self.batch.len();
        self.batch.clear();
    }
}
