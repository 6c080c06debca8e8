//! Evaluates filters on the section.

use std::ops::Range;

use raftsearch_blockfile::{Corruption, Section};
use raftsearch_model::FormatVersion;
use raftsearch_runtime::should_stop;
use smallvec::{SmallVec, smallvec};

use crate::CompiledFilter;
use crate::column::{Column, find_partition_point};
use crate::filter::{Node, is_period_within};
use crate::format::{ColumnDescriptor, Header};
use crate::timestamps::select_tag;
use crate::value::{ColumnKey, Tag};

/// The time to find a column and search its dictionary.
const CONDITION_COST_NS: usize = 200;

/// The metadata columns of one segment.
#[derive(Clone, Debug)]
pub struct ColumnsReader {
    section: Section,
    row_count: u32,
    column_count: u32,
    pub(crate) version: FormatVersion,
}

impl ColumnsReader {
    /// Opens a section that [`crate::ColumnsWriter`] wrote. Reads only its header.
    pub fn open(section: Section) -> Result<Self, Corruption> {
        let Header { version, row_count, column_count } = section.read_value(0)?;
        let version = (u8::try_from(version).ok().and_then(|number| FormatVersion::try_from(number).ok()))
            .ok_or_else(|| section.create_error(format_args!("columns have the unknown format {version}")))?;
        let column_count = u32::try_from(column_count)
            .map_err(|_| section.create_error(format_args!("the column count {column_count} is too large")))?;
        Ok(Self { section, row_count, column_count, version })
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }

    /// Starts loading the cache lines that an evaluation reads first.
    pub fn prefetch(&self) {
        self.section.prefetch(0);
        self.section.prefetch(64);
    }

    /// Starts loading what an evaluation of the first conditions of `filter` on `rows` reads next. It reads what
    /// [`ColumnsReader::prefetch`] loads.
    pub fn prefetch_columns(&self, filter: &CompiledFilter, rows: &Range<u32>) {
        self.prefetch_node(&filter.root, rows, &mut 4);
    }

    fn prefetch_node(&self, node: &Node, rows: &Range<u32>, remaining_conditions: &mut usize) {
        match node {
            Node::Condition { column, values } | Node::Strings { column, values } => {
                *remaining_conditions -= 1;
                if let Ok(Some(column)) = self.find_column(*column) {
                    column.prefetch(values, rows);
                }
            }
            Node::Periods { .. } => {}
            Node::Instants { instant_columns, values, .. } => {
                *remaining_conditions -= 1;
                let columns = instant_columns.iter().filter_map(|&column| self.find_column(column).ok()?);
                columns.for_each(|column| column.prefetch(values, rows));
            }
            Node::Not(node) => self.prefetch_node(node, rows, remaining_conditions),
            Node::And(nodes) | Node::Or(nodes) => {
                for node in nodes {
                    if *remaining_conditions == 0 {
                        return;
                    }
                    self.prefetch_node(node, rows, remaining_conditions);
                }
            }
        }
    }

    /// Overwrites the first `rows.len().div_ceil(64)` words of `mask`, so that bit `i` tells whether row
    /// `rows.start + i` satisfies `filter`. The unused bits of the last word are 0.
    ///
    /// # Panics
    ///
    /// If `mask` is shorter than that.
    pub fn evaluate(&self, filter: &CompiledFilter, rows: Range<u32>, mask: &mut [u64]) -> Result<(), Corruption> {
        self.check_rows(&rows)?;
        self.evaluate_node(&filter.root, &rows, &mut mask[..rows.len().div_ceil(64)])
    }

    /// Returns whether `row` satisfies `filter`. This repeats the dictionary lookups of [`ColumnsReader::evaluate`],
    /// which cost as much as evaluating several hundred adjacent rows.
    pub fn matches(&self, filter: &CompiledFilter, row: u32) -> Result<bool, Corruption> {
        let mut mask = [0];
        self.evaluate(filter, row..row.saturating_add(1), &mut mask)?;
        Ok(mask[0] != 0)
    }

    pub(crate) fn check_rows(&self, rows: &Range<u32>) -> Result<(), Corruption> {
        if rows.start > rows.end || rows.end > self.row_count {
            return Err(self.section.create_error(format_args!("rows {rows:?} exceed the {} rows", self.row_count)));
        }
        Ok(())
    }

    fn evaluate_node(&self, node: &Node, rows: &Range<u32>, mask: &mut [u64]) -> Result<(), Corruption> {
        mask.fill(0);
        match node {
            Node::Instants { column, instant_columns, values } => {
                self.mark_instants(*column, instant_columns, values, rows, mask)?;
            }
            Node::Periods { column, days } => {
                let Some(column) = self.find_column(*column)? else { return Ok(()) };
                column.mark_tested_rows(&select_tag(Tag::String), |value| is_period_within(value, days), rows, mask)?;
            }
            Node::Strings { column, values } => self.mark_strings(*column, values, rows, mask)?,
            Node::Condition { column, values } => {
                let Some(column) = self.find_column(*column)? else { return Ok(()) };
                column.mark_rows(values, rows, mask)?;
            }
            Node::Not(node) => {
                self.evaluate_node(node, rows, mask)?;
                invert_mask(mask, rows.len());
            }
            Node::And(nodes) => {
                invert_mask(mask, rows.len());
                self.combine_nodes(nodes, rows, mask, |left, right| left & right)?;
            }
            Node::Or(nodes) => self.combine_nodes(nodes, rows, mask, |left, right| left | right)?,
        }
        Ok(())
    }

    fn combine_nodes(
        &self,
        nodes: &[Node],
        rows: &Range<u32>,
        mask: &mut [u64],
        combine: impl Fn(u64, u64) -> u64,
    ) -> Result<(), Corruption> {
        let mut operand: SmallVec<[u64; 16]> = smallvec![0; mask.len()];
        for node in nodes.iter().take_while(|_| !should_stop(rows.len() / 4 + CONDITION_COST_NS)) {
            self.evaluate_node(node, rows, &mut operand)?;
            mask.iter_mut().zip(&operand).for_each(|(word, &other)| *word = combine(*word, other));
        }
        Ok(())
    }

    pub(crate) fn find_column(&self, key: ColumnKey) -> Result<Option<Column<'_>>, Corruption> {
        let hash = key.get_stored_hash(self.version);
        let locate = |index: u32| size_of::<Header>() + index as usize * size_of::<ColumnDescriptor>();
        let index = find_partition_point(0..self.column_count, |index| {
            Ok(self.section.read_value::<u64>(locate(index))? < hash)
        })?;
        if index == self.column_count {
            return Ok(None);
        }
        let descriptor: ColumnDescriptor = self.section.read_value(locate(index))?;
        (descriptor.key == hash).then(|| Column::open(&self.section, descriptor, self.row_count)).transpose()
    }
}

/// Inverts the first `bit_count` bits of `mask`, whose other bits are 0.
fn invert_mask(mask: &mut [u64], bit_count: usize) {
    mask.iter_mut().for_each(|word| *word = !*word);
    if let Some(last) = mask.last_mut() {
        *last &= u64::MAX >> (bit_count.wrapping_neg() % 64);
    }
}
