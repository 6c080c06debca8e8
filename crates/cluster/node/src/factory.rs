//! Opens the state machine of each Raft group.

use std::path::Path;

use bytes::Bytes;
use raftsearch_index::IndexOptions;
use raftsearch_metadata::MetadataStateMachine;
use raftsearch_multiraft::{Checkpoint, GroupId, StateMachine, StateMachineFactory};
use raftsearch_runtime::Runtime;
use raftsearch_shard::ShardStateMachine;

pub(crate) struct Factory {
    pub runtime: Runtime,
    pub index_options: IndexOptions,
}

impl StateMachineFactory for Factory {
    fn open(
        &self,
        group: GroupId,
        descriptor: &Bytes,
        directory: &Path,
        checkpoint: Option<&Checkpoint>,
    ) -> anyhow::Result<Box<dyn StateMachine>> {
        Ok(if group == GroupId::METADATA {
            Box::new(MetadataStateMachine::open(descriptor, checkpoint)?)
        } else {
            let options = self.index_options.clone();
            Box::new(ShardStateMachine::open(&self.runtime, descriptor, directory, options, checkpoint)?)
        })
    }

    fn verify_file(&self, _group: GroupId, path: &Path) -> anyhow::Result<()> {
        Ok(raftsearch_shard::verify_file(&self.runtime, path)?)
    }
}
