//! The vector ranking of segments that exceed the memory. The documents' own vectors and those of their chunks are
//! estimated together, and then all vectors of each promising document are read once.

use std::cell::{Cell, OnceCell};

use raftsearch_blockfile::{Corruption, load_in_batches};
use raftsearch_runtime::should_stop;
use raftsearch_vector::{DocumentRanking, VectorHit, VectorSpace};

use super::VectorQuery;
use super::candidate_rows::CandidateRows;
use super::nearest::{add_scopes, read_slot_row};
use super::nearest_chunks::{ChunkScope, list_chunk_scopes, score_documents};
use super::scope::{Scopes, TenantRows};
use crate::chunk_vectors::hash_field;

/// Returns whether `scopes` are ranked by [`rank_by_estimates`]. All segments of a collection on a node agree on that.
pub(super) fn exceeds_memory(scopes: &Scopes<'_>) -> bool {
    let mut results = scopes.scopes.iter().filter_map(|scope| match scope.tenant_rows {
        TenantRows::Segment(segment, _) => Some(segment.vectors.avoids_byte_rows()),
        TenantRows::Memtable(..) => None,
    });
    results.next().unwrap_or(false)
}

/// Returns the best `query.limit` documents and their ties, by descending score. A source is the index of a scope.
pub(super) fn rank_by_estimates(
    rows: CandidateRows<'_>,
    space: VectorSpace,
    query: &VectorQuery,
) -> Result<Vec<VectorHit>, Corruption> {
    metrics::counter!("raftsearch_index_code_searches_total").increment(1);
    let scopes = &rows.scopes.scopes;
    let hidden_fields = Vec::from_iter(query.hidden_fields.iter().map(|name| hash_field(name)));
    let (chunk_scopes, slot_masks) = (list_chunk_scopes(rows, &hidden_fields)?, vec![OnceCell::new(); scopes.len()]);
    // The tags of the chunks follow those of the own vectors, which are the indexes of the scopes.
    let find_document = |tag: u32, slot: u32| match (tag as usize).checked_sub(scopes.len()) {
        None => Ok((tag, read_slot_row(&scopes[tag as usize], slot)?)),
        Some(index) => Ok::<_, Corruption>((chunk_scopes[index].scope.index, chunk_scopes[index].read_row(slot)?)),
    };
    let filter_error = Cell::new(None);
    let matches_filter = |tag: u32, slot: u32| {
        let document = find_document(tag, slot).map_err(|error| filter_error.set(Some(error)));
        document.is_ok_and(|(index, row)| rows.contains(&scopes[index as usize], row))
    };

    let slot_count: usize = chunk_scopes.iter().map(ChunkScope::count_slots).sum();
    let slots_per_row = slot_count.div_ceil(scopes.iter().map(|scope| scope.rows.len()).sum::<usize>().max(1));
    let window = (query.window, query.estimate_share());
    let mut ranking = DocumentRanking::new(space, &query.vector, query.limit, window, slots_per_row);
    while let Some(mut search) = ranking.begin_pass() {
        if rows.scopes.has_filter() {
            search.set_row_filter(&matches_filter);
        }
        add_scopes(&mut search, rows, &slot_masks, |index| scopes.get(index)).map_err(|error| error.corruption)?;
        for (tag, scope) in (scopes.len() as u32..).zip(&chunk_scopes).take_while(|_| !should_stop(200)) {
            scope.add_to_search(tag, &mut search)?;
        }
        let mut estimates = search.finish_with_estimates().map_err(|error| error.corruption)?;
        filter_error.take().map_or(Ok(()), Err)?;
        load_in_batches(|| estimates.rows.iter().for_each(|row| _ = find_document(row.source, row.row)));
        for row in estimates.rows.iter_mut().take_while(|_| !should_stop(20)) {
            (row.source, row.row) = find_document(row.source, row.row)?;
        }
        if should_stop(0) {
            break;
        }
        ranking.score_documents(estimates, |hits| score_documents(rows.scopes, space, query, &hidden_fields, hits))?;
    }
    Ok(ranking.finish())
}
