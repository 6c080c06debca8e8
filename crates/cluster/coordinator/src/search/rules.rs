//! Resolves the relative times of a search, and ties its cursors to their sort order.

use std::borrow::Cow;

use raftsearch_columns::SortOrder;
use raftsearch_index::RankingOptions;
use raftsearch_model::{Buckets, Cursor, Error, FacetRequest, Filter, FormatVersion, Hit, Result, SearchRequest};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Coordinator;

impl Coordinator {
    /// Returns `filter` with its relative times resolved.
    pub fn resolve_filter(&self, filter: &Filter) -> Result<Filter> {
        TimeResolver::new(self).resolve_filter(filter)
    }
}

/// Resolves all times of one request with one reading of the clock.
#[derive(Clone, Copy)]
pub(crate) struct TimeResolver {
    pub now_ms: u64,
}

impl TimeResolver {
    pub fn new(coordinator: &Coordinator) -> Self {
        Self { now_ms: coordinator.runtime.clock.get_unix_time_ms() }
    }

    pub fn resolve_filter(self, filter: &Filter) -> Result<Filter> {
        let mut filter = filter.clone();
        filter.resolve_times(self.now_ms)?;
        Ok(filter)
    }

    /// Returns the options of `request` with their times resolved.
    pub fn resolve_options(self, request: &SearchRequest) -> Result<Option<Box<RankingOptions>>> {
        let SearchRequest { boosts, group_by, shared_tenant, .. } = request;
        if boosts.is_empty() && group_by.is_none() && shared_tenant.is_none() {
            return Ok(None);
        }
        let mut boosts = boosts.clone();
        boosts.iter_mut().try_for_each(|boost| boost.resolve_times(self.now_ms))?;
        Ok(Some(Box::new(RankingOptions {
            min_vector_score: request.min_vector_score.filter(|_| !boosts.is_empty()),
            boosts,
            group_key: group_by.clone(),
            collapses_keyword_ranking: false,
            shared_tenant: shared_tenant.clone(),
        })))
    }

    /// Returns the [`raftsearch_index::Extension::facet_buckets`] of `facets`.
    pub fn resolve_buckets(self, facets: &[FacetRequest]) -> Result<Vec<Option<Buckets>>> {
        if facets.iter().all(|facet| facet.buckets.is_none()) {
            return Ok(Vec::new());
        }
        facets
            .iter()
            .map(|facet| facet.buckets.as_ref().map(|buckets| buckets.resolve_times(self.now_ms)).transpose())
            .collect()
    }
}

/// Returns the hash of the keys of `sort`, if it has any. A cursor's sort key ends with it.
fn compute_sort_tag(request: &SearchRequest) -> Option<[u8; 4]> {
    let fields = request.sort.as_ref().filter(|fields| !fields.is_empty())?;
    Some((fields.iter().fold(0, |seed, field| xxh3_64_with_seed(field.key.as_bytes(), seed)) as u32).to_le_bytes())
}

pub(super) fn add_sort_tags(request: &SearchRequest, hits: &mut [Hit]) {
    if let Some(tag) = compute_sort_tag(request) {
        hits.iter_mut().flat_map(|hit| &mut hit.cursor).for_each(|cursor| cursor.sort_key.extend(tag));
    }
}

/// Removes the tag of the request's own `sort` from its cursor. [`check_sort`] refuses a cursor with any other.
pub(super) fn remove_sort_tag(request: &SearchRequest) -> Cow<'_, SearchRequest> {
    let remove_tag = || {
        let (Cursor { sort_key, id }, tag) = (request.search_after.as_ref()?, compute_sort_tag(request)?);
        let search_after = Some(Cursor { sort_key: sort_key.strip_suffix(&tag)?.into(), id: id.clone() });
        Some(SearchRequest { search_after, ..request.clone() })
    };
    remove_tag().map_or(Cow::Borrowed(request), Cow::Owned)
}

/// Checks that the cursor of `request` belongs to its sort order at `version`.
pub(super) fn check_sort(request: &SearchRequest, version: FormatVersion) -> Result<()> {
    let fields = request.sort.as_deref().unwrap_or_default();
    let is_in_order =
        |after: &Cursor| !after.is_ranked() && SortOrder::new(fields, version).accepts_key(&after.sort_key);
    if request.is_sorted() && !request.search_after.as_ref().is_none_or(is_in_order) {
        return Err(Error::invalid_request("`search_after` is the `cursor` of a search with another `sort`"));
    }
    Ok(())
}
