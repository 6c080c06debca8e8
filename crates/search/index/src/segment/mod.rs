//! An immutable file of rows, sorted by tenant and then by age.
//!
//! The bytes of a segment depend only on its documents and their order. Opening one reads only headers. No content,
//! even with valid checksums, causes a panic.

pub(crate) mod compression;
pub(crate) mod dictionary;
pub(crate) mod field_table;
pub(crate) mod format;
mod id_order;
mod length_cache;
pub(crate) mod list;
pub(crate) mod list_encoder;
pub(crate) mod record;
pub(crate) mod replica_checksum;
mod varint;
pub(crate) mod vector_slots;
pub(crate) mod vocabulary;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use raftsearch_blockfile::{BlockFile, Corruption, Priority, ReadScope, Section, prefetch_lines};
use raftsearch_columns::ColumnsReader;
use raftsearch_model::{FormatVersion, ShardId};
use raftsearch_routing::ShardMap;
use raftsearch_runtime::{has_deferred_read, is_blocking_job, is_in_job};
use raftsearch_vector::{SegmentVectors, VectorSpace};

use crate::chunk_vectors::SegmentChunkVectors;
use crate::files::SegmentFile;
use crate::hashing::{HashedKey, HashedTenant, get_home_slot, probe_slots, tagged_slot};
use crate::length_sum::LengthSum;
use crate::row_sizes::SectionSizes;
use compression::SymbolTable;
use dictionary::{Dictionary, KeyLayout, TermEntry};
use field_table::FieldTables;
use format::{Header, MAX_SEGMENT_ROWS, Partition, RowHeader, section};
use id_order::IdOrders;
use length_cache::LengthCache;
use list::PostingList;
use replica_checksum::ReplicaChecksum;
use vector_slots::SlotTable;
use vocabulary::Vocabulary;

/// The fields that every search reads come first.
#[repr(C)]
pub(crate) struct Segment {
    tenants: Section,
    row_count: u32,
    partition_count: u32,
    key_layout: KeyLayout,
    has_empty_row_counts: bool,
    postings: Section,
    pub vocabulary: Vocabulary,
    rows: Section,
    pub vectors: SegmentVectors,
    pub columns: ColumnsReader,
    partitions: Section,
    tenant_names: Section,
    records: Section,
    symbols: Option<Box<[SymbolTable; 2]>>,
    keys: Section,
    has_mixed_keys: bool,
    row_shards: OnceLock<Result<Box<[ShardId]>, Corruption>>,
    id_orders: IdOrders,
    /// By a tenant's first row and the hash of a language's term, the summed length of its rows, deleted or not.
    pub language_lengths: parking_lot::Mutex<std::collections::BTreeMap<(u32, u64), LengthSum>>,
    /// The hashes of a tenant's first row and a pattern whose field none of its rows has.
    pub absent_fields: parking_lot::Mutex<std::collections::BTreeSet<u128>>,
    pub visible_lengths: LengthCache,
    field_tables: FieldTables,
    /// Below version 4, the [`Partition::empty_row_count`] of each partition.
    empty_row_counts: OnceLock<Result<Box<[u32]>, Corruption>>,
    version_order: OnceLock<Result<Box<[u32]>, Corruption>>,
    checksums: OnceLock<Result<ReplicaChecksum, Corruption>>,
    pub section_sizes: SectionSizes,
    sparse_slots: Option<Box<SlotTable>>,
    pub chunk_vectors: Option<Box<SegmentChunkVectors>>,
    pub format_version: FormatVersion,
    pub blocks: BlockFile,
    /// It is dropped last, and then holds the only reference to the blocks.
    pub file: SegmentFile,
}

impl Segment {
    pub fn open(file: SegmentFile, space: VectorSpace) -> Result<Self, Corruption> {
        let _scope = ReadScope::enter();
        let blocks = file.get_blocks();
        let header = blocks.get_section(section::HEADER)?;
        let Header { version, row_count } = header.read_value(0)?;
        let Some(format_version) = u8::try_from(version).ok().and_then(|version| FormatVersion::try_from(version).ok())
        else {
            return Err(header.create_error(format_args!("segment format version {version} is unknown")));
        };
        let (rows, partitions) = (blocks.get_section(section::ROWS)?, blocks.get_section(section::PARTITIONS)?);
        if row_count > MAX_SEGMENT_ROWS || rows.len() != (row_count as usize + 1) * size_of::<RowHeader>() {
            return Err(header.create_error(format_args!("row count {row_count} does not match the row headers")));
        }
        let (vocabulary, symbols) = (Vocabulary::open(&blocks)?, blocks.get_section(section::SYMBOLS)?);
        let records = blocks.get_section(section::RECORDS)?;
        records.set_priority(Priority::Low);
        let postings = blocks.get_section(section::POSTINGS)?;
        postings.set_priority(Priority::Elevated);
        let mixed_keys = blocks.get_section(section::MIXED_KEYS);
        let vectors = SegmentVectors::open(space, blocks.get_section(section::VECTORS)?)?;
        let slot_count = Some(vectors.get_row_count()).filter(|&count| count > 0 && count != row_count);
        let sparse_slots = slot_count.map(|count| SlotTable::open(&blocks, section::VECTOR_SLOTS, count).map(Box::new));
        Ok(Self {
            tenants: blocks.get_section(section::TENANTS)?,
            postings,
            row_count,
            partition_count: (partitions.len() / size_of::<Partition>()) as u32,
            key_layout: KeyLayout::new(vocabulary.get_term_count()),
            has_empty_row_counts: format_version >= FormatVersion::V4,
            vocabulary,
            rows,
            vectors,
            columns: ColumnsReader::open(blocks.get_section(section::COLUMNS)?)?,
            partitions,
            tenant_names: blocks.get_section(section::TENANT_NAMES)?,
            records,
            symbols: (!symbols.is_empty()).then(|| symbols.read_value(0).map(Box::new)).transpose()?,
            has_mixed_keys: mixed_keys.is_ok(),
            keys: mixed_keys.or_else(|_| blocks.get_section(section::KEYS))?,
            row_shards: OnceLock::new(),
            id_orders: IdOrders::default(),
            language_lengths: Default::default(),
            absent_fields: Default::default(),
            visible_lengths: LengthCache::default(),
            field_tables: FieldTables::default(),
            empty_row_counts: OnceLock::new(),
            version_order: OnceLock::new(),
            checksums: OnceLock::new(),
            section_sizes: SectionSizes::new(&blocks),
            sparse_slots: sparse_slots.transpose()?,
            chunk_vectors: SegmentChunkVectors::open(&blocks, space)?,
            format_version,
            blocks,
            file,
        })
    }

    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }

    /// Returns the rows by their stored versions. The first call sorts them, and may block.
    pub fn load_version_order(&self) -> Result<&[u32], Corruption> {
        Ok(load_once(&self.version_order, || crate::feed::compute_version_order(self))?)
    }

    /// Returns the lengths of all rows of `partition`. Below version 4, the first call reads every row header.
    #[inline]
    pub fn sum_lengths(&self, partition: &Partition) -> Result<LengthSum, Corruption> {
        let empty_row_count =
            if self.has_empty_row_counts { partition.empty_row_count } else { self.count_empty_rows(partition)? };
        Ok(LengthSum { token_count: partition.total_length, empty_row_count: empty_row_count.into() })
    }

    #[cold]
    fn count_empty_rows(&self, partition: &Partition) -> Result<u32, Corruption> {
        let count_rows = |partition: Result<&Partition, _>| {
            partition?.get_tenant_rows().map(|row| Ok(u32::from(self.read_row_header(row)?.length == 0))).sum()
        };
        let counts = load_once(&self.empty_row_counts, || {
            self.iterate_tenants().map::<Result<u32, _>, _>(count_rows).collect()
        })?;
        Ok(counts.get(partition.index as usize).copied().unwrap_or(0))
    }

    pub fn get_partition_count(&self) -> u32 {
        self.partition_count
    }

    /// Returns the partition at `index`. Its rows lie inside the segment.
    #[inline]
    pub fn read_partition(&self, index: u32) -> Result<&Partition, Corruption> {
        let partition: &Partition = &self.partitions.read_slice(index as usize * size_of::<Partition>(), 1)?[0];
        if partition.index != index {
            return Err(self.partitions.create_error(format_args!("partition {index} has index {}", partition.index)));
        }
        self.check_partition(partition)
    }

    /// Returns the partition of each tenant, sorted by name.
    pub fn iterate_tenants(&self) -> impl Iterator<Item = Result<&Partition, Corruption>> {
        (0..self.partition_count).map(|index| self.read_partition(index))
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

    /// Returns the partition of `tenant`.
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
        self.keys.prefetch(get_home_slot(self.hash_key(key), self.keys.len() / size_of::<u32>()) * size_of::<u32>());
    }

    #[inline]
    pub fn prefetch_key_fields(&self) {
        prefetch_lines(self, 2);
        [&self.keys, &self.rows, &self.partitions, &self.records]
            .into_iter()
            .for_each(|section| prefetch_lines(section, 2));
    }

    /// Returns the first row whose slot has the tag of `key`.
    #[inline]
    pub fn guess_row(&self, key: HashedKey<'_>) -> Option<u32> {
        let slots = probe_slots(self.hash_key(key), self.keys.len() / size_of::<u32>());
        let mut values = slots.map_while(|slot| self.keys.read_element(slot).ok().filter(|&value: &u32| value != 0));
        values.find_map(|value| tagged_slot::decode(value, key.hash))
    }

    /// Returns the shard of each row. They are computed at the first call, so `shard_map` must not change.
    pub fn load_row_shards(&self, shard_map: &ShardMap) -> Result<&[ShardId], Corruption> {
        let _scope = ReadScope::enter();
        let compute_shards = || {
            let mut shards = vec![0; self.row_count as usize];
            for partition in self.iterate_tenants() {
                let partition = partition?;
                let tenant = HashedTenant::new(self.read_tenant_name(partition)?);
                let router = shard_map.select_tenant(tenant.name);
                for row in partition.get_tenant_rows() {
                    let id = self.read_id(row, self.read_row_header(row)?)?;
                    shards[row as usize] = router.find_shard(HashedKey::new(tenant, &id).hash);
                }
            }
            Ok(shards.into())
        };
        Ok(load_once(&self.row_shards, compute_shards)?)
    }

    #[inline]
    fn hash_key(&self, key: HashedKey<'_>) -> u64 {
        if self.has_mixed_keys { key.mix_hash() } else { key.hash }
    }

    /// Returns the row of `key`, which may be deleted, and its header.
    pub fn find_row(&self, key: HashedKey<'_>) -> Result<Option<(u32, &RowHeader)>, Corruption> {
        for slot in probe_slots(self.hash_key(key), self.keys.len() / size_of::<u32>()) {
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

    /// A long id is copied, so that a scan of ids does not pin every record.
    #[inline]
    pub fn read_id<'a>(&'a self, row: u32, header: &'a RowHeader) -> Result<Cow<'a, str>, Corruption> {
        match header.id.get_inline() {
            Some(id) => decode_string(id, &self.rows).map(Cow::Borrowed),
            None => ReadScope::run_step(|| Ok(self.read_record(row)?.header.long_id.to_owned())).map(Cow::Owned),
        }
    }

    #[inline]
    pub fn has_tenant(&self, partition: &Partition, tenant: HashedTenant<'_>) -> Result<bool, Corruption> {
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
            && partition.first_row.saturating_add(partition.row_count) <= self.row_count
            && partition.index < self.partition_count;
        if !is_valid {
            return Err(self.partitions.create_error(format_args!("partition {} has invalid rows", partition.index)));
        }
        Ok(partition)
    }
}

impl Partition {
    #[inline]
    pub fn get_tenant_rows(&self) -> Range<u32> {
        self.first_row..self.first_row + self.row_count
    }
}

/// Returns the value of `cell`, which the first call computes. The error of a deferred read is not stored.
fn load_once<T>(
    cell: &OnceLock<Result<T, Corruption>>,
    compute: impl FnOnce() -> Result<T, Corruption>,
) -> Result<&T, Corruption> {
    let result = match cell.get() {
        Some(result) => result,
        None if is_blocking_job() || !is_in_job() => cell.get_or_init(compute),
        None => match compute() {
            Err(error) if has_deferred_read() => return Err(error),
            result => cell.get_or_init(|| result),
        },
    };
    result.as_ref().map_err(Clone::clone)
}

#[inline]
fn decode_string<'a>(bytes: &'a [u8], section: &Section) -> Result<&'a str, Corruption> {
    std::str::from_utf8(bytes).map_err(|error| section.create_error(error))
}
