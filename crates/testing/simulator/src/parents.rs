//! Checks that nodes delete the parents of splits, and none too early.

use std::collections::BTreeSet;

use raftsearch_metadata::ClusterState;
use raftsearch_model::NodeId;
use raftsearch_multiraft::GroupId;

use crate::cluster::POLL_INTERVAL;
use crate::inspection::read_state;
use crate::{Cluster, SimulatedNode};

const GROUPS_DIRECTORY: &str = "/node/data/groups";
const INCOMING_DIRECTORY: &str = "/node/data/incoming";

/// Returns the groups that have a file in `directory` on the disk of `member`.
fn list_stored_groups(member: &SimulatedNode, directory: &str) -> BTreeSet<GroupId> {
    let mut groups = BTreeSet::new();
    for (path, _) in member.host.get_disk().list_files() {
        let name = path.strip_prefix(directory).ok().and_then(|rest| rest.iter().next()?.to_str());
        groups.extend(name.and_then(|name| name.parse().ok()).map(GroupId));
    }
    groups
}

impl Cluster {
    fn find_own_state(&self, member: &SimulatedNode) -> Option<std::sync::Arc<ClusterState>> {
        self.find_replica(member.id, GroupId::METADATA).and_then(read_state)
    }

    /// Fails if a node has a replica or a file of a parent, or an unfinished split.
    pub fn check_parents_removed(&self) -> Result<(), String> {
        for member in self.list_members() {
            let Some(state) = self.find_own_state(&member).filter(|state| state.removes_parents()) else { continue };
            let mut groups = BTreeSet::from_iter(self.list_replicas(&member).iter().map(|it| it.get_group()));
            groups.extend(state.splits.keys().map(|&group| GroupId(group)));
            groups.extend(
                [GROUPS_DIRECTORY, INCOMING_DIRECTORY].into_iter().flat_map(|it| list_stored_groups(&member, it)),
            );
            if let Some(group) = groups.into_iter().find(|&group| state.is_unplaced_parent(group)) {
                return Err(format!("node {} keeps the replica, a file or the split of the parent {group}", member.id));
            }
        }
        Ok(())
    }

    /// Reports each replica of a parent that has been deleted since the last call, although a child cannot have had a majority.
    pub(crate) fn check_parent_deletions(&self) {
        let has_all_data = |member: &SimulatedNode| {
            let disk = self.get_multiraft(member.id).map(|multiraft| multiraft.get_identity().get_disk_id());
            member.first_disk.set(member.first_disk.get().or(disk));
            disk.is_none_or(|disk| Some(disk) == member.first_disk.get())
                && !member.has_lost_disk.get()
                && !member.is_damaged.get()
                && !member.is_retired.get()
        };
        let is_running = |member: &SimulatedNode| self.find_replica(member.id, GroupId::METADATA).is_some();
        let now = self.simulation.get_elapsed();
        for member in self.list_members().iter().filter(|member| is_running(member)) {
            // A node that has been stopped may have had a new group from the first call that missed the node.
            let first_time = now.min(member.last_running_time.replace(now) + POLL_INTERVAL);
            for replica in self.list_replicas(member) {
                self.first_group_times.borrow_mut().entry(replica.get_group()).or_insert(first_time);
            }
        }
        // A node that is stopped, starts or shuts down has no open replicas, and an empty child has no files. So such a node
        // counts unless it stopped before any node had the child.
        let may_have_replica = |node: NodeId, group| {
            let member = self.get_member(node);
            let first_time = self.first_group_times.borrow().get(&group).copied().unwrap_or(now);
            !has_all_data(&member)
                || self.find_replica(node, group).is_some()
                || list_stored_groups(&member, GROUPS_DIRECTORY).contains(&group)
                || (!is_running(&member) && member.last_running_time.get() + 2 * POLL_INTERVAL >= first_time)
        };
        for member in self.list_members().iter().filter(|member| has_all_data(member) && is_running(member)) {
            // The node's own metadata may lack a drop or a later split, which delete the children's replicas.
            let members = self.list_members().into_iter();
            let Some(state) = members.filter_map(|it| self.find_own_state(&it)).max_by_key(|it| it.index) else {
                continue;
            };
            let groups = BTreeSet::from_iter(self.list_replicas(member).iter().map(|it| it.get_group()));
            for &group in member.groups.replace(groups.clone()).difference(&groups) {
                let parent = state.find_parent(group).filter(|_| state.removes_parents());
                // A drop needs the children until it ends. Only the parents of a replaced generation may go at once.
                let is_current = |id, name| state.collections.get(name).is_some_and(|current| current.id == id);
                let Some((collection, shard)) = parent.filter(|(it, _)| is_current(it.id, &it.name)) else { continue };
                // A replica that had moved away before the split is deleted as any other.
                if !collection.shards[shard as usize].current_nodes.contains(&member.id) {
                    continue;
                }
                metrics::counter!("simulator_deleted_parents_total").increment(1);
                // Moves, later splits and forced recoveries delete a child's replicas too.
                let shard_map = &collection.shard_map;
                for child in shard_map.find_children(shard).into_iter().flatten().filter(|&it| shard_map.has_shard(it))
                {
                    let (child_group, placement) =
                        (GroupId(shard_map.get_group(child)), &collection.shards[child as usize]);
                    let is_unchanged = placement.get_epoch() == collection.first_epoch
                        && placement.target.voters == collection.shards[shard as usize].target.voters
                        && !placement.is_moving();
                    let holder_count =
                        placement.iter_nodes().filter(|&node| may_have_replica(node, child_group)).count();
                    // The node's own metadata may lack the later split.
                    let mut states = self.list_members().into_iter().filter_map(|other| self.find_own_state(&other));
                    let is_live = states.all(|state| state.find_parent(child_group).is_none());
                    if is_live && is_unchanged && 2 * holder_count <= placement.count_voters() {
                        let message =
                            format!("node {} deleted group {group} before {child_group} had a majority", member.id);
                        self.report_violation("parent", message);
                    }
                }
            }
        }
    }
}
