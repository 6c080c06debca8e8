//! A write-ahead log shared by all Raft groups of a node.
#![allow(unused, missing_docs)]
use bytes::Bytes;

/// A record's position in the log. The first record has sequence 1, and there are no gaps.
pub type Sequence = u64;
/// The largest payload of a record.
pub const MAX_RECORD_BYTES: usize = 65 << 20;

/// Where a durable record is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordLocation {
    pub sequence: Sequence,
    offset: u32,
    pub length: u32,
}

/// A replayed record. `payload` shares one allocation with the other records of its batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub location: RecordLocation,
    pub kind: u8,
    pub payload: Bytes,
}

/// Records that become durable together or not at all.
#[derive(Debug, Default)]
pub struct Batch {
    buffer: Vec<u8>,
}
impl Batch {
    /// Adds a record whose payload is the concatenation of `parts`. Panics above `MAX_RECORD_BYTES`.
    pub fn push(&mut self, kind: u8, parts: &[&[u8]]) {
        todo!()
    }
    pub fn get_record_count(&self) -> usize {
        todo!()
    }
    pub fn get_byte_count(&self) -> usize {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
}

/// The disk is full. Nothing of `batch` was appended; it may be extended and appended again.
#[derive(Debug, thiserror::Error)]
#[error("the disk is full")]
pub struct DiskFull {
    pub batch: Batch,
}

#[derive(Debug, thiserror::Error)]
pub enum WalError {
    #[error("{path} is corrupt at offset {offset}: {reason}")]
    Corruption { path: std::path::PathBuf, offset: u64, reason: &'static str },
    #[error("record {sequence} was released")]
    Released { sequence: Sequence },
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

#[derive(Clone, Debug)]
pub struct WalConfig {
    pub segment_bytes: u32,
    pub spare_segment_count: usize,
}
impl Default for WalConfig {
    fn default() -> Self {
        Self { segment_bytes: 32 << 20, spare_segment_count: 4 }
    }
}

/// One segment file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentInfo {
    pub first_sequence: Sequence,
    pub byte_count: u64,
}
