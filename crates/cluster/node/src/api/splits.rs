//! Splits shards on request, and carries other requests across a split.

use std::sync::Arc;

use raftsearch_context::CollectionEntry;
use raftsearch_coordinator::{CollectionRoutes, EXPECTED_DERIVATION_TIME};
use raftsearch_metadata::{ClusterState, Command, SplitCommand};
use raftsearch_model::{CollectionId, Error, ErrorCode, ExpectedVersion, Operation, Result, ShardId, Token};
use raftsearch_routing::{ShardMap, StaleRoute};

use super::requests::create_committed_error;
use super::{
    ADMINISTRATION_TIMEOUT, Access, Context, SWITCH_RETRY_INTERVAL, create_not_found_error, create_unavailable_error,
};
use crate::Node;

impl Node {
    /// Splits `shard` near its median, and returns its children once requests are routed to them. If `shard` has been split
    /// already, it returns the same children again.
    pub async fn split_shard(&self, name: &str, shard: ShardId) -> Result<[ShardId; 2]> {
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let id = context.begin_split(name, shard).await?;
        loop {
            let state = member.catalog.get_committed_state();
            let shard_map = find_shard_map(&state, id).ok_or_else(|| create_not_found_error(name))?;
            if let Some(children) = shard_map.find_children(shard) {
                if let Some(routes) = member.catalog.snapshot.load_full().find_by_id(id).map(|entry| &entry.routes) {
                    // The split is final, and later requests wait for slower children themselves.
                    let deadline = deadline.min(member.runtime.now() + EXPECTED_DERIVATION_TIME);
                    member.coordinator.wait_for_children(routes, &children, deadline).await.ok();
                }
                return Ok(children);
            }
            if member.runtime.now() >= deadline {
                let cause = format!("the split of `shard` {shard} still waits for a majority of its replicas");
                return Err(create_committed_error(create_unavailable_error(Access::Write, &cause)));
            }
            member.wait_for_metadata_change(state.index, deadline).await;
        }
    }
}

/// Returns the map of the generation `id`, which a reindex may have replaced, unless its collection has been dropped.
fn find_shard_map(state: &ClusterState, id: CollectionId) -> Option<&ShardMap> {
    let current = state.find_successor(id)?;
    let mut ancestors = state.lineages.get(&current.name).into_iter().flat_map(|lineage| &lineage.ancestors);
    Some(ancestors.find(|ancestor| ancestor.id == id).map_or(&current.shard_map, |ancestor| &ancestor.shard_map))
}

/// Returns the tokens in the `if_version` of `operations`.
pub(super) fn iter_expected_tokens(operations: &[Operation]) -> impl Iterator<Item = &Token> {
    operations.iter().filter_map(|operation| match &operation.if_version {
        Some(ExpectedVersion::Token(token)) => Some(token),
        _ => None,
    })
}

/// Returns whether one of `tokens` is from a shard that `routes` lack, and that a split may have created.
pub(super) fn has_unknown_shard<'a>(routes: &CollectionRoutes, tokens: impl IntoIterator<Item = &'a Token>) -> bool {
    tokens.into_iter().any(|token| token.is_from(routes.id) && !routes.shard_map.may_have_token_shard(token))
}

impl Context<'_> {
    /// Begins the split of `shard` unless that has happened. Returns the generation on which the first attempt has acted.
    async fn begin_split(&self, name: &str, shard: ShardId) -> Result<CollectionId> {
        let Self { member, deadline, .. } = *self;
        self.sync_catalog().await?;
        let id = member.catalog.find_by_name_or_alias(name).map(|entry| entry.routes.id);
        loop {
            let mut blocked_index = None;
            let plan = |state: &ClusterState| {
                let collection = id.and_then(|id| state.find_live_generation(id));
                let collection = collection.ok_or_else(|| create_not_found_error(name))?;
                if collection.shard_map.find_children(shard).is_some()
                    || state.iter_splits(collection.id).any(|split| split.parent == shard)
                {
                    return Ok(None);
                }
                if let Some(obstacle) = state.check_split(collection, shard)? {
                    blocked_index = Some(state.index);
                    let message = format!("the split of `shard` {shard} has to wait for {obstacle}; it has not begun");
                    return Err(Error::new(ErrorCode::Overloaded, message));
                }
                Ok(Some(Command::Split(SplitCommand::Begin { collection: collection.id, parent: shard })))
            };
            let result = self.finish_request(id.unwrap_or_default(), None, plan).await;
            let is_open = result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded)
                && self.find_request_result().is_none();
            let Some(index) = blocked_index.filter(|_| is_open) else { return result };
            member.wait_for_metadata_change(index, deadline).await;
            if member.runtime.now() >= deadline {
                return result;
            }
        }
    }

    /// Like [`Self::check_shard_map`], with every child that may have served before the call.
    pub(super) async fn confirm_shard_map(&self, routes: &CollectionRoutes) -> Result<()> {
        if !self.try_sync_catalog().await {
            self.member.follow_remote_splits(routes, self.deadline).await;
            self.check_shard_map(routes)?;
            self.sync_catalog().await?;
        }
        self.member.follow_decided_split(routes.id, self.deadline).await;
        self.check_shard_map(routes)
    }

    /// Fails as fenced if the catalog has a split that `routes` lack.
    pub(super) fn check_shard_map(&self, routes: &CollectionRoutes) -> Result<()> {
        match self.member.catalog.get_state().find_generation(routes.id) {
            Some(current) if current.shard_map != routes.shard_map => Err(StaleRoute::Fenced.into_error(&routes.name)),
            _ => Ok(()),
        }
    }

    /// Returns the entry on which to repeat a request that `fenced_routes` have refused, if a split replaces them soon.
    pub(super) async fn wait_for_split(
        &self,
        name: &str,
        fenced_routes: &CollectionRoutes,
    ) -> Result<Option<Arc<CollectionEntry>>> {
        let Self { member, deadline, .. } = *self;
        let retry_time = deadline.min(member.runtime.now() + SWITCH_RETRY_INTERVAL);
        loop {
            let state = member.catalog.get_state();
            // The catalog has a later split only after it has routed the one that has refused the request.
            if self.find_split_entry(name, fenced_routes).is_none() {
                member.follow_decided_split(fenced_routes.id, deadline).await;
            }
            let entry = self.find_split_entry(name, fenced_routes);
            let is_undecided = state.iter_splits(fenced_routes.id).any(|it| !it.is_routed && it.decision.is_none());
            if entry.is_some() || !is_undecided || member.runtime.now() >= retry_time {
                return Ok(entry);
            }
            member.wait_for_metadata_change(state.index, retry_time).await;
        }
    }

    /// Returns the entry of the collection `name`, if it has a split that `routes` lack. An alias is resolved again only with
    /// current metadata.
    pub(super) fn find_split_entry(&self, name: &str, routes: &CollectionRoutes) -> Option<Arc<CollectionEntry>> {
        let entry = self.member.catalog.find_by_name(name)?;
        (entry.routes.id == routes.id && entry.routes.shard_map != routes.shard_map).then_some(entry)
    }

    /// Waits until no shard of the generation `id` keeps documents for the children of a split.
    pub(super) async fn wait_for_releases(&self, id: CollectionId) -> Result<()> {
        let Self { member, deadline, .. } = *self;
        loop {
            let state = member.catalog.get_state();
            let Some(&split) = state.iter_splits(id).next() else { return Ok(()) };
            if member.runtime.now() >= deadline {
                let message = format!(
                    "shard {} is being split, and keeps deleted documents until all new replicas are ready; repeat the purge",
                    split.parent
                );
                return Err(Error::new(ErrorCode::OutcomeUnknown, message));
            }
            member.wait_for_metadata_change(state.index, deadline).await;
        }
    }
}
