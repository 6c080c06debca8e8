//! The operator's statement that a copied, moved or empty directory is its node's current one.
//!
//! The adopted address is in a file of its own until the metadata has it, because an empty directory has no identity.

use std::io;
use std::path::Path;

use raftsearch_runtime::Runtime;
use raftsearch_transport::NodeId;

use crate::IdentityError;
use crate::directory::{has_data, lock_directory};
use crate::identity_file::IdentityFiles;

const FILE_NAME: &str = "adopted-address";
/// What a directory may contain if no node has used it.
const EMPTY_DIRECTORY_NAMES: [&str; 3] = ["lost+found", "lock", FILE_NAME];

/// Records that `directory` is the one of its node at `address`, by default that of its last start. It returns that
/// node's id, or `None` for an empty directory. One with data starts once every other member has stored the adoption.
/// This blocks.
pub fn adopt_directory(
    runtime: &Runtime,
    directory: &Path,
    address: Option<&str>,
) -> Result<Option<NodeId>, IdentityError> {
    let create_error = || IdentityError::NotAMember(directory.to_owned());
    let names = runtime.disk.list_directory(directory).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => create_error(),
        _ => error.into(),
    })?;
    let is_empty = names.iter().all(|name| EMPTY_DIRECTORY_NAMES.contains(&name.as_str()));
    if !(is_empty || has_data(runtime, directory)?) {
        return Err(create_error());
    }
    let _lock = lock_directory(runtime, directory)?;
    let identity = match is_empty {
        true => None,
        false => Some(IdentityFiles::open(runtime, directory)?.1.ok_or_else(create_error)?),
    };
    let recorded_address = identity.as_ref().and_then(|identity| identity.address_history.own_address.as_deref());
    let address = address.or(recorded_address).ok_or_else(create_error)?;
    remove_adoption(runtime, directory)?;
    let file = runtime.disk.create_file(&directory.join(FILE_NAME))?;
    file.write_all_at(address.as_bytes(), 0)?;
    file.sync()?;
    runtime.disk.sync_directory(directory)?;
    Ok(identity.map(|identity| identity.node_id))
}

/// Returns whether `directory` has been adopted at `address`, and the metadata may not have that address yet. This blocks.
pub(crate) fn is_adopted(runtime: &Runtime, directory: &Path, address: &str) -> io::Result<bool> {
    let file = match runtime.disk.open_file(&directory.join(FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        result => result?,
    };
    let mut content = vec![0; address.len()];
    Ok(file.get_length()? == content.len() as u64
        && file.read_unless_damaged(&mut content, 0)?
        && content == address.as_bytes())
}

/// Keeps `directory` from displacing a later adoption of its node. This blocks.
pub(crate) fn remove_adoption(runtime: &Runtime, directory: &Path) -> io::Result<()> {
    match runtime.disk.remove_file(&directory.join(FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| runtime.disk.sync_directory(directory)),
    }
}
