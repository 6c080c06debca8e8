//! Splits shards of the checked collection while its clients run.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::Method;
use raftsearch_model::{ShardId, SplitResult, json};
use raftsearch_oracle::Condition;
use rand::Rng;
use tokio::time::sleep;

use crate::generator::Generator;
use crate::http::{Reply, Request};
use crate::recorder::Recorder;

/// Each split adds two Raft groups.
const MAX_SPLIT_COUNT: usize = 32;
const REPEATED_WRITE_COUNT: usize = 40;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A split whose children the history lacks.
pub struct PendingSplit {
    shard: ShardId,
    /// Attempts share it until one has a recorded result, so that none can split a shard of a later reindex.
    idempotency_key: Cell<u64>,
}

/// Runs one split after another. Returns the one that the end of the run has interrupted.
pub async fn run_splits(recorder: &Recorder, mut generator: Generator) -> Option<PendingSplit> {
    recorder.cluster.wait_for_upgrade().await;
    for _ in 0..MAX_SPLIT_COUNT {
        sleep(Duration::from_millis(generator.0.random_range(200..4000))).await;
        recorder.cluster.is_running().then_some(())?;
        if let Err(split) = split_random_shard(recorder, &mut generator).await {
            return Some(split);
        }
    }
    None
}

/// Fails if the run ends before the split.
pub async fn split_random_shard(recorder: &Recorder, generator: &mut Generator) -> Result<(), PendingSplit> {
    let cluster = &recorder.cluster;
    let split = PendingSplit {
        shard: generator.choose(&recorder.list_live_shards()),
        idempotency_key: generator.0.random::<u64>().into(),
    };
    while split.attempt(recorder, &generator.choose(&cluster.list_urls())).await.is_err() {
        if !cluster.is_running() {
            return Err(split);
        }
        sleep(RETRY_INTERVAL).await;
    }
    cluster.findings.lock().add_count("checks", "splits during the faults", 1);
    recorder.repeat_keyed_writes(&generator.choose(&cluster.list_urls()), REPEATED_WRITE_COUNT).await;
    Ok(())
}

impl PendingSplit {
    /// Makes one attempt through `url`, and records the children.
    pub async fn attempt(&self, recorder: &Recorder, url: &str) -> Result<()> {
        let (path, key) = (format!("{}/shards/{}/split", recorder.path, self.shard), self.idempotency_key.get());
        let request = Request { idempotency_key: Some(format!("split-{key}")), ..Request::new(Method::POST, path, "") };
        let condition = Condition::Split { generation: recorder.get_generation(), parent: self.shard };
        recorder.begin_period(condition, recorder.cluster.start.elapsed());
        let reply = recorder.cluster.http.send(url, &request).await;
        if matches!(reply, Reply::Received { status: 400..=413 | 507, .. }) {
            self.idempotency_key.set(key.wrapping_add(1));
        }
        let SplitResult { shards } = reply.decode(|body| json::decode(body))?.context("no response")??;
        recorder.record_split(url, self.shard, &shards).await?;
        recorder.end_period(condition);
        Ok(())
    }
}
