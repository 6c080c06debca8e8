//! One round: a cluster, requests under faults, and the final checks.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use hyper::Method;
use raftsearch_model::{CollectionRequest, Metric, Routing};
use raftsearch_oracle::FeedReader;
use rand::Rng;
use tokio::runtime::Runtime;

use crate::Arguments;
use crate::background::{churn_collections, purge_periodically, write_filler};
use crate::backup_checks::BackupClient;
use crate::data_checks::run_data_client;
use crate::data_client::DataClient;
use crate::edit_checks::run_edit_client;
use crate::findings::Findings;
use crate::generator::{DIMENSIONS, Generator, format_tenant};
use crate::health::{Cluster, format_collection_path};
use crate::history_file::HistoryFile;
use crate::http::Request;
use crate::nemesis::{Nemesis, remove_subdirectories};
use crate::recorder::Recorder;
use crate::reindexing::{finish_reindex, run_reindexes};
use crate::splitting::run_splits;
use crate::workload::Workload;

const WORKER_COUNT: usize = 3;
const DATA_CLIENT_COUNT: u64 = 3;
const HISTORY_FILES: [&str; 2] = ["history.jsonl", "data-history.jsonl"];

/// Runs the round of `seed` in the new `directory`. A local round without violations leaves only its logs and its verdict there.
pub fn run_round(arguments: &Arguments, seed: u64, directory: &Path) -> Result<Findings> {
    ensure!(!directory.exists(), "the directory exists; delete it or pass another --output-dir");
    fs::create_dir_all(directory)?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_COUNT).enable_all().build()?;
    let urls = arguments.urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect::<Vec<_>>();
    let cluster = Arc::new(Cluster::new(urls.clone(), seed, Duration::from_secs(arguments.recovery_timeout)));
    *cluster.is_upgrading.lock() = arguments.upgrade_from.is_some();
    let mut nemesis = None;
    if urls.is_empty() {
        nemesis = Some(Nemesis::start(arguments, seed, directory, &runtime, &cluster)?);
    }
    let round = Round { arguments, seed, directory, runtime: &runtime, cluster: &cluster };
    let history_paths = HISTORY_FILES.map(|name| directory.join(name));
    let data_history = HistoryFile::create(&history_paths[1])?;
    let workload = round.run(nemesis.as_mut(), &history_paths[0], &data_history)?;
    data_history.flush_lines()?;
    drop(nemesis);
    workload.recorder.check_record()?;

    let findings = std::mem::take(&mut *cluster.findings.lock());
    if findings.violations.is_empty() && urls.is_empty() {
        history_paths.iter().try_for_each(fs::remove_file)?;
        remove_subdirectories(directory, "")?;
    } else if findings.violations.is_empty() {
        runtime.block_on(round.drop_collections(&urls[0]));
    }
    findings.write_json(&directory.join("verdict.json"))?;
    Ok(findings)
}

struct Round<'a> {
    arguments: &'a Arguments,
    seed: u64,
    directory: &'a Path,
    runtime: &'a Runtime,
    cluster: &'a Arc<Cluster>,
}

impl Round<'_> {
    /// Fails only if the round cannot begin. Later failures are violations.
    fn run(
        &self,
        mut nemesis: Option<&mut Nemesis>,
        history_path: &Path,
        data_history: &HistoryFile,
    ) -> Result<Workload> {
        let (cluster, mut generator) = (self.cluster, Generator::new(self.seed, 0));
        let has_five_replicas = cluster.list_urls().len() >= 5 && generator.0.random_bool(0.3);
        let routing = if self.arguments.upgrade_from.is_some() { Routing::Hash } else { self.arguments.routing };
        // Some of the first tenants span several shards, and the others share one.
        let tenant_sizes = (0..).map(format_tenant).zip([32, 1, 16, 1, 8, 1, 4, 1]).filter(|_| !routing.is_hash());
        let request = CollectionRequest {
            routing,
            tenant_sizes: tenant_sizes.collect(),
            vector_type: self.arguments.vector_type,
            metric: generator.choose(&[Metric::Cosine, Metric::Dot, Metric::L2]),
            shards: Some(self.arguments.shards.unwrap_or(generator.choose(&[2, 6, 16, 64]))),
            replicas: self.arguments.replicas.or(has_five_replicas.then_some(5)),
            multi_tenant: true,
            ..CollectionRequest::new(DIMENSIONS)
        };
        let filler_request = CollectionRequest { shards: Some(3), ..CollectionRequest::new(1) };
        let data_request =
            CollectionRequest { shards: Some(5), multi_tenant: true, routing, ..CollectionRequest::new(1) };
        let [name, filler_name, data_name] = self.cluster.list_main_collections();
        let create = async || {
            let url = generator.choose(&cluster.list_urls());
            cluster.create_collection(&url, &filler_name, &filler_request, None).await?;
            cluster.create_collection(&url, &data_name, &data_request, None).await?;
            cluster.create_collection(&url, &name, &request, None).await
        };
        let settings = self.runtime.block_on(cluster.wait_until(create)).context("cannot create the collections")?;
        let shard_count = settings.shards;
        eprintln!("seed {}: {name} has {shard_count} shards of {} replicas", self.seed, settings.replicas);
        let mut recorder = Recorder::new(cluster.clone(), format_collection_path(&name), settings, history_path)?;
        recorder.has_chunks = self.arguments.chunks;
        self.runtime.block_on(cluster.wait_until(async || recorder.record_ranges(&cluster.list_urls()[0]).await))?;
        let workload = Workload::new(recorder, self.arguments.resolve_writes);
        let backup_client = DataClient::new(cluster, data_history, Generator::new(self.seed, 9));
        let mut backup_client = BackupClient::create(backup_client, self.runtime, self.directory)?;

        let has_purges = generator.0.random();
        let mut readers = [None, Some("tenant0".to_owned())].map(|tenant| FeedReader::new(tenant, has_purges));
        readers.iter_mut().for_each(|reader| reader.has_splits = self.arguments.split);
        let mut unfinished_split = None;
        let result = thread::scope(|scope| {
            if self.arguments.split && !self.arguments.reindex {
                scope.spawn(|| {
                    unfinished_split =
                        self.runtime.block_on(run_splits(&workload.recorder, Generator::new(self.seed, 8)))
                });
            }
            for (reader, stream) in readers.iter_mut().zip(5..) {
                let follow = workload.follow_changes(reader, Generator::new(self.seed, stream));
                scope.spawn(|| self.runtime.block_on(follow));
            }
            scope.spawn(|| {
                self.runtime.block_on(run_edit_client(DataClient::new(
                    cluster,
                    data_history,
                    Generator::new(self.seed, 7),
                )));
            });
            scope.spawn(|| self.runtime.block_on(workload.recorder.probe_metadata()));
            scope.spawn(|| self.runtime.block_on(self.run_background_clients(has_purges)));
            scope.spawn(|| backup_client.create_backups().unwrap_or_else(|error| cluster.report_violation(error)));
            let reindexes = self.arguments.reindex.then(|| {
                scope.spawn(|| {
                    self.runtime.block_on(run_reindexes(
                        &workload.recorder,
                        self.arguments.routing,
                        self.arguments.split,
                        Generator::new(self.seed, 8),
                    ))
                })
            });
            let run_client = |number| {
                let generator = Generator::new(self.seed, 10 + number);
                run_data_client(DataClient::new(cluster, data_history, generator), number)
            };
            scope.spawn(move || self.runtime.block_on(join_all((0..DATA_CLIENT_COUNT).map(run_client))));
            for first in 0..WORKER_COUNT {
                let (workload, seed) = (&workload, self.seed);
                let run_client = move |number| workload.run_client(number, Generator::new(seed, 100 + number as u64));
                let numbers = (first..self.arguments.clients).step_by(WORKER_COUNT);
                scope.spawn(move || self.runtime.block_on(join_all(numbers.map(run_client))));
            }
            let result = nemesis.as_mut().map(|nemesis| nemesis.inject_faults()).unwrap_or_else(|| {
                thread::sleep(Duration::from_secs(self.arguments.duration));
                Ok(())
            });
            cluster.stop_clients();
            result.map(|()| reindexes.map_or(Ok(None), |thread| thread.join().expect("the reindexes do not panic")))
        });
        let result = result.and_then(|last_reindex| {
            self.runtime.block_on(async {
                if let Ok(Some(request)) = &last_reindex {
                    finish_reindex(&workload.recorder, request).await?;
                }
                if let Some(split) = unfinished_split.or(last_reindex.err()) {
                    cluster
                        .wait_until(async || split.attempt(&workload.recorder, &cluster.list_urls()[0]).await)
                        .await?;
                }
                cluster.wait_until(async || cluster.check_health(true).await).await?;
                workload.read_back(generator, &mut readers).await
            })
        });
        let result = result.and_then(|()| backup_client.check_restores());
        // A crashed node explains other failures, so it is reported first.
        let exit_result = nemesis.map_or(Ok(()), Nemesis::check_processes);
        [exit_result, result].into_iter().filter_map(Result::err).for_each(|error| cluster.report_violation(error));
        Ok(workload)
    }

    async fn run_background_clients(&self, has_purges: bool) {
        let [path, filler_path, _] = self.cluster.list_main_collections().map(|name| format_collection_path(&name));
        let purge = async {
            if has_purges {
                purge_periodically(self.cluster, &path, Generator::new(self.seed, 2)).await;
            }
        };
        tokio::join!(
            purge,
            write_filler(self.cluster, &filler_path, self.arguments.filler_rate, Generator::new(self.seed, 3)),
            churn_collections(self.cluster, Generator::new(self.seed, 4)),
        );
    }

    async fn drop_collections(&self, url: &str) {
        for name in self.cluster.list_collections() {
            self.cluster.http.send(url, &Request::new(Method::DELETE, format_collection_path(&name), "")).await;
        }
    }
}
