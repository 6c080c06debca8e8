//! The parts of a node that has founded or joined its cluster.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use raftsearch_admission::{Admission, SearchExecutor};
use raftsearch_auth::KeyLease;
use raftsearch_context::{Catalog, MemberContext};
use raftsearch_coordinator::{Coordinator, GroupRoute};
use raftsearch_forced_recovery::RecoveryService;
use raftsearch_metadata::{ClusterState, encode_descriptor};
use raftsearch_model::LogIndex;
use raftsearch_multiraft::{BootstrapRecord, GroupId, MultiRaft};
use raftsearch_replica::Service;
use raftsearch_runtime::{Instant, Runtime};

use crate::NodeConfig;
use crate::peers::{self, Peers};

const REPLICA_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Member {
    context: Arc<MemberContext>,
    pub service: Arc<Service>,
    pub key_lease: Arc<KeyLease>,
    pub recovery: Arc<RecoveryService>,
    /// When the last round of [`crate::text_settings::fetch_required_index`] began, and its result.
    pub text_settings_round: tokio::sync::Mutex<Option<(Instant, crate::text_settings::Round)>>,
}

impl std::ops::Deref for Member {
    type Target = MemberContext;

    fn deref(&self) -> &MemberContext {
        &self.context
    }
}

impl Member {
    /// Starts answering peers, and founds the metadata group if this disk is one of its first voters.
    pub async fn start(runtime: Runtime, multiraft: MultiRaft, config: NodeConfig) -> Arc<Self> {
        let BootstrapRecord { initial_members, format_version, .. } = multiraft.get_identity().get_bootstrap_record();
        let mut initial_state = ClusterState::create_initial(
            initial_members
                .iter()
                .map(|(&node, initial_member)| (node, initial_member.address.clone(), initial_member.disk_id)),
        );
        initial_state.version = *format_version;
        let voters = initial_state.metadata_target.voters.iter();
        let voters: Vec<_> = voters.map(|node| (*node, initial_members[node].disk_id)).collect();
        multiraft.create_group(GroupId::METADATA, encode_descriptor(&initial_state), &voters, Some(voters[0].0));
        let replay_index = multiraft.get_replica(GroupId::METADATA).map_or(0, |handle| handle.get_commit_index());

        let catalog = Arc::new(Catalog::default());
        catalog.raise_cluster_version(multiraft.get_identity().get_cluster_version());
        let executor = SearchExecutor::new(runtime.clone(), config.tuning.search_time_slice);
        let admission = Admission::new(&executor);
        let service = Arc::new(Service::new(runtime.clone(), multiraft.clone(), catalog.clone(), executor));
        let context = Arc::new(MemberContext {
            coordinator: Coordinator::new(
                runtime.clone(),
                Arc::new(Peers(service.clone())),
                config.id,
                config.tuning.slot_mode,
            ),
            admission,
            runtime,
            config,
            multiraft,
            catalog,
            metadata_route: GroupRoute::new(GroupId::METADATA.0),
            split_preparations: Default::default(),
            is_metadata_disputed: AtomicBool::new(false),
            initial_state: Arc::new(initial_state),
            replay_index,
        });
        service.member.get_or_init(|| Arc::downgrade(&context));
        let recovery = RecoveryService::start(context.clone(), service.clone());
        raftsearch_forced_recovery::check_epochs_at_start(&recovery).await;
        let member = Arc::new(Self {
            key_lease: KeyLease::start(context.clone()),
            context,
            service,
            recovery,
            text_settings_round: None.into(),
        });
        peers::register_services(&member);
        crate::health::register_service(&member);
        member.register_load_service();
        member.context.register_split_admission_service();
        crate::text_settings::register_service(&member);
        crate::upgrade::register_service(&member);
        member
    }

    /// Returns the group by which load control knows the collection or alias `name`, or 0 if the catalog lacks it.
    pub fn get_first_group(&self, name: &str) -> u64 {
        self.catalog.find_by_name_or_alias(name).map_or(0, |entry| entry.routes.first_group)
    }

    /// Waits until a restart of this node would keep the catalog through `index`, which it has applied.
    pub async fn persist_catalog(&self, index: LogIndex) {
        loop {
            match self.multiraft.get_replica(GroupId::METADATA) {
                Some(replica) if replica.persist_commit_index(index).await.is_ok() => return,
                // A snapshot is replacing the replica.
                _ => self.runtime.sleep(REPLICA_POLL_INTERVAL).await,
            }
        }
    }
}
