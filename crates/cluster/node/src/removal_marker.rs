//! The empty file by which a drained node knows at a start that it has left. Its peers may be gone by then.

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
