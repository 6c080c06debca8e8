//! The query that each node receives.

use std::sync::Arc;

use raftsearch_index::{KeywordQuery, Query, Statistics, VectorQuery};
use raftsearch_model::limits::{MAX_QUERY_TERMS, check_limit};
use raftsearch_model::{Result, SearchRequest};

use crate::CollectionRoutes;

/// A node returns this many standard deviations more candidates than its expected share of the window.
const SHARE_DEVIATIONS: f64 = 3.5;
/// The candidates beyond that, which cover the skew of a small share.
const EXTRA_CANDIDATES: f64 = 2.0;
/// A node scores with its own statistics, so its keyword cutoff needs a wider margin below the window.
const KEYWORD_LIMIT_FACTOR: usize = 3;

pub(super) struct QueryBuilder {
    /// How many hits each ranking must get exactly right.
    pub window: usize,
    shard_count: usize,
    /// The query that asks for the whole window.
    full_query: Arc<Query>,
    /// The last query with shorter candidate lists, and its vector limit.
    short_query: Option<(usize, Arc<Query>)>,
}

impl QueryBuilder {
    pub fn new(routes: &CollectionRoutes, request: &SearchRequest) -> Result<Self> {
        let window = if request.is_hybrid() { request.rank_window } else { request.offset + request.limit };
        let terms = request.text.as_deref().map(|text| routes.analyzer.analyze_query(text));
        check_limit("the count of distinct terms in `text`", terms.as_ref().map_or(0, Vec::len), MAX_QUERY_TERMS)?;
        let keyword = terms.map(|terms| KeywordQuery { terms, limit: window, statistics: None });
        let vector = request.vector.clone().map(|vector| VectorQuery { vector, limit: window, exact: request.exact });
        let query = Query { tenant: request.tenant.clone(), keyword, vector, filter: request.filter.clone() };
        Ok(Self { window, shard_count: routes.shards.len(), full_query: Arc::new(query), short_query: None })
    }

    /// Returns the query for a node that searches `shard_count` shards. Documents are hashed over the shards, so the
    /// node's share of the window is binomial. A list that turns out too short is detected when the parts are merged.
    pub fn build_query(&mut self, shard_count: usize) -> Arc<Query> {
        let share = shard_count as f64 / self.shard_count as f64;
        let mean = self.window as f64 * share;
        let limit = (mean + SHARE_DEVIATIONS * (mean * (1.0 - share)).sqrt() + EXTRA_CANDIDATES).ceil() as usize;
        if limit >= self.window {
            return self.full_query.clone();
        }
        if let Some((_, query)) = self.short_query.as_ref().filter(|(last_limit, _)| *last_limit == limit) {
            return query.clone();
        }
        let mut query = Query::clone(&self.full_query);
        if let Some(keyword) = &mut query.keyword {
            keyword.limit = self.window.min(limit * KEYWORD_LIMIT_FACTOR);
        }
        if let Some(vector) = &mut query.vector {
            vector.limit = limit;
        }
        self.short_query.insert((limit, Arc::new(query))).1.clone()
    }

    /// Returns the query that asks for the whole window under the cluster-wide `statistics`.
    pub fn build_exact_query(&self, statistics: Statistics) -> Arc<Query> {
        let mut query = Query::clone(&self.full_query);
        if let Some(keyword) = &mut query.keyword {
            keyword.statistics = Some(statistics);
        }
        Arc::new(query)
    }
}
