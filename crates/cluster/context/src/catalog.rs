//! A node's picture of the cluster: the metadata, each collection's routes, and the local replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use arc_swap::ArcSwap;
use bytes::Bytes;
use event_listener::Event;
use parking_lot::Mutex;
use raftsearch_coordinator::{CollectionRoutes, ViewSet};
use raftsearch_index::{CombinedIndex, IndexError, View};
use raftsearch_metadata::{ClusterState, Collection};
use raftsearch_model::{CollectionId, FormatVersion, LogIndex, ShardId};
use raftsearch_multiraft::{GroupMember, ReplicaHandle};
use raftsearch_routing::ShardMap;
use raftsearch_shard::{DescriptorExtension, ShardDescriptor, ShardReader};

use crate::EarlyRoutes;

/// Returns the descriptor of `shard` of `collection`, which is equal in every `state` that has the collection.
pub fn create_descriptor(state: &ClusterState, collection: &Collection, shard: ShardId) -> Bytes {
    // Only a descriptor of version 4 has the range that the child of a split needs.
    let is_child = collection.shard_map.get_parent(shard).is_some();
    let initial_version = if is_child { FormatVersion::V4 } else { state.get_initial_version(collection) };
    let settings = state.get_founding_settings(collection).clone();
    let descriptor = ShardDescriptor { collection: collection.id, shard, settings, initial_version };
    let (name, range) = (collection.name.clone(), Some(collection.shard_map.get_range(shard)));
    let has_ancestry = !collection.shard_map.get_split_id(shard).is_absent();
    let ancestry = collection.shard_map.iter_ancestry(shard).filter(|_| has_ancestry).collect();
    descriptor.encode_extended(&DescriptorExtension { name, first_epoch: collection.first_epoch, range, ancestry })
}

/// Decodes the result of [`create_descriptor`].
pub fn decode_descriptor(bytes: &[u8]) -> Option<(ShardDescriptor, DescriptorExtension)> {
    ShardDescriptor::decode_extended(bytes).ok()
}

/// Returns the read side of a shard's replica, once its state machine is open.
pub fn get_shard_reader(handle: &ReplicaHandle) -> Option<&ShardReader> {
    handle.get_reader()?.downcast_ref()
}

/// See [`ShardReader::is_disputed`].
pub fn has_disputed_results(handle: &ReplicaHandle) -> bool {
    get_shard_reader(handle).is_some_and(ShardReader::is_disputed)
}

/// A local replica of a shard whose state machine is open.
#[derive(Clone)]
pub struct LocalReplica {
    /// The replica's Raft group.
    pub handle: Arc<ReplicaHandle>,
    /// The replica's documents.
    pub reader: Arc<ShardReader>,
}

impl LocalReplica {
    /// Returns `None` unless `handle` belongs to an open shard.
    pub fn new(handle: Arc<ReplicaHandle>) -> Option<Self> {
        let reader = handle.get_reader()?.clone().downcast().ok()?;
        Some(Self { handle, reader })
    }

    /// Returns whether the replica may answer reads.
    pub fn is_ready(&self) -> bool {
        self.handle.is_ready() && !self.handle.is_closed() && !self.reader.is_disputed()
    }

    /// A cold follower leaves the searches to the other replicas. The others may be cold or gone, so a leader takes
    /// them, and so does a replica that knows no leader.
    pub fn accepts_searches(&self) -> bool {
        self.is_ready() && (!self.handle.is_cold() || self.handle.is_leader() || self.handle.get_leader().is_none())
    }

    /// Returns whether the replica counts in every majority of its group. Until then, the group may not survive the
    /// loss of another replica, so an operator who waits for `ready` must go on waiting.
    pub fn is_full_voter(&self) -> bool {
        let configuration = self.handle.get_configuration();
        let is_in = |voters: &[GroupMember]| voters.iter().any(|voter| voter.replica == self.handle.get_replica_id());
        is_in(&configuration.voters) && (!configuration.is_joint() || is_in(&configuration.outgoing_voters))
    }

    /// Logs a failed read, and has the replica rebuilt from a peer if its data is damaged.
    pub fn report_error(&self, error: &IndexError) {
        if raftsearch_runtime::has_deferred_read() {
            return;
        }
        self.handle.log_read_error(error);
        if matches!(error, IndexError::Corruption(_)) {
            self.handle.report_corruption();
        }
    }
}

/// The local replicas of one collection.
#[derive(Default)]
pub struct LocalReplicas {
    /// The replicas, indexed by shard.
    pub by_shard: Vec<Option<LocalReplica>>,
    /// The shard map, if the node knows the collection.
    pub shard_map: Option<Arc<ShardMap>>,
    /// The views that searches last used. A finished build replaces a view without a new log index, so this is
    /// cleared regularly.
    pub views: ArcSwap<ViewSet>,
    /// That of the [`CollectionEntry`], if the node knows the collection.
    pub combined: Option<Arc<CombinedIndex>>,
    /// Whether the shards are the hidden target of a reindex or a restore, as far as this node knows.
    pub is_importing: bool,
    /// The log index below which each shard lacks documents of a reindex or a restore.
    pub import_indexes: Vec<LogIndex>,
    /// Chooses the shard that is charged for the next search of several.
    pub metering_sequence: std::sync::atomic::AtomicU32,
}

impl LocalReplicas {
    /// Returns the local replica of `shard`.
    pub fn find_replica(&self, shard: ShardId) -> Option<&LocalReplica> {
        self.by_shard.get(shard as usize)?.as_ref()
    }

    /// Returns whether the shard map has children of `shard`.
    pub fn is_split(&self, shard: ShardId) -> bool {
        self.shard_map.as_ref().is_some_and(|map| (shard as usize) < map.get_id_limit() && !map.has_shard(shard))
    }

    /// Returns the log index before which a view of `shard` lacks documents that a reindex or a restore has written.
    pub fn get_import_index(&self, shard: ShardId) -> LogIndex {
        if self.is_importing { LogIndex::MAX } else { self.import_indexes.get(shard as usize).copied().unwrap_or(0) }
    }

    /// Returns the current view of each shard that can be searched.
    pub fn list_ready_views(&self) -> Vec<(ShardId, Arc<View>)> {
        let replicas = (0..).zip(&self.by_shard).filter_map(|(shard, replica)| Some((shard, replica.as_ref()?)));
        replicas
            .filter(|(_, replica)| replica.is_ready() && !replica.reader.is_dropped())
            .map(|(shard, replica)| (shard, replica.reader.get_view()))
            .collect()
    }
}

/// The state of one generation of a collection. It is replaced when the settings or the generation's role change.
pub struct CollectionEntry {
    /// Where the shards are.
    pub routes: Arc<CollectionRoutes>,
    /// The shards on this node. All entries of a generation share them, so that a request which holds a replaced entry
    /// keeps no cached view.
    pub replicas: Arc<ArcSwap<LocalReplicas>>,
    /// The node's index over its small shards.
    pub combined: Arc<CombinedIndex>,
}

impl CollectionEntry {
    /// Returns whether searches need not wait for the combined index. Otherwise its build has started.
    pub fn warm_up_combined_index(&self) -> bool {
        let replicas = self.replicas.load();
        let is_listed = |replica: &Option<LocalReplica>| replica.as_ref().is_some_and(|it| !it.reader.is_dropped());
        let shards = (0..).zip(&replicas.by_shard).filter_map(|(shard, replica)| is_listed(replica).then_some(shard));
        self.combined.warm_up(shards, || replicas.list_ready_views())
    }
}

/// The metadata at one log index, with the entries of its collections.
#[derive(Default)]
pub struct Snapshot {
    /// The metadata, with the node's [`EarlyRoutes`].
    pub state: Arc<ClusterState>,
    /// The metadata as its log has it. Whatever changes the cluster or deletes data depends on this one.
    pub committed_state: Arc<ClusterState>,
    /// The version of the [`EarlyRoutes`] in `state`.
    pub early_route_version: u64,
    /// The entries by their first group.
    pub entries: BTreeMap<u64, Arc<CollectionEntry>>,
}

impl Snapshot {
    /// Returns the generation `id`, which may be hidden or dropping.
    pub fn find_by_id(&self, id: CollectionId) -> Option<&CollectionEntry> {
        self.entries.values().map(Arc::as_ref).find(|entry| entry.routes.id == id)
    }

    /// Returns the entry of the live collection `name`.
    pub fn find_entry(&self, name: &str) -> Option<Arc<CollectionEntry>> {
        self.entries.get(&self.state.find_live_collection(name)?.first_group).cloned()
    }
}

/// The latest [`Snapshot`]. Only the reconciler replaces it.
#[derive(Default)]
pub struct Catalog {
    /// The current snapshot.
    pub snapshot: ArcSwap<Snapshot>,
    /// Notified when `snapshot` is replaced.
    pub replaced: Event,
    /// What the reconciler adds to the shard maps.
    pub early_routes: EarlyRoutes,
    /// Notified when the local replicas of a collection include a cold one.
    pub cold_replica_found: Event,
    /// The combined indexes of removed generations that still have files.
    closed_indexes: Mutex<Vec<Arc<CombinedIndex>>>,
    /// It may be ahead of `snapshot`, which begins at an old state after a restart.
    cluster_version: AtomicU8,
}

impl Catalog {
    /// Returns a version that every member supports. It never falls.
    pub fn get_cluster_version(&self) -> FormatVersion {
        self.cluster_version.load(Ordering::Acquire).try_into().unwrap_or_default()
    }

    /// Raises the cluster version to at least `version`.
    pub fn raise_cluster_version(&self, version: FormatVersion) {
        self.cluster_version.fetch_max(version.into(), Ordering::Release);
    }

    /// Returns the metadata of the current snapshot.
    pub fn get_state(&self) -> Arc<ClusterState> {
        self.snapshot.load().state.clone()
    }

    /// Returns the current [`Snapshot::committed_state`].
    pub fn get_committed_state(&self) -> Arc<ClusterState> {
        self.snapshot.load().committed_state.clone()
    }

    /// Returns the collection called `name`, unless it is being dropped.
    pub fn find_by_name(&self, name: &str) -> Option<Arc<CollectionEntry>> {
        self.snapshot.load().find_entry(name)
    }

    /// Like [`Catalog::find_by_name`], but `name` may be an alias, or the name that a restore job writes to.
    pub fn find_by_name_or_alias(&self, name: &str) -> Option<Arc<CollectionEntry>> {
        let snapshot = self.snapshot.load();
        let entry = snapshot.find_entry(snapshot.state.aliases.get(name).map_or(name, String::as_str));
        entry.or_else(|| snapshot.entries.get(&snapshot.state.find_by_write_name(name)?.first_group).cloned())
    }

    /// Discards the combined index of `entry`, whose generation is leaving the catalog.
    pub fn close_combined_index(&self, entry: &CollectionEntry) {
        entry.combined.close();
        let mut indexes = self.closed_indexes.lock();
        indexes.push(entry.combined.clone());
        indexes.retain(|index| index.has_files());
    }

    /// Returns whether the combined index of a removed generation still has files.
    pub fn has_closed_index_files(&self) -> bool {
        self.closed_indexes.lock().iter().any(|index| index.has_files())
    }

    /// Returns the local replicas of all collections.
    pub fn list_local_replicas(&self) -> Vec<LocalReplica> {
        let mut replicas = Vec::new();
        for entry in self.snapshot.load().entries.values() {
            replicas.extend(entry.replicas.load().by_shard.iter().flatten().cloned());
        }
        replicas
    }

    /// Waits until the snapshot covers the metadata's entry at `index`.
    pub async fn wait_until_applied(&self, index: LogIndex) {
        self.wait_for_snapshot(|snapshot| snapshot.state.index >= index).await
    }

    /// Waits until the snapshot covers `version` of the early routes.
    pub(crate) async fn wait_for_early_routes(&self, version: u64) {
        self.wait_for_snapshot(|snapshot| snapshot.early_route_version >= version).await
    }

    async fn wait_for_snapshot(&self, is_expected: impl Fn(&Snapshot) -> bool) {
        loop {
            let replacement = self.replaced.listen();
            if is_expected(&self.snapshot.load()) {
                return;
            }
            replacement.await;
        }
    }
}
