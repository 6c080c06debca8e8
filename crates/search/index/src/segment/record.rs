//! Each row's metadata and text.
//!
//! ```text
//! u32 checksum | RecordHeader | metadata | text
//! ```
//!
//! The checksum covers the tenant, the row's header and the record, and is verified at every read.

use std::borrow::Cow;

use raftsearch_blockfile::Corruption;
use raftsearch_model::Metadata;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::compression::RecordPart;
use super::format::{Partition, RowHeader};
use super::{Segment, decode_string};
use crate::text::TextLayout;

/// Returns the checksum of the `record` that follows it.
pub(crate) fn compute_record_checksum(tenant: &[u8], header: &RowHeader, record: &[u8]) -> [u8; 4] {
    let seed = xxh3_64(tenant) ^ xxh3_64(record);
    (xxh3_64_with_seed(bytemuck::bytes_of(header), seed) as u32).to_le_bytes()
}

/// The start of a row's record. The metadata and the text follow, compressed if the segment has symbol tables.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordHeader<'a> {
    /// The id if it is not inline in the row's header.
    pub long_id: &'a str,
    pub layout: Cow<'a, TextLayout>,
    /// The encoded bytes of the metadata.
    pub metadata_length: u32,
}

/// What a segment stores of a row besides its header and its vector.
pub(crate) struct Record<'a> {
    pub header: RecordHeader<'a>,
    /// Indexed by [`RecordPart`].
    encoded_parts: [&'a [u8]; 2],
}

impl Segment {
    /// Returns the location of the record of `row`.
    #[inline]
    pub fn read_record_range(&self, row: u32) -> Result<(usize, usize), Corruption> {
        let headers = self.rows.read_slice::<RowHeader>(row as usize * size_of::<RowHeader>(), 2)?;
        let (start, end) = (headers[0].get_record_offset(), headers[1].get_record_offset());
        Ok((start, end.wrapping_sub(start)))
    }

    /// Starts loading the first cache lines of the record of `row`, and its partition.
    #[inline]
    pub fn prefetch_record(&self, row: u32) {
        const MAX_PREFETCHED_BYTES: usize = 1024;
        if let Ok((offset, length)) = self.read_record_range(row) {
            let lines = (0..length.min(MAX_PREFETCHED_BYTES) + offset % 64).step_by(64);
            lines.for_each(|line| self.records.prefetch(offset + line));
        }
        if let Ok(header) = self.read_row_header(row) {
            self.partitions.prefetch(header.get_partition() as usize * size_of::<Partition>());
        }
    }

    /// Returns the record of `row`, after verifying it together with the row's header and tenant.
    #[inline]
    pub fn read_record(&self, row: u32) -> Result<Record<'_>, Corruption> {
        let (offset, length) = self.read_record_range(row)?;
        let row_header = self.read_row_header(row)?;
        let tenant = self.read_tenant_bytes(self.read_partition(row_header.get_partition())?)?;
        let (_, bytes) = (self.records.read(offset, length)?.split_first_chunk())
            .filter(|&(checksum, bytes)| *checksum == compute_record_checksum(tenant, row_header, bytes))
            .ok_or_else(|| self.records.create_error(format_args!("the checksum of row {row} differs")))?;
        let parts = postcard::take_from_bytes::<RecordHeader<'_>>(bytes).ok();
        let record = parts.and_then(|(header, rest)| {
            Some(Record { encoded_parts: rest.split_at_checked(header.metadata_length as usize)?.into(), header })
        });
        record.ok_or_else(|| self.records.create_error(format_args!("the record of row {row} is malformed")))
    }

    pub fn decode_metadata(&self, record: &Record<'_>) -> Result<Metadata, Corruption> {
        Ok(Metadata::from_stored_json(self.decode_part(record, RecordPart::Metadata)?.into_owned()))
    }

    /// Returns the concatenated text of `record`, which fits its layout.
    pub fn decode_text<'a>(&self, record: &Record<'a>) -> Result<Cow<'a, str>, Corruption> {
        let text = self.decode_part(record, RecordPart::Text)?;
        if !record.header.layout.fits_text(&text) {
            return Err(self.records.create_error("the fields of a record do not match its text"));
        }
        Ok(text)
    }

    #[inline]
    fn decode_part<'a>(&self, record: &Record<'a>, part: RecordPart) -> Result<Cow<'a, str>, Corruption> {
        let encoded = record.encoded_parts[part as usize];
        let Some(symbols) = &self.symbols else { return decode_string(encoded, &self.records).map(Cow::Borrowed) };
        let bytes = symbols[part as usize].decompress(encoded);
        String::from_utf8(bytes).map(Cow::Owned).map_err(|error| self.records.create_error(error))
    }
}
