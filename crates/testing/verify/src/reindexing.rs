//! Reindexes the checked collection while its clients run.

use std::time::Duration;

use anyhow::{Result, ensure};
use hyper::Method;
use raftsearch_analyzer::Analyzer;
use raftsearch_model::json::{self, CollectionJson, SuccessJson};
use raftsearch_model::{ReindexRequest, Routing, VectorType};
use raftsearch_oracle::Condition;
use rand::Rng;
use tokio::time::sleep;

use crate::generator::Generator;
use crate::http::{Reply, Request};
use crate::recorder::Recorder;
use crate::splitting::{PendingSplit, split_random_shard};

/// Their least common multiple, which the checker's cost grows with, is small.
const SHARD_COUNTS: [u32; 6] = [2, 3, 4, 6, 8, 16];
/// The replaced shards stay for 15 minutes, so each reindex adds Raft groups.
const MAX_REINDEX_COUNT: usize = 12;
const REPEATED_WRITE_COUNT: usize = 40;
/// A request that names tenant routing may cut the ranges again after its end, because tenants arrive. So it is repeated
/// only while this `max_documents_per_second` keeps its reindex from ending.
const HOLDING_RATE: Option<u32> = Some(1);
const HOLDING_REQUEST_COUNT: u32 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs one reindex after another, and cancels some of them on the way. Returns the last request, or the split before
/// it that the end of the run has interrupted.
pub async fn run_reindexes(
    recorder: &Recorder,
    routing: Routing,
    has_splits: bool,
    mut generator: Generator,
) -> Result<Option<ReindexRequest>, PendingSplit> {
    let (cluster, mut last_request) = (&recorder.cluster, None);
    cluster.wait_for_upgrade().await;
    for number in 0..MAX_REINDEX_COUNT {
        sleep(Duration::from_millis(generator.0.random_range(500..6000))).await;
        if !cluster.is_running() {
            break;
        }
        if has_splits {
            split_random_shard(recorder, &mut generator).await?;
        }
        let mut settings = recorder.get_last_settings();
        let shards = generator.choose(&SHARD_COUNTS);
        if (settings.shards..=settings.shards + u32::from(has_splits)).contains(&shards) || generator.0.random_bool(0.3)
        {
            settings.analyzer = if settings.analyzer == "standard" { "english" } else { "standard" }.to_owned();
        }
        let is_analyzer_new = settings.analyzer != recorder.get_last_settings().analyzer;
        let request = last_request.insert(ReindexRequest {
            shards: Some(shards),
            // Every type holds the small integers of the workload exactly.
            vector_type: Some(VectorType::ALL[(settings.vector_type as usize + number % 2) % 3]),
            routing: (!routing.is_hash()).then(|| generator.choose(&[Routing::Hash, Routing::Tenant, Routing::Tenant])),
            analyzer: is_analyzer_new.then(|| settings.analyzer.clone()),
            max_documents_per_second: generator.choose(&[None, Some(500)]),
        });
        (settings.shards, settings.routing) = (shards, request.routing.unwrap_or(settings.routing));
        settings.vector_type = request.vector_type.unwrap_or_default();
        if is_analyzer_new {
            settings.analyzer_version = Analyzer::CURRENT_VERSION;
        }
        recorder.record_reindex(settings);
        let (mut will_cancel, mut response_count) = (generator.0.random_bool(0.3), 0);
        // The consecutive responses that have shown the reindex in progress, or the maximum after its switch.
        let mut running_count = 0u32;
        while cluster.is_running() {
            let url = generator.choose(&cluster.list_urls());
            // An attempt is repeated under its key until one has a recorded result, so that none can undo a later reindex.
            let idempotency_key = Some(format!("reindex-{number}-{response_count}"));
            let may_cut_again = request.routing == Some(Routing::Tenant);
            let poll = match running_count {
                ..HOLDING_REQUEST_COUNT if may_cut_again => {
                    let request = ReindexRequest { max_documents_per_second: HOLDING_RATE, ..request.clone() };
                    Request { idempotency_key, ..create_request(recorder, &request) }
                }
                count if may_cut_again && count > HOLDING_REQUEST_COUNT => {
                    Request::new(Method::GET, recorder.path.clone(), "")
                }
                _ => Request { idempotency_key, ..create_request(recorder, request) },
            };
            let reply = cluster.http.send(&url, &poll).await;
            response_count += u32::from(matches!(reply, Reply::Received { status: ..=409, .. }));
            let result = reply.decode(|body| json::decode::<CollectionJson>(body));
            if let Ok(Some(Ok(collection))) = &result {
                running_count = match collection.reindex {
                    _ if collection.settings == recorder.get_last_settings() => u32::MAX,
                    Some(_) => running_count.saturating_add(1),
                    None => 0,
                };
            }
            match result {
                Ok(Some(Ok(collection)))
                    if collection.reindex.is_none()
                        && collection.settings == recorder.get_last_settings()
                        && recorder.record_ranges(&url).await.is_ok() =>
                {
                    recorder.end_period(Condition::Reindex { generation: recorder.get_generation() });
                    cluster.findings.lock().add_count("checks", "reindexes during the faults", 1);
                    recorder.repeat_keyed_writes(&url, REPEATED_WRITE_COUNT).await;
                    break;
                }
                Ok(Some(Ok(_))) if will_cancel && generator.0.random_bool(0.3) => {
                    will_cancel = false;
                    let cancel = Request::new(Method::POST, format!("{}/reindex/cancel", recorder.path), "");
                    let is_cancelled = cluster.http.call::<SuccessJson>(&url, &cancel).await.is_ok();
                    cluster.findings.lock().add_count("checks", "cancelled reindexes", is_cancelled.into());
                }
                Ok(_) => {}
                Err(error) => cluster.report_violation(format!("{url} answered a reindex with {error}")),
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(last_request)
}

/// Waits until the collection has the settings of `request`.
pub async fn finish_reindex(recorder: &Recorder, request: &ReindexRequest) -> Result<()> {
    let cluster = &recorder.cluster;
    let may_cut_again = request.routing == Some(Routing::Tenant);
    let request = create_request(recorder, &ReindexRequest { max_documents_per_second: None, ..request.clone() });
    let check = async || {
        let url = &cluster.list_urls()[0];
        let CollectionJson { reindex: mut status, settings, .. } = cluster.http.get(url, &recorder.path).await?;
        let is_held = status.as_ref().is_some_and(|status| status.max_documents_per_second == HOLDING_RATE);
        if !may_cut_again || is_held || (status.is_none() && settings != recorder.get_last_settings()) {
            status = cluster.http.call::<CollectionJson>(url, &request).await?.reindex;
        }
        ensure!(status.is_none(), "the reindex is at {status:?}");
        recorder.record_ranges(url).await
    };
    cluster.wait_until(check).await
}

fn create_request(recorder: &Recorder, request: &ReindexRequest) -> Request {
    Request::new(Method::POST, format!("{}/reindex", recorder.path), json::encode(request))
}
