//! The parts of filters and sort orders that depend on the time or on the cluster's version.

use std::borrow::Cow;

use raftsearch_columns::SortOrder;
use raftsearch_index::RankingOptions;
use raftsearch_model::{
    Buckets, Cursor, Error, FacetRequest, Filter, FormatVersion, Hit, Result, SearchRequest, SortSource,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Coordinator;

impl Coordinator {
    /// Returns `filter` with its relative times resolved. Fails if nodes of `version` cannot evaluate it.
    pub fn resolve_filter(&self, filter: &Filter, version: FormatVersion) -> Result<Filter> {
        TimeResolver::new(self, version).resolve_filter(filter)
    }
}

/// Resolves all times of one request with one reading of the clock.
#[derive(Clone, Copy)]
pub(crate) struct TimeResolver {
    pub version: FormatVersion,
    pub now_ms: u64,
}

impl TimeResolver {
    pub fn new(coordinator: &Coordinator, version: FormatVersion) -> Self {
        Self { version, now_ms: coordinator.runtime.clock.get_unix_time_ms() }
    }

    pub fn resolve_filter(self, filter: &Filter) -> Result<Filter> {
        let Self { version, now_ms } = self;
        let mut filter = filter.clone();
        if version >= FormatVersion::V2 {
            filter.resolve_times(now_ms)?;
        } else if let Some(feature) = filter.find_version2_feature() {
            version.check_feature(FormatVersion::V2, format_args!("{feature} in `filter`"))?;
        }
        if version < FormatVersion::V3 {
            filter.remove_version();
        }
        Ok(filter)
    }

    /// Returns the options of `request` with their times resolved. Fails if nodes of `version` lack them.
    pub fn resolve_options(self, request: &SearchRequest) -> Result<Option<Box<RankingOptions>>> {
        let SearchRequest { boosts, group_by, shared_tenant, .. } = request;
        let uses = [
            (!boosts.is_empty(), "`boosts`"),
            (group_by.is_some(), "`group_by`"),
            (shared_tenant.is_some(), "`shared_tenant`"),
        ];
        let Some((_, feature)) = uses.into_iter().find(|&(is_used, _)| is_used) else { return Ok(None) };
        self.version.check_feature(FormatVersion::V2, feature)?;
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

    /// Returns the [`raftsearch_index::Extension::facet_buckets`] of `facets`. Fails if nodes of `version` lack them.
    pub fn resolve_buckets(self, facets: &[FacetRequest]) -> Result<Vec<Option<Buckets>>> {
        if facets.iter().all(|facet| facet.buckets.is_none()) {
            return Ok(Vec::new());
        }
        self.version.check_feature(FormatVersion::V2, "`ranges` or `interval` in `facets`")?;
        facets
            .iter()
            .map(|facet| facet.buckets.as_ref().map(|buckets| buckets.resolve_times(self.now_ms)).transpose())
            .collect()
    }
}

/// Returns the hash of the keys of `sort`, if it has any. From cluster version 3 on, a cursor's sort key ends with it.
fn compute_sort_tag(request: &SearchRequest) -> Option<[u8; 4]> {
    let fields = request.sort.as_ref().filter(|fields| !fields.is_empty())?;
    Some((fields.iter().fold(0, |seed, field| xxh3_64_with_seed(field.key.as_bytes(), seed)) as u32).to_le_bytes())
}

pub(super) fn add_sort_tags(request: &SearchRequest, version: FormatVersion, hits: &mut [Hit]) {
    if let Some(tag) = compute_sort_tag(request).filter(|_| version >= FormatVersion::V3) {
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

/// Checks that nodes of `version` can sort as `request` asks, and that its cursor belongs to that order.
pub(super) fn check_sort(request: &SearchRequest, version: FormatVersion) -> Result<()> {
    let fields = request.sort.as_deref().unwrap_or_default();
    for field in fields.iter().filter(|field| matches!(field.get_source(), SortSource::Id | SortSource::Score)) {
        version.check_feature(FormatVersion::V2, format_args!("`{}` in `sort`", field.key))?;
    }
    let is_in_order =
        |after: &Cursor| !after.is_ranked() && SortOrder::new(fields, version).accepts_key(&after.sort_key);
    if request.is_sorted() && !request.search_after.as_ref().is_none_or(is_in_order) {
        return Err(Error::invalid_request("`search_after` is the `cursor` of a search with another `sort`"));
    }
    Ok(())
}
