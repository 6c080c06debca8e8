//! Decides whether a peer's process still answers a small message.
//!
//! A failed handshake does not show that. Its message grows with the disk's boots, and its response waits for the disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raftsearch_runtime::Instant;
use raftsearch_transport::NodeId;

use crate::DiskId;
use crate::boot::Boot;
use crate::state::{PeerState, State};

/// It is no handshake message, so a node answers it at once with an empty response. The transport would pad an
/// empty request.
const PING_REQUEST: &[u8] = &[0];
/// It covers one lost connection attempt, which TCP repeats after 1 s.
const PING_TIMEOUT: Duration = Duration::from_millis(1500);
/// A ping that takes longer may be waiting for the large packets of a TLS handshake.
const LISTENER_PING_DELAY: Duration = Duration::from_millis(200);
/// A process that this node cannot dial counts as running for this long after each of its handshake requests. It exceeds
/// the longest timeout of a handshake, after which the process sends the next one.
const UNVERIFIED_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

impl PeerState {
    /// Returns true unless the peer is silent, or its last handshake has shown that it does not run on `disk_id`.
    pub fn may_be_running(&self, disk_id: DiskId, now: Instant) -> bool {
        if self
            .unverified_request
            .is_some_and(|(disk, time)| disk == disk_id && now < time + UNVERIFIED_REQUEST_TIMEOUT)
        {
            return true;
        }
        !self.is_silent
            && !self.is_refusing()
            && self.last_error != Some(io::ErrorKind::InvalidData)
            && self.checking_disk.is_none_or(|checking_disk| checking_disk == disk_id)
    }

    /// A refused connection shows that the peer is silent only until the next attempt, which a new process may accept.
    pub fn begin_handshake(&mut self) {
        self.is_silent &= self.last_error != Some(io::ErrorKind::ConnectionRefused);
    }
}

impl Boot {
    /// Records that a handshake with `node` has failed with `kind`.
    pub fn record_handshake_failure(self: &Arc<Self>, state: &mut State, node: NodeId, kind: io::ErrorKind) {
        let Some(peer) = state.peers.get_mut(&node) else { return };
        if peer.last_error.replace(kind).is_some()
            && (peer.is_silent || kind == io::ErrorKind::ConnectionRefused)
            && !self.transport.is_connected(node)
        {
            // The process has left its address. A clone of its memory has its boot id, and must answer there too.
            peer.checking_boot = None;
            self.transport.remove_peer(node);
        }
        match kind {
            io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied => {}
            io::ErrorKind::ConnectionRefused => peer.is_silent = true,
            _ => self.start_ping(state, node),
        }
    }

    /// Updates [`PeerState::is_silent`] of `node` in the background, unless a ping is in flight.
    pub fn start_ping(self: &Arc<Self>, state: &mut State, node: NodeId) {
        let Some(address) = state.get_dial_address(node).filter(|address| !address.is_empty()).cloned() else { return };
        let Some(peer) = state.peers.get_mut(&node).filter(|peer| peer.ping_start_time.is_none()) else { return };
        let (boot, start_time) = (Arc::clone(self), *peer.ping_start_time.insert(self.runtime.now()));
        self.runtime.spawn(async move {
            let is_silent = tokio::select! {
                biased;
                result = boot.transport.call_node(node, &address, Bytes::from_static(PING_REQUEST), PING_TIMEOUT) => {
                    result.is_err_and(|error| error.kind() != io::ErrorKind::PermissionDenied)
                }
                Ok(()) = async {
                    boot.runtime.sleep(LISTENER_PING_DELAY).await;
                    boot.runtime.network.ping_listener(&address).await
                } => false,
            };
            // A handshake that has succeeded meanwhile supersedes the result.
            if let Some(peer) = boot.state.lock().peers.get_mut(&node)
                && peer.ping_start_time.take_if(|time| *time == start_time).is_some()
            {
                peer.is_silent = is_silent;
                if peer.is_silent && boot.transport.is_connected(node) {
                    peer.wake.notify_one();
                }
            }
        });
    }
}
