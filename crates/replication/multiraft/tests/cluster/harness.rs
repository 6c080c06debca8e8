//! A simulated cluster, with a record of what its proposers were told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use raftsearch_multiraft::{
    DiskId, GroupId, IdentityConfig, MultiRaft, MultiRaftConfig, ProposeError, ReplicaHandle, Target, Tuning,
};
use raftsearch_simulation::{Host, Simulation, initialize_logging};

use crate::list_machine::{Commands, ListFactory, ListReader};

pub const GROUP: GroupId = GroupId(1);
/// The simulated time after which a wait fails.
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Default)]
struct History {
    next_command: u64,
    committed: BTreeMap<GroupId, BTreeMap<u64, Bytes>>,
    refused: BTreeSet<Bytes>,
}

#[derive(Clone)]
struct GroupPlan {
    members: Vec<(u64, DiskId)>,
    preferred_leader: u64,
    target: Option<Target>,
}

/// Nodes are numbered from 1.
pub struct Cluster {
    pub simulation: Simulation,
    tuning: Tuning,
    hosts: Vec<Host>,
    nodes: Arc<Mutex<BTreeMap<u64, MultiRaft>>>,
    plans: Arc<Mutex<BTreeMap<GroupId, GroupPlan>>>,
    history: Arc<Mutex<History>>,
}

/// Runs `test` on a founded cluster without groups.
pub fn run_cluster(seed: u64, node_count: u64, tuning: Tuning, test: impl AsyncFnOnce(&Cluster)) {
    initialize_logging();
    let simulation = Simulation::new(seed);
    let hosts = (1..=node_count).map(|node| simulation.add_host(&format!("n{node}"))).collect();
    let cluster =
        Cluster { simulation, tuning, hosts, nodes: Arc::default(), plans: Arc::default(), history: Arc::default() };
    cluster.simulation.block_on(async {
        cluster.list_nodes().for_each(|node| cluster.start(node));
        cluster
            .wait_until("all nodes start", || cluster.list_nodes().all(|node| cluster.find_node(node).is_some()))
            .await;
        test(&cluster).await;
    });
}

/// Runs `test` on three nodes with [`GROUP`], which node 1 leads.
pub fn run_group(tuning: Tuning, test: impl AsyncFnOnce(&Cluster)) {
    run_cluster(1, 3, tuning, async |cluster| {
        cluster.create_group(GROUP, &[1, 2, 3], 1);
        cluster.wait_until_converged(GROUP, &[1, 2, 3]).await;
        test(cluster).await;
    });
}

impl Cluster {
    pub fn list_nodes(&self) -> impl Iterator<Item = u64> + use<> {
        1..=self.hosts.len() as u64
    }

    pub fn get_host(&self, node: u64) -> &Host {
        &self.hosts[node as usize - 1]
    }

    /// Starts a process that, like a real node, repeats the creation and the target of every group.
    pub fn start(&self, node: u64) {
        self.nodes.lock().remove(&node);
        let runtime = self.get_host(node).start();
        let identity = IdentityConfig {
            node_id: node,
            data_directory: "/data".into(),
            listen_address: format!("n{node}:7801"),
            initial_cluster: self.list_nodes().map(|node| (node, format!("n{node}:7801"))).collect(),
            ..IdentityConfig::default()
        };
        let config = MultiRaftConfig { identity, tuning: self.tuning.clone() };
        let (nodes, plans) = (self.nodes.clone(), self.plans.clone());
        runtime.clone().spawn(async move {
            let factory = Arc::new(ListFactory { runtime: runtime.clone() });
            let multi_raft = match MultiRaft::start(runtime.clone(), config, factory).await {
                Ok(multi_raft) => multi_raft,
                Err(error) => return runtime.tasks.abort_process(&format!("{error:#}")),
            };
            nodes.lock().insert(node, multi_raft.clone());
            let repeat_plans = async {
                loop {
                    plans.lock().iter().for_each(|(&group, plan)| apply_plan(&multi_raft, group, plan));
                    runtime.sleep(milliseconds(500)).await;
                }
            };
            tokio::select! {
                biased;
                () = multi_raft.get_identity().wait_until_disk_rejected() => runtime.tasks.abort_process("disk rejected"),
                _ = repeat_plans => {}
            }
        });
    }

    pub async fn raise_to_latest_version(&self) {
        for node in self.list_nodes() {
            let identity = self.find_node(node).unwrap().get_identity().clone();
            let raise = async move { identity.raise_cluster_version(raftsearch_model::FormatVersion::LATEST).await };
            assert_eq!(self.get_host(node).run(raise).await, Some(true));
        }
    }

    pub fn find_node(&self, node: u64) -> Option<MultiRaft> {
        self.nodes.lock().get(&node).filter(|_| self.get_host(node).is_running()).cloned()
    }

    pub fn find_replica(&self, node: u64, group: GroupId) -> Option<Arc<ReplicaHandle>> {
        self.find_node(node)?.get_replica(group)
    }

    pub fn get_replica(&self, node: u64, group: GroupId) -> Arc<ReplicaHandle> {
        self.find_replica(node, group).unwrap_or_else(|| panic!("node {node} has no replica of group {group}"))
    }

    pub fn find_reader(&self, node: u64, group: GroupId) -> Option<Arc<ListReader>> {
        self.find_replica(node, group)?.get_reader()?.clone().downcast().ok()
    }

    pub fn get_commands(&self, node: u64, group: GroupId) -> Commands {
        self.find_reader(node, group).map(|reader| reader.published.lock().clone()).unwrap_or_default()
    }

    /// Returns the nodes that believe that they lead `group`.
    pub fn list_leaders(&self, group: GroupId) -> Vec<u64> {
        self.list_nodes()
            .filter(|&node| self.find_replica(node, group).is_some_and(|replica| replica.is_leader()))
            .collect()
    }

    pub fn create_group(&self, group: GroupId, nodes: &[u64], preferred_leader: u64) {
        let get_disk = |node| self.find_node(node).unwrap().get_identity().get_disk_id();
        let members = nodes.iter().map(|&node| (node, get_disk(node))).collect();
        self.update_plan(group, GroupPlan { members, preferred_leader, target: None });
    }

    pub fn set_target(&self, group: GroupId, voters: &[u64], learners: &[u64]) {
        let plan = self.plans.lock()[&group].clone();
        let version = plan.target.as_ref().map_or(1, |target| target.version + 1);
        let (voters, learners, preferred_leader) = (voters.to_vec(), learners.to_vec(), Some(voters[0]));
        self.update_plan(
            group,
            GroupPlan { target: Some(Target { version, voters, learners, preferred_leader }), ..plan },
        );
    }

    fn update_plan(&self, group: GroupId, plan: GroupPlan) {
        self.list_nodes().filter_map(|node| self.find_node(node)).for_each(|node| apply_plan(&node, group, &plan));
        self.plans.lock().insert(group, plan);
    }

    pub fn isolate(&self, node: u64) {
        self.simulation.get_network().partition(std::slice::from_ref(self.get_host(node)), &self.hosts);
    }

    pub fn heal(&self) {
        self.simulation.get_network().heal();
    }

    pub async fn sleep(&self, duration_ms: u64) {
        self.simulation.sleep(milliseconds(duration_ms)).await;
    }

    /// Returns the simulated time until `condition` held.
    pub async fn wait_until(&self, description: &str, condition: impl FnMut() -> bool) -> Duration {
        let start = self.simulation.get_elapsed();
        assert!(
            self.simulation.wait_until(TIMEOUT, condition).await,
            "timeout until {description}\n{}",
            self.describe()
        );
        self.simulation.get_elapsed() - start
    }

    fn describe(&self) -> String {
        let mut text = String::new();
        for node in self.list_nodes() {
            text += &format!(
                "node {node}: exit {:?}, started {}\n",
                self.get_host(node).get_exit(),
                self.find_node(node).is_some()
            );
            for replica in self.plans.lock().keys().take(4).filter_map(|&group| self.find_replica(node, group)) {
                text += &format!(
                    "  group {} replica {}: leader {:?}, ready {}, damaged {}, halted {}, commit {}, applied {}, {:?}\n",
                    replica.get_group(),
                    replica.get_replica_id(),
                    replica.get_leader(),
                    replica.is_ready(),
                    replica.is_damaged(),
                    replica.is_halted(),
                    replica.get_commit_index(),
                    replica.get_applied_index(),
                    replica.get_configuration(),
                );
            }
        }
        text
    }

    /// Proposes a unique command of `size` bytes on `node`, and records the outcome.
    pub fn propose(
        &self,
        node: u64,
        group: GroupId,
        size: usize,
    ) -> impl Future<Output = Result<u64, ProposeError>> + Send + use<> {
        let history = self.history.clone();
        let mut command = history.lock().next_command.to_le_bytes().to_vec();
        history.lock().next_command += 1;
        command.resize(size.max(8), 7);
        let command = Bytes::from(command);
        let proposal = self.find_replica(node, group).map(|replica| replica.propose(command.clone()));
        async move {
            let result = proposal.ok_or(ProposeError::NotLeader { hint: None })?.await;
            let mut history = history.lock();
            match &result {
                Ok(applied) => {
                    assert_eq!(applied.output, command, "a proposer got another entry's output");
                    let previous = history.committed.entry(group).or_default().insert(applied.index, command);
                    assert_eq!(previous, None, "two proposals were committed at index {}", applied.index);
                }
                Err(ProposeError::Unknown) => {}
                Err(_) => _ = history.refused.insert(command),
            }
            result.map(|applied| applied.index)
        }
    }

    /// Commits one command through one of `nodes`, retrying until it succeeds. Returns its index.
    pub async fn write_through(&self, nodes: &[u64], group: GroupId, size: usize) -> u64 {
        let deadline = self.simulation.get_elapsed() + TIMEOUT;
        while self.simulation.get_elapsed() < deadline {
            for leader in self.list_leaders(group).into_iter().filter(|leader| nodes.contains(leader)) {
                if let Ok(index) = self.propose(leader, group, size).await {
                    return index;
                }
            }
            self.sleep(1).await;
        }
        panic!("timeout until a write to group {group} commits\n{}", self.describe());
    }

    /// Commits `count` commands of 200 bytes, one per 2 ms.
    pub async fn write_many(&self, group: GroupId, count: usize) {
        let nodes: Vec<u64> = self.list_nodes().collect();
        for _ in 0..count {
            self.write_through(&nodes, group, 200).await;
            self.sleep(2).await;
        }
    }

    pub fn get_last_committed_index(&self, group: GroupId) -> u64 {
        self.history.lock().committed.get(&group).and_then(|commands| commands.keys().last().copied()).unwrap_or(0)
    }

    /// Forgets the acknowledgements above `index`, whose loss a test expects.
    pub fn forget_commits_above(&self, group: GroupId, index: u64) {
        self.history.lock().committed.entry(group).or_default().retain(|&committed, _| committed <= index);
    }

    /// Waits until the replicas on `nodes` are ready and equal, then checks them against the history.
    pub async fn wait_until_converged(&self, group: GroupId, nodes: &[u64]) {
        self.wait_until(&format!("group {group} converges on {nodes:?}"), || {
            let Some(replicas) = nodes.iter().map(|&node| self.find_replica(node, group)).collect::<Option<Vec<_>>>()
            else {
                return false;
            };
            replicas.iter().any(|replica| replica.is_leader())
                && replicas.iter().all(|replica| {
                    replica.is_ready()
                        && replica.get_leader() == replicas[0].get_leader()
                        && replica.get_applied_index() == replicas[0].get_commit_index()
                        && replica.get_applied_index() >= self.get_last_committed_index(group)
                })
        })
        .await;
        let commands = self.get_commands(nodes[0], group);
        for &node in nodes {
            assert!(
                self.get_commands(node, group) == commands,
                "nodes {node} and {} differ in group {group}",
                nodes[0]
            );
        }
        let history = self.history.lock();
        let applied: BTreeMap<u64, Bytes> = commands.iter().cloned().collect();
        for (index, command) in history.committed.get(&group).into_iter().flatten() {
            assert!(applied.get(index) == Some(command), "the acknowledged entry {index} of group {group} is lost");
        }
        assert!(!applied.values().any(|command| history.refused.contains(command)), "a refused proposal was applied");
        assert_eq!(applied.values().collect::<BTreeSet<_>>().len(), commands.len(), "a command was applied twice");
    }

    /// Waits until exactly `voters` and `learners` hold `group` with their current disks, and have converged.
    pub async fn wait_until_placed(&self, group: GroupId, voters: &[u64], learners: &[u64]) {
        let is_placed = |node: u64| match self.find_replica(node, group) {
            None => !voters.contains(&node) && !learners.contains(&node),
            Some(replica) => {
                let configuration = replica.get_configuration();
                let members = if voters.contains(&node) { &configuration.voters } else { &configuration.learners };
                !configuration.is_joint()
                    && (configuration.voters.len(), configuration.learners.len()) == (voters.len(), learners.len())
                    && (voters.contains(&node) || learners.contains(&node))
                    && members.iter().any(|member| member.replica == replica.get_replica_id())
            }
        };
        self.wait_until(&format!("group {group} has the voters {voters:?}"), || self.list_nodes().all(is_placed)).await;
        self.wait_until_converged(group, &[voters, learners].concat()).await;
    }

    /// Returns the files of `node` whose path contains `substring`, with their lengths.
    pub fn list_files(&self, node: u64, substring: &str) -> Vec<(std::path::PathBuf, u64)> {
        let mut files = self.get_host(node).get_disk().list_files();
        files.retain(|(path, _)| path.to_string_lossy().contains(substring));
        files
    }

    pub fn count_file_bytes(&self, node: u64, substring: &str) -> u64 {
        self.list_files(node, substring).iter().map(|(_, length)| length).sum()
    }
}

fn apply_plan(node: &MultiRaft, group: GroupId, plan: &GroupPlan) {
    node.create_group(group, Bytes::from_static(b"descriptor"), &plan.members, Some(plan.preferred_leader));
    plan.target.iter().for_each(|target| node.set_target(group, target.clone()));
    node.get_replica(group).inspect(|replica| replica.mark_configuration_reported(u64::MAX));
}
