//! The lists of format version 1. They are skipped: a search reads the byte rows of their partition instead.

use crate::kernels::LINE_BYTES;
use crate::lists::ListCounts;

/// Returns the size of the lists in bytes.
pub(super) fn compute_list_length(counts: ListCounts, padded_dimensions: usize, has_biases: bool) -> usize {
    // A list has a 4-bit centroid and four 32-bit fields. A row has its code, number, scale and optional bias.
    let list_bytes = padded_dimensions / 2 + 16;
    let code_bits = if padded_dimensions <= 128 { 2 } else { 1 };
    let row_bytes = code_bits * padded_dimensions / 8 + 4 + 2 + 2 * usize::from(has_biases);
    let (list_count, row_count) = ((counts.list_count as usize).next_multiple_of(16), counts.block_count as usize * 16);
    (list_count * list_bytes + row_count * row_bytes).next_multiple_of(LINE_BYTES)
}
