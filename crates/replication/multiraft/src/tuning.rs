//! Timeouts and limits.

use std::time::Duration;

/// The timeouts and limits of one node. No safety property depends on them.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The period of the driver's tick, which sends one heartbeat frame to each peer.
    pub heartbeat_interval: Duration,
    /// The silence after which a peer is suspected. For a peer that was repeatedly slow, it grows up to three quarters
    /// of `quorum_timeout`. A closed connection is suspected at once.
    pub election_timeout: Duration,
    /// The delay between the turns of the followers of a suspected leader.
    pub campaign_interval: Duration,
    /// The time without a majority's acknowledgements after which a leader steps down.
    pub quorum_timeout: Duration,
    /// The time spent waiting for late WAL appends after which the disk counts as slow, and the node gives up its
    /// leaderships.
    pub slow_disk_timeout: Duration,
    /// The time that a slow disk must be fast again before its node receives leaderships.
    pub slow_disk_penalty: Duration,
    /// The longest time that a shutdown waits for leadership transfers.
    pub shutdown_timeout: Duration,
    /// The longest time for which a node with a contended CPU collects writes into one batch. Zero turns this off.
    /// In a small cluster, the time beside searches follows the load of the cores instead.
    pub max_batch_interval: Duration,
    /// The size of one WAL segment file.
    pub wal_segment_bytes: u32,
    /// A group is checkpointed once this many WAL bytes follow its oldest entry that no checkpoint covers. This bounds
    /// the work of a restart. A node that writes slowly checkpoints sooner, after a sixteenth of it at the earliest.
    pub checkpoint_wal_bytes: u64,
    /// The limit to which `checkpoint_wal_bytes` is raised while the node writes that much within seconds.
    pub bulk_checkpoint_wal_bytes: u64,
    /// The WAL bytes that are kept so that a returning follower needs no snapshot.
    pub retained_wal_bytes: u64,
    /// The WAL bytes that are kept for a live follower that lags or receives a snapshot.
    pub max_wal_bytes: u64,
    /// The largest size of the file that holds space for the recovery from a full disk.
    pub max_reserve_file_bytes: u64,
    /// The smallest disk of a new node. It holds the largest entry in the log, a state file, a segment and its rewrite.
    pub min_volume_bytes: u64,
    /// The bytes of committed entries that stay in memory for lagging followers. Older ones are read from the WAL.
    pub entry_cache_bytes: u64,
    /// The unapplied bytes of one group above which its leader refuses proposals and its followers stop appending.
    pub max_group_unapplied_bytes: u64,
    /// The same limit for the sum over all groups of the node.
    pub max_node_unapplied_bytes: u64,
    /// The size at which a batch of entries for one follower is split.
    pub max_append_bytes: u64,
    /// The size of one piece of a snapshot file.
    pub snapshot_chunk_bytes: u32,
    /// The rate at which a node receives snapshot files, and separately the rate at which it sends them.
    pub snapshot_bytes_per_second: u64,
    /// The number of snapshots that a node receives at once.
    pub max_concurrent_snapshots: usize,
    /// The number of checkpoints that a node writes at once.
    pub max_concurrent_checkpoints: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(50),
            election_timeout: Duration::from_millis(350),
            campaign_interval: Duration::from_millis(20),
            quorum_timeout: Duration::from_millis(1000),
            slow_disk_timeout: Duration::from_millis(1000),
            slow_disk_penalty: Duration::from_secs(10),
            shutdown_timeout: Duration::from_secs(2),
            max_batch_interval: Duration::from_millis(3),
            wal_segment_bytes: 32 << 20,
            checkpoint_wal_bytes: 192 << 20,
            bulk_checkpoint_wal_bytes: 512 << 20,
            retained_wal_bytes: 256 << 20,
            max_wal_bytes: 8 << 30,
            max_reserve_file_bytes: 64 << 20,
            min_volume_bytes: 64 << 20,
            entry_cache_bytes: 64 << 20,
            max_group_unapplied_bytes: 32 << 20,
            max_node_unapplied_bytes: 256 << 20,
            max_append_bytes: 1 << 20,
            snapshot_chunk_bytes: 1 << 20,
            snapshot_bytes_per_second: 192 << 20,
            max_concurrent_snapshots: 4,
            max_concurrent_checkpoints: 2,
        }
    }
}

impl Tuning {
    /// Returns sizes so small that a few hundred entries cause checkpoints, WAL reads, truncation and snapshots.
    pub fn create_for_small_logs() -> Self {
        Self {
            wal_segment_bytes: 8 << 10,
            checkpoint_wal_bytes: 16 << 10,
            bulk_checkpoint_wal_bytes: 0,
            retained_wal_bytes: 32 << 10,
            max_wal_bytes: 1 << 20,
            max_reserve_file_bytes: 0,
            min_volume_bytes: 0,
            entry_cache_bytes: 2 << 10,
            max_append_bytes: 2 << 10,
            snapshot_chunk_bytes: 2 << 10,
            ..Self::default()
        }
    }

    /// Returns a copy whose cached, unapplied and replayed entries fit a node with `limit_bytes` of memory.
    pub fn fit_memory(&self, limit_bytes: u64) -> Self {
        Self {
            entry_cache_bytes: self.entry_cache_bytes.min(limit_bytes / 64),
            max_node_unapplied_bytes: self.max_node_unapplied_bytes.min(limit_bytes / 32),
            checkpoint_wal_bytes: self.checkpoint_wal_bytes.min(limit_bytes / 4),
            bulk_checkpoint_wal_bytes: self.bulk_checkpoint_wal_bytes.min(limit_bytes / 4),
            ..self.clone()
        }
    }

    /// Returns the number of ticks that cover `duration`, at least 1.
    pub(crate) fn count_ticks(&self, duration: Duration) -> u64 {
        (duration.as_nanos().div_ceil(self.heartbeat_interval.as_nanos().max(1)) as u64).max(1)
    }
}
