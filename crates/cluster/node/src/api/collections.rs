//! Creates, describes and drops collections.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_analyzer::Analyzer;
use raftsearch_context::{CollectionEntry, MemberContext};
use raftsearch_coordinator::CollectionRoutes;
use raftsearch_metadata::{ClusterState, Collection, Command, RoleCommand, check_equal_settings, plan_collection};
use raftsearch_model::{
    CollectionId, CollectionInfo, CollectionRequest, CollectionSettings, Error, ErrorCode, FormatVersion, ReplicaState,
    Result, ShardStatus, ShardTransition, check_collection_name,
};

use super::requests::create_committed_error;
use super::{ADMINISTRATION_TIMEOUT, Access, Context, create_not_found_error};
use crate::Node;

/// A digest reads all of a replica's data.
const DIGEST_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a creation waits for the followers after every shard has a leader.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// Creates a collection, and returns once every shard accepts writes.
    pub async fn create_collection(&self, name: &str, request: CollectionRequest) -> Result<CollectionSettings> {
        check_collection_name(name)?;
        request.check()?;
        Analyzer::new(&request.analyzer, Analyzer::CURRENT_VERSION)?;
        let context = self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let planned_settings = context.commit_creation(name, request).await?;
        let wait_for_leaders = |entry: Arc<CollectionEntry>| async move {
            context.wait_for_leaders(&entry).await.map(|()| entry.routes.settings.clone())
        };
        match (context.run_on_collection(name, |_| false, wait_for_leaders).await, planned_settings) {
            (Ok(_), Some(settings)) => Ok(settings),
            // Another request has dropped the collection since.
            (Err(error), Some(settings)) if error.code == ErrorCode::CollectionNotFound => Ok(settings),
            (result, _) => result.map_err(create_committed_error),
        }
    }

    /// Returns a collection's settings and document count.
    pub async fn get_collection(&self, name: &str) -> Result<CollectionInfo> {
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        let count = |entry: Arc<CollectionEntry>| async move {
            let document_count = member.coordinator.count_documents(&entry.routes, deadline).await?;
            // The shards confirm that the collection exists, but not its settings or the progress of its reindex.
            context.sync_catalog().await?;
            let state = member.catalog.get_state();
            // The settings of the old shards without a reindex would look like a cancellation.
            let current = state.find_by_write_name(name).or_else(|| state.find_live_collection(&entry.routes.name));
            let current = current.filter(|current| current.id == entry.routes.id);
            let current = current.ok_or_else(|| create_not_found_error(name))?;
            let reindex = state.get_reindex_status(&current.name);
            let restore = state.get_restore_status(current);
            let reindex_error = state.reindex_errors.get(&current.name).cloned();
            let records = state.roles.get(&current.name);
            Ok(CollectionInfo {
                settings: current.settings.clone(),
                initial_shards: Some(current.get_initial_shard_count())
                    .filter(|&count| count != current.settings.shards),
                document_count,
                reindex,
                reindex_error,
                reindex_recommendation: recommend_reindex(&current.settings, state.version),
                restore,
                restoring_backups: state.list_restoring_backups(current),
                last_merge_index: current.last_merge_index,
                role: records.filter(|it| it.roles.index > 0).map(|_| state.get_role_status(&current.name, None)),
            })
        };
        context.run_on_collection(name, |_| false, count).await
    }

    /// Returns the names of all collections, in ascending order.
    pub async fn list_collections(&self) -> Result<Vec<String>> {
        let context = self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let state = context.member.catalog.get_state();
        Ok(state.collections.keys().filter(|name| state.find_live_collection(name).is_some()).cloned().collect())
    }

    /// Drops a collection, and returns once no node can serve it.
    pub async fn drop_collection(&self, name: &str) -> Result<()> {
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        let plan = |state: &ClusterState| {
            let visible = state.collections.get(name).map(Arc::as_ref).filter(|found| found.name == name);
            let found = state.find_hidden_collection(name).or(visible).ok_or_else(|| create_not_found_error(name))?;
            Ok(Some(Command::BeginDrop(found.id)))
        };
        context.commit_request(plan).await?;
        member.finish_drops(name, deadline).await.map_err(|error| Error {
            code: ErrorCode::OutcomeUnknown,
            message: format!(
                "the drop has begun and continues in the background, but {error}; if these shards have lost their \
                 majority for good, `raftsearch recover` lets it finish"
            ),
            ..error
        })
    }

    /// Returns the leader and the replicas of each shard.
    pub async fn get_shards(&self, name: &str, with_digest: bool) -> Result<Vec<ShardStatus>> {
        self.get_tenant_shards(name, None, with_digest).await
    }

    /// Like [`Self::get_shards`], but with a `tenant` only for the shards that can hold it.
    pub async fn get_tenant_shards(
        &self,
        name: &str,
        tenant: Option<&str>,
        with_digest: bool,
    ) -> Result<Vec<ShardStatus>> {
        let timeout = if with_digest { DIGEST_TIMEOUT } else { ADMINISTRATION_TIMEOUT };
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Read, timeout).await?;
        let describe = |mut entry: Arc<CollectionEntry>| async move {
            tenant.map_or(Ok(()), |tenant| entry.routes.settings.check_tenant(tenant))?;
            loop {
                let routes = &entry.routes;
                let span = routes.shard_map.find_span(tenant);
                let mut shards =
                    member.coordinator.get_shards(routes, span.get_shards(), with_digest, deadline).await?;
                super::shard_loads::add_shard_loads(member, routes, &mut shards).await;
                add_transitions(member, routes, &mut shards);
                // Only a confirmed leader shows that the collection still exists, and that the shard has not been split.
                if shards.iter().all(|shard| shard.leader.is_some()) || !context.try_sync_catalog().await {
                    return Ok(shards);
                }
                let current = member.catalog.find_by_name_or_alias(name).filter(|it| it.routes.id == routes.id);
                let current = current.ok_or_else(|| create_not_found_error(name))?;
                if current.routes.shard_map.get_id_limit() == routes.shard_map.get_id_limit() {
                    return Ok(shards);
                }
                entry = current;
            }
        };
        context.run_on_collection(name, |_| false, describe).await
    }
}

/// Sets `transition` of `shards`. A child counts as splitting for as long as the health accepts that it has no leader.
fn add_transitions(member: &MemberContext, routes: &CollectionRoutes, shards: &mut [ShardStatus]) {
    let state = member.catalog.get_state();
    let placements = state.find_generation(routes.id).map_or(&[][..], |collection| &collection.shards);
    let starting_groups = Vec::from_iter(routes.iter_starting_groups(member.runtime.now()).map(|(group, _)| group));
    for ShardStatus { shard, transition, .. } in shards {
        *transition = if starting_groups.contains(&routes.shard_map.get_group(*shard)) {
            Some(ShardTransition::Splitting)
        } else {
            placements.get(*shard as usize).filter(|it| it.is_moving()).map(|_| ShardTransition::Moving)
        };
    }
}

/// Returns why and how to reindex a collection with `settings`, if it would get a later analyzer version at `cluster_version`.
fn recommend_reindex(settings: &CollectionSettings, cluster_version: FormatVersion) -> Option<String> {
    let CollectionSettings { analyzer: name, analyzer_version, .. } = settings;
    let new_version = Analyzer::select_version(cluster_version);
    let analyzer = Analyzer::new(name, *analyzer_version).ok().filter(|_| *analyzer_version < new_version)?;
    Some(format!(
        "`analyzer_version` is {analyzer_version}, so searches can miss: {}. A reindex with {{\"analyzer\": \"{name}\"}} \
         upgrades it to version {new_version} online",
        analyzer.list_defects(new_version).join("; ")
    ))
}

impl Context<'_> {
    /// Returns the collection's settings, unless another attempt had finished and they are no longer recorded.
    async fn commit_creation(&self, name: &str, request: CollectionRequest) -> Result<Option<CollectionSettings>> {
        let Self { member, deadline, .. } = *self;
        let id = member.runtime.random.generate_u64();
        loop {
            let (mut settings, mut is_dropping) = (None, false);
            let plan = |state: &ClusterState| match state.collections.get(name) {
                Some(old) if old.is_dropping => {
                    is_dropping = true;
                    Err(Error::new(ErrorCode::NoQuorum, format!("collection \"{name}\" is being dropped")))
                }
                Some(existing) => {
                    settings = Some(existing.settings.clone());
                    check_equal_settings(existing, &request).map(|()| None)
                }
                None => {
                    let collection = self.plan_generation(state, id, name, &request)?;
                    settings = Some(collection.settings.clone());
                    Ok(Some(match request.restore.clone() {
                        _ if !request.role.is_primary() => {
                            state.version.check_feature(FormatVersion::V6, super::roles::ROLE_FEATURE)?;
                            let (collection, change_id) = (Box::new(collection), self.generate_change_id());
                            Command::Role(RoleCommand::CreateStandby { collection, base_index: state.index, change_id })
                        }
                        Some(restore) => Command::BeginRestore { collection, base_index: state.index, restore },
                        None => Command::CreateCollection { collection, base_index: state.index },
                    }))
                }
            };
            match self.commit_described_request(name, plan).await {
                Err(error) if is_dropping && error.code == ErrorCode::NoQuorum => {
                    member.finish_drops(name, deadline).await?
                }
                result => return result.map(|recorded| recorded.map(|(settings, _)| settings).or(settings)),
            }
        }
    }

    /// Places the new collection `name`, and checks that the nodes have memory for it.
    pub(super) fn plan_generation(
        &self,
        state: &ClusterState,
        id: CollectionId,
        name: &str,
        request: &CollectionRequest,
    ) -> Result<Collection> {
        let get_condition = |node| self.member.multiraft.get_node_condition(node);
        let analyzer_version = Analyzer::select_version(state.version);
        Analyzer::new(&request.analyzer, analyzer_version)?;
        let collection = plan_collection(state, id, name, request.clone(), analyzer_version, get_condition)?;
        state.check_founders(&collection)?;
        raftsearch_context::check_replica_memory(&self.member.runtime.memory, state, &collection)?;
        Ok(collection)
    }

    pub(super) async fn wait_for_leaders(&self, entry: &CollectionEntry) -> Result<()> {
        let Self { member, deadline, .. } = *self;
        let (span, mut follower_deadline) = (entry.routes.shard_map.get_full_span(), None);
        loop {
            let shards = member.coordinator.get_shards(&entry.routes, span.get_shards(), false, deadline).await?;
            let now = member.runtime.now();
            let leaderless_count = shards.iter().filter(|shard| shard.leader.is_none()).count();
            if leaderless_count == 0 {
                let mut replicas = shards.iter().flat_map(|shard| &shard.replicas);
                let has_waited = now >= *follower_deadline.get_or_insert(now + FOLLOWER_TIMEOUT);
                if has_waited || replicas.all(|replica| replica.state != ReplicaState::Recovering) {
                    return Ok(());
                }
            } else if now + POLL_INTERVAL >= deadline {
                let name = &entry.routes.name;
                let message = format!("{leaderless_count} shards of collection \"{name}\" have no leader yet");
                return Err(Error::new(ErrorCode::OutcomeUnknown, message));
            }
            member.runtime.sleep(POLL_INTERVAL).await;
        }
    }
}
