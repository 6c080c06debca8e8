//! Reads and changes the roles of collections and tenants.

use std::sync::Arc;

use raftsearch_context::CollectionEntry;
use raftsearch_controller::commit_role_fence;
use raftsearch_coordinator::CollectionRoutes;
use raftsearch_metadata::{ClusterState, Command, Outcome, RoleCommand};
use raftsearch_model::{
    CollectionId, CollectionRoles, Consistency, ErrorCode, FollowerProgress, FormatVersion, LogIndex, Requester,
    Result, RoleRequest, RoleStatus, SearchRequest, WriteResult, compute_tenant_digest, parse_write_name,
};
use raftsearch_routing::StaleRoute;
use xxhash_rust::xxh3::xxh3_64;

use super::requests::create_committed_error;
use super::{ADMINISTRATION_TIMEOUT, Access, Context, create_not_found_error};
use crate::Node;

/// What a refusal below version 6 names.
pub(super) const ROLE_FEATURE: &str = "a `role`";

impl Node {
    /// Returns the role of a collection, or of its `tenant`. It is linearizable.
    pub async fn get_role(&self, collection: &str, tenant: Option<&str>) -> Result<RoleStatus> {
        let context = self.begin_request(Access::Read, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        let routes = context.find_role_routes(collection, tenant)?;
        Ok(context.member.catalog.get_state().get_role_status(&routes.name, tenant.map(compute_tenant_digest)))
    }

    /// Sets the role of a collection, or of its `tenant`. It returns once no write that the role rules out can be applied.
    /// The result describes this change, even if another one has followed it.
    pub async fn set_role(&self, collection: &str, tenant: Option<&str>, request: RoleRequest) -> Result<RoleStatus> {
        request.check()?;
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        member.catalog.get_state().version.check_feature(FormatVersion::V6, ROLE_FEATURE)?;
        let scope = tenant.map(compute_tenant_digest);
        let (routes, minimum_indexes) = context.prepare_role_change(collection, tenant, &request).await?;
        let change_id = context.generate_change_id();
        let (role, follower) = (request.role, request.follower.clone());
        let own_change_id = (!role.is_primary()).then(|| change_id.clone());
        let command = RoleCommand::Set { collection: routes.id, scope, request, change_id, minimum_indexes };
        let plan = |state: &ClusterState| {
            state.find_successor(routes.id).ok_or_else(|| create_not_found_error(collection))?;
            Ok(Some(Command::Role(command.clone())))
        };
        context.commit_request(plan).await?;
        commit_role_fence(member, &routes.name, tenant, deadline).await.map_err(create_committed_error)?;
        let current = member.catalog.get_state().get_role_status(&routes.name, scope);
        Ok(RoleStatus { role, change_id: own_change_id, is_fenced: true, follower, ..current })
    }

    /// Stores the report of a follower of `collection`. It fails with `version_conflict` if that has been replaced.
    pub async fn report_progress(&self, collection: &str, progress: FollowerProgress) -> Result<()> {
        progress.check()?;
        let context @ Context { member, deadline, .. } =
            self.begin_request(Access::Write, ADMINISTRATION_TIMEOUT).await?;
        context.sync_catalog().await?;
        member.catalog.get_state().version.check_feature(FormatVersion::V6, ROLE_FEATURE)?;
        let command = RoleCommand::ReportProgress(context.find_role_routes(collection, None)?.id, progress);
        match member.propose_command(Command::Role(command), deadline).await? {
            Outcome::Done => Ok(()),
            _ => Err(create_not_found_error(collection)),
        }
    }
}

impl Context<'_> {
    /// Returns an id that is equal in all attempts of the request.
    pub(super) fn generate_change_id(&self) -> String {
        let id = self.scope.request_id.map(|id| xxh3_64(&id));
        format!("{:016x}", id.unwrap_or_else(|| self.member.runtime.random.generate_u64()))
    }

    fn find_role_routes(&self, name: &str, tenant: Option<&str>) -> Result<Arc<CollectionRoutes>> {
        let entry = self.member.catalog.find_by_name_or_alias(name).ok_or_else(|| create_not_found_error(name))?;
        tenant.map_or(Ok(()), |tenant| entry.routes.settings.check_tenant(tenant))?;
        Ok(entry.routes.clone())
    }

    /// Returns the routes of `name`, with the read indexes of their shards for a promotion. Clients have no tokens of a
    /// follower's writes, so without those a lagging replica would answer their searches.
    async fn prepare_role_change(
        &self,
        name: &str,
        tenant: Option<&str>,
        request: &RoleRequest,
    ) -> Result<(Arc<CollectionRoutes>, Vec<LogIndex>)> {
        let routes = self.find_role_routes(name, tenant)?;
        if !request.role.is_primary() || !routes.has_standby() {
            return Ok((routes, Vec::new()));
        }
        let read_indexes = |entry: Arc<CollectionEntry>| async move {
            let span = entry.routes.shard_map.find_span(tenant);
            let indexes = self.member.coordinator.get_span_read_indexes(&entry.routes, &span, self.deadline).await?;
            Ok((entry.routes.clone(), indexes))
        };
        self.run_on_collection(name, |_| false, read_indexes).await
    }

    /// Keeps each `not_primary` among the `results` of a bulk request only if the roles of `routes` are current. Otherwise its
    /// line counts as fenced, or gets the error of the metadata group.
    pub(super) async fn confirm_role_refusals(&self, routes: &CollectionRoutes, results: &mut [Result<WriteResult>]) {
        let errors = results.iter_mut().filter_map(|result| result.as_mut().err());
        let refusals = Vec::from_iter(errors.filter(|error| error.code == ErrorCode::NotPrimary));
        if refusals.is_empty() {
            return;
        }
        let replacement = match self.sync_catalog().await {
            Ok(()) if self.member.catalog.get_state().get_role_index(&routes.name) == routes.generation.roles.index => {
                return;
            }
            Ok(()) => StaleRoute::Fenced.into_error(&routes.name),
            Err(error) => error,
        };
        refusals.into_iter().for_each(|refusal| *refusal = replacement.clone());
    }

    /// Tells the followers of the collection of `routes` that a purge begins.
    pub(super) async fn record_purge(&self, routes: &CollectionRoutes) -> Result<()> {
        if self.member.catalog.get_state().version < FormatVersion::V6 {
            return Ok(());
        }
        self.member.propose_command(Command::Role(RoleCommand::RecordPurge(routes.id)), self.deadline).await.map(drop)
    }
}

/// Returns `routes` for the follower that writes to `name`, if that is the name of one.
pub(super) fn select_writer_routes(name: &str, routes: &Arc<CollectionRoutes>) -> Result<Arc<CollectionRoutes>> {
    routes.derive_requester_routes(identify_writer(&routes.generation.roles.roles, name))
}

/// Fails unless a write to `name` may change `tenant` of the collection that has or had the generation `id`.
pub(super) fn check_writer_role(state: &ClusterState, name: &str, id: CollectionId, tenant: &str) -> Result<()> {
    let Some((own_name, records)) = state.find_successor(id).and_then(|it| state.roles.get_key_value(&it.name)) else {
        return Ok(());
    };
    records.roles.check_access(own_name, identify_writer(&records.roles, name), Some(tenant))
}

fn identify_writer(roles: &CollectionRoles, name: &str) -> Requester {
    let follower = parse_write_name(name).and_then(|(_, id)| roles.find_follower(id));
    follower.map_or(Requester::Client, |(scope, _)| Requester::Follower(scope))
}

/// Refuses a search of a standby, whose hits the primary may have deleted, unless its consistency allows that.
pub(super) fn check_search_role(routes: &CollectionRoutes, request: &SearchRequest) -> Result<()> {
    if request.consistency == Consistency::Local {
        return Ok(());
    }
    [&request.tenant].into_iter().chain(&request.shared_tenant).try_for_each(|tenant| routes.check_role(Some(tenant)))
}
