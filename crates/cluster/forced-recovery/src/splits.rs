//! Finds the splits that are missing from the metadata which a forced recovery keeps.

use std::collections::BTreeMap;

use raftsearch_context::decode_descriptor;
use raftsearch_metadata::{ClusterState, Collection, Command, SplitCommand};
use raftsearch_model::{Error, KeyRange, NodeId, Result, RoutingKey, ShardId, get_epoch};
use raftsearch_multiraft::GroupId;
use raftsearch_shard::ShardDescriptor;

use super::Progress;

/// Routes `state` to every child of which a running node has a replica, and returns the commands that do so. It fails if a
/// child does not fit, because the recovery would then delete its documents.
pub(super) fn restore_splits(
    state: &mut ClusterState,
    progresses: &BTreeMap<NodeId, Progress>,
) -> Result<Vec<Command>> {
    let mut commands = Vec::new();
    for (&group, replica) in BTreeMap::from_iter(progresses.values().flat_map(|progress| &progress.replicas)) {
        let Some((descriptor, extension)) = decode_descriptor(&replica.descriptor) else { continue };
        let (shard, name) = (descriptor.shard, &extension.name);
        let collection = state.find_live_collection(name).filter(|it| it.id == descriptor.collection);
        let Some((collection, range)) = collection.zip(extension.range) else { continue };
        if state.find_placement(group).is_some() || state.is_group_dropped(group) {
            continue;
        }
        let first_shard = collection.shards.len() as ShardId;
        let (cut, first_group) = match shard == first_shard {
            true => (RoutingKey(range.last.0.wrapping_add(1)), group.0),
            false => (range.first, group.0 - 1),
        };
        let epoch = get_epoch(replica.commit_index);
        let command =
            Command::Split(SplitCommand::Finish { collection: collection.id, first_shard, first_group, cut, epoch });
        state.apply_command(state.index, command.clone())?;
        commands.push(command);
        let shard_map = &state.collections[name].shard_map;
        if shard_map.find_group_shard(group.0) != Some(shard) || shard_map.get_range(shard) != range {
            return Err(Error::invalid_request(format!(
                "the remaining metadata lacks shard {shard} of collection \"{name}\", and no running node has a shard of an \
                 earlier split that it also lacks; start such a node, or restore a backup into a new cluster"
            )));
        }
    }
    Ok(commands)
}

/// Returns whether a running node has a replica of a shard that descends from `parent`, whose keys are `range`.
pub(super) fn has_child_replica(
    progresses: &BTreeMap<NodeId, Progress>,
    parent: &ShardDescriptor,
    range: Option<KeyRange>,
) -> bool {
    let replicas = progresses.values().flat_map(|progress| progress.replicas.values());
    replicas.filter_map(|replica| decode_descriptor(&replica.descriptor)).any(|(descriptor, extension)| {
        descriptor.collection == parent.collection
            && descriptor.shard > parent.shard
            && range.zip(extension.range).is_some_and(|(range, other)| range.contains(other.first))
    })
}

/// Returns the nodes on which the parent of `shard` still has its documents.
pub(super) fn list_parent_holders(
    collection: &Collection,
    shard: ShardId,
    progresses: &BTreeMap<NodeId, Progress>,
) -> Vec<NodeId> {
    let parent = collection.shard_map.get_parent(shard).map(|parent| GroupId(collection.shard_map.get_group(parent)));
    let has_documents =
        |progress: &Progress| parent.and_then(|it| progress.replicas.get(&it)).is_some_and(|it| it.document_count > 0);
    progresses.iter().filter(|(_, progress)| has_documents(progress)).map(|(&node, _)| node).collect()
}
