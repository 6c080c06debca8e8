//! Reads of many documents, and purges.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_context::CollectionEntry;
use raftsearch_coordinator::{CollectionRoutes, PurgeProgress};
use raftsearch_metadata::Command;
use raftsearch_model::limits::{MAX_RESULT_WINDOW, check_limit};
use raftsearch_model::{
    ChangesPage, ChangesRequest, Document, DocumentKey, Error, ErrorCode, ExportPage, FeedStart, FormatVersion, Result,
    ShardId, Token,
};

use super::{ADMINISTRATION_TIMEOUT, Access, Context, RequestProgress};
use crate::Node;

impl Node {
    /// Reads each document linearizably. The reads are not one snapshot.
    pub async fn get_documents(
        &self,
        collection: &str,
        keys: Vec<DocumentKey>,
        restrict_document: impl Fn(&mut Document) -> bool,
        timeout: Duration,
    ) -> Result<Vec<Option<Document>>> {
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Read, timeout).await?;
        let mut permit = context.admit_request(collection, keys.first().map_or("", |key| &key.tenant)).await?;
        let (keys, restrict_document) = (&keys, &restrict_document);
        let read = |entry: Arc<CollectionEntry>| async move {
            keys.iter().try_for_each(|key| entry.routes.settings.check_key(key))?;
            keys.iter().try_for_each(|key| entry.routes.check_role(Some(&key.tenant)))?;
            member.coordinator.get_documents(&entry.routes, keys, restrict_document, deadline).await
        };
        // Without `keys`, no shard confirms that the collection exists.
        let read = context.run_on_collection(collection, Vec::is_empty, read);
        let list_shards = |routes: &CollectionRoutes| {
            Vec::from_iter(BTreeSet::from_iter(keys.iter().map(|key| routes.shard_map.find_shard(key))))
        };
        let result = context.await_read(&mut permit, collection, list_shards, true, read).await;
        result.map_err(|error| context.report_error(&permit, collection, error))
    }

    /// Returns the first `limit` tenants whose names follow `after`, with their document counts. It is linearizable.
    pub async fn list_tenants(
        &self,
        collection: &str,
        after: &str,
        limit: usize,
        timeout: Duration,
    ) -> Result<Vec<(String, u64)>> {
        check_limit("`limit`", limit, MAX_RESULT_WINDOW)?;
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Read, timeout).await?;
        let mut permit = context.admit_request(collection, "").await?;
        let list = |entry: Arc<CollectionEntry>| async move {
            if !entry.routes.settings.multi_tenant {
                return Err(Error::invalid_request(format!("collection \"{collection}\" is not multi-tenant")));
            }
            member.coordinator.list_tenants(&entry.routes, after, limit, deadline).await
        };
        let list = context.run_on_collection(collection, |_| false, list);
        let result = context.await_across_split(collection, |_, _| true, || permit.release(), list).await;
        result.map_err(|error| context.report_error(&permit, collection, error))
    }

    /// Returns one page of a shard's documents, as [`raftsearch_coordinator::Coordinator::export_shard`] describes.
    pub async fn export_shard(
        &self,
        collection: &str,
        shard: ShardId,
        since: Option<Token>,
        cursor: Option<&str>,
    ) -> Result<ExportPage> {
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        let _permit = member.admission.admit_bulk_request()?;
        // The last page ends the export, so its response must not be refused.
        RequestProgress::update_current(|progress| RequestProgress { may_have_effect: true, ..progress });
        let export = |entry: Arc<CollectionEntry>| async move {
            // Only the metadata group knows whether a split has created the shard.
            if shard as usize >= entry.routes.shard_map.get_id_limit() {
                context.confirm_shard_map(&entry.routes).await?;
            }
            let (state, name) = (member.catalog.get_state(), &entry.routes.name);
            let initial_version = state.find_live_collection(name).map(|found| state.get_initial_version(found));
            let is_never_restored = initial_version >= Some(FormatVersion::V3) && !state.restores.contains_key(name);
            member.coordinator.export_shard(&entry.routes, shard, since, is_never_restored, cursor, deadline).await
        };
        context.run_on_collection(collection, |_| false, export).await
    }

    /// Returns the next page of a collection's changes.
    pub async fn read_changes(&self, collection: &str, request: ChangesRequest) -> Result<ChangesPage> {
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Read, request.timeout).await?;
        let mut permit = context.admit_request(collection, request.tenant.as_deref().unwrap_or_default()).await?;
        // A cursor of shards that a reindex has just replaced would expire at once.
        if !matches!(request.start, FeedStart::Cursor(_)) {
            context.sync_catalog().await?;
        }
        let request = &request;
        let read = |entry: Arc<CollectionEntry>| async move {
            request.tenant.as_deref().map_or(Ok(()), |tenant| entry.routes.settings.check_tenant(tenant))?;
            if let FeedStart::Cursor(cursor) = &request.start
                && cursor.collection == entry.routes.id
                && cursor.positions.len() > entry.routes.shard_map.get_id_limit()
            {
                context.confirm_shard_map(&entry.routes).await?;
            }
            let page = member.coordinator.read_changes(&entry.routes, request, deadline).await?;
            context.record_feed_reader(entry.routes.id).await;
            Ok(page)
        };
        let read = context.run_on_collection(collection, |_| false, read);
        let result = context.await_across_split(collection, |_, _| true, || permit.release(), read).await;
        result.map_err(|error| context.report_error(&permit, collection, error))
    }

    /// Returns once no node's files hold a document of the collection that was deleted or replaced before the call.
    pub async fn purge(&self, collection: &str, timeout: Duration) -> Result<()> {
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Write, timeout).await?;
        let _permit = member.admission.admit_bulk_request()?;
        context.sync_catalog().await?;
        let (context, list_nodes) = (&context, || Vec::from_iter(member.catalog.get_state().nodes.keys().copied()));
        // The generation and the nodes of the last attempt, with its progress.
        let last_attempt = &Mutex::new(None);
        let purge = |entry: Arc<CollectionEntry>| async move {
            let routes = &entry.routes;
            check_no_reindex(&member.catalog.get_state(), &routes.name)?;
            context.record_purge(routes).await?;
            member.finish_drops(&routes.name, deadline).await?;
            // A node that joins meanwhile may receive old files, so it takes a further pass.
            loop {
                context.check_shard_map(routes)?;
                let scope = (routes.id, list_nodes());
                let earlier = last_attempt.lock().take().filter(|(earlier_scope, _)| *earlier_scope == scope);
                let progress: Arc<PurgeProgress> = earlier.map(|(_, progress)| progress).unwrap_or_default();
                *last_attempt.lock() = Some((scope.clone(), progress.clone()));
                let (_, nodes) = scope;
                let result = member.coordinator.purge(routes, &nodes, &progress, deadline).await;
                // A parent that is deleted leaves the outcome of its entry unknown.
                if result.as_ref().is_err_and(|error| error.code == ErrorCode::ShardsUnreachable) {
                    context.check_shard_map(routes)?;
                }
                result?;
                context.sync_catalog().await?;
                check_no_reindex(&member.catalog.get_state(), &routes.name)?;
                if list_nodes().iter().all(|node| nodes.contains(node)) {
                    return Ok(());
                }
            }
        };
        context.run_on_collection(collection, |_| false, purge).await
    }
}

impl Context<'_> {
    /// Makes purges wait for the readers of the feed of the generation `id`. The next page repeats a failed attempt.
    pub(super) async fn record_feed_reader(&self, id: raftsearch_model::CollectionId) {
        if !self.member.catalog.get_state().read_feeds.contains(&id) {
            let deadline = self.deadline.min(self.member.runtime.now() + super::OPTIONAL_SYNC_TIMEOUT);
            self.member.propose_command(Command::RecordFeedReader(id), deadline).await.ok();
        }
    }
}

/// Refuses a purge of the collection `name` during its reindex.
fn check_no_reindex(state: &raftsearch_metadata::ClusterState, name: &str) -> Result<()> {
    if !state.reindexes.contains_key(name) {
        return Ok(());
    }
    let message = format!(
        "collection \"{name}\" is being reindexed, and the copy may hold deleted documents; purge after the reindex, or \
         cancel it"
    );
    Err(Error::new(ErrorCode::AlreadyExists, message))
}
