//! Checks a document against a query with [`Operator::Whole`].

use std::collections::BTreeSet;

use raftsearch_analyzer::{Analyzer, Scratch};
use raftsearch_model::{FieldWeights, Operator, Result, Text, TextOptions};
use raftsearch_runtime::should_stop;

use crate::identifier::{Identifier, list_required_identifiers};
use crate::matcher::{FieldMatcher, list_fields};
use crate::{Role, TextQuery};

/// Rejects the hits that lack an identifier as the query writes it, apart from letter case and the punctuation of a
/// phone number. It also rejects the hits of a version 1 index that lack a stop word, for which that has no term.
pub struct SelectionVerifier {
    analyzer: Analyzer,
    /// Only the clauses that a document needs.
    query: TextQuery,
    identifiers: BTreeSet<Identifier>,
}

impl SelectionVerifier {
    /// Creates a verifier for the query `text` of a collection with `analyzer` and `default_weights`.
    pub fn new(analyzer: Analyzer, text: &str, options: &TextOptions, default_weights: &FieldWeights) -> Result<Self> {
        let field_weights = options.field_weights.as_ref().unwrap_or(default_weights).clone();
        let mut query = TextQuery { field_weights, ..TextQuery::default() };
        if analyzer.get_version() == 1 {
            let options = TextOptions { operator: Operator::Whole, ..options.clone() };
            query = TextQuery::parse(analyzer.to_current_version(), text, &options, default_weights)?;
            query.clauses.retain(|clause| matches!(clause.role, Role::Required | Role::Mandatory));
        }
        let analyzer = analyzer.to_current_version();
        Ok(Self { analyzer, query, identifiers: list_required_identifiers(analyzer, text, options) })
    }

    /// Returns whether the index alone is exact for the query.
    pub fn accepts_every_hit(&self) -> bool {
        self.query.clauses.is_empty() && self.identifiers.is_empty()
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
        missing_clauses.is_empty() && self.has_identifiers(text)
    }

    fn has_identifiers(&self, text: Option<&Text>) -> bool {
        let (mut missing_identifiers, mut scratch) = (Vec::from_iter(&self.identifiers), Scratch::default());
        for (name, text) in text.into_iter().flat_map(list_fields) {
            if !missing_identifiers.is_empty() && self.query.field_weights.get(name) != Some(&0.0) {
                self.analyzer.tokenize(text, &mut scratch, |token| {
                    if !should_stop(5 * missing_identifiers.len()) {
                        missing_identifiers.retain(|identifier| !identifier.matches(&token, name, text));
                    }
                });
            }
        }
        missing_identifiers.is_empty()
    }
}
