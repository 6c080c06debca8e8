//! Streaming output.

use std::io::{self, Write};

use bytemuck::Pod;
use raftsearch_runtime::File;

use crate::format::{
    BLOCK_BYTES, COPY_MARKER_SECTION, Directory, EXTENT_BYTES, SECTION_ALIGNMENT, SectionEntry, compute_block_checksum,
    compute_content_hash, encode_directory, encode_tail,
};
use crate::parity::{PARITY_SECTION, add_to_parity};

/// The size of one write, and the unit of a padded file.
const BUFFER_BYTES: usize = EXTENT_BYTES;
/// A large file is synced this often while it is written. Flushed at once, it would fill the disk's queue and stall the
/// log. Smaller files are often removed before they reach the disk. See `journal/design/write-path.md`.
const SYNC_INTERVAL_BYTES: u64 = 8 << 20;
/// The directory of a file with one section and its parity is smaller than this.
const MAX_SMALL_DIRECTORY_BYTES: usize = 512;

/// What a file holds besides its sections, their checksums and its directory.
#[derive(Clone, Copy, Debug)]
pub struct FileLayout {
    /// Adds 0.8% and at most two blocks, with which a reader repairs one damaged block in each 512 KiB.
    pub has_parity: bool,
    /// Adds at most two blocks to a file with parity, which then also opens if its last block is damaged.
    pub has_directory_copy: bool,
    /// Extends a file of at least 1 MiB to a multiple of 2 MiB, which can double its length.
    pub has_padding: bool,
}

impl FileLayout {
    /// Returns an upper bound of the length of a file with one section of `section_bytes`.
    pub fn compute_max_file_bytes(self, section_bytes: u64) -> u64 {
        let section_bytes = section_bytes as usize;
        let data_bytes = section_bytes + if self.has_parity { section_bytes / 100 + 3 * BLOCK_BYTES } else { 0 };
        let checksum_bytes = data_bytes.div_ceil(BLOCK_BYTES) * size_of::<u64>();
        let copy_bytes = if self.has_parity && self.has_directory_copy { 2 * BLOCK_BYTES } else { 0 };
        self.add_padding(data_bytes + checksum_bytes + copy_bytes + MAX_SMALL_DIRECTORY_BYTES) as u64
    }

    fn add_padding(self, length: usize) -> usize {
        if self.has_padding && length >= BUFFER_BYTES / 2 { length.next_multiple_of(BUFFER_BYTES) } else { length }
    }
}

/// Writes the sections of a file, one after another. [`Write`] appends to the section that was begun last.
///
/// Equal sections give a byte-identical file. After an error, the file must be discarded.
pub struct BlockFileWriter {
    file: Box<dyn File>,
    buffer: Vec<u8>,
    flushed_length: u64,
    checksums: Vec<u64>,
    sections: Vec<SectionEntry>,
    parity: Option<Vec<u8>>,
    layout: FileLayout,
}

impl BlockFileWriter {
    /// Starts writing to the empty `file`.
    pub fn new(file: Box<dyn File>) -> Self {
        Self {
            file,
            buffer: Vec::with_capacity(BUFFER_BYTES),
            flushed_length: 0,
            checksums: Vec::new(),
            sections: Vec::new(),
            parity: None,
            layout: FileLayout { has_parity: false, has_directory_copy: false, has_padding: true },
        }
    }

    /// Replaces the default layout, which has padding and no parity. Call it before the first section.
    #[must_use]
    pub fn with_layout(self, layout: FileLayout) -> Self {
        Self { parity: layout.has_parity.then(Vec::new), layout, ..self }
    }

    /// Like [`Self::with_layout`], with the default padding.
    #[must_use]
    pub fn with_parity(self, has_parity: bool) -> Self {
        self.with_layout(FileLayout { has_parity, has_directory_copy: false, has_padding: true })
    }

    /// Ends the current section and begins one called `name`.
    pub fn begin_section(&mut self, name: &str) -> io::Result<()> {
        self.end_section();
        self.align(SECTION_ALIGNMENT)?;
        self.sections.push(SectionEntry { name: name.to_owned(), offset: self.get_length(), length: 0 });
        Ok(())
    }

    /// Begins a section called `name` and appends `values` to it.
    pub fn write_section<T: Pod>(&mut self, name: &str, values: &[T]) -> io::Result<()> {
        self.begin_section(name)?;
        self.write_slice(values)
    }

    /// Appends `values` to the current section.
    pub fn write_slice<T: Pod>(&mut self, values: &[T]) -> io::Result<()> {
        self.write_all(bytemuck::cast_slice(values))
    }

    /// Appends zeros up to a multiple of `alignment`, which divides [`SECTION_ALIGNMENT`].
    pub fn align(&mut self, alignment: usize) -> io::Result<()> {
        let padding = self.buffer.len().next_multiple_of(alignment) - self.buffer.len();
        self.write_all(&[0; SECTION_ALIGNMENT][..padding])
    }

    /// Returns the bytes written to the current section.
    pub fn get_section_length(&self) -> u64 {
        self.sections.last().map_or(0, |section| self.get_length() - section.offset)
    }

    /// Completes the file without syncing its end. Returns the file and a hash of its content.
    pub fn finish(mut self) -> io::Result<(Box<dyn File>, u128)> {
        if self.layout.has_parity && self.layout.has_directory_copy {
            self.begin_section(COPY_MARKER_SECTION)?;
        }
        self.end_section();
        self.write_parity_section()?;
        let data_length = self.get_length();
        self.append_checksums(self.buffer.len());
        let content_hash = compute_content_hash(&self.checksums, &self.sections);

        let directory = Directory { data_length, content_hash, sections: std::mem::take(&mut self.sections) };
        let directory_bytes = encode_directory(&directory).len();
        let length = self.layout.add_padding(directory.compute_min_offset() as usize + directory_bytes);
        self.buffer.extend(encode_tail(&self.checksums, &directory, (length - directory_bytes) as u64));
        self.file.write_all_at(&self.buffer, self.flushed_length)?;
        Ok((self.file, content_hash))
    }

    fn write_parity_section(&mut self) -> io::Result<()> {
        if self.parity.is_some() {
            self.write_all(&[0; BLOCK_BYTES][..self.buffer.len().next_multiple_of(BLOCK_BYTES) - self.buffer.len()])?;
        }
        let Some(parity) = self.parity.take() else { return Ok(()) };
        let (offset, length) = (self.get_length(), parity.len() as u64);
        self.sections.push(SectionEntry { name: PARITY_SECTION.to_owned(), offset, length });
        self.write_all(&parity)
    }

    fn get_length(&self) -> u64 {
        self.flushed_length + self.buffer.len() as u64
    }

    fn end_section(&mut self) {
        let length = self.get_section_length();
        if let Some(section) = self.sections.last_mut() {
            section.length = length;
        }
    }

    /// Appends the checksums that are missing for the first `length` bytes of the buffer.
    fn append_checksums(&mut self, length: usize) {
        let start = self.checksums.len() * BLOCK_BYTES - self.flushed_length as usize;
        for block in self.buffer[start..length].chunks(BLOCK_BYTES) {
            if let Some(parity) = &mut self.parity {
                add_to_parity(parity, self.checksums.len(), block);
            }
            self.checksums.push(compute_block_checksum(self.checksums.len(), block));
        }
    }

    /// Checksums the completed blocks while they are in the cache, and writes the buffer if it is full.
    fn complete_blocks(&mut self) -> io::Result<()> {
        self.append_checksums(self.buffer.len() / BLOCK_BYTES * BLOCK_BYTES);
        if self.buffer.len() == BUFFER_BYTES {
            self.file.write_all_at(&self.buffer, self.flushed_length)?;
            self.flushed_length += BUFFER_BYTES as u64;
            self.buffer.clear();
            if self.flushed_length > SYNC_INTERVAL_BYTES && self.flushed_length.is_multiple_of(SYNC_INTERVAL_BYTES) {
                self.file.sync()?;
            }
        }
        Ok(())
    }
}

impl Write for BlockFileWriter {
    #[inline]
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let length = data.len().min(BUFFER_BYTES - self.buffer.len());
        let completes_block = self.buffer.len() % BLOCK_BYTES + length >= BLOCK_BYTES;
        self.buffer.extend_from_slice(&data[..length]);
        if completes_block {
            self.complete_blocks()?;
        }
        Ok(length)
    }

    /// Does nothing: the file is readable only after [`BlockFileWriter::finish`].
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
