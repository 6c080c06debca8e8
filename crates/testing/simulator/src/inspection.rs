//! Looks into the nodes' Raft groups, to aim faults, to detect convergence and to describe a failure.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use raftsearch_metadata::{ClusterState, MetadataReader};
use raftsearch_model::{NodeId, ShardId, Token};
use raftsearch_multiraft::{Configuration, DiskId, GroupId, MultiRaft, ReplicaHandle};
use raftsearch_shard::{Fence, ShardReader};

use crate::client::COLLECTION_NAME;
use crate::cluster::POLL_INTERVAL;
use crate::convergence::PROGRESS_TIMEOUT;
use crate::{Cluster, SimulatedNode};

/// These polls outlast the longest delay of a fault, which is a disk job of 2 s.
const SETTLING_POLL_COUNT: usize = 50;

pub(crate) fn read_state(replica: Arc<ReplicaHandle>) -> Option<Arc<ClusterState>> {
    Some(replica.get_reader()?.downcast_ref::<MetadataReader>()?.get_state())
}

impl Cluster {
    /// Returns the Raft groups of `node`, if it is running.
    pub fn get_multiraft(&self, node: NodeId) -> Option<MultiRaft> {
        self.get_member(node).get_node()?.get_multiraft()
    }

    /// Returns the replica of `group` on `node`, if that is running and has one.
    pub(crate) fn find_replica(&self, node: NodeId, group: GroupId) -> Option<Arc<ReplicaHandle>> {
        self.get_multiraft(node)?.get_replica(group)
    }

    /// Returns the replicas of `member`.
    pub fn list_replicas(&self, member: &SimulatedNode) -> Vec<Arc<ReplicaHandle>> {
        let Some(multiraft) = self.get_multiraft(member.id) else { return Vec::new() };
        multiraft.list_groups().into_iter().filter_map(|group| multiraft.get_replica(group)).collect()
    }

    pub(crate) fn find_newest_configurations(&self) -> BTreeMap<GroupId, Arc<Configuration>> {
        let mut newest_configurations = BTreeMap::<GroupId, Arc<Configuration>>::new();
        for member in self.list_members() {
            for replica in self.list_replicas(&member) {
                let configuration = replica.get_configuration();
                let newest = newest_configurations.entry(replica.get_group()).or_insert(configuration.clone());
                if configuration.index > newest.index {
                    *newest = configuration;
                }
            }
        }
        newest_configurations
    }

    /// Returns the checked collection in the metadata of `node`.
    pub(crate) fn find_own_collection(&self, node: NodeId) -> Option<Arc<raftsearch_metadata::Collection>> {
        read_state(self.find_replica(node, GroupId::METADATA)?)?.collections.get(COLLECTION_NAME).cloned()
    }

    /// Returns the newest metadata of the running nodes.
    pub(crate) fn find_newest_state(&self) -> Option<Arc<ClusterState>> {
        let members = self.list_members();
        let replicas = members.iter().filter_map(|member| self.find_replica(member.id, GroupId::METADATA));
        replicas.filter_map(read_state).max_by_key(|state| state.index)
    }

    /// Returns the checked collection in [`Self::find_newest_state`].
    pub(crate) fn find_collection(&self) -> Option<Arc<raftsearch_metadata::Collection>> {
        self.find_newest_state()?.collections.get(COLLECTION_NAME).cloned()
    }

    /// Returns the newest configuration of `shard` of the checked collection that one of `members` has.
    pub(crate) fn find_shard_configuration(
        &self,
        members: &[Rc<SimulatedNode>],
        shard: ShardId,
    ) -> Option<Arc<Configuration>> {
        let list_replicas = |group| members.iter().filter_map(move |member| self.find_replica(member.id, group));
        let collection = self.find_collection()?;
        let (group, _) =
            collection.iter_groups().find(|(it, _)| collection.shard_map.find_group_shard(it.0) == Some(shard))?;
        list_replicas(group).map(|replica| replica.get_configuration()).max_by_key(|configuration| configuration.index)
    }

    /// Counts the pairs of voters that rightly wait for a forced recovery: one has lost its disk, and the other has
    /// not caught up since its own restart, so it may be outdated.
    pub(crate) fn count_stopped_pairs(&self) -> usize {
        let is_stopped = |&(group, ref configuration): &(GroupId, Arc<Configuration>)| {
            let is_lost = |voter: &raftsearch_multiraft::GroupMember| {
                let disk = self.get_multiraft(voter.node).map(|multiraft| multiraft.get_identity().get_disk_id());
                disk.is_some_and(|disk| configuration.iter_members().all(|member| member.disk != disk))
            };
            let is_unconfirmed = |voter: &raftsearch_multiraft::GroupMember| {
                let replica = self.find_replica(voter.node, group);
                replica.is_some_and(|replica| {
                    replica.get_replica_id() == voter.replica
                        && self.get_member(voter.node).has_restarted.get()
                        && !replica.is_ready()
                        && !replica.is_damaged()
                        && !replica.is_halted()
                })
            };
            [&configuration.voters, &configuration.outgoing_voters]
                .into_iter()
                .any(|voters| voters.len() == 2 && voters.iter().any(is_lost) && voters.iter().any(is_unconfirmed))
        };
        self.find_newest_configurations().into_iter().filter(is_stopped).count()
    }

    /// Returns whether overlapping losses have taken the disks of half of a group's voters, or both of a pair. A node that is
    /// down, or never finishes its start, still has its disk. Damage or a new disk id counts only if a fault explains it.
    pub(crate) fn has_lost_majority(&self) -> bool {
        for member in self.list_members() {
            if let Some(multiraft) = self.get_multiraft(member.id) {
                member.last_disk.set(Some(multiraft.get_identity().get_disk_id()));
            }
        }
        if !self.may_have_lost_majority.get() {
            return false;
        }
        let lacks_majority = |group, voters: &[(NodeId, DiskId)]| {
            let is_lost = |&&(node, disk): &&(NodeId, DiskId)| {
                let member = self.get_member(node);
                let has_other_disk = member.last_disk.get() != Some(disk);
                let is_damaged = self.find_replica(node, group).is_some_and(|replica| replica.is_damaged());
                (member.has_lost_disk.get() && has_other_disk)
                    || (member.is_damaged.get() && (has_other_disk || is_damaged))
            };
            let lost_count = voters.iter().filter(is_lost).count();
            lost_count >= if voters.len() == 2 { 2 } else { voters.len().div_ceil(2).max(1) }
        };
        let is_stopped = |group, configuration: &Configuration| {
            [&configuration.voters, &configuration.outgoing_voters]
                .map(|voters| Vec::from_iter(voters.iter().map(|voter| (voter.node, voter.disk))))
                .iter()
                .any(|voters| lacks_majority(group, voters))
        };
        let configurations = self.find_newest_configurations();
        let has_stopped_group = configurations.iter().any(|(&group, configuration)| is_stopped(group, configuration));
        // A group without any replica has no current configuration.
        let lacks_shard = |state: Arc<ClusterState>| {
            let groups = state.collections.values().flat_map(|collection| state.iter_placed_shards(collection));
            let groups = groups.map(|(_, group, placement)| (group, placement));
            groups.filter(|(group, _)| !configurations.contains_key(group)).any(|(group, placement)| {
                match self.configurations_before_loss.borrow().get(&group) {
                    Some(configuration) => is_stopped(group, configuration),
                    None => lacks_majority(group, &placement.initial_members),
                }
            })
        };
        let members = self.list_members();
        let replicas = members.iter().filter_map(|member| self.find_replica(member.id, GroupId::METADATA));
        has_stopped_group || replicas.filter_map(read_state).any(lacks_shard)
    }

    /// Checks that no shard that preceded that of `token` still serves reads, now that `member` has written to it.
    pub(crate) fn check_retirement(&self, member: &SimulatedNode, token: Token) {
        let find_replica = |node, group| self.find_replica(node, group).filter(|replica| replica.is_ready());
        let read_fence =
            |replica: Arc<ReplicaHandle>| Some(replica.get_reader()?.downcast_ref::<ShardReader>()?.get_fence());
        let Some(state) = find_replica(member.id, GroupId::METADATA).and_then(read_state) else { return };
        let Some(lineage) = state.lineages.get(COLLECTION_NAME) else { return };
        let ancestors = lineage.ancestors.iter().take_while(|ancestor| !token.is_from(ancestor.id));
        let configurations = self.find_newest_configurations();
        for ancestor in ancestors.filter_map(|ancestor| state.find_generation(ancestor.id)) {
            for (&group, configuration) in
                ancestor.iter_groups().filter_map(|(group, _)| configurations.get_key_value(&group))
            {
                // A replica that is down may be the only one that has applied the retirement.
                let mut fences =
                    configuration.iter_voters().map(|voter| find_replica(voter.node, group).and_then(read_fence));
                if fences.all(|fence| fence.is_some_and(|fence| fence != Fence::Retired)) {
                    self.report_violation(
                        "retirement",
                        format!("group {group} serves reads after a write to its successor"),
                    );
                }
            }
        }
    }

    /// Reports the replicas that are at one log index with unequal input hashes, which ends their check for divergence.
    pub(crate) fn check_input_hashes(&self) {
        let mut hashes = BTreeMap::new();
        for replica in self.list_members().iter().flat_map(|member| self.list_replicas(member)) {
            let Some(reader) = replica.get_reader().and_then(|it| it.downcast_ref::<ShardReader>()) else { continue };
            if replica.is_ready() && replica.get_applied_index() == replica.get_last_term_and_index().1 {
                let (group, index, hash) = (replica.get_group(), replica.get_applied_index(), reader.get_input_hash());
                if hashes.insert((group, index), hash).is_some_and(|other_hash| other_hash != hash) {
                    self.report_violation("hash", format!("group {group} has unequal input hashes at index {index}"));
                }
            }
        }
    }

    /// Fails if a node still holds a replica that its group has removed.
    pub(crate) fn check_removed_replicas(&self) -> Result<(), String> {
        let configurations = self.find_newest_configurations();
        for member in self.list_members() {
            let is_removed = |replica: &Arc<ReplicaHandle>| {
                configurations[&replica.get_group()].is_removed(replica.get_replica_id())
            };
            if let Some(replica) = self.list_replicas(&member).into_iter().find(is_removed) {
                return Err(format!("node {} keeps a removed replica of group {}", member.id, replica.get_group()));
            }
        }
        Ok(())
    }

    /// Fails unless every node is ready and every voter of every group is intact, so that any one disk can be lost.
    pub fn check_redundancy(&self) -> Result<(), String> {
        if let Some(member) = self.list_members().iter().find(|member| !member.is_ready()) {
            return Err(format!("node {} is not ready", member.id));
        }
        for (group, configuration) in self.find_newest_configurations() {
            let is_intact = |voter: &&raftsearch_multiraft::GroupMember| {
                self.find_replica(voter.node, group).is_some_and(|replica| {
                    replica.get_replica_id() == voter.replica
                        && replica.is_ready()
                        && replica.get_configuration().index == configuration.index
                })
            };
            if let Some(voter) = configuration.iter_voters().find(|voter| !is_intact(voter)) {
                return Err(format!(
                    "the voter on node {} of group {group} is not ready: {configuration:?}",
                    voter.node
                ));
            }
        }
        Ok(())
    }

    /// Waits until the cluster has been redundant for so long that every node knows that its peers are well.
    pub(crate) async fn wait_until_healthy(&self) -> Result<(), String> {
        let check = async || {
            for _ in 0..SETTLING_POLL_COUNT {
                self.check_redundancy()?;
                self.simulation.sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        self.wait_until(PROGRESS_TIMEOUT, check).await
    }

    /// Describes every process and replica, one per line.
    pub fn describe(&self) -> String {
        let mut lines = Vec::new();
        for member in &self.list_all_members() {
            let (is_ready, exit, is_leaving) = (member.is_ready(), member.host.get_exit(), member.is_leaving.get());
            lines.push(format!("node {}: ready {is_ready}, leaving {is_leaving}, exit {exit:?}", member.id));
            for replica in self.list_replicas(member) {
                let configuration = replica.get_configuration();
                let list = |members: &[raftsearch_multiraft::GroupMember]| -> Vec<_> {
                    members.iter().map(|member| (member.replica, member.node)).collect()
                };
                lines.push(format!(
                    "  group {} replica {}: ready {}, leader {:?}, applied {}, committed {}; at {}: voters {:?}, \
                     outgoing {:?}, learners {:?}, target {:?}",
                    replica.get_group(),
                    replica.get_replica_id(),
                    replica.is_ready(),
                    replica.get_leader(),
                    replica.get_applied_index(),
                    replica.get_commit_index(),
                    configuration.index,
                    list(&configuration.voters),
                    list(&configuration.outgoing_voters),
                    list(&configuration.learners),
                    configuration.target.voters,
                ));
            }
        }
        lines.join("\n")
    }
}

impl crate::Client<'_> {
    /// Tells the history the ranges of a reindex or a split that has stopped with the cluster, from the newest metadata that
    /// any node has, or had before a loss of disks.
    pub(crate) fn inspect_ranges(&self) {
        let history = &mut *self.history.borrow_mut();
        let states =
            self.cluster.find_newest_state().into_iter().chain(self.cluster.state_before_loss.borrow().clone());
        let newest = states.max_by_key(|state| state.index);
        // The children of a decided split serve without the metadata.
        let newest = newest.map(|mut state| {
            let route = state.find_live_collection(COLLECTION_NAME).and_then(|it| state.find_decided_route(it.id));
            route.inspect(|&route| _ = Arc::make_mut(&mut state).add_early_route(route));
            state
        });
        let generations = newest.iter().flat_map(|state| state.collections.values());
        for generation in generations.filter(|it| it.name == COLLECTION_NAME && !it.is_dropping) {
            let (map, id_limit) = (&generation.shard_map, generation.shards.len() as u32);
            let list_boundaries = || {
                (1..id_limit)
                    .filter(|&it| map.get_parent(it).is_none())
                    .map(|shard| map.get_range(shard).first)
                    .collect()
            };
            if generation.first_epoch as usize == history.reindexes.len() {
                history.boundaries.entry(history.reindexes.len()).or_insert_with(list_boundaries);
                let describe_split =
                    |parent| Some((parent, map.find_children(parent)?.map(|it| (it, map.get_range(it)))));
                history.splits.insert(history.reindexes.len(), (0..id_limit).filter_map(describe_split).collect());
            }
        }
    }
}
