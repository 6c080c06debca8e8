//! Restricts a search of a `multilingual` collection to the documents of one language.

use raftsearch_blockfile::Corruption;
use raftsearch_runtime::should_stop;

use super::lists::TermLists;
use super::scope::{Scope, Scopes, TenantRows};
use crate::bitmap::count_bits;
use crate::hashing::hash_term;
use crate::length_sum::LengthSum;

/// A row has one language, so the cache of a segment takes less than one byte per row.
const MIN_CACHED_ROWS: u32 = 64;

/// Removes the rows without `language_term` from the live masks and the statistics.
#[inline(never)]
pub(super) fn restrict_to_language(scopes: &mut Scopes<'_>, language_term: &str) -> Result<(), Corruption> {
    let mut masks: Vec<_> = scopes.scopes.iter().map(|scope| vec![0; scope.rows.len().div_ceil(64)]).collect();
    let term_hashes = [hash_term(language_term)];
    let lists = TermLists::find(scopes, &term_hashes)?;
    for unit in lists.iterate_units() {
        lists.get_lists(unit).iter().for_each(|list| lists.mark_rows(list, &mut masks[unit.scope.index as usize]));
    }
    drop(lists);
    let add_length =
        |(scope, mask): (_, Vec<u64>)| sum_lengths(scope, term_hashes[0], &mask).map(|length| (mask, length));
    scopes.retain_live_rows(scopes.scopes.iter().zip(masks).map(add_length).collect::<Result<_, _>>()?)
}

/// Returns the summed length of the rows of `mask`. In a segment they are those of `term_hash`, so the sum is cached.
fn sum_lengths(scope: &Scope<'_>, term_hash: u64, mask: &[u64]) -> Result<LengthSum, Corruption> {
    let (cache, key) = match scope.tenant_rows {
        TenantRows::Segment(segment, _) if count_bits(mask) >= MIN_CACHED_ROWS => {
            (Some(&segment.language_lengths), (scope.rows.start, term_hash))
        }
        _ => Default::default(),
    };
    if let Some(length) = cache.and_then(|cache| cache.lock().get(&key).copied()) {
        return Ok(length);
    }
    let length = scope.sum_lengths(mask)?;
    if let Some(cache) = cache.filter(|_| !should_stop(0)) {
        cache.lock().insert(key, length);
    }
    Ok(length)
}
