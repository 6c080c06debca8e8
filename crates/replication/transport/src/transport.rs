//! The transport's public operations.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use bytes::Bytes;
use metrics::{Counter, Gauge};
use parking_lot::Mutex;
use raftsearch_runtime::{BoxFuture, HashMap, Instant, Runtime};
use tokio::sync::oneshot;

use crate::channel::{Channel, LaneMetrics, PendingCall};
use crate::congestion::{Budgets, ConnectTimes, REDIAL_CREDITS_PER_CONNECTION};
use crate::dialer::{self, Route};
use crate::frame::{MessageHeader, MessageKind};
use crate::handshake::{Answer, Hello};
use crate::io_thread::IoThread;
use crate::peer::{Peer, TICK_INTERVAL};
use crate::{
    AT_ONCE, CallError, CallLease, Lane, NodeId, PeerEvent, PeerSilences, Request, SendError, ServiceId, acceptor,
    progress, relay, suspension,
};

type Handler = Box<dyn Fn(Request) + Send + Sync>;
type InternalHandler = fn(&Arc<Shared>, Request);
type AddressHandler = Box<dyn Fn(Bytes) -> BoxFuture<'static, Result<Bytes, String>> + Send + Sync>;
type EventListener = Arc<dyn Fn(PeerEvent) + Send + Sync>;

/// What the handles and the tasks of a transport share.
pub(crate) struct Shared {
    pub runtime: Runtime,
    pub node_id: NodeId,
    /// A random id that tells this process from other processes of the same node.
    pub process: u64,
    pub cluster_id: OnceLock<u64>,
    pub uses_relays: AtomicBool,
    pub connect_times: ConnectTimes,
    pub silences: PeerSilences,
    pub budgets: Budgets,
    pub io_thread: IoThread,
    pub peers: ArcSwap<HashMap<NodeId, Arc<Peer>>>,
    /// Indexed by service id.
    pub handlers: Vec<ArcSwapOption<Handler>>,
    pub address_handler: ArcSwapOption<AddressHandler>,
    /// Serializes changes of `peers`.
    peers_lock: Mutex<()>,
    listeners: Mutex<Vec<EventListener>>,
    lane_metrics: [LaneMetrics; Lane::ALL.len()],
    connected_peers: Gauge,
    disconnections: Counter,
}

/// Handlers and listeners usually refer to the transport. The I/O thread owns this guard, so those cycles end with it.
struct HandlerGuard(Arc<Shared>);

impl Drop for HandlerGuard {
    fn drop(&mut self) {
        self.0.listeners.lock().clear();
        self.0.handlers.iter().for_each(|handler| handler.store(None));
        self.0.address_handler.store(None);
    }
}

impl Shared {
    pub fn create_channel(
        &self,
        peer: NodeId,
        lane: Lane,
        peer_process: u64,
        is_preferred: bool,
        is_relayed: bool,
    ) -> Arc<Channel> {
        let metrics = self.lane_metrics[lane as usize].clone();
        Channel::new(peer, lane, peer_process, is_preferred, is_relayed, metrics, self.runtime.clock.clone())
    }

    pub fn get_cluster_id(&self) -> io::Result<u64> {
        self.cluster_id.get().copied().ok_or_else(|| io::Error::other("the cluster id is not set"))
    }

    pub fn get_channel(&self, peer: NodeId, lane: Lane) -> Result<Arc<Channel>, SendError> {
        let peers = self.peers.load();
        peers.get(&peer).and_then(|peer| peer.channels[lane as usize].load_full()).ok_or(SendError::NotConnected)
    }

    /// Queues a call on the control lane at once, and returns the future of its response.
    pub fn call_control(
        self: &Arc<Self>,
        peer: NodeId,
        service: ServiceId,
        payload: &[u8],
        timeout: Duration,
    ) -> impl Future<Output = Result<Bytes, CallError>> + Send + use<> {
        self.start_call(peer, Lane::Control, service, payload, CallTimes::new(self.runtime.now() + timeout), |_| ()).1
    }

    /// Returns the result of `inspect_call` if the call was queued, and the future of its response.
    fn start_call<T>(
        self: &Arc<Self>,
        peer: NodeId,
        lane: Lane,
        service: ServiceId,
        payload: &[u8],
        CallTimes { send_by, deadline }: CallTimes,
        inspect_call: fn(&PendingCall) -> T,
    ) -> (Option<T>, impl Future<Output = Result<Bytes, CallError>> + Send + use<T>) {
        let sent_at = self.runtime.now();
        let timeout_ms = compute_timeout_ms(deadline - sent_at);
        let call =
            self.get_channel(peer, lane).and_then(|channel| channel.start_call(service, timeout_ms, payload, send_by));
        let shared = Arc::clone(self);
        (call.as_ref().ok().map(inspect_call), async move {
            let response = call?.wait_for_response(sent_at);
            shared.runtime.timeout_at(deadline, response).await.unwrap_or(Err(CallError::Timeout))
        })
    }

    pub fn publish_event(&self, event: PeerEvent) {
        match event {
            PeerEvent::Connected(peer) => {
                tracing::debug!(peer, "connected to a peer");
                self.connected_peers.increment(1);
                self.budgets.redials.deposit(REDIAL_CREDITS_PER_CONNECTION);
            }
            PeerEvent::Disconnected(peer) => {
                tracing::info!(peer, "disconnected from a peer");
                self.connected_peers.decrement(1);
                self.disconnections.increment(1);
            }
        }
        let listeners = self.listeners.lock().clone();
        listeners.iter().for_each(|listener| listener(event));
    }
}

pub(crate) fn compute_timeout_ms(timeout: Duration) -> u32 {
    timeout.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX)
}

/// When a call leaves, and how long its response is awaited.
#[derive(Clone, Copy)]
pub struct CallTimes {
    /// Until then the call waits for the frame of a more urgent message.
    pub send_by: Instant,
    /// The call then fails with [`CallError::Timeout`].
    pub deadline: Instant,
}

impl CallTimes {
    /// Returns the times of a call that leaves at once.
    pub fn new(deadline: Instant) -> Self {
        Self { send_by: AT_ONCE, deadline }
    }
}

/// A node's connections to its peers. It runs until [`Transport::close`]. Cloning is cheap.
///
/// A node is not its own peer.
#[derive(Clone)]
pub struct Transport {
    pub(crate) shared: Arc<Shared>,
    local_address: Arc<str>,
}

impl Transport {
    /// Starts the I/O thread and listens on `listen_address`.
    pub async fn start(runtime: Runtime, node_id: NodeId, listen_address: &str) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            node_id,
            process: runtime.random.generate_u64(),
            cluster_id: OnceLock::new(),
            uses_relays: AtomicBool::new(false),
            connect_times: ConnectTimes::default(),
            silences: PeerSilences::new(runtime.clone()),
            budgets: Budgets::new(&runtime),
            io_thread: IoThread::start(&runtime),
            peers: ArcSwap::default(),
            handlers: (0..=ServiceId::MAX).map(|_| ArcSwapOption::empty()).collect(),
            address_handler: ArcSwapOption::empty(),
            peers_lock: Mutex::default(),
            listeners: Mutex::default(),
            lane_metrics: Lane::ALL.map(LaneMetrics::new),
            connected_peers: metrics::gauge!("raftsearch_transport_connected_peers"),
            disconnections: metrics::counter!("raftsearch_transport_disconnections_total"),
            runtime,
        });
        let services: [(_, InternalHandler); 3] = [
            (progress::PROGRESS_SERVICE, progress::answer_progress_call),
            (relay::REACHABILITY_SERVICE, relay::answer_reachability_call),
            (suspension::CLOCK_SERVICE, suspension::answer_clock_call),
        ];
        for (service, answer_call) in services {
            let handler_shared = Arc::clone(&shared);
            let handler: Handler = Box::new(move |request| answer_call(&handler_shared, request));
            shared.handlers[usize::from(service)].store(Some(Arc::new(handler)));
        }
        let (result_sender, result_receiver) = oneshot::channel();
        let (task_shared, address) = (Arc::clone(&shared), listen_address.to_owned());
        let guard = HandlerGuard(Arc::clone(&shared));
        shared.io_thread.spawn(async move {
            let _guard = guard;
            std::future::pending().await
        });
        shared.io_thread.spawn(async move {
            match task_shared.runtime.network.listen(&address).await {
                Ok(listener) => {
                    if result_sender.send(listener.get_local_address()).is_err() {
                        return;
                    }
                    let accept = acceptor::accept_connections(Arc::clone(&task_shared), listener);
                    futures::future::join(accept, advance_ticks(&task_shared)).await;
                }
                Err(error) => drop(result_sender.send(Err(error))),
            }
        });
        let local_address = result_receiver.await.map_err(io::Error::other)??.into();
        Ok(Self { shared, local_address })
    }

    /// Returns the address that the listener is bound to.
    pub fn get_local_address(&self) -> &str {
        &self.local_address
    }

    /// Returns this node's id.
    pub fn get_node_id(&self) -> NodeId {
        self.shared.node_id
    }

    /// Names the cluster whose nodes may connect lanes. Only the first call has an effect.
    pub fn set_cluster_id(&self, cluster_id: u64) {
        self.shared.cluster_id.get_or_init(|| cluster_id);
    }

    /// Accepts connections from `peer`, and keeps all lanes to it connected by dialing `address`. Calling it again
    /// changes the address and ends a wait between two attempts.
    pub fn set_peer(&self, peer: NodeId, address: &str) {
        let _guard = self.shared.peers_lock.lock();
        let existing = self.shared.peers.load().get(&peer).cloned();
        let is_new = existing.is_none();
        let entry = existing.unwrap_or_else(|| Arc::new(Peer::new(peer)));
        *entry.address.lock() = Some(address.to_owned());
        entry.changed.notify_one();
        if is_new {
            let mut peers = HashMap::clone(&self.shared.peers.load());
            peers.insert(peer, Arc::clone(&entry));
            self.shared.peers.store(Arc::new(peers));
            self.shared.io_thread.spawn(dialer::maintain_connections(Arc::clone(&self.shared), entry));
        }
    }

    /// Closes the connections to `peer`, and neither dials it nor accepts it any more.
    pub fn remove_peer(&self, peer: NodeId) {
        let _guard = self.shared.peers_lock.lock();
        let mut peers = HashMap::clone(&self.shared.peers.load());
        let Some(entry) = peers.remove(&peer) else { return };
        self.shared.peers.store(Arc::new(peers));
        *entry.address.lock() = None;
        entry.changed.notify_one();
        let shared = Arc::clone(&self.shared);
        self.shared.io_thread.spawn(async move { entry.close_channels(&shared) });
    }

    /// Sets the handler of `service`. It runs on the task that reads the connection, so it must not block: it spawns or
    /// enqueues longer work.
    pub fn register_service(&self, service: ServiceId, handler: impl Fn(Request) + Send + Sync + 'static) {
        self.shared.handlers[usize::from(service)].store(Some(Arc::new(Box::new(handler))));
    }

    /// Sets the handler of [`Self::call_address`]. Its future runs on the I/O thread and may be dropped at any point.
    /// An error reaches the caller as the reason of a refusal.
    pub fn register_address_handler(
        &self,
        handler: impl Fn(Bytes) -> BoxFuture<'static, Result<Bytes, String>> + Send + Sync + 'static,
    ) {
        self.shared.address_handler.store(Some(Arc::new(Box::new(handler))));
    }

    /// Calls `listener` on the I/O thread for every later event. It must not block.
    pub fn subscribe(&self, listener: impl Fn(PeerEvent) + Send + Sync + 'static) {
        self.shared.listeners.lock().push(Arc::new(listener));
    }

    /// Runs `task` on the thread that serves [`Lane::Control`] and [`Lane::Replication`], until the transport closes.
    /// Messages then pass between the task and these lanes without waking another thread. It must not block.
    pub fn spawn_on_io_thread(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.shared.io_thread.spawn(task);
    }

    /// Queues a one-way message. Does not block.
    pub fn send(&self, peer: NodeId, lane: Lane, service: ServiceId, payload: &[u8]) -> Result<(), SendError> {
        let header = MessageHeader { service, ..MessageHeader::new(MessageKind::OneWay) };
        self.shared.get_channel(peer, lane)?.send_message(header, payload)
    }

    /// Queues a call at once, before the future of its response is polled. Dropping the future abandons the call.
    pub fn call(
        &self,
        peer: NodeId,
        lane: Lane,
        service: ServiceId,
        payload: &[u8],
        deadline: Instant,
    ) -> impl Future<Output = Result<Bytes, CallError>> + Send + use<> {
        self.call_within(peer, lane, service, payload, CallTimes::new(deadline))
    }

    /// Like [`Transport::call`], but the call may wait in the queue.
    pub fn call_within(
        &self,
        peer: NodeId,
        lane: Lane,
        service: ServiceId,
        payload: &[u8],
        times: CallTimes,
    ) -> impl Future<Output = Result<Bytes, CallError>> + Send + use<> {
        self.shared.start_call(peer, lane, service, payload, times, |_| ()).1
    }

    /// Like [`Transport::call_within`], but the callee learns when the future or the returned lease is dropped.
    pub fn call_with_lease(
        &self,
        peer: NodeId,
        lane: Lane,
        service: ServiceId,
        payload: &[u8],
        times: CallTimes,
    ) -> impl Future<Output = Result<(Bytes, CallLease), CallError>> + Send + use<> {
        let (lease, response) = self.shared.start_call(peer, lane, service, payload, times, PendingCall::create_lease);
        async move {
            let (response, mut lease) = (response.await?, lease.ok_or(CallError::Lost)?);
            *lease.is_answered.get_mut() = true;
            Ok((response, lease))
        }
    }

    /// Makes one call over a connection of its own to whichever node listens on `address`, in any cluster or none.
    /// A refusal has the kind [`io::ErrorKind::PermissionDenied`].
    pub async fn call_address(&self, address: &str, payload: Bytes, deadline: Instant) -> io::Result<Bytes> {
        self.call_over_route(Route::create_direct(address), payload, deadline).await
    }

    /// Like [`Self::call_address`] for the address of `node`, but a failed link is followed by an attempt over a relay.
    pub async fn call_node(&self, node: NodeId, address: &str, payload: Bytes, timeout: Duration) -> io::Result<Bytes> {
        let call = |route| self.call_over_route(route, payload.clone(), self.shared.runtime.now() + timeout);
        relay::dial_with_fallback(&self.shared, node, address, call).await
    }

    async fn call_over_route(&self, route: Route, payload: Bytes, deadline: Instant) -> io::Result<Bytes> {
        match dialer::dial_address(&self.shared, &route, &Hello::AddressCall(payload), deadline).await? {
            (_, Answer::Response(response)) => Ok(response),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    /// Returns the pause that a caller adds before it dials an address again. It is long while connections open slowly.
    pub fn get_retry_delay(&self) -> Duration {
        self.shared.connect_times.get_retry_delay(self.shared.runtime.now())
    }

    /// Waits until this node may repeat a connection attempt. The attempts at all addresses share one budget.
    pub async fn wait_for_redial_credit(&self) {
        self.shared.budgets.redials.wait_for_credit().await;
    }

    /// Returns whether all lanes to `peer` are connected.
    pub fn is_connected(&self, peer: NodeId) -> bool {
        self.shared.peers.load().get(&peer).is_some_and(|peer| peer.is_connected())
    }

    /// Returns the peers to which all lanes are connected, in ascending order.
    pub fn list_connected_peers(&self) -> Vec<NodeId> {
        let peers = self.shared.peers.load();
        let mut connected: Vec<_> = peers.values().filter(|peer| peer.is_connected()).map(|peer| peer.id).collect();
        connected.sort_unstable();
        connected
    }

    /// Returns a number that changes whenever bytes from `peer` arrive on any lane.
    pub fn count_received_frames(&self, peer: NodeId) -> u32 {
        self.shared.peers.load().get(&peer).map_or(0, |peer| peer.count_received_frames())
    }

    /// Returns the statistics of the direct connections to each peer, with the counts since the previous call.
    pub fn take_link_statistics(&self) -> std::collections::BTreeMap<NodeId, raftsearch_runtime::LinkStatistics> {
        let mut totals = std::collections::BTreeMap::new();
        for peer in self.shared.peers.load().values().filter(|peer| peer.is_connected()) {
            for channel in peer.list_channels().filter(|channel| !channel.is_relayed) {
                channel.statistics.collect_into(totals.entry(peer.id).or_default());
            }
        }
        totals
    }

    /// Returns when `lane` last had a backlog that was moving. With an earlier release, that is whenever it is in use.
    pub fn get_last_transfer_time(&self, peer: NodeId, lane: Lane) -> Option<Instant> {
        *self.shared.get_channel(peer, lane).ok()?.progress.transfer_time.lock()
    }

    /// Returns what the peers' handshakes show about suspensions of this node.
    pub fn get_silences(&self) -> &PeerSilences {
        &self.shared.silences
    }

    /// Lets this node connect to a peer through another. Every peer must be of a release with version 3.
    pub fn enable_relays(&self) {
        self.shared.uses_relays.store(true, Ordering::Relaxed);
    }

    /// Returns the peers that this node has dialed through a relay.
    pub fn list_relayed_peers(&self) -> BTreeSet<NodeId> {
        self.shared.peers.load().values().filter(|peer| peer.is_relayed()).map(|peer| peer.id).collect()
    }

    /// States that frames of `peer` are overdue. If only the link has failed, a relay then replaces it sooner.
    pub fn report_silence(&self, peer: NodeId) {
        if let Some(peer) = self.shared.peers.load().get(&peer) {
            self.shared.io_thread.spawn(relay::close_broken_link(Arc::clone(&self.shared), Arc::clone(peer)));
        }
    }

    /// Returns the bytes of a lane that the socket has not taken yet.
    pub fn get_queued_bytes(&self, peer: NodeId, lane: Lane) -> usize {
        self.shared.get_channel(peer, lane).map_or(0, |channel| channel.get_queued_bytes())
    }

    /// Starts to close the listener and all connections, and to drop all handlers, listeners and tasks.
    pub fn close(&self) {
        let shared = Arc::clone(&self.shared);
        self.shared.io_thread.spawn(async move {
            shared.listeners.lock().clear();
            for peer in shared.peers.swap(Arc::default()).values() {
                *peer.address.lock() = None;
                peer.close_channels(&shared);
            }
            shared.io_thread.stop();
        });
    }

    /// Closes the transport and waits until its address is free.
    pub async fn shutdown(&self) {
        self.close();
        self.shared.io_thread.wait_until_stopped().await;
    }
}

async fn advance_ticks(shared: &Arc<Shared>) {
    loop {
        shared.runtime.sleep(TICK_INTERVAL).await;
        shared.peers.load().values().for_each(|peer| peer.advance_tick(shared));
    }
}
