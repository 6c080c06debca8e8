//! The file in which `follow` keeps the checkpoints of all collections.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use raftsearch_follower::{Checkpoint, CheckpointStore};

pub struct CheckpointFile {
    path: PathBuf,
    /// By the collection's name.
    pub checkpoints: Mutex<BTreeMap<String, Checkpoint>>,
    has_unsaved_change: AtomicBool,
    /// The writing thread holds it, because a write goes on when its future is dropped, and must not follow a later one.
    write_lock: Mutex<()>,
}

impl CheckpointFile {
    pub fn open(path: &Path) -> Result<Arc<Self>> {
        let checkpoints = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
            bytes => serde_json::from_slice(&bytes?).context("it is no checkpoint of `follow`")?,
        };
        let (path, checkpoints) = (std::path::absolute(path)?, Mutex::new(checkpoints));
        Ok(Arc::new(Self { path, checkpoints, has_unsaved_change: false.into(), write_lock: Mutex::new(()) }))
    }

    /// Returns once all earlier changes are durable. Concurrent calls share a write. It blocks.
    fn save_changes(&self) -> std::io::Result<()> {
        let _exclusion = self.write_lock.lock();
        if !self.has_unsaved_change.swap(false, Ordering::SeqCst) {
            return Ok(());
        }
        self.replace_file().inspect_err(|_| self.has_unsaved_change.store(true, Ordering::SeqCst))
    }

    fn replace_file(&self) -> std::io::Result<()> {
        let bytes = serde_json::to_vec(&*self.checkpoints.lock())?;
        let directory = self.path.with_file_name("");
        let mut file = tempfile::Builder::new().prefix(".partial-checkpoint-").tempfile_in(&directory)?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        std::fs::File::open(directory)?.sync_all()
    }
}

/// The part of the file that belongs to the collection `name`.
pub struct CollectionStore<'a> {
    pub file: &'a Arc<CheckpointFile>,
    pub name: &'a str,
}

impl CheckpointStore for CollectionStore<'_> {
    async fn save_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()> {
        let file = self.file.clone();
        file.checkpoints.lock().insert(self.name.to_owned(), checkpoint.clone());
        file.has_unsaved_change.store(true, Ordering::SeqCst);
        let result = tokio::task::spawn_blocking(move || file.save_changes()).await?;
        result.with_context(|| format!("cannot write {}", self.file.path.display()))
    }
}
