//! The parts of filters and sort orders that depend on the time or on the cluster's version.

use raftsearch_columns::SortOrder;
use raftsearch_model::{Cursor, Error, Filter, FormatVersion, Result, SearchRequest, SortSource};

use crate::Coordinator;

impl Coordinator {
    /// Returns `filter` with its relative times resolved. Fails if nodes of `version` cannot evaluate it.
    pub fn resolve_filter(&self, filter: &Filter, version: FormatVersion) -> Result<Filter> {
        let mut filter = filter.clone();
        if version >= FormatVersion::V2 {
            filter.resolve_times(self.runtime.clock.get_unix_time_ms())?;
        } else if let Some(feature) = filter.find_version2_feature() {
            version.check_feature(FormatVersion::V2, format_args!("{feature} in `filter`"))?;
        }
        Ok(filter)
    }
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
