//! The replicated description of a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftsearch_model::tagged::{decode_tagged, encode_tagged};
use raftsearch_model::{
    ApiKey, CollectionId, CollectionSettings, FormatError, FormatVersion, GrantExtension, LogIndex, NodeId, get_epoch,
    split_version,
};
use raftsearch_multiraft::{DiskId, GroupId, Target};
use raftsearch_routing::{Lineage, ShardMap};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Reindex, legacy};

/// The number of placement groups that nodes without a zone are divided into.
pub(crate) const PLACEMENT_GROUP_COUNT: u8 = 3;

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// The address that peers dial.
    pub address: String,
    /// The zone that the operator gave.
    pub zone: Option<String>,
    /// The node's disk when it last registered.
    pub disk: DiskId,
    /// Stands in for a missing zone.
    pub placement_group: u8,
    /// False for a founder that has not reported its zone yet.
    pub is_registered: bool,
    /// Whether the node's replicas are moving away so that it can leave.
    pub is_draining: bool,
}

/// Where one shard's replicas should be, and where they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    /// The replicas that founded the group.
    pub initial_members: Vec<(NodeId, DiskId)>,
    /// The membership that the group's leader moves to.
    pub target: Target,
    /// The nodes of the last reported configuration, learners included.
    pub current_nodes: Vec<NodeId>,
    /// The log index of that configuration in the shard's log.
    pub configuration_index: LogIndex,
    /// Those of `current_nodes` that have no voter. It is empty below version 5.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "Vec::is_empty")]
    pub learner_nodes: Vec<NodeId>,
}

impl ShardPlacement {
    /// Returns the target's voters, then the nodes that still have to leave.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        let leaving_nodes = self.current_nodes.iter().filter(|node| !self.target.voters.contains(node));
        self.target.voters.iter().chain(leaving_nodes).copied()
    }

    /// Returns whether the group has not yet reported that it reached its target.
    pub fn is_moving(&self) -> bool {
        !self.learner_nodes.is_empty()
            || self.current_nodes.len() != self.target.voters.len()
            || self.target.voters.iter().any(|node| !self.current_nodes.contains(node))
    }

    /// Returns the current nodes that are not known to be learners.
    pub(crate) fn list_voter_nodes(&self) -> Vec<NodeId> {
        self.current_nodes.iter().copied().filter(|node| !self.learner_nodes.contains(node)).collect()
    }

    /// Returns the number of voters. Of the current nodes, any surplus over the target may be learners.
    pub fn count_voters(&self) -> usize {
        self.current_nodes.len().min(self.target.voters.len())
    }

    /// Returns the shard's recovery epoch.
    pub fn get_epoch(&self) -> u64 {
        get_epoch(self.configuration_index)
    }
}

/// A collection and its shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Collection {
    /// The unique id that tokens name.
    pub id: CollectionId,
    /// The name.
    pub name: String,
    /// The settings.
    pub settings: CollectionSettings,
    /// The number by which peer messages name the generation. Shard 0 has that group until it is split.
    pub first_group: u64,
    /// The recovery epoch in which the shards began.
    pub first_epoch: u64,
    /// Whether the shards are receiving their final entries.
    pub is_dropping: bool,
    /// The placements, by shard.
    pub shards: Vec<ShardPlacement>,
    /// The range and the group of each shard.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "ShardMap::is_implied")]
    pub shard_map: Arc<ShardMap>,
    /// See [`Self::get_initial_shard_count`]. It is present if the generation has begun with another count, from version 5 on.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "Option::is_none")]
    pub initial_shard_count: Option<u32>,
    /// The log index at which a restore job last began to merge into the generation, from version 5 on.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "Option::is_none")]
    pub last_merge_index: Option<LogIndex>,
}

impl Serialize for Collection {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Collection {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut collection = Self::deserialize(deserializer)?;
        if collection.shard_map.is_implied() {
            collection.shard_map = ShardMap::create_hashed(collection.shards.len().max(1) as u32).into();
            collection.assign_groups(collection.first_group);
        }
        Ok(collection)
    }
}

impl Collection {
    /// Returns each shard's group and placement.
    pub fn iter_groups(&self) -> impl Iterator<Item = (GroupId, &ShardPlacement)> {
        self.shard_map.iter_groups().map(GroupId).zip(&self.shards)
    }

    /// Like [`Self::iter_groups`], without the shards that have been split.
    pub fn iter_live_groups(&self) -> impl Iterator<Item = (GroupId, &ShardPlacement)> {
        self.shard_map
            .iter_shards()
            .map(|shard| (GroupId(self.shard_map.get_group(shard)), &self.shards[shard as usize]))
    }

    fn get_shard_index(&self, group: GroupId) -> Option<usize> {
        self.shard_map.find_group_shard(group.0).map(|shard| shard as usize)
    }

    /// Gives the shards of a new generation the groups from `first_group` on.
    pub fn assign_groups(&mut self, first_group: u64) {
        self.first_group = first_group;
        self.shard_map = ShardMap::clone(&self.shard_map).with_first_group(first_group).into();
    }
}

/// The state of the metadata group at one log index. A field that `legacy` does not list keeps its default value below
/// version 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterState {
    /// The last applied log index.
    pub index: LogIndex,
    /// The members.
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    /// The disk of each node that has left. The node may join again only with another disk.
    pub removed_nodes: BTreeMap<NodeId, DiskId>,
    /// The collections by name, and the hidden generations of reindexes and drops under keys that are no valid names.
    pub collections: BTreeMap<String, Arc<Collection>>,
    /// The name of each alias's collection, which exists and is not dropping. No alias has the name of a collection.
    pub aliases: BTreeMap<String, String>,
    /// The log index at which an alias was last set.
    pub last_alias_index: LogIndex,
    /// The id of the next group to be created.
    pub next_group: u64,
    /// The log index at which a collection was last dropped.
    pub last_drop_index: LogIndex,
    /// The API keys, by id.
    pub api_keys: Arc<BTreeMap<String, Arc<ApiKey>>>,
    /// The log index at which a key was last revoked.
    pub last_revocation_index: LogIndex,
    /// The membership of the metadata group. Every node that does not vote is a learner.
    pub metadata_target: Target,
    /// The cluster version. Every member supports it.
    pub version: FormatVersion,
    /// The groups from this one on were created at version 2 or later.
    pub first_version_2_group: u64,
    /// The synonyms of all tenants.
    pub synonyms: crate::SynonymStore,
    /// By the key's id, the [`raftsearch_model::Grant::extension`] that is not empty, which a key's encoding lacks.
    pub grant_extensions: Arc<BTreeMap<String, GrantExtension>>,
    /// The reindexes in progress, by the collection's name.
    pub reindexes: BTreeMap<String, Arc<Reindex>>,
    /// What finished reindexes and restores have left, by the collection's name.
    pub lineages: BTreeMap<String, Arc<Lineage>>,
    /// The first settings of the generations whose settings have changed in place.
    pub founding_settings: BTreeMap<CollectionId, Arc<CollectionSettings>>,
    /// The log index at which settings last changed in place, or a reindex last began. From version 3 on,
    /// also that of the last cancellation or change of a rate.
    pub last_settings_index: LogIndex,
    /// The groups from this one on were created at version 3 or later.
    pub first_version_3_group: u64,
    /// The groups from this one on were created at version 4 or later.
    pub first_version_4_group: u64,
    /// The groups from this one on were created at version 5. It is `None` unless the cluster has risen to that version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_version_5_group: Option<u64>,
    /// The same for version 6.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_version_6_group: Option<u64>,
    /// The generations whose change feed has ever been read.
    pub read_feeds: BTreeSet<CollectionId>,
    /// The unfinished restore jobs, by id.
    pub restore_jobs: BTreeMap<String, Arc<crate::RestoreJob>>,
    /// The fences of restore jobs that some shard may lack. It is empty below version 5.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub restore_fences: Vec<crate::RestoreFence>,
    /// The restores that created collections, by the collection's name.
    pub restores: BTreeMap<String, raftsearch_model::RestoreStatus>,
    /// The results of the latest client requests below version 4, and the number of forgotten results.
    pub requests: crate::RequestRecords,
    /// The results of the client requests that have not expired, from version 4 on.
    pub request_log: crate::RequestLog,
    /// When the synonyms of each tenant last changed.
    pub synonym_indexes: crate::change_indexes::ChangeIndexes,
    /// When each alias last changed.
    pub alias_indexes: crate::change_indexes::ChangeIndexes,
    /// By alias, the log index of each recent change and the collection that it replaced, oldest first. A dropped
    /// collection is listed by the hidden key of each of its generations.
    pub alias_moves: BTreeMap<String, Vec<(LogIndex, String)>>,
    /// By the key's id, each [`raftsearch_model::Grant::earlier_version`].
    pub earlier_key_versions: Arc<BTreeMap<String, FormatVersion>>,
    /// Which API keys have a proven grant.
    pub key_confirmations: Arc<crate::key_confirmation::KeyConfirmations>,
    /// The creations of keys without a marker that this process has applied below version 4.
    #[serde(skip)]
    pub observed_key_epochs: crate::key_markers::ObservedKeyEpochs,
    /// The earlier lists of members by which a majority that has missed their change may still renew its key leases.
    pub earlier_member_lists: Vec<Vec<NodeId>>,
    /// The entries of [`ClusterState::removed_nodes`] that a later removal of the same node has replaced.
    pub earlier_removed_nodes: BTreeSet<(NodeId, DiskId)>,
    /// The removed nodes that may still renew each other's key leases, because they are a majority of a cleared list of members,
    /// and have not been heard since. It is empty below version 5.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub unconfirmed_removals: BTreeSet<NodeId>,
    /// The nodes that a forced recovery has named as lost, and that have not registered since. It is empty below version 5.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_nodes: BTreeSet<NodeId>,
    /// Why the cluster has cancelled the last reindex, by the collection's name.
    pub reindex_errors: BTreeMap<String, String>,
    /// The splits whose parents have not been released, by the parent's group.
    pub splits: BTreeMap<u64, crate::Split>,
    /// Why the last split of a shard was aborted, by the shard's group, from version 5 on.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub split_errors: BTreeMap<u64, raftsearch_model::Error>,
    /// The generations of the latest dropped collections, from version 5 on.
    #[serde(skip_serializing_if = "crate::DroppedGenerations::is_empty")]
    pub dropped_generations: crate::DroppedGenerations,
    /// The API keys that another cluster has too, from version 6 on.
    #[serde(skip_serializing_if = "crate::KeyCopies::is_empty")]
    pub key_copies: Arc<crate::KeyCopies>,
    /// The roles and purges of the live collections that have had any, by name, from version 6 on.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub roles: BTreeMap<String, Arc<crate::RoleRecords>>,
}

impl ClusterState {
    /// Returns the state before the first entry, from each founder's id, address and disk.
    pub fn create_initial(initial_members: impl IntoIterator<Item = (NodeId, String, DiskId)>) -> Self {
        let mut state = Self { next_group: GroupId::METADATA.0 + 1, ..Self::default() };
        for (node, address, disk) in initial_members {
            state.add_node(node, address, disk);
        }
        let voters = crate::plan_metadata_voters(&state, &crate::Liveness::default());
        state.set_metadata_voters(voters);
        state
    }

    /// Returns the state in the encoding of its version.
    pub fn encode(&self) -> Vec<u8> {
        match self.version >= FormatVersion::V4 {
            true => encode_tagged(&[self.version.into()], self),
            false => legacy::encode_state(self),
        }
    }

    /// Decodes the result of [`ClusterState::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let mut state: Self = match split_version(bytes)? {
            (version, body) if version >= FormatVersion::V4 => decode_tagged(body)?,
            (version, body) => legacy::decode_state(version, body).map_err(FormatError::Malformed)?,
        };
        state.attach_grant_extensions();
        Ok(state)
    }

    /// Returns the version at which the shards of `collection` began.
    pub fn get_initial_version(&self, collection: &Collection) -> FormatVersion {
        match collection.first_group {
            group if group < self.first_version_2_group => FormatVersion::V1,
            group if group < self.first_version_3_group => FormatVersion::V2,
            group if group < self.first_version_4_group => FormatVersion::V3,
            group if Some(group) < self.first_version_5_group => FormatVersion::V4,
            group if Some(group) < self.first_version_6_group => FormatVersion::V5,
            _ => self.version,
        }
    }

    /// Returns the collection called `name`, unless it is being dropped.
    pub fn find_live_collection(&self, name: &str) -> Option<&Collection> {
        self.collections.get(name).map(Arc::as_ref).filter(|found| !found.is_dropping && found.name == name)
    }

    /// Returns the placement of the shard whose group is `group`.
    pub fn find_placement(&self, group: GroupId) -> Option<&ShardPlacement> {
        self.collections.values().find_map(|collection| Some(&collection.shards[collection.get_shard_index(group)?]))
    }

    /// Returns the epoch of the last forced recovery of this group that has finished, or 0.
    pub fn get_finished_epoch(&self) -> u64 {
        get_epoch(self.next_group)
    }

    /// Returns whether a forced recovery of this group has begun and not finished. No group may be allocated meanwhile: that
    /// makes all groups that the state lacks count as dropped, although the recovery has yet to restore some of them.
    pub fn is_recovering(&self) -> bool {
        self.get_finished_epoch() < get_epoch(self.index)
    }

    /// Returns whether `group` belonged to a collection that is gone.
    pub fn is_group_dropped(&self, group: GroupId) -> bool {
        group != GroupId::METADATA
            && group.0 < self.next_group
            && self.find_placement(group).is_none()
            && !self.is_reserved_for_split(group)
    }

    /// Returns whether `node` has, or is about to receive, a shard's replica or a vote in the metadata group.
    pub fn is_node_needed(&self, node: NodeId) -> bool {
        self.metadata_target.voters.contains(&node)
            || self.iter_placements().any(|placement| placement.iter_nodes().any(|other| other == node))
    }

    pub(crate) fn find_placement_mut(&mut self, group: GroupId) -> Option<&mut ShardPlacement> {
        self.collections.values_mut().find_map(|collection| {
            let shard = collection.get_shard_index(group)?;
            Some(&mut Arc::make_mut(collection).shards[shard])
        })
    }

    /// Adds an unregistered node to the smallest placement group.
    pub(crate) fn add_node(&mut self, node: NodeId, address: String, disk: DiskId) {
        let count_members = |group: &u8| {
            self.nodes.values().filter(|record| record.placement_group == *group && !record.is_draining).count()
        };
        let placement_group = (0..PLACEMENT_GROUP_COUNT).min_by_key(count_members).unwrap_or_default();
        let record =
            NodeRecord { address, zone: None, disk, placement_group, is_registered: false, is_draining: false };
        self.nodes.insert(node, record);
    }

    /// Makes every node outside `voters` a learner, under a new target version.
    pub(crate) fn set_metadata_voters(&mut self, voters: Vec<NodeId>) {
        let learners = self.nodes.keys().copied().filter(|node| !voters.contains(node)).collect();
        let version = self.metadata_target.version + 1;
        self.metadata_target = Target { version, voters, learners, preferred_leader: None };
    }
}
