//! Posting lists with token positions.
//!
//! A partition is divided into chunks of [`CHUNK_ROWS`] rows, and a posting's row counts from the start of its chunk. A
//! term's postings of all chunks are adjacent, so a search reads them as one stream after one dictionary lookup. A term
//! that occurs once in its partition is stored in its dictionary entry. Any other list is:
//!
//! ```text
//! varint posting count, and an ImpactBound if it is large  in a partition of one chunk
//! u8 count, and a ChunkHeader for each chunk with postings in any other partition
//! postings
//! a bitmap of the rows of each dense chunk
//! varint 2 * position bytes + (1 if a frequency is saturated)
//! varint count, then (u32 row, u32 frequency) pairs        if a frequency is saturated
//! for each posting, the differences of its positions as varints
//! ```

use bytemuck::{Pod, Zeroable};
use raftsearch_blockfile::{Corruption, Section};

use super::format::Partition;
use super::varint::{MAX_VARINT_BYTES, skip_varints, take_varint};
use crate::posting::{CHUNK_ROWS, Posting, SATURATED_FREQUENCY};

/// In a list reference: the other bits are, from the low ones, a length class (5), a row (14 to 20, as the partition
/// needs) and a position.
const INLINE_FLAG: u32 = 1 << 31;
const INLINE_ROW_SHIFT: u32 = 5;
/// A list of this many postings has a score bound.
pub(super) const LONG_LIST_POSTINGS: usize = 16;

/// Describes the postings of one term in one chunk.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct ChunkHeader {
    pub index: u8,
    pub posting_count: u16,
    pub bound: ImpactBound,
}

impl ChunkHeader {
    /// Returns the 64-bit words of the chunk's bitmap: 0 unless the bitmap is much faster to intersect and probe.
    #[inline]
    pub fn get_bitmap_word_count(&self, partition_row_count: u32) -> usize {
        let row_count = partition_row_count.saturating_sub(u32::from(self.index) * CHUNK_ROWS).min(CHUNK_ROWS);
        let is_dense = self.posting_count >= 32 && u32::from(self.posting_count) * 24 >= row_count;
        if is_dense { row_count.div_ceil(64) as usize } else { 0 }
    }
}

/// The postings of one term in one chunk, including those of deleted rows.
#[derive(Clone, Copy)]
pub(crate) struct Chunk<'a> {
    /// The row in the partition from which the postings' rows count. It exists.
    pub first_row: u32,
    /// In ascending row order.
    pub postings: &'a [Posting],
    /// The little-endian words of the bitmap of the rows, or nothing if the postings are sparse.
    pub bitmap: &'a [[u8; 8]],
    /// Only a short list lacks it.
    pub bound: Option<ImpactBound>,
}

/// Bounds the scores of a list under any statistics.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ImpactBound {
    /// The largest [`Posting::get_frequency`], or 0 if no bound is stored.
    pub max_frequency: u8,
    /// At most the smallest document length divided by [`Posting::get_frequency`].
    pub min_length_per_occurrence: u8,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct ExactFrequency {
    pub row: u32,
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

/// The only occurrence of a term in a partition.
#[derive(Clone, Copy)]
pub(crate) struct Occurrence {
    pub row: u32,
    pub length_class: u32,
    pub position: u32,
}

impl Occurrence {
    /// Returns the reference of the list in a partition of `row_count` rows, unless the position is too large for it.
    #[inline]
    pub fn encode(self, row_count: u32) -> Option<u32> {
        let position_shift = get_position_shift(row_count);
        (self.position < INLINE_FLAG >> position_shift)
            .then(|| INLINE_FLAG | self.position << position_shift | self.row << INLINE_ROW_SHIFT | self.length_class)
    }

    /// Reverses [`Occurrence::encode`]. Returns `None` if the list at `reference` is not inline.
    #[inline]
    pub fn decode(reference: u32, row_count: u32) -> Option<Self> {
        let position_shift = get_position_shift(row_count);
        (reference & INLINE_FLAG != 0).then_some(Self {
            row: (reference % (1 << position_shift)) >> INLINE_ROW_SHIFT,
            length_class: reference % (1 << INLINE_ROW_SHIFT),
            position: (reference & !INLINE_FLAG) >> position_shift,
        })
    }

    #[inline]
    pub fn to_posting(self) -> Posting {
        Posting::new(self.row % CHUNK_ROWS, 1, self.length_class)
    }
}

#[inline]
fn get_position_shift(row_count: u32) -> u32 {
    INLINE_ROW_SHIFT + (row_count.max(CHUNK_ROWS) - 1).ilog2() + 1
}

/// The postings of one term in one partition, including those of deleted rows.
#[derive(Clone, Copy)]
pub(crate) enum PostingList<'a> {
    /// One occurrence, whose row exists.
    Inline(Occurrence),
    /// A list in the postings section.
    Stored(StoredList<'a>),
}

/// See [`PostingList::Stored`].
#[derive(Clone, Copy)]
pub(crate) struct StoredList<'a> {
    /// Empty in a partition of one chunk, which `only_header` then describes.
    headers: &'a [ChunkHeader],
    only_header: ChunkHeader,
    postings: &'a [Posting],
    bitmaps: &'a [[u8; 8]],
    row_count: u32,
    section: &'a Section,
    /// The offset of what follows the bitmaps.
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
        let offset = get_list_offset(partition, reference);
        section.prefetch(offset);
        // The rest of a short list, or the chunk headers.
        let header_bytes = partition.row_count.div_ceil(CHUNK_ROWS) as usize * size_of::<ChunkHeader>();
        (0..=header_bytes / 64).for_each(|line| section.prefetch(offset.wrapping_add(48 + line * 64)));
    }
}

impl<'a> PostingList<'a> {
    /// Returns the list at `reference` among those of `partition` in the postings `section`.
    #[inline(always)]
    pub fn read(section: &'a Section, partition: &Partition, reference: u32) -> Result<Self, Corruption> {
        let (offset, row_count) = (get_list_offset(partition, reference), partition.row_count);
        let create_error = || section.create_error(format_args!("the posting list {reference:#x} is malformed"));
        if let Some(occurrence) = Occurrence::decode(reference, row_count) {
            return if occurrence.row < row_count { Ok(Self::Inline(occurrence)) } else { Err(create_error()) };
        }
        // A list has at least five bytes, and its count and bound at most five.
        let mut rest = section.read(offset, 5)?;
        let (mut headers, mut only_header): (&[ChunkHeader], _) = (&[], ChunkHeader::zeroed());
        let (mut posting_count, mut word_count) = (0, 0);
        let postings_offset = if row_count > CHUNK_ROWS {
            headers = section.read_slice(offset + 1, rest[0].into())?;
            for header in headers {
                posting_count += usize::from(header.posting_count);
                word_count += header.get_bitmap_word_count(row_count);
            }
            if headers
                .iter()
                .map(|header| u32::from(header.index))
                .max()
                .is_none_or(|last| last * CHUNK_ROWS >= row_count)
            {
                return Err(create_error());
            }
            offset + 1 + size_of_val(headers)
        } else {
            only_header.posting_count = take_varint(&mut rest).ok_or_else(create_error)? as u16;
            (posting_count, word_count) =
                (only_header.posting_count.into(), only_header.get_bitmap_word_count(row_count));
            if posting_count >= LONG_LIST_POSTINGS {
                let bytes = rest.split_off(..size_of::<ImpactBound>()).ok_or_else(create_error)?;
                only_header.bound = bytemuck::pod_read_unaligned(bytes);
            }
            offset + 5 - rest.len()
        };
        let postings_length = posting_count * size_of::<Posting>();
        let bytes = section.read(postings_offset, postings_length + word_count * 8)?;
        Ok(Self::Stored(StoredList {
            headers,
            only_header,
            postings: bytemuck::cast_slice(&bytes[..postings_length]),
            bitmaps: bytes[postings_length..].as_chunks().0,
            row_count,
            section,
            tail_offset: postings_offset + bytes.len(),
        }))
    }

    /// Returns the number of postings.
    #[inline]
    pub fn count_postings(&self) -> usize {
        if let Self::Stored(list) = self { list.postings.len() } else { 1 }
    }

    /// Calls `visit(row in the partition, posting)` for each posting in ascending row order, until it fails.
    #[inline(always)]
    pub fn visit_postings<E>(&self, mut visit: impl FnMut(u32, &Posting) -> Result<(), E>) -> Result<(), E> {
        match self {
            Self::Inline(occurrence) => visit(occurrence.row, &occurrence.to_posting()),
            Self::Stored(list) => {
                for chunk in list.iterate_chunks() {
                    for posting in chunk.postings {
                        visit(chunk.first_row + posting.get_row(), posting)?;
                    }
                }
                Ok(())
            }
        }
    }

    /// Returns the exact term frequency of this list's `posting` of `row`.
    #[inline]
    pub fn read_frequency(&self, row: u32, posting: &Posting) -> Result<u32, Corruption> {
        match self {
            Self::Stored(list) if posting.get_frequency() == SATURATED_FREQUENCY => {
                list.get_frequency(list.read_tail()?.0, row, posting)
            }
            _ => Ok(posting.get_frequency()),
        }
    }

    /// Calls `visit(row in the partition, exact frequency, positions)` for each row that `is_selected`, in ascending
    /// order. The positions of the rows between two such are skipped together.
    #[inline]
    pub fn visit_positions(
        &self,
        is_selected: impl Fn(u32) -> bool,
        mut visit: impl FnMut(u32, u32, Positions<'_>),
    ) -> Result<(), Corruption> {
        let list = match self {
            &Self::Inline(Occurrence { row, position, .. }) => {
                let bytes = [position as u8 | u8::from(position >= 0x80) << 7, (position >> 7) as u8];
                if is_selected(row) {
                    visit(row, 1, Positions(&bytes[..1 + usize::from(position >= 0x80)]));
                }
                return Ok(());
            }
            Self::Stored(list) => list,
        };
        let (exact_frequencies, mut positions) = list.read_tail()?;
        let mut skipped_count = 0u32;
        self.visit_postings(
            #[inline(always)]
            |row, posting| {
                let frequency = list.get_frequency(exact_frequencies, row, posting)?;
                if !is_selected(row) {
                    skipped_count = skipped_count.wrapping_add(frequency);
                    return Ok(());
                }
                let skipped = skip_varints(&mut positions, std::mem::take(&mut skipped_count));
                let bytes = skipped.and_then(|_| skip_varints(&mut positions, frequency));
                visit(row, frequency, Positions(bytes.ok_or_else(|| list.create_error())?));
                Ok(())
            },
        )
    }
}

impl<'a> StoredList<'a> {
    /// Returns the chunks that have postings, in ascending order.
    #[inline(always)]
    pub fn iterate_chunks(&self) -> impl Iterator<Item = Chunk<'a>> {
        let headers = if self.headers.is_empty() { std::slice::from_ref(&self.only_header) } else { self.headers };
        let (mut later_postings, mut later_bitmaps) = (self.postings, self.bitmaps);
        headers.iter().map(move |header| {
            // The file may change after `read`, so the lengths are checked again.
            let postings = later_postings.split_off(..header.posting_count.into()).unwrap_or_default();
            let bitmap = later_bitmaps.split_off(..header.get_bitmap_word_count(self.row_count)).unwrap_or_default();
            let first_row = u32::from(header.index).min((self.row_count - 1) / CHUNK_ROWS) * CHUNK_ROWS;
            Chunk { first_row, postings, bitmap, bound: Some(header.bound).filter(|bound| bound.max_frequency > 0) }
        })
    }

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

    /// Returns the exact term frequency of the `posting` of `row`, given the list's exact `frequencies`.
    #[inline]
    pub(super) fn get_frequency(
        &self,
        frequencies: &[ExactFrequency],
        row: u32,
        posting: &Posting,
    ) -> Result<u32, Corruption> {
        if posting.get_frequency() < SATURATED_FREQUENCY {
            return Ok(posting.get_frequency());
        }
        let index = frequencies.binary_search_by_key(&row, |exact| exact.row);
        index.map(|index| frequencies[index].frequency).map_err(|_| self.create_error())
    }

    #[cold]
    pub(super) fn create_error(&self) -> Corruption {
        self.section.create_error(format_args!("the positions at offset {} are malformed", self.tail_offset))
    }
}
