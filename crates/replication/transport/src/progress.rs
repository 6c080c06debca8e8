//! Tells a slow lane from a stalled one.
//!
//! While a lane has undelivered frames, a node compares its counters with the peer's, which it reads over the control
//! lane. Both run that on the lane's own executor, so busy workers delay the samples and do not look like a stall.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_runtime::Instant;
use serde::{Deserialize, Serialize};

use crate::channel::Channel;
use crate::handshake::MIN_HANDSHAKE_BYTES;
use crate::peer::{Peer, TICK_INTERVAL, spawn_for_lane};
use crate::transport::Shared;
use crate::{CallError, Lane, NodeId, Request, SendError, ServiceId, Transport};

/// Returns the [`Counters`] of the lane that the request's first byte names. Versions 1 and 2 lack it.
pub(crate) const PROGRESS_SERVICE: ServiceId = 14;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The connections to a peer are closed after this many consecutive samples in which a backlog has not moved.
const MAX_STALLED_SAMPLES: u32 = 9;
/// A lane counts as stalled after this many such samples, which span 1 s.
const MIN_STALLED_SAMPLES: u32 = 5;
/// A probe's result is reused for at least this multiple of its duration, so that probes cannot saturate a slow link.
const PROBE_PAUSE_FACTOR: u32 = 10;

/// The state of one channel's measurement.
#[derive(Default)]
pub(crate) struct Progress {
    pub sent_frame_count: AtomicU64,
    /// The highest sequence of a received frame, plus 1.
    pub received_sequence_end: AtomicU64,
    /// Whether more than a ping was sent since the last measurement began.
    pub needs_measurement: AtomicBool,
    is_measuring: AtomicBool,
    /// Whether a backlog has not moved for [`MIN_STALLED_SAMPLES`].
    is_stalled: AtomicBool,
    /// The duration of the last sample's call.
    round_trip: Mutex<Option<Duration>>,
    /// When a backlog last moved, in either direction.
    pub transfer_time: Mutex<Option<Instant>>,
    /// When the last successful probe ended, and how long it took.
    last_probe: Mutex<Option<(Instant, Duration)>>,
}

/// The counters of one end of a channel.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Counters {
    sent_frame_count: u64,
    received_sequence_end: u64,
    read_count: u32,
}

fn read_counters(channel: &Channel) -> Counters {
    Counters {
        sent_frame_count: channel.progress.sent_frame_count.load(Relaxed),
        received_sequence_end: channel.progress.received_sequence_end.load(Relaxed),
        read_count: channel.received_frame_count.load(Relaxed),
    }
}

pub(crate) fn answer_progress_call(shared: &Arc<Shared>, request: Request) {
    let Some(&lane) = request.payload.first().and_then(|&index| Lane::ALL.get(usize::from(index))) else { return };
    let Ok(channel) = shared.get_channel(request.sender, lane) else { return };
    spawn_for_lane(shared, lane, async move {
        request.responder.respond(&postcard::to_stdvec(&read_counters(&channel)).expect("counters are integers"));
    });
}

impl Transport {
    /// Returns whether the last measured round trip to `peer` was within `limit`. Otherwise it is soon measured again.
    pub fn is_round_trip_within(&self, peer: NodeId, limit: Duration) -> bool {
        let Ok(channel) = self.shared.get_channel(peer, Lane::Replication) else { return false };
        let is_within = channel.progress.round_trip.lock().is_some_and(|round_trip| round_trip <= limit);
        channel.progress.needs_measurement.fetch_or(!is_within, Relaxed);
        is_within
    }

    /// Returns whether `peer` answers on the control lane, while a backlog of `lane` has not moved for 1 s.
    pub fn is_lane_stalled(&self, peer: NodeId, lane: Lane) -> bool {
        self.shared.get_channel(peer, lane).is_ok_and(|channel| channel.progress.is_stalled.load(Relaxed))
    }

    /// Returns whether the replication lane to `peer` is connected, but delivers no large frame by `deadline` and has no
    /// moving backlog. A success from the last `max_age` counts. The lane's measurement then closes a stalled connection.
    pub async fn is_link_stalled(&self, peer: NodeId, max_age: Duration, deadline: Instant) -> bool {
        let Ok(channel) = self.shared.get_channel(peer, Lane::Replication) else { return false };
        let (runtime, Progress { last_probe, transfer_time, .. }) = (&self.shared.runtime, &channel.progress);
        let start_time = runtime.now();
        if last_probe
            .lock()
            .is_some_and(|(time, duration)| start_time < time + max_age.max(duration * PROBE_PAUSE_FACTOR))
        {
            return false;
        }
        // The service reads only the first byte.
        let payload = [Lane::Replication as u8; MIN_HANDSHAKE_BYTES];
        let is_delivered = self.call(peer, Lane::Replication, PROGRESS_SERVICE, &payload, deadline).await.is_ok();
        if is_delivered {
            *last_probe.lock() = Some((runtime.now(), runtime.now() - start_time));
        }
        // The frames before the probe may have moved at first.
        !is_delivered && transfer_time.lock().is_none_or(|time| time + 3 * TICK_INTERVAL < runtime.now())
    }
}

/// Measures `channel` in a new task if it may have undelivered frames, and disconnects `peer` if it has stalled.
pub(crate) fn start_measurement(shared: &Arc<Shared>, peer: &Arc<Peer>, channel: Arc<Channel>) {
    if !channel.progress.needs_measurement.load(Relaxed) || channel.progress.is_measuring.swap(true, Relaxed) {
        return;
    }
    channel.progress.needs_measurement.store(false, Relaxed);
    let (task_shared, peer) = (Arc::clone(shared), Arc::clone(peer));
    spawn_for_lane(shared, channel.lane, async move {
        match detect_stall(&task_shared, &channel).await {
            Ok(true) if peer.list_channels().any(|current| Arc::ptr_eq(&current, &channel)) => {
                let lane = channel.lane.get_name();
                tracing::warn!(peer = peer.id, lane, "closing the connections to a peer, because a lane has stalled");
                peer.list_channels().for_each(|channel| channel.close());
            }
            Ok(_) => {}
            // An earlier release reports no counters, so its lane may be slow at any time.
            Err(CallError::NotSent(SendError::NoHandler)) => {
                *channel.progress.transfer_time.lock() = Some(task_shared.runtime.now());
            }
            Err(_) => channel.progress.needs_measurement.store(true, Relaxed),
        }
        channel.progress.is_stalled.store(false, Relaxed);
        channel.progress.is_measuring.store(false, Relaxed);
    });
}

/// Returns true once a direction of `channel` has stalled, and false once neither has a backlog.
async fn detect_stall(shared: &Arc<Shared>, channel: &Channel) -> Result<bool, CallError> {
    let (mut last_sample, mut stalled_counts) = (None, [0; 2]);
    loop {
        shared.budgets.progress_samples[usize::from(last_sample.is_some())].wait_for_credit().await;
        let (own, start_time) = (read_counters(channel), shared.runtime.now());
        let response = shared.call_control(channel.peer, PROGRESS_SERVICE, &[channel.lane as u8], SAMPLE_TIMEOUT);
        let sample: [Counters; 2] = [own, postcard::from_bytes(&response.await?).map_err(|_| CallError::Lost)?];
        *channel.progress.round_trip.lock() = Some(shared.runtime.now() - start_time);
        let previous = last_sample.replace(sample).unwrap_or(sample);
        let mut has_backlog = false;
        for (sender, receiver) in [(0, 1), (1, 0)] {
            let is_behind = sample[receiver].received_sequence_end < previous[sender].sent_frame_count;
            let has_read = sample[receiver].read_count != previous[receiver].read_count;
            stalled_counts[sender] = if is_behind && !has_read { stalled_counts[sender] + 1 } else { 0 };
            has_backlog |= is_behind;
            if is_behind && has_read {
                *channel.progress.transfer_time.lock() = Some(shared.runtime.now());
            }
        }
        let is_stalled = stalled_counts.iter().any(|&count| count >= MIN_STALLED_SAMPLES);
        channel.progress.is_stalled.store(is_stalled, Relaxed);
        if !has_backlog || stalled_counts.contains(&MAX_STALLED_SAMPLES) {
            return Ok(has_backlog);
        }
        shared.runtime.sleep(TICK_INTERVAL).await;
    }
}
