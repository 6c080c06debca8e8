//! A write-ahead log shared by all Raft groups of a node.
//!
//! The log stores opaque, sequenced, checksummed records in segment files. A [`Batch`] of records costs one write and
//! one `fdatasync`. It is written over blocks that the file already has, in a recycled segment or in zeros written
//! ahead, so the `fdatasync` has no file system metadata to commit.
//!
//! Invariants:
//!
//! - A batch is replayed whole or not at all, and replay yields a suffix of the appended batches, without gaps.
//! - A batch is written only after the previous one is durable. An invalid batch that is followed by a valid one is
//!   therefore corruption, and any other invalid batch is a torn tail. Damage to the very last batch looks like a torn
//!   tail; only a record kept elsewhere of how far the log had reached can expose it.
//! - In a mirrored segment, a batch is valid if either of its two copies is, so damage to one block loses nothing.
//! - A file has a segment's name only while its header is durable.
//! - Every use of a segment file has a new random salt in all its checksums, so neither old content nor a payload can
//!   pass as a batch.
//!
//! Every method of [`Wal`] that touches the disk blocks. The crate knows nothing of what the records mean.

mod batch;
mod error;
mod format;
mod log;
mod mirror;
mod replay;
mod segments;
mod writer;

pub use batch::Batch;
use bytes::Bytes;
pub use error::{RefusedBatch, WalError};
pub use log::Wal;

/// A record's number in the log. The first record has sequence 1, and there are no gaps.
pub type Sequence = u64;

/// The largest payload of a record: 64 MiB, and room for the caller's own header.
pub const MAX_RECORD_BYTES: usize = 65 << 20;

/// Where a durable record is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordLocation {
    /// The record's sequence.
    pub sequence: Sequence,
    /// The record's byte position. It grows with the log and is valid until the log is opened again.
    pub position: u64,
    /// The length of the payload in bytes.
    pub length: u32,
}

/// A replayed record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Where the record is stored.
    pub location: RecordLocation,
    /// The tag that the caller gave it.
    pub kind: u8,
    /// The payload. It shares one allocation with the other records of its batch.
    pub payload: Bytes,
}

/// The sizes of a log's files.
#[derive(Clone, Debug)]
pub struct WalConfig {
    /// A batch that would end past this offset starts a new segment. A larger batch gets a segment of its own.
    pub segment_bytes: u32,
    /// How many released segments are kept for reuse.
    pub spare_segment_count: usize,
}

impl Default for WalConfig {
    fn default() -> Self {
        Self { segment_bytes: 32 << 20, spare_segment_count: 4 }
    }
}

/// One segment of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentInfo {
    /// The sequence of its first record.
    pub first_sequence: Sequence,
    /// The bytes in use.
    pub byte_count: u64,
}
