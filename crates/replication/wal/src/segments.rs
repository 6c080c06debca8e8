//! The segment files of a log: their names, their creation and their recycling.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use raftsearch_runtime::{Directory, File, Runtime};

use crate::format::SegmentHeader;
use crate::mirror::open_copies;
use crate::{Sequence, WalConfig};

pub(crate) const SEGMENT_SUFFIX: &str = ".wal";
pub(crate) const SPARE_SUFFIX: &str = ".spare";

/// The path and the open file of a future segment.
pub(crate) type Spare = (PathBuf, Box<dyn File>);

/// An open segment.
pub(crate) struct Segment {
    pub header: SegmentHeader,
    /// The log position of the file's offset 0.
    pub base_position: u64,
    pub path: PathBuf,
    /// In a mirrored segment, it reads the first copy and writes both.
    pub file: Box<dyn File>,
    /// The second copy.
    pub mirror: Option<Box<dyn File>>,
}

impl Segment {
    pub fn new(header: SegmentHeader, base_position: u64, path: PathBuf, file: Box<dyn File>) -> Arc<Self> {
        let (file, mirror) = if header.is_mirrored {
            let [file, mirror] = open_copies(file);
            (file, Some(mirror))
        } else {
            (file, None)
        };
        Arc::new(Self { header, base_position, path, file, mirror })
    }

    pub fn iterate_copies(&self) -> impl Iterator<Item = &dyn File> {
        std::iter::once(&*self.file).chain(self.mirror.as_deref())
    }

    pub fn count_copies(&self) -> u64 {
        1 + u64::from(self.header.is_mirrored)
    }

    /// Returns the log position of `offset`. Positions count all copies, so that their differences are disk space.
    pub fn get_position(&self, offset: u64) -> u64 {
        self.base_position + offset * self.count_copies()
    }
}

pub(crate) fn format_segment_name(first_sequence: Sequence) -> String {
    format!("{first_sequence:020}{SEGMENT_SUFFIX}")
}

/// The segments in use and the spare files. No lock is held during I/O.
pub(crate) struct Segments {
    runtime: Runtime,
    directory: PathBuf,
    open_directory: Box<dyn Directory>,
    config: WalConfig,
    /// Oldest first. Empty only before the first segment is created.
    pub live: Mutex<VecDeque<Arc<Segment>>>,
    pub spares: Mutex<Vec<PathBuf>>,
    /// A segment that begins below this sequence is removed instead of recycled.
    purged_below: AtomicU64,
    /// Whether new segments are mirrored.
    pub is_mirroring: AtomicBool,
}

impl Segments {
    pub fn new(runtime: Runtime, directory: &Path, config: WalConfig) -> io::Result<Self> {
        Ok(Self {
            open_directory: runtime.disk.open_directory(directory)?,
            runtime,
            directory: directory.to_owned(),
            config,
            live: Mutex::default(),
            spares: Mutex::default(),
            purged_below: AtomicU64::new(0),
            is_mirroring: AtomicBool::new(false),
        })
    }

    /// Returns the segment that contains `position`, unless it has been released.
    pub fn find_segment(&self, position: u64) -> Option<Arc<Segment>> {
        let live = self.live.lock();
        let index = live.partition_point(|segment| segment.base_position <= position).checked_sub(1)?;
        Some(Arc::clone(&live[index]))
    }

    /// Opens a spare file, or creates one.
    pub fn open_spare(&self) -> io::Result<Spare> {
        let spare = self.spares.lock().pop();
        let Some(path) = spare else {
            let path = self.create_spare_path();
            return self.runtime.disk.create_file(&path).map(|file| (path, file));
        };
        match self.runtime.disk.open_file(&path) {
            // A rename that reported an error has taken effect.
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.open_spare(),
            result => result.inspect_err(|_| self.spares.lock().push(path.clone())).map(|file| (path, file)),
        }
    }

    /// Turns a spare file into a segment, and returns that with its length. After an error other than a full disk, the
    /// segment's file may exist, so the call must be repeated before the log grows.
    pub fn create_segment(
        &self,
        (spare_path, file): Spare,
        first_sequence: Sequence,
        base_position: u64,
    ) -> io::Result<(Arc<Segment>, u64)> {
        let disk = &self.runtime.disk;
        let is_mirrored = self.is_mirroring.load(Ordering::Relaxed);
        let header = SegmentHeader { first_sequence, salt: self.runtime.random.generate_u64(), is_mirrored };
        let path = self.directory.join(format_segment_name(first_sequence));
        let segment = Segment::new(header, base_position, path.clone(), file);
        let file = &segment.file;
        let file_length = file
            .write_all_at(&header.encode(), 0)
            .and_then(|()| file.sync().map_err(create_sync_error))
            .and_then(|()| file.get_length())
            .and_then(|length| disk.rename(&spare_path, &path).map(|()| length))
            .inspect_err(|_| self.spares.lock().push(spare_path))?;
        self.open_directory.sync().map_err(create_sync_error)?;
        self.live.lock().push_back(Arc::clone(&segment));
        Ok((segment, file_length))
    }

    /// Recycles or removes the oldest segment if all its records are below `sequence`, and returns whether it did.
    pub fn release_oldest_segment(&self, sequence: Sequence) -> io::Result<bool> {
        let disk = &self.runtime.disk;
        let segment = {
            let live = self.live.lock();
            match live.get(1) {
                Some(next) if next.header.first_sequence <= sequence => Arc::clone(&live[0]),
                _ => return Ok(false),
            }
        };
        let is_oversized =
            segment.file.get_length()? * segment.count_copies() > 2 * u64::from(self.config.segment_bytes);
        let spare_path = self.create_spare_path();
        let is_purged = segment.header.first_sequence < self.purged_below.load(Ordering::Relaxed);
        let is_reusable = !is_oversized && !is_purged && self.spares.lock().len() < self.config.spare_segment_count;
        let is_recycled = is_reusable && disk.rename(&segment.path, &spare_path).is_ok();
        if !is_recycled {
            disk.remove_file(&segment.path)?;
        }
        self.live.lock().pop_front();
        // One release is durable before the next begins, so that a crash leaves no gap between segments.
        if let Err(error) = self.open_directory.sync() {
            self.runtime.tasks.abort_process(&format!("cannot sync {}: {error}", self.directory.display()));
            return Err(error);
        }
        if is_recycled {
            self.spares.lock().push(spare_path);
        }
        Ok(true)
    }

    /// Removes the spare files, and lets no segment that begins below `sequence` become one.
    pub fn purge_spares(&self, sequence: Sequence) -> io::Result<()> {
        self.purged_below.store(sequence, Ordering::Relaxed);
        self.remove_spares()?;
        self.open_directory.sync().map_err(create_sync_error)
    }

    pub fn remove_spares(&self) -> io::Result<()> {
        while let Some(path) = { self.spares.lock().pop() } {
            self.runtime.disk.remove_file(&path).inspect_err(|_| self.spares.lock().push(path.clone()))?;
        }
        Ok(())
    }

    fn create_spare_path(&self) -> PathBuf {
        self.directory.join(format!("{:016x}{SPARE_SUFFIX}", self.runtime.random.generate_u64()))
    }
}

/// A failed sync may have discarded dirty pages, so it is never retried.
#[derive(Debug, thiserror::Error)]
#[error("fdatasync failed: {0}")]
struct SyncError(io::Error);

pub(crate) fn create_sync_error(error: io::Error) -> io::Error {
    io::Error::other(SyncError(error))
}

pub(crate) fn is_sync_error(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<SyncError>())
}
