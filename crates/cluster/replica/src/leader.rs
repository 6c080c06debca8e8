//! Proposals and linearizable reads on the groups that this node leads.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use raftsearch_admission::{StepKind, WriteQuotas};
use raftsearch_context::{LocalReplica, get_shard_reader, has_disputed_results};
use raftsearch_coordinator::is_fenced;
use raftsearch_coordinator::protocol::{LeaderAction, LeaderReply, Refusal, Response};
use raftsearch_model::{DocumentKey, FormatVersion, LogIndex};
use raftsearch_multiraft::{EntryClass, GroupId, ProposeError, ReadError, ReplicaHandle};
use raftsearch_runtime::{Instant, Pool};
use raftsearch_shard::{
    RetiredAnswer, ShardReader, classify_entry, decode_output, is_following_import, is_lookup_entry,
    peek_single_write_tenant, writes_documents,
};

use super::{DroppedError, Service};

/// A document of a larger stored size is read outside the workers that serve connections.
const MAX_INLINE_DOCUMENT_BYTES: u64 = 128 << 10;

impl Service {
    pub(super) async fn handle_leader_request(
        &self,
        group: GroupId,
        action: LeaderAction,
        deadline: Instant,
    ) -> Result<Response, DroppedError> {
        if self.is_dropped_by_peer(group) {
            return Err(DroppedError);
        }
        // A parent cannot tell that a key has no result, nor fence it, so the caller has to ask the children.
        let is_lookup = matches!(&action, LeaderAction::Propose(entry) if is_lookup_entry(entry));
        let Some(handle) = self.multiraft.get_replica(group) else {
            if let LeaderAction::Propose(entry) = &action
                && !is_lookup
                && let Some(reply) = self.deleted_parents.answer_write(group, entry)
            {
                return Ok(Response::Leader(Ok(reply)));
            }
            let state = self.catalog.get_state();
            return if state.is_group_dropped(group) || state.is_unplaced_parent(group) {
                Err(DroppedError)
            } else if self.is_being_derived(group) {
                Ok(Response::Leader(Err(Refusal::NotLeader(None))))
            } else {
                Ok(Response::Leader(Err(self.refuse_without_quorum(group))))
            };
        };
        let lookup_handle = is_lookup.then(|| handle.clone());
        let response = async {
            match action {
                LeaderAction::Propose(entry) => match find_output(&handle, &entry) {
                    Some(answer) => confirm_answer(handle, answer).await,
                    None if get_shard_reader(&handle).is_some_and(|reader| reader.may_repeat_write(&entry)) => {
                        Ok(Box::pin(self.propose_repetition(handle, entry)).await)
                    }
                    None if !self.admit_write(&handle, &entry, deadline).await => Ok(Err(Refusal::Overloaded)),
                    None => Ok(self.propose_entry(&handle, entry).await),
                },
                LeaderAction::FindOutput(entry) => match find_output(&handle, &entry) {
                    Some(answer) => confirm_answer(handle, answer).await,
                    None => Ok(Err(Refusal::NotLeader(None))),
                },
                LeaderAction::ReadIndex if self.may_be_split(&handle) => {
                    Ok(reach_unsplit_read_index(handle).await?.map(|(_, index)| create_reply(index)))
                }
                LeaderAction::ReadIndex => Ok(get_read_index(&handle).await.map(create_reply)),
                LeaderAction::ReadHistory(first_index) => {
                    Ok(reach_unsplit_read_index(handle).await?.map(|(replica, index)| {
                        let history = postcard::to_stdvec(&replica.reader.copy_history(first_index.min(index)));
                        LeaderReply {
                            output: history.expect("a history has a known length").into(),
                            ..create_reply(index)
                        }
                    }))
                }
                LeaderAction::Get(_) if is_split(&handle) => Err(DroppedError),
                LeaderAction::Get(key) => self.get_document(handle, key, deadline).await,
            }
        };
        let result = self.runtime.timeout_at(deadline, response).await.unwrap_or(Ok(Err(Refusal::Unknown)));
        // A drop can end a split of version 4 whose children never enter the shard map.
        let has_children = |handle: Arc<ReplicaHandle>| {
            get_shard_reader(&handle).is_some_and(|it| it.get_split().is_some() && !it.has_drop_entry())
        };
        match &result {
            Ok(Ok(reply)) if lookup_handle.is_some_and(has_children) && is_fenced(&decode_output(&reply.output)) => {
                Err(DroppedError)
            }
            Ok(Err(Refusal::NoQuorum)) => Ok(Response::Leader(Err(self.refuse_without_quorum(group)))),
            _ => result.map(Response::Leader),
        }
    }

    /// Names a live node of the target of `group` if that lacks this node, because the caller may not know of the move.
    fn refuse_without_quorum(&self, group: GroupId) -> Refusal {
        let (state, own_node) = (self.catalog.get_state(), self.multiraft.get_node_id());
        let target = state.find_placement(group).map(|placement| &placement.target);
        let target = target.filter(|it| !it.voters.contains(&own_node));
        let mut nodes = target.into_iter().flat_map(|it| it.preferred_leader.iter().chain(&it.voters)).copied();
        nodes.find(|&node| self.multiraft.is_node_alive(node)).map_or(Refusal::NoQuorum, Refusal::Moved)
    }

    /// Returns whether `group` is a child whose parent has a local replica and a majority, and so will derive it.
    fn is_being_derived(&self, group: GroupId) -> bool {
        let state = self.catalog.get_state();
        let parent = state.find_parent_group(group).and_then(|parent| self.multiraft.get_replica(parent));
        parent.is_some_and(|handle| {
            let split = get_shard_reader(&handle).and_then(ShardReader::get_split);
            !handle.lacks_majority() && split.is_none_or(|record| !record.is_released)
        })
    }

    fn may_be_split(&self, handle: &ReplicaHandle) -> bool {
        is_split(handle) || self.catalog.snapshot.load().state.splits.contains_key(&handle.get_group().0)
    }

    /// Leaves out the groups that take half of the remaining time, so that the caller still gets the others.
    pub(super) async fn list_read_indexes(&self, groups: Vec<u64>, deadline: Instant) -> Response {
        let now = self.runtime.now();
        let deadline = now + (deadline - now) / 2;
        let get_index = |group| async move {
            match self.handle_leader_request(GroupId(group), LeaderAction::ReadIndex, deadline).await {
                Ok(Response::Leader(Ok(reply))) => Some(reply.index),
                _ => None,
            }
        };
        Response::ReadIndexes(join_all(groups.into_iter().map(get_index)).await)
    }

    /// Charges a single write to its tenant, and waits while that is over its share. Returns false to refuse the write.
    async fn admit_write(&self, handle: &ReplicaHandle, entry: &[u8], deadline: Instant) -> bool {
        let reader = get_shard_reader(handle).filter(|_| handle.is_leader() && !handle.lacks_majority());
        let Some((reader, tenant)) = reader.zip(peek_single_write_tenant(entry)) else { return true };
        self.executor.create_runner(self.get_first_group(reader), tenant, deadline).admit_proposal(entry.len()).await
    }

    /// A write that backpressure has refused is proposed again if it is within the quota of its tenant. So is an import
    /// that follows its source: backpressure has admitted those writes already, and a reindex cannot switch without them.
    pub async fn propose_entry(&self, handle: &ReplicaHandle, entry: Bytes) -> Result<LeaderReply, Refusal> {
        match self.try_propose(handle, entry.clone(), false).await {
            Err(Refusal::Overloaded) if is_following_import(&entry) || self.try_charge_quota(handle, &entry) => {
                Box::pin(self.try_propose(handle, entry, true)).await
            }
            result => result,
        }
    }

    /// Proposes `entry` without the operations that have a result, because a purge may have erased their documents.
    async fn propose_repetition(&self, handle: Arc<ReplicaHandle>, entry: Bytes) -> Result<LeaderReply, Refusal> {
        let reader = LocalReplica::new(handle.clone()).ok_or(Refusal::NotLeader(None))?.reader;
        let result = self.runtime.run_blocking(Pool::Encoding, move || reader.remove_repeated_operations(entry)).await;
        let entry = result.inspect_err(|error| report_damage(&handle, error)).map_err(|_| Refusal::NotLeader(None))?;
        self.propose_entry(&handle, entry).await
    }

    fn try_charge_quota(&self, handle: &ReplicaHandle, entry: &[u8]) -> bool {
        let reader = get_shard_reader(handle).filter(|_| entry.len() <= WriteQuotas::MAX_WRITE_BYTES);
        reader.is_some_and(|reader| {
            reader.estimate_tenant_work(entry).is_some_and(|(tenant, byte_count)| {
                self.write_quotas.try_charge(self.get_first_group(reader), &tenant, byte_count, self.runtime.now())
            })
        })
    }

    async fn try_propose(&self, handle: &ReplicaHandle, entry: Bytes, is_exempt: bool) -> Result<LeaderReply, Refusal> {
        if has_disputed_results(handle) && writes_documents(&entry) {
            return Err(Refusal::NoQuorum);
        }
        if get_shard_reader(handle).is_some_and(|reader| reader.lacks_memory(&entry, is_exempt, &self.runtime.memory)) {
            return Err(if handle.lacks_majority() {
                self.describe_missing_majority(handle)
            } else {
                Refusal::Overloaded
            });
        }
        let must_wait = (!is_exempt && self.would_prolong_split(handle, &entry))
            || !self.copy_pacing.try_admit_entry(handle.get_group(), &entry, is_exempt, self.runtime.now());
        if must_wait && !handle.lacks_majority() {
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
        match handle.propose_with_exemption(entry, is_exempt).await {
            Ok(applied) => Ok(LeaderReply { output: applied.output, ..create_reply(applied.index) }),
            Err(ProposeError::NotLeader { hint }) => Err(Refusal::NotLeader(hint)),
            Err(ProposeError::Dropped) => Err(Refusal::NotLeader(handle.get_leader())),
            Err(ProposeError::NoQuorum) => Err(self.describe_missing_majority(handle)),
            Err(ProposeError::Overloaded | ProposeError::InvalidSize) => Err(Refusal::Overloaded),
            Err(ProposeError::DiskFull) => Err(Refusal::DiskFull),
            Err(ProposeError::Unknown) => Err(Refusal::Unknown),
        }
    }

    /// Returns whether `entry` is a bulk write that should wait for a build, because its shard is about to split. Both children
    /// index the parent's memtables again while all its requests wait.
    fn would_prolong_split(&self, handle: &ReplicaHandle, entry: &[u8]) -> bool {
        self.may_be_split(handle)
            && get_shard_reader(handle).is_some_and(|it| !it.is_dropped() && it.get_view().count_memtables() > 1)
            && classify_entry(entry) == EntryClass::BulkWrite
    }

    fn describe_missing_majority(&self, handle: &ReplicaHandle) -> Refusal {
        // A leader without contact may be the only replica that is cut off.
        let is_final = handle.is_leader() && handle.has_quorum_contact() && handle.lacks_storing_majority();
        if is_final { Refusal::NoStoringMajority } else { Refusal::NoQuorum }
    }

    async fn get_document(
        &self,
        handle: Arc<ReplicaHandle>,
        key: DocumentKey,
        deadline: Instant,
    ) -> Result<Result<LeaderReply, Refusal>, DroppedError> {
        let (replica, index) = match reach_read_index(handle).await {
            Ok(current) => current,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let view = replica.reader.get_view();
        if replica.reader.is_dropped() {
            return Err(DroppedError);
        }
        let runner = self.executor.create_runner(self.get_first_group(&replica.reader), &key.tenant, deadline);
        let is_small = || view.estimate_document_bytes(key.compute_hash()) <= MAX_INLINE_DOCUMENT_BYTES;
        let result = match runner.try_inline(|| is_small().then(|| view.get_document(&key))) {
            Ok(Some(result)) => Ok(result),
            _ => Box::pin(runner.offload(StepKind::DocumentRead, None, move || view.get_document(&key))).await,
        };
        Ok(match result {
            Ok(Ok(document)) => Ok(LeaderReply { document: document.map(Box::new), ..create_reply(index) }),
            Ok(Err(error)) => {
                replica.report_error(&error);
                Err(Refusal::NotLeader(None))
            }
            Err(_) => Err(Refusal::Overloaded),
        })
    }

    /// Returns the group that names the collection of a replica in quotas and schedules, or 0 if the catalog lacks it.
    fn get_first_group(&self, reader: &ShardReader) -> u64 {
        self.catalog
            .snapshot
            .load()
            .find_by_id(reader.get_descriptor().collection)
            .map_or(0, |it| it.routes.first_group)
    }
}

/// Answers a write if the replica is retired, and a lookup if it is dropped.
fn find_output(handle: &ReplicaHandle, entry: &[u8]) -> Option<RetiredAnswer> {
    let answer = get_shard_reader(handle)?.answer_retired_write(entry)?;
    answer.inspect_err(|error| report_damage(handle, error)).ok()
}

fn report_damage(handle: &ReplicaHandle, error: &anyhow::Error) {
    handle.log_read_error(error);
    handle.report_corruption();
}

async fn confirm_answer(
    handle: Arc<ReplicaHandle>,
    answer: RetiredAnswer,
) -> Result<Result<LeaderReply, Refusal>, DroppedError> {
    let reply = LeaderReply { output: answer.output, ..create_reply(handle.get_applied_index()) };
    if !answer.is_from_earlier_request {
        return Ok(Ok(reply));
    }
    match reach_read_index(handle).await {
        Ok((replica, _)) if replica.reader.has_drop_entry() => Err(DroppedError),
        result => Ok(result.map(|_| reply)),
    }
}

/// Waits until the replica has applied every entry that was committed before the call.
async fn reach_read_index(handle: Arc<ReplicaHandle>) -> Result<(LocalReplica, LogIndex), Refusal> {
    let index = get_read_index(&handle).await?;
    let is_applied = handle.wait_until_applied(index).await.is_ok();
    Ok((LocalReplica::new(handle).filter(|_| is_applied).ok_or(Refusal::NotLeader(None))?, index))
}

fn is_split(handle: &ReplicaHandle) -> bool {
    get_shard_reader(handle).is_some_and(|reader| reader.get_split().is_some())
}

/// Like [`reach_read_index`], but fails in a shard that has been split, whose later indexes its children use for other entries.
async fn reach_unsplit_read_index(
    handle: Arc<ReplicaHandle>,
) -> Result<Result<(LocalReplica, LogIndex), Refusal>, DroppedError> {
    let result = reach_read_index(handle.clone()).await;
    if is_split(&handle) { Err(DroppedError) } else { Ok(result) }
}

fn create_reply(index: LogIndex) -> LeaderReply {
    LeaderReply { index, output: Bytes::new(), document: None }
}

async fn get_read_index(handle: &ReplicaHandle) -> Result<LogIndex, Refusal> {
    if has_disputed_results(handle) {
        return Err(Refusal::NoQuorum);
    }
    handle.read_index().await.map_err(|error| match error {
        ReadError::NotLeader { hint } => Refusal::NotLeader(hint),
        ReadError::NoQuorum => Refusal::NoQuorum,
    })
}
