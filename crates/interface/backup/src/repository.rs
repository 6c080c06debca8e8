//! The directory or S3 prefix that holds backups.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::Manifest;
use crate::manifest::ObjectReference;

const MANIFESTS: &str = "manifests";
const OBJECTS: &str = "objects";
const MANIFEST_SUFFIX: &str = ".json";
const CHECKSUM_LENGTH: usize = 64;

/// Returns the SHA-256 of `bytes` in hexadecimal.
pub(crate) fn compute_checksum(bytes: &[u8]) -> String {
    ring::digest::digest(&ring::digest::SHA256, bytes).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The place of a series of backups. Only one process at a time may add or delete backups there.
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    location: String,
}

impl Repository {
    /// Opens `s3://BUCKET/PREFIX`, with the settings of the `AWS_*` environment variables, or else a directory. With
    /// `should_create`, a missing directory is created, for its owner alone.
    pub fn open(location: &str, should_create: bool) -> Result<Self> {
        let store: Arc<dyn ObjectStore> = match location.split_once("://") {
            Some((scheme, path)) if scheme.eq_ignore_ascii_case("s3") => {
                // An error means that the process has a provider already.
                Arc::unwrap_or_clone(raftsearch_runtime::system::create_crypto_provider()).install_default().ok();
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                Arc::new(PrefixStore::new(AmazonS3Builder::from_env().with_bucket_name(bucket).build()?, prefix))
            }
            Some((scheme, _)) => bail!("the location has the scheme {scheme}; give a directory or s3://BUCKET/PREFIX"),
            None => {
                if should_create {
                    use std::os::unix::fs::DirBuilderExt;
                    let created = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(location);
                    created.with_context(|| format!("cannot create {location}"))?;
                }
                ensure!(std::path::Path::new(location).is_dir(), "{location} is not a directory");
                Arc::new(LocalFileSystem::new_with_prefix(location)?.with_fsync(true))
            }
        };
        Ok(Self { store, location: location.to_owned() })
    }

    /// Returns the ids of the backups, oldest first.
    pub async fn list_backups(&self) -> Result<Vec<String>> {
        let names = self.list_directory(MANIFESTS).await?.into_keys();
        let mut ids: Vec<_> = names.filter_map(|name| Some(name.strip_suffix(MANIFEST_SUFFIX)?.to_owned())).collect();
        ids.retain(|id| parse_sequence_number(id).is_some());
        ids.sort();
        Ok(ids)
    }

    /// Returns the backup whose id or sequence number is `selection`, or else the newest one.
    pub async fn find_backup(&self, selection: Option<&str>) -> Result<Manifest> {
        let is_selected = |id: &&String| {
            selection.is_none_or(|selection| selection == *id || selection.parse().ok() == parse_sequence_number(id))
        };
        let ids = self.list_backups().await?;
        let name = selection.map_or(String::new(), |selection| format!(" {selection}"));
        let id = ids.iter().rfind(is_selected).with_context(|| format!("{} has no backup{name}", self.location))?;
        self.read_manifest(id).await
    }

    /// Returns the backup `id`.
    pub async fn read_manifest(&self, id: &str) -> Result<Manifest> {
        let read = async { Manifest::decode(&self.store.get(&get_manifest_path(id)).await?.bytes().await?) };
        read.await.with_context(|| format!("cannot read the manifest of backup {id}"))
    }

    /// Deletes all but the newest `kept_count` backups, and the objects that these do not need. Returns how many
    /// backups it deleted.
    pub async fn delete_old_backups(&self, kept_count: usize) -> Result<usize> {
        let ids = self.list_backups().await?;
        let (old_ids, kept_ids) = ids.split_at(ids.len().saturating_sub(kept_count));
        let mut unused_names: BTreeSet<String> = self.list_objects().await?.into_keys().collect();
        for id in kept_ids {
            self.read_manifest(id).await?.iter_objects().for_each(|object| _ = unused_names.remove(&object.name));
        }
        self.delete_paths(old_ids.iter().map(|id| get_manifest_path(id)).collect()).await?;
        self.delete_paths(unused_names.iter().map(|name| get_object_path(name)).collect()).await?;
        Ok(old_ids.len())
    }

    pub(crate) async fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.store.put(&get_manifest_path(&manifest.id), manifest.encode()?.into()).await?;
        Ok(())
    }

    /// Returns the size of each object, by name.
    pub(crate) async fn list_objects(&self) -> Result<HashMap<String, u64>> {
        let mut objects = self.list_directory(OBJECTS).await?;
        objects.retain(|name, _| name.len() == CHECKSUM_LENGTH && name.bytes().all(|byte| byte.is_ascii_hexdigit()));
        Ok(objects)
    }

    pub(crate) async fn write_object(&self, name: &str, content: Vec<u8>) -> Result<()> {
        self.store.put(&get_object_path(name), content.into()).await?;
        Ok(())
    }

    /// Returns the verified content of `object`.
    pub(crate) async fn read_object(&self, object: &ObjectReference) -> Result<Bytes> {
        let (path, expected) = (get_object_path(&object.name), object.name.clone());
        let content = match self.store.get(&path).await {
            Err(object_store::Error::NotFound { .. }) => bail!("the backup is damaged: {path} is missing"),
            result => result?.bytes().await?,
        };
        crate::run_blocking(move || {
            ensure!(
                compute_checksum(&content) == expected,
                "the backup is damaged: {path} does not match its checksum"
            );
            Ok(content)
        })
        .await
    }

    async fn list_directory(&self, name: &str) -> Result<HashMap<String, u64>> {
        let listing = self.store.list_with_delimiter(Some(&name.into())).await;
        let objects = listing.with_context(|| format!("cannot list {}", self.location))?.objects;
        Ok(objects.iter().filter_map(|object| Some((object.location.filename()?.to_owned(), object.size))).collect())
    }

    async fn delete_paths(&self, paths: Vec<Path>) -> Result<()> {
        Ok(self.store.delete_stream(stream::iter(paths).map(Ok).boxed()).try_for_each(async |_| Ok(())).await?)
    }
}

/// Returns the id of a backup that begins now and follows `ids`.
pub(crate) fn create_backup_id(ids: &[String]) -> String {
    let number = ids.last().and_then(|id| parse_sequence_number(id)).unwrap_or(0) + 1;
    format!("{number:06}-{}", jiff::Timestamp::now().strftime("%Y%m%dT%H%M%SZ"))
}

fn parse_sequence_number(id: &str) -> Option<u32> {
    id.split_once('-')?.0.parse().ok()
}

fn get_manifest_path(id: &str) -> Path {
    Path::from_iter([MANIFESTS, &format!("{id}{MANIFEST_SUFFIX}")])
}

fn get_object_path(name: &str) -> Path {
    Path::from_iter([OBJECTS, name])
}
