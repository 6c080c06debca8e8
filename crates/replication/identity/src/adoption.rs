//! The operator's statement that a copied or moved directory is its node's current one.

use std::path::Path;

use raftsearch_runtime::Runtime;
use raftsearch_transport::NodeId;

use crate::IdentityError;
use crate::directory::{has_data, lock_directory};
use crate::identity_file::IdentityFiles;

/// Records the present files of `directory`, and `address` if there is one, as those of its node, whose id it returns.
/// The next start is then an ordinary restart, so a peer that has seen later state still rejects it. This blocks.
pub fn adopt_directory(runtime: &Runtime, directory: &Path, address: Option<String>) -> Result<NodeId, IdentityError> {
    let create_error = || IdentityError::NotAMember(directory.to_owned());
    match has_data(runtime, directory) {
        Ok(true) => {}
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => return Err(error.into()),
        _ => return Err(create_error()),
    }
    let _lock = lock_directory(runtime, directory)?;
    let (mut files, identity) = IdentityFiles::open(runtime, directory)?;
    let mut identity = identity.filter(|identity| identity.is_confirmed).ok_or_else(create_error)?;
    identity.file_identity = files.file_identity;
    let history = &mut identity.address_history;
    if address.is_some() && address != history.own_address {
        history.former_addresses.extend(std::mem::replace(&mut history.own_address, address));
    }
    files.save(&identity)?;
    Ok(identity.node_id)
}
