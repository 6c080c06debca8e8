//! Checks a document against a query with [`Operator::Whole`].

use raftsearch_analyzer::Analyzer;
use raftsearch_model::{FieldWeights, Operator, Result, Text, TextOptions};

use crate::matcher::{FieldMatcher, list_fields};
use crate::{Role, TextQuery};

/// Rejects the hits of a version 1 index that lack a stop word of the query, or have only the parts of an identifier.
/// Such an index has no term for either. It accepts every hit of a later version's index, which is exact.
pub struct SelectionVerifier {
    analyzer: Analyzer,
    /// Only the clauses that a document needs.
    query: TextQuery,
}

impl SelectionVerifier {
    /// Creates a verifier for the query `text` of a collection with `analyzer` and `default_weights`.
    pub fn new(analyzer: Analyzer, text: &str, options: &TextOptions, default_weights: &FieldWeights) -> Result<Self> {
        let mut query = TextQuery::default();
        if analyzer.get_version() == 1 {
            let options = TextOptions { operator: Operator::Whole, ..options.clone() };
            query = TextQuery::parse(analyzer.to_current_version(), text, &options, default_weights)?;
            query.clauses.retain(|clause| matches!(clause.role, Role::Required | Role::Mandatory));
        }
        Ok(Self { analyzer: analyzer.to_current_version(), query })
    }

    /// Returns whether a hit with `text` has every word and every whole identifier of the query.
    pub fn matches(&self, text: Option<&Text>) -> bool {
        let mut missing_clauses: Vec<_> = self.query.clauses.iter().collect();
        let mut matcher = FieldMatcher::new(self.analyzer, &self.query);
        for (name, text) in text.into_iter().flat_map(list_fields) {
            if !missing_clauses.is_empty() {
                let matches = matcher.match_field(name, text);
                missing_clauses.retain(|clause| matches.find_ranges(clause).next().is_none());
            }
        }
        missing_clauses.is_empty()
    }
}
