//! What a drained node leaves: no data, and an empty file by which it knows at a start that it has left, even without peers.

use std::io;

use raftsearch_runtime::{Pool, Runtime};

use crate::NodeConfig;

fn format_file_name(config: &NodeConfig) -> String {
    format!("removed-node-{}", config.id)
}

pub(crate) fn has_marker(runtime: &Runtime, config: &NodeConfig) -> bool {
    runtime.disk.open_file(&config.data_directory.join(format_file_name(config))).is_ok()
}

pub(crate) async fn write_marker(runtime: &Runtime, config: &NodeConfig) -> io::Result<()> {
    let (disk, directory, name) = (runtime.disk.clone(), config.data_directory.clone(), format_file_name(config));
    let write = move || {
        disk.create_file(&directory.join(name))?.sync()?;
        disk.sync_directory(&directory)
    };
    runtime.run_blocking(Pool::Log, write).await
}

/// Deletes the log and the index files, which no later purge reaches. They are renamed first, so that a start can finish
/// an interrupted deletion without the directory's lock. `was_member` says that this process has just closed them.
pub(crate) async fn delete_data(runtime: &Runtime, config: &NodeConfig, was_member: bool) -> io::Result<()> {
    let (disk, directory) = (runtime.disk.clone(), config.data_directory.clone());
    let removed_path = directory.join(format_file_name(config) + "-data");
    let delete = move || {
        if was_member {
            disk.rename(&directory.join(raftsearch_multiraft::DATA_NAME), &removed_path)?;
            disk.sync_directory(&directory)?;
        }
        match disk.remove_directory(&removed_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| disk.sync_directory(&directory)),
        }
    };
    runtime.run_blocking(Pool::Log, delete).await
}
