//! Asks the voters that an election waits for where their logs end. It needs cluster version 5.
//!
//! A voter answers from memory, on a connection of its own, and each message fits one packet. So it answers although its
//! disk hangs, or its links drop large packets. A voter whose start-up hangs answers from its stored log.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use raftsearch_identity::{NodeIdentity, StoredLog};
use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_runtime::{Pool, Runtime};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::driver::Command;
use crate::group::{Context, is_superseded_by};
use crate::replay::replay_records;
use crate::wire::Position;
use crate::{DiskId, GroupId, GroupMember, ReplicaId};

/// A query or a report has at most 24 bytes, so a message stays below the smallest TCP segment, of 536 bytes.
const MAX_QUERIES_PER_MESSAGE: usize = 20;
const MAX_CONCURRENT_MESSAGES: usize = 4;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before a node is asked again.
const QUERY_INTERVAL: Duration = Duration::from_millis(200);
/// A start-up reports its logs once it has lasted this long. An ordinary one is awaited, and so its handshakes are too.
const SLOW_STARTUP_DURATION: Duration = Duration::from_secs(5);

/// Asks for the end of the log of the voter `replica` of `group`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LogQuery {
    pub group: GroupId,
    pub replica: ReplicaId,
}

/// The answer to a [`LogQuery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LogReport {
    /// The last entry, durable or not. It is the default if the disk never had the replica.
    LastEntry(Position),
    /// The node has not read its log yet, or its directory may be a copy.
    Starting,
    /// The replica is halted or deleted, or belongs to a later epoch.
    Incomparable,
    /// This process has led the term of the `last` entry, and has stepped down without committing at least the last `count`.
    AbandonedEntries { last: Position, count: u16 },
}

/// A local replica, as far as a report depends on it.
#[derive(Clone, Copy)]
pub(crate) struct LocalLog {
    pub replica: ReplicaId,
    pub is_halted: bool,
    pub report: LogReport,
}

impl LogQuery {
    /// Returns the answer of a node that has deleted the replicas of the group through `tombstone`, and now has `log`.
    pub fn create_report(self, tombstone: Option<&ReplicaId>, log: Option<LocalLog>) -> LogReport {
        match log.filter(|log| !is_superseded_by(log.replica, self.replica)) {
            // Its log went on to a split, a drop or a removal, which the candidate has missed or lost in a rollback.
            _ if tombstone.is_some_and(|&highest| self.replica <= highest) => LogReport::Incomparable,
            Some(log) if log.is_halted || is_superseded_by(self.replica, log.replica) => LogReport::Incomparable,
            Some(log) => log.report,
            None => LogReport::LastEntry(Position::default()),
        }
    }
}

/// The queries of the current tick.
#[derive(Default)]
pub(crate) struct LogQueries {
    queries: BTreeMap<(NodeId, DiskId), Vec<LogQuery>>,
    /// For each disk, a channel that closes when it may be asked again.
    running_tasks: BTreeMap<(NodeId, DiskId), oneshot::Receiver<()>>,
}

impl LogQueries {
    pub fn add(&mut self, group: GroupId, voter: &GroupMember) {
        self.queries.entry((voter.node, voter.disk)).or_default().push(LogQuery { group, replica: voter.replica });
    }
}

pub(crate) fn has_log_reports(context: &Context) -> bool {
    context.peers.get_identity().get_cluster_version() >= FormatVersion::V5
}

/// Sends the queries of this tick, except to the nodes that are still being asked. Groups repeat them in every tick.
pub(crate) fn send_log_queries(context: &mut Context) {
    let LogQueries { queries, running_tasks } = &mut context.log_queries;
    running_tasks.retain(|_, task| task.try_recv() == Err(oneshot::error::TryRecvError::Empty));
    for ((node, disk), queries) in std::mem::take(queries) {
        if running_tasks.contains_key(&(node, disk)) {
            continue;
        }
        let (guard, task) = oneshot::channel();
        running_tasks.insert((node, disk), task);
        let (shared, identity, tick) = (context.shared.clone(), context.peers.get_identity().clone(), context.tick);
        context.peers.get_identity().get_transport().spawn_on_io_thread(async move {
            let _guard = guard;
            let messages = Vec::from_iter(queries.chunks(MAX_QUERIES_PER_MESSAGE).map(<[_]>::to_vec));
            let calls = futures::stream::iter(messages).map(|queries| query_logs(&identity, node, disk, queries));
            let mut results = calls.buffered(MAX_CONCURRENT_MESSAGES);
            while let Some(Some(reports)) = results.next().await {
                shared.send(Command::ReceiveLogReports { tick, reports });
            }
            shared.runtime.sleep(QUERY_INTERVAL).await;
        });
    }
}

async fn query_logs(
    identity: &NodeIdentity,
    node: NodeId,
    disk: DiskId,
    queries: Vec<LogQuery>,
) -> Option<Vec<(LogQuery, LogReport)>> {
    let response = identity.query_peer(node, disk, &postcard::to_stdvec(&queries).ok()?, QUERY_TIMEOUT).await?;
    let reports: Vec<LogReport> = if response.is_empty() {
        vec![LogReport::Starting; queries.len()]
    } else {
        postcard::from_bytes(&response).ok()?
    };
    Some(queries.into_iter().zip(reports).collect())
}

/// Lets the driver behind `commands` answer the queries of peers.
pub(crate) fn register_log_report_service(identity: &NodeIdentity, commands: mpsc::UnboundedSender<Command>) {
    identity.register_query_handler(move |request| {
        let (sender, receiver) = oneshot::channel();
        if let Ok(queries) = postcard::from_bytes(&request) {
            let _ = commands.send(Command::ReportLogs(queries, sender));
        }
        Box::pin(async move {
            let reports = receiver.await.map_err(|_| "the query is malformed, or the node has stopped")?;
            postcard::to_stdvec(&reports).map(Bytes::from).map_err(|error| error.to_string())
        })
    });
}

/// Answers the queries of peers from `stored_log` if the start-up is slow. It must be dropped when the replicas start.
pub(crate) async fn report_stored_logs(runtime: &Runtime, stored_log: Option<StoredLog>) -> Infallible {
    runtime.sleep(SLOW_STARTUP_DURATION).await;
    let Some(stored_log) = stored_log else { return std::future::pending().await };
    // The threads of the log and of the disk may hang in writes. The start-up has just read the log into the page cache.
    let job_log = stored_log.clone();
    if let Ok(node) = runtime.run_blocking(Pool::Compute, move || replay_records(|it| job_log.replay_records(it))).await
    {
        let logs = BTreeMap::from_iter(node.replicas.into_iter().map(|restored| {
            let (record, index) = (restored.record, restored.log.get_last_index());
            let last = restored.log.get_term(index).map(|term| Position { index, term });
            let report = last.map_or(LogReport::Incomparable, LogReport::LastEntry);
            (record.group, LocalLog { replica: record.replica, is_halted: record.is_halted, report })
        }));
        let tombstones = node.tombstones;
        let create_report =
            move |query: LogQuery| query.create_report(tombstones.get(&query.group), logs.get(&query.group).copied());
        stored_log.register_query_handler(move |request| {
            let response = postcard::from_bytes::<Vec<LogQuery>>(&request)
                .and_then(|queries| postcard::to_stdvec(&Vec::from_iter(queries.into_iter().map(&create_report))));
            Box::pin(std::future::ready(response.map(Bytes::from).map_err(|error| error.to_string())))
        });
    }
    std::future::pending().await
}
