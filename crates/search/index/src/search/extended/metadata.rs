//! Filters, facets and sort keys of rows whose metadata is in columns, or parsed in a memtable or a patch.

use std::borrow::Cow;
use std::ops::Range;

use raftsearch_blockfile::Corruption;
use raftsearch_columns::{ColumnsReader, FacetCounter, FacetCounts, SortInputs, SortOrder, find_partition_point};
use raftsearch_model::{Cursor, Direction, FormatVersion};
use raftsearch_runtime::should_stop;

use super::matching::combine_masks;
use super::selection::Selection;
use super::{Extension, Neighbor, SortQuery};
use crate::bitmap::{get_bit, iterate_bits};
use crate::search::document_filter::copy_candidate_mask;
use crate::search::scope::{Scope, Scopes};
use crate::{Candidate, IndexError, RowAddress};

/// The mask words of the rows that a sort examines before it tightens its cutoff.
const SORT_BLOCK_WORDS: usize = 32;
/// The time to compute one row's sort key.
const KEY_COST_NS: usize = 300;
/// The size of the sort keys of all candidates of a search, unless each is within [`ALWAYS_ALLOWED_KEY_BYTES`].
const MAX_TOTAL_KEY_BYTES: usize = 16 << 20;
/// It covers every key of format version 3.
const ALWAYS_ALLOWED_KEY_BYTES: usize = 17 << 10;

/// A row by its sort key, id, view, address and the bits of its score.
type SortedRow<'a> = (Vec<u8>, Cow<'a, str>, u32, RowAddress, u64);

/// Returns the live rows of `scope` that satisfy the filter.
pub(in crate::search) fn compute_filter_mask(scopes: &Scopes<'_>, scope: &Scope<'_>) -> Vec<u64> {
    let mut mask = copy_candidate_mask(scopes, scope);
    if scopes.has_filter() {
        for row in iterate_bits(&find_parsed_rows(scope, scope.rows.start, &mask)) {
            mask[row as usize / 64] ^= u64::from(!scopes.matches_filter(scope, scope.rows.start + row)) << (row % 64);
        }
    }
    mask
}

/// Returns a subset of `mask`, whose bit 0 is `first_row`, outside which every row's metadata is that of the columns.
pub(in crate::search) fn find_parsed_rows(scope: &Scope<'_>, first_row: u32, mask: &[u64]) -> Vec<u64> {
    let mut rows = mask.to_vec();
    if scope.snapshot.as_segment().is_some() {
        scope.snapshot.get_changes().retain_patched_rows(first_row, 0, &mut rows);
    }
    rows
}

fn get_columns<'a>(scope: &Scope<'a>) -> Option<&'a ColumnsReader> {
    scope.snapshot.as_segment().map(|segment| &segment.columns)
}

/// Reads the metadata that an extension asks about.
pub(super) struct MetadataReader {
    counters: Vec<FacetCounter>,
    order: SortOrder,
    max_key_bytes: usize,
}

impl MetadataReader {
    pub fn new(extension: &Extension, version: FormatVersion, neighbor_count: usize) -> crate::Result<Self> {
        let key_count = neighbor_count + extension.sort.as_ref().map_or(0, |sort| sort.limit);
        let create_counter = |(index, key): (usize, &String)| {
            FacetCounter::new(key, extension.facet_buckets.get(index).and_then(Option::as_ref))
                .map_err(|error| IndexError::InvalidArgument(error.message))
        };
        Ok(Self {
            counters: extension.facet_keys.iter().enumerate().map(create_counter).collect::<Result<_, _>>()?,
            order: SortOrder::new(extension.sort.as_ref().map_or(&[], |sort| &sort.fields), version),
            max_key_bytes: ALWAYS_ALLOWED_KEY_BYTES.max(MAX_TOTAL_KEY_BYTES / key_count.max(1)),
        })
    }

    /// Replaces a `key` that is too long with an empty one, for which the coordinator refuses the search.
    fn limit_key(&self, key: Vec<u8>) -> Vec<u8> {
        if key.len() <= self.max_key_bytes { key } else { Vec::new() }
    }

    /// Counts the values of each facet key in the rows of each scope's mask.
    pub fn count_facets<'a>(
        &self,
        masks: impl Iterator<Item = (&'a Scope<'a>, &'a [u64])>,
    ) -> Result<Vec<FacetCounts>, Corruption> {
        let mut facets = vec![FacetCounts::default(); self.counters.len()];
        for (scope, mask) in masks.filter(|_| !self.counters.is_empty()) {
            self.add_rows(scope, scope.rows.clone(), mask, &mut facets)?;
        }
        Ok(facets)
    }

    pub fn describe_neighbor(&self, scope: &Scope<'_>, row: u32, score: f64) -> Result<Neighbor, Corruption> {
        let mut neighbor = Neighbor { sort_key: Vec::new(), facets: vec![FacetCounts::default(); self.counters.len()] };
        self.read_sort_key(scope, row, score, &mut neighbor.sort_key)?;
        neighbor.sort_key = self.limit_key(neighbor.sort_key);
        self.add_rows(scope, row..row + 1, &[1], &mut neighbor.facets)?;
        Ok(neighbor)
    }

    /// Returns the first rows of the masks in the sort order, with their keys. `all_scores` has the score of each row
    /// of each scope, or is empty if the order needs none.
    pub fn select_first_rows<'a>(
        &self,
        masks: impl Iterator<Item = (&'a Scope<'a>, &'a [u64])>,
        all_scores: &[Vec<f64>],
        sort: &SortQuery,
    ) -> Result<Vec<(Vec<u8>, Candidate)>, Corruption> {
        // Rows are in order of age, and so are most sort keys. Starting at the better end gives a tight cutoff early.
        let is_descending = sort.fields.first().is_some_and(|field| field.direction == Direction::Descending);
        let mut first_rows = Selection::new(sort.limit);
        for (index, (scope, mask)) in masks.enumerate().filter(|_| sort.limit > 0) {
            let scores = all_scores.get(index).map_or(&[][..], Vec::as_slice);
            if let (Some(segment), Some(after), []) = (scope.snapshot.as_segment(), &sort.after, &sort.fields[..]) {
                self.select_later_ids(
                    scope,
                    &segment.load_id_order(scope.rows.clone())?,
                    mask,
                    after,
                    &mut first_rows,
                )?;
                continue;
            }
            let mut blocks: Vec<_> =
                (scope.rows.start..).step_by(SORT_BLOCK_WORDS * 64).zip(mask.chunks(SORT_BLOCK_WORDS)).collect();
            if is_descending {
                blocks.reverse();
            }
            for (first_row, block) in blocks.into_iter().filter(|(_, block)| block.iter().any(|&word| word != 0)) {
                self.select_from_block(scope, first_row, block, scores, sort, &mut first_rows)?;
            }
        }
        let rows = first_rows.into_sorted_items().into_iter();
        let rows = rows.map(|(key, id, view, row, score)| {
            (self.limit_key(key), Candidate { view, row, id: id.into(), score: f64::from_bits(score), details: None })
        });
        Ok(rows.collect())
    }

    /// Selects from the rows of `id_order` that follow `after`, in a sort without fields.
    fn select_later_ids<'a>(
        &self,
        scope: &'a Scope<'a>,
        id_order: &[u32],
        mask: &[u64],
        after: &Cursor,
        first_rows: &mut Selection<SortedRow<'a>>,
    ) -> Result<(), Corruption> {
        let mut key = Vec::new();
        self.read_sort_key(scope, scope.rows.start, 0.0, &mut key)?;
        let read_id = |row: u32| scope.snapshot.read_id_and_length(row).map(|(id, _)| id);
        let start = find_partition_point(0..id_order.len() as u32, |index| {
            Ok((&key, &*read_id(id_order[index as usize])?) <= (&after.sort_key, after.id.as_str()))
        })?;
        for &row in id_order[start as usize..].iter().filter(|&&row| get_bit(mask, row - scope.rows.start)) {
            let id = read_id(row)?;
            if first_rows.get_cutoff().is_some_and(|(_, cutoff_id, ..)| id > *cutoff_id) || should_stop(KEY_COST_NS) {
                break;
            }
            first_rows.push_item((key.clone(), id, scope.view, scope.get_address(row), 0));
        }
        Ok(())
    }

    fn select_from_block<'a>(
        &self,
        scope: &'a Scope<'a>,
        first_row: u32,
        block: &[u64],
        scores: &[f64],
        sort: &SortQuery,
        first_rows: &mut Selection<SortedRow<'a>>,
    ) -> Result<(), Corruption> {
        let mut mask = block.to_vec();
        if let (Some(columns), Some((cutoff, ..))) = (get_columns(scope), first_rows.get_cutoff())
            && let Some(filter) = self.order.create_cutoff_filter(cutoff)
        {
            columns.evaluate(&filter, first_row..scope.rows.end.min(first_row + block.len() as u32 * 64), &mut mask)?;
            combine_masks(&mut mask, block, |competitive, rows| competitive & rows);
            combine_masks(&mut mask, &find_parsed_rows(scope, first_row, block), |rows, patched| rows | patched);
        }
        let after = sort.after.as_ref().map(|after| (after.sort_key.as_slice(), after.id.as_str()));
        let mut key = Vec::new();
        for row in iterate_bits(&mask).map(|bit| first_row + bit) {
            if should_stop(KEY_COST_NS + key.len()) {
                break;
            }
            let score = scores.get((row - scope.rows.start) as usize).copied().unwrap_or_default();
            self.read_sort_key(scope, row, score, &mut key)?;
            let cutoff = first_rows.get_cutoff().map(|(key, id, ..)| (key.as_slice(), &**id));
            if cutoff.is_some_and(|(cutoff_key, _)| key.as_slice() > cutoff_key) {
                continue;
            }
            let id = scope.snapshot.read_id_and_length(row)?.0;
            let position = (key.as_slice(), &*id);
            if after.is_none_or(|after| position > after) && cutoff.is_none_or(|cutoff| position < cutoff) {
                // A key that is too long fails the search only if its row stays among the first, so its end is not needed.
                let kept_key = key[..key.len().min(self.max_key_bytes + 1)].to_vec();
                first_rows.push_item((kept_key, id, scope.view, scope.get_address(row), score.to_bits()));
            }
        }
        Ok(())
    }

    fn read_sort_key(&self, scope: &Scope<'_>, row: u32, score: f64, key: &mut Vec<u8>) -> Result<(), Corruption> {
        let id = &*if self.order.reads_id() { scope.snapshot.read_id_and_length(row)?.0 } else { "".into() };
        if let Some(parsed) = scope.snapshot.get_parsed_metadata(row) {
            self.order.compute_key(parsed, SortInputs { id, score }, key);
        } else if let Some(columns) = get_columns(scope) {
            self.order.read_key(columns, row, SortInputs { id, score }, key)?;
        }
        Ok(())
    }

    fn add_rows(
        &self,
        scope: &Scope<'_>,
        rows: Range<u32>,
        mask: &[u64],
        facets: &mut [FacetCounts],
    ) -> Result<(), Corruption> {
        let mut stored_rows = mask.to_vec();
        for bit in iterate_bits(&find_parsed_rows(scope, rows.start, mask)).take_while(|_| !should_stop(10)) {
            if let Some(parsed) = scope.snapshot.get_parsed_metadata(rows.start + bit) {
                stored_rows[bit as usize / 64] ^= 1 << (bit % 64);
                facets
                    .iter_mut()
                    .zip(&self.counters)
                    .for_each(|(counts, counter)| counter.add_parsed_row(parsed, counts));
            }
        }
        let Some(columns) = get_columns(scope) else { return Ok(()) };
        let mut facets = facets.iter_mut().zip(&self.counters);
        facets.try_for_each(|(counts, counter)| counter.add_rows(columns, rows.clone(), &stored_rows, counts))
    }
}
