//! Gives one group the checkpoint files of another on the same disk. All functions block.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use raftsearch_runtime::File;

use super::files::{PARTIAL_SUFFIX, list_directory_if_present, prepare_incoming_directory};
use crate::GroupId;
use crate::shared::{Registry, Shared};

const COPY_CHUNK_BYTES: u64 = 1 << 20;

/// The space that a file may take if it has to be copied.
#[derive(Clone, Copy)]
pub(crate) enum CopySpace {
    /// What accepted writes and other groups leave.
    Headroom,
    /// Also the reserve, because no other replica may serve the group's documents.
    Reserve,
}

/// Makes `files` of `source` the only, durable content of the incoming directory of `target`. A file whose link fails for any
/// reason is copied. Those of an earlier call are kept.
pub(crate) fn link_files(
    shared: &Shared,
    source: GroupId,
    target: GroupId,
    files: &[String],
    copy_space: CopySpace,
) -> io::Result<()> {
    let disk = &*shared.runtime.disk;
    let (source_directory, target_directory) =
        (shared.get_group_directory(source), shared.get_incoming_directory(target));
    // The requests of a splitting shard wait for each sync.
    if files.is_empty() && list_directory_if_present(disk, &target_directory)?.is_empty() {
        return Ok(());
    }
    let mut present_names = BTreeSet::new();
    for name in prepare_incoming_directory(shared, target, files)? {
        // A file gets parity under the same name, and release 0.4.0 leaves incomplete copies.
        let get_length = |directory: &Path| disk.open_file(&directory.join(&name))?.get_length();
        if files.contains(&name) && get_length(&source_directory)? == get_length(&target_directory)? {
            present_names.insert(name);
        } else {
            disk.remove_file(&target_directory.join(name))?;
        }
    }
    for name in files.iter().filter(|&name| present_names.insert(name.clone())) {
        let (source_path, target_path) = (source_directory.join(name), target_directory.join(name));
        if let Err(error) = disk.link_file(&source_path, &target_path) {
            tracing::debug!(group = %target, "copying a file whose link has failed: {error}");
            copy_file(shared, &*disk.open_file(&source_path)?, &target_path, copy_space)?;
        }
    }
    disk.sync_directory(&target_directory)
}

/// Links into the incoming directory of `target` those of `files` that another group's checkpoint has, as the relatives of a
/// split shard do. Returns their names. The files are not verified.
pub(super) fn link_shared_files(
    shared: &Shared,
    registry: &Registry,
    target: GroupId,
    files: &[String],
) -> Vec<String> {
    let mut missing_names = BTreeSet::from_iter(files.iter().filter(|name| shared.factory.is_shareable_file(name)));
    let (mut linked_names, target_directory) = (Vec::new(), shared.get_incoming_directory(target));
    for (&group, handle) in registry.replicas.load().iter().filter(|&(&group, _)| group != target) {
        for name in handle.checkpoint_files.load().iter() {
            let link_file = |directory: PathBuf| {
                shared.runtime.disk.link_file(&directory.join(name), &target_directory.join(name)).is_ok()
            };
            // A received file stays in the incoming directory until its replica opens.
            if missing_names.contains(name)
                && (link_file(shared.get_incoming_directory(group)) || link_file(shared.get_group_directory(group)))
            {
                missing_names.remove(name);
                linked_names.push(name.clone());
            }
        }
    }
    linked_names
}

/// Creates `target_path` only with the complete, synced content of `source`.
fn copy_file(shared: &Shared, source: &dyn File, target_path: &Path, copy_space: CopySpace) -> io::Result<()> {
    let (disk, budget) = (&shared.runtime.disk, &shared.disk_budget);
    let (length, space) = (source.get_length()?, disk.get_space(&shared.directory)?);
    let reservation = match copy_space {
        CopySpace::Headroom => budget.reserve_headroom(length, length, 1, space),
        CopySpace::Reserve => budget.claim_space(length, space).then(|| budget.begin_reclamation()),
    };
    let Some(_reservation) = reservation else {
        let message = format!("a file of {length} bytes cannot be linked, and its copy does not fit the disk");
        return Err(io::Error::new(io::ErrorKind::StorageFull, message));
    };
    let mut partial_path = target_path.as_os_str().to_owned();
    partial_path.push(PARTIAL_SUFFIX);
    let (target, mut buffer) = (disk.create_file(partial_path.as_ref())?, Vec::new());
    for offset in (0..length).step_by(COPY_CHUNK_BYTES as usize) {
        buffer.resize(COPY_CHUNK_BYTES.min(length - offset) as usize, 0);
        if !source.read_unless_damaged(&mut buffer, offset)? {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("a block after offset {offset} is unreadable"),
            ));
        }
        target.write_all_at(&buffer, offset)?;
    }
    target.sync()?;
    disk.rename(partial_path.as_ref(), target_path)
}
