//! Commits entries in shards.

use futures::future::join_all;
use raftsearch_model::{Error, ErrorCode, LogIndex, Operation, Result, ShardId, WriteResult};
use raftsearch_routing::StaleRoute;
use raftsearch_runtime::Instant;
use raftsearch_shard::{
    AttemptId, Command, Fence, Idempotency, IdempotencyScope, WriteOrigin, attach_role_index, decode_output,
    encode_keyed_write, encode_lookup, is_lookup_entry,
};

use crate::protocol::LeaderAction;
use crate::{CollectionRoutes, Coordinator, LeaderFailure, is_fenced};

/// The idempotency key of a client's request.
#[derive(Clone, Copy)]
pub struct RequestKey<'a> {
    /// See [`raftsearch_model::WriteOptions::idempotency_key`].
    pub text: &'a str,
    /// What else identifies the request.
    pub origin: &'a WriteOrigin,
}

/// Returns whether `result` is that of a lookup in a shard that has been split or removed. Unlike a fence, it does not show
/// that the key has no result, so the lookup has to be repeated with a newer shard map. No other write fails with its code.
pub fn is_lookup_outdated<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.code == ErrorCode::ShardsUnreachable)
}

impl Coordinator {
    /// Checks and commits one operation. The inner result is that of the shard, if one has evaluated the operation.
    pub async fn write(
        &self,
        routes: &CollectionRoutes,
        operation: Operation,
        idempotency_key: Option<RequestKey<'_>>,
        deadline: Instant,
    ) -> Result<Result<WriteResult>> {
        operation.check_vector_patch()?;
        let write = |routes| self.write_document(routes, &operation, idempotency_key, deadline);
        // A retry of a write from before a reindex or an alias's move gets the result that the old shard remembers.
        let retired_routes = routes.generation.retired_routes.iter().filter(|_| idempotency_key.is_some());
        for retired in retired_routes.filter(|retired| retired.settings.check_operation(&operation).is_ok()) {
            let result = Box::pin(write(retired)).await;
            if is_lookup_outdated(&result) {
                return Err(routes.create_dropped_error());
            } else if !is_fenced(&result) {
                return result;
            }
        }
        routes.check_operation(&operation)?;
        write(routes).await
    }

    async fn write_document(
        &self,
        routes: &CollectionRoutes,
        operation: &Operation,
        idempotency_key: Option<RequestKey<'_>>,
        deadline: Instant,
    ) -> Result<Result<WriteResult>> {
        let shard = routes.shard_map.find_shard(&operation.key);
        let operation = &*routes.settings.convert_operation(operation)?;
        let identity = idempotency_key.map(|key| {
            (Idempotency { key: key.text.to_owned(), scope: IdempotencyScope::Document }, key.origin.clone())
        });
        let mut results = self.write_shard(routes, shard, &[operation], identity, false, deadline).await?;
        results.pop().ok_or_else(|| routes.describe_write_failure(shard, LeaderFailure::Unknown))
    }

    /// Commits `command`, which is no write, in `shard`.
    pub async fn commit_command(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        command: &Command,
        deadline: Instant,
    ) -> Result<(), LeaderFailure> {
        let group = &routes.shards[shard as usize].group;
        self.call_leader(group, LeaderAction::Propose(command.encode()), deadline).await.map(drop)
    }

    /// Commits a write without operations, whose time expires the idempotency keys of `shard`.
    pub async fn advance_shard_time(&self, routes: &CollectionRoutes, shard: ShardId, deadline: Instant) -> Result<()> {
        self.write_shard(routes, shard, &[], None, false, deadline).await.map(drop)
    }

    /// Makes every shard refuse the delayed writes that found their restore job before `metadata_index`. The coordinator
    /// of such a write repeats it if the job still exists.
    pub async fn fence_restore_writes(
        &self,
        routes: &CollectionRoutes,
        metadata_index: LogIndex,
        deadline: Instant,
    ) -> Result<()> {
        let origin = WriteOrigin::default().with_restore_resolution(metadata_index);
        self.commit_fence(routes, routes.shard_map.get_full_span().get_shards(), origin, deadline).await
    }

    /// Commits a lookup of no key in `shards`. Its only effects are the fences of `origin` and of the role index of `routes`.
    pub(crate) async fn commit_fence(
        &self,
        routes: &CollectionRoutes,
        shards: &[ShardId],
        origin: WriteOrigin,
        deadline: Instant,
    ) -> Result<()> {
        let scope = IdempotencyScope::Lookup { scoped_key: [0; 16], fingerprint: None, shared_keys: [None; 2] };
        let identity = (Idempotency { key: String::new(), scope }, origin);
        let lookups =
            shards.iter().map(|&shard| self.write_shard(routes, shard, &[], Some(identity.clone()), true, deadline));
        join_all(lookups).await.into_iter().filter(|result| !is_fenced(result)).try_for_each(|result| result.map(drop))
    }

    /// Commits the final entry of every shard, after which no replica serves the collection. If `is_retained`, the replicas
    /// remain, so that entry also removes their documents.
    pub async fn drop_shards(&self, routes: &CollectionRoutes, is_retained: bool, deadline: Instant) -> Result<()> {
        let entry = if is_retained { Command::DropDocuments } else { Command::Drop }.encode();
        let calls = routes.shard_map.iter_shards().map(async |shard| {
            let action = LeaderAction::Propose(entry.clone());
            let result = self.call_leader(routes.get_group(shard), action, deadline).await;
            (!matches!(result, Ok(_) | Err(LeaderFailure::Dropped))).then_some(shard)
        });
        let open_shards = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        if !open_shards.is_empty() {
            return Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, open_shards));
        }
        Ok(())
    }

    /// Commits one entry and returns the results in its output. A bulk entry waits for an overloaded leader for up to
    /// half of its time, which paces a loader instead of failing some of its lines.
    ///
    /// The roles must accept all `operations` or none. A refused write with an `identity` becomes a lookup, because an earlier
    /// attempt may have been applied. That lookup has the role index, so no such attempt can follow it.
    pub(crate) async fn write_shard(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        operations: &[&Operation],
        identity: Option<(Idempotency, WriteOrigin)>,
        is_bulk: bool,
        deadline: Instant,
    ) -> Result<Vec<Result<WriteResult>>> {
        if routes.generation.is_closed {
            return Err(routes.create_dropped_error());
        }
        if operations.iter().any(|operation| operation.change.allows_equal_version()) {
            self.get_cluster_version().check_feature(raftsearch_model::FormatVersion::V6, "`allow_equal_version`")?;
        }
        let refusal = operations.first().and_then(|operation| routes.check_role(Some(&operation.key.tenant)).err());
        if let (Some(refusal), None) = (&refusal, &identity) {
            return Err(refusal.clone());
        }
        if let Err(error) = self.wait_for_children(routes, &[shard], deadline).await {
            return Err(Error::new(error.code, error.message + "; the write was not applied"));
        }
        let route = &routes.shards[shard as usize];
        let pending = route.pending_writes.begin_write(&self.attempt_sequence);
        let attempt =
            AttemptId { node: self.node_id, session: self.session, sequence: pending.sequence, floor: pending.floor };
        let identity = identity.as_ref().map(|(idempotency, origin)| (idempotency, origin));
        let entry = encode_keyed_write(self.get_cluster_version(), attempt, identity, operations);
        let needs_lookup = routes.generation.is_earlier_alias_target || refusal.is_some();
        let action = match needs_lookup.then(|| encode_lookup(&entry)).flatten() {
            None if routes.generation.is_retired => LeaderAction::FindOutput(entry),
            lookup => LeaderAction::Propose(attach_role_index(lookup.unwrap_or(entry), routes.generation.roles.index)),
        };
        let start = self.runtime.now();
        let last_offer = if is_bulk { start + (deadline - start) / 2 } else { start };
        let is_lookup = matches!(&action, LeaderAction::Propose(entry) if is_lookup_entry(entry));
        let reply = self.offer_to_leader(&route.group, action, last_offer, deadline).await;
        if is_lookup && matches!(reply, Err(LeaderFailure::Dropped)) {
            let cause = if refusal.is_some() { StaleRoute::Fenced } else { StaleRoute::UnknownShard(shard) };
            return Err(cause.into_error(&routes.name));
        }
        let results = decode_output(&reply.map_err(|failure| routes.describe_write_failure(shard, failure))?.output);
        if let Some(refusal) = refusal {
            let refuse = |error| if StaleRoute::is_fence(&error) { refusal.clone() } else { error };
            return Ok(results.map_err(refuse)?.into_iter().map(|result| result.map_err(refuse)).collect());
        }
        // The shard's leader may not have learned that the switch was aborted. The caller repeats the write.
        if is_fenced(&results)
            && !routes.generation.is_earlier_alias_target
            && let Some(index) = self.cluster.get_last_aborted_switch(routes.id)
        {
            Box::pin(self.commit_command(routes, shard, &Command::SetFence(Fence::Lifted(index)), deadline)).await.ok();
        }
        results
    }
}

impl CollectionRoutes {
    pub(crate) fn describe_write_failure(&self, shard: ShardId, failure: LeaderFailure) -> Error {
        match failure {
            LeaderFailure::Dropped => self.create_dropped_error(),
            failure => failure.into_error(&format!("shard {shard} of collection \"{}\"", self.name)),
        }
    }
}

impl LeaderFailure {
    /// Returns the error of a write to the group that `group_name` describes.
    pub fn into_error(self, group_name: &str) -> Error {
        let (code, cause) = match self {
            Self::NoQuorum => (ErrorCode::NoQuorum, "has no leader with a majority; the write was not applied"),
            Self::Overloaded => (ErrorCode::Overloaded, "is overloaded; the write was not applied"),
            Self::DiskFull => (ErrorCode::DiskFull, "has a full disk; the write was not applied"),
            Self::Dropped => (ErrorCode::CollectionNotFound, "was dropped; the write was not applied"),
            Self::Unknown => (
                ErrorCode::OutcomeUnknown,
                "did not confirm the write by the deadline or has lost its majority, but may still commit it; a retry is \
                 safe with the same `Idempotency-Key`",
            ),
        };
        Error::new(code, format!("{group_name} {cause}"))
    }
}
