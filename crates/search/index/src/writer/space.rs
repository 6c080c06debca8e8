//! Estimates an index's use of the disk for the node's budget.

use raftsearch_runtime::SpaceUsage;

use super::state::State;
use crate::View;
use crate::source::Snapshot;

/// What a row takes in a segment besides its content.
const ROW_OVERHEAD_BYTES: u64 = 100;
/// Usage is reported in multiples of this, so that most writes do not change it.
const USAGE_GRANULARITY_BYTES: u64 = 8 << 10;

/// Returns about how many bytes the live rows of `input` take in a segment.
pub(super) fn estimate_output_bytes(input: &Snapshot) -> u64 {
    let live_bytes = input.get_byte_count() - estimate_garbage_bytes(input);
    match input.as_memtable() {
        Some(_) => live_bytes / 4 * 7 + input.count_live_rows() * ROW_OVERHEAD_BYTES,
        None => live_bytes,
    }
}

fn estimate_garbage_bytes(snapshot: &Snapshot) -> u64 {
    let row_count = u64::from(snapshot.counts.rows);
    snapshot.get_byte_count() * (row_count - snapshot.count_live_rows()) / row_count.max(1)
}

/// Returns whether `snapshot` is a file that another shard of a split links too, so that its rewrite frees nothing.
pub(super) fn is_shared(snapshot: &Snapshot) -> bool {
    snapshot.as_segment().is_some_and(|segment| segment.file.is_shared())
}

impl View {
    /// Returns about how many bytes a rewrite of all documents takes.
    pub fn estimate_rewrite_bytes(&self) -> u64 {
        self.snapshots.iter().map(estimate_output_bytes).sum()
    }

    /// Returns about how many bytes deleted and replaced documents take, and the bytes of all documents.
    pub fn estimate_garbage(&self) -> (u64, u64) {
        let sum_bytes = |get_bytes: fn(&Snapshot) -> u64| self.snapshots.iter().map(get_bytes).sum();
        (sum_bytes(estimate_garbage_bytes), sum_bytes(Snapshot::get_byte_count))
    }
}

impl State {
    pub(super) fn report_space_usage(&mut self) {
        // A combined index is discarded when space is low.
        if self.builder.combined_shard_map.is_some() {
            return;
        }
        let (mut stored_bytes, mut pending_bytes, mut garbage_bytes, mut live_bytes) = (0, 0, 0, 0);
        for snapshot in &self.snapshots {
            let output_bytes = estimate_output_bytes(snapshot);
            live_bytes += output_bytes;
            if snapshot.as_memtable().is_some() {
                pending_bytes += output_bytes;
            } else {
                stored_bytes += snapshot.get_byte_count();
                garbage_bytes += if is_shared(snapshot) { 0 } else { snapshot.get_byte_count() - output_bytes };
            }
        }
        let committed_bytes = self.iterate_pending_inputs().filter(|it| is_shared(it)).map(estimate_output_bytes).sum();
        let sizes = self.layout.segments.iter().map(|segment| segment.size);
        let merge_bytes = (live_bytes as f64 * self.policy.compute_max_build_share(sizes)) as u64;
        let step_bytes = merge_bytes.min(self.options.disk_budget.get_max_file_bytes());
        let rewrite_bytes = self.snapshots.iter().map(estimate_output_bytes).fold(step_bytes, u64::max);
        // A state file also holds the replaced rows of the memtables, and the previous one stays until it is durable.
        let checkpoint_bytes = self.get_state_file_layout().compute_max_file_bytes(sum_memtable_bytes(&self.snapshots));
        let round_down = |byte_count: u64| byte_count - byte_count % USAGE_GRANULARITY_BYTES;
        self.space_account.set_usage(SpaceUsage {
            stored_bytes: round_down(stored_bytes + self.saved_memtable_bytes),
            pending_bytes: round_down(pending_bytes.saturating_sub(self.saved_memtable_bytes)),
            committed_bytes: round_down(committed_bytes),
            garbage_bytes: round_down(garbage_bytes),
            obsolete_bytes: self.obsolete_bytes,
            expiring_bytes: self.expiring_bytes,
            rewrite_bytes: round_down(rewrite_bytes),
            checkpoint_bytes: round_down(checkpoint_bytes),
        });
    }
}

/// Returns the bytes of the documents in the memtables among `snapshots`.
pub(super) fn sum_memtable_bytes<'a>(snapshots: impl IntoIterator<Item = &'a Snapshot>) -> u64 {
    snapshots.into_iter().filter(|snapshot| snapshot.as_memtable().is_some()).map(Snapshot::get_byte_count).sum()
}
