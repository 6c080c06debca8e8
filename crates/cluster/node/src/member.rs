//! The parts of a node that has founded or joined its cluster.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use raftsearch_admission::{Admission, SearchExecutor};
use raftsearch_coordinator::{Coordinator, GroupRoute};
use raftsearch_metadata::{ClusterState, encode_descriptor};
use raftsearch_model::{FormatVersion, LogIndex, NodeId};
use raftsearch_multiraft::{Genesis, GroupId, MultiRaft};
use raftsearch_runtime::Runtime;

use crate::NodeConfig;
use crate::catalog::Catalog;
use crate::peers::{self, Peers};
use crate::recovery::RecordStore;
use crate::revocation::{self, KeyLease};
use crate::service::Service;

pub(crate) struct Member {
    pub runtime: Runtime,
    pub config: NodeConfig,
    pub multiraft: MultiRaft,
    pub catalog: Arc<Catalog>,
    pub service: Arc<Service>,
    pub coordinator: Coordinator,
    pub metadata_route: GroupRoute,
    pub admission: Admission,
    pub key_lease: KeyLease,
    pub recovery_store: Arc<RecordStore>,
    /// Whether the local metadata differs from a voter's, and no majority confirms either.
    pub is_metadata_disputed: AtomicBool,
    /// The metadata before its first entry, which stands in until the local replica has more.
    pub initial_state: Arc<ClusterState>,
    /// The commit index of the local metadata at the start. It covers every change that this node has acknowledged.
    pub replay_index: LogIndex,
}

impl Member {
    /// Starts answering peers, and founds the metadata group if this disk is one of its first voters.
    pub async fn start(runtime: Runtime, multiraft: MultiRaft, config: NodeConfig) -> Arc<Self> {
        let Genesis { founders, format_version, .. } = multiraft.get_recovery().get_genesis();
        let mut initial_state = ClusterState::create_initial(
            founders.iter().map(|(&node, founder)| (node, founder.address.clone(), founder.disk_id)),
        );
        initial_state.version = *format_version;
        let voters = initial_state.metadata_target.voters.iter();
        let voters: Vec<_> = voters.map(|node| (*node, founders[node].disk_id)).collect();
        multiraft.create_group(GroupId::METADATA, encode_descriptor(&initial_state), &voters, Some(voters[0].0));
        let replay_index = multiraft.get_replica(GroupId::METADATA).map_or(0, |handle| handle.get_commit_index());

        let catalog = Arc::new(Catalog::default());
        catalog.raise_cluster_version(multiraft.get_recovery().get_cluster_version());
        let executor = SearchExecutor::new(runtime.clone(), config.tuning.search_time_slice);
        let peers = multiraft.clone();
        let admission = Admission::new(runtime.clone(), move || peers.get_last_read_backlog());
        let service = Arc::new(Service::new(runtime.clone(), multiraft.clone(), catalog.clone(), executor));
        let member = Arc::new(Self {
            coordinator: Coordinator::new(
                runtime.clone(),
                Arc::new(Peers(service.clone())),
                config.id,
                config.tuning.slot_mode,
            ),
            admission,
            recovery_store: RecordStore::open(runtime.clone(), config.data_directory.clone()),
            runtime,
            config,
            multiraft,
            catalog,
            service,
            metadata_route: GroupRoute::new(GroupId::METADATA.0),
            key_lease: KeyLease::default(),
            is_metadata_disputed: AtomicBool::new(false),
            initial_state: Arc::new(initial_state),
            replay_index,
        });
        member.service.member.get_or_init(|| Arc::downgrade(&member));
        crate::recovery::register_service(&member);
        crate::recovery::check_epochs_at_start(&member).await;
        peers::register_services(&member);
        crate::health::register_service(&member);
        crate::upgrade::register_service(&member);
        revocation::register_service(&member);
        member
    }

    /// Returns whether the release that `peer` ran at its last handshake supports version 3, whatever the cluster version.
    pub fn supports_version_3(&self, peer: NodeId) -> bool {
        self.multiraft.get_recovery().get_peer_version(peer) >= Some(FormatVersion::V3.into())
    }
}
