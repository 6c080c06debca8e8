//! Immutable files of named sections with lazily verified block checksums.
//!
//! ```text
//! sections, each aligned to 64 bytes | one checksum per 4 KiB block of them | zeros | directory | trailer
//! ```
//!
//! Opening a file verifies only its trailer and directory, so it takes constant time. A block is verified when it is
//! first read, and no read returns bytes of a block that failed verification. Damage after that first read is found
//! only by [`BlockFile::verify_bytes`] and [`BlockFile::verify_all_blocks`]. Numbers are little-endian.

mod format;
mod prefetch;
mod reader;
mod section;
mod writer;

pub use format::{BLOCK_BYTES, SECTION_ALIGNMENT};
pub use prefetch::{prefetch, prefetch_lines, prefetch_slice};
pub use reader::BlockFile;
pub use section::Section;
pub use writer::BlockFileWriter;

#[cfg(target_endian = "big")]
compile_error!("typed reads require a little-endian target");

/// Stored bytes are damaged, inconsistent or of an unknown format version.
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
