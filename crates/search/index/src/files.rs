//! The files of an index.
//!
//! A file is written under a private temporary name and is not synced unless it is large, so a small segment that is
//! merged before the next checkpoint costs no `fdatasync`. A checkpoint syncs it and renames it after its content hash.
//! A file with such a name is therefore always complete, and equal on every replica.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_blockfile::{BlockCache, BlockFile, BlockFileWriter, BlockReader, Corruption, FileLayout};
use raftsearch_runtime::{ClosableFile, DiskSpace, File, HashSet, Pool, Runtime};

use crate::open_files::FileUse;
use crate::{OpenFiles, Result};

const TEMPORARY_SUFFIX: &str = ".building";
/// The suffix of a segment's file, whose name is the hash of its content.
pub const SEGMENT_SUFFIX: &str = ".segment";
/// The suffix of the file with a checkpoint's memtables, deletions and patches.
pub const STATE_SUFFIX: &str = ".state";
const REMOVAL_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Verifies every byte of one of a checkpoint's files.
pub fn verify_file(runtime: &Runtime, path: &Path) -> Result<()> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    Ok(create_reader(&name, runtime.disk.open_file(path)?)?.verify_all_blocks()?)
}

/// Returns the reader of `file`, unless `name` starts with the content hash of another file.
fn create_reader(name: &str, file: Box<dyn File>) -> Result<BlockReader> {
    let reader = BlockReader::open(name, file)?;
    let content_hash = reader.get_content_hash();
    if name
        .split_once('.')
        .is_some_and(|(stem, _)| u128::from_str_radix(stem, 16).is_ok_and(|hash| hash != content_hash))
    {
        return Err(Corruption::new(format!("{name}: the content hash is {content_hash:032x}")).into());
    }
    Ok(reader)
}

/// An index's directory. It may contain files of others.
pub(crate) struct Directory {
    pub runtime: Runtime,
    pub cache: BlockCache,
    pub open_files: OpenFiles,
    path: PathBuf,
    /// The [`TemporaryFile`]s that are neither renamed nor removed yet.
    temporary_file_count: AtomicUsize,
}

impl Directory {
    /// Opens the directory at `path`, and removes the temporary files of its earlier users.
    pub fn open(runtime: Runtime, cache: BlockCache, open_files: OpenFiles, path: &Path) -> io::Result<Arc<Self>> {
        let directory = Self::open_shared(runtime, cache, open_files, path)?;
        directory.remove_files(|name| name.ends_with(TEMPORARY_SUFFIX))?;
        Ok(directory)
    }

    /// Opens the directory at `path` beside its other users, whose temporary files it neither removes nor counts.
    pub fn open_shared(
        runtime: Runtime,
        cache: BlockCache,
        open_files: OpenFiles,
        path: &Path,
    ) -> io::Result<Arc<Self>> {
        runtime.disk.create_directory(path)?;
        Ok(Arc::new(Self {
            runtime,
            cache,
            open_files,
            path: path.to_owned(),
            temporary_file_count: AtomicUsize::new(0),
        }))
    }

    /// Removes the checkpoint files that are not in `retained_names`.
    pub fn remove_unused_files(&self, retained_names: &HashSet<&str>) -> io::Result<()> {
        self.remove_files(|name| {
            (name.ends_with(SEGMENT_SUFFIX) || name.ends_with(STATE_SUFFIX)) && !retained_names.contains(name)
        })
    }

    /// Opens the checkpoint file called `name`.
    pub fn open_file(&self, name: &str) -> Result<BlockReader> {
        create_reader(name, self.open_raw_file(name)?)
    }

    fn open_raw_file(&self, name: &str) -> Result<Box<dyn File>> {
        if name.contains(['/', '\\']) {
            return Err(Corruption::new(format!("file name \"{name}\" is a path")).into());
        }
        Ok(self.runtime.disk.open_file(&self.path.join(name))?)
    }

    /// Writes and syncs a file of one section. Returns its name, which is durable after [`Directory::sync`].
    pub fn write_state_file(
        self: &Arc<Self>,
        section_name: &str,
        bytes: &[u8],
        layout: FileLayout,
    ) -> io::Result<String> {
        let (temporary, mut writer) = TemporaryFile::create(self, layout)?;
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

    /// Removes a file in the background, and retries until it is gone, because a purge waits for that.
    fn remove_temporary_file(self: Arc<Self>, path: PathBuf) {
        let tasks = self.runtime.tasks.clone();
        let remove = move || match self.runtime.disk.remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => self.runtime.clone().spawn(async move {
                self.runtime.sleep(REMOVAL_RETRY_DELAY).await;
                self.remove_temporary_file(path);
            }),
            _ => _ = self.temporary_file_count.fetch_sub(1, Ordering::Release),
        };
        tasks.spawn_blocking(Pool::Disk, Box::new(remove));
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
    pub fn create(directory: &Arc<Directory>, layout: FileLayout) -> io::Result<(Self, BlockFileWriter)> {
        let path = directory.path.join(format!("{:016x}{TEMPORARY_SUFFIX}", directory.runtime.random.generate_u64()));
        let writer = BlockFileWriter::new(directory.runtime.disk.create_file(&path)?).with_layout(layout);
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
        if let Some(path) = self.path.get_mut().take() {
            self.directory.clone().remove_temporary_file(path);
        }
    }
}

fn has_other_link(file: &dyn File) -> bool {
    file.count_links().is_ok_and(|count| count > 1)
}

/// An open segment file.
pub(crate) struct SegmentFile {
    directory: Arc<Directory>,
    name: String,
    /// It is `None` only during the drop.
    file: Option<FileUse>,
    temporary: Option<TemporaryFile>,
    /// Whether the file had another link at the last check.
    was_shared: AtomicBool,
    /// Whether the file is from the parent of a split, and has documents of the other child.
    pub is_inherited: AtomicBool,
}

impl SegmentFile {
    pub fn get_runtime(&self) -> &Runtime {
        &self.directory.runtime
    }

    /// Opens a checkpoint's file.
    pub fn open(directory: &Arc<Directory>, name: String) -> Result<Self> {
        Self::new(directory.clone(), directory.open_raw_file(&name)?, name, None)
    }

    /// Completes and opens a new file.
    pub fn finish(temporary: TemporaryFile, writer: BlockFileWriter) -> Result<Self> {
        let (file, content_hash) = writer.finish()?;
        let (directory, name) = (temporary.directory.clone(), format!("{content_hash:032x}{SEGMENT_SUFFIX}"));
        Self::new(directory, file, name, Some(temporary))
    }

    fn new(
        directory: Arc<Directory>,
        file: Box<dyn File>,
        name: String,
        temporary: Option<TemporaryFile>,
    ) -> Result<Self> {
        let is_shared = temporary.is_none() && has_other_link(&*file);
        let path = temporary.as_ref().and_then(TemporaryFile::get_path).unwrap_or_else(|| directory.path.join(&name));
        let (inode, file) = (directory.runtime.disk.get_file_identity(&path)?.inode, ClosableFile::new(file));
        let blocks = BlockFile::new(create_reader(&name, Box::new(file.clone()))?, &directory.cache);
        let file = Some(directory.open_files.add_file(inode, is_shared, blocks, file));
        Ok(Self { directory, name, file, temporary, was_shared: is_shared.into(), is_inherited: false.into() })
    }

    fn get_use(&self) -> &FileUse {
        self.file.as_ref().expect("the file is not being dropped")
    }

    /// Returns whether the file has another link, so that its removal frees nothing. It asks the file system.
    pub fn check_links(&self) -> bool {
        let is_shared = has_other_link(&self.get_use().open_file.file);
        self.was_shared.store(is_shared, Ordering::Relaxed);
        is_shared
    }

    /// Like [`Self::check_links`], but misses a link that is newer than that call and than the opening of the file.
    pub fn is_shared(&self) -> bool {
        self.was_shared.load(Ordering::Relaxed) && self.check_links()
    }

    /// Makes every later read of the file fail, once no other index that links it has it open. It blocks.
    pub fn close(&self) {
        self.get_use().release(true);
    }

    /// Returns the name that the file has in checkpoints.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns whether no checkpoint has given the file its name yet.
    pub fn is_temporary(&self) -> bool {
        self.temporary.as_ref().is_some_and(|file| file.get_path().is_some())
    }

    pub fn get_blocks(&self) -> BlockFile {
        self.get_use().open_file.blocks.clone()
    }

    /// Syncs the file and gives it its name, which is durable after [`Directory::sync`].
    pub fn persist(&self) -> io::Result<()> {
        let Some((temporary, path)) = self.temporary.as_ref().and_then(|file| Some((file, file.get_path()?))) else {
            return Ok(());
        };
        let runtime = &self.directory.runtime;
        // The kernel may drop the dirty pages of a failed sync, so a retry could succeed without the data. It is damage.
        runtime.disk.open_file(&path)?.sync().map_err(|error| {
            io::Error::new(io::ErrorKind::InvalidData, format!("syncing {} failed: {error}", path.display()))
        })?;
        temporary.rename(&self.name)
    }
}

impl Drop for SegmentFile {
    /// Freeing the blocks of a large file takes milliseconds, and the last holder of a segment may be a search.
    fn drop(&mut self) {
        let file = self.file.take();
        self.directory.runtime.tasks.spawn_blocking(Pool::Disk, Box::new(move || drop(file)));
    }
}
