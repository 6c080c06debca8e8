//! Simulated nodes that append records and exchange watermarks as the Raft driver does.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_identity::{DiskId, IdentityConfig, IdentityError, NodeIdentity, Startup};
use raftsearch_model::FormatVersion;
use raftsearch_runtime::Runtime;
use raftsearch_simulation::{Host, Simulation};
use raftsearch_transport::{Lane, NodeId};
use raftsearch_wal::{Batch, Record, WalConfig};

pub const SECOND: Duration = Duration::from_secs(1);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
const HEARTBEAT_SERVICE: u8 = 1;

/// A node whose start-up has finished.
#[derive(Clone)]
pub struct Node {
    pub identity: NodeIdentity,
    pub records: Vec<Record>,
    /// The sender's disk id in the last accepted frame of each peer.
    pub heard: Arc<Mutex<BTreeMap<NodeId, DiskId>>>,
}

type Outcome = Arc<Mutex<Option<Result<Node, IdentityError>>>>;

/// Hosts for the node ids 0 and above. The first `initial_member_count` are founders, and the others join through node 0.
pub struct Cluster {
    pub simulation: Simulation,
    pub hosts: Vec<Host>,
    pub founding_version: Option<FormatVersion>,
    initial_member_count: usize,
    outcomes: Vec<Outcome>,
}

impl Cluster {
    pub fn new(seed: u64, initial_member_count: usize, joiner_count: usize) -> Self {
        raftsearch_simulation::initialize_logging();
        let simulation = Simulation::new(seed);
        let hosts: Vec<_> =
            (0..initial_member_count + joiner_count).map(|id| simulation.add_host(&format!("host{id}"))).collect();
        let outcomes = hosts.iter().map(|_| Outcome::default()).collect();
        Self { simulation, hosts, founding_version: None, initial_member_count, outcomes }
    }

    pub fn create_config(&self, id: usize) -> IdentityConfig {
        let mut config = IdentityConfig {
            node_id: id as NodeId,
            data_directory: "/var/node".into(),
            listen_address: "0.0.0.0:1".to_owned(),
            max_founding_version: self.founding_version,
            wal: WalConfig { segment_bytes: 16 << 10, spare_segment_count: 1 },
            ..IdentityConfig::default()
        };
        if id < self.initial_member_count {
            config.initial_cluster =
                (0..self.initial_member_count).map(|id| (id as NodeId, format!("host{id}:1"))).collect();
        } else {
            config.advertise_address = Some(format!("host{id}:1"));
            config.join_addresses = vec!["nowhere:1".to_owned(), "host0:1".to_owned()];
        }
        config
    }

    /// Returns the settings with which node 0 accepts joins after it has founded a cluster alone.
    pub fn create_grown_config(&self) -> IdentityConfig {
        IdentityConfig {
            initial_cluster: [].into(),
            advertise_address: Some("host0:1".to_owned()),
            join_addresses: vec!["host1:1".to_owned()],
            ..self.create_config(0)
        }
    }

    /// Lets node 0 found a cluster alone, and node 1 join it.
    pub async fn found_and_grow(&self) {
        self.start_node(0);
        self.wait_until_linked(&[0]).await;
        self.start_with_config(0, self.create_grown_config());
        self.start_node(1);
        self.wait_until_linked(&[0, 1]).await;
    }

    /// Starts a new process of node `id`, killing the current one.
    pub fn start_node(&self, id: usize) {
        self.start_with_config(id, self.create_config(id));
    }

    pub fn start_with_config(&self, host_index: usize, config: IdentityConfig) {
        let runtime = self.hosts[host_index].start();
        let outcome = Arc::clone(&self.outcomes[host_index]);
        *outcome.lock() = None;
        runtime.clone().spawn(async move {
            let result = start_node(runtime, config).await;
            *outcome.lock() = Some(result);
        });
    }

    pub fn adopt_and_start(&self, host_index: usize, config: IdentityConfig) {
        let runtime = self.hosts[host_index].start();
        raftsearch_identity::adopt_directory(&runtime, &config.data_directory, Some(config.get_advertise_address()))
            .unwrap();
        self.start_with_config(host_index, config);
    }

    /// Starts every node, and waits until all exchange frames.
    pub async fn start_all(&self) {
        (0..self.hosts.len()).for_each(|id| self.start_node(id));
        self.wait_until_linked(&(0..self.hosts.len()).collect::<Vec<_>>()).await;
    }

    pub fn get_node(&self, id: usize) -> Option<Node> {
        let outcome = self.outcomes[id].lock();
        outcome.as_ref().filter(|_| self.hosts[id].is_running()).map(|result| result.as_ref().unwrap().clone())
    }

    pub fn get_identity(&self, id: usize) -> NodeIdentity {
        self.get_node(id).unwrap().identity
    }

    pub fn get_disk_id(&self, id: usize) -> DiskId {
        self.get_identity(id).get_disk_id()
    }

    /// Fails if the start of node `id` ends within 30 s.
    pub async fn assert_start_waits(&self, id: usize) {
        self.simulation.sleep(30 * SECOND).await;
        assert!(self.get_node(id).is_none());
    }

    pub async fn wait_for_error(&self, id: usize) -> IdentityError {
        assert!(self.simulation.wait_until(10 * SECOND, || self.outcomes[id].lock().is_some()).await);
        self.outcomes[id].lock().take().unwrap().err().unwrap()
    }

    /// Waits until the nodes `ids` have started and each accepts new frames of each other's current disk.
    pub async fn wait_until_linked(&self, ids: &[usize]) {
        ids.iter().filter_map(|&id| self.get_node(id)).for_each(|node| node.heard.lock().clear());
        let is_linked = || {
            let Some(nodes) = ids.iter().map(|&id| self.get_node(id)).collect::<Option<Vec<_>>>() else { return false };
            nodes.iter().enumerate().all(|(index, node)| {
                let mut others = ids.iter().zip(&nodes).enumerate().filter(|&(other_index, _)| other_index != index);
                others.all(|(_, (&id, other))| {
                    node.heard.lock().get(&(id as NodeId)) == Some(&other.identity.get_disk_id())
                        && node.identity.get_bootstrap_record() == other.identity.get_bootstrap_record()
                })
            })
        };
        assert!(self.simulation.wait_until(20 * SECOND, is_linked).await, "nodes {ids:?} do not exchange frames");
    }

    /// Appends a record on node `id`, and waits until its reachable peers have received the watermark.
    pub async fn append_record(&self, id: usize, payload: &[u8]) {
        let mut batch = Batch::default();
        batch.push(0, &[payload]);
        assert_eq!(self.get_identity(id).get_log().append(batch).await.unwrap().len(), 1);
        self.simulation.sleep(HEARTBEAT_INTERVAL + Duration::from_millis(5)).await;
    }

    pub fn find_files(&self, id: usize, substring: &str) -> Vec<PathBuf> {
        let paths = self.hosts[id].get_disk().list_files().into_iter().map(|(path, _)| path);
        paths.filter(|path| path.to_string_lossy().contains(substring)).collect()
    }
}

async fn start_node(runtime: Runtime, config: IdentityConfig) -> Result<Node, IdentityError> {
    let identity = Startup::open(runtime.clone(), config).await?.finish().await?;
    let mut records = Vec::new();
    identity.get_log().replay_records(|record| records.push(record))?;
    let node = Node { identity: identity.clone(), records, heard: Arc::default() };
    let receiver = node.clone();
    identity.get_transport().register_service(HEARTBEAT_SERVICE, move |request| {
        if let Some(disk_id) =
            receiver.identity.accept_watermark(request.sender, request.payload[..].try_into().unwrap())
        {
            receiver.heard.lock().insert(request.sender, disk_id);
        }
    });
    runtime.clone().spawn(async move {
        loop {
            for (peer, _) in identity.list_verified_peers() {
                if let Some(watermark) = identity.create_watermark(peer) {
                    identity.get_transport().send(peer, Lane::Control, HEARTBEAT_SERVICE, &watermark).ok();
                }
            }
            runtime.sleep(HEARTBEAT_INTERVAL).await;
        }
    });
    Ok(node)
}
