//! Exchanging handshake messages with peers and seed addresses.
//!
//! Each peer has a task that greets it whenever the handshake is incomplete or the transport is not connected. The
//! handshake messages travel on connections of their own, because the lanes open only between verified members.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raftsearch_model::FormatVersion;
use raftsearch_transport::{NodeId, PeerEvent};
use tokio::sync::Notify;

use crate::boot::Boot;
use crate::handshake_message::{ClusterStatus, HandshakeMessage};
use crate::history::Watermark;
use crate::query::is_query;
use crate::state::{NextStep, PeerState};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The timeout doubles after each exchange that timed out.
const MIN_EXCHANGE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_EXCHANGE_TIMEOUT: Duration = Duration::from_secs(4);

/// The timers of repeated attempts at one address.
struct Attempts {
    retry_interval: Duration,
    timeout: Duration,
    /// Each problem is logged once, not at every attempt.
    last_problem: String,
}

impl Attempts {
    fn new() -> Self {
        Self { retry_interval: MIN_RETRY_INTERVAL, timeout: MIN_EXCHANGE_TIMEOUT, last_problem: String::new() }
    }

    fn record_failure(&mut self, address: &str, error: &io::Error) {
        if error.kind() == io::ErrorKind::TimedOut {
            self.timeout = MAX_EXCHANGE_TIMEOUT.min(self.timeout * 2);
        }
        let problem = error.to_string();
        if problem != self.last_problem {
            match error.kind() {
                io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied => {
                    tracing::warn!(address, problem, "a handshake with a peer was refused")
                }
                _ => tracing::info!(address, problem, "cannot reach a peer"),
            }
            self.last_problem = problem;
        }
    }
}

impl Boot {
    /// Starts to answer handshake messages and to greet the known peers and the seed addresses.
    pub fn start_handshakes(self: &Arc<Self>) {
        let boot = Arc::clone(self);
        self.transport.register_address_handler(move |request| Box::pin(Arc::clone(&boot).answer_message(request)));
        let boot = Arc::downgrade(self);
        self.transport.subscribe(move |event| {
            if let (PeerEvent::Disconnected(peer), Some(boot)) = (event, boot.upgrade()) {
                boot.state.lock().peers.get(&peer).inspect(|peer| peer.wake.notify_one());
            }
        });
        for address in &self.config.join_addresses {
            self.runtime.spawn(Arc::clone(self).handshake_with_seed(address.clone()));
        }
        self.publish_changes();
    }

    /// Acts on a change of the state: starts a task for each new peer and wakes those who wait.
    pub fn publish_changes(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if let Some(bootstrap_record) = state.identity.get_confirmed_bootstrap_record() {
            self.transport.set_cluster_id(bootstrap_record.cluster_id);
        }
        // The first lanes of a process need the reports too.
        if state.identity.cluster_version >= FormatVersion::V4 {
            self.transport.get_silences().enable_reports();
        }
        if state.identity.cluster_version >= FormatVersion::V5 {
            self.transport.get_silences().enable_unix_time();
        }
        for (&node, peer) in state.peers.iter_mut().filter(|(_, peer)| !peer.has_task) {
            peer.has_task = true;
            self.runtime.spawn(Arc::clone(self).handshake_with_peer(node, Arc::clone(&peer.wake)));
        }
        drop(state);
        self.changed.notify(usize::MAX);
    }

    /// Runs until the boot stops or `wake` no longer belongs to a peer.
    async fn handshake_with_peer(self: Arc<Self>, node: NodeId, wake: Arc<Notify>) {
        let mut attempts = Attempts::new();
        loop {
            let (address, is_complete) = {
                let state = self.state.lock();
                let is_current = state.peers.get(&node).is_some_and(|peer| Arc::ptr_eq(&peer.wake, &wake));
                let Some(address) = state.get_dial_address(node).filter(|_| is_current && state.is_active()) else {
                    return;
                };
                // A copy keeps asking, because the member that it waits for may leave the cluster.
                (address.clone(), state.is_handshake_complete(node) && !state.directory_state.waits_for_all_members())
            };
            if is_complete && self.transport.is_connected(node) {
                attempts = Attempts::new();
                wake.notified().await;
                continue;
            }
            self.state.lock().peers.entry(node).and_modify(PeerState::begin_handshake);
            if let Err(error) = self.exchange_messages(&address, Some(node), attempts.timeout).await {
                attempts.record_failure(&address, &error);
                let mut state = self.state.lock();
                if state.get_dial_address(node) == Some(&address) {
                    self.record_handshake_failure(&mut state, node, error.kind());
                }
                if state.are_members_complete && !state.members.contains_key(&node) {
                    state.mark_departed(node);
                }
                if state.departed_peers.contains(&node) {
                    state.peers.remove(&node);
                }
                // The lanes of a refused process would replace those of the node whose id it uses.
                if state.peers.get(&node).is_none_or(PeerState::is_refusing) {
                    self.transport.remove_peer(node);
                }
                drop(state);
                self.changed.notify(usize::MAX);
                // A founder that has moved may have returned to the address in the settings.
                if let Some(configured) = self.config.initial_cluster.get(&node).filter(|&other| *other != address) {
                    self.start_callback(node, configured.clone());
                }
            } else if is_complete {
                // Only the lanes are missing, and their handshakes need the CPU time.
                self.runtime.sleep(self.transport.get_retry_delay()).await;
            }
            let deadline = self.runtime.now() + attempts.retry_interval;
            self.runtime.sleep(MIN_RETRY_INTERVAL).await;
            let backoff = async {
                self.runtime.clock.sleep_until(deadline).await;
                self.transport.wait_for_redial_credit().await;
            };
            attempts.retry_interval = tokio::select! {
                biased;
                () = wake.notified() => MIN_RETRY_INTERVAL,
                () = backoff => MAX_RETRY_INTERVAL.min(attempts.retry_interval * 2),
            };
        }
    }

    /// Runs until any member has been verified, and a copy has been checked by all.
    async fn handshake_with_seed(self: Arc<Self>, address: String) {
        let mut attempts = Attempts::new();
        let is_needed = || {
            let state = self.state.lock();
            let is_original = state.identity.address_history.original_addresses.contains(&address);
            state.is_active()
                && (state.directory_state.is_waiting_copy()
                    || (!is_original && state.peers.values().all(|peer| peer.verified.is_none())))
        };
        while is_needed() {
            if let Err(error) = self.exchange_messages(&address, None, attempts.timeout).await {
                attempts.record_failure(&address, &error);
            }
            self.runtime.sleep(MAX_RETRY_INTERVAL.max(self.transport.get_retry_delay())).await;
        }
    }

    /// Runs until the boot stops. Once all founders have left, only this keeps them from founding a second cluster when
    /// they start on empty directories.
    pub async fn handshake_with_departed_proposer(self: Arc<Self>) {
        let mut attempts = Attempts::new();
        while self.state.lock().is_active() {
            let proposer = self.state.lock().find_departed_proposer();
            if let Some((node, address)) = proposer
                && let Err(error) = self.introduce_cluster(&address, node, attempts.timeout).await
            {
                attempts.record_failure(&address, &error);
            }
            self.runtime.sleep(MAX_RETRY_INTERVAL).await;
        }
    }

    /// Starts a handshake with `node` at `address` if it has no cluster. A member there may be the original of a clone that
    /// was made by release 0.4.0 or earlier, so the first request has no recipient, and changes nothing.
    async fn introduce_cluster(self: &Arc<Self>, address: &str, node: NodeId, timeout: Duration) -> io::Result<()> {
        let request = self.create_message(None, false).await.ok_or(io::ErrorKind::Interrupted)?;
        let response = self.transport.call_address(address, request, self.runtime.now() + timeout).await?;
        match HandshakeMessage::decode(&response).map(|message| message.status) {
            Some(ClusterStatus::Forming { .. }) => self.exchange_messages(address, Some(node), timeout).await,
            _ => Ok(()),
        }
    }

    async fn exchange_messages(
        self: &Arc<Self>,
        address: &str,
        node: Option<NodeId>,
        timeout: Duration,
    ) -> io::Result<()> {
        if address.is_empty() {
            return Err(io::Error::other(
                "this data directory has moved and may be a clone, so it does not dial the peer's recorded address",
            ));
        }
        let needs_description =
            node.is_some_and(|node| self.state.lock().peers.get(&node).is_some_and(|peer| peer.needs_description));
        let request = self.create_message(node, needs_description).await.ok_or(io::ErrorKind::Interrupted)?;
        let response = match node {
            Some(node) => self.transport.call_node(node, address, request, timeout).await?,
            None => self.transport.call_address(address, request, self.runtime.now() + timeout).await?,
        };
        let message = HandshakeMessage::decode(&response).ok_or_else(|| io::Error::other("the peer is not ready"))?;
        let result = async {
            if let Some(node) = node.filter(|&node| node != message.sender) {
                return Err(format!("node {node} is expected at this address"));
            }
            self.check_sender(&message, Some(address))?;
            self.process_message(&message, Some(address)).await
        };
        let is_foreign = self.state.lock().is_foreign(&message);
        let kind = if is_foreign { io::ErrorKind::PermissionDenied } else { io::ErrorKind::InvalidData };
        result.await.map_err(|reason| io::Error::new(kind, format!("node {}: {reason}", message.sender)))
    }

    /// Returns the response to `request`, which is empty if this node cannot greet. An error is a refusal, whose reason
    /// every release logs.
    async fn answer_message(self: Arc<Self>, request: Bytes) -> Result<Bytes, String> {
        if is_query(&request) {
            return self.answer_query(request).await;
        }
        let Some(message) = HandshakeMessage::decode(&request) else { return Ok(Bytes::new()) };
        self.check_sender(&message, None)?;
        if let Err(reason) = self.process_message(&message, None).await {
            tracing::debug!(
                peer = message.sender,
                address = message.address,
                reason,
                "refused a peer's handshake message"
            );
        }
        Ok(self.create_message(Some(message.sender), message.requests_description()).await.unwrap_or_default())
    }

    /// Returns an encoded handshake message once all that it says is durable.
    async fn create_message(self: &Arc<Self>, recipient: Option<NodeId>, needs_description: bool) -> Option<Bytes> {
        let message = self.state.lock().create_message(recipient, needs_description);
        self.flush_before_handshake().await.then(|| message.encode())
    }

    /// Fails if nothing in `greeting` may be used. `dialed_address` is where it answered, if it is a response.
    fn check_sender(&self, message: &HandshakeMessage, dialed_address: Option<&str>) -> Result<(), String> {
        let mut state = self.state.lock();
        state.check_versions(message)?;
        state.check_join(message)?;
        state.check_sender_address(message, dialed_address)?;
        state.check_incarnation(message)?;
        state.check_sender_is_unique(message, self.transport.is_connected(message.sender), dialed_address)
    }

    async fn process_message(
        self: &Arc<Self>,
        message: &HandshakeMessage,
        dialed_address: Option<&str>,
    ) -> Result<(), String> {
        let result = {
            let mut state = self.state.lock();
            let result = state.receive_message(message, dialed_address);
            for node in state.merge_adoptions(message, matches!(result, Ok(NextStep::Verify(_)))) {
                self.transport.remove_peer(node);
            }
            result
        };
        self.publish_changes();
        match result? {
            NextStep::CallBack(address) => {
                let request = Some((message.history.current.disk_id, self.runtime.now()));
                if let Some(peer) = self.state.lock().peers.get_mut(&message.sender)
                    && !message.is_from_waiting_copy()
                {
                    peer.unverified_request = request;
                }
                self.start_callback(message.sender, address);
            }
            NextStep::Verify(peer_boot) if self.flush_before_handshake().await => {
                self.verify_peer(message.sender, peer_boot)
            }
            _ => {}
        }
        Ok(())
    }

    /// Starts one handshake with `node` at `address`. The peer's own task may wait for an attempt that preceded its start.
    fn start_callback(self: &Arc<Self>, node: NodeId, address: String) {
        let (mut state, now) = (self.state.lock(), self.runtime.now());
        // An attempt that takes longer continues beside the next one, because it may be slow or lost.
        if state.pending_callbacks.get(&node).is_some_and(|&start_time| now < start_time + MIN_EXCHANGE_TIMEOUT) {
            return;
        }
        state.pending_callbacks.insert(node, now);
        let boot = Arc::clone(self);
        self.runtime.spawn(async move {
            if let Err(error) = boot.exchange_messages(&address, Some(node), MAX_EXCHANGE_TIMEOUT).await {
                tracing::debug!(peer = node, address, %error, "a peer does not answer at its address");
            }
            boot.state.lock().pending_callbacks.remove(&node);
        });
    }

    /// Returns whether the handshake may go on. On a full disk a running node goes on without its peers' newest boots
    /// on disk, because it must keep serving, and its own boot and bootstrap record are durable already.
    async fn flush_before_handshake(self: &Arc<Self>) -> bool {
        let is_saved = self.flush_identity().await;
        let state = self.state.lock();
        state.is_active() && (is_saved || state.is_running)
    }

    fn verify_peer(&self, node: NodeId, Watermark { disk_id, boot_id, .. }: Watermark) {
        let mut state = self.state.lock();
        let is_newest = state.identity.get_watermarks(node).last().is_some_and(|newest| newest.boot_id == boot_id);
        let Some(address) = state.get_dial_address(node).filter(|_| is_newest) else { return };
        // A process that the peer refuses must not dial: its lanes would replace those of the node whose id it uses.
        if state.peers.get(&node).is_some_and(|peer| peer.verified_by == Some(boot_id)) {
            self.transport.set_peer(node, address);
        }
        let Some(peer) = state.peers.get_mut(&node) else { return };
        let previous = peer.verified.replace((disk_id, boot_id));
        if let Some((_, replaced_boot)) = previous.filter(|previous| previous.0 == disk_id && previous.1 != boot_id) {
            peer.replaced_boot = Some(replaced_boot);
        }
        drop(state);
        if previous != Some((disk_id, boot_id)) {
            tracing::debug!(peer = node, disk_id = format_args!("{disk_id:016x}"), "verified a peer");
            let listeners = self.listeners.lock().clone();
            listeners.iter().for_each(|listener| listener(node, disk_id));
        }
    }
}
