//! Full chunks of the records of a queue, and their files.

use std::borrow::Cow;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use raftsearch_blockfile::{BLOCK_BYTES, BlockFileWriter, BlockReader, Corruption};
use raftsearch_index::IndexError;
use raftsearch_runtime::{File, Runtime};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

const SECTION_NAME: &str = "records";

/// Encoded records that never change. The file's name is the prefix of their queue and their hash.
pub(crate) struct Chunk {
    records: Box<[u8]>,
    /// The size of the records, also if only the file has them.
    byte_count: usize,
    file_name: String,
    is_durable: AtomicBool,
    /// Whether the durable file has parity blocks.
    has_parity: AtomicBool,
}

impl Chunk {
    pub(crate) fn new(file_prefix: &str, records: Vec<u8>) -> Self {
        let file_name = format!("{file_prefix}{:032x}", xxh3_128(&records));
        Self {
            byte_count: records.len(),
            records: records.into(),
            file_name,
            is_durable: AtomicBool::new(false),
            has_parity: AtomicBool::new(false),
        }
    }

    pub(crate) fn load(
        runtime: &Runtime,
        directory: &Path,
        file_prefix: &str,
        file_name: String,
    ) -> anyhow::Result<Self> {
        let path = directory.join(&file_name);
        let file = runtime.disk.open_file(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let reader = BlockReader::open(&file_name, file)
            .or_else(|error| BlockReader::open(&file_name, repair_file(runtime, &path).ok_or(error)?))?;
        let chunk = Self::new(file_prefix, reader.read_section(SECTION_NAME)?);
        anyhow::ensure!(chunk.file_name == file_name, "{file_name} has the content of {}", chunk.file_name);
        Ok(Self { is_durable: AtomicBool::new(true), has_parity: reader.has_parity().into(), ..chunk })
    }

    pub(crate) fn is_durable(&self) -> bool {
        self.is_durable.load(Ordering::Acquire)
    }

    /// Returns a chunk that only names the file of this durable one.
    pub(crate) fn copy_without_records(&self) -> Self {
        Self {
            records: Box::default(),
            byte_count: self.byte_count,
            file_name: self.file_name.clone(),
            is_durable: AtomicBool::new(true),
            has_parity: self.has_parity.load(Ordering::Relaxed).into(),
        }
    }

    pub(crate) fn get_records(&self) -> &[u8] {
        &self.records
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(crate) fn get_file_name(&self) -> &str {
        &self.file_name
    }

    /// Makes the file of each of `chunks` durable, unless it already is and needs no added parity. It blocks.
    pub(crate) fn store_all<'a>(
        runtime: &Runtime,
        directory: &Path,
        chunks: impl Iterator<Item = &'a Self>,
        has_parity: bool,
    ) -> io::Result<()> {
        let lacks_parity = |chunk: &Self| has_parity && !chunk.has_parity.load(Ordering::Relaxed);
        let new_chunks: Vec<_> = chunks.filter(|chunk| !chunk.is_durable() || lacks_parity(chunk)).collect();
        if new_chunks.is_empty() {
            return Ok(());
        }
        for chunk in &new_chunks {
            // A failure leaves the temporary file to the next removal of unused files.
            let temporary_path =
                directory.join(format!("{}-{:016x}.tmp", chunk.file_name, runtime.random.generate_u64()));
            let mut writer = BlockFileWriter::new(runtime.disk.create_file(&temporary_path)?).with_parity(has_parity);
            writer.write_section(SECTION_NAME, &chunk.read_records(runtime, directory)?)?;
            writer.finish()?.0.sync()?;
            runtime.disk.rename(&temporary_path, &directory.join(&chunk.file_name))?;
        }
        runtime.disk.sync_directory(directory)?;
        for chunk in new_chunks {
            chunk.has_parity.store(has_parity, Ordering::Relaxed);
            chunk.is_durable.store(true, Ordering::Release);
        }
        Ok(())
    }

    /// Returns the records, from the file if only that has them. It blocks.
    fn read_records(&self, runtime: &Runtime, directory: &Path) -> io::Result<Cow<'_, [u8]>> {
        if self.records.len() == self.byte_count {
            return Ok(Cow::Borrowed(&self.records));
        }
        let reader = BlockReader::open(&self.file_name, runtime.disk.open_file(&directory.join(&self.file_name))?);
        let records = reader.and_then(|reader| reader.read_section(SECTION_NAME));
        records.map(Cow::Owned).map_err(|cause| io::Error::new(io::ErrorKind::InvalidData, cause))
    }
}

/// Verifies every byte of one of a checkpoint's files, and repairs what its redundancy allows.
pub fn verify_file(runtime: &Runtime, path: &Path) -> raftsearch_index::Result<()> {
    raftsearch_index::verify_file(runtime, path).or_else(|error| {
        repair_file(runtime, path).ok_or(error)?;
        raftsearch_index::verify_file(runtime, path)
    })
}

/// Rewrites and returns the file at `path` if it is a chunk with parity and intact records. Parity does not cover the
/// last block, which has the length of the records, so the hash in the file's name decides where they end.
fn repair_file(runtime: &Runtime, path: &Path) -> Option<Box<dyn File>> {
    let hash = u128::from_str_radix(path.file_name()?.to_str()?.rsplit_once('-')?.1, 16).ok()?;
    let file = runtime.disk.open_file(path).ok()?;
    // Only in a file with parity does a whole block follow those of the records.
    let mut bytes = vec![0; (file.get_length().ok()? as usize / BLOCK_BYTES).checked_sub(1)? * BLOCK_BYTES];
    file.read_exact_at(&mut bytes, 0).ok()?;
    let mut hasher = Xxh3::new();
    let last_offset = bytes.iter().position(|&byte| {
        hasher.update(&[byte]);
        hasher.digest128() == hash
    })?;
    // Intact bytes keep their values, so an interrupted write adds no damage.
    let mut writer = BlockFileWriter::new(file).with_parity(true);
    writer.write_section(SECTION_NAME, &bytes[..=last_offset]).ok()?;
    let (file, _) = writer.finish().ok()?;
    file.sync().ok()?;
    metrics::counter!("raftsearch_parity_repairs_total").increment(1);
    tracing::warn!(path = %path.display(), "repaired a file from its own records");
    Some(file)
}

/// Turns a failure of [`Chunk::load`] into damage, unless a file that exists could not be opened.
pub(crate) fn convert_load_error(error: anyhow::Error) -> IndexError {
    match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(kind) if kind != io::ErrorKind::NotFound => io::Error::new(kind, format!("{error:#}")).into(),
        _ => error.downcast().unwrap_or_else(|error| Corruption::new(format!("{error:#}"))).into(),
    }
}
