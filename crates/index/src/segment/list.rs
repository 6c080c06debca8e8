//! Posting lists with token positions.
//!
//! A term that occurs once in its partition is stored in its dictionary entry. Any other list is:
//!
//! ```text
//! varint posting count
//! u8 maximum frequency, u8 minimum length / frequency      if the list is long
//! postings
//! bitmap of the rows                                       if the list is dense
//! varint 2 * position bytes + (1 if a frequency is saturated)
//! varint count, then (u16 row, u32 frequency) pairs        if a frequency is saturated
//! for each posting, the differences of its positions as varints
//! ```

use bytemuck::{Pod, Zeroable};
use raftsearch_blockfile::{Corruption, Section};

use super::format::Partition;
use super::varint::{MAX_VARINT_BYTES, skip_varints, take_varint};
use crate::posting::{MAX_PARTITION_ROWS, Posting, SATURATED_FREQUENCY};

/// In a list reference: the other bits are, from the low ones, a length class (5), a row (14) and a position (12).
const INLINE_FLAG: u32 = 1 << 31;
const INLINE_POSITION_SHIFT: u32 = 19;
const INLINE_POSITION_LIMIT: u32 = 1 << 12;
/// A list of this many postings has a score bound.
pub(super) const LONG_LIST_POSTINGS: usize = 16;

/// Returns the 64-bit words of the bitmap of a list: 0 unless the bitmap is much faster to intersect and probe.
#[inline]
pub(super) fn get_bitmap_word_count(posting_count: usize, row_count: u32) -> usize {
    let is_dense = posting_count >= 32 && posting_count * 24 >= row_count as usize;
    if is_dense { row_count.div_ceil(64) as usize } else { 0 }
}

/// Bounds the scores of a list under any statistics.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ImpactBound {
    /// The largest [`Posting::get_frequency`].
    pub max_frequency: u8,
    /// At most the smallest document length divided by [`Posting::get_frequency`].
    pub min_length_per_occurrence: u8,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct ExactFrequency {
    pub row: u16,
    pub frequency: u32,
}

/// The positions of one posting.
#[derive(Clone, Copy)]
pub(crate) struct Positions<'a>(pub &'a [u8]);

impl Positions<'_> {
    /// Returns the positions in ascending order.
    pub fn decode(mut self) -> impl Iterator<Item = u32> {
        let mut position = 0u32;
        std::iter::from_fn(move || {
            position = position.wrapping_add(take_varint(&mut self.0)?);
            Some(position)
        })
    }
}

/// Returns the reference of a list of one occurrence, unless `position` is too large for it.
#[inline]
pub(crate) fn encode_inline_list(row: u32, length_class: u32, position: u32) -> Option<u32> {
    (position < INLINE_POSITION_LIMIT)
        .then_some(INLINE_FLAG | position << INLINE_POSITION_SHIFT | row << 5 | length_class)
}

/// Returns the inline `reference` with another `row`.
#[inline]
pub(crate) fn replace_inline_row(reference: u32, row: u32) -> u32 {
    reference & !((MAX_PARTITION_ROWS - 1) << 5) | row << 5
}

/// The postings of one term in one partition, including those of deleted rows.
#[derive(Clone, Copy)]
pub(crate) enum PostingList<'a> {
    /// One occurrence.
    Inline { posting: Posting, position: u32 },
    /// A list in the postings section.
    Stored(StoredList<'a>),
}

/// See [`PostingList::Stored`].
#[derive(Clone, Copy)]
pub(crate) struct StoredList<'a> {
    pub(super) postings: &'a [Posting],
    bitmap: &'a [[u8; 8]],
    bound: Option<ImpactBound>,
    section: &'a Section,
    /// The offset of what follows the bitmap.
    tail_offset: usize,
}

/// Returns the offset of the list at `reference` in the postings section. It is meaningless for an inline list.
#[inline]
fn get_list_offset(partition: &Partition, reference: u32) -> usize {
    let lists_offset = partition.dictionary_offset.wrapping_sub(partition.lists_length.into());
    lists_offset.wrapping_add(reference.into()).wrapping_sub(1) as usize
}

/// Returns the bytes of all lists of `partition`.
pub(crate) fn read_all_lists<'a>(section: &'a Section, partition: &Partition) -> Result<&'a [u8], Corruption> {
    section.read(get_list_offset(partition, 1), partition.lists_length as usize)
}

/// Starts loading the list at `reference`.
#[inline]
pub(super) fn prefetch_list(section: &Section, partition: &Partition, reference: u32) {
    if reference & INLINE_FLAG == 0 {
        section.prefetch(get_list_offset(partition, reference));
    }
}

impl<'a> PostingList<'a> {
    /// Returns the list at `reference` if it is inline.
    #[inline]
    pub fn decode_inline(reference: u32) -> Option<Self> {
        let posting = Posting::new((reference >> 5) % MAX_PARTITION_ROWS, 1, reference % 32);
        let position = (reference >> INLINE_POSITION_SHIFT) % INLINE_POSITION_LIMIT;
        (reference & INLINE_FLAG != 0).then_some(Self::Inline { posting, position })
    }

    /// Returns the list at `reference` among those of `partition` in the postings `section`.
    #[inline(always)]
    pub fn read(section: &'a Section, partition: &Partition, reference: u32) -> Result<Self, Corruption> {
        if let Some(list) = Self::decode_inline(reference) {
            return Ok(list);
        }
        // A list has more than three bytes, and its count at most three.
        let offset = get_list_offset(partition, reference);
        let mut rest = section.read(offset, 3)?;
        let count =
            take_varint(&mut rest).ok_or_else(|| section.create_error("a posting count is malformed"))? as usize;
        let offset = offset + 3 - rest.len();
        let bound_length = if count >= LONG_LIST_POSTINGS { size_of::<ImpactBound>() } else { 0 };
        let bitmap_start = bound_length + count * size_of::<Posting>();
        let length = bitmap_start + get_bitmap_word_count(count, partition.row_count) * 8;
        let bytes = section.read(offset, length)?;
        Ok(Self::Stored(StoredList {
            postings: bytemuck::cast_slice(&bytes[bound_length..bitmap_start]),
            bitmap: bytes[bitmap_start..].as_chunks().0,
            bound: bytemuck::try_pod_read_unaligned(&bytes[..bound_length]).ok(),
            section,
            tail_offset: offset + length,
        }))
    }

    /// Returns the postings in ascending row order.
    #[inline]
    pub fn get_postings(&self) -> &[Posting] {
        match self {
            Self::Inline { posting, .. } => std::slice::from_ref(posting),
            Self::Stored(list) => list.postings,
        }
    }

    /// Returns the little-endian words of the bitmap of the rows, or nothing if the list is sparse.
    #[inline]
    pub fn get_bitmap(&self) -> &'a [[u8; 8]] {
        if let Self::Stored(list) = self { list.bitmap } else { &[] }
    }

    /// Returns the bound of a long list.
    #[inline]
    pub fn get_bound(&self) -> Option<ImpactBound> {
        if let Self::Stored(list) = self { list.bound } else { None }
    }

    /// Returns the exact term frequency of one of this list's postings.
    #[inline]
    pub fn read_frequency(&self, posting: &Posting) -> Result<u32, Corruption> {
        match self {
            Self::Stored(list) if posting.get_frequency() == SATURATED_FREQUENCY => {
                list.get_frequency(list.read_tail()?.0, posting)
            }
            _ => Ok(posting.get_frequency()),
        }
    }

    /// Calls `visit(posting, exact frequency, positions)` for each posting in ascending row order.
    #[inline]
    pub fn visit_positions(&self, mut visit: impl FnMut(&Posting, u32, Positions<'_>)) -> Result<(), Corruption> {
        let list = match self {
            Self::Inline { posting, position } => {
                let bytes = [*position as u8 | u8::from(*position >= 0x80) << 7, (position >> 7) as u8];
                visit(posting, 1, Positions(&bytes[..1 + usize::from(*position >= 0x80)]));
                return Ok(());
            }
            Self::Stored(list) => list,
        };
        let (exact_frequencies, mut positions) = list.read_tail()?;
        for posting in list.postings {
            let frequency = list.get_frequency(exact_frequencies, posting)?;
            let bytes = skip_varints(&mut positions, frequency).ok_or_else(|| list.create_error())?;
            visit(posting, frequency, Positions(bytes));
        }
        Ok(())
    }
}

impl<'a> StoredList<'a> {
    /// Returns the exact frequencies and the position bytes.
    #[inline]
    pub(super) fn read_tail(&self) -> Result<(&'a [ExactFrequency], &'a [u8]), Corruption> {
        // A dictionary follows the last list, so the read stays inside the section.
        let header = self.section.read(self.tail_offset, 2 * MAX_VARINT_BYTES)?;
        let mut rest = header;
        let first = take_varint(&mut rest).ok_or_else(|| self.create_error())?;
        let count = if first % 2 == 1 { take_varint(&mut rest).ok_or_else(|| self.create_error())? } else { 0 };
        let frequencies_length = count as usize * size_of::<ExactFrequency>();
        let offset = self.tail_offset + header.len() - rest.len();
        let bytes = self.section.read(offset, frequencies_length + first as usize / 2)?;
        Ok((bytemuck::cast_slice(&bytes[..frequencies_length]), &bytes[frequencies_length..]))
    }

    /// Returns the exact term frequency of `posting`, given the list's exact `frequencies`.
    #[inline]
    pub(super) fn get_frequency(&self, frequencies: &[ExactFrequency], posting: &Posting) -> Result<u32, Corruption> {
        if posting.get_frequency() < SATURATED_FREQUENCY {
            return Ok(posting.get_frequency());
        }
        let index = frequencies.binary_search_by_key(&posting.get_row(), |exact| exact.row.into());
        index.map(|index| frequencies[index].frequency).map_err(|_| self.create_error())
    }

    #[cold]
    pub(super) fn create_error(&self) -> Corruption {
        self.section.create_error(format_args!("the positions at offset {} are malformed", self.tail_offset))
    }
}
