//! Holds some disk space, so that a node can still delete data after another program has filled its disk.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::{File, Runtime};

const MAX_GROWTH_BYTES: u64 = 2 << 20;
/// What a write takes beyond its length, in headers and in partly used blocks.
const ALLOCATION_OVERHEAD_BYTES: u64 = 8 << 10;

#[derive(Default)]
pub(super) struct ReserveFile {
    file: Mutex<Option<Box<dyn File>>>,
    length: AtomicU64,
}

impl ReserveFile {
    pub fn get_length(&self) -> u64 {
        self.length.load(Relaxed)
    }

    /// Takes over the file that an earlier process has left at `path`.
    pub fn open_file(&self, runtime: &Runtime, path: &Path) -> io::Result<()> {
        let file = runtime.disk.open_file(path)?;
        self.length.store(file.get_length()?, Relaxed);
        *self.file.lock() = Some(file);
        Ok(())
    }

    /// Extends the file at `path` by one step toward `target_length`.
    pub fn extend_file(&self, runtime: &Runtime, path: &Path, target_length: u64) -> io::Result<()> {
        let mut slot = self.file.lock();
        let word_count = target_length.saturating_sub(self.get_length()).min(MAX_GROWTH_BYTES).div_ceil(8);
        if word_count == 0 {
            return Ok(());
        }
        let file = match &mut *slot {
            Some(file) => file,
            None => slot.insert(runtime.disk.create_file(path)?),
        };
        // A file system that compresses would store no zeros.
        let content: Vec<u8> = (0..word_count).flat_map(|_| runtime.random.generate_u64().to_le_bytes()).collect();
        file.write_all_at(&content, self.get_length())?;
        self.length.fetch_add(content.len() as u64, Relaxed);
        Ok(())
    }

    pub fn release_space(&self, byte_count: u64) {
        if byte_count.min(self.get_length()) > 0
            && let Some(file) = self.file.lock().as_ref()
        {
            let length = self.get_length().saturating_sub(byte_count + ALLOCATION_OVERHEAD_BYTES);
            match file.set_length(length) {
                Ok(()) => self.length.store(length, Relaxed),
                Err(error) => tracing::warn!(%error, "cannot truncate the reserve file"),
            }
        }
    }
}
