//! The directory or S3 prefix that holds backups.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig};

use crate::Manifest;
use crate::manifest::{ObjectReference, SUFFIX_SEPARATOR};

const MANIFESTS: &str = "manifests";
const OBJECTS: &str = "objects";
const MANIFEST_SUFFIX: &str = ".json";
/// `LocalFileSystem` writes a file as `NAME#N` before it renames it.
const TEMPORARY_MARK: char = '#';
const CHECKSUM_LENGTH: usize = 64;
const SUFFIX_LENGTH: usize = 16;
/// The default of `AWS_TIMEOUT`, which bounds the transfer of a whole object. TCP detects a dead server much sooner.
const S3_REQUEST_TIMEOUT: &str = "30m";
/// The time after a request's first attempt within which it is retried.
const S3_RETRY_TIMEOUT: Duration = Duration::from_secs(3600);
/// The same for the first listing, so that a wrong endpoint fails soon.
const S3_INITIAL_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// The number of objects that S3 deletes with one request.
const MAX_DELETION_BATCH: usize = 1000;

/// Returns the SHA-256 of `bytes` in hexadecimal.
pub(crate) fn compute_checksum(bytes: &[u8]) -> String {
    ring::digest::digest(&ring::digest::SHA256, bytes).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The place of a series of backups. Backups are added and deleted only within [`Repository::run_exclusively`].
pub struct Repository {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) retry_timeout: Duration,
    location: String,
    /// Absent for S3.
    pub(crate) directory: Option<PathBuf>,
    /// The other spelling of an S3 prefix, whose exclusions count too.
    pub(crate) other_series: Option<Box<Self>>,
    pub(crate) lock_owner: u64,
    /// Keeps the conditional puts of this process from failing each other.
    pub(crate) lock_update_mutex: tokio::sync::Mutex<()>,
}

impl Repository {
    fn new(store: Arc<dyn ObjectStore>, location: &str, directory: Option<PathBuf>) -> Self {
        Self {
            store,
            retry_timeout: S3_RETRY_TIMEOUT,
            location: location.to_owned(),
            directory,
            other_series: None,
            lock_owner: rand::random(),
            lock_update_mutex: ().into(),
        }
    }

    /// Opens `s3://BUCKET/PREFIX`, with the settings of the `AWS_*` environment variables, or else a directory. With
    /// `should_create`, a missing directory is created, for its owner alone.
    pub async fn open(location: &str, should_create: bool) -> Result<Self> {
        match location.split_once("://") {
            Some((scheme, path)) if scheme.eq_ignore_ascii_case("s3") => Self::open_bucket(location, path).await,
            Some((scheme, _)) => bail!("the location has the scheme {scheme}; give a directory or s3://BUCKET/PREFIX"),
            None => {
                if should_create {
                    use std::os::unix::fs::DirBuilderExt;
                    let created = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(location);
                    created.with_context(|| format!("cannot create {location}"))?;
                }
                ensure!(std::path::Path::new(location).is_dir(), "{location} is not a directory");
                let store = Arc::new(LocalFileSystem::new_with_prefix(location)?.with_fsync(true));
                Ok(Self::new(store, location, Some(location.into())))
            }
        }
    }

    async fn open_bucket(location: &str, path: &str) -> Result<Self> {
        // An error means that the process has a provider already.
        Arc::unwrap_or_clone(raftsearch_runtime::system::create_crypto_provider()).install_default().ok();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let timeout = std::env::var("AWS_TIMEOUT").unwrap_or_else(|_| S3_REQUEST_TIMEOUT.to_owned());
        let builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let open_prefix = |prefix: &Path| -> Result<Self> {
            Ok(Self::new(Arc::new(PrefixStore::new(builder.clone().build()?, prefix.clone())), location, None))
        };
        let has_backups = async |prefix| {
            let series = Self { retry_timeout: S3_INITIAL_RETRY_TIMEOUT, ..open_prefix(prefix)? };
            anyhow::Ok(!series.list_backups().await?.is_empty())
        };
        // Format version 1 percent-encoded the prefix. A series that it began continues there.
        let (encoded, literal) = (Path::from(prefix), Path::parse(prefix));
        let is_encoded = has_backups(&encoded).await?;
        let (prefix, other_prefix) = match literal {
            Ok(ref literal) if is_encoded && !has_backups(literal).await? => (encoded.clone(), literal.clone()),
            Err(_) if is_encoded => (encoded.clone(), encoded.clone()),
            ref literal => (literal.as_ref().map_err(|error| anyhow::anyhow!("{error}"))?.clone(), encoded.clone()),
        };
        let other_series = (other_prefix != prefix).then(|| open_prefix(&other_prefix)).transpose()?;
        Ok(Self { other_series: other_series.map(Box::new), ..open_prefix(&prefix)? })
    }

    /// Returns the ids of the backups, oldest first.
    pub async fn list_backups(&self) -> Result<Vec<String>> {
        let names = self.list_directory(MANIFESTS).await?.into_iter();
        let mut ids: Vec<_> = names.filter_map(|name| Some(name.strip_suffix(MANIFEST_SUFFIX)?.to_owned())).collect();
        ids.retain(|id| parse_sequence_number(id).is_some());
        ids.sort();
        Ok(ids)
    }

    /// Returns the backup whose id or sequence number is `selection`. Without one, returns the newest backup that
    /// holds `collection`, or the newest of all.
    pub async fn find_backup(&self, selection: Option<&str>, collection: Option<&str>) -> Result<Manifest> {
        let is_selected = |id: &&String| {
            selection.is_none_or(|selection| selection == *id || selection.parse().ok() == parse_sequence_number(id))
        };
        let mut other_names = BTreeSet::new();
        for id in self.list_backups().await?.iter().rev().filter(is_selected) {
            let manifest = self.read_manifest(id).await?;
            if collection.is_none_or(|name| manifest.collections.contains_key(name)) {
                return Ok(manifest);
            }
            other_names.extend(manifest.collections.into_keys());
        }
        let selection = selection.map_or(String::new(), |selection| format!(" {selection}"));
        let collection = collection.filter(|_| !other_names.is_empty());
        let content =
            collection.map_or(String::new(), |name| format!(" of collection \"{name}\", only of {other_names:?}"));
        bail!("{} has no backup{selection}{content}", self.location)
    }

    /// Returns the backup `id`.
    pub async fn read_manifest(&self, id: &str) -> Result<Manifest> {
        let read = async { Manifest::decode(&self.read_file(&get_manifest_path(id)).await?.context("it is missing")?) };
        read.await.with_context(|| format!("cannot read the manifest of backup {id}"))
    }

    /// Adds the manifest of a new backup. Fails if another process took the lock over before it was stored, because
    /// the retention of that process may have deleted its objects.
    pub(crate) async fn add_manifest(&self, manifest: &Manifest) -> Result<()> {
        let is_unconfirmed = self.directory.is_none();
        let add = async {
            let path = get_manifest_path(&manifest.id);
            let content = PutPayload::from(Manifest { is_unconfirmed, ..manifest.clone() }.encode()?);
            self.retry_under_lock(|| self.store.put(&path, content.clone())).await?;
            self.retry_request(|| self.renew_lock()).await
        };
        let result = add.await;
        if result.is_err() {
            self.store.delete(&get_manifest_path(&manifest.id)).await.ok();
        } else if is_unconfirmed {
            // The backup is complete. After a failure here, the next one stores all of its objects again.
            self.replace_manifest(manifest).await.ok();
        }
        result
    }

    /// Returns the suffix for the names of the objects that one backup stores. A deletion can reach S3 at any later
    /// time, so no two backups store the same name there. A directory's deletions end before its lock is released.
    pub(crate) fn create_object_suffix(&self) -> String {
        match self.directory {
            Some(_) => String::new(),
            None => format!("{SUFFIX_SEPARATOR}{:0SUFFIX_LENGTH$x}", rand::random::<u64>()),
        }
    }

    pub(crate) async fn replace_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.replace_file(&get_manifest_path(&manifest.id), manifest.encode()?.into()).await
    }

    pub(crate) async fn write_object(&self, name: &str, content: Vec<u8>) -> Result<()> {
        self.write_file(&get_object_path(name), content).await
    }

    pub(crate) async fn write_file(&self, path: &Path, content: Vec<u8>) -> Result<()> {
        let content = PutPayload::from(content);
        self.retry_request(|| self.store.put(path, content.clone())).await.map(drop)
    }

    /// Like [`Repository::retry_request`], but renews the lock before each attempt.
    async fn retry_under_lock<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        send_request: impl Fn() -> F,
    ) -> Result<T> {
        let attempt = || async {
            self.renew_lock().await?;
            anyhow::Ok(send_request().await?)
        };
        self.retry_request(attempt).await
    }

    /// Returns the verified content of `object`.
    pub(crate) async fn read_object(&self, object: &ObjectReference) -> Result<Bytes> {
        let (path, expected) = (get_object_path(&object.name), object.get_checksum().to_owned());
        let content =
            self.read_file(&path).await?.with_context(|| format!("the backup is damaged: {path} is missing"))?;
        crate::run_blocking(move || {
            ensure!(
                compute_checksum(&content) == expected,
                "the backup is damaged: {path} does not match its checksum"
            );
            Ok(content)
        })
        .await
    }

    pub(crate) async fn read_file(&self, path: &Path) -> Result<Option<Bytes>> {
        let read = || async {
            match self.store.get(path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                result => result?.bytes().await.map(Some),
            }
        };
        self.retry_request(read).await
    }

    /// Returns the names of the objects.
    pub(crate) async fn list_objects(&self) -> Result<Vec<String>> {
        let mut names = self.list_directory(OBJECTS).await?;
        names.retain(|name| is_object_name(name));
        Ok(names)
    }

    /// Returns the names of the complete files in the directory `name`.
    pub(crate) async fn list_directory(&self, name: &str) -> Result<Vec<String>> {
        // `LocalFileSystem` omits the entries that it fails to read.
        if let Some(directory) = &self.directory {
            let names = list_local_files(&directory.join(name))?;
            return Ok(names.into_iter().filter(|name| !name.contains(TEMPORARY_MARK)).collect());
        }
        let prefix = name.into();
        let listing = self.retry_request(|| self.store.list_with_delimiter(Some(&prefix))).await;
        let objects = listing.with_context(|| format!("cannot list {}", self.location))?.objects;
        Ok(objects.iter().filter_map(|object| Some(object.location.filename()?.to_owned())).collect())
    }

    /// Deletes the objects that interrupted backups were writing.
    pub(crate) fn delete_temporary_files(&self) -> Result<()> {
        let Some(directory) = self.directory.as_ref().map(|directory| directory.join(OBJECTS)) else { return Ok(()) };
        for name in
            list_local_files(&directory)?.iter().filter(|name| name.find(TEMPORARY_MARK) == Some(CHECKSUM_LENGTH))
        {
            std::fs::remove_file(directory.join(name)).with_context(|| format!("cannot delete {OBJECTS}/{name}"))?;
        }
        Ok(())
    }

    /// Deletes those of `paths` that exist.
    pub(crate) async fn delete_paths(&self, paths: Vec<Path>) -> Result<()> {
        let ignore_missing = |result| match result {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error),
        };
        for batch in paths.chunks(MAX_DELETION_BATCH) {
            let delete = || self.store.delete_stream(stream::iter(batch.to_vec()).map(Ok).boxed());
            self.retry_under_lock(|| delete().map(ignore_missing).try_collect::<()>()).await?;
        }
        Ok(())
    }
}

fn is_object_name(name: &str) -> bool {
    let is_hexadecimal = |text: &str, length| text.len() == length && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    match name.split_once(SUFFIX_SEPARATOR) {
        Some((checksum, suffix)) => is_hexadecimal(checksum, CHECKSUM_LENGTH) && is_hexadecimal(suffix, SUFFIX_LENGTH),
        None => is_hexadecimal(name, CHECKSUM_LENGTH),
    }
}

fn list_local_files(directory: &std::path::Path) -> Result<Vec<String>> {
    match std::fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => {
            entries.and_then(|entries| entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect())
        }
    }
    .with_context(|| format!("cannot list {}", directory.display()))
}

/// Returns the id of a backup that begins now and follows `ids`.
pub(crate) fn create_backup_id(ids: &[String]) -> String {
    let number = ids.last().and_then(|id| parse_sequence_number(id)).unwrap_or(0) + 1;
    format!("{number:06}-{}", jiff::Timestamp::now().strftime("%Y%m%dT%H%M%SZ"))
}

fn parse_sequence_number(id: &str) -> Option<u32> {
    id.split_once('-')?.0.parse().ok()
}

pub(crate) fn get_manifest_path(id: &str) -> Path {
    Path::from_iter([MANIFESTS, &format!("{id}{MANIFEST_SUFFIX}")])
}

pub(crate) fn get_object_path(name: &str) -> Path {
    Path::from_iter([OBJECTS, name])
}
