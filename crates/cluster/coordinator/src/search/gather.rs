//! Asks nodes for candidates until every shard is in a part or abandoned.

use std::sync::Arc;
use std::time::Duration;

use raftsearch_admission::{ExecutionError, NodeLoad};
use raftsearch_index::{Candidates, Query};
use raftsearch_model::{Consistency, Error, ErrorCode, ErrorReason, NodeId, Position, Result, Routing, ShardId};
use raftsearch_runtime::Instant;
use smallvec::SmallVec;

use super::calls::{Call, CallState, Completion, HedgedCalls};
use super::resources::describe_execution_error;
use super::{Part, Search};
use crate::page_groupings::GROUPING_TIMEOUT;
use crate::protocol::{Answer, CallRequest, Failure, MinimumIndex, Omission, Pin, SearchCall, SearchedViews};

/// How long a node waits for a minimum index before another replica is asked. It doubles with each retry.
const FIRST_INDEX_WAIT: Duration = Duration::from_millis(8);
/// The wait before the replicas of a shard are asked again after all have failed. It doubles with each retry.
const FIRST_BACKOFF: Duration = Duration::from_millis(4);
const MAX_BACKOFF: Duration = Duration::from_millis(64);
const MAX_DOUBLINGS: u32 = 4;
/// The retries after which a partial search leaves out a shard that has no live majority, and whose replicas all refuse.
const PARTIAL_RETRY_COUNT: u32 = 2;
/// The calls of at most two slow nodes, or of one in this many, go to other replicas. Each then becomes several, so
/// more would add to the load that probably makes them slow.
const NODES_PER_DIVERSION: usize = 8;
/// See [`may_retry_refusal`].
const CALLS_PER_FREE_REFUSAL: usize = 12;

/// What one call searches.
struct Assignment {
    shards: Arc<[ShardId]>,
    query: Arc<Query>,
}

/// The requests of one gathering step.
struct Gathering<'s, 'a> {
    search: &'s mut Search<'a>,
    calls: HedgedCalls<'a, Assignment>,
    /// Replaces the search's own query in every request.
    lookup_query: Option<Arc<Query>>,
    /// When the search last stopped waiting.
    now: Instant,
    /// At least the result of [`Search::count_covered_shards`].
    covered_count: usize,
    /// Whether some shard may be neither in a part nor in an active call.
    has_unassigned_shards: bool,
    /// When the shards whose replicas have all failed are tried again.
    retry_at: Option<Instant>,
    retry_count: u32,
    backoff: Duration,
    has_hedged: bool,
    /// The requests that were refused as overloaded, except by nodes that are known to be slow.
    refusal_count: usize,
    /// Whether a call to a live node has lasted until the deadline.
    was_interrupted: bool,
}

impl Search<'_> {
    /// Completes `self.parts`. Each of `repeated_parts` is first searched again on its views, with its query.
    /// Other replicas get `lookup_query`, or without one the search's own query.
    pub(super) async fn gather_parts(
        &mut self,
        repeated_parts: Vec<Part>,
        lookup_query: Option<Arc<Query>>,
    ) -> Result<()> {
        let runtime = &self.coordinator.runtime;
        self.resources.set_memory(self.parts.iter().map(|part| part.candidates.estimate_byte_count()).sum())?;
        let mut step_deadline = self.compute_step_deadline();
        let is_first_step = self.repeat_count == 0 && repeated_parts.is_empty() && self.abandoned_shards.is_empty();
        let (now, send_time) = (runtime.now(), self.send_time);
        let node_count = self.routes.get_cover(now).assignments.len().min(self.span.get_shards().len());
        self.parts.reserve(node_count.saturating_sub(self.parts.len()));
        let covered_count = self.count_covered_shards();
        let mut gathering = Gathering {
            calls: HedgedCalls::new(self, now, send_time, if is_first_step { node_count } else { 0 }),
            search: self,
            lookup_query,
            now,
            covered_count,
            has_unassigned_shards: true,
            retry_at: None,
            retry_count: 0,
            backoff: FIRST_BACKOFF,
            has_hedged: false,
            refusal_count: 0,
            was_interrupted: false,
        };
        let Search { coordinator, routes, request, .. } = *gathering.search;
        gathering.calls.tenant_latency = (routes.settings.routing == Routing::Tenant)
            .then(|| coordinator.tenant_latencies.get_entry(routes.first_group, &request.tenant));
        let page_grouping = gathering.search.page_grouping.clone().filter(|_| is_first_step);
        if is_first_step && page_grouping.is_none() {
            gathering.send_usual_requests();
        }
        for (node, shards) in page_grouping.into_iter().flatten() {
            if gathering.search.coordinator.cluster.is_node_alive(node) {
                let query = gathering.build_query(&shards);
                gathering.send_request(node, shards, query, None);
            }
        }
        for part in repeated_parts {
            gathering.send_request(part.node, part.shards, part.query, Some(part.views.pin.clone()));
        }
        while !gathering.is_complete() {
            let now = gathering.now;
            if now >= step_deadline {
                // Until the search's own deadline, the shards of tokens are still waited for.
                let is_final = now >= gathering.search.deadline;
                let mut shards = gathering.list_missing_shards(|_| false);
                shards.retain(|&shard| is_final || gathering.search.is_optional(shard));
                gathering.abandon_shards(shards).map_err(|error| gathering.explain_timeout(error))?;
                step_deadline = gathering.search.deadline;
                continue;
            }
            if std::mem::take(&mut gathering.has_unassigned_shards) {
                gathering.assign_missing_shards(now)?;
                continue;
            }
            let timers = gathering.calls.get_next_late_time().into_iter().chain(gathering.retry_at);
            match gathering.calls.wait_for_response(timers.fold(step_deadline, Instant::min)).await {
                Some(completion) => gathering.handle_response(completion)?,
                None => gathering.handle_timers(runtime.now()),
            }
            gathering.now = runtime.now();
        }
        Ok(())
    }

    fn count_covered_shards(&self) -> usize {
        self.parts.iter().map(|part| part.shards.len()).sum::<usize>() + self.abandoned_shards.len()
    }
}

impl Gathering<'_, '_> {
    fn is_complete(&self) -> bool {
        let shard_count = self.search.span.get_shards().len();
        self.covered_count >= shard_count && self.search.count_covered_shards() == shard_count
    }

    fn build_query(&mut self, shards: &[ShardId]) -> Arc<Query> {
        let share = self.search.routes.shard_map.compute_share(&self.search.span, shards);
        self.lookup_query.clone().unwrap_or_else(|| self.search.queries.build_query(share))
    }

    /// Sends the precomputed requests, except to the slowest nodes, and to dead ones, which the next cover leaves out.
    fn send_usual_requests(&mut self) {
        let (Search { coordinator, routes, .. }, now) = (&*self.search, self.now);
        let (coordinator, routes, cover) = (*coordinator, *routes, routes.get_cover(now));
        let assignments = cover.select_assignments(&self.search.span);
        let mut slow_nodes: SmallVec<[NodeId; 4]> = assignments
            .iter()
            .map(|&(node, _)| node)
            .filter(|&node| coordinator.check_load(node, now) == NodeLoad::Slow)
            .collect();
        slow_nodes.sort_by_key(|&node| std::cmp::Reverse(coordinator.health.delays.get_delay(node, now)));
        // A search that is all local has stayed on this node because no peer is known to be faster.
        let is_local = matches!(*assignments, [(node, _)] if node == coordinator.node_id);
        slow_nodes.truncate(if is_local { 0 } else { (assignments.len() / NODES_PER_DIVERSION).max(2) });
        let mut assigned_count = 0;
        for (node, shards) in assignments.iter() {
            if !coordinator.cluster.is_node_alive(*node) {
                routes.avoid_replicas(*node, shards.iter().copied(), now);
            } else if slow_nodes.contains(node) {
                coordinator.search_metrics.diverted_requests.increment(1);
            } else {
                assigned_count += shards.len();
                let query = self.build_query(shards);
                self.send_request(*node, shards.clone(), query, None);
            }
        }
        self.has_unassigned_shards = assigned_count < self.search.span.get_shards().len();
    }

    fn send_request(&mut self, node: NodeId, shards: Arc<[ShardId]>, query: Arc<Query>, pin: Option<Pin>) {
        let Search { coordinator, routes, request, deadline, ref minimum_indexes, .. } = *self.search;
        let minimum_indexes: Vec<_> = minimum_indexes
            .iter()
            .filter(|((shard, _), _)| shards.binary_search(shard).is_ok())
            .map(|(&(shard, leadership), &index)| MinimumIndex(shard, Position { index, leadership }))
            .collect();
        let sent_at = self.now;
        let wait = if minimum_indexes.is_empty() { Duration::ZERO } else { self.scale_by_retries(FIRST_INDEX_WAIT) };
        let wait = wait.min((deadline - sent_at) / 2);
        let mut hedge_delay =
            if node == coordinator.node_id { deadline - sent_at } else { wait + coordinator.health.get_hedge_delay() };
        if self.search.page_grouping.is_some() {
            hedge_delay = hedge_delay.max(GROUPING_TIMEOUT.min((deadline - sent_at) / 8));
        }
        let call = SearchCall {
            collection: routes.first_group,
            shards: shards.clone(),
            minimum_indexes,
            wait_ms: wait.as_millis() as u32,
            is_validated: request.consistency == Consistency::Validated,
            pin,
            query: query.clone(),
            is_batched: false,
        };
        let weight = match routes.settings.routing {
            Routing::Hash => 1.0,
            Routing::Tenant => routes.shard_map.compute_share(&self.search.span, &shards) as f32,
        };
        self.calls.send_request(
            node,
            CallRequest::Search(call),
            Assignment { shards, query },
            weight,
            sent_at,
            hedge_delay,
        );
    }

    fn scale_by_retries(&self, duration: Duration) -> Duration {
        duration * (1 << self.retry_count.min(MAX_DOUBLINGS))
    }

    /// Returns the shards that are in no part, are not abandoned, and are in no call that `is_awaited`.
    fn list_missing_shards(&self, is_awaited: impl Fn(&Call<Assignment>) -> bool) -> Vec<ShardId> {
        let mut is_missing = vec![true; self.search.routes.shards.len()];
        let covered = self.search.parts.iter().flat_map(|part| part.shards.iter());
        let awaited = self.calls.sent.iter().filter(|call| is_awaited(call)).flat_map(|call| call.work.shards.iter());
        for &shard in covered.chain(awaited).chain(&self.search.abandoned_shards) {
            is_missing[shard as usize] = false;
        }
        self.search.span.get_shards().iter().copied().filter(|&shard| is_missing[shard as usize]).collect()
    }

    fn is_hedged(&self, shard: ShardId, is_match: impl Fn(NodeId) -> bool) -> bool {
        let mut calls = self.calls.sent.iter().filter(|call| call.state == CallState::Hedged && is_match(call.node));
        calls.any(|call| call.work.shards.binary_search(&shard).is_ok())
    }

    fn assign_missing_shards(&mut self, now: Instant) -> Result<()> {
        let Search { coordinator, routes, ref failures, .. } = *self.search;
        let shards = self.list_missing_shards(Call::is_active);
        let (assignments, mut exhausted_shards) = routes.assign_shards(&shards, |shard, node| {
            let failures = failures.get(&shard);
            let has_failed = failures.is_some_and(|failures| failures.nodes.contains(&node));
            if has_failed || !coordinator.cluster.is_node_alive(node) || self.is_hedged(shard, |other| other == node) {
                return None;
            }
            // A leader never lags behind an acknowledged write.
            let preferred_node = match failures {
                Some(failures) if failures.is_lagging => coordinator.choose_leader(routes.get_group(shard), None, &[]),
                _ => Some(coordinator.node_id),
            };
            Some(match coordinator.health.delays.get_load(node, now) {
                NodeLoad::Slow => 3 + u32::from(preferred_node != Some(node)),
                _ if preferred_node == Some(node) => 0,
                load => 1 + u32::from(load == NodeLoad::Busy),
            })
        });
        for (node, shards) in assignments {
            let query = self.build_query(&shards);
            self.send_request(node, shards, query, None);
        }
        if !exhausted_shards.is_empty() {
            self.retry_at = self.retry_at.or(Some(now + self.backoff));
        }
        if self.retry_count >= PARTIAL_RETRY_COUNT {
            // The replicas of a live majority refuse while they catch up, so they are awaited until the step's deadline.
            exhausted_shards.retain(|&shard| {
                self.search.is_optional(shard)
                    && !self.is_hedged(shard, |_| true)
                    && !coordinator.has_live_majority(routes.get_group(shard))
            });
            self.covered_count += exhausted_shards.len();
            self.search.abandon_shards(exhausted_shards)?;
        }
        Ok(())
    }

    fn explain_timeout(&self, mut error: Error) -> Error {
        let is_searching = |call: &Call<_>| {
            call.state != CallState::Finished && self.search.coordinator.cluster.is_node_alive(call.node)
        };
        if error.code == ErrorCode::ShardsUnreachable
            && (self.was_interrupted || self.calls.sent.iter().any(is_searching))
        {
            error.message += "; a node was still searching, so raise `timeout_ms` or simplify the search";
            error.reason = Some(ErrorReason::SearchTimeout);
        }
        error
    }

    fn abandon_shards(&mut self, shards: Vec<ShardId>) -> Result<()> {
        self.has_unassigned_shards = true;
        self.covered_count += shards.len();
        self.search.abandon_shards(shards)
    }

    fn handle_timers(&mut self, now: Instant) {
        if self.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
            self.retry_count += 1;
            self.backoff = self.search.coordinator.retry_budget.compute_next_backoff(self.backoff, MAX_BACKOFF);
            self.search.failures.values_mut().for_each(|failures| failures.nodes.clear());
            self.has_unassigned_shards = true;
        }
        if self.calls.hedge_late_calls(now) {
            (self.has_hedged, self.has_unassigned_shards) = (true, true);
        }
    }

    fn handle_response(&mut self, completion: Completion) -> Result<()> {
        let Completion { call_index, result, byte_count, received_at: now } = completion;
        let coordinator = self.search.coordinator;
        let Call { node, ref work, .. } = self.calls.sent[call_index];
        match result {
            Ok(Answer::Search(views, candidates)) => {
                for &(shard, omission) in &views.omissions {
                    if let Omission::OutsideHistory(leadership) = omission
                        && let Some(&index) = self.search.minimum_indexes.get(&(shard, leadership))
                    {
                        let token = self.search.routes.create_token(shard, Position { index, leadership });
                        return Err(token.create_loss_error());
                    }
                }
                self.search.resources.add_memory(byte_count)?;
                self.accept_reply(call_index, views, candidates, now);
            }
            Err(Failure::TooLarge) => return Err(describe_execution_error(ExecutionError::MemoryLimit)),
            Err(Failure::Dropped) => return Err(self.search.routes.create_dropped_error()),
            Err(Failure::NeedsVersion(version)) => {
                self.search.required_version = version;
                return Err(self.search.routes.create_shard_error(ErrorCode::ShardsUnreachable, work.shards.to_vec()));
            }
            result => {
                self.was_interrupted |= now >= self.search.deadline && coordinator.cluster.is_node_alive(node);
                self.search.was_refused |= matches!(result, Err(Failure::Overloaded)) && now < self.search.deadline;
                if !matches!(result, Err(Failure::Overloaded)) {
                    coordinator.health.delays.record_stall(node, now);
                } else if now < self.search.deadline && coordinator.health.delays.get_load(node, now) != NodeLoad::Slow
                {
                    self.refusal_count += 1;
                    let try_acquire_retry = || coordinator.health.try_acquire_retry();
                    if !may_retry_refusal(self.refusal_count, self.calls.sent.len(), try_acquire_retry) {
                        let message = format!("node {node} has too many waiting searches");
                        return Err(Error::new(ErrorCode::Overloaded, message));
                    }
                }
                for &shard in work.shards.iter() {
                    self.search.record_failure(shard, node, Omission::Unavailable);
                }
                self.has_unassigned_shards = true;
            }
        }
        Ok(())
    }

    /// Turns a reply into a part, unless it overlaps a part that it cannot replace.
    fn accept_reply(&mut self, call_index: usize, views: Arc<SearchedViews>, candidates: Candidates, now: Instant) {
        let Call { node, work: Assignment { ref shards, ref query }, .. } = self.calls.sent[call_index];
        let mut shards = shards.clone();
        if !views.omissions.is_empty() {
            for &(shard, omission) in &views.omissions {
                self.search.record_failure(shard, node, omission);
            }
            let unavailable = views.omissions.iter().filter(|&&(_, cause)| cause == Omission::Unavailable);
            self.search.routes.avoid_replicas(node, unavailable.map(|&(shard, _)| shard), now);
            let is_searched = |shard: &ShardId| views.omissions.binary_search_by_key(shard, |&(id, _)| id).is_err();
            shards = shards.iter().copied().filter(is_searched).collect();
            self.has_unassigned_shards = true;
        }
        let contains = |shard: &ShardId| shards.binary_search(shard).is_ok();
        let mut is_acceptable = !shards.is_empty()
            && shards.len() == views.positions.len()
            && !self.search.abandoned_shards.iter().any(contains);
        // Two calls share a shard only after a hedge.
        if self.has_hedged {
            let parts = &mut self.search.parts;
            is_acceptable &=
                parts.iter().all(|part| part.shards.iter().all(contains) || !part.shards.iter().any(contains));
            if is_acceptable {
                parts.retain(|part| !contains(&part.shards[0]));
            }
        }
        if is_acceptable {
            self.covered_count += shards.len();
            self.search.parts.push(Part { node, shards, views, query: query.clone(), candidates });
        } else {
            self.has_unassigned_shards = true;
        }
    }
}

/// Returns whether other replicas are asked after a search's `refusal_count`th refusal. Among many calls a few refusals
/// are exceptions, and failing would waste the work of all the others. One more is retried within a budget.
fn may_retry_refusal(refusal_count: usize, call_count: usize, try_acquire_retry: impl FnOnce() -> bool) -> bool {
    let free_count = call_count / CALLS_PER_FREE_REFUSAL;
    refusal_count <= free_count || (refusal_count == free_count + 1 && try_acquire_retry())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wide_search_retries_refusals_without_a_budget() {
        let count_retries = |call_count, has_budget| {
            (1..).take_while(|&refusal_count| may_retry_refusal(refusal_count, call_count, || has_budget)).count()
        };
        assert_eq!([count_retries(3, false), count_retries(3, true)], [0, 1]);
        assert_eq!([count_retries(30, false), count_retries(30, true)], [2, 3]);
    }
}
