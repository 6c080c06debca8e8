//! Splits shards on request, and carries other requests across a split.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_context::CollectionEntry;
use raftsearch_coordinator::{CollectionRoutes, EXPECTED_DERIVATION_TIME};
use raftsearch_metadata::{ClusterState, Collection, Command, SplitCommand};
use raftsearch_model::{CollectionId, Error, ErrorCode, ExpectedVersion, Operation, Result, ShardId, Token};
use raftsearch_routing::{ShardMap, StaleRoute};

use super::requests::{RequestScope, create_committed_error};
use super::{
    ADMINISTRATION_TIMEOUT, Access, Context, SWITCH_RETRY_INTERVAL, create_not_found_error, create_unavailable_error,
};
use crate::Node;

/// How long a refusal of a split's nodes is checked again.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);

impl Node {
    /// Splits `shard` near its median, and returns its children once requests are routed to them. If `shard` has been split
    /// already, it returns the same children again. If its nodes lack the resources, it fails without any effect.
    pub async fn split_shard(&self, name: &str, shard: ShardId) -> Result<[ShardId; 2]> {
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let id = member.catalog.find_by_name_or_alias(name).map(|entry| entry.routes.id);
        let is_repetition = context.find_request_result().is_some();
        let id = context.begin_split(name, id, shard).await?;
        // The split of the first attempt may have been aborted.
        if is_repetition && find_abort_cause(&member.catalog.get_state(), id, shard).is_some() {
            let scope = &RequestScope { request_id: None, ..context.scope.clone() };
            Context { scope, ..context }.begin_split(name, Some(id), shard).await?;
        }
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
            if let Some(cause) = find_abort_cause(&state, id, shard) {
                return Err(cause);
            }
            if member.runtime.now() >= deadline {
                let cause = format!("the split of `shard` {shard} still waits for a majority of its replicas");
                return Err(create_committed_error(create_unavailable_error(Access::Write, &cause)));
            }
            member.wait_for_metadata_change(state.index, deadline).await;
        }
    }
}

/// Returns why no split of `shard` of the generation `id` is in progress, if one has been aborted.
fn find_abort_cause(state: &ClusterState, id: CollectionId, shard: ShardId) -> Option<Error> {
    let Some(collection) = state.find_live_generation(id) else {
        let message = format!("`shard` {shard} was not split, and a reindex has replaced it");
        return find_shard_map(state, id)?.has_shard(shard).then(|| Error::new(ErrorCode::AlreadyExists, message));
    };
    state
        .split_errors
        .get(&collection.shard_map.has_shard(shard).then(|| collection.shard_map.get_group(shard))?)
        .cloned()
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
    /// Begins the split of `shard` of the generation `id` unless that has happened. Returns the generation on which the first
    /// attempt has acted.
    async fn begin_split(&self, name: &str, id: Option<CollectionId>, shard: ShardId) -> Result<CollectionId> {
        let Self { member, deadline, .. } = *self;
        // The result of the last `check_admission`.
        let mut admission = None::<Result<()>>;
        loop {
            let (mut blocked_index, mut unchecked_collection) = (None, None);
            let plan = |state: &ClusterState| {
                let collection = id.and_then(|id| state.find_live_generation(id));
                let Some(collection) = collection else {
                    // After the switch of a reindex, the caller finds the shard's children or the cause.
                    let has_shard =
                        |id| find_shard_map(state, id).is_some_and(|map| (shard as usize) < map.get_id_limit());
                    return if id.is_some_and(has_shard) { Ok(None) } else { Err(create_not_found_error(name)) };
                };
                if collection.shard_map.find_children(shard).is_some()
                    || state.iter_splits(collection.id).any(|split| split.parent == shard)
                {
                    return Ok(None);
                }
                let obstacle = state.check_split(collection, shard)?;
                if let (None, Some(admission)) = (obstacle, &admission) {
                    let command = Command::Split(SplitCommand::Begin { collection: collection.id, parent: shard });
                    return admission.clone().map(|()| Some(command));
                }
                blocked_index = Some(state.index);
                unchecked_collection = obstacle.is_none().then(|| collection.clone());
                let obstacle = obstacle.unwrap_or("the answers of its nodes");
                let message = format!("the split of `shard` {shard} has to wait for {obstacle}; it has not begun");
                Err(Error::new(ErrorCode::Overloaded, message))
            };
            let result = self.finish_request(id.unwrap_or_default(), None, plan).await;
            let is_open = result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded)
                && self.find_request_result().is_none();
            let Some(index) = blocked_index.filter(|_| is_open) else { return result };
            admission = match unchecked_collection {
                Some(collection) => Some(self.check_admission(&collection, shard).await),
                None => {
                    member.wait_for_metadata_change(index, deadline).await;
                    None
                }
            };
            if member.runtime.now() >= deadline {
                return result;
            }
        }
    }

    /// Fails unless the nodes of `shard` admit its split. It waits for replicas that are just opening, and for the end of
    /// other splits, whose parents free resources.
    async fn check_admission(&self, collection: &Collection, shard: ShardId) -> Result<()> {
        let Self { member, deadline, .. } = *self;
        let end_time = deadline.min(member.runtime.now() + ADMISSION_TIMEOUT);
        loop {
            let has_other_splits = !member.catalog.get_state().splits.is_empty();
            let result = member.check_split_admission(collection, shard).await;
            let is_transient =
                result.as_ref().is_err_and(|error| error.code == ErrorCode::NoQuorum || has_other_splits);
            if !is_transient || member.runtime.now() + SWITCH_RETRY_INTERVAL >= end_time {
                return result;
            }
            member.runtime.sleep(SWITCH_RETRY_INTERVAL).await;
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
}
