//! Estimates an index's use of the disk for the node's budget.

use std::ops::Add;
use std::sync::atomic::Ordering::Relaxed;

use raftsearch_runtime::{BuildCost, SpaceUsage};

use super::state::State;
use crate::View;
use crate::build::Builder;
use crate::row_sizes::RowSizes;
use crate::segment::vector_slots::has_dense_layout;
use crate::source::{Counts, Snapshot};

/// Usage is reported in multiples of this, so that most writes do not change it.
const USAGE_GRANULARITY_BYTES: u64 = 8 << 10;

/// Returns about how many bytes the live rows of `input` take in a segment.
pub(super) fn estimate_output_bytes(input: &Snapshot) -> u64 {
    input.estimate_live_bytes()
}

fn estimate_garbage_bytes(snapshot: &Snapshot) -> u64 {
    snapshot.estimate_garbage_bytes()
}

impl Builder {
    /// Returns about the length of the file that a build of `inputs` writes.
    fn estimate_file_bytes(&self, inputs: &[Snapshot]) -> u64 {
        let output_bytes = inputs.iter().map(estimate_output_bytes).sum::<u64>();
        self.get_segment_layout().compute_max_file_bytes(output_bytes + self.estimate_absent_vector_bytes(inputs))
    }

    /// Returns the space that a build of `inputs` gives to the vectors of the rows that now have none.
    fn estimate_absent_vector_bytes(&self, inputs: &[Snapshot]) -> u64 {
        let row_count: u64 = inputs.iter().map(Snapshot::count_live_rows).sum();
        let sizes = inputs.iter().map(Snapshot::get_live_sizes).fold(RowSizes::default(), RowSizes::add);
        let vector_count = u64::from(sizes.vector_count);
        match has_dense_layout(self.format_version, row_count, vector_count, sizes.chunk_vector_count > 0) {
            true => self.space.estimate_section_bytes(row_count.saturating_sub(vector_count)),
            false => 0,
        }
    }
}

/// Returns whether `snapshot` is a file that another shard of a split links too, so that its rewrite frees nothing.
pub(super) fn is_shared(snapshot: &Snapshot) -> bool {
    snapshot.as_segment().is_some_and(|segment| segment.file.is_shared())
}

impl View {
    /// Returns about how many bytes of the memtables and of the shared or inherited files are garbage here. After a split,
    /// those are mostly the documents of the other child.
    pub fn estimate_shared_garbage_bytes(&self) -> u64 {
        let estimate_bytes = |snapshot: &Snapshot| match snapshot.as_segment() {
            None => {
                snapshot.count_heap_bytes() * u64::from(snapshot.counts.deletions)
                    / u64::from(snapshot.counts.rows.max(1))
            }
            Some(it) if it.file.is_inherited.load(Relaxed) || is_shared(snapshot) => estimate_garbage_bytes(snapshot),
            Some(_) => 0,
        };
        self.snapshots.iter().map(estimate_bytes).sum()
    }

    /// Returns about how many bytes a rewrite of all documents takes.
    pub fn estimate_rewrite_bytes(&self) -> u64 {
        self.snapshots.iter().map(estimate_output_bytes).sum()
    }

    /// Returns about how many bytes of garbage a purge would remove, and the pending builds do not.
    pub fn estimate_unplanned_garbage_bytes(&self) -> u64 {
        self.estimate_garbage().0.saturating_sub(self.planned_garbage_bytes)
    }

    /// Returns about how many bytes deleted and replaced documents take, and the bytes of all documents.
    pub fn estimate_garbage(&self) -> (u64, u64) {
        let sum_bytes = |get_bytes: fn(&Snapshot) -> u64| self.snapshots.iter().map(get_bytes).sum();
        (sum_bytes(estimate_garbage_bytes), sum_bytes(Snapshot::get_byte_count))
    }
}

impl State {
    /// Returns about how many bytes of garbage the pending builds remove.
    pub(super) fn estimate_planned_garbage_bytes(&self) -> u64 {
        let (mut first_input, mut byte_count) = (0, 0);
        for segment in &self.layout.segments {
            let input_counts = segment.build.iter().flat_map(|build| &build.input_counts);
            for (&counts, input) in input_counts.zip(&self.snapshots[first_input..]) {
                if (counts.deletions, counts.patches) != (0, 0) {
                    byte_count += estimate_garbage_bytes(&Snapshot { counts, ..input.clone() });
                }
            }
            first_input += segment.get_snapshot_count();
        }
        byte_count
    }

    /// `builder` is that of the build's format version.
    pub(super) fn estimate_build_cost(&self, builder: &Builder, inputs: &[Snapshot]) -> BuildCost {
        let memtable_bytes = inputs.iter().map(|input| self.estimate_state_bytes(input, Some(input.counts))).sum();
        let state_bytes = self.sum_state_bytes().saturating_sub(memtable_bytes);
        let has_saved_input = inputs.iter().any(Snapshot::is_checkpointed);
        let checkpoint_bytes =
            has_saved_input.then(|| self.get_state_file_layout().compute_max_file_bytes(state_bytes));
        BuildCost {
            file_bytes: builder.estimate_file_bytes(inputs),
            memtable_bytes,
            checkpoint_bytes: checkpoint_bytes.unwrap_or(0),
        }
    }

    pub(super) fn report_space_usage(&mut self) {
        // A combined index is discarded when space is low.
        if self.builder.combined_shard_map.is_some() {
            return;
        }
        let (mut stored_bytes, mut pending_bytes, mut garbage_bytes, mut live_bytes) = (0, 0, 0, 0);
        let mut max_output_bytes = 0;
        for (snapshot, counts) in self.iterate_input_counts() {
            // A pending build also writes the rows that were deleted after the log had called for it.
            let pending_input = counts.map(|counts| Snapshot { counts, ..snapshot.clone() });
            let input = pending_input.as_ref().unwrap_or(snapshot);
            let output_bytes = estimate_output_bytes(input);
            live_bytes += output_bytes;
            max_output_bytes = output_bytes.max(max_output_bytes);
            if snapshot.as_memtable().is_some() {
                pending_bytes += output_bytes + self.builder.estimate_absent_vector_bytes(std::slice::from_ref(input));
            } else {
                stored_bytes += snapshot.get_byte_count();
                garbage_bytes += if is_shared(snapshot) { 0 } else { estimate_garbage_bytes(snapshot) };
            }
        }
        let committed_bytes = self.iterate_pending_inputs().filter(|it| is_shared(it)).map(estimate_output_bytes).sum();
        let sizes = self.layout.segments.iter().map(|segment| segment.size);
        let merge_bytes = (live_bytes as f64 * self.policy.compute_max_build_share(sizes)) as u64;
        let step_bytes = merge_bytes.min(self.options.disk_budget.get_max_file_bytes());
        let rewrite_bytes = self.builder.get_segment_layout().compute_max_file_bytes(step_bytes.max(max_output_bytes));
        let checkpoint_bytes = self.get_state_file_layout().compute_max_file_bytes(self.sum_state_bytes());
        let saved_bytes = self.sum_saved_memtable_bytes();
        let round_down = |byte_count: u64| byte_count - byte_count % USAGE_GRANULARITY_BYTES;
        self.space_account.set_usage(SpaceUsage {
            stored_bytes: round_down(stored_bytes + saved_bytes),
            pending_bytes: round_down(pending_bytes.saturating_sub(saved_bytes)),
            committed_bytes: round_down(committed_bytes),
            garbage_bytes: round_down(garbage_bytes),
            obsolete_bytes: self.obsolete_bytes,
            expiring_bytes: self.expiring_bytes,
            rewrite_bytes: round_down(rewrite_bytes),
            checkpoint_bytes: round_down(checkpoint_bytes),
        });
    }

    /// Returns what `snapshot` adds to a state file: its patches, and the rows of a memtable. See
    /// [`Self::count_omitted_rows`] for `input_counts`.
    fn estimate_state_bytes(&self, snapshot: &Snapshot, input_counts: Option<Counts>) -> u64 {
        let omitted_count = self.count_omitted_rows(snapshot, input_counts);
        let row_bytes = snapshot.as_memtable().map_or(0, |_| snapshot.estimate_remaining_bytes(omitted_count));
        row_bytes + snapshot.get_changes().get_patched_metadata_bytes().0
    }

    fn sum_state_bytes(&self) -> u64 {
        self.iterate_input_counts().map(|(snapshot, counts)| self.estimate_state_bytes(snapshot, counts)).sum()
    }

    /// Requests a checkpoint if its state file would be at least a quarter smaller than the last one. That is so once a
    /// purge has sealed deleted rows, and it may be the only way to free the space for their build.
    pub(super) fn request_smaller_checkpoint(&self) {
        if self.sum_state_bytes() < self.sum_saved_memtable_bytes() / 4 * 3 {
            self.checkpoint_request.store(true, Relaxed);
        }
    }

    /// Returns the bytes of the present memtables that the last checkpoint has stored.
    pub(super) fn sum_saved_memtable_bytes(&self) -> u64 {
        self.snapshots.iter().filter(|snapshot| snapshot.as_memtable().is_some()).map(Snapshot::get_saved_bytes).sum()
    }
}
