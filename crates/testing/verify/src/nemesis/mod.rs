//! Runs a local cluster and injects faults into it.
//!
//! Faults come in episodes. An episode may begin with one lasting fault. It then has up to three overlapping transient
//! faults, which may take down any number of nodes, and ends when the last of them is repaired.

mod disks;
mod faults;
mod files;
mod upgrade;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use raftsearch_launcher::{ClusterConfig, Direction, LocalCluster, Network, NodeId};
use raftsearch_model::FormatVersion;
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::Arguments;
use crate::generator::Generator;
use crate::health::Cluster;
pub use faults::Fault;
pub use files::remove_subdirectories;

const PEER_PORT_OFFSET: u16 = 100;
/// The probability that an episode begins with a lasting fault.
const LASTING_FAULT_PROBABILITY: f64 = 0.5;

/// What ends a transient fault.
#[derive(Debug)]
enum Repair {
    Start(Vec<NodeId>),
    Resume(NodeId),
    Reconnect(Vec<Direction>),
}

/// Dropping it kills the nodes.
pub struct Nemesis<'a> {
    arguments: &'a Arguments,
    runtime: &'a Runtime,
    cluster: &'a Cluster,
    generator: Generator,
    nodes: LocalCluster,
    network: Network,
    log: File,
    initial_member_count: u64,
    /// The nodes that have not left the cluster, in ascending order.
    members: Vec<NodeId>,
    paused_nodes: Vec<NodeId>,
    /// The nodes that may hold injected damage in files that only a start reads.
    latently_damaged_nodes: BTreeSet<NodeId>,
    draining_node: Option<NodeId>,
    fault_count: u64,
}

impl<'a> Nemesis<'a> {
    /// Starts the proxies and the founders in `directory`, and gives `cluster` their URLs.
    pub fn start(
        arguments: &'a Arguments,
        seed: u64,
        directory: &Path,
        runtime: &'a Runtime,
        cluster: &'a Cluster,
    ) -> Result<Self> {
        let mut generator = Generator::new(seed, 1);
        let initial_member_count = arguments.nodes.unwrap_or(5 - 2 * (seed % 2));
        let binary = arguments.node_binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let hold = ("RAFTSEARCH_HOLD_CLUSTER_VERSION".to_owned(), (u8::from(FormatVersion::LATEST) - 1).to_string());
        // Without a cache, every request reads the damaged files.
        let no_cache = (seed % 4 >= 2).then(|| ("RAFTSEARCH_MAX_CACHE_MIB".to_owned(), "0".to_owned()));
        let mut nodes = LocalCluster::create(ClusterConfig {
            first_ports: arguments.first_port.map(|port| (port, port.saturating_add(PEER_PORT_OFFSET))),
            // With the short delay, the replicas of a node that is down move while other faults are active.
            node_arguments: vec![format!("--replacement-delay={}", generator.choose(&[2, 600]))],
            environment: arguments.upgrade_from.iter().map(|_| hold.clone()).chain(no_cache).collect(),
            timeout: Duration::from_secs(arguments.recovery_timeout),
            ..ClusterConfig::new(binary, directory, initial_member_count as usize)
        })?;
        let (network, members) = (Network::default(), nodes.list_nodes());
        runtime.block_on(network.start_proxies(&mut nodes, |_| true))?;
        members.iter().for_each(|&node| nodes.set_binary(node, arguments.upgrade_from.as_deref()));
        nodes.start_all()?;
        cluster.set_urls(nodes.list_urls());
        let log = File::create(directory.join("faults.log"))?;
        let (paused_nodes, draining_node, fault_count) = Default::default();
        Ok(Self {
            arguments,
            runtime,
            cluster,
            generator,
            nodes,
            network,
            log,
            initial_member_count,
            members,
            paused_nodes,
            latently_damaged_nodes: BTreeSet::new(),
            draining_node,
            fault_count,
        })
    }

    /// Injects the round's faults. Fails if a node crashes or the cluster does not recover.
    pub fn inject_faults(&mut self) -> Result<()> {
        match &self.arguments.upgrade_from {
            Some(old_binary) => self.run_upgrade(old_binary),
            None => self.run_episodes(self.arguments.faults),
        }
    }

    /// Runs episodes until the round has had `end_count` faults, and waits until the cluster is healthy.
    fn run_episodes(&mut self, end_count: u64) -> Result<()> {
        let kinds = match &self.arguments.fault_kinds[..] {
            [] => Fault::value_variants(),
            kinds => kinds,
        };
        let (mut lasting, transient): (Vec<_>, Vec<_>) = kinds.iter().partition(|fault| fault.is_lasting());
        lasting.shuffle(&mut self.generator.0);
        let mut lasting_faults = lasting.iter().cycle();
        while self.fault_count < end_count {
            self.sleep_millis(200..2000);
            let has_lasting_fault = transient.is_empty() || self.generator.0.random_bool(LASTING_FAULT_PROBABILITY);
            let mut defers_restarts = false;
            if let Some(&fault) = has_lasting_fault.then(|| lasting_faults.next()).flatten() {
                self.wait_until_healthy()?;
                self.begin_lasting_fault(fault)?;
                defers_restarts = self.may_leave_one_replica(fault);
            }
            let is_allowed = |fault: &Fault| !(defers_restarts && fault.is_restart());
            let transient = Vec::from_iter(transient.iter().copied().filter(is_allowed));
            let mut repairs = Vec::new();
            for _ in 0..if transient.is_empty() { 0 } else { self.generator.choose(&[1, 1, 2, 3]) } {
                self.sleep_millis(0..500);
                self.check_processes()?;
                let fault = self.generator.choose(&transient);
                repairs.extend(self.begin_transient_fault(fault)?);
            }
            repairs.shuffle(&mut self.generator.0);
            let max_duration_ms = self.generator.choose(&[300, 1500, 4000]);
            self.sleep_millis(0..max_duration_ms);
            for repair in repairs {
                self.sleep_millis(0..500);
                self.apply_repair(repair)?;
            }
            if defers_restarts {
                self.wait_until_healthy()?;
            }
        }
        self.wait_until_healthy()
    }

    /// Fails if a node has exited, unless it is the drained one and its status is 0.
    pub fn check_processes(&mut self) -> Result<()> {
        for node in self.members.clone() {
            match self.nodes.poll_exit(node)? {
                None => {}
                Some(status) if status.success() && self.draining_node == Some(node) => {
                    self.write_log(format!("node {node} has left"));
                    self.draining_node = None;
                    self.members.retain(|&member| member != node);
                    self.publish_members();
                    self.nodes.wipe_node(node)?;
                }
                Some(status) => bail!("node {node} ended with {status}:\n{}", self.nodes.read_log_tail(node)),
            }
        }
        Ok(())
    }

    fn apply_repair(&mut self, repair: Repair) -> Result<()> {
        self.write_log(format!("repair {repair:?}"));
        match repair {
            Repair::Start(nodes) => {
                let mut members = nodes.into_iter().filter(|node| self.members.contains(node));
                members.try_for_each(|node| self.nodes.start_node(node))?;
            }
            Repair::Resume(node) => {
                self.paused_nodes.retain(|&paused| paused != node);
                if self.nodes.get_process_id(node).is_some() {
                    self.nodes.resume_node(node)?;
                }
            }
            Repair::Reconnect(directions) => self.network.set_condition(&directions, None),
        }
        Ok(())
    }

    /// Waits until `attempt` succeeds, but fails at once if a node crashes.
    fn wait_until(&mut self, attempt: impl AsyncFn(&Self) -> Result<()>) -> Result<()> {
        let (runtime, cluster) = (self.runtime, self.cluster);
        runtime.block_on(cluster.wait_until(async || match self.check_processes() {
            Ok(()) => attempt(self).await.map(Ok),
            crash => Ok(crash),
        }))?
    }

    fn wait_until_healthy(&mut self) -> Result<()> {
        self.wait_until(async |nemesis| {
            ensure!(nemesis.draining_node.is_none(), "the drained node {:?} has not exited", nemesis.draining_node);
            nemesis.cluster.check_health(false).await
        })?;
        self.write_log("healthy");
        for &node in &self.members {
            files::remove_subdirectories(&self.nodes.get_data_directory(node), "quarantine-")?;
        }
        Ok(())
    }

    /// Waits until a `GET` of `target` succeeds on `node`, or the node has left.
    fn wait_until_responsive(&mut self, node: NodeId, target: &str) -> Result<()> {
        self.wait_until(async |nemesis| match nemesis.members.contains(&node) {
            true => nemesis.cluster.http.get::<Value>(&nemesis.nodes.get_url(node), target).await.map(drop),
            false => Ok(()),
        })
    }

    fn list_running_nodes(&self) -> Vec<NodeId> {
        let is_running =
            |node: &NodeId| self.nodes.get_process_id(*node).is_some() && !self.paused_nodes.contains(node);
        self.members.iter().copied().filter(is_running).collect()
    }

    fn publish_members(&self) {
        self.cluster.set_urls(self.members.iter().map(|&node| self.nodes.get_url(node)).collect());
    }

    fn record_fault(&mut self, fault: Fault, details: impl Debug) {
        self.write_log(format!("{} {details:?}", fault.get_name()));
        self.fault_count += 1;
        let mut findings = self.cluster.findings.lock();
        findings.add_count("faults", fault.get_name(), 1);
        findings.add_count("checks", "faults", 1);
    }

    /// Logs `message` with the time of the history, and with the Unix time for comparison with the nodes' logs.
    fn write_log(&mut self, message: impl AsRef<str>) {
        let (elapsed, now) = (self.cluster.start.elapsed(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        // The log only helps a diagnosis, so a failure to write it does not fail the round.
        let _ = writeln!(self.log, "{:.3} {:.3} {}", now.as_secs_f64(), elapsed.as_secs_f64(), message.as_ref());
    }

    fn sleep_millis(&mut self, range: Range<u64>) {
        thread::sleep(Duration::from_millis(self.generator.0.random_range(range)));
    }
}
