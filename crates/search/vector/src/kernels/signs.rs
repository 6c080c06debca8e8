//! The blocks of lists.
//!
//! A block has one column of [`SIGN_BLOCK_ROWS`] bytes for each 8 dimensions, with one sign in each bit. A byte shuffle
//! looks up the product of the query with 4 signs of all rows at once.

use super::SLICE_DIMENSIONS;

pub(crate) const SIGN_BLOCK_ROWS: usize = 32;

/// One byte for each row of a block, or two copies of a table with one entry for each value of 4 signs.
pub(crate) type LaneBytes = [u8; SIGN_BLOCK_ROWS];

/// The columns of the signs of one slice.
pub(crate) type SignSlice = [LaneBytes; SLICE_DIMENSIONS / 8];

/// The tables for the low and for the high half of each column of a slice. Any choice of one entry from each table
/// adds up to at most 254.
pub(crate) type SignTables = [SignSlice; 2];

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
