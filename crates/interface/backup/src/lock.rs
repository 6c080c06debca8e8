//! Lets one process at a time add or delete the backups of a repository.
//!
//! A directory has a file lock. S3 has an object that its holder keeps rewriting, and that another process takes over
//! once it stays unchanged. Every put of that object is conditional on the content that its sender has read, and no content is
//! written twice, so a delayed put cannot take the lock back. A process that finds its own id there has therefore held the lock without a gap.

use std::fs::{File, TryLockError};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt, PutMode, PutPayload, UpdateVersion};
use serde_json::json;

use crate::Repository;

const LOCK_NAME: &str = "lock";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// The intervals without a renewal after which a holder counts as ended.
const TAKEOVER_INTERVAL_COUNT: u32 = 12;
/// A put's condition can also fail because a delayed put of the same process has just been stored.
const MAX_PUT_ATTEMPTS: u32 = 5;
const CONFLICT_MESSAGE: &str = "another backup is running in this location";
const TAKEOVER_MESSAGE: &str = "another backup has taken over the lock of this location";

/// The random id of the process that holds the lock and a number that each renewal changes, or `None` for a free lock.
type Holder = Option<(u64, u64)>;

/// Returns a new content of the lock for `owner`, or of a free lock. An ETag may be a hash of the content.
fn encode_lock(owner: Option<u64>) -> PutPayload {
    let nonce: u64 = rand::random();
    // Every release takes a content that is no pair of numbers for a free lock.
    owner.map_or(json!({"released": nonce}), |owner| json!([owner, nonce])).to_string().into()
}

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
        self.acquire_lock().await?;
        let renew_periodically = async {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                // `task` notices a takeover itself, and is not cancelled, because it may have to delete its manifest.
                self.retry_request(|| self.renew_lock()).await.ok();
            }
        };
        let result = tokio::select! { result = task => result, result = renew_periodically => result };
        // A lock that stays behind only delays the next backup.
        self.replace_holder(|holder| self.is_own(holder), None).await.ok();
        result
    }

    /// Fails if another process has taken the lock over since this one acquired it. After a success, none does for a
    /// minute. The caller retries a failed request.
    pub(crate) async fn renew_lock(&self) -> Result<()> {
        let is_held = self.directory.is_some()
            || self.replace_holder(|holder| self.is_own(holder), Some(self.lock_owner)).await?;
        ensure!(is_held, TAKEOVER_MESSAGE);
        Ok(())
    }

    async fn acquire_lock(&self) -> Result<()> {
        let (first_holder, _) = self.retry_request(|| self.read_lock()).await?;
        for _ in 0..first_holder.map_or(0, |_| TAKEOVER_INTERVAL_COUNT) {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            ensure!(self.retry_request(|| self.read_lock()).await?.0 == first_holder, CONFLICT_MESSAGE);
        }
        let is_expected = |holder| holder == first_holder || self.is_own(holder);
        ensure!(
            self.retry_request(|| self.replace_holder(is_expected, Some(self.lock_owner))).await?,
            CONFLICT_MESSAGE
        );
        Ok(())
    }

    fn is_own(&self, holder: Holder) -> bool {
        holder.is_some_and(|(owner, _)| owner == self.lock_owner)
    }

    /// Atomically replaces a holder that `is_expected`. Returns `false` if the lock has another one.
    async fn replace_holder(&self, is_expected: impl Fn(Holder) -> bool, new_owner: Option<u64>) -> Result<bool> {
        let _guard = self.lock_update_mutex.lock().await;
        let path = LOCK_NAME.into();
        for _ in 0..MAX_PUT_ATTEMPTS {
            let (holder, condition) = self.read_lock().await?;
            if !is_expected(holder) {
                return Ok(false);
            }
            let put = self.put_conditionally(&path, encode_lock(new_owner), condition);
            if put.await.context("cannot write the lock of this location with a conditional put")? {
                return Ok(true);
            }
        }
        bail!("the S3 server refused {MAX_PUT_ATTEMPTS} conditional puts of the lock, although each named its ETag")
    }

    /// Returns the holder, and the mode of a put that succeeds only while the lock is unchanged.
    async fn read_lock(&self) -> Result<(Holder, PutMode)> {
        Ok(match self.read_with_condition(&LOCK_NAME.into()).await? {
            Some((content, condition)) => (serde_json::from_slice(&content).unwrap_or(None), condition),
            None => (None, PutMode::Create),
        })
    }

    /// Replaces the file at `path`, unless it is missing. If the put is delayed past a takeover of the lock, it neither
    /// undoes a change of the new holder nor brings back a deleted file.
    pub(crate) async fn replace_file(&self, path: &Path, content: PutPayload) -> Result<()> {
        let try_replace = || async {
            let Some((_, condition)) = self.read_with_condition(path).await? else { return Ok(true) };
            self.renew_lock().await?;
            self.put_conditionally(path, content.clone(), condition).await
        };
        for _ in 0..MAX_PUT_ATTEMPTS {
            if self.retry_request(try_replace).await? {
                return Ok(());
            }
        }
        bail!("the S3 server refused {MAX_PUT_ATTEMPTS} conditional puts of {path}, although each named its ETag")
    }

    /// Returns the content at `path`, and the mode of a put that succeeds only while it is unchanged.
    async fn read_with_condition(&self, path: &Path) -> Result<Option<(Bytes, PutMode)>> {
        let object = match self.store.get(path).await {
            Err(Error::NotFound { .. }) => return Ok(None),
            result => result?,
        };
        let version = UpdateVersion { e_tag: object.meta.e_tag.clone(), version: None };
        Ok(Some((object.bytes().await?, PutMode::Update(version))))
    }

    /// Returns `false` if `condition` does not hold.
    async fn put_conditionally(&self, path: &Path, content: PutPayload, condition: PutMode) -> Result<bool> {
        match self.store.put_opts(path, content.clone(), condition.into()).await {
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => return Ok(false),
            // The location is a directory, or the operator has set `AWS_CONDITIONAL_PUT=disabled`.
            Err(Error::NotImplemented { .. }) => self.store.put(path, content).await?,
            result => result?,
        };
        Ok(true)
    }
}
