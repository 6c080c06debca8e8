//! Postings: three bytes that name a row and bound its score.

use bytemuck::{Pod, Zeroable};

/// The most rows of a partition or a memtable, so that a row fits 14 bits.
pub(crate) const MAX_PARTITION_ROWS: u32 = 1 << 14;
/// A posting stores this for every term frequency from here on. The exact one is stored elsewhere.
pub(crate) const SATURATED_FREQUENCY: u32 = 31;
/// The shortest document of each length class, in tokens.
pub(crate) const LENGTH_CLASS_MINIMA: [u32; 32] = [
    0, 3, 5, 7, 9, 12, 15, 18, 22, 27, 32, 38, 45, 54, 64, 76, 90, 108, 128, 152, 181, 215, 256, 320, 400, 512, 700,
    1000, 1500, 2500, 5000, 12000,
];
/// The number of values of [`Posting::get_impact_code`].
pub(crate) const IMPACT_CODE_COUNT: usize = 1 << 10;

/// Returns the class of a document of `length` tokens.
pub(crate) fn get_length_class(length: u32) -> u32 {
    LENGTH_CLASS_MINIMA.partition_point(|&minimum| minimum <= length) as u32 - 1
}

/// A term's occurrences in one row. From the low bits: length class (5), term frequency (5), row in the partition (14).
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

    /// Returns `32 * frequency + length class`.
    #[inline]
    pub fn get_impact_code(&self) -> usize {
        usize::from(u16::from_le_bytes([self.0[0], self.0[1]])) % IMPACT_CODE_COUNT
    }

    /// Returns the term frequency, at most [`SATURATED_FREQUENCY`].
    #[inline]
    pub fn get_frequency(&self) -> u32 {
        self.get_impact_code() as u32 >> 5
    }

    #[inline]
    pub fn get_length_class(&self) -> u32 {
        u32::from(self.0[0]) % 32
    }
}

/// Returns the posting of `row` among `postings`, which are sorted by row. `bitmap` is empty or has their rows.
#[inline(always)]
pub(crate) fn find_posting<'a>(postings: &'a [Posting], bitmap: &[[u8; 8]], row: u32) -> Option<&'a Posting> {
    let Some((earlier_words, [word, ..])) = bitmap.split_at_checked(row as usize / 64) else {
        return postings.binary_search_by_key(&row, Posting::get_row).ok().map(|index| &postings[index]);
    };
    let rows_up_to = u64::from_le_bytes(*word) << (63 - row % 64);
    if rows_up_to >> 63 == 0 {
        return None;
    }
    // Counting bits reads fewer cache lines than a binary search, and none of them depends on another.
    let mut count = u64::from(rows_up_to.count_ones());
    for word in earlier_words {
        count += u64::from(u64::from_le_bytes(*word).count_ones());
    }
    postings.get(count as usize - 1)
}
