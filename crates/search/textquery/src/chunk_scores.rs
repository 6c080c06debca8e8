//! Scores the chunks of one document against each other.

use raftsearch_analyzer::Analyzer;
use raftsearch_model::Chunk;
use raftsearch_runtime::should_stop;

use crate::matcher::FieldMatcher;
use crate::{Role, TextQuery};

/// The parameters `k1` and `b` of BM25.
const SATURATION: f64 = 1.2;
const LENGTH_WEIGHT: f64 = 0.75;

impl TextQuery {
    /// Returns the BM25 score of each of `chunks`, or `None` if it has no match. The statistics are those of `chunks`
    /// alone, each clause counts as a term, and lengths are in bytes.
    pub fn score_chunks(&self, analyzer: Analyzer, chunks: &[Chunk]) -> Vec<Option<f64>> {
        let mut matcher = FieldMatcher::new(analyzer, self);
        let clauses = Vec::from_iter(self.iterate_all_clauses().filter(|clause| clause.role != Role::Excluded));
        let mut posting_lists = vec![Vec::new(); clauses.len()];
        for (index, chunk) in chunks.iter().enumerate().take_while(|_| !should_stop(200 + 20 * clauses.len())) {
            let matches = matcher.match_field(&chunk.field, chunk.get_text());
            let weight = self.field_weights.get(&chunk.field).copied().unwrap_or(1.0);
            for (clause, postings) in clauses.iter().zip(&mut posting_lists) {
                let match_count = matches.find_ranges(clause).count();
                postings.extend((match_count > 0).then_some((index, weight * match_count as f64)));
            }
        }
        let get_length = |chunk: &Chunk| chunk.get_text().len() as f64;
        let average_length = chunks.iter().map(get_length).sum::<f64>().max(1.0) / chunks.len() as f64;
        let mut scores = vec![None; chunks.len()];
        for postings in posting_lists {
            let inverse_frequency = libm::log((chunks.len() as f64 + 1.0) / (postings.len() as f64 + 0.5));
            for (index, frequency) in postings {
                let length_factor = 1.0 - LENGTH_WEIGHT + LENGTH_WEIGHT * get_length(&chunks[index]) / average_length;
                *scores[index].get_or_insert(0.0) +=
                    inverse_frequency * frequency / (frequency + SATURATION * length_factor);
            }
        }
        scores
    }
}
