//! A second collection, whose shards split by themselves while faults strike.

use std::collections::BTreeMap;
use std::time::Duration;

use raftsearch_model::{
    Change, CollectionRequest, Content, DocumentKey, ErrorCode, LogIndex, Operation, Routing, WriteOptions,
};
use raftsearch_node::Node;
use rand::seq::IteratorRandom;

use crate::Cluster;
use crate::client::{ADMINISTRATION_TIMEOUT, require_success};
use crate::convergence::{PROGRESS_TIMEOUT, REQUEST_TIMEOUT};

const NAME: &str = "growing";
const MAX_SHARD_DOCUMENTS: u32 = 12;
const BATCH_SIZE: usize = 8;
const MAX_BATCH_COUNT: usize = 8;

/// Writes each document once, under an idempotency key, so every answer about it must have the same version.
pub(crate) struct GrowingCollection<'a> {
    cluster: &'a Cluster,
    /// The version of each acknowledged document, by its number.
    versions: BTreeMap<usize, LogIndex>,
}

fn create_key(number: usize) -> DocumentKey {
    DocumentKey::new(format!("tenant{}", number % 5), number.to_string())
}

impl<'a> GrowingCollection<'a> {
    /// Creates the collection, and fills and reads it until the virtual time `end`. Returns `None` if too few nodes are left.
    pub async fn fill(cluster: &'a Cluster, replicas: Option<u32>, end: Duration) -> Result<Option<Self>, String> {
        let create = async || {
            let request = CollectionRequest {
                shards: Some(2),
                replicas,
                multi_tenant: true,
                routing: Routing::Tenant,
                max_shard_documents: Some(MAX_SHARD_DOCUMENTS),
                ..CollectionRequest::new(1)
            };
            let call = |node: Node| async move { node.create_collection(NAME, request).await };
            match cluster.choose_member().call(ADMINISTRATION_TIMEOUT, call).await {
                Some(Err(error)) if error.code == ErrorCode::InvalidRequest => Ok(false),
                result => require_success(result).map(|_| true),
            }
        };
        if !cluster.wait_until(end.saturating_sub(cluster.simulation.get_elapsed()) + PROGRESS_TIMEOUT, create).await? {
            return Ok(None);
        }
        let (mut collection, mut batch_count) = (Self { cluster, versions: BTreeMap::new() }, 0);
        while cluster.simulation.get_elapsed() < end {
            batch_count = MAX_BATCH_COUNT.min(batch_count + usize::from(batch_count == 0 || cluster.sample_event(0.4)));
            let earlier_batch = (0..batch_count).choose(&mut *cluster.get_generator()).unwrap_or(0);
            collection.write_batch(batch_count - 1).await;
            collection.write_batch(earlier_batch).await;
            let number = collection.versions.keys().copied().choose(&mut *cluster.get_generator());
            if let Some(number) = number {
                collection.read_document(number).await.ok();
            }
            cluster.sleep_millis(0..=200).await;
        }
        Ok(Some(collection))
    }

    /// Reads every acknowledged document, counts the splits, and drops the collection.
    pub async fn check_and_drop(mut self) -> Result<(), String> {
        let cluster = self.cluster;
        for number in Vec::from_iter(self.versions.keys().copied()) {
            let deadline = cluster.simulation.get_elapsed() + PROGRESS_TIMEOUT;
            while let Err(problem) = self.read_document(number).await {
                (cluster.simulation.get_elapsed() < deadline).then_some(()).ok_or(problem)?;
                cluster.sleep_millis(50..=100).await;
            }
        }
        let list_shards = async || {
            let call = |node: Node| async move { node.get_shards(NAME, false).await };
            require_success(cluster.choose_member().call(ADMINISTRATION_TIMEOUT, call).await)
        };
        let shard_count = cluster.wait_until(PROGRESS_TIMEOUT, list_shards).await?.len();
        metrics::counter!("simulator_automatic_splits_total").increment(shard_count as u64 - 2);
        let drop_collection = async || {
            let call = |node: Node| async move { node.drop_collection(NAME).await };
            match cluster.choose_member().call(ADMINISTRATION_TIMEOUT, call).await {
                // An earlier attempt has applied.
                Some(Err(error)) if error.code == ErrorCode::CollectionNotFound => Ok(()),
                result => require_success(result),
            }
        };
        cluster.wait_until(PROGRESS_TIMEOUT, drop_collection).await
    }

    async fn write_batch(&mut self, batch: usize) {
        let numbers = batch * BATCH_SIZE..(batch + 1) * BATCH_SIZE;
        let create_put =
            |number| Operation { key: create_key(number), change: Change::Put(Content::default()), if_version: None };
        let lines = numbers.clone().map(create_put).collect();
        let options = WriteOptions { timeout: REQUEST_TIMEOUT, idempotency_key: Some(batch.to_string()) };
        let call = |node: Node| async move { node.write_bulk(NAME, lines, options).await };
        let results = self.cluster.choose_member().call(ADMINISTRATION_TIMEOUT, call).await.and_then(Result::ok);
        for (number, result) in numbers.zip(results.unwrap_or_default()) {
            if let Ok(result) = result {
                self.check_version(number, Some(result.token.index));
            }
        }
    }

    /// Fails if the shard has not answered.
    async fn read_document(&mut self, number: usize) -> Result<(), String> {
        let call = move |node: Node| async move { node.get_document(NAME, create_key(number), REQUEST_TIMEOUT).await };
        let version = match self.cluster.choose_member().call(ADMINISTRATION_TIMEOUT, call).await {
            Some(Err(error)) if error.code == ErrorCode::NotFound => None,
            result => Some(require_success(result)?.version),
        };
        self.check_version(number, version);
        Ok(())
    }

    fn check_version(&mut self, number: usize, version: Option<LogIndex>) {
        let expected = *self.versions.entry(number).or_insert(version.unwrap_or(0));
        if version != Some(expected) {
            let message = format!("document {number} of \"{NAME}\" has the version {version:?} after {expected}");
            self.cluster.report_violation("growth", message);
        }
    }
}
