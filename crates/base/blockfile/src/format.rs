//! The parts of the layout that the writer and the reader share.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// The bytes that one checksum covers. It equals the page size, so that verification reads no other page.
pub const BLOCK_BYTES: usize = 4096;
/// Every section starts at a multiple of this.
pub const SECTION_ALIGNMENT: usize = 64;

/// The size of a huge page, and the unit in which a cache preloads and evicts.
pub(crate) const EXTENT_BYTES: usize = 2 << 20;

/// An empty section, which states that the file has a copy of its directory, and so makes that part of the content hash.
pub(crate) const COPY_MARKER_SECTION: &str = "directory_copy";

pub(crate) const MAGIC: [u8; 4] = *b"RSBF";
pub(crate) const FORMAT_VERSION: u32 = 1;

/// The location of a section in its file.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SectionEntry {
    pub name: String,
    pub offset: u64,
    pub length: u64,
}

/// The table of contents.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Directory {
    /// The bytes before the block checksums.
    pub data_length: u64,
    pub content_hash: u128,
    pub sections: Vec<SectionEntry>,
}

impl Directory {
    pub fn has_section(&self, name: &str) -> bool {
        self.sections.iter().any(|entry| entry.name == name)
    }

    /// Returns where the copy ends, if there is one and the directory begins at `offset`. They share no block.
    pub fn find_copy_end(&self, offset: u64) -> Option<u64> {
        self.has_section(COPY_MARKER_SECTION).then(|| offset - offset % BLOCK_BYTES as u64)
    }

    /// Returns the least offset at which the directory can begin.
    pub fn compute_min_offset(&self) -> u64 {
        let checksum_bytes = self.data_length.div_ceil(BLOCK_BYTES as u64) * size_of::<u64>() as u64;
        let offset = self.data_length.saturating_add(checksum_bytes);
        match self.has_section(COPY_MARKER_SECTION) {
            true => offset
                .saturating_add(encode_directory(self).len() as u64)
                .div_ceil(BLOCK_BYTES as u64)
                .saturating_mul(BLOCK_BYTES as u64),
            false => offset,
        }
    }
}

/// The last bytes of a file.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Trailer {
    pub directory_length: u64,
    pub directory_checksum: u64,
    pub version: u32,
    pub magic: [u8; 4],
}

/// Returns the encoded `directory` and the trailer, which end a file.
pub(crate) fn encode_directory(directory: &Directory) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(directory).expect("a directory serializes");
    let trailer = Trailer {
        directory_length: bytes.len() as u64,
        directory_checksum: xxh3_64(&bytes),
        version: FORMAT_VERSION,
        magic: MAGIC,
    };
    bytes.extend_from_slice(bytemuck::bytes_of(&trailer));
    bytes
}

/// Returns all bytes after the sections of a file whose directory begins at `directory_offset`.
pub(crate) fn encode_tail(checksums: &[u64], directory: &Directory, directory_offset: u64) -> Vec<u8> {
    let (mut bytes, encoded) = (bytemuck::cast_slice(checksums).to_vec(), encode_directory(directory));
    bytes.resize((directory_offset - directory.data_length) as usize, 0);
    if let Some(end) = directory.find_copy_end(directory_offset) {
        bytes[(end - directory.data_length) as usize - encoded.len()..][..encoded.len()].copy_from_slice(&encoded);
    }
    bytes.extend(encoded);
    bytes
}

/// Returns the hash of a file with these block `checksums` and `sections`.
pub(crate) fn compute_content_hash(checksums: &[u64], sections: &[SectionEntry]) -> u128 {
    let mut hasher = Xxh3::new();
    hasher.update(bytemuck::cast_slice(checksums));
    hasher.update(&postcard::to_stdvec(sections).expect("section entries serialize"));
    hasher.digest128()
}

/// Returns the checksum of `block`. It depends on `block_index`, so that a misplaced block is detected.
pub(crate) fn compute_block_checksum(block_index: usize, block: &[u8]) -> u64 {
    // It equals `xxh3_64`, but selects wider instructions at run time.
    twox_hash::XxHash3_64::oneshot(block).wrapping_add(block_index as u64)
}
