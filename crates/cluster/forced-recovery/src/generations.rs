//! Finds the collections and reindexes that are missing from the metadata which a forced recovery keeps.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use raftsearch_context::decode_descriptor;
use raftsearch_metadata::{ClusterState, Collection, plan_reindex};
use raftsearch_model::{CollectionId, EPOCH_SHIFT, NodeId};
use raftsearch_multiraft::GroupId;
use raftsearch_protocol::recovery::ReplicaProgress;
use raftsearch_routing::{KeyLayout, ShardMap};

use super::splits::has_child_replica;
use super::{Inventory, Progress};

/// Returns whether `replica` is retired or dropped, other than by a split that can be repeated.
pub(super) fn is_replaced(replica: &ReplicaProgress) -> bool {
    replica.is_dropped && replica.split.as_ref().is_none_or(|split| split.is_released)
}

/// Returns whether a replica of `collection` is retired or dropped, and no metadata has a reindex, a split or a drop that explains it.
pub(super) fn has_lost_replacement(
    state: &ClusterState,
    collection: &Collection,
    progresses: &BTreeMap<NodeId, Progress>,
) -> bool {
    let has_dropped_replica = |progress: &Progress| {
        collection.iter_live_groups().any(|(group, _)| {
            !state.splits.contains_key(&group.0) && progress.replicas.get(&group).is_some_and(is_replaced)
        })
    };
    state.find_live_collection(&collection.name).is_some_and(|live| live.id == collection.id)
        && progresses.values().all(|progress| !progress.reindex_sources.contains(&collection.id))
        && progresses.values().any(has_dropped_replica)
}

/// Returns the earliest unretired generation with the name of `source` that `state` lacks, because a later one may be its
/// unfinished copy. One that a node has destroyed or replaced comes last. Among equals, most documents win.
/// Only a retired replica of `source` shows a reindex. After a drop, such a generation is an unrelated collection.
pub(super) fn find_successor(
    state: &ClusterState,
    source: &Collection,
    inventories: &BTreeMap<NodeId, Inventory>,
    progresses: &BTreeMap<NodeId, Progress>,
    replaced_ids: &BTreeSet<CollectionId>,
) -> Option<Collection> {
    let list_replicas = |(group, _)| progresses.values().filter_map(move |progress| progress.replicas.get(&group));
    source.iter_live_groups().flat_map(list_replicas).find(|replica| replica.is_retired && is_replaced(replica))?;
    let (mut candidates, mut dropped_ids) = (BTreeMap::new(), BTreeSet::new());
    for (group, replica) in progresses.values().flat_map(|it| it.replicas.range(GroupId(state.next_group)..)) {
        let Some((descriptor, extension)) = decode_descriptor(&replica.descriptor) else { continue };
        // `restore_splits` adds the children of a split, which also explain why its parent is retired.
        if replica.is_dropped && replica.split.is_none() && !has_child_replica(progresses, &descriptor, extension.range)
        {
            dropped_ids.insert(descriptor.collection);
        } else if extension.name == source.name && extension.first_epoch > source.first_epoch {
            let (id, shard, is_founding) =
                (descriptor.collection, descriptor.shard, descriptor.shard < descriptor.settings.shards);
            let (.., counts, survivors) = candidates.entry(descriptor.collection).or_insert((
                descriptor,
                extension.first_epoch,
                BTreeMap::new(),
                BTreeMap::new(),
            ));
            survivors.extend(is_founding.then_some((shard, (group.0, extension.range))));
            survivors.extend(extension.ancestry.last().map(|&(root, entry)| (root, (entry.group, Some(entry.range)))));
            // A child of a split of version 4 has no ancestry. A node that has deleted its parent has it in the shard map.
            if !is_founding && extension.ancestry.is_empty() {
                let known = inventories.values().filter_map(|it| it.state.find_generation(id));
                let roots =
                    known.filter_map(|it| it.shard_map.iter_ancestry(it.shard_map.find_group_shard(group.0)?).last());
                survivors.extend(roots.map(|(root, entry)| (root, (entry.group, Some(entry.range)))));
            }
            let count = counts.entry(group).or_insert(0);
            *count = replica.document_count.max(*count);
        }
    }
    candidates.retain(|id, _| !dropped_ids.contains(id));
    let candidates = candidates.into_values().filter_map(|(descriptor, first_epoch, counts, survivors)| {
        let settings = &descriptor.settings;
        let shard_map = ShardMap::from_survivors(KeyLayout::from_settings(settings), settings.shards, &survivors);
        Some((descriptor, first_epoch, counts, shard_map.ok()?))
    });
    let (mut descriptor, first_epoch, _, shard_map) =
        candidates.max_by_key(|(descriptor, first_epoch, counts, shard_map)| {
            let is_destroyed = |group| progresses.values().any(|it| it.destroyed_groups.contains(&GroupId(group)));
            let has_ended = replaced_ids.contains(&descriptor.collection) || shard_map.iter_groups().any(is_destroyed);
            (!has_ended, Reverse(*first_epoch), counts.values().sum::<u64>(), shard_map.get_group(0))
        })?;
    // The nodes of a higher count may be unknown too.
    descriptor.settings.replicas = source.settings.replicas;
    let is_alive = |node| inventories.contains_key(&node);
    let first_group = shard_map.get_group(0);
    let mut target =
        plan_reindex(state, source, descriptor.collection, descriptor.settings, shard_map.into(), is_alive).ok()?;
    target.assign_groups(first_group);
    target.first_epoch = first_epoch;
    for (group, placement) in target.shard_map.iter_groups().map(GroupId).zip(&mut target.shards) {
        let holders = inventories.iter().filter(|(_, inventory)| inventory.replicas.contains_key(&group));
        placement.current_nodes = holders.map(|(&node, _)| node).collect();
        placement.configuration_index = first_epoch << EPOCH_SHIFT;
        placement.initial_members.clear();
    }
    Some(target)
}

/// Returns the names of the generations that began after `state`, and that a recovery of it therefore deletes. A name that
/// is unknown, or in use in `state`, is followed by the generation's id.
pub(super) fn list_unknown_generations(
    state: &ClusterState,
    inventories: &BTreeMap<NodeId, Inventory>,
    progresses: &BTreeMap<NodeId, Progress>,
) -> Vec<String> {
    let replicas = progresses.values().flat_map(|it| it.replicas.range(GroupId(state.next_group)..));
    let descriptors = replicas.filter_map(|(_, replica)| decode_descriptor(&replica.descriptor));
    let mut names =
        BTreeMap::from_iter(descriptors.map(|(descriptor, extension)| (descriptor.collection, extension.name)));
    let collections = inventories.values().flat_map(|inventory| inventory.state.collections.values());
    names.extend(collections.filter(|it| it.first_group >= state.next_group).map(|it| (it.id, it.name.clone())));
    names.retain(|&id, _| state.find_generation(id).is_none());
    let format_name = |(id, name): (u64, String)| match name.is_empty() || state.collections.contains_key(&name) {
        true => format!("{name} (generation {id:016x})").trim_start().to_owned(),
        false => name,
    };
    names.into_iter().map(format_name).collect()
}
