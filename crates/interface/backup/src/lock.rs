//! Lets one process at a time add or delete the backups of a repository.
//!
//! A directory has a file lock. S3 has an object that its holder keeps rewriting, and that another process takes over
//! once it stays unchanged. So the holder checks it again before it writes a manifest or deletes anything.

use std::fs::{File, TryLockError};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use object_store::ObjectStoreExt;

use crate::Repository;

const LOCK_NAME: &str = "lock";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// The intervals without a renewal after which a holder counts as ended.
const TAKEOVER_INTERVAL_COUNT: u32 = 12;
const CONFLICT_MESSAGE: &str = "another backup is running in this location";

impl Repository {
    /// Runs `task` under the repository's lock.
    pub async fn run_exclusively<T>(&self, task: impl Future<Output = Result<T>>) -> Result<T> {
        if let Some(directory) = &self.directory {
            let path = directory.join(LOCK_NAME);
            let file = File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
            return match file.try_lock() {
                Ok(()) => task.await,
                Err(TryLockError::WouldBlock) => bail!(CONFLICT_MESSAGE),
                Err(error) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
            };
        }
        if let Some(holder) = self.read_lock().await?.flatten() {
            for _ in 0..TAKEOVER_INTERVAL_COUNT {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                ensure!(self.read_lock().await?.flatten() == Some(holder), CONFLICT_MESSAGE);
            }
        }
        self.write_lock(Some((self.lock_owner, 0))).await?;
        let renew_lock = async {
            for renewal_count in 1.. {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                self.check_lock().await?;
                self.write_lock(Some((self.lock_owner, renewal_count))).await?;
            }
            unreachable!("the range has no end")
        };
        let result = tokio::select! { result = task => result, result = renew_lock => result };
        // A lock that stays behind only delays the next backup.
        if self.check_lock().await.is_ok() {
            self.write_lock(None).await.ok();
        }
        result
    }

    /// Fails if another process has taken the lock over.
    pub(crate) async fn check_lock(&self) -> Result<()> {
        let is_own = |holder: Option<(u64, u64)>| holder.is_some_and(|(owner, _)| owner == self.lock_owner);
        let is_held = self.directory.is_some() || self.read_lock().await?.is_none_or(is_own);
        ensure!(is_held, "another backup has taken over the lock of this location");
        Ok(())
    }

    /// Returns what a backup last wrote: its random id and its count of renewals, or `None` after its end.
    async fn read_lock(&self) -> Result<Option<Option<(u64, u64)>>> {
        let content = self.read_file(&LOCK_NAME.into()).await?;
        Ok(content.and_then(|content| serde_json::from_slice(&content).ok()))
    }

    async fn write_lock(&self, holder: Option<(u64, u64)>) -> Result<()> {
        Ok(self.store.put(&LOCK_NAME.into(), serde_json::to_vec(&holder)?.into()).await.map(drop)?)
    }
}
