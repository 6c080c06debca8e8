//! Loads the absent blocks that a search scans, for all of its segments and rankings together.

use std::cell::LazyCell;

use raftsearch_blockfile::{Corruption, load_in_batches};
use raftsearch_columns::CompiledFilter;
use raftsearch_runtime::should_stop;

use super::scope::{Scopes, TenantRows};
use crate::chunk_vectors::ChunkVectors;
use crate::segment::Segment;
use crate::segment::dictionary::Bucket;
use crate::segment::format::Partition;

/// One read of a tenant's lists and dictionary up to this size costs less than two dependent reads for each term.
const MAX_WHOLE_POSTINGS_BYTES: usize = 48 << 10;

/// Loads the lists of `term_hashes`, the columns of the filter, and with `scans_vectors` the codes. What fails is left to
/// the search.
#[inline(always)]
pub(super) fn load_scanned_blocks(
    scopes: &Scopes<'_>,
    term_hashes: &[u64],
    compile_filter: impl FnOnce() -> Option<CompiledFilter>,
    scans_vectors: bool,
) {
    let (filter, mut pending_scopes, mut mask) = (LazyCell::new(compile_filter), None, Vec::new());
    load_in_batches(|| {
        pending_scopes.get_or_insert_with(|| Vec::from_iter(&scopes.scopes)).retain(|scope| {
            let TenantRows::Segment(segment, partition) = scope.tenant_rows else { return false };
            if should_stop(100 * term_hashes.len() + scope.rows.len() / 8) {
                return false;
            }
            let mut is_loaded = read_postings(segment, partition, term_hashes).is_ok();
            if let Some(filter) = &*filter {
                mask.resize(scope.rows.len().div_ceil(64), 0);
                is_loaded &= segment.columns.evaluate(filter, scope.rows.clone(), &mut mask).is_ok();
            }
            is_loaded &= !scans_vectors
                || segment
                    .find_vector_slots(scope.rows.clone())
                    .is_ok_and(|slots| segment.vectors.read_scanned_parts(slots));
            if let Some(chunks @ ChunkVectors::Segment(stored)) =
                scope.snapshot.get_chunk_vectors().filter(|_| scans_vectors)
            {
                is_loaded &=
                    chunks.find_slots(scope.rows.clone()).is_ok_and(|slots| stored.vectors.read_scanned_parts(slots));
            }
            !is_loaded
        });
    });
}

/// Continues with the other terms after an error.
fn read_postings(segment: &Segment, partition: &Partition, term_hashes: &[u64]) -> Result<(), Corruption> {
    let (section, lists_length) = (segment.get_postings_section(), partition.lists_length as usize);
    let byte_count = lists_length + partition.bucket_count as usize * size_of::<Bucket>();
    if !term_hashes.is_empty() && byte_count <= MAX_WHOLE_POSTINGS_BYTES {
        section.read((partition.dictionary_offset as usize).wrapping_sub(lists_length), byte_count)?;
    }
    let read_list = |&hash| {
        segment.find_term(partition, hash)?.map_or(Ok(()), |entry| segment.read_list(partition, entry).map(drop))
    };
    term_hashes.iter().map(read_list).reduce(Result::and).unwrap_or(Ok(()))
}
