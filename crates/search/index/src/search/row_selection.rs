//! Decides which rows of a search are live and which match its filter, before any ranking.

use raftsearch_columns::DocumentFilter;
use raftsearch_model::Filter;
use raftsearch_routing::ShardMap;

use super::scope::Scopes;
use super::{Query, document_filter, language};
use crate::Result;

impl Scopes<'_> {
    /// Sets the live masks with the statistics, and then the candidate masks, which are subsets of them. See
    /// [`super::SearchPlan::restrict_first_view`] for `first_view_shards`.
    #[inline(always)]
    pub(super) fn select_rows(&mut self, query: &Query, first_view_shards: Option<(&ShardMap, &[bool])>) -> Result<()> {
        self.compute_live_masks()?;
        if let Some((shard_map, shards)) = first_view_shards {
            self.restrict_first_view(shard_map, shards)?;
        }
        if let Some(term) = &query.language_term {
            language::restrict_to_language(self, term)?;
        }
        if let Some(filter) = query.get_statistics_filter() {
            document_filter::restrict_live_rows(self, &DocumentFilter::new(filter, query.version))?;
        }
        if let Some(filter) = query.filter.as_ref().filter(|_| !self.scopes.is_empty()) {
            match DocumentFilter::new(filter, query.version) {
                DocumentFilter::Columns(compiled) => self.apply_filter(compiled, (filter, query.version))?,
                filter => document_filter::apply_document_filter(self, &filter)?,
            }
        }
        Ok(())
    }
}

impl Query {
    /// Returns the part of the filter that also restricts the keyword statistics.
    pub(super) fn get_statistics_filter(&self) -> Option<&Filter> {
        self.filter.as_ref().filter(|_| self.keyword.is_some())?.get_restriction()
    }
}
