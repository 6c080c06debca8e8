//! Finds the patterns whose field a segment lacks.
//!
//! In the `query` syntax, `status:open` may name a text field. Only the record of each row with the word `open` shows
//! that it does not, so a segment remembers that answer.

use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;
use raftsearch_textquery::{TermPattern, is_same_field};
use xxhash_rust::xxh3::xxh3_128;

use crate::bitmap::{clear_trailing_bits, count_bits, iterate_bits};
use crate::search::scope::{Scope, TenantRows};

/// An entry saves at least this many reads, and a segment has at most one entry for this many rows.
const MIN_CACHED_ROWS: u32 = 16;

/// Returns true only if no row of `scope` with the terms of `pattern` has its field. `mark_rows` sets the bits of those
/// rows, deleted or not.
pub(super) fn is_field_absent(
    scope: &Scope<'_>,
    pattern: &TermPattern,
    mark_rows: impl FnOnce(&mut [u64]),
) -> Result<bool, Corruption> {
    // The rows of an expanded pattern are only those that are live in one view.
    let field = pattern.field.as_deref().filter(|_| !pattern.is_expanded());
    let (TenantRows::Segment(segment, _), Some(field)) = (scope.tenant_rows, field) else { return Ok(false) };
    let key = xxh3_128(&postcard::to_stdvec(&(scope.rows.start, pattern)).expect("a pattern has a known length"));
    if segment.absent_fields.lock().contains(&key) {
        return Ok(true);
    }
    let mut rows = vec![0; scope.rows.len().div_ceil(64)];
    mark_rows(&mut rows);
    clear_trailing_bits(&mut rows, scope.rows.len() as u32);
    if count_bits(&rows) < MIN_CACHED_ROWS {
        return Ok(false);
    }
    for row in iterate_bits(&rows) {
        let layout = scope.snapshot.read_layout(scope.rows.start + row)?;
        if layout.has_text_field(|name| is_same_field(field, name)) || should_stop(1000) {
            return Ok(false);
        }
    }
    let mut cache = segment.absent_fields.lock();
    if cache.len() >= (segment.get_row_count() / MIN_CACHED_ROWS) as usize {
        cache.clear();
    }
    cache.insert(key);
    Ok(true)
}
