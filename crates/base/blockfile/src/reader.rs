//! Opening a file, and reads that verify a copy.

use std::fmt::Display;
use std::ops::Range;

use raftsearch_runtime::{CacheAdvice, File};
use xxhash_rust::xxh3::xxh3_64;

use crate::Corruption;
use crate::format::{
    BLOCK_BYTES, Directory, FORMAT_VERSION, MAGIC, SectionEntry, Trailer, compute_block_checksum, compute_content_hash,
    encode_tail,
};
use crate::parity::{PARITY_SECTION, list_sibling_blocks, xor_block};

/// A damaged trailer must not cause a huge allocation.
const MAX_DIRECTORY_BYTES: u64 = 1 << 20;
/// The copy of a directory is looked for this far before the end. The largest directories have about 1 KiB.
const MAX_COPY_DISTANCE_BLOCKS: usize = 2;
/// The bytes that a verification of the whole file reads at once. They fit into the L2 cache.
const SCAN_BYTES: usize = 512 << 10;

/// An open file that is read without a cache.
pub struct BlockReader {
    pub(crate) file_name: String,
    pub(crate) file: Box<dyn File>,
    tail: Tail,
}

/// What follows the sections.
struct Tail {
    /// That of the whole file.
    length: u64,
    directory_offset: u64,
    directory: Directory,
    /// They match the directory's content hash.
    checksums: Box<[u64]>,
    /// Whether `checksums` had to be computed from the blocks.
    has_damaged_checksums: bool,
    /// Whether `directory` had to be read from its copy.
    has_damaged_directory: bool,
}

impl BlockReader {
    /// Reads and verifies the directory and the checksums of `file`. `file_name` appears in errors.
    pub fn open(file_name: &str, file: Box<dyn File>) -> Result<Self, Corruption> {
        let tail = read_tail(&*file).map_err(|defect| Corruption::new(format!("{file_name}: {defect}")))?;
        Ok(Self { file_name: file_name.to_owned(), file, tail })
    }

    /// Returns the name and the length in bytes of each section.
    pub fn list_sections(&self) -> impl Iterator<Item = (&str, u64)> {
        self.tail.directory.sections.iter().map(|entry| (entry.name.as_str(), entry.length))
    }

    /// Returns whether the file has parity blocks.
    pub fn has_parity(&self) -> bool {
        self.list_sections().any(|(name, _)| name == PARITY_SECTION)
    }

    /// Returns the byte range in the file of the section called `name`.
    pub fn find_section(&self, name: &str) -> Result<Range<usize>, Corruption> {
        let SectionEntry { offset, length, .. } =
            (self.tail.directory.sections.iter().find(|entry| entry.name == name))
                .ok_or_else(|| self.create_error(format_args!("section `{name}` is missing")))?;
        Ok(*offset as usize..(offset + length) as usize)
    }

    /// Returns a copy of the section called `name`.
    pub fn read_section(&self, name: &str) -> Result<Vec<u8>, Corruption> {
        let range = self.find_section(name)?;
        let start = range.start / BLOCK_BYTES * BLOCK_BYTES;
        let mut bytes = vec![0; range.end.next_multiple_of(BLOCK_BYTES).min(self.get_data_length()) - start];
        self.read_blocks(start / BLOCK_BYTES, &mut bytes)?;
        bytes.truncate(range.end - start);
        bytes.drain(..range.start - start);
        Ok(bytes)
    }

    /// Returns the hash that [`crate::BlockFileWriter::finish`] returned.
    pub fn get_content_hash(&self) -> u128 {
        self.tail.directory.content_hash
    }

    /// Returns the file's length in bytes.
    pub fn get_length(&self) -> u64 {
        self.tail.length
    }

    /// Reads every byte of the file again, from the disk instead of the page cache, and verifies it.
    pub fn verify_all_blocks(&self) -> Result<(), Corruption> {
        self.file.advise_cache(CacheAdvice::Release, 0..self.tail.length);
        let data_length = self.get_data_length();
        let mut buffer = vec![0; SCAN_BYTES.min(self.tail.length as usize)];
        for start in (0..data_length).step_by(SCAN_BYTES) {
            self.read_blocks(start / BLOCK_BYTES, &mut buffer[..SCAN_BYTES.min(data_length - start)])?;
        }
        self.verify_tail(&mut buffer).or_else(|error| {
            self.find_section(PARITY_SECTION).map_err(|_| error.clone())?;
            self.rewrite_bytes(&self.encode_tail(), data_length, &error);
            self.verify_tail(&mut buffer)
        })
    }

    fn verify_tail(&self, buffer: &mut [u8]) -> Result<(), Corruption> {
        let tail = read_tail(&*self.file).map_err(|defect| self.create_error(defect))?;
        if tail.has_damaged_checksums {
            return Err(self.create_error("the block checksums are damaged"));
        }
        if tail.has_damaged_directory {
            return Err(self.create_error("the directory is damaged"));
        }
        if (tail.length, tail.directory_offset, &tail.directory)
            != (self.tail.length, self.tail.directory_offset, &self.tail.directory)
        {
            return Err(self.create_error("the file was replaced after it was opened"));
        }
        let padding = self.get_data_length() + size_of_val(&*tail.checksums)..tail.directory_offset as usize;
        let (expected_tail, tail_offset) = (self.encode_tail(), self.get_data_length());
        for start in padding.clone().step_by(SCAN_BYTES) {
            let bytes = &mut buffer[..SCAN_BYTES.min(padding.end - start)];
            read_bytes(&*self.file, bytes, start as u64).map_err(|defect| self.create_error(defect))?;
            if *bytes != expected_tail[start - tail_offset..][..bytes.len()] {
                return Err(self.create_error("the padding is not zero, or the copy of the directory differs"));
            }
        }
        Ok(())
    }

    fn encode_tail(&self) -> Vec<u8> {
        encode_tail(&self.tail.checksums, &self.tail.directory, self.tail.directory_offset)
    }

    /// Stores `bytes` that were damaged. After a failure, the next read of them repeats the repair.
    fn rewrite_bytes(&self, bytes: &[u8], offset: usize, damage: &Corruption) {
        metrics::counter!("raftsearch_parity_repairs_total").increment(1);
        match self.file.write_all_at(bytes, offset as u64).and_then(|()| self.file.sync()) {
            Ok(()) => tracing::warn!("repaired a file from its own redundancy: {damage}"),
            Err(error) => tracing::error!(%error, "cannot store the repair of a file: {damage}"),
        }
    }

    pub(crate) fn get_checksums(&self) -> &[u64] {
        &self.tail.checksums
    }

    /// Returns the number of bytes that the block checksums cover.
    pub(crate) fn get_data_length(&self) -> usize {
        self.tail.directory.data_length as usize
    }

    /// Fills `buffer` with the whole blocks from `first_block` on. After an error its content is arbitrary.
    pub(crate) fn read_blocks(&self, first_block: usize, buffer: &mut [u8]) -> Result<(), Corruption> {
        self.read_stored_blocks(first_block, buffer).or_else(|error| self.repair_blocks(first_block, buffer, error))
    }

    /// Reads the blocks one by one, and reconstructs those that are damaged. Without parity blocks, it returns `error`.
    #[cold]
    fn repair_blocks(&self, first_block: usize, buffer: &mut [u8], error: Corruption) -> Result<(), Corruption> {
        let parity = self.find_section(PARITY_SECTION).map_err(|_| error)?;
        let mut sibling = [0; BLOCK_BYTES];
        for (index, block) in (first_block..).zip(buffer.chunks_mut(BLOCK_BYTES)) {
            let Err(error) = self.read_stored_blocks(index, block) else { continue };
            block.fill(0);
            for sibling_index in list_sibling_blocks(&parity, index) {
                self.read_stored_blocks(sibling_index, &mut sibling)?;
                xor_block(block, &sibling);
            }
            if compute_block_checksum(index, block) != self.tail.checksums[index] {
                return Err(error);
            }
            self.rewrite_bytes(block, index * BLOCK_BYTES, &error);
        }
        Ok(())
    }

    fn read_stored_blocks(&self, first_block: usize, buffer: &mut [u8]) -> Result<(), Corruption> {
        read_bytes(&*self.file, buffer, (first_block * BLOCK_BYTES) as u64)
            .map_err(|defect| self.create_error(defect))?;
        self.verify_blocks(first_block, buffer)
    }

    pub(crate) fn verify_blocks(&self, first_block: usize, buffer: &[u8]) -> Result<(), Corruption> {
        for (index, block) in (first_block..).zip(buffer.chunks(BLOCK_BYTES)) {
            if self.tail.checksums.get(index) != Some(&compute_block_checksum(index, block)) {
                let offset = index * BLOCK_BYTES;
                return Err(self.create_error(format_args!("the checksum of the block at offset {offset} differs")));
            }
        }
        Ok(())
    }

    fn create_error(&self, defect: impl Display) -> Corruption {
        Corruption::new(format!("{}: {defect}", self.file_name))
    }
}

fn read_bytes(file: &dyn File, buffer: &mut [u8], offset: u64) -> Result<(), String> {
    let result = file.read_with_retries(buffer, offset);
    result.map_err(|error| format!("cannot read {} bytes at offset {offset}: {error}", buffer.len()))
}

fn read_tail(file: &dyn File) -> Result<Tail, String> {
    let length = file.get_length().map_err(|error| format!("cannot read the file's length: {error}"))?;
    decode_tail(length, |buffer: &mut [u8], offset| read_bytes(file, buffer, offset))
}

/// Returns the name and the byte range of each non-empty section of the file with this `content`, and of its checksums and
/// its directory. Returns nothing if it is no intact block file. Fault tests use it to aim their damage.
pub fn locate_parts(content: &[u8]) -> Vec<(String, Range<usize>)> {
    let copy_bytes = |buffer: &mut [u8], offset: u64| {
        buffer.copy_from_slice(&content[offset as usize..][..buffer.len()]);
        Ok(())
    };
    let Ok(Tail { length, directory_offset, directory, checksums, .. }) = decode_tail(content.len() as u64, copy_bytes)
    else {
        return Vec::new();
    };
    let sections = directory.sections.into_iter().map(|entry| (entry.name, entry.offset, entry.length));
    let tail = [
        ("checksums".to_owned(), directory.data_length, size_of_val(&*checksums) as u64),
        ("directory".to_owned(), directory_offset, length - directory_offset),
    ];
    let parts = sections.chain(tail).map(|(name, offset, length)| (name, offset as usize..(offset + length) as usize));
    parts.filter(|(_, range)| !range.is_empty()).collect()
}

/// Fills a buffer from an offset of a file.
trait ReadAt: Fn(&mut [u8], u64) -> Result<(), String> {}

impl<F: Fn(&mut [u8], u64) -> Result<(), String>> ReadAt for F {}

/// Returns the directory whose trailer ends at the offset `length`, and the offset at which it begins.
fn decode_directory(length: u64, read_at: &impl ReadAt) -> Result<(Directory, u64), String> {
    let trailer_offset =
        length.checked_sub(size_of::<Trailer>() as u64).ok_or("the file is shorter than its trailer")?;
    let mut trailer: Trailer = bytemuck::Zeroable::zeroed();
    read_at(bytemuck::bytes_of_mut(&mut trailer), trailer_offset)?;
    if trailer.magic != MAGIC {
        return Err("the file does not end with a block file's magic number".into());
    }
    if trailer.version != FORMAT_VERSION {
        return Err(format!("format version {} is not {FORMAT_VERSION}", trailer.version));
    }
    if trailer.directory_length > trailer_offset.min(MAX_DIRECTORY_BYTES) {
        return Err(format!("the directory's length {} is too large", trailer.directory_length));
    }
    let directory_offset = trailer_offset - trailer.directory_length;
    let mut bytes = vec![0; trailer.directory_length as usize];
    read_at(&mut bytes, directory_offset)?;
    if xxh3_64(&bytes) != trailer.directory_checksum {
        return Err("the checksum of the directory differs".into());
    }
    let directory = postcard::from_bytes(&bytes).map_err(|error| format!("the directory is malformed: {error}"))?;
    Ok((directory, directory_offset))
}

/// Returns the result of [`decode_directory`] from the copy, which ends at one of the last block boundaries.
#[cold]
fn decode_directory_copy(length: u64, read_at: &impl ReadAt) -> Option<(Directory, u64)> {
    let boundaries = (1..length.div_ceil(BLOCK_BYTES as u64)).rev().map(|index| index * BLOCK_BYTES as u64);
    boundaries.take(MAX_COPY_DISTANCE_BLOCKS).find_map(|end| {
        let (directory, copy_offset) = decode_directory(end, read_at).ok()?;
        let offset = length - (end - copy_offset);
        (directory.find_copy_end(offset) == Some(end)).then_some((directory, offset))
    })
}

fn decode_tail(length: u64, read_at: impl ReadAt) -> Result<Tail, String> {
    let result = decode_directory(length, &read_at);
    let has_damaged_directory = result.is_err();
    let (directory, directory_offset) =
        result.or_else(|defect| decode_directory_copy(length, &read_at).ok_or(defect))?;
    let Directory { data_length, ref sections, content_hash } = directory;
    let block_count = data_length.div_ceil(BLOCK_BYTES as u64);
    if directory.compute_min_offset() > directory_offset
        || sections.iter().any(|entry| entry.offset.saturating_add(entry.length) > data_length)
    {
        return Err("the file's length does not match its directory".into());
    }
    let mut checksums = vec![0u64; block_count as usize];
    let verify = |checksums: &[u64]| match compute_content_hash(checksums, sections) == content_hash {
        true => Ok(()),
        false => Err("the block checksums do not match the content hash".to_owned()),
    };
    let result = read_at(bytemuck::cast_slice_mut(&mut checksums), data_length).and_then(|()| verify(&checksums));
    let has_damaged_checksums = result.is_err();
    if has_damaged_checksums && directory.has_section(PARITY_SECTION) {
        let mut block = [0; BLOCK_BYTES];
        for (index, checksum) in checksums.iter_mut().enumerate() {
            read_at(&mut block, (index * BLOCK_BYTES) as u64)?;
            *checksum = compute_block_checksum(index, &block);
        }
        verify(&checksums)?;
    } else {
        result?;
    }
    Ok(Tail {
        length,
        directory_offset,
        directory,
        has_damaged_checksums,
        has_damaged_directory,
        checksums: checksums.into(),
    })
}
