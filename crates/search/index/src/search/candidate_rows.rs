//! The rows that a ranking may return.

use smallvec::SmallVec;

use super::scope::{Scope, Scopes};

/// The live rows that match the filter, or a subset of them.
#[derive(Clone, Copy)]
pub(super) struct CandidateRows<'a> {
    pub scopes: &'a Scopes<'a>,
    /// The subset, as one mask per scope.
    pub exact_masks: Option<&'a [Vec<u64>]>,
}

impl<'a> CandidateRows<'a> {
    /// Returns whether a live row may be missing.
    #[inline]
    pub fn is_restricted(self) -> bool {
        self.exact_masks.is_some() || self.scopes.has_filter()
    }

    /// Returns a superset of the rows of `scope`, or `None` for all of its rows.
    #[inline]
    pub fn get_mask(self, scope: &Scope<'_>) -> Option<&'a [u64]> {
        match self.exact_masks {
            Some(masks) => Some(&masks[scope.index as usize]),
            None => self.scopes.get_mask(scope, scope.candidate_mask),
        }
    }

    /// Returns one bit for [`Self::contains`] of each of at most 64 `rows`. The test of a patched row has three
    /// dependent cache misses, so each of them is started for all rows first.
    pub fn test_rows<'s>(self, rows: impl Iterator<Item = (&'s Scope<'s>, u32)>) -> u64 {
        if self.exact_masks.is_some() || !self.scopes.has_filter() {
            return u64::MAX;
        }
        let rows: SmallVec<[_; 64]> = rows.collect();
        for step in 0..2 {
            for &(scope, row) in &rows {
                scope.snapshot.get_changes().prefetch_patch(row, step);
                if let Some(memtable) = scope.snapshot.as_memtable().filter(|_| step == 0) {
                    memtable.prefetch_row(row);
                }
            }
        }
        let parsed_rows: SmallVec<[_; 64]> = (rows.iter())
            .map(|&(scope, row)| scope.snapshot.get_parsed_metadata(row).inspect(|parsed| parsed.prefetch_values()))
            .collect();
        let results = rows
            .iter()
            .zip(parsed_rows)
            .map(|(&(scope, row), parsed)| self.scopes.matches_parsed_row(scope, row, parsed));
        results.enumerate().fold(0, |mask, (index, is_match)| mask | u64::from(is_match) << index)
    }

    /// Returns whether `row`, which is in the mask of `scope`, is one of the rows.
    #[inline]
    pub fn contains(self, scope: &Scope<'_>, row: u32) -> bool {
        self.exact_masks.is_some() || self.scopes.matches_filter(scope, row)
    }
}
