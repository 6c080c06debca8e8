//! Makes the catalog and the local replicas follow the metadata.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use arc_swap::ArcSwap;
use raftsearch_context::{CollectionEntry, LocalReplica, LocalReplicas, Snapshot, create_descriptor};
use raftsearch_coordinator::{CollectionRoutes, Generation, Placement, RoleView};
use raftsearch_forced_recovery::REPLAY_POLL_INTERVAL;
use raftsearch_index::CombinedIndex;
use raftsearch_metadata::{ClusterState, Collection, MetadataReader, ShardPlacement, Split, Topology};
use raftsearch_model::{FormatVersion, NodeId, get_epoch};
use raftsearch_multiraft::{GroupId, ReplicaHandle, Target};

use crate::member::Member;

pub(super) async fn follow_changes(member: &Member) -> Infallible {
    let mut subscription = member.multiraft.subscribe();
    publish_state(member, member.initial_state.clone());
    let mut changed_groups = BTreeSet::new();
    loop {
        let handle = member.multiraft.get_replica(GroupId::METADATA).filter(|handle| !handle.is_closed());
        let reader = handle.as_ref().and_then(|handle| handle.get_reader()?.downcast_ref::<MetadataReader>());
        let is_caught_up = handle.as_ref().is_some_and(|handle| handle.is_ready() && handle.get_leader().is_some());
        // A replica that is rebuilt starts at an older index, which the catalog never returns to.
        let is_newer = |state: &Arc<ClusterState>| state.index > member.catalog.get_state().index;
        let (route_version, route_change) = member.catalog.early_routes.watch_version();
        if let Some(state) = reader.map(MetadataReader::get_state).filter(is_newer) {
            publish_state(member, state);
        } else if member.catalog.snapshot.load().early_route_version < route_version {
            publish_state(member, member.catalog.get_committed_state());
        }
        let snapshot = member.catalog.snapshot.load_full();
        follow_groups(member, &snapshot, &changed_groups);
        if is_caught_up {
            member.multiraft.get_identity().mark_members_complete();
        }
        // A target from before a forced recovery of the metadata can have a higher version than all later ones.
        let has_catalog_epoch = |handle: &&Arc<ReplicaHandle>| {
            get_epoch(handle.get_configuration().index) <= get_epoch(snapshot.state.index)
        };
        if let Some(handle) = handle.as_ref().filter(has_catalog_epoch) {
            follow_metadata_group(member, handle, &snapshot.state.metadata_target);
        }
        let next_state = async {
            match &handle {
                Some(handle) if handle.wait_until_applied(snapshot.state.index + 1).await.is_ok() => {}
                // A halted replica replays its log too, but signals no progress.
                Some(handle) if handle.is_halted() && snapshot.state.index < member.replay_index => {
                    member.runtime.sleep(REPLAY_POLL_INTERVAL).await
                }
                _ => std::future::pending().await,
            }
        };
        changed_groups = tokio::select! {
            biased;
            changes = subscription.wait_for_changes() => changes.groups,
            () = next_state => BTreeSet::new(),
            () = route_change => BTreeSet::new(),
        };
    }
}

fn publish_state(member: &Member, committed_state: Arc<ClusterState>) {
    let (early_route_version, state) = member.catalog.early_routes.extend_state(&committed_state);
    let previous = member.catalog.snapshot.load_full();
    member.catalog.raise_cluster_version(state.version);
    let have_nodes_changed = state.nodes != previous.state.nodes;
    if have_nodes_changed {
        follow_nodes(member, &state);
    }
    if previous.state.nodes.is_empty() {
        member
            .metadata_route
            .set_placement(Placement { nodes: state.metadata_target.voters.clone().into(), ..Placement::default() });
    }
    let mut entries = BTreeMap::new();
    // A generation's routes refer to those of its predecessors, whose groups are lower.
    let mut collections = Vec::from_iter(&state.collections);
    collections.sort_unstable_by_key(|(_, collection)| collection.first_group);
    for (key, collection) in collections {
        let old_entry = previous.entries.get(&collection.first_group);
        let generation = describe_generation(&state, collection, &entries);
        let Some(entry) = update_entry(member, &state, collection, generation, old_entry) else { continue };
        let old_collection =
            previous.state.collections.get(key).filter(|_| old_entry.is_some_and(|old| Arc::ptr_eq(old, &entry)));
        if have_nodes_changed || !old_collection.is_some_and(|old| Arc::ptr_eq(old, collection)) {
            let topology = Topology::create_for_searches(&state, collection);
            set_placements(&entry.routes, collection, &topology, member.config.id);
            create_groups(member, &state, collection);
            follow_replicas(member, &state, &entry, collection);
        }
        entry.routes.set_synonyms(state.synonyms.collections.get(&collection.name).cloned());
        entries.insert(collection.first_group, entry);
    }
    for (_, entry) in previous.entries.iter().filter(|(first_group, _)| !entries.contains_key(first_group)) {
        member.catalog.close_combined_index(entry);
    }
    let snapshot = Arc::new(Snapshot { state, committed_state, early_route_version, entries });
    member.catalog.snapshot.store(snapshot.clone());
    member.catalog.replaced.notify(usize::MAX);
    if snapshot.state.last_drop_index != previous.state.last_drop_index {
        destroy_dropped_groups(member, &snapshot.state, member.multiraft.list_groups());
    }
}

fn follow_nodes(member: &Member, state: &ClusterState) {
    let recovery = member.multiraft.get_identity();
    for (&node, record) in state.nodes.iter().filter(|&(&node, _)| node != member.config.id) {
        recovery.add_peer(node, &record.address);
    }
    for &node in state.removed_nodes.keys().filter(|node| !state.nodes.contains_key(node)) {
        recovery.remove_peer(node);
    }
}

/// Passes on the metadata group's target, and routes to its present and future voters.
fn follow_metadata_group(member: &Member, handle: &ReplicaHandle, target: &Target) {
    follow_target(member, handle, target);
    let configuration = handle.get_configuration();
    let voters = configuration.iter_voters().map(|voter| voter.node).chain(target.voters.iter().copied());
    let nodes = voters.collect::<BTreeSet<_>>().into_iter().collect();
    member.metadata_route.set_placement(Placement { nodes, ..Placement::default() });
}

fn follow_target(member: &Member, handle: &ReplicaHandle, target: &Target) {
    if handle.get_configuration().target.version < target.version {
        member.multiraft.set_target(handle.get_group(), target.clone());
    }
}

/// Follows the replicas that appeared, changed or disappeared.
fn follow_groups(member: &Member, snapshot: &Snapshot, groups: &BTreeSet<GroupId>) {
    for collection in snapshot.state.collections.values() {
        let bounds = collection.shard_map.get_group_bounds();
        let Some(entry) = snapshot.entries.get(&collection.first_group) else { continue };
        // Most changes are of a leader or a configuration, and leave the list of replicas as it is.
        let (replicas, mut has_changed) = (entry.replicas.load_full(), false);
        for &group in groups.range(GroupId(bounds.start)..GroupId(bounds.end)) {
            let Some(shard) = collection.shard_map.find_group_shard(group.0) else { continue };
            let handle = member.multiraft.get_replica(group);
            handle.iter().for_each(|handle| follow_target(member, handle, &collection.shards[shard as usize].target));
            let listed = replicas.find_replica(shard).map(|replica| Arc::as_ptr(&replica.handle));
            has_changed |= listed != handle.as_ref().filter(|handle| handle.get_reader().is_some()).map(Arc::as_ptr);
        }
        if has_changed {
            follow_replicas(member, &snapshot.state, entry, collection);
        }
    }
    let existing_groups = groups.iter().copied().filter(|&group| member.multiraft.get_replica(group).is_some());
    destroy_dropped_groups(member, &snapshot.state, existing_groups);
}

fn destroy_dropped_groups(member: &Member, state: &ClusterState, groups: impl IntoIterator<Item = GroupId>) {
    for group in groups.into_iter().filter(|&group| state.is_group_dropped(group)) {
        member.multiraft.destroy_group(group);
    }
}

/// `entries` has the earlier generations of `collection`.
fn describe_generation(
    state: &ClusterState,
    collection: &Collection,
    entries: &BTreeMap<u64, Arc<CollectionEntry>>,
) -> Generation {
    let name = &collection.name;
    let is_closed = state.reindexes.get(name).is_some_and(|reindex| reindex.target == collection.id);
    if state.find_live_collection(name).is_none_or(|current| current.id != collection.id) {
        let is_retired = state.iter_retired_generations(name).any(|retired| retired.id == collection.id);
        return Generation { is_closed, is_retired, ..Generation::default() };
    }
    let retired = state.iter_retired_generations(name).filter_map(|retired| entries.get(&retired.first_group));
    let retired_routes = retired.map(|entry| entry.routes.clone()).collect();
    let find_children = |split: &Split| collection.shard_map.find_children(split.parent);
    Generation {
        is_earlier_alias_target: false,
        is_closed,
        is_retired: false,
        began_at_version_1: state.get_initial_version(collection) == FormatVersion::V1,
        lineage: state.lineages.get(name).cloned().unwrap_or_default(),
        retired_routes,
        new_children: state.iter_splits(collection.id).filter_map(find_children).flatten().collect(),
        roles: RoleView {
            roles: state.roles.get(name).map(|records| records.roles.clone()).unwrap_or_default(),
            index: state.get_role_index(name),
            ..RoleView::default()
        },
    }
}

/// Returns `old_entry` if it is current.
fn update_entry(
    member: &Member,
    state: &ClusterState,
    collection: &Collection,
    generation: Generation,
    old_entry: Option<&Arc<CollectionEntry>>,
) -> Option<Arc<CollectionEntry>> {
    let Collection { id, name, shard_map, settings, .. } = collection;
    let routes = match old_entry {
        Some(old)
            if old.routes.settings == *settings
                && old.routes.shard_map == *shard_map
                && old.routes.generation == generation =>
        {
            return Some(old.clone());
        }
        Some(old) => old.routes.derive_split_routes(shard_map.clone(), settings.clone()),
        None => CollectionRoutes::new(*id, name.clone(), shard_map.clone(), settings.clone()),
    };
    let mut routes = routes.inspect_err(|error| tracing::error!("cannot serve collection \"{name}\": {error}")).ok()?;
    routes.generation = generation;
    routes.record_new_children(member.runtime.now());
    let combined = match old_entry {
        Some(old) if old.routes.shard_map == *shard_map => old.combined.clone(),
        // A combined index caches the shard of each row.
        Some(old) => Arc::new(old.combined.create_successor(shard_map.clone())),
        None => Arc::new(CombinedIndex::new(
            state.get_founding_settings(collection).clone(),
            shard_map.clone(),
            member.config.tuning.index.clone(),
            member.multiraft.get_scratch_directory(),
        )),
    };
    let replicas = old_entry.map(|old| old.replicas.clone()).unwrap_or_default();
    Some(Arc::new(CollectionEntry { routes: Arc::new(routes), replicas, combined }))
}

/// Searches prefer this node's failure domain, which usually holds one full copy. Votes and a failed node's searches go to
/// one other domain, so that they share few connections. A domain's nodes take turns between the domain of the next
/// higher node id and that of the next lower one, which halves the extra load on a failed node's peers.
fn set_placements(routes: &CollectionRoutes, collection: &Collection, topology: &Topology, node_id: NodeId) {
    let convert = |shard: &ShardPlacement| {
        let mut placement = Placement {
            nodes: shard.iter_nodes().collect(),
            epoch: shard.get_epoch(),
            first_epoch: collection.first_epoch,
        };
        placement.nodes.sort_by_key(|&node| Some(node) != shard.target.preferred_leader);
        placement
    };
    let domain = topology.get_domain(node_id);
    let nodes = collection.iter_live_groups().flat_map(|(_, placement)| placement.iter_nodes());
    let is_ascending = topology.get_rank(node_id).is_multiple_of(2);
    let get_offset =
        |&node: &NodeId| if is_ascending { node.wrapping_sub(node_id) } else { node_id.wrapping_sub(node) };
    let next_node = nodes.filter(|&node| topology.get_domain(node) != domain).min_by_key(get_offset);
    let next_domain = next_node.map(|node| topology.get_domain(node));
    let get_distance = |node| match topology.get_domain(node) {
        _ if node == node_id => 0,
        other if other == domain => 1,
        other if Some(other) == next_domain => 2,
        _ => 3,
    };
    routes.set_placements(collection.shards.iter().map(convert).collect(), get_distance);
}

fn create_groups(member: &Member, state: &ClusterState, collection: &Collection) {
    let identity = (member.config.id, member.multiraft.get_identity().get_disk_id());
    for (shard, (group, placement)) in (0..).zip(collection.iter_groups()) {
        if placement.initial_members.contains(&identity)
            && member.multiraft.get_replica(group).is_none()
            && !state.is_obsolete_parent(group)
        {
            let descriptor = create_descriptor(state, collection, shard);
            let preferred_leader = placement.target.preferred_leader;
            member.multiraft.create_group_at_index(
                group,
                state.compute_first_index(collection),
                descriptor,
                &placement.initial_members,
                preferred_leader,
            );
        }
    }
}

fn follow_replicas(member: &Member, state: &ClusterState, entry: &CollectionEntry, collection: &Collection) {
    let replicas = collection.iter_groups().map(|(group, placement)| {
        let handle = member.multiraft.get_replica(group)?;
        follow_target(member, &handle, &placement.target);
        LocalReplica::new(handle)
    });
    let generation = &entry.routes.generation;
    let is_restoring = state.find_hidden_collection(&collection.name).is_some_and(|hidden| hidden.id == collection.id);
    entry.replicas.store(Arc::new(LocalReplicas {
        by_shard: replicas.collect(),
        shard_map: Some(collection.shard_map.clone()),
        views: ArcSwap::default(),
        combined: Some(entry.combined.clone()),
        is_importing: is_restoring || generation.is_closed && generation.lineage.ancestors.is_empty(),
        import_indexes: generation.lineage.list_minimum_indexes(&collection.shard_map),
        metering_sequence: Default::default(),
    }));
    if entry.replicas.load().by_shard.iter().flatten().any(|replica| replica.handle.is_cold()) {
        member.catalog.cold_replica_found.notify(usize::MAX);
    }
}
