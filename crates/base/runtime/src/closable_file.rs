//! A file that one of its users can close for all.

use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use parking_lot::RwLock;

use crate::{CacheAdvice, File};

/// An open file. Clones share it.
#[derive(Clone)]
pub struct ClosableFile(Arc<RwLock<Option<Arc<dyn File>>>>);

impl ClosableFile {
    /// Takes over `file`.
    pub fn new(file: Box<dyn File>) -> Self {
        Self(Arc::new(RwLock::new(Some(file.into()))))
    }

    /// Closes the file as soon as its running operations have returned. Later ones fail. It blocks.
    pub fn close(&self) {
        let file = self.0.write().take();
        drop(file);
    }

    fn get_file(&self) -> io::Result<Arc<dyn File>> {
        self.0.read().clone().ok_or_else(|| io::Error::other("the file has been closed"))
    }
}

impl File for ClosableFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.get_file()?.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.get_file()?.write_all_at(data, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.get_file()?.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.get_file()?.set_length(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.get_file()?.sync()
    }

    fn count_links(&self) -> io::Result<u64> {
        self.get_file()?.count_links()
    }

    fn advise_cache(&self, advice: CacheAdvice, range: Range<u64>) {
        if let Ok(file) = self.get_file() {
            file.advise_cache(advice, range);
        }
    }

    fn get_direct_descriptor(&self) -> Option<Arc<OwnedFd>> {
        self.get_file().ok()?.get_direct_descriptor()
    }
}
