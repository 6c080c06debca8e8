//! The file through which a run tells later runs how it changed the collection.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use raftsearch_model::LogIndex;
use serde::{Deserialize, Serialize};

use crate::driver::Driver;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct History {
    /// The corpus and the share.
    subject: String,
    /// False from the first write of a run until its last write is settled.
    is_complete: bool,
    next_search_index: u64,
    next_write_index: u64,
    imported_count: u64,
    /// The index and the version of every acknowledged write.
    writes: Vec<(u64, LogIndex)>,
}

impl Driver {
    pub fn get_history_path(&self) -> PathBuf {
        self.options.history.clone().unwrap_or_else(|| {
            let node = self.endpoints.list()[0].authority.as_str().replace(':', "-");
            let (collection, share) = (&self.options.collection.collection, self.options.traffic.share.index);
            std::env::temp_dir().join(format!("raftsearch-bench-{node}-{collection}-{share}.history"))
        })
    }

    fn describe_history_subject(&self) -> String {
        format!("{:?}, {:?}", self.corpus.get_spec(), self.options.traffic.share)
    }

    pub fn save_history(&self, is_complete: bool) -> Result<()> {
        let history = History {
            subject: self.describe_history_subject(),
            is_complete,
            next_search_index: self.next_search_index.load(Relaxed),
            next_write_index: self.next_write_index.load(Relaxed),
            imported_count: self.imported_count.load(Relaxed),
            writes: if is_complete { self.write_log.list_acknowledged_writes() } else { Vec::new() },
        };
        let (path, bytes) = (self.get_history_path(), postcard::to_stdvec(&(FORMAT_VERSION, history))?);
        std::fs::write(&path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Replays the writes of earlier runs into the write log. Without a file, the collection is as it was loaded.
    pub fn restore_history(&self) -> Result<()> {
        let path = self.get_history_path();
        let history = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            bytes => bytes.map_err(Into::into).and_then(|bytes| self.decode_history(&bytes)),
        };
        let history = history.with_context(|| format!("cannot use {}; load again with --recreate", path.display()))?;
        self.next_search_index.store(history.next_search_index, Relaxed);
        self.next_write_index.store(history.next_write_index, Relaxed);
        self.imported_count.store(history.imported_count, Relaxed);
        for (index, version) in history.writes {
            let write = self.corpus.generate_write(index);
            self.write_log.begin_write(&write);
            self.write_log.settle_write(&write, Some(version));
        }
        Ok(())
    }

    fn decode_history(&self, bytes: &[u8]) -> Result<History> {
        let (version, bytes) = postcard::take_from_bytes::<u32>(bytes)?;
        ensure!(version == FORMAT_VERSION, "the format version is {version}, expected {FORMAT_VERSION}");
        let history: History = postcard::from_bytes(bytes)?;
        let subject = self.describe_history_subject();
        ensure!(history.subject == subject, "the history is of {}, but this run is of {subject}", history.subject);
        ensure!(history.is_complete, "an earlier run was interrupted, so its writes are unknown");
        Ok(history)
    }
}
