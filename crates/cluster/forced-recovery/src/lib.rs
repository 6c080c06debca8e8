//! Forced recovery of the groups that have lost their majority or have diverged.
//!
//! It must work without the metadata group, so it asks every node for its replicas directly.

mod ancestors;
mod continuation;
mod execution;
mod generations;
mod inventory;
mod last_copy;
mod plan;
mod record;
mod splits;
mod superseded;
mod survey;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use raftsearch_context::{MemberContext, decode_descriptor};
use raftsearch_metadata::compute_index_offset;
use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_multiraft::{EpochStart, ForcedRecoveryError, GroupId, ReplicaHandle};
use raftsearch_protocol::recovery::{
    Call, Inventory, Participant, Progress, RecoveryRecord, ReplicaInventory, Reply, StoredPlan,
};
use raftsearch_protocol::services::RECOVERY_SERVICE;
use raftsearch_protocol::{decode_control, encode_control};
use raftsearch_runtime::Instant;
use raftsearch_shard::{inherit_checkpoint, reactivate_checkpoint, retire_checkpoint};
use raftsearch_transport::Lane;

pub use self::execution::recover_groups;
pub use self::inventory::REPLAY_POLL_INTERVAL;
use self::inventory::{create_inventory, create_progress};
pub use self::last_copy::may_have_last_copy;
use self::record::RecordStore;
pub use self::superseded::{check_epochs_at_start, follow_epochs};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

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
        Call::ExtendRecord(record) => {
            service.record_store.extend_content(&record, &StoredPlan::default()).await;
            Ok(0)
        }
        Call::StorePlan(record, plan) => {
            service.record_store.extend_content(&record, &plan).await;
            Ok(0)
        }
        Call::IfUnchanged { group, replica, call } => {
            let current = multiraft.get_replica(group).map(|it| (it.get_replica_id(), it.get_configuration().index));
            if current == replica {
                return Box::pin(handle_call(service, *call)).await;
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
            match new_replica {
                Some((descriptor, target)) => multiraft.recreate_group(group, start, descriptor, target).await,
                None => multiraft.force_recovery(group, start).await,
            }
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

async fn call_all_nodes(service: &RecoveryService, call: Call, deadline: Instant) -> Vec<(NodeId, Reply)> {
    let mut nodes = BTreeSet::from_iter(service.member.multiraft.get_transport().list_connected_peers());
    nodes.insert(service.member.config.id);
    let call = &call;
    let calls = nodes
        .into_iter()
        .map(|node| async move { Some((node, call_node(service, node, call.clone(), deadline).await?)) });
    join_all(calls).await.into_iter().flatten().collect()
}
