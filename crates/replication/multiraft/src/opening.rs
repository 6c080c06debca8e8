//! Admits the replicas that open with many unsealed writes, which a higher memory limit may have accepted.
//!
//! A closed replica still votes and stores entries. The open ones are sealed by entries, which makes room for the next.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raftsearch_runtime::{MemoryUse, Pool};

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
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// If no replica is admitted for this long, all open. Seals need a majority and disk space, which may depend on them.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(30);

/// A node's count of the replicas that are opening.
#[derive(Default)]
pub(crate) struct Openings {
    byte_count: AtomicU64,
    admission_count: AtomicU64,
}

/// Counts a replica's expected memory until it is dropped.
pub(crate) struct OpeningPermit {
    shared: Arc<Shared>,
    byte_count: u64,
}

impl Drop for OpeningPermit {
    fn drop(&mut self) {
        self.shared.openings.byte_count.fetch_sub(self.byte_count, Relaxed);
    }
}

/// Waits until `handle` may load `checkpoint` and apply its log, or is closed. Returns `None` if nothing is counted.
pub(crate) async fn wait_for_admission(handle: &ReplicaHandle, checkpoint: &StoredCheckpoint) -> Option<OpeningPermit> {
    let (shared, group) = (&handle.shared, handle.get_group());
    let (runtime, openings) = (&shared.runtime, &shared.openings);
    let mut byte_count = handle.tail_bytes.load(Relaxed).min(MAX_LOG_BYTES);
    for name in checkpoint.get_files().iter().filter(|name| shared.factory.is_loaded_file(name)) {
        let (disk, path) = (runtime.disk.clone(), shared.get_group_directory(group).join(name));
        let length = runtime.run_blocking(Pool::Disk, move || disk.open_file(&path)?.get_length()).await;
        // Opening reports a damaged file.
        byte_count += STATE_FACTOR * length.unwrap_or(0);
    }
    if group == GroupId::METADATA || byte_count < MIN_WAITING_BYTES {
        return None;
    }
    let max_bytes = MAX_SHARE_FACTOR * runtime.memory.get_share_bytes(MemoryUse::Memtables);
    let (mut admission_count, mut start) = (openings.admission_count.load(Relaxed), runtime.now());
    while !handle.is_closed() && runtime.now() < start + ADMISSION_TIMEOUT {
        let used_bytes = runtime.memory.get_used_bytes(MemoryUse::Memtables);
        let add_bytes = |opening_bytes| (used_bytes + opening_bytes <= max_bytes).then_some(opening_bytes + byte_count);
        if openings.byte_count.fetch_update(Relaxed, Relaxed, add_bytes).is_ok() {
            openings.admission_count.fetch_add(1, Relaxed);
            return Some(OpeningPermit { shared: shared.clone(), byte_count });
        }
        runtime.sleep(POLL_INTERVAL).await;
        let new_count = openings.admission_count.load(Relaxed);
        if std::mem::replace(&mut admission_count, new_count) != new_count {
            start = runtime.now();
        }
    }
    None
}
