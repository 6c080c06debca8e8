//! Reads that the disk serves concurrently. See `journal/design/search-from-disk.md`.

use crate::{CacheAdvice, File};

/// A read bypasses the kernel's page cache only if its offset, its length and its buffer are aligned to this.
pub const DIRECT_READ_ALIGNMENT: usize = 4096;

/// One read of [`read_batch`].
pub struct BatchRead<'a> {
    /// The file to read.
    pub file: &'a dyn File,
    /// The offset in `file`.
    pub offset: u64,
    /// Its content is arbitrary unless `is_complete` is set.
    pub buffer: &'a mut [u8],
    /// Whether `buffer` has been filled.
    pub is_complete: bool,
}

/// Runs all `reads`, and blocks until each has ended. One that fails stays incomplete.
pub fn read_batch(reads: &mut [BatchRead<'_>]) {
    #[cfg(target_os = "linux")]
    crate::system::read_directly(reads);
    // The first read follows at once, and the kernel starts the others meanwhile.
    for read in reads.iter().filter(|read| !read.is_complete).skip(1) {
        read.file.advise_cache(CacheAdvice::WillNeed, read.offset..read.offset + read.buffer.len() as u64);
    }
    for read in reads.iter_mut().filter(|read| !read.is_complete) {
        read.is_complete = read.file.read_exact_at(read.buffer, read.offset).is_ok();
    }
}
