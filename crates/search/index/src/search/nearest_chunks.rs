//! Adds the vectors of chunks to the vector ranking. A document is one hit, with the score of its nearest vector.

use std::cell::Cell;
use std::ops::Range;

use raftsearch_blockfile::{BLOCK_BYTES, Corruption, ReadScope, load_in_batches};
use raftsearch_runtime::{HashSet, should_stop};
use raftsearch_vector::{VectorHit, VectorSearch, VectorSpace};

use super::candidate_rows::CandidateRows;
use super::scope::{Scope, Scopes};
use super::{VectorQuery, find_tie_end};
use crate::bitmap::{fill_bits, iterate_runs};
use crate::chunk_vectors::{ChunkVectors, hash_field};

/// The first round asks for this many chunks for each document of the ranking, and each later one for this many times more.
const ROUND_FACTOR: usize = 2;
/// The most chunks of a round, unless the first has more.
const MAX_ROUND_LENGTH: usize = 1 << 14;
/// One batch of disk reads has the vectors of hits up to this size. They stay in memory until it is scored.
const BATCH_BYTES: usize = 2 << 20;

/// The chunk vectors of one scope.
pub(super) struct ChunkScope<'a> {
    pub scope: &'a Scope<'a>,
    chunks: ChunkVectors<'a>,
    slots: Range<u32>,
    /// The slots that the next round searches. Bit `i` is slot `slots.start + i`.
    mask: Vec<u64>,
}

impl ChunkScope<'_> {
    pub fn count_slots(&self) -> usize {
        self.slots.len()
    }

    /// Adds the slots of the mask to `search`, with the source `tag`.
    pub fn add_to_search<'s>(&'s self, tag: u32, search: &mut VectorSearch<'s>) -> Result<(), Corruption> {
        match self.chunks {
            ChunkVectors::Segment(chunks) => {
                search.add_segment(tag, &chunks.vectors, self.slots.clone(), Some(&self.mask))
            }
            ChunkVectors::Memtable(_, chunks) => search.add_memtable(tag, &chunks.vectors, &self.mask),
        }
        .map_err(|error| error.corruption)
    }

    /// Sets the bits of the slots of `rows` to `value`, and returns those slots.
    fn fill_rows(&mut self, rows: Range<u32>, value: bool) -> Result<Range<u32>, Corruption> {
        let slots = self.chunks.find_slots(rows)?;
        if slots.start < self.slots.start || slots.end > self.slots.end {
            return Err(self.chunks.create_error(slots.start));
        }
        fill_bits(&mut self.mask, slots.start - self.slots.start..slots.end - self.slots.start, value);
        Ok(slots)
    }

    /// Adds the slots of `rows` to the mask, except for those of `hidden_fields`.
    fn add_rows(&mut self, rows: Range<u32>, hidden_fields: &[u64]) -> Result<(), Corruption> {
        for slot in self.fill_rows(rows, true)?.take_while(|_| !hidden_fields.is_empty() && !should_stop(5)) {
            if hidden_fields.contains(&self.chunks.read_field_hash(slot)?) {
                let offset = slot - self.slots.start;
                fill_bits(&mut self.mask, offset..offset + 1, false);
            }
        }
        Ok(())
    }

    /// Returns the row of `slot`. It is in the scope, and has that slot.
    pub fn read_row(&self, slot: u32) -> Result<u32, Corruption> {
        let row = self.chunks.read_row(slot)?;
        let is_valid = self.scope.rows.contains(&row) && self.chunks.find_slots(row..row + 1)?.contains(&slot);
        if is_valid { Ok(row) } else { Err(self.chunks.create_error(slot)) }
    }
}

/// Merges `hits`, the best rows by the documents' own vectors, with the best rows by their chunks. In both `hits` and the
/// result, a source is the index of a scope.
pub(super) fn merge_chunk_hits(
    rows: CandidateRows<'_>,
    space: VectorSpace,
    query: &VectorQuery,
    mut hits: Vec<VectorHit>,
) -> Result<Vec<VectorHit>, Corruption> {
    let hidden_fields = Vec::from_iter(query.hidden_fields.iter().map(|name| hash_field(name)));
    let mut scopes = list_chunk_scopes(rows, &hidden_fields)?;
    let (mut found_rows, mut round_length) = (HashSet::default(), query.limit.saturating_mul(ROUND_FACTOR));
    // A few documents may have all chunks of a round, so the next one searches the other documents.
    while found_rows.len() < query.limit && !should_stop(0) {
        let chunk_hits = search_chunks(&scopes, rows, space, query, round_length)?;
        load_in_batches(|| chunk_hits.iter().for_each(|hit| _ = scopes[hit.source as usize].read_row(hit.row)));
        for hit in chunk_hits.iter().take_while(|_| !should_stop(50)) {
            let scope = &mut scopes[hit.source as usize];
            let (source, row) = (scope.scope.index, scope.read_row(hit.row)?);
            if found_rows.insert((source, row)) {
                hits.push(VectorHit { source, row, score: hit.score });
                scope.fill_rows(row..row + 1, false)?;
            }
        }
        if chunk_hits.len() < round_length {
            break;
        }
        round_length = round_length.saturating_mul(ROUND_FACTOR).min(MAX_ROUND_LENGTH.max(round_length));
    }
    if should_stop(50 * hits.len()) {
        return Ok(Vec::new());
    }
    hits.sort_by(|left, right| right.score.total_cmp(&left.score));
    found_rows.clear();
    hits.retain(|hit| found_rows.insert((hit.source, hit.row)));
    hits.truncate(find_tie_end(&hits, query.limit, |hit| hit.score));
    // An approximate search may have found a document by another vector than its nearest.
    if !query.exact {
        score_documents(rows.scopes, space, query, &hidden_fields, &mut hits)?;
    }
    hits.sort_by(|left, right| right.score.total_cmp(&left.score));
    Ok(hits)
}

pub(super) fn list_chunk_scopes<'a>(
    rows: CandidateRows<'a>,
    hidden_fields: &[u64],
) -> Result<Vec<ChunkScope<'a>>, Corruption> {
    let mut chunk_scopes = Vec::new();
    for scope in rows.scopes.scopes.iter().take_while(|scope| !should_stop(100 + scope.rows.len())) {
        let Some(chunks) = scope.snapshot.get_chunk_vectors() else { continue };
        let slots = chunks.find_slots(scope.rows.clone())?;
        if slots.is_empty() {
            continue;
        }
        let mut chunk_scope = ChunkScope { scope, chunks, mask: vec![0; slots.len().div_ceil(64)], slots };
        let Range { start, end } = scope.rows;
        ReadScope::run_step(|| match rows.get_mask(scope) {
            None => chunk_scope.add_rows(start..end, hidden_fields),
            Some(mask) => iterate_runs(mask)
                .map(|run| start + run.start..end.min(start + run.end))
                .filter(|run| !run.is_empty())
                .try_for_each(|run| chunk_scope.add_rows(run, hidden_fields)),
        })?;
        chunk_scopes.push(chunk_scope);
    }
    Ok(chunk_scopes)
}

/// Returns the best `limit` slots and their ties. The source of each is an index of `scopes`.
fn search_chunks(
    scopes: &[ChunkScope<'_>],
    rows: CandidateRows<'_>,
    space: VectorSpace,
    query: &VectorQuery,
    limit: usize,
) -> Result<Vec<VectorHit>, Corruption> {
    let filter_error = Cell::new(None);
    let matches_filter = |tag: u32, slot: u32| {
        let scope = &scopes[tag as usize];
        scope
            .read_row(slot)
            .map_err(|error| filter_error.set(Some(error)))
            .is_ok_and(|row| rows.contains(scope.scope, row))
    };
    let mut search = VectorSearch::new(space, &query.vector, limit, query.exact);
    search.set_window(query.window.saturating_mul(limit / query.limit), query.estimate_share());
    if rows.scopes.has_filter() {
        search.set_row_filter(&matches_filter);
    }
    for (tag, scope) in (0..).zip(scopes).take_while(|_| !should_stop(200)) {
        scope.add_to_search(tag, &mut search)?;
    }
    let hits = search.finish().map_err(|error| error.corruption)?;
    filter_error.take().map_or(Ok(hits), Err)
}

/// Raises the score of each of `hits`, whose source is the index of a scope, to that of its nearest visible vector.
pub(super) fn score_documents(
    scopes: &Scopes<'_>,
    space: VectorSpace,
    query: &VectorQuery,
    hidden_fields: &[u64],
    mut hits: &mut [VectorHit],
) -> Result<(), Corruption> {
    let get_scope = |hit: &VectorHit| &scopes.scopes[hit.source as usize];
    while !hits.is_empty() && !should_stop(0) {
        let (mut hit_count, mut byte_count) = (0, 0);
        while let Some(hit) = hits.get(hit_count).filter(|_| byte_count < BATCH_BYTES) {
            let slot_count = get_scope(hit).snapshot.count_row_slots(hit.row)? as usize;
            byte_count += (1 + slot_count) * space.get_stored_bytes() + BLOCK_BYTES;
            hit_count += 1;
        }
        let batch = hits.split_off_mut(..hit_count).expect("`hit_count` is at most the number of hits");
        ReadScope::run_step(|| {
            load_in_batches(|| batch.iter().for_each(|hit| load_vectors(get_scope(hit), hit.row)));
            batch.iter_mut().take_while(|_| !should_stop(50)).try_for_each(|hit| {
                hit.score = hit.score.max(score_row(get_scope(hit), hit.row, space, query, hidden_fields)?);
                Ok::<_, Corruption>(())
            })
        })?;
    }
    Ok(())
}

/// Reads the vectors of `row`, for [`load_in_batches`].
fn load_vectors(scope: &Scope<'_>, row: u32) {
    _ = scope.snapshot.read_vector(row);
    let Some(chunks) = scope.snapshot.get_chunk_vectors() else { return };
    chunks.find_slots(row..row + 1).into_iter().flatten().for_each(|slot| _ = chunks.read_vector(slot));
}

/// Returns the best score among the visible vectors of `row`, or negative infinity if it has none.
fn score_row(
    scope: &Scope<'_>,
    row: u32,
    space: VectorSpace,
    query: &VectorQuery,
    hidden_fields: &[u64],
) -> Result<f64, Corruption> {
    let mut vectors = Vec::from_iter(scope.snapshot.read_vector(row)?);
    if let Some(chunks) = scope.snapshot.get_chunk_vectors() {
        for slot in chunks.find_slots(row..row + 1)?.take_while(|_| !should_stop(20 + query.vector.len())) {
            if hidden_fields.is_empty() || !hidden_fields.contains(&chunks.read_field_hash(slot)?) {
                vectors.push(chunks.read_vector(slot)?);
            }
        }
    }
    Ok(space.compute_scores(&query.vector, vectors).fold(f64::NEG_INFINITY, f64::max))
}
