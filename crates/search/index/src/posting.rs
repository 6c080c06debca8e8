//! Postings: three bytes that name a row and bound its score.

use bytemuck::{Pod, Zeroable};

/// The rows of a chunk of a partition, and the most of a memtable, so that a posting's row fits 14 bits.
pub(crate) const CHUNK_ROWS: u32 = 1 << 14;
/// A posting stores this for every term frequency from here on. The exact one is stored elsewhere.
pub(crate) const SATURATED_FREQUENCY: u32 = 31;
/// The shortest document of each length class, in tokens.
pub(crate) const LENGTH_CLASS_MINIMA: [u32; 32] = [
    0, 3, 5, 7, 9, 12, 15, 18, 22, 27, 32, 38, 45, 54, 64, 76, 90, 108, 128, 152, 181, 215, 256, 320, 400, 512, 700,
    1000, 1500, 2500, 5000, 12000,
];
/// The number of values of [`WidePosting::get_impact_code`].
pub(crate) const IMPACT_CODE_COUNT: usize = 1 << 10;

/// Returns the class of a document of `length` tokens.
pub(crate) fn get_length_class(length: u32) -> u32 {
    LENGTH_CLASS_MINIMA.partition_point(|&minimum| minimum <= length) as u32 - 1
}

/// A term's occurrences in one row. From the low bits: length class (5), term frequency (5), row in the chunk (14).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Posting([u8; 3]);

impl Posting {
    #[inline]
    pub fn new(row: u32, frequency: u32, length_class: u32) -> Self {
        let [low, middle, high, _] = (row << 10 | frequency.min(SATURATED_FREQUENCY) << 5 | length_class).to_le_bytes();
        Self([low, middle, high])
    }

    #[inline]
    pub fn get_row(&self) -> u32 {
        u32::from(u16::from_le_bytes([self.0[1], self.0[2]]) >> 2)
    }

    #[inline(always)]
    pub fn widen(&self) -> WidePosting {
        WidePosting(u32::from_le_bytes([self.0[0], self.0[1], self.0[2], 0]))
    }

    /// Returns the term frequency, at most [`SATURATED_FREQUENCY`].
    #[inline]
    pub fn get_frequency(&self) -> u32 {
        self.widen().get_impact_code() as u32 >> 5
    }

    #[inline]
    pub fn get_length_class(&self) -> u32 {
        u32::from(self.0[0]) % 32
    }
}

/// A [`Posting`] in a register. The highest byte is arbitrary.
#[derive(Clone, Copy, Zeroable)]
pub(crate) struct WidePosting(u32);

impl WidePosting {
    /// Calls `visit` for each of `postings`, with one load instead of three for all but the last.
    #[inline(always)]
    pub fn visit_all(postings: &[Posting], mut visit: impl FnMut(Self)) {
        let mut bytes: &[u8] = bytemuck::cast_slice(postings);
        while let Some(&word) = bytes.first_chunk() {
            visit(Self(u32::from_le_bytes(word)));
            bytes = &bytes[size_of::<Posting>()..];
        }
        postings.last().into_iter().for_each(|last| visit(last.widen()));
    }

    #[inline(always)]
    pub fn get_row(self) -> usize {
        (self.0 >> IMPACT_CODE_COUNT.ilog2()) as usize % CHUNK_ROWS as usize
    }

    /// Returns `32 * frequency + length class`.
    #[inline(always)]
    pub fn get_impact_code(self) -> usize {
        self.0 as usize % IMPACT_CODE_COUNT
    }

    #[inline(always)]
    pub fn get_length_class(self) -> usize {
        self.0 as usize % LENGTH_CLASS_MINIMA.len()
    }
}

/// Returns the set bits of `bitmap` before that of `row`, which it has.
#[inline(always)]
pub(crate) fn count_earlier_rows(bitmap: &[[u8; 8]], row: usize) -> usize {
    let mut count = u64::from((u64::from_le_bytes(bitmap[row / 64]) & !(u64::MAX << (row % 64))).count_ones());
    for word in &bitmap[..row / 64] {
        count += u64::from(u64::from_le_bytes(*word).count_ones());
    }
    count as usize
}

/// Returns the posting of `row` among `postings`, which are sorted by row. `bitmap` is empty or has their rows.
#[inline(always)]
pub(crate) fn find_posting<'a>(postings: &'a [Posting], bitmap: &[[u8; 8]], row: u32) -> Option<&'a Posting> {
    let Some(&word) = bitmap.get(row as usize / 64) else {
        return postings.binary_search_by_key(&row, Posting::get_row).ok().map(|index| &postings[index]);
    };
    // Counting bits reads fewer cache lines than a binary search, and none of them depends on another.
    (u64::from_le_bytes(word) >> (row % 64) & 1 != 0).then(|| postings.get(count_earlier_rows(bitmap, row as usize)))?
}
