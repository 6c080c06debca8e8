//! The reference passes, in portable code.

use super::{BoundedRow, ROW_COUNT, RowBuffers, Summands, TermScores, has_row};
use crate::posting::{Posting, WidePosting};

#[inline(always)]
fn compute_score(scores: TermScores<'_>, posting: WidePosting) -> f32 {
    scores.idf * scores.impacts.get_upper_bound(posting)
}

#[inline(always)]
pub(super) fn accumulate_scores(buffers: &mut RowBuffers, postings: &[Posting], scores: TermScores<'_>) {
    WidePosting::visit_all(postings, |posting| {
        buffers.accumulators[posting.get_row()] += compute_score(scores, posting)
    });
}

#[inline(always)]
pub(super) fn clear_accumulators(buffers: &mut RowBuffers, postings: &[Posting]) {
    postings.iter().for_each(|posting| buffers.accumulators[posting.get_row() as usize] = 0.0);
}

#[inline(always)]
pub(super) fn append_rows(buffers: &mut RowBuffers, postings: &[Posting], summands: Summands<'_>, threshold: f32) {
    let mut count = buffers.row_count;
    WidePosting::visit_all(
        postings,
        #[inline(always)]
        |posting| {
            let mut bound = summands.scores.map_or(0.0, |scores| compute_score(scores, posting));
            if summands.takes_accumulator {
                bound += std::mem::take(&mut buffers.accumulators[posting.get_row()]);
            }
            bound += summands.constant;
            buffers.rows[count.min(ROW_COUNT)] = BoundedRow { posting, bound };
            count += usize::from(bound >= threshold);
        },
    );
    buffers.row_count = count.min(ROW_COUNT);
}

#[inline(always)]
pub(super) fn probe_bitmap(buffers: &mut RowBuffers, bitmap: &[[u8; 8]], deduction: f32, threshold: f32) {
    let deductions = [deduction, 0.0];
    buffers.retain_rows(|_, row| {
        row.bound -= deductions[usize::from(has_row(bitmap, row.posting.get_row()))];
        row.bound >= threshold
    });
}

#[inline(always)]
pub(super) fn add_accumulators(buffers: &mut RowBuffers, deduction: f32, threshold: f32) {
    buffers.retain_rows(|accumulators, row| {
        row.bound += accumulators[row.posting.get_row()] - deduction;
        row.bound >= threshold
    });
}
