//! The query that each node receives.

use std::sync::Arc;

use raftsearch_analyzer::{Analyzer, Identifier};
use raftsearch_index::{Extension, KeywordQuery, Query, SortQuery, Statistics, VectorQuery};
use raftsearch_model::limits::{MAX_EXPANDED_WORDS, MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{FieldWeights, FormatVersion, Result, SearchRequest, TextOptions};
use raftsearch_runtime::should_stop;
use raftsearch_textquery::{ConditionCompiler, Role, SynonymMap, TextQuery, has_unspaced_key};

use super::rules::{TimeResolver, check_sort};
use super::text_conditions::CompiledFilters;
use crate::{CollectionRoutes, Coordinator};

/// A node scores with its own statistics, so its keyword cutoff needs a wider margin below the window.
const KEYWORD_LIMIT_FACTOR: usize = 3;
/// A node first returns this many documents for each group of the keyword window. Only if they have too few groups
/// does it collapse them, which takes another round trip for the cluster-wide statistics.
const DOCUMENTS_PER_GROUP: usize = 4;

/// The text of a search. See [`QueryBuilder`] for `text` and `identifiers`.
#[derive(Default)]
pub(super) struct ParsedText {
    text: Option<TextQuery>,
    /// `None` if the search has no text.
    terms: Option<Vec<String>>,
    identifiers: Vec<Identifier<usize>>,
    /// `None` if the search has neither `$text` nor the `query` syntax.
    filters: Option<Box<CompiledFilters>>,
}

fn needs_summary(request: &SearchRequest) -> bool {
    request.is_sorted() || request.has_aggregations() || request.similar_to.is_some()
}

/// Returns whether the ranking with the fusion weight `weight` adds no documents.
fn is_ranking_disabled(request: &SearchRequest, weight: f64) -> bool {
    weight == 0.0 && request.is_hybrid()
}

/// Returns the text fields whose chunks a search neither matches nor returns as best ones: the hidden fields, and those of
/// weight 0.
pub(super) fn list_unsearched_fields(routes: &CollectionRoutes, request: &SearchRequest) -> Vec<String> {
    let weights = request.text_options.field_weights.as_ref().unwrap_or(&routes.settings.field_weights);
    let unweighted_fields = weights.iter().filter(|(_, weight)| **weight == 0.0).map(|(name, _)| name.as_str());
    request.hidden_fields.iterate_text_fields().chain(unweighted_fields).map(String::from).collect()
}

/// Returns the analyzer of the text of `request`.
pub(super) fn select_analyzer(routes: &CollectionRoutes, request: &SearchRequest) -> Result<Analyzer> {
    if routes.analyzer.is_multilingual() && request.matches_text() {
        request.hidden_fields.check_multilingual_text()?;
    }
    let select_language = |tag| routes.analyzer.select_search_language(tag).map(|language| language.analyzer);
    request.language.as_deref().map_or(Ok(routes.analyzer), select_language)
}

pub(super) fn parse_text(
    analyzer: Analyzer,
    default_weights: &FieldWeights,
    synonyms: Option<&SynonymMap>,
    request: &SearchRequest,
    version: FormatVersion,
) -> Result<ParsedText> {
    let mut filters = None;
    if request.get_boolean_text().is_some() || request.has_text_filter() {
        let field_weights = request.text_options.field_weights.as_ref().unwrap_or(default_weights);
        let hidden_fields = &request.hidden_fields;
        let compiler = ConditionCompiler { analyzer, field_weights, hidden_fields, synonyms, version, term_count: 0 };
        filters = Some(Box::new(CompiledFilters::new(compiler, request)?));
    }
    let Some(text) = &request.text else { return Ok(ParsedText { filters, ..ParsedText::default() }) };
    let has_no_matches = is_ranking_disabled(request, request.fusion_weights.keyword);
    let has_keys = request.is_hybrid() && !has_no_matches && has_unspaced_key(analyzer, text);
    let needs_parsing = has_no_matches
        || has_keys
        || needs_summary(request)
        || request.highlight.is_some()
        || request.ranks_chunks()
        || TextOptions { field_weights: None, ..request.text_options } != TextOptions::default()
        || !request.text_options.field_weights.as_ref().unwrap_or(default_weights).is_empty()
        || !request.hidden_fields.is_empty()
        || synonyms.is_some()
        || analyzer.is_multilingual();
    let mut query = filters.as_mut().and_then(|filters| filters.scoring_query.take());
    if needs_parsing && query.is_none() {
        let query = query.insert(TextQuery::parse(analyzer, text, &request.text_options, default_weights)?);
        query.hide_fields(request.hidden_fields.iterate_text_fields());
        synonyms.map_or(Ok(()), |map| query.add_synonyms(analyzer, text, &request.text_options, map))?;
    }
    if let Some(query) = query.as_mut().filter(|_| has_no_matches) {
        query.disable_keyword_matches();
    }
    let mut identifiers = Vec::new();
    // A sort gives identifiers no bonus, but they still waive required words.
    let uses_identifiers = !request.is_sorted() || query.as_ref().is_some_and(|query| query.has_role(Role::Required));
    if let Some(query) = query.as_mut().filter(|_| has_keys && uses_identifiers) {
        let keys = query.add_unspaced_keys(analyzer, text).into_iter();
        identifiers.extend(keys.map(|term| Identifier { term, weight: 1, requires_rarity: true }));
    }
    let terms: Vec<_> = match &query {
        Some(query) => query.patterns.iter().map(|pattern| pattern.term.clone()).collect(),
        None => analyzer.analyze_query(text),
    };
    check_limit("the count of distinct terms in `text`", terms.len(), MAX_QUERY_TERMS)?;
    if request.is_hybrid() && uses_identifiers && request.fusion_weights.keyword > 0.0 {
        let is_literal = |index: usize| {
            query.as_ref().is_none_or(|query| query.is_scored[index] && !query.patterns[index].is_expanded())
        };
        let find_term = |term: &str| (0..terms.len()).find(|&index| terms[index] == term && is_literal(index));
        let candidates = analyzer.list_identifiers(text).into_iter().take_while(|_| !should_stop(3 * terms.len()));
        identifiers
            .extend(candidates.filter_map(|identifier| Some(identifier.with_term(find_term(&identifier.term)?))));
    }
    Ok(ParsedText { text: query, terms: Some(terms), identifiers, filters })
}

pub(super) struct QueryBuilder {
    /// How many hits each ranking must get exactly right.
    pub window: usize,
    /// The parsed text, unless the search is a plain one.
    pub text: Option<TextQuery>,
    /// The keyword terms, by index, whose documents a hybrid search puts first.
    pub identifiers: Vec<Identifier<usize>>,
    /// The query that asks for the whole window.
    full_query: Arc<Query>,
    /// The queries with shorter candidate lists, each after its vector limit.
    short_queries: Vec<(usize, Arc<Query>)>,
}

impl QueryBuilder {
    /// `vector` is that of `request`, or that of the document that it names in `similar_to`. `version` is the one
    /// that parsed the text, since the cluster version can rise meanwhile.
    pub fn new(
        coordinator: &Coordinator,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        ParsedText { text, terms, identifiers, filters }: ParsedText,
        vector: Option<Vec<f32>>,
        version: FormatVersion,
    ) -> Result<Self> {
        check_sort(request, version)?;
        let vector = vector.filter(|_| !is_ranking_disabled(request, request.fusion_weights.vector));
        let page_end = request.get_page_end();
        let is_sorted = request.is_sorted();
        let window = match request.get_first_window() {
            _ if request.has_vector_ranking() && is_sorted => request.rank_window,
            Some(window) => window,
            None if request.has_vector_ranking() && request.has_aggregations() => request.rank_window.max(page_end),
            None => page_end,
        };
        let resolver = TimeResolver::new(coordinator);
        let facet_buckets = resolver.resolve_buckets(&request.facets)?;
        let extension =
            (needs_summary(request) || text.as_ref().is_some_and(|text| !text.is_plain())).then(|| Extension {
                text: text.clone(),
                excluded_id: request.similar_to.clone(),
                sort: is_sorted.then(|| SortQuery {
                    fields: request.sort.clone().unwrap_or_default(),
                    after: request.search_after.clone(),
                    limit: page_end,
                }),
                facet_keys: request.facets.iter().map(|facet| facet.key.clone()).collect(),
                facet_buckets,
                tenants: None,
            });
        let language = request.language.as_deref().map(|tag| routes.analyzer.select_search_language(tag));
        let hidden_fields = list_unsearched_fields(routes, request).into_iter();
        // The rarity of an identifier follows from the keyword statistics.
        let needs_keyword_query = !is_sorted || request.sorts_by_score() || !identifiers.is_empty();
        let mut query = Query {
            tenant: request.tenant.clone(),
            keyword: terms.filter(|_| needs_keyword_query).map(|terms| KeywordQuery {
                terms,
                limit: window,
                statistics: None,
            }),
            vector: vector.map(|vector| VectorQuery {
                vector,
                limit: window,
                window,
                exact: request.exact,
                hidden_fields: hidden_fields.collect(),
            }),
            filter: request.filter.as_ref().map(|filter| resolver.resolve_filter(filter)).transpose()?,
            language_term: language.transpose()?.map(|language| language.term),
            extension: extension.map(Box::new),
            version,
            options: resolver.resolve_options(request)?,
        };
        filters.map_or(Ok(()), |filters| filters.apply_to(&mut query, resolver))?;
        Ok(Self { text, identifiers, ..Self::from_query(query, window) })
    }

    pub fn from_query(query: Query, window: usize) -> Self {
        Self { window, text: None, identifiers: Vec::new(), full_query: Arc::new(query), short_queries: Vec::new() }
    }

    /// Makes a document with one of `terms` match without the words that `operator` requires. Returns whether that
    /// changes the query.
    pub fn waive_required_words(&mut self, terms: &[usize]) -> bool {
        if self.full_query.extension.is_none() {
            return false;
        }
        let texts = Arc::make_mut(&mut self.full_query).extension.iter_mut().flat_map(|extension| &mut extension.text);
        let mut is_changed = false;
        for clause in texts.flat_map(|text| &mut text.clauses).filter(|clause| clause.role == Role::Required) {
            for &term in terms.iter().take(MAX_EXPANDED_WORDS) {
                if clause.words != [(term, 0)] && !clause.alternatives.contains(&term) {
                    clause.alternatives.push(term);
                    (self.short_queries, is_changed) = (Vec::new(), true);
                }
            }
        }
        is_changed
    }

    /// Returns the query of the vector ranking.
    pub fn get_vector(&self) -> Option<&[f32]> {
        self.full_query.vector.as_ref().map(|query| &query.vector[..])
    }

    /// Returns the version whose rules the search follows.
    pub fn get_version(&self) -> FormatVersion {
        self.full_query.version
    }

    /// Changes how many hits each ranking must get right.
    pub fn set_window(&mut self, window: usize) {
        let query = Arc::make_mut(&mut self.full_query);
        if let Some(keyword) = &mut query.keyword {
            keyword.limit = window;
        }
        if let Some(vector) = &mut query.vector {
            (vector.limit, vector.window) = (window, window);
        }
        (self.window, self.short_queries) = (window, Vec::new());
    }

    /// Returns the query for a node that searches `share` of a tenant. A hash assigns its documents to shards, so the
    /// node's share of the window is binomial. A list that turns out too short is detected when the parts are merged.
    pub fn build_query(&mut self, share: f64) -> Arc<Query> {
        if self.full_query.has_groups() {
            // The documents of a group are spread over the nodes, so each node may have any group of the window.
            let (mut query, document_count) = (Query::clone(&self.full_query), self.window * DOCUMENTS_PER_GROUP);
            let limit =
                document_count.min(raftsearch_index::compute_node_limit(document_count, share) * KEYWORD_LIMIT_FACTOR);
            query.keyword.iter_mut().for_each(|keyword| keyword.limit = limit);
            return Arc::new(query);
        }
        let limit = raftsearch_index::compute_node_limit(self.window, share);
        if limit >= self.window {
            return self.full_query.clone();
        }
        if let Some((_, query)) = self.short_queries.iter().find(|(other_limit, _)| *other_limit == limit) {
            return query.clone();
        }
        let mut query = Query::clone(&self.full_query);
        if let Some(keyword) = &mut query.keyword {
            keyword.limit = self.window.min(limit * KEYWORD_LIMIT_FACTOR);
        }
        if let Some(vector) = &mut query.vector {
            vector.limit = limit;
        }
        self.short_queries.push_mut((limit, Arc::new(query))).1.clone()
    }

    /// Returns the query for the first `limit` of the keyword ranking under `statistics`. It has a vector ranking only
    /// to find which of those documents tie with the end of its window.
    pub fn build_keyword_query(&self, limit: usize, statistics: Statistics) -> Arc<Query> {
        let query = Query::clone(&self.full_query);
        let keyword = query.keyword.map(|keyword| KeywordQuery { limit, statistics: Some(statistics), ..keyword });
        Arc::new(Query { keyword, vector: query.vector.filter(|_| self.full_query.fuses_ties()), ..query })
    }

    /// Returns the query that asks for the whole window under the cluster-wide `statistics`.
    pub fn build_exact_query(&self, statistics: Statistics) -> Arc<Query> {
        let mut query = Query::clone(&self.full_query);
        if let Some(keyword) = &mut query.keyword {
            keyword.statistics = Some(statistics);
        }
        if let Some(options) = &mut query.options {
            options.collapses_keyword_ranking = options.group_key.is_some();
        }
        Arc::new(query)
    }
}
