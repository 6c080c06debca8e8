//! The vector section of a segment.
//!
//! ```text
//! groups      for each GROUP_ROWS rows: their byte rows, their vectors, padding to a cache line
//! lists       the lists of each partition that has them
//! codes       one block of 2-bit codes for each BLOCK_ROWS rows, then the same for 1-bit codes;
//!             blocks within a partition whose lists replace them are omitted
//! norms       one f32 for each row, padded to whole blocks; NaN if the row has no vector;
//!             empty if no partition needs norms
//! centers     one rotated center for each centered partition
//! records     one ListRecord for each partition that has lists
//! partitions  one Partition for each run of rows that are scanned in the same way
//! footer
//! ```
//!
//! Byte rows and vectors are interleaved so that the writer can stream both. Codes are contiguous for the scan. A
//! space that is not quantized has no byte rows, codes or norms.
//!
//! Format versions 1 and 2 differ only in their lists. A section of version 1 is written without any. Above 128
//! dimensions, versions 4 and 5 omit no codes, and version 6 has contiguous lists.

mod format;
mod reader;
mod version_1;
mod writer;

pub(crate) use format::{GROUP_ROWS, PartitionKind};
pub use reader::SegmentVectors;
pub use writer::SegmentVectorsWriter;
pub(crate) use writer::has_common_mean;
