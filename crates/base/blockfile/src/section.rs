//! Verified reads.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;

use crate::format::BLOCK_BYTES;
use crate::reader::Blocks;
use crate::{Corruption, prefetch};

/// A byte range of a [`crate::BlockFile`]. Cloning is cheap. Every read checks its bounds and its blocks' checksums,
/// so offsets and lengths may come from untrusted bytes.
#[derive(Clone)]
pub struct Section {
    bytes: Bytes,
    file_offset: usize,
    /// One bit for each block of the file.
    verified_blocks: Arc<[AtomicU64]>,
    /// `None` if the section has no file. Every bit of `verified_blocks` is then set.
    blocks: Option<Arc<Blocks>>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

struct AlignedBuffer(Vec<CacheLine>);

impl AsRef<[u8]> for AlignedBuffer {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

impl Section {
    pub(crate) fn new(blocks: Arc<Blocks>, verified_blocks: Arc<[AtomicU64]>, range: Range<usize>) -> Self {
        Self {
            bytes: blocks.data.slice(range.clone()),
            file_offset: range.start,
            verified_blocks,
            blocks: Some(blocks),
        }
    }

    /// Returns an aligned copy of `bytes` that has no checksums.
    pub fn from_bytes(bytes: impl AsRef<[u8]>) -> Self {
        let bytes = bytes.as_ref();
        let mut lines = vec![CacheLine::zeroed(); bytes.len() / size_of::<CacheLine>() + 1];
        bytemuck::cast_slice_mut(&mut lines)[..bytes.len()].copy_from_slice(bytes);
        Self {
            bytes: Bytes::from_owner(AlignedBuffer(lines)).slice(..bytes.len()),
            file_offset: 0,
            verified_blocks: (0..=bytes.len() / BLOCK_BYTES / 64).map(|_| AtomicU64::new(u64::MAX)).collect(),
            blocks: None,
        }
    }

    /// Returns the length in bytes.
    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Returns whether the length is 0.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Returns the `length` bytes at `offset` as a section, without verifying them.
    pub fn slice(&self, offset: usize, length: usize) -> Result<Self, Corruption> {
        self.get_unverified(offset, length)?;
        Ok(Self {
            bytes: self.bytes.slice(offset..offset + length),
            file_offset: self.file_offset + offset,
            verified_blocks: self.verified_blocks.clone(),
            blocks: self.blocks.clone(),
        })
    }

    /// Returns the `length` bytes at `offset`.
    #[inline]
    pub fn read(&self, offset: usize, length: usize) -> Result<&[u8], Corruption> {
        let bytes = self.get_unverified(offset, length)?;
        if length > 0 {
            let start = self.file_offset + offset;
            let (first_block, last_block) = (start / BLOCK_BYTES, (start + length - 1) / BLOCK_BYTES);
            let is_verified = self.verified_blocks[first_block / 64].load(Ordering::Relaxed) >> (first_block % 64) & 1;
            if is_verified == 0 || first_block != last_block {
                self.verify_blocks(first_block, last_block)?;
            }
        }
        Ok(bytes)
    }

    /// Returns all bytes.
    pub fn read_all(&self) -> Result<&[u8], Corruption> {
        self.read(0, self.len())
    }

    /// Returns the `count` values at the byte `offset`, which is aligned for `T`.
    #[inline]
    pub fn read_slice<T: Pod>(&self, offset: usize, count: usize) -> Result<&[T], Corruption> {
        let bytes = self.read(offset, count.saturating_mul(size_of::<T>()))?;
        if bytes.is_empty() {
            return Ok(&[]);
        }
        bytemuck::try_cast_slice(bytes).map_err(|_| self.create_error(format_args!("offset {offset} is misaligned")))
    }

    /// Returns the value at the byte `offset`, which may be unaligned.
    #[inline]
    pub fn read_value<T: Pod>(&self, offset: usize) -> Result<T, Corruption> {
        self.read(offset, size_of::<T>()).map(bytemuck::pod_read_unaligned)
    }

    /// Returns element `index` of a section that is an array of `T`.
    #[inline]
    pub fn read_element<T: Pod>(&self, index: usize) -> Result<T, Corruption> {
        self.read_value(index.saturating_mul(size_of::<T>()))
    }

    /// Starts loading the cache line at `offset`, which may be out of bounds, and its block's verification bit.
    #[inline]
    pub fn prefetch(&self, offset: usize) {
        prefetch(self.bytes.as_ptr().wrapping_add(offset));
        self.prefetch_verification(offset);
    }

    /// Starts loading only the verification bit of the block at `offset`, which may be out of bounds.
    #[inline]
    pub fn prefetch_verification(&self, offset: usize) {
        prefetch(self.verified_blocks.as_ptr().wrapping_add(self.file_offset.wrapping_add(offset) / BLOCK_BYTES / 64));
    }

    /// Returns an error that names this section's file and offset, and `defect`.
    #[cold]
    pub fn create_error(&self, defect: impl fmt::Display) -> Corruption {
        let file_name = self.blocks.as_ref().map_or("memory", |blocks| &blocks.file_name);
        Corruption::new(format!("{file_name}: section at offset {}: {defect}", self.file_offset))
    }

    #[inline]
    fn get_unverified(&self, offset: usize, length: usize) -> Result<&[u8], Corruption> {
        match self.bytes.get(offset..offset.wrapping_add(length)) {
            Some(bytes) => Ok(bytes),
            None => Err(self.create_range_error(offset, length)),
        }
    }

    #[cold]
    fn create_range_error(&self, offset: usize, length: usize) -> Corruption {
        self.create_error(format_args!("{length} bytes at offset {offset} exceed its length {}", self.len()))
    }

    /// Relaxed ordering suffices, because the bits guard immutable bytes.
    fn verify_blocks(&self, first_block: usize, last_block: usize) -> Result<(), Corruption> {
        let Some(blocks) = &self.blocks else { return Ok(()) };
        for word_index in first_block / 64..=last_block / 64 {
            let word = &self.verified_blocks[word_index];
            let base = word_index * 64;
            let requested =
                u64::MAX << first_block.saturating_sub(base) & u64::MAX >> (base + 63).saturating_sub(last_block);
            let mut missing = requested & !word.load(Ordering::Relaxed);
            while missing != 0 {
                let bit = missing.trailing_zeros();
                blocks.verify_block(base + bit as usize)?;
                word.fetch_or(1 << bit, Ordering::Relaxed);
                missing &= missing - 1;
            }
        }
        Ok(())
    }
}

impl fmt::Debug for Section {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Section").field("file_offset", &self.file_offset).field("length", &self.len()).finish()
    }
}
