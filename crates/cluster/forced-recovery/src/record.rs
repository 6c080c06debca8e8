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
use raftsearch_runtime::{DiskBudget, Pool, Runtime};

const FILE_NAME: &str = "recovery-record";
const TEMPORARY_FILE_NAME: &str = "recovery-record.tmp";
const RECORD_SECTION: &str = "record";
const PLAN_SECTION: &str = "plan";
/// A disk that takes longer is reported as hung, well before the request's timeout.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// On a full disk, each further attempt first takes this many times the file's content from the reserve file.
const RESERVE_FACTORS: [u64; 3] = [1, 2, 4];
/// Covers the file's block headers and its directory entry.
const FILE_OVERHEAD_BYTES: u64 = 16 << 10;

#[derive(Clone, Default)]
struct Content {
    record: RecoveryRecord,
    plan: StoredPlan,
}

pub(crate) struct RecordStore {
    runtime: Runtime,
    directory: PathBuf,
    disk_budget: DiskBudget,
    content: Mutex<Content>,
    /// Held during a write, which continues after its timeout.
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

impl RecordStore {
    /// Loads the file in `directory`. An unreadable one counts as empty, since every other node has a copy.
    pub fn open(runtime: Runtime, directory: PathBuf, disk_budget: DiskBudget) -> Arc<Self> {
        let store = Self { runtime, directory, disk_budget, content: Mutex::default(), write_lock: Arc::default() };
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

    /// Adds `record` and `plan` to the content, and fails unless it is durable within [`WRITE_TIMEOUT`].
    pub async fn extend_content(self: &Arc<Self>, record: &RecoveryRecord, plan: &StoredPlan) -> io::Result<()> {
        self.content.lock().record.merge(record);
        self.content.lock().plan.merge(plan);
        let write = async {
            let (guard, store) = (self.write_lock.clone().lock_owned().await, self.clone());
            let job = move || {
                let _guard = guard;
                store.store_content()
            };
            self.runtime.run_blocking(Pool::Disk, job).await
        };
        let result = self.runtime.timeout_at(self.runtime.now() + WRITE_TIMEOUT, write).await;
        let result = result.unwrap_or_else(|_| Err(io::Error::other(format!("the write took over {WRITE_TIMEOUT:?}"))));
        result.inspect_err(|error| tracing::warn!("cannot write the file {FILE_NAME}: {error}"))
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

    fn store_content(&self) -> io::Result<()> {
        let Content { record, plan } = self.content.lock().clone();
        let version = if plan == StoredPlan::default() { FormatVersion::V3 } else { FormatVersion::V4 };
        let mut sections = vec![(RECORD_SECTION, encode_versioned(version, &record))];
        if version >= FormatVersion::V4 {
            sections.push((PLAN_SECTION, encode_versioned(version, &plan)));
        }
        let byte_count = FILE_OVERHEAD_BYTES + sections.iter().map(|(_, bytes)| bytes.len() as u64).sum::<u64>();
        for factor in RESERVE_FACTORS {
            match self.write_file(&sections) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                    self.disk_budget.release_reserve_file(factor * byte_count)
                }
                result => return result,
            }
        }
        self.write_file(&sections)
    }

    fn write_file(&self, sections: &[(&str, Vec<u8>)]) -> io::Result<()> {
        let (disk, temporary_path) = (&self.runtime.disk, self.directory.join(TEMPORARY_FILE_NAME));
        let mut writer = BlockFileWriter::new(disk.create_file(&temporary_path)?);
        for (name, bytes) in sections {
            writer.write_section(name, bytes)?;
        }
        writer.finish()?.0.sync()?;
        disk.rename(&temporary_path, &self.directory.join(FILE_NAME))?;
        disk.sync_directory(&self.directory)
    }
}
