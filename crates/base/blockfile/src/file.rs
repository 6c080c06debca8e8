//! A file that is read through a cache.

use std::sync::Arc;

use crate::parity::PARITY_SECTION;
use crate::residency::{Priority, Residency};
use crate::{BlockCache, BlockReader, Corruption, Section};

/// An open file whose blocks are loaded into a [`BlockCache`] on demand. Cloning is cheap. The file is closed and its
/// memory freed with the last clone and the last [`Section`].
#[derive(Clone)]
pub struct BlockFile(Arc<Residency>);

impl BlockFile {
    /// Adds the file of `reader` to `cache`, without loading any block.
    pub fn new(reader: BlockReader, cache: &BlockCache) -> Self {
        let file = Residency::create(reader, &cache.0);
        if let Ok(parity) = file.reader.find_section(PARITY_SECTION) {
            file.set_priority(parity, Priority::Low);
        }
        Self(file)
    }

    /// Returns the section called `name`.
    pub fn get_section(&self, name: &str) -> Result<Section, Corruption> {
        Ok(Section::new(self.0.clone(), self.0.reader.find_section(name)?))
    }

    /// Returns the hash that [`crate::BlockFileWriter::finish`] returned.
    pub fn get_content_hash(&self) -> u128 {
        self.0.reader.get_content_hash()
    }

    /// Returns whether the file has parity blocks.
    pub fn has_parity(&self) -> bool {
        self.0.reader.has_parity()
    }

    /// Returns whether the file has a copy of its directory.
    pub fn has_directory_copy(&self) -> bool {
        self.0.reader.list_sections().any(|(name, _)| name == crate::format::COPY_MARKER_SECTION)
    }

    /// Returns the file's length in bytes.
    pub fn get_length(&self) -> u64 {
        self.0.reader.get_length()
    }

    /// Loads the file onto huge pages by descending [`crate::Priority`], as long as the cache has spare capacity and
    /// `should_continue` returns true. It blocks.
    pub fn preload_blocks(&self, mut should_continue: impl FnMut() -> bool) -> Result<(), Corruption> {
        let _guard = self.0.preload_lock.lock();
        self.0
            .cache
            .iterate_preloaded_priorities()
            .try_for_each(|priority| self.0.preload_extents(priority, false, &mut should_continue).map(drop))
    }

    /// Preloads a file that was just written and is about to replace others. The blocks that searches read may take
    /// half of the cache from other files, because all searches would otherwise miss them at once. Where the files exceed
    /// the memory, only the index blocks may. It blocks.
    pub fn preload_replacement(&self, mut should_continue: impl FnMut() -> bool) -> Result<(), Corruption> {
        self.0.is_new.store(true, std::sync::atomic::Ordering::Relaxed);
        self.preload_blocks(&mut should_continue)?;
        let _guard = self.0.preload_lock.lock();
        if self.0.cache.exceeds_memory.load(std::sync::atomic::Ordering::Relaxed) {
            let mut remaining_extents = 0..self.0.cache.count_forced_extents();
            return self.0.preload_index(|| remaining_extents.next().is_some() && should_continue()).map(drop);
        }
        self.0.force_preload(should_continue)
    }

    /// Verifies every byte of the file itself, whatever the cache holds. It blocks.
    pub fn verify_all_blocks(&self) -> Result<(), Corruption> {
        self.0.idle_interval_count.store(0, std::sync::atomic::Ordering::Relaxed);
        self.0.record_result(self.0.reader.verify_all_blocks())
    }

    /// Fails if any read of the file has ever failed.
    pub fn check_reads(&self) -> Result<(), Corruption> {
        self.0.damage.get().cloned().map_or(Ok(()), Err)
    }
}
