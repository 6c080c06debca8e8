//! Discards the files and the log that precede a collection's purge entries.

use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use raftsearch_context::{CollectionEntry, LocalReplica, MemberContext};
use raftsearch_coordinator::protocol::{LeaderAction, Response};
use raftsearch_coordinator::{CollectionRoutes, GroupRoute};
use raftsearch_index::View;
use raftsearch_metadata::Collection;
use raftsearch_model::{CollectionId, EPOCH_SHIFT, LogIndex, ShardId};
use raftsearch_multiraft::{GroupId, ReplicaHandle};
use raftsearch_runtime::{Instant, SpaceLevel};
use raftsearch_shard::Command;

use super::Service;
use crate::background::remove_dropped_groups;

const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// For this long after its start, a node waits for the metadata and for its replicas instead of failing a purge.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const START_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A round that takes this long checks whether its replicas lack space.
const SPACE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that is being emptied refuses entries and files for at most this long, and then accepts them for as long.
const EMPTYING_TIMEOUT: Duration = Duration::from_secs(10);
/// While the change feed has had a reader within [`FEED_ACTIVITY_WINDOW`], a purge leaves it this long to read the
/// deletions whose keys it then erases, but at most a third of its time.
const FEED_GRACE_PERIOD: Duration = Duration::from_secs(10);
const FEED_ACTIVITY_WINDOW: Duration = Duration::from_secs(60);

impl Service {
    /// `indexes` has the log index of each shard's purge entry.
    pub(super) async fn purge_replicas(
        &self,
        first_group: u64,
        indexes: &[LogIndex],
        is_final: bool,
        deadline: Instant,
    ) -> Response {
        let mut awaited = String::new();
        let start = self.runtime.now();
        let entry = match self.find_purged_entry(first_group, indexes.len(), deadline).await {
            Ok(entry) => entry,
            Err(error) => return Response::Purge(Err(format!("{error:#}"))),
        };
        // A generation that the current metadata lacks is dropped, and `remove_dropped_groups` removes its files.
        let routes = entry.as_ref().map(|entry| entry.routes.clone());
        let name = entry.as_ref().map(|entry| entry.routes.name.clone());
        // The cursors of shards that a reindex has replaced have expired, so they have no reader to wait for.
        let entry = entry.filter(|entry| !entry.routes.generation.is_retired);
        let last_feed_read = entry.and_then(|entry| {
            // The previous process may have served a reader until its end.
            let has_reader = self.catalog.get_state().read_feeds.contains(&entry.routes.id);
            entry.routes.get_last_feed_read().or(has_reader.then_some(self.start_time))
        });
        if !is_final && last_feed_read.is_some_and(|time| time + FEED_ACTIVITY_WINDOW > start) {
            self.runtime.sleep(FEED_GRACE_PERIOD.min((deadline - start) / 3)).await;
        }
        let purge = async |awaited: &mut String| {
            *awaited = "the metadata, and the removal of dropped shards".into();
            self.purge_dropped_collections(name.as_deref().filter(|_| is_final), deadline).await?;
            // Below that version, the parents of splits have files that this purge would not wait for.
            ensure!(self.catalog.get_state().removes_parents(), "its metadata is below cluster version 5");
            let Some(routes) = &routes else {
                return if is_final { self.finish_purge(first_group, Vec::new()).await } else { Ok(true) };
            };
            let handles = self.wait_for_rewrites(routes, indexes, is_final, awaited).await?;
            if !is_final {
                *awaited = "the removal of the combined index".into();
                self.remove_combined_index(first_group).await;
                return Ok(true);
            }
            *awaited = "the checkpoints that truncate the log".into();
            self.finish_purge(first_group, handles).await
        };
        let mut entries = Vec::from_iter(routes.iter().flat_map(|routes| {
            routes.shard_map.iter_shards().filter_map(|shard| {
                let index = routes.shard_map.iter_ancestry(shard).find_map(|(it, _)| indexes.get(it as usize))?;
                Some((GroupId(routes.shard_map.get_group(shard)), *index))
            })
        }));
        if is_final {
            self.add_emptied_replicas(&mut entries);
        }
        let attempts = async {
            let mut retry_times = vec![start; entries.len()];
            loop {
                // A replica that is emptied during an attempt fails it.
                let is_emptying = entries.iter().zip(&retry_times).any(|(&(group, index), &retry_time)| {
                    self.runtime.now() < retry_time && !self.multiraft.is_replica_emptied(group, index)
                });
                tokio::select! {
                    biased;
                    () = self.empty_replicas_without_space(&entries, &mut retry_times, deadline) => {}
                    result = purge(&mut awaited) => match result {
                        Err(_) if is_emptying => self.runtime.sleep(BUILD_POLL_INTERVAL).await,
                        Ok(false) => self.runtime.sleep(BUILD_POLL_INTERVAL).await,
                        result => break result.map(drop),
                    },
                }
            }
        };
        let result = self.runtime.timeout_at(deadline, attempts).await;
        if is_final {
            entries.iter().for_each(|&(group, index)| self.multiraft.end_emptying(group, index));
        }
        let result = result.unwrap_or_else(|_| Err(anyhow!("the deadline passed while waiting for {awaited}")));
        Response::Purge(result.map_err(|error| format!("{error:#}")))
    }

    /// Waits until the local replicas have applied their entries of `indexes`, and have removed the files that these replace.
    /// Returns those replicas. The children of a shard that is split meanwhile continue its log, and take its place.
    async fn wait_for_rewrites(
        &self,
        routes: &CollectionRoutes,
        indexes: &[LogIndex],
        is_final: bool,
        awaited: &mut String,
    ) -> anyhow::Result<Vec<Arc<ReplicaHandle>>> {
        // A child is visited after its parent, from which it may yet be derived.
        let shards = (0..routes.shard_map.get_id_limit() as ShardId).zip(indexes.iter().copied());
        let mut pending = Vec::from_iter(shards.filter(|&(shard, _)| routes.shard_map.get_parent(shard).is_none()));
        let (mut handles, mut deferred) = (Vec::new(), Vec::new());
        while let Some((shard, index)) = pending.pop() {
            let state = self.catalog.get_state();
            // `remove_dropped_groups` removes the files of a generation that the metadata lacks.
            let Some(collection) = state.find_generation(routes.id) else { break };
            let (shard_map, is_known) = (&collection.shard_map, collection.shards.len() >= indexes.len());
            *awaited = format!("the split of shard {shard}, which needs a majority of each new shard");
            let is_finished = if !is_known || shard as usize >= collection.shards.len() {
                false
            } else if !state.is_unplaced_parent(GroupId(shard_map.get_group(shard))) {
                self.wait_for_rewrite(collection, shard, index, is_final, &mut handles, awaited).await?
            } else {
                self.discard_deleted_parent(collection, shard).await?
            };
            if is_finished {
                pending.extend(
                    shard_map
                        .find_children(shard)
                        .into_iter()
                        .flatten()
                        .map(|child| (child, indexes.get(child as usize).copied().unwrap_or(index))),
                );
            } else {
                // The other shards go first, because further splits would otherwise always be ahead.
                deferred.push((shard, index));
            }
            if pending.is_empty() && !deferred.is_empty() {
                self.runtime.sleep(BUILD_POLL_INTERVAL).await;
                pending.append(&mut deferred);
            }
        }
        Ok(handles)
    }

    /// Waits until the local replica of `shard` has applied `index`, and has removed the files that this replaces. Adds that
    /// replica to `handles`. Returns false if it has been split or replaced, so that the caller has to check again.
    async fn wait_for_rewrite(
        &self,
        collection: &Collection,
        shard: ShardId,
        index: LogIndex,
        is_final: bool,
        handles: &mut Vec<Arc<ReplicaHandle>>,
        awaited: &mut String,
    ) -> anyhow::Result<bool> {
        let group = GroupId(collection.shard_map.get_group(shard));
        let split_description = std::mem::replace(awaited, format!("the purge entry of shard {shard}"));
        let Some(replica) = self.wait_for_purge_entry(group, index).await? else {
            return Ok(!self.catalog.get_state().is_unplaced_parent(group));
        };
        let handle = Arc::downgrade(&replica.handle);
        // A replica that was opened after the first round repeats the rewrites.
        let is_rewritten =
            is_final && self.rewritten_replicas.lock().remove(&group).is_some_and(|earlier| earlier.ptr_eq(&handle));
        *awaited = format!("shard {shard} to rewrite its segments and remove the old files");
        // A removed or replaced replica never finishes its rewrites.
        while !is_rewritten && !replica.handle.is_closed() && replica.reader.get_view().has_lingering_files() {
            self.evict_older_views((collection.first_group, shard), &replica.reader.get_view());
            self.runtime.sleep(BUILD_POLL_INTERVAL).await;
        }
        // The checkpoint of a later split has none of the old files, but that of an earlier one may.
        if replica.handle.is_closed() || replica.reader.get_split().is_some() {
            *awaited = split_description;
            return Ok(false);
        }
        if !is_final {
            self.rewritten_replicas.lock().insert(group, handle);
        }
        handles.push(replica.handle);
        Ok(true)
    }

    /// Returns false until the split of `parent` has ended and this node has deleted its replica. Then removes what
    /// is left of it, and fetches no snapshot of it any more.
    async fn discard_deleted_parent(&self, collection: &Collection, parent: ShardId) -> anyhow::Result<bool> {
        let group = GroupId(collection.shard_map.get_group(parent));
        let is_deleted = || {
            self.multiraft.get_replica(group).is_none() && self.catalog.get_committed_state().is_obsolete_parent(group)
        };
        if is_deleted() {
            let next_epoch_index = (collection.shards[parent as usize].get_epoch() + 1) << EPOCH_SHIFT;
            self.multiraft.discard_unused_files(group, next_epoch_index).await?;
            self.rewritten_replicas.lock().remove(&group);
            self.evict_views(|owner, _| owner == (collection.first_group, parent));
        }
        Ok(is_deleted())
    }

    /// Every view that a later combined index is built from follows the purge entries.
    async fn remove_combined_index(&self, first_group: u64) {
        let find_index = || self.get_replicas(first_group).ok().and_then(|replicas| replicas.combined.clone());
        // A split replaces the index by one that shares its list of files.
        while let Some(combined) = find_index() {
            let _suspension = combined.suspend();
            while find_index().is_none_or(|current| Arc::ptr_eq(&current, &combined)) {
                if !combined.has_files() {
                    return;
                }
                self.runtime.sleep(BUILD_POLL_INTERVAL).await;
            }
        }
    }

    /// Returns the generation that `first_group` names, with at least `id_limit` shard ids, or `None` if the current metadata lacks it.
    async fn find_purged_entry(
        &self,
        first_group: u64,
        id_limit: usize,
        deadline: Instant,
    ) -> anyhow::Result<Option<Arc<CollectionEntry>>> {
        let find_entry = || self.catalog.snapshot.load().entries.get(&first_group).cloned();
        if find_entry().is_none_or(|entry| entry.routes.shard_map.get_id_limit() < id_limit) {
            self.wait_for_current_metadata(deadline).await?;
        }
        Ok(find_entry())
    }

    /// A node that has just started may answer its peers before it has reached the metadata leader.
    async fn wait_for_current_metadata(&self, deadline: Instant) -> anyhow::Result<Arc<MemberContext>> {
        let last_attempt_time = deadline.min(self.start_time + START_TIMEOUT);
        loop {
            let is_starting = self.runtime.now() < last_attempt_time;
            match self.member.get().and_then(Weak::upgrade) {
                Some(member) if member.sync_catalog(deadline).await => return Ok(member),
                Some(_) => ensure!(is_starting, "it cannot get the current metadata"),
                None => ensure!(is_starting, "the node is stopping"),
            }
            self.runtime.sleep(START_POLL_INTERVAL).await;
        }
    }

    /// Adds to `entries` the next log index of each damaged replica of another collection whose snapshot does not fit. No
    /// checkpoint truncates its log, which keeps the WAL from being released if it does not fit there twice.
    fn add_emptied_replicas(&self, entries: &mut Vec<(GroupId, LogIndex)>) {
        for group in self.multiraft.list_groups() {
            if group != GroupId::METADATA
                && self.multiraft.is_snapshot_blocked(group)
                && entries.iter().all(|entry| entry.0 != group)
                && let Some(handle) = self.multiraft.get_replica(group).filter(|handle| handle.is_damaged())
            {
                entries.push((group, handle.get_last_term_and_index().1 + 1));
            }
        }
    }

    /// Completes once it has begun to empty any replicas of `entries`, and advances their `retry_times`.
    async fn empty_replicas_without_space(
        &self,
        entries: &[(GroupId, LogIndex)],
        retry_times: &mut [Instant],
        deadline: Instant,
    ) {
        let mut has_begun = false;
        while !has_begun {
            self.runtime.sleep(SPACE_POLL_INTERVAL).await;
            let Some(member) = self.member.get().and_then(Weak::upgrade) else { continue };
            let now = self.runtime.now();
            for (&(group, index), retry_time) in entries.iter().zip(&mut *retry_times) {
                if now < *retry_time
                    || !self.must_empty_replica(&member, group)
                    || self.multiraft.is_replica_emptied(group, index)
                {
                    continue;
                }
                (has_begun, *retry_time) = (true, now + 2 * EMPTYING_TIMEOUT);
                self.multiraft.begin_emptying(group, index, deadline.min(now + EMPTYING_TIMEOUT));
                // The replica may have stored the entry at `index`, and is emptied only once it lacks a committed one.
                let member = member.clone();
                self.runtime.spawn(async move {
                    let action = LeaderAction::Propose(Command::Purge.encode());
                    member.coordinator.call_leader(&GroupRoute::new(group.0), action, deadline).await.ok();
                });
            }
        }
    }

    /// Returns whether the local replica of `group` lacks the space for a purge, while a majority of others is healthy.
    fn must_empty_replica(&self, member: &MemberContext, group: GroupId) -> bool {
        let Some(handle) = self.multiraft.get_replica(group) else { return false };
        let (space, degraded_nodes) =
            (member.config.tuning.index.disk_budget.get_status(), self.multiraft.list_degraded_nodes());
        let has_other_quorum = handle.get_configuration().has_quorum(|voter| {
            voter.node != member.config.id
                && self.multiraft.is_node_alive(voter.node)
                && !degraded_nodes.contains(&voter.node)
        });
        let is_exhausted = space.level == SpaceLevel::Exhausted;
        let is_blocked = !handle.is_ready() && (is_exhausted || self.multiraft.is_snapshot_blocked(group));
        let is_failing = is_exhausted || self.multiraft.get_problems().failing_checkpoint_groups.contains(&group);
        // A rewrite and a checkpoint may each take the replica's size.
        let is_too_large =
            |replica: LocalReplica| 2 * replica.reader.get_view().estimate_garbage().1 > space.free_bytes;
        has_other_quorum && (is_blocked || is_failing && LocalReplica::new(handle).is_some_and(is_too_large))
    }

    /// Removes all files of the groups that the current metadata has dropped, such as those of a cancelled reindex, and
    /// with `name` all documents of dropped collections. Of the unfinished drops, it awaits only those of that name.
    async fn purge_dropped_collections(&self, name: Option<&str>, deadline: Instant) -> anyhow::Result<()> {
        let member = self.wait_for_current_metadata(deadline).await?;
        remove_dropped_groups(&member).await?;
        let Some(name) = name else { return Ok(()) };
        let snapshot = self.catalog.snapshot.load_full();
        for generation in snapshot.state.collections.values() {
            if (generation.name == name || !generation.is_dropping)
                && snapshot.state.is_retained(generation)
                && let Some(entry) = snapshot.entries.get(&generation.first_group)
            {
                self.purge_retained_generation(generation, entry).await?;
            }
        }
        while self.catalog.has_closed_index_files() {
            self.runtime.sleep(BUILD_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until the empty shards that remain of a dropped collection for an alias's retries need no earlier file.
    /// The purge of the log then removes those files.
    async fn purge_retained_generation(&self, generation: &Collection, entry: &CollectionEntry) -> anyhow::Result<()> {
        self.catalog.close_combined_index(entry);
        let (first_group, shard_map) = (entry.routes.first_group, &entry.routes.shard_map);
        for (shard, group) in (0..).zip(shard_map.iter_groups().map(GroupId)) {
            while self.catalog.get_state().is_unplaced_parent(group)
                && !self.discard_deleted_parent(generation, shard).await?
            {
                self.runtime.sleep(BUILD_POLL_INTERVAL).await;
            }
            while let Some(handle) = self.multiraft.get_replica(group) {
                if let Some(replica) = LocalReplica::new(handle).filter(|replica| replica.reader.is_dropped()) {
                    self.evict_older_views((first_group, shard), &replica.reader.get_view());
                    if !replica.reader.get_view().has_lingering_files() {
                        break;
                    }
                }
                self.runtime.sleep(BUILD_POLL_INTERVAL).await;
            }
            self.multiraft.discard_unused_files(group, 0).await?;
        }
        let bounds = shard_map.get_group_bounds();
        self.multiraft.checkpoint_groups(GroupId(bounds.start)..GroupId(bounds.end)).await
    }

    /// Returns the local replica of `group` once it has applied `index`, and no snapshot before `index` is left. A replica
    /// without space gives up its files instead.
    async fn wait_for_purge_entry(&self, group: GroupId, index: LogIndex) -> anyhow::Result<Option<LocalReplica>> {
        let is_emptied = || self.multiraft.is_replica_emptied(group, index);
        let wait_until_applied = async || loop {
            let Some(handle) = self.multiraft.get_replica(group).filter(|_| !is_emptied()) else { return Ok(None) };
            let poll_time = self.runtime.now() + BUILD_POLL_INTERVAL;
            let Ok(result) = self.runtime.timeout_at(poll_time, handle.wait_until_applied(index)).await else {
                continue;
            };
            if result.is_ok() {
                return LocalReplica::new(handle).map(Some).with_context(|| format!("group {group} is no shard"));
            }
            ensure!(
                self.multiraft.is_snapshot_blocked(group) || handle.is_closed(),
                "the replica of group {group} is damaged or halted"
            );
            self.runtime.sleep(BUILD_POLL_INTERVAL).await;
        };
        // A transfer that the replica needs ends first. Otherwise each repetition of the purge would restart it.
        wait_until_applied().await?;
        if !is_emptied() {
            self.multiraft.discard_unused_files(group, index).await?;
        }
        wait_until_applied().await
    }

    /// `handles` has the replicas of the generation `first_group` whose rewrites have finished. Returns false if a snapshot
    /// has replaced one of them meanwhile, so that the caller has to wait for the rewrites of its successor.
    async fn finish_purge(&self, first_group: u64, mut handles: Vec<Arc<ReplicaHandle>>) -> anyhow::Result<bool> {
        // Earlier rounds have cleared the shards that a reindex has replaced, but this node may have restarted since.
        let routes = self.catalog.snapshot.load().entries.get(&first_group).map(|entry| entry.routes.clone());
        for retired in routes.iter().flat_map(|routes| &routes.generation.retired_routes) {
            let retired_groups = retired.shard_map.iter_shards().map(|shard| retired.shard_map.get_group(shard));
            for handle in retired_groups.filter_map(|group| self.multiraft.get_replica(GroupId(group))) {
                while !handle.is_ready() && self.runtime.now() < self.start_time + START_TIMEOUT {
                    self.runtime.sleep(START_POLL_INTERVAL).await;
                }
                ensure!(handle.is_ready(), "the replica of group {} is not ready", handle.get_group());
                handles.push(handle);
            }
        }
        let bounds = routes.as_ref().map_or(first_group..first_group, |it| it.shard_map.get_group_bounds());
        self.multiraft.purge_log(GroupId(bounds.start)..GroupId(bounds.end)).await?;
        let state = self.catalog.get_state();
        for handle in handles {
            if handle.is_closed() && state.is_unplaced_parent(handle.get_group()) {
                continue;
            }
            ensure!(!handle.is_damaged(), "the replica of group {} is damaged", handle.get_group());
            if handle.is_closed() {
                ensure!(!self.multiraft.is_stopping(), "the node is stopping");
                return Ok(false);
            }
        }
        if let Some(routes) = routes {
            self.discard_files_of_splits(routes.id).await?;
        }
        // It may be the last copy of other data, so the operator decides.
        let paths = self.multiraft.get_identity().list_quarantines().await?;
        ensure!(paths.is_empty(), "first delete its quarantined data, {paths:?}");
        Ok(true)
    }

    /// Removes what the splits of the generation `id` have left during a purge: the files of parents that are being deleted, and
    /// the links for children that do not exist. Links that are made from now on are to checkpoints without old files.
    async fn discard_files_of_splits(&self, id: CollectionId) -> anyhow::Result<()> {
        let groups = self.multiraft.list_stored_groups().await?;
        let state = self.catalog.get_state();
        let Some(shard_map) = state.find_generation(id).map(|it| &it.shard_map) else { return Ok(()) };
        for group in groups.into_iter().filter(|&group| self.multiraft.get_replica(group).is_none()) {
            let is_reserved = state.iter_splits(id).any(|it| (it.first_group..it.first_group + 2).contains(&group.0));
            if is_reserved || shard_map.find_group_shard(group.0).is_some() || state.is_group_dropped(group) {
                self.multiraft.discard_unused_files(group, 0).await?;
            }
        }
        Ok(())
    }

    /// Ends the exports and evicts the pins that keep files of a shard on disk which its `current` view lacks.
    fn evict_older_views(&self, owner: (u64, ShardId), current: &View) {
        self.evict_views(|other, view| other == owner && view.retains_replaced_files(current));
    }

    /// Ends the exports and evicts the pins for whose first group, shard and view `predicate` holds.
    fn evict_views(&self, predicate: impl Fn((u64, ShardId), &View) -> bool) {
        let is_evicted = |collection, shard, view: &View| predicate((collection, shard), view);
        self.exports.evict(is_evicted);
        self.pins.evict(self.runtime.now(), is_evicted);
    }
}
