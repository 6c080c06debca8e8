//! Connections: two pipes of frames in flight.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use raftsearch_runtime::{BoxFuture, Connection, FrameReceiver, FrameSender, MAX_FRAME_BYTES};

use super::{Link, SimulatedNetwork};
use crate::process::Process;

/// A sender waits while more than this has not been received, as with full socket buffers.
const MAX_BUFFERED_BYTES: usize = 4 << 20;
/// The time between the arrivals of the parts of a frame on a link with limited throughput.
const PART_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct PipeState {
    /// Frames with their arrival times, in order of arrival. `None` is a part that completes no frame.
    frames: VecDeque<(Duration, Option<Bytes>)>,
    buffered_bytes: usize,
    /// See [`crate::LinkConditions::stalls_after_large_frame`].
    is_stalled: bool,
    /// A frame counts as a packet, and a lost one as retransmitted.
    statistics: raftsearch_runtime::LinkStatistics,
    /// When the last frame has left the sender, under the link's throughput limit.
    busy_until: Duration,
    /// The arrival time of the last frame that was not reordered.
    last_arrival: Duration,
    /// When the receiver learns that no more frames follow.
    end_time: Option<Duration>,
    is_sender_closed: bool,
    is_receiver_closed: bool,
    /// When the sender learns that the receiver is closed.
    reset_time: Option<Duration>,
    receiver_waker: Option<Waker>,
    sender_waker: Option<Waker>,
}

/// One direction of a connection. As a waker, it wakes its receiver.
struct Pipe {
    link: Link,
    network: SimulatedNetwork,
    state: Mutex<PipeState>,
}

impl Wake for Pipe {
    fn wake(self: Arc<Self>) {
        let waker = self.state.lock().receiver_waker.take();
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Pipe {
    fn get_time(&self) -> Duration {
        self.network.scheduler.get_time()
    }

    fn enqueue(self: &Arc<Self>, state: &mut PipeState, arrival: Duration, frame: Option<&Bytes>) {
        let index = state.frames.partition_point(|(other, _)| *other <= arrival);
        let is_timer_set = index > 0 && state.frames[index - 1].0 == arrival && arrival > self.get_time();
        state.frames.insert(index, (arrival, frame.cloned()));
        state.buffered_bytes += frame.map_or(0, Bytes::len);
        if !is_timer_set {
            self.network.scheduler.wake_at(arrival, self.clone().into());
        }
    }

    /// Sends `frames` under the conditions of the link, with `queue_delay` added to its latency.
    fn transmit(self: &Arc<Self>, frames: &[Bytes], queue_delay: Duration) {
        let (scheduler, conditions) = (&self.network.scheduler, self.network.get_conditions(self.link));
        let sample_delay = || scheduler.sample_duration(&(Duration::ZERO..=conditions.max_reorder_delay));
        let latency = queue_delay + scheduler.sample_duration(&conditions.latency);
        self.network.state.lock().sent_frame_count += frames.len() as u64;
        let state = &mut *self.state.lock();
        state.statistics.sent_count += frames.len() as u32;
        for frame in frames {
            scheduler.trace(frame);
            state.busy_until = state.busy_until.max(self.get_time());
            let mut part_arrival = state.busy_until + latency + PART_INTERVAL;
            if let Some(bytes_per_second) = conditions.bytes_per_second {
                state.busy_until += Duration::from_secs_f64(frame.len() as f64 / bytes_per_second as f64);
            }
            state.last_arrival = state.last_arrival.max(state.busy_until + latency);
            let arrival = state.last_arrival;
            let is_too_large = conditions.max_frame_bytes.is_some_and(|max_bytes| frame.len() > max_bytes);
            state.is_stalled |= is_too_large && conditions.stalls_after_large_frame;
            if is_too_large || state.is_stalled || scheduler.sample_event(conditions.loss_probability) {
                state.statistics.retransmitted_count += 1;
                continue;
            }
            while part_arrival < state.busy_until + latency {
                self.enqueue(state, part_arrival, None);
                part_arrival += PART_INTERVAL;
            }
            if scheduler.sample_event(conditions.duplication_probability) {
                self.enqueue(state, arrival + sample_delay(), Some(frame));
            }
            let is_reordered = scheduler.sample_event(conditions.reorder_probability);
            self.enqueue(state, if is_reordered { arrival + sample_delay() } else { arrival }, Some(frame));
        }
    }

    /// Tells the receiver that no more frames follow, and returns when it learns that.
    fn end_stream(self: &Arc<Self>) -> Duration {
        let end_time = self.get_time() + self.network.sample_latency(self.link);
        let end_time = *self.state.lock().end_time.get_or_insert(end_time);
        self.network.scheduler.wake_at(end_time, self.clone().into());
        end_time
    }

    fn close_sender(self: &Arc<Self>, notify_peer: bool) {
        let was_closed = std::mem::replace(&mut self.state.lock().is_sender_closed, true);
        if notify_peer && !was_closed {
            self.end_stream();
        }
        self.wake_sender();
    }

    fn close_receiver(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.is_receiver_closed = true;
        state.frames.clear();
        state.buffered_bytes = 0;
        drop(state);
        self.wake_sender();
        self.wake_by_ref();
    }

    fn wake_sender(&self) {
        let waker = self.state.lock().sender_waker.take();
        waker.into_iter().for_each(Waker::wake);
    }

    fn poll_capacity(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.state.lock();
        if state.is_sender_closed || state.reset_time.is_some_and(|time| time <= self.get_time()) {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if state.buffered_bytes <= MAX_BUFFERED_BYTES {
            return Poll::Ready(Ok(()));
        }
        state.sender_waker = Some(context.waker().clone());
        Poll::Pending
    }

    fn poll_frame(self: &Arc<Self>, context: &mut Context<'_>) -> Poll<io::Result<Option<Bytes>>> {
        let mut state = self.state.lock();
        if state.is_receiver_closed {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let next_arrival = state.frames.front().map(|(arrival, _)| *arrival).or(state.end_time);
        if next_arrival.is_none_or(|arrival| arrival > self.get_time())
            || self.network.wait_if_blocked(self.link, || self.clone().into())
        {
            state.receiver_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let Some((_, frame)) = state.frames.pop_front() else {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        };
        state.buffered_bytes -= frame.as_ref().map_or(0, Bytes::len);
        drop(state);
        self.wake_sender();
        Poll::Ready(Ok(frame))
    }
}

/// One process's socket.
pub(crate) struct Endpoint {
    outgoing: Arc<Pipe>,
    incoming: Arc<Pipe>,
}

impl Endpoint {
    /// Closes both directions. Without `notify_peer`, the peer notices only when its next frame is answered by a reset.
    pub(crate) fn close(&self, notify_peer: bool) {
        self.outgoing.close_sender(notify_peer);
        self.incoming.close_receiver();
    }

    async fn send(&self, frames: &[Bytes]) -> io::Result<()> {
        if let Some(frame) = frames.iter().find(|frame| frame.len() > MAX_FRAME_BYTES) {
            let message = format!("frame length {} exceeds the limit {MAX_FRAME_BYTES}", frame.len());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        poll_fn(|context| self.outgoing.poll_capacity(context)).await?;
        let queue_delay = self.outgoing.network.enter_queue().await;
        if !self.outgoing.state.lock().is_receiver_closed {
            self.outgoing.transmit(frames, queue_delay);
        } else if self.outgoing.network.is_answering(self.outgoing.link) {
            let reset_time = self.incoming.end_stream();
            self.outgoing.state.lock().reset_time = Some(reset_time);
        }
        Ok(())
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        self.close(true);
    }
}

struct Sender(Arc<Endpoint>);

impl Drop for Sender {
    fn drop(&mut self) {
        self.0.outgoing.close_sender(true);
    }
}

impl FrameSender for Sender {
    fn send<'a>(&'a mut self, frames: &'a [Bytes]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(self.0.send(frames))
    }

    fn read_statistics(&self) -> Option<raftsearch_runtime::LinkStatistics> {
        Some(self.0.outgoing.state.lock().statistics)
    }
}

struct Receiver(Arc<Endpoint>);

impl FrameReceiver for Receiver {
    fn receive_part(&mut self) -> BoxFuture<'_, io::Result<Option<Bytes>>> {
        Box::pin(poll_fn(|context| self.0.incoming.poll_frame(context)))
    }
}

struct SimulatedConnection(Sender, Receiver);

impl FrameSender for SimulatedConnection {
    fn send<'a>(&'a mut self, frames: &'a [Bytes]) -> BoxFuture<'a, io::Result<()>> {
        self.0.send(frames)
    }
}

impl FrameReceiver for SimulatedConnection {
    fn receive_part(&mut self) -> BoxFuture<'_, io::Result<Option<Bytes>>> {
        self.1.receive_part()
    }
}

impl Connection for SimulatedConnection {
    fn split(self: Box<Self>) -> io::Result<(Box<dyn FrameSender>, Box<dyn FrameReceiver>)> {
        Ok((Box::new(self.0), Box::new(self.1)))
    }
}

/// Returns the client's and the server's end of a new connection.
pub(super) fn create_pair(
    network: &SimulatedNetwork,
    client: &Process,
    server: &Process,
) -> (Box<dyn Connection>, Box<dyn Connection>) {
    let create_pipe = |source: &Process, target: &Process| {
        let link = (source.get_host_index(), target.get_host_index());
        Arc::new(Pipe { link, network: network.clone(), state: Mutex::default() })
    };
    let create_end = |process: &Process, outgoing, incoming| {
        let endpoint = Arc::new(Endpoint { outgoing, incoming });
        process.add_endpoint(&endpoint);
        Box::new(SimulatedConnection(Sender(endpoint.clone()), Receiver(endpoint)))
    };
    let (requests, responses) = (create_pipe(client, server), create_pipe(server, client));
    (create_end(client, requests.clone(), responses.clone()), create_end(server, responses, requests))
}
