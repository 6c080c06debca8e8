//! Counts the rows that have each value of a key.

use std::cmp::Reverse;
use std::ops::Range;

use raftsearch_blockfile::Corruption;
use raftsearch_model::Scalar;
use raftsearch_model::limits::{MAX_FACET_BYTES, MAX_FACET_VALUES};
use raftsearch_runtime::should_stop;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::value::{ColumnKey, Tag, decode_scalar};
use crate::value_counts::ValueCounts;
use crate::{ColumnsReader, ParsedRow};

/// The time to count one value.
const VALUE_COST_NS: usize = 200;

/// A metadata key whose values are counted.
#[derive(Clone, Copy, Debug)]
pub struct FacetKey(ColumnKey);

impl FacetKey {
    /// Returns the key with the dotted `path`.
    pub fn new(path: &str) -> Self {
        Self(ColumnKey::ROOT.join_path(path))
    }
}

/// The number of rows that have each value. A row counts once for each distinct scalar, and objects are not counted.
/// It stops growing once it exceeds [`MAX_FACET_VALUES`] or [`MAX_FACET_BYTES`], and so does any sum that includes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FacetCounts {
    counts: ValueCounts,
    /// The bytes of the distinct values.
    byte_count: usize,
}

impl FacetCounts {
    /// Counts the values of `key` in `row`.
    pub fn add_parsed_row(&mut self, key: FacetKey, row: &ParsedRow) {
        if should_stop(row.get_heap_bytes()) {
            return;
        }
        let mut values: SmallVec<[&[u8]; 4]> =
            row.iterate_entries().filter(|&(column, _)| column == key.0.hash).map(|(_, value)| value).collect();
        values.sort_unstable();
        values.dedup();
        values.into_iter().take_while(|_| !should_stop(VALUE_COST_NS)).for_each(|value| self.add_value(value, 1));
    }

    /// Counts the values of `key` in each row `rows.start + i` for which bit `i` of `mask` is set.
    pub fn add_rows(
        &mut self,
        key: FacetKey,
        reader: &ColumnsReader,
        rows: Range<u32>,
        mask: &[u64],
    ) -> Result<(), Corruption> {
        reader.check_rows(&rows)?;
        let Some(column) = reader.find_column(key.0)?.filter(|_| !should_stop(rows.len())) else { return Ok(()) };
        let mut ordinals = Vec::new();
        column.read_entries(&rows)?.visit_selected(rows.start, mask, |ordinal| ordinals.push(ordinal));
        if ordinals.len() < column.get_value_count() as usize {
            return ordinals
                .into_iter()
                .take_while(|_| !should_stop(VALUE_COST_NS))
                .try_for_each(|ordinal| column.read_value(ordinal).map(|value| self.add_value(value, 1)));
        }
        let mut counts = vec![0; column.get_value_count() as usize + 1];
        for &ordinal in ordinals.chunks(1 << 16).take_while(|batch| !should_stop(batch.len())).flatten() {
            let count = counts.get_mut(ordinal as usize);
            *count.ok_or_else(|| Corruption::new(format!("ordinal {ordinal} exceeds its dictionary")))? += 1;
        }
        for (ordinal, count) in
            (0..).zip(counts).filter(|&(_, count)| count > 0).take_while(|_| !should_stop(VALUE_COST_NS))
        {
            self.add_value(column.read_value(ordinal)?, count);
        }
        Ok(())
    }

    /// Adds the counts of other rows.
    pub fn add_counts(&mut self, other: &Self) {
        other
            .counts
            .iter()
            .take_while(|_| !should_stop(VALUE_COST_NS))
            .for_each(|(value, count)| self.add_value(value, count));
    }

    /// Returns the `limit` most frequent values, with ties in ascending order of value, or `None` if the values
    /// exceed a limit.
    pub fn select_most_frequent(&self, limit: usize) -> Option<Vec<(Scalar, u64)>> {
        if self.exceeds_limits() || should_stop(self.counts.len() * 20) {
            return None;
        }
        let mut counts: Vec<_> = self.counts.iter().map(|(value, count)| (Reverse(count), value)).collect();
        if limit < counts.len() {
            counts.select_nth_unstable(limit);
            counts.truncate(limit);
        }
        counts.sort_unstable();
        Some(counts.into_iter().filter_map(|(Reverse(count), value)| Some((decode_scalar(value)?, count))).collect())
    }

    /// Returns about how much memory the counts take.
    pub fn estimate_byte_count(&self) -> usize {
        size_of::<Self>() + self.counts.get_heap_bytes()
    }

    fn exceeds_limits(&self) -> bool {
        self.counts.len() > MAX_FACET_VALUES || self.byte_count > MAX_FACET_BYTES
    }

    pub(crate) fn add_value(&mut self, value: &[u8], count: u64) {
        if let Some(total) = self.counts.find_count(value) {
            *total += count;
        } else if value != [Tag::Container as u8] && !self.exceeds_limits() {
            self.byte_count += value.len();
            self.counts.push(value, count);
        }
    }
}
