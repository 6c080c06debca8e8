//! Writes what a segment stores of each row, and its tables of keys and tenants.

use std::borrow::Cow;
use std::io::{self, Write};
use std::ops::Range;

use bytemuck::Zeroable;
use raftsearch_blockfile::BlockFileWriter;
use raftsearch_columns::ColumnsWriter;
use raftsearch_model::FormatVersion;

use super::memory::estimate_column_bytes;
use super::order::RowOrder;
use crate::Result;
use crate::hashing::{HashedKey, HashedTenant, probe_slots, tagged_slot};
use crate::segment::compression::PartCompressor;
use crate::segment::format::{InlineString, Partition, RowHeader, section};
use crate::segment::record::{RecordHeader, compute_record_checksum};
use crate::source::StoredRow;

/// Rows are compressed together until they have this many bytes.
const BATCH_BYTES: usize = 64 << 10;
const SAMPLE_ROW_COUNT: usize = 256;
const SAMPLE_BYTES_PER_ROW: usize = 1024;

/// Writes the records, row headers, metadata columns and key table.
pub(super) struct RowsWriter<'a> {
    order: &'a RowOrder<'a>,
    has_mixed_keys: bool,
    counts_empty_rows: bool,
    stores_text: bool,
    /// For the metadata and the text.
    compressors: Option<[PartCompressor; 2]>,
    /// The partition of the last row that was written.
    partition_index: usize,
    headers: Vec<RowHeader>,
    key_slots: Vec<u32>,
    columns: ColumnsWriter,
    record: Vec<u8>,
    /// The sum of the rows' [`estimate_column_bytes`].
    pub column_bytes: u64,
}

impl<'a> RowsWriter<'a> {
    /// Begins the section of records.
    pub fn new(
        order: &'a RowOrder<'a>,
        version: FormatVersion,
        stores_text: bool,
        compresses_text: bool,
        writer: &mut BlockFileWriter,
    ) -> Result<Self> {
        let row_count = order.get_row_count() as usize;
        let compressors = compresses_text.then(|| train_compressors(order)).transpose()?;
        let symbol_tables: Vec<_> = compressors.iter().flatten().map(PartCompressor::get_symbol_table).collect();
        writer.write_section(section::SYMBOLS, &symbol_tables)?;
        writer.begin_section(section::RECORDS)?;
        Ok(Self {
            order,
            has_mixed_keys: version >= FormatVersion::V3,
            counts_empty_rows: version >= FormatVersion::V4,
            stores_text,
            compressors,
            partition_index: 0,
            headers: Vec::with_capacity(row_count + 1),
            key_slots: vec![0; row_count + row_count / 2 + 1],
            columns: ColumnsWriter::new(version),
            record: Vec::new(),
            column_bytes: 0,
        })
    }

    /// Writes the records of the next `rows`, and adds their lengths to the totals of their `partitions`.
    pub fn write_rows(
        &mut self,
        partitions: &mut [(HashedTenant<'_>, Partition)],
        mut rows: Range<u32>,
        writer: &mut BlockFileWriter,
    ) -> Result<()> {
        while !rows.is_empty() {
            let batch = self.read_batch(&mut rows)?;
            let compressed = self.compressors.as_ref().map(|compressors| {
                [0, 1].map(|part| {
                    compressors[part].compress_values(&Vec::from_iter(batch.iter().map(|row| get_parts(row)[part])))
                })
            });
            for (index, stored) in batch.iter().enumerate() {
                if partitions[self.partition_index].1.get_tenant_rows().end == self.headers.len() as u32 {
                    self.partition_index += 1;
                }
                let (tenant, partition) = &mut partitions[self.partition_index];
                let parts = match &compressed {
                    Some(parts) => parts.each_ref().map(|values| values.get_codes(index)),
                    None => get_parts(stored),
                };
                self.write_row(*tenant, partition, stored, parts, writer)?;
            }
        }
        Ok(())
    }

    /// Takes the first of `rows`, until they have [`BATCH_BYTES`].
    fn read_batch(&self, rows: &mut Range<u32>) -> Result<Vec<StoredRow<'a>>> {
        let (mut batch, mut byte_count) = (Vec::with_capacity(rows.len()), 0);
        while byte_count < BATCH_BYTES
            && let Some(row) = rows.next()
        {
            self.order.prefetch_row(row + 2);
            let (snapshot, input_row) = self.order.get_origin(row);
            let mut stored = snapshot.read_row(input_row)?;
            if !self.stores_text {
                stored.layout.to_mut().remove_text();
                stored.text = Cow::Borrowed("");
            }
            byte_count += stored.metadata.as_json().len() + stored.text.len() + stored.layout.count_heap_bytes();
            batch.push(stored);
        }
        Ok(batch)
    }

    /// Writes the next row, whose parts are stored as `metadata` and `text`.
    fn write_row(
        &mut self,
        tenant: HashedTenant<'_>,
        partition: &mut Partition,
        stored: &StoredRow<'_>,
        [metadata, text]: [&[u8]; 2],
        writer: &mut BlockFileWriter,
    ) -> Result<()> {
        let row = self.headers.len() as u32;
        let id = InlineString::new(&stored.id);
        let row_header =
            RowHeader::new(stored.version, writer.get_section_length(), partition.index, stored.length, id);
        self.headers.push(row_header);
        partition.total_length += u64::from(stored.length);
        partition.empty_row_count += u32::from(self.counts_empty_rows && stored.length == 0);

        let long_id = if id.get_inline().is_some() { "" } else { &*stored.id };
        let header =
            RecordHeader { long_id, layout: Cow::Borrowed(&stored.layout), metadata_length: metadata.len() as u32 };
        self.record.clear();
        self.record = postcard::to_extend(&header, std::mem::take(&mut self.record)).map_err(io::Error::other)?;
        self.record.extend_from_slice(metadata);
        self.record.extend_from_slice(text);
        writer.write_all(&compute_record_checksum(tenant.name.as_bytes(), &row_header, &self.record))?;
        writer.write_all(&self.record)?;

        let (snapshot, input_row) = self.order.get_origin(row);
        self.columns.push_row(&stored.metadata, snapshot.get_parsed_metadata(input_row));
        self.column_bytes += estimate_column_bytes(&stored.metadata);
        let key = HashedKey::new(tenant, &stored.id);
        let slot_hash = if self.has_mixed_keys { key.mix_hash() } else { key.hash };
        insert_slot(&mut self.key_slots, slot_hash, tagged_slot::encode(key.hash, row), |&slot| slot == 0);
        Ok(())
    }

    /// Writes the remaining sections.
    pub fn finish(mut self, writer: &mut BlockFileWriter) -> io::Result<()> {
        self.headers.push(RowHeader::new(0, writer.get_section_length(), 0, 0, InlineString::new("")));
        writer.write_section(section::ROWS, &self.headers)?;
        writer.write_section(if self.has_mixed_keys { section::MIXED_KEYS } else { section::KEYS }, &self.key_slots)?;
        writer.begin_section(section::COLUMNS)?;
        self.columns.finish(writer)
    }
}

/// Writes the tenants' names, the partitions and the table of tenants.
pub(super) fn write_partitions(
    partitions: Vec<(HashedTenant<'_>, Partition)>,
    writer: &mut BlockFileWriter,
) -> io::Result<()> {
    let mut records = Vec::with_capacity(partitions.len());
    // At this load, a lookup of an absent tenant reads 1.6 slots on average.
    let mut slots = vec![Partition::zeroed(); partitions.len() * 3];
    writer.begin_section(section::TENANT_NAMES)?;
    for (tenant, partition) in partitions {
        let mut tenant_name = tenant.inline_name;
        if tenant_name.get_inline().is_none() {
            tenant_name = InlineString::from_location(writer.get_section_length(), tenant.name.len() as u32);
            writer.write_all(tenant.name.as_bytes())?;
        }
        records.push(Partition { tenant_name, ..partition });
        insert_slot(&mut slots, tenant.hash, Partition { tenant_name, ..partition }, |slot| slot.row_count == 0);
    }
    writer.write_section(section::PARTITIONS, &records)?;
    writer.write_section(section::TENANTS, &slots)
}

/// Returns the metadata and the text of `row`.
fn get_parts<'a>(row: &'a StoredRow<'_>) -> [&'a [u8]; 2] {
    [row.metadata.as_json().as_bytes(), row.text.as_bytes()]
}

#[inline]
fn insert_slot<T>(slots: &mut [T], hash: u64, value: T, is_empty: impl Fn(&T) -> bool) {
    let index = probe_slots(hash, slots.len()).find(|&index| is_empty(&slots[index]));
    slots[index.expect("the table has more slots than entries")] = value;
}

fn train_compressors(order: &RowOrder<'_>) -> Result<[PartCompressor; 2]> {
    let row_count = order.get_row_count();
    let mut samples = [Vec::new(), Vec::new()];
    for row in (0..row_count).step_by((row_count as usize).div_ceil(SAMPLE_ROW_COUNT).max(1)) {
        let (snapshot, input_row) = order.get_origin(row);
        let stored = snapshot.read_row(input_row)?;
        for (samples, part) in samples.iter_mut().zip(get_parts(&stored)) {
            samples.push(part.iter().copied().take(SAMPLE_BYTES_PER_ROW).collect());
        }
    }
    Ok(samples.map(|samples| PartCompressor::train(&samples)))
}
