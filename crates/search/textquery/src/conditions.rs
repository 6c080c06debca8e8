//! Analyzes the conditions of a search's filters on the text.

use raftsearch_analyzer::Analyzer;
use raftsearch_model::limits::{MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{
    FieldWeights, Filter, FormatVersion, HiddenFields, Operator, Result, Syntax, TextCondition, TextOptions,
};

use crate::syntax::split_field_name;
use crate::{Clause, Role, SynonymMap, TermPattern, TextQuery};

/// An empty phrase. It has no term, and no synonym spans it.
const CONDITION_SEPARATOR: &str = " \"\" ";

/// Analyzes all text conditions of one search.
pub struct ConditionCompiler<'a> {
    /// That of the search's text.
    pub analyzer: Analyzer,
    /// Those of the request, or else of the collection.
    pub field_weights: &'a FieldWeights,
    /// No condition matches in them.
    pub hidden_fields: &'a HiddenFields,
    /// They apply to the scored conditions.
    pub synonyms: Option<&'a SynonymMap>,
    /// The cluster version. A replica of version 4 does not know the presence of a text field, so below version 5
    /// `name:*` tests only the metadata, on every replica.
    pub version: FormatVersion,
    /// The terms of the conditions that were compiled so far.
    pub term_count: usize,
}

impl ConditionCompiler<'_> {
    /// Sets the `encoded_query` of each text condition of `filter`.
    pub fn compile_filter(&mut self, filter: &mut Filter) -> Result<()> {
        for condition in filter.list_texts_mut() {
            let mut query = self.parse_condition(condition)?;
            self.finish_query(&mut query, &condition.text, &condition.options, condition.is_scored)?;
            query.field_weights.retain(|_, weight| *weight == 0.0);
            let word_count = query.clauses.iter().map(|clause| clause.words.len()).sum();
            self.term_count += query.patterns.len().max(word_count);
            check_limit("the term count of all clauses and `$text` conditions", self.term_count, MAX_QUERY_TERMS)?;
            condition.encoded_query = postcard::to_stdvec(&query).expect("a query has a known length");
        }
        Ok(())
    }

    /// Returns a query that matches every document, and scores the scored conditions of `filter`, which was parsed from
    /// a text with `options`.
    pub fn build_scoring_query(&self, filter: &Filter, options: &TextOptions) -> Result<TextQuery> {
        let mut conditions = filter.list_texts();
        conditions.retain(|condition| condition.is_scored);
        let text = Vec::from_iter(conditions.iter().map(|condition| &*condition.text)).join(CONDITION_SEPARATOR);
        let options = &TextOptions { operator: Operator::And, ..options.clone() };
        let mut query = TextQuery::from_conditions(self.analyzer, &conditions, options, self.field_weights)?;
        self.finish_query(&mut query, &text, options, true)?;
        query.clauses.retain(|clause| clause.role != Role::Excluded);
        query.clauses.iter_mut().for_each(|clause| clause.role = Role::Scored);
        if query.clauses.is_empty() {
            // A query without clauses matches nothing. No document has the empty term.
            let words = vec![(query.push_exact_pattern(String::new(), false), 0)];
            query.clauses.push(Clause { role: Role::Scored, words, alternatives: Vec::new() });
        }
        Ok(query)
    }

    fn parse_condition(&self, TextCondition { text, options, .. }: &TextCondition) -> Result<TextQuery> {
        let Some((name, "*")) = split_field_name(text).filter(|_| options.syntax == Syntax::Query) else {
            return TextQuery::parse(self.analyzer, text, options, self.field_weights);
        };
        let mut query = TextQuery { field_weights: self.field_weights.clone(), ..TextQuery::default() };
        if self.version < FormatVersion::V5 {
            return Ok(query);
        }
        let pattern = TermPattern { term: String::new(), prefix: None, max_edits: 0, field: Some(name.into()) };
        let words = vec![(query.push_pattern(pattern, false), 0)];
        query.clauses.push(Clause { role: Role::Mandatory, words, alternatives: Vec::new() });
        Ok(query)
    }

    /// Adds the hidden fields to the `query` of `text`, and with `has_synonyms` the synonyms.
    fn finish_query(&self, query: &mut TextQuery, text: &str, options: &TextOptions, has_synonyms: bool) -> Result<()> {
        query.hide_fields(self.hidden_fields.iterate_text_fields());
        if let Some(synonyms) = self.synonyms.filter(|_| has_synonyms) {
            query.add_synonyms(self.analyzer, text, options, synonyms)?;
        }
        Ok(())
    }
}

impl TextQuery {
    /// Returns the pattern of a condition `name:*`, which has a field and the empty term.
    pub fn get_presence_pattern(&self) -> Option<&TermPattern> {
        self.patterns.first().filter(|pattern| pattern.term.is_empty() && pattern.field.is_some())
    }

    /// Decodes the `encoded_query` of a text condition. Returns `None` if [`ConditionCompiler`] has not written it.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(Self::is_consistent)
    }
}
