//! Reads one column.

use std::ops::Range;

use raftsearch_blockfile::{Corruption, Section, prefetch};
use raftsearch_runtime::should_stop;
use smallvec::SmallVec;

use crate::filter::ValueSet;
use crate::format::{ColumnDescriptor, ColumnLayout};
use crate::scan::{mark_bitmap, mark_rows};

/// The ordinals of fewer rows lie in about as few cache lines as their bits.
const MIN_BITMAP_RANGE_ROWS: usize = 256;
/// The values that are searched in a dictionary together.
const SEARCH_BATCH_POINTS: usize = 64;
/// The time to search a dictionary for one value, and to read and test one value.
const SEARCH_COST_NS: usize = 500;
const VALUE_COST_NS: usize = 200;

/// Ascending, disjoint, non-empty ranges of ordinals.
pub(crate) type OrdinalRanges = SmallVec<[Range<u32>; 4]>;

/// An array of ordinals.
pub(crate) enum Ordinals<'a> {
    U8(&'a [u8]),
    U16(&'a [u16]),
    U32(&'a [u32]),
}

impl Ordinals<'_> {
    fn len(&self) -> usize {
        match self {
            Self::U8(ordinals) => ordinals.len(),
            Self::U16(ordinals) => ordinals.len(),
            Self::U32(ordinals) => ordinals.len(),
        }
    }

    #[inline]
    pub(crate) fn get(&self, index: usize) -> u32 {
        match self {
            Self::U8(ordinals) => ordinals[index].into(),
            Self::U16(ordinals) => ordinals[index].into(),
            Self::U32(ordinals) => ordinals[index],
        }
    }
}

/// The values of a range of rows.
pub(crate) struct Entries<'a> {
    /// The row of each ordinal, or `None` if there is exactly one ordinal per row.
    pub(crate) rows: Option<&'a [u32]>,
    pub(crate) ordinals: Ordinals<'a>,
}

impl Entries<'_> {
    /// Calls `visit` with each ordinal of each row `first_row + i` for which bit `i` of `mask` is set.
    pub(crate) fn visit_selected(&self, first_row: u32, mask: &[u64], mut visit: impl FnMut(u32)) {
        let mut visit_entry = |index: usize| {
            let ordinal = self.ordinals.get(index);
            if ordinal != 0 {
                visit(ordinal);
            }
        };
        match self.rows {
            None => {
                // The compiler does not inline the nested closures of `iterate_set_bits`.
                for (word_index, mut word) in mask.iter().copied().enumerate().take_while(|_| !should_stop(64)) {
                    while word != 0 {
                        visit_entry(word_index * 64 + word.trailing_zeros() as usize);
                        word &= word - 1;
                    }
                }
            }
            Some(rows) => {
                let is_selected = |bit: u32| mask[bit as usize / 64] >> (bit % 64) & 1 != 0;
                let indexes = (0..rows.len()).take_while(|_| !should_stop(2));
                indexes.filter(|&index| is_selected(rows[index] - first_row)).for_each(visit_entry);
            }
        }
    }
}

/// Returns the indexes of the set bits of `mask`, in ascending order.
pub(crate) fn iterate_set_bits(mask: &[u64]) -> impl Iterator<Item = usize> {
    mask.iter().enumerate().flat_map(|(word_index, &word)| {
        let remainders = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
        remainders.take_while(|&word| word != 0).map(move |word| word_index * 64 + word.trailing_zeros() as usize)
    })
}

pub(crate) struct Column<'a> {
    section: &'a Section,
    descriptor: ColumnDescriptor,
    layout: ColumnLayout,
}

impl<'a> Column<'a> {
    pub(crate) fn open(section: &'a Section, descriptor: ColumnDescriptor, row_count: u32) -> Result<Self, Corruption> {
        let layout = descriptor.compute_layout(row_count);
        if layout.end > section.len() || descriptor.value_count == u32::MAX {
            return Err(section.create_error(format_args!("column {descriptor:?} does not fit")));
        }
        Ok(Self { section, descriptor, layout })
    }

    pub(crate) fn get_value_count(&self) -> u32 {
        self.descriptor.value_count
    }

    /// Starts loading a small dictionary and the first ordinals of `rows` in a dense column, or the first bits of `values`.
    pub(crate) fn prefetch(&self, values: &ValueSet, rows: &Range<u32>) {
        if self.uses_bitmaps(rows) {
            for ordinal in self.find_ordinals(values).into_iter().flatten().flatten() {
                let start = self.layout.get_bitmap_offset(ordinal) + rows.start as usize / 8;
                (0..rows.len() / 8 + 63).step_by(64).take(12).for_each(|offset| self.section.prefetch(start + offset));
            }
            return;
        }
        self.section.prefetch(self.layout.offsets_start);
        self.section.prefetch(self.layout.rows_start.wrapping_sub(1));
        let start = self.layout.ordinals_start.wrapping_add(rows.start as usize * self.layout.ordinal_width);
        for offset in (0..rows.len() * self.layout.ordinal_width + 63).step_by(64).take(4) {
            self.section.prefetch(start.wrapping_add(offset));
        }
    }

    /// Returns the encoded value of `ordinal`, which is not 0.
    pub(crate) fn read_value(&self, ordinal: u32) -> Result<&'a [u8], Corruption> {
        let width = self.layout.offset_width;
        let offsets = self.section.read(self.layout.offsets_start + (ordinal as usize - 1) * width, 2 * width)?;
        let decode = |bytes: &[u8]| bytes.iter().rev().fold(0, |offset, &byte| offset << 8 | usize::from(byte));
        let (start, end) = (decode(&offsets[..width]), decode(&offsets[width..]));
        self.section.read(self.layout.dictionary_start.saturating_add(start), end.wrapping_sub(start))
    }

    /// Calls `visit` with the value of each of `ordinals`, which are not 0. Their cache misses overlap.
    #[inline]
    pub(crate) fn visit_values(&self, ordinals: &[u32], mut visit: impl FnMut(&'a [u8])) -> Result<(), Corruption> {
        let mut values = [&[][..]; SEARCH_BATCH_POINTS];
        for batch in ordinals.chunks(values.len()).take_while(|batch| !should_stop(batch.len() * 50)) {
            batch.iter().for_each(|&ordinal| self.prefetch_offset(ordinal));
            for (value, &ordinal) in values.iter_mut().zip(batch) {
                *value = self.read_value(ordinal)?;
                prefetch(*value);
            }
            values[..batch.len()].iter().for_each(|value| visit(value));
        }
        Ok(())
    }

    #[inline]
    fn prefetch_offset(&self, ordinal: u32) {
        self.section.prefetch(self.layout.offsets_start + ordinal as usize * self.layout.offset_width);
    }

    /// Returns the ordinals whose values are in `values`.
    pub(crate) fn find_ordinals(&self, values: &ValueSet) -> Result<OrdinalRanges, Corruption> {
        let mut ranges = OrdinalRanges::new();
        let mut push_range = |range| append_range(&mut ranges, range);
        let value_count = self.descriptor.value_count;
        match values {
            ValueSet::Ranges(ranges) => {
                for range in ranges.iter().take_while(|_| !should_stop(SEARCH_COST_NS)) {
                    push_range(self.find_lower_bound(&range.start)?..self.find_lower_bound(&range.end)?);
                }
            }
            ValueSet::Points(points) if points.len() < value_count as usize => {
                for points in points.chunks(SEARCH_BATCH_POINTS) {
                    if points.len() > 1 && should_stop(points.len() * SEARCH_COST_NS) {
                        break;
                    }
                    for (point, ordinal) in points.iter().zip(self.find_last_not_greater(points)?) {
                        if self.read_value(ordinal)? == point {
                            push_range(ordinal..ordinal + 1);
                        }
                    }
                }
            }
            ValueSet::Points(_) => {
                for ordinal in (1..=value_count).take_while(|_| !should_stop(VALUE_COST_NS)) {
                    if values.contains(self.read_value(ordinal)?) {
                        push_range(ordinal..ordinal + 1);
                    }
                }
            }
        }
        Ok(ranges)
    }

    /// Returns for each of `points` the last ordinal whose value is not greater, or else 1. The binary searches take
    /// their steps together, so that their cache misses overlap.
    fn find_last_not_greater(&self, points: &[Vec<u8>]) -> Result<SmallVec<[u32; 4]>, Corruption> {
        let mut ordinals: SmallVec<[u32; 4]> = SmallVec::from_elem(1, points.len());
        let mut length = self.descriptor.value_count;
        while length > 1 {
            let half = length / 2;
            if points.len() > 1 {
                ordinals.iter().for_each(|ordinal| self.prefetch_offset(ordinal + half));
                ordinals.iter().try_for_each(|ordinal| self.read_value(ordinal + half).map(|value| prefetch(value)))?;
            }
            for (ordinal, point) in ordinals.iter_mut().zip(points) {
                *ordinal += half * u32::from(self.read_value(*ordinal + half)? <= point.as_slice());
            }
            length -= half;
        }
        Ok(ordinals)
    }

    /// Returns the first ordinal whose value is not less than `value`, or the one after the last.
    fn find_lower_bound(&self, value: &[u8]) -> Result<u32, Corruption> {
        find_partition_point(1..self.descriptor.value_count + 1, |ordinal| Ok(self.read_value(ordinal)? < value))
    }

    /// Sets bit `i` of `mask` if row `rows.start + i` has one of `values`. `mask` has just enough words.
    pub(crate) fn mark_rows(&self, values: &ValueSet, rows: &Range<u32>, mask: &mut [u64]) -> Result<(), Corruption> {
        let search_count = if let ValueSet::Points(points) = values { points.len() } else { 1 };
        let value_count = self.descriptor.value_count as usize;
        // Reading the values of a few rows is cheaper than searching a large dictionary.
        if rows.len() * 2 < value_count.min(search_count * value_count.max(1).ilog2() as usize) {
            return self.mark_each_entry(rows, mask, |ordinal| Ok(values.contains(self.read_value(ordinal)?)));
        }
        self.mark_ordinals(self.find_ordinals(values)?, rows, mask)
    }

    /// Like [`Column::mark_rows`], for those of `values` that satisfy `test`.
    pub(crate) fn mark_tested_rows(
        &self,
        values: &ValueSet,
        test: impl Fn(&[u8]) -> bool,
        rows: &Range<u32>,
        mask: &mut [u64],
    ) -> Result<(), Corruption> {
        for range in self.find_ordinals(values)? {
            if range.len() * 2 > rows.len() {
                let is_selected = |ordinal| Ok(range.contains(&ordinal) && test(self.read_value(ordinal)?));
                self.mark_each_entry(rows, mask, is_selected)?;
                continue;
            }
            let mut selected = OrdinalRanges::new();
            for ordinal in range.take_while(|_| !should_stop(VALUE_COST_NS)) {
                append_range(&mut selected, ordinal..ordinal + u32::from(test(self.read_value(ordinal)?)));
            }
            self.mark_ordinals(selected, rows, mask)?;
        }
        Ok(())
    }

    /// Returns whether no row has two values.
    pub(crate) fn is_dense(&self) -> bool {
        self.descriptor.sparse_entry_count == 0
    }

    fn mark_each_entry(
        &self,
        rows: &Range<u32>,
        mask: &mut [u64],
        is_selected: impl Fn(u32) -> Result<bool, Corruption>,
    ) -> Result<(), Corruption> {
        let entries = self.read_entries(rows)?;
        for index in (0..entries.ordinals.len()).take_while(|_| !should_stop(VALUE_COST_NS)) {
            let ordinal = entries.ordinals.get(index);
            let bit = entries.rows.map_or(index, |entry_rows| (entry_rows[index] - rows.start) as usize);
            mask[bit / 64] |= u64::from(ordinal != 0 && is_selected(ordinal)?) << (bit % 64);
        }
        Ok(())
    }

    #[inline(always)]
    fn mark_ordinals(&self, ranges: OrdinalRanges, rows: &Range<u32>, mask: &mut [u64]) -> Result<(), Corruption> {
        if self.uses_bitmaps(rows) {
            for ordinal in ranges.into_iter().flatten() {
                let offset = self.layout.get_bitmap_offset(ordinal) + rows.start as usize / 64 * size_of::<u64>();
                mark_bitmap(self.section.read_slice(offset, mask.len() + 1)?, rows, mask);
            }
        } else if !ranges.is_empty() {
            mark_rows(&self.read_entries(rows)?, &ranges, rows.start, mask);
        }
        Ok(())
    }

    fn uses_bitmaps(&self, rows: &Range<u32>) -> bool {
        self.layout.bitmap_word_count > 0 && rows.len() >= MIN_BITMAP_RANGE_ROWS
    }

    /// Returns the values of `rows`, which lie within the section's rows.
    pub(crate) fn read_entries(&self, rows: &Range<u32>) -> Result<Entries<'a>, Corruption> {
        let entry_count = self.descriptor.sparse_entry_count;
        if entry_count == 0 {
            return Ok(Entries { rows: None, ordinals: self.read_ordinals(rows)? });
        }
        let locate_row = |entry: u32| self.layout.rows_start + entry as usize * size_of::<u32>();
        let find_first_entry = |first: u32, row: u32| {
            find_partition_point(first..entry_count, |entry| {
                Ok(self.section.read_value::<u32>(locate_row(entry))? < row)
            })
        };
        let start = find_first_entry(0, rows.start)?;
        let entries = start..find_first_entry(start, rows.end)?;
        let entry_rows = self.section.read_slice::<u32>(locate_row(start), entries.len())?;
        if !entry_rows.iter().fold(true, |is_valid, row| is_valid & rows.contains(row)) {
            return Err(self.section.create_error("the rows of a sparse column are not sorted"));
        }
        Ok(Entries { rows: Some(entry_rows), ordinals: self.read_ordinals(&entries)? })
    }

    fn read_ordinals(&self, indexes: &Range<u32>) -> Result<Ordinals<'a>, Corruption> {
        let offset = self.layout.ordinals_start + indexes.start as usize * self.layout.ordinal_width;
        Ok(match self.layout.ordinal_width {
            1 => Ordinals::U8(self.section.read(offset, indexes.len())?),
            2 => Ordinals::U16(self.section.read_slice(offset, indexes.len())?),
            _ => Ordinals::U32(self.section.read_slice(offset, indexes.len())?),
        })
    }
}

#[inline(always)]
fn append_range(ranges: &mut OrdinalRanges, range: Range<u32>) {
    match ranges.last_mut() {
        _ if range.is_empty() => {}
        Some(last) if last.end == range.start => last.end = range.end,
        _ => ranges.push(range),
    }
}

/// Returns the first index of `range` for which the fallible `is_before` is false.
#[inline]
pub fn find_partition_point(
    mut range: Range<u32>,
    mut is_before: impl FnMut(u32) -> Result<bool, Corruption>,
) -> Result<u32, Corruption> {
    while range.start < range.end {
        let middle = range.start.midpoint(range.end);
        if is_before(middle)? {
            range.start = middle + 1;
        } else {
            range.end = middle;
        }
    }
    Ok(range.start)
}
