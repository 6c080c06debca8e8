//! Connects [`ClusterState`] to its Raft group.

use std::path::Path;
use std::sync::Arc;

use arc_swap::ArcSwap;
use bytes::Bytes;
use raftsearch_model::{FormatVersion, LogIndex, encode_versioned};
use raftsearch_multiraft::{Checkpoint, Reader, StateMachine};
use raftsearch_runtime::{BoxFuture, Pool, Runtime};

use crate::checkpoint::CheckpointStore;
use crate::{ClusterState, Command};

/// Returns the metadata group's descriptor, which is its initial state.
pub fn encode_descriptor(initial_state: &ClusterState) -> Bytes {
    initial_state.encode().into()
}

/// The read side of a metadata replica.
pub struct MetadataReader(ArcSwap<ClusterState>);

impl MetadataReader {
    /// Makes the published state differ, as a wrong result would. It is for tests.
    #[doc(hidden)]
    pub fn simulate_divergence(&self) {
        self.0.rcu(|state| ClusterState { last_alias_index: state.last_alias_index + 1, ..(**state).clone() });
    }

    /// Returns the last published state.
    pub fn get_state(&self) -> Arc<ClusterState> {
        self.0.load_full()
    }
}

/// One replica of the metadata group.
pub struct MetadataStateMachine {
    state: ClusterState,
    store: CheckpointStore,
    reader: Arc<MetadataReader>,
}

impl MetadataStateMachine {
    /// Opens the state of `checkpoint`, or else the initial state in `descriptor`. It blocks.
    pub fn open(
        runtime: &Runtime,
        descriptor: &[u8],
        directory: &Path,
        checkpoint: Option<&Checkpoint>,
    ) -> anyhow::Result<Self> {
        let store = CheckpointStore { runtime: runtime.clone(), directory: directory.to_owned() };
        let state = match checkpoint {
            Some(checkpoint) => store.read_checkpoint(checkpoint)?,
            None => ClusterState::decode(descriptor)?,
        };
        Ok(Self { reader: Arc::new(MetadataReader(ArcSwap::from_pointee(state.clone()))), state, store })
    }
}

impl StateMachine for MetadataStateMachine {
    fn apply(&mut self, index: LogIndex, data: &Bytes) -> anyhow::Result<Bytes> {
        let outcome =
            Command::decode(data, self.state.version).and_then(|command| self.state.apply_command(index, command));
        Ok(encode_versioned(FormatVersion::V1, &outcome).into())
    }

    fn publish(&mut self, applied_index: LogIndex) {
        self.state.index = applied_index;
        self.reader.0.store(Arc::new(self.state.clone()));
    }

    fn begin_checkpoint(&mut self) -> BoxFuture<'static, anyhow::Result<Checkpoint>> {
        let (state, store) = (self.reader.get_state(), self.store.clone());
        Box::pin(self.store.runtime.run_blocking(Pool::Disk, move || Ok(store.write_checkpoint(&state)?)))
    }

    fn remove_unused_files(&mut self, retained_files: &[String]) -> anyhow::Result<()> {
        Ok(self.store.remove_unused_files(retained_files)?)
    }

    fn get_reader(&self) -> Reader {
        self.reader.clone()
    }
}
