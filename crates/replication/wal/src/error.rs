//! Errors of the log.

use std::io;
use std::path::PathBuf;

use crate::format::{FORMAT_VERSION, MIRRORED_FORMAT_VERSION};
use crate::writer::is_out_of_space;
use crate::{Batch, Sequence};

/// The disk is full, or a call other than a sync has failed. No record of the batch was appended, and none is replayed
/// unless the process ends while the disk also refuses to erase them.
#[derive(Debug, thiserror::Error)]
#[error("cannot append a log batch of {} bytes: {error}", batch.get_byte_count())]
pub struct RefusedBatch {
    /// The batch, which may be extended and appended again.
    pub batch: Batch,
    /// The cause.
    pub error: io::Error,
}

impl RefusedBatch {
    /// Returns whether the cause is a lack of space.
    pub fn is_disk_full(&self) -> bool {
        is_out_of_space(&self.error)
    }
}

/// A failure to open, read or release the log.
#[derive(Debug, thiserror::Error)]
pub enum WalError {
    /// Data that was durable is damaged or missing.
    #[error("log segment {path} is corrupt at offset {offset}: {reason}")]
    Corruption {
        /// The segment file.
        path: PathBuf,
        /// The offset in the file.
        offset: u64,
        /// The check that failed.
        reason: &'static str,
    },
    /// A segment was written in another format.
    #[error(
        "log segment {path} has format version {version}, but this program reads versions {FORMAT_VERSION} and {MIRRORED_FORMAT_VERSION}"
    )]
    UnsupportedVersion {
        /// The segment file.
        path: PathBuf,
        /// The version in its header.
        version: u32,
    },
    /// The record's segment has been released.
    #[error("log record {sequence} has been released")]
    Released {
        /// The record's sequence.
        sequence: Sequence,
    },
    /// The file system failed.
    #[error("log I/O failed: {0}")]
    Io(#[from] io::Error),
}
