//! The value by which a row is grouped: its smallest Boolean, number or string at a key.

use std::ops::Range;

use raftsearch_blockfile::Corruption;

use crate::filter::{Node, ValueSet};
use crate::value::{ColumnKey, Tag};
use crate::{ColumnsReader, CompiledFilter, ParsedRow, RowValues};

/// A metadata key whose values are groups. They are opaque bytes, which are equal for equal values.
#[derive(Clone, Copy, Debug)]
pub struct GroupKey(ColumnKey);

fn is_group(value: &[u8]) -> bool {
    value.first().is_some_and(|&tag| tag > Tag::Null as u8)
}

impl GroupKey {
    /// Returns the key with the dotted `path`.
    pub fn new(path: &str) -> Self {
        Self(ColumnKey::ROOT.join_path(path))
    }

    /// Returns the group of `row`.
    pub fn find_parsed_group(self, row: &ParsedRow) -> Option<&[u8]> {
        row.iterate_entries()
            .filter(|&(column, value)| column == self.0.hash && is_group(value))
            .map(|(_, value)| value)
            .min()
    }

    /// Opens the column that has the groups of `rows`.
    pub fn open_groups(self, reader: &ColumnsReader, rows: Range<u32>) -> Result<RowGroups<'_>, Corruption> {
        RowValues::open(reader, rows, &[self.0], |_, _| Ok(true)).map(RowGroups)
    }

    /// Returns a filter that every row of `groups` matches. Another row matches it only if it has several values.
    pub fn create_filter<'a>(self, groups: impl Iterator<Item = &'a [u8]>) -> CompiledFilter {
        CompiledFilter::new(Node::Condition { column: self.0, values: ValueSet::from_points(groups.map(Vec::from)) })
    }
}

/// The groups of a range of a segment's rows.
#[derive(Default)]
pub struct RowGroups<'a>(RowValues<'a>);

impl<'a> RowGroups<'a> {
    /// Returns the group of the row at `offset` in the range.
    pub fn read_group(&self, offset: u32) -> Result<Option<&'a [u8]>, Corruption> {
        let mut group = None;
        self.0.visit_values(offset, |value| {
            if is_group(value) && group.is_none_or(|group| value < group) {
                group = Some(value);
            }
        })?;
        Ok(group)
    }

    /// Returns false if a row may have several values.
    pub fn is_single_valued(&self) -> bool {
        self.0.get_dense_column().is_some()
    }
}
