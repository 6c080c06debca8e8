//! The rows that a ranking may return.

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

    /// Returns whether `row`, which is in the mask of `scope`, is one of the rows.
    #[inline]
    pub fn contains(self, scope: &Scope<'_>, row: u32) -> bool {
        self.exact_masks.is_some() || self.scopes.matches_filter(scope, row)
    }
}
