//! Checks requests against the roles in the node's catalog, and makes shards refuse those of outdated catalogs.

use std::sync::Arc;

use raftsearch_model::{CollectionRoles, LogIndex, Requester, Result};
use raftsearch_runtime::Instant;
use raftsearch_shard::WriteOrigin;

use crate::{CollectionRoutes, Coordinator, Generation};

/// The roles of a live generation. Any other has the default value.
#[derive(Clone, Default, PartialEq)]
pub struct RoleView {
    /// The roles.
    pub roles: Arc<CollectionRoles>,
    /// See [`raftsearch_shard::attach_role_index`].
    pub index: LogIndex,
    /// On whose behalf the routes are used.
    pub requester: Requester,
}

impl CollectionRoutes {
    /// Fails with `not_primary` unless the routes may access `tenant`, or without one, the collection.
    pub fn check_role(&self, tenant: Option<&str>) -> Result<()> {
        let RoleView { roles, requester, .. } = &self.generation.roles;
        roles.check_access(&self.name, *requester, tenant)
    }

    /// Returns whether the collection or one of its tenants is a standby.
    pub fn has_standby(&self) -> bool {
        !self.generation.roles.roles.standbys.is_empty()
    }

    /// Returns routes to the same shards for `requester`.
    pub fn derive_requester_routes(self: &Arc<Self>, requester: Requester) -> Result<Arc<Self>> {
        if requester == self.generation.roles.requester || !self.has_standby() {
            return Ok(self.clone());
        }
        let roles = RoleView { requester, ..self.generation.roles.clone() };
        self.derive_generation_routes(Generation { roles, ..self.generation.clone() }).map(Arc::new)
    }
}

impl Coordinator {
    /// Makes the shards of `tenant`, or all, refuse the writes of routes with a lower role index than that of `routes`.
    pub async fn fence_roles(&self, routes: &CollectionRoutes, tenant: Option<&str>, deadline: Instant) -> Result<()> {
        self.commit_fence(routes, routes.shard_map.find_span(tenant).get_shards(), WriteOrigin::default(), deadline)
            .await
    }
}
