//! The sections of a segment file and their fixed-size records.

use bytemuck::{Pod, Zeroable};

/// The most rows of a segment.
pub(crate) const MAX_SEGMENT_ROWS: u32 = 1 << 20;
/// The length byte of a name or id that is too long to be inline.
const OUT_OF_LINE: u8 = u8::MAX;
const RECORD_OFFSET_BITS: u32 = 40;

/// Section names.
pub(crate) mod section {
    /// One [`super::Header`].
    pub const HEADER: &str = "header";
    /// One [`super::Partition`] per tenant, sorted by name.
    pub const PARTITIONS: &str = "partitions";
    /// A linear-probing table of each tenant's [`super::Partition`].
    pub const TENANTS: &str = "tenants";
    /// The tenant names that are not inline.
    pub const TENANT_NAMES: &str = "tenant_names";
    /// One [`super::RowHeader`] per row, and one that ends the last record.
    pub const ROWS: &str = "rows";
    /// Each row's metadata and text.
    pub const RECORDS: &str = "records";
    /// The symbol tables of metadata and of text, or nothing if records are not compressed.
    pub const SYMBOLS: &str = "symbols";
    /// A linear-probing table of tagged rows, by key.
    pub const KEYS: &str = "keys";
    /// It replaces [`KEYS`] from version 3 on. The mixed hash of a key selects its home slot.
    pub const MIXED_KEYS: &str = "mixed_keys";
    /// Each partition's posting lists and dictionary.
    pub const POSTINGS: &str = "postings";
    /// The sorted terms, each after a length byte. A term's index is its ordinal.
    pub const TERMS: &str = "terms";
    /// The offset of every sixteenth term.
    pub const TERM_OFFSETS: &str = "term_offsets";
    /// Each term's hash, by ordinal.
    pub const TERM_HASHES: &str = "term_hashes";
    /// The metadata columns.
    pub const COLUMNS: &str = "columns";
    /// The vectors and their codes.
    pub const VECTORS: &str = "vectors";
    /// With the sparse layout of [`VECTORS`], the first slot of each row and the number of slots, and the row of each slot.
    pub const VECTOR_SLOTS: [&str; 2] = ["vector_starts", "vector_rows"];
    /// The vectors of chunks and their codes, by slot. It and the next two exist only if there is such a vector.
    pub const CHUNK_VECTORS: &str = "chunk_vectors";
    /// Like [`VECTOR_SLOTS`], for [`CHUNK_VECTORS`].
    pub const CHUNK_SLOTS: [&str; 2] = ["chunk_starts", "chunk_rows"];
    /// The hash of each slot's field.
    pub const CHUNK_FIELDS: &str = "chunk_fields";
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Header {
    pub version: u32,
    pub row_count: u32,
}

/// The adjacent rows of one tenant, with their own inverted index. The record fills one cache line.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Partition {
    pub tenant_hash: u64,
    /// The tokens of the partition's rows.
    pub total_length: u64,
    /// The offset of the dictionary in the postings section.
    pub dictionary_offset: u64,
    /// The bytes from the first posting list to the dictionary.
    pub lists_length: u32,
    /// The dictionary's buckets that are the home of some hashes. Overflow buckets may follow.
    pub bucket_count: u32,
    pub first_row: u32,
    /// It is 0 only in an empty slot of the tenant table.
    pub row_count: u32,
    pub index: u32,
    /// The rows without tokens. It is 0 below version 4.
    pub empty_row_count: u32,
    /// Out of line, it is in the section of tenant names.
    pub tenant_name: InlineString<16>,
}

/// What a search and a key lookup read of a row. Two fill a cache line.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct RowHeader {
    pub version: u64,
    /// The record's offset in the low bits, and the partition's index in the high bits.
    location: u64,
    /// The document's tokens.
    pub length: u32,
    /// Out of line, the id is in the record.
    pub id: InlineString<12>,
}

impl RowHeader {
    pub fn new(version: u64, record_offset: u64, partition: u32, length: u32, id: InlineString<12>) -> Self {
        Self { version, location: record_offset | u64::from(partition) << RECORD_OFFSET_BITS, length, id }
    }

    pub fn get_record_offset(&self) -> usize {
        (self.location % (1 << RECORD_OFFSET_BITS)) as usize
    }

    pub fn get_partition(&self) -> u32 {
        (self.location >> RECORD_OFFSET_BITS) as u32
    }
}

/// A length byte and a string of fewer than `N` bytes, or a marker for a longer string.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct InlineString<const N: usize>([u8; N]);

impl<const N: usize> InlineString<N> {
    pub fn new(text: &str) -> Self {
        let mut bytes = [0; N];
        bytes[0] = OUT_OF_LINE;
        if text.len() < N {
            bytes[0] = text.len() as u8;
            bytes[1..=text.len()].copy_from_slice(text.as_bytes());
        }
        Self(bytes)
    }

    /// Returns the string's bytes if they are inline.
    #[inline]
    pub fn get_inline(&self) -> Option<&[u8]> {
        self.0[1..].get(..usize::from(self.0[0]))
    }
}

impl InlineString<16> {
    /// Returns the marker of the `length` bytes at `offset` in another section.
    pub fn from_location(offset: u64, length: u32) -> Self {
        Self((u128::from(offset) << 64 | u128::from(length) << 32 | u128::from(OUT_OF_LINE)).to_le_bytes())
    }

    /// Returns the arguments of [`InlineString::from_location`].
    pub fn get_location(&self) -> (usize, usize) {
        let value = u128::from_le_bytes(self.0);
        ((value >> 64) as usize, (value >> 32) as u32 as usize)
    }
}
