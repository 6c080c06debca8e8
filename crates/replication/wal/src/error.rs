//! Errors of the log.

use std::io;
use std::path::PathBuf;

use crate::format::FORMAT_VERSION;
use crate::{Batch, Sequence};

/// The disk is full. No record of the batch was appended, and none will ever be replayed.
#[derive(Debug, thiserror::Error)]
#[error("the disk has no space for a log batch of {} bytes", batch.get_byte_count())]
pub struct DiskFull {
    /// The batch, which may be extended and appended again.
    pub batch: Batch,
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
    #[error("log segment {path} has format version {version}, but this program reads version {FORMAT_VERSION}")]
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
