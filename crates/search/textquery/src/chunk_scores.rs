//! Scores the chunks of one document against each other.

use raftsearch_analyzer::Analyzer;
use raftsearch_model::Chunk;
use raftsearch_runtime::should_stop;

use crate::matcher::{FieldMatcher, FieldMatches};
use crate::{Clause, Role, TextQuery};

/// The parameters `k1` and `b` of BM25.
const SATURATION: f64 = 1.2;
const LENGTH_WEIGHT: f64 = 0.75;

/// How well a chunk matches the text of a search.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChunkScore {
    /// It is `None` if the chunk has no match.
    pub bm25: Option<f64>,
    /// The sum of the weights of the identifiers that the chunk has.
    pub identifier_weight: usize,
    /// How many of the query's phrases the chunk has.
    pub phrase_count: usize,
}

impl TextQuery {
    /// Returns the score of each of `chunks`. The statistics are those of `chunks` alone, and lengths are in bytes. Each
    /// of `identifiers` is the index of a pattern and a weight.
    pub fn score_chunks(
        &self,
        analyzer: Analyzer,
        chunks: &[Chunk],
        identifiers: &[(usize, usize)],
    ) -> Vec<ChunkScore> {
        let (mut matcher, pattern_pairs) = (FieldMatcher::new(analyzer, self), self.pair_expanded_patterns());
        let (mut scores, mut posting_lists) = (vec![ChunkScore::default(); chunks.len()], Vec::new());
        let cost_ns = 200 + 20 * (self.patterns.len() + self.clauses.len());
        for (index, chunk) in chunks.iter().enumerate().take_while(|_| !should_stop(cost_ns)) {
            let matches = matcher.match_field(&chunk.field, chunk.get_text());
            let phrases = self.iterate_phrases();
            scores[index].phrase_count = phrases.filter(|phrase| matches.find_ranges(phrase).next().is_some()).count();
            let mut frequencies = self.count_terms(&matches);
            let found_identifiers = identifiers.iter().filter(|(term, _)| frequencies.get(*term) > Some(&0.0));
            scores[index].identifier_weight = found_identifiers.map(|(_, weight)| weight).sum();
            // As among documents, the exact word outranks any number of its variants.
            for &(expanded, exact) in &pattern_pairs {
                if frequencies[exact] > 0.0 && frequencies[expanded] > 0.0 {
                    frequencies[expanded] = f64::INFINITY;
                }
            }
            let weight = self.field_weights.get(&chunk.field).copied().unwrap_or(1.0);
            posting_lists.resize(frequencies.len(), Vec::new());
            for (frequency, postings) in frequencies.into_iter().zip(&mut posting_lists) {
                postings.extend((frequency > 0.0).then_some((index, weight * frequency)));
            }
        }
        let get_length = |chunk: &Chunk| chunk.get_text().len() as f64;
        let average_length = chunks.iter().map(get_length).sum::<f64>().max(1.0) / chunks.len() as f64;
        for postings in posting_lists {
            let inverse_frequency = libm::log((chunks.len() as f64 + 1.0) / (postings.len() as f64 + 0.5));
            for (index, frequency) in postings {
                let length_factor = 1.0 - LENGTH_WEIGHT + LENGTH_WEIGHT * get_length(&chunks[index]) / average_length;
                *scores[index].bm25.get_or_insert(0.0) +=
                    inverse_frequency / (1.0 + SATURATION * length_factor / frequency);
            }
        }
        scores
    }

    fn iterate_phrases(&self) -> impl Iterator<Item = &Clause> {
        self.clauses.iter().filter(|clause| clause.role != Role::Excluded && clause.words.len() > 1)
    }

    /// Returns the frequency of each pattern, which is 0 unless it is scored, and then that of each phrase.
    fn count_terms(&self, matches: &FieldMatches) -> Vec<f64> {
        let mut counts = Vec::from_iter((0..self.patterns.len()).map(|pattern| matches.count_tokens(pattern)));
        for group in &self.synonyms {
            counts[group.pattern] = group.phrases.iter().flat_map(|phrase| matches.find_ranges(phrase)).count();
        }
        counts.iter_mut().zip(&self.is_scored).for_each(|(count, &is_scored)| *count *= usize::from(is_scored));
        counts.extend(self.iterate_phrases().map(|phrase| matches.find_ranges(phrase).count()));
        counts.into_iter().map(|count| count as f64).collect()
    }
}
