//! Has another node coordinate a search: the owner of the current time slot, so that the slot's searches share their
//! batches, or any peer while this node is slow.
//!
//! Any node may coordinate any search. So the entry node takes a peer's complete response as its own, and has the search
//! coordinated again if that peer is late, fails or covers only some shards.

use std::pin::pin;
use std::time::Duration;

use metrics::{Counter, counter};
use raftsearch_admission::NodeLoad;
use raftsearch_model::{
    Error, ErrorCode, FormatVersion, IncludedChunks, NodeId, Result, SearchRequest, SearchResponse, SearchStage,
};
use raftsearch_runtime::{BoxFuture, Instant, WorkBudget};

use crate::protocol::{ForwardCall, ForwardReply, ForwardRoute, Request, Response, SharedDelay};
use crate::quantile::Quantile;
use crate::slots::TimeSlot;
use crate::{CollectionRoutes, Coordinator, SlotMode, StageRecorder};

/// A search with less time left could not afford to wait for a paused owner.
const MIN_REMAINING_TIME: Duration = Duration::from_millis(200);
/// A search with a larger page gains little from a shared batch, and its response would be costly to pass on.
const MAX_PAGE_END: usize = 100;
/// A search joins a later slot if an owner is unsuitable, but only among this many.
const MAX_SLOT_COUNT: u64 = 4;
/// The hedge delay is the latency that this fraction of the forwarded searches exceed.
const HEDGED_FRACTION: f64 = 0.01;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// How often a late search whose hedge is unaffordable is examined again.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Each timely search earns one credit in both budgets. A hedge costs this many, or the lower price in the other budget
/// once the search has waited for half of its time. So one slow owner in a zone costs no search, but a stall of all
/// owners does not double the load.
const EARLY_HEDGE_COST: i64 = 20;
const LATE_HEDGE_COST: i64 = 8;
const MAX_EARLY_CREDITS: i64 = 32 * EARLY_HEDGE_COST;
const MAX_LATE_CREDITS: i64 = 64 * LATE_HEDGE_COST;

pub(crate) struct Forwarding {
    hedge_delay: Quantile,
    early_credits: WorkBudget,
    late_credits: WorkBudget,
    forwarded_searches: Counter,
    hedges: Counter,
}

impl Forwarding {
    pub fn new() -> Self {
        Self {
            hedge_delay: Quantile::new(HEDGED_FRACTION, MIN_HEDGE_DELAY, MAX_HEDGE_DELAY),
            early_credits: WorkBudget::new(MAX_EARLY_CREDITS),
            late_credits: WorkBudget::new(MAX_LATE_CREDITS),
            forwarded_searches: counter!("raftsearch_search_forwarded_total"),
            hedges: counter!("raftsearch_search_forward_hedges_total"),
        }
    }
}

/// The node that coordinates a search, and the slot in which it does.
#[derive(Clone, Copy)]
struct Destination {
    node: NodeId,
    slot: TimeSlot,
    route: ForwardRoute,
}

/// One search on its way to its coordinator.
#[derive(Clone, Copy)]
struct RoutedSearch<'a> {
    coordinator: &'a Coordinator,
    routes: &'a CollectionRoutes,
    request: &'a SearchRequest,
    deadline: Instant,
}

impl Coordinator {
    /// Searches the shards that can hold the tenants of `request`. `request` must fit the collection's settings.
    pub async fn search(
        &self,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        deadline: Instant,
    ) -> Result<SearchResponse> {
        let search = RoutedSearch { coordinator: self, routes, request, deadline };
        match search.choose_destination(self.runtime.now()) {
            Some(destination) if destination.node != self.node_id => Box::pin(search.forward(destination)).await,
            destination => search.coordinate(destination.map(|destination| destination.slot)).await,
        }
    }

    /// Coordinates another node's search. Returns the reply, and what that node should know of slow nodes.
    pub async fn serve_forwarded_search(
        &self,
        routes: &CollectionRoutes,
        call: &ForwardCall,
        (route, delays): (ForwardRoute, &[SharedDelay]),
        deadline: Instant,
    ) -> (ForwardReply, Vec<SharedDelay>) {
        let now = self.runtime.now();
        self.slots.advance_clock(call.clock, now);
        self.learn_delays(delays, now);
        let deadline = now + ((deadline - now) - compute_reply_time(deadline - now));
        let search = RoutedSearch { coordinator: self, routes, request: &call.request, deadline };
        let slot = TimeSlot(call.slot);
        // A round of its own would send a batch to every node for this one search.
        let is_passed_on = route == ForwardRoute::Slot && self.slots.record_arrival(slot, now);
        let next_owner = is_passed_on.then(|| search.choose_owner(now, None)).flatten();
        let answer = async {
            let result = match next_owner.filter(|_| self.get_cluster_version() >= FormatVersion::V6) {
                Some(owner) => {
                    Box::pin(search.try_owner(Destination { route: ForwardRoute::SecondSlot, ..owner })).await
                }
                None => search.coordinate((route != ForwardRoute::Helper).then_some(slot)).await,
            };
            let trace =
                (self.get_cluster_version() >= FormatVersion::V6).then(|| StageRecorder::take_trace(&self.runtime));
            let now = self.runtime.now();
            let reply = ForwardReply { clock: self.slots.read_clock(now), result, trace };
            (reply, self.list_shared_delays(&routes.get_cover(now), now))
        };
        StageRecorder::run_search(SearchStage::Prepare, now, answer).await
    }
}

impl<'a> RoutedSearch<'a> {
    /// Returns `None` if this node coordinates the search at once.
    fn choose_destination(self, now: Instant) -> Option<Destination> {
        let Self { coordinator, routes, request, deadline } = self;
        if deadline - now < MIN_REMAINING_TIME || request.include_chunks != IncludedChunks::None {
            return None;
        }
        let (cover, slots) = (routes.get_cover(now), &coordinator.slots);
        let is_cheap = request.get_page_end() <= MAX_PAGE_END && !request.exact && !request.has_aggregations();
        let is_bypassed = || cover.assignments.binary_search_by_key(&coordinator.node_id, |&(node, _)| node).is_err();
        let count_calls = || coordinator.cluster.count_search_calls();
        let count_asked_nodes = || cover.select_assignments(&routes.find_search_span(request)).len();
        if (is_cheap || slots.mode == SlotMode::Always)
            && slots.should_forward(cover.zone_nodes.len(), now, count_asked_nodes, is_bypassed, count_calls)
        {
            return self.choose_owner(now, None);
        }
        let node = coordinator.choose_helper(routes, now).filter(|_| slots.mode != SlotMode::Never)?;
        Some(Destination { node, slot: slots.get_current_slot(now), route: ForwardRoute::Helper })
    }

    /// Returns the first slot from `now` on whose owner is the least loaded. When most owners seem slow the whole zone is,
    /// and needs shared batches most, so any live owner but `late_owner` will do.
    fn choose_owner(self, now: Instant, late_owner: Option<NodeId>) -> Option<Destination> {
        let (coordinator, cover) = (self.coordinator, self.routes.get_cover(now));
        let owners = coordinator.slots.select_owners(&cover);
        let TimeSlot(first) = coordinator.slots.get_current_slot(now);
        let find_owner = |number: u64| Some((owners[number.checked_rem(owners.len() as u64)? as usize], number));
        let slots = (first..first + MAX_SLOT_COUNT).filter_map(find_owner);
        let slots = slots.filter(|&(node, _)| Some(node) != late_owner && coordinator.cluster.is_node_alive(node));
        let get_load = |&(node, _): &_| coordinator.health.delays.get_load(node, now);
        let usual_slot = slots.clone().find(|slot| get_load(slot) == NodeLoad::Usual);
        let (node, number) = usual_slot.or_else(|| slots.min_by_key(get_load))?;
        Some(Destination { node, slot: TimeSlot(number), route: ForwardRoute::Slot })
    }

    /// Coordinates the search on this node. The future is large, and a forwarded search needs none.
    fn coordinate(self, slot: Option<TimeSlot>) -> BoxFuture<'a, Result<SearchResponse>> {
        let Self { coordinator, routes, request, deadline } = self;
        let send_time = slot.map(|slot| {
            let now = coordinator.runtime.now();
            coordinator.slots.schedule_search(slot, coordinator.slots.select_owners(&routes.get_cover(now)).len(), now)
        });
        Box::pin(coordinator.coordinate_search(routes, request, send_time, deadline))
    }

    /// Gives `owner` half of the remaining time, and coordinates the search on this node if that is not enough.
    async fn try_owner(self, owner: Destination) -> Result<SearchResponse> {
        let (runtime, now) = (&self.coordinator.runtime, self.coordinator.runtime.now());
        let is_local = owner.node == self.coordinator.node_id;
        if !is_local
            && let Ok(Some(result)) = runtime.timeout_at(now + (self.deadline - now) / 2, self.call_peer(owner)).await
            && is_final(&result)
        {
            return result;
        }
        self.coordinate(is_local.then_some(owner.slot)).await
    }

    /// Has the search coordinated again, after `first` has been late. In another slot, that adds only two frames.
    fn start_hedge(self, first: Destination) -> BoxFuture<'a, Result<SearchResponse>> {
        let now = self.coordinator.runtime.now();
        let may_forward = first.route == ForwardRoute::Slot && self.deadline - now >= MIN_REMAINING_TIME;
        match may_forward.then(|| self.choose_owner(now, Some(first.node))).flatten() {
            Some(owner) => Box::pin(self.try_owner(owner)),
            None => self.coordinate(None),
        }
    }

    async fn forward(self, destination: Destination) -> Result<SearchResponse> {
        let Self { coordinator: Coordinator { runtime, forwarding, health, .. }, deadline, .. } = self;
        let (Forwarding { hedge_delay, early_credits, late_credits, .. }, now) = (forwarding, runtime.now());
        forwarding.forwarded_searches.increment(1);
        let mut forwarded = pin!(self.call_peer(destination));
        let half_time = now + (deadline - now) / 2;
        let mut outcome = runtime.timeout_at(half_time.min(now + hedge_delay.get_estimate()), &mut forwarded).await;
        hedge_delay.record_sample(outcome.is_err());
        while outcome.is_err() && !self.should_hedge(destination.node, half_time) {
            let now = runtime.now();
            let recheck_at = (now + RECHECK_INTERVAL).min(if now < half_time { half_time } else { deadline });
            outcome = runtime.timeout_at(recheck_at, &mut forwarded).await;
        }
        if outcome.is_ok() && runtime.now() < half_time {
            early_credits.deposit(1);
            late_credits.deposit(1);
        }
        match outcome {
            Ok(Some(result)) if is_final(&result) => return result,
            // No time is left to find out which shards this node reaches.
            Ok(Some(Err(error)))
                if error.code == ErrorCode::ShardsUnreachable
                    && runtime.now() + 2 * compute_reply_time(deadline - now) >= deadline =>
            {
                return Err(error);
            }
            Ok(_) => return self.coordinate(None).await,
            Err(_) => forwarding.hedges.increment(1),
        }
        let mut hedge = self.start_hedge(destination);
        tokio::select! {
            biased;
            result = &mut forwarded => match result {
                Some(Ok(response)) if response.unreachable_shards.is_empty() => Ok(response),
                _ => hedge.await,
            },
            result = &mut hedge => match result {
                // The search itself was not refused.
                Err(error) if is_refusal(&error) => forwarded.await.filter(is_final).unwrap_or(Err(error)),
                Ok(response) if response.unreachable_shards.is_empty() && runtime.now() >= half_time => {
                    // Only the first node is stalled, so the hedge was no excess load.
                    late_credits.deposit(LATE_HEDGE_COST);
                    health.delays.record_stall(destination.node, runtime.now());
                    Ok(response)
                }
                result => result,
            },
        }
    }

    /// Decides on a late search. When the whole cluster stalls, all are late, and hedges would double its load. So the
    /// hedge of a live `node` pays with the credits of timely searches. At the deadline, it only reports the failure.
    fn should_hedge(self, node: NodeId, half_time: Instant) -> bool {
        let Coordinator { runtime, cluster, forwarding, .. } = self.coordinator;
        let now = runtime.now();
        cluster.probe_node(node);
        now >= self.deadline
            || !cluster.is_node_alive(node)
            || (now >= half_time && forwarding.late_credits.try_withdraw(LATE_HEDGE_COST))
            || forwarding.early_credits.try_withdraw(EARLY_HEDGE_COST)
    }

    /// Returns `None` without a reply, or if the peer has searched the children of a split that this node lacks.
    async fn call_peer(self, Destination { node, slot, route }: Destination) -> Option<Result<SearchResponse>> {
        let Self { coordinator, routes, request, deadline } = self;
        let Coordinator { runtime, cluster, slots, .. } = coordinator;
        StageRecorder::enter_stage(runtime, SearchStage::Forward);
        // The peer's metadata may be older, so it gets the weights, and synonyms come with their metadata index.
        let mut request = SearchRequest { use_synonyms: routes.find_synonyms(request).is_some(), ..request.clone() };
        request.text_options.field_weights.get_or_insert_with(|| routes.settings.field_weights.clone());
        let (synonym_index, now) = (if request.use_synonyms { cluster.get_synonym_index() } else { 0 }, runtime.now());
        let call = Box::new(ForwardCall {
            collection: routes.first_group,
            request,
            clock: slots.read_clock(now),
            slot: slot.0,
        });
        // A peer that has not learned of `version` would follow other rules.
        let request = match cluster.get_version() {
            version if version < FormatVersion::V6 => Request::ForwardAtVersion(call, synonym_index, version),
            version => {
                let delays = coordinator.list_shared_delays(&routes.get_cover(now), now);
                Request::ForwardWithDelays { call, synonym_index, version, route, delays }
            }
        };
        let (mut reply, delays) = match cluster.call(node, request, deadline).await.ok()? {
            Response::Forward(reply) => (reply, Vec::new()),
            Response::ForwardWithDelays(delays, reply) => (reply, delays),
            _ => return None,
        };
        let now = runtime.now();
        slots.advance_clock(reply.clock, now);
        coordinator.learn_delays(&delays, now);
        StageRecorder::record_forward(now, reply.trace.take().unwrap_or_default());
        let mut positions = reply.result.iter().flat_map(|response| response.positions.iter().flatten());
        positions.all(|&(shard, _)| (shard as usize) < routes.shard_map.get_id_limit()).then_some(reply.result)
    }
}

/// Returns whether a peer's result is complete or a refusal. This node's own search decides on any other, because the
/// peer may be cut off or have older metadata.
fn is_final(result: &Result<SearchResponse>) -> bool {
    result.as_ref().map_or_else(is_refusal, |response| response.unreachable_shards.is_empty())
}

/// Returns how long before the deadline a peer stops, so that its error still reaches the entry node.
fn compute_reply_time(remaining_time: Duration) -> Duration {
    (remaining_time / 16).min(Duration::from_millis(50))
}

fn is_refusal(error: &Error) -> bool {
    error.code == ErrorCode::Overloaded
}
