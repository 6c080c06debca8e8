//! A segment file that stores each block twice, for a node whose log no peer can replace.
//!
//! Block `n` of the segment is at blocks `2n` and `2n + 1` of the file, so one `fdatasync` covers both copies.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use raftsearch_runtime::{CacheAdvice, File};

use crate::format::BLOCK_BYTES;

/// The size of one write, and of one read in the search for unreadable blocks.
const BUFFER_BYTES: usize = 1 << 20;

/// Reads one copy of the segment where that is readable, and writes both.
struct MirroredFile {
    file: Arc<dyn File>,
    /// The offset of that copy in a pair of blocks.
    copy_offset: u64,
}

/// Returns the two copies of the segment in `file`.
pub(crate) fn open_copies(file: Box<dyn File>) -> [Box<dyn File>; 2] {
    let file = Arc::<dyn File>::from(file);
    [0, BLOCK_BYTES].map(|copy_offset| Box::new(MirroredFile { file: Arc::clone(&file), copy_offset }) as _)
}

/// Overwrites each unreadable block of `file` with its other copy, if that is readable.
pub(crate) fn repair_unreadable_blocks(file: &dyn File) -> io::Result<()> {
    let file_length = file.get_length()?;
    // Read-ahead puts both copies into one folio of the page cache, which one bad sector makes unreadable as a whole.
    file.advise_cache(CacheAdvice::NoReadAhead, 0..file_length);
    let read_bytes = |offset: u64, max_length: u64| {
        let mut bytes = vec![0; file_length.saturating_sub(offset).min(max_length) as usize];
        file.read_unless_damaged(&mut bytes, offset).map(|is_readable| is_readable.then_some(bytes))
    };
    for start in (0..file_length).step_by(BUFFER_BYTES) {
        if read_bytes(start, BUFFER_BYTES as u64)?.is_some() {
            continue;
        }
        for offset in (start..file_length.min(start + BUFFER_BYTES as u64)).step_by(BLOCK_BYTES as usize) {
            if read_bytes(offset, BLOCK_BYTES)?.is_none()
                && let Some(mut block) = read_bytes(offset ^ BLOCK_BYTES, BLOCK_BYTES)?
            {
                // The kernel would have to read a block that is written in part.
                block.resize(BLOCK_BYTES as usize, 0);
                file.write_all_at(&block, offset)?;
                report_repair();
            }
        }
    }
    Ok(())
}

pub(crate) fn report_repair() {
    tracing::warn!("restored a damaged or torn part of the write-ahead log from its second copy");
    metrics::counter!("raftsearch_parity_repairs_total").increment(1);
}

/// Returns the file offset of the first copy of the segment's byte at `offset`.
fn locate_first_copy(offset: u64) -> u64 {
    offset + offset / BLOCK_BYTES * BLOCK_BYTES
}

/// Splits `length` bytes at `offset` into the parts of single blocks, each with the file offset of its first copy.
fn split_blocks(offset: u64, length: usize) -> impl Iterator<Item = (Range<usize>, u64)> {
    let end_offset = offset + length as u64;
    (offset / BLOCK_BYTES..end_offset.div_ceil(BLOCK_BYTES)).map(move |block| {
        let (start, end) = (offset.max(block * BLOCK_BYTES), end_offset.min((block + 1) * BLOCK_BYTES));
        ((start - offset) as usize..(end - offset) as usize, locate_first_copy(start))
    })
}

impl File for MirroredFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        // Each block is one read, so without its own retries, sporadic errors would fail every attempt at a long range.
        split_blocks(offset, buffer.len()).try_for_each(|(range, offset)| {
            let (part, offset) = (&mut buffer[range], offset + self.copy_offset);
            let result = self.file.read_with_retries(part, offset);
            result.or_else(|error| self.file.read_with_retries(part, offset ^ BLOCK_BYTES).map_err(|_| error))
        })
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let (mut buffer, mut buffer_offset) = (Vec::new(), locate_first_copy(offset));
        for (range, first_offset) in split_blocks(offset, data.len()) {
            for offset in [first_offset, first_offset + BLOCK_BYTES] {
                if offset != buffer_offset + buffer.len() as u64 || buffer.len() >= BUFFER_BYTES {
                    self.file.write_all_at(&buffer, std::mem::replace(&mut buffer_offset, offset))?;
                    buffer.clear();
                }
                buffer.extend_from_slice(&data[range.clone()]);
            }
        }
        self.file.write_all_at(&buffer, buffer_offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        let length = self.file.get_length()?.saturating_sub(self.copy_offset);
        Ok(length / (2 * BLOCK_BYTES) * BLOCK_BYTES + BLOCK_BYTES.min(length % (2 * BLOCK_BYTES)))
    }

    /// It only truncates. What remains of the first copy's last block reads as zeros.
    fn set_length(&self, length: u64) -> io::Result<()> {
        let (file_length, offset) = (self.file.get_length()?, locate_first_copy(length));
        let block_end = offset.next_multiple_of(BLOCK_BYTES);
        self.file.write_all_at(&vec![0; block_end.min(file_length).saturating_sub(offset) as usize], offset)?;
        self.file.set_length(file_length.min(if offset == block_end { offset } else { offset + BLOCK_BYTES }))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn advise_cache(&self, advice: CacheAdvice, range: Range<u64>) {
        self.file.advise_cache(advice, locate_first_copy(range.start)..locate_first_copy(range.end) + BLOCK_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

    use super::*;

    const BAD_OFFSET: u64 = 8 * BLOCK_BYTES;

    /// A file with one bad block, behind a page cache that fails whole folios.
    struct CachedFile {
        folio_bytes: AtomicU64,
        is_repaired: AtomicBool,
    }

    impl File for CachedFile {
        fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
            let is_bad =
                offset < BAD_OFFSET + self.folio_bytes.load(Relaxed) && offset + buffer.len() as u64 > BAD_OFFSET;
            if is_bad && !self.is_repaired.load(Relaxed) { Err(io::Error::from_raw_os_error(5)) } else { Ok(()) }
        }

        fn write_all_at(&self, _: &[u8], offset: u64) -> io::Result<()> {
            self.is_repaired.fetch_or(offset == BAD_OFFSET, Relaxed);
            Ok(())
        }

        fn get_length(&self) -> io::Result<u64> {
            Ok(2 * BAD_OFFSET)
        }

        fn set_length(&self, _: u64) -> io::Result<()> {
            Ok(())
        }

        fn sync(&self) -> io::Result<()> {
            Ok(())
        }

        fn advise_cache(&self, advice: CacheAdvice, _: Range<u64>) {
            if matches!(advice, CacheAdvice::NoReadAhead) {
                self.folio_bytes.store(BLOCK_BYTES, Relaxed);
            }
        }
    }

    #[test]
    fn bad_block_is_repaired_although_read_ahead_would_fail_both_copies() {
        let file = CachedFile { folio_bytes: (4 * BLOCK_BYTES).into(), is_repaired: false.into() };
        repair_unreadable_blocks(&file).unwrap();
        assert!(file.is_repaired.into_inner());
    }
}
