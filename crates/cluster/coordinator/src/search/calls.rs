//! The concurrent calls of one step of a search, and the decisions to hedge them.

use futures::stream::{FuturesUnordered, StreamExt};
use raftsearch_admission::{Hedge, StepProgress};
use raftsearch_model::NodeId;
use raftsearch_protocol::{Request, Response};
use raftsearch_runtime::{BoxFuture, Instant};

use crate::{CallError, Coordinator};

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
}

impl<T> Call<T> {
    pub fn is_active(&self) -> bool {
        matches!(self.state, CallState::Active(_))
    }
}

/// Dropping it cancels the unanswered calls.
pub(super) struct HedgedCalls<'a, T> {
    /// In the order of sending.
    pub sent: Vec<Call<T>>,
    coordinator: &'a Coordinator,
    deadline: Instant,
    progress: StepProgress,
    responses: FuturesUnordered<BoxFuture<'a, Completion>>,
}

impl<'a, T> HedgedCalls<'a, T> {
    pub fn new(coordinator: &'a Coordinator, now: Instant, deadline: Instant) -> Self {
        Self {
            sent: Vec::new(),
            coordinator,
            deadline,
            progress: StepProgress::new(now),
            responses: FuturesUnordered::new(),
        }
    }

    /// Adds a call that is late at `late_at`. It starts with the next [`HedgedCalls::wait_for_response`].
    pub fn send_request(&mut self, node: NodeId, request: Request, work: T, now: Instant, late_at: Instant) {
        let (cluster, deadline, index) = (&self.coordinator.cluster, self.deadline, self.sent.len());
        self.progress.record_call();
        self.sent.push(Call { node, state: CallState::Active(late_at), work, sent_at: now });
        self.responses.push(Box::pin(async move { (index, cluster.call(node, request, deadline).await) }));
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
        let completion = async {
            match self.responses.next().await {
                Some(completion) => completion,
                None => std::future::pending().await,
            }
        };
        let (index, response) = runtime.timeout_at(wake_at, completion).await.ok()?;
        let (call, now) = (&mut self.sent[index], runtime.now());
        call.state = CallState::Finished;
        self.progress.record_response(now);
        if response.is_ok() && call.node != *node_id {
            health.record_response(call.node, call.sent_at, now);
        }
        Some(((index, response), now))
    }

    /// Decides on each late call. Returns whether the work of one must now go to other replicas.
    pub fn hedge_late_calls(&mut self, now: Instant) -> bool {
        let Coordinator { cluster, health, search_metrics, .. } = self.coordinator;
        let mut hedge_count = 0;
        for call in
            self.sent.iter_mut().filter(|call| matches!(call.state, CallState::Active(late_at) if late_at <= now))
        {
            let hedge = match cluster.is_node_alive(call.node) {
                true => {
                    health.decide_hedge(call.node, call.sent_at, &self.progress, now, || cluster.probe_node(call.node))
                }
                false => Hedge::Now,
            };
            call.state = match hedge {
                Hedge::Now => CallState::Hedged,
                Hedge::NotBefore(instant) => CallState::Active(instant),
            };
            hedge_count += u64::from(call.state == CallState::Hedged);
        }
        search_metrics.hedges.increment(hedge_count);
        hedge_count > 0
    }
}
