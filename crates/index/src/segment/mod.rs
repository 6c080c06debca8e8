//! An immutable, memory-mapped file of rows, sorted by tenant and then by age.
//!
//! The bytes of a segment depend only on its documents and their order. Opening one reads only headers. No content,
//! even with valid checksums, causes a panic.

pub(crate) mod compression;
pub(crate) mod dictionary;
pub(crate) mod format;
pub(crate) mod list;
pub(crate) mod list_encoder;
mod varint;
pub(crate) mod vocabulary;

use std::borrow::Cow;
use std::ops::Range;

use raftsearch_blockfile::{BlockFile, Corruption, Section, prefetch_lines};
use raftsearch_columns::ColumnsReader;
use raftsearch_model::Metadata;
use raftsearch_vector::{SegmentVectors, VectorSpace};
use serde::{Deserialize, Serialize};

use crate::files::SegmentFile;
use crate::hashing::{HashedKey, HashedTenant, get_home_slot, probe_slots, tagged_slot};
use crate::posting::MAX_PARTITION_ROWS;
use crate::text::TextLayout;
use compression::{RecordPart, SymbolTable};
use dictionary::{Dictionary, KeyLayout, TermEntry};
use format::{FORMAT_VERSION, Header, MAX_SEGMENT_ROWS, Partition, RowHeader, section};
use list::PostingList;
use vocabulary::Vocabulary;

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

/// The fields that every search reads come first.
#[repr(C)]
pub(crate) struct Segment {
    tenants: Section,
    row_count: u32,
    partition_count: u32,
    key_layout: KeyLayout,
    postings: Section,
    pub vocabulary: Vocabulary,
    rows: Section,
    pub vectors: SegmentVectors,
    pub columns: ColumnsReader,
    partitions: Section,
    tenant_names: Section,
    records: Section,
    symbols: Section,
    keys: Section,
    pub blocks: BlockFile,
    /// It is dropped last, and then holds the only reference to the mapping.
    pub file: SegmentFile,
}

impl Segment {
    pub fn open(file: SegmentFile, space: VectorSpace) -> Result<Self, Corruption> {
        let blocks = BlockFile::open(file.get_name(), file.get_bytes())?;
        let header = blocks.get_section(section::HEADER)?;
        let Header { version, row_count } = header.read_value(0)?;
        if version != FORMAT_VERSION {
            return Err(header.create_error(format_args!("segment format version {version} is not {FORMAT_VERSION}")));
        }
        let (rows, partitions) = (blocks.get_section(section::ROWS)?, blocks.get_section(section::PARTITIONS)?);
        if row_count > MAX_SEGMENT_ROWS || rows.len() != (row_count as usize + 1) * size_of::<RowHeader>() {
            return Err(header.create_error(format_args!("row count {row_count} does not match the row headers")));
        }
        let vocabulary = Vocabulary::open(&blocks)?;
        Ok(Self {
            tenants: blocks.get_section(section::TENANTS)?,
            postings: blocks.get_section(section::POSTINGS)?,
            row_count,
            partition_count: (partitions.len() / size_of::<Partition>()) as u32,
            key_layout: KeyLayout::new(vocabulary.get_term_count()),
            vocabulary,
            rows,
            vectors: SegmentVectors::open(space, blocks.get_section(section::VECTORS)?)?,
            columns: ColumnsReader::open(blocks.get_section(section::COLUMNS)?)?,
            partitions,
            tenant_names: blocks.get_section(section::TENANT_NAMES)?,
            records: blocks.get_section(section::RECORDS)?,
            symbols: blocks.get_section(section::SYMBOLS)?,
            keys: blocks.get_section(section::KEYS)?,
            blocks,
            file,
        })
    }

    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }

    pub fn get_partition_count(&self) -> u32 {
        self.partition_count
    }

    /// Returns the partition at `index`. Its tenant's rows lie inside the segment.
    #[inline]
    pub fn read_partition(&self, index: u32) -> Result<&Partition, Corruption> {
        let partition: &Partition = &self.partitions.read_slice(index as usize * size_of::<Partition>(), 1)?[0];
        if partition.index != index {
            return Err(self.partitions.create_error(format_args!("partition {index} has index {}", partition.index)));
        }
        self.check_partition(partition)
    }

    /// Returns `first` and the later partitions of its tenant.
    #[inline]
    pub fn iterate_partitions<'a>(
        &'a self,
        first: &'a Partition,
    ) -> impl Iterator<Item = Result<&'a Partition, Corruption>> {
        (0..first.remaining_row_count.div_ceil(MAX_PARTITION_ROWS)).map(move |offset| {
            if offset == 0 {
                return Ok(first);
            }
            let partition = self.read_partition(first.index + offset)?;
            let skipped_rows = offset * MAX_PARTITION_ROWS;
            if partition.get_tenant_rows() != (first.first_row + skipped_rows..first.get_tenant_rows().end) {
                return Err(self.partitions.create_error(format_args!("partition {} has a gap", partition.index)));
            }
            Ok(partition)
        })
    }

    /// Returns the first partition of each tenant, sorted by name.
    pub fn iterate_tenants(&self) -> impl Iterator<Item = Result<&Partition, Corruption>> {
        let mut index = 0;
        std::iter::from_fn(move || {
            let first = (index < self.get_partition_count()).then(|| self.read_partition(index))?;
            index += first.as_ref().map_or(1, |first| first.remaining_row_count.div_ceil(MAX_PARTITION_ROWS));
            Some(first)
        })
    }

    /// Starts loading the fields that a search reads once it has found its tenant.
    #[inline]
    pub fn prefetch_fields(&self) {
        prefetch_lines(&self.vocabulary, 2);
        // The reader of the columns follows.
        prefetch_lines(&self.vectors, (size_of::<SegmentVectors>() + size_of::<ColumnsReader>()).div_ceil(64));
    }

    #[inline]
    pub fn prefetch_tenant(&self, tenant: HashedTenant<'_>) {
        let slot_count = self.tenants.len() / size_of::<Partition>();
        self.tenants.prefetch(get_home_slot(tenant.hash, slot_count) * size_of::<Partition>());
    }

    /// Returns the first partition of `tenant`.
    #[inline]
    pub fn find_tenant(&self, tenant: HashedTenant<'_>) -> Result<Option<&Partition>, Corruption> {
        for slot in probe_slots(tenant.hash, self.tenants.len() / size_of::<Partition>()) {
            let partition: &Partition = &self.tenants.read_slice(slot * size_of::<Partition>(), 1)?[0];
            if partition.row_count == 0 {
                break;
            }
            if partition.tenant_hash == tenant.hash && self.has_tenant(partition, tenant)? {
                return self.check_partition(partition).map(Some);
            }
        }
        Ok(None)
    }

    pub fn read_tenant_name<'a>(&'a self, partition: &'a Partition) -> Result<&'a str, Corruption> {
        decode_string(self.read_tenant_bytes(partition)?, &self.tenant_names)
    }

    #[inline]
    pub fn get_dictionary(&self, partition: &Partition) -> Dictionary<'_> {
        Dictionary::new(&self.postings, partition, self.key_layout)
    }

    /// Returns the entry of the term whose hash is `hash`.
    pub fn find_term(&self, partition: &Partition, hash: u64) -> Result<Option<TermEntry>, Corruption> {
        self.get_dictionary(partition).find_entry(hash, |ordinal| Ok(self.vocabulary.read_hash(ordinal)? == hash))
    }

    /// Starts loading the term's hash and the start of its list.
    #[inline]
    pub fn prefetch_entry(&self, partition: &Partition, entry: TermEntry) {
        self.vocabulary.prefetch_hash(entry.ordinal);
        list::prefetch_list(&self.postings, partition, entry.list);
    }

    pub fn get_postings_section(&self) -> &Section {
        &self.postings
    }

    #[inline]
    pub fn read_list(&self, partition: &Partition, entry: TermEntry) -> Result<PostingList<'_>, Corruption> {
        PostingList::read(&self.postings, partition, entry.list)
    }

    #[inline]
    pub fn prefetch_key_slot(&self, key: HashedKey<'_>) {
        self.keys.prefetch(get_home_slot(key.hash, self.keys.len() / size_of::<u32>()) * size_of::<u32>());
    }

    /// Returns the row of `key`, which may be deleted, and its header.
    pub fn find_row(&self, key: HashedKey<'_>) -> Result<Option<(u32, &RowHeader)>, Corruption> {
        for slot in probe_slots(key.hash, self.keys.len() / size_of::<u32>()) {
            let slot: u32 = self.keys.read_element(slot)?;
            if slot == 0 {
                break;
            }
            let Some(row) = tagged_slot::decode(slot, key.hash) else { continue };
            let header = self.read_row_header(row)?;
            if self.read_id(row, header)? == key.id
                && self.has_tenant(self.read_partition(header.get_partition())?, key.tenant)?
            {
                return Ok(Some((row, header)));
            }
        }
        Ok(None)
    }

    #[inline]
    pub fn prefetch_row_header(&self, row: u32) {
        self.rows.prefetch(row as usize * size_of::<RowHeader>());
    }

    /// Returns the header of `row`. Its partition exists.
    #[inline]
    pub fn read_row_header(&self, row: u32) -> Result<&RowHeader, Corruption> {
        let header: &RowHeader = &self.rows.read_slice(row as usize * size_of::<RowHeader>(), 1)?[0];
        if row >= self.row_count || header.get_partition() >= self.get_partition_count() {
            return Err(self.rows.create_error(format_args!("row {row} or its partition does not exist")));
        }
        Ok(header)
    }

    #[inline]
    pub fn read_id<'a>(&'a self, row: u32, header: &'a RowHeader) -> Result<&'a str, Corruption> {
        match header.id.get_inline() {
            Some(id) => decode_string(id, &self.rows),
            None => Ok(self.read_record(row)?.header.long_id),
        }
    }

    /// Returns the location of the record of `row`.
    #[inline]
    fn read_record_range(&self, row: u32) -> Result<(usize, usize), Corruption> {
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

    #[inline]
    pub fn read_record(&self, row: u32) -> Result<Record<'_>, Corruption> {
        let (offset, length) = self.read_record_range(row)?;
        let parts = postcard::take_from_bytes::<RecordHeader<'_>>(self.records.read(offset, length)?).ok();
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
        if self.symbols.is_empty() {
            return decode_string(encoded, &self.records).map(Cow::Borrowed);
        }
        let bytes = self.symbols.read_slice::<SymbolTable>(0, 2)?[part as usize].decompress(encoded);
        String::from_utf8(bytes).map(Cow::Owned).map_err(|error| self.records.create_error(error))
    }

    #[inline]
    fn has_tenant(&self, partition: &Partition, tenant: HashedTenant<'_>) -> Result<bool, Corruption> {
        Ok(match tenant.inline_name.get_inline() {
            Some(_) => partition.tenant_name == tenant.inline_name,
            None => self.read_tenant_bytes(partition)? == tenant.name.as_bytes(),
        })
    }

    #[inline]
    fn read_tenant_bytes<'a>(&'a self, partition: &'a Partition) -> Result<&'a [u8], Corruption> {
        if let Some(name) = partition.tenant_name.get_inline() {
            return Ok(name);
        }
        let (offset, length) = partition.tenant_name.get_location();
        self.tenant_names.read(offset, length)
    }

    #[inline]
    fn check_partition<'a>(&self, partition: &'a Partition) -> Result<&'a Partition, Corruption> {
        let is_valid = partition.row_count > 0
            && partition.row_count == partition.remaining_row_count.min(MAX_PARTITION_ROWS)
            && partition.first_row.saturating_add(partition.remaining_row_count) <= self.row_count
            && partition.get_tenant_partitions().end <= self.partition_count;
        if !is_valid {
            return Err(self.partitions.create_error(format_args!("partition {} has invalid rows", partition.index)));
        }
        Ok(partition)
    }
}

impl Partition {
    /// Returns the rows of this and all later partitions of the tenant.
    #[inline]
    pub fn get_tenant_rows(&self) -> Range<u32> {
        self.first_row..self.first_row + self.remaining_row_count
    }

    /// Returns the indexes of this and all later partitions of the tenant.
    #[inline]
    pub fn get_tenant_partitions(&self) -> Range<u32> {
        self.index..self.index.saturating_add(self.remaining_row_count.div_ceil(MAX_PARTITION_ROWS))
    }
}

#[inline]
fn decode_string<'a>(bytes: &'a [u8], section: &Section) -> Result<&'a str, Corruption> {
    std::str::from_utf8(bytes).map_err(|error| section.create_error(error))
}
