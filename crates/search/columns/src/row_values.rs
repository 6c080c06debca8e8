//! Reads the values of one key row by row.

use std::ops::Range;

use raftsearch_blockfile::Corruption;
use smallvec::SmallVec;

use crate::ColumnsReader;
use crate::column::{Column, Entries};
use crate::value::ColumnKey;

/// The values that a range of a segment's rows has in some columns.
#[derive(Default)]
pub(crate) struct RowValues<'a> {
    columns: SmallVec<[(Column<'a>, Entries<'a>); 1]>,
    first_row: u32,
}

impl<'a> RowValues<'a> {
    /// Opens those of the columns `keys` that exist and satisfy `is_needed`.
    pub(crate) fn open(
        reader: &'a ColumnsReader,
        rows: Range<u32>,
        keys: &[ColumnKey],
        is_needed: impl Fn(ColumnKey, &Column<'a>) -> Result<bool, Corruption>,
    ) -> Result<Self, Corruption> {
        reader.check_rows(&rows)?;
        let mut columns = SmallVec::new();
        for &key in keys {
            if let Some(column) = reader.find_column(key)?
                && is_needed(key, &column)?
            {
                let entries = column.read_entries(&rows)?;
                columns.push((column, entries));
            }
        }
        Ok(Self { columns, first_row: rows.start })
    }

    /// Returns the only column, if no row has two values.
    #[inline]
    pub(crate) fn get_dense_column(&self) -> Option<(&Column<'a>, &Entries<'a>)> {
        match &self.columns[..] {
            [(column, entries)] if entries.rows.is_none() => Some((column, entries)),
            _ => None,
        }
    }

    /// Calls `visit` with each encoded value of the row at `offset` in the range.
    #[inline]
    pub(crate) fn visit_values(&self, offset: u32, mut visit: impl FnMut(&'a [u8])) -> Result<(), Corruption> {
        for (column, entries) in &self.columns {
            let indexes = entries.rows.map_or(offset as usize..offset as usize + 1, |rows| {
                let row = self.first_row + offset;
                let start = rows.partition_point(|&other| other < row);
                start..start + rows[start..].iter().take_while(|&&other| other == row).count()
            });
            for ordinal in indexes.map(|index| entries.ordinals.get(index)).filter(|&ordinal| ordinal != 0) {
                visit(column.read_value(ordinal)?);
            }
        }
        Ok(())
    }
}
