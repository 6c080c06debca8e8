//! A file system in memory that keeps only what POSIX promises across a power loss, and its faults.

mod calls;
mod content;
mod tree;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use raftsearch_runtime::FileIdentity;
use rand::Rng;

use crate::scheduler::{Scheduler, convert_to_nanos};
use crate::{Exit, Generator};
use tree::Tree;

const CAPACITY_BYTES: u64 = 64 << 30;

/// A class of file system calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskOperation {
    /// Opening, listing or reading.
    Read,
    /// Writing, resizing, creating, renaming or removing.
    Write,
    /// Syncing a file or a directory.
    Sync,
    /// Any call that needs a new file descriptor. It fails as if none were free.
    Open,
}

/// Which of a sequence of unsynced changes reach the disk before a power loss.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Survival {
    Nothing,
    Everything,
    Prefix(usize),
    Subset,
}

impl Survival {
    fn sample(generator: &mut Generator, change_count: usize) -> Self {
        match generator.random_range(0..6) {
            0 | 1 => Self::Nothing,
            2 => Self::Everything,
            3 | 4 => Self::Prefix(generator.random_range(0..change_count.max(1))),
            _ => Self::Subset,
        }
    }

    fn includes(self, index: usize, generator: &mut Generator) -> bool {
        match self {
            Self::Nothing => false,
            Self::Everything => true,
            Self::Prefix(length) => index < length,
            Self::Subset => generator.random(),
        }
    }
}

struct ScheduledCrash {
    remaining_operations: u64,
    path_substring: String,
    exit: Exit,
}

struct State {
    tree: Tree,
    available_bytes: u64,
    capacity_bytes: u64,
    operation_count: u64,
    sync_count: u64,
    failing_operation: Option<DiskOperation>,
    failing_path_substring: String,
    scheduled_crash: Option<ScheduledCrash>,
}

/// A copy of a disk's files, including their unsynced writes.
pub struct DiskImage(Tree);

/// The controls of a host's disk.
pub struct SimulatedDisk {
    scheduler: Arc<Scheduler>,
    state: Mutex<State>,
}

impl SimulatedDisk {
    pub(crate) fn new(scheduler: Arc<Scheduler>) -> Self {
        let state = State {
            tree: Tree::new(),
            available_bytes: CAPACITY_BYTES,
            capacity_bytes: CAPACITY_BYTES,
            operation_count: 0,
            sync_count: 0,
            failing_operation: None,
            failing_path_substring: String::new(),
            scheduled_crash: None,
        };
        Self { scheduler, state: Mutex::new(state) }
    }

    /// Returns the number of [`DiskOperation::Write`] and [`DiskOperation::Sync`] calls so far.
    pub fn get_operation_count(&self) -> u64 {
        self.state.lock().operation_count
    }

    /// Returns the number of [`DiskOperation::Sync`] calls so far.
    pub fn get_sync_count(&self) -> u64 {
        self.state.lock().sync_count
    }

    /// Lets `operation_count` more writes and syncs of paths that contain `path_substring` succeed, and stops the
    /// process with `exit` at the next one. That call and all later calls of the process fail without effect.
    pub fn schedule_crash(&self, operation_count: u64, path_substring: &str, exit: Exit) {
        let path_substring = path_substring.to_owned();
        let crash = ScheduledCrash { remaining_operations: operation_count, path_substring, exit };
        self.state.lock().scheduled_crash = Some(crash);
    }

    /// Cancels [`SimulatedDisk::schedule_crash`], and returns whether the crash was still ahead.
    pub fn cancel_crash(&self) -> bool {
        self.state.lock().scheduled_crash.take().is_some()
    }

    /// Makes every call of a class fail with an I/O error. A failed sync of a file loses any of its unsynced writes,
    /// which may stay readable until a power loss.
    pub fn set_failing_operation(&self, operation: Option<DiskOperation>) {
        self.state.lock().failing_operation = operation;
    }

    /// Confines [`SimulatedDisk::set_failing_operation`] to the paths that contain `path_substring`.
    pub fn set_failing_paths(&self, path_substring: &str) {
        path_substring.clone_into(&mut self.state.lock().failing_path_substring);
    }

    /// Sets the free space, or restores the default of 64 GiB. Growing a file takes space and removing it frees space.
    pub fn set_available_bytes(&self, available_bytes: Option<u64>) {
        self.state.lock().available_bytes = available_bytes.unwrap_or(CAPACITY_BYTES);
    }

    /// Resizes the disk, so that all space that its files do not take is free.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        let used_bytes = self.count_used_bytes();
        let mut state = self.state.lock();
        (state.capacity_bytes, state.available_bytes) = (capacity_bytes, capacity_bytes.saturating_sub(used_bytes));
    }

    /// Returns the total length of all files. One with several names counts once.
    pub fn count_used_bytes(&self) -> u64 {
        let (root, mut lengths) = (self.state.lock().tree.root.clone(), std::collections::BTreeMap::new());
        root.visit_files(Path::new(""), &mut |_, file| {
            _ = lengths.insert(file.identity.inode, file.content.bytes.len() as u64)
        });
        lengths.values().sum()
    }

    /// Returns the absolute path and the length of every file.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let mut files = Vec::new();
        let root = self.state.lock().tree.root.clone();
        root.visit_files(Path::new("/"), &mut |path, file| files.push((path.into(), file.content.bytes.len() as u64)));
        files
    }

    /// Returns the content of a file.
    pub fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        Ok(self.state.lock().tree.find_inode(path)?.into_file()?.lock().content.bytes.clone())
    }

    /// Damages a file durably by calling `modify` on its content. Open files see the change.
    pub fn modify_file(&self, path: &Path, modify: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let file = self.state.lock().tree.find_inode(path)?.into_file()?;
        let content = &mut file.lock().content;
        content.release_cache();
        modify(&mut content.bytes);
        content.sync();
        Ok(())
    }

    /// Makes every read of the byte at `offset` of a file fail, as that of a bad sector does, until it is overwritten.
    pub fn set_unreadable_offset(&self, path: &Path, offset: u64) -> io::Result<()> {
        self.state.lock().tree.find_inode(path)?.into_file()?.lock().unreadable_offset = Some(offset);
        Ok(())
    }

    /// Removes everything. The host must have no running process.
    pub fn wipe(&self) {
        self.state.lock().tree = Tree::new();
    }

    /// Copies all files atomically.
    pub fn create_image(&self) -> DiskImage {
        DiskImage(self.state.lock().tree.copy())
    }

    /// Rolls the disk back like a block-level snapshot, which keeps the identities of files. The host must have no
    /// running process.
    pub fn restore_image(&self, image: &DiskImage) {
        self.state.lock().tree = image.0.copy();
    }

    /// Rolls the disk back like a file-level backup, which gives files new identities. The host must have no running
    /// process.
    pub fn restore_files(&self, image: &DiskImage) {
        let tree = image.0.copy();
        tree.root.visit_files(Path::new(""), &mut |_, file| file.identity = self.generate_identity());
        self.state.lock().tree = tree;
    }

    pub(crate) fn lose_unsynced_writes(&self) {
        self.state.lock().tree.lose_unsynced_writes(&mut self.scheduler.lock_generator());
    }

    fn generate_identity(&self) -> FileIdentity {
        FileIdentity { inode: self.scheduler.generate_id(), birth_time_ns: convert_to_nanos(self.scheduler.get_time()) }
    }
}
