//! What one node reports to the planner of a forced recovery.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_context::get_shard_reader;
use raftsearch_metadata::{ClusterState, MetadataReader};
use raftsearch_multiraft::{GroupId, ReplicaHandle};
use raftsearch_protocol::recovery::{Inventory, Progress, ReplicaInventory, ReplicaProgress};
use raftsearch_shard::Fence;

use crate::RecoveryService;

/// How often a task checks whether the metadata has been replayed.
pub const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the metadata with every entry that the local replica knows to be committed. After a start, the catalog lacks
/// those, and it does not follow a halted replica.
pub(super) async fn load_replayed_state(service: &RecoveryService) -> Arc<ClusterState> {
    loop {
        let mut states = vec![service.member.catalog.get_committed_state(), service.member.initial_state.clone()];
        if let Some(handle) =
            service.member.multiraft.get_replica(GroupId::METADATA).filter(|handle| !handle.is_damaged())
        {
            let commit_index = handle.get_commit_index();
            let reader = handle.get_reader().and_then(|reader| reader.downcast_ref::<MetadataReader>());
            // `wait_until_applied` fails on a halted replica.
            let Some(reader) = reader.filter(|_| handle.get_applied_index() >= commit_index) else {
                service.member.runtime.sleep(REPLAY_POLL_INTERVAL).await;
                continue;
            };
            states.push(reader.get_state());
        }
        return states.into_iter().max_by_key(|state| state.index).expect("the list has two or three states");
    }
}

fn describe_replicas<T>(service: &RecoveryService, describe: impl Fn(&ReplicaHandle) -> T) -> BTreeMap<GroupId, T> {
    let handles = service
        .member
        .multiraft
        .list_groups()
        .into_iter()
        .filter_map(|group| service.member.multiraft.get_replica(group));
    handles.map(|handle| (handle.get_group(), describe(&handle))).collect()
}

pub(super) async fn create_inventory(service: &RecoveryService) -> Inventory {
    // These fields can exceed the size of a message.
    let state = ClusterState {
        api_keys: Arc::default(),
        grant_extensions: Arc::default(),
        key_confirmations: Arc::default(),
        synonyms: Default::default(),
        requests: Default::default(),
        ..ClusterState::clone(&*load_replayed_state(service).await)
    };
    let replicas = describe_replicas(service, |handle| {
        let (last_term, last_index) = handle.get_last_term_and_index();
        ReplicaInventory {
            replica: handle.get_replica_id(),
            configuration: handle.get_configuration(),
            last_term,
            last_index,
            is_halted: handle.is_halted(),
            is_damaged: handle.is_damaged(),
        }
    });
    let tombstones = service.member.multiraft.list_tombstones().await;
    Inventory {
        disk: service.member.multiraft.get_identity().get_disk_id(),
        state: Arc::new(state),
        replicas,
        tombstones,
    }
}

pub(super) async fn create_progress(service: &RecoveryService) -> Progress {
    let state = load_replayed_state(service).await;
    let mut import_indexes = BTreeMap::new();
    for (name, lineage) in &state.lineages {
        let Some(collection) = state.find_live_collection(name) else { continue };
        let groups = collection.iter_groups().map(|(group, _)| group);
        import_indexes.extend(groups.zip(lineage.list_minimum_indexes(&collection.shard_map)));
    }
    let replicas = describe_replicas(service, |handle| ReplicaProgress {
        commit_index: handle.get_commit_index(),
        is_confirmed_current: handle.is_confirmed_current(service.member.multiraft.get_identity()),
        is_dropped: get_shard_reader(handle).is_some_and(|reader| reader.is_dropped()),
        is_retired: get_shard_reader(handle).is_some_and(|reader| reader.get_fence() == Fence::Retired),
        document_count: get_shard_reader(handle).map_or(0, |reader| reader.get_view().get_document_count()),
        descriptor: handle.get_descriptor().clone(),
        split: get_shard_reader(handle).and_then(|reader| reader.get_split()),
    });
    let reindex_sources = state.reindexes.values().map(|reindex| reindex.source).collect();
    let first_groups = (state.first_version_2_group, state.first_version_3_group);
    let (founding_settings, lineages) = (state.founding_settings.clone(), state.lineages.clone());
    Progress {
        replicas,
        import_indexes,
        reindex_sources,
        version: state.version,
        first_groups,
        founding_settings,
        lineages,
        destroyed_groups: service.member.multiraft.list_destroyed_groups().await.into_iter().collect(),
        record: service.record_store.get_record(),
        is_disk_full: service.member.multiraft.get_identity().get_log().is_disk_full(),
        removed_groups: Some(service.member.multiraft.list_tombstones().await.into_keys().collect()),
    }
}

/// Restores the fields that determine a shard's descriptor, first index and retirement, which the encoding of `inventory` lacks.
pub(super) fn complete_inventory(inventory: &mut Inventory, progress: &Progress) {
    let state = Arc::make_mut(&mut inventory.state);
    state.version = progress.version;
    (state.first_version_2_group, state.first_version_3_group) = progress.first_groups;
    state.founding_settings.clone_from(&progress.founding_settings);
    state.lineages.clone_from(&progress.lineages);
}
