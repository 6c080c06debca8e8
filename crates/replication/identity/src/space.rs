//! Keeps the node's disk budget current.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raftsearch_runtime::SpaceLevel;

use crate::boot::Boot;

pub(crate) const RESERVE_FILE_NAME: &str = "reserve";
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(250);
/// The interval while bulk writes wait for space.
const THROTTLED_INTERVAL: Duration = Duration::from_millis(25);

/// Measures the free space. It blocks.
pub(crate) fn measure_space(boot: &Boot) {
    let Ok(space) = boot.runtime.disk.get_space(&boot.data_path) else { return };
    let budget = &boot.config.disk_budget;
    let was_full = budget.get_status().level >= SpaceLevel::Full;
    let status = budget.record_space(space, boot.runtime.now());
    tracing::debug!(?status, space.available_bytes, wal_bytes = boot.wal.get_byte_count(), "measured the disk");
    let is_full = status.level >= SpaceLevel::Full;
    boot.is_disk_full.store(is_full, Relaxed);
    metrics::gauge!("raftsearch_disk_available_bytes").set(space.available_bytes as f64);
    metrics::gauge!("raftsearch_disk_headroom_bytes").set(status.headroom_bytes as f64);
    metrics::gauge!("raftsearch_disk_full").set(u8::from(is_full));
    if is_full != was_full {
        tracing::warn!(
            is_full,
            status.free_bytes,
            status.headroom_bytes,
            "the free disk space crossed the limit for writes"
        );
    }
}

/// Measures the free space regularly, and adapts the files that only hold space.
pub(crate) async fn monitor_space(boot: Arc<Boot>) {
    let mut is_first_job = true;
    while boot.state.lock().is_active() {
        let start_time = boot.runtime.now();
        boot.run_log_job(move |boot| maintain_space(boot, is_first_job)).await;
        is_first_job = false;
        let is_throttled = boot.config.disk_budget.get_status().level == SpaceLevel::Throttled;
        // The job shares its thread with the WAL, so on a slow disk it waits for or occupies it a fifth of the time.
        let interval = MEASUREMENT_INTERVAL.max((boot.runtime.now() - start_time) * 4);
        let deadline = boot.runtime.now() + if is_throttled { THROTTLED_INTERVAL } else { interval };
        boot.runtime.timeout_at(deadline, boot.config.disk_budget.wait_for_log_request()).await.ok();
    }
}

fn maintain_space(boot: &Boot, is_first_job: bool) {
    if !boot.state.lock().is_active() {
        return;
    }
    let (budget, path) = (&boot.config.disk_budget, boot.data_path.join(RESERVE_FILE_NAME));
    if is_first_job {
        budget.open_reserve_file(&boot.runtime, &path).ok();
    }
    measure_space(boot);
    let result = if budget.get_status().level >= SpaceLevel::Low { boot.wal.remove_spares() } else { Ok(()) };
    if let Err(error) = result.and(budget.extend_reserve_file(&boot.runtime, &path, boot.config.max_reserve_file_bytes))
    {
        tracing::debug!(%error, "cannot remove the spare log segments or extend the reserve file");
    }
}
