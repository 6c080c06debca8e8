//! Reports the sizes and the CPU use of the local replicas, and fetches those of other nodes.

use std::time::Duration;

use raftsearch_model::NodeId;
use raftsearch_protocol::loads::{LoadRequest, ReplicaLoad};
use raftsearch_protocol::services::LOAD_SERVICE;
use raftsearch_protocol::{decode_control, encode_control};
use raftsearch_transport::Lane;

use crate::{Catalog, LocalReplica, MemberContext};

const LOAD_TIMEOUT: Duration = Duration::from_secs(1);

impl Catalog {
    fn list_replica_loads(&self, request: LoadRequest) -> Vec<ReplicaLoad> {
        let mut loads = Vec::new();
        for (&first_group, entry) in &self.snapshot.load().entries {
            if request.collection.is_none_or(|collection| collection == first_group) {
                let replicas = entry.replicas.load();
                loads.extend(replicas.by_shard.iter().flatten().filter(|it| it.is_ready()).map(measure_replica));
            }
        }
        loads
    }
}

fn measure_replica(replica: &LocalReplica) -> ReplicaLoad {
    let view = replica.reader.get_view();
    let (cores, is_settled) = replica.reader.get_cpu_meter().get_rate();
    ReplicaLoad {
        group: replica.handle.get_group(),
        document_count: view.get_document_count(),
        byte_count: (view.get_storage_summary().segment_bytes + view.count_memtable_bytes())
            .saturating_sub(view.estimate_shared_garbage_bytes()),
        cores,
        is_settled,
    }
}

impl MemberContext {
    /// Starts answering [`MemberContext::fetch_loads`].
    pub fn register_load_service(&self) {
        let catalog = std::sync::Arc::downgrade(&self.catalog);
        self.multiraft.get_transport().register_service(LOAD_SERVICE, move |call| {
            if let (Some(catalog), Some((version, request))) = (catalog.upgrade(), decode_control(&call.payload)) {
                call.responder.respond(&encode_control(version, &catalog.list_replica_loads(request)));
            }
        });
    }

    /// Returns the loads of the replicas on `node`. There are none if it does not answer.
    pub async fn fetch_loads(&self, node: NodeId, request: LoadRequest) -> Vec<ReplicaLoad> {
        let version = self.catalog.get_cluster_version();
        if !self.multiraft.is_node_alive(node) {
            return Vec::new();
        }
        if node == self.config.id {
            return self.catalog.list_replica_loads(request);
        }
        let (payload, deadline) = (encode_control(version, &request), self.runtime.now() + LOAD_TIMEOUT);
        let reply = self.multiraft.get_transport().call(node, Lane::Request, LOAD_SERVICE, &payload, deadline).await;
        reply.ok().and_then(|bytes| decode_control(&bytes)).map(|(_, loads)| loads).unwrap_or_default()
    }
}
