//! What a drained node leaves: no data, and an empty file by which it knows at a start that it has left, even without peers.

use std::io;
use std::path::PathBuf;

use raftsearch_multiraft::DATA_NAME;
use raftsearch_runtime::{Pool, Runtime};

use crate::NodeConfig;

fn format_file_name(config: &NodeConfig) -> String {
    format!("removed-node-{}", config.id)
}

pub(crate) fn has_marker(runtime: &Runtime, config: &NodeConfig) -> bool {
    runtime.disk.open_file(&config.data_directory.join(format_file_name(config))).is_ok()
}

/// Returns the path of the directory that exists from before the marker until the data is deleted.
fn get_deletion_path(config: &NodeConfig) -> PathBuf {
    config.data_directory.join(format_file_name(config) + "-data")
}

pub(crate) async fn write_marker(runtime: &Runtime, config: &NodeConfig) -> io::Result<()> {
    let (disk, directory, name) = (runtime.disk.clone(), config.data_directory.clone(), format_file_name(config));
    let deletion_path = get_deletion_path(config);
    let write = move || {
        disk.create_directory(&deletion_path)?;
        disk.sync_directory(&directory)?;
        disk.create_file(&directory.join(name))?.sync()?;
        disk.sync_directory(&directory)
    };
    runtime.run_blocking(Pool::Log, write).await
}

/// Deletes the log and the index files, which no later purge reaches, unless an earlier process has finished that.
pub(crate) async fn delete_data(runtime: &Runtime, config: &NodeConfig) -> io::Result<()> {
    let (disk, directory) = (runtime.disk.clone(), config.data_directory.clone());
    let deletion_path = get_deletion_path(config);
    let delete = move || {
        disk.list_directory(&deletion_path)?;
        for path in [directory.join(DATA_NAME), deletion_path] {
            ignore_not_found(disk.remove_directory(&path))?;
            disk.sync_directory(&directory)?;
        }
        Ok(())
    };
    ignore_not_found(runtime.run_blocking(Pool::Log, delete).await)
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
