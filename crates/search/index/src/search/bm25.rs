//! The BM25 formula.

use smallvec::SmallVec;

use super::Statistics;

const K1: f64 = 1.2;
const B: f64 = 0.75;

/// It earns the whole IDF of a prefix or fuzzy pattern, so the word as it was typed outscores its other terms at any length.
/// It has no unit.
pub(super) const EXACT_MATCH_FREQUENCY: u32 = u32::MAX;

/// BM25 for one query's terms under fixed statistics. It is the only source of final keyword scores.
#[derive(Clone, Debug)]
pub struct Bm25 {
    idfs: SmallVec<[f64; 8]>,
    average_length: f64,
    /// What [`Bm25::score`] divides a term frequency by.
    divisor: f64,
}

#[inline(always)]
fn score_term(idf: f64, frequency: f64, norm: f64) -> f64 {
    idf * frequency / (frequency + norm)
}

impl Bm25 {
    /// Computes the term weights of `statistics`.
    pub fn new(statistics: &Statistics) -> Self {
        let document_count = statistics.document_count as f64;
        let compute_idf = |&frequency: &u64| {
            let frequency = (frequency as f64).min(document_count);
            libm::log(1.0 + (document_count - frequency + 0.5) / (frequency + 0.5))
        };
        let has_tokens = statistics.document_count > 0 && statistics.total_length > 0;
        Self {
            idfs: statistics.document_frequencies.iter().map(compute_idf).collect(),
            average_length: if has_tokens { statistics.total_length as f64 / document_count } else { 1.0 },
            divisor: 1.0,
        }
    }

    /// Makes a term frequency of `unit` stand for one occurrence, so that weighted frequencies stay integers.
    pub fn with_frequency_unit(self, unit: u32) -> Self {
        // The division is exact for whole occurrences, so the unit does not change their score.
        Self { divisor: f64::from(unit), ..self }
    }

    /// Returns the score of a document of `length` tokens. Terms are summed in query order.
    #[inline]
    pub fn score(&self, term_frequencies: &[u32], length: u32) -> f64 {
        let norm = self.compute_divided_norm(f64::from(length));
        let mut score = 0.0;
        for (term_index, &frequency) in (0..self.idfs.len()).zip(term_frequencies) {
            if frequency > 0 {
                let divisor = if frequency == EXACT_MATCH_FREQUENCY { 1.0 } else { self.divisor };
                let frequency = f64::from(frequency) / divisor;
                score += score_term(self.idfs[term_index], frequency, norm);
            }
        }
        score
    }

    /// Returns the [`Self::score`] of `N` documents at once, whose frequencies have no unit. `term_frequencies` has those
    /// of each term in query order, and may omit the terms that no document has.
    #[inline(always)]
    pub(crate) fn score_documents<'a, const N: usize>(
        &self,
        term_frequencies: impl Iterator<Item = (usize, &'a [u32; N])>,
        lengths: &[u32; N],
    ) -> [f64; N] {
        let (mut norms, mut scores) = ([0.0; N], [0.0; N]);
        for (norm, &length) in norms.iter_mut().zip(lengths) {
            *norm = self.compute_divided_norm(f64::from(length));
        }
        for (term_index, frequencies) in term_frequencies {
            let idf = self.idfs[term_index];
            for index in 0..N {
                scores[index] += score_term(idf, f64::from(frequencies[index]), norms[index]);
            }
        }
        scores
    }

    /// Returns an upper bound of the score of a document that has only `terms`, and at most `provisional_score` under
    /// `provisional`. With `is_boosted`, both scores include the same unknown factor.
    ///
    /// A term's score changes by the ratio of its IDFs, and by at most the ratio of the average lengths. Without a boost
    /// it is at most its IDF, so the worst document gets as much as it can from each term, by descending IDF ratio.
    pub fn bound_score(
        &self,
        provisional: &Self,
        provisional_score: f64,
        terms: impl Iterator<Item = usize>,
        is_boosted: bool,
    ) -> f64 {
        let mut ratios: SmallVec<[_; 8]> = terms.map(|term| (self.idfs[term] / provisional.idfs[term], term)).collect();
        ratios.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
        let (mut bound, mut remaining_score) = (0.0, provisional_score);
        for (ratio, term) in ratios {
            let term_score = if is_boosted { remaining_score } else { remaining_score.min(provisional.idfs[term]) };
            bound += ratio * term_score;
            remaining_score -= term_score;
        }
        bound * (self.average_length / provisional.average_length).max(1.0)
    }

    /// Returns the inverse document frequency of the term at `term_index`, which is positive.
    pub fn get_idf(&self, term_index: usize) -> f64 {
        self.idfs[term_index]
    }

    /// Returns the average document length, or 1 if no document has a token.
    pub fn get_average_length(&self) -> f64 {
        self.average_length
    }

    /// Returns what is added to a term frequency in the denominator, for a document of `length` tokens.
    #[inline]
    pub fn compute_norm(&self, length: f64) -> f64 {
        self.divisor * self.compute_divided_norm(length)
    }

    /// Returns the norm of an empty document, and what each token adds to it.
    #[inline]
    pub(crate) fn get_norm_coefficients(&self) -> (f32, f32) {
        (self.compute_norm(0.0) as f32, (self.divisor * K1 * B / self.average_length) as f32)
    }

    #[inline]
    fn compute_divided_norm(&self, length: f64) -> f64 {
        K1 * (1.0 - B + B * length / self.average_length)
    }
}
