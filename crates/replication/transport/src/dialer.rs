//! Outgoing connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use raftsearch_runtime::{Connection, Instant, Runtime};

use crate::Lane;
use crate::handshake::{Answer, Hello, receive_handshake, send_handshake};
use crate::peer::Peer;
use crate::transport::Shared;

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(5);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The timeout of an attempt doubles after each one that timed out: a lost packet costs little, and a slow network
/// still connects.
const MIN_DIAL_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the node with the higher id leaves the dialing to its peer.
const FALLBACK_DELAY: Duration = Duration::from_millis(200);

/// Connects to `address`, sends `hello` and returns the answer, which is not a refusal.
pub(crate) async fn dial_address(
    runtime: &Runtime,
    address: &str,
    hello: &Hello,
    deadline: Instant,
) -> io::Result<(Box<dyn Connection>, Answer)> {
    let exchange = async {
        // TCP repeats an unanswered SYN after 1 s and then at doubling intervals, so a new attempt connects sooner.
        let attempt = runtime.timeout_at(runtime.now() + MAX_DIAL_TIMEOUT, runtime.network.connect(address));
        let mut connection = attempt.await.map_err(|_| io::ErrorKind::TimedOut)??;
        send_handshake(&mut *connection, hello).await?;
        match receive_handshake(&mut *connection).await? {
            Answer::Refused(reason) => Err(io::Error::new(io::ErrorKind::PermissionDenied, reason)),
            answer => Ok((connection, answer)),
        }
    };
    runtime.timeout_at(deadline, exchange).await.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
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
            peer.changed.notified().await;
            continue;
        }
        let Err(error) = dial_missing_lanes(&shared, &peer, &address, dial_timeout).await else { continue };
        tracing::debug!(peer = peer.id, address, %error, "cannot connect to a peer");
        if error.kind() == io::ErrorKind::TimedOut {
            dial_timeout = MAX_DIAL_TIMEOUT.min(dial_timeout * 2);
        }
        let is_changed = runtime.timeout_at(runtime.now() + retry_interval, peer.changed.notified()).await.is_ok();
        retry_interval = if is_changed { MIN_RETRY_INTERVAL } else { MAX_RETRY_INTERVAL.min(retry_interval * 2) };
    }
}

/// Dials the control lane first, so that a dead peer costs one attempt, and then the other lanes at once.
async fn dial_missing_lanes(
    shared: &Arc<Shared>,
    peer: &Arc<Peer>,
    address: &str,
    timeout: Duration,
) -> io::Result<()> {
    dial_lane(shared, peer, address, Lane::Control, timeout).await?;
    let results = join_all(Lane::ALL.map(|lane| dial_lane(shared, peer, address, lane, timeout))).await;
    results.into_iter().collect()
}

async fn dial_lane(
    shared: &Arc<Shared>,
    peer: &Arc<Peer>,
    address: &str,
    lane: Lane,
    timeout: Duration,
) -> io::Result<()> {
    if peer.has_channel(lane) {
        return Ok(());
    }
    let cluster_id = *shared.cluster_id.get().ok_or_else(|| io::Error::other("the cluster id is not set"))?;
    let hello =
        Hello::Lane { cluster_id, sender: shared.node_id, sender_process: shared.process, recipient: peer.id, lane };
    let (connection, answer) = dial_address(&shared.runtime, address, &hello, shared.runtime.now() + timeout).await?;
    let Answer::LaneAccepted { process } = answer else { return Err(io::ErrorKind::InvalidData.into()) };
    peer.install_channel(shared, shared.create_channel(peer.id, lane, process, shared.node_id < peer.id), connection);
    Ok(())
}
