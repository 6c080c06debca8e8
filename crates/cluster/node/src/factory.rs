//! Opens the state machine of each Raft group.

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use raftsearch_index::IndexOptions;
use raftsearch_metadata::MetadataStateMachine;
use raftsearch_multiraft::{Checkpoint, EntryClass, GroupId, StateMachine, StateMachineFactory};
use raftsearch_runtime::{Instant, Runtime};
use raftsearch_shard::{ShardReader, ShardStateMachine};

/// How long replicas that open together may delay their service to load their segments. The rest is loaded on demand and
/// in the background.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Factory {
    runtime: Runtime,
    index_options: IndexOptions,
    preload_deadline: Mutex<Option<Instant>>,
}

impl Factory {
    pub fn new(runtime: Runtime, index_options: IndexOptions) -> Self {
        index_options.block_cache.set_capacity(runtime.memory.get_cache_bytes());
        Self { runtime, index_options, preload_deadline: Mutex::new(None) }
    }

    /// Returns the same deadline for all replicas of a start, however few of them open at a time.
    fn get_preload_deadline(&self) -> Instant {
        let (now, mut deadline) = (self.runtime.now(), self.preload_deadline.lock());
        deadline.take_if(|deadline| *deadline + 5 * PRELOAD_TIMEOUT < now);
        *deadline.get_or_insert(now + PRELOAD_TIMEOUT)
    }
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
            Box::new(MetadataStateMachine::open(&self.runtime, descriptor, directory, checkpoint)?)
        } else {
            let options = self.index_options.clone();
            let machine = ShardStateMachine::open(&self.runtime, descriptor, directory, options, checkpoint)?;
            if let (Some(_), Ok(reader)) = (checkpoint, machine.get_reader().downcast::<ShardReader>()) {
                let deadline = self.get_preload_deadline();
                reader.get_view().preload_segments(|| self.runtime.now() < deadline)?;
            }
            Box::new(machine)
        })
    }

    fn classify_entry(&self, data: &[u8]) -> EntryClass {
        raftsearch_shard::classify_entry(data)
    }

    fn verify_file(&self, _group: GroupId, path: &Path) -> anyhow::Result<()> {
        Ok(raftsearch_shard::verify_file(&self.runtime, path)?)
    }
}
