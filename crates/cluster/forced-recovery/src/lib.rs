//! Forced recovery of the groups that have lost their majority or have diverged.
//!
//! It must work without the metadata group, so it asks every node for its replicas directly.

mod generations;
mod inventory;
mod plan;
mod record;
mod superseded;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use raftsearch_context::{MemberContext, decode_descriptor};
use raftsearch_metadata::{Command, compute_index_offset};
use raftsearch_model::{
    Error, ErrorCode, FormatVersion, GroupRecovery, NodeId, RecoveryReport, RecoveryRequest, Result,
};
use raftsearch_multiraft::{EpochStart, ForcedRecoveryError, GroupId, ReplicaHandle};
use raftsearch_protocol::recovery::{Call, Inventory, Progress, RecoveryRecord, ReplicaInventory, Reply};
use raftsearch_protocol::services::RECOVERY_SERVICE;
use raftsearch_protocol::{decode_control, encode_control};
use raftsearch_runtime::Instant;
use raftsearch_shard::retire_checkpoint;
use raftsearch_transport::Lane;

pub use self::inventory::REPLAY_POLL_INTERVAL;
use self::inventory::{complete_inventory, create_inventory, create_progress};
use self::plan::{Plan, plan_recovery};
use self::record::RecordStore;
pub use self::superseded::{check_epochs_at_start, follow_epochs};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A shard that elects no leader reports no epoch, which must not fail the recovery of the others.
const EPOCH_REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// One node's part in forced recoveries.
pub struct RecoveryService {
    member: Arc<MemberContext>,
    replicas: Arc<raftsearch_replica::Service>,
    record_store: Arc<RecordStore>,
}

impl RecoveryService {
    /// Loads the record of earlier recoveries, and starts answering peers.
    pub fn start(member: Arc<MemberContext>, replicas: Arc<raftsearch_replica::Service>) -> Arc<Self> {
        let record_store = RecordStore::open(member.runtime.clone(), member.config.data_directory.clone());
        let service = Arc::new(Self { member, replicas, record_store });
        register_service(&service);
        service
    }
}

fn register_service(service: &Arc<RecoveryService>) {
    let weak_service = Arc::downgrade(service);
    service.member.multiraft.get_transport().register_service(RECOVERY_SERVICE, move |request| {
        let (Some(service), Some((version, call))) = (weak_service.upgrade(), decode_control(&request.payload)) else {
            return;
        };
        service.member.runtime.clone().spawn(async move {
            request.responder.respond(&encode_control(version, &handle_call(&service, call).await));
        });
    });
}

async fn handle_call(service: &RecoveryService, call: Call) -> Reply {
    let multiraft = &service.member.multiraft;
    let result = match call {
        Call::GetInventory => return Reply::Inventory(create_inventory(service).await),
        Call::GetProgress => return Reply::Progress(create_progress(service).await),
        Call::Discard(group, replica) => {
            multiraft.get_replica(group).filter(|it| it.get_replica_id() == replica).inspect(|it| it.discard_state());
            Ok(0)
        }
        Call::ExtendRecord(addition) => {
            service.record_store.extend_record(&addition).await;
            Ok(0)
        }
        Call::Recover { group, epoch } => {
            let shard = multiraft.get_replica(group).filter(|_| group != GroupId::METADATA);
            let start = create_epoch_start(epoch, shard.as_deref().map(ReplicaHandle::get_descriptor));
            multiraft.force_recovery(group, start).await
        }
        Call::Recreate { group, epoch, descriptor, target } => {
            multiraft.recreate_group(group, create_epoch_start(epoch, Some(&descriptor)), descriptor, target).await
        }
        Call::RecoverRetired { group, epoch, new_replica } => {
            let start = EpochStart { convert_state: |state| Some(retire_checkpoint(state)), ..epoch.into() };
            match new_replica {
                Some((descriptor, target)) => multiraft.recreate_group(group, start, descriptor, target).await,
                None => multiraft.force_recovery(group, start).await,
            }
        }
    };
    Reply::Recovered(result.map_err(|error| error.to_string()))
}

/// Every epoch of a restored or reindexed shard begins at the same offset, so that two restores of one backup share no version.
fn create_epoch_start(epoch: u64, descriptor: Option<&Bytes>) -> EpochStart {
    let decoded = descriptor.and_then(|bytes| decode_descriptor(bytes));
    let index_offset =
        decoded.map_or(0, |(shard, (_, first_epoch))| compute_index_offset(shard.collection, first_epoch));
    EpochStart { index_offset, ..epoch.into() }
}

async fn call_node(service: &RecoveryService, node: NodeId, call: Call, deadline: Instant) -> Option<Reply> {
    if node == service.member.config.id {
        return service.member.runtime.timeout_at(deadline, handle_call(service, call)).await.ok();
    }
    if !service.member.multiraft.is_node_alive(node) {
        return None;
    }
    // The cluster version of this node may be outdated, and only the tagged encoding has all of a peer's metadata.
    let peer_version = service.member.multiraft.get_identity().get_peer_version(node)?;
    let payload = encode_control(peer_version.try_into().unwrap_or(FormatVersion::LATEST), &call);
    let reply =
        service.member.multiraft.get_transport().call(node, Lane::Bulk, RECOVERY_SERVICE, &payload, deadline).await;
    Some(decode_control(&reply.ok()?)?.1)
}

async fn call_all_nodes(service: &RecoveryService, call: Call, deadline: Instant) -> Vec<(NodeId, Reply)> {
    let mut nodes = BTreeSet::from_iter(service.member.multiraft.get_transport().list_connected_peers());
    nodes.insert(service.member.config.id);
    let call = &call;
    let calls = nodes
        .into_iter()
        .map(|node| async move { Some((node, call_node(service, node, call.clone(), deadline).await?)) });
    join_all(calls).await.into_iter().flatten().collect()
}

async fn create_plan(service: &RecoveryService, request: &RecoveryRequest, deadline: Instant) -> Result<Plan> {
    while service.member.runtime.now() < deadline {
        let (mut progresses, mut inventories) = (BTreeMap::new(), BTreeMap::new());
        // The first call waits for the nodes' replays, so that the inventories are of one moment.
        for call in [Call::GetProgress, Call::GetInventory] {
            for (node, reply) in call_all_nodes(service, call, deadline).await {
                match reply {
                    Reply::Progress(progress) => _ = progresses.insert(node, progress),
                    Reply::Inventory(inventory) => _ = inventories.insert(node, inventory),
                    Reply::Recovered(_) => {}
                }
            }
        }
        for (node, inventory) in &mut inventories {
            progresses.get(node).inspect(|progress| complete_inventory(inventory, progress));
        }
        // A node that has only stalled, or is starting, may hold intact replicas or those of an earlier attempt.
        let is_decided = |node: &NodeId| match inventories.contains_key(node) {
            true => progresses.contains_key(node),
            false => service.member.multiraft.get_identity().is_peer_unreachable(*node),
        };
        if service.member.runtime.now() < deadline
            && request.lost_nodes.iter().chain(inventories.keys()).all(is_decided)
        {
            return plan_recovery(request, &inventories, &progresses);
        }
        service.member.runtime.clock.sleep_until(deadline.min(service.member.runtime.now() + RETRY_INTERVAL)).await;
    }
    let message = "a running node has not reported its replicas before the timeout; repeat the request, and stop the node \
                   first if it is in `lost_nodes`";
    Err(Error::new(ErrorCode::NoQuorum, message))
}

/// Plans the recovery and, if `request` accepts data loss, carries it out. Repeating it after a failure is safe.
pub async fn recover_groups(
    service: &RecoveryService,
    request: &RecoveryRequest,
    deadline: Instant,
) -> Result<RecoveryReport> {
    let plan = create_plan(service, request, deadline).await?;
    if !request.accept_data_loss {
        let steps = plan.metadata_step.into_iter().chain(plan.shard_steps);
        return Ok(RecoveryReport {
            executed: false,
            groups: steps.map(|(group, _)| group).collect(),
            skipped: plan.skipped,
            deleted_collections: plan.deleted_collections,
        });
    }
    let mut groups = Vec::new();
    execute_plan(service, request, plan, &mut groups, deadline).await.map_err(|error| {
        let mut message = format!("the recovery is incomplete: {}; repeat the request", error.message);
        // The report of the repeated request omits these groups.
        for group in &groups {
            let (name, index) = (plan::format_group(group), group.last_kept_index);
            message += &format!("; {name}{}{index}", Error::RECOVERED_GROUP_INFIX);
        }
        Error::new(ErrorCode::OutcomeUnknown, message)
    })
}

/// Appends each recovered group to `groups`, also if it fails.
async fn execute_plan(
    service: &RecoveryService,
    request: &RecoveryRequest,
    mut plan: Plan,
    groups: &mut Vec<GroupRecovery>,
    deadline: Instant,
) -> Result<RecoveryReport> {
    // A recovery applies the uncommitted end of a log, which can add collections and nodes, or retire a shard.
    while plan.metadata_step.is_some() || !plan.commands.is_empty() || !plan.shard_steps.is_empty() {
        distribute_record(service, &plan.record, &plan.recording_nodes, deadline).await?;
        if plan.metadata_step.is_none() {
            for command in plan.commands {
                propose_with_retries(service, command, deadline).await?;
            }
            join_all(plan.discards.into_iter().map(|(node, call)| call_node(service, node, call, deadline))).await;
        }
        let steps = plan.metadata_step.map_or(plan.shard_steps, |step| vec![step]);
        let results = join_all(steps.into_iter().map(|step| execute_step(service, step, deadline))).await;
        groups.extend(results.iter().flatten().flatten().cloned());
        results.into_iter().try_for_each(|result| result.map(drop))?;
        plan = create_plan(service, request, deadline).await?;
    }
    if !groups.is_empty() || plan.is_unfinished {
        propose_with_retries(service, Command::FinishRecovery, deadline).await?;
    }
    wait_for_epoch_reports(service, groups, deadline.min(service.member.runtime.now() + EPOCH_REPORT_TIMEOUT)).await;
    let Plan { skipped, deleted_collections, .. } = plan;
    Ok(RecoveryReport { executed: true, groups: groups.clone(), skipped, deleted_collections })
}

/// Fails unless all `nodes` have received `record`.
async fn distribute_record(
    service: &RecoveryService,
    record: &RecoveryRecord,
    nodes: &[NodeId],
    deadline: Instant,
) -> Result<()> {
    let calls = nodes.iter().map(|&node| async move {
        let reply = call_node(service, node, Call::ExtendRecord(record.clone()), deadline).await;
        reply.map(drop).ok_or_else(|| Error::new(ErrorCode::NoQuorum, format!("node {node} did not answer")))
    });
    join_all(calls).await.into_iter().collect()
}

/// Waits until the metadata has the new epochs of `groups`. Until then, only their replicas and the records of the running
/// nodes have them.
async fn wait_for_epoch_reports(service: &RecoveryService, groups: &[GroupRecovery], deadline: Instant) {
    while service.member.runtime.now() < deadline {
        let state = service.member.catalog.get_state();
        let find_epoch = |group: &GroupRecovery| {
            let collection = state.collections.get(group.collection.as_ref()?)?;
            Some(collection.shards.get(group.shard? as usize)?.get_epoch())
        };
        if groups.iter().all(|group| find_epoch(group).is_none_or(|epoch| epoch >= group.epoch)) {
            return;
        }
        service.member.wait_for_metadata_change(state.index, deadline).await;
    }
}

/// Proposes the idempotent `command` until `deadline`, because this node may not know the recovered leader yet.
async fn propose_with_retries(service: &RecoveryService, command: Command, deadline: Instant) -> Result<()> {
    loop {
        match service.member.propose_command(command.clone(), deadline).await {
            Err(Error { code: ErrorCode::NoQuorum | ErrorCode::OutcomeUnknown, .. })
                if service.member.runtime.now() + RETRY_INTERVAL < deadline =>
            {
                service.member.runtime.sleep(RETRY_INTERVAL).await
            }
            result => return result.map(drop),
        }
    }
}

/// Returns `None` if the replica has turned out to be damaged, or has been created since the plan.
async fn execute_step(
    service: &RecoveryService,
    (group, call): (GroupRecovery, Call),
    deadline: Instant,
) -> Result<Option<GroupRecovery>> {
    let replanning_causes = [ForcedRecoveryError::Damaged, ForcedRecoveryError::ReplicaExists].map(|it| it.to_string());
    let cause = match call_node(service, group.node, call, deadline).await {
        Some(Reply::Recovered(Ok(_))) => return Ok(Some(group)),
        Some(Reply::Recovered(Err(cause))) if replanning_causes.contains(&cause) => return Ok(None),
        Some(Reply::Recovered(Err(cause))) => cause,
        _ => "the node did not answer".to_owned(),
    };
    let message = format!("{} was not recovered on node {}: {cause}", plan::format_group(&group), group.node);
    Err(Error::new(ErrorCode::OutcomeUnknown, message))
}
