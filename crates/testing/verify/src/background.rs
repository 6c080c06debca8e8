//! Clients whose requests are not in the history: filler writes, purges, and short-lived collections.

use std::time::Duration;

use hyper::Method;
use raftsearch_model::json::SuccessJson;
use raftsearch_model::{CollectionRequest, Error, ErrorCode};
use rand::Rng;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use crate::generator::Generator;
use crate::health::{Cluster, format_collection_path};
use crate::http::Request;

const FILLER_KEY_COUNT: u32 = 500;
const FILLER_LINE_COUNT: u32 = 16;
const FILLER_DOCUMENT_KIB: u32 = 16;
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Overwrites large documents of the collection at `path`, at up to `kib_per_second`.
pub async fn write_filler(cluster: &Cluster, path: &str, kib_per_second: u32, mut generator: Generator) {
    if kib_per_second == 0 {
        return;
    }
    let interval = Duration::from_secs(1) * FILLER_LINE_COUNT * FILLER_DOCUMENT_KIB / kib_per_second;
    while cluster.is_running() {
        let next_start = Instant::now() + interval;
        let mut body = String::new();
        for _ in 0..FILLER_LINE_COUNT {
            // Long words make bytes cheap to index.
            let text = format!("{:031x} ", generator.0.random::<u16>()).repeat(FILLER_DOCUMENT_KIB as usize * 32);
            let id = generator.0.random_range(0..FILLER_KEY_COUNT).to_string();
            body += &format!("{}\n", json!({"id": id, "text": text}));
        }
        let request = Request { timeout: SHORT_TIMEOUT, ..Request::new(Method::POST, format!("{path}/bulk"), body) };
        cluster.http.send(&generator.choose(&cluster.list_urls()), &request).await;
        sleep_until(next_start).await;
    }
}

/// Purges the collection at `path` now and then, which rewrites segments, checkpoints every group and truncates logs.
pub async fn purge_periodically(cluster: &Cluster, path: &str, mut generator: Generator) {
    let request = Request::new(Method::POST, format!("{path}/purge?timeout_ms=5000"), "");
    while cluster.is_running() {
        sleep(RETRY_INTERVAL).await;
        if generator.0.random_bool(0.04) {
            let result = cluster.http.call::<SuccessJson>(&generator.choose(&cluster.list_urls()), &request).await;
            cluster.findings.lock().add_count("requests", "purge: ok", result.is_ok().into());
        }
    }
}

/// Creates and drops collections, and checks through every node that each exists in between and not afterwards.
pub async fn churn_collections(cluster: &Cluster, mut generator: Generator) {
    let settings = CollectionRequest { shards: Some(2), ..CollectionRequest::new(1) };
    for number in (0..).take_while(|_| cluster.is_running()) {
        let name = format!("{}-churn-{number}", cluster.name_prefix);
        let path = format_collection_path(&name);
        while cluster
            .create_collection(&generator.choose(&cluster.list_urls()), &name, &settings, Some(name.clone()))
            .await
            .is_err()
        {
            if !cluster.is_running() {
                return;
            }
            sleep(RETRY_INTERVAL).await;
        }
        probe_collection(cluster, &path, true).await;
        sleep(Duration::from_millis(generator.0.random_range(0..2000))).await;
        let idempotency_key = Some(format!("drop-{name}"));
        let request = Request { idempotency_key, ..Request::new(Method::DELETE, &path, "") };
        for retry_count in (0..).take_while(|_| cluster.is_running()) {
            match cluster.http.call::<SuccessJson>(&generator.choose(&cluster.list_urls()), &request).await {
                Err(error) if get_code(&error) != Some(ErrorCode::CollectionNotFound) => {
                    sleep(RETRY_INTERVAL).await;
                    continue;
                }
                Err(error) => {
                    cluster.report_violation(format!("retry {retry_count} of the drop of {name} returned {error}"));
                }
                Ok(_) => probe_collection(cluster, &path, false).await,
            }
            break;
        }
        sleep(Duration::from_millis(generator.0.random_range(0..4000))).await;
    }
}

fn get_code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref::<Error>().map(|error| error.code)
}

/// Reports each node that denies the collection at `path` although it `exists`, or serves it although it does not.
async fn probe_collection(cluster: &Cluster, path: &str, exists: bool) {
    let requests = [
        Request::new(Method::POST, format!("{path}/search"), r#"{"text": "refund"}"#),
        Request::new(Method::GET, format!("{path}/documents/1"), ""),
        Request::new(Method::PUT, format!("{path}/documents/1"), r#"{"text": "refund"}"#),
        Request::new(Method::GET, path, ""),
    ];
    let probe = async |url: &String, request: &Request| {
        let result = cluster.http.call::<Value>(url, &Request { timeout: SHORT_TIMEOUT, ..request.clone() }).await;
        let is_denied = match result.as_ref().map_err(get_code) {
            Ok(_) | Err(Some(ErrorCode::NotFound)) => false,
            Err(Some(ErrorCode::CollectionNotFound)) => true,
            Err(_) => return,
        };
        cluster.findings.lock().add_count("checks", "answers about created and dropped collections", 1);
        if is_denied == exists {
            let (call, time) = (if exists { "creation" } else { "drop" }, cluster.start.elapsed());
            let Request { method, target, .. } = request;
            cluster.report_violation(format!("at {time:?}, after the {call}, {method} {url}{target} gave {result:?}"));
        }
    };
    let urls = cluster.list_urls();
    let probes = urls.iter().flat_map(|url| requests.iter().map(move |request| (url, request)));
    futures::future::join_all(probes.collect::<Vec<_>>().into_iter().map(|(url, request)| probe(url, request))).await;
}
