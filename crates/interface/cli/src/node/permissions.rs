//! Makes an existing data directory private to its user.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use walkdir::{DirEntry, WalkDir};

const GROUP_AND_OTHER_BITS: u32 = 0o077;
/// It marks a directory that users share, such as `/tmp`.
const STICKY_BIT: u32 = 0o1000;

/// Removes the access of other users to `directory` and to the node's files in it. A failure is only logged, because
/// the root of a volume may belong to another user.
pub(super) fn restrict_access(directory: &Path) {
    let is_node_entry = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        entry.depth() != 1
            || ["data", "lock", "identity-a", "identity-b", "adopted-address"].contains(&&*name)
            || name.starts_with("quarantine-")
    };
    for entry in WalkDir::new(directory).into_iter().filter_entry(is_node_entry) {
        if let Err(error) = entry.map_err(io::Error::from).and_then(|entry| restrict_path(entry.path()))
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot make all of {} private to its user", directory.display());
        }
    }
}

fn restrict_path(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path)?.permissions().mode();
    if mode & GROUP_AND_OTHER_BITS == 0 || mode & STICKY_BIT != 0 {
        return Ok(());
    }
    fs::set_permissions(path, Permissions::from_mode(mode & !GROUP_AND_OTHER_BITS))
}
