//! One established connection: its send queue, its pending calls, and the tasks that read and write it.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use metrics::Counter;
use parking_lot::Mutex;
use raftsearch_runtime::{Clock, FrameReceiver, FrameSender, HashMap, Instant, Runtime};
use tokio::sync::{Notify, oneshot};

use crate::frame::{self, DuplicateFilter, FrameBuilder, MessageHeader, MessageKind};
use crate::lease::{CallLease, FINISH_SERVICE, ResourceTable};
use crate::pacer::FramePacer;
use crate::progress::Progress;
use crate::request::IncomingCall;
use crate::transport::Shared;
use crate::{AT_ONCE, CallError, Lane, MAX_MESSAGE_BYTES, NodeId, Request, Responder, SendError, ServiceId};

/// A queue that holds this much accepts no further payload. One message of the largest size still fits in the frame.
const QUEUE_LIMIT_BYTES: usize = 64 << 20;
/// A queue that holds this much, which takes millions of replies without payload, closes its connection.
const QUEUE_OVERFLOW_BYTES: usize = QUEUE_LIMIT_BYTES + MAX_MESSAGE_BYTES + (16 << 20);

/// How long the first response of a batch waits for the others.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(4);

type CallResult = Result<Bytes, CallError>;

/// What receives the response to a call.
pub(crate) enum Recipient {
    Whole(oneshot::Sender<CallResult>),
    Parts(mpsc::UnboundedSender<Bytes>),
}

/// The counters of one lane.
#[derive(Clone)]
pub(crate) struct LaneMetrics {
    sent_frames: Counter,
    sent_messages: Counter,
    sent_bytes: Counter,
    refused_messages: Counter,
}

impl LaneMetrics {
    pub fn new(lane: Lane) -> Self {
        let create_counter = |name: &'static str| metrics::counter!(name, "lane" => lane.get_name());
        Self {
            sent_frames: create_counter("raftsearch_transport_sent_frames_total"),
            sent_messages: create_counter("raftsearch_transport_sent_messages_total"),
            sent_bytes: create_counter("raftsearch_transport_sent_bytes_total"),
            refused_messages: create_counter("raftsearch_transport_refused_messages_total"),
        }
    }
}

#[derive(Default)]
struct ChannelState {
    frame: FrameBuilder,
    message_count: u64,
    /// When the most urgent queued message must be sent.
    send_by: Instant,
    /// The peer's calls that have joined the batch and are not answered.
    batched_call_count: u32,
    /// The size of the frame that the writer is sending.
    in_flight_bytes: usize,
    /// Set while the writer waits for a message, or for `send_by`.
    writer: Option<Waker>,
    calls: HashMap<u32, Recipient>,
    next_call_id: u32,
    is_closed: bool,
}

/// The state of a connection that senders share with its tasks.
pub(crate) struct Channel {
    pub peer: NodeId,
    pub lane: Lane,
    /// The random id of the peer's process.
    pub peer_process: u64,
    /// Whether the node with the lower id dialed.
    pub is_preferred: bool,
    /// Whether this node dialed it through a relay.
    pub is_relayed: bool,
    pub creation_time: Instant,
    state: Mutex<ChannelState>,
    pub resources: ResourceTable,
    pacer: FramePacer,
    clock: Arc<dyn Clock>,
    closed: Notify,
    ticks_since_send: AtomicU32,
    ticks_since_receive: AtomicU32,
    /// It also counts the parts of a frame.
    pub received_frame_count: AtomicU32,
    pub progress: Progress,
    pub statistics: crate::statistics::StatisticsSampler,
    metrics: LaneMetrics,
}

impl Channel {
    pub fn new(
        peer: NodeId,
        lane: Lane,
        peer_process: u64,
        is_preferred: bool,
        is_relayed: bool,
        metrics: LaneMetrics,
        clock: Arc<dyn Clock>,
    ) -> Arc<Self> {
        Arc::new(Self {
            peer,
            lane,
            peer_process,
            is_preferred,
            is_relayed,
            statistics: Default::default(),
            creation_time: clock.now(),
            state: Mutex::default(),
            resources: ResourceTable::default(),
            pacer: FramePacer::default(),
            clock,
            closed: Notify::new(),
            ticks_since_send: AtomicU32::new(0),
            ticks_since_receive: AtomicU32::new(0),
            received_frame_count: AtomicU32::new(0),
            progress: Progress::default(),
            metrics,
        })
    }

    pub fn get_queued_bytes(&self) -> usize {
        let state = self.state.lock();
        state.frame.get_byte_count() + state.in_flight_bytes
    }

    pub fn send_message(&self, header: MessageHeader, payload: &[u8]) -> Result<(), SendError> {
        self.enqueue_message(payload, AT_ONCE, |_| header)
    }

    /// Adds a message without payload to the next frame, which the next tick causes at the latest.
    pub fn defer_message(&self, header: MessageHeader) {
        let mut state = self.state.lock();
        if !state.is_closed && state.frame.get_byte_count() < QUEUE_OVERFLOW_BYTES {
            state.frame.push_message(header, &[]);
        }
    }

    pub fn start_call(
        self: Arc<Self>,
        service: ServiceId,
        timeout_ms: u32,
        payload: &[u8],
        send_by: Instant,
    ) -> Result<PendingCall, SendError> {
        let (sender, receiver) = oneshot::channel();
        let call_id = self.enqueue_call(service, timeout_ms, payload, send_by, Recipient::Whole(sender))?;
        Ok(PendingCall { channel: self, call_id, receiver, is_finished: false })
    }

    /// Returns the id of the call.
    pub fn enqueue_call(
        &self,
        service: ServiceId,
        timeout_ms: u32,
        payload: &[u8],
        send_by: Instant,
        recipient: Recipient,
    ) -> Result<u32, SendError> {
        let mut call_id = 0;
        self.enqueue_message(payload, send_by, |state| {
            call_id = state.next_call_id;
            state.next_call_id = call_id.wrapping_add(1);
            state.calls.insert(call_id, recipient);
            MessageHeader { kind: MessageKind::Call, service, call_id, timeout_ms }
        })?;
        Ok(call_id)
    }

    pub fn remove_call(&self, call_id: u32) {
        let _recipient = self.state.lock().calls.remove(&call_id);
    }

    /// Records the response to a call that was queued at `sent_at`.
    pub fn record_latency(&self, sent_at: Instant) {
        self.pacer.record_call(self.clock.now() - sent_at);
    }

    /// Makes the responses of the batch wait for that of one more call.
    pub fn extend_batch(&self) {
        self.state.lock().batched_call_count += 1;
    }

    /// Removes a call from the batch, and returns when its response must be sent.
    pub fn leave_batch(&self) -> Instant {
        let mut state = self.state.lock();
        // Closing the channel resets the count.
        state.batched_call_count = state.batched_call_count.saturating_sub(1);
        if state.batched_call_count == 0 { AT_ONCE } else { self.clock.now() + MAX_BATCH_DELAY }
    }

    /// Answers the peer's call. If `payload` cannot be queued, the caller learns at once that the response is lost.
    pub fn send_reply(&self, kind: MessageKind, call_id: u32, payload: &[u8], send_by: Instant) {
        let sent = self.enqueue_message(payload, send_by, |_| MessageHeader { call_id, ..MessageHeader::new(kind) });
        match sent {
            Ok(()) | Err(SendError::NotConnected) => {}
            Err(_) if payload.is_empty() => self.close(),
            Err(_) => self.send_reply(MessageKind::Dropped, call_id, &[], AT_ONCE),
        }
    }

    /// Fails the pending calls and stops the tasks.
    pub fn close(&self) {
        let mut state = self.state.lock();
        let previous = std::mem::replace(&mut *state, ChannelState { is_closed: true, ..ChannelState::default() });
        drop(state);
        if let Some(writer) = previous.writer {
            writer.wake();
        }
        self.resources.clear();
        self.closed.notify_one();
    }

    /// Advances the idle timers: sends a ping after `ping_ticks` without a frame sent, and returns the number of ticks
    /// since a frame was received. Counting ticks keeps a pause of this process from looking like a silent peer.
    pub fn advance_tick(&self, ping_ticks: u32) -> u32 {
        let has_only_deferred_messages = {
            let state = self.state.lock();
            state.message_count == 0 && state.frame.get_byte_count() > 0
        };
        if self.ticks_since_send.fetch_add(1, Ordering::Relaxed) + 1 == ping_ticks || has_only_deferred_messages {
            // A connection that cannot take a ping is closed or has other frames to send.
            self.send_message(MessageHeader::new(MessageKind::Ping), &[]).ok();
        }
        self.ticks_since_receive.fetch_add(1, Ordering::Relaxed) + 1
    }

    /// Sends queued messages until the channel is closed or the connection fails.
    pub async fn write_frames(&self, sender: &mut dyn FrameSender, runtime: &Runtime) -> io::Result<()> {
        loop {
            let mut send_by = self.wait_for_message(None).await;
            while send_by > AT_ONCE && send_by > runtime.now() {
                let earlier_message = self.wait_for_message(Some(send_by));
                send_by = runtime.timeout_at(send_by, earlier_message).await.unwrap_or(AT_ONCE);
            }
            if self.lane == Lane::Request {
                self.wait_for_more_messages(runtime).await;
            }
            let Some(frame) = self.take_frame() else { return Ok(()) };
            self.ticks_since_send.store(0, Ordering::Relaxed);
            sender.send(&[frame]).await?;
            self.statistics.sample_if_due(sender);
        }
    }

    /// Dispatches incoming messages until the connection fails.
    pub async fn read_frames(self: &Arc<Self>, receiver: &mut dyn FrameReceiver, shared: &Shared) -> io::Result<()> {
        let mut duplicate_filter = DuplicateFilter::default();
        loop {
            let mut frame = receiver.receive_part().await?.unwrap_or_default();
            self.ticks_since_receive.store(0, Ordering::Relaxed);
            self.received_frame_count.fetch_add(1, Ordering::Relaxed);
            let Some(sequence) = frame::take_frame_sequence(&mut frame) else { continue };
            self.progress.received_sequence_end.fetch_max(sequence.saturating_add(1), Ordering::Relaxed);
            if !duplicate_filter.accept_sequence(sequence) {
                continue;
            }
            while !frame.is_empty() {
                let (header, payload) = frame::take_message(&mut frame)
                    .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a message is malformed"))?;
                self.dispatch_message(header, payload, shared);
            }
        }
    }

    /// Completes once the channel is closed. Only one task may wait.
    pub async fn wait_until_closed(&self) {
        self.closed.notified().await;
    }

    fn enqueue_message(
        &self,
        payload: &[u8],
        send_by: Instant,
        create_header: impl FnOnce(&mut ChannelState) -> MessageHeader,
    ) -> Result<(), SendError> {
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(SendError::TooLarge);
        }
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(SendError::NotConnected);
        }
        if state.frame.get_byte_count() >= if payload.is_empty() { QUEUE_OVERFLOW_BYTES } else { QUEUE_LIMIT_BYTES } {
            self.metrics.refused_messages.increment(1);
            return Err(SendError::QueueFull);
        }
        let header = create_header(&mut state);
        state.frame.push_message(header, payload);
        state.message_count += 1;
        if state.message_count > 1 && state.send_by <= send_by {
            return Ok(());
        }
        state.send_by = send_by;
        let writer = state.writer.take();
        drop(state);
        if let Some(writer) = writer {
            writer.wake();
        }
        Ok(())
    }

    /// Completes once the channel is closed, or a message is queued that is due before `limit`. Returns when it is due.
    async fn wait_for_message(&self, limit: Option<Instant>) -> Instant {
        poll_fn(|context| {
            let mut state = self.state.lock();
            state.in_flight_bytes = 0;
            if state.is_closed || (state.message_count > 0 && limit.is_none_or(|limit| state.send_by < limit)) {
                return Poll::Ready(state.send_by);
            }
            state.writer = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Lets other tasks add their messages to the next frame: those that are ready, or all until the timer's next tick.
    async fn wait_for_more_messages(&self, runtime: &Runtime) {
        if self.pacer.should_wait(runtime.now()) {
            runtime.sleep(Duration::from_micros(1)).await;
        } else {
            let mut must_yield = true;
            poll_fn(|context| {
                if !std::mem::take(&mut must_yield) {
                    return Poll::Ready(());
                }
                context.waker().wake_by_ref();
                Poll::Pending
            })
            .await;
        }
        self.pacer.record_frame(runtime.now());
    }

    /// Returns the queued messages as one frame, or `None` once the channel is closed.
    fn take_frame(&self) -> Option<Bytes> {
        let mut state = self.state.lock();
        if state.is_closed {
            return None;
        }
        let frame = state.frame.take_frame();
        state.in_flight_bytes = frame.len();
        self.progress.sent_frame_count.fetch_add(1, Ordering::Relaxed);
        self.progress.needs_measurement.fetch_or(frame.len() > frame::PING_FRAME_BYTES, Ordering::Relaxed);
        self.metrics.sent_messages.increment(std::mem::take(&mut state.message_count));
        self.metrics.sent_frames.increment(1);
        self.metrics.sent_bytes.increment(frame.len() as u64);
        Some(frame)
    }

    fn dispatch_message(self: &Arc<Self>, header: MessageHeader, payload: Bytes, shared: &Shared) {
        let result = match header.kind {
            MessageKind::OneWay if header.service == FINISH_SERVICE => return self.resources.remove(header.call_id),
            MessageKind::OneWay | MessageKind::Call => return self.dispatch_request(header, payload, shared),
            MessageKind::Ping => return,
            MessageKind::Response => Ok(payload),
            MessageKind::Dropped => Err(CallError::Lost),
            MessageKind::NoHandler => Err(SendError::NoHandler.into()),
        };
        let mut state = self.state.lock();
        let recipient = match state.calls.get(&header.call_id) {
            Some(Recipient::Parts(sender)) if result.is_ok() => Some(Recipient::Parts(sender.clone())),
            _ => state.calls.remove(&header.call_id),
        };
        drop(state);
        match (recipient, result) {
            (Some(Recipient::Whole(sender)), result) => _ = sender.send(result),
            (Some(Recipient::Parts(sender)), Ok(part)) => _ = sender.unbounded_send(part),
            _ => {}
        }
    }

    fn dispatch_request(self: &Arc<Self>, header: MessageHeader, payload: Bytes, shared: &Shared) {
        let is_call = header.kind == MessageKind::Call;
        match &*shared.handlers[usize::from(header.service)].load() {
            Some(handler) => {
                let call = is_call.then(|| IncomingCall {
                    channel: Arc::clone(self),
                    call_id: header.call_id,
                    deadline: shared.runtime.now() + Duration::from_millis(header.timeout_ms.into()),
                    is_batched: false,
                });
                handler(Request { sender: self.peer, payload, responder: Responder(call) });
            }
            None if is_call => self.send_reply(MessageKind::NoHandler, header.call_id, &[], AT_ONCE),
            None => {}
        }
    }
}

/// A call that has been queued. Dropping it abandons the call.
pub(crate) struct PendingCall {
    channel: Arc<Channel>,
    call_id: u32,
    receiver: oneshot::Receiver<CallResult>,
    is_finished: bool,
}

impl PendingCall {
    pub fn create_lease(&self) -> CallLease {
        CallLease::new(self.channel.clone(), self.call_id)
    }

    pub async fn wait_for_response(mut self, sent_at: Instant) -> CallResult {
        let result = (&mut self.receiver).await.unwrap_or(Err(CallError::Lost));
        self.is_finished = true;
        self.channel.record_latency(sent_at);
        result
    }
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        if !self.is_finished {
            self.channel.remove_call(self.call_id);
        }
    }
}
