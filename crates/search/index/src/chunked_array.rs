//! An array that grows while it is read.

use std::sync::OnceLock;

const CHUNK_COUNT: usize = 24;

/// An array of elements with interior mutability, allocated in chunks of doubling size that never move. The first chunk
/// has `2^FIRST_CHUNK_BITS` elements.
pub(crate) struct ChunkedArray<T, const FIRST_CHUNK_BITS: u32> {
    chunks: [OnceLock<Box<[T]>>; CHUNK_COUNT],
}

impl<T, const FIRST_CHUNK_BITS: u32> Default for ChunkedArray<T, FIRST_CHUNK_BITS> {
    fn default() -> Self {
        Self { chunks: [const { OnceLock::new() }; CHUNK_COUNT] }
    }
}

impl<T: Default, const FIRST_CHUNK_BITS: u32> ChunkedArray<T, FIRST_CHUNK_BITS> {
    /// Returns the element at `index`, which has its default value at the first call.
    #[inline]
    pub fn get(&self, index: u32) -> &T {
        let position = index as usize + (1 << FIRST_CHUNK_BITS);
        let size_bits = position.ilog2();
        let chunk = self.chunks[(size_bits - FIRST_CHUNK_BITS) as usize]
            .get_or_init(|| std::iter::repeat_with(T::default).take(1 << size_bits).collect());
        &chunk[position - (1 << size_bits)]
    }
}

impl<T, const FIRST_CHUNK_BITS: u32> ChunkedArray<OnceLock<T>, FIRST_CHUNK_BITS> {
    /// Stores `value` at `index`, which holds none yet.
    pub fn set_value(&self, index: u32, value: T) {
        assert!(self.get(index).set(value).is_ok(), "element {index} is written twice");
    }

    /// Returns the value that was stored at `index`.
    #[inline]
    pub fn get_value(&self, index: u32) -> &T {
        self.get(index).get().expect("an element is stored before its index is published")
    }
}
