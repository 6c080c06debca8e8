//! The file system.
//!
//! Every call blocks, so it belongs in a job of [`crate::Runtime::run_blocking`] or in start-up code. After a crash,
//! only the bytes that [`File::sync`] covered and the names that [`Disk::sync_directory`] covered are certain to exist.
//! A full disk is reported as [`io::ErrorKind::StorageFull`], and a lack of file descriptors as
//! [`io::ErrorKind::ResourceBusy`].

use std::any::Any;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;

/// The size of a file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// Bytes that can still be written.
    pub available_bytes: u64,
    /// Capacity in bytes.
    pub total_bytes: u64,
}

/// What distinguishes a file from a copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct FileIdentity {
    /// The inode number.
    pub inode: u64,
    /// The creation time in nanoseconds since the Unix epoch, or 0 if the file system records none.
    pub birth_time_ns: u64,
}

/// How the kernel should cache a part of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CacheAdvice {
    /// Read only what is requested.
    NoReadAhead,
    /// Drop the cached pages that are clean, and start writing the others.
    Release,
    /// Start reading the pages.
    WillNeed,
}

fn is_media_error(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG))
}

/// An open file, which stays readable after its removal. Dropping it closes it.
pub trait File: Send + Sync {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Like [`File::read_exact_at`], but tries three times after a media error, for callers that treat a failure as damage.
    fn read_with_retries(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut attempts = (0..2).map(|_| self.read_exact_at(buffer, offset));
        let result = attempts.find(|result| !result.as_ref().is_err_and(is_media_error));
        result.unwrap_or_else(|| self.read_exact_at(buffer, offset))
    }

    /// Like [`File::read_with_retries`], but returns false if the device cannot read these bytes.
    fn read_unless_damaged(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        match self.read_with_retries(buffer, offset) {
            Err(error) if is_media_error(&error) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Writes all of `data` at `offset`.
    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()>;

    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Truncates the file, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Makes the content and the length durable (`fdatasync`).
    fn sync(&self) -> io::Result<()>;

    /// Returns the number of the file's names. See [`Disk::link_file`].
    fn count_links(&self) -> io::Result<u64> {
        Ok(1)
    }

    /// Gives `advice` on the bytes in `range`. It changes no content, and may be ignored.
    fn advise_cache(&self, _advice: CacheAdvice, _range: Range<u64>) {}

    /// Returns a descriptor whose reads bypass the page cache, for [`crate::read_batch`], if the file can have one.
    fn get_direct_descriptor(&self) -> Option<Arc<OwnedFd>> {
        None
    }
}

/// An open directory.
pub trait Directory: Send + Sync {
    /// See [`Disk::sync_directory`].
    fn sync(&self) -> io::Result<()>;
}

/// A file system.
pub trait Disk: Send + Sync {
    /// Creates a file for reading and writing, replacing the content of an existing one.
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>>;

    /// Opens an existing file for reading and writing.
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>>;

    /// Removes a file.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Renames a file or directory atomically, replacing a file at `target`.
    fn rename(&self, source: &Path, target: &Path) -> io::Result<()>;

    /// Creates `target` as a hard link to the file at `source`. File systems and security policies refuse that with many
    /// different errors.
    fn link_file(&self, _source: &Path, _target: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Returns the identity of a file.
    fn get_file_identity(&self, path: &Path) -> io::Result<FileIdentity>;

    /// Creates a directory and its missing parents.
    fn create_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns the sorted names of a directory's entries.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;

    /// Removes a directory and everything in it.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;

    /// Makes the creations, renames and removals of a directory's entries durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.open_directory(path)?.sync()
    }

    /// Opens a directory for syncs that cannot fail for lack of a file descriptor.
    fn open_directory(&self, path: &Path) -> io::Result<Box<dyn Directory>>;

    /// Creates and locks the file at `path` until the result is dropped. Fails with [`io::ErrorKind::WouldBlock`] if
    /// another process holds the lock.
    fn lock_file(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>>;

    /// Returns the size of the file system that contains `path`.
    fn get_space(&self, path: &Path) -> io::Result<DiskSpace>;

    /// Returns a number that identifies the oldest read of a file that has not returned yet.
    fn get_oldest_pending_read(&self) -> Option<u64> {
        None
    }
}
