//! Finds the splits that are missing from the metadata which a forced recovery keeps.

use std::collections::{BTreeMap, BTreeSet};

use raftsearch_context::decode_descriptor;
use raftsearch_metadata::{ClusterState, Collection, Command, Outcome, SplitCommand};
use raftsearch_model::{CollectionId, Error, KeyRange, NodeId, Result, RoutingKey, ShardId, SplitId, get_epoch};
use raftsearch_multiraft::GroupId;
use raftsearch_protocol::recovery::ReplicaProgress;
use raftsearch_shard::ShardDescriptor;

use super::Progress;
use super::survey::Round;

/// What shows that a child has existed, by ascending reliability.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    /// The split in its parent's state, which a forced recovery may have applied although it was not committed.
    Parent,
    /// The ancestry in a descriptor, or the shard map of a node's metadata.
    Descendant,
    /// A replica of its own.
    Replica,
}

/// A child of a split, with the values that it shares with its sibling.
#[derive(Clone, Copy)]
struct Child {
    collection: CollectionId,
    range: KeyRange,
    first_shard: ShardId,
    first_group: u64,
    cut: RoutingKey,
    split_id: SplitId,
    /// The recovery epoch of the replica that shows the child.
    epoch: u64,
    evidence: Evidence,
}

/// Returns the children that `replica` of `group` shows.
fn list_children(group: GroupId, replica: &ReplicaProgress) -> Vec<Child> {
    let Some((ShardDescriptor { collection, shard, settings, .. }, extension)) = decode_descriptor(&replica.descriptor)
    else {
        return Vec::new();
    };
    let create_child = |shard: ShardId, group: u64, range: KeyRange, split_id, evidence| {
        let rank = shard.checked_sub(settings.shards)? % 2;
        let cut = if rank == 0 { RoutingKey(range.last.0.wrapping_add(1)) } else { range.first };
        let (first_shard, first_group) = (shard - rank, group - u64::from(rank));
        let index = replica.split.as_ref().filter(|_| evidence == Evidence::Parent).map(|split| split.index);
        let epoch = get_epoch(index.unwrap_or(replica.commit_index));
        Some(Child { collection, range, first_shard, first_group, cut, split_id, epoch, evidence })
    };
    let own =
        extension.range.and_then(|it| create_child(shard, group.0, it, extension.get_split_id(), Evidence::Replica));
    let ancestors = extension.ancestry.iter().skip(1).filter_map(|&(shard, entry)| {
        create_child(shard, entry.group, entry.range, entry.split_id, Evidence::Descendant)
    });
    let children = replica.split.iter().flat_map(|split| &split.plan.children).filter_map(|(group, descriptor)| {
        let (descriptor, extension) = decode_descriptor(descriptor)?;
        create_child(descriptor.shard, group.0, extension.range?, extension.get_split_id(), Evidence::Parent)
    });
    own.into_iter().chain(ancestors).chain(children).collect()
}

/// Returns the children that `collection` has, and `state` lacks. A node that has deleted a parent has its split in its metadata.
fn list_recorded_children(state: &ClusterState, collection: &Collection) -> Vec<Child> {
    let (shard_map, id) = (&collection.shard_map, collection.id);
    let known_count = state.find_generation(id).map_or(0, |known| known.shards.len());
    let create_child = |shard: ShardId| {
        let [first_shard, upper_shard] = shard_map.find_children(shard_map.get_parent(shard)?)?;
        Some(Child {
            collection: id,
            range: shard_map.get_range(shard),
            first_shard,
            first_group: shard_map.get_group(first_shard),
            cut: shard_map.get_range(upper_shard).first,
            split_id: shard_map.get_split_id(shard),
            epoch: [first_shard, upper_shard].map(|it| collection.shards[it as usize].get_epoch()).into_iter().min()?,
            evidence: Evidence::Descendant,
        })
    };
    (known_count as ShardId..collection.shards.len() as ShardId).filter_map(create_child).collect()
}

/// Routes `state` to every child that it has decided or of which a running node has a replica, and returns the commands that do so. If
/// `is_outdated`, a recovery may have lost changes of `state`, so the children's ancestors and descendants count too. It fails
/// if a child does not fit, because the recovery would then delete its documents.
pub(super) fn restore_splits(
    state: &mut ClusterState,
    Round { inventories, progresses, .. }: &Round,
    is_outdated: bool,
) -> Result<Vec<Command>> {
    let replicas = progresses.values().flat_map(|progress| &progress.replicas);
    let mut children = Vec::from_iter(replicas.flat_map(|(&group, replica)| list_children(group, replica)));
    let collections = inventories.values().flat_map(|it| it.state.collections.values()).filter(|_| is_outdated);
    children.extend(collections.flat_map(|collection| list_recorded_children(state, collection)));
    children.retain(|it| {
        !state.is_group_dropped(GroupId(it.first_group)) && (is_outdated || it.evidence == Evidence::Replica)
    });
    children.sort_by_key(|child| child.first_shard);
    let mut commands = Vec::new();
    let decided_ids = state.splits.values().filter(|split| split.decision.is_some()).map(|split| split.collection);
    for id in BTreeSet::from_iter(children.iter().map(|child| child.collection).chain(decided_ids)) {
        while let Some(collection) = state.find_live_generation(id) {
            let (first_shard, name) = (collection.shards.len() as ShardId, collection.name.clone());
            let is_missing = |child: &Child| child.collection == id && child.first_shard >= first_shard;
            let missing = Vec::from_iter(children.iter().copied().filter(is_missing));
            let split = select_split(&missing, first_shard);
            // The children of a decision may have served on the lost nodes.
            if split.is_none() && state.find_decided_route(id).is_some() {
                let command = Command::Split(SplitCommand::Route(id));
                if state.apply_command(state.index, command.clone())? != Outcome::Done {
                    check_omitted_children(&missing, &name)?;
                    break;
                }
                commands.push(command);
                continue;
            }
            let Some(Child { first_group, cut, split_id, epoch, .. }) =
                split.or_else(|| guess_split(state, collection, &missing, &children, progresses))
            else {
                check_omitted_children(&missing, &name)?;
                break;
            };
            let command = Command::Split(SplitCommand::Finish {
                collection: id,
                first_shard,
                first_group,
                cut,
                epoch,
                split_id,
                index: None,
            });
            if state.apply_command(state.index, command.clone())? != Outcome::Done {
                check_omitted_children(&missing, &name)?;
                break;
            }
            commands.push(command);
            let shard_map = &state.collections[&name].shard_map;
            let is_misplaced = |child: &Child| {
                child.first_group == first_group
                    && !(first_shard..first_shard + 2).any(|shard| shard_map.get_range(shard) == child.range)
            };
            check_omitted_children(&Vec::from_iter(missing.into_iter().filter(is_misplaced)), &name)?;
        }
    }
    Ok(commands)
}

/// Fails if one of `children` has a replica.
fn check_omitted_children(children: &[Child], name: &str) -> Result<()> {
    let Some(child) = children.iter().find(|child| child.evidence == Evidence::Replica) else { return Ok(()) };
    Err(Error::invalid_request(format!(
        "the remaining metadata lacks the split of collection \"{name}\" into the shards {} and {}, which fits none of the \
         splits that the running nodes show; start another node, or restore a backup into a new cluster",
        child.first_shard,
        child.first_shard + 1
    )))
}

/// Returns the split into `first_shard` and its successor. One with higher groups has replaced any other.
fn select_split(children: &[Child], first_shard: ShardId) -> Option<Child> {
    let candidates = children.iter().filter(|child| child.first_shard == first_shard);
    let split = *candidates.clone().max_by_key(|child| (child.first_group, child.evidence))?;
    // The replicas of a child would count as superseded under the later epoch of its sibling or of a descendant.
    let witnesses = candidates.filter(|it| it.first_group == split.first_group && it.evidence != Evidence::Descendant);
    Some(Child { epoch: witnesses.map(|child| child.epoch).min().unwrap_or(split.epoch), ..split })
}

/// Returns a substitute for the next split of `collection`, of which nothing is left although the `later` children follow it.
/// Shard numbers are consecutive, so these need it. Its cut lies in none of them, and its groups are in no use.
fn guess_split(
    state: &ClusterState,
    collection: &Collection,
    later: &[Child],
    all_children: &[Child],
    progresses: &BTreeMap<NodeId, Progress>,
) -> Option<Child> {
    let (next, shard_map) = (later.first()?, &collection.shard_map);
    let begun = state.iter_splits(collection.id).find(|split| !split.is_routed);
    let list_edges = |range: KeyRange| [range.first.0, range.last.0.saturating_add(1)];
    let edges = Vec::from_iter(later.iter().flat_map(|child| list_edges(child.range)));
    let mut points = BTreeSet::from_iter(shard_map.iter_shards().flat_map(|it| list_edges(shard_map.get_range(it))));
    let required_cuts = Vec::from_iter(edges.iter().filter(|edge| !points.contains(edge)).map(|&edge| (edge, true)));
    points.extend(&edges);
    let midpoints = points.iter().zip(points.iter().skip(1)).map(|(&first, &last)| (first.midpoint(last), false));
    let is_free =
        |cut: RoutingKey| later.iter().all(|it| cut != it.cut && (cut <= it.range.first || cut > it.range.last));
    let cuts = required_cuts.into_iter().chain(midpoints).filter_map(|(cut, is_required)| {
        let parent = shard_map.iter_shards().find(|&it| shard_map.get_range(it).contains(RoutingKey(cut)))?;
        let (range, group) = (shard_map.get_range(parent), GroupId(shard_map.get_group(parent)));
        let has_descendant = later.iter().any(|child| range.contains(child.range.first));
        // A majority of the true parent has retired.
        let replicas = progresses.values().filter_map(|progress| progress.replicas.get(&group));
        let serving_count = replicas.filter(|replica| !replica.is_dropped).count();
        let rank = (begun.is_some_and(|it| it.parent != parent), !is_required, !has_descendant, serving_count);
        (range.first.0 < cut && is_free(RoutingKey(cut))).then_some((rank, RoutingKey(cut)))
    });
    let (_, cut) = cuts.min_by_key(|&(rank, _)| rank)?;

    let mut used_groups = BTreeSet::from_iter(all_children.iter().flat_map(|it| [it.first_group, it.first_group + 1]));
    for progress in progresses.values() {
        used_groups.extend(progress.destroyed_groups.iter().map(|group| group.0));
        for (&GroupId(group), replica) in progress.replicas.range(GroupId(state.next_group)..) {
            let Some((descriptor, extension)) = decode_descriptor(&replica.descriptor) else { continue };
            let (root, group) = extension.ancestry.last().map_or((descriptor.shard, group), |it| (it.0, it.1.group));
            let (first_group, count) = (group.saturating_sub(root.into()), descriptor.settings.shards);
            used_groups.extend((first_group..first_group + u64::from(count)).filter(|_| root < count));
        }
    }
    let is_unused = |group: u64| !used_groups.contains(&group) && state.find_placement(GroupId(group)).is_none();
    let mut groups = state.next_group.max(shard_map.get_group_bounds().end)..next.first_group - 1;
    let first_group =
        begun.map(|it| it.first_group).or_else(|| groups.find(|&it| is_unused(it) && is_unused(it + 1)))?;
    Some(Child { first_group, cut, split_id: SplitId::default(), ..*next })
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

/// Returns whether a running node shows a split that has an id.
pub(super) fn has_split_ids(progresses: &BTreeMap<NodeId, Progress>) -> bool {
    let replicas = progresses.values().flat_map(|progress| &progress.replicas);
    replicas.flat_map(|(&group, replica)| list_children(group, replica)).any(|child| !child.split_id.is_absent())
}
