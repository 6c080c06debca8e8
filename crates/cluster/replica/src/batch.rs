//! Answers a batch of calls: shares views between its searches, spreads them over the cores, and collects the replies.
//! See `journal/design/search-batches.md`.
//!
//! The batch's own tasks run the *prompt* calls, whose replies wait for each other. A call that has to wait for anything
//! else *leaves* the batch for a task of its own.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_model::NodeId;
use raftsearch_protocol::{Answer, BatchCall, CallRequest, ConfirmCall, Failure, PartEncoder, Reply, SearchCall};
use raftsearch_runtime::{BoxFuture, Instant};
use raftsearch_transport::{Lane, MAX_MESSAGE_BYTES, Resource, Responder};
use tokio::sync::watch;

use crate::replies::ReplyRoute;
use crate::search::{CallContext, Progress};
use crate::views::SharedViews;
use crate::{Origin, Service};

/// A task keeps its scheduler slot for about this long. A batch gets one task for each such time of its remaining work.
const TURN_DURATION: Duration = Duration::from_millis(1);
/// A reply waits for those of the other prompt calls until this time or this size is reached.
const MAX_PART_DELAY: Duration = Duration::from_millis(4);
const MAX_PART_BYTES: usize = 256 << 10;
/// Confirmations of this many documents together cost less than a task would, so the connection's reader answers them.
const MAX_INLINE_DOCUMENTS: usize = 64;
/// The weight of a new sample in [`MeanRunTime`] is one over this.
const RUN_TIME_SMOOTHING: u64 = 16;

/// The mean run time of a node's prompt searches, in nanoseconds. Concurrent updates may lose a sample.
#[derive(Default)]
pub(crate) struct MeanRunTime(AtomicU64);

impl MeanRunTime {
    fn add_sample(&self, run_time: Duration) {
        let sum_ns = self.0.load(Relaxed) * (RUN_TIME_SMOOTHING - 1) + run_time.as_nanos() as u64;
        self.0.store(sum_ns / RUN_TIME_SMOOTHING, Relaxed);
    }

    fn estimate_turn_count(&self, search_count: usize) -> usize {
        (self.0.load(Relaxed) * search_count as u64).div_ceil(TURN_DURATION.as_nanos() as u64) as usize
    }
}

/// What lasts until the caller has no more interest in a batch.
struct BatchLease {
    pins: Mutex<Vec<Resource>>,
    /// Dropping it cancels the calls that have left the batch.
    cancellation: watch::Sender<()>,
}

/// A call's index in its batch, its request and its deadline.
type IndexedCall<T> = (usize, T, Instant);

#[derive(Default)]
struct State {
    /// The prompt searches that have not started.
    searches: VecDeque<IndexedCall<SearchCall>>,
    /// The calls without a reply that have not left the batch.
    prompt_count: usize,
    task_count: usize,
    part: PartEncoder,
    /// When `part` got its first reply.
    part_start: Instant,
    /// The calls whose replies have not been sent. Those in `part` do not count.
    unanswered_count: usize,
}

struct Batch {
    service: Arc<Service>,
    responder: Responder,
    route: ReplyRoute,
    arrival: Instant,
    /// A batch without searches has none.
    lease: Option<Weak<BatchLease>>,
    views: SharedViews,
    state: Mutex<State>,
}

impl Service {
    /// Starts to answer the `calls` of `peer`. Call it in the transport's handler.
    pub fn answer_batch(self: &Arc<Self>, calls: Vec<BatchCall>, peer: NodeId, responder: Responder) {
        let (Some(deadline), arrival) = (responder.get_deadline(), self.runtime.now()) else { return };
        let mut state = State { prompt_count: calls.len(), unanswered_count: calls.len(), ..State::default() };
        let mut confirmations = Vec::new();
        for (index, BatchCall { request, deadline }) in calls.into_iter().enumerate() {
            match request {
                CallRequest::Search(call) => state.searches.push_back((index, call, deadline)),
                CallRequest::Confirm(call) => confirmations.push((index, call, deadline)),
            }
        }
        let has_searches = !state.searches.is_empty();
        let lease = has_searches.then(|| {
            self.record_search_calls(state.searches.len());
            state.task_count = 1;
            let lease = Arc::new(BatchLease { pins: Mutex::default(), cancellation: watch::Sender::new(()) });
            responder.bind_to_lease(lease.clone(), arrival);
            Arc::downgrade(&lease)
        });
        let (route, views) = (ReplyRoute { peer, lane: Lane::Request, deadline }, SharedViews::new(deadline));
        let state = Mutex::new(state);
        let batch = Arc::new(Batch { service: self.clone(), responder, route, arrival, lease, views, state });
        if confirmations.iter().map(|(_, call, _)| call.count_documents()).sum::<usize>() <= MAX_INLINE_DOCUMENTS {
            batch.run_confirmations(confirmations);
        } else {
            let batch = batch.clone();
            self.runtime.spawn(async move { batch.run_confirmations(confirmations) });
        }
        if has_searches {
            self.runtime.tasks.spawn(batch.run_searches());
        }
    }
}

impl Batch {
    fn create_context(&self, deadline: Instant) -> CallContext {
        CallContext { origin: Origin::Remote, arrival: self.arrival, deadline }
    }

    fn run_confirmations(self: &Arc<Self>, confirmations: Vec<IndexedCall<ConfirmCall>>) {
        for (index, call, deadline) in confirmations {
            let context = self.create_context(deadline);
            match self.service.try_confirm_hits(&call, context) {
                Some(reply) => self.add_reply(index, reply, true),
                None => {
                    self.leave_batch(index, move |service| async move { service.confirm_hits(call, context).await })
                }
            }
        }
    }

    /// Runs prompt searches, in turns, until none is left.
    fn run_searches(self: Arc<Self>) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let service = &self.service;
            while !self.state.lock().searches.is_empty() {
                let slot = service.record_backlog(service.executor.acquire_batch_slot(self.route.deadline).await);
                let mut now = service.runtime.now();
                let turn_end = now + TURN_DURATION;
                while now < turn_end {
                    let Some((index, call, deadline)) = self.take_search() else { return };
                    let context = self.create_context(deadline);
                    let progress = match &slot {
                        Err(failure) => Progress::Done(service.create_reply(Err(*failure), context, Duration::ZERO)),
                        Ok(_) => service.try_search(&call, context, &self.views, now),
                    };
                    match progress {
                        Progress::Done(reply) => {
                            service.mean_run_time.add_sample(reply.durations.run_time);
                            self.add_reply(index, reply, true);
                        }
                        Progress::Deferred(costly_search) => self.leave_batch(index, move |service| async move {
                            service.search_shards(&call, context, costly_search).await
                        }),
                    }
                    now = service.runtime.now();
                }
            }
        })
    }

    /// Returns the next prompt search, and starts another task if the rest is too much for the present ones.
    fn take_search(self: &Arc<Self>) -> Option<IndexedCall<SearchCall>> {
        if self.lease.as_ref()?.strong_count() == 0 {
            return None;
        }
        let Service { runtime, mean_run_time, core_count, .. } = &*self.service;
        let mut state = self.state.lock();
        let search = state.searches.pop_front()?;
        let search_count = state.searches.len();
        if state.task_count < mean_run_time.estimate_turn_count(search_count + 1).min(*core_count) && search_count > 0 {
            state.task_count += 1;
            drop(state);
            runtime.tasks.spawn_parallel(self.clone().run_searches());
        }
        Some(search)
    }

    /// Has a task of its own answer the call at `index`.
    fn leave_batch<F>(self: &Arc<Self>, index: usize, answer_call: impl FnOnce(Arc<Service>) -> F + Send + 'static)
    where
        F: Future<Output = Reply> + Send,
    {
        self.update_state(|state| state.prompt_count -= 1);
        let batch = self.clone();
        self.service.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = batch.wait_until_cancelled() => {}
                reply = answer_call(batch.service.clone()) => batch.add_reply(index, reply, false),
            }
        });
    }

    async fn wait_until_cancelled(&self) {
        let Some(lease) = &self.lease else { return std::future::pending().await };
        if let Some(mut cancellation) = lease.upgrade().map(|lease| lease.cancellation.subscribe()) {
            cancellation.changed().await.ok();
        }
    }

    fn add_reply(self: &Arc<Self>, index: usize, reply: Reply, is_prompt: bool) {
        if let Ok(Answer::Search(views, _)) = &reply.result
            && let (Some(pin), Some(lease)) = (&views.pin.lease, self.lease.as_ref().and_then(Weak::upgrade))
        {
            let mut pins = lease.pins.lock();
            if pins.last().is_none_or(|last_pin| !Arc::ptr_eq(last_pin, pin)) {
                pins.push(pin.clone());
            }
        }
        let byte_count = reply.estimate_byte_count();
        if self.service.may_send_now(self.route, byte_count) {
            return self.update_state(|state| {
                if state.part.get_byte_count() == 0 {
                    state.part_start = self.service.runtime.now();
                }
                state.part.append_reply(index, &reply);
                state.prompt_count -= usize::from(is_prompt);
                state.unanswered_count -= 1;
            });
        }
        self.update_state(|state| state.prompt_count -= usize::from(is_prompt));
        let batch = self.clone();
        self.service.queue_read_reply(self.route, reply, byte_count, move |reply| {
            let encode_part = |reply: Reply| {
                let mut part = PartEncoder::default();
                part.append_reply(index, &reply);
                part.encode_part(batch.service.executor.get_queue_delay())
            };
            match encode_part(reply.unwrap_or_else(|| Err(Failure::Overloaded).into())) {
                payload if payload.len() <= MAX_MESSAGE_BYTES => batch.responder.send_part(&payload),
                _ => batch.responder.send_part(&encode_part(Err(Failure::TooLarge).into())),
            }
            batch.state.lock().unanswered_count -= 1;
        });
    }

    /// Applies `update`, and sends the collected replies if they should wait no longer.
    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        update(&mut state);
        let byte_count = state.part.get_byte_count();
        let is_overdue = || self.service.runtime.now() - state.part_start >= MAX_PART_DELAY;
        if byte_count > 0 && (state.prompt_count == 0 || byte_count >= MAX_PART_BYTES || is_overdue()) {
            let part = std::mem::take(&mut state.part);
            drop(state);
            self.responder.send_part(&part.encode_part(self.service.executor.get_queue_delay()));
        }
    }
}

impl Drop for Batch {
    /// If a reply is missing, the responder's own drop tells the caller.
    fn drop(&mut self) {
        let state = self.state.get_mut();
        if state.unanswered_count == 0 && state.part.get_byte_count() == 0 {
            self.responder.finish_call();
        }
    }
}
