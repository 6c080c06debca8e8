//! One search over all of a node's views.

mod bm25;
mod bounds;
mod candidate_rows;
mod disk_reads;
mod document_filter;
mod extended;
mod indexed_keywords;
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
mod rankings;
mod row_selection;
mod scanner;
mod scope;
mod ties;

use std::sync::LazyLock;

use raftsearch_blockfile::{ReadScope, prefetch_lines};
use raftsearch_columns::DocumentFilter;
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
use crate::tenant_index::TenantTable;
use crate::writer::check_vector;
use crate::{IndexError, Result, View};
use extended::Matches;
use indexed_keywords::IndexedKeywords;
use lists::TermLists;
use options::OptionRanker;
use rankings::Rankers;
use scope::Scopes;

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
    /// Pins what `scopes` has borrowed.
    read_scope: ReadScope,
}

impl<'a> SearchPlan<'a> {
    /// Plans `query` over `views`, which are views of distinct shards of one collection.
    pub fn new(views: &[&'a View], query: &'a Query) -> Result<Self> {
        Self::with_tenant_indexes(views, query, None)
    }

    /// Like [`Self::new`], and lets the search use the tenant's index among `indexes`.
    pub(crate) fn with_tenant_indexes(
        views: &[&'a View],
        query: &'a Query,
        indexes: Option<&'a TenantTable>,
    ) -> Result<Self> {
        views.iter().for_each(|&view| prefetch_lines(view, 2));
        let views: SmallVec<[_; 32]> = views.iter().map(|&view| (view, view.snapshots.len())).collect();
        Self::with_oldest_sources(&views, query, indexes)
    }

    /// Like [`Self::with_tenant_indexes`], for the given number of sources of each view.
    pub(crate) fn with_oldest_sources(
        views: &[(&'a View, usize)],
        query: &'a Query,
        indexes: Option<&'a TenantTable>,
    ) -> Result<Self> {
        let read_scope = ReadScope::enter();
        let scopes = Scopes::locate(views, &query.tenant, indexes)?;
        let space = views.first().map(|(view, _)| view.space);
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
        let extended_views =
            if query.extension.is_some() { views.iter().map(|&(view, _)| view).collect() } else { Vec::new() };
        Ok(Self { query, space, extended_views, scopes, first_view_shards: None, read_scope })
    }

    /// Leaves out the documents of the first view whose shards are false in `shards`, which has every shard.
    pub(crate) fn restrict_first_view(&mut self, shard_map: &'a ShardMap, shards: &'a [bool]) {
        self.first_view_shards = Some((shard_map, shards));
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
        let Self { query, space, extended_views, mut scopes, first_view_shards, read_scope: _read_scope } = self;
        let extension = query.extension.as_deref();
        if let Some(tenant_query) = extension.and_then(|extension| extension.tenants.as_ref()) {
            let summary =
                Summary { tenants: extended::list_tenants(&extended_views, tenant_query)?, ..Summary::default() };
            return Ok(Candidates { summary: Some(Box::new(summary)), ..Candidates::default() });
        }
        let tenant_index = scopes.tenant_index;
        let term_hashes: SmallVec<[u64; 8]> = match extension.and_then(|extension| extension.text.as_ref()) {
            Some(text) => text.patterns.iter().map(|pattern| hash_term(&pattern.term)).collect(),
            None => query.keyword.iter().flat_map(|keyword| &keyword.terms).map(|term| hash_term(term)).collect(),
        };
        let reader = indexed_keywords::open_reader(tenant_index, query)?;
        reader.into_iter().for_each(|reader| reader.prefetch_terms(&term_hashes));
        let compile_filter = || match DocumentFilter::new(query.filter.as_ref()?, query.version) {
            DocumentFilter::Columns(filter) => Some(filter),
            _ => None,
        };
        let scans_vectors = tenant_index.is_none() && query.vector.as_ref().is_some_and(|query| !query.exact);
        disk_reads::load_scanned_blocks(&scopes, &term_hashes, compile_filter, scans_vectors);
        scopes.select_rows(query, first_view_shards)?;
        let references = reader.map(|reader| (reader, reader.find_references(&term_hashes)));
        let mut lists = TermLists::find_in(&scopes, &term_hashes, |scope| reader.is_none() || scope.part.is_none())?;
        let indexed =
            references.and_then(|(reader, references)| IndexedKeywords::find(&scopes, query, reader, &references));
        if reader.is_some() && indexed.is_none() {
            lists = TermLists::find(&scopes, &term_hashes)?;
        }
        let matches = match (extension, extended_views.first()) {
            (Some(extension), Some(view)) => Some(Matches::find(&scopes, query, extension, view.analyzer, &mut lists)?),
            _ => None,
        };
        let options = query.options.as_ref().map(|options| OptionRanker::new(&scopes, options, query)).transpose()?;
        if should_stop(0) {
            return Ok(Candidates::default());
        }
        Rankers { query, scopes: &scopes, lists: &lists, indexed, matches: matches.as_ref(), options }
            .compute_candidates(space, join)
    }
}
