//! The change feed with one cursor for each shard.

use std::sync::Arc;

use raftsearch_context::CollectionEntry;
use raftsearch_model::{FormatVersion, Result, ShardChangesRequest, ShardPage};
use raftsearch_routing::StaleRoute;

use super::{Access, Context};
use crate::Node;

impl Node {
    /// Returns a page for each read of `request`, or the cursors of its `start`.
    pub async fn read_shard_changes(&self, collection: &str, request: ShardChangesRequest) -> Result<Vec<ShardPage>> {
        request.check()?;
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Read, request.timeout).await?;
        let permit = member.admission.admit_bulk_request()?;
        let request = &request;
        let read = |entry: Arc<CollectionEntry>| async move {
            let routes = &entry.routes;
            member.coordinator.get_cluster_version().check_feature(FormatVersion::V6, "`shard_changes`")?;
            request.tenant.as_deref().map_or(Ok(()), |tenant| routes.settings.check_tenant(tenant))?;
            request.shards.iter().flat_map(|read| &read.keys).try_for_each(|key| routes.settings.check_key(key))?;
            // Outdated routes would report a loss, or give cursors that expire at once.
            if request.start.is_some() || !request.shards.iter().all(|read| routes.has_cursor_shard(&read.cursor)) {
                context.confirm_shard_map(routes).await?;
                let current = member.catalog.find_by_name_or_alias(collection).filter(|it| it.routes.id == routes.id);
                current.ok_or_else(|| StaleRoute::Fenced.into_error(&routes.name))?;
            }
            let pages = member.coordinator.read_shard_pages(routes, request, deadline).await?;
            context.record_feed_reader(routes.id).await;
            Ok(pages)
        };
        let read = context.run_on_collection(collection, |_| false, read);
        context.await_across_split(collection, |_, _| true, || drop(permit), read).await
    }
}
