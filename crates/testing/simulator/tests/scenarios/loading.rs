//! Bulk loads of large documents, into a collection that the history checker does not follow.

use std::time::Duration;

use raftsearch_model::{Change, CollectionRequest, Content, DocumentKey, ErrorCode, Operation, WriteOptions};
use raftsearch_node::Node;

use crate::harness::Harness;

pub const COLLECTION: &str = "load";
pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const BATCH_SIZE: usize = 32;
pub const TENANT_COUNT: usize = 4;
const DIMENSIONS: usize = 512;

/// Runs `request` on node 1.
pub async fn call_node<T, F>(harness: &Harness<'_>, request: impl FnOnce(Node) -> F) -> Result<T, ErrorCode>
where
    T: Send + 'static,
    F: Future<Output = raftsearch_model::Result<T>> + Send + 'static,
{
    harness.cluster.get_member(1).call(2 * TIMEOUT, request).await.unwrap().map_err(|error| error.code)
}

pub async fn create_load_collection(harness: &Harness<'_>, shard_count: u32) {
    let request = CollectionRequest {
        shards: Some(shard_count),
        multi_tenant: true,
        ..CollectionRequest::new(DIMENSIONS as u32)
    };
    call_node(harness, |node| async move { node.create_collection(COLLECTION, request).await }).await.unwrap();
}

pub fn create_large_put(id: usize) -> Operation {
    let vector = (0..DIMENSIONS).map(|dimension| (1 + id * dimension % 17) as f32).collect();
    let change = Change::Put(Content { vector: Some(vector), ..Content::default() });
    Operation { key: DocumentKey::new((id % TENANT_COUNT).to_string(), id.to_string()), change, if_version: None }
}

/// Puts the documents of batch number `batch`, and returns the first error.
pub async fn load_batch(harness: &Harness<'_>, batch: usize) -> Result<(), ErrorCode> {
    let operations = (batch * BATCH_SIZE..(batch + 1) * BATCH_SIZE).map(create_large_put).collect();
    let options = WriteOptions { timeout: TIMEOUT, ..WriteOptions::default() };
    let results =
        call_node(harness, |node| async move { node.write_bulk(COLLECTION, operations, options).await }).await?;
    results.into_iter().try_for_each(|result| result.map(drop).map_err(|error| error.code))
}
