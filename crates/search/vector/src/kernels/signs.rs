//! The blocks of lists, and the bounds that their scan yields.
//!
//! A block has one column of [`SIGN_BLOCK_ROWS`] bytes for each 8 dimensions, with one sign in each bit. A byte shuffle
//! looks up the product of the query with 4 signs of all rows at once.

use super::{BLOCK_ROWS, SLICE_DIMENSIONS, map_lanes};

pub(crate) const SIGN_BLOCK_ROWS: usize = 32;

/// One byte for each row of a block, or two copies of a table with one entry for each value of 4 signs.
pub(crate) type LaneBytes = [u8; SIGN_BLOCK_ROWS];

/// The columns of the signs of one slice.
pub(crate) type SignSlice = [LaneBytes; SLICE_DIMENSIONS / 8];

/// The tables for the low and for the high half of each column of a slice. Any choice of one entry from each table
/// adds up to at most 255.
pub(crate) type SignTables = [SignSlice; 2];

/// The upper bounds of the scores of one scanned block: `offset` + `weight` × level.
#[derive(Clone, Copy, Default)]
pub(crate) struct BlockBounds {
    pub levels: LaneBytes,
    pub offset: f32,
    pub weight: f32,
}

impl BlockBounds {
    #[inline(always)]
    pub fn compute_maximum(&self) -> f32 {
        let mut max_level = 0;
        for level in self.levels {
            max_level = max_level.max(level);
        }
        self.compute_bound(max_level)
    }

    /// Returns the bounds and the positions of the first or second `half` of the rows of the block at `index`.
    #[inline(always)]
    pub(super) fn compute_half(&self, index: u32, half: usize) -> ([f32; BLOCK_ROWS], [u32; BLOCK_ROWS]) {
        let levels = &self.levels.as_chunks::<BLOCK_ROWS>().0[half];
        let first_position = (index as usize * SIGN_BLOCK_ROWS + half * BLOCK_ROWS) as u32;
        (map_lanes(|lane| self.compute_bound(levels[lane])), map_lanes(|lane| first_position | lane as u32))
    }

    #[inline(always)]
    fn compute_bound(&self, level: u8) -> f32 {
        f32::from(level) * self.weight + self.offset
    }
}

/// Returns a byte whose bit `i` is `bits[i]`, which is 0 or 1.
#[inline(always)]
fn pack_byte(bits: [u8; 8]) -> u8 {
    (u64::from_le_bytes(bits).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}

/// Returns a word whose bit `i` tells whether `values[i]` satisfies `predicate`.
#[inline(always)]
pub(crate) fn pack_bits<T: Copy>(values: &[T; SLICE_DIMENSIONS], predicate: impl Fn(T) -> bool) -> u64 {
    let (mut bits, mut bytes) = ([0; SLICE_DIMENSIONS], [0; 8]);
    for (bit, &value) in bits.iter_mut().zip(values) {
        *bit = u8::from(predicate(value));
    }
    for (byte, &bits) in bytes.iter_mut().zip(std::hint::black_box(&bits).as_chunks().0) {
        *byte = pack_byte(bits);
    }
    u64::from_le_bytes(bytes)
}
