//! The keyword half of a tenant's index.

use super::build::{BuildInput, PlannedTenant};

/// The postings of one tenant, by offset.
pub(crate) enum KeywordIndex {}

impl KeywordIndex {
    /// Returns the memory that the index occupies.
    pub fn get_byte_count(&self) -> u64 {
        match *self {}
    }
}

/// Returns about how many bytes the index of `tenant` takes at most.
pub(super) fn estimate_bytes(_input: &BuildInput<'_>, _tenant: &PlannedTenant) -> u64 {
    0
}

/// Returns the index of each of `tenants`, or `None` for one whose segments are searched directly.
pub(super) fn build_indexes(
    _input: &BuildInput<'_>,
    tenants: &[PlannedTenant],
) -> crate::Result<Vec<Option<KeywordIndex>>> {
    Ok(tenants.iter().map(|_| None).collect())
}
