//! The messages of [`crate::services::RECOVERY_SERVICE`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use raftsearch_metadata::ClusterState;
use raftsearch_model::{CollectionId, CollectionSettings, FormatVersion, GroupRecovery, LogIndex, NodeId};
use raftsearch_multiraft::{Configuration, DiskId, GroupId, ReplicaId, Target};
use raftsearch_routing::Lineage;
use raftsearch_shard::SplitRecord;
use serde::{Deserialize, Serialize};

/// The state of one replica's log.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReplicaInventory {
    /// The replica's id.
    pub replica: ReplicaId,
    /// The replica's configuration.
    pub configuration: Arc<Configuration>,
    /// The term of the last entry.
    pub last_term: u64,
    /// The index of the last entry.
    pub last_index: LogIndex,
    /// Whether the group's replicas were found to have diverged.
    pub is_halted: bool,
    /// Whether the replica's state machine is damaged.
    pub is_damaged: bool,
}

/// Everything that one node holds.
#[derive(Serialize, Deserialize)]
pub struct Inventory {
    /// The node's disk.
    pub disk: DiskId,
    /// The fields of version 1 of the node's metadata. The API keys may be left out.
    #[serde(with = "raftsearch_metadata::legacy")]
    pub state: Arc<ClusterState>,
    /// The node's replicas.
    pub replicas: BTreeMap<GroupId, ReplicaInventory>,
    /// The highest replica of each group that the disk has deleted, read after `replicas`. Release 0.4.0 neither sends nor
    /// reads it.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "BTreeMap::is_empty")]
    pub tombstones: BTreeMap<GroupId, ReplicaId>,
}

/// What one replica knows about its log.
#[derive(Serialize, Deserialize)]
pub struct ReplicaProgress {
    /// The last entry that it knows to be committed.
    pub commit_index: LogIndex,
    /// See [`raftsearch_multiraft::ReplicaHandle::is_confirmed_current`].
    pub is_confirmed_current: bool,
    /// Whether it has applied its shard's retirement or drop.
    pub is_dropped: bool,
    /// Whether it has applied its shard's retirement, which a reindex or a split causes.
    pub is_retired: bool,
    /// The documents that it has applied.
    pub document_count: u64,
    /// The group's descriptor.
    pub descriptor: Bytes,
    /// The split that it has applied. Release 0.4.0 neither sends nor reads it.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "Option::is_none")]
    pub split: Option<Arc<SplitRecord>>,
}

/// What a later recovery must know of an interrupted one. Every running node gets it before any group is recovered.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RecoveryRecord {
    /// The generations that the kept metadata lacks, and that the overwritten metadata of a node has shown as replaced.
    pub replaced_ids: BTreeSet<CollectionId>,
    /// By the node and disk that were to begin them, the new epochs of groups.
    pub reserved_epochs: BTreeMap<(NodeId, DiskId), BTreeMap<GroupId, u64>>,
}

impl RecoveryRecord {
    /// Records that `group` may begin `epoch` on the node and disk `owner`.
    pub fn reserve_epoch(&mut self, owner: (NodeId, DiskId), group: GroupId, epoch: u64) {
        let reserved_epoch = self.reserved_epochs.entry(owner).or_default().entry(group).or_default();
        *reserved_epoch = epoch.max(*reserved_epoch);
    }

    /// Adds the content of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.replaced_ids.extend(&other.replaced_ids);
        for (&owner, epochs) in &other.reserved_epochs {
            epochs.iter().for_each(|(&group, &epoch)| self.reserve_epoch(owner, group, epoch));
        }
    }
}

/// The plan of the latest recovery, which spans all of its attempts. Every running node stores it before any step runs.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredPlan {
    /// The count of recoveries that have finished before this one.
    pub number: u64,
    /// Whether an attempt has run every step.
    pub is_finished: bool,
    /// The steps, by their group and the epoch that they end. One has run if its group has a later epoch.
    pub steps: BTreeMap<(GroupId, u64), GroupRecovery>,
    /// See [`raftsearch_model::RecoveryReport::deleted_collections`].
    pub deleted_collections: BTreeSet<String>,
    /// The draining or removed nodes that have a step, and so must not exit before the plan is finished.
    pub leaving_nodes: BTreeSet<NodeId>,
    /// The `steps` of all earlier recoveries. No node can know that the report of one has reached its client.
    pub previous_steps: BTreeMap<(GroupId, u64), GroupRecovery>,
    /// The `deleted_collections` of all earlier recoveries.
    pub previous_deleted_collections: BTreeSet<String>,
}

impl StoredPlan {
    /// Returns the empty plan of the recovery that follows this finished one.
    pub fn create_successor(&self) -> Self {
        Self {
            number: self.number + 1,
            previous_steps: self.previous_steps.clone().into_iter().chain(self.steps.clone()).collect(),
            previous_deleted_collections: &self.previous_deleted_collections | &self.deleted_collections,
            ..Self::default()
        }
    }

    /// Adds the content of `other` if it has the same number. Otherwise keeps the later plan.
    pub fn merge(&mut self, other: &Self) {
        if other.number > self.number {
            self.clone_from(other);
        } else if other.number == self.number {
            self.is_finished |= other.is_finished;
            self.deleted_collections.extend(other.deleted_collections.iter().cloned());
            self.leaving_nodes.extend(&other.leaving_nodes);
            self.previous_steps.extend(other.previous_steps.clone());
            self.previous_deleted_collections.extend(other.previous_deleted_collections.iter().cloned());
            for (key, step) in &other.steps {
                if self.steps.get(key).is_none_or(|own| own.epoch <= step.epoch) {
                    self.steps.insert(*key, step.clone());
                }
            }
        }
    }
}

/// What version 4 adds to an [`Inventory`].
#[derive(Serialize, Deserialize)]
pub struct Participant {
    /// The address that peers dial.
    pub address: String,
    /// The node's zone.
    pub zone: Option<String>,
    /// What the node has received in [`Call::StorePlan`].
    pub plan: StoredPlan,
}

/// What version 3 adds to an [`Inventory`].
#[derive(Serialize, Deserialize)]
pub struct Progress {
    /// The node's replicas.
    pub replicas: BTreeMap<GroupId, ReplicaProgress>,
    /// [`Lineage::import_indexes`] of all collections in the node's metadata.
    pub import_indexes: BTreeMap<GroupId, LogIndex>,
    /// The sources of the reindexes in the node's metadata.
    pub reindex_sources: Vec<CollectionId>,
    /// The cluster version in the node's metadata.
    pub version: FormatVersion,
    /// The first groups that were created at the versions 2 and 3.
    pub first_groups: (u64, u64),
    /// See [`raftsearch_metadata::ClusterState::founding_settings`].
    pub founding_settings: BTreeMap<CollectionId, Arc<CollectionSettings>>,
    /// See [`raftsearch_metadata::ClusterState::lineages`].
    pub lineages: BTreeMap<String, Arc<Lineage>>,
    /// The dropped groups of which the node's disk never holds a replica again.
    pub destroyed_groups: BTreeSet<GroupId>,
    /// What the node has received in [`Call::ExtendRecord`].
    pub record: RecoveryRecord,
    /// The groups of which the node's disk has deleted a replica. A node that sends it understands [`Call::Revive`] and
    /// [`Call::IfUnchanged`]. Release 0.4.0 does neither.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "Option::is_none")]
    pub removed_groups: Option<BTreeSet<GroupId>>,
    /// Whether the node refuses writes for lack of space. Release 0.4.0 neither sends nor reads it.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "std::ops::Not::not")]
    pub is_disk_full: bool,
}

/// A request to one node.
#[derive(Clone, Serialize, Deserialize)]
pub enum Call {
    /// Returns an [`Inventory`].
    GetInventory,
    /// Makes the node's replica the only voter.
    Recover {
        /// The group.
        group: GroupId,
        /// The new recovery epoch.
        epoch: u64,
    },
    /// Creates an empty replica as the only voter.
    Recreate {
        /// The group.
        group: GroupId,
        /// The new recovery epoch.
        epoch: u64,
        /// The group's descriptor.
        descriptor: Bytes,
        /// The membership that the group then moves to.
        target: Target,
    },
    /// Returns a [`Progress`].
    GetProgress,
    /// Marks a replica as damaged, so that [`Call::Recreate`] may replace it.
    Discard(GroupId, ReplicaId),
    /// Recovers a shard that a reindex has replaced, so that it begins the new epoch retired.
    RecoverRetired {
        /// The group.
        group: GroupId,
        /// The new recovery epoch.
        epoch: u64,
        /// The descriptor and the target of a [`Call::Recreate`], if no replica is kept.
        new_replica: Option<(Bytes, Target)>,
    },
    /// Adds to the node's [`Progress::record`].
    ExtendRecord(RecoveryRecord),
    /// Returns a [`Participant`]. It needs version 4.
    GetParticipant,
    /// Like [`Call::ExtendRecord`], and adds to the node's [`Participant::plan`]. It needs version 4.
    StorePlan(RecoveryRecord, StoredPlan),
    /// Like [`Call::Recreate`], with the documents that the node's replica of `source` has in the shard's range.
    Revive {
        /// The group.
        group: GroupId,
        /// An ancestor of the shard, or `group` itself if a reindex that the metadata has lost has retired it.
        source: GroupId,
        /// The new recovery epoch, which is also above that of `source`.
        epoch: u64,
        /// The group's descriptor.
        descriptor: Bytes,
        /// The membership that the group then moves to.
        target: Target,
    },
    /// Runs `call` unless the group has changed on the node since its inventory, and so may have a leader again.
    IfUnchanged {
        /// The group.
        group: GroupId,
        /// The id and the configuration index of the node's replica, if it had one.
        replica: Option<(ReplicaId, LogIndex)>,
        /// The step.
        call: Box<Call>,
    },
    /// Like [`Call::RecoverRetired`], for a shard that answers the retries from before a reindex. Only release 0.5.0 sends it.
    RecoverReindexed {
        /// The group.
        group: GroupId,
        /// The new recovery epoch.
        epoch: u64,
        /// The descriptor and the target of a [`Call::Recreate`], if no replica is kept.
        new_replica: Option<(Bytes, Target)>,
    },
}

/// The response to a [`Call`].
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// The response to [`Call::GetInventory`].
    Inventory(Inventory),
    /// The last index that was kept, or the reason of a failure.
    Recovered(Result<LogIndex, String>),
    /// The response to [`Call::GetProgress`].
    Progress(Progress),
    /// The response to [`Call::GetParticipant`].
    Participant(Participant),
}
