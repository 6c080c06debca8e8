//! Building a batch of records.

use std::fmt;

use crate::format::{self, BATCH_HEADER_BYTES, BatchHeader, RECORD_HEADER_BYTES, SECTOR_BYTES};
use crate::{MAX_RECORD_BYTES, RecordLocation, Sequence};

/// Records that become durable together or not at all.
#[derive(Default)]
pub struct Batch {
    /// Empty, or room for the batch header followed by the records.
    buffer: Vec<u8>,
    /// The length of `buffer` without the padding that [`Self::seal`] adds.
    byte_count: usize,
    record_count: usize,
}

impl Batch {
    /// Adds a record whose payload is the concatenation of `parts`. `kind` is a tag for the caller's use.
    ///
    /// # Panics
    ///
    /// If the payload is longer than [`MAX_RECORD_BYTES`].
    pub fn push(&mut self, kind: u8, parts: &[&[u8]]) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        assert!(length <= MAX_RECORD_BYTES, "a log record of {length} bytes exceeds {MAX_RECORD_BYTES} bytes");
        self.buffer.reserve(BATCH_HEADER_BYTES + RECORD_HEADER_BYTES + length + SECTOR_BYTES);
        self.buffer.resize(self.byte_count.max(BATCH_HEADER_BYTES), 0);
        format::put_record_header(&mut self.buffer, kind, length as u32);
        for part in parts {
            self.buffer.extend_from_slice(part);
        }
        self.byte_count = self.buffer.len();
        self.record_count += 1;
    }

    /// Removes all but the first `record_count` records.
    pub fn truncate(&mut self, record_count: usize) {
        self.record_count = self.record_count.min(record_count);
        self.byte_count = (0..self.record_count)
            .try_fold(BATCH_HEADER_BYTES, |offset, _| Some(offset + format::get_record_length(&self.buffer[offset..])?))
            .filter(|_| self.record_count > 0)
            .unwrap_or(0);
    }

    /// Returns the number of records.
    pub fn get_record_count(&self) -> usize {
        self.record_count
    }

    /// Returns the encoded size in bytes, without padding.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether there is no record.
    pub fn is_empty(&self) -> bool {
        self.record_count == 0
    }

    pub(crate) fn get_padded_byte_count(&self) -> usize {
        self.byte_count.next_multiple_of(SECTOR_BYTES)
    }

    /// Computes the checksums for a write at `position`, and returns the bytes to write and the records' locations.
    pub(crate) fn seal(&mut self, salt: u64, first_sequence: Sequence, position: u64) -> (&[u8], Vec<RecordLocation>) {
        let mut locations = Vec::with_capacity(self.record_count);
        let mut body_hasher = crc32fast::Hasher::new();
        let mut offset = BATCH_HEADER_BYTES;
        while let Some(length) = format::get_record_length(&self.buffer[offset..self.byte_count]) {
            let sequence = first_sequence + locations.len() as u64;
            let checksum = format::seal_record(salt, sequence, &mut self.buffer[offset..offset + length]);
            body_hasher.update(&checksum.to_le_bytes());
            let payload_length = (length - RECORD_HEADER_BYTES) as u32;
            locations.push(RecordLocation { sequence, position: position + offset as u64, length: payload_length });
            offset += length;
        }
        let body_length = (self.byte_count - BATCH_HEADER_BYTES) as u64;
        BatchHeader { first_sequence, body_length, body_checksum: body_hasher.finalize() }
            .encode(salt, &mut self.buffer);
        self.buffer.truncate(self.byte_count);
        self.buffer.resize(self.get_padded_byte_count(), 0);
        (&self.buffer, locations)
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Batch({} records, {} bytes)", self.record_count, self.byte_count)
    }
}
