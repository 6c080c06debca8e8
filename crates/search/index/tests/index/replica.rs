//! An index on a simulated host. Its builds run only while the test waits for them.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_index::{BlockCache, Checkpoint, Index, IndexOptions, Result, View};
use raftsearch_model::{Change, CollectionSettings, Content, DocumentKey, LogIndex, Metric, Text};
use raftsearch_runtime::{Pool, Runtime};
use raftsearch_simulation::{Host, Simulation};

use crate::generator::{Generator, TENANTS};
use crate::model::{Entry, Model};

pub const DIRECTORY: &str = "/";
pub const DIMENSIONS: usize = 4;

pub fn create_settings() -> CollectionSettings {
    CollectionSettings {
        dimensions: DIMENSIONS as u32,
        vector_type: Default::default(),
        metric: Metric::Dot,
        shards: 4,
        replicas: 3,
        multi_tenant: true,
        routing: Default::default(),
        analyzer: "standard".into(),
        analyzer_version: 1,
        max_shard_documents: None,
        field_weights: Default::default(),
    }
}

/// Applies `entry` without publishing it. Returns for each operation whether its document existed.
pub fn apply_entry(index: &mut Index, log_index: LogIndex, entry: &Entry) -> Vec<bool> {
    let mut existed = Vec::new();
    match entry {
        Entry::Compact => index.compact(),
        Entry::Purge => index.purge(),
        Entry::Write(operations) => existed.extend(operations.iter().map(|(key, change)| {
            match change {
                Change::Put(content) => index.put(key, content.clone(), log_index),
                Change::Patch(content) => index.patch_metadata(key, &content.metadata, log_index),
                Change::Delete => index.delete(key),
                Change::Edit(_)
                | Change::Versioned { .. }
                | Change::VersionedOrEqual { .. }
                | Change::Copied { .. }
                | Change::Guarded(_) => {
                    unreachable!("the generator has no such change")
                }
            }
            .unwrap()
        })),
    }
    index.finish_entry(log_index);
    existed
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
        simulation.set_time_limit(Duration::from_secs(1 << 24));
        let host = simulation.add_host("host");
        host.set_pool_latency(Pool::Background, Duration::from_millis(1)..=Duration::from_millis(100));
        let runtime = host.start();
        let index =
            Index::open(runtime.clone(), Path::new(DIRECTORY), &create_settings(), options.clone(), None).unwrap();
        Self { index, runtime, host, options: options.clone(), simulation }
    }

    /// See [`apply_entry`].
    pub fn apply_entry(&mut self, log_index: LogIndex, entry: &Entry) -> Vec<bool> {
        apply_entry(&mut self.index, log_index, entry)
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

    pub fn list_files(&self) -> Vec<String> {
        self.runtime.disk.list_directory(Path::new(DIRECTORY)).unwrap()
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        self.host.get_disk().read_file(&Path::new(DIRECTORY).join(name)).unwrap()
    }
}

/// A replica with the model of its documents.
pub struct Subject {
    pub replica: Replica,
    pub model: Model,
    pub generator: Generator,
    log_index: LogIndex,
}

impl Subject {
    pub fn new(seed: u64, max_memtable_rows: u32) -> Self {
        Self::with_options(
            seed,
            &IndexOptions {
                max_memtable_rows,
                min_compressed_tokens: 2000,
                block_cache: BlockCache::create_for_simulation(u64::MAX),
                ..IndexOptions::default()
            },
        )
    }

    pub fn with_options(seed: u64, options: &IndexOptions) -> Self {
        let replica = Replica::new(seed, options);
        Self { replica, model: Model::default(), generator: Generator::new(seed, 100), log_index: 0 }
    }

    /// Applies and publishes `entry`.
    pub fn apply_entry(&mut self, entry: &Entry) {
        self.log_index += 1;
        assert_eq!(self.replica.apply_entry(self.log_index, entry), self.model.apply_entry(self.log_index, entry));
        self.replica.index.publish(self.log_index);
    }

    pub fn apply_random_writes(&mut self, count: usize) {
        for _ in 0..count {
            let entry = Entry::Write(vec![self.generator.draw_operation()]);
            self.apply_entry(&entry);
        }
    }

    pub fn put_text(&mut self, id: &str, text: String) {
        let content = Content { text: Some(Text::Plain(text)), ..self.generator.draw_content() };
        self.apply_entry(&Entry::Write(vec![(DocumentKey::new(TENANTS[0], id), Change::Put(content))]));
    }

    /// Asserts that the documents and some random searches match the model.
    pub fn check_view(&mut self) {
        let view = self.replica.get_view();
        self.model.check_documents(&view, &self.generator.list_keys());
        (0..5).for_each(|_| self.model.check_search(&[&view], &self.generator.draw_query()));
    }
}
