//! The scopes of a search that its tenant's index has.

use std::borrow::Cow;

use smallvec::{SmallVec, smallvec};

use super::candidate_rows::CandidateRows;
use super::scope::Scope;
use crate::bitmap::insert_bits;
use crate::tenant_index::{TenantIndex, find_part};

/// The index is used if the search covers its rows divided by this. It scans the other rows as well.
const MIN_COVERAGE_DIVISOR: usize = 2;

/// A value for each part of a index that the search has a scope of.
pub(super) type PartValues<T> = SmallVec<[Option<T>; 32]>;

/// Returns `get_value` of the scope of each part of `tenant_index`.
pub(super) fn map_parts<'s, 'a, T: Copy>(
    tenant_index: &TenantIndex,
    scopes: &'s [Scope<'a>],
    get_value: impl Fn(&'s Scope<'a>) -> T,
) -> PartValues<T> {
    let mut values: PartValues<T> = smallvec![None; tenant_index.parts.len()];
    for scope in scopes {
        if let Some(part) = scope.part {
            values[part as usize] = Some(get_value(scope));
        }
    }
    values
}

pub(super) struct IndexedRows<'a> {
    pub tenant_index: &'a TenantIndex,
    part_scopes: PartValues<&'a Scope<'a>>,
    /// The scopes that the index lacks.
    pub other_scopes: Vec<&'a Scope<'a>>,
    /// The masks of the parts, concatenated, or `None` if every row is a candidate.
    pub mask: Option<Cow<'a, [u64]>>,
    /// A superset of `mask` in the order of the index's lists, or nothing.
    pub lanes: &'a [u32],
}

impl<'a> IndexedRows<'a> {
    /// Returns `None` if there is no index, or searching the scopes directly is faster.
    #[inline(always)]
    pub fn find(rows: CandidateRows<'a>) -> Option<Self> {
        let (scopes, tenant_index) = (rows.scopes, rows.scopes.tenant_index?);
        let part_scopes = map_parts(tenant_index, &scopes.scopes, |scope| scope);
        let row_count: usize = part_scopes.iter().flatten().map(|scope| scope.rows.len()).sum();
        if row_count * MIN_COVERAGE_DIVISOR < tenant_index.row_count as usize {
            return None;
        }
        let stored = scopes.get_stored_candidates();
        let has_all_candidates = rows.exact_masks.is_none() && part_scopes.iter().all(Option::is_some);
        let has_masks = || part_scopes.iter().flatten().any(|scope| rows.get_mask(scope).is_some());
        let mask = (row_count < tenant_index.row_count as usize || has_masks()).then(|| {
            if let Some(stored) = stored.filter(|_| has_all_candidates) {
                return Cow::Borrowed(&*stored.words);
            }
            let mut words = vec![0; (tenant_index.row_count as usize).div_ceil(64)];
            for (part, scope) in tenant_index.parts.iter().zip(&part_scopes) {
                let Some(scope) = scope else { continue };
                insert_bits(&mut words, part.offset as usize, rows.get_mask(scope), scope.rows.len());
            }
            words.into()
        });
        let mut other_scopes = Vec::with_capacity(scopes.scopes.len());
        other_scopes.extend(scopes.scopes.iter().filter(|scope| scope.part.is_none()));
        Some(Self { tenant_index, part_scopes, other_scopes, mask, lanes: stored.map_or(&[], |stored| &stored.lanes) })
    }

    /// Returns the scope and the row at `offset`. Its bit in the mask is set.
    #[inline]
    pub fn find_origin(&self, offset: u32) -> (&'a Scope<'a>, u32) {
        let (index, row) = find_part(&self.tenant_index.parts, offset);
        (self.part_scopes[index].expect("the mask excludes the parts without a scope"), row)
    }
}
