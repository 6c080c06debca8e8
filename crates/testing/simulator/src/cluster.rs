//! The nodes of a simulation, and the process supervisor that restarts them.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::future::Future;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_metadata::ClusterState;
use raftsearch_model::{ErrorCode, FormatVersion, NodeId};
use raftsearch_multiraft::{Configuration, GroupId};
use raftsearch_node::{Node, NodeConfig, Tuning};
use raftsearch_simulation::{Exit, Generator, Host, Simulation};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::client::{ADMINISTRATION_TIMEOUT, COLLECTION_NAME, require_success};
use crate::member::REMOVED_REASON;
use crate::{SimulatedNode, Violation, convert_millis};

/// The interval at which stopped processes are restarted, and at which [`Cluster::wait_until`] retries.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A simulated cluster, and the violations that were found in it.
pub struct Cluster {
    /// The simulated world.
    pub simulation: Simulation,
    generator: RefCell<Generator>,
    members: RefCell<Vec<Rc<SimulatedNode>>>,
    violations: RefCell<Vec<Violation>>,
    zone_count: u64,
    tuning: Tuning,
    /// The version at which the cluster is founded, if it is not the latest.
    pub(crate) held_version: Option<FormatVersion>,
    /// Whether durable state was lost while an earlier loss may not have been repaired.
    pub(crate) may_have_lost_majority: Cell<bool>,
    /// Whether a forced recovery of stopped pairs has been requested.
    pub(crate) has_recovered_pairs: Cell<bool>,
    /// See [`crate::RunOptions::has_small_memory`].
    pub(crate) has_small_memory: Cell<bool>,
    /// See [`crate::RunOptions::has_busy_nodes`].
    pub(crate) has_busy_nodes: Cell<bool>,
    /// The virtual time at which a replica of each group was first seen.
    pub(crate) first_group_times: RefCell<BTreeMap<GroupId, Duration>>,
    /// The newest metadata that a node had at any loss of a disk.
    pub(crate) state_before_loss: RefCell<Option<Arc<ClusterState>>>,
    /// Each group's configuration at the last loss of a disk before which it had a running replica.
    pub(crate) configurations_before_loss: RefCell<BTreeMap<GroupId, Arc<Configuration>>>,
}

fn format_address(node: NodeId) -> String {
    format!("node{node}:7801")
}

impl Cluster {
    /// Starts nodes 1 to `initial_member_count`, and gives them `zone_count` zones in turn, or none if it is 0.
    pub fn new(simulation: Simulation, initial_member_count: u64, zone_count: u64, tuning: Tuning) -> Self {
        Self::with_held_version(simulation, initial_member_count, zone_count, tuning, None)
    }

    /// Like [`Cluster::new`], with the same [`NodeConfig::held_version`] on every node.
    pub fn with_held_version(
        simulation: Simulation,
        initial_member_count: u64,
        zone_count: u64,
        tuning: Tuning,
        held_version: Option<FormatVersion>,
    ) -> Self {
        let generator = RefCell::new(simulation.create_generator());
        let (members, violations, may_have_lost_majority, configurations_before_loss) = Default::default();
        let cluster = Self {
            simulation,
            generator,
            members,
            violations,
            zone_count,
            tuning,
            held_version,
            may_have_lost_majority,
            has_recovered_pairs: Cell::default(),
            has_small_memory: Cell::default(),
            has_busy_nodes: Cell::default(),
            state_before_loss: RefCell::default(),
            first_group_times: RefCell::default(),
            configurations_before_loss,
        };
        let initial_members: BTreeMap<_, _> =
            (1..=initial_member_count).map(|node| (node, format_address(node))).collect();
        for _ in 0..initial_member_count {
            cluster.add_member(initial_members.clone(), Vec::new());
        }
        cluster
    }

    /// Starts a node that joins through the present members. A node whose settings name no other is restarted with the
    /// new one as its seed, so it must have founded its cluster.
    pub fn join_node(&self) -> Rc<SimulatedNode> {
        let seeds = self.list_members().iter().map(|member| member.config.borrow().peer_address.clone()).collect();
        let new_member = self.add_member(BTreeMap::new(), seeds);
        if new_member.id == 2 {
            let first_member = self.get_member(1);
            first_member.config.borrow_mut().initial_cluster.clear();
            first_member.config.borrow_mut().join = vec![format_address(2)];
            first_member.host.kill();
        }
        new_member
    }

    /// Asks a random node to drain `member`, whose exit is expected from now on.
    pub async fn drain_member(&self, member: &SimulatedNode) -> Result<(), String> {
        member.is_leaving.set(true);
        let id = member.id;
        let request = |node: Node| async move { node.drain_node(id).await };
        match self.choose_member().call(ADMINISTRATION_TIMEOUT, request).await {
            Some(Err(error)) if error.code == ErrorCode::NotFound => Ok(()),
            result => require_success(result).map_err(|problem| format!("cannot drain node {id}: {problem}")),
        }
    }

    /// Asks `member` to purge the clients' collection, so that every replica rewrites its files and its log.
    pub async fn purge_collection(&self, member: &SimulatedNode) -> Result<(), String> {
        let request = |node: Node| async move { node.purge(COLLECTION_NAME, ADMINISTRATION_TIMEOUT).await };
        require_success(member.call(ADMINISTRATION_TIMEOUT, request).await)
    }

    fn add_member(&self, initial_cluster: BTreeMap<NodeId, String>, join: Vec<String>) -> Rc<SimulatedNode> {
        let id = self.members.borrow().len() as NodeId + 1;
        let config = NodeConfig {
            held_version: self.held_version,
            id,
            data_directory: "/node".into(),
            peer_address: format_address(id),
            advertise_address: None,
            initial_cluster,
            join,
            zone: id.checked_rem(self.zone_count).map(|zone| format!("zone{zone}")),
            tuning: self.tuning.clone(),
        };
        let member = Rc::new(SimulatedNode::new(self.simulation.add_host(&format!("node{id}")), config));
        member.start();
        self.members.borrow_mut().push(member.clone());
        member
    }

    /// Runs the cluster until `future` completes. A process that stops is restarted, except during
    /// [`Cluster::keep_stopped`].
    pub fn run<T>(&self, future: impl Future<Output = T>) -> T {
        let supervise = async {
            loop {
                self.simulation.sleep(POLL_INTERVAL).await;
                self.check_votes();
                self.check_parent_deletions();
                self.restart_stopped_processes();
                self.apply_resource_options();
            }
        };
        self.simulation.block_on(async {
            tokio::select! {
                biased;
                output = future => output,
                never = supervise => never,
            }
        })
    }

    /// It is repeated, because nodes join, and each process measures its memory when it starts.
    fn apply_resource_options(&self) {
        for member in self.list_members() {
            if self.has_busy_nodes.get() {
                member.host.set_busy_without_searches(true);
            }
            if self.has_small_memory.get() {
                member.set_segment_memory_bytes(0);
            }
        }
    }

    fn restart_stopped_processes(&self) {
        for member in self.list_members().iter().filter(|member| !member.host.is_running()) {
            if member.outages.is_active() {
                continue;
            }
            if let Some(reason) = member.find_unexpected_exit() {
                self.report_violation("exit", format!("node {} stopped without a fault: {reason}", member.id));
            }
            match member.host.get_exit() {
                Some(Exit::Aborted(reason)) if reason == REMOVED_REASON => member.is_retired.set(true),
                _ => member.start(),
            }
        }
    }

    /// Keeps `member` from being restarted until `future` completes.
    pub async fn keep_stopped<T>(&self, member: &SimulatedNode, future: impl Future<Output = T>) -> T {
        member.outages.count_during(future).await
    }

    /// Returns the node with the id `node`, even if it has left.
    pub fn get_member(&self, node: NodeId) -> Rc<SimulatedNode> {
        self.members.borrow()[node as usize - 1].clone()
    }

    /// Returns the nodes that run or will be restarted.
    pub fn list_members(&self) -> Vec<Rc<SimulatedNode>> {
        self.members.borrow().iter().filter(|member| !member.is_retired.get()).cloned().collect()
    }

    /// Returns every node that was ever started.
    pub(crate) fn list_all_members(&self) -> Vec<Rc<SimulatedNode>> {
        self.members.borrow().clone()
    }

    /// Returns whether any disk may hold damage that its node has not noticed.
    pub(crate) fn has_damaged_member(&self) -> bool {
        self.list_members().iter().any(|member| member.is_damaged.get())
    }

    /// Returns the hosts of [`Cluster::list_members`].
    pub fn list_hosts(&self) -> Vec<Host> {
        self.list_members().iter().map(|member| member.host.clone()).collect()
    }

    /// Blocks all traffic between `member` and the other nodes.
    pub fn isolate_member(&self, member: &SimulatedNode) {
        self.simulation.get_network().partition(std::slice::from_ref(&member.host), &self.list_hosts());
    }

    pub(crate) fn choose_member(&self) -> Rc<SimulatedNode> {
        self.list_members().choose(&mut self.get_generator()).expect("a cluster keeps at least one member").clone()
    }

    pub(crate) fn get_generator(&self) -> RefMut<'_, Generator> {
        self.generator.borrow_mut()
    }

    /// Returns true with `probability`.
    pub(crate) fn sample_event(&self, probability: f64) -> bool {
        self.get_generator().random_bool(probability)
    }

    pub(crate) fn sample_millis(&self, range: RangeInclusive<u64>) -> Duration {
        self.get_generator().random_range(convert_millis(range))
    }

    /// Sleeps for a random number of milliseconds.
    pub(crate) async fn sleep_millis(&self, range: RangeInclusive<u64>) {
        self.simulation.sleep(self.sample_millis(range)).await;
    }

    /// Repeats `attempt` until it succeeds. After `timeout`, it returns the last error.
    pub async fn wait_until<T>(
        &self,
        timeout: Duration,
        mut attempt: impl AsyncFnMut() -> Result<T, String>,
    ) -> Result<T, String> {
        let deadline = self.simulation.get_elapsed() + timeout;
        loop {
            match attempt().await {
                Err(_) if self.simulation.get_elapsed() < deadline => self.simulation.sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// Records a broken promise.
    pub fn report_violation(&self, check: &str, message: String) {
        tracing::error!(check, message, "violation");
        self.violations.borrow_mut().push(Violation { check: check.to_owned(), message });
    }

    /// Returns the violations so far.
    pub fn list_violations(&self) -> Vec<Violation> {
        self.violations.borrow().clone()
    }
}
