//! Requests about the collection as a whole.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use hyper::Method;
use raftsearch_model::json::{self, CollectionJson, ShardListJson};
use raftsearch_model::{CollectionSettings, ErrorCode, FormatVersion, ReplicaState, ShardStatus};
use serde::de::DeserializeOwned;

use crate::driver::Driver;
use crate::http::Request;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
/// How long replicas may take to catch up.
pub(crate) const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(600);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Driver {
    pub async fn send_administrative<T: DeserializeOwned>(
        &self,
        method: Method,
        suffix: &str,
        body: Vec<u8>,
    ) -> Result<T> {
        let path = format!("{}{suffix}", self.collection_path);
        let request = Request { body: body.into(), ..Request::new(method, path, REQUEST_TIMEOUT) };
        let response = self.endpoints.send_with_failover(&request, None).await;
        Ok(json::decode(&response.with_context(|| format!("{} {} failed", request.method, request.path))?)?)
    }

    /// Returns the cluster version, or the latest if the API key may not read it.
    pub async fn fetch_cluster_version(&self) -> FormatVersion {
        let request = Request::new(Method::GET, "/v1/cluster/upgrade", REQUEST_TIMEOUT);
        let body = self.endpoints.send_with_failover(&request, None).await.unwrap_or_default();
        let status: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        serde_json::from_value(status["cluster_version"].clone()).unwrap_or(FormatVersion::LATEST)
    }

    pub async fn create_collection(&self) -> Result<()> {
        // Only fields that every version knows, so that `--node-binary` can name an older one.
        let mut request = serde_json::json!({
            "dimensions": self.options.corpus.dimensions,
            "shards": self.options.collection.shards,
            "replicas": self.options.collection.replicas,
            "multi_tenant": true,
        });
        if !self.options.corpus.vector_type.is_f32() {
            request["vector_type"] = self.options.corpus.vector_type.as_str().into();
        }
        if !self.options.collection.routing.is_hash() {
            let describe_tenant = |tenant| (self.corpus.get_tenant_name(tenant), self.corpus.get_tenant_size(tenant));
            request["routing"] = self.options.collection.routing.to_string().into();
            request["tenant_sizes"] = (0..self.corpus.get_spec().tenant_count).map(describe_tenant).collect();
            // The checks of tokens and spans assume that the shards do not change.
            if self.corpus.get_spec().document_count > u64::from(CollectionSettings::DEFAULT_MAX_SHARD_DOCUMENTS) / 2 {
                request["max_shard_documents"] = u32::MAX.into();
            }
        }
        self.send_administrative::<CollectionJson>(Method::PUT, "", json::encode(&request)).await.map(drop)
    }

    pub async fn drop_collection(&self) -> Result<()> {
        let request = Request::new(Method::DELETE, &self.collection_path, REQUEST_TIMEOUT);
        match self.endpoints.send_with_failover(&request, None).await {
            Err(failure) if failure.get_code() != Some(ErrorCode::CollectionNotFound) => {
                Err(failure).with_context(|| format!("DELETE {} failed", request.path))
            }
            _ => Ok(()),
        }
    }

    pub async fn get_collection(&self) -> Result<CollectionJson> {
        self.send_administrative(Method::GET, "", Vec::new()).await
    }

    pub async fn get_shards(&self, with_digest: bool) -> Result<Vec<ShardStatus>> {
        let suffix = if with_digest { "/shards?digest=true" } else { "/shards" };
        Ok(self.send_administrative::<ShardListJson>(Method::GET, suffix, Vec::new()).await?.shards)
    }

    /// Waits until every replica is ready and has applied what any replica of its shard had applied at the start.
    /// Replicas on unreachable nodes count only if `includes_down_replicas`.
    pub async fn wait_until_replicated(&self, includes_down_replicas: bool) -> Result<()> {
        let start = Instant::now();
        let mut shards = self.get_shards(false).await?;
        let get_highest_index = |shard: &ShardStatus| shard.replicas.iter().map(|replica| replica.applied_index).max();
        let targets: Vec<_> = shards.iter().map(get_highest_index).collect();
        loop {
            let lagging = shards.iter().zip(&targets).find(|&(shard, &target)| {
                shard.replicas.iter().any(|replica| match replica.state {
                    ReplicaState::Ready => Some(replica.applied_index) < target,
                    ReplicaState::Recovering => true,
                    ReplicaState::Down => includes_down_replicas,
                })
            });
            match lagging {
                None => return Ok(()),
                Some((shard, _)) if start.elapsed() > CATCH_UP_TIMEOUT => {
                    bail!("a replica lags after {CATCH_UP_TIMEOUT:?}: {shard:?}")
                }
                // Listing hundreds of shards costs every node milliseconds, which would disturb a measurement.
                Some(_) => tokio::time::sleep((start.elapsed() / 4).clamp(POLL_INTERVAL, 10 * POLL_INTERVAL)).await,
            }
            shards = self.get_shards(false).await?;
        }
    }
}
