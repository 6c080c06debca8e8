//! Checks that nodes delete the parents of splits, and none too early.

use std::collections::BTreeSet;

use raftsearch_metadata::ClusterState;
use raftsearch_model::NodeId;
use raftsearch_multiraft::GroupId;

use crate::inspection::read_state;
use crate::{Cluster, SimulatedNode};

impl Cluster {
    fn find_own_state(&self, member: &SimulatedNode) -> Option<std::sync::Arc<ClusterState>> {
        self.find_replica(member.id, GroupId::METADATA).and_then(read_state)
    }

    /// Fails if a node has a replica or a file of a parent, or an unfinished split, unless the cluster is below version 5.
    pub fn check_parents_removed(&self) -> Result<(), String> {
        for member in self.list_members() {
            let Some(state) = self.find_own_state(&member).filter(|state| state.removes_parents()) else { continue };
            let mut groups = BTreeSet::from_iter(self.list_replicas(&member).iter().map(|it| it.get_group()));
            groups.extend(state.splits.keys().map(|&group| GroupId(group)));
            for (path, _) in member.host.get_disk().list_files() {
                let names =
                    ["/node/data/groups", "/node/data/incoming"].map(|it| path.strip_prefix(it).ok()?.iter().next());
                groups.extend(names.into_iter().filter_map(|name| name?.to_str()?.parse().ok().map(GroupId)));
            }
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
            // A node that shuts down has closed all of its replicas.
            let is_running = self.find_replica(member.id, GroupId::METADATA).is_some();
            is_running && disk == member.first_disk.get() && !member.has_lost_disk.get() && !member.is_damaged.get()
        };
        let may_have_replica =
            |node: NodeId, group| !has_all_data(&self.get_member(node)) || self.find_replica(node, group).is_some();
        for member in self.list_members().iter().filter(|member| has_all_data(member)) {
            // The node's own metadata may lack a drop or a later split, which delete the children's replicas.
            let members = self.list_members().into_iter();
            let Some(state) = members.filter_map(|it| self.find_own_state(&it)).max_by_key(|it| it.index) else {
                continue;
            };
            let groups = BTreeSet::from_iter(self.list_replicas(member).iter().map(|it| it.get_group()));
            for &group in member.groups.replace(groups.clone()).difference(&groups) {
                let parent = state.find_parent(group).filter(|_| state.removes_parents());
                let Some((collection, shard)) = parent.filter(|(it, _)| state.find_live_generation(it.id).is_some())
                else {
                    continue;
                };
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
