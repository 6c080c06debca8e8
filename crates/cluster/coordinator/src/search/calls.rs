//! The concurrent calls of one step of a search, and the decisions to hedge them.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use raftsearch_admission::{Hedge, StepProgress, TenantLatency};
use raftsearch_model::NodeId;
use raftsearch_protocol::{CallTimes, Request, Response};
use raftsearch_runtime::{BoxFuture, Instant};
use smallvec::SmallVec;

use crate::{CallError, CollectionRoutes, Coordinator};

/// The median latency of fewer calls says too little about a node's speed.
const MIN_COMPARED_CALLS: usize = 6;
/// A call is compared with the others only if its weight is within this factor of their median.
const MAX_WEIGHT_RATIO: f32 = 1.4;

/// The index of a call, and its result.
type Completion = (usize, Result<Response, CallError>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CallState {
    /// The call is expected to answer before this instant.
    Active(Instant),
    /// The call's work went to other replicas, but its response is still accepted.
    Hedged,
    Finished,
}

pub(super) struct Call<T> {
    pub node: NodeId,
    pub state: CallState,
    /// What the step needs to interpret the response.
    pub work: T,
    sent_at: Instant,
    /// The fraction of the collection that the call searches.
    share: f64,
    /// See [`StepProgress`].
    weight: f32,
    /// How much later than a usual call it may answer.
    allowance: Duration,
    /// When the node returned a result. A quick refusal is no sign of speed.
    answered_at: Option<Instant>,
}

impl<T> Call<T> {
    pub fn is_active(&self) -> bool {
        matches!(self.state, CallState::Active(_))
    }

    /// Returns how long the call's result took, or has been missing at `now`.
    pub fn get_latency(&self, now: Instant) -> Duration {
        self.answered_at.unwrap_or(now) - self.sent_at
    }
}

/// Dropping it cancels the unanswered calls.
pub(super) struct HedgedCalls<'a, T> {
    /// In the order of sending.
    pub sent: Vec<Call<T>>,
    coordinator: &'a Coordinator,
    shard_count: u32,
    times: CallTimes,
    progress: StepProgress,
    /// Present if the calls search a tenant of a collection with tenant routing.
    pub tenant_latency: Option<&'a TenantLatency>,
    /// The further calls that hedges have paid for. It is `None` before the first hedge.
    prepaid_call_count: Option<u64>,
    responses: FuturesUnordered<BoxFuture<'a, Completion>>,
    /// The last timer and its time. A wait for a later time keeps it, because most waits end with a response.
    timer: Option<(Instant, BoxFuture<'static, ()>)>,
}

impl<'a, T> HedgedCalls<'a, T> {
    pub fn new(coordinator: &'a Coordinator, routes: &CollectionRoutes, now: Instant, times: CallTimes) -> Self {
        Self {
            sent: Vec::new(),
            coordinator,
            shard_count: routes.settings.shards,
            times,
            progress: StepProgress::new(now.max(times.send_by)),
            tenant_latency: None,
            prepaid_call_count: None,
            responses: FuturesUnordered::new(),
            timer: None,
        }
    }

    /// Adds a call that is late after `hedge_delay` and its allowance. It starts with the next [`HedgedCalls::wait_for_response`].
    pub fn send_request(
        &mut self,
        node: NodeId,
        request: Request,
        work: T,
        weight: f32,
        now: Instant,
        hedge_delay: Duration,
    ) {
        let searched_count = if let Request::Search(call) = &request { call.shards.len() } else { 0 };
        let (cluster, times) = (&self.coordinator.cluster, self.times);
        let share = searched_count as f64 / f64::from(self.shard_count);
        self.add_call(node, move || cluster.call_within(node, request, times), work, weight, now, hedge_delay).share =
            share;
    }

    /// Like [`HedgedCalls::send_request`], for the call whose response `start_call` awaits.
    pub fn add_call<F: Future<Output = Result<Response, CallError>> + Send>(
        &mut self,
        node: NodeId,
        start_call: impl FnOnce() -> F + Send + 'a,
        work: T,
        weight: f32,
        now: Instant,
        hedge_delay: Duration,
    ) -> &mut Call<T> {
        let (health, index) = (&self.coordinator.health, self.sent.len());
        let sent_at = now.max(self.times.send_by);
        let allowance = self.tenant_latency.map_or(Duration::ZERO, |it| health.compute_allowance(it.get_latency()));
        health.record_request(node, sent_at + allowance);
        self.progress.record_call(weight);
        // The shards of one late node go to several others, and each of those calls costs as much as the hedge.
        match &mut self.prepaid_call_count {
            Some(0) => health.charge_hedge(),
            Some(count) => *count -= 1,
            None => {}
        }
        self.responses.push(Box::pin(async move { (index, start_call().await) }));
        let state = CallState::Active(sent_at + allowance + hedge_delay);
        self.sent.push_mut(Call { node, state, work, sent_at, share: 0.0, weight, allowance, answered_at: None })
    }

    /// Returns when the first active call is late.
    pub fn get_next_late_time(&self) -> Option<Instant> {
        let get_late_time =
            |call: &Call<T>| if let CallState::Active(late_at) = call.state { Some(late_at) } else { None };
        self.sent.iter().filter_map(get_late_time).min()
    }

    /// Returns the next call that finishes and the time, or `None` at `wake_at`.
    pub async fn wait_for_response(&mut self, wake_at: Instant) -> Option<(Completion, Instant)> {
        let Coordinator { runtime, health, node_id, .. } = self.coordinator;
        let timer = &mut self.timer;
        let sleep = async {
            timer.take_if(|(time, _)| *time > wake_at);
            loop {
                timer.get_or_insert_with(|| (wake_at, runtime.clock.sleep_until(wake_at))).1.as_mut().await;
                if timer.take().is_some_and(|(time, _)| time == wake_at) {
                    break;
                }
            }
        };
        let (index, response) = tokio::select! {
            biased;
            Some(completion) = self.responses.next() => completion,
            () = sleep => return None,
        };
        let (call, now) = (&mut self.sent[index], runtime.now());
        call.state = CallState::Finished;
        call.answered_at = matches!(response, Ok(Response::Search(_) | Response::Confirm(_))).then_some(now);
        if self.progress.record_response(call.weight, now)
            && let Some(latency) = self.tenant_latency.filter(|_| call.answered_at.is_some())
        {
            latency.record_latency(call.get_latency(now));
        }
        if response.is_ok() && call.node != *node_id {
            health.record_response(call.node, call.sent_at, call.allowance, now);
            health.record_work(call.share);
        }
        Some(((index, response), now))
    }

    /// Compares those of the first `call_count` calls that went to other nodes inside this zone, or those outside it.
    pub fn record_latencies(&self, routes: &CollectionRoutes, call_count: usize, is_inside_zone: bool) {
        if call_count < MIN_COMPARED_CALLS {
            return;
        }
        let now = self.coordinator.runtime.now();
        let cover = routes.get_cover(now);
        let mut weights: SmallVec<[f32; 32]> = self.sent[..call_count].iter().map(|call| call.weight).collect();
        let median_weight = *weights.select_nth_unstable_by(call_count / 2, f32::total_cmp).1;
        let calls = self.sent[..call_count].iter().filter(|call| {
            call.node != self.coordinator.node_id
                && (median_weight / MAX_WEIGHT_RATIO..=median_weight * MAX_WEIGHT_RATIO).contains(&call.weight)
                && cover.zone_nodes.binary_search(&call.node).is_ok() == is_inside_zone
        });
        let mut latencies: SmallVec<[_; 32]> = calls.map(|call| (call.get_latency(now), call.node)).collect();
        if latencies.len() >= MIN_COMPARED_CALLS {
            routes.shares.record_latencies(&mut latencies, now);
        }
    }

    /// Decides on each late call. Returns whether the work of one must now go to other replicas.
    pub fn hedge_late_calls(&mut self, now: Instant) -> bool {
        let Coordinator { cluster, health, search_metrics, .. } = self.coordinator;
        let mut hedge_count = 0;
        for call in
            self.sent.iter_mut().filter(|call| matches!(call.state, CallState::Active(late_at) if late_at <= now))
        {
            let hedge = match cluster.is_node_alive(call.node) {
                true => health.decide_hedge(
                    call.node,
                    call.sent_at + call.allowance,
                    call.share,
                    &self.progress,
                    now,
                    || cluster.probe_node(call.node),
                ),
                false => Hedge::Now,
            };
            call.state = match hedge {
                Hedge::Now => CallState::Hedged,
                Hedge::NotBefore(instant) => CallState::Active(instant),
            };
            hedge_count += u64::from(call.state == CallState::Hedged);
        }
        search_metrics.hedges.increment(hedge_count);
        if hedge_count > 0 {
            *self.prepaid_call_count.get_or_insert(0) += hedge_count;
        }
        hedge_count > 0
    }
}
