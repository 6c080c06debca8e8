//! Admits the replicas that open with many unsealed writes, which a higher memory limit may have accepted.
//!
//! A closed replica still votes and stores entries. The open ones are sealed by entries, which makes room for the next.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use raftsearch_runtime::{Instant, MemoryUse, Pool};

use crate::record::StoredCheckpoint;
use crate::shared::Shared;
use crate::{GroupId, ReplicaHandle};

/// Replicas wait while the memtables and the opening replicas exceed this multiple of the memtables' share.
const MAX_SHARE_FACTOR: u64 = 2;
/// A replica with fewer unsealed bytes never waits, because no seal would free them.
const MIN_WAITING_BYTES: u64 = 128 << 10;
/// A replica seals longer logs while it applies them.
const MAX_LOG_BYTES: u64 = 64 << 20;
/// Opening holds a state file, its decoded documents and their memtable at once.
const STATE_FACTOR: u64 = 3;
/// Opening takes at least this multiple of a state file, because it decodes a copy of the whole file.
const MIN_STATE_FACTOR: u64 = 2;
/// The memtable of ordinary entries takes up to about this multiple of their size.
const LOG_FACTOR: u64 = 4;
/// Texts of distinct words take up to this multiple of the estimate of these two factors.
const UNDERESTIMATE_FACTOR: u64 = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// If no replica is admitted for this long, all open that fit the memory limit. Seals need a majority and disk space,
/// which may depend on them.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(30);
/// A start fails once the remaining replicas have not fit for this long, while nothing was about to free memory.
const REFUSAL_DELAY: Duration = Duration::from_secs(3);
/// Those memtables leave a quarter of the limit to the rest of the node, and at least this much of a larger half.
const MIN_OTHER_BYTES: u64 = 128 << 20;

/// A node's count of the replicas that are opening.
#[derive(Default)]
pub(crate) struct Openings {
    byte_count: AtomicU64,
    /// The expected memory of the replicas that are waiting or opening.
    pending_bytes: AtomicU64,
    admission_count: AtomicU64,
    /// When the process began to open its stored replicas.
    start_time: OnceLock<Instant>,
}

impl Openings {
    /// Begins the period in which a replica that does not fit fails the start of the node.
    pub fn record_start(&self, now: Instant) {
        self.start_time.get_or_init(|| now);
    }
}

/// Counts a replica's expected memory until it is dropped.
pub(crate) struct OpeningPermit {
    shared: Arc<Shared>,
    byte_count: u64,
    is_admitted: bool,
}

impl OpeningPermit {
    fn new(shared: &Arc<Shared>, byte_count: u64) -> Self {
        shared.openings.pending_bytes.fetch_add(byte_count, Relaxed);
        Self { shared: shared.clone(), byte_count, is_admitted: false }
    }

    /// Admits the replica unless the memtables and the other opening replicas exceed `max_bytes`.
    fn try_admit(&mut self, max_bytes: u64) -> bool {
        let used_bytes = self.shared.runtime.memory.get_used_bytes(MemoryUse::Memtables);
        let add_bytes =
            |opening_bytes| (used_bytes + opening_bytes <= max_bytes).then_some(opening_bytes + self.byte_count);
        self.is_admitted = self.shared.openings.byte_count.fetch_update(Relaxed, Relaxed, add_bytes).is_ok();
        self.is_admitted
    }

    /// Waits until the replica fits the memory limit, and otherwise stops the process. A replica must not stay closed,
    /// because a forced recovery would take it for an empty one.
    async fn admit_or_stop(&mut self, handle: &ReplicaHandle) {
        let Shared { runtime, openings, .. } = &*handle.shared;
        let (memory, limit_bytes) = (&runtime.memory, runtime.memory.get_limit_bytes());
        let max_bytes = limit_bytes - (limit_bytes / 4).max(MIN_OTHER_BYTES.min(limit_bytes / 2));
        let mut progress_time = runtime.now();
        while !handle.is_closed() {
            // This close to the limit, replicas open one at a time, so that their measured memory decides.
            let is_other_opening = openings.byte_count.load(Relaxed) > 0;
            if !is_other_opening && self.try_admit(max_bytes) {
                return;
            } else if openings.byte_count.load(Relaxed) > 0 || memory.get_used_bytes(MemoryUse::Builds) > 0 {
                progress_time = runtime.now();
            } else if runtime.now() >= progress_time + REFUSAL_DELAY {
                let required_bytes = memory.get_used_bytes(MemoryUse::Memtables)
                    + UNDERESTIMATE_FACTOR * openings.pending_bytes.load(Relaxed);
                runtime.tasks.abort_process(&format!(
                    "the node's recent writes do not fit its memory limit of {} MiB, and it cannot move them to segments \
                     without the majority of their shards and free disk space; start it together with its peers, or once \
                     with a --memory-limit of about {}MiB",
                    limit_bytes >> 20,
                    compute_limit_mib(required_bytes)
                ));
            }
            runtime.sleep(POLL_INTERVAL).await;
        }
    }
}

impl Drop for OpeningPermit {
    fn drop(&mut self) {
        self.shared.openings.pending_bytes.fetch_sub(self.byte_count, Relaxed);
        if self.is_admitted {
            self.shared.openings.byte_count.fetch_sub(self.byte_count, Relaxed);
        }
    }
}

/// Returns the memory limit that leaves `required_bytes` to the memtables.
fn compute_limit_mib(required_bytes: u64) -> u64 {
    (required_bytes / 3 * 4 + MIN_OTHER_BYTES) >> 20
}

/// Returns the length of the checkpoint file `name`, or 0 if it is damaged, which opening reports, and whether it belongs
/// to a snapshot that has not been opened yet. It blocks.
fn inspect_file(shared: &Shared, group: GroupId, name: &str) -> (u64, bool) {
    let (disk, path) = (&shared.runtime.disk, shared.get_group_directory(group).join(name));
    // The files of a snapshot are moved only when their replica opens.
    let stored_file = disk.open_file(&path);
    let is_incoming = stored_file.is_err();
    let file = stored_file.or_else(|_| disk.open_file(&shared.get_incoming_directory(group).join(name)));
    (file.and_then(|file| file.get_length()).unwrap_or(0), is_incoming)
}

/// Fails the start of a node if one of its `checkpoints` cannot be loaded within the memory limit even alone. A lower bound
/// decides that, so no start that would fit is refused. It blocks.
pub(crate) fn check_state_files(
    shared: &Shared,
    checkpoints: &[(GroupId, Arc<StoredCheckpoint>)],
) -> anyhow::Result<()> {
    let mut max_state_bytes = 0;
    for (group, checkpoint) in checkpoints {
        for name in checkpoint.get_files().iter().filter(|name| shared.factory.is_loaded_file(name)) {
            max_state_bytes = max_state_bytes.max(inspect_file(shared, *group, name).0);
        }
    }
    let limit_bytes = shared.runtime.memory.get_limit_bytes();
    anyhow::ensure!(
        MIN_STATE_FACTOR * max_state_bytes <= limit_bytes,
        "one shard has {} MiB of recent writes that are in no segment, and loading them does not fit the node's memory \
         limit of {} MiB; start it once with a --memory-limit of about {}MiB, and purge its collections",
        max_state_bytes >> 20,
        limit_bytes >> 20,
        compute_limit_mib(UNDERESTIMATE_FACTOR * STATE_FACTOR * max_state_bytes)
    );
    Ok(())
}

/// Waits until `handle` may load `checkpoint` and apply its log, or is closed. Returns `None` if nothing is counted.
pub(crate) async fn wait_for_admission(handle: &ReplicaHandle, checkpoint: &StoredCheckpoint) -> Option<OpeningPermit> {
    let (shared, group) = (&handle.shared, handle.get_group());
    let (runtime, openings) = (&shared.runtime, &shared.openings);
    let log_bytes = handle.tail_bytes.load(Relaxed).min(MAX_LOG_BYTES);
    let (mut byte_count, mut is_received) = (log_bytes, false);
    for name in checkpoint.get_files().iter().filter(|name| shared.factory.is_loaded_file(name)) {
        let (shared, name) = (shared.clone(), name.clone());
        let (length, is_incoming) = runtime.run_blocking(Pool::Disk, move || inspect_file(&shared, group, &name)).await;
        byte_count += STATE_FACTOR * length;
        is_received |= is_incoming;
    }
    if group == GroupId::METADATA || byte_count < MIN_WAITING_BYTES {
        return None;
    }
    let max_bytes = MAX_SHARE_FACTOR * runtime.memory.get_share_bytes(MemoryUse::Memtables);
    let (mut admission_count, mut start) = (openings.admission_count.load(Relaxed), runtime.now());
    let is_starting = openings.start_time.get().is_none_or(|&time| start < time + ADMISSION_TIMEOUT);
    let mut permit = OpeningPermit::new(shared, byte_count + (LOG_FACTOR - 1) * log_bytes);
    while !handle.is_closed() && runtime.now() < start + ADMISSION_TIMEOUT {
        if permit.try_admit(max_bytes) {
            openings.admission_count.fetch_add(1, Relaxed);
            return Some(permit);
        }
        runtime.sleep(POLL_INTERVAL).await;
        let new_count = openings.admission_count.load(Relaxed);
        if std::mem::replace(&mut admission_count, new_count) != new_count {
            start = runtime.now();
        }
    }
    // A later replica comes alone, from a snapshot or a split, and is no reason to stop a node that serves.
    if is_starting && !is_received {
        permit.admit_or_stop(handle).await;
    }
    Some(permit)
}
