//! Assembles a node and answers its peers.
//!
//! [`Node`] is everything that a server process does except HTTP. It has two sides:
//!
//! - `api`: the operations of the public interface, which it runs through the coordinator;
//! - `member` and `background`: the assembly of the services and tasks of the crates `replica`, `controller`,
//!   `forced-recovery` and `auth`, and the tasks that make the local replicas follow the metadata.

mod api;
mod background;
mod factory;
mod health;
mod health_metrics;
mod member;
mod peers;
mod removal_marker;
mod search_batches;
mod standby_health;
mod text_settings;
mod upgrade;
mod version_5_searches;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub use raftsearch_admission::Access;
pub use raftsearch_analyzer::use_small_caches;
pub use raftsearch_coordinator::{SlotMode, StageRecorder};
pub use raftsearch_metadata::RequestId;
use raftsearch_multiraft::{IdentityConfig, MultiRaft, MultiRaftConfig, Startup};
use raftsearch_runtime::Runtime;
use tokio::sync::{Notify, SetOnce};

pub use crate::api::{RequestProgress, RequestScope};
use crate::factory::Factory;
use crate::member::Member;
pub use raftsearch_context::{NodeConfig, Tuning};
pub use raftsearch_index::{BlockCache, SEGMENT_SUFFIX};
pub use raftsearch_multiraft::{DATA_NAME, GROUPS_DIRECTORY, adopt_directory};

/// Why a node cannot go on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StopReason {
    /// The node was drained and has left the cluster.
    Removed,
    /// A peer proved that the data directory was rolled back. The node must start again, and then has a new disk id.
    DiskRejected,
    /// The node could not join its cluster, for this reason.
    Failed(String),
}

/// A running node. Cloning is cheap.
#[derive(Clone)]
pub struct Node(Arc<Lifecycle>, RequestScope);

struct Lifecycle {
    runtime: Runtime,
    /// Set once the cluster is founded or joined.
    multiraft: SetOnce<MultiRaft>,
    /// Set once the node may also serve.
    member: SetOnce<Arc<Member>>,
    startup_wait_cause: raftsearch_multiraft::WaitCause,
    is_ready: AtomicBool,
    stop_reason: SetOnce<StopReason>,
    shutdown_request: Notify,
    has_shut_down: SetOnce<()>,
}

impl Node {
    /// Locks the data directory and listens for peers. It returns before the cluster has formed.
    pub async fn start(runtime: Runtime, mut config: NodeConfig) -> anyhow::Result<Self> {
        let disk_budget = raftsearch_runtime::DiskBudget::default();
        config.tuning.index.disk_budget = disk_budget.clone();
        config.tuning.index.open_files = Default::default();
        config.tuning.index.routing_key_cache = Default::default();
        let identity = IdentityConfig {
            disk_budget,
            node_id: config.id,
            data_directory: config.data_directory.clone(),
            listen_address: config.peer_address.clone(),
            advertise_address: config.advertise_address.clone(),
            initial_cluster: config.initial_cluster.clone(),
            join_addresses: config.join.clone(),
            max_founding_version: config.held_version,
            ..IdentityConfig::default()
        };
        let multiraft_config =
            MultiRaftConfig { identity, tuning: config.tuning.raft.fit_memory(runtime.memory.get_limit_bytes()) };
        // A node that has left greets no peer, because another machine may have its id.
        let is_removed = removal_marker::has_marker(&runtime, &config);
        let startup = if is_removed { None } else { Some(Startup::open(runtime.clone(), multiraft_config).await?) };
        let lifecycle = Arc::new(Lifecycle {
            runtime: runtime.clone(),
            multiraft: SetOnce::new(),
            member: SetOnce::new(),
            startup_wait_cause: startup.as_ref().map(Startup::get_wait_cause).unwrap_or_default(),
            is_ready: AtomicBool::new(false),
            stop_reason: SetOnce::new(),
            shutdown_request: Notify::new(),
            has_shut_down: SetOnce::new(),
        });
        runtime.spawn(lifecycle.clone().run(startup, config));
        Ok(Self(lifecycle, RequestScope::default()))
    }

    /// Returns whether the node has joined its cluster and can coordinate requests.
    pub fn is_ready(&self) -> bool {
        self.0.is_ready.load(Ordering::Relaxed)
    }

    /// Returns the runtime that the node was started with.
    pub fn get_runtime(&self) -> &Runtime {
        &self.0.runtime
    }

    /// Returns the node's Raft groups, for diagnosis, once it has founded or joined its cluster.
    pub fn get_multiraft(&self) -> Option<MultiRaft> {
        self.0.member.get().map(|member| member.multiraft.clone())
    }

    /// Returns the budget of the node's disk, for diagnosis, once it has joined its cluster.
    pub fn get_disk_budget(&self) -> Option<raftsearch_runtime::DiskBudget> {
        self.0.member.get().map(|member| member.config.tuning.index.disk_budget.clone())
    }

    /// Returns the cluster version by whose rules this node coordinates requests, once it has joined its cluster.
    pub fn get_cluster_version(&self) -> Option<raftsearch_model::FormatVersion> {
        self.0.member.get().map(|member| member.catalog.get_cluster_version())
    }

    /// Returns what the peers report about suspensions of this node, once it has joined its cluster.
    pub fn get_peer_silences(&self) -> Option<&raftsearch_transport::PeerSilences> {
        self.0.multiraft.get().map(|multiraft| multiraft.get_transport().get_silences())
    }

    /// Completes when the node cannot go on. The caller then calls [`Node::shutdown`].
    pub async fn wait_until_stopped(&self) -> StopReason {
        self.0.stop_reason.wait().await.clone()
    }

    /// Transfers the node's leaderships, stops it and unlocks its data directory.
    pub async fn shutdown(&self) {
        self.0.shutdown_request.notify_one();
        self.0.has_shut_down.wait().await;
    }
}

impl Lifecycle {
    async fn run(self: Arc<Self>, startup: Option<Startup>, config: NodeConfig) {
        let serve = async {
            let reason = self.serve(startup, config.clone()).await;
            self.is_ready.store(false, Ordering::Relaxed);
            self.stop_reason.set(reason).expect("a node stops once");
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = self.shutdown_request.notified() => {}
            () = serve => {}
        }
        self.is_ready.store(false, Ordering::Relaxed);
        if let Some(multiraft) = self.multiraft.get() {
            multiraft.shutdown().await;
        }
        if removal_marker::has_marker(&self.runtime, &config)
            && let Err(error) = removal_marker::delete_data(&self.runtime, &config).await
        {
            tracing::error!("the node has left the cluster, but cannot delete its data: {error}");
        }
        self.has_shut_down.set(()).expect("a node shuts down once");
    }

    async fn serve(&self, startup: Option<Startup>, config: NodeConfig) -> StopReason {
        let Some(startup) = startup else { return StopReason::Removed };
        let factory = Factory::new(self.runtime.clone(), config.tuning.index.clone());
        let multiraft = match startup.finish(Arc::new(factory)).await {
            Ok(multiraft) => multiraft,
            Err(error) => return StopReason::Failed(format!("{error:#}")),
        };
        assert!(self.multiraft.set(multiraft.clone()).is_ok(), "a node starts once");
        let member = Member::start(self.runtime.clone(), multiraft, config).await;
        assert!(self.member.set(member.clone()).is_ok(), "a node joins once");
        background::run_tasks(&member, &self.is_ready).await
    }
}
