//! The layout of a segment file. All integers are little-endian, and all checksums are CRC-32.
//!
//! ```text
//! segment := segment header, batch*          each padded with zeros to a multiple of SECTOR_BYTES
//! segment header := magic [8], version u32, first sequence u64, salt u64, checksum u32
//! batch := first sequence u64, body length u64, body checksum u32, header checksum u32, record*
//! record := checksum u32, payload length u32, kind u8, payload
//! ```
//!
//! The body checksum covers the records' checksums, so records of two torn batches cannot combine into a valid one.

use bytes::{Buf, BufMut};

use crate::Sequence;

pub(crate) const FORMAT_VERSION: u32 = 1;
/// The version of a segment in the layout of [`crate::mirror`].
pub(crate) const MIRRORED_FORMAT_VERSION: u32 = 3;
/// The unit that a disk writes atomically. Batches never share one, so a torn write cannot damage an earlier batch.
pub(crate) const SECTOR_BYTES: usize = 512;
/// The unit in which a file system reads, and so the extent of one unreadable sector.
pub(crate) const BLOCK_BYTES: u64 = 4096;
pub(crate) const BATCH_HEADER_BYTES: usize = 24;
pub(crate) const RECORD_HEADER_BYTES: usize = 9;
const CHECKSUM_BYTES: usize = 4;
const SEGMENT_HEADER_BYTES: usize = 32;
const MAGIC: &[u8; 8] = b"RSWALSEG";

/// The identity of one use of a segment file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SegmentHeader {
    pub first_sequence: Sequence,
    pub salt: u64,
    pub is_mirrored: bool,
}

impl SegmentHeader {
    pub fn encode(&self) -> Vec<u8> {
        let mut sector = MAGIC.to_vec();
        sector.put_u32_le(if self.is_mirrored { MIRRORED_FORMAT_VERSION } else { FORMAT_VERSION });
        sector.put_u64_le(self.first_sequence);
        sector.put_u64_le(self.salt);
        sector.put_u32_le(crc32fast::hash(&sector));
        sector.resize(SECTOR_BYTES, 0);
        sector
    }

    /// Returns the header and its format version, or `None` if the magic or the checksum is wrong.
    pub fn decode(sector: &[u8; SECTOR_BYTES]) -> Option<(Self, u32)> {
        let (content, mut checksum) = sector[..SEGMENT_HEADER_BYTES].split_at(SEGMENT_HEADER_BYTES - CHECKSUM_BYTES);
        let mut fields = content.strip_prefix(MAGIC)?;
        let version = fields.get_u32_le();
        let is_mirrored = version == MIRRORED_FORMAT_VERSION;
        let header = Self { first_sequence: fields.get_u64_le(), salt: fields.get_u64_le(), is_mirrored };
        (checksum.get_u32_le() == crc32fast::hash(content)).then_some((header, version))
    }
}

/// The start of a batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BatchHeader {
    pub first_sequence: Sequence,
    pub body_length: u64,
    pub body_checksum: u32,
}

impl BatchHeader {
    pub fn encode(&self, salt: u64, output: &mut [u8]) {
        let (content, mut checksum) = output.split_at_mut(BATCH_HEADER_BYTES - CHECKSUM_BYTES);
        let mut fields = &mut *content;
        fields.put_u64_le(self.first_sequence);
        fields.put_u64_le(self.body_length);
        fields.put_u32_le(self.body_checksum);
        checksum.put_u32_le(compute_checksum(salt, 0, content));
    }

    /// Returns `None` unless `input` starts with a header that was written with `salt`.
    pub fn decode(salt: u64, input: &[u8]) -> Option<Self> {
        let (content, mut checksum) = input.get(..BATCH_HEADER_BYTES)?.split_at(BATCH_HEADER_BYTES - CHECKSUM_BYTES);
        let mut fields = content;
        let header = Self {
            first_sequence: fields.get_u64_le(),
            body_length: fields.get_u64_le(),
            body_checksum: fields.get_u32_le(),
        };
        let is_plausible = header.first_sequence > 0 && header.body_length >= RECORD_HEADER_BYTES as u64;
        (is_plausible && checksum.get_u32_le() == compute_checksum(salt, 0, content)).then_some(header)
    }
}

/// Appends the header of a record whose checksum [`seal_record`] fills in later.
pub(crate) fn put_record_header(output: &mut Vec<u8>, kind: u8, payload_length: u32) {
    output.put_u32_le(0);
    output.put_u32_le(payload_length);
    output.put_u8(kind);
}

/// Returns the length, header included, of the record at the start of `input`, if `input` holds all of it.
pub(crate) fn get_record_length(input: &[u8]) -> Option<usize> {
    let payload_length = input.get(CHECKSUM_BYTES..RECORD_HEADER_BYTES)?.get_u32_le() as usize;
    payload_length.checked_add(RECORD_HEADER_BYTES).filter(|&length| length <= input.len())
}

pub(crate) fn get_record_kind(record: &[u8]) -> u8 {
    record[RECORD_HEADER_BYTES - 1]
}

/// Stores the checksum of `record` in its header and returns it.
pub(crate) fn seal_record(salt: u64, sequence: Sequence, record: &mut [u8]) -> u32 {
    let (mut stored, content) = record.split_at_mut(CHECKSUM_BYTES);
    let checksum = compute_checksum(salt, sequence, content);
    stored.put_u32_le(checksum);
    checksum
}

/// Returns the checksum of `record` if it matches its content.
pub(crate) fn verify_record(salt: u64, sequence: Sequence, record: &[u8]) -> Option<u32> {
    let (mut stored, content) = record.split_at(CHECKSUM_BYTES);
    Some(stored.get_u32_le()).filter(|&checksum| checksum == compute_checksum(salt, sequence, content))
}

fn compute_checksum(salt: u64, sequence: Sequence, content: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&(u128::from(salt) << 64 | u128::from(sequence)).to_le_bytes());
    hasher.update(content);
    hasher.finalize()
}
