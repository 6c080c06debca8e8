//! Splits shards of the checked collection while its clients run.

use std::time::Duration;

use anyhow::Result;
use hyper::Method;
use raftsearch_model::{ShardId, SplitResult};
use rand::Rng;
use tokio::time::sleep;

use crate::generator::Generator;
use crate::http::Request;
use crate::recorder::Recorder;

/// Each split adds two Raft groups.
const MAX_SPLIT_COUNT: usize = 32;
const REPEATED_WRITE_COUNT: usize = 40;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Runs one split after another. Returns the shard whose split the end of the run has interrupted.
pub async fn run_splits(recorder: &Recorder, mut generator: Generator) -> Option<ShardId> {
    let cluster = &recorder.cluster;
    cluster.wait_for_upgrade().await;
    for _ in 0..MAX_SPLIT_COUNT {
        sleep(Duration::from_millis(generator.0.random_range(200..4000))).await;
        let shard = cluster.is_running().then(|| generator.choose(&recorder.list_live_shards()))?;
        while split_shard(recorder, &generator.choose(&cluster.list_urls()), shard).await.is_err() {
            if !cluster.is_running() {
                return Some(shard);
            }
            sleep(RETRY_INTERVAL).await;
        }
        cluster.findings.lock().add_count("checks", "splits during the faults", 1);
        recorder.repeat_keyed_writes(&generator.choose(&cluster.list_urls()), REPEATED_WRITE_COUNT).await;
    }
    None
}

/// Makes one attempt to split `shard` through `url`, and records its children.
pub async fn split_shard(recorder: &Recorder, url: &str, shard: ShardId) -> Result<()> {
    let request = Request::new(Method::POST, format!("{}/shards/{shard}/split", recorder.path), "");
    let SplitResult { shards } = recorder.cluster.http.call(url, &request).await?;
    recorder.record_split(url, shard, &shards).await
}
