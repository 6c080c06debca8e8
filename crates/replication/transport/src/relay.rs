//! Connections through a third node, for two peers whose own link is broken.
//!
//! The relay opens a connection of its own to the recipient, and copies frames between the two. The handshake and all
//! that follows are then the same as on a direct connection.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use raftsearch_runtime::{Connection, FrameReceiver, FrameSender, Runtime};

use crate::dialer::{MIN_DIAL_TIMEOUT, Route, dial_address};
use crate::handshake::{Answer, Hello, MIN_HANDSHAKE_BYTES, send_handshake};
use crate::peer::{Peer, TICK_INTERVAL};
use crate::progress::PROGRESS_SERVICE;
use crate::transport::Shared;
use crate::{Lane, NodeId, Request, ServiceId};

/// Responds only if the node whose id is the request answers the callee. Versions 1 and 2 lack it.
pub(crate) const REACHABILITY_SERVICE: ServiceId = 15;
/// A relay closes a connection that is silent for longer than any lane allows.
const RELAY_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) fn answer_reachability_call(shared: &Arc<Shared>, request: Request) {
    let Ok(node) = request.payload[..].try_into().map(NodeId::from_le_bytes) else { return };
    let payload = [Lane::Control as u8; MIN_HANDSHAKE_BYTES];
    let response = shared.call_control(node, PROGRESS_SERVICE, &payload, MIN_DIAL_TIMEOUT);
    shared.io_thread.spawn(async move {
        if response.await.is_ok() {
            request.responder.respond(&[]);
        }
    });
}

/// Asks one random peer at once whether it reaches `node`. If it does, the future returns the route through it.
fn find_relay(shared: &Arc<Shared>, node: NodeId) -> impl Future<Output = Option<Route>> + use<> {
    let start_call = || {
        let peers = shared.peers.load();
        let mut relays = Vec::from_iter(peers.values().filter(|peer| peer.id != node && peer.is_connected()));
        relays.sort_unstable_by_key(|peer| peer.id);
        let relay = relays[shared.runtime.random.generate_u64().checked_rem(relays.len() as u64)? as usize];
        let route = Route { address: relay.address.lock().clone()?, relay_to: Some(node) };
        Some((route, shared.call_control(relay.id, REACHABILITY_SERVICE, &node.to_le_bytes(), MIN_DIAL_TIMEOUT)))
    };
    let call = shared.uses_relays.load(Relaxed).then(start_call).flatten();
    async move {
        let (route, response) = call?;
        response.await.ok().map(|_| route)
    }
}

/// Returns whether `result` is a failure other than the other side's refusal.
fn is_link_failure<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::PermissionDenied)
}

/// Runs `dial` with the direct route to `node` and, if that link fails, with a relay. An error is that of the former.
pub(crate) async fn dial_with_fallback<T, F: Future<Output = io::Result<T>>>(
    shared: &Arc<Shared>,
    node: NodeId,
    address: &str,
    dial: impl Fn(Route) -> F,
) -> io::Result<T> {
    // Asking first keeps a node that starts during the direct attempt from being taken for one behind a broken link.
    let relay = find_relay(shared, node);
    let result = dial(Route::create_direct(address)).await;
    if is_link_failure(&result)
        && let Some(route) = relay.await
    {
        return dial(route).await.or(result);
    }
    result
}

/// Returns whether a handshake without effect gets an answer from `address` within `timeout`.
pub(crate) async fn probe_address(shared: &Shared, address: &str, timeout: Duration) -> bool {
    let (route, hello) = (Route::create_direct(address), Hello::AddressCall(Bytes::new()));
    !is_link_failure(&dial_address(shared, &route, &hello, shared.runtime.now() + timeout).await)
}

/// Closes the connections to `peer` before their timeout, if it stays silent although it answers another node.
pub(crate) async fn close_broken_link(shared: Arc<Shared>, peer: Arc<Peer>) {
    let Some(address) = peer.address.lock().clone() else { return };
    let frame_count = peer.count_received_frames();
    let is_silent = || peer.is_connected() && peer.count_received_frames() == frame_count;
    while is_silent() && !(shared.budgets.link_checks.try_withdraw(1) && find_relay(&shared, peer.id).await.is_some()) {
        shared.runtime.sleep(TICK_INTERVAL).await;
    }
    if is_silent() && !probe_address(&shared, &address, MIN_DIAL_TIMEOUT).await && is_silent() {
        tracing::warn!(peer = peer.id, "closing the connections to a peer that only other nodes reach");
        peer.close_channels(&shared);
    }
}

/// Connects `incoming` to `address` until either side closes.
pub(crate) async fn start_relay(shared: &Shared, mut incoming: Box<dyn Connection>, address: &str) -> io::Result<()> {
    let runtime = shared.runtime.clone();
    let (to_recipient, from_recipient) = runtime.network.connect(address).await?.split()?;
    send_handshake(&mut *incoming, &Answer::Response(Bytes::new()), None).await?;
    let (to_dialer, from_dialer) = incoming.split()?;
    shared.io_thread.spawn(async move {
        let forward = copy_frames(&runtime, from_dialer, to_recipient);
        try_join(forward, copy_frames(&runtime, from_recipient, to_dialer)).await.ok();
    });
    Ok(())
}

async fn copy_frames(
    runtime: &Runtime,
    mut receiver: Box<dyn FrameReceiver>,
    mut sender: Box<dyn FrameSender>,
) -> io::Result<()> {
    loop {
        let part = runtime.timeout_at(runtime.now() + RELAY_IDLE_TIMEOUT, receiver.receive_part()).await;
        // An empty frame shows the recipient that a large one is making progress.
        sender.send(&[part.map_err(|_| io::ErrorKind::TimedOut)??.unwrap_or_default()]).await?;
    }
}
