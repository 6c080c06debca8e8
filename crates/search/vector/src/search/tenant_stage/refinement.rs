//! Bounds the scores of lanes by their byte rows, and passes the best matching rows to the byte stage.

use raftsearch_blockfile::prefetch;
use raftsearch_runtime::should_stop;

use super::TenantStage;
use crate::kernels::{CodeWidth, InstructionSet, QuerySlice, SLICE_DIMENSIONS};
use crate::search::byte_stage::{ByteStage, MASK_BITS, collect_mask};
use crate::search::prefetch_slice;
use crate::search::row_mask::iterate_set_bits;
use crate::search::selection::{count_promising_candidates, find_cutoff};
use crate::tenant::{ABSENT_INDEX, Arrays};

/// How far ahead the byte rows are prefetched.
const PREFETCH_BYTES: usize = 3 << 10;
/// The number of elements by which the prefetch of a lookup is ahead.
const PREFETCH_DISTANCE: usize = 48;

/// The rows that a search without a scan collects before it refines them.
const STEP_ROWS: usize = 1024;

/// Each batch that is passed to the byte stage has this many times the rows of the previous one.
const BATCH_GROWTH: usize = 4;

pub(super) struct Refinement<'s, 'a> {
    stage: &'s TenantStage<'a>,
    arrays: &'s Arrays<'a>,
    pub form_index: u32,
    limit: usize,
    /// The input of [`Self::refine_lanes`].
    pub lanes: Vec<u32>,
    /// Scratch space with one element for each lane.
    upper_bounds: Vec<f32>,
    rows: Vec<u32>,
}

impl<'s, 'a> Refinement<'s, 'a> {
    #[inline(always)]
    pub fn new(stage: &'s TenantStage<'a>, arrays: &'s Arrays<'a>, form_index: u32, limit: usize) -> Self {
        let [lanes, rows] = [(); 2].map(|()| Vec::with_capacity(256));
        Self { stage, arrays, form_index, limit, lanes, upper_bounds: Vec::with_capacity(256), rows }
    }

    /// Refines every matching row.
    #[inline(always)]
    pub fn refine_all_rows(&mut self, instruction_set: InstructionSet, byte_stage: &mut ByteStage<'a>) {
        let row_lanes = self.arrays.row_lanes;
        let word_count = row_lanes.len().div_ceil(64);
        for index in 0..word_count {
            let word = self.stage.mask.words.map_or(u64::MAX, |words| words[index]);
            self.lanes.extend(iterate_set_bits(word).map(|bit| (index * 64 + bit) as u32));
            if self.lanes.len() < STEP_ROWS && index + 1 < word_count {
                continue;
            }
            self.lanes.iter().for_each(|&row| prefetch(row_lanes.as_ptr().wrapping_add(row as usize)));
            self.lanes.iter_mut().for_each(|row| *row = *row_lanes.get(*row as usize).unwrap_or(&ABSENT_INDEX));
            self.lanes.retain(|&lane| lane != ABSENT_INDEX);
            self.refine_lanes(instruction_set, false, byte_stage);
            self.lanes.clear();
            if should_stop(0) {
                return;
            }
        }
    }

    /// Removes the lanes whose rows do not match. If `expects_matches`, it starts loading their byte rows meanwhile.
    #[inline(always)]
    pub fn retain_matching_lanes(&mut self, expects_matches: bool) {
        let length = self.arrays.byte_rows.len() / self.arrays.lane_rows.len();
        for &lane in self.lanes.iter().take(if expects_matches { PREFETCH_BYTES / length } else { 0 }) {
            prefetch_slice(&self.arrays.byte_rows[lane as usize * length..][..length]);
        }
        self.upper_bounds.resize(self.lanes.len(), 0.0);
        self.read_rows(true);
    }

    /// Passes those lanes to `byte_stage` that may be among the best, and if `tests_masks`, match.
    #[inline(always)]
    pub fn refine_lanes(&mut self, instruction_set: InstructionSet, tests_masks: bool, byte_stage: &mut ByteStage<'a>) {
        let query = byte_stage.forms.get_form(self.form_index, CodeWidth::TwoBits).0;
        if should_stop(self.lanes.len() * (10 + 5 * query.len())) {
            return;
        }
        let row_count = self.lanes.len();
        // The constant length removes a loop from each product.
        match *query {
            [slice] => self.bound_lanes(instruction_set, &[slice], byte_stage),
            _ => self.bound_lanes(instruction_set, query, byte_stage),
        }
        byte_stage.row_count += row_count;
        self.read_rows(tests_masks);
        let bounds = byte_stage.forms.get_form(self.form_index, CodeWidth::TwoBits).1;
        let (upper, lower) = (bounds.byte_upper, bounds.byte_lower);
        // The best rows come first and raise the threshold, so that the row filter tests few others.
        let (mut count, mut last_cutoff) = (count_promising_candidates(self.limit), f32::INFINITY);
        while !should_stop(self.lanes.len()) {
            let mut cutoff = byte_stage.get_threshold();
            if self.lanes.len() > count + count / 2 {
                cutoff = cutoff.max(find_cutoff(&self.upper_bounds, count, count / 4));
            }
            for (chunk_index, upper_bounds) in self.upper_bounds.chunks(MASK_BITS).enumerate() {
                let mask = collect_mask(upper_bounds, |&bound| (bound >= cutoff) & (bound < last_cutoff));
                for index in iterate_set_bits(mask).map(|bit| chunk_index * MASK_BITS + bit) {
                    let norm = *self.arrays.norms.get(self.lanes[index] as usize).unwrap_or(&1.0);
                    let upper_bound = self.upper_bounds[index];
                    let lower_bound = upper_bound - (upper.evaluate(0, norm) - lower.evaluate(0, norm));
                    byte_stage.push_bounds(&self.stage.source, self.rows[index], lower_bound, upper_bound);
                }
            }
            if cutoff > byte_stage.get_threshold() {
                byte_stage.raise_threshold();
            }
            if cutoff <= byte_stage.get_threshold() {
                break;
            }
            (count, last_cutoff) = (count * BATCH_GROWTH, cutoff);
        }
    }

    /// Keeps the lanes that reach the threshold of `byte_stage`, and sets their upper bounds.
    #[inline(always)]
    fn bound_lanes(&mut self, instruction_set: InstructionSet, query: &[QuerySlice], byte_stage: &ByteStage<'a>) {
        let (&Arrays { byte_rows, norms, .. }, length) = (self.arrays, query.len() * SLICE_DIMENSIONS);
        let bounds = byte_stage.forms.get_form(self.form_index, CodeWidth::TwoBits).1;
        let (formula, bias, threshold) = (bounds.byte_upper, bounds.byte_bias, byte_stage.get_threshold());
        let get_byte_row = |lane: u32| &byte_rows[lane as usize * length..][..length];
        let prefetch_lane = |lane: u32| {
            prefetch_slice(get_byte_row(lane));
            if !norms.is_empty() {
                prefetch(norms.as_ptr().wrapping_add(lane as usize));
            }
        };
        let distance = PREFETCH_BYTES.div_ceil(length);
        self.lanes.iter().take(distance).for_each(|&lane| prefetch_lane(lane));
        self.upper_bounds.resize(self.lanes.len(), 0.0);
        let (lanes, upper_bounds) = (&self.lanes[..], &mut self.upper_bounds[..]);
        for (index, (&lane, upper_bound)) in lanes.iter().zip(upper_bounds).enumerate() {
            prefetch_lane(*lanes.get(index + distance).unwrap_or(&lane));
            let product = instruction_set.multiply_bytes(get_byte_row(lane), query) - bias;
            *upper_bound = formula.evaluate(product, *norms.get(lane as usize).unwrap_or(&1.0));
        }
        if threshold > f32::NEG_INFINITY {
            self.rows.resize(self.lanes.len(), 0);
            self.retain_lanes(|upper_bounds, _| collect_mask(upper_bounds, |&bound| bound >= threshold));
        }
    }

    /// Keeps the lanes whose bits `test_chunk` sets, given the upper bounds and the rows of [`MASK_BITS`] of them.
    #[inline(always)]
    fn retain_lanes(&mut self, test_chunk: impl Fn(&[f32], &[u32]) -> u64) {
        let (lanes, upper_bounds, rows) = (&mut self.lanes[..], &mut self.upper_bounds[..], &mut self.rows[..]);
        let mut length = 0;
        for start in (0..lanes.len()).step_by(MASK_BITS) {
            let chunk = start..lanes.len().min(start + MASK_BITS);
            for index in iterate_set_bits(test_chunk(&upper_bounds[chunk.clone()], &rows[chunk])).map(|bit| start + bit)
            {
                (lanes[length], upper_bounds[length], rows[length]) = (lanes[index], upper_bounds[index], rows[index]);
                length += 1;
            }
        }
        self.lanes.truncate(length);
        self.upper_bounds.truncate(length);
        self.rows.truncate(length);
    }

    /// Sets the row of each lane. If `tests_masks`, it removes the lanes whose rows do not match.
    #[inline(always)]
    fn read_rows(&mut self, tests_masks: bool) {
        let Self { arrays, lanes, rows, .. } = self;
        let lane_rows = arrays.lane_rows;
        let words = self.stage.mask.words.filter(|_| tests_masks);
        let prefetch_row = |lane: u32| prefetch(lane_rows.as_ptr().wrapping_add(lane as usize));
        lanes.iter().take(PREFETCH_DISTANCE).for_each(|&lane| prefetch_row(lane));
        rows.resize(lanes.len(), 0);
        for (index, (&lane, row)) in lanes.iter().zip(&mut rows[..]).enumerate() {
            prefetch_row(*lanes.get(index + PREFETCH_DISTANCE).unwrap_or(&lane));
            *row = lane_rows[lane as usize];
            words.inspect(|words| prefetch(words.as_ptr().wrapping_add(*row as usize / 64)));
        }
        if let Some(words) = words {
            self.retain_lanes(|_, rows| collect_mask(rows, |&row| words[row as usize / 64] >> (row % 64) & 1 == 1));
        }
    }
}
