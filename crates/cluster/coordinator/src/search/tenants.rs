//! Lists a collection's tenants, with the machinery of a linearizable search.

use std::collections::BTreeMap;

use raftsearch_index::{Extension, Query, TenantQuery};
use raftsearch_model::{Consistency, Result, SearchRequest};
use raftsearch_runtime::Instant;

use super::query::QueryBuilder;
use super::summary::iterate_summaries;
use crate::{CollectionRoutes, Coordinator};

impl Coordinator {
    /// Returns the first `limit` tenants whose names follow `after`, with their document counts.
    pub async fn list_tenants(
        &self,
        routes: &CollectionRoutes,
        after: &str,
        limit: usize,
        deadline: Instant,
    ) -> Result<Vec<(String, u64)>> {
        let request = SearchRequest { limit: 0, consistency: Consistency::Linearizable, ..SearchRequest::default() };
        let extension =
            Extension { tenants: Some(TenantQuery { after: after.to_owned(), limit }), ..Extension::default() };
        let query = Query { extension: Some(Box::new(extension)), ..Query::default() };
        let mut search = self.begin_search(routes, &request, QueryBuilder::from_query(query, 0), deadline)?;
        search.mailbox.clone().run_search(search.find_hits()).await?;
        // A tenant among the first `limit` of the cluster is among the first `limit` of every node that has it.
        let mut totals = BTreeMap::<&str, u64>::new();
        for (tenant, count) in iterate_summaries(&search.parts).flat_map(|(_, summary)| &summary.tenants) {
            *totals.entry(tenant).or_default() += count;
        }
        Ok(totals.into_iter().take(limit).map(|(tenant, count)| (tenant.to_owned(), count)).collect())
    }
}
