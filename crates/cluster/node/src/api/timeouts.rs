//! Tells the timeouts of an overload from those of a failure, and reports the former to admission control.

use std::pin::pin;
use std::time::Duration;

use raftsearch_admission::{Bottleneck, Permit};
use raftsearch_context::LocalReplica;
use raftsearch_coordinator::CollectionRoutes;
use raftsearch_model::{DocumentKey, Error, ErrorCode, Result, ShardId};
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::MemoryUse;

use super::Context;

const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A read that times out sooner than this after its majority has returned has failed for the lack of that majority.
const MIN_TIME_AFTER_RECONNECTION: Duration = Duration::from_millis(250);

fn create_unreachable_error(collection: &str, shards: Vec<ShardId>, cause: &str) -> Error {
    let message = format!("{} shards of collection \"{collection}\" {cause}", shards.len());
    Error { unreachable_shards: shards, ..Error::new(ErrorCode::ShardsUnreachable, message) }
}

impl Context<'_> {
    /// Awaits `read`, and releases `permit` once a split pauses one of the shards of `list_shards`, or the read
    /// `needs_majorities` and one of them lacks a live majority. Such a read only waits, which must not get the requests of
    /// other shards refused. Without a majority, it also fails early once the memory that it holds is scarce.
    pub(super) async fn await_read<T>(
        &self,
        permit: &mut Permit<'_>,
        collection: &str,
        list_shards: impl Fn(&CollectionRoutes) -> Vec<ShardId>,
        needs_majorities: bool,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (member, mut read) = (self.member, pin!(read));
        let memory = &member.runtime.memory;
        let is_scarce = |memory_use| memory.get_used_bytes(memory_use) > memory.get_share_bytes(memory_use) / 2;
        // The shards that lacked a majority just before the deadline.
        let mut awaited_shards = Vec::new();
        let mut has_released_permit = false;
        loop {
            let check_time = member.runtime.now() + STALL_CHECK_INTERVAL;
            if let Ok(result) = member.runtime.timeout_at(check_time, &mut read).await {
                let has_waited = !awaited_shards.is_empty() && member.runtime.now() >= self.deadline;
                return result.map_err(|error| match error.code {
                    ErrorCode::Overloaded if has_waited => {
                        create_unreachable_error(collection, awaited_shards, "regained their majority too late")
                    }
                    _ => error,
                });
            }
            let lacks_memory = [MemoryUse::Connections, MemoryUse::Requests].into_iter().any(is_scarce);
            let is_near_deadline = member.runtime.now() + MIN_TIME_AFTER_RECONNECTION >= self.deadline;
            if has_released_permit && !lacks_memory && !is_near_deadline {
                continue;
            }
            let Some(entry) = member.catalog.find_by_name_or_alias(collection) else { continue };
            let mut lost_shards = list_shards(&entry.routes);
            if lost_shards.iter().any(|&shard| self.is_paused_by_split(&entry.routes, shard)) {
                permit.release();
            }
            lost_shards.retain(|&shard| {
                needs_majorities && !member.coordinator.has_live_majority(entry.routes.get_group(shard))
            });
            if lost_shards.is_empty() {
                continue;
            }
            if lacks_memory && !member.multiraft.is_resuming() {
                let cause = "have no majority, and the node has no memory for more reads that wait for them";
                return Err(create_unreachable_error(&entry.routes.name, lost_shards, cause));
            }
            permit.release();
            has_released_permit = true;
            if is_near_deadline {
                awaited_shards = lost_shards;
            }
        }
    }

    /// Awaits a single `write`, and releases `permit` once a split pauses the shard of `key`, or that lacks a live majority.
    pub(super) async fn await_write<T>(
        &self,
        permit: &mut Permit<'_>,
        collection: &str,
        key: &DocumentKey,
        write: impl Future<Output = T>,
    ) -> T {
        let (member, mut write) = (self.member, pin!(write));
        let is_blocked = |routes: &CollectionRoutes| {
            let shard = routes.shard_map.find_shard(key);
            self.is_paused_by_split(routes, shard) || !member.coordinator.has_live_majority(routes.get_group(shard))
        };
        loop {
            let check_time = member.runtime.now() + STALL_CHECK_INTERVAL;
            if let Ok(result) = member.runtime.timeout_at(check_time, &mut write).await {
                return result;
            }
            if member.catalog.find_by_name_or_alias(collection).is_some_and(|entry| is_blocked(&entry.routes)) {
                permit.release();
                return write.await;
            }
        }
    }

    /// Awaits `request`, and calls `release_permit` once a split pauses a shard of which `is_needed` is true.
    pub(super) async fn await_across_split<T>(
        &self,
        collection: &str,
        is_needed: impl Fn(&CollectionRoutes, ShardId) -> bool,
        release_permit: impl FnOnce(),
        request: impl Future<Output = T>,
    ) -> T {
        let (member, mut request) = (self.member, pin!(request));
        let is_paused = |routes: &CollectionRoutes| {
            routes.shard_map.iter_shards().any(|it| self.is_paused_by_split(routes, it) && is_needed(routes, it))
        };
        // Other requests need no timer. The few that are older than a split keep their permits.
        while !member.catalog.snapshot.load().state.splits.is_empty() {
            let check_time = member.runtime.now() + STALL_CHECK_INTERVAL;
            if let Ok(result) = member.runtime.timeout_at(check_time, &mut request).await {
                return result;
            }
            if member.catalog.find_by_name_or_alias(collection).is_some_and(|entry| is_paused(&entry.routes)) {
                release_permit();
                return request.await;
            }
        }
        request.await
    }

    /// Returns whether `shard` is the parent or a child of a split, and no local replica shows that it serves.
    fn is_paused_by_split(&self, routes: &CollectionRoutes, shard: ShardId) -> bool {
        let (snapshot, shard_map) = (self.member.catalog.snapshot.load(), &routes.shard_map);
        let mut shards = std::iter::once(shard).chain(shard_map.get_parent(shard));
        let is_serving = |replica: LocalReplica| replica.is_ready() && !replica.reader.is_dropped();
        let find_replica =
            || LocalReplica::new(self.member.multiraft.get_replica(GroupId(shard_map.get_group(shard)))?);
        shards.any(|it| snapshot.state.splits.contains_key(&shard_map.get_group(it)))
            && !find_replica().is_some_and(is_serving)
    }

    /// Returns the error for the client. If `error` is a timeout that an overload explains, that is `overloaded`, unless
    /// the request may have had an effect.
    pub(super) fn report_error(&self, permit: &Permit, collection: &str, error: Error) -> Error {
        let Self { member, deadline, .. } = *self;
        if !matches!(error.code, ErrorCode::ShardsUnreachable | ErrorCode::NoQuorum | ErrorCode::OutcomeUnknown)
            || member.runtime.now() < deadline
            || member.multiraft.is_resuming()
        {
            return error;
        }
        let has_live_majorities = self.has_live_majorities(collection, &error);
        let is_overload = match member.multiraft.is_network_congested() {
            // Live nodes may seem dead, so the timeout counts in any case.
            true => permit.record_timeout(Bottleneck::Network) && has_live_majorities,
            false => has_live_majorities && permit.record_timeout(Bottleneck::Nodes),
        };
        if is_overload && error.code != ErrorCode::OutcomeUnknown {
            return Error::new(ErrorCode::Overloaded, "the request has waited for overloaded nodes until its deadline");
        }
        error
    }

    /// Returns whether every group that may have caused `error` has a live majority.
    fn has_live_majorities(&self, collection: &str, error: &Error) -> bool {
        let member = self.member;
        let Some(entry) = member.catalog.find_by_name_or_alias(collection) else { return false };
        let shard_map = &entry.routes.shard_map;
        let has_live_majority = |shard| member.coordinator.has_live_majority(entry.routes.get_group(shard));
        if error.unreachable_shards.is_empty() {
            return member.coordinator.has_live_majority(&member.metadata_route)
                && shard_map.iter_shards().all(has_live_majority);
        }
        error.unreachable_shards.iter().all(|shard| shard_map.has_shard(*shard) && has_live_majority(*shard))
    }
}
