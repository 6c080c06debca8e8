//! The nodes of a local cluster and their life cycle.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::Signal;

use crate::ports::PortReservations;
use crate::process::{Spawner, send_signal};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const LOG_TAIL_LINES: usize = 20;

/// A node's id, from 1.
pub type NodeId = u64;

/// How to start a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The `raftsearch` binary.
    pub binary: PathBuf,
    /// The directory that holds `node-ID/` and `node-ID.log` for each node.
    pub data_directory: PathBuf,
    /// The number of founding nodes.
    pub node_count: usize,
    /// The HTTP port and the peer port of node 1; further nodes count up from them. `None` chooses free ports.
    pub first_ports: Option<(u16, u16)>,
    /// The CPUs of the nodes. `None` inherits the caller's.
    pub cpus: Option<Vec<usize>>,
    /// How many of `cpus` each node has to itself, in the order of the ids. With `None`, the nodes share all.
    pub cpus_per_node: Option<usize>,
    /// The zones, assigned to the nodes in turn. Empty for none.
    pub zones: Vec<String>,
    /// Further arguments of every `raftsearch node`.
    pub node_arguments: Vec<String>,
    /// Further environment variables of every node.
    pub environment: Vec<(String, String)>,
    /// How long a node may take to become ready or to exit.
    pub timeout: Duration,
}

impl ClusterConfig {
    /// Returns a configuration with free ports, no zones and no CPU list.
    pub fn new(binary: impl Into<PathBuf>, data_directory: impl Into<PathBuf>, node_count: usize) -> Self {
        Self {
            binary: binary.into(),
            data_directory: data_directory.into(),
            node_count,
            first_ports: None,
            cpus: None,
            cpus_per_node: None,
            zones: Vec::new(),
            node_arguments: Vec::new(),
            environment: Vec::new(),
            timeout: Duration::from_secs(120),
        }
    }

    fn select_cpus(&self, id: NodeId) -> Result<Option<Vec<usize>>> {
        let (Some(cpus), Some(count)) = (&self.cpus, self.cpus_per_node) else { return Ok(self.cpus.clone()) };
        let selected = cpus.chunks_exact(count).nth(id as usize - 1);
        let describe = || format!("the CPU list has {} CPUs, too few for node {id} at {count} per node", cpus.len());
        Ok(Some(selected.with_context(describe)?.to_vec()))
    }
}

struct Node {
    http_address: SocketAddr,
    peer_address: SocketAddr,
    /// The addresses at which this founder dials other founders, where they are not their peer addresses.
    dial_addresses: BTreeMap<NodeId, SocketAddr>,
    binary: PathBuf,
    /// The process, until it has been waited for.
    child: Option<Child>,
}

/// A cluster of node processes. A method that is given an unknown node id panics.
pub struct LocalCluster {
    config: ClusterConfig,
    nodes: Vec<Node>,
    ports: PortReservations,
    spawner: Spawner,
}

impl LocalCluster {
    /// Starts the founding nodes and waits until all are ready.
    pub fn start(config: ClusterConfig) -> Result<Self> {
        let mut cluster = Self::create(config)?;
        cluster.start_all()?;
        Ok(cluster)
    }

    /// Chooses the addresses of the founding nodes, and starts none.
    pub fn create(config: ClusterConfig) -> Result<Self> {
        ensure!(config.node_count > 0, "the node count is 0, but a cluster needs a node");
        fs::create_dir_all(&config.data_directory)
            .with_context(|| format!("cannot create {}", config.data_directory.display()))?;
        let mut cluster =
            Self { spawner: Spawner::start()?, config, nodes: Vec::new(), ports: PortReservations::default() };
        for _ in 0..cluster.config.node_count {
            cluster.allocate_node()?;
        }
        Ok(cluster)
    }

    /// Makes founder `id` dial founder `peer` at `address`, such as that of a proxy, from its next start on.
    pub(crate) fn set_dial_address(&mut self, id: NodeId, peer: NodeId, address: SocketAddr) {
        self.get_node_mut(id).dial_addresses.insert(peer, address);
    }

    /// Returns the binary that node `id` starts with.
    pub fn get_binary(&self, id: NodeId) -> &Path {
        &self.get_node(id).binary
    }

    /// Makes node `id` run `binary`, or else the configured one, from its next start on.
    pub fn set_binary(&mut self, id: NodeId, binary: Option<&Path>) {
        self.get_node_mut(id).binary = binary.unwrap_or(&self.config.binary).to_owned();
    }

    /// Returns the address on which node `id` listens for peers.
    pub fn get_peer_address(&self, id: NodeId) -> SocketAddr {
        self.get_node(id).peer_address
    }

    /// Returns the ids of all nodes, running or not.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        (1..=self.nodes.len() as NodeId).collect()
    }

    /// Returns the HTTP address of node `id`.
    pub fn get_http_address(&self, id: NodeId) -> SocketAddr {
        self.get_node(id).http_address
    }

    /// Returns the base URL of node `id`, such as `http://127.0.0.1:7701`.
    pub fn get_url(&self, id: NodeId) -> String {
        format!("http://{}", self.get_http_address(id))
    }

    /// Returns the base URLs of all nodes, in id order.
    pub fn list_urls(&self) -> Vec<String> {
        self.list_nodes().into_iter().map(|id| self.get_url(id)).collect()
    }

    /// Returns the process id of node `id`, unless it is known to have exited.
    pub fn get_process_id(&self, id: NodeId) -> Option<u32> {
        self.get_node(id).child.as_ref().map(Child::id)
    }

    /// Returns the data directory of node `id`.
    pub fn get_data_directory(&self, id: NodeId) -> PathBuf {
        self.config.data_directory.join(format!("node-{id}"))
    }

    /// Returns the file that node `id` appends its output to.
    pub fn get_log_path(&self, id: NodeId) -> PathBuf {
        self.get_data_directory(id).with_extension("log")
    }

    /// Returns the last lines of the output of node `id`.
    pub fn read_log_tail(&self, id: NodeId) -> String {
        let log = fs::read_to_string(self.get_log_path(id)).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }

    /// Starts a new node that joins the cluster, and returns without waiting for it. A cluster's only node accepts a
    /// join only with `--join` in its own settings, so it is restarted.
    pub fn add_node(&mut self) -> Result<NodeId> {
        let id = self.allocate_node()?;
        self.start_node(id)?;
        if id == 2 && self.get_process_id(1).is_some() {
            self.stop_node(1)?;
            self.start_node(1)?;
        }
        Ok(id)
    }

    /// Starts the stopped node `id` with its usual command line, and returns without waiting for it.
    pub fn start_node(&mut self, id: NodeId) -> Result<()> {
        ensure!(self.get_process_id(id).is_none(), "node {id} is already running");
        let child = self.spawner.spawn(self.create_command(id)?, self.config.select_cpus(id)?);
        let child =
            child.with_context(|| format!("cannot start {} as node {id}", self.get_node(id).binary.display()))?;
        self.get_node_mut(id).child = Some(child);
        Ok(())
    }

    /// Starts every stopped node and waits until all are ready.
    pub fn start_all(&mut self) -> Result<()> {
        for id in self.list_nodes() {
            if self.get_process_id(id).is_none() {
                self.start_node(id)?;
            }
        }
        self.list_nodes().into_iter().try_for_each(|id| self.wait_until_ready(id))
    }

    /// Waits until `GET /ready` of node `id` succeeds. Fails at once, with the node's output, if any node exits.
    pub fn wait_until_ready(&mut self, id: NodeId) -> Result<()> {
        let deadline = Instant::now() + self.config.timeout;
        while !probe_readiness(self.get_http_address(id)).unwrap_or(false) {
            self.check_processes()?;
            if Instant::now() > deadline {
                bail!("node {id} is not ready after {:?}:\n{}", self.config.timeout, self.read_log_tail(id));
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Fails, with the node's output, if a node has exited by itself with a status other than 0.
    pub fn check_processes(&mut self) -> Result<()> {
        for id in self.list_nodes() {
            if let Some(status) = self.poll_exit(id)? {
                self.check_exit_status(id, status)?;
            }
        }
        Ok(())
    }

    /// Returns the exit status of node `id`, once, if it has exited by itself.
    pub fn poll_exit(&mut self, id: NodeId) -> Result<Option<ExitStatus>> {
        let child = &mut self.get_node_mut(id).child;
        let status = child.as_mut().map(Child::try_wait).transpose()?.flatten();
        if status.is_some() {
            *child = None;
        }
        Ok(status)
    }

    /// Waits until node `id` has exited, for example after a drain. Fails unless its status is 0.
    pub fn wait_until_exited(&mut self, id: NodeId) -> Result<()> {
        let deadline = Instant::now() + self.config.timeout;
        while self.get_process_id(id).is_some() {
            if let Some(status) = self.poll_exit(id)? {
                return self.check_exit_status(id, status);
            }
            ensure!(Instant::now() < deadline, "node {id} is still running after {:?}", self.config.timeout);
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Kills node `id` with SIGKILL, if it is running.
    pub fn kill_node(&mut self, id: NodeId) -> Result<()> {
        if let Some(mut child) = self.get_node_mut(id).child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Stops node `id` with SIGTERM and waits for it. Fails unless its status is 0.
    pub fn stop_node(&mut self, id: NodeId) -> Result<()> {
        self.request_stop(id)?;
        self.wait_until_exited(id)
    }

    /// Stops all nodes at once with SIGTERM and waits for them. Fails unless every status is 0.
    pub fn stop_all(&mut self) -> Result<()> {
        self.list_nodes().into_iter().try_for_each(|id| self.request_stop(id))?;
        let results: Vec<Result<()>> = self.list_nodes().into_iter().map(|id| self.wait_until_exited(id)).collect();
        results.into_iter().collect()
    }

    /// Freezes node `id` with SIGSTOP. Its connections stay open.
    pub fn pause_node(&self, id: NodeId) -> Result<()> {
        send_signal(self.get_child(id)?, Signal::SIGSTOP)
    }

    /// Resumes node `id` with SIGCONT.
    pub fn resume_node(&self, id: NodeId) -> Result<()> {
        send_signal(self.get_child(id)?, Signal::SIGCONT)
    }

    /// Deletes the data directory of the stopped node `id`.
    pub fn wipe_node(&self, id: NodeId) -> Result<()> {
        ensure!(self.get_process_id(id).is_none(), "node {id} is running, so its data cannot be deleted");
        let directory = self.get_data_directory(id);
        fs::remove_dir_all(&directory).with_context(|| format!("cannot delete {}", directory.display()))
    }

    fn get_node(&self, id: NodeId) -> &Node {
        &self.nodes[id as usize - 1]
    }

    fn get_node_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[id as usize - 1]
    }

    fn get_child(&self, id: NodeId) -> Result<&Child> {
        self.get_node(id).child.as_ref().with_context(|| format!("node {id} is not running"))
    }

    fn request_stop(&self, id: NodeId) -> Result<()> {
        let Some(child) = &self.get_node(id).child else { return Ok(()) };
        send_signal(child, Signal::SIGTERM)?;
        send_signal(child, Signal::SIGCONT)
    }

    fn check_exit_status(&self, id: NodeId, status: ExitStatus) -> Result<()> {
        ensure!(status.success(), "node {id} ended with {status}:\n{}", self.read_log_tail(id));
        Ok(())
    }

    fn allocate_node(&mut self) -> Result<NodeId> {
        let (http_address, peer_address) = match self.config.first_ports {
            Some((http_port, peer_port)) => {
                (offset_address(http_port, self.nodes.len())?, offset_address(peer_port, self.nodes.len())?)
            }
            None => (self.ports.reserve_address()?, self.ports.reserve_address()?),
        };
        self.nodes.push(Node {
            http_address,
            peer_address,
            dial_addresses: BTreeMap::new(),
            binary: self.config.binary.clone(),
            child: None,
        });
        Ok(self.nodes.len() as NodeId)
    }

    fn create_command(&self, id: NodeId) -> Result<Command> {
        let node = self.get_node(id);
        let mut command = Command::new(&node.binary);
        command.args(["node", "--id", &id.to_string(), "--data-dir"]).arg(self.get_data_directory(id));
        command.args(["--http-addr", &node.http_address.to_string(), "--peer-addr", &node.peer_address.to_string()]);
        if id == 1
            && self.config.node_count == 1
            && let Some(second_node) = self.nodes.get(1)
        {
            command.args(["--join", &second_node.peer_address.to_string()]);
        } else if id as usize <= self.config.node_count {
            let initial_members = (1..).zip(&self.nodes[..self.config.node_count]);
            let members: Vec<_> = initial_members
                .map(|(id, peer)| format!("{id}={}", node.dial_addresses.get(&id).unwrap_or(&peer.peer_address)))
                .collect();
            command.args(["--initial-cluster", &members.join(",")]);
        } else {
            let seeds: Vec<_> =
                self.nodes[..id as usize - 1].iter().map(|node| node.peer_address.to_string()).collect();
            command.args(["--join", &seeds.join(",")]);
        }
        if let Some(zone) = self.config.zones.iter().cycle().nth(id as usize - 1) {
            command.args(["--zone", zone]);
        }
        let log_path = self.get_log_path(id);
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        command.args(&self.config.node_arguments).envs(self.config.environment.iter().cloned());
        // In its own process group, a node does not receive the terminal's Ctrl-C; the launcher stops it.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        Ok(command)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        for id in self.list_nodes() {
            // A failure means that the process is already gone.
            let _ = self.kill_node(id);
        }
    }
}

fn offset_address(first_port: u16, offset: usize) -> Result<SocketAddr> {
    let port = u16::try_from(usize::from(first_port) + offset);
    Ok((Ipv4Addr::LOCALHOST, port.with_context(|| format!("port {first_port} + {offset} exceeds 65535"))?).into())
}

fn probe_readiness(address: SocketAddr) -> io::Result<bool> {
    let mut stream = TcpStream::connect_timeout(&address, PROBE_TIMEOUT)?;
    stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
    stream.write_all(format!("GET /ready HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n").as_bytes())?;
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line)?;
    Ok(status_line.ends_with(b" 200"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_share_the_cpus_or_get_disjoint_ones() {
        let mut config = ClusterConfig { cpus: Some(vec![4, 5, 8, 9, 10]), ..ClusterConfig::new("", "", 3) };
        assert_eq!(config.select_cpus(3).unwrap(), config.cpus);
        config.cpus_per_node = Some(2);
        assert_eq!([1, 2].map(|id| config.select_cpus(id).unwrap().unwrap()), [[4, 5], [8, 9]]);
        assert!(config.select_cpus(3).is_err());
    }
}
