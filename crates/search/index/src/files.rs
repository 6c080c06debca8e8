//! The files of an index.
//!
//! A file is written under a private temporary name and is not synced, so a segment that is merged before the next
//! checkpoint costs no `fdatasync`. A checkpoint syncs it and renames it after its content hash. A file with such a name
//! is therefore always complete, and equal on every replica.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use raftsearch_blockfile::{BlockFile, BlockFileWriter};
use raftsearch_runtime::{DiskSpace, HashSet, Pool, Runtime};

use crate::Result;

const TEMPORARY_SUFFIX: &str = ".building";
const SEGMENT_SUFFIX: &str = ".segment";
const STATE_SUFFIX: &str = ".state";

/// Verifies every checksum of one of a checkpoint's files.
pub fn verify_file(runtime: &Runtime, path: &Path) -> Result<()> {
    Ok(BlockFile::open(&path.to_string_lossy(), runtime.disk.map_file(path)?)?.verify_all_blocks()?)
}

/// An index's directory. It may contain files of others.
pub(crate) struct Directory {
    pub runtime: Runtime,
    path: PathBuf,
    /// The [`TemporaryFile`]s that are neither renamed nor removed yet.
    temporary_file_count: AtomicUsize,
}

impl Directory {
    /// Opens the directory at `path`, and removes the temporary files of its earlier users.
    pub fn open(runtime: Runtime, path: &Path) -> io::Result<Arc<Self>> {
        runtime.disk.create_directory(path)?;
        let directory = Self { runtime, path: path.to_owned(), temporary_file_count: AtomicUsize::new(0) };
        directory.remove_files(|name| name.ends_with(TEMPORARY_SUFFIX))?;
        Ok(Arc::new(directory))
    }

    /// Returns a second user of the directory, which counts its temporary files separately.
    pub fn share_path(&self) -> Arc<Self> {
        Arc::new(Self {
            runtime: self.runtime.clone(),
            path: self.path.clone(),
            temporary_file_count: AtomicUsize::new(0),
        })
    }

    /// Removes the checkpoint files that are not in `retained_names`.
    pub fn remove_unused_files(&self, retained_names: &HashSet<&str>) -> io::Result<()> {
        self.remove_files(|name| {
            (name.ends_with(SEGMENT_SUFFIX) || name.ends_with(STATE_SUFFIX)) && !retained_names.contains(name)
        })
    }

    /// Maps the file called `name`.
    pub fn map_file(&self, name: &str) -> io::Result<Bytes> {
        if name.contains(['/', '\\']) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("file name \"{name}\" is a path")));
        }
        self.runtime.disk.map_file(&self.path.join(name))
    }

    /// Writes and syncs a file of one section. Returns its name, which is durable after [`Directory::sync`].
    pub fn write_state_file(self: &Arc<Self>, section_name: &str, bytes: &[u8]) -> io::Result<String> {
        let (temporary, mut writer) = TemporaryFile::create(self)?;
        writer.write_section(section_name, bytes)?;
        let (file, content_hash) = writer.finish()?;
        file.sync()?;
        let name = format!("{content_hash:032x}{STATE_SUFFIX}");
        temporary.rename(&name)?;
        Ok(name)
    }

    pub fn count_temporary_files(&self) -> usize {
        self.temporary_file_count.load(Ordering::Acquire)
    }

    pub fn get_space(&self) -> io::Result<DiskSpace> {
        self.runtime.disk.get_space(&self.path)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.runtime.disk.sync_directory(&self.path)
    }

    fn remove_files(&self, is_unused: impl Fn(&str) -> bool) -> io::Result<()> {
        for name in self.runtime.disk.list_directory(&self.path)?.iter().filter(|name| is_unused(name)) {
            match self.runtime.disk.remove_file(&self.path.join(name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

/// A file that is removed in the background when it is dropped, unless it was renamed.
pub(crate) struct TemporaryFile {
    directory: Arc<Directory>,
    /// `None` after the rename.
    path: Mutex<Option<PathBuf>>,
}

impl TemporaryFile {
    pub fn create(directory: &Arc<Directory>) -> io::Result<(Self, BlockFileWriter)> {
        let path = directory.path.join(format!("{:016x}{TEMPORARY_SUFFIX}", directory.runtime.random.generate_u64()));
        let writer = BlockFileWriter::new(directory.runtime.disk.create_file(&path)?);
        directory.temporary_file_count.fetch_add(1, Ordering::Release);
        Ok((Self { directory: directory.clone(), path: Mutex::new(Some(path)) }, writer))
    }

    fn get_path(&self) -> Option<PathBuf> {
        self.path.lock().clone()
    }

    fn rename(&self, name: &str) -> io::Result<()> {
        let mut path = self.path.lock();
        if let Some(source) = &*path {
            self.directory.runtime.disk.rename(source, &self.directory.path.join(name))?;
            self.directory.temporary_file_count.fetch_sub(1, Ordering::Release);
        }
        *path = None;
        Ok(())
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        let Some(path) = self.path.get_mut().take() else { return };
        let directory = self.directory.clone();
        let remove = move || {
            // If the removal fails, the next `Directory::open` repeats it.
            directory.runtime.disk.remove_file(&path).ok();
            directory.temporary_file_count.fetch_sub(1, Ordering::Release);
        };
        self.directory.runtime.tasks.spawn_blocking(Pool::Disk, Box::new(remove));
    }
}

/// A mapped segment file.
pub(crate) struct SegmentFile {
    directory: Arc<Directory>,
    name: String,
    bytes: Bytes,
    temporary: Option<TemporaryFile>,
}

impl SegmentFile {
    /// Maps a checkpoint's file.
    pub fn open(directory: &Arc<Directory>, name: String) -> io::Result<Self> {
        Ok(Self { directory: directory.clone(), bytes: directory.map_file(&name)?, name, temporary: None })
    }

    /// Completes and maps a new file.
    pub fn finish(temporary: TemporaryFile, writer: BlockFileWriter) -> io::Result<Self> {
        let (_, content_hash) = writer.finish()?;
        let directory = temporary.directory.clone();
        let bytes = directory.runtime.disk.map_file(&temporary.get_path().expect("the file is not renamed yet"))?;
        Ok(Self { directory, name: format!("{content_hash:032x}{SEGMENT_SUFFIX}"), bytes, temporary: Some(temporary) })
    }

    /// Returns the name that the file has in checkpoints.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns whether no checkpoint has given the file its name yet.
    pub fn is_temporary(&self) -> bool {
        self.temporary.as_ref().is_some_and(|file| file.get_path().is_some())
    }

    pub fn get_bytes(&self) -> Bytes {
        self.bytes.clone()
    }

    /// Syncs the file and gives it its name, which is durable after [`Directory::sync`].
    pub fn persist(&self) -> io::Result<()> {
        let Some((temporary, path)) = self.temporary.as_ref().and_then(|file| Some((file, file.get_path()?))) else {
            return Ok(());
        };
        let runtime = &self.directory.runtime;
        // The kernel may drop the dirty pages of a failed sync, so a retry could succeed without the data.
        runtime.disk.open_file(&path)?.sync().inspect_err(|error| {
            runtime.tasks.abort_process(&format!("syncing {} failed: {error}", path.display()));
        })?;
        temporary.rename(&self.name)
    }
}

impl Drop for SegmentFile {
    /// Unmapping a large file takes milliseconds, and the last holder of a segment may be a search.
    fn drop(&mut self) {
        let bytes = std::mem::take(&mut self.bytes);
        self.directory.runtime.tasks.spawn_blocking(Pool::Disk, Box::new(move || drop(bytes)));
    }
}
