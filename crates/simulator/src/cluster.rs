//! The nodes of a simulation, and the process supervisor that restarts them.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::future::Future;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_model::NodeId;
use raftsearch_multiraft::{GroupId, MultiRaft, ReplicaHandle};
use raftsearch_node::{NodeConfig, Tuning};
use raftsearch_simulation::{Exit, Generator, Host, Simulation};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::convergence::PROGRESS_TIMEOUT;
use crate::member::REMOVED_REASON;
use crate::{Member, Violation, convert_millis};

/// The interval at which stopped processes are restarted, and at which [`Cluster::wait_until`] retries.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// These polls outlast the longest delay of a fault, which is a disk job of 2 s.
const SETTLING_POLL_COUNT: usize = 50;

/// A simulated cluster, and the violations that were found in it.
pub struct Cluster {
    /// The simulated world.
    pub simulation: Simulation,
    generator: RefCell<Generator>,
    members: RefCell<Vec<Rc<Member>>>,
    violations: RefCell<Vec<Violation>>,
    zone_count: u64,
    tuning: Tuning,
}

fn format_address(node: NodeId) -> String {
    format!("node{node}:7801")
}

impl Cluster {
    /// Starts nodes 1 to `founder_count`, and gives them `zone_count` zones in turn, or none if it is 0.
    pub fn new(simulation: Simulation, founder_count: u64, zone_count: u64, tuning: Tuning) -> Self {
        let generator = RefCell::new(simulation.create_generator());
        let (members, violations) = Default::default();
        let cluster = Self { simulation, generator, members, violations, zone_count, tuning };
        let founders: BTreeMap<_, _> = (1..=founder_count).map(|node| (node, format_address(node))).collect();
        for _ in 0..founder_count {
            cluster.add_member(founders.clone(), Vec::new());
        }
        cluster
    }

    /// Starts a node that joins through the present members.
    pub fn join_node(&self) -> Rc<Member> {
        self.add_member(BTreeMap::new(), self.list_members().iter().map(|member| format_address(member.id)).collect())
    }

    fn add_member(&self, initial_cluster: BTreeMap<NodeId, String>, join: Vec<String>) -> Rc<Member> {
        let id = self.members.borrow().len() as NodeId + 1;
        let config = NodeConfig {
            id,
            data_directory: "/node".into(),
            peer_address: format_address(id),
            advertise_address: None,
            initial_cluster,
            join,
            zone: id.checked_rem(self.zone_count).map(|zone| format!("zone{zone}")),
            tuning: self.tuning.clone(),
        };
        let member = Rc::new(Member::new(self.simulation.add_host(&format!("node{id}")), config));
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
                self.restart_stopped_processes();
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
    pub async fn keep_stopped<T>(&self, member: &Member, future: impl Future<Output = T>) -> T {
        member.outages.count_during(future).await
    }

    /// Returns the node with the id `node`, even if it has left.
    pub fn get_member(&self, node: NodeId) -> Rc<Member> {
        self.members.borrow()[node as usize - 1].clone()
    }

    /// Returns the nodes that run or will be restarted.
    pub fn list_members(&self) -> Vec<Rc<Member>> {
        self.members.borrow().iter().filter(|member| !member.is_retired.get()).cloned().collect()
    }

    /// Returns every node that was ever started.
    pub(crate) fn list_all_members(&self) -> Vec<Rc<Member>> {
        self.members.borrow().clone()
    }

    /// Returns the hosts of [`Cluster::list_members`].
    pub fn list_hosts(&self) -> Vec<Host> {
        self.list_members().iter().map(|member| member.host.clone()).collect()
    }

    /// Blocks all traffic between `member` and the other nodes.
    pub fn isolate_member(&self, member: &Member) {
        self.simulation.get_network().partition(std::slice::from_ref(&member.host), &self.list_hosts());
    }

    pub(crate) fn choose_member(&self) -> Rc<Member> {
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

    fn get_multiraft(&self, node: NodeId) -> Option<MultiRaft> {
        self.get_member(node).get_node()?.get_multiraft()
    }

    /// Returns the replicas of `member`, for faults and diagnosis. Checks of promises use requests instead.
    pub(crate) fn list_replicas(&self, member: &Member) -> Vec<Arc<ReplicaHandle>> {
        let Some(multiraft) = self.get_multiraft(member.id) else { return Vec::new() };
        multiraft.list_groups().into_iter().filter_map(|group| multiraft.get_replica(group)).collect()
    }

    /// Fails unless every node is ready and every voter of every group is intact, so that any one disk can be lost.
    pub fn check_redundancy(&self) -> Result<(), String> {
        let mut newest_configurations = BTreeMap::<GroupId, Arc<_>>::new();
        for member in self.list_members() {
            if !member.is_ready() {
                return Err(format!("node {} is not ready", member.id));
            }
            for replica in self.list_replicas(&member) {
                let configuration = replica.get_configuration();
                let newest = newest_configurations.entry(replica.get_group()).or_insert(configuration.clone());
                if configuration.index > newest.index {
                    *newest = configuration;
                }
            }
        }
        for (group, configuration) in newest_configurations {
            let is_intact = |voter: &&raftsearch_multiraft::Member| {
                self.get_multiraft(voter.node).and_then(|multiraft| multiraft.get_replica(group)).is_some_and(
                    |replica| {
                        replica.get_replica_id() == voter.replica
                            && replica.is_ready()
                            && replica.get_configuration().index == configuration.index
                    },
                )
            };
            if let Some(voter) = configuration.iter_voters().find(|voter| !is_intact(voter)) {
                return Err(format!(
                    "the voter on node {} of group {group} is not ready: {configuration:?}",
                    voter.node
                ));
            }
        }
        Ok(())
    }

    /// Waits until the cluster has been redundant for so long that every node knows that its peers are well.
    pub(crate) async fn wait_until_healthy(&self) -> Result<(), String> {
        let check = async || {
            for _ in 0..SETTLING_POLL_COUNT {
                self.check_redundancy()?;
                self.simulation.sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        self.wait_until(PROGRESS_TIMEOUT, check).await
    }

    /// Describes every process and replica, one per line.
    pub fn describe(&self) -> String {
        let mut lines = Vec::new();
        for member in self.members.borrow().iter() {
            let (is_ready, exit, is_leaving) = (member.is_ready(), member.host.get_exit(), member.is_leaving.get());
            lines.push(format!("node {}: ready {is_ready}, leaving {is_leaving}, exit {exit:?}", member.id));
            for replica in self.list_replicas(member) {
                let configuration = replica.get_configuration();
                let list = |members: &[raftsearch_multiraft::Member]| -> Vec<_> {
                    members.iter().map(|member| (member.replica, member.node)).collect()
                };
                lines.push(format!(
                    "  group {} replica {}: ready {}, leader {:?}, applied {}, committed {}; at {}: voters {:?}, \
                     outgoing {:?}, learners {:?}, target {:?}",
                    replica.get_group(),
                    replica.get_replica_id(),
                    replica.is_ready(),
                    replica.get_leader(),
                    replica.get_applied_index(),
                    replica.get_commit_index(),
                    configuration.index,
                    list(&configuration.voters),
                    list(&configuration.outgoing_voters),
                    list(&configuration.learners),
                    configuration.target.voters,
                ));
            }
        }
        lines.join("\n")
    }
}
