//! Opens a segment file once for all indexes that link it, so that the children of a split find the blocks that their
//! parent has cached.
//!
//! Invariant: a file is listed only while it is open, so no other file can have its inode.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use raftsearch_blockfile::BlockFile;
use raftsearch_runtime::ClosableFile;

/// The inode and the content hash.
type FileKey = (u64, u128);

/// The open segment files of a node. Clones share them.
#[derive(Clone, Default)]
pub struct OpenFiles(Arc<Mutex<BTreeMap<FileKey, Arc<OpenFile>>>>);

pub(crate) struct OpenFile {
    pub blocks: BlockFile,
    /// The file of `blocks`.
    pub file: ClosableFile,
    /// They change only under the lock of [`OpenFiles`].
    users: Mutex<Users>,
}

#[derive(Default)]
struct Users {
    count: usize,
    /// Whether an earlier one has asked to close the file. Its views may still exist.
    has_close_request: bool,
}

/// One index's use of an [`OpenFile`], which lasts until [`FileUse::release`] or the drop.
pub(crate) struct FileUse {
    pub open_file: Arc<OpenFile>,
    key: FileKey,
    files: Mutex<Option<OpenFiles>>,
}

impl OpenFiles {
    /// Begins to use `blocks`, which read `file`. If the file `is_linked` in several directories, it instead uses an earlier
    /// opening of `inode` whose reads have not failed.
    pub(crate) fn add_file(&self, inode: u64, is_linked: bool, blocks: BlockFile, file: ClosableFile) -> FileUse {
        let key = (inode, blocks.get_content_hash());
        let new_file = Arc::new(OpenFile { blocks, file, users: Mutex::default() });
        let mut files = self.0.lock();
        let earlier = files.get(&key).filter(|earlier| is_linked && earlier.blocks.check_reads().is_ok());
        let open_file = earlier.unwrap_or(&new_file).clone();
        files.insert(key, open_file.clone());
        open_file.users.lock().count += 1;
        FileUse { open_file, key, files: Mutex::new(Some(self.clone())) }
    }
}

impl fmt::Debug for OpenFiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("OpenFiles").finish_non_exhaustive()
    }
}

impl FileUse {
    /// Ends this use. The file is closed after the last one, if any has said that it `must_close`. It blocks.
    pub fn release(&self, must_close: bool) {
        let Some(files) = self.files.lock().take() else { return };
        let (mut files, mut users) = (files.0.lock(), self.open_file.users.lock());
        users.count -= 1;
        users.has_close_request |= must_close;
        if users.count > 0 {
            return;
        }
        if files.get(&self.key).is_some_and(|listed| Arc::ptr_eq(listed, &self.open_file)) {
            files.remove(&self.key);
        }
        drop(files);
        if users.has_close_request {
            self.open_file.file.close();
        }
    }
}

impl Drop for FileUse {
    fn drop(&mut self) {
        self.release(false);
    }
}
