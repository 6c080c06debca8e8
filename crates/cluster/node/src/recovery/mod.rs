//! Forced recovery of the groups that have lost their majority or have diverged.
//!
//! It must work without the metadata group, so it asks every node for its replicas directly.

mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use raftsearch_metadata::{ClusterState, Command};
use raftsearch_model::{Error, ErrorCode, NodeId, RecoveryReport, RecoveryRequest, Result};
use raftsearch_protocol::recovery::{Call, Inventory, ReplicaInventory, Reply};
use raftsearch_protocol::services::RECOVERY_SERVICE;
use raftsearch_runtime::Instant;
use raftsearch_transport::Lane;

use self::plan::plan_recovery;
use crate::member::Member;

pub(crate) fn register_service(member: &Arc<Member>) {
    let weak_member = Arc::downgrade(member);
    member.multiraft.get_transport().register_service(RECOVERY_SERVICE, move |request| {
        let (Some(member), Ok(call)) = (weak_member.upgrade(), postcard::from_bytes(&request.payload)) else { return };
        member.runtime.clone().spawn(async move {
            if let Ok(reply) = postcard::to_stdvec(&handle_call(&member, call).await) {
                request.responder.respond(&reply);
            }
        });
    });
}

async fn handle_call(member: &Member, call: Call) -> Reply {
    let multiraft = &member.multiraft;
    let result = match call {
        Call::GetInventory => return Reply::Inventory(create_inventory(member)),
        Call::Recover { group, epoch } => multiraft.force_recovery(group, epoch).await,
        Call::Recreate { group, epoch, descriptor, target } => {
            multiraft.recreate_group(group, epoch, descriptor, target).await
        }
    };
    Reply::Recovered(result.map_err(|error| error.to_string()))
}

fn create_inventory(member: &Member) -> Inventory {
    let multiraft = &member.multiraft;
    let handles = multiraft.list_groups().into_iter().filter_map(|group| multiraft.get_replica(group));
    let replicas = handles.map(|handle| {
        let (last_term, last_index) = handle.get_last_term_and_index();
        let inventory = ReplicaInventory {
            replica: handle.get_replica_id(),
            configuration: handle.get_configuration(),
            last_term,
            last_index,
            is_halted: handle.is_halted(),
            is_damaged: handle.is_damaged(),
        };
        (handle.get_group(), inventory)
    });
    // The API keys can exceed the size of a message.
    let state = Arc::new(ClusterState { api_keys: Arc::default(), ..ClusterState::clone(&member.catalog.get_state()) });
    Inventory { disk: multiraft.get_recovery().get_disk_id(), state, replicas: replicas.collect() }
}

async fn call_node(member: &Member, node: NodeId, call: Call, deadline: Instant) -> Option<Reply> {
    if node == member.config.id {
        return member.runtime.timeout_at(deadline, handle_call(member, call)).await.ok();
    }
    if !member.multiraft.is_node_alive(node) {
        return None;
    }
    let payload = postcard::to_stdvec(&call).ok()?;
    let reply = member.multiraft.get_transport().call(node, Lane::Bulk, RECOVERY_SERVICE, &payload, deadline).await;
    postcard::from_bytes(&reply.ok()?).ok()
}

async fn collect_inventories(member: &Member, deadline: Instant) -> BTreeMap<NodeId, Inventory> {
    let mut nodes = BTreeSet::from_iter(member.multiraft.get_transport().list_connected_peers());
    nodes.insert(member.config.id);
    let calls = nodes.into_iter().map(|node| async move {
        match call_node(member, node, Call::GetInventory, deadline).await? {
            Reply::Inventory(inventory) => Some((node, inventory)),
            Reply::Recovered(_) => None,
        }
    });
    join_all(calls).await.into_iter().flatten().collect()
}

/// Plans the recovery and, if `request` accepts data loss, carries it out. Repeating it after a failure is safe.
pub(crate) async fn recover_groups(
    member: &Member,
    request: &RecoveryRequest,
    deadline: Instant,
) -> Result<RecoveryReport> {
    let steps = plan_recovery(request, &collect_inventories(member, deadline).await)?;
    if !request.accept_data_loss {
        return Ok(RecoveryReport { executed: false, groups: steps.into_iter().map(|(group, _)| group).collect() });
    }
    let executions = steps.into_iter().map(|(mut group, call)| async move {
        let cause = match call_node(member, group.node, call, deadline).await {
            Some(Reply::Recovered(Ok(last_kept_index))) => {
                group.last_kept_index = last_kept_index;
                return Ok(group);
            }
            Some(Reply::Recovered(Err(cause))) => cause,
            _ => "the node did not answer".to_owned(),
        };
        let message = format!(
            "the recovery of {} on node {} is incomplete: {cause}; repeat the request",
            plan::format_group(&group),
            group.node
        );
        Err(Error::new(ErrorCode::OutcomeUnknown, message))
    });
    let groups = join_all(executions).await.into_iter().collect::<Result<Vec<_>>>()?;
    if !groups.is_empty() {
        member.propose_command(Command::FinishRecovery, deadline).await?;
    }
    Ok(RecoveryReport { executed: true, groups })
}
