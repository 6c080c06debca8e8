//! Single and bulk writes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Error, ErrorCode, Operation, Result, ShardId, WriteResult};
use raftsearch_runtime::Instant;
use raftsearch_shard::{AttemptId, Command, Idempotency, decode_output};

use crate::protocol::LeaderAction;
use crate::{CollectionRoutes, Coordinator, LeaderFailure};

/// How long a bulk write waits before it offers its entry to an overloaded leader again.
const BULK_BACKOFF: Duration = Duration::from_millis(50);
/// A bulk write up to this size is an application's edit and not a load.
const MAX_UNTHROTTLED_OPERATIONS: usize = 32;

impl Coordinator {
    /// Commits one operation.
    pub async fn write(
        &self,
        routes: &CollectionRoutes,
        operation: Operation,
        idempotency_key: Option<&str>,
        deadline: Instant,
    ) -> Result<WriteResult> {
        let shard = operation.key.compute_shard(routes.settings.shards);
        let idempotency = idempotency_key.map(|key| Idempotency { key: key.to_owned(), is_bulk: false });
        let mut results = self.write_shard(routes, shard, vec![operation], idempotency, false, deadline).await?;
        results.swap_remove(0)
    }

    /// Commits `operations` as one log entry per shard, and returns their results in order. An operation that is
    /// already an error keeps it.
    pub async fn write_bulk(
        &self,
        routes: &CollectionRoutes,
        operations: Vec<Result<Operation>>,
        idempotency_key: Option<&str>,
        deadline: Instant,
    ) -> Vec<Result<WriteResult>> {
        let is_throttled = operations.len() > MAX_UNTHROTTLED_OPERATIONS;
        let mut results = Vec::with_capacity(operations.len());
        let mut batches = BTreeMap::<ShardId, (Vec<usize>, Vec<Operation>)>::new();
        for (line, operation) in operations.into_iter().enumerate() {
            match operation {
                Ok(operation) => {
                    let batch = batches.entry(operation.key.compute_shard(routes.settings.shards)).or_default();
                    batch.0.push(line);
                    batch.1.push(operation);
                }
                Err(error) => results.push((line, Err(error))),
            }
        }
        let now = self.runtime.now();
        // The throttle delays entries but never fails them: all have started, one by one, after half of the time.
        let max_interval = (deadline - now) / 2 / batches.len().max(1) as u32;
        let writes = batches.into_iter().zip(1..).map(|((shard, (lines, operations)), number)| async move {
            let latest_start = now + max_interval * number;
            let _turn =
                if is_throttled { self.bulk_throttle.wait_for_turn(lines.len(), latest_start).await } else { None };
            let idempotency = idempotency_key.map(|key| Idempotency { key: key.to_owned(), is_bulk: true });
            (lines, self.write_shard(routes, shard, operations, idempotency, true, deadline).await)
        });
        for (lines, outcome) in join_all(writes).await {
            match outcome {
                Ok(shard_results) => results.extend(lines.into_iter().zip(shard_results)),
                Err(error) => results.extend(lines.into_iter().map(|line| (line, Err(error.clone())))),
            }
        }
        results.sort_unstable_by_key(|&(line, _)| line);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// Commits the final entry of every shard, after which no replica serves the collection.
    pub async fn drop_shards(&self, routes: &CollectionRoutes, deadline: Instant) -> Result<()> {
        let entry = Command::Drop.encode();
        let calls = routes
            .shards
            .iter()
            .map(|route| self.call_leader(&route.group, LeaderAction::Propose(entry.clone()), deadline));
        let is_open = |result: &Result<_, _>| !matches!(result, Ok(_) | Err(LeaderFailure::Dropped));
        let results = join_all(calls).await;
        let open_shards: Vec<_> =
            (0..).zip(&results).filter(|(_, result)| is_open(result)).map(|(shard, _)| shard).collect();
        if open_shards.is_empty() {
            Ok(())
        } else {
            Err(routes.create_shard_error(ErrorCode::ShardsUnreachable, open_shards))
        }
    }

    /// Commits one entry and returns one result per operation. A bulk entry waits for an overloaded leader for up to
    /// half of its time, which paces a loader instead of failing some of its lines.
    async fn write_shard(
        &self,
        routes: &CollectionRoutes,
        shard: ShardId,
        operations: Vec<Operation>,
        idempotency: Option<Idempotency>,
        is_bulk: bool,
        deadline: Instant,
    ) -> Result<Vec<Result<WriteResult>>> {
        let route = &routes.shards[shard as usize];
        let operation_count = operations.len();
        let pending = route.pending_writes.begin_write(&self.attempt_sequence);
        let attempt =
            AttemptId { node: self.node_id, session: self.session, sequence: pending.sequence, floor: pending.floor };
        let entry = Command::Write { attempt, idempotency, operations }.encode();
        let start = self.runtime.now();
        let last_offer = start + (deadline - start) / 2;
        let failure = loop {
            match self.call_leader(&route.group, LeaderAction::Propose(entry.clone()), deadline).await {
                Ok(reply) => match decode_output(&reply.output)? {
                    results if results.len() == operation_count => return Ok(results),
                    _ => break LeaderFailure::Unknown,
                },
                Err(LeaderFailure::Overloaded) if is_bulk && self.runtime.now() + BULK_BACKOFF < last_offer => {
                    self.runtime.sleep(BULK_BACKOFF).await;
                }
                Err(failure) => break failure,
            }
        };
        Err(match failure {
            LeaderFailure::Dropped => routes.create_dropped_error(),
            failure => failure.into_error(&format!("shard {shard} of collection \"{}\"", routes.name)),
        })
    }
}

impl LeaderFailure {
    /// Returns the error of a write to the group that `group_name` describes.
    pub fn into_error(self, group_name: &str) -> Error {
        let (code, cause) = match self {
            Self::NoQuorum => (ErrorCode::NoQuorum, "has no leader with a majority; the write was not applied"),
            Self::Overloaded => (ErrorCode::Overloaded, "is overloaded; the write was not applied"),
            Self::DiskFull => (ErrorCode::DiskFull, "has a full disk; the write was not applied"),
            Self::Dropped => (ErrorCode::CollectionNotFound, "was dropped; the write was not applied"),
            Self::Unknown => (
                ErrorCode::OutcomeUnknown,
                "did not confirm the write by the deadline, but may still commit it; a retry is safe with the same \
                 `Idempotency-Key`",
            ),
        };
        Error::new(code, format!("{group_name} {cause}"))
    }
}
