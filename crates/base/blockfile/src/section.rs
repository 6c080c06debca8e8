//! Verified reads.
#![allow(unsafe_code)]

use std::convert::Infallible;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytemuck::{Pod, Zeroable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::bypass::read_uncached;
use crate::format::{BLOCK_BYTES, EXTENT_BYTES};
use crate::pins::{ExtentIndex, is_pinned_by_this_thread};
use crate::region::Region;
use crate::residency::{EXTENT_BLOCKS, Priority, Residency, iterate_masks};
use crate::{Corruption, ReadScope, prefetch};

/// A byte range of a [`crate::BlockFile`]. Cloning is cheap. Every read checks its bounds, so offsets and lengths may
/// come from untrusted bytes. Reads belong in a [`crate::ReadScope`], and block while they load absent blocks. In a job
/// that must not block, such a read fails and interrupts the job.
#[derive(Clone)]
pub struct Section {
    /// `storage` owns `length` bytes at this address.
    start: *const u8,
    length: usize,
    file_offset: usize,
    /// Copies of two fields of the [`Residency`], which save a read one cache miss.
    loaded_blocks: Arc<[AtomicU64]>,
    first_slot: ExtentIndex,
    storage: Storage,
}

// SAFETY: `start` points into `storage`, which is `Send` and `Sync`, and is only read.
unsafe impl Send for Section {}
// SAFETY: as above.
unsafe impl Sync for Section {}

#[derive(Clone)]
enum Storage {
    File(Arc<Residency>),
    Memory { _lines: Arc<Vec<CacheLine>> },
    HugePages { _region: Arc<Region> },
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

impl Section {
    /// `range` lies within the checksummed bytes of `file`.
    pub(crate) fn new(file: Arc<Residency>, range: Range<usize>) -> Self {
        Self {
            start: file.region.get_address(range.start),
            length: range.len(),
            file_offset: range.start,
            loaded_blocks: file.loaded_blocks.clone(),
            first_slot: file.first_extent as ExtentIndex,
            storage: Storage::File(file),
        }
    }

    /// Returns an aligned copy of `bytes` that has no file. A large one is on huge pages.
    pub fn from_bytes(bytes: impl AsRef<[u8]>) -> Self {
        let bytes = bytes.as_ref();
        let (start, storage) = if bytes.len() < EXTENT_BYTES {
            let mut lines = vec![CacheLine::zeroed(); bytes.len() / size_of::<CacheLine>() + 1];
            bytemuck::cast_slice_mut(&mut lines)[..bytes.len()].copy_from_slice(bytes);
            (lines.as_ptr().cast(), Storage::Memory { _lines: Arc::new(lines) })
        } else {
            let region = Region::new(bytes.len().div_ceil(EXTENT_BYTES), false);
            for (extent, chunk) in bytes.chunks(EXTENT_BYTES).enumerate() {
                let range = extent * EXTENT_BYTES..extent * EXTENT_BYTES + chunk.len();
                let copy_chunk = |output: &mut [u8]| {
                    output.copy_from_slice(chunk);
                    Ok::<_, Infallible>(())
                };
                // SAFETY: the region is new, and has this extent.
                let fill = || unsafe { region.fill_range(range, copy_chunk) };
                let Ok(()) = region.fill_huge_page(extent, false, fill);
            }
            (region.get_address(0), Storage::HugePages { _region: Arc::new(region) })
        };
        Self { start, length: bytes.len(), file_offset: 0, loaded_blocks: Arc::default(), first_slot: 0, storage }
    }

    /// Returns the length in bytes.
    #[inline]
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether the length is 0.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the `length` bytes at `offset` as a section, without loading them.
    pub fn slice(&self, offset: usize, length: usize) -> Result<Self, Corruption> {
        self.check_range(offset, length)?;
        Ok(Self {
            start: self.start.wrapping_add(offset),
            length,
            file_offset: self.file_offset + offset,
            ..self.clone()
        })
    }

    /// Tells the cache how much the section is worth keeping.
    pub fn set_priority(&self, priority: Priority) {
        if let Storage::File(file) = &self.storage {
            file.set_priority(self.file_offset..self.file_offset + self.length, priority);
        }
    }

    /// Returns whether the open files of the section's cache exceed [`crate::BlockCache::set_memory_bytes`]. That does
    /// not depend on which blocks are loaded.
    #[inline]
    pub fn exceeds_memory(&self) -> bool {
        matches!(&self.storage, Storage::File(file) if file.cache.exceeds_memory.load(Ordering::Relaxed))
    }

    /// Returns the `length` bytes at `offset`.
    #[inline]
    pub fn read(&self, offset: usize, length: usize) -> Result<&[u8], Corruption> {
        self.check_range(offset, length)?;
        if let (Storage::File(file), 1..) = (&self.storage, length) {
            let start = self.file_offset + offset;
            let (first_block, last_block) = (start / BLOCK_BYTES, (start + length - 1) / BLOCK_BYTES);
            let is_ready = first_block == last_block
                && is_pinned_by_this_thread(self.first_slot.wrapping_add((first_block / EXTENT_BLOCKS) as ExtentIndex))
                && self.loaded_blocks[first_block / 64].load(Ordering::SeqCst) >> (first_block % 64) & 1 != 0;
            if !is_ready && let Some(copy) = self.prepare_blocks(file, first_block..last_block + 1)? {
                // SAFETY: the copy has these blocks, and nothing writes to it while they would be pinned.
                return Ok(unsafe { std::slice::from_raw_parts(copy.add(start % BLOCK_BYTES), length) });
            }
        }
        // SAFETY: the range is in bounds. Its blocks are loaded and pinned, so nothing writes to them.
        Ok(unsafe { std::slice::from_raw_parts(self.start.add(offset), length) })
    }

    /// Returns a hash of `seed` and the bytes, which is equal for equal bytes at equal offsets of two files. It reads at
    /// most two blocks, because the checksums stand for the others.
    pub fn compute_hash(&self, seed: u64) -> Result<u64, Corruption> {
        let _scope = ReadScope::enter();
        let blocks = self.file_offset.div_ceil(BLOCK_BYTES)..(self.file_offset + self.length) / BLOCK_BYTES;
        let parts = match &self.storage {
            Storage::File(file) if !blocks.is_empty() => {
                let [start, end] = [blocks.start, blocks.end].map(|block| block * BLOCK_BYTES - self.file_offset);
                let checksums = bytemuck::cast_slice(&file.reader.get_checksums()[blocks]);
                [self.read(0, start)?, checksums, self.read(end, self.length - end)?]
            }
            _ => [self.read_all()?, &[], &[]],
        };
        Ok(parts.into_iter().fold(seed, |hash, part| xxh3_64_with_seed(part, hash)))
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

    /// Starts loading the cache line at `offset`, which may be out of bounds, and the bit that tells whether its block is
    /// verified.
    #[inline]
    pub fn prefetch(&self, offset: usize) {
        prefetch(self.start.wrapping_add(offset));
        self.prefetch_verification(offset);
    }

    /// Starts loading only the verification bit of the block at `offset`, which may be out of bounds.
    #[inline]
    pub fn prefetch_verification(&self, offset: usize) {
        prefetch(self.loaded_blocks.as_ptr().wrapping_add(self.file_offset.wrapping_add(offset) / BLOCK_BYTES / 64));
    }

    /// Returns an error that names this section's file and offset, and `defect`.
    #[cold]
    pub fn create_error(&self, defect: impl fmt::Display) -> Corruption {
        let file_name = if let Storage::File(file) = &self.storage { &file.reader.file_name } else { "memory" };
        Corruption::new(format!("{file_name}: section at offset {}: {defect}", self.file_offset))
    }

    #[inline]
    fn check_range(&self, offset: usize, length: usize) -> Result<(), Corruption> {
        match offset.checked_add(length) {
            Some(end) if end <= self.length => Ok(()),
            _ => Err(self.create_range_error(offset, length)),
        }
    }

    #[cold]
    fn create_range_error(&self, offset: usize, length: usize) -> Corruption {
        self.create_error(format_args!("{length} bytes at offset {offset} exceed its length {}", self.len()))
    }

    /// Pins `blocks`, and then loads those that are absent. Returns their address if they are outside of the cache.
    #[inline(never)]
    fn prepare_blocks(&self, file: &Arc<Residency>, blocks: Range<usize>) -> Result<Option<*const u8>, Corruption> {
        file.pin_blocks(self.first_slot, &blocks);
        let mut masks = iterate_masks(&self.loaded_blocks, blocks.clone());
        if masks.all(|(word, mask)| word.load(Ordering::SeqCst) & mask == mask) {
            return Ok(None);
        }
        if raftsearch_runtime::defer_disk_read() {
            return Err(Corruption::new("the read is deferred to a thread that may block"));
        }
        match read_uncached(file, &blocks)? {
            None => file.load_blocks(blocks).map(|()| None),
            copy => Ok(copy),
        }
    }
}

impl fmt::Debug for Section {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Section").field("file_offset", &self.file_offset).field("length", &self.len()).finish()
    }
}
