//! Restricts a search of a `multilingual` collection to the documents of one language.

use raftsearch_blockfile::Corruption;

use super::lists::TermLists;
use super::scope::Scopes;
use crate::hashing::hash_term;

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
    scopes.retain_live_rows(masks)
}
