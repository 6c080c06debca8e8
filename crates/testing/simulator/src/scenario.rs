//! The parameters of one run.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use raftsearch_model::{CollectionRequest, KeyRange, Metric, Routing, RoutingKey};
use raftsearch_node::{BlockCache, SlotMode, Tuning};
use raftsearch_oracle::compute_routing_key;
use raftsearch_simulation::{Generator, LinkConditions};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::convert_millis;
use crate::faults::Fault;
use crate::sequences::FaultSequence;
use crate::workload::{TENANTS, generate_keys};

/// What a seed chooses before its run starts.
///
/// Each run enables a random subset of the faults, because a few faults that repeat reach deeper states than all faults
/// at once, which mostly keep the cluster unavailable.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub(crate) initial_member_count: u64,
    pub(crate) zone_count: u64,
    pub(crate) collection: CollectionRequest,
    pub(crate) tuning: Tuning,
    pub(crate) key_count: u32,
    pub(crate) client_count: usize,
    /// The longest pause between two requests of one client, in milliseconds.
    pub(crate) max_think_time_ms: u64,
    /// How long the clients and the faults run.
    pub(crate) duration: Duration,
    pub(crate) faults: Vec<Fault>,
    /// How many faults can be in effect at once.
    pub(crate) concurrent_fault_count: usize,
    /// Whether each fault strikes one node of a healthy cluster, so that every request to another node must succeed.
    pub(crate) expects_availability: bool,
    /// The latency of blocking jobs while no fault is in effect.
    pub(crate) pool_latency: RangeInclusive<Duration>,
    /// The state of the network while no fault is in effect.
    pub(crate) link_conditions: LinkConditions,
    /// Whether faults also strike while the cluster is founded and the collection is created.
    pub(crate) has_bootstrap_faults: bool,
    /// Whether other collections are created, restored and dropped meanwhile.
    pub(crate) has_collection_churn: bool,
    /// Whether all nodes lose power after the final checks, which are then repeated.
    pub(crate) has_final_power_loss: bool,
    /// Whether most disks are destroyed at the very end, and an operator recovers the cluster.
    pub(crate) has_forced_recovery: bool,
    /// Whether a shard loses its majority for a while after the final checks, which are then repeated.
    pub(crate) has_majority_loss: bool,
    /// Whether a run without a forced recovery ends by wiping one disk and rolling another one back.
    pub(crate) has_wipe_with_rollback: bool,
    /// Whether a run that has neither of those endings returns all disks to a copy.
    pub(crate) has_cluster_rollback: bool,
    /// Whether a run that has none of those endings lets the logs of a shard diverge.
    pub(crate) has_diverged_logs: bool,
    /// The faults that follow the final checks, which are then repeated.
    pub(crate) fault_sequence: Option<FaultSequence>,
    /// Whether a disk may be lost before the loss of another one is repaired.
    pub(crate) has_overlapping_losses: bool,
    /// Whether the clients first run without any fault, so that no error may blame the metadata group or an overload.
    pub(crate) has_fault_free_phase: bool,
    /// Whether the collection is reindexed meanwhile. The caller chooses it, not the seed.
    pub(crate) has_reindexes: bool,
    /// The same for splits of its shards.
    pub(crate) has_splits: bool,
    /// Whether reindexes choose between both routings.
    pub(crate) changes_routing: bool,
    /// See [`crate::RunOptions::has_chunks`].
    pub(crate) has_chunks: bool,
    /// See [`crate::RunOptions::has_small_memory`].
    pub(crate) has_small_memory: bool,
    /// See [`crate::RunOptions::has_busy_nodes`].
    pub(crate) has_busy_nodes: bool,
    /// See [`crate::RunOptions::has_standbys`].
    pub(crate) has_standbys: bool,
}

/// Returns one of `choices`, which must not be empty.
pub(crate) fn choose<T: Clone>(generator: &mut Generator, choices: &[T]) -> T {
    choices.choose(generator).expect("there is a choice").clone()
}

impl Scenario {
    /// Samples a scenario.
    pub fn sample(generator: &mut Generator) -> Self {
        let initial_member_count = choose(generator, &[1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 6]);
        let replica_count = choose(generator, &[1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 5, 5, 5, 5]);
        let replica_count =
            if replica_count <= initial_member_count { replica_count } else { initial_member_count.min(3) };
        let collection = CollectionRequest {
            metric: choose(generator, &[Metric::Cosine, Metric::Dot, Metric::L2]),
            shards: Some(choose(generator, &[1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 4, 4, 7, 20])),
            replicas: Some(replica_count as u32),
            multi_tenant: generator.random(),
            ..CollectionRequest::new(choose(generator, &[1, 2, 5, 8, 33]))
        };
        let fault_probability = choose(generator, &[0.1, 0.2, 0.4, 1.0]);
        let expects_availability = replica_count >= 3 && generator.random_bool(0.15);
        let mut faults = Fault::ALL.to_vec();
        faults.retain(|fault| !expects_availability || fault.affects_single_node());
        let certain_fault = choose(generator, &faults);
        faults.retain(|&fault| fault == certain_fault || generator.random_bool(fault_probability));
        let mut sample_latency =
            |max_micros| Duration::from_micros(20)..=Duration::from_micros(choose(generator, max_micros));
        let pool_latency = sample_latency(&[300, 1000, 5000, 20_000]);
        let link_conditions = LinkConditions { latency: sample_latency(&[100, 500, 500, 5000]), ..Default::default() };
        Self {
            initial_member_count,
            zone_count: choose(generator, &[0, 0, 2, 3]),
            collection,
            tuning: sample_tuning(generator),
            key_count: choose(generator, &[4, 12, 30, 60]),
            client_count: generator.random_range(2..=5),
            max_think_time_ms: choose(generator, &[30, 60, 120]),
            duration: generator.random_range(convert_millis(3000..=8000)),
            faults,
            concurrent_fault_count: if expects_availability { 1 } else { generator.random_range(1..=3) },
            expects_availability,
            pool_latency,
            link_conditions,
            has_bootstrap_faults: generator.random_bool(0.15),
            has_collection_churn: generator.random_bool(0.2),
            has_final_power_loss: generator.random_bool(0.3),
            has_forced_recovery: generator.random_bool(0.1),
            has_majority_loss: generator.random_bool(0.2),
            has_wipe_with_rollback: generator.random_bool(if replica_count == 2 { 0.5 } else { 0.1 }),
            fault_sequence: FaultSequence::sample(generator, initial_member_count),
            has_overlapping_losses: !expects_availability && generator.random_bool(0.3),
            has_cluster_rollback: generator.random_bool(0.2),
            has_fault_free_phase: generator.random_bool(0.15),
            has_diverged_logs: generator.random_bool(0.3),
            has_reindexes: false,
            has_splits: false,
            changes_routing: false,
            has_chunks: false,
            has_small_memory: false,
            has_busy_nodes: false,
            has_standbys: false,
        }
    }

    /// Lets reindexes change the routing. Unless the cluster `is_held` at an earlier version, the collection begins with
    /// tenant ranges, whose boundaries lie on and beside the clients' keys and tenants.
    pub(crate) fn add_tenant_routing(&mut self, generator: &mut Generator, is_held: bool) {
        (self.changes_routing, self.collection.multi_tenant) = (true, true);
        if is_held {
            return;
        }
        let keys = Vec::from_iter(generate_keys(self.key_count, &TENANTS).map(|key| compute_routing_key(&key)));
        let mut boundaries = BTreeSet::new();
        while Some(boundaries.len() as u32 + 1) < self.collection.shards {
            let key = choose(generator, &keys);
            let KeyRange { first, last } = KeyRange::from_prefix(key.get_halves().0);
            let candidates = [key.0, key.0, key.0 + 1, first.0, last.0 + 1, generator.random()];
            let boundary = choose(generator, &candidates);
            // The final checks write to every shard, so each needs a key that the clients do not use.
            if boundaries.iter().all(|other: &RoutingKey| other.0.abs_diff(boundary) > 1) {
                boundaries.insert(RoutingKey(boundary));
            }
        }
        (self.collection.routing, self.collection.boundaries) = (Routing::Tenant, boundaries.into_iter().collect());
    }
}

/// Returns thresholds so small that a few hundred writes cause seals, merges, checkpoints, truncation and snapshots.
fn sample_tuning(generator: &mut Generator) -> Tuning {
    let mut tuning = Tuning::create_for_simulation();
    tuning.index.max_memtable_rows = choose(generator, &[2, 4, 8, 32]);
    tuning.index.min_compressed_tokens = choose(generator, &[0, tuning.index.min_compressed_tokens]);
    let raft = &mut tuning.raft;
    raft.wal_segment_bytes = choose(generator, &[2 << 10, 4 << 10, 8 << 10]);
    raft.checkpoint_wal_bytes = choose(generator, &[2 << 10, 4 << 10, 16 << 10]);
    raft.retained_wal_bytes = raft.checkpoint_wal_bytes * choose(generator, &[1, 2]);
    raft.max_wal_bytes = choose(generator, &[64 << 10, 1 << 20]);
    raft.entry_cache_bytes = choose(generator, &[0, 2 << 10, 64 << 10]);
    raft.max_append_bytes = choose(generator, &[1, 2 << 10]);
    raft.max_group_unapplied_bytes = choose(generator, &[2 << 10, 1 << 20, 1 << 20]);
    raft.slow_disk_penalty = Duration::from_secs(2);
    // No block, a few blocks or all of them stay in memory.
    tuning.index.block_cache = BlockCache::new(16 * raft.entry_cache_bytes);
    // Half of the runs forward their searches.
    tuning.slot_mode = if generator.random() { SlotMode::Always } else { SlotMode::Automatic };
    tuning.uses_relays = choose(generator, &[true, true, false]);
    tuning
}
