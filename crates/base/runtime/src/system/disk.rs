//! The operating system's file system. New files and directories are private to the user.

use std::any::Any;
use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;
use std::{fs, io};

use parking_lot::Mutex;

use super::descriptors::Counted;
use crate::{Directory, Disk, DiskSpace, File, FileIdentity};

static HAS_LACKED_DESCRIPTOR: AtomicBool = AtomicBool::new(false);
static READ_COUNT: AtomicU64 = AtomicU64::new(0);
/// The numbers of the process's reads that have not returned yet.
static PENDING_READS: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

pub(super) struct SystemDisk;

/// The file, and from its first batched read on, a second descriptor of it with `O_DIRECT` if their share has one.
struct SystemFile(
    fs::File,
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))] OnceLock<Option<DirectDescriptor>>,
);

type DirectDescriptor = Counted<Arc<OwnedFd>>;

struct SystemDirectory(fs::File, PathBuf);

/// Reports an exceeded quota as a full disk, because the caller's remedy is the same.
fn convert_quota_error(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::QuotaExceeded => io::Error::new(io::ErrorKind::StorageFull, error),
        _ => error,
    }
}

/// Returns whether the process has ever failed to open a file or a directory for lack of a descriptor.
pub fn has_lacked_descriptor() -> bool {
    HAS_LACKED_DESCRIPTOR.load(Ordering::Relaxed)
}

/// Returns a function that adds `path` to the message of an error and keeps its kind.
fn add_path(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        let error = convert_quota_error(error);
        let lacks_descriptor = matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE));
        HAS_LACKED_DESCRIPTOR.fetch_or(lacks_descriptor, Ordering::Relaxed);
        io::Error::new(
            if lacks_descriptor { io::ErrorKind::ResourceBusy } else { error.kind() },
            format!("{}: {error}", path.display()),
        )
    }
}

fn open_for_update(path: &Path, options: &mut fs::OpenOptions) -> io::Result<fs::File> {
    options.read(true).write(true).mode(0o600).open(path).map_err(add_path(path))
}

/// Runs `read`, during which [`Disk::get_oldest_pending_read`] counts it.
pub(super) fn track_read<T>(read: impl FnOnce() -> T) -> T {
    let number = READ_COUNT.fetch_add(1, Ordering::Relaxed);
    PENDING_READS.lock().insert(number);
    let result = read();
    PENDING_READS.lock().remove(&number);
    result
}

impl File for SystemFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        track_read(|| self.0.read_exact_at(buffer, offset))
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(data, offset).map_err(convert_quota_error)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn count_links(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.nlink())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length).map_err(convert_quota_error)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data().map_err(convert_quota_error)
    }

    #[cfg(target_os = "linux")]
    fn advise_cache(&self, advice: crate::CacheAdvice, range: std::ops::Range<u64>) {
        let advice = match advice {
            crate::CacheAdvice::NoReadAhead => rustix::fs::Advice::Random,
            crate::CacheAdvice::Release => rustix::fs::Advice::DontNeed,
            crate::CacheAdvice::WillNeed => rustix::fs::Advice::WillNeed,
        };
        rustix::fs::fadvise(&self.0, range.start, std::num::NonZero::new(range.end - range.start), advice).ok();
    }

    #[cfg(target_os = "linux")]
    fn get_direct_descriptor(&self) -> Option<Arc<OwnedFd>> {
        use std::os::fd::AsRawFd;

        use super::descriptors::DescriptorShare;

        static SHARE: DescriptorShare = DescriptorShare::new();
        // This path also reaches a file that was renamed or removed.
        let get_path = || format!("/proc/self/fd/{}", self.0.as_raw_fd());
        let open = || {
            let result = fs::File::options().read(true).custom_flags(libc::O_DIRECT).open(get_path());
            result.map(|file| Arc::new(file.into())).inspect_err(|_| _ = self.1.set(None)).ok()
        };
        // A refusal of the share is not stored, because other files return their descriptors.
        if self.1.get().is_none()
            && let Some(descriptor) = SHARE.try_open(open)
        {
            self.1.set(Some(descriptor)).ok();
        }
        self.1.get()?.as_ref().map(|descriptor| descriptor.value.clone())
    }
}

impl Directory for SystemDirectory {
    fn sync(&self) -> io::Result<()> {
        self.0.sync_all().map_err(add_path(&self.1))
    }
}

impl Disk for SystemDisk {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(SystemFile(
            open_for_update(path, fs::File::options().create(true).truncate(true))?,
            OnceLock::new(),
        )))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(SystemFile(open_for_update(path, &mut fs::File::options())?, OnceLock::new())))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path).map_err(add_path(path))
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::rename(source, target).map_err(add_path(source))
    }

    fn link_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::hard_link(source, target).map_err(add_path(source))
    }

    fn get_file_identity(&self, path: &Path) -> io::Result<FileIdentity> {
        let metadata = fs::metadata(path).map_err(add_path(path))?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Ok(FileIdentity { inode: metadata.ino(), birth_time_ns: birth_time.map_or(0, |time| time.as_nanos() as u64) })
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(add_path(path))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(path)
            .map_err(add_path(path))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path).map_err(add_path(path))
    }

    fn open_directory(&self, path: &Path) -> io::Result<Box<dyn Directory>> {
        // The parent of a relative path with one component is the empty path.
        let path = if path.as_os_str().is_empty() { Path::new(".") } else { path };
        Ok(Box::new(SystemDirectory(fs::File::open(path).map_err(add_path(path))?, path.to_owned())))
    }

    fn lock_file(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        let file = open_for_update(path, fs::File::options().create(true))?;
        file.try_lock().map_err(io::Error::from).map_err(add_path(path))?;
        Ok(Box::new(file))
    }

    fn get_oldest_pending_read(&self) -> Option<u64> {
        PENDING_READS.lock().first().copied()
    }

    fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let statistics = rustix::fs::statvfs(path).map_err(io::Error::from).map_err(add_path(path))?;
        Ok(DiskSpace {
            available_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
            total_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
        })
    }
}
