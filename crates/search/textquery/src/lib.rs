//! Parses the text of a search, matches terms and highlights them.
//!
//! A [`TextQuery`] is a list of [`TermPattern`]s and of [`Clause`]s over them. The clauses decide which documents match.
//! Each scored pattern counts as one BM25 term, whatever dictionary terms it stands for: its frequency is the sum of
//! theirs, and its document frequency counts the documents with any of them. No list of expansions is ever cut off, so
//! results do not depend on how documents are divided into shards and segments.
//!
//! Invariant: every string parses, except in the `query` syntax. The crate knows nothing of indexes.

mod boolean;
mod chunk_scores;
mod conditions;
mod hangul;
mod highlight;
mod matcher;
mod parse;
mod pattern;
mod selection;
mod spellings;
mod synonyms;
mod syntax;
mod tokens;
mod unspaced_keys;

use raftsearch_model::FieldWeights;
use raftsearch_runtime::should_stop;
use serde::{Deserialize, Serialize};

pub use boolean::parse_boolean_query;
pub use chunk_scores::ChunkScore;
pub use conditions::ConditionCompiler;
pub use highlight::Highlighter;
pub use pattern::{PrefixRange, TermMatcher, TermPattern, TermSignature};
pub use selection::{FieldProbe, StoredDocument, TextSelection, Verdict};
pub use synonyms::{SynonymGroup, SynonymMap};
pub use unspaced_keys::has_unspaced_key;

/// Weighted frequencies are integers in which one occurrence of weight 1 counts this much.
const WEIGHT_UNIT: u32 = 100;

/// What a clause demands of a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// A keyword match needs one such clause, unless the query has a clause of one of the next two roles.
    Optional,
    /// A keyword match needs the clause.
    Required,
    /// A hit of either ranking needs the clause.
    Mandatory,
    /// A hit of either ranking must not match the clause.
    Excluded,
    /// The clause is only scored and highlighted, because the filter decides the matches. It needs version 4.
    Scored,
}

/// A word or a phrase.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Clause {
    /// What the clause demands.
    pub role: Role,
    /// The index of each word's pattern, and the word's position relative to the first.
    pub words: Vec<(usize, u32)>,
    /// The indexes of the patterns of other spellings. A document with any of them also matches.
    pub alternatives: Vec<usize>,
}

/// A parsed query text.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TextQuery {
    /// Distinct patterns in order of first occurrence.
    pub patterns: Vec<TermPattern>,
    /// For each pattern, whether it contributes to scores. Those of exclusions do not.
    pub is_scored: Vec<bool>,
    /// Distinct clauses.
    pub clauses: Vec<Clause>,
    /// The weights that differ from 1.
    pub field_weights: FieldWeights,
    /// The patterns that stand for words with their synonyms, for a `name:word` as text, or for a key such as `주문-7`.
    pub synonyms: Vec<SynonymGroup>,
    /// The fields of weight 0 that do not count toward lengths either.
    pub hidden_fields: Vec<String>,
}

impl TextQuery {
    /// Returns whether the query only ORs exact terms over all fields.
    pub fn is_plain(&self) -> bool {
        self.field_weights.is_empty()
            && self.synonyms.is_empty()
            && self.patterns.iter().all(|pattern| pattern.field.is_none() && !pattern.is_expanded())
            && self.clauses.iter().all(|clause| clause.role == Role::Optional && clause.words.len() == 1)
    }

    /// Returns whether all indexes are in bounds, as they are after parsing. A query from a peer is checked with it.
    pub fn is_consistent(&self) -> bool {
        let words = self.iterate_all_clauses().flat_map(|clause| &clause.words).map(|(pattern, _)| pattern);
        let alternatives = self.iterate_all_clauses().flat_map(|clause| &clause.alternatives);
        let mut indexes = words.chain(alternatives).chain(self.synonyms.iter().map(|group| &group.pattern));
        self.is_scored.len() == self.patterns.len() && indexes.all(|&pattern| pattern < self.patterns.len())
    }

    /// Returns the clauses, and the phrases of the synonyms.
    pub fn iterate_all_clauses(&self) -> impl Iterator<Item = &Clause> {
        self.clauses.iter().chain(self.synonyms.iter().flat_map(|group| &group.phrases))
    }

    /// Makes the query match and score as if no document had the fields `names`.
    pub fn hide_fields<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        self.hidden_fields = names.map(Into::into).collect();
        self.field_weights.extend(self.hidden_fields.iter().map(|name| (name.clone(), 0.0)));
    }

    /// Returns the index of each scored prefix or fuzzy pattern, with that of its prefix or word as it was typed.
    pub fn pair_expanded_patterns(&self) -> Vec<(usize, usize)> {
        let scored = || self.patterns.iter().enumerate().filter(|&(index, _)| self.is_scored[index]);
        let find_word = |(index, expanded): (usize, &TermPattern)| {
            let is_word = |word: &TermPattern| {
                word.is_one_word() && word.term == expanded.get_exact_term() && word.field == expanded.field
            };
            let is_typed_prefix = |typed: &TermPattern| {
                expanded.max_edits > 0
                    && typed.max_edits == 0
                    && !typed.is_one_word()
                    && (&typed.prefix, &typed.field) == (&expanded.prefix, &expanded.field)
            };
            let typed_prefix = scored().find(|(_, typed)| is_typed_prefix(typed));
            Some((index, typed_prefix.or_else(|| scored().find(|(_, word)| is_word(word)))?.0))
        };
        scored().filter(|(_, pattern)| !pattern.is_one_word()).filter_map(find_word).collect()
    }

    /// Leaves no keyword match. The clauses that restrict both rankings still do, and words are still highlighted.
    pub fn disable_keyword_matches(&mut self) {
        // No document has the empty term.
        let words = vec![(self.push_exact_pattern(String::new(), false), 0)];
        self.clauses.push(Clause { role: Role::Required, words, alternatives: Vec::new() });
    }

    /// Returns whether a clause has `role`.
    pub fn has_role(&self, role: Role) -> bool {
        self.clauses.iter().any(|clause| clause.role == role)
    }

    /// Returns the frequency that stands for one occurrence of weight 1.
    pub fn get_frequency_unit(&self) -> u32 {
        if self.field_weights.is_empty() { 1 } else { WEIGHT_UNIT }
    }

    /// Returns whether the matches of `pattern` depend on positions: it is a synonym group, or some field does not count.
    pub fn restricts_fields(&self, pattern: &TermPattern) -> bool {
        pattern.field.is_some()
            || pattern.term.starts_with(synonyms::GROUP_TERM_PREFIX)
            || self.field_weights.values().any(|&weight| weight == 0.0)
    }

    /// Returns an upper bound of [`TextQuery::get_occurrence_weight`].
    pub fn get_max_weight(&self) -> u32 {
        self.scale_weight(self.field_weights.values().copied().fold(1.0, f64::max))
    }

    /// Returns what one occurrence of `pattern` in `field` adds to its frequency. It is 0 if the occurrence does not
    /// count as a match.
    pub fn get_occurrence_weight(&self, pattern: &TermPattern, field: &str) -> u32 {
        let weight = self.field_weights.get(field).copied().unwrap_or(1.0);
        if weight == 0.0 || pattern.field.as_ref().is_some_and(|name| !is_same_field(name, field)) {
            return 0;
        }
        self.scale_weight(weight)
    }

    fn push_pattern(&mut self, pattern: TermPattern, is_scored: bool) -> usize {
        self.patterns.push(pattern);
        self.is_scored.push(is_scored);
        self.patterns.len() - 1
    }

    fn scale_weight(&self, weight: f64) -> u32 {
        ((weight * f64::from(self.get_frequency_unit())).round() as u32).max(1)
    }
}

/// Compares field names without regard to case.
pub fn is_same_field(left: &str, right: &str) -> bool {
    left == right || left.chars().flat_map(char::to_lowercase).eq(right.chars().flat_map(char::to_lowercase))
}

impl Clause {
    /// Returns the distinct positions at which `words` or an alternative start.
    pub fn list_match_starts(&self, positions: &[Vec<u64>]) -> Vec<u64> {
        let mut starts: Vec<_> = self.find_starts(positions).collect();
        starts.extend(self.alternatives.iter().flat_map(|&pattern| &positions[pattern]));
        starts.sort();
        starts.dedup();
        starts
    }

    /// Returns the positions at which `words` start, given the ascending positions of each pattern.
    pub fn find_starts<'a>(&'a self, positions: &'a [Vec<u64>]) -> impl Iterator<Item = u64> + 'a {
        let first_positions = self.words.first().map_or(&[][..], |&(pattern, _)| &positions[pattern]);
        first_positions.iter().copied().take_while(|_| !should_stop(20 * self.words.len())).filter(|start| {
            let mut later_words = self.words.iter().skip(1);
            later_words.all(|&(pattern, offset)| positions[pattern].binary_search(&(start + u64::from(offset))).is_ok())
        })
    }
}
