//! The score formulas.

use std::hash::{BuildHasher, Hash};

use raftsearch_model::Metric;

/// Returns the dot product, the two squared lengths and the squared distance.
fn compute_sums(query: &[f32], vector: &[f32]) -> [f64; 4] {
    let (mut dot, mut query_square, mut vector_square, mut distance) = (0.0, 0.0, 0.0, 0.0);
    for (&left, &right) in query.iter().zip(vector) {
        let (left, right) = (f64::from(left), f64::from(right));
        dot += left * right;
        query_square += left * left;
        vector_square += right * right;
        distance += (left - right) * (left - right);
    }
    [dot, query_square, vector_square, distance]
}

/// Returns the similarity of `query` and `vector`, accumulated in `f64`.
pub fn compute_vector_score(metric: Metric, query: &[f32], vector: &[f32]) -> f64 {
    let [dot, query_square, vector_square, distance] = compute_sums(query, vector);
    match metric {
        Metric::Cosine => dot / (query_square.sqrt() * vector_square.sqrt()),
        Metric::Dot => dot,
        Metric::L2 => -distance,
    }
}

/// Hashes all that the similarity of `vector` to `query` depends on. Sums of small integers are exact in any order, so
/// different vectors with equal sums tie in every implementation.
pub(crate) fn hash_vector_inputs(metric: Metric, query: &[f32], vector: &[f32]) -> u64 {
    const MAX_EXACT_COMPONENT: f32 = 32.0;
    if query.iter().chain(vector).any(|value| value.fract() != 0.0 || value.abs() > MAX_EXACT_COMPONENT) {
        return hash_values(vector.iter().map(|value| value.to_bits()));
    }
    let [dot, _, vector_square, distance] = compute_sums(query, vector).map(|sum| sum as i64);
    match metric {
        Metric::Cosine if dot != 0 => hash_values([dot, vector_square]),
        Metric::Cosine | Metric::Dot => hash_values([dot]),
        Metric::L2 => hash_values([distance]),
    }
}

pub(crate) fn hash_values(values: impl IntoIterator<Item = impl Hash>) -> u64 {
    foldhash::quality::FixedState::default().hash_one(Vec::from_iter(values))
}

/// Returns whether two scores differ by no more than another order of floating-point operations explains.
pub(crate) fn are_close(left: f64, right: f64) -> bool {
    (left - right).abs() <= 1e-10 * left.abs().max(right.abs()) + 1e-12
}

/// The BM25 statistics of one query over one tenant.
#[derive(Clone)]
pub(crate) struct Statistics {
    document_count: u64,
    total_length: u64,
    pub(crate) document_frequencies: Vec<u64>,
}

impl Statistics {
    pub(crate) fn new(term_count: usize) -> Self {
        Self { document_count: 0, total_length: 0, document_frequencies: vec![0; term_count] }
    }

    pub(crate) fn add_document(&mut self, term_frequencies: impl Iterator<Item = u32>, length: u32, is_counted: bool) {
        self.document_count += u64::from(is_counted);
        self.total_length += u64::from(length);
        for (document_frequency, term_frequency) in self.document_frequencies.iter_mut().zip(term_frequencies) {
            *document_frequency += u64::from(term_frequency > 0);
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.document_count += other.document_count;
        self.total_length += other.total_length;
        for (sum, addend) in self.document_frequencies.iter_mut().zip(&other.document_frequencies) {
            *sum += addend;
        }
    }

    /// Returns the BM25 score, or `None` if the document has no query term.
    pub(crate) fn compute_score(&self, term_frequencies: impl Iterator<Item = u32>, length: u32) -> Option<f64> {
        let document_count = self.document_count as f64;
        let average_length = self.total_length.max(1) as f64 / document_count.max(1.0);
        term_frequencies
            .zip(&self.document_frequencies)
            .filter(|&(term_frequency, _)| term_frequency > 0)
            .map(|(term_frequency, &document_frequency)| {
                let (tf, df) = (f64::from(term_frequency), document_count.min(document_frequency as f64));
                let idf = (1.0 + (document_count - df + 0.5) / (df + 0.5)).ln();
                idf * tf / (tf + 1.2 * (0.25 + 0.75 * f64::from(length) / average_length))
            })
            .reduce(|sum, score| sum + score)
    }
}
