//! Carries the coordinator's requests over the transport.

use std::sync::Arc;

use bytes::Bytes;
use raftsearch_coordinator::{CallError, Cluster};
use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_multiraft::GroupId;
use raftsearch_protocol::services::{REGISTRATION_SERVICE, get_coordinator_service};
use raftsearch_protocol::{LeaderAction, Request, Response, decode_message, encode_message};
use raftsearch_runtime::{BoxFuture, Instant};
use raftsearch_transport::{Lane, Responder};

use crate::member::Member;
use crate::service::{Origin, Service};

/// A larger proposal takes the bulk lane, so that searches do not queue behind it.
const MAX_SMALL_PROPOSAL_BYTES: usize = 8 << 10;
/// A call for more documents leaves the task that reads its connection.
const MAX_INLINE_DOCUMENTS: usize = 16;

/// The coordinator's view of the cluster. A request to this node is a function call.
pub(crate) struct Peers(pub Arc<Service>);

impl Cluster for Peers {
    fn call(&self, node: NodeId, request: Request, deadline: Instant) -> BoxFuture<'_, Result<Response, CallError>> {
        let service = &self.0;
        if node == service.multiraft.get_node_id() {
            return Box::pin(async move { Ok(service.handle_request(request, Origin::Local, deadline).await) });
        }
        let lane = match &request {
            Request::Leader { action: LeaderAction::Propose(entry), .. } if entry.len() > MAX_SMALL_PROPOSAL_BYTES => {
                Lane::Bulk
            }
            Request::Export(_) => Lane::Bulk,
            _ => Lane::Request,
        };
        let version = self.get_version();
        let Some(payload) = encode_message(version, &request) else {
            tracing::error!("a request cannot be encoded at version {version}");
            return Box::pin(async { Err(CallError::NotSent) });
        };
        let call =
            service.multiraft.get_transport().call(node, lane, get_coordinator_service(version), &payload, deadline);
        Box::pin(async move {
            match call.await {
                Ok(response) => decode_message(version, &response).ok_or(CallError::NoResponse),
                Err(raftsearch_transport::CallError::NotSent(_)) => Err(CallError::NotSent),
                Err(_) => Err(CallError::NoResponse),
            }
        })
    }

    fn get_version(&self) -> FormatVersion {
        self.0.catalog.get_cluster_version()
    }

    fn is_node_alive(&self, node: NodeId) -> bool {
        self.0.multiraft.is_node_alive(node)
    }

    fn probe_node(&self, node: NodeId) {
        self.0.multiraft.probe_node(node);
    }

    fn is_resuming(&self) -> bool {
        self.0.multiraft.is_resuming()
    }

    fn get_known_leader(&self, group: u64) -> Option<NodeId> {
        self.0.multiraft.get_replica(GroupId(group))?.get_leader()
    }
}

fn send_response(responder: Responder, version: FormatVersion, response: &Response) {
    match encode_message(version, response) {
        Some(payload) => responder.respond(&payload),
        None => tracing::error!("a response cannot be encoded at version {version}"),
    }
}

/// Answers peers. The handlers hold weak references, because the member owns the transport.
pub(crate) fn register_services(member: &Arc<Member>) {
    register_coordinator_service(member, FormatVersion::V1);
    register_coordinator_service(member, FormatVersion::V2);
    register_registration_service(member);
}

fn register_coordinator_service(member: &Member, version: FormatVersion) {
    let service = Arc::downgrade(&member.service);
    member.multiraft.get_transport().register_service(get_coordinator_service(version), move |call| {
        let (Some(service), Some(deadline)) = (service.upgrade(), call.responder.get_deadline()) else { return };
        match decode_message(version, &call.payload) {
            // Votes and a few documents cost less than a task would.
            Some(Request::Confirm(confirm)) if confirm.count_documents() <= MAX_INLINE_DOCUMENTS => {
                send_response(call.responder, version, &service.handle_confirm_call(&confirm));
            }
            Some(request) => service.runtime.tasks.spawn(Box::pin({
                let service = service.clone();
                async move {
                    let response = service.handle_request(request, Origin::Remote, deadline).await;
                    send_response(call.responder, version, &response);
                }
            })),
            None => tracing::warn!(peer = call.sender, "cannot decode a request of version {version}"),
        }
    });
}

fn register_registration_service(member: &Arc<Member>) {
    let weak_member = Arc::downgrade(member);
    member.multiraft.get_transport().register_service(REGISTRATION_SERVICE, move |call| {
        let (Some(member), Some(deadline)) = (weak_member.upgrade(), call.responder.get_deadline()) else { return };
        member.runtime.clone().spawn(async move {
            let action = LeaderAction::Propose(Bytes::copy_from_slice(&call.payload));
            if let Ok(reply) = member.coordinator.call_leader(&member.metadata_route, action, deadline).await {
                call.responder.respond(&reply.output);
            }
        });
    });
}
