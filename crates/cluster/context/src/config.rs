//! A node's settings.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use raftsearch_admission::SearchExecutor;
use raftsearch_coordinator::SlotMode;
use raftsearch_index::IndexOptions;
use raftsearch_model::{FormatVersion, NodeId};

/// How a node starts. The same values suit a first start, a restart, and a restart on an empty or old directory.
#[derive(Clone, Debug, Default)]
pub struct NodeConfig {
    /// The node's id, unique in its cluster.
    pub id: NodeId,
    /// Where the node stores everything.
    pub data_directory: PathBuf,
    /// The address on which the node listens for peers.
    pub peer_address: String,
    /// The address that peers dial, if it differs from the node's entry in `initial_cluster` or from `peer_address`.
    pub advertise_address: Option<String>,
    /// The founders of the cluster and their addresses, if this node is one of them.
    pub initial_cluster: BTreeMap<NodeId, String>,
    /// Addresses of members, if this node joins a running cluster.
    pub join: Vec<String>,
    /// The node's failure domain.
    pub zone: Option<String>,
    /// The cluster is founded at this version at most, and rises above it only on an operator's request.
    pub held_version: Option<FormatVersion>,
    /// Timeouts and limits.
    pub tuning: Tuning,
}

/// Timeouts and limits. No promise depends on them.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Those of replication.
    pub raft: raftsearch_multiraft::Tuning,
    /// Those of the indexes. They must be equal on all nodes.
    pub index: IndexOptions,
    /// How long a node must be down before its replicas are rebuilt on other nodes.
    pub replacement_delay: Duration,
    /// The replicas that one node receives at once during rebalancing.
    pub max_incoming_replicas: usize,
    /// The time over which a replica's CPU use is averaged, and between two surveys of all loads.
    pub load_interval: Duration,
    /// The time in which the checksums of all local segments are verified once.
    pub scrub_interval: Duration,
    /// How long one step of a search may occupy a worker that serves connections.
    pub search_time_slice: Duration,
    /// When searches are forwarded to the owners of time slots.
    pub slot_mode: SlotMode,
    /// The documents that a reindex sends from one shard at a time.
    pub reindex_batch_size: usize,
    /// A shard of at least this size is checkpointed and linked once before the fence of its split.
    pub min_prepared_split_bytes: u64,
    /// How long replaced shards and the results of metadata requests answer retries. The promise for idempotency keys is 10 minutes.
    pub retired_shard_retention: Duration,
    /// The memory for the results of metadata requests.
    pub request_log_bytes: u64,
    /// Whether the node connects through a third one to a peer that it cannot reach.
    pub uses_relays: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            raft: raftsearch_multiraft::Tuning::default(),
            index: IndexOptions::default(),
            replacement_delay: Duration::from_secs(600),
            max_incoming_replicas: 8,
            load_interval: Duration::from_secs(10),
            scrub_interval: Duration::from_secs(6 * 3600),
            search_time_slice: SearchExecutor::DEFAULT_TIME_SLICE,
            slot_mode: SlotMode::default(),
            reindex_batch_size: 128,
            min_prepared_split_bytes: 4 << 20,
            retired_shard_retention: Duration::from_secs(15 * 60),
            request_log_bytes: 8 << 20,
            uses_relays: true,
        }
    }
}

impl Tuning {
    /// Returns values with which a few hundred writes cause seals, merges, checkpoints, snapshots and replacements.
    #[allow(clippy::needless_update)]
    pub fn create_for_simulation() -> Self {
        Self {
            raft: raftsearch_multiraft::Tuning {
                max_reserve_file_bytes: 64 << 10,
                ..raftsearch_multiraft::Tuning::create_for_small_logs()
            },
            index: IndexOptions {
                max_memtable_rows: 6,
                min_combined_shards: 3,
                min_indexed_segment_rows: 12,
                large_build_bytes: 24 << 10,
                ..IndexOptions::default()
            },
            replacement_delay: Duration::from_secs(3),
            load_interval: Duration::from_millis(500),
            scrub_interval: Duration::from_secs(10),
            search_time_slice: Duration::from_nanos(1900),
            reindex_batch_size: 1,
            min_prepared_split_bytes: 8 << 10,
            // A cut link then keeps a node outdated for as long as a test needs.
            uses_relays: false,
            ..Self::default()
        }
    }
}
