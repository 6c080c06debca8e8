//! The network: links between hosts, their faults, listeners and connection set-up.

mod capacity;
mod connection;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_runtime::{BoxFuture, Connection, Listener, Network};
use tokio::sync::mpsc;

pub use capacity::NetworkCapacity;
use capacity::{SharedQueue, compute_retransmission_timeout};
pub(crate) use connection::Endpoint;

use crate::Host;
use crate::process::Process;
use crate::scheduler::Scheduler;

/// The time after the first connection attempt to a host that does not answer. It then doubles, as for a TCP SYN.
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONNECT_ATTEMPTS: u32 = 7;
const FIRST_EPHEMERAL_PORT: u16 = 32768;

/// The indexes of the sending and the receiving host.
type Link = (usize, usize);

/// What happens to the frames that one host sends to another.
#[derive(Clone, Debug, PartialEq)]
pub struct LinkConditions {
    /// The one-way latency. By itself it never reorders the frames of a connection.
    pub latency: RangeInclusive<Duration>,
    /// The throughput of each connection, if it is limited.
    pub bytes_per_second: Option<u64>,
    /// Larger frames are lost, as in an MTU black hole.
    pub max_frame_bytes: Option<usize>,
    /// Whether all later frames of a connection are lost with one above `max_frame_bytes`, as on TCP.
    pub stalls_after_large_frame: bool,
    /// The probability that a frame is lost.
    pub loss_probability: f64,
    /// The probability that a frame arrives a second time, up to `max_reorder_delay` later.
    pub duplication_probability: f64,
    /// The probability that a frame is delayed by up to `max_reorder_delay` while later frames pass it.
    pub reorder_probability: f64,
    /// The longest additional delay of a reordered or duplicated frame.
    pub max_reorder_delay: Duration,
}

impl Default for LinkConditions {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(50)..=Duration::from_micros(500),
            bytes_per_second: None,
            max_frame_bytes: None,
            stalls_after_large_frame: false,
            loss_probability: 0.0,
            duplication_probability: 0.0,
            reorder_probability: 0.0,
            max_reorder_delay: Duration::from_millis(20),
        }
    }
}

/// The last process that listened on an address.
struct Registration {
    host_index: usize,
    process: Weak<Process>,
    backlog: mpsc::UnboundedSender<Box<dyn Connection>>,
}

impl Registration {
    fn get_listening_process(&self) -> Option<Arc<Process>> {
        self.process.upgrade().filter(|process| process.is_running() && !self.backlog.is_closed())
    }
}

#[derive(Default)]
struct State {
    default_conditions: LinkConditions,
    link_conditions: BTreeMap<Link, LinkConditions>,
    blocked_links: BTreeSet<Link>,
    /// Receivers that wait for a blocked link.
    blocked_wakers: Vec<Waker>,
    unpowered_hosts: BTreeSet<usize>,
    listeners: BTreeMap<String, Registration>,
    queue: SharedQueue,
    sent_frame_count: u64,
    connection_attempt_count: u64,
}

/// The controls of the network. Cloning is cheap.
#[derive(Clone)]
pub struct SimulatedNetwork {
    scheduler: Arc<Scheduler>,
    state: Arc<Mutex<State>>,
}

impl SimulatedNetwork {
    pub(crate) fn new(scheduler: Arc<Scheduler>) -> Self {
        Self { scheduler, state: Arc::default() }
    }

    /// Sets the conditions of every link that has none of its own.
    pub fn set_conditions(&self, conditions: LinkConditions) {
        self.state.lock().default_conditions = conditions;
    }

    /// Sets the conditions of the frames from `source` to `target`.
    pub fn set_link_conditions(&self, source: &Host, target: &Host, conditions: LinkConditions) {
        self.state.lock().link_conditions.insert((source.get_index(), target.get_index()), conditions);
    }

    /// Limits the frames of all links together, or removes that limit.
    pub fn set_capacity(&self, capacity: Option<NetworkCapacity>) {
        self.state.lock().queue.capacity = capacity;
    }

    /// Holds all frames from `source` to `target` until [`SimulatedNetwork::heal`], as TCP retransmission does, and
    /// leaves connection attempts between the two unanswered. Neither end is notified.
    pub fn block_link(&self, source: &Host, target: &Host) {
        self.state.lock().blocked_links.insert((source.get_index(), target.get_index()));
    }

    /// Blocks both directions between each host of `first_side` and each other host of `second_side`.
    pub fn partition(&self, first_side: &[Host], second_side: &[Host]) {
        for first in first_side {
            for second in second_side.iter().filter(|second| second.get_index() != first.get_index()) {
                self.block_link(first, second);
                self.block_link(second, first);
            }
        }
    }

    /// Unblocks every link and removes the conditions of single links.
    pub fn heal(&self) {
        let mut state = self.state.lock();
        state.blocked_links.clear();
        state.link_conditions.clear();
        let wakers = std::mem::take(&mut state.blocked_wakers);
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Returns the number of frames that all processes have sent.
    pub fn get_sent_frame_count(&self) -> u64 {
        self.state.lock().sent_frame_count
    }

    /// Returns the number of connections that all processes have tried to open.
    pub fn get_connection_attempt_count(&self) -> u64 {
        self.state.lock().connection_attempt_count
    }

    pub(crate) fn set_powered(&self, host_index: usize, is_powered: bool) {
        let hosts = &mut self.state.lock().unpowered_hosts;
        if is_powered {
            hosts.remove(&host_index)
        } else {
            hosts.insert(host_index)
        };
    }

    /// Breaks the reference cycles between the network and the tasks.
    pub(crate) fn clear(&self) {
        let state = std::mem::take(&mut *self.state.lock());
        drop(state);
    }

    fn get_conditions(&self, link: Link) -> LinkConditions {
        let state = self.state.lock();
        state.link_conditions.get(&link).unwrap_or(&state.default_conditions).clone()
    }

    /// Repeats a frame until the shared queue takes it, and returns its delay in that queue.
    async fn enter_queue(&self) -> Duration {
        let mut drop_count = 0;
        loop {
            if let Some(delay) = self.state.lock().queue.enqueue_frame(self.scheduler.get_time()) {
                return delay;
            }
            self.scheduler.sleep(compute_retransmission_timeout(drop_count)).await;
            drop_count += 1;
        }
    }

    fn sample_latency(&self, link: Link) -> Duration {
        self.scheduler.sample_duration(&self.get_conditions(link).latency)
    }

    /// Returns whether the target's kernel receives a packet and its reply arrives.
    fn is_answering(&self, (source, target): Link) -> bool {
        let state = self.state.lock();
        !state.unpowered_hosts.contains(&target)
            && !state.blocked_links.contains(&(source, target))
            && !state.blocked_links.contains(&(target, source))
    }

    /// If `link` is blocked, returns true and calls the result of `create_waker` when it heals.
    fn wait_if_blocked(&self, link: Link, create_waker: impl FnOnce() -> Waker) -> bool {
        let mut state = self.state.lock();
        let is_blocked = state.blocked_links.contains(&link);
        if is_blocked {
            let waker = create_waker();
            if !state.blocked_wakers.iter().any(|other| other.will_wake(&waker)) {
                state.blocked_wakers.push(waker);
            }
        }
        is_blocked
    }

    fn listen(&self, process: &Arc<Process>, address: &str) -> io::Result<Box<dyn Listener>> {
        let Some((name, Ok(port))) = address.rsplit_once(':').map(|(name, port)| (name, port.parse::<u16>())) else {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, format!("address `{address}` is not `host:port`")));
        };
        let name = if name == "0.0.0.0" { process.host.get_name() } else { name };
        let ports = if port == 0 { FIRST_EPHEMERAL_PORT..=u16::MAX } else { port..=port };
        let listeners = &mut self.state.lock().listeners;
        let address = ports
            .map(|port| format!("{name}:{port}"))
            .find(|address| listeners.get(address).and_then(Registration::get_listening_process).is_none())
            .filter(|_| process.is_running())
            .ok_or(io::ErrorKind::AddrInUse)?;
        let (backlog, connections) = mpsc::unbounded_channel();
        let (host_index, process) = (process.get_host_index(), Arc::downgrade(process));
        listeners.insert(address.clone(), Registration { host_index, process, backlog });
        Ok(Box::new(SimulatedListener { address, connections }))
    }

    async fn connect(&self, process: &Arc<Process>, address: &str) -> io::Result<Box<dyn Connection>> {
        let source = process.get_host_index();
        self.state.lock().connection_attempt_count += 1;
        for attempt in 0..MAX_CONNECT_ATTEMPTS {
            let target = self.state.lock().listeners.get(address).map_or(source, |listener| listener.host_index);
            let round_trip = self.sample_latency((source, target)) + self.sample_latency((target, source));
            self.scheduler.sleep(self.enter_queue().await + round_trip).await;
            if self.is_answering((source, target)) {
                return self.establish_connection(process, address).ok_or(io::ErrorKind::ConnectionRefused.into());
            }
            self.scheduler.sleep(CONNECT_RETRY_INTERVAL * (1 << attempt)).await;
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    fn establish_connection(&self, client: &Arc<Process>, address: &str) -> Option<Box<dyn Connection>> {
        let state = self.state.lock();
        let listener = state.listeners.get(address).filter(|_| client.is_running())?;
        let (server, backlog) = (listener.get_listening_process()?, listener.backlog.clone());
        drop(state);
        let (client_end, server_end) = connection::create_pair(self, client, &server);
        backlog.send(server_end).ok()?;
        Some(client_end)
    }
}

struct SimulatedListener {
    address: String,
    connections: mpsc::UnboundedReceiver<Box<dyn Connection>>,
}

impl Listener for SimulatedListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Connection>>> {
        Box::pin(async { self.connections.recv().await.ok_or(io::ErrorKind::NotConnected.into()) })
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.address.clone())
    }
}

impl Network for Process {
    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let (process, address) = (self.get_shared(), address.to_owned());
        Box::pin(async move { process.host.get_network().listen(&process, &address) })
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Connection>>> {
        let (process, address) = (self.get_shared(), address.to_owned());
        Box::pin(async move { process.host.get_network().connect(&process, &address).await })
    }
}
