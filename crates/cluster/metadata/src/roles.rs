//! The roles of collections and tenants. `journal/design/standby.md` has the argument.
//!
//! A node checks a role in its own catalog, which may be outdated. So each write carries the catalog's role index, and each
//! change records a fence, which stays until every affected shard refuses the writes with a lower index.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftsearch_model::{
    CollectionId, CollectionRoles, EPOCH_SHIFT, Error, ErrorCode, FollowerProgress, FormatVersion, LogIndex, Result,
    Role, RoleRequest, RoleScope, RoleStatus, Standby, get_epoch,
};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Collection, Outcome};

/// Bounds the metadata of one collection, which every change of a role copies.
const MAX_STANDBY_COUNT: usize = 1 << 16;

/// What the metadata has about the roles of one collection, across its reindexes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RoleRecords {
    /// The roles. Nodes derive new routes when they change, so a follower's reports are apart from them.
    pub roles: Arc<CollectionRoles>,
    /// The index of each change that some shard may not have committed yet.
    pub pending_fences: BTreeMap<RoleScope, LogIndex>,
    /// The last report of each scope's follower.
    pub progress: BTreeMap<RoleScope, FollowerProgress>,
    /// The index at which the last purge began. A follower repeats it in the standby.
    pub last_purge_index: Option<LogIndex>,
}

/// A change of [`RoleRecords`]. Each names a generation of its collection, so that none reaches a later one of that name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RoleCommand {
    /// Like [`crate::Command::CreateCollection`], for a standby without a follower.
    CreateStandby {
        /// The planned collection.
        collection: Box<Collection>,
        /// The index of the state that was planned on.
        base_index: LogIndex,
        /// See [`RoleStatus::change_id`].
        change_id: String,
    },
    /// Sets a role, unless a condition of `request` fails.
    Set {
        /// The collection.
        collection: CollectionId,
        /// The tenant, if any.
        scope: RoleScope,
        /// The change.
        request: RoleRequest,
        /// See [`RoleStatus::change_id`].
        change_id: String,
        /// For a promotion, the log index below which a replica of each shard of `collection` answers no search.
        minimum_indexes: Vec<LogIndex>,
    },
    /// Removes pending fences.
    FinishFences {
        /// The collection.
        collection: CollectionId,
        /// The only tenant whose shards have committed the fence, if not all have.
        scope: RoleScope,
        /// The role index that they have committed.
        role_index: LogIndex,
    },
    /// Stores a follower's report.
    ReportProgress(CollectionId, FollowerProgress),
    /// Sets [`RoleRecords::last_purge_index`].
    RecordPurge(CollectionId),
}

fn create_conflict(message: String) -> Error {
    Error::new(ErrorCode::VersionConflict, message)
}

impl ClusterState {
    /// Returns the role index that writes to the live collection `name` carry. A forced recovery of this group may have lost
    /// a change that shards have committed, so the index is at least the start of the current epoch.
    pub fn get_role_index(&self, name: &str) -> LogIndex {
        let epoch_start = if self.version >= FormatVersion::V6 { get_epoch(self.index) << EPOCH_SHIFT } else { 0 };
        self.roles.get(name).map_or(0, |records| records.roles.index).max(epoch_start)
    }

    /// Returns the role of `scope` in the live collection `name`.
    pub fn get_role_status(&self, name: &str, scope: RoleScope) -> RoleStatus {
        let Some(records) = self.roles.get(name) else {
            return RoleStatus { is_fenced: true, ..RoleStatus::default() };
        };
        let standby = records.roles.standbys.get(&scope);
        RoleStatus {
            role: if standby.is_some() { Role::Standby } else { Role::Primary },
            change_id: standby.map(|standby| standby.change_id.clone()),
            is_fenced: !records.pending_fences.contains_key(&scope),
            follower: standby.and_then(|standby| standby.follower.clone()),
            progress: records.progress.get(&scope).cloned(),
            last_purge_index: records.last_purge_index,
        }
    }

    /// Returns the scope that the follower `id` of the collection `name` may write to. A forced recovery of this group ends
    /// every follower, because it may have lost a promotion.
    pub fn find_follower_scope(&self, name: &str, id: &str) -> Option<RoleScope> {
        let (scope, standby) = self.roles.get(name)?.roles.find_follower(id)?;
        (get_epoch(standby.index) == get_epoch(self.index)).then_some(scope)
    }

    pub(crate) fn apply_role_command(&mut self, index: LogIndex, command: RoleCommand) -> Result<Outcome> {
        let id = match &command {
            RoleCommand::CreateStandby { collection, base_index, .. } => {
                match self.create_collection(Collection::clone(collection), *base_index, index) {
                    Outcome::Done => collection.id,
                    outcome => return Ok(outcome),
                }
            }
            RoleCommand::Set { collection, .. }
            | RoleCommand::FinishFences { collection, .. }
            | RoleCommand::ReportProgress(collection, _)
            | RoleCommand::RecordPurge(collection) => *collection,
        };
        let Some(name) = self.find_successor(id).map(|collection| collection.name.clone()) else {
            return Ok(Outcome::Outdated);
        };
        match command {
            // No node knows the new shards as those of a primary, so they need no fence.
            RoleCommand::CreateStandby { change_id, .. } => {
                let standbys = [(None, Standby { index, change_id, follower: None })].into();
                self.get_records_mut(&name).roles = Arc::new(CollectionRoles { index, standbys });
            }
            RoleCommand::Set { scope, request, change_id, minimum_indexes, .. } => {
                self.check_role_request(&name, scope, &request)?;
                self.get_records_mut(&name).set_role(index, scope, request, change_id);
                if !minimum_indexes.is_empty() {
                    self.raise_restore_indexes(id, minimum_indexes);
                }
            }
            RoleCommand::FinishFences { scope, role_index, .. } => {
                let fences = &mut self.get_records_mut(&name).pending_fences;
                fences.retain(|pending, index| *index > role_index || scope.is_some() && *pending != scope);
            }
            RoleCommand::ReportProgress(_, progress) => {
                let scope = self.find_follower_scope(&name, &progress.follower).ok_or_else(|| {
                    create_conflict(format!("`follower` {} no longer follows collection \"{name}\"", progress.follower))
                })?;
                self.get_records_mut(&name).record_progress(scope, progress);
            }
            RoleCommand::RecordPurge(_) => self.get_records_mut(&name).last_purge_index = Some(index),
        }
        Ok(Outcome::Done)
    }

    fn get_records_mut(&mut self, name: &str) -> &mut RoleRecords {
        Arc::make_mut(self.roles.entry(name.to_owned()).or_default())
    }

    fn check_role_request(&self, name: &str, scope: RoleScope, request: &RoleRequest) -> Result<()> {
        let current = self.get_role_status(name, scope);
        let describe = |id: &Option<String>| id.clone().unwrap_or_else(|| "absent".to_owned());
        if request.if_role.is_some_and(|role| role != current.role) {
            let actual = if current.role.is_primary() { "primary" } else { "standby" };
            return Err(create_conflict(format!("`if_role` differs from the current role, which is \"{actual}\"")));
        }
        if request.if_change_id.is_some() && request.if_change_id != current.change_id {
            let (given, actual) = (describe(&request.if_change_id), describe(&current.change_id));
            return Err(create_conflict(format!("`if_change_id` is {given}, but `change_id` is {actual}")));
        }
        let roles = self.roles.get(name).map(|records| records.roles.clone()).unwrap_or_default();
        if let Some(follower) = &request.follower {
            if request.replaces != current.follower {
                let (given, actual) = (describe(&request.replaces), describe(&current.follower));
                return Err(create_conflict(format!("`replaces` is {given}, but the current `follower` is {actual}")));
            }
            if current.follower.is_some_and(|id| self.find_follower_scope(name, &id).is_none()) {
                let message =
                    "a forced recovery of the metadata may have lost a promotion; set the `role` without a `follower`";
                return Err(create_conflict(message.to_owned()));
            }
            if roles.find_follower(follower).is_some_and(|(found, _)| found != scope) {
                return Err(Error::new(ErrorCode::AlreadyExists, format!("`follower` {follower} is in use")));
            }
        }
        if current.role.is_primary() && !request.role.is_primary() && roles.standbys.len() >= MAX_STANDBY_COUNT {
            let message = format!("collection \"{name}\" has reached the limit of {MAX_STANDBY_COUNT} standby tenants");
            return scope.map_or(Ok(()), |_| Err(Error::new(ErrorCode::TooLarge, message)));
        }
        Ok(())
    }
}

impl RoleRecords {
    fn set_role(&mut self, index: LogIndex, scope: RoleScope, request: RoleRequest, change_id: String) {
        // A follower that continues another's copy inherits its progress. A promoted collection shows what it lacks.
        if request.replaces.is_none() && (scope.is_some() || !request.role.is_primary()) {
            self.progress.remove(&scope);
        }
        let roles = Arc::make_mut(&mut self.roles);
        match request.role {
            Role::Primary => roles.standbys.remove(&scope),
            Role::Standby => roles.standbys.insert(scope, Standby { index, change_id, follower: request.follower }),
        };
        roles.index = index;
        self.pending_fences.insert(scope, index);
    }

    /// A delayed report would hide a divergence, or the end of the first copy.
    fn record_progress(&mut self, scope: RoleScope, progress: FollowerProgress) {
        let stored = self.progress.entry(scope).or_default();
        if stored.sequence <= progress.sequence || stored.follower != progress.follower {
            *stored = progress;
        }
    }
}
