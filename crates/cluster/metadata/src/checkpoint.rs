//! Stores the state in checkpoints.
//!
//! A small state is the checkpoint's data, which the WAL holds. A larger one is the checkpoint's only file, so its size
//! has no limit. Version 1 has no such files.

use std::io;
use std::path::PathBuf;

use anyhow::Context;
use bytes::Bytes;
use raftsearch_blockfile::{BlockFileWriter, BlockReader, FileLayout};
use raftsearch_model::FormatVersion;
use raftsearch_multiraft::Checkpoint;
use raftsearch_runtime::Runtime;

use crate::ClusterState;

const MAX_INLINE_STATE_BYTES: usize = 64 << 10;
/// The end of the name of every file of this module, including temporary ones.
const FILE_SUFFIX: &str = ".metadata";
const SECTION_NAME: &str = "state";

/// The directory of a metadata replica. Every method blocks.
#[derive(Clone)]
pub(crate) struct CheckpointStore {
    pub runtime: Runtime,
    pub directory: PathBuf,
}

impl CheckpointStore {
    pub fn write_checkpoint(&self, state: &ClusterState) -> io::Result<Checkpoint> {
        let (bytes, disk) = (state.encode(), &self.runtime.disk);
        if bytes.len() <= MAX_INLINE_STATE_BYTES || state.version == FormatVersion::V1 {
            return Ok(Checkpoint { data: bytes.into(), files: Vec::new() });
        }
        let temporary_path =
            self.directory.join(format!("temporary-{:016x}{FILE_SUFFIX}", self.runtime.random.generate_u64()));
        let write_file = || {
            let [has_parity, has_directory_copy] = [FormatVersion::V3, FormatVersion::V5].map(|it| state.version >= it);
            let mut writer = BlockFileWriter::new(disk.create_file(&temporary_path)?).with_layout(FileLayout {
                has_parity,
                has_directory_copy,
                has_padding: true,
            });
            writer.write_section(SECTION_NAME, &bytes)?;
            let (file, content_hash) = writer.finish()?;
            file.sync()?;
            let name = format!("{content_hash:032x}{FILE_SUFFIX}");
            disk.rename(&temporary_path, &self.directory.join(&name)).map(|()| name)
        };
        let name = write_file().inspect_err(|_| drop(disk.remove_file(&temporary_path)))?;
        disk.sync_directory(&self.directory)?;
        Ok(Checkpoint { data: Bytes::new(), files: vec![name] })
    }

    pub fn read_checkpoint(&self, checkpoint: &Checkpoint) -> anyhow::Result<ClusterState> {
        let Some(name) = checkpoint.files.first() else { return Ok(ClusterState::decode(&checkpoint.data)?) };
        let file =
            self.runtime.disk.open_file(&self.directory.join(name)).with_context(|| format!("cannot read {name}"))?;
        Ok(ClusterState::decode(&BlockReader::open(name, file)?.read_section(SECTION_NAME)?)?)
    }

    pub fn remove_unused_files(&self, retained_files: &[String]) -> io::Result<()> {
        let mut names = self.runtime.disk.list_directory(&self.directory)?;
        names.retain(|name| name.ends_with(FILE_SUFFIX) && !retained_files.contains(name));
        names.iter().try_for_each(|name| self.runtime.disk.remove_file(&self.directory.join(name)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_block_of_the_file_is_repaired() {
        let host = raftsearch_simulation::Simulation::new(0).add_host("node1");
        let store = CheckpointStore { runtime: host.start(), directory: "/".into() };
        let mut state = ClusterState::create_initial([(1, "a".repeat(MAX_INLINE_STATE_BYTES), 1)]);
        state.version = FormatVersion::V3;
        let checkpoint = store.write_checkpoint(&state).unwrap();
        host.get_disk().modify_file(checkpoint.files[0].as_ref(), |content| content[5000] ^= 1).unwrap();
        assert!(store.read_checkpoint(&checkpoint).unwrap().encode() == state.encode());
    }
}
