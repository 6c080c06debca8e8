//! The connections to one peer.
//!
//! Connections are installed, removed and timed out on the I/O thread only, so these changes and their events have one
//! order. Either node may dial. If both do at once, both keep the connection that the node with the lower id dialed.
//! A node dials only a lane that it lacks, so a later connection shows that the current one is half-open.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use raftsearch_runtime::Connection;
use tokio::sync::Notify;

use crate::channel::Channel;
use crate::progress::start_measurement;
use crate::suspension::request_missing_clock;
use crate::transport::Shared;
use crate::{Lane, NodeId, PeerEvent};

/// The period of [`Peer::advance_tick`].
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Two connections of one lane that are created within this time count as dialed at once.
const SIMULTANEOUS_DIAL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns after how many idle ticks a lane sends a ping, and after how many silent ticks it is closed. The control
/// lane detects a partition for all lanes. The others allow for a large frame on a slow network. Their intervals differ
/// by `peer`, because the pings of all pairs of nodes at once would congest a large cluster.
fn get_idle_ticks(lane: Lane, peer: NodeId) -> (u32, u32) {
    if lane == Lane::Control { (7, 13) } else { (48 + (peer % 25) as u32, 180) }
}

/// A node that this one keeps connections to.
pub(crate) struct Peer {
    pub id: NodeId,
    /// `None` once the peer has been removed.
    pub address: Mutex<Option<String>>,
    pub channels: [ArcSwapOption<Channel>; Lane::ALL.len()],
    /// Wakes the dialer after a change of the address or the loss of a connection.
    pub changed: Notify,
    is_connected: AtomicBool,
}

impl Peer {
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            address: Mutex::default(),
            channels: Default::default(),
            changed: Notify::new(),
            is_connected: AtomicBool::new(false),
        }
    }

    pub fn is_connected(&self) -> bool {
        self.is_connected.load(Ordering::Acquire)
    }

    pub fn has_channel(&self, lane: Lane) -> bool {
        self.channels[lane as usize].load().is_some()
    }

    /// Returns whether `channel` wins against the lane's current connection.
    pub fn should_install(&self, channel: &Channel) -> bool {
        let current = self.channels[channel.lane as usize].load();
        let loses = current.as_ref().is_some_and(|current| {
            current.peer_process == channel.peer_process
                && current.is_preferred
                && !channel.is_preferred
                && channel.creation_time < current.creation_time + SIMULTANEOUS_DIAL_INTERVAL
        });
        !loses && self.address.lock().is_some()
    }

    /// Makes `connection` the connection of `channel`'s lane and starts its tasks, unless it loses to the current one.
    pub fn install_channel(
        self: &Arc<Self>,
        shared: &Arc<Shared>,
        channel: Arc<Channel>,
        connection: Box<dyn Connection>,
    ) {
        if !self.should_install(&channel) {
            return;
        }
        if self.list_channels().any(|other| other.peer_process != channel.peer_process) {
            self.close_channels(shared);
        }
        if let Some(replaced) = self.channels[channel.lane as usize].swap(Some(Arc::clone(&channel))) {
            replaced.close();
        }
        let lane = channel.lane;
        spawn_for_lane(shared, lane, run_channel(Arc::clone(shared), Arc::clone(self), channel, connection));
        self.report_change(shared);
    }

    /// Closes every lane.
    pub fn close_channels(&self, shared: &Shared) {
        self.list_channels().for_each(|channel| self.remove_channel(shared, &channel));
    }

    /// Sends pings on idle lanes, and closes all lanes if one has been silent for too long.
    pub fn advance_tick(self: &Arc<Self>, shared: &Arc<Shared>) {
        request_missing_clock(shared, self.id);
        for channel in self.list_channels() {
            let (ping_ticks, timeout_ticks) = get_idle_ticks(channel.lane, self.id);
            let silent_ticks = channel.advance_tick(ping_ticks);
            if silent_ticks <= 1 && channel.received_frame_count.load(Ordering::Relaxed) > 0 {
                shared.silences.record_contact(self.id);
            }
            if silent_ticks >= timeout_ticks {
                tracing::warn!(
                    peer = self.id,
                    lane = channel.lane.get_name(),
                    "closing the connections to a silent peer"
                );
                return self.close_channels(shared);
            }
            // On a lane of calls, one end of a stalled connection receives nothing. A snapshot asks whether its lane moves.
            if matches!(channel.lane, Lane::Replication | Lane::Bulk)
                || (channel.lane != Lane::Control && silent_ticks > 1)
            {
                start_measurement(shared, self, channel);
            }
        }
    }

    pub fn is_relayed(&self) -> bool {
        self.list_channels().any(|channel| channel.is_relayed)
    }

    pub fn count_received_frames(&self) -> u32 {
        let counts = self.list_channels().map(|channel| channel.received_frame_count.load(Ordering::Relaxed));
        counts.fold(0, u32::wrapping_add)
    }

    pub fn list_channels(&self) -> impl Iterator<Item = Arc<Channel>> {
        self.channels.iter().filter_map(ArcSwapOption::load_full)
    }

    fn remove_channel(&self, shared: &Shared, channel: &Arc<Channel>) {
        channel.close();
        let slot = &self.channels[channel.lane as usize];
        if slot.load().as_ref().is_some_and(|current| Arc::ptr_eq(current, channel)) {
            slot.store(None);
            self.changed.notify_one();
            self.report_change(shared);
        }
    }

    fn report_change(&self, shared: &Shared) {
        let is_connected = Lane::ALL.iter().all(|&lane| self.has_channel(lane));
        if self.is_connected.swap(is_connected, Ordering::AcqRel) != is_connected {
            shared.publish_event(if is_connected {
                PeerEvent::Connected(self.id)
            } else {
                PeerEvent::Disconnected(self.id)
            });
        }
    }
}

pub(crate) fn spawn_for_lane(shared: &Shared, lane: Lane, task: impl Future<Output = ()> + Send + 'static) {
    match lane {
        Lane::Control | Lane::Replication => shared.io_thread.spawn(task),
        Lane::Request | Lane::Bulk => shared.runtime.spawn(task),
    }
}

/// Reads `connection`, with a second task that writes it, until either fails or `channel` is closed.
async fn run_channel(shared: Arc<Shared>, peer: Arc<Peer>, channel: Arc<Channel>, connection: Box<dyn Connection>) {
    let result = async {
        let (mut sender, mut receiver) = connection.split()?;
        let (_reader_guard, reader_stopped) = tokio::sync::oneshot::channel::<()>();
        let (writer_channel, runtime) = (Arc::clone(&channel), shared.runtime.clone());
        spawn_for_lane(&shared, channel.lane, async move {
            tokio::select! {
                biased;
                _ = writer_channel.write_frames(&mut *sender, &runtime) => writer_channel.close(),
                _ = reader_stopped => {}
            }
        });
        tokio::select! {
            biased;
            () = channel.wait_until_closed() => Ok(()),
            result = channel.read_frames(&mut *receiver, &shared) => result,
        }
    };
    if let Err(error) = result.await {
        tracing::debug!(peer = peer.id, lane = channel.lane.get_name(), %error, "a peer connection closed");
    }
    channel.close();
    let task_shared = Arc::clone(&shared);
    shared.io_thread.spawn(async move { peer.remove_channel(&task_shared, &channel) });
}
