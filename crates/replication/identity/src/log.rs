//! The node's write-ahead log, which also stores the peers' watermarks at no extra sync.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use raftsearch_model::FormatVersion;
use raftsearch_runtime::{Pool, SpaceLevel};
use raftsearch_transport::NodeId;
use raftsearch_wal::{Batch, Record, RecordLocation, RefusedBatch, SegmentInfo, Sequence, WalError};

use crate::RESERVED_RECORD_KIND;
use crate::boot::Boot;
use crate::history::BootId;
use crate::identity::Identity;
use crate::space::{measure_space, monitor_space};
use crate::state::State;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// The free space is measured this many times while the log grows by one margin of the disk budget.
const MEASUREMENTS_PER_MARGIN: u64 = 16;

/// The payload of a record of [`RESERVED_RECORD_KIND`].
type WatermarkRecord = Vec<(NodeId, BootId, Sequence)>;

/// The node's write-ahead log. Cloning is cheap.
#[derive(Clone)]
pub struct Log {
    boot: Arc<Boot>,
    /// Held while a release runs.
    release_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Log {
    /// Starts the tasks that watch the free space and save watermarks while no batch does.
    pub(crate) fn start(boot: Arc<Boot>) -> Self {
        boot.runtime.spawn(monitor_space(Arc::clone(&boot)));
        boot.runtime.spawn(run_maintenance(Arc::clone(&boot)));
        Self { boot, release_lock: Arc::default() }
    }

    /// See [`crate::NodeIdentity::get_cluster_version`].
    pub fn get_cluster_version(&self) -> FormatVersion {
        self.boot.state.lock().identity.cluster_version
    }

    /// Starts one write and one `fdatasync` on [`Pool::Log`], and returns one location per record. The caller keeps
    /// one append in flight. A failed sync aborts the process.
    pub fn append(
        &self,
        batch: Batch,
    ) -> impl Future<Output = Result<Vec<RecordLocation>, RefusedBatch>> + Send + use<> {
        let boot = Arc::clone(&self.boot);
        boot.is_appending.store(true, Ordering::Relaxed);
        let job = self.boot.runtime.run_blocking(Pool::Log, move || {
            let result = append_batch(&boot, batch);
            boot.is_appending.store(false, Ordering::Relaxed);
            result
        });
        async move {
            match job.await {
                Some(result) => result,
                None => std::future::pending().await,
            }
        }
    }

    /// Passes all records to `visit`, of which a new disk id has none. It blocks, and must precede the first append.
    pub fn replay_records(&self, visit: impl FnMut(Record)) -> Result<(), WalError> {
        self.boot.replay_records(visit)
    }

    /// Reads the payload of a record and verifies its checksum. It blocks, so it belongs in a job of [`Pool::Disk`].
    pub fn read_record(&self, location: RecordLocation) -> Result<Bytes, WalError> {
        self.boot.wal.read_record(location)
    }

    /// Starts to recycle the segments that hold only records below `sequence`, unless a release is running. It is cheap
    /// if there is none, so the caller repeats it. Replay always yields a suffix of the log, which may begin earlier.
    pub fn release_below(&self, sequence: Sequence) {
        if !self.boot.wal.can_release_below(sequence) {
            return;
        }
        let Ok(guard) = Arc::clone(&self.release_lock).try_lock_owned() else { return };
        let boot = Arc::clone(&self.boot);
        self.boot.runtime.spawn(async move {
            // The identity takes over the watermarks in the released records.
            let is_saved = boot
                .update_identity(|state| state.identity.released_below = state.identity.released_below.max(sequence))
                .await;
            let runtime = boot.runtime.clone();
            if is_saved
                && let Err(error) = runtime.run_blocking(Pool::Disk, move || boot.wal.release_below(sequence)).await
            {
                tracing::warn!(%error, sequence, "cannot release log segments");
            }
            drop(guard);
        });
    }

    /// Starts to remove every byte of the durable records from the log's files, and returns the sequence and the
    /// position of the boundary. The removal is complete once no segment begins below that sequence.
    pub async fn begin_purge(&self) -> io::Result<(Sequence, u64)> {
        let _guard = self.release_lock.lock().await;
        let job = |boot: &Boot| {
            if boot.state.lock().is_stopped { Err(io::ErrorKind::Interrupted.into()) } else { boot.wal.begin_purge() }
        };
        self.boot.run_log_job(job).await
    }

    /// Sets whether the log has records that no peer has. From cluster version 3 on, it then stores two copies.
    pub fn set_irreplaceable(&self, is_irreplaceable: bool) {
        let version = self.boot.state.lock().identity.cluster_version;
        self.boot.wal.set_mirroring(is_irreplaceable && version >= FormatVersion::V3);
    }

    /// Returns the position below which an irreplaceable log should be released, because it has only one copy there.
    pub fn find_unmirrored_end(&self) -> Option<u64> {
        self.boot.wal.find_unmirrored_end()
    }

    /// Returns how many copies of its batch the next append writes at most.
    pub fn count_copies(&self) -> u64 {
        self.boot.wal.count_copies()
    }

    /// Counts the jobs and syncs other than appends that have ended on the log's thread. An append may wait for them.
    /// The count stops while an append keeps failing, which they do not explain.
    pub fn count_other_operations(&self) -> u64 {
        self.boot.log_operation_count.load(Ordering::Relaxed)
    }

    /// Returns the segments, oldest first. The last one is being written.
    pub fn list_segments(&self) -> Vec<SegmentInfo> {
        self.boot.wal.list_segments()
    }

    /// Returns the bytes in use in all segments.
    pub fn get_byte_count(&self) -> u64 {
        self.boot.wal.get_byte_count()
    }

    /// Returns the bytes that can be appended without any free space.
    pub fn get_preallocated_bytes(&self) -> u64 {
        self.boot.wal.get_preallocated_bytes()
    }

    /// Returns the position after the last durable batch.
    pub fn get_end_position(&self) -> u64 {
        self.boot.wal.get_end_position()
    }

    /// Returns the sequence of the last durable record, or 0.
    pub fn get_synced_sequence(&self) -> Sequence {
        self.boot.wal.get_synced_sequence()
    }

    /// Returns whether space is low or an append has just failed, so that only deletions should be accepted. Small
    /// batches usually still succeed.
    pub fn is_disk_full(&self) -> bool {
        self.boot.is_disk_full.load(Ordering::Relaxed)
    }

    /// Waits until a running release is durable.
    pub async fn wait_until_released(&self) {
        drop(self.release_lock.lock().await);
    }
}

impl Boot {
    /// See [`Log::replay_records`].
    pub fn replay_records(&self, mut visit: impl FnMut(Record)) -> Result<(), WalError> {
        self.wal.replay_records(|record| {
            if record.kind != RESERVED_RECORD_KIND {
                visit(record);
            }
        })
    }
}

/// Applies a replayed record of [`RESERVED_RECORD_KIND`].
pub(crate) fn replay_watermarks(identity: &mut Identity, payload: &[u8]) -> io::Result<()> {
    for (peer, boot_id, sequence) in postcard::from_bytes::<WatermarkRecord>(payload).map_err(io::Error::other)? {
        identity.advance_watermark(peer, boot_id, sequence);
    }
    Ok(())
}

/// Appends `batch` and the watermarks that have advanced. Returns `None` if the boot or the process has stopped.
fn append_batch(boot: &Boot, mut batch: Batch) -> Option<Result<Vec<RecordLocation>, RefusedBatch>> {
    let record_count = batch.get_record_count();
    let mut state = boot.state.lock();
    if state.is_stopped {
        return None;
    }
    // A batch of watermarks alone would advance this node's watermark, and peers would answer each other forever.
    let peers = if batch.is_empty() { Default::default() } else { std::mem::take(&mut state.unsaved_peers) };
    let watermarks: WatermarkRecord = peers
        .iter()
        .filter_map(|&peer| {
            state.identity.get_watermarks(peer).last().map(|newest| (peer, newest.boot_id, newest.sequence))
        })
        .collect();
    drop(state);
    if !watermarks.is_empty() {
        batch.push(RESERVED_RECORD_KIND, &[&postcard::to_stdvec(&watermarks).expect("postcard encodes integers")]);
    }
    let start_position = boot.wal.get_end_position();
    let mut result = boot.wal.append(batch)?;
    if result.as_ref().is_err_and(RefusedBatch::is_disk_full)
        && let Err(RefusedBatch { batch, .. }) = result
    {
        boot.config.disk_budget.release_reserve_file(batch.get_byte_count() as u64 * boot.wal.count_copies());
        result = boot.wal.append(batch)?;
        measure_space(boot);
    }
    let interval_bytes = boot.config.disk_budget.get_status().margin_bytes / MEASUREMENTS_PER_MARGIN + 1;
    if boot.wal.get_end_position() / interval_bytes > start_position / interval_bytes {
        measure_space(boot);
    }
    boot.has_last_append_failed.store(result.is_err(), Ordering::Relaxed);
    match &mut result {
        Ok(locations) => locations.truncate(record_count),
        Err(refused) => {
            refused.batch.truncate(record_count);
            boot.state.lock().unsaved_peers.extend(peers);
            // A throttled node is freeing space, and its budget decides when that has failed.
            if refused.is_disk_full() && boot.config.disk_budget.get_status().level != SpaceLevel::Throttled {
                boot.is_disk_full.store(true, Ordering::Relaxed);
            }
        }
    }
    Some(result)
}

async fn run_maintenance(boot: Arc<Boot>) {
    let mut previous_sequence = 0;
    while boot.state.lock().is_active() {
        let is_log_idle =
            std::mem::replace(&mut previous_sequence, boot.wal.get_synced_sequence()) == previous_sequence;
        // The saved end of the log tells damage to its last batch from an interrupted write.
        let is_outdated = |state: &State| {
            !state.unsaved_peers.is_empty() || state.identity.history.current.sequence < previous_sequence
        };
        // A slow append is no idleness, but the retries of a refused one are.
        let is_append_pending =
            boot.is_appending.load(Ordering::Relaxed) && !boot.has_last_append_failed.load(Ordering::Relaxed);
        if is_log_idle && !is_append_pending && is_outdated(&boot.state.lock()) {
            boot.save_watermarks().await;
        }
        // Saves the members that were added or removed.
        boot.flush_identity().await;
        boot.runtime.sleep(MAINTENANCE_INTERVAL).await;
    }
}
