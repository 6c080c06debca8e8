//! One search over all of a node's views.

mod bm25;
mod bounds;
mod candidate_rows;
mod disk_reads;
mod document_filter;
mod extended;
mod indexed_rows;
mod keyword;
mod language;
mod lists;
mod lookup;
mod nearest;
mod nearest_chunks;
mod nearest_estimates;
mod options;
mod passes;
mod prefetching;
mod query;
mod scanner;
mod scope;
mod ties;

use std::sync::LazyLock;

use raftsearch_blockfile::ReadScope;
use raftsearch_columns::DocumentFilter;
use raftsearch_model::Filter;
use raftsearch_routing::ShardMap;
use raftsearch_runtime::should_stop;
use raftsearch_vector::{InstructionSet, VectorSpace};
use smallvec::SmallVec;

pub use bm25::Bm25;
pub(crate) use extended::needs_stored_text;
pub use extended::{Extension, Neighbor, SortQuery, Summary, TenantQuery};
pub use options::{HitDetails, HitIdentity, RankingOptions};
pub use query::{
    Candidate, Candidates, KeywordCandidate, KeywordQuery, Query, Statistics, VectorQuery, compute_node_limit,
};
pub use ties::find_tie_end;

use crate::hashing::hash_term;
use crate::length_sum::LengthSum;
use crate::tenant_index::{TenantIndex, TenantTable};
use crate::writer::check_vector;
use crate::{IndexError, Result, View};
use candidate_rows::CandidateRows;
use extended::Matches;
use lists::TermLists;
use options::OptionRanker;
use scope::Scopes;
use ties::Ranking;

static INSTRUCTION_SET: LazyLock<InstructionSet> = LazyLock::new(InstructionSet::detect);

/// Takes the statistics of the searched views, and returns those to score with.
pub(crate) type StatisticsJoin<'a> = &'a dyn Fn(&Statistics) -> Statistics;

/// A search whose tenant has been located, so that its cost is known.
pub struct SearchPlan<'a> {
    query: &'a Query,
    /// `None` if there is no view.
    space: Option<VectorSpace>,
    /// The views, if the query has an extension.
    extended_views: Vec<&'a View>,
    scopes: Scopes<'a>,
    /// See [`SearchPlan::restrict_first_view`].
    first_view_shards: Option<(&'a ShardMap, &'a [bool])>,
    tenant_index: Option<&'a TenantIndex>,
    /// Pins what `scopes` has borrowed.
    read_scope: ReadScope,
}

impl<'a> SearchPlan<'a> {
    /// Plans `query` over `views`, which are views of distinct shards of one collection.
    pub fn new(views: &[&'a View], query: &'a Query) -> Result<Self> {
        let read_scope = ReadScope::enter();
        let scopes = Scopes::locate(views, &query.tenant)?;
        let space = views.first().map(|view| view.space);
        if let (Some(vector_query), Some(space)) = (&query.vector, space) {
            check_vector(&vector_query.vector, space.get_dimensions())?;
        }
        if let Some(KeywordQuery { terms, statistics: Some(statistics), .. }) = &query.keyword
            && statistics.document_frequencies.len() != terms.len()
        {
            let (frequency_count, term_count) = (statistics.document_frequencies.len(), terms.len());
            let message = format!("`statistics` has {frequency_count} document frequencies for {term_count} terms");
            return Err(IndexError::InvalidArgument(message));
        }
        query.extension.as_ref().map_or(Ok(()), |extension| extended::check_text(query, extension))?;
        let extended_views = if query.extension.is_some() { views.to_vec() } else { Vec::new() };
        Ok(Self { query, space, extended_views, scopes, first_view_shards: None, tenant_index: None, read_scope })
    }

    /// Leaves out the documents of the first view whose shards are false in `shards`, which has every shard.
    pub(crate) fn restrict_first_view(&mut self, shard_map: &'a ShardMap, shards: &'a [bool]) {
        self.first_view_shards = Some((shard_map, shards));
    }

    /// Lets the search use the tenant's index among `indexes`.
    pub(crate) fn set_tenant_indexes(&mut self, indexes: &'a TenantTable) {
        self.tenant_index =
            indexes.get(&self.scopes.tenant.hash).map(|index| &**index).inspect(|it| it.prefetch_fields());
    }

    /// Returns about how many rows and chunk vectors the tenant has in the views. The cost of [`SearchPlan::execute`] grows with it.
    pub fn get_row_count(&self) -> u64 {
        self.scopes.count_rows()
    }

    /// Computes the requested rankings.
    pub fn execute(self) -> Result<Candidates> {
        self.execute_with(None)
    }

    /// Calls `join` if the query has a keyword ranking without statistics.
    pub(crate) fn execute_with(self, join: Option<StatisticsJoin<'_>>) -> Result<Candidates> {
        INSTRUCTION_SET.vectorize(
            #[inline(always)]
            || self.compute_candidates(join),
        )
    }

    /// The loops over masks and postings are inlined into it, so that they use the CPU's widest instructions.
    #[inline(always)]
    fn compute_candidates(self, join: Option<StatisticsJoin<'_>>) -> Result<Candidates> {
        let Self { query, space, extended_views, mut scopes, first_view_shards, tenant_index, read_scope: _read_scope } =
            self;
        let extension = query.extension.as_deref();
        if let Some(tenant_query) = extension.and_then(|extension| extension.tenants.as_ref()) {
            let summary =
                Summary { tenants: extended::list_tenants(&extended_views, tenant_query)?, ..Summary::default() };
            return Ok(Candidates { summary: Some(Box::new(summary)), ..Candidates::default() });
        }
        tenant_index.into_iter().for_each(|index| scopes.set_index(index));
        let term_hashes: SmallVec<[u64; 8]> = match extension.and_then(|extension| extension.text.as_ref()) {
            Some(text) => text.patterns.iter().map(|pattern| hash_term(&pattern.term)).collect(),
            None => query.keyword.iter().flat_map(|keyword| &keyword.terms).map(|term| hash_term(term)).collect(),
        };
        let compile_filter = || match DocumentFilter::new(query.filter.as_ref()?, query.version) {
            DocumentFilter::Columns(filter) => Some(filter),
            _ => None,
        };
        let scans_vectors = tenant_index.is_none() && query.vector.as_ref().is_some_and(|query| !query.exact);
        disk_reads::load_scanned_blocks(&scopes, &term_hashes, compile_filter, scans_vectors);
        scopes.compute_live_masks()?;
        first_view_shards.map_or(Ok(()), |(shard_map, shards)| scopes.restrict_first_view(shard_map, shards))?;
        if let Some(term) = &query.language_term {
            language::restrict_to_language(&mut scopes, term)?;
        }
        if let (Some(filter), Some(_)) = (query.filter.as_ref().and_then(Filter::get_restriction), &query.keyword) {
            document_filter::restrict_live_rows(&mut scopes, &DocumentFilter::new(filter, query.version))?;
        }
        if let Some(filter) = query.filter.as_ref().filter(|_| !scopes.scopes.is_empty()) {
            match DocumentFilter::new(filter, query.version) {
                DocumentFilter::Columns(compiled) => scopes.apply_filter(compiled, (filter, query.version))?,
                filter => document_filter::apply_document_filter(&mut scopes, &filter)?,
            }
        }
        let mut candidates = Candidates::default();
        let mut lists = TermLists::find(&scopes, &term_hashes)?;
        let matches = match (extension, extended_views.first()) {
            (Some(extension), Some(view)) => Some(Matches::find(&scopes, query, extension, view.analyzer, &mut lists)?),
            _ => None,
        };
        let matches = matches.as_ref();
        let options = query.options.as_ref().map(|options| OptionRanker::new(&scopes, options, query));
        let options = options.transpose()?;
        if should_stop(0) {
            return Ok(candidates);
        }
        let mut neighbors = Ranking::new(Vec::new());
        if let (Some(vector_query), Some(space)) = (&query.vector, space) {
            let rows = CandidateRows { scopes: &scopes, exact_masks: matches.map(|matches| &*matches.eligible_masks) };
            neighbors = match &options {
                Some(options) => options.rank_by_vector(rows, vector_query.limit, |rows, limit| {
                    let query = VectorQuery { limit, window: limit, ..vector_query.clone() };
                    Ok(nearest::rank_documents(rows, space, &query)?)
                })?,
                None => nearest::rank_documents(rows, space, vector_query)?,
            };
        }
        let mut all_scores = Vec::new();
        if let Some(KeywordQuery { terms, limit, statistics }) = &query.keyword {
            let visible_lengths = matches.and_then(|matches| matches.patterns.as_ref()?.get_visible_length());
            let LengthSum { token_count, empty_row_count } = visible_lengths.unwrap_or(scopes.lengths);
            candidates.statistics = Statistics {
                document_count: scopes.document_count.saturating_sub(empty_row_count),
                total_length: token_count,
                document_frequencies: lists.count_documents(&scopes),
            };
            let joined_statistics = join.filter(|_| statistics.is_none()).map(|join| join(&candidates.statistics));
            let statistics = statistics.as_ref().or(joined_statistics.as_ref()).unwrap_or(&candidates.statistics);
            let bm25 = Bm25::new(statistics).with_frequency_unit(query.get_frequency_unit());
            let rows = CandidateRows { scopes: &scopes, exact_masks: matches.map(|matches| &*matches.masks) };
            let patterns = matches.and_then(|matches| matches.patterns.as_ref()).filter(|reader| !reader.is_plain());
            if let Some(matches) = matches.filter(|_| query.sorts_by_keyword_score()) {
                all_scores = keyword::score_all_rows(&matches.masks, &lists, patterns, &bm25)?;
            } else {
                let boosts = options.as_ref().and_then(|options| options.boosts.as_ref());
                let rank = |rows: CandidateRows<'_>, limit| {
                    let mut hits = INSTRUCTION_SET.vectorize(
                        #[inline(always)]
                        || keyword::rank_documents(rows, &lists, patterns, &bm25, boosts, limit),
                    )?;
                    if let Some((matches, masks)) = matches.zip(rows.exact_masks) {
                        matches.append_unscored_rows(masks, &mut hits, terms.len(), limit)?;
                    }
                    Ok(hits)
                };
                let rank_with_options = |rows: CandidateRows<'_>, limit| match &options {
                    Some(options) => options.rank_by_keyword(rows, limit, rank),
                    None => rank(rows, limit),
                };
                let mut ranking = rank_with_options(rows, *limit)?;
                if let Some(vector) = query.vector.as_ref().filter(|_| query.fuses_ties() && !query.has_groups()) {
                    ties::add_shared_ties(&scopes, &mut ranking, &mut neighbors, vector.window, rank_with_options)?;
                }
                candidates.keyword = ranking.hits;
            }
        }
        candidates.vector = neighbors.hits;
        if let Some(matches) = matches {
            candidates.summary =
                Some(Box::new(matches.collect_summary(query.version, &all_scores, &candidates.vector)?));
        }
        Ok(candidates)
    }
}
