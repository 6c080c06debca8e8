//! Cache-aligned rows of equal length that are appended while other threads read earlier ones.
//!
//! SIMD kernels need plain slices at computed addresses, which neither atomics nor one allocation per row provide.

#![allow(unsafe_code)]

use std::cell::UnsafeCell;
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{ptr, slice};

use bytemuck::Pod;
use parking_lot::Mutex;

/// Chunk `i` holds this many rows times 2^`i`, so rows never move.
pub(crate) const FIRST_CHUNK_ROWS: usize = 64;
const CHUNK_COUNT: usize = (u32::BITS - FIRST_CHUNK_ROWS.ilog2()) as usize;

#[repr(align(64))]
struct CacheLine {
    _bytes: [u8; 64],
}

type Chunk = Box<[MaybeUninit<UnsafeCell<CacheLine>>]>;

/// An append-only list of rows. Rows below `row_count` are initialized and never written again.
#[repr(C)]
pub(crate) struct AppendBuffer<T> {
    row_length: usize,
    row_count: AtomicUsize,
    chunks: [OnceLock<Chunk>; CHUNK_COUNT],
    append_lock: Mutex<()>,
    element_type: PhantomData<T>,
}

// SAFETY: appends exclude each other and write only to a row that no reader can reach yet.
unsafe impl<T: Send + Sync> Sync for AppendBuffer<T> {}

impl<T: Pod> AppendBuffer<T> {
    pub fn new(row_length: usize) -> Self {
        const { assert!(align_of::<T>() <= align_of::<CacheLine>()) };
        Self {
            row_length,
            row_count: AtomicUsize::new(0),
            chunks: [const { OnceLock::new() }; CHUNK_COUNT],
            append_lock: Mutex::new(()),
            element_type: PhantomData,
        }
    }

    /// Appends `values` and returns their row.
    pub fn push_row(&self, values: &[T]) -> u32 {
        assert_eq!(values.len(), self.row_length, "the row's length differs from row_length");
        let _guard = self.append_lock.lock();
        let row = self.row_count.load(Ordering::Relaxed);
        let (chunk_index, row_in_chunk) = locate_row(row);
        let chunk = self.chunks[chunk_index].get_or_init(|| {
            let byte_count = (FIRST_CHUNK_ROWS << chunk_index) * size_of_val(values);
            Box::new_uninit_slice(byte_count.div_ceil(size_of::<CacheLine>()))
        });
        // SAFETY: the row is inside the chunk, whose cells allow mutation, and no other thread accesses it.
        unsafe {
            let destination = chunk.as_ptr().cast::<T>().cast_mut().add(row_in_chunk * self.row_length);
            ptr::copy_nonoverlapping(values.as_ptr(), destination, self.row_length);
        }
        self.row_count.store(row + 1, Ordering::Release);
        row as u32
    }

    /// Returns the values of `row`, or `None` if it has not been appended.
    #[inline(always)]
    pub fn get_row(&self, row: u32) -> Option<&[T]> {
        self.get_rows(&(row as usize..row as usize + 1))
    }

    /// Returns the values of `rows`, or `None` unless they have been appended to one chunk. Rows between two
    /// consecutive multiples of [`FIRST_CHUNK_ROWS`] share a chunk.
    #[inline(always)]
    pub fn get_rows(&self, rows: &Range<usize>) -> Option<&[T]> {
        if rows.is_empty() || rows.end > self.row_count.load(Ordering::Acquire) {
            return None;
        }
        let (chunk_index, row_in_chunk) = locate_row(rows.start);
        let chunk = self.chunks[chunk_index].get().filter(|_| locate_row(rows.end - 1).0 == chunk_index)?;
        // SAFETY: the rows are below `row_count` and inside the chunk, so they are initialized and immutable.
        Some(unsafe {
            slice::from_raw_parts(
                chunk.as_ptr().cast::<T>().add(row_in_chunk * self.row_length),
                rows.len() * self.row_length,
            )
        })
    }

    /// Returns the bytes of the chunks.
    pub fn get_byte_count(&self) -> usize {
        let row_count = self.row_count.load(Ordering::Relaxed);
        let capacity = (row_count + FIRST_CHUNK_ROWS).next_power_of_two() - FIRST_CHUNK_ROWS;
        capacity * self.row_length * size_of::<T>()
    }
}

/// Returns the chunk of `row` and its index in that chunk.
#[inline(always)]
fn locate_row(row: usize) -> (usize, usize) {
    let shifted_row = row + FIRST_CHUNK_ROWS;
    let exponent = shifted_row.ilog2();
    ((exponent - FIRST_CHUNK_ROWS.ilog2()) as usize, shifted_row - (1 << exponent))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_see_complete_rows_during_appends() {
        const ROW_COUNT: u32 = 20_000;
        let buffer = AppendBuffer::new(5);
        std::thread::scope(|scope| {
            scope.spawn(|| (0..ROW_COUNT).for_each(|row| assert_eq!(buffer.push_row(&[row; 5]), row)));
            for row in 0..ROW_COUNT {
                while buffer.get_row(row).is_none() {
                    std::thread::yield_now();
                }
                assert_eq!(buffer.get_row(row), Some(&[row; 5][..]));
            }
        });
        assert_eq!(buffer.get_row(ROW_COUNT), None);
        assert_eq!(buffer.get_rows(&(64..128)).map(<[u32]>::len), Some(64 * 5));
        assert_eq!(buffer.get_rows(&(63..65)), None);
    }
}
