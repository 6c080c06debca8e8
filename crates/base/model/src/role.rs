//! Whether a collection or a tenant serves clients. The JSON form of each type with a schema has the same fields.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::restore::check_writer_id;
use crate::{Error, ErrorCode, LogIndex, Result, compute_tenant_digest};

/// The role of a collection or a tenant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It serves all requests.
    #[default]
    Primary,
    /// Only its follower writes to it. It refuses reads of documents, except searches with `local` consistency.
    Standby,
}

impl Role {
    /// Returns whether this is [`Role::Primary`].
    pub fn is_primary(&self) -> bool {
        *self == Self::Primary
    }
}

/// A request to change a role.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RoleRequest {
    /// The new role.
    pub role: Role,
    /// For a standby, the id under which a follower writes to `{collection}@{follower}`: up to 32 ASCII letters and digits.
    /// Without it, the standby has no follower.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub follower: Option<String>,
    /// With `follower`, the id of the current follower. It is required exactly if there is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaces: Option<String>,
    /// Makes the request a `version_conflict` unless this is the current role.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_role: Option<Role>,
    /// Makes the request a `version_conflict` unless the role is `standby`, with this `change_id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_change_id: Option<String>,
}

impl RoleRequest {
    /// Creates a request without a follower or a condition.
    pub fn new(role: Role) -> Self {
        Self { role, ..Self::default() }
    }

    /// Checks the request, as far as that does not depend on the cluster.
    pub fn check(&self) -> Result<()> {
        if self.follower.is_some() && self.role.is_primary() {
            return Err(Error::invalid_request("`follower` requires the `role` \"standby\""));
        }
        if self.replaces.is_some() && self.follower.is_none() {
            return Err(Error::invalid_request("`replaces` requires `follower`"));
        }
        let ids =
            [("`follower`", &self.follower), ("`replaces`", &self.replaces), ("`if_change_id`", &self.if_change_id)];
        ids.into_iter().try_for_each(|(name, id)| id.as_deref().map_or(Ok(()), |id| check_writer_id(name, id)))
    }
}

/// What a follower is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FollowerState {
    /// The first copy has not finished.
    #[default]
    Copying,
    /// It copies each change.
    Following,
    /// It also compares documents, because the source no longer lists some changes.
    Comparing,
    /// It has stopped, because the source has lost writes of which the standby may have the only copy.
    Diverged,
}

/// How far a follower has got. Its times are Unix milliseconds of the follower's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FollowerProgress {
    /// The follower's id.
    pub follower: String,
    /// A report is ignored if its follower has sent one with a higher number; by default 0.
    #[serde(default)]
    pub sequence: u64,
    /// What the follower is doing.
    pub state: FollowerState,
    /// The standby reflects every write that the source acknowledged before this time. It is absent during the first copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replicated_until: Option<u64>,
    /// The standby has repeated every purge that returned on the source before this time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub purged_until: Option<u64>,
    /// How many documents comparisons have copied or deleted.
    #[serde(default)]
    pub repair_count: u64,
    /// The `change_id` of a demotion of the source. The standby reflects every write from before it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub passed_demotion: Option<String>,
}

impl FollowerProgress {
    /// Checks the lengths and characters of the ids.
    pub fn check(&self) -> Result<()> {
        check_writer_id("`follower`", &self.follower)?;
        self.passed_demotion.as_deref().map_or(Ok(()), |id| check_writer_id("`passed_demotion`", id))
    }
}

/// The role of a collection, or the one that a tenant has while its collection is a primary.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RoleStatus {
    /// The role.
    pub role: Role,
    /// For a standby, a random id that every request to set its role replaces.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub change_id: Option<String>,
    /// Whether every shard refuses the writes that the last change has ruled out. The cluster finishes that by itself.
    pub is_fenced: bool,
    /// The id of the standby's follower.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub follower: Option<String>,
    /// The last report of a follower. A promoted collection keeps it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub progress: Option<FollowerProgress>,
    /// The position in the metadata's log at which the collection's last purge began, from cluster version 6 on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_purge_index: Option<u64>,
}

/// The [`compute_tenant_digest`] of a tenant, or `None` for its whole collection. The metadata keeps no tenant's name,
/// which may have to be erased while the tenant stays a standby.
pub type RoleScope = Option<u64>;

/// A collection or a tenant whose role is [`Role::Standby`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standby {
    /// The metadata index of its last change.
    pub index: LogIndex,
    /// See [`RoleStatus::change_id`].
    pub change_id: String,
    /// See [`RoleStatus::follower`].
    pub follower: Option<String>,
}

/// The roles of one collection and of its tenants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionRoles {
    /// The metadata index of the last change.
    pub index: LogIndex,
    /// Every other scope is a primary.
    pub standbys: BTreeMap<RoleScope, Standby>,
}

/// On whose behalf a request acts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Requester {
    /// An application, or a restore.
    #[default]
    Client,
    /// The current follower of this standby.
    Follower(RoleScope),
    /// The deletion of a whole tenant, which may be a standby without a follower.
    TenantDeletion,
}

impl CollectionRoles {
    /// Returns the standby whose follower is `id`.
    pub fn find_follower(&self, id: &str) -> Option<(RoleScope, &Standby)> {
        let found = self.standbys.iter().find(|(_, standby)| standby.follower.as_deref() == Some(id));
        found.map(|(scope, standby)| (*scope, standby))
    }

    /// Fails with `not_primary` unless `requester` may access the documents of `tenant` in the collection `name`. Without
    /// a `tenant`, only the role of the collection counts.
    pub fn check_access(&self, name: &str, requester: Requester, tenant: Option<&str>) -> Result<()> {
        if self.standbys.is_empty() {
            return Ok(());
        }
        let refuse = |cause: String| Err(Error::new(ErrorCode::NotPrimary, cause + "; the request was not applied"));
        if self.standbys.contains_key(&None) {
            return match requester {
                Requester::Follower(None) => Ok(()),
                _ => refuse(format!("collection \"{name}\" is a standby")),
            };
        }
        let Some(tenant) = tenant else { return Ok(()) };
        let scope = Some(compute_tenant_digest(tenant));
        match (requester, self.standbys.get(&scope)) {
            (Requester::Follower(own_scope), _) if own_scope == scope => Ok(()),
            (Requester::Follower(_), _) => refuse(format!("`tenant` \"{tenant:.64}\" is not that of this follower")),
            (_, None) | (Requester::TenantDeletion, Some(Standby { follower: None, .. })) => Ok(()),
            (_, Some(_)) => refuse(format!("`tenant` \"{tenant:.64}\" of collection \"{name}\" is a standby")),
        }
    }
}
