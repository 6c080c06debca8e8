//! Immutable files of named sections, and a cache of their verified blocks.
//!
//! ```text
//! sections, each aligned to 64 bytes | one checksum per 4 KiB block of them | zeros | directory | trailer
//! ```
//!
//! With [`FileLayout::has_directory_copy`], the zeros also hold a copy of the directory and the trailer, in an earlier block.
//!
//! A file is never mapped. Each block is copied into private memory and verified there, each time that it is read from
//! the file. So no later change of the file or the page cache reaches a reader, and an unreadable block is an error
//! instead of a signal. A [`BlockReader`] copies into the caller's memory, and a [`BlockFile`] into a [`BlockCache`].
//! A file with [parity blocks](BlockFileWriter::with_parity) repairs itself at such a read. Numbers are little-endian.

mod bypass;
mod cache;
mod data_reserve;
mod file;
mod format;
mod hot_set;
mod parity;
mod pins;
mod prefetch;
mod reader;
mod region;
mod residency;
mod section;
mod spare_pages;
mod writer;

pub use bypass::load_in_batches;
pub use cache::{BlockCache, CacheStatistics};
pub use file::BlockFile;
pub use format::{BLOCK_BYTES, SECTION_ALIGNMENT};
pub use pins::ReadScope;
pub use prefetch::{prefetch, prefetch_lines, prefetch_slice};
pub use reader::{BlockReader, locate_parts};
pub use residency::Priority;
pub use section::Section;
pub use writer::{BlockFileWriter, FileLayout};

#[cfg(target_endian = "big")]
compile_error!("typed reads require a little-endian target");

/// Stored bytes are damaged, unreadable, inconsistent or of an unknown format version.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("corrupt data: {0}")]
pub struct Corruption(Box<str>);

impl Corruption {
    /// Creates an error whose `message` names the data and the defect.
    #[cold]
    pub fn new(message: impl Into<Box<str>>) -> Self {
        Self(message.into())
    }
}
