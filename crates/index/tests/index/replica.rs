//! An index on a simulated host. Its builds run only while the test waits for them.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_index::{Checkpoint, Index, IndexOptions, Result, View};
use raftsearch_model::{Change, CollectionSettings, LogIndex, Metric};
use raftsearch_runtime::{Pool, Runtime};
use raftsearch_simulation::{Host, Simulation};

use crate::model::Entry;

pub const DIRECTORY: &str = "/";
pub const DIMENSIONS: usize = 4;

pub fn create_settings() -> CollectionSettings {
    CollectionSettings {
        dimensions: DIMENSIONS as u32,
        metric: Metric::Dot,
        shards: 4,
        replicas: 1,
        multi_tenant: true,
        analyzer: "standard".into(),
        analyzer_version: 1,
        field_weights: Default::default(),
    }
}

pub struct Replica {
    pub index: Index,
    pub runtime: Runtime,
    pub host: Host,
    pub options: IndexOptions,
    pub simulation: Simulation,
}

impl Replica {
    pub fn new(seed: u64, options: &IndexOptions) -> Self {
        let simulation = Simulation::new(seed);
        let host = simulation.add_host("host");
        host.set_pool_latency(Pool::Background, Duration::from_millis(1)..=Duration::from_millis(100));
        let runtime = host.start();
        let index =
            Index::open(runtime.clone(), Path::new(DIRECTORY), &create_settings(), options.clone(), None).unwrap();
        Self { index, runtime, host, options: options.clone(), simulation }
    }

    /// Applies `entry` without publishing it. Returns for each operation whether its document existed.
    pub fn apply_entry(&mut self, log_index: LogIndex, entry: &Entry) -> Vec<bool> {
        let mut existed = Vec::new();
        match entry {
            Entry::Compact => self.index.compact(),
            Entry::Purge => self.index.purge(),
            Entry::Write(operations) => existed.extend(operations.iter().map(|(key, change)| {
                match change {
                    Change::Put(content) => self.index.put(key, content.clone(), log_index),
                    Change::Patch(content) => self.index.patch_metadata(key, &content.metadata, log_index),
                    Change::Delete => self.index.delete(key),
                }
                .unwrap()
            })),
        }
        self.index.finish_entry(log_index);
        existed
    }

    pub fn get_view(&self) -> Arc<View> {
        self.index.get_reader().get_view()
    }

    pub fn advance_time(&self, duration: Duration) {
        self.simulation.block_on(self.simulation.sleep(duration));
    }

    pub fn finish_builds(&self) {
        let is_idle = self.simulation.wait_until(Duration::from_secs(60), || !self.index.has_pending_builds());
        assert!(self.simulation.block_on(is_idle), "the builds did not finish");
    }

    pub fn write_checkpoint(&mut self) -> Checkpoint {
        let checkpoint = self.index.begin_checkpoint().run().unwrap();
        self.index.remove_unused_files(&checkpoint.files).unwrap();
        checkpoint
    }

    /// Cuts the power and opens `manifest`.
    pub fn restart(&mut self, manifest: &[u8]) -> Result<()> {
        self.host.cut_power();
        self.runtime = self.host.start();
        self.index = Index::open(
            self.runtime.clone(),
            Path::new(DIRECTORY),
            &create_settings(),
            self.options.clone(),
            Some(manifest),
        )?;
        Ok(())
    }

    #[expect(dead_code)]
    pub fn list_files(&self) -> Vec<String> {
        self.runtime.disk.list_directory(Path::new(DIRECTORY)).unwrap()
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        self.host.get_disk().read_file(&Path::new(DIRECTORY).join(name)).unwrap()
    }
}
