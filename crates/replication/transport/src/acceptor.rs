//! Incoming connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use raftsearch_runtime::{CROWDED_IDLE_TIMEOUT, Connection, Listener};
use tokio::sync::Semaphore;

use crate::congestion::MAX_HANDSHAKE_TIMEOUT;
use crate::handshake::{Answer, Hello, receive_handshake, send_handshake};
use crate::relay::start_relay;
use crate::suspension::SilenceReport;
use crate::transport::Shared;

/// Further connections wait in the listener's backlog.
const MAX_CONCURRENT_HANDSHAKES: usize = 2048;
/// The pause after a failed `accept`, for example when no file descriptor is free.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Accepts connections until the I/O thread stops.
pub(crate) async fn accept_connections(shared: Arc<Shared>, mut listener: Box<dyn Listener>) {
    let max_count = MAX_CONCURRENT_HANDSHAKES.min(listener.get_max_handshake_count());
    let permits = Arc::new(Semaphore::new(max_count));
    while let Ok(permit) = Arc::clone(&permits).acquire_owned().await {
        let connection = match listener.accept().await {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                shared.runtime.sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        let task_shared = Arc::clone(&shared);
        let hello_timeout = match permits.available_permits() < max_count / 2 {
            true => CROWDED_IDLE_TIMEOUT.max(shared.connect_times.get_min_timeout(shared.runtime.now())),
            false => MAX_HANDSHAKE_TIMEOUT,
        };
        shared.io_thread.spawn(async move {
            let deadline = task_shared.runtime.now() + MAX_HANDSHAKE_TIMEOUT;
            let handshake = answer_hello(&task_shared, connection, hello_timeout);
            if let Ok(Err(error)) = task_shared.runtime.timeout_at(deadline, handshake).await {
                tracing::debug!(%error, "an incoming peer handshake failed");
            }
            drop(permit);
        });
    }
}

async fn answer_hello(
    shared: &Arc<Shared>,
    mut connection: Box<dyn Connection>,
    hello_timeout: Duration,
) -> io::Result<()> {
    let hello = shared.runtime.timeout_at(shared.runtime.now() + hello_timeout, receive_handshake(&mut *connection));
    let hello = hello.await.map_err(|_| io::ErrorKind::TimedOut)?;
    let report = hello.as_ref().map(|&(_, report)| report).unwrap_or_default();
    let hello = hello.map(|(hello, _)| hello);
    let is_padded = hello.as_ref().is_ok_and(Hello::is_padded);
    let answer = match hello {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Answer::Refused(error.to_string()),
        Err(error) => return Err(error),
        Ok(Hello::AddressCall(payload)) => match shared.address_handler.load_full() {
            Some(handler) => handler(payload).await.map_or_else(Answer::Refused, Answer::Response),
            None => Answer::Refused(format!("node {} is starting", shared.node_id)),
        },
        Ok(Hello::Lane { recipient, .. }) if recipient != shared.node_id => {
            Answer::Refused(format!("the address belongs to node {}, not to node {recipient}", shared.node_id))
        }
        Ok(Hello::Lane { cluster_id, .. } | Hello::Relay { cluster_id, .. })
            if shared.cluster_id.get() != Some(&cluster_id) =>
        {
            Answer::Refused(format!("node {} is not a member of cluster {cluster_id:016x}", shared.node_id))
        }
        Ok(Hello::Relay { recipient, .. }) => {
            let address = shared.peers.load().get(&recipient).and_then(|peer| peer.address.lock().clone());
            match address {
                Some(address) => return start_relay(shared, connection, &address).await,
                None => Answer::Refused(format!("node {recipient} is unknown to the relay {}", shared.node_id)),
            }
        }
        Ok(Hello::Lane { sender, sender_process, lane, .. }) => {
            let channel = shared.create_channel(sender, lane, sender_process, sender < shared.node_id, false);
            let peer = shared.peers.load().get(&sender).cloned();
            match peer {
                Some(peer) if peer.should_install(&channel) => {
                    shared.silences.compare_report(sender, sender_process, report);
                    let answer = Answer::LaneAccepted { process: shared.process };
                    send_handshake(&mut *connection, &answer, Some(shared.silences.create_report(sender))).await?;
                    peer.install_channel(shared, channel, connection);
                    return Ok(());
                }
                Some(_) => Answer::Refused(format!("the {} lane is already connected", lane.get_name())),
                None => Answer::Refused(format!("node {sender} is unknown to node {}", shared.node_id)),
            }
        }
    };
    send_handshake(&mut *connection, &answer, is_padded.then(SilenceReport::default)).await?;
    // The dialer closes first, so that the close cannot overtake the answer.
    while connection.receive().await.is_ok() {}
    Ok(())
}
