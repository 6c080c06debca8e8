//! The disk operations of a snapshot transfer. All of them block.

use std::io;
use std::path::Path;

use bytes::Bytes;
use raftsearch_runtime::{Disk, File};

use super::Chunk;
use crate::GroupId;
use crate::shared::{GROUPS_DIRECTORY, INCOMING_DIRECTORY, Shared};

/// Marks a received file that is not yet complete, durable and verified.
pub(super) const PARTIAL_SUFFIX: &str = ".partial";

/// Returns whether `name` can only name a file directly inside a directory.
pub(crate) fn is_plain_file_name(name: &str) -> bool {
    Path::new(name).file_name().is_some_and(|file_name| file_name == name) && !name.ends_with(PARTIAL_SUFFIX)
}

pub(super) fn list_directory_if_present(disk: &dyn Disk, directory: &Path) -> io::Result<Vec<String>> {
    match disk.list_directory(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result,
    }
}

/// Returns the total length of the files in `directory` whose names pass `is_included`.
pub(super) fn sum_file_lengths(
    disk: &dyn Disk,
    directory: &Path,
    is_included: impl Fn(&String) -> bool,
) -> io::Result<u64> {
    let names = list_directory_if_present(disk, directory)?.into_iter().filter(is_included);
    names.map(|name| disk.open_file(&directory.join(name))?.get_length()).sum()
}

/// Like [`sum_file_lengths`], without the files that have another link, and whose removal thus frees nothing.
pub(super) fn sum_unshared_lengths(
    disk: &dyn Disk,
    directory: &Path,
    is_included: impl Fn(&String) -> bool,
) -> io::Result<u64> {
    let is_shared = |name: &String| {
        disk.open_file(&directory.join(name)).and_then(|it| it.count_links()).is_ok_and(|count| count > 1)
    };
    sum_file_lengths(disk, directory, |name| is_included(name) && !is_shared(name))
}

/// Creates the incoming directory and removes what does not belong to `files`. Returns the names that remain.
pub(super) fn prepare_incoming_directory(shared: &Shared, group: GroupId, files: &[String]) -> io::Result<Vec<String>> {
    let (disk, directory) = (&shared.runtime.disk, shared.get_incoming_directory(group));
    disk.create_directory(&directory)?;
    disk.sync_directory(&shared.directory.join(INCOMING_DIRECTORY))?;
    let is_needed = |name: &String| files.iter().any(|file| file == name.strip_suffix(PARTIAL_SUFFIX).unwrap_or(name));
    let (needed, unneeded): (Vec<_>, Vec<_>) = disk.list_directory(&directory)?.into_iter().partition(is_needed);
    unneeded.iter().try_for_each(|name| disk.remove_file(&directory.join(name)))?;
    Ok(needed)
}

/// Opens or creates a partly received file, and returns it with its length. Its last `unsynced_bytes` are written again,
/// because a failed sync leaves pages readable that no later sync would store.
pub(super) fn open_partial_file(disk: &dyn Disk, path: &Path, unsynced_bytes: u64) -> io::Result<(Box<dyn File>, u64)> {
    let file = match disk.open_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create_file(path)?,
        result => result?,
    };
    let length = file.get_length()?;
    let offset = length.saturating_sub(unsynced_bytes);
    let mut data = vec![0; (length - offset) as usize];
    if !file.read_unless_damaged(&mut data, offset)? {
        return Ok((disk.create_file(path)?, 0));
    }
    file.write_all_at(&data, offset)?;
    Ok((file, length))
}

pub(super) fn read_chunk(disk: &dyn Disk, path: &Path, offset: u64, max_bytes: u32) -> io::Result<Chunk> {
    let file = disk.open_file(path)?;
    let file_length = file.get_length()?;
    let mut data = vec![0; file_length.saturating_sub(offset).min(max_bytes.into()) as usize];
    if !data.is_empty() && !file.read_unless_damaged(&mut data, offset)? {
        return Err(io::Error::new(io::ErrorKind::InvalidData, format!("a block after offset {offset} is unreadable")));
    }
    Ok(Chunk { file_length, data: Bytes::from(data) })
}

/// Moves those of `files` that were received into the group's directory. It can be repeated after a crash.
pub(crate) fn move_received_files(shared: &Shared, group: GroupId, files: &[String]) -> io::Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let disk = &*shared.runtime.disk;
    let (source, target) = (shared.get_incoming_directory(group), shared.get_group_directory(group));
    // If none is left, an earlier attempt may still have ended before its syncs.
    let mut received = match disk.list_directory(&source) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    received.retain(|name| files.contains(name));
    disk.sync_directory(&shared.directory.join(GROUPS_DIRECTORY))?;
    received.iter().try_for_each(|name| disk.rename(&source.join(name), &target.join(name)))?;
    disk.sync_directory(&target)?;
    disk.sync_directory(&source)
}

/// Removes the files in `directory` that are not in `retained_names`. It truncates none, because the views of another group
/// may read it, even after that group has removed its own link.
pub(super) fn discard_files(disk: &dyn Disk, directory: &Path, retained_names: &[String]) -> io::Result<()> {
    for name in disk.list_directory(directory)?.iter().filter(|name| !retained_names.contains(name)) {
        match disk.remove_file(&directory.join(name)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    disk.sync_directory(directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn discarded_file_stays_readable_for_a_group_that_has_removed_its_own_link() {
        let host = raftsearch_simulation::Simulation::new(0).add_host("node1");
        let disk = host.start().disk;
        let (file, mut buffer) = (disk.create_file(Path::new("/segment")).unwrap(), [0; 4]);
        file.write_all_at(b"rows", 0).unwrap();
        discard_files(&*disk, Path::new("/"), &[]).unwrap();
        assert_eq!(disk.list_directory(Path::new("/")).unwrap(), [""; 0]);
        file.read_exact_at(&mut buffer, 0).unwrap();
        assert_eq!(&buffer, b"rows");
    }
}
