//! The concurrent calls of one step of a search. Those for other nodes join a round, which decides on their hedges.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use raftsearch_admission::{Hedge, TenantLatency};
use raftsearch_model::{NodeId, SearchStage};
use raftsearch_protocol::{Answer, BatchCall, CallDurations, CallRequest, CallTrace, Failure, Reply};
use raftsearch_runtime::{BoxFuture, Instant};
use smallvec::SmallVec;

use super::Search;
use crate::rounds::{Caller, Event, Interest, Mailbox, OutgoingCall};
use crate::timer::Timer;
use crate::{Coordinator, StageRecorder};

/// A call that has finished.
pub(super) struct Completion {
    pub call_index: usize,
    pub result: Result<Answer, Failure>,
    /// The memory that `result` takes.
    pub byte_count: usize,
    pub received_at: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CallState {
    /// The call is in a round, and not late.
    Batched,
    /// The search polls the call itself, and expects its answer before this instant.
    Polled(Instant),
    /// The call's work went to other replicas, but its response is still accepted.
    Hedged,
    Finished,
}

pub(super) struct Call<T> {
    pub node: NodeId,
    pub state: CallState,
    /// What the step needs to interpret the response.
    pub work: T,
    pub durations: CallDurations,
    sent_at: Instant,
    /// See [`raftsearch_admission::StepProgress`].
    weight: f32,
    /// When the node returned a result. A quick refusal is no sign of speed.
    answered_at: Option<Instant>,
}

impl<T> Call<T> {
    pub fn is_active(&self) -> bool {
        matches!(self.state, CallState::Batched | CallState::Polled(_))
    }

    /// Returns how long the call's result took, or has been missing at `now`.
    pub fn get_latency(&self, now: Instant) -> Duration {
        self.answered_at.unwrap_or(now) - self.sent_at
    }

    fn to_trace(&self, stage: SearchStage, now: Instant) -> CallTrace {
        let CallDurations { queue_time, run_time } = self.durations;
        let [queue_us, run_us, round_trip_us] =
            [queue_time, run_time, self.get_latency(now)].map(|it| it.as_micros().try_into().unwrap_or(u32::MAX));
        CallTrace { node: self.node, stage, is_answered: self.answered_at.is_some(), queue_us, run_us, round_trip_us }
    }
}

/// Dropping it abandons the unanswered calls.
pub(super) struct HedgedCalls<'a, T> {
    /// In the order of sending.
    pub sent: Vec<Call<T>>,
    /// Present if the calls search a tenant of a collection with tenant routing.
    pub tenant_latency: Option<&'a TenantLatency>,
    coordinator: &'a Coordinator,
    mailbox: Arc<Mailbox>,
    step: u32,
    shard_count: u32,
    start_time: Instant,
    /// When the round of the search's time slot leaves, if that was to come at the step's start.
    send_time: Option<Instant>,
    deadline: Instant,
    /// The calls that have yet to join a round.
    outgoing_calls: Vec<OutgoingCall>,
    interests: SmallVec<[Interest; 2]>,
    polled_calls: FuturesUnordered<BoxFuture<'a, (usize, Reply)>>,
    /// The further calls that hedges have paid for. It is `None` before the first hedge.
    prepaid_call_count: Option<u64>,
    /// Whether a round has hedged a call since the last [`HedgedCalls::hedge_late_calls`].
    has_new_hedges: bool,
    timer: Timer,
}

impl<T> Drop for HedgedCalls<'_, T> {
    fn drop(&mut self) {
        self.mailbox.end_step();
        let now = self.coordinator.runtime.now();
        let slot_wait = self.send_time.map_or(Duration::ZERO, |send_time| send_time.min(now) - self.start_time);
        StageRecorder::record_step(now, slot_wait, |stage, calls| {
            calls.extend(self.sent.iter().map(|call| call.to_trace(stage, now)));
        });
    }
}

impl<'a, T> HedgedCalls<'a, T> {
    /// Starts a step of `search`. Its first calls to other nodes wait until `send_time`.
    pub fn new(search: &Search<'a>, now: Instant, send_time: Option<Instant>, expected_call_count: usize) -> Self {
        let send_time = send_time.filter(|&send_time| send_time > now);
        Self {
            sent: Vec::with_capacity(expected_call_count),
            tenant_latency: None,
            coordinator: search.coordinator,
            mailbox: search.mailbox.clone(),
            step: search.mailbox.begin_step(send_time.unwrap_or(now)),
            shard_count: search.routes.settings.shards,
            start_time: now,
            send_time,
            deadline: search.deadline,
            outgoing_calls: Vec::new(),
            interests: SmallVec::new(),
            polled_calls: FuturesUnordered::new(),
            prepaid_call_count: None,
            has_new_hedges: false,
            timer: Timer::default(),
        }
    }

    /// Adds a call that is late after `hedge_delay` and its allowance. It starts with the next [`HedgedCalls::wait_for_response`].
    pub fn send_request(
        &mut self,
        node: NodeId,
        request: CallRequest,
        work: T,
        weight: f32,
        now: Instant,
        hedge_delay: Duration,
    ) {
        let Coordinator { cluster, health, node_id, .. } = self.coordinator;
        let searched_count = if let CallRequest::Search(call) = &request { call.shards.len() } else { 0 };
        let call = BatchCall { request, deadline: self.deadline };
        if node == *node_id {
            return self.add_polled_call(node, cluster.answer_locally(call), work, weight, now, hedge_delay);
        }
        let is_unpaid_hedge = self.prepaid_call_count == Some(0);
        self.prepaid_call_count = self.prepaid_call_count.map(|count| count.saturating_sub(1));
        let caller = Caller {
            mailbox: self.mailbox.clone(),
            step: self.step,
            call_index: self.sent.len(),
            weight,
            share: searched_count as f64 / f64::from(self.shard_count),
            allowance: self.tenant_latency.map_or(Duration::ZERO, |it| health.compute_allowance(it.get_latency())),
            hedge_delay,
            is_unpaid_hedge,
        };
        self.outgoing_calls.reserve(self.sent.capacity() - self.sent.len());
        self.outgoing_calls.push(OutgoingCall { node, call, caller });
        self.push_call(node, CallState::Batched, work, weight, now.max(self.send_time.unwrap_or(now)));
    }

    /// Like [`HedgedCalls::send_request`], for a call that is in no round.
    pub fn add_polled_call(
        &mut self,
        node: NodeId,
        reply: impl Future<Output = Reply> + Send + 'a,
        work: T,
        weight: f32,
        now: Instant,
        hedge_delay: Duration,
    ) {
        let index = self.sent.len();
        self.coordinator.health.record_request(node, now);
        self.mailbox.update_progress(|progress| progress.record_call(weight));
        self.polled_calls.push(Box::pin(async move { (index, reply.await) }));
        self.push_call(
            node,
            CallState::Polled(now.max(self.send_time.unwrap_or(now)) + hedge_delay),
            work,
            weight,
            now,
        );
    }

    fn push_call(&mut self, node: NodeId, state: CallState, work: T, weight: f32, sent_at: Instant) {
        let durations = CallDurations::default();
        self.sent.push(Call { node, state, work, durations, sent_at, weight, answered_at: None });
    }

    /// Returns when the first polled call is late.
    pub fn get_next_late_time(&self) -> Option<Instant> {
        let get_late_time =
            |call: &Call<T>| if let CallState::Polled(late_at) = call.state { Some(late_at) } else { None };
        self.sent.iter().filter(|_| !self.polled_calls.is_empty()).filter_map(get_late_time).min()
    }

    /// Returns the next call that finishes. Returns `None` at `wake_at`, or when a round has hedged a call.
    pub async fn wait_for_response(&mut self, wake_at: Instant) -> Option<Completion> {
        let Coordinator { runtime, rounds, .. } = self.coordinator;
        if !self.outgoing_calls.is_empty() {
            let send_time = self.send_time.filter(|_| self.interests.is_empty());
            self.interests.push(rounds.submit_calls(&self.mailbox, &mut self.outgoing_calls, send_time));
        }
        let event = tokio::select! {
            biased;
            event = poll_fn(|context| self.mailbox.poll_event(context)) => event,
            Some((call_index, reply)) = self.polled_calls.next() => self.create_event(call_index, reply),
            () = self.timer.sleep_until(runtime, wake_at) => return None,
        };
        match event {
            Event::Hedged(call_index) => {
                self.sent[call_index].state = CallState::Hedged;
                // If the hedge wins, the call is cancelled before it shows its node's delay.
                self.coordinator.measure_delay(self.sent[call_index].node, runtime.now());
                *self.prepaid_call_count.get_or_insert(0) += 1;
                self.has_new_hedges = true;
                None
            }
            Event::Replied {
                call_index,
                reply: Reply { result, durations },
                byte_count,
                sent_at,
                received_at,
                is_median,
            } => {
                let call = &mut self.sent[call_index];
                (call.state, call.durations, call.sent_at) = (CallState::Finished, durations, sent_at);
                call.answered_at = result.is_ok().then_some(received_at);
                if let Some(latency) = self.tenant_latency.filter(|_| is_median && result.is_ok()) {
                    latency.record_latency(received_at - sent_at);
                }
                Some(Completion { call_index, result, byte_count, received_at })
            }
        }
    }

    /// Does for a polled call what a round does for its own.
    fn create_event(&self, call_index: usize, reply: Reply) -> Event {
        let Coordinator { runtime, cluster, health, node_id, .. } = self.coordinator;
        let (Call { node, sent_at, weight, .. }, received_at) = (&self.sent[call_index], runtime.now());
        if node == node_id {
            health.delays.set_delay(*node, cluster.get_executor().get_queue_delay(), received_at);
        } else if reply.result.is_ok() {
            health.record_response(*node, *sent_at, received_at);
        }
        let is_median = self.mailbox.update_progress(|progress| progress.record_response(*weight, received_at));
        let byte_count = reply.estimate_byte_count();
        Event::Replied { call_index, reply, byte_count, sent_at: *sent_at, received_at, is_median }
    }

    /// Decides on each late polled call. Returns whether the work of any call must now go to other replicas.
    pub fn hedge_late_calls(&mut self, now: Instant) -> bool {
        let Coordinator { cluster, health, rounds, .. } = self.coordinator;
        let is_late = |call: &&mut Call<T>| matches!(call.state, CallState::Polled(late_at) if late_at <= now);
        for call in self.sent.iter_mut().filter(is_late) {
            let has_stragglers = self.mailbox.update_progress(|progress| progress.has_stragglers(now));
            let hedge = match health.examine_late_call(call.node, call.sent_at, has_stragglers, now) {
                _ if !cluster.is_node_alive(call.node) => Hedge::Now,
                Hedge::Now => {
                    cluster.probe_node(call.node);
                    health.decide_hedge(call.node, 0.0, now)
                }
                hedge => hedge,
            };
            if let Hedge::NotBefore(instant) = hedge {
                call.state = CallState::Polled(instant);
                continue;
            }
            call.state = CallState::Hedged;
            self.mailbox.wake_for_each_reply();
            rounds.hedges.increment(1);
            *self.prepaid_call_count.get_or_insert(0) += 1;
            self.has_new_hedges = true;
        }
        std::mem::take(&mut self.has_new_hedges)
    }
}
