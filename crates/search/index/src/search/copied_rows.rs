//! The scopes of a search that a node's vector copy has.

use super::candidate_rows::CandidateRows;
use super::scope::{Scope, TenantRows};
use crate::bitmap::insert_bits;
use crate::vector_copy::{TenantCopy, find_part};

/// The copy is used if the search covers its rows divided by this. It scans the other rows as well.
const MIN_COVERAGE_DIVISOR: usize = 2;

pub(super) struct CopiedRows<'a> {
    pub copy: &'a TenantCopy,
    /// The scope of each part of the copy, if the search has one.
    part_scopes: Vec<Option<&'a Scope<'a>>>,
    /// The scopes that the copy lacks.
    pub other_scopes: Vec<&'a Scope<'a>>,
    /// The masks of the parts, concatenated, or `None` if every row is a candidate.
    pub mask: Option<Vec<u64>>,
}

impl<'a> CopiedRows<'a> {
    /// Returns `None` if searching the scopes directly is faster.
    #[inline(always)]
    pub fn find(copy: &'a TenantCopy, rows: CandidateRows<'a>) -> Option<Self> {
        let mut part_scopes: Vec<Option<&Scope<'_>>> = vec![None; copy.parts.len()];
        let mut other_scopes = Vec::with_capacity(rows.scopes.scopes.len());
        let (mut row_count, mut has_masks, mut next_part) = (0, false, 0);
        for scope in &rows.scopes.scopes {
            // The parts normally have the order of the scopes.
            let mut indexes = (next_part..copy.parts.len()).chain(0..next_part);
            if let TenantRows::Segment(segment, _) = scope.tenant_rows
                && let Some(index) = indexes.find(|&index| copy.parts[index].has_rows(segment, &scope.rows))
            {
                (part_scopes[index], next_part) = (Some(scope), index + 1);
                row_count += scope.rows.len();
                has_masks |= rows.get_mask(scope).is_some();
            } else {
                other_scopes.push(scope);
            }
        }
        if row_count * MIN_COVERAGE_DIVISOR < copy.rows.len() {
            return None;
        }
        let mut mask = None;
        if has_masks || row_count < copy.rows.len() {
            let words = mask.insert(vec![0; copy.rows.len().div_ceil(64)]);
            for (part, scope) in copy.parts.iter().zip(&part_scopes) {
                let Some(scope) = scope else { continue };
                insert_bits(words, part.offset as usize, rows.get_mask(scope), scope.rows.len());
            }
        }
        Some(Self { copy, part_scopes, other_scopes, mask })
    }

    /// Returns the scope and the row that `row` of the copy stands for. Its bit in the mask is set.
    #[inline]
    pub fn find_origin(&self, row: u32) -> (&'a Scope<'a>, u32) {
        let (index, row) = find_part(&self.copy.parts, row - self.copy.rows.start);
        (self.part_scopes[index].expect("the mask excludes the parts without a scope"), row)
    }
}
