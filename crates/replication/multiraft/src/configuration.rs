//! The members of a group, and the membership that the group should have.

use anyhow::ensure;
use raftsearch_model::{LogIndex, NodeId};
use serde::{Deserialize, Serialize};

use crate::{DiskId, ReplicaId};

/// One replica of a group. A replica id is bound to one disk and is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMember {
    /// The replica's id within its group.
    pub replica: ReplicaId,
    /// The node that holds the replica.
    pub node: NodeId,
    /// The disk that holds the replica.
    pub disk: DiskId,
}

/// The membership that a group's leader moves the configuration to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// A higher version replaces a lower one. The initial members have version 0.
    pub version: u64,
    /// The nodes that should vote. A target without voters is ignored.
    pub voters: Vec<NodeId>,
    /// The nodes that should follow the log without voting.
    pub learners: Vec<NodeId>,
    /// The voter that should lead while it is healthy.
    pub preferred_leader: Option<NodeId>,
}

/// A committed membership of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The log index of the entry that established this configuration; 0 for the initial one.
    pub index: LogIndex,
    /// The voters. In a joint configuration, the incoming voters.
    pub voters: Vec<GroupMember>,
    /// The outgoing voters of a joint configuration, else empty. They may overlap with `voters`.
    pub outgoing_voters: Vec<GroupMember>,
    /// The replicas that do not vote. They never overlap with the voters.
    pub learners: Vec<GroupMember>,
    /// The target that this configuration is a step toward, so that any leader can continue the change.
    pub target: Target,
    /// The id of the next replica to be added.
    pub next_replica: ReplicaId,
}

impl Configuration {
    /// Returns the configuration at index 0, with one voter for each of `members`.
    pub fn create_initial(members: &[(NodeId, DiskId)], preferred_leader: Option<NodeId>) -> Self {
        let mut members = members.to_vec();
        members.sort_unstable();
        let voters: Vec<GroupMember> =
            members.iter().zip(1..).map(|(&(node, disk), replica)| GroupMember { replica, node, disk }).collect();
        let target =
            Target { voters: voters.iter().map(|voter| voter.node).collect(), preferred_leader, ..Target::default() };
        Self { next_replica: voters.len() as u64 + 1, voters, target, ..Self::default() }
    }

    /// Returns whether a quorum needs a majority of both `voters` and `outgoing_voters`.
    pub fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    /// Returns every incoming and outgoing voter once.
    pub fn iter_voters(&self) -> impl Iterator<Item = &GroupMember> {
        self.voters.iter().chain(self.outgoing_voters.iter().filter(|member| !self.voters.contains(member)))
    }

    /// Returns every voter and learner once.
    pub fn iter_members(&self) -> impl Iterator<Item = &GroupMember> {
        self.iter_voters().chain(&self.learners)
    }

    /// Returns the member with the id `replica`.
    pub fn find_member(&self, replica: ReplicaId) -> Option<&GroupMember> {
        self.voters.iter().chain(&self.outgoing_voters).chain(&self.learners).find(|member| member.replica == replica)
    }

    /// Returns whether `replica` is an incoming or outgoing voter.
    pub fn is_voter(&self, replica: ReplicaId) -> bool {
        self.voters.iter().chain(&self.outgoing_voters).any(|member| member.replica == replica)
    }

    /// Returns whether `replica` was a member and has been removed.
    pub fn is_removed(&self, replica: ReplicaId) -> bool {
        replica < self.next_replica && self.find_member(replica).is_none()
    }

    /// Returns whether the replica on `node` is meant to have no peer that could repair it.
    pub(crate) fn is_only_replica(&self, node: NodeId) -> bool {
        matches!(self.target.voters[..], [voter] if voter == node || self.voters.len() == 1)
    }

    /// Returns whether the voters that satisfy `predicate` are a quorum.
    pub fn has_quorum(&self, mut predicate: impl FnMut(&GroupMember) -> bool) -> bool {
        let mut has_majority =
            |members: &[GroupMember]| members.iter().filter(|member| predicate(member)).count() * 2 > members.len();
        has_majority(&self.voters) && (!self.is_joint() || has_majority(&self.outgoing_voters))
    }

    /// Decodes and validates the data of a configuration entry.
    pub(crate) fn decode(data: &[u8]) -> anyhow::Result<Self> {
        let configuration: Self = postcard::from_bytes(data)?;
        configuration.validate()?;
        Ok(configuration)
    }

    /// Checks that there is a voter, and that the replica ids are allocated and distinct.
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let mut replicas: Vec<ReplicaId> = self.iter_members().map(|member| member.replica).collect();
        replicas.sort_unstable();
        let is_valid = !self.voters.is_empty()
            && replicas.is_sorted_by(|left, right| left < right)
            && replicas.iter().all(|replica| (1..self.next_replica).contains(replica));
        ensure!(is_valid, "the configuration at index {} has no voter or an invalid replica id", self.index);
        Ok(())
    }
}
