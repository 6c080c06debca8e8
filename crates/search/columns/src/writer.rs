//! Builds the section.

use std::collections::HashMap;
use std::io::{self, Write};

use bytemuck::{bytes_of, cast_slice};
use raftsearch_model::{FormatVersion, Metadata};

use crate::ParsedRow;
use crate::flatten::flatten_json;
use crate::format::{ColumnDescriptor, Header, compute_width};
use crate::value::ColumnKey;

/// Collects the metadata of a segment's rows, in row order.
#[derive(Debug)]
pub struct ColumnsWriter {
    version: FormatVersion,
    row_count: u32,
    /// By [`ColumnKey::get_stored_hash`].
    columns: HashMap<u64, ColumnBuilder, foldhash::fast::FixedState>,
    buffer: Vec<u8>,
}

#[derive(Debug, Default)]
struct ColumnBuilder {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

/// A value of `row`, at `start` in [`ColumnBuilder::bytes`].
#[derive(Clone, Copy, Debug)]
struct Entry {
    start: usize,
    length: u32,
    row: u32,
}

/// A column with its final dictionary.
struct SortedColumn<'a> {
    values: Vec<&'a [u8]>,
    /// Distinct `(row, ordinal)` pairs in ascending order.
    entries: Vec<(u32, u32)>,
}

impl ColumnsWriter {
    /// Creates a writer of a section of `version`, without rows.
    pub fn new(version: FormatVersion) -> Self {
        Self { version, row_count: 0, columns: HashMap::default(), buffer: Vec::new() }
    }

    /// Adds the next row. `parsed` may save parsing `metadata` again, and does not change the result.
    pub fn push_row(&mut self, metadata: &Metadata, parsed: Option<&ParsedRow>) {
        let mut push_value =
            |column, value: &[u8]| self.columns.entry(column).or_default().push_value(self.row_count, value);
        match parsed.filter(|_| self.version >= FormatVersion::V3) {
            Some(parsed) => parsed.iterate_entries().for_each(|(column, value)| push_value(column, value)),
            None => {
                flatten_json(ColumnKey::ROOT, metadata.as_json(), self.version, &mut self.buffer, |column, value| {
                    push_value(column.get_stored_hash(self.version), value)
                })
            }
        }
        self.row_count += 1;
    }

    /// Writes the section.
    pub fn finish(self, output: &mut impl Write) -> io::Result<()> {
        let row_count = self.row_count;
        let mut columns: Vec<_> = self.columns.into_iter().collect();
        columns.sort_unstable_by_key(|&(key, _)| key);
        let sorted_columns: Vec<_> = columns.iter_mut().map(|(key, column)| (*key, column.sort_values())).collect();

        let mut offset = size_of::<Header>() + sorted_columns.len() * size_of::<ColumnDescriptor>();
        let mut descriptors = Vec::with_capacity(sorted_columns.len());
        for (key, column) in &sorted_columns {
            let descriptor = column.create_descriptor(*key, offset, row_count)?;
            offset = descriptor.compute_layout(row_count).end;
            descriptors.push(descriptor);
        }
        let header = Header { version: self.version as u32, row_count, column_count: descriptors.len() as u64 };
        output.write_all(bytes_of(&header))?;
        output.write_all(cast_slice(&descriptors))?;
        for ((_, column), descriptor) in sorted_columns.iter().zip(&descriptors) {
            output.write_all(&column.encode(descriptor, row_count))?;
        }
        Ok(())
    }
}

impl ColumnBuilder {
    fn push_value(&mut self, row: u32, value: &[u8]) {
        self.entries.push(Entry { start: self.bytes.len(), length: value.len() as u32, row });
        self.bytes.extend_from_slice(value);
    }

    fn sort_values(&mut self) -> SortedColumn<'_> {
        let get_value = |entry: &Entry| &self.bytes[entry.start..][..entry.length as usize];
        let mut by_value = std::mem::take(&mut self.entries);
        by_value.sort_unstable_by_key(get_value);
        let mut values = Vec::new();
        let mut entries = Vec::with_capacity(by_value.len());
        for group in by_value.chunk_by(|left, right| get_value(left) == get_value(right)) {
            values.push(get_value(&group[0]));
            entries.extend(group.iter().map(|entry| (entry.row, values.len() as u32)));
        }
        entries.sort_unstable();
        entries.dedup();
        SortedColumn { values, entries }
    }
}

impl SortedColumn<'_> {
    /// Chooses the dense layout if no row has two values and it is not larger than the sparse one.
    fn create_descriptor(&self, key: u64, offset: usize, row_count: u32) -> io::Result<ColumnDescriptor> {
        let entry_count = u32::try_from(self.entries.len())
            .map_err(|_| io::Error::other(format!("a column has {} values, more than 2^32 - 1", self.entries.len())))?;
        let ordinal_width = compute_width(self.values.len() as u64);
        let is_dense = row_count as usize * ordinal_width <= self.entries.len() * (size_of::<u32>() + ordinal_width)
            && self.entries.windows(2).all(|pair| pair[0].0 != pair[1].0);
        Ok(ColumnDescriptor {
            key,
            offset: offset as u64,
            dictionary_bytes: self.values.iter().map(|value| value.len() as u64).sum(),
            value_count: self.values.len() as u32,
            sparse_entry_count: if is_dense { 0 } else { entry_count },
        })
    }

    fn encode(&self, descriptor: &ColumnDescriptor, row_count: u32) -> Vec<u8> {
        let layout = ColumnDescriptor { offset: 0, ..*descriptor }.compute_layout(row_count);
        let mut bytes = vec![0; layout.end];
        let mut value_end = 0;
        for (index, value) in self.values.iter().enumerate() {
            bytes[layout.dictionary_start + value_end..][..value.len()].copy_from_slice(value);
            value_end += value.len();
            store_element(&mut bytes, layout.offset_width, index + 1, value_end as u64);
        }
        for (index, &(row, ordinal)) in self.entries.iter().enumerate() {
            let ordinal_index = if descriptor.sparse_entry_count == 0 {
                row as usize
            } else {
                store_element(&mut bytes[layout.rows_start..], size_of::<u32>(), index, row.into());
                index
            };
            store_element(&mut bytes[layout.ordinals_start..], layout.ordinal_width, ordinal_index, ordinal.into());
            if layout.bitmap_word_count > 0 {
                bytes[layout.get_bitmap_offset(ordinal) + row as usize / 8] |= 1 << (row % 8);
            }
        }
        bytes
    }
}

/// Stores `value` as element `index` of an `array` of `width`-byte integers.
fn store_element(array: &mut [u8], width: usize, index: usize, value: u64) {
    array[index * width..][..width].copy_from_slice(&value.to_le_bytes()[..width]);
}
