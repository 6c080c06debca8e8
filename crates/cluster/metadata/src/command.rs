//! The entries of the metadata log, and their encoding.

use anyhow::Context;
use bytes::Bytes;
use raftsearch_model::tagged::{decode_tagged, encode_tagged};
use raftsearch_model::{
    ApiKey, CollectionId, Error, FormatVersion, GrantExtension, LogIndex, NodeId, RestoreStatus, Result,
    SettingsUpdate, decode_versioned, encode_versioned, split_version,
};
use raftsearch_multiraft::{DiskId, GroupId};
use serde::{Deserialize, Serialize};

use crate::{Collection, ReindexCommand, SplitCommand};

/// A new target for one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The shard's group.
    pub group: GroupId,
    /// The version of the target that this one replaces. The move is ignored if that has changed.
    pub base_version: u64,
    /// The new voters.
    pub voters: Vec<NodeId>,
    /// The new preferred leader.
    pub preferred_leader: NodeId,
}

/// A configuration that a shard's leader has applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigurationReport {
    /// The shard's group.
    pub group: GroupId,
    /// The configuration's index in the shard's log.
    pub index: LogIndex,
    /// The nodes of its voters and learners.
    pub nodes: Vec<NodeId>,
    /// Those of `nodes` that have no voter. It is empty below version 5.
    #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "Vec::is_empty")]
    pub learner_nodes: Vec<NodeId>,
}

impl ConfigurationReport {
    /// Returns the report of a configuration in which all `nodes` vote.
    pub fn from_voters(group: GroupId, index: LogIndex, nodes: Vec<NodeId>) -> Self {
        Self { group, index, nodes, learner_nodes: Vec::new() }
    }
}

/// A change to the [`crate::ClusterState`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Adds a node, or updates its record.
    RegisterNode {
        /// The node.
        node: NodeId,
        /// The address that peers dial.
        address: String,
        /// The node's zone.
        zone: Option<String>,
        /// The node's disk.
        disk: DiskId,
    },
    /// Starts moving a node's replicas away.
    DrainNode(NodeId),
    /// Removes a draining node, unless it is still needed.
    RemoveNode(NodeId),
    /// Creates a collection that [`crate::plan_collection`] placed. The proposer plans, so that replicas of different
    /// releases cannot place it differently.
    CreateCollection {
        /// The collection. Its first group is assigned when the command is applied.
        collection: Collection,
        /// The index of the state that was planned on. A late duplicate must not create the collection after a drop.
        base_index: LogIndex,
    },
    /// Marks a collection as dropping.
    BeginDrop(CollectionId),
    /// Removes a collection whose shards have all committed their final entry.
    FinishDrop(CollectionId),
    /// Stores an API key.
    CreateKey {
        /// The key.
        key: Box<ApiKey>,
        /// The proposer's applied index.
        base_index: LogIndex,
    },
    /// Deletes the API key with this id.
    RevokeKey(String),
    /// Records where shards' replicas are.
    ReportConfigurations(Vec<ConfigurationReport>),
    /// Changes where shards' replicas should be.
    ApplyMoves(Vec<Move>),
    /// Changes the voters of the metadata group.
    SetMetadataVoters {
        /// The version of the target that this one replaces.
        base_version: u64,
        /// The new voters.
        voters: Vec<NodeId>,
    },
    /// Supersedes what a forced recovery of this group may have lost: it raises every shard's target version, and makes
    /// the groups of lost collections count as dropped.
    FinishRecovery,
    /// Creates, moves or removes an alias.
    SetAlias {
        /// The alias.
        alias: String,
        /// Its new collection, or `None` to remove it.
        collection: Option<CollectionId>,
        /// The index of the state that was planned on. A late duplicate must not undo a later change.
        base_index: LogIndex,
    },
    /// Raises the cluster version, unless a member is missing from `prepared_nodes`.
    RaiseVersion {
        /// The new version.
        version: FormatVersion,
        /// The nodes whose disks no release without `version` opens any more, so that none ever reads this entry.
        prepared_nodes: Vec<(NodeId, DiskId)>,
    },
    /// Replaces a tenant's synonyms. It needs version 2.
    SetSynonyms(crate::SynonymChange),
    /// Like [`Command::CreateKey`], with the part of the grant that a key's encoding lacks. It needs version 2.
    CreateExtendedKey {
        /// The key.
        key: Box<ApiKey>,
        /// The extension of the key's grant.
        extension: GrantExtension,
        /// The proposer's applied index.
        base_index: LogIndex,
    },
    /// Begins, advances or cancels a reindex. It needs version 2.
    Reindex(ReindexCommand),
    /// Changes a collection's settings in place. It needs version 2.
    UpdateSettings {
        /// The collection's current generation.
        collection: CollectionId,
        /// The change.
        update: SettingsUpdate,
        /// The index of the state that was planned on. A late duplicate must not undo a later change.
        base_index: LogIndex,
    },
    /// Finishes a client's request, unless another attempt has. It needs version 3.
    Request(Box<crate::RequestCommand>),
    /// Clears [`crate::ClusterState::earlier_member_lists`]. It needs version 3.
    ClearMemberLists {
        /// The version of the metadata group's target that enough nodes know. Every join and removal raises it.
        base_version: u64,
        /// What is added to [`crate::ClusterState::unconfirmed_removals`].
        #[serde(default, with = "raftsearch_model::tagged", skip_serializing_if = "Vec::is_empty")]
        unconfirmed_nodes: Vec<NodeId>,
    },
    /// Adds a generation to [`crate::ClusterState::read_feeds`]. It needs version 3.
    RecordFeedReader(CollectionId),
    /// Like [`Command::CreateCollection`], for a restore at version 3.
    BeginRestore {
        /// The planned collection.
        collection: Collection,
        /// The index of the state that was planned on.
        base_index: LogIndex,
        /// What is restored.
        restore: RestoreStatus,
    },
    /// Marks the restore of the collection with this generation as finished.
    FinishRestore(CollectionId),
    /// Removes the [`crate::ClusterState::alias_moves`] and the results of [`crate::ClusterState::request_log`] through
    /// this log index. It needs version 3.
    ExpireRecords(LogIndex),
    /// Begins, publishes or cancels a restore job. It needs version 4.
    Restore(crate::RestoreCommand),
    /// Lets the unconfirmed API key with this id work again. It needs version 4.
    ConfirmKey(String),
    /// Makes a removed node a draining member again, because a forced recovery keeps a shard on it. It needs version 4.
    ReadmitNode {
        /// The node.
        node: NodeId,
        /// The address that peers dial.
        address: String,
        /// The node's zone.
        zone: Option<String>,
        /// The disk with which the node was removed.
        disk: DiskId,
    },
    /// Begins or advances the split of a shard. It needs version 4.
    Split(SplitCommand),
    /// Acts as [`Self::RegisterNode`], but is outdated if it would change both the address and the disk of a registered node.
    RegisterUnadoptedNode {
        /// The node.
        node: NodeId,
        /// The address that peers dial.
        address: String,
        /// The node's zone.
        zone: Option<String>,
        /// The node's disk.
        disk: DiskId,
        /// The addresses from before the moves of the whole cluster, and those of other nodes. A record with one of them may
        /// be replaced.
        original_addresses: Vec<String>,
    },
    /// Adds these nodes to [`crate::ClusterState::lost_nodes`]. It needs version 5.
    MarkLostNodes(Vec<NodeId>),
    /// Changes [`crate::ClusterState::roles`]. It needs version 6.
    Role(crate::RoleCommand),
    /// Changes [`crate::ClusterState::key_copies`]. It needs version 6.
    CopyKeys(crate::KeyCopyCommand),
}

/// The output of a command that was not an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The state now reflects the command.
    Done,
    /// The state has changed since the command was planned, perhaps by an earlier proposal of the same command.
    Outdated,
    /// The node that tried to register has left the cluster.
    NodeRemoved,
    /// The node that tried to register has the id of a removed one that may still run. It needs version 5.
    IdReserved,
}

impl Command {
    /// Returns the command that stores all of `key`.
    pub fn create_key(key: &ApiKey, base_index: LogIndex) -> Self {
        let (extension, key) = (key.grant.extension.clone(), Box::new(key.clone()));
        match extension.find_used_field().is_none() {
            true => Self::CreateKey { key, base_index },
            false => Self::CreateExtendedKey { key, extension, base_index },
        }
    }

    /// Returns whether the command takes new group ids. See [`crate::ClusterState::is_recovering`].
    pub fn allocates_groups(&self) -> bool {
        match self {
            Self::Request(request) => request.get_command().is_some_and(Self::allocates_groups),
            Self::CreateCollection { .. }
            | Self::BeginRestore { .. }
            | Self::Role(crate::RoleCommand::CreateStandby { .. })
            | Self::Reindex(ReindexCommand::Begin { .. })
            | Self::Split(SplitCommand::Begin { .. } | SplitCommand::Restart(_)) => true,
            Self::Restore(crate::RestoreCommand::Begin { generations, .. }) => !generations.is_empty(),
            _ => false,
        }
    }

    /// Returns the lowest cluster version that has the command.
    fn get_required_version(&self) -> FormatVersion {
        match self {
            Self::Reindex(
                ReindexCommand::RepeatSwitch { .. }
                | ReindexCommand::RestoreGeneration { .. }
                | ReindexCommand::Fail(..),
            ) => FormatVersion::V3,
            Self::SetSynonyms(_) | Self::CreateExtendedKey { .. } | Self::Reindex(_) | Self::UpdateSettings { .. } => {
                FormatVersion::V2
            }
            Self::Role(_) | Self::CopyKeys(_) => FormatVersion::V6,
            Self::Request(request)
                if request.get_command().is_some_and(|it| it.get_required_version() >= FormatVersion::V6) =>
            {
                FormatVersion::V6
            }
            Self::Request(_) | Self::RecordFeedReader(_) | Self::ClearMemberLists { .. } => FormatVersion::V3,
            Self::BeginRestore { .. } | Self::FinishRestore(_) | Self::ExpireRecords(_) => FormatVersion::V3,
            Self::Restore(crate::RestoreCommand::FinishFence(_)) => FormatVersion::V5,
            Self::Split(SplitCommand::Decide { .. } | SplitCommand::Route(_) | SplitCommand::Abort { .. }) => {
                FormatVersion::V5
            }
            Self::Restore(_) | Self::Split(_) => FormatVersion::V4,
            Self::RegisterUnadoptedNode { .. } | Self::MarkLostNodes(_) => FormatVersion::V5,
            Self::ConfirmKey(_) | Self::ReadmitNode { .. } => FormatVersion::V4,
            _ => FormatVersion::V1,
        }
    }

    /// Returns the log entry in the encoding of the lowest version that has the command.
    pub fn encode(&self) -> Bytes {
        self.encode_at(FormatVersion::V1)
    }

    /// Returns the log entry for a state at `state_version`. It begins with the cluster version that decoding it needs.
    pub fn encode_at(&self, state_version: FormatVersion) -> Bytes {
        // A forced recovery proposes these to metadata that may be older than the proposer's.
        let is_positional = matches!(self, Self::RaiseVersion { .. } | Self::FinishRecovery);
        let required_version = self.get_required_version();
        match required_version.max(state_version) >= FormatVersion::V4 && !is_positional {
            true => encode_tagged(&[required_version.max(FormatVersion::V4).into()], self).into(),
            false => encode_versioned(required_version, self).into(),
        }
    }

    /// Decodes `entry` in a cluster at `cluster_version`. Every release that supports this version refuses the same
    /// entries, whatever later commands it knows, so a refusal is an output and no sign of damage.
    pub fn decode(entry: &[u8], cluster_version: FormatVersion) -> Result<Self> {
        let decoded = split_version(entry).and_then(|(version, body)| match version >= FormatVersion::V4 {
            true => Ok((version, decode_tagged(body)?)),
            false => decode_versioned(entry),
        });
        let (version, command) =
            decoded.map_err(|error| Error::invalid_request(format!("the metadata command is unknown: {error}")))?;
        cluster_version.check_feature(version, "the metadata command")?;
        Ok(command)
    }
}

/// Decodes the output of a [`Command`].
pub fn decode_outcome(output: &[u8]) -> anyhow::Result<Result<Outcome>> {
    Ok(decode_versioned(output).context("cannot decode the output of a metadata command")?.1)
}
