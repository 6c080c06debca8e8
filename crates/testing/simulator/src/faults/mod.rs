//! The choice and the timing of faults.

mod disk;
mod membership;
mod network;
mod process;
mod splits;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use raftsearch_model::NodeId;
use raftsearch_simulation::{DiskImage, Host};
use rand::seq::IndexedRandom;
use tokio::sync::RwLock;

use crate::scenario::choose;
use crate::{Cluster, Scenario, SimulatedNode};

/// For this long a lost disk may still become a voter, because its peers have not noticed the loss.
const LOSS_DETECTION_DELAY: Duration = Duration::from_millis(1500);

/// A kind of fault or operator action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Kill,
    PowerLoss,
    ClusterPowerLoss,
    InstantRestart,
    GracefulRestart,
    CrashAtDiskOperation,
    Pause,
    ThreadPause,
    CpuStarvation,
    ClockJump,
    Isolation,
    Partition,
    OneWayPartition,
    PartialPartition,
    UnreliableNetwork,
    ConnectionReset,
    SlowDisk,
    FullDisk,
    IoError,
    ClusterReadError,
    Corruption,
    DamageInUse,
    Wipe,
    Rollback,
    Join,
    Drain,
    PermanentFailure,
    Purge,
}

impl Fault {
    pub const ALL: [Self; 28] = [
        Self::Kill,
        Self::PowerLoss,
        Self::ClusterPowerLoss,
        Self::InstantRestart,
        Self::GracefulRestart,
        Self::CrashAtDiskOperation,
        Self::Pause,
        Self::ThreadPause,
        Self::CpuStarvation,
        Self::ClockJump,
        Self::Isolation,
        Self::Partition,
        Self::OneWayPartition,
        Self::PartialPartition,
        Self::UnreliableNetwork,
        Self::ConnectionReset,
        Self::SlowDisk,
        Self::FullDisk,
        Self::IoError,
        Self::ClusterReadError,
        Self::Corruption,
        Self::DamageInUse,
        Self::Wipe,
        Self::Rollback,
        Self::Join,
        Self::Drain,
        Self::PermanentFailure,
        Self::Purge,
    ];

    /// Returns whether the fault can be confined to one node, and is over when that node has recovered.
    pub fn affects_single_node(self) -> bool {
        !matches!(
            self,
            Self::ClusterPowerLoss
                | Self::Partition
                | Self::ClusterReadError
                | Self::UnreliableNetwork
                | Self::Corruption
                | Self::DamageInUse
        )
    }
}

/// Injects the faults of a scenario. Each method for one fault also ends it, and returns whether it could inject it.
pub(crate) struct FaultInjector<'a> {
    cluster: &'a Cluster,
    scenario: &'a Scenario,
    /// Held exclusively by a fault that must not overlap with others, and shared by the rest.
    exclusion: RwLock<()>,
    /// Whether faults may destroy state or change the membership.
    are_lasting_faults_allowed: Cell<bool>,
    /// When the peers have noticed the last loss of durable state.
    loss_detection_time: Cell<Duration>,
    /// An earlier state of each node's disk.
    disk_images: RefCell<BTreeMap<NodeId, DiskImage>>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a Cluster, scenario: &'a Scenario) -> Self {
        let (exclusion, are_lasting_faults_allowed, loss_detection_time, disk_images) = Default::default();
        cluster.simulation.get_network().set_conditions(scenario.link_conditions.clone());
        let injector =
            Self { cluster, scenario, exclusion, are_lasting_faults_allowed, loss_detection_time, disk_images };
        cluster.list_members().iter().for_each(|member| injector.reset_pool_latencies(member));
        injector
    }

    pub fn allow_lasting_faults(&self) {
        self.are_lasting_faults_allowed.set(true);
    }

    /// Starts faults until the virtual time `end`, and returns when all have ended. Fails if a node does not recover.
    pub async fn run_until(&self, end: Duration) -> Result<(), String> {
        let run_sequence = async |_| {
            while self.cluster.simulation.get_elapsed() < end {
                self.cluster.sleep_millis(0..=700).await;
                if self.cluster.sample_event(0.3) {
                    self.wait_for_raft_event().await;
                }
                if self.cluster.simulation.get_elapsed() < end {
                    let member = self.choose_victim();
                    member.faults.count_during(self.run_fault(&member)).await?;
                }
            }
            Ok(())
        };
        try_join_all((0..self.scenario.concurrent_fault_count).map(run_sequence)).await.map(drop)
    }

    /// Waits briefly for an election, a configuration change or a new replica, so that a fault interrupts it.
    async fn wait_for_raft_event(&self) {
        let Some(multiraft) = self.cluster.choose_member().get_node().and_then(|node| node.get_multiraft()) else {
            return;
        };
        let (runtime, mut subscription) = (self.cluster.simulation.get_runtime(), multiraft.subscribe());
        let deadline = runtime.now() + Duration::from_millis(500);
        drop(runtime.timeout_at(deadline, subscription.wait_for_changes()).await);
        self.cluster.sleep_millis(0..=3).await;
    }

    async fn run_fault(&self, member: &Rc<SimulatedNode>) -> Result<(), String> {
        let fault = choose(&mut self.cluster.get_generator(), &self.scenario.faults);
        if self.inject_fault(fault, member).await? {
            metrics::counter!("simulator_faults_total", "fault" => format!("{fault:?}")).increment(1);
        }
        if self.scenario.expects_availability && self.are_lasting_faults_allowed.get() {
            self.cluster.wait_until_healthy().await?;
        }
        Ok(())
    }

    async fn inject_fault(&self, fault: Fault, member: &Rc<SimulatedNode>) -> Result<bool, String> {
        if fault == Fault::Rollback {
            return self.roll_back_disk(member).await;
        }
        let _shared = self.exclusion.read().await;
        if member.is_retired.get() {
            return Ok(false);
        }
        tracing::info!(?fault, node = member.id, "begin");
        let mut is_injected = true;
        match fault {
            Fault::Kill => self.stop_member(member, Host::kill).await,
            Fault::PowerLoss => self.stop_member(member, Host::cut_power).await,
            Fault::ClusterPowerLoss => self.stop_members(&self.cluster.list_members(), Host::cut_power).await,
            Fault::InstantRestart => is_injected = self.restart_instantly(member),
            Fault::GracefulRestart => self.restart_gracefully(member).await,
            Fault::CrashAtDiskOperation => is_injected = self.crash_at_disk_operation(member).await,
            Fault::Pause => self.pause_process(member).await,
            Fault::ThreadPause => is_injected = self.pause_thread(member).await,
            Fault::CpuStarvation => self.starve_process(member).await,
            Fault::ClockJump => self.move_clocks(member).await,
            Fault::PartialPartition if self.scenario.expects_availability => self.cut_one_link(member).await,
            Fault::Isolation | Fault::Partition | Fault::OneWayPartition | Fault::PartialPartition => {
                self.partition_network(fault, member).await;
            }
            Fault::UnreliableNetwork => self.degrade_network().await,
            Fault::ConnectionReset => member.host.reset_connections(),
            Fault::SlowDisk => self.slow_disk(member).await,
            Fault::FullDisk => self.fill_disks(member).await,
            Fault::IoError => self.fail_disk(member).await,
            Fault::ClusterReadError => self.fail_all_reads().await,
            Fault::DamageInUse => is_injected = self.damage_files_in_use(member),
            Fault::Corruption => is_injected = self.corrupt_files(member).await,
            Fault::Wipe if self.scenario.has_overlapping_losses && self.cluster.sample_event(0.5) => {
                is_injected = self.wipe_other_disks(member).await;
            }
            Fault::Wipe => is_injected = self.wipe_disk(member).await,
            Fault::Join => is_injected = self.join_node(),
            Fault::Drain => is_injected = self.drain_node(member).await,
            Fault::PermanentFailure => is_injected = self.destroy_node(member).await,
            Fault::Purge => is_injected = self.cluster.purge_collection(member).await.is_ok(),
            Fault::Rollback => unreachable!("it is handled above"),
        }
        tracing::info!(?fault, node = member.id, is_injected, "end");
        Ok(is_injected)
    }

    /// Returns a random node, with a preference for leaders.
    fn choose_victim(&self) -> Rc<SimulatedNode> {
        let member = self.cluster.choose_member();
        let replicas = self.cluster.list_replicas(&member);
        let leader = replicas.choose(&mut self.cluster.get_generator()).and_then(|replica| replica.get_leader());
        let leader = leader.map(|leader| self.cluster.get_member(leader)).filter(|leader| !leader.is_retired.get());
        leader.filter(|_| self.cluster.sample_event(0.5)).unwrap_or(member)
    }

    /// Waits for the duration of a fault: below, near or above the timeouts of the failure detector.
    async fn sleep_during_fault(&self) {
        let range = choose(&mut self.cluster.get_generator(), &[0..=100, 200..=600, 200..=600, 600..=2500]);
        self.cluster.sleep_millis(range).await;
    }

    /// Must precede the loss.
    fn note_state_loss(&self) {
        self.note_overlap();
        self.cluster.configurations_before_loss.borrow_mut().extend(self.cluster.find_newest_configurations());
        let states = self.cluster.state_before_loss.take().into_iter().chain(self.cluster.find_newest_state());
        self.cluster.state_before_loss.replace(states.max_by_key(|state| state.index));
        if self.cluster.check_redundancy().is_ok() {
            self.cluster.list_members().iter().for_each(|member| member.has_restarted.set(false));
        }
        self.loss_detection_time.set(self.cluster.simulation.get_elapsed() + LOSS_DETECTION_DELAY);
    }

    /// Records whether a loss or damage that begins now may overlap an earlier loss.
    fn note_overlap(&self) {
        if self.cluster.simulation.get_elapsed() < self.loss_detection_time.get()
            || self.cluster.check_redundancy().is_err()
        {
            metrics::counter!("simulator_overlapping_losses_total").increment(1);
            self.cluster.may_have_lost_majority.set(true);
        }
    }

    /// Returns whether `member` may lose its durable state now, apart from the state of the other replicas.
    fn is_state_loss_enabled(&self, member: &SimulatedNode) -> bool {
        self.are_lasting_faults_allowed.get()
            && self.scenario.collection.replicas >= Some(2)
            && self.cluster.list_members().iter().all(|other| other.id == member.id || !other.is_damaged.get())
    }

    /// Returns whether every voter is intact, so that `member` may be damaged or rolled back.
    fn can_lose_state(&self, member: &SimulatedNode) -> bool {
        self.is_state_loss_enabled(member) && self.cluster.check_redundancy().is_ok()
    }

    /// Returns whether `member` may lose its whole disk. One founder keeps its own, or they would found a new cluster.
    fn can_lose_disk(&self, member: &SimulatedNode) -> bool {
        let is_remaining_initial_member = |other: &Rc<SimulatedNode>| {
            other.id != member.id
                && other.id <= self.scenario.initial_member_count
                && other.is_ready()
                && !other.is_leaving.get()
        };
        self.can_lose_state(member)
            || (self.scenario.has_overlapping_losses
                && self.is_state_loss_enabled(member)
                && self.cluster.list_members().iter().any(is_remaining_initial_member))
    }
}

#[cfg(test)]
mod tests {
    use raftsearch_model::CollectionRequest;
    use raftsearch_node::Tuning;
    use raftsearch_simulation::Simulation;

    use super::*;
    use crate::Client;
    use crate::convergence::PROGRESS_TIMEOUT;

    #[test]
    fn history_learns_of_a_split_that_only_lost_disks_had() {
        let cluster = Cluster::new(Simulation::new(0), 1, 0, Tuning::create_for_simulation());
        cluster.run(async {
            let request = CollectionRequest { shards: Some(1), ..CollectionRequest::new(1) };
            let client = Client::create_collection(&cluster, &request).await.unwrap();
            client.split_shard(0, PROGRESS_TIMEOUT).await.unwrap();
            client.history.borrow_mut().splits.clear();
            let scenario = Scenario::sample(&mut cluster.simulation.create_generator());
            FaultInjector::new(&cluster, &scenario).note_state_loss();
            cluster.get_member(1).host.cut_power();
            client.inspect_ranges();
            assert_eq!(client.list_shards(), [1, 2]);
        });
    }
}
