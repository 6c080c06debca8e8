//! Proposals and linearizable reads on the groups that this node leads.

use std::sync::Arc;

use bytes::Bytes;
use raftsearch_coordinator::protocol::{LeaderAction, LeaderReply, Refusal, Response};
use raftsearch_model::{DocumentKey, FormatVersion, LogIndex};
use raftsearch_multiraft::{GroupId, ProposeError, ReadError, ReplicaHandle};
use raftsearch_runtime::Instant;
use raftsearch_shard::ShardReader;

use super::{DroppedError, Service};
use crate::catalog::LocalReplica;

impl Service {
    pub(super) async fn act_as_leader(
        &self,
        group: GroupId,
        action: LeaderAction,
        deadline: Instant,
    ) -> Result<Response, DroppedError> {
        let Some(handle) = self.multiraft.get_replica(group) else {
            return if self.catalog.snapshot.load().state.is_group_dropped(group) {
                Err(DroppedError)
            } else {
                Ok(Response::Leader(Err(Refusal::NoQuorum)))
            };
        };
        let response = async {
            match action {
                LeaderAction::Propose(entry) => Ok(self.propose_entry(&handle, entry).await),
                LeaderAction::FindOutput(entry) => Ok(find_output(&handle, &entry).ok_or(Refusal::NotLeader(None))),
                LeaderAction::ReadIndex => Ok(get_read_index(&handle).await.map(create_reply)),
                LeaderAction::Get(key) => get_document(handle, &key).await,
            }
        };
        let result = self.runtime.timeout_at(deadline, response).await.unwrap_or(Ok(Err(Refusal::Unknown)));
        result.map(Response::Leader)
    }

    pub async fn propose_entry(&self, handle: &ReplicaHandle, entry: Bytes) -> Result<LeaderReply, Refusal> {
        if let Some(reply) = find_output(handle, &entry) {
            return Ok(reply);
        }
        if get_shard_reader(handle).is_some_and(|reader| reader.lacks_memory(&entry, &self.runtime.memory)) {
            return Err(Refusal::Overloaded);
        }
        let entry = match handle.get_group() {
            GroupId::METADATA => {
                raftsearch_metadata::Command::decode(&entry, FormatVersion::LATEST).is_ok().then_some(entry)
            }
            _ => self.stamper.stamp_time(entry),
        };
        // An entry of an unknown format comes from a later release, and another replica may lead with that.
        let entry = entry.ok_or(Refusal::NoQuorum)?;
        match handle.propose(entry).await {
            Ok(applied) => Ok(LeaderReply { output: applied.output, ..create_reply(applied.index) }),
            Err(ProposeError::NotLeader { hint }) => Err(Refusal::NotLeader(hint)),
            Err(ProposeError::Dropped) => Err(Refusal::NotLeader(handle.get_leader())),
            Err(ProposeError::NoQuorum) => Err(Refusal::NoQuorum),
            Err(ProposeError::Overloaded | ProposeError::InvalidSize) => Err(Refusal::Overloaded),
            Err(ProposeError::DiskFull) => Err(Refusal::DiskFull),
            Err(ProposeError::Unknown) => Err(Refusal::Unknown),
        }
    }
}

fn get_shard_reader(handle: &ReplicaHandle) -> Option<&ShardReader> {
    handle.get_reader()?.downcast_ref()
}

/// Answers a write if the replica is retired.
fn find_output(handle: &ReplicaHandle, entry: &[u8]) -> Option<LeaderReply> {
    let output = get_shard_reader(handle)?.answer_retired_write(entry)?;
    let report_error = |error: &_| {
        tracing::error!(group = %handle.get_group(), "cannot read the replica: {error:#}");
        handle.report_corruption();
    };
    let output = output.inspect_err(report_error).ok()?;
    Some(LeaderReply { output, ..create_reply(handle.get_applied_index()) })
}

fn create_reply(index: LogIndex) -> LeaderReply {
    LeaderReply { index, output: Bytes::new(), document: None }
}

async fn get_read_index(handle: &ReplicaHandle) -> Result<LogIndex, Refusal> {
    handle.read_index().await.map_err(|error| match error {
        ReadError::NotLeader { hint } => Refusal::NotLeader(hint),
        ReadError::NoQuorum => Refusal::NoQuorum,
    })
}

async fn get_document(
    handle: Arc<ReplicaHandle>,
    key: &DocumentKey,
) -> Result<Result<LeaderReply, Refusal>, DroppedError> {
    const RETRY: Result<LeaderReply, Refusal> = Err(Refusal::NotLeader(None));
    let index = match get_read_index(&handle).await {
        Ok(index) => index,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let is_applied = handle.wait_until_applied(index).await.is_ok();
    let Some(replica) = LocalReplica::new(handle).filter(|_| is_applied) else { return Ok(RETRY) };
    let view = replica.reader.get_view();
    if replica.reader.is_dropped() {
        return Err(DroppedError);
    }
    Ok(match view.get_document(key) {
        Ok(document) => Ok(LeaderReply { document: document.map(Box::new), ..create_reply(index) }),
        Err(error) => {
            replica.report_error(&error);
            RETRY
        }
    })
}
