//! Keeps a node's [`RecoveryRecord`] and [`StoredPlan`], in memory and in a file.
//!
//! The metadata cannot hold it: a recovery replaces that too, and at first by a single replica.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_blockfile::{BlockFileWriter, BlockReader};
use raftsearch_model::{FormatVersion, decode_versioned, encode_versioned};
use raftsearch_protocol::recovery::{RecoveryRecord, StoredPlan};
use raftsearch_runtime::{Pool, Runtime};

const FILE_NAME: &str = "recovery-record";
const TEMPORARY_FILE_NAME: &str = "recovery-record.tmp";
const RECORD_SECTION: &str = "record";
const PLAN_SECTION: &str = "plan";
/// One node's hung or full disk must not prevent a recovery.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
struct Content {
    record: RecoveryRecord,
    plan: StoredPlan,
}

pub(crate) struct RecordStore {
    runtime: Runtime,
    directory: PathBuf,
    content: Mutex<Content>,
    /// Held during a write, which continues after its timeout.
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

impl RecordStore {
    /// Loads the file in `directory`. An unreadable one counts as empty, since every other node has a copy.
    pub fn open(runtime: Runtime, directory: PathBuf) -> Arc<Self> {
        let store = Self { runtime, directory, content: Mutex::default(), write_lock: Arc::default() };
        match store.read_file() {
            Ok(content) => *store.content.lock() = content,
            Err(error) => tracing::warn!("cannot read the file {FILE_NAME}: {error:#}"),
        }
        Arc::new(store)
    }

    pub fn get_record(&self) -> RecoveryRecord {
        self.content.lock().record.clone()
    }

    pub fn get_plan(&self) -> StoredPlan {
        self.content.lock().plan.clone()
    }

    /// Adds `record` and `plan` to the content, and waits up to [`WRITE_TIMEOUT`] until it is durable.
    pub async fn extend_content(self: &Arc<Self>, record: &RecoveryRecord, plan: &StoredPlan) {
        self.content.lock().record.merge(record);
        self.content.lock().plan.merge(plan);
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

    fn read_file(&self) -> anyhow::Result<Content> {
        let file = match self.runtime.disk.open_file(&self.directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Content::default()),
            result => result?,
        };
        let reader = BlockReader::open(FILE_NAME, file)?;
        let (version, record) = decode_versioned(&reader.read_section(RECORD_SECTION)?)?;
        let mut content = Content { record, ..Content::default() };
        if version >= FormatVersion::V4 {
            content.plan = decode_versioned(&reader.read_section(PLAN_SECTION)?)?.1;
        }
        Ok(content)
    }

    fn write_file(&self) -> io::Result<()> {
        let Content { record, plan } = self.content.lock().clone();
        let (disk, temporary_path) = (&self.runtime.disk, self.directory.join(TEMPORARY_FILE_NAME));
        let mut writer = BlockFileWriter::new(disk.create_file(&temporary_path)?);
        let version = if plan == StoredPlan::default() { FormatVersion::V3 } else { FormatVersion::V4 };
        writer.write_section(RECORD_SECTION, &encode_versioned(version, &record))?;
        if version >= FormatVersion::V4 {
            writer.write_section(PLAN_SECTION, &encode_versioned(version, &plan))?;
        }
        writer.finish()?.0.sync()?;
        disk.rename(&temporary_path, &self.directory.join(FILE_NAME))?;
        disk.sync_directory(&self.directory)
    }
}
