//! The vector ranking: passes every scope to one vector search.

use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;
use raftsearch_vector::{SourceCorruption, VectorSearch, VectorSpace};

use super::candidate_rows::CandidateRows;
use super::scope::TenantRows;
use super::{Candidate, VectorQuery};

/// The number of scopes between two dependent loads of one scope, which would otherwise be serial cache misses.
const PREFETCH_DISTANCE: usize = 6;
const MIN_BATCH_HITS: usize = 1024;

/// Returns the best `query.limit` documents by descending score and ascending id.
pub(super) fn rank_documents(
    rows: CandidateRows<'_>,
    space: VectorSpace,
    query: &VectorQuery,
) -> Result<Vec<Candidate>, Corruption> {
    let scopes = rows.scopes;
    let remove_tag = |error: SourceCorruption| error.corruption;
    let matches_filter = |index: u32, row: u32| rows.contains(&scopes.scopes[index as usize], row);
    let mut search = VectorSearch::new(space, &query.vector, query.limit, query.exact);
    search.set_window(query.window, query.estimate_share());
    if scopes.has_filter() {
        search.set_row_filter(&matches_filter);
    }
    for (index, scope) in (0..).zip(&scopes.scopes).take_while(|_| !should_stop(200)) {
        match scopes.scopes.get(index as usize + 2 * PREFETCH_DISTANCE).map(|later| later.tenant_rows) {
            Some(TenantRows::Segment(segment, _)) => segment.vectors.prefetch_fields(),
            Some(TenantRows::Memtable(memtable, _)) => memtable.vectors.prefetch_fields(),
            None => {}
        }
        if let Some(later) = scopes.scopes.get(index as usize + PREFETCH_DISTANCE)
            && let TenantRows::Segment(segment, _) = later.tenant_rows
        {
            segment.vectors.prefetch_rows(&later.rows);
        }
        let mask = rows.get_mask(scope);
        match scope.tenant_rows {
            TenantRows::Segment(segment, _) => search.add_segment(index, &segment.vectors, scope.rows.clone(), mask),
            TenantRows::Memtable(memtable, _) => search.add_memtable(index, &memtable.vectors, mask.unwrap_or(&[])),
        }
        .map_err(remove_tag)?;
    }
    let hits = search.finish().map_err(remove_tag)?;

    let prefetched_hits = hits.iter().take(query.limit);
    prefetched_hits.for_each(|hit| scopes.scopes[hit.source as usize].snapshot.prefetch_id(hit.row));
    let mut candidates = Vec::with_capacity(hits.len().min(query.limit));
    // Any number of hits may tie with the last, so they are sorted in batches.
    for batch in hits.chunks(query.limit.max(MIN_BATCH_HITS)).take_while(|batch| !should_stop(batch.len() * 100)) {
        for hit in batch {
            let scope = &scopes.scopes[hit.source as usize];
            let id = scope.snapshot.read_id_and_length(hit.row)?.0.into();
            candidates.push(Candidate { view: scope.view, row: scope.get_address(hit.row), id, score: hit.score });
        }
        candidates.sort_unstable_by(Candidate::compare_rank);
        candidates.truncate(query.limit);
    }
    Ok(candidates)
}
