//! Prepares the filters of a search that has `$text` or the `query` syntax.

use raftsearch_index::Query;
use raftsearch_model::{Boost, BoostTarget, Filter, Result, SearchRequest};
use raftsearch_textquery::{ConditionCompiler, TextQuery, parse_boolean_query};

use super::rules::TimeResolver;

/// The filter and the boosts of a request, with their text conditions analyzed.
pub(super) struct CompiledFilters {
    /// It includes a text in the `query` syntax.
    filter: Option<Filter>,
    boosts: Vec<Boost>,
    /// What ranks the matches of a text in the `query` syntax.
    pub scoring_query: Option<TextQuery>,
}

impl CompiledFilters {
    pub fn new(mut compiler: ConditionCompiler<'_>, request: &SearchRequest) -> Result<Self> {
        let (mut filter, mut boosts, mut scoring_query) = (request.filter.clone(), request.boosts.clone(), None);
        if let Some(text) = request.get_boolean_text() {
            let clauses = parse_boolean_query(compiler.analyzer, text, &request.text_options)?;
            request.hidden_fields.check_filter("text", &clauses)?;
            scoring_query = Some(compiler.build_scoring_query(&clauses, &request.text_options)?);
            filter = Some(Filter::conjoin(filter, clauses));
        }
        filter.iter_mut().try_for_each(|filter| compiler.compile_filter(filter))?;
        for boost in &mut boosts {
            if let BoostTarget::Filter(filter) = &mut boost.target {
                compiler.compile_filter(filter)?;
            }
        }
        Ok(Self { filter, boosts, scoring_query })
    }

    /// Replaces the filter and the boosts of `query`.
    pub fn apply_to(mut self, query: &mut Query, resolver: TimeResolver) -> Result<()> {
        self.filter.iter_mut().try_for_each(|filter| filter.resolve_times(resolver.now_ms))?;
        self.boosts.iter_mut().try_for_each(|boost| boost.resolve_times(resolver.now_ms))?;
        query.filter = self.filter;
        if let Some(options) = &mut query.options {
            options.boosts = self.boosts;
        }
        Ok(())
    }
}
