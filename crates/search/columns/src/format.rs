//! The layout of the section.
//!
//! ```text
//! section: Header | ColumnDescriptor for each column, sorted by key | columns
//! column:  dictionary offsets | dictionary bytes | rows (sparse columns only) | ordinals | value bitmaps
//! ```
//!
//! The dictionary holds the column's distinct values in order. An ordinal is 1 + an index into it. A dense column has
//! one ordinal per row, where 0 means that the row has no value. A sparse column has `(row, ordinal)` entries in
//! ascending order, and any number of them per row. Offsets and ordinals have the smallest width that fits.
//! A long dense column with few values also has a bitmap of the rows of each value, so a filter reads one bit per row.
//!
//! Version 2 has the layout and the columns of version 1, and also the instants of timestamps that are not in RFC 3339.
//! Version 3 identifies a column by another hash of its path.

use bytemuck::{Pod, Zeroable};

/// The alignment of a column and of its rows, ordinals and bitmaps.
pub(crate) const ALIGNMENT: usize = 8;
/// The limits of a column that has value bitmaps.
const MAX_BITMAP_VALUES: u32 = 8;
const MIN_BITMAP_ROWS: u32 = 1024;

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Header {
    pub(crate) version: u32,
    pub(crate) row_count: u32,
    pub(crate) column_count: u64,
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ColumnDescriptor {
    pub(crate) key: u64,
    /// The column's offset in the section.
    pub(crate) offset: u64,
    pub(crate) dictionary_bytes: u64,
    pub(crate) value_count: u32,
    /// 0 for a dense column.
    pub(crate) sparse_entry_count: u32,
}

/// The positions of a column's parts in the section. Sums saturate, so a damaged descriptor fails a bounds check.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ColumnLayout {
    pub(crate) offset_width: usize,
    pub(crate) ordinal_width: usize,
    pub(crate) offsets_start: usize,
    pub(crate) dictionary_start: usize,
    pub(crate) rows_start: usize,
    pub(crate) ordinals_start: usize,
    pub(crate) bitmaps_start: usize,
    /// The words of one bitmap, of which the last is spare, or 0 if there are no bitmaps.
    pub(crate) bitmap_word_count: usize,
    pub(crate) end: usize,
}

impl ColumnLayout {
    /// Returns the position of the bitmap of `ordinal`, which is not 0.
    #[inline]
    pub(crate) fn get_bitmap_offset(&self, ordinal: u32) -> usize {
        self.bitmaps_start + (ordinal as usize - 1) * self.bitmap_word_count * size_of::<u64>()
    }
}

impl ColumnDescriptor {
    #[inline]
    pub(crate) fn compute_layout(&self, row_count: u32) -> ColumnLayout {
        let offset_width = compute_width(self.dictionary_bytes);
        let ordinal_width = compute_width(self.value_count.into());
        let ordinal_count = if self.sparse_entry_count == 0 { row_count } else { self.sparse_entry_count };
        let offsets_start = self.offset as usize;
        let dictionary_start = offsets_start.saturating_add((self.value_count as usize + 1) * offset_width);
        let rows_start = align_offset(dictionary_start.saturating_add(self.dictionary_bytes as usize));
        let ordinals_start = rows_start.saturating_add(self.sparse_entry_count as usize * size_of::<u32>());
        let bitmaps_start = align_offset(ordinals_start.saturating_add(ordinal_count as usize * ordinal_width));
        let is_long_and_dense = self.sparse_entry_count == 0 && row_count >= MIN_BITMAP_ROWS;
        let has_bitmaps = is_long_and_dense && self.value_count <= MAX_BITMAP_VALUES;
        let bitmap_word_count = if has_bitmaps { row_count.div_ceil(64) as usize + 1 } else { 0 };
        let end = bitmaps_start.saturating_add(self.value_count as usize * bitmap_word_count * size_of::<u64>());
        ColumnLayout {
            offset_width,
            ordinal_width,
            offsets_start,
            dictionary_start,
            rows_start,
            ordinals_start,
            bitmaps_start,
            bitmap_word_count,
            end,
        }
    }
}

/// Returns the size in bytes of the smallest unsigned integer type that holds `maximum`.
pub(crate) fn compute_width(maximum: u64) -> usize {
    match maximum {
        ..=0xff => 1,
        0x100..=0xffff => 2,
        0x1_0000..=0xffff_ffff => 4,
        _ => 8,
    }
}

fn align_offset(offset: usize) -> usize {
    offset.saturating_add(ALIGNMENT - 1) & !(ALIGNMENT - 1)
}
