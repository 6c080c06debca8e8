//! The external versions of a collection's deleted documents. Each backup stores all of them.

use anyhow::{Context, Result};
use raftsearch_client::Client;
use raftsearch_client::model::ExportedVersion;
use raftsearch_routing::ShardMap;

use crate::chunk::{compress_lines, decompress_lines};
use crate::manifest::{ObjectReference, ShardBackup};
use crate::restore::TenantFilter;
use crate::shard_writer::Writer;
use crate::{CollectionBackup, Repository, call_if_supported, run_blocking};

/// An object is closed at this size before compression.
const OBJECT_BYTES: usize = 8 << 20;

/// Stores the versions up to the positions of `shards`. A later one would refuse the replay of its own deletion.
pub(crate) async fn back_up_deleted_versions(
    writer: &Writer<'_>,
    name: &str,
    shard_map: &ShardMap,
    shards: &[ShardBackup],
) -> Result<Vec<ObjectReference>> {
    let read_page = async |cursor: Option<String>| {
        let export = async |node: &Client| node.open_collection(name).export_deleted_versions(cursor.clone()).await;
        // A node of an earlier release lacks the route, and the others refuse it before cluster version 3.
        call_if_supported(writer.client, export).await
    };
    let Some(mut page) = read_page(None).await? else { return Ok(Vec::new()) };
    let (mut objects, mut lines) = (Vec::new(), Vec::new());
    loop {
        for version in page.versions {
            let shard = shard_map.find_record_shard(version.tenant_digest, version.key_hash);
            if version.log_index <= shards[shard.unwrap_or(shard_map.get_first_shard()) as usize].position.index {
                serde_json::to_writer(&mut lines, &version)?;
                lines.push(b'\n');
            }
        }
        if lines.len() >= OBJECT_BYTES || (!page.has_more && !lines.is_empty()) {
            let lines = std::mem::take(&mut lines);
            objects.push(writer.write_object(run_blocking(move || compress_lines(&lines)).await?).await?);
        }
        if !page.has_more {
            return Ok(objects);
        }
        page = read_page(Some(page.cursor)).await?.context("the cluster refused a later page of deleted versions")?;
    }
}

pub(crate) async fn read_deleted_versions(
    repository: &Repository,
    object: &ObjectReference,
) -> Result<Vec<ExportedVersion>> {
    let content = repository.read_object(object).await?;
    run_blocking(move || decompress_lines(&content).map(|line| Ok(serde_json::from_slice(&line?)?)).collect()).await
}

/// Imports the versions of the restored tenants, and those whose tenant is unknown.
pub(crate) async fn restore_deleted_versions(
    client: &Client,
    name: &str,
    repository: &Repository,
    backup: &CollectionBackup,
    filter: &TenantFilter,
) -> Result<()> {
    let excluded_digests = filter.excluded_tenants.list_digests();
    for object in &backup.deleted_versions {
        let mut versions = read_deleted_versions(repository, object).await?;
        versions.retain(|version| {
            version.may_belong_to(filter.tenant.as_deref())
                && version.tenant_digest.is_none_or(|digest| !excluded_digests.contains(&digest))
        });
        client.open_collection(name).import_deleted_versions(&versions).await?;
    }
    Ok(())
}
