//! Keeps a node's [`RecoveryRecord`], in memory and in a file.
//!
//! The metadata cannot hold it: a recovery replaces that too, and at first by a single replica.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_blockfile::{BlockFileWriter, BlockReader};
use raftsearch_model::{FormatVersion, decode_versioned, encode_versioned};
use raftsearch_protocol::recovery::RecoveryRecord;
use raftsearch_runtime::{Pool, Runtime};

const FILE_NAME: &str = "recovery-record";
const TEMPORARY_FILE_NAME: &str = "recovery-record.tmp";
const SECTION_NAME: &str = "record";
/// One node's hung or full disk must not prevent a recovery.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct RecordStore {
    runtime: Runtime,
    directory: PathBuf,
    record: Mutex<RecoveryRecord>,
    /// Held during a write, which continues after its timeout.
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

impl RecordStore {
    /// Loads the record in `directory`. An unreadable one counts as empty, since every other node has a copy.
    pub fn open(runtime: Runtime, directory: PathBuf) -> Arc<Self> {
        let store = Self { runtime, directory, record: Mutex::default(), write_lock: Arc::default() };
        match store.read_file() {
            Ok(record) => *store.record.lock() = record,
            Err(error) => tracing::warn!("cannot read the file {FILE_NAME}: {error:#}"),
        }
        Arc::new(store)
    }

    pub(super) fn get_record(&self) -> RecoveryRecord {
        self.record.lock().clone()
    }

    /// Adds `addition` to the record, and waits up to [`WRITE_TIMEOUT`] until it is durable.
    pub(super) async fn extend_record(self: &Arc<Self>, addition: &RecoveryRecord) {
        self.record.lock().merge(addition);
        let write = async {
            let (guard, store) = (self.write_lock.clone().lock_owned().await, self.clone());
            let job = move || {
                let _guard = guard;
                store.write_file()
            };
            self.runtime.run_blocking(Pool::Disk, job).await
        };
        let result = self.runtime.timeout_at(self.runtime.now() + WRITE_TIMEOUT, write).await;
        if let Err(error) = result.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into())) {
            tracing::warn!("cannot write the file {FILE_NAME}: {error}");
        }
    }

    fn read_file(&self) -> anyhow::Result<RecoveryRecord> {
        let file = match self.runtime.disk.open_file(&self.directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(RecoveryRecord::default()),
            result => result?,
        };
        Ok(decode_versioned(&BlockReader::open(FILE_NAME, file)?.read_section(SECTION_NAME)?)?.1)
    }

    fn write_file(&self) -> io::Result<()> {
        let (disk, temporary_path) = (&self.runtime.disk, self.directory.join(TEMPORARY_FILE_NAME));
        let mut writer = BlockFileWriter::new(disk.create_file(&temporary_path)?);
        writer.write_section(SECTION_NAME, &encode_versioned(FormatVersion::V3, &self.get_record()))?;
        writer.finish()?.0.sync()?;
        disk.rename(&temporary_path, &self.directory.join(FILE_NAME))?;
        disk.sync_directory(&self.directory)
    }
}
