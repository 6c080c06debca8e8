//! Shrinks the WAL's limits with the disk's headroom.

use raftsearch_runtime::SpaceStatus;

use crate::Tuning;

/// The values of [`Tuning`] that apply now.
pub(super) struct WalLimits {
    pub checkpoint_bytes: u64,
    pub retained_bytes: u64,
    /// The bytes that are kept for a live follower that lags.
    pub max_bytes: u64,
    /// Whether bulk writes must wait for checkpoints and for lagging followers.
    pub is_exceeded: bool,
}

impl WalLimits {
    pub fn new(tuning: &Tuning, space: &SpaceStatus, wal_bytes: u64) -> Self {
        // A quarter of what the WAL could take.
        let share_bytes = (wal_bytes.saturating_add_signed(space.headroom_bytes) / 4).max(space.margin_bytes);
        Self {
            checkpoint_bytes: tuning
                .bulk_checkpoint_wal_bytes
                .max(tuning.checkpoint_wal_bytes)
                .min(share_bytes / 4 * 3),
            retained_bytes: tuning.retained_wal_bytes.min(share_bytes),
            max_bytes: tuning.max_wal_bytes.min(3 * share_bytes),
            is_exceeded: wal_bytes > share_bytes / 2 * 5,
        }
    }
}
