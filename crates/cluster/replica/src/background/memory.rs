//! Keeps the memtables, the idempotency keys and the retained deletions of a node within their shares of its memory.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_context::{LocalReplica, MemberContext, PROPOSAL_TIMEOUT};
use raftsearch_model::FormatVersion;
use raftsearch_runtime::MemoryUse;
use raftsearch_shard::{Command, MIN_RECLAIMED_BYTES};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// One entry advances a shard's time by at most a minute.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);

/// Once the memtables and patches fill three quarters of their share, has the largest written to segments, down to half
/// of it. Replicas seal by the log alone, so the decision travels as an entry, also from a follower.
pub(super) async fn reclaim_memtables(member: &MemberContext) -> Infallible {
    let memory = &member.runtime.memory;
    let share_bytes = memory.get_share_bytes(MemoryUse::Memtables);
    loop {
        member.runtime.sleep(CHECK_INTERVAL).await;
        let mut used_bytes = memory.get_used_bytes(MemoryUse::Memtables);
        if used_bytes <= share_bytes / 4 * 3 {
            continue;
        }
        let seal_command =
            if member.catalog.get_cluster_version() >= FormatVersion::V4 { Command::Seal } else { Command::Compact };
        let mut candidates = Vec::new();
        for entry in member.catalog.snapshot.load().entries.values() {
            // The parent of a split ignores these entries.
            for replica in entry.replicas.load().by_shard.iter().flatten().filter(|it| it.reader.get_split().is_none())
            {
                let view = replica.reader.get_view();
                let (memtable_bytes, patch_bytes) = (view.count_memtable_bytes(), view.count_patch_bytes());
                let command = if patch_bytes > memtable_bytes { Command::Purge } else { seal_command.clone() };
                // A further entry would restart the build that is about to free the memory.
                if view.has_pending_builds() {
                    used_bytes = used_bytes.saturating_sub(memtable_bytes + patch_bytes);
                } else if memtable_bytes + patch_bytes >= MIN_RECLAIMED_BYTES {
                    let shard = replica.reader.get_descriptor().shard;
                    candidates.push((memtable_bytes.max(patch_bytes), entry.clone(), shard, command));
                }
            }
        }
        candidates.sort_by_key(|candidate| Reverse(candidate.0));
        let deadline = member.runtime.now() + PROPOSAL_TIMEOUT;
        let mut proposals = Vec::new();
        for (byte_count, entry, shard, command) in &candidates {
            if used_bytes > share_bytes / 2 {
                used_bytes = used_bytes.saturating_sub(*byte_count);
                proposals.push(member.coordinator.commit_command(&entry.routes, *shard, command, deadline));
            }
        }
        metrics::counter!("raftsearch_memory_reclaims_total").increment(proposals.len() as u64);
        join_all(proposals).await;
    }
}

/// Records expire by the times of later writes, which an idle or a refusing shard does not get. So this sends empty ones
/// while the keys fill half of their share, or deletions have exceeded that of the replicas.
pub(super) async fn expire_records(member: &MemberContext) -> Infallible {
    let memory = &member.runtime.memory;
    loop {
        member.runtime.sleep(EXPIRY_INTERVAL).await;
        let has_many_keys =
            memory.get_used_bytes(MemoryUse::IdempotencyKeys) > memory.get_share_bytes(MemoryUse::IdempotencyKeys) / 2;
        let has_many_deletions = memory.is_exceeded(MemoryUse::Replicas);
        if !has_many_keys && !has_many_deletions {
            continue;
        }
        let (snapshot, deadline) = (member.catalog.snapshot.load_full(), member.runtime.now() + PROPOSAL_TIMEOUT);
        let mut proposals = Vec::new();
        for entry in snapshot.entries.values() {
            for LocalReplica { reader, .. } in entry.replicas.load().by_shard.iter().flatten() {
                let (routes, shard) = (&entry.routes, reader.get_descriptor().shard);
                let has_deletions = has_many_deletions && reader.count_deletion_bytes() >= MIN_RECLAIMED_BYTES;
                if has_deletions || (has_many_keys && reader.has_key_memory()) {
                    proposals.push(member.coordinator.advance_shard_time(routes, shard, deadline));
                }
            }
        }
        join_all(proposals).await;
    }
}
