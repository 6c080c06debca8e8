//! Bounds of BM25 scores from postings alone, and the threshold that they give.

use super::Bm25;
use crate::posting::{IMPACT_CODE_COUNT, LENGTH_CLASS_MINIMA, SATURATED_FREQUENCY, WidePosting};
use crate::segment::list::ImpactBound;

const CLASS_COUNT: usize = LENGTH_CLASS_MINIMA.len();
const HISTOGRAM_BUCKETS: usize = 1024;
/// A bucket spans the scores whose bits agree above this one, which is 1/64 of an octave.
const BUCKET_SHIFT: u32 = 17;

/// The least and the most that one occurrence adds to a term frequency.
#[derive(Clone, Copy)]
pub(super) struct WeightRange {
    pub min: u32,
    pub max: u32,
}

/// A term's impact is its score divided by its inverse document frequency: `frequency / (frequency + norm)`.
pub(super) struct ImpactTable {
    /// By impact code, the impact of the shortest document of the length class.
    upper_bounds: [f32; IMPACT_CODE_COUNT],
    /// By length class, the least ratio of an impact to its upper bound.
    lower_ratios: [f32; CLASS_COUNT],
    /// By length class, the norm of its shortest document.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    pub norms: [f32; CLASS_COUNT],
    /// The norm is `base_norm + norm_per_token * length`.
    base_norm: f32,
    norm_per_token: f32,
}

impl ImpactTable {
    #[inline(always)]
    pub fn new(bm25: &Bm25, weights: WeightRange) -> Self {
        // Multiplying a frequency by a weight has the effect of dividing the norm by it.
        let compute_norm = |length| bm25.compute_norm(length) / f64::from(weights.max);
        let weight_ratio = weights.max as f32 / weights.min as f32;
        let base_norm = compute_norm(0.0);
        let (base_norm, norm_per_token) = (base_norm as f32, ((compute_norm(1e12) - base_norm) / 1e12) as f32);
        let norms = LENGTH_CLASS_MINIMA.map(|length| base_norm + norm_per_token * length as f32);
        let mut upper_bounds = [1.0; IMPACT_CODE_COUNT];
        for (frequency, bounds) in (0..SATURATED_FREQUENCY).zip(upper_bounds.as_chunks_mut::<CLASS_COUNT>().0) {
            for (bound, norm) in bounds.iter_mut().zip(&norms) {
                *bound = frequency as f32 / (frequency as f32 + norm);
            }
        }
        let mut lower_ratios = [0.0; CLASS_COUNT];
        for (ratio, norms) in lower_ratios.iter_mut().zip(norms.windows(2)) {
            let (saturated, max_norm) = (SATURATED_FREQUENCY as f32, norms[1] * weight_ratio);
            *ratio = ((1.0 + norms[0]) / (1.0 + max_norm)).min(saturated / (saturated + max_norm));
        }
        Self { upper_bounds, lower_ratios, norms, base_norm, norm_per_token }
    }

    #[inline]
    pub fn get_upper_bound(&self, posting: WidePosting) -> f32 {
        self.upper_bounds[posting.get_impact_code()]
    }

    /// Returns the factor from the upper bound of the score of the posting's row to a lower bound.
    #[inline]
    pub fn get_lower_ratio(&self, posting: WidePosting) -> f32 {
        self.lower_ratios[posting.get_length_class()]
    }

    /// Returns an upper bound of the impacts of a list.
    #[inline]
    pub fn compute_list_bound(&self, bound: ImpactBound) -> f32 {
        if u32::from(bound.max_frequency) >= SATURATED_FREQUENCY {
            return 1.0;
        }
        let length_norm = self.norm_per_token * f32::from(bound.min_length_per_occurrence);
        1.0 / (1.0 + self.base_norm / f32::from(bound.max_frequency) + length_norm)
    }
}

/// A lower bound of the `limit`-th best score, from a histogram of lower bounds of distinct documents' scores.
pub(super) struct Threshold {
    /// A document whose upper bound is below this is not among the best.
    pub value: f32,
    limit: u32,
    /// Covers the rounding errors of sums in `f32`.
    safety_factor: f32,
    /// The score bits of bucket 0, shifted. Bucket 0 also holds all lower scores.
    first_key: u32,
    /// The highest bucket that has `limit` documents in or above it, or 0.
    cutoff_bucket: usize,
    count_above_cutoff: u32,
    counts: [u32; HISTOGRAM_BUCKETS],
}

impl Threshold {
    /// Creates a threshold for sums of `term_count` scores that do not exceed `max_score`.
    pub fn new(limit: usize, term_count: usize, max_score: f32) -> Self {
        Self {
            value: f32::MIN_POSITIVE,
            limit: u32::try_from(limit).unwrap_or(u32::MAX),
            safety_factor: 1.0 - (term_count + 16) as f32 * 4.0 * f32::EPSILON,
            first_key: (max_score.to_bits() >> BUCKET_SHIFT).saturating_sub(HISTOGRAM_BUCKETS as u32 - 1),
            cutoff_bucket: 0,
            count_above_cutoff: 0,
            counts: [0; HISTOGRAM_BUCKETS],
        }
    }

    /// Records a document whose score is at least `lower_bound`.
    #[inline]
    pub fn add_document(&mut self, lower_bound: f32) {
        let bucket = ((lower_bound.to_bits() >> BUCKET_SHIFT).saturating_sub(self.first_key) as usize)
            .min(HISTOGRAM_BUCKETS - 1);
        self.counts[bucket] += 1;
        self.count_above_cutoff += u32::from(bucket > self.cutoff_bucket);
        if self.count_above_cutoff >= self.limit {
            self.raise_cutoff();
        }
    }

    /// Records that `limit` documents have at least `score`.
    pub fn raise_to(&mut self, score: f32) {
        self.value = self.value.max(score * self.safety_factor);
    }

    /// Forgets the recorded documents but keeps the value, so that they can be recorded again.
    pub fn forget_documents(&mut self) {
        self.counts[self.cutoff_bucket..].fill(0);
        self.count_above_cutoff = 0;
    }

    fn raise_cutoff(&mut self) {
        while self.count_above_cutoff >= self.limit {
            self.cutoff_bucket += 1;
            self.count_above_cutoff -= self.counts[self.cutoff_bucket];
        }
        self.raise_to(f32::from_bits((self.first_key + self.cutoff_bucket as u32) << BUCKET_SHIFT));
    }
}
