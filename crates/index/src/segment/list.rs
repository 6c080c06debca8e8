//! Posting lists with token positions.
//!
//! A term that occurs once in its partition is stored in its dictionary entry. Any other list is:
//!
//! ```text
//! u16 posting count
//! u8 maximum frequency, u8 minimum length / frequency      if the list is long
//! postings
//! bitmap of the rows                                       if the list is dense
//! varint 2 * position bytes + (1 if a frequency is saturated)
//! varint count, then (u16 row, u32 frequency) pairs        if a frequency is saturated
//! for each posting, the differences of its positions as varints
//! ```

use bytemuck::{Pod, Zeroable};
use raftsearch_blockfile::{Corruption, Section, prefetch};

use super::format::Partition;
use crate::posting::{LENGTH_CLASS_MINIMA, MAX_PARTITION_ROWS, Posting, SATURATED_FREQUENCY};

/// In a list reference: the other bits are, from the low ones, a length class (5), a row (14) and a position (12).
const INLINE_FLAG: u32 = 1 << 31;
const INLINE_POSITION_SHIFT: u32 = 19;
const INLINE_POSITION_LIMIT: u32 = 1 << 12;
/// A list of this many postings has a score bound.
const LONG_LIST_POSTINGS: usize = 16;
const MAX_VARINT_BYTES: usize = 5;

/// Returns the 64-bit words of the bitmap of a list: 0 unless the bitmap is much faster to intersect and probe.
#[inline]
fn get_bitmap_word_count(posting_count: usize, row_count: u32) -> usize {
    let is_dense = posting_count >= 32 && posting_count * 32 >= row_count as usize;
    if is_dense { row_count.div_ceil(64) as usize } else { 0 }
}

/// Bounds the scores of a list under any statistics.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ImpactBound {
    /// The largest [`Posting::get_frequency`].
    pub max_frequency: u8,
    /// At most the smallest document length divided by the term frequency.
    pub min_length_per_occurrence: u8,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct ExactFrequency {
    row: u16,
    frequency: u32,
}

/// Appends `value` with 7 bits in each byte, the low ones first.
#[inline]
pub(crate) fn append_varint(output: &mut Vec<u8>, mut value: u32) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Removes a varint from the start of `bytes`.
#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<u32> {
    let mut value = 0;
    for index in 0..MAX_VARINT_BYTES {
        let byte = *bytes.split_off_first()?;
        value |= u32::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// The positions of one posting.
#[derive(Clone, Copy)]
pub(crate) struct Positions<'a>(pub &'a [u8]);

impl Positions<'_> {
    /// Returns the positions in ascending order.
    #[expect(dead_code)]
    pub fn decode(mut self) -> impl Iterator<Item = u32> {
        let mut position = 0u32;
        std::iter::from_fn(move || {
            position = position.wrapping_add(take_varint(&mut self.0)?);
            Some(position)
        })
    }
}

/// Collects the postings of one term in ascending row order.
#[derive(Default)]
pub(crate) struct ListEncoder {
    postings: Vec<Posting>,
    exact_frequencies: Vec<ExactFrequency>,
    /// The caller appends each posting's position differences as varints.
    pub positions: Vec<u8>,
}

impl ListEncoder {
    #[inline]
    pub fn push_posting(&mut self, row: u32, frequency: u32, length_class: u32) {
        self.postings.push(Posting::new(row, frequency, length_class));
        if frequency >= SATURATED_FREQUENCY {
            self.exact_frequencies.push(ExactFrequency { row: row as u16, frequency });
        }
    }

    /// Appends the list to the partition's `lists` and resets the encoder. Returns the list's reference, or `None` if
    /// it has no posting.
    #[inline]
    pub fn finish_list(&mut self, row_count: u32, lists: &mut Vec<u8>) -> Option<u32> {
        let reference = match self.postings[..] {
            [] => return None,
            [posting] if posting.get_frequency() == 1 => {
                let position =
                    take_varint(&mut &self.positions[..]).filter(|&position| position < INLINE_POSITION_LIMIT);
                position.map(|position| encode_inline_list(posting.get_row(), posting.get_length_class(), position))
            }
            _ => None,
        };
        let reference = reference.unwrap_or_else(|| self.append_list(row_count, lists));
        self.postings.clear();
        self.exact_frequencies.clear();
        self.positions.clear();
        Some(reference)
    }

    fn append_list(&self, row_count: u32, lists: &mut Vec<u8>) -> u32 {
        let reference = lists.len() as u32 + 1;
        lists.extend_from_slice(&(self.postings.len() as u16).to_le_bytes());
        if self.postings.len() >= LONG_LIST_POSTINGS {
            lists.extend_from_slice(bytemuck::bytes_of(&self.compute_bound()));
        }
        lists.extend_from_slice(bytemuck::cast_slice(&self.postings));
        let word_count = get_bitmap_word_count(self.postings.len(), row_count);
        if word_count > 0 {
            let start = lists.len();
            lists.resize(start + word_count * 8, 0);
            for row in self.postings.iter().map(Posting::get_row) {
                lists[start + row as usize / 8] |= 1 << (row % 8);
            }
        }
        append_varint(lists, self.positions.len() as u32 * 2 + u32::from(!self.exact_frequencies.is_empty()));
        if !self.exact_frequencies.is_empty() {
            append_varint(lists, self.exact_frequencies.len() as u32);
            lists.extend_from_slice(bytemuck::cast_slice(&self.exact_frequencies));
        }
        lists.extend_from_slice(&self.positions);
        reference
    }

    fn compute_bound(&self) -> ImpactBound {
        // Indexed by frequency. Bit `i` is set if a posting has length class `i`.
        let mut classes = [0u32; SATURATED_FREQUENCY as usize + 1];
        for posting in &self.postings {
            classes[posting.get_frequency() as usize] |= 1 << posting.get_length_class();
        }
        let (mut max_frequency, mut min_ratio) = (0, u32::from(u8::MAX));
        for (frequency, classes) in (0..).zip(classes).skip(1).filter(|&(_, classes)| classes != 0) {
            let length = LENGTH_CLASS_MINIMA[classes.trailing_zeros() as usize];
            max_frequency = frequency;
            min_ratio = min_ratio.min(if frequency == SATURATED_FREQUENCY { 0 } else { length / frequency });
        }
        ImpactBound { max_frequency: max_frequency as u8, min_length_per_occurrence: min_ratio as u8 }
    }
}

#[inline]
fn encode_inline_list(row: u32, length_class: u32, position: u32) -> u32 {
    INLINE_FLAG | position << INLINE_POSITION_SHIFT | row << 5 | length_class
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
    postings: &'a [Posting],
    bitmap: &'a [[u8; 8]],
    bound: Option<ImpactBound>,
    section: &'a Section,
    /// The offset of what follows the bitmap.
    tail_offset: usize,
}

/// Returns the offset of the list at `reference` in the postings section, unless the list is inline.
#[inline]
pub(super) fn get_list_offset(partition: &Partition, reference: u32) -> Option<usize> {
    let lists_offset = partition.dictionary_offset.wrapping_sub(partition.lists_length.into());
    (reference & INLINE_FLAG == 0).then(|| lists_offset.wrapping_add(reference.into()).wrapping_sub(1) as usize)
}

impl<'a> PostingList<'a> {
    #[inline]
    pub(super) fn read(section: &'a Section, partition: &Partition, reference: u32) -> Result<Self, Corruption> {
        let Some(offset) = get_list_offset(partition, reference) else {
            let posting = Posting::new((reference >> 5) % MAX_PARTITION_ROWS, 1, reference % 32);
            return Ok(Self::Inline {
                posting,
                position: (reference >> INLINE_POSITION_SHIFT) % INLINE_POSITION_LIMIT,
            });
        };
        let count = usize::from(section.read_value::<u16>(offset)?);
        let bound_length = if count >= LONG_LIST_POSTINGS { size_of::<ImpactBound>() } else { 0 };
        let bitmap_start = bound_length + count * size_of::<Posting>();
        let length = bitmap_start + get_bitmap_word_count(count, partition.row_count) * 8;
        let bytes = section.read(offset + size_of::<u16>(), length)?;
        Ok(Self::Stored(StoredList {
            postings: bytemuck::cast_slice(&bytes[bound_length..bitmap_start]),
            bitmap: bytes[bitmap_start..].as_chunks().0,
            bound: bytemuck::try_pod_read_unaligned(&bytes[..bound_length]).ok(),
            section,
            tail_offset: offset + size_of::<u16>() + length,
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

    /// Starts loading the first cache lines of what counting the live rows reads.
    #[inline]
    pub fn prefetch(&self) {
        let Self::Stored(list) = self else { return };
        let bytes: &[u8] =
            if list.bitmap.is_empty() { bytemuck::cast_slice(list.postings) } else { list.bitmap.as_flattened() };
        bytes.iter().step_by(64).take(8).chain(bytes.last()).for_each(|byte| prefetch(byte));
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
                list.find_exact_frequency(list.read_tail()?.0, posting)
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
            let frequency = match posting.get_frequency() {
                SATURATED_FREQUENCY => list.find_exact_frequency(exact_frequencies, posting)?,
                frequency => frequency,
            };
            let (mut length, mut remaining) = (0, frequency);
            while remaining > 0 {
                remaining -= u32::from(*positions.get(length).ok_or_else(|| list.create_error())? < 0x80);
                length += 1;
            }
            visit(posting, frequency, Positions(&positions[..length]));
            positions = &positions[length..];
        }
        Ok(())
    }
}

impl<'a> StoredList<'a> {
    /// Returns the exact frequencies and the position bytes.
    #[inline]
    fn read_tail(&self) -> Result<(&'a [ExactFrequency], &'a [u8]), Corruption> {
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

    fn find_exact_frequency(&self, frequencies: &[ExactFrequency], posting: &Posting) -> Result<u32, Corruption> {
        let index = frequencies.binary_search_by_key(&posting.get_row(), |exact| exact.row.into());
        index.map(|index| frequencies[index].frequency).map_err(|_| self.create_error())
    }

    fn create_error(&self) -> Corruption {
        self.section.create_error(format_args!("the positions at offset {} are malformed", self.tail_offset))
    }
}
