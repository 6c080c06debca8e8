//! Outgoing connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use raftsearch_runtime::{Connection, Instant};

use crate::handshake::{Answer, Hello, receive_handshake, send_handshake};
use crate::peer::Peer;
use crate::relay::{dial_with_fallback, probe_address};
use crate::transport::Shared;
use crate::{Lane, NodeId};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(5);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The timeout of an attempt doubles after each one that timed out: a lost packet costs little, and a slow network
/// still connects.
pub(crate) const MIN_DIAL_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the node with the higher id leaves the dialing to its peer.
const FALLBACK_DELAY: Duration = Duration::from_millis(200);
/// How often the direct link to a peer is probed while a relay replaces it.
const DIRECT_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// How a node is reached.
pub(crate) struct Route {
    pub address: String,
    /// The node, if `address` is that of a relay.
    pub relay_to: Option<NodeId>,
}

impl Route {
    pub fn create_direct(address: &str) -> Self {
        Self { address: address.to_owned(), relay_to: None }
    }
}

async fn exchange_handshakes(shared: &Shared, connection: &mut dyn Connection, hello: &Hello) -> io::Result<Answer> {
    let peer = if let Hello::Lane { recipient, .. } = *hello { Some(recipient) } else { None };
    let own_report = peer.map(|peer| shared.silences.create_report(peer)).unwrap_or_default();
    send_handshake(connection, hello, hello.is_padded().then_some(own_report)).await?;
    let (answer, report) = receive_handshake(connection).await?;
    if let (Some(peer), &Answer::LaneAccepted { process }) = (peer, &answer) {
        shared.silences.compare_report(peer, process, report);
    }
    match answer {
        Answer::Refused(reason) => Err(io::Error::new(io::ErrorKind::PermissionDenied, reason)),
        answer => Ok(answer),
    }
}

/// Connects over `route`, sends `hello` and returns the answer, which is not a refusal.
pub(crate) async fn dial_address(
    shared: &Shared,
    route: &Route,
    hello: &Hello,
    deadline: Instant,
) -> io::Result<(Box<dyn Connection>, Answer)> {
    let runtime = &shared.runtime;
    let start_time = runtime.now();
    let min_deadline = start_time + shared.connect_times.get_min_timeout(start_time);
    let exchange = async {
        // TCP repeats an unanswered SYN after 1 s and then at doubling intervals, so a new attempt connects sooner.
        let attempt = runtime
            .timeout_at(min_deadline.max(start_time + MAX_DIAL_TIMEOUT), runtime.network.connect(&route.address));
        let mut connection = attempt.await.map_err(|_| io::ErrorKind::TimedOut)??;
        shared.connect_times.record_connection(start_time, runtime.now());
        if let Some(recipient) = route.relay_to {
            let hello = Hello::Relay { cluster_id: shared.get_cluster_id()?, recipient };
            exchange_handshakes(shared, &mut *connection, &hello).await?;
        }
        let answer = exchange_handshakes(shared, &mut *connection, hello).await?;
        Ok((connection, answer))
    };
    runtime
        .timeout_at(deadline.max(min_deadline), exchange)
        .await
        .unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
}

/// Keeps every lane to `peer` connected until the peer is removed.
pub(crate) async fn maintain_connections(shared: Arc<Shared>, peer: Arc<Peer>) {
    let runtime = &shared.runtime;
    let mut retry_interval = MIN_RETRY_INTERVAL;
    let mut dial_timeout = MIN_DIAL_TIMEOUT;
    loop {
        if shared.node_id > peer.id && !peer.is_connected() {
            runtime.sleep(FALLBACK_DELAY).await;
        }
        let Some(address) = peer.address.lock().clone() else { return peer.close_channels(&shared) };
        if peer.is_connected() {
            (retry_interval, dial_timeout) = (MIN_RETRY_INTERVAL, MIN_DIAL_TIMEOUT);
            if !peer.is_relayed() {
                peer.changed.notified().await;
                continue;
            }
            tokio::select! {
                biased;
                () = peer.changed.notified() => continue,
                () = wait_for_direct_link(&shared, &address) => {}
            }
            dial_missing_lanes(&shared, &peer, Route::create_direct(&address), MAX_DIAL_TIMEOUT).await.ok();
            continue;
        }
        let dial = |route| dial_missing_lanes(&shared, &peer, route, dial_timeout);
        let Err(error) = dial_with_fallback(&shared, peer.id, &address, dial).await else { continue };
        tracing::debug!(peer = peer.id, address, %error, "cannot connect to a peer");
        if error.kind() == io::ErrorKind::TimedOut {
            dial_timeout = MAX_DIAL_TIMEOUT.min(dial_timeout * 2);
        }
        runtime.sleep(shared.connect_times.get_retry_delay(runtime.now())).await;
        // A peer that returns announces itself, which ends the wait for the budget too.
        retry_interval = tokio::select! {
            biased;
            () = peer.changed.notified() => MIN_RETRY_INTERVAL,
            () = runtime.sleep(retry_interval).then(|()| shared.budgets.redials.wait_for_credit()) => {
                MAX_RETRY_INTERVAL.min(retry_interval * 2)
            }
        };
    }
}

async fn wait_for_direct_link(shared: &Shared, address: &str) {
    loop {
        shared.runtime.sleep(DIRECT_PROBE_INTERVAL).await;
        shared.budgets.redials.wait_for_credit().await;
        if probe_address(shared, address, MAX_DIAL_TIMEOUT).await {
            return;
        }
    }
}

/// Dials the control lane first, so that a dead peer costs one attempt, and then the other lanes at once.
async fn dial_missing_lanes(shared: &Arc<Shared>, peer: &Arc<Peer>, route: Route, timeout: Duration) -> io::Result<()> {
    dial_lane(shared, peer, &route, Lane::Control, timeout).await?;
    let results = join_all(Lane::ALL.map(|lane| dial_lane(shared, peer, &route, lane, timeout))).await;
    results.into_iter().collect()
}

/// Does nothing if `lane` is connected, unless a direct `route` can replace a relay.
async fn dial_lane(
    shared: &Arc<Shared>,
    peer: &Arc<Peer>,
    route: &Route,
    lane: Lane,
    timeout: Duration,
) -> io::Result<()> {
    let is_relayed = route.relay_to.is_some();
    if peer.channels[lane as usize].load().as_ref().is_some_and(|current| is_relayed || !current.is_relayed) {
        return Ok(());
    }
    let cluster_id = shared.get_cluster_id()?;
    let hello =
        Hello::Lane { cluster_id, sender: shared.node_id, sender_process: shared.process, recipient: peer.id, lane };
    let (connection, answer) = dial_address(shared, route, &hello, shared.runtime.now() + timeout).await?;
    let Answer::LaneAccepted { process } = answer else { return Err(io::ErrorKind::InvalidData.into()) };
    let channel = shared.create_channel(peer.id, lane, process, shared.node_id < peer.id, is_relayed);
    peer.install_channel(shared, channel, connection);
    Ok(())
}
