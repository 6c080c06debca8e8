//! The group of each row.

use std::cell::OnceCell;

use raftsearch_blockfile::Corruption;
use raftsearch_columns::{GroupKey, RowGroups};
use raftsearch_runtime::{HashSet, should_stop};

use crate::bitmap::iterate_bits;
use crate::search::extended::find_parsed_rows;
use crate::search::scope::{Scope, Scopes};

/// The time to read one row's group and to look it up.
const ROW_COST_NS: usize = 100;

pub(super) struct GroupReader<'a> {
    key: GroupKey,
    /// By scope.
    columns: Vec<OnceCell<RowGroups<'a>>>,
}

impl<'a> GroupReader<'a> {
    pub fn new(scopes: &Scopes<'a>, path: &str) -> Self {
        Self { key: GroupKey::new(path), columns: scopes.scopes.iter().map(|_| OnceCell::new()).collect() }
    }

    fn load_column(&self, scope: &Scope<'a>) -> Result<&RowGroups<'a>, Corruption> {
        let cell = &self.columns[scope.index as usize];
        if let Some(groups) = cell.get() {
            return Ok(groups);
        }
        let segment = scope.snapshot.as_segment();
        let groups = segment.map(|segment| self.key.open_groups(&segment.columns, scope.rows.clone())).transpose()?;
        Ok(cell.get_or_init(|| groups.unwrap_or_default()))
    }

    pub fn read_group(&self, scope: &Scope<'a>, row: u32) -> Result<Option<&'a [u8]>, Corruption> {
        match scope.snapshot.get_parsed_metadata(row) {
            Some(parsed) if should_stop(parsed.get_heap_bytes()) => Ok(None),
            Some(parsed) => Ok(self.key.find_parsed_group(parsed)),
            None => self.load_column(scope)?.read_group(row - scope.rows.start),
        }
    }

    /// Clears the rows of `groups` in the mask of each scope.
    pub fn remove_groups(
        &self,
        scopes: &Scopes<'a>,
        groups: &HashSet<&[u8]>,
        masks: &mut [Vec<u64>],
    ) -> Result<(), Corruption> {
        let filter = self.key.create_filter(groups.iter().copied());
        for (scope, mask) in scopes.scopes.iter().zip(masks).take_while(|(scope, _)| !should_stop(scope.rows.len())) {
            let mut tested_rows = find_parsed_rows(scope, scope.rows.start, mask);
            if let Some(segment) = scope.snapshot.as_segment() {
                let mut matches = vec![0; mask.len()];
                segment.columns.evaluate(&filter, scope.rows.clone(), &mut matches)?;
                let is_exact = self.load_column(scope)?.is_single_valued();
                for ((word, tested), matching) in mask.iter_mut().zip(&mut tested_rows).zip(matches) {
                    if is_exact {
                        *word &= *tested | !matching;
                    } else {
                        *tested |= *word & matching;
                    }
                }
            }
            for offset in iterate_bits(&tested_rows).take_while(|_| !should_stop(ROW_COST_NS)) {
                let is_removed =
                    self.read_group(scope, scope.rows.start + offset)?.is_some_and(|group| groups.contains(group));
                mask[offset as usize / 64] &= !(u64::from(is_removed) << (offset % 64));
            }
        }
        Ok(())
    }
}
