//! The file system calls of a process.

use std::any::Any;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use raftsearch_runtime::{CacheAdvice, Directory, Disk, DiskSpace, File, FileIdentity};

use super::DiskOperation::{self, Read, Sync, Write};
use super::State;
use super::content::Content;
use super::tree::{Claim, Inode, SharedFile};
use crate::process::Process;

const EIO: i32 = 5;

impl State {
    /// Accounts for a file whose length changes.
    fn reallocate(&mut self, old_length: usize, new_length: usize) -> io::Result<()> {
        let available_bytes = (self.available_bytes + old_length as u64).checked_sub(new_length as u64);
        self.available_bytes = available_bytes.ok_or(ErrorKind::StorageFull)?;
        Ok(())
    }

    fn remove_inode(&mut self, path: &Path) -> io::Result<()> {
        let entry = self.tree.find_entry(path)?;
        self.available_bytes += entry.get_inode().ok_or(ErrorKind::NotFound)?.remove_links();
        self.tree.apply_change(vec![(entry, None)]);
        Ok(())
    }

    /// Removes the entries of a directory one by one, so that a power loss may keep some of them.
    fn remove_recursively(&mut self, path: &Path) -> io::Result<()> {
        if let Inode::Directory(directory) = self.tree.find_inode(path)? {
            let names: Vec<_> = directory.lock().entries.keys().cloned().collect();
            names.iter().try_for_each(|name| self.remove_recursively(&path.join(name)))?;
        }
        self.remove_inode(path)
    }
}

impl Process {
    /// Applies the injected faults to one call, and runs `call` if it may proceed.
    fn call_disk<T>(
        &self,
        operation: DiskOperation,
        path: &Path,
        call: impl FnOnce(&mut State) -> io::Result<T>,
    ) -> io::Result<T> {
        if operation != Read && self.is_running() {
            self.count_operation(operation, path);
        }
        let mut state = self.host.get_disk().state.lock();
        let result = if !self.is_running() {
            Err(io::Error::other("the process has stopped"))
        } else if state.failing_operation == Some(operation)
            && path.to_string_lossy().contains(&state.failing_path_substring)
        {
            Err(io::Error::other("injected I/O error"))
        } else {
            call(&mut state)
        };
        result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }

    /// Counts a write or sync, and stops the process if a crash is scheduled at it.
    fn count_operation(&self, operation: DiskOperation, path: &Path) {
        let mut state = self.host.get_disk().state.lock();
        state.operation_count += 1;
        state.sync_count += u64::from(operation == Sync);
        let Some(crash) = &mut state.scheduled_crash else { return };
        if !path.to_string_lossy().contains(&crash.path_substring) {
            return;
        }
        if crash.remaining_operations > 0 {
            crash.remaining_operations -= 1;
            return;
        }
        let exit = crash.exit.clone();
        state.scheduled_crash = None;
        drop(state);
        self.stop(exit);
    }

    fn open_or_create(&self, state: &mut State, path: &Path) -> io::Result<SharedFile> {
        let entry = state.tree.find_entry(path)?;
        if let Some(inode) = entry.get_inode() {
            return inode.into_file();
        }
        let inode = Inode::create_file(self.host.get_disk().generate_identity(), Content::default());
        state.tree.apply_change(vec![(entry, Some(inode.clone()))]);
        inode.into_file()
    }

    fn check_descriptors(&self) -> io::Result<()> {
        match self.host.get_disk().state.lock().failing_operation {
            Some(DiskOperation::Open) => Err(ErrorKind::ResourceBusy.into()),
            _ => Ok(()),
        }
    }

    fn find_file(&self, path: &Path) -> io::Result<SharedFile> {
        self.call_disk(Read, path, |state| state.tree.find_inode(path)?.into_file())
    }
}

struct OpenFile {
    process: Arc<Process>,
    path: PathBuf,
    file: SharedFile,
}

impl OpenFile {
    fn modify(&self, modify: impl FnOnce(&mut State, &mut Content) -> io::Result<()>) -> io::Result<()> {
        self.process.call_disk(Write, &self.path, |state| modify(state, &mut self.file.lock().content))
    }
}

impl File for OpenFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.file.lock().unreadable_offset.is_some_and(|bad| (offset..offset + buffer.len() as u64).contains(&bad)) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        self.process.call_disk(Read, &self.path, |_| {
            let file = self.file.lock();
            let rest = file.content.bytes.get(offset as usize..).unwrap_or_default();
            buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(ErrorKind::UnexpectedEof)?);
            Ok(())
        })
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        // A disk replaces a bad sector when it is written.
        self.file.lock().unreadable_offset.take_if(|bad| (offset..offset + data.len() as u64).contains(bad));
        self.modify(|state, content| {
            self.process.scheduler.trace(data);
            let (length, offset) = (content.bytes.len(), offset as usize);
            // A full disk accepts the part that fits.
            let written_bytes = data.len().min((length + state.available_bytes as usize).saturating_sub(offset));
            if written_bytes > 0 {
                state.reallocate(length, length.max(offset + written_bytes))?;
                content.write(&data[..written_bytes], offset);
            }
            if written_bytes < data.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
    }

    fn get_length(&self) -> io::Result<u64> {
        self.process.call_disk(Read, &self.path, |_| Ok(self.file.lock().content.bytes.len() as u64))
    }

    fn count_links(&self) -> io::Result<u64> {
        self.process.call_disk(Read, &self.path, |_| Ok(self.file.lock().link_count))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.modify(|state, content| {
            state.reallocate(content.bytes.len(), length as usize)?;
            content.set_length(length as usize);
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        let result = self.process.call_disk(Sync, &self.path, |_| Ok(()));
        let content = &mut self.file.lock().content;
        if result.is_ok() {
            content.sync();
        } else if self.process.is_running() {
            content.fail_sync(&mut self.process.scheduler.lock_generator());
        }
        result
    }

    fn advise_cache(&self, advice: CacheAdvice, _range: std::ops::Range<u64>) {
        if advice == CacheAdvice::Release {
            self.file.lock().content.release_cache();
        }
    }
}

struct OpenDirectory(Arc<Process>, PathBuf);

impl Directory for OpenDirectory {
    fn sync(&self) -> io::Result<()> {
        self.0.call_disk(Sync, &self.1, |state| {
            let directory = state.tree.find_inode(&self.1)?.into_directory()?;
            state.tree.sync_directory(&directory);
            Ok(())
        })
    }
}

impl Disk for Process {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.check_descriptors()?;
        let file = self.call_disk(Write, path, |state| {
            let shared = self.open_or_create(state, path)?;
            let mut file = shared.lock();
            state.reallocate(file.content.bytes.len(), 0)?;
            file.content.set_length(0);
            file.unreadable_offset = None;
            Ok(shared.clone())
        })?;
        Ok(Box::new(OpenFile { process: self.get_shared(), path: path.to_owned(), file }))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.check_descriptors()?;
        Ok(Box::new(OpenFile { process: self.get_shared(), path: path.to_owned(), file: self.find_file(path)? }))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.call_disk(Write, path, |state| {
            state.tree.find_inode(path)?.into_file()?;
            state.remove_inode(path)
        })
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.call_disk(Write, source, |state| {
            let (source_entry, target_entry) = (state.tree.find_entry(source)?, state.tree.find_entry(target)?);
            let inode = source_entry.get_inode().ok_or(ErrorKind::NotFound)?;
            match (&inode, target_entry.get_inode()) {
                _ if source == target => return Ok(()),
                (_, None) => {}
                // POSIX leaves both names of one file in place.
                (Inode::File(file), Some(Inode::File(replaced))) if Arc::ptr_eq(file, &replaced) => return Ok(()),
                (Inode::File(_), Some(replaced)) => {
                    state.available_bytes += Inode::File(replaced.into_file()?).remove_links()
                }
                (Inode::Directory(_), Some(replaced)) => {
                    if !replaced.into_directory()?.lock().entries.is_empty() {
                        return Err(ErrorKind::DirectoryNotEmpty.into());
                    }
                }
            }
            state.tree.apply_change(vec![(source_entry, None), (target_entry, Some(inode))]);
            Ok(())
        })
    }

    fn link_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.call_disk(Write, target, |state| {
            let (file, entry) = (state.tree.find_inode(source)?.into_file()?, state.tree.find_entry(target)?);
            if entry.get_inode().is_some() {
                return Err(ErrorKind::AlreadyExists.into());
            }
            file.lock().link_count += 1;
            state.tree.apply_change(vec![(entry, Some(Inode::File(file)))]);
            Ok(())
        })
    }

    fn get_file_identity(&self, path: &Path) -> io::Result<FileIdentity> {
        Ok(self.find_file(path)?.lock().identity)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.call_disk(Write, path, |state| state.tree.create_directory(path))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.check_descriptors()?;
        self.call_disk(Read, path, |state| {
            Ok(state.tree.find_inode(path)?.into_directory()?.lock().entries.keys().cloned().collect())
        })
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.call_disk(Write, path, |state| {
            state.tree.find_inode(path)?.into_directory()?;
            state.remove_recursively(path)
        })
    }

    fn open_directory(&self, path: &Path) -> io::Result<Box<dyn Directory>> {
        self.check_descriptors()?;
        Ok(Box::new(OpenDirectory(self.get_shared(), path.to_owned())))
    }

    fn lock_file(&self, path: &Path) -> io::Result<Box<dyn Any + Send + std::marker::Sync>> {
        self.call_disk(Write, path, |state| {
            let file = self.open_or_create(state, path)?;
            let mut file = file.lock();
            if Claim::is_held(&file.lock) {
                return Err(ErrorKind::WouldBlock.into());
            }
            let claim = Arc::new(Claim(self.get_shared()));
            file.lock = Arc::downgrade(&claim);
            Ok(Box::new(claim) as _)
        })
    }

    fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        self.call_disk(Read, path, |state| {
            state.tree.find_inode(path)?;
            Ok(DiskSpace {
                available_bytes: state.available_bytes.min(state.capacity_bytes),
                total_bytes: state.capacity_bytes,
            })
        })
    }
}
