//! Faults of a local node that keeps running: a silent partition, CPU starvation and a slow disk.

use std::collections::BTreeMap;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use raftsearch_launcher::{Condition, Direction, LocalCluster, Network};
use raftsearch_model::NodeId;
use tokio::runtime::{Builder, Runtime};

use crate::event::{Action, Event, NodeAction};

/// A starved node runs for 10 ms and is then stopped for 90 ms, as under a container's exhausted CPU quota.
const STARVED_RUN_TIME: Duration = Duration::from_millis(10);
const STARVED_STOP_TIME: Duration = Duration::from_millis(90);
/// What a slow disk adds to each `fsync` and `fdatasync`.
const SLOW_SYNC_DELAY: &str = "400ms";
/// The threads of a node that write and sync files.
const DISK_THREAD_NAMES: [&str; 2] = ["log", "disk"];

enum Impairment {
    Isolation(Vec<Direction>),
    /// The thread that stops and continues the node until the sender is dropped.
    Starvation(mpsc::Sender<()>, JoinHandle<nix::Result<()>>),
    /// The `strace` process that delays the node's system calls.
    SlowDisk(Child),
}

/// A local cluster whose nodes can be impaired.
pub(crate) struct ImpairedCluster {
    pub nodes: LocalCluster,
    network: Network,
    impairments: BTreeMap<NodeId, Impairment>,
    _proxy_runtime: Runtime,
}

impl ImpairedCluster {
    /// Starts `nodes`. Only the links of the nodes that `events` isolate go through proxies.
    pub fn start(mut nodes: LocalCluster, events: &[Event]) -> Result<Self> {
        let is_isolated = |node| events.iter().any(|event| event.action == Action::Node(NodeAction::Isolate, node));
        let (network, runtime) =
            (Network::default(), Builder::new_multi_thread().worker_threads(1).enable_all().build()?);
        runtime.block_on(network.start_proxies(&mut nodes, |(left, right)| is_isolated(left) || is_isolated(right)))?;
        nodes.start_all()?;
        Ok(Self { nodes, network, impairments: BTreeMap::new(), _proxy_runtime: runtime })
    }

    /// Holds back all bytes between founder `node` and the other founders, without closing a connection.
    pub fn isolate_node(&mut self, node: NodeId) -> Result<()> {
        self.heal_node(node)?;
        let peers = self.nodes.list_nodes().into_iter();
        let directions: Vec<_> = peers.flat_map(|peer| [(node, peer), (peer, node)]).collect();
        self.network.set_condition(&directions, Some(Condition::Stalled));
        self.impairments.insert(node, Impairment::Isolation(directions));
        Ok(())
    }

    pub fn starve_node(&mut self, node: NodeId) -> Result<()> {
        self.heal_node(node)?;
        let (process, (sender, receiver)) = (self.get_process(node)?, mpsc::channel());
        let thread = thread::spawn(move || {
            while receiver.recv_timeout(STARVED_RUN_TIME) == Err(RecvTimeoutError::Timeout) {
                kill(process, Signal::SIGSTOP)?;
                thread::sleep(STARVED_STOP_TIME);
                kill(process, Signal::SIGCONT)?;
            }
            Ok(())
        });
        self.impairments.insert(node, Impairment::Starvation(sender, thread));
        Ok(())
    }

    pub fn slow_down_disk(&mut self, node: NodeId) -> Result<()> {
        self.heal_node(node)?;
        let mut command = Command::new("strace");
        command.args(["-qq", "-e", "trace=fsync,fdatasync", "-e", "status=none", "-e"]);
        command.arg(format!("inject=fsync,fdatasync:delay_exit={SLOW_SYNC_DELAY}"));
        for thread in std::fs::read_dir(format!("/proc/{}/task", self.get_process(node)?))? {
            let thread = thread?;
            if DISK_THREAD_NAMES.contains(&std::fs::read_to_string(thread.path().join("comm"))?.trim_end()) {
                command.arg("-p").arg(thread.file_name());
            }
        }
        let tracer = command.stdin(Stdio::null()).spawn().context("cannot start `strace`")?;
        self.impairments.insert(node, Impairment::SlowDisk(tracer));
        Ok(())
    }

    /// Ends the impairment of `node`, if it has one.
    pub fn heal_node(&mut self, node: NodeId) -> Result<()> {
        match self.impairments.remove(&node) {
            None => {}
            Some(Impairment::Isolation(directions)) => self.network.set_condition(&directions, None),
            Some(Impairment::Starvation(sender, thread)) => {
                drop(sender);
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            }
            Some(Impairment::SlowDisk(mut tracer)) => {
                ensure!(tracer.try_wait()?.is_none(), "`strace` has ended early, so the disk was not slow");
                kill(Pid::from_raw(tracer.id() as i32), Signal::SIGTERM)?;
                tracer.wait()?;
            }
        }
        Ok(())
    }

    pub fn heal_all(&mut self) -> Result<()> {
        self.nodes.list_nodes().into_iter().try_for_each(|node| self.heal_node(node))
    }

    fn get_process(&self, node: NodeId) -> Result<Pid> {
        let id = self.nodes.get_process_id(node).with_context(|| format!("node {node} is not running"))?;
        Ok(Pid::from_raw(id as i32))
    }
}
