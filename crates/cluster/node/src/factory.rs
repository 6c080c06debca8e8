//! Opens the state machine of each Raft group.

use std::path::Path;

use bytes::Bytes;
use raftsearch_analyzer::Analyzer;
use raftsearch_index::IndexOptions;
use raftsearch_metadata::MetadataStateMachine;
use raftsearch_multiraft::{Checkpoint, EntryClass, GroupId, Reader, StateMachine, StateMachineFactory};
use raftsearch_runtime::Runtime;
use raftsearch_shard::{ShardDescriptor, ShardReader, ShardStateMachine};

/// A text of distinct compounds has more postings than bytes.
const COMPOUND_EXPANSION_FACTOR: u64 = 40;

pub(crate) struct Factory {
    runtime: Runtime,
    index_options: IndexOptions,
}

impl Factory {
    pub fn new(runtime: Runtime, index_options: IndexOptions) -> Self {
        index_options.block_cache.set_capacity(runtime.memory.get_cache_bytes());
        Self { runtime, index_options }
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
            Box::new(ShardStateMachine::open(&self.runtime, descriptor, directory, options, checkpoint)?)
        })
    }

    fn needs_warmup(&self, group: GroupId) -> bool {
        group != GroupId::METADATA
    }

    fn is_loaded_file(&self, name: &str) -> bool {
        name.ends_with(raftsearch_index::STATE_SUFFIX)
    }

    fn is_shareable_file(&self, name: &str) -> bool {
        name.ends_with(raftsearch_index::SEGMENT_SUFFIX)
    }

    fn get_expansion_factor(&self, group: GroupId, descriptor: &Bytes) -> Option<u64> {
        let splits_compounds = |ShardDescriptor { settings, .. }| {
            Analyzer::new(&settings.analyzer, settings.analyzer_version).is_ok_and(Analyzer::splits_compounds)
        };
        (group != GroupId::METADATA && ShardDescriptor::decode(descriptor).is_ok_and(splits_compounds))
            .then_some(COMPOUND_EXPANSION_FACTOR)
    }

    fn classify_entry(&self, data: &[u8]) -> EntryClass {
        raftsearch_shard::classify_entry(data)
    }

    fn hash_tenant(&self, descriptor: &Bytes, data: &[u8]) -> u64 {
        raftsearch_shard::hash_tenant(descriptor, data).unwrap_or(0)
    }

    fn is_drop_entry(&self, data: &[u8]) -> bool {
        raftsearch_shard::is_drop_entry(data)
    }

    fn is_adding_parity(&self, reader: &Reader) -> bool {
        reader.downcast_ref::<ShardReader>().is_some_and(|reader| reader.get_view().is_adding_parity())
    }

    fn repair_open_files(&self, reader: &Reader) {
        // The files remember what could not be repaired.
        reader.downcast_ref::<ShardReader>().and_then(|reader| reader.get_view().scrub().ok());
    }

    fn close_open_files(&self, reader: &Reader) {
        reader.downcast_ref::<ShardReader>().inspect(|reader| reader.get_view().close_files());
    }

    fn verify_file(&self, _group: GroupId, path: &Path) -> anyhow::Result<()> {
        Ok(raftsearch_shard::verify_file(&self.runtime, path)?)
    }
}
