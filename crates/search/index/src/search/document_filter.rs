//! Evaluates a filter with `$id`, `$text` or `$elemMatch`, which reads more of a row than its columns.

use raftsearch_blockfile::Corruption;
use raftsearch_columns::{CompiledFilter, DocumentFilter, IdFilter};
use raftsearch_runtime::should_stop;

use super::extended::{find_parsed_rows, retain_text_matches};
use super::scope::{Scope, Scopes};
use crate::Result;
use crate::bitmap::{clear_trailing_bits, count_bits, get_bit, iterate_word};
use crate::hashing::{HashedKey, HashedTenant};
use crate::source::Lookup;

/// The time to test one row, or to look up one id.
const ROW_COST_NS: usize = 100;

/// Narrows each scope's candidate mask to exactly the rows that satisfy `filter`.
#[inline(never)]
pub(super) fn apply_document_filter(scopes: &mut Scopes<'_>, filter: &DocumentFilter) -> Result<()> {
    for (index, mask) in select_matching_rows(scopes, filter)?.iter().enumerate() {
        scopes.replace_candidates(index, mask);
    }
    Ok(())
}

/// Removes the rows that fail `filter` from the live masks and the statistics.
#[inline(never)]
pub(super) fn restrict_live_rows(scopes: &mut Scopes<'_>, filter: &DocumentFilter) -> Result<()> {
    let add_length = |(scope, mask): (&Scope<'_>, Vec<u64>)| scope.sum_lengths(&mask).map(|length| (mask, length));
    let masks = scopes.scopes.iter().zip(select_matching_rows(scopes, filter)?);
    Ok(scopes.retain_live_rows(masks.map(add_length).collect::<Result<_, _>>()?)?)
}

/// Returns for each scope the rows of its candidate mask that satisfy `filter`.
pub(super) fn select_matching_rows(scopes: &Scopes<'_>, filter: &DocumentFilter) -> Result<Vec<Vec<u64>>> {
    let mut masks = Vec::from_iter(scopes.scopes.iter().map(|scope| copy_candidate_mask(scopes, scope)));
    retain_matching_rows(scopes, filter, &mut masks).map(|()| masks)
}

/// Clears the rows that fail `filter` in `masks`, which has a mask for each scope.
pub(super) fn retain_matching_rows(scopes: &Scopes<'_>, filter: &DocumentFilter, masks: &mut [Vec<u64>]) -> Result<()> {
    let word_count = masks.iter().map(Vec::len).sum();
    let mut retain_in_scopes = |retain: RetainRows<'_>| {
        let scope_masks = scopes.scopes.iter().zip(&mut *masks).take_while(|(_, mask)| !should_stop(mask.len()));
        for (scope, mask) in scope_masks.filter(|(_, mask)| mask.iter().any(|&word| word != 0)) {
            retain(&Evaluation { tenant: scopes.tenant, scope }, mask)?;
        }
        Ok(())
    };
    match filter {
        _ if should_stop(word_count) => Ok(()),
        DocumentFilter::Columns(filter) => retain_in_scopes(&|it, mask| it.retain_by_columns(filter, mask)),
        DocumentFilter::Id(filter) => retain_in_scopes(&|it, mask| it.retain_by_id(filter, mask)),
        DocumentFilter::Element(filter) => retain_in_scopes(&|it, mask| {
            it.retain_by_columns(&filter.necessary_condition, mask)?;
            it.retain_rows(mask, |row| Ok(filter.matches(&*it.scope.snapshot.read_metadata(row)?)))
        }),
        DocumentFilter::Text(encoded_query) => retain_text_matches(scopes, encoded_query, masks),
        DocumentFilter::And(filters) => filters.iter().try_for_each(|it| retain_matching_rows(scopes, it, masks)),
        DocumentFilter::Or(filters) => {
            let mut unmatched = masks.to_vec();
            filters.iter().try_for_each(|filter| remove_matching_rows(scopes, filter, &mut unmatched))?;
            subtract_masks(masks, &unmatched);
            Ok(())
        }
        DocumentFilter::Not(filter) => remove_matching_rows(scopes, filter, masks),
    }
}

fn remove_matching_rows(scopes: &Scopes<'_>, filter: &DocumentFilter, masks: &mut [Vec<u64>]) -> Result<()> {
    if should_stop(0) {
        return Ok(());
    }
    let mut matches = masks.to_vec();
    retain_matching_rows(scopes, filter, &mut matches).map(|()| subtract_masks(masks, &matches))
}

pub(super) fn copy_candidate_mask(scopes: &Scopes<'_>, scope: &Scope<'_>) -> Vec<u64> {
    let all_rows = || vec![u64::MAX; scope.rows.len().div_ceil(64)];
    let mut mask = scopes.get_mask(scope, scope.candidate_mask).map_or_else(all_rows, <[u64]>::to_vec);
    clear_trailing_bits(&mut mask, scope.rows.len() as u32);
    mask
}

type RetainRows<'a> = &'a dyn Fn(&Evaluation<'_>, &mut [u64]) -> Result<(), Corruption>;

/// Each method clears the bits of a mask of the scope's rows that fail a condition.
struct Evaluation<'a> {
    tenant: HashedTenant<'a>,
    scope: &'a Scope<'a>,
}

impl Evaluation<'_> {
    fn retain_by_columns(&self, filter: &CompiledFilter, mask: &mut [u64]) -> Result<(), Corruption> {
        let Scope { snapshot, rows, .. } = self.scope;
        let (mut stored_matches, mut parsed_rows) =
            (vec![0; mask.len()], find_parsed_rows(self.scope, rows.start, mask));
        if let Some(segment) = snapshot.as_segment() {
            segment.columns.evaluate(filter, rows.clone(), &mut stored_matches)?;
        }
        subtract_mask(mask, &parsed_rows);
        self.retain_rows(&mut parsed_rows, |row| {
            let parsed = snapshot.get_parsed_metadata(row);
            Ok(parsed.map_or_else(|| get_bit(&stored_matches, row - rows.start), |parsed| parsed.matches(filter)))
        })?;
        for ((word, stored), parsed) in mask.iter_mut().zip(&stored_matches).zip(parsed_rows) {
            *word = *word & stored | parsed;
        }
        Ok(())
    }

    fn retain_by_id(&self, filter: &IdFilter, mask: &mut [u64]) -> Result<(), Corruption> {
        let Scope { snapshot, rows, .. } = self.scope;
        let Some(ids) = filter.list_ids().filter(|ids| ids.len() < count_bits(mask) as usize) else {
            return self.retain_rows(mask, |row| Ok(filter.contains(&snapshot.read_id_and_length(row)?.0)));
        };
        let mut found = vec![0; mask.len()];
        for id in ids.take_while(|_| !should_stop(ROW_COST_NS)) {
            if let Lookup::Live(row) = snapshot.find_key(HashedKey::new(self.tenant, id))?
                && let bit = row.wrapping_sub(rows.start)
                && get_bit(mask, bit)
            {
                found[bit as usize / 64] |= 1 << (bit % 64);
            }
        }
        mask.copy_from_slice(&found);
        Ok(())
    }

    fn retain_rows(&self, mask: &mut [u64], test: impl Fn(u32) -> Result<bool, Corruption>) -> Result<(), Corruption> {
        for (first_row, word) in (self.scope.rows.start..).step_by(64).zip(mask) {
            for bit in iterate_word(*word).take_while(|_| !should_stop(ROW_COST_NS)) {
                *word ^= u64::from(!test(first_row + bit)?) << bit;
            }
        }
        Ok(())
    }
}

fn subtract_mask(mask: &mut [u64], removed: &[u64]) {
    mask.iter_mut().zip(removed).for_each(|(word, removed)| *word &= !removed);
}

fn subtract_masks(masks: &mut [Vec<u64>], removed: &[Vec<u64>]) {
    masks.iter_mut().zip(removed).for_each(|(mask, removed)| subtract_mask(mask, removed));
}
