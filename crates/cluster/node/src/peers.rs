//! Carries the coordinator's requests over the transport. The transport's handshake versions their encoding.

use std::sync::Arc;

use bytes::Bytes;
use raftsearch_coordinator::protocol::{LeaderAction, Request, Response};
use raftsearch_coordinator::{CallError, Cluster};
use raftsearch_model::{FormatVersion, NodeId};
use raftsearch_multiraft::GroupId;
use raftsearch_runtime::{BoxFuture, Instant};
use raftsearch_transport::{Lane, ServiceId};
use serde::Serialize;

use crate::member::Member;
use crate::service::{Origin, Service};

pub(crate) const COORDINATOR_SERVICE: ServiceId = 16;
/// Proposes a metadata command for a node that is not a member yet, and so may not reach the metadata leader.
pub(crate) const REGISTRATION_SERVICE: ServiceId = 17;
/// A larger proposal takes the bulk lane, so that searches do not queue behind it.
const MAX_SMALL_PROPOSAL_BYTES: usize = 8 << 10;
/// A call for more documents leaves the task that reads its connection.
const MAX_INLINE_DOCUMENTS: usize = 16;
/// The buffer size that most messages fit in.
const MESSAGE_CAPACITY: usize = 1 << 10;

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
        let call = service.multiraft.get_transport().call(node, lane, COORDINATOR_SERVICE, &encode(&request), deadline);
        Box::pin(async move {
            match call.await {
                Ok(response) => postcard::from_bytes(&response).map_err(|_| CallError::NoResponse),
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

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(message, Vec::with_capacity(MESSAGE_CAPACITY)).expect("a message to a peer holds no local pin")
}

/// Answers peers. The handlers hold weak references, because the member owns the transport.
pub(crate) fn register_services(member: &Arc<Member>) {
    let transport = member.multiraft.get_transport();

    let service = Arc::downgrade(&member.service);
    transport.register_service(COORDINATOR_SERVICE, move |call| {
        let (Some(service), Some(deadline)) = (service.upgrade(), call.responder.get_deadline()) else { return };
        match postcard::from_bytes(&call.payload) {
            // Votes and a few documents cost less than a task would.
            Ok(Request::Confirm(confirm)) if confirm.count_documents() <= MAX_INLINE_DOCUMENTS => {
                call.responder.respond(&encode(&service.handle_confirm_call(&confirm)));
            }
            Ok(request) => service.runtime.tasks.spawn(Box::pin({
                let service = service.clone();
                async move {
                    let response = service.handle_request(request, Origin::Remote, deadline).await;
                    call.responder.respond(&encode(&response));
                }
            })),
            Err(error) => tracing::warn!(peer = call.sender, "cannot decode a request: {error}"),
        }
    });

    let weak_member = Arc::downgrade(member);
    transport.register_service(REGISTRATION_SERVICE, move |call| {
        let (Some(member), Some(deadline)) = (weak_member.upgrade(), call.responder.get_deadline()) else { return };
        member.runtime.clone().spawn(async move {
            let action = LeaderAction::Propose(Bytes::copy_from_slice(&call.payload));
            if let Ok(reply) = member.coordinator.call_leader(&member.metadata_route, action, deadline).await {
                call.responder.respond(&reply.output);
            }
        });
    });
}
