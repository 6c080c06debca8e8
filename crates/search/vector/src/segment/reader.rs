//! Reads the section.

use std::ops::Range;

use raftsearch_blockfile::{Corruption, Priority, Section, prefetch, prefetch_lines};
use raftsearch_model::{FormatVersion, VectorSlice};

use super::format::{
    Footer, GROUP_ROWS, Layout, ListLocation, ListRecord, Partition, PartitionKind, encode_metric, get_row_bytes,
};
use crate::kernels::{BLOCK_ROWS, CodeWidth, LINE_BYTES, Line};
use crate::lists::{Lists, count_low_slices};
use crate::space::VectorSpace;

/// Up to this size, one read of all vectors of a range costs less than that of its codes and then of some vectors.
const MAX_EXACTLY_SCORED_BYTES: usize = 96 << 10;

/// The vectors of a segment, read from its section on demand.
// The fields that every search reads come first, to share two cache lines.
#[repr(C, align(64))]
pub struct SegmentVectors {
    section: Section,
    space: VectorSpace,
    row_count: u32,
    version: FormatVersion,
    /// The kind of all rows if there is only one partition, which saves a search one cache miss.
    only_kind: Option<PartitionKind>,
    layout: Layout,
    /// Their `end_row` increases strictly, up to `row_count`.
    partitions: Box<[Partition]>,
}

impl SegmentVectors {
    /// Opens a section that a [`crate::SegmentVectorsWriter`] wrote for `space`. Reads only its footer and partitions.
    pub fn open(space: VectorSpace, section: Section) -> Result<Self, Corruption> {
        let footer_offset = section.len().saturating_sub(size_of::<Footer>());
        let footer: Footer = section.read_value(footer_offset)?;
        let check_field = |name: &str, actual: usize, expected: usize| match actual == expected {
            true => Ok(()),
            false => Err(section.create_error(format_args!("vector {name} is {actual}, expected {expected}"))),
        };
        let Some(version) = u8::try_from(footer.version).ok().and_then(|number| number.try_into().ok()) else {
            let (actual, latest) = (footer.version, FormatVersion::LATEST as u32);
            return Err(section.create_error(format_args!("vector format version is {actual}, expected 1 to {latest}")));
        };
        check_field("dimensions", footer.dimensions as usize, space.dimensions)?;
        check_field("metric tag", footer.metric_tag as usize, encode_metric(&space) as usize)?;

        let partition_count = footer.partition_count as usize;
        let partitions_offset = footer_offset.saturating_sub(partition_count * size_of::<Partition>());
        let partitions: Box<[Partition]> = section.read_slice(partitions_offset, partition_count)?.into();
        let block_count = (footer.row_count as usize).div_ceil(BLOCK_ROWS);
        let is_listed = |partition: &&Partition| PartitionKind::decode(partition.kind_tag) == PartitionKind::Lists;
        let record_count = partitions.iter().filter(is_listed).count();
        let records_offset = partitions_offset.saturating_sub(record_count * size_of::<ListRecord>());
        let records: &[ListRecord] = section.read_slice(records_offset, record_count)?;
        let (mut start_row, mut remaining_records) = (0, records.iter());
        for partition in &partitions {
            let record = if is_listed(&partition) { remaining_records.next() } else { None };
            let row_count = partition.end_row.saturating_sub(start_row);
            let is_kind_valid = match PartitionKind::decode(record.map_or(partition.kind_tag, |record| record.kind_tag))
            {
                kind if record
                    .is_some_and(|record| !kind.has_scannable_codes() || record.counts.list_count > row_count) =>
                {
                    false
                }
                PartitionKind::Exact => true,
                PartitionKind::Centered(index) if index >= footer.center_count => false,
                kind if kind.has_norms() && (footer.norm_block_count as usize) < block_count => false,
                _ => space.is_quantized(),
            };
            if !is_kind_valid || partition.end_row <= start_row {
                return Err(section.create_error(format_args!("vector {partition:?} at row {start_row} is invalid")));
            }
            start_row = partition.end_row;
        }
        check_field("partition row count", start_row as usize, footer.row_count as usize)?;
        let layout = Layout::new(&space, &footer, &partitions, records);
        check_field("footer offset", footer_offset, layout.footer)?;
        section.slice(0, footer.row_count as usize * get_row_bytes(&space))?.set_priority(Priority::Medium);
        if count_low_slices(space.padded_dimensions) == 0 {
            section
                .slice(layout.two_bit_codes, layout.one_bit_codes - layout.two_bit_codes)?
                .set_priority(Priority::Elevated);
            section.slice(layout.one_bit_codes, layout.norms - layout.one_bit_codes)?.set_priority(Priority::Medium);
        }
        for location in layout.list_locations.iter().filter(|_| version >= FormatVersion::V6) {
            let bodies = location.record.counts.locate_bodies(location.shape);
            section.slice(location.offset + bodies.start, bodies.len())?.set_priority(Priority::Elevated);
        }
        let only_kind = (partitions.len() == 1).then(|| PartitionKind::decode(partitions[0].kind_tag));
        Ok(Self { section, space, layout, row_count: footer.row_count, version, only_kind, partitions })
    }

    /// Starts loading the fields that a search reads.
    #[inline]
    pub fn prefetch_fields(&self) {
        prefetch_lines(self, 3);
    }

    /// Starts loading what adding `rows` to a search reads first. It reads what [`Self::prefetch_fields`] loads.
    #[inline]
    pub fn prefetch_rows(&self, rows: &Range<u32>) {
        if self.only_kind.is_none() {
            prefetch(self.partitions.as_ptr());
            prefetch(self.layout.list_locations.as_ptr());
        }
        self.section.prefetch_verification(self.get_byte_row_offset(rows.start));
        self.section.prefetch_verification(self.layout.two_bit_codes);
    }

    /// Reads what a search of `rows` scans, and returns whether every read succeeded. It is for
    /// [`raftsearch_blockfile::load_in_batches`].
    pub fn read_scanned_parts(&self, mut rows: Range<u32>) -> bool {
        let mut is_loaded = true;
        while !rows.is_empty() && rows.end <= self.row_count {
            let (mut kind, partition_end) = self.find_partition(rows.start);
            let range = rows.start..rows.end.min(partition_end);
            let blocks = range.start as usize / BLOCK_ROWS..(range.end as usize).div_ceil(BLOCK_ROWS);
            rows.start = range.end;
            if self.avoids_byte_rows() && self.is_scored_exactly(kind, &range) {
                range.for_each(|row| is_loaded &= self.read_stored_vector(row).is_ok());
                continue;
            }
            match kind {
                PartitionKind::Lists => is_loaded &= self.read_lists(range.start).map(|lists| kind = lists.1).is_ok(),
                PartitionKind::BytesOnly => range.for_each(|row| is_loaded &= self.read_byte_row(row).is_ok()),
                PartitionKind::Exact => {}
                _ => is_loaded &= self.read_codes(CodeWidth::TwoBits, &blocks).is_ok(),
            }
            if kind.has_norms() {
                is_loaded &= self.read_norms(&blocks).is_ok();
            }
            if let PartitionKind::Centered(index) = kind {
                is_loaded &= self.read_center(index).is_ok();
            }
        }
        is_loaded
    }

    /// Returns whether a [`crate::DocumentRanking`] should search it, because each byte row would be a read of the disk.
    #[inline(always)]
    pub fn avoids_byte_rows(&self) -> bool {
        self.space.is_quantized()
            && count_low_slices(self.space.padded_dimensions) == 0
            && self.section.exceeds_memory()
    }

    /// Returns whether a [`crate::DocumentRanking`] scores all vectors of `rows`, which lie in one partition of `kind`.
    #[inline(always)]
    pub(crate) fn is_scored_exactly(&self, kind: PartitionKind, rows: &Range<u32>) -> bool {
        kind == PartitionKind::BytesOnly || rows.len() * self.space.get_stored_bytes() <= MAX_EXACTLY_SCORED_BYTES
    }

    /// Returns the space of the vectors.
    pub fn get_space(&self) -> VectorSpace {
        self.space
    }

    /// Returns the length of the section.
    pub fn get_byte_count(&self) -> u64 {
        self.section.len() as u64
    }

    /// Returns the number of rows, with or without a vector.
    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }

    /// Returns the vector of `row` as it was written, or `None` if the row has none.
    pub fn get_vector(&self, row: u32) -> Result<Option<VectorSlice<'_>>, Corruption> {
        self.check_rows(&(row..row.saturating_add(1)))?;
        self.read_stored_vector(row).map(|stored| self.space.decode_stored_vector(stored))
    }

    /// Returns a hash of `seed` and the vectors as they were written, without their codes and lists. See
    /// [`Section::compute_hash`].
    pub fn hash_vectors(&self, seed: u64) -> Result<u64, Corruption> {
        (0..self.row_count).step_by(GROUP_ROWS).try_fold(seed, |hash, row| {
            let length = GROUP_ROWS.min((self.row_count - row) as usize) * self.space.get_stored_bytes();
            self.section.slice(self.get_vector_offset(row), length)?.compute_hash(hash)
        })
    }

    #[inline(always)]
    pub(crate) fn check_rows(&self, rows: &Range<u32>) -> Result<(), Corruption> {
        if rows.start < self.row_count && rows.end <= self.row_count {
            return Ok(());
        }
        Err(self.section.create_error(format_args!("rows {rows:?} exceed the vector row count {}", self.row_count)))
    }

    /// Returns the kind and the end of the partition of `row`. This and the following methods take checked rows.
    #[inline(always)]
    pub(crate) fn find_partition(&self, row: u32) -> (PartitionKind, u32) {
        if let Some(kind) = self.only_kind {
            return (kind, self.row_count);
        }
        let partition = self.partitions[self.partitions.partition_point(|partition| partition.end_row <= row)];
        (PartitionKind::decode(partition.kind_tag), partition.end_row)
    }

    /// Returns the input of [`VectorSpace::decode_stored_vector`] for the existing `row`. It reads no component, so the caller can
    /// prefetch many vectors at once.
    #[inline(always)]
    pub fn read_stored_vector(&self, row: u32) -> Result<&[u8], Corruption> {
        self.section.read(self.get_vector_offset(row), self.space.get_stored_bytes())
    }

    #[inline(always)]
    fn get_vector_offset(&self, row: u32) -> usize {
        let row_in_group = row as usize % GROUP_ROWS;
        let group_start = row as usize - row_in_group;
        let group_row_count = GROUP_ROWS.min(self.row_count as usize - group_start);
        group_start * get_row_bytes(&self.space)
            + group_row_count * self.space.padded_dimensions
            + row_in_group * self.space.get_stored_bytes()
    }

    #[inline(always)]
    pub(crate) fn read_byte_row(&self, row: u32) -> Result<&[u8], Corruption> {
        self.section.read(self.get_byte_row_offset(row), self.space.padded_dimensions)
    }

    #[inline(always)]
    fn get_byte_row_offset(&self, row: u32) -> usize {
        let row_in_group = row as usize % GROUP_ROWS;
        (row as usize - row_in_group) * get_row_bytes(&self.space) + row_in_group * self.space.padded_dimensions
    }

    /// `blocks` have codes.
    #[inline(always)]
    pub(crate) fn read_codes(&self, width: CodeWidth, blocks: &Range<usize>) -> Result<&[Line], Corruption> {
        let start = if width == CodeWidth::OneBit { self.layout.one_bit_codes } else { self.layout.two_bit_codes };
        let block_lines = width.get_block_lines(self.space.padded_dimensions);
        let locations = &self.layout.list_locations;
        let earlier_count = locations.partition_point(|lists| lists.rows.end as usize / BLOCK_ROWS <= blocks.start);
        let first_block = blocks.start - locations[..earlier_count].last().map_or(0, |last| last.omitted_block_count);
        self.section.read_slice(start + first_block * block_lines * LINE_BYTES, blocks.len() * block_lines)
    }

    #[inline(always)]
    pub(crate) fn read_norms(&self, blocks: &Range<usize>) -> Result<&[[f32; BLOCK_ROWS]], Corruption> {
        self.section.read_slice(self.layout.norms + blocks.start * size_of::<[f32; BLOCK_ROWS]>(), blocks.len())
    }

    /// Returns the first row, the kind of the byte rows and the lists of the partition of `row`, which has lists.
    /// Those of version 1 are not returned.
    pub(crate) fn read_lists(&self, row: u32) -> Result<(u32, PartitionKind, Option<Lists<'_>>), Corruption> {
        let location = self.locate_lists(row);
        let kind = PartitionKind::decode(location.record.kind_tag);
        let read_lists = || Lists::read(&self.section, location.offset, location.record.counts, location.shape);
        Ok((location.rows.start, kind, (self.version > FormatVersion::V1).then(read_lists).transpose()?))
    }

    fn locate_lists(&self, row: u32) -> &ListLocation {
        let locations = &self.layout.list_locations;
        &locations[locations.partition_point(|location| location.rows.end <= row)]
    }

    /// Returns the rotated center with `index`.
    pub(crate) fn read_center(&self, index: u32) -> Result<&[f32], Corruption> {
        let length = self.space.padded_dimensions;
        self.section.read_slice(self.layout.centers + index as usize * length * size_of::<f32>(), length)
    }
}
