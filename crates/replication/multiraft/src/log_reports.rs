//! Asks the voters that an election waits for where their logs end. It needs cluster version 5.
//!
//! A voter answers from memory, on a connection of its own, and each message fits one packet. So it answers although its
//! disk hangs, or its links drop large packets.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use raftsearch_identity::NodeIdentity;
use raftsearch_model::{FormatVersion, NodeId};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::driver::Command;
use crate::group::Context;
use crate::wire::Position;
use crate::{DiskId, GroupId, GroupMember, ReplicaId};

/// A query or a report has at most 21 bytes, so a message stays below the smallest TCP segment, of 536 bytes.
const MAX_QUERIES_PER_MESSAGE: usize = 20;
const MAX_CONCURRENT_MESSAGES: usize = 4;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before a node is asked again.
const QUERY_INTERVAL: Duration = Duration::from_millis(200);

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
    /// The node has not started its replicas yet.
    Starting,
    /// The replica is halted or deleted, or belongs to a later epoch.
    Incomparable,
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
