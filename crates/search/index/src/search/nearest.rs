//! The vector ranking: passes every scope to one vector search.

use std::cell::{Cell, OnceCell};
use std::ops::Range;

use raftsearch_blockfile::{Corruption, load_in_batches};
use raftsearch_runtime::should_stop;
use raftsearch_vector::{SourceCorruption, VectorHit, VectorSearch, VectorSpace};

use super::candidate_rows::CandidateRows;
use super::indexed_rows::IndexedRows;
use super::nearest_chunks::merge_chunk_hits;
use super::nearest_estimates::{exceeds_memory, rank_by_estimates};
use super::scope::{Scope, Scopes, TenantRows};
use super::ties::Ranking;
use super::{Candidate, VectorQuery};
use crate::bitmap::{create_mask, get_bit};
use crate::segment::vector_slots::SlotTable;

/// The number of scopes between two dependent loads of one scope, which would otherwise be serial cache misses.
const PREFETCH_DISTANCE: usize = 6;
const MIN_BATCH_HITS: usize = 1024;
/// The tag of the tenant's index. Every other source has the index of its scope.
const INDEX_TAG: u32 = u32::MAX;

/// Returns the best `query.limit` documents by descending score and ascending id.
pub(super) fn rank_documents(
    rows: CandidateRows<'_>,
    space: VectorSpace,
    query: &VectorQuery,
) -> Result<Ranking<Candidate>, Corruption> {
    let scopes = rows.scopes;
    if !query.exact && exceeds_memory(scopes) {
        return create_ranking(scopes, query, rank_by_estimates(rows, space, query)?);
    }
    let remove_tag = |error: SourceCorruption| error.corruption;
    let vectors = scopes.tenant_index.and_then(|index| index.vectors.as_ref()).filter(|_| !query.exact);
    let indexed = vectors.and_then(|_| IndexedRows::find(rows));
    let slot_error = Cell::new(None);
    let find_origin = |tag: u32, slot: u32| match &indexed {
        Some(indexed) if tag == INDEX_TAG => indexed.find_origin(slot),
        _ => {
            let scope = &scopes.scopes[tag as usize];
            let row = read_slot_row(scope, slot).map_err(|error| slot_error.set(Some(error)));
            (scope, row.unwrap_or(scope.rows.start))
        }
    };
    let slot_masks: Vec<OnceCell<Vec<u64>>> = match scopes.scopes.iter().any(|scope| find_sparse_slots(scope).is_some())
    {
        true => vec![OnceCell::new(); scopes.scopes.len()],
        false => Vec::new(),
    };
    let matches_filter = |tag: u32, row: u32| {
        let (scope, row) = find_origin(tag, row);
        rows.contains(scope, row)
    };
    let read_indexed_vector = |row: u32| {
        let (scope, row) = find_origin(INDEX_TAG, row);
        // Most rows whose vectors are read become hits.
        scope.snapshot.prefetch_id(row);
        scope.snapshot.as_segment().expect("an index has only rows of segments").read_stored_vector(row)
    };
    let test_rows = |batch: &[(u32, u32)]| rows.test_rows(batch.iter().map(|&(tag, row)| find_origin(tag, row)));
    let mut search = VectorSearch::new(space, &query.vector, query.limit, query.exact);
    search.set_window(query.window, query.estimate_share());
    if scopes.has_filter() {
        search.set_row_filter(&matches_filter);
        search.set_batch_filter(&test_rows);
    }
    if let Some((IndexedRows { other_scopes, mask, lanes, .. }, vectors)) = indexed.as_ref().zip(vectors) {
        search
            .add_tenant_vectors(INDEX_TAG, vectors, mask.as_deref(), lanes, &read_indexed_vector)
            .and_then(|()| add_scopes(&mut search, rows, &slot_masks, |index| other_scopes.get(index).copied()))
    } else {
        add_scopes(&mut search, rows, &slot_masks, |index| scopes.scopes.get(index))
    }
    .map_err(remove_tag)?;
    let mut hits = search.finish().map_err(remove_tag)?;
    for hit in &mut hits {
        let (scope, row) = find_origin(hit.source, hit.row);
        *hit = VectorHit { source: scope.index, row, ..*hit };
    }
    slot_error.take().map_or(Ok(()), Err)?;
    if scopes.scopes.iter().any(|scope| scope.snapshot.chunk_slot_count > 0) {
        hits = merge_chunk_hits(rows, space, query, hits)?;
    }
    create_ranking(scopes, query, hits)
}

/// The source of each of the sorted `hits` is the index of its scope.
fn create_ranking(
    scopes: &Scopes<'_>,
    query: &VectorQuery,
    hits: Vec<VectorHit>,
) -> Result<Ranking<Candidate>, Corruption> {
    let get_origin = |hit: &VectorHit| (&scopes.scopes[hit.source as usize], hit.row);
    let prefetched_hits = hits.iter().take(query.limit).map(get_origin);
    load_in_batches(|| prefetched_hits.clone().for_each(|(scope, row)| _ = scope.snapshot.read_id_and_length(row)));
    prefetched_hits.for_each(|(scope, row)| scope.snapshot.prefetch_id(row));
    let mut ranking = Ranking::new(Vec::with_capacity(hits.len().min(query.limit)));
    // Any number of hits may tie with the last, so they are sorted in batches.
    for batch in hits.chunks(query.limit.max(MIN_BATCH_HITS)).take_while(|batch| !should_stop(batch.len() * 100)) {
        for hit in batch {
            let (scope, row) = get_origin(hit);
            let id = scope.snapshot.read_id_and_length(row)?.0.into();
            ranking.hits.push(Candidate {
                view: scope.view,
                row: scope.get_address(row),
                id,
                score: hit.score,
                details: None,
            });
        }
        ranking.hits.sort_unstable_by(Candidate::compare_rank);
        ranking.truncate(query.limit);
    }
    Ok(ranking)
}

#[inline]
fn find_sparse_slots<'a>(scope: &Scope<'a>) -> Option<&'a SlotTable> {
    let TenantRows::Segment(segment, _) = scope.tenant_rows else { return None };
    segment.get_sparse_slots()
}

/// Returns the row of `scope` whose own vector is in `slot`.
#[inline]
pub(super) fn read_slot_row(scope: &Scope<'_>, slot: u32) -> Result<u32, Corruption> {
    find_sparse_slots(scope).map_or(Ok(slot), |table| table.read_row(slot, &scope.rows))
}

/// Returns the mask of those `slots` whose rows are in `row_mask`, whose bit 0 is `first_row`.
fn create_slot_mask(
    table: &SlotTable,
    slots: &Range<u32>,
    first_row: u32,
    row_mask: &[u64],
) -> Result<Vec<u64>, Corruption> {
    let rows: &[u32] = table.rows.read_slice(slots.start as usize * size_of::<u32>(), slots.len())?;
    let selected = (0..).zip(rows).filter(|(_, row)| get_bit(row_mask, row.wrapping_sub(first_row)));
    Ok(create_mask(rows.len(), selected.map(|(index, _)| index)))
}

/// Adds the scopes that `get_scope` returns for consecutive indexes. `slot_masks` has a cell for each sparse scope's index.
pub(super) fn add_scopes<'a>(
    search: &mut VectorSearch<'a>,
    rows: CandidateRows<'a>,
    slot_masks: &'a [OnceCell<Vec<u64>>],
    get_scope: impl Fn(usize) -> Option<&'a Scope<'a>>,
) -> Result<(), SourceCorruption> {
    for (index, scope) in (0..).map_while(&get_scope).enumerate().take_while(|_| !should_stop(200)) {
        match get_scope(index + 2 * PREFETCH_DISTANCE).map(|later| later.tenant_rows) {
            Some(TenantRows::Segment(segment, _)) => segment.vectors.prefetch_fields(),
            Some(TenantRows::Memtable(memtable, _)) => memtable.vectors.prefetch_fields(),
            None => {}
        }
        if let Some(later) = get_scope(index + PREFETCH_DISTANCE)
            && let TenantRows::Segment(segment, _) = later.tenant_rows
            && segment.vectors.get_row_count() == segment.get_row_count()
        {
            segment.vectors.prefetch_rows(&later.rows);
        }
        let (tag, mask) = (scope.index, rows.get_mask(scope));
        match scope.tenant_rows {
            TenantRows::Segment(segment, _) => {
                let add_tag = |corruption| SourceCorruption { source: tag, corruption };
                let slots = segment.find_vector_slots(scope.rows.clone()).map_err(add_tag)?;
                let mask = match (segment.get_sparse_slots(), mask) {
                    (Some(table), Some(mask)) if !slots.is_empty() => {
                        let mask = create_slot_mask(table, &slots, scope.rows.start, mask).map_err(add_tag)?;
                        Some(&slot_masks[tag as usize].get_or_init(|| mask)[..])
                    }
                    _ => mask,
                };
                search.add_segment(tag, &segment.vectors, slots, mask)?;
            }
            TenantRows::Memtable(memtable, _) => search.add_memtable(tag, &memtable.vectors, mask.unwrap_or(&[]))?,
        }
    }
    Ok(())
}
