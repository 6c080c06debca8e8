//! Measures when the cluster is slow or its metadata is unreadable, which errors may then name as their cause.

use std::time::Duration;

use futures::future::join_all;
use hyper::Method;
use raftsearch_oracle::{Condition, History, Period};

use crate::http::{Reply, Request};
use crate::recorder::Recorder;

const PROBE_INTERVAL: Duration = Duration::from_millis(15);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// It is below the shortest timeout of a request, so no outage that fails one fits between two fast probes.
const MAX_NORMAL_LATENCY: Duration = Duration::from_millis(40);
/// A node may keep its view of an outage for this long.
const OUTAGE_MARGIN: Duration = Duration::from_secs(2);
/// A node may keep its lowered limits for this long.
const OVERLOAD_MARGIN: Duration = Duration::from_secs(10);

impl Recorder {
    /// Reads the metadata through every node again and again, until the clients are stopped. Only the time of these
    /// probes can be free of outages.
    pub async fn probe_metadata(&self) {
        let cluster = &self.cluster;
        let request = Request { timeout: PROBE_TIMEOUT, ..Request::new(Method::GET, "/v1/collections", "") };
        let (mut start, mut outage_end) = (cluster.start.elapsed(), cluster.start.elapsed() + OUTAGE_MARGIN);
        while cluster.is_running() {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let replies = join_all(cluster.list_urls().iter().map(|url| cluster.http.send(url, &request))).await;
            let end = cluster.start.elapsed();
            let has_failed = !replies.iter().all(|reply| matches!(reply, Reply::Received { status: 200, .. }));
            if has_failed || end - start > MAX_NORMAL_LATENCY {
                self.begin_period(Condition::MetadataOutage, start.saturating_sub(OUTAGE_MARGIN));
                outage_end = end + OUTAGE_MARGIN;
            } else if end >= outage_end {
                self.end_period(Condition::MetadataOutage);
            }
            start = end;
        }
        self.begin_period(Condition::MetadataOutage, start.saturating_sub(OUTAGE_MARGIN));
    }
}

/// Allows `overloaded` around every outage and every slow request of `history`.
pub fn record_overloads(history: &mut History) {
    let outages = history.periods.iter().filter(|it| it.condition == Condition::MetadataOutage);
    let slow_events = history.events.iter().filter(|event| event.end - event.start > MAX_NORMAL_LATENCY);
    let mut times =
        Vec::from_iter(outages.map(|it| (it.start, it.end)).chain(slow_events.map(|it| (it.start, it.end))));
    times.sort_unstable();
    for (start, end) in times {
        let (start, end) = (start.saturating_sub(OUTAGE_MARGIN), end.saturating_add(OVERLOAD_MARGIN));
        match history.periods.last_mut().filter(|last| last.condition == Condition::Overload && start <= last.end) {
            Some(last) => last.end = last.end.max(end),
            None => history.periods.push(Period { condition: Condition::Overload, start, end }),
        }
    }
}
