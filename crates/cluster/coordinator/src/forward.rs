//! Has the owner of the current time slot coordinate a search, so that the slot's searches share their frames.
//!
//! Any node may coordinate any search. So the entry node takes an owner's complete response as its own, and searches by
//! itself if the owner is late, fails or covers only some shards.

use std::pin::pin;
use std::time::Duration;

use metrics::{Counter, counter};
use raftsearch_model::{
    Error, ErrorCode, FormatVersion, IncludedChunks, NodeId, Result, SearchRequest, SearchResponse, SearchStage,
};
use raftsearch_runtime::{BoxFuture, Instant, WorkBudget};

use crate::protocol::{ForwardCall, ForwardReply, Request, Response};
use crate::quantile::Quantile;
use crate::slots::TimeSlot;
use crate::{CollectionRoutes, Coordinator, SlotMode, StageRecorder};

/// A search with less time left could not afford to wait for a paused owner.
const MIN_REMAINING_TIME: Duration = Duration::from_millis(200);
/// A search with a larger page gains little from shared frames, and its response would be costly to pass on.
const MAX_PAGE_END: usize = 100;
/// A search joins a later slot if an owner is unsuitable, but only among this many.
const MAX_SLOT_COUNT: u64 = 4;
/// The hedge delay is the latency that this fraction of the forwarded searches exceed.
const HEDGED_FRACTION: f64 = 0.01;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// How often a late search whose hedge is unaffordable is examined again.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A search that has waited for half of its time is hedged for this many credits, and each timely one earns one. So one
/// slow owner in a zone costs no search, but a stall of all owners does not double the load.
const LATE_HEDGE_COST: i64 = 8;
const MAX_CREDITS: i64 = 64 * LATE_HEDGE_COST;

pub(crate) struct Forwarding {
    hedge_delay: Quantile,
    credits: WorkBudget,
    forwarded_searches: Counter,
    hedges: Counter,
}

impl Forwarding {
    pub fn new() -> Self {
        Self {
            hedge_delay: Quantile::new(HEDGED_FRACTION, MIN_HEDGE_DELAY, MAX_HEDGE_DELAY),
            credits: WorkBudget::new(MAX_CREDITS),
            forwarded_searches: counter!("raftsearch_search_forwarded_total"),
            hedges: counter!("raftsearch_search_forward_hedges_total"),
        }
    }
}

impl Coordinator {
    /// Searches the shards that can hold the tenants of `request`. `request` must fit the collection's settings.
    pub async fn search(
        &self,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        deadline: Instant,
    ) -> Result<SearchResponse> {
        let now = self.runtime.now();
        routes.shares.expire_table(now);
        let is_cheap = request.get_page_end() <= MAX_PAGE_END && !request.exact && !request.has_aggregations();
        let is_suitable = (is_cheap || self.slots.mode == SlotMode::Always)
            && deadline - now >= MIN_REMAINING_TIME
            && request.include_chunks == IncludedChunks::None;
        let batch = match is_suitable.then(|| self.choose_owner(routes, request, now)).flatten() {
            None => None,
            Some((owner, slot)) if owner == self.node_id => Some(self.slots.schedule_search(slot, now)),
            Some((owner, slot)) => return Box::pin(self.forward_search(owner, slot, routes, request, deadline)).await,
        };
        self.coordinate_search(routes, request, batch, deadline).await
    }

    /// Coordinates another node's search as the owner of its slot.
    pub async fn serve_forwarded_search(
        &self,
        routes: &CollectionRoutes,
        call: &ForwardCall,
        deadline: Instant,
    ) -> ForwardReply {
        let now = self.runtime.now();
        self.slots.advance_clock(call.clock, now);
        let batch = self.slots.schedule_search(TimeSlot(call.slot), now);
        let deadline = now + ((deadline - now) - compute_reply_time(deadline - now));
        let search = async {
            let result = self.coordinate_search(routes, &call.request, Some(batch), deadline).await;
            let trace =
                (self.get_cluster_version() >= FormatVersion::V6).then(|| StageRecorder::take_trace(&self.runtime));
            ForwardReply { clock: self.slots.read_clock(self.runtime.now()), result, trace }
        };
        StageRecorder::run_search(SearchStage::Prepare, now, search).await
    }

    /// Returns the first slot from `now` on whose owner is responsive and not too busy, unless slots do not pay. When
    /// most owners seem slow the whole zone is, and needs shared frames most, so any live owner will do.
    fn choose_owner(
        &self,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        now: Instant,
    ) -> Option<(NodeId, TimeSlot)> {
        let (cover, shares) = (routes.get_cover(now), routes.shares.get_table());
        let owners = if self.slots.mode == SlotMode::Always { &cover.nodes } else { &cover.zone_nodes };
        let is_bypassed = || cover.assignments.binary_search_by_key(&self.node_id, |&(node, _)| node).is_err();
        let count_calls = || self.cluster.count_search_calls();
        let count_asked_nodes = || self.count_asked_nodes(routes, request, now);
        if owners.is_empty()
            || !self.slots.should_forward(owners.len(), now, count_asked_nodes, is_bypassed, count_calls)
        {
            return None;
        }
        let TimeSlot(first) = self.slots.get_current_slot(now);
        let slots = (first..first + MAX_SLOT_COUNT)
            .map(|number| (owners[(number % owners.len() as u64) as usize], TimeSlot(number)));
        let is_suitable = |&(owner, slot): &_| self.is_responsive(owner, now) && !shares.is_skipped(owner, slot);
        slots.clone().find(is_suitable).or_else(|| {
            let live_slots = slots.filter(|&(owner, _)| self.cluster.is_node_alive(owner));
            live_slots.min_by_key(|&(owner, _)| !self.is_responsive(owner, now))
        })
    }

    fn count_asked_nodes(&self, routes: &CollectionRoutes, request: &SearchRequest, now: Instant) -> usize {
        routes.get_cover(now).select_assignments(&routes.find_search_span(request)).len()
    }

    async fn forward_search(
        &self,
        owner: NodeId,
        slot: TimeSlot,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        deadline: Instant,
    ) -> Result<SearchResponse> {
        let (Forwarding { hedge_delay, forwarded_searches, hedges, .. }, now) = (&self.forwarding, self.runtime.now());
        forwarded_searches.increment(1);
        StageRecorder::enter_stage(&self.runtime, SearchStage::Forward);
        let (collection, clock) = (routes.first_group, self.slots.read_clock(now));
        // The owner's metadata may be older, so it gets the weights, and synonyms come with their metadata index.
        let mut resolved = SearchRequest { use_synonyms: routes.find_synonyms(request).is_some(), ..request.clone() };
        resolved.text_options.field_weights.get_or_insert_with(|| routes.settings.field_weights.clone());
        let call = ForwardCall { collection, request: resolved, clock, slot: slot.0 };
        let mut forwarded = pin!(self.call_owner(owner, routes, call, deadline));
        let half_time = now + (deadline - now) / 2;
        let mut outcome =
            self.runtime.timeout_at(half_time.min(now + hedge_delay.get_estimate()), &mut forwarded).await;
        hedge_delay.record_sample(outcome.is_err());
        while outcome.is_err() && !self.should_hedge(owner, routes, request, half_time, deadline) {
            let now = self.runtime.now();
            let recheck_at = (now + RECHECK_INTERVAL).min(if now < half_time { half_time } else { deadline });
            outcome = self.runtime.timeout_at(recheck_at, &mut forwarded).await;
        }
        if outcome.is_ok() && self.runtime.now() < half_time {
            self.forwarding.credits.deposit(1);
        }
        let search_locally =
            || -> BoxFuture<'_, _> { Box::pin(self.coordinate_search(routes, request, None, deadline)) };
        match outcome {
            Ok(Some(result)) if is_final(&result) => return result,
            // No time is left to find out which shards this node reaches.
            Ok(Some(Err(error)))
                if error.code == ErrorCode::ShardsUnreachable
                    && self.runtime.now() + 2 * compute_reply_time(deadline - now) >= deadline =>
            {
                return Err(error);
            }
            Ok(_) => return search_locally().await,
            Err(_) => hedges.increment(1),
        }
        let mut hedge = search_locally();
        tokio::select! {
            biased;
            result = &mut forwarded => match result {
                Some(Ok(response)) if response.unreachable_shards.is_empty() => Ok(response),
                _ => hedge.await,
            },
            result = &mut hedge => match result {
                // The search itself was not refused.
                Err(error) if is_refusal(&error) => forwarded.await.filter(is_final).unwrap_or(Err(error)),
                Ok(response) if response.unreachable_shards.is_empty() && self.runtime.now() >= half_time => {
                    // Only the owner is stalled, so the hedge was no excess load.
                    self.forwarding.credits.deposit(LATE_HEDGE_COST);
                    self.health.penalize(owner, self.runtime.now());
                    Ok(response)
                }
                result => result,
            },
        }
    }

    /// Decides on a late search. When the whole cluster stalls, all are late, and hedges would double its load. So the
    /// hedge of a live owner pays for all of its calls, or from `half_time` on with the credits of timely searches. At
    /// `deadline`, the hedge only reports the failure.
    fn should_hedge(
        &self,
        owner: NodeId,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        half_time: Instant,
        deadline: Instant,
    ) -> bool {
        let now = self.runtime.now();
        self.cluster.probe_node(owner);
        now >= deadline
            || !self.cluster.is_node_alive(owner)
            || (now >= half_time && self.forwarding.credits.try_withdraw(LATE_HEDGE_COST))
            || self.health.try_acquire_hedges(self.count_asked_nodes(routes, request, now))
    }

    /// Returns `None` without a reply, or if the owner has searched the children of a split that `routes` lack.
    async fn call_owner(
        &self,
        owner: NodeId,
        routes: &CollectionRoutes,
        call: ForwardCall,
        deadline: Instant,
    ) -> Option<Result<SearchResponse>> {
        let synonym_index = call.request.use_synonyms.then(|| self.cluster.get_synonym_index());
        let (call, version) = (Box::new(call), self.get_cluster_version());
        // An owner that has not learned of `version` would follow other rules.
        let request = Request::ForwardAtVersion(call, synonym_index.unwrap_or(0), version);
        let response = self.cluster.call(owner, request, deadline).await;
        let (Ok(Response::Forward(mut reply)), now) = (response, self.runtime.now()) else { return None };
        self.slots.advance_clock(reply.clock, now);
        StageRecorder::record_forward(now, reply.trace.take().unwrap_or_default());
        let mut positions = reply.result.iter().flat_map(|response| response.positions.iter().flatten());
        positions.all(|&(shard, _)| (shard as usize) < routes.shard_map.get_id_limit()).then_some(reply.result)
    }
}

/// Returns whether an owner's result is complete or a refusal. This node's own search decides on any other, because the
/// owner may be cut off or have older metadata.
fn is_final(result: &Result<SearchResponse>) -> bool {
    result.as_ref().map_or_else(is_refusal, |response| response.unreachable_shards.is_empty())
}

/// Returns how long before the deadline an owner stops, so that its error still reaches the entry node.
fn compute_reply_time(remaining_time: Duration) -> Duration {
    (remaining_time / 16).min(Duration::from_millis(50))
}

fn is_refusal(error: &Error) -> bool {
    error.code == ErrorCode::Overloaded
}
