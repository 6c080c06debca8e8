//! The operations of the public interface.

mod aliases;
mod capacity;
mod cluster;
mod collections;
mod data;
mod deleted_versions;
mod deletions;
mod documents;
mod foreign_tokens;
mod key_copies;
mod keys;
mod progress;
mod reindex;
mod requests;
mod restores;
mod roles;
mod shard_changes;
mod shard_loads;
mod splits;
mod synonyms;
mod text_settings;
mod timeouts;
mod upgrade;

use std::future::Future;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_admission::{Access, Permit};
use raftsearch_context::CollectionEntry;
use raftsearch_coordinator::{CollectionRoutes, is_fenced};
use raftsearch_metadata::{ClusterState, Phase};
use raftsearch_model::{DocumentKey, Error, ErrorCode, LogIndex, Result};
use raftsearch_multiraft::{GroupId, ReplicaHandle};
use raftsearch_runtime::Instant;

pub use self::progress::RequestProgress;
pub use self::requests::RequestScope;
use crate::Node;
use crate::member::Member;

/// The timeout of a request that changes or describes collections or nodes.
const ADMINISTRATION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a request that has an answer already waits for newer metadata.
const OPTIONAL_SYNC_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a fenced request waits for a switch before it checks whether this node's metadata is current.
const SWITCH_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const STARTUP_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const FENCE_BACKOFF: Duration = Duration::from_millis(5);
const SYNC_BACKOFF: Duration = Duration::from_millis(20);
const NO_METADATA_CAUSE: &str = "the node cannot reach a majority of the metadata group";
const LATE_METADATA_CAUSE: &str = "the node has not received a timely answer of the metadata group";
const NOT_JOINED_CAUSE: &str = "the node has not joined its cluster yet";

fn create_unavailable_error(access: Access, cause: &str) -> Error {
    match access {
        Access::Read => Error::new(ErrorCode::NoQuorum, cause),
        Access::Write => Error::new(ErrorCode::NoQuorum, format!("{cause}; the write was not applied")),
    }
}

/// A request in progress on a node that has joined its cluster.
#[derive(Clone, Copy)]
struct Context<'a> {
    member: &'a Member,
    scope: &'a RequestScope,
    /// The caller of a request that records several results, and has passed [`Context::check_share`] before the first.
    admitted_caller: Option<&'a str>,
    access: Access,
    deadline: Instant,
}

impl Node {
    /// Like [`Node::begin_cluster_request`], for a request whose answer depends on the metadata.
    async fn begin_request(&self, access: Access, timeout: Duration) -> Result<Context<'_>> {
        let context = self.begin_cluster_request(access, timeout).await?;
        if !context.member.serves_clients() {
            Box::pin(context.check_cluster_version()).await?;
        }
        context.check_metadata_undisputed()
    }

    /// Sets the `timeout` of the current request, and waits until the node has joined its cluster.
    async fn begin_cluster_request(&self, access: Access, timeout: Duration) -> Result<Context<'_>> {
        let (now, is_write) = (self.0.runtime.now(), matches!(access, Access::Write));
        let mut progress = RequestProgress { timeout: Some(timeout), ..RequestProgress::get_current(now) };
        progress.may_have_effect |= is_write;
        RequestProgress::update_current(|_| progress);
        let context = self.create_context(access, progress.compute_deadline()).await?;
        if is_write && now >= context.deadline {
            let message = "the deadline passed before the write could start; it was not applied";
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(context)
    }

    async fn create_context(&self, access: Access, deadline: Instant) -> Result<Context<'_>> {
        let member = match self.0.member.get() {
            Some(member) => member,
            None => Box::pin(self.wait_until_joined(access, deadline)).await?,
        };
        Ok(Context { member, scope: &self.1, admitted_caller: None, access, deadline })
    }

    /// Fails at `deadline`, or as soon as the start-up reports that it waits for other nodes.
    async fn wait_until_joined(&self, access: Access, deadline: Instant) -> Result<&Member> {
        let runtime = &self.0.runtime;
        let cause = loop {
            let check_time = deadline.min(runtime.now() + STARTUP_CHECK_INTERVAL);
            if let Ok(member) = runtime.timeout_at(check_time, self.0.member.wait()).await {
                return Ok(member);
            }
            match self.0.startup_wait_cause.get_description() {
                Some(cause) => break format!("{NOT_JOINED_CAUSE}: {cause}"),
                None if check_time == deadline => break NOT_JOINED_CAUSE.to_owned(),
                None => {}
            }
        };
        Err(create_unavailable_error(access, &cause))
    }
}

impl<'a> Context<'a> {
    /// Fails if the cluster version is still below [`FormatVersion::OLDEST_SERVED`] after an attempt to update the catalog.
    async fn check_cluster_version(&self) -> Result<()> {
        self.try_sync_catalog().await;
        let create_error = || create_unavailable_error(self.access, crate::upgrade::UPGRADE_REQUIRED_CAUSE);
        self.member.serves_clients().then_some(()).ok_or_else(create_error)
    }

    /// Learns whether the cluster version has risen. It decides what a text condition matches, so no search may guess it.
    async fn confirm_cluster_version(&self) -> Result<()> {
        let is_synced = self.retry_sync(|| self.member.join_catalog_sync(self.deadline)).await;
        is_synced
            .then_some(())
            .ok_or_else(|| self.describe_metadata_failure(" to learn whether the cluster version has risen"))
    }

    fn check_metadata_undisputed(self) -> Result<Self> {
        if self.member.is_metadata_disputed.load(std::sync::atomic::Ordering::Relaxed) {
            let cause = "the node's metadata differs from another node's, and no majority shows which is right";
            return Err(create_unavailable_error(self.access, cause));
        }
        Ok(self)
    }

    async fn admit_request(&self, collection: &str, tenant: &str) -> Result<Permit<'a>> {
        self.member
            .admission
            .admit_request(self.member.get_first_group(collection), tenant, self.access, self.deadline)
            .await
    }

    /// Brings the catalog up to date, or fails.
    async fn sync_catalog(&self) -> Result<()> {
        let is_synced = self.retry_sync(|| self.member.sync_catalog(self.deadline)).await;
        is_synced.then_some(()).ok_or_else(|| self.create_metadata_error())
    }

    /// Returns whether `sync` succeeds. It fails before the deadline only for lack of a majority, so it is repeated while this
    /// node sees one, as it does if a peer has reconnected meanwhile.
    async fn retry_sync<F: Future<Output = bool>>(&self, sync: impl Fn() -> F) -> bool {
        let runtime = &self.member.runtime;
        while !sync().await {
            if runtime.now() >= self.deadline || !self.has_metadata_leader() {
                return false;
            }
            runtime.clock.sleep_until(self.deadline.min(runtime.now() + SYNC_BACKOFF)).await;
        }
        true
    }

    /// Waits until a restart of this node would keep the catalog through `index`, because searches use its synonyms and
    /// field weights without asking the metadata group.
    async fn persist_catalog(&self, index: LogIndex) -> Result<()> {
        let Self { member, deadline, .. } = *self;
        let code = if matches!(self.access, Access::Write) { ErrorCode::OutcomeUnknown } else { ErrorCode::Overloaded };
        let result = member.runtime.timeout_at(deadline, member.persist_catalog(index)).await;
        result.map_err(|_| Error::new(code, "the node's disk has not stored the committed metadata by the deadline"))
    }

    /// Brings the catalog up to date if that is quick. Returns whether it was.
    async fn try_sync_catalog(&self) -> bool {
        self.member.sync_catalog(self.deadline.min(self.member.runtime.now() + OPTIONAL_SYNC_TIMEOUT)).await
    }

    fn create_metadata_error(&self) -> Error {
        self.describe_metadata_failure("")
    }

    /// Returns whether this node sees a leader and a majority of the metadata group.
    fn has_metadata_leader(&self) -> bool {
        let has_leader = |handle: Arc<ReplicaHandle>| handle.get_leader().is_some() && !handle.lacks_majority();
        self.member.multiraft.get_replica(GroupId::METADATA).is_some_and(has_leader)
            && self.member.coordinator.has_live_majority(&self.member.metadata_route)
    }

    /// Returns the error of a failed read of the metadata, whose message ends with `purpose`. It names a missing majority
    /// only if this node sees none, or no leader.
    fn describe_metadata_failure(&self, purpose: &str) -> Error {
        if self.has_metadata_leader() {
            let error = create_unavailable_error(self.access, &format!("{LATE_METADATA_CAUSE}{purpose}"));
            return Error { code: ErrorCode::Overloaded, ..error };
        }
        create_unavailable_error(self.access, &format!("{NO_METADATA_CAUSE}{purpose}"))
    }

    /// Runs `action` on the collection called `name`. The catalog may be out of date, so an unknown name, or a result
    /// that `may_be_outdated`, is checked against the metadata group, and `action` runs again if the name has moved on.
    /// An alias is resolved only after that check. A request that a reindex has fenced waits for the end of the switch.
    async fn run_on_collection<T, F: Future<Output = Result<T>>>(
        &self,
        name: &str,
        may_be_outdated: impl Fn(&T) -> bool,
        action: impl Fn(Arc<CollectionEntry>) -> F,
    ) -> Result<T> {
        let catalog = &self.member.catalog;
        let mut entry = match catalog.find_by_name(name) {
            Some(entry) => entry,
            None => {
                if !Box::pin(self.retry_sync(|| self.member.join_catalog_sync(self.deadline))).await {
                    return Err(self.create_metadata_error());
                }
                catalog.find_by_name_or_alias(name).ok_or_else(|| create_not_found_error(name))?
            }
        };
        loop {
            let (version, id) = (catalog.get_cluster_version(), entry.routes.id);
            let result = action(entry.clone()).await;
            if !result.as_ref().map_or_else(depends_on_collection, &may_be_outdated) {
                return result;
            }
            let (id_limit, role_index) = (entry.routes.shard_map.get_id_limit(), entry.routes.generation.roles.index);
            if is_fenced(&result) {
                entry = match Box::pin(self.wait_for_split(name, &entry.routes)).await? {
                    Some(entry) => entry,
                    None => Box::pin(self.wait_for_successor(name, &entry.routes)).await?,
                };
                continue;
            }
            if !self.try_sync_catalog().await {
                // A shard does not confirm the cluster version, which may have risen.
                let needs_later_version = result.as_ref().is_err_and(Error::is_version_refusal);
                if !needs_later_version && Box::pin(self.is_confirmed_by_shard(&entry)).await {
                    return result;
                }
                if !self.retry_sync(|| self.member.sync_catalog(self.deadline)).await {
                    let refusal = result.err().map(|error| format!(" ({error})")).unwrap_or_default();
                    return Err(
                        self.describe_metadata_failure(&format!(" to confirm that the request is invalid{refusal}"))
                    );
                }
            }
            entry = catalog.find_by_name_or_alias(name).ok_or_else(|| create_not_found_error(name))?;
            let was_refused_by_version = result.is_err() && version < catalog.get_cluster_version();
            let routes = &entry.routes;
            if (routes.id, routes.shard_map.get_id_limit(), routes.generation.roles.index) == (id, id_limit, role_index)
                && !was_refused_by_version
            {
                return result;
            }
        }
    }

    /// Returns whether a shard of `entry` serves a linearizable read. None does once other shards have taken its name.
    /// It would not show a promotion.
    async fn is_confirmed_by_shard(&self, entry: &CollectionEntry) -> bool {
        if entry.routes.has_standby() {
            return false;
        }
        let deadline = self.deadline.min(self.member.runtime.now() + OPTIONAL_SYNC_TIMEOUT);
        let result = self.member.coordinator.get_document(&entry.routes, &DocumentKey::new("", ""), deadline).await;
        result.is_err_and(|error| error.code == ErrorCode::NotFound)
    }

    /// Returns the entry on which to repeat a request that the shards of `fenced_routes` have refused.
    async fn wait_for_successor(&self, name: &str, fenced_routes: &CollectionRoutes) -> Result<Arc<CollectionEntry>> {
        let (Self { member, deadline, .. }, fenced_id) = (*self, fenced_routes.id);
        let is_switching = |state: &ClusterState| {
            let mut reindexes = state.reindexes.values();
            reindexes
                .any(|it| [it.source, it.target].contains(&fenced_id) && !matches!(it.phase, Phase::Copying { .. }))
        };
        // During a switch, the next step reaches the catalog by itself. Asking for it would only add load.
        let retry_time = deadline.min(member.runtime.now() + SWITCH_RETRY_INTERVAL);
        let mut is_waiting = false;
        loop {
            let (state, entry) = (member.catalog.get_state(), member.catalog.find_by_name_or_alias(name));
            match entry {
                Some(entry) if is_waiting && !is_switching(&state) => return Ok(entry),
                Some(entry) if entry.routes.id != fenced_id && entry.routes.name == name => return Ok(entry),
                _ if !is_switching(&state) || member.runtime.now() >= retry_time => break,
                _ => member.wait_for_metadata_change(state.index, retry_time).await,
            }
            is_waiting = true;
        }
        if !self.try_sync_catalog().await {
            member.follow_remote_splits(fenced_routes, deadline).await;
            if let Some(entry) = self.find_split_entry(name, fenced_routes) {
                return Ok(entry);
            }
            let state = member.catalog.get_state();
            // A call that the request's deadline has ended shows nothing about the metadata group.
            let is_late = member.runtime.now() >= deadline;
            let cause = match state.iter_splits(fenced_id).find(|split| !split.is_routed) {
                Some(split) if is_late => {
                    format!(
                        "shard {} of collection \"{name}\" has not finished its split by the deadline",
                        split.parent
                    )
                }
                _ if is_late && is_switching(&state) => {
                    format!("collection \"{name}\" has not finished the switch of its reindex by the deadline")
                }
                _ => {
                    self.sync_catalog().await?;
                    return member.catalog.find_by_name_or_alias(name).ok_or_else(|| create_not_found_error(name));
                }
            };
            return Err(create_unavailable_error(self.access, &cause));
        }
        let entry = member.catalog.find_by_name_or_alias(name).ok_or_else(|| create_not_found_error(name))?;
        if entry.routes.id == fenced_id && !is_waiting {
            // A shard lifts its fence a moment after the metadata has aborted the switch.
            member.runtime.clock.sleep_until(deadline.min(member.runtime.now() + FENCE_BACKOFF)).await;
        }
        Ok(entry)
    }
}

/// Whether a request that failed with `error` had no effect, and might succeed on a newer collection of its name.
fn depends_on_collection(error: &Error) -> bool {
    matches!(
        error.code,
        ErrorCode::InvalidRequest
            | ErrorCode::InvalidToken
            | ErrorCode::CollectionNotFound
            | ErrorCode::CursorExpired
            | ErrorCode::NotPrimary
    )
}

fn create_not_found_error(name: &str) -> Error {
    let cause = raftsearch_model::parse_write_name(name).map_or(String::new(), |(name, _)| {
        format!(": the follower or the restore job has ended, the collection has left it, or alias \"{name:.128}\" no longer names it")
    });
    Error::new(ErrorCode::CollectionNotFound, format!("collection \"{name:.128}\" does not exist{cause}"))
}
