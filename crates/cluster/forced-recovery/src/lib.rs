//! Forced recovery of the groups that have lost their majority or have diverged.
//!
//! It must work without the metadata group, so it asks every node for its replicas directly.

mod ancestors;
mod continuation;
mod execution;
mod generations;
mod inventory;
mod last_copy;
mod lost_keys;
mod plan;
mod record;
mod splits;
mod superseded;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, select};
use parking_lot::Mutex;
use raftsearch_context::{MemberContext, decode_descriptor};
use raftsearch_metadata::compute_index_offset;
use raftsearch_model::{FormatVersion, LogIndex, NodeId};
use raftsearch_multiraft::{EpochStart, ForcedRecoveryError, GroupId, ReplicaHandle, Target};
use raftsearch_protocol::recovery::{
    Call, Inventory, Participant, Progress, RecoveryRecord, ReplicaInventory, Reply, StoredPlan,
};
use raftsearch_protocol::services::RECOVERY_SERVICE;
use raftsearch_protocol::{decode_control, encode_control};
use raftsearch_runtime::{Instant, SpaceLevel};
use raftsearch_shard::{inherit_checkpoint, reactivate_checkpoint, retire_checkpoint, retire_reindexed_checkpoint};
use raftsearch_transport::Lane;

pub use self::execution::recover_groups;
pub use self::inventory::REPLAY_POLL_INTERVAL;
use self::inventory::{create_inventory, create_progress};
pub use self::last_copy::may_have_last_copy;
use self::lost_keys::Handover;
pub use self::lost_keys::observe_handovers;
use self::record::RecordStore;
pub use self::superseded::{check_epochs_at_start, follow_epochs};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A step gives up once no checkpoint has begun or ceased to fail on a full disk for this long.
const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(4);
/// With less free space than the disk's margin divided by this, the log may not fit either.
const LOG_MARGIN_DIVISOR: u64 = 4;

/// One node's part in forced recoveries.
pub struct RecoveryService {
    member: Arc<MemberContext>,
    replicas: Arc<raftsearch_replica::Service>,
    record_store: Arc<RecordStore>,
    /// When this process has first known of each handover.
    handover_times: Mutex<BTreeMap<Handover, Instant>>,
}

impl RecoveryService {
    /// Loads the record of earlier recoveries, and starts answering peers.
    pub fn start(member: Arc<MemberContext>, replicas: Arc<raftsearch_replica::Service>) -> Arc<Self> {
        let disk_budget = member.config.tuning.index.disk_budget.clone();
        let record_store = RecordStore::open(member.runtime.clone(), member.config.data_directory.clone(), disk_budget);
        let service = Arc::new(Self { member, replicas, record_store, handover_times: Mutex::default() });
        register_service(&service);
        let weak_member = Arc::downgrade(&service.member);
        service.member.multiraft.set_removal_check(move |group| {
            weak_member.upgrade().is_some_and(|member| last_copy::may_replace_members(&member, group))
        });
        service
    }

    /// Returns whether an unfinished recovery needs this node even if the metadata has removed it.
    pub fn is_node_needed(&self) -> bool {
        let plan = self.record_store.get_plan();
        !plan.is_finished && plan.leaving_nodes.contains(&self.member.config.id)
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
        Call::GetParticipant => {
            let (address, zone) =
                (multiraft.get_identity().get_advertise_address().to_owned(), service.member.config.zone.clone());
            return Reply::Participant(Participant { address, zone, plan: service.record_store.get_plan() });
        }
        Call::ExtendRecord(record) => return store_record(service, &record, &StoredPlan::default()).await,
        Call::StorePlan(record, plan) => return store_record(service, &record, &plan).await,
        Call::IfUnchanged { group, replica, call } => {
            let current = multiraft.get_replica(group).map(|it| (it.get_replica_id(), it.get_configuration().index));
            if current == replica {
                let step = Box::pin(handle_call(service, *call));
                return select(step, Box::pin(detect_full_disk(service, group))).await.factor_first().0;
            }
            Err(ForcedRecoveryError::ReplicaChanged)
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
            let start = EpochStart { convert_state: |state, _| Some(retire_checkpoint(state)), ..epoch.into() };
            recover_or_recreate(service, group, start, new_replica).await
        }
        Call::RecoverReindexed { group, epoch, new_replica } => {
            let start =
                EpochStart { convert_state: |state, _| Some(retire_reindexed_checkpoint(state)), ..epoch.into() };
            recover_or_recreate(service, group, start, new_replica).await
        }
        Call::Revive { group, source, epoch, descriptor, target } => {
            let mut start = create_epoch_start(epoch, Some(&descriptor));
            if source == group {
                start.convert_state = |state, _| state.map(reactivate_checkpoint);
                multiraft.force_recovery(group, start).await
            } else {
                start.convert_state = |state, index| inherit_checkpoint(&state?, index);
                multiraft.recreate_group_from(Some(source), group, start, descriptor, target).await
            }
        }
    };
    Reply::Recovered(result.map_err(|error| error.to_string()))
}

async fn recover_or_recreate(
    service: &RecoveryService,
    group: GroupId,
    start: EpochStart,
    new_replica: Option<(Bytes, Target)>,
) -> Result<LogIndex, ForcedRecoveryError> {
    match new_replica {
        Some((descriptor, target)) => service.member.multiraft.recreate_group(group, start, descriptor, target).await,
        None => service.member.multiraft.force_recovery(group, start).await,
    }
}

async fn store_record(service: &RecoveryService, record: &RecoveryRecord, plan: &StoredPlan) -> Reply {
    let result = service.record_store.extend_content(record, plan).await;
    Reply::Recovered(result.map(|()| 0).map_err(|error| error.to_string()))
}

/// Returns an error once the checkpoint of `group`, or the log, has found no space for [`FULL_DISK_TIMEOUT`].
async fn detect_full_disk(service: &RecoveryService, group: GroupId) -> Reply {
    let MemberContext { multiraft, runtime, config, .. } = &*service.member;
    let (mut previous_groups, mut change_time) = (Vec::new(), runtime.now());
    while runtime.now() < change_time + FULL_DISK_TIMEOUT {
        runtime.sleep(RETRY_INTERVAL).await;
        let groups = multiraft.get_problems().failing_checkpoint_groups;
        let space = config.tuning.index.disk_budget.get_status();
        let is_blocked = groups.contains(&group) || space.free_bytes < space.margin_bytes / LOG_MARGIN_DIVISOR;
        if groups != previous_groups || !is_blocked || space.level < SpaceLevel::Full {
            (previous_groups, change_time) = (groups, runtime.now());
        }
    }
    Reply::Recovered(Err("its disk is too full; free space on it".to_owned()))
}

/// Every epoch of a restored or reindexed shard begins at the same offset, so that two restores of one backup share no version.
fn create_epoch_start(epoch: u64, descriptor: Option<&Bytes>) -> EpochStart {
    let decoded = descriptor.and_then(|bytes| decode_descriptor(bytes));
    let index_offset =
        decoded.map_or(0, |(shard, extension)| compute_index_offset(shard.collection, extension.first_epoch));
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

/// Returns this node and its connected peers.
fn list_connected_nodes(service: &RecoveryService) -> BTreeSet<NodeId> {
    let peers = service.member.multiraft.get_transport().list_connected_peers();
    peers.into_iter().chain([service.member.config.id]).collect()
}

async fn call_all_nodes(service: &RecoveryService, call: Call, deadline: Instant) -> Vec<(NodeId, Reply)> {
    let call = &call;
    let calls = list_connected_nodes(service)
        .into_iter()
        .map(|node| async move { Some((node, call_node(service, node, call.clone(), deadline).await?)) });
    join_all(calls).await.into_iter().flatten().collect()
}
