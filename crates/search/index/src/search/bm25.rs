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
                score += self.idfs[term_index] * frequency / (frequency + norm);
            }
        }
        score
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

    #[inline]
    fn compute_divided_norm(&self, length: f64) -> f64 {
        K1 * (1.0 - B + B * length / self.average_length)
    }
}
