//! Opening and verifying a file.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::{BLOCK_BYTES, Directory, FORMAT_VERSION, MAGIC, Trailer, compute_block_checksum};
use crate::{Corruption, Section};

/// The checksummed bytes of a file.
pub(crate) struct Blocks {
    pub file_name: String,
    pub data: Bytes,
    /// The padding follows them.
    checksums: Bytes,
}

impl Blocks {
    /// Compares the block at `block_index`, which exists, with its checksum.
    pub fn verify_block(&self, block_index: usize) -> Result<(), Corruption> {
        let start = block_index * BLOCK_BYTES;
        let block = &self.data[start..self.data.len().min(start + BLOCK_BYTES)];
        if compute_block_checksum(block_index, block).to_le_bytes() == self.checksums.as_chunks().0[block_index] {
            return Ok(());
        }
        Err(Corruption::new(format!("{}: the checksum of the block at offset {start} differs", self.file_name)))
    }
}

/// An open file.
pub struct BlockFile {
    blocks: Arc<Blocks>,
    verified_blocks: Arc<[AtomicU64]>,
    directory: Directory,
    length: u64,
}

impl BlockFile {
    /// Opens the mapped `bytes` of a file. `file_name` appears in errors.
    pub fn open(file_name: &str, bytes: Bytes) -> Result<Self, Corruption> {
        let create_error = |defect: &str| Corruption::new(format!("{file_name}: {defect}"));
        let (body, trailer) = bytes
            .split_last_chunk::<{ size_of::<Trailer>() }>()
            .ok_or_else(|| create_error("the file is shorter than its trailer"))?;
        let trailer: Trailer = bytemuck::pod_read_unaligned(trailer);
        if trailer.magic != MAGIC {
            return Err(create_error("the file does not end with a block file's magic number"));
        }
        if trailer.version != FORMAT_VERSION {
            return Err(create_error(&format!("format version {} is not {FORMAT_VERSION}", trailer.version)));
        }
        let directory_offset = (body.len().checked_sub(trailer.directory_length as usize))
            .filter(|&offset| xxh3_64(&body[offset..]) == trailer.directory_checksum)
            .ok_or_else(|| create_error("the checksum of the directory differs"))?;
        let directory: Directory = postcard::from_bytes(&body[directory_offset..])
            .map_err(|error| create_error(&format!("the directory is malformed: {error}")))?;

        let data_length = directory.data_length as usize;
        let block_count = data_length.div_ceil(BLOCK_BYTES);
        if data_length.saturating_add(block_count * size_of::<u64>()) > directory_offset
            || directory.sections.iter().any(|entry| entry.offset.saturating_add(entry.length) > directory.data_length)
        {
            return Err(create_error("the file's length does not match its directory"));
        }
        let blocks = Blocks {
            file_name: file_name.to_owned(),
            data: bytes.slice(..data_length),
            checksums: bytes.slice(data_length..directory_offset),
        };
        Ok(Self {
            blocks: Arc::new(blocks),
            verified_blocks: (0..=block_count / 64).map(|_| AtomicU64::new(0)).collect(),
            directory,
            length: bytes.len() as u64,
        })
    }

    /// Returns the section called `name`.
    pub fn get_section(&self, name: &str) -> Result<Section, Corruption> {
        let entry = (self.directory.sections.iter().find(|entry| entry.name == name))
            .ok_or_else(|| Corruption::new(format!("{}: section `{name}` is missing", self.blocks.file_name)))?;
        let range = entry.offset as usize..(entry.offset + entry.length) as usize;
        Ok(Section::new(self.blocks.clone(), self.verified_blocks.clone(), range))
    }

    /// Returns the name and the length in bytes of each section.
    pub fn list_sections(&self) -> impl Iterator<Item = (&str, u64)> {
        self.directory.sections.iter().map(|entry| (entry.name.as_str(), entry.length))
    }

    /// Returns the hash that [`crate::BlockFileWriter::finish`] returned.
    pub fn get_content_hash(&self) -> u128 {
        self.directory.content_hash
    }

    /// Returns the file's length in bytes.
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Verifies the blocks of `bytes`, which a read of this file returned, even if they were verified before.
    pub fn verify_bytes(&self, bytes: &[u8]) -> Result<(), Corruption> {
        let start = bytes.as_ptr().addr().wrapping_sub(self.blocks.data.as_ptr().addr());
        assert!(start.saturating_add(bytes.len()) <= self.blocks.data.len(), "`bytes` is not part of the file");
        (start / BLOCK_BYTES..(start + bytes.len()).div_ceil(BLOCK_BYTES))
            .try_for_each(|index| self.blocks.verify_block(index))
    }

    /// Verifies every block, including those that were verified before. Reads of the first damaged block fail from
    /// then on.
    pub fn verify_all_blocks(&self) -> Result<(), Corruption> {
        let block_count = self.blocks.data.len().div_ceil(BLOCK_BYTES);
        if self.blocks.checksums[block_count * size_of::<u64>()..].iter().fold(0, |bits, byte| bits | byte) != 0 {
            return Err(Corruption::new(format!("{}: the padding is not zero", self.blocks.file_name)));
        }
        for index in 0..block_count {
            let (word, bit) = (&self.verified_blocks[index / 64], 1 << (index % 64));
            let result = self.blocks.verify_block(index);
            if result.is_ok() != (word.load(Ordering::Relaxed) & bit != 0) {
                match result {
                    Ok(()) => word.fetch_or(bit, Ordering::Relaxed),
                    Err(_) => word.fetch_and(!bit, Ordering::Relaxed),
                };
            }
            result?;
        }
        Ok(())
    }
}
