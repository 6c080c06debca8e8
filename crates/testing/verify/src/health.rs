//! The cluster as its clients see it, and the checks of its health.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hyper::Method;
use parking_lot::Mutex;
use raftsearch_model::json::{self, ClusterJson, CollectionJson, CollectionListJson, ShardListJson};
use raftsearch_model::{
    CollectionRequest, CollectionSettings, LogIndex, NodeState, ReplicaState, ShardId, ShardStatus,
};

use crate::findings::Findings;
use crate::http::{Http, Reply, Request};

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub const DAMAGED_REPLICAS: &str = "raftsearch_raft_damaged_replicas_total";
pub const INSTALLED_SNAPSHOTS: &str = "raftsearch_raft_snapshots_installed_total";
pub const QUARANTINED_DISKS: &str = "raftsearch_recovery_quarantined_disks_total";
/// The counters that show whether a run reached the mechanisms that it is meant to test.
const COUNTERS: [&str; 6] = [
    "raftsearch_index_build_seconds_count",
    "raftsearch_raft_checkpoints_total",
    DAMAGED_REPLICAS,
    "raftsearch_raft_elections_won_total",
    INSTALLED_SNAPSHOTS,
    QUARANTINED_DISKS,
];

/// What the tasks of one round share.
pub struct Cluster {
    pub http: Http,
    /// The origin of all times in the round.
    pub start: Instant,
    pub findings: Mutex<Findings>,
    /// The start of the name of every collection of the round.
    pub name_prefix: String,
    /// Whether the cluster may still be at the previous version.
    pub is_upgrading: Mutex<bool>,
    seed: u64,
    recovery_timeout: Duration,
    urls: Mutex<Vec<String>>,
    is_running: AtomicBool,
    /// The replica count of each collection, by name.
    replica_counts: Mutex<BTreeMap<String, usize>>,
    digests: Mutex<BTreeMap<(String, ShardId, LogIndex), String>>,
    /// The last value of each counter, by URL.
    counters: Mutex<BTreeMap<(String, &'static str), u64>>,
}

pub fn format_collection_path(name: &str) -> String {
    format!("/v1/collections/{name}")
}

impl Cluster {
    pub fn new(urls: Vec<String>, seed: u64, recovery_timeout: Duration) -> Self {
        Self {
            http: Http::new(),
            start: Instant::now(),
            is_upgrading: Mutex::default(),
            findings: Mutex::default(),
            name_prefix: format!("verify-{:08x}", rand::random::<u32>()),
            seed,
            recovery_timeout,
            urls: urls.into(),
            is_running: true.into(),
            replica_counts: Mutex::default(),
            digests: Mutex::default(),
            counters: Mutex::default(),
        }
    }

    /// Returns the base URLs of the members.
    pub fn list_urls(&self) -> Vec<String> {
        self.urls.lock().clone()
    }

    pub fn set_urls(&self, urls: Vec<String>) {
        *self.urls.lock() = urls;
    }

    /// Returns whether the clients should go on.
    pub fn is_running(&self) -> bool {
        self.is_running.load(Ordering::Relaxed)
    }

    pub fn stop_clients(&self) {
        self.is_running.store(false, Ordering::Relaxed);
    }

    pub fn report_violation(&self, message: impl Display) {
        self.findings.lock().violations.push(format!("seed {}: {message:#}", self.seed));
    }

    /// Repeats `attempt` until it succeeds. Fails with its last error after the recovery timeout.
    pub async fn wait_until<T>(&self, mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + self.recovery_timeout;
        loop {
            match attempt().await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
                result => return result.with_context(|| format!("no progress in {:?}", self.recovery_timeout)),
            }
        }
    }

    /// Makes one attempt to create the collection `name` through `url`.
    pub async fn create_collection(
        &self,
        url: &str,
        name: &str,
        request: &CollectionRequest,
        idempotency_key: Option<String>,
    ) -> Result<CollectionSettings> {
        let replica_count = request.replicas.map_or(self.list_urls().len().min(3), |count| count as usize);
        self.replica_counts.lock().insert(name.to_owned(), replica_count);
        let request = Request::new(Method::PUT, format_collection_path(name), json::encode(request));
        let request = Request { idempotency_key, ..request };
        Ok(self.http.call::<CollectionJson>(url, &request).await?.settings)
    }

    /// Returns whether the cluster is known to have the latest version.
    pub fn has_latest_version(&self) -> bool {
        !*self.is_upgrading.lock()
    }

    /// Waits until the cluster has the latest version, or the clients are stopped.
    pub async fn wait_for_upgrade(&self) {
        while self.is_running() && !self.has_latest_version() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the names of the checked collection, the filler collection and the collection of the data clients.
    pub fn list_main_collections(&self) -> [String; 3] {
        ["checked", "filler", "data"].map(|suffix| format!("{}-{suffix}", self.name_prefix))
    }

    /// Returns the name of every collection whose creation was attempted.
    pub fn list_collections(&self) -> Vec<String> {
        self.replica_counts.lock().keys().cloned().collect()
    }

    /// Fails unless every member is up and every replica of the round's collections is ready. With `is_idle`, the
    /// replicas of a shard must also be at one log index.
    pub async fn check_health(&self, is_idle: bool) -> Result<()> {
        let urls = self.list_urls();
        for url in &urls {
            let nodes = self.http.get::<ClusterJson>(url, "/v1/cluster").await?.nodes;
            let are_up = nodes.len() >= urls.len() && nodes.iter().all(|node| node.state == NodeState::Up);
            ensure!(are_up, "{url} lists {nodes:?}");
            self.collect_counters(url).await;
        }
        let url = &urls[rand::random_range(0..urls.len())];
        for name in self.http.get::<CollectionListJson>(url, "/v1/collections").await?.collections {
            let Some(replica_count) = self.replica_counts.lock().get(&name).copied() else { continue };
            // Digests read all data, so they are computed only once the cheaper check has passed.
            for with_digest in [false, true] {
                let target = format!("{}/shards?digest={with_digest}", format_collection_path(&name));
                let shards = self.http.get::<ShardListJson>(url, &target).await?.shards;
                shards.iter().for_each(|status| self.compare_digests(&name, status));
                for status in shards {
                    let is_healthy = status.leader.is_some()
                        && status.replicas.len() == replica_count
                        && status.replicas.iter().all(|replica| {
                            replica.state == ReplicaState::Ready
                                && replica.digest.is_some() == with_digest
                                && (!is_idle || replica.applied_index == status.replicas[0].applied_index)
                        });
                    ensure!(is_healthy, "{url} reports {status:?} in {name}");
                }
            }
        }
        Ok(())
    }

    /// Compares each digest with those seen earlier at the same log index.
    fn compare_digests(&self, name: &str, status: &ShardStatus) {
        let mut digests = self.digests.lock();
        for replica in &status.replicas {
            let Some(digest) = &replica.digest else { continue };
            match digests.insert((name.to_owned(), status.shard, replica.applied_index), digest.clone()) {
                Some(earlier) if earlier != *digest => self.report_violation(format!(
                    "shard {} of {name} had the digest {earlier} at the index of {replica:?}",
                    status.shard
                )),
                Some(_) => self.findings.lock().add_count("checks", "equal digests", 1),
                None => {}
            }
        }
    }

    /// Returns a counter of the node at `url`.
    pub async fn read_counter(&self, url: &str, name: &'static str) -> u64 {
        self.collect_counters(url).await;
        self.counters.lock().get(&(url.to_owned(), name)).copied().unwrap_or(0)
    }

    /// Adds the growth of a node's counters. It misses what a killed process counted since the last call.
    async fn collect_counters(&self, url: &str) {
        let Reply::Received { body, .. } = self.http.send(url, &Request::new(Method::GET, "/metrics", "")).await else {
            return;
        };
        let text = String::from_utf8_lossy(&body);
        for name in COUNTERS {
            let lines = text.lines().filter(|line| line.starts_with(name));
            let value: u64 = lines.filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum();
            let last = self.counters.lock().insert((url.to_owned(), name), value).unwrap_or(0);
            self.findings.lock().add_count("node counters, at least", name, value.checked_sub(last).unwrap_or(value));
        }
    }
}
