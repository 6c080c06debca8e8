//! Fills the block cache, and decides when a restarted or received replica may take searches. See `journal/design/cold-start.md`.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use metrics::gauge;
use raftsearch_context::MemberContext;
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::{HashMap, Instant, Pool};

/// The time between two rounds while a replica is cold, and otherwise.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long after a start the preload waits for replicas to catch up, which they cannot without a leader.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a preloaded replica waits for the combined index, whose builds may fail or wait for merges.
const COMBINED_INDEX_TIMEOUT: Duration = Duration::from_secs(30);
/// One job preloads at most this much, so that other jobs of its pool get their turn.
const PRELOAD_JOB_BYTES: usize = 32 << 20;
/// Half of the threads of [`Pool::Disk`].
const MAX_PRELOAD_JOBS: usize = 4;

pub(super) async fn warm_up_replicas(member: &MemberContext) -> Infallible {
    let (runtime, catalog) = (&member.runtime, &member.catalog);
    wait_until_replayed(member).await;
    let mut deadlines = HashMap::<GroupId, Instant>::default();
    let mut is_preloaded = true;
    loop {
        let discovery = catalog.cold_replica_found.listen();
        // The preload covers only the replicas that are open before it starts.
        let mut cold_replicas = Vec::new();
        for entry in catalog.snapshot.load().entries.values() {
            let replicas = entry.replicas.load();
            let cold = replicas.by_shard.iter().flatten().filter(|replica| replica.handle.is_cold());
            cold_replicas.push((entry.clone(), Vec::from_iter(cold.cloned())));
        }
        cold_replicas.retain(|(_, replicas)| !replicas.is_empty());
        let cold_count: usize = cold_replicas.iter().map(|(_, replicas)| replicas.len()).sum();
        gauge!("raftsearch_cold_replicas").set(cold_count as f64);
        let job_count = if is_preloaded { 1 } else { runtime.tasks.get_parallelism().min(MAX_PRELOAD_JOBS) };
        is_preloaded = preload_segments(member, job_count).await;
        if !is_preloaded {
            continue;
        }

        let (now, previous_deadlines) = (runtime.now(), std::mem::take(&mut deadlines));
        for (entry, replicas) in cold_replicas {
            let is_combined = entry.warm_up_combined_index();
            for replica in replicas {
                let group = replica.handle.get_group();
                let deadline = previous_deadlines.get(&group).copied().unwrap_or(now + COMBINED_INDEX_TIMEOUT);
                if is_combined || now >= deadline {
                    replica.handle.mark_warm();
                } else {
                    deadlines.insert(group, deadline);
                }
            }
        }
        if cold_count > 0 {
            runtime.sleep(POLL_INTERVAL).await;
        } else {
            runtime.timeout_at(now + IDLE_INTERVAL, discovery).await.ok();
        }
    }
}

/// A replay's small reads would queue behind the large ones of a preload, and the node would not be ready before its end.
async fn wait_until_replayed(member: &MemberContext) {
    let (runtime, multiraft) = (&member.runtime, &member.multiraft);
    let deadline = runtime.now() + REPLAY_TIMEOUT;
    let is_replaying =
        |group| multiraft.get_replica(group).is_some_and(|handle| handle.is_cold() && !handle.is_ready());
    while runtime.now() < deadline && multiraft.list_groups().into_iter().any(is_replaying) {
        runtime.sleep(POLL_INTERVAL).await;
    }
}

/// Runs `job_count` jobs. Returns whether all open segments are now in the cache, or it has no spare capacity.
///
/// A search that misses the cache may wait for the job that loads its extent, so the jobs have the priority of searches.
async fn preload_segments(member: &MemberContext, job_count: usize) -> bool {
    let jobs = (0..job_count).map(|_| {
        let cache = member.config.tuning.index.block_cache.clone();
        member.runtime.run_blocking(Pool::Disk, move || cache.preload_files(PRELOAD_JOB_BYTES))
    });
    !join_all(jobs).await.contains(&true)
}
