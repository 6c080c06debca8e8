//! The clients of the checked collection, and the final read-back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use raftsearch_model::{
    Change, Consistency, DocumentKey, ErrorCode, LogIndex, Operation, SearchRequest, Token, WriteEffect, WriteOptions,
};
use raftsearch_oracle::FeedReader;
use rand::Rng;

use crate::generator::{Generator, format_tenant};
use crate::recorder::{Recorder, WriteResults};

/// Each tenant is the hottest for this many requests. Small tenants keep the brute-force ranking cheap, and leave few
/// unknown outcomes in each.
const REQUESTS_PER_TENANT: u64 = 2000;
const MAX_WRITE_ATTEMPTS: usize = 4;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_TOKEN_COUNT: usize = 8;
const TIMEOUTS_MS: [u64; 5] = [50, 200, 500, 1000, 2000];
const FINAL_TIMEOUT: Duration = Duration::from_secs(10);
const READ_BACK_CONCURRENCY: usize = 16;

/// What all clients know together.
#[derive(Default)]
struct Knowledge {
    /// Every key that a write was sent for, with its last acknowledged version, or 0 if it was absent.
    versions: BTreeMap<DocumentKey, LogIndex>,
    /// The newest tokens first.
    tokens: VecDeque<Token>,
}

pub struct Workload {
    pub recorder: Recorder,
    resolves_writes: bool,
    knowledge: Mutex<Knowledge>,
    request_count: AtomicU64,
    write_count: AtomicU64,
}

impl Workload {
    pub fn new(recorder: Recorder, resolves_writes: bool) -> Self {
        Self { recorder, resolves_writes, knowledge: Mutex::default(), request_count: 0.into(), write_count: 0.into() }
    }

    pub fn get_newest_tenant(&self) -> u64 {
        self.request_count.load(Ordering::Relaxed) / REQUESTS_PER_TENANT
    }

    /// Sends requests until the cluster's clients are stopped. Client `number` keeps to one node, so that a paused
    /// node does not hold up the clients of the others.
    pub async fn run_client(&self, number: usize, mut generator: Generator) {
        let cluster = &self.recorder.cluster;
        while cluster.is_running() {
            let urls = cluster.list_urls();
            let url = &urls[number % urls.len()];
            let newest_tenant = self.request_count.fetch_add(1, Ordering::Relaxed) / REQUESTS_PER_TENANT;
            let timeout = Duration::from_millis(generator.choose(&TIMEOUTS_MS));
            let key = generator.sample_key(newest_tenant);
            match generator.0.random_range(0..100) {
                0..38 => self.send_write(url, vec![key], false, timeout, &mut generator).await,
                38..45 => {
                    let line_count = generator.0.random_range(1..=16);
                    let keys = (0..line_count).map(|_| generator.sample_key(newest_tenant)).collect();
                    self.send_write(url, keys, true, timeout, &mut generator).await;
                }
                45..60 => drop(self.recorder.get(url, &key, timeout).await),
                // Searches that begin together share their batches.
                60..64 => {
                    let searches = [0, 1, 0, MAX_TOKEN_COUNT].map(|token_count| {
                        let tokens = self.knowledge.lock().tokens.iter().take(token_count).copied().collect();
                        let search = generator.sample_search(key.tenant.clone());
                        self.recorder.search(url, SearchRequest { tokens, timeout, ..search })
                    });
                    futures::future::join_all(searches).await;
                }
                _ => {
                    let token_count = generator.choose(&[0, 0, 1, MAX_TOKEN_COUNT]);
                    let tokens = self.knowledge.lock().tokens.iter().take(token_count).copied().collect();
                    let search = SearchRequest { tokens, timeout, ..generator.sample_search(key.tenant) };
                    if let Some(Ok(page)) = self.recorder.search(url, search.clone()).await
                        && page.cursor.is_some()
                        && token_count == 1
                    {
                        self.recorder.search(url, SearchRequest { search_after: page.cursor, ..search }).await;
                    }
                }
            }
            // Bursts make requests race with each other.
            if generator.0.random_bool(0.7) {
                tokio::time::sleep(Duration::from_millis(generator.0.random_range(0..30))).await;
            }
        }
    }

    /// Writes to every shard, reads every key, also from the copies of `readers`, and searches all of each tenant through every node.
    pub async fn read_back(&self, mut generator: Generator, readers: &mut [FeedReader]) -> Result<()> {
        let (recorder, cluster) = (&self.recorder, &self.recorder.cluster);
        let urls = cluster.list_urls();
        let tenants = Vec::from_iter(
            ["final".to_owned()].into_iter().chain((0..=self.get_newest_tenant().max(8)).map(format_tenant)),
        );
        for (shard, url) in recorder.list_live_shards().into_iter().zip(urls.iter().cycle()) {
            let key = recorder.find_shard_key(shard, &Vec::from_iter(tenants.iter().map(String::as_str)));
            let operations = [Operation { key, change: Change::Delete, if_version: None }];
            let write = async || match recorder.write(url, &operations, false, &WriteOptions::default(), None).await {
                Some(Ok(_)) => Ok(()),
                result => bail!("a write to shard {shard} through {url} returned {result:?}"),
            };
            cluster.wait_until(write).await?;
        }
        let keys: Vec<_> = self.knowledge.lock().versions.keys().cloned().collect();
        let read_key = async |(key, url): (&DocumentKey, &String)| {
            let read = async || {
                let result = recorder.get(url, key, FINAL_TIMEOUT).await;
                let code = result.as_ref().map(|result| result.as_ref().err().map(|error| error.code));
                ensure!(
                    matches!(code, Some(None | Some(ErrorCode::NotFound))),
                    "{url} returned {result:?} for {key:?}"
                );
                Ok(())
            };
            cluster.wait_until(read).await
        };
        let reads = stream::iter(keys.iter().zip(urls.iter().cycle())).map(read_key);
        reads.buffer_unordered(READ_BACK_CONCURRENCY).try_collect::<()>().await?;
        cluster.findings.lock().add_count("checks", "keys read back", keys.len() as u64);
        for reader in readers {
            let read = async || {
                ensure!(self.read_page(reader, &keys, &mut generator).await, "the change feed has not ended");
                Ok(())
            };
            cluster.wait_until(read).await?;
        }

        for tenant in keys.into_iter().map(|key| key.tenant).collect::<BTreeSet<_>>() {
            for url in &urls {
                let request = SearchRequest {
                    tenant: tenant.clone(),
                    vector: Some(generator.sample_vector()),
                    limit: 1000,
                    exact: true,
                    consistency: Consistency::Linearizable,
                    timeout: FINAL_TIMEOUT,
                    ..SearchRequest::default()
                };
                let search = async || match recorder.search(url, request.clone()).await {
                    Some(Ok(_)) => Ok(()),
                    result => bail!("a search through {url} returned {result:?}"),
                };
                cluster.wait_until(search).await?;
            }
        }
        Ok(())
    }

    fn create_operation(&self, key: DocumentKey, generator: &mut Generator) -> Operation {
        let version = *self.knowledge.lock().versions.entry(key.clone()).or_default();
        let mut change = generator.sample_change(self.write_count.fetch_add(1, Ordering::Relaxed));
        if self.recorder.has_chunks {
            change = generator.add_chunks(change);
        }
        Operation { key, change, if_version: generator.0.random_bool(0.15).then_some(version.into()) }
    }

    /// Sends a write. One with an idempotency key is repeated through other nodes while it is unresolved, and
    /// sometimes although it is resolved.
    async fn send_write(
        &self,
        url: &str,
        keys: Vec<DocumentKey>,
        is_bulk: bool,
        timeout: Duration,
        generator: &mut Generator,
    ) {
        let operations: Vec<_> = keys.into_iter().map(|key| self.create_operation(key, generator)).collect();
        let has_key = generator.0.random_bool(0.75) || self.resolves_writes;
        let idempotency_key = has_key.then(|| format!("request-{}", self.write_count.fetch_add(1, Ordering::Relaxed)));
        let (options, mut url) = (WriteOptions { timeout, idempotency_key }, url.to_owned());
        let cluster = &self.recorder.cluster;
        for attempt in 1.. {
            let cancel_after = (has_key && generator.0.random_bool(0.02)).then_some(Duration::from_millis(1));
            let results = self.recorder.write(&url, &operations, is_bulk, &options, cancel_after).await;
            let is_resolved = results.is_some_and(|results| self.note_results(&operations, &results));
            if !has_key || is_resolved && generator.0.random_bool(0.95) {
                return;
            }
            if attempt >= MAX_WRITE_ATTEMPTS {
                if !self.resolves_writes || !cluster.is_running() {
                    return;
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            url = generator.choose(&cluster.list_urls());
        }
    }

    /// Notes the acknowledged writes, and returns whether every operation was evaluated.
    fn note_results(&self, operations: &[Operation], results: &WriteResults) -> bool {
        let is_evaluated = |code: ErrorCode| matches!(code.get_http_status(), 400..=409);
        let results = match results {
            Ok(results) => results,
            Err(error) => return is_evaluated(error.code),
        };
        let mut knowledge = self.knowledge.lock();
        for (operation, result) in operations.iter().zip(results) {
            let Ok(result) = result else { continue };
            let exists = matches!(result.effect, WriteEffect::Created | WriteEffect::Updated);
            knowledge.versions.insert(operation.key.clone(), if exists { result.token.index } else { 0 });
            knowledge.tokens.push_front(result.token);
        }
        knowledge.tokens.truncate(MAX_TOKEN_COUNT);
        results.iter().all(|result| result.as_ref().err().is_none_or(|error| is_evaluated(error.code)))
    }
}
