//! Asks replicas for a page's documents and votes, with as few calls as possible.
//!
//! A document comes from the searched view, or by its id from any replica that is past that view and has no later write
//! to it. A searched node that has voted already is therefore not called again: the next voter returns the documents.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use raftsearch_admission::{Hedge, StepProgress};
use raftsearch_model::limits::create_response_size_error;
use raftsearch_model::{Document, LogIndex, NodeId, Result, ShardId};
use raftsearch_runtime::{BoxFuture, Instant};
use smallvec::SmallVec;

use super::Search;
use super::fusion::PageEntry;
use super::tally::{Tally, Verdict};
use crate::CallError;
use crate::protocol::{Check, ConfirmCall, Fetch, Request, Response};

/// The most doublings of the time that a search grants a slow node before it asks another.
const MAX_DOUBLINGS: u32 = 6;
/// How often a search that has only late calls left checks that their nodes are alive.
const LIVENESS_INTERVAL: Duration = Duration::from_millis(10);

/// The hits of one shard.
pub(super) struct ShardHits {
    pub shard: ShardId,
    pub tally: Tally,
    position: LogIndex,
    part_index: usize,
    /// Indexes into the page.
    entry_indexes: SmallVec<[usize; 2]>,
    has_documents: bool,
    /// The nodes that were asked for a vote, and those that were asked for the documents.
    asked_voters: SmallVec<[NodeId; 3]>,
    asked_sources: SmallVec<[NodeId; 2]>,
}

impl ShardHits {
    pub fn new(shard: ShardId, position: LogIndex, part_index: usize, entry_indexes: &[usize], tally: Tally) -> Self {
        Self {
            shard,
            position,
            part_index,
            entry_indexes: entry_indexes.into(),
            has_documents: entry_indexes.is_empty(),
            asked_voters: tally.list_voters().collect(),
            asked_sources: SmallVec::new(),
            tally,
        }
    }
}

/// What the replicas answered about a page.
pub(super) struct PageContents {
    /// The document of each entry of the page.
    pub documents: Vec<Option<Document>>,
    pub shards: Vec<ShardHits>,
    /// The parts of which some document could not be fetched.
    pub lost_parts: Vec<usize>,
}

/// Indexes into [`PageContents::shards`].
type ShardIndexes = SmallVec<[u32; 12]>;

#[derive(Default)]
struct Call {
    node: NodeId,
    /// The shards whose documents come from the searched views. Those of one part are adjacent.
    pinned: ShardIndexes,
    checked: ShardIndexes,
    /// The checked shards whose documents come by id.
    by_id: ShardIndexes,
    sent_at: Instant,
    /// When the call counts as late, or `None` once it has answered or its work went to other replicas.
    late_at: Option<Instant>,
    has_answered: bool,
}

/// The calls about one page.
struct Fetching<'s, 'a> {
    search: &'s Search<'a>,
    page: &'s [PageEntry],
    contents: PageContents,
    /// The calls from `sent_count` on are still being put together.
    calls: Vec<Call>,
    sent_count: usize,
    progress: StepProgress,
    responses: FuturesUnordered<BoxFuture<'a, (usize, Result<Response, CallError>)>>,
}

impl Search<'_> {
    /// Returns when the page is confirmed, must be searched again, or has nothing left to wait for.
    pub(super) async fn fetch_page(&self, page: &[PageEntry], shards: Vec<ShardHits>) -> Result<PageContents> {
        let runtime = &self.coordinator.runtime;
        let (now, step_deadline) = (runtime.now(), self.compute_step_deadline());
        let mut fetching = Fetching {
            search: self,
            page,
            contents: PageContents { documents: vec![None; page.len()], shards, lost_parts: Vec::new() },
            calls: Vec::new(),
            sent_count: 0,
            progress: StepProgress::new(now),
            responses: FuturesUnordered::new(),
        };
        fetching.plan_first_calls(now);
        while fetching.must_wait() {
            fetching.send_planned_calls();
            let late_at = fetching.calls.iter().filter_map(|call| call.late_at).min();
            let wake_at = late_at.unwrap_or_else(|| runtime.now() + LIVENESS_INTERVAL).min(step_deadline);
            match runtime.timeout_at(wake_at, fetching.responses.next()).await {
                Ok(Some((call_index, response))) => fetching.handle_response(call_index, response)?,
                Ok(None) => break,
                Err(_) if runtime.now() >= step_deadline => {
                    let missing = fetching.contents.shards.iter().filter(|hits| !hits.has_documents);
                    fetching.contents.lost_parts.extend(missing.map(|hits| hits.part_index));
                    break;
                }
                Err(_) => fetching.handle_late_calls(runtime.now()),
            }
            fetching.plan_further_calls();
        }
        Ok(fetching.contents)
    }
}

impl Fetching<'_, '_> {
    fn must_wait(&self) -> bool {
        let PageContents { shards, lost_parts, .. } = &self.contents;
        let is_stale = |hits: &ShardHits| matches!(hits.tally.verdict, Verdict::Stale(_));
        let will_repeat = !lost_parts.is_empty() || (self.search.repeat_count == 0 && shards.iter().any(is_stale));
        let may_answer = |call: &Call| {
            call.late_at.is_some() || (!call.has_answered && self.search.coordinator.cluster.is_node_alive(call.node))
        };
        !will_repeat
            && (self.sent_count < self.calls.len() || self.calls.iter().any(may_answer))
            && shards.iter().any(|hits| !hits.has_documents || hits.tally.verdict == Verdict::Open)
    }

    /// Asks a bare majority of each shard, and one node of it for the documents.
    fn plan_first_calls(&mut self, now: Instant) {
        let Search { coordinator, routes, parts, .. } = self.search;
        let cover = routes.get_cover(now);
        for shard_index in 0..self.contents.shards.len() {
            let hits = &self.contents.shards[shard_index];
            let (searched_node, is_open) = (parts[hits.part_index].node, hits.tally.verdict == Verdict::Open);
            if !hits.has_documents && (!is_open || hits.asked_voters.is_empty()) {
                self.request_documents(shard_index, searched_node);
            }
        }
        for shard_index in 0..self.contents.shards.len() {
            let hits = &self.contents.shards[shard_index];
            if hits.tally.verdict != Verdict::Open {
                continue;
            }
            let replicas = cover.replicas.get(hits.shard as usize).map_or(&[][..], |nodes| nodes);
            let missing_count = (replicas.len() / 2 + 1).saturating_sub(hits.asked_voters.len());
            let mut voters: SmallVec<[_; 4]> =
                replicas.iter().copied().filter(|node| !hits.asked_voters.contains(node)).collect();
            voters.sort_by_key(|&node| {
                let is_new_call = node != coordinator.node_id && self.calls.iter().all(|call| call.node != node);
                (!coordinator.is_responsive(node, now), is_new_call)
            });
            for &node in voters.iter().take(missing_count) {
                let hits = &self.contents.shards[shard_index];
                if !hits.has_documents && hits.asked_sources.is_empty() {
                    self.request_documents(shard_index, node);
                }
                self.request_vote(shard_index, node);
            }
        }
        self.plan_further_calls();
    }

    /// Asks other replicas for whatever is missing and not expected from a timely call.
    fn plan_further_calls(&mut self) {
        let Search { coordinator, routes, parts, .. } = self.search;
        for shard_index in 0..self.contents.shards.len() {
            let hits = &self.contents.shards[shard_index];
            let is_awaited = |is_asked: fn(&Call, &u32) -> bool| {
                let mut calls = self.calls.iter().enumerate();
                calls.any(|(index, call)| {
                    (index >= self.sent_count || call.late_at.is_some()) && is_asked(call, &(shard_index as u32))
                })
            };
            let needs_source = !hits.has_documents
                && !is_awaited(|call, index| call.pinned.contains(index) || call.by_id.contains(index));
            let needs_voters =
                hits.tally.verdict == Verdict::Open && !is_awaited(|call, index| call.checked.contains(index));
            if !needs_source && !needs_voters {
                continue;
            }
            let replicas = &routes.get_group(hits.shard).get_placement().nodes;
            if needs_source {
                let mut sources = std::iter::once(parts[hits.part_index].node).chain(replicas.iter().copied());
                match sources
                    .find(|&node| !hits.asked_sources.contains(&node) && coordinator.cluster.is_node_alive(node))
                {
                    Some(node) => self.request_documents(shard_index, node),
                    None => self.contents.lost_parts.push(hits.part_index),
                }
            }
            if needs_voters {
                replicas.iter().for_each(|&node| self.request_vote(shard_index, node));
            }
        }
    }

    fn plan_call(&mut self, node: NodeId) -> &mut Call {
        let planned = (self.sent_count..self.calls.len()).find(|&index| self.calls[index].node == node);
        match planned {
            Some(index) => &mut self.calls[index],
            None => self.calls.push_mut(Call { node, ..Call::default() }),
        }
    }

    /// Also takes the node's vote, which costs no further call.
    fn request_documents(&mut self, shard_index: usize, node: NodeId) {
        let hits = &mut self.contents.shards[shard_index];
        hits.asked_sources.push(node);
        if node == self.search.parts[hits.part_index].node {
            self.plan_call(node).pinned.push(shard_index as u32);
            self.request_vote(shard_index, node);
        } else {
            hits.asked_voters.push(node);
            let call = self.plan_call(node);
            call.by_id.push(shard_index as u32);
            call.checked.push(shard_index as u32);
        }
    }

    fn request_vote(&mut self, shard_index: usize, node: NodeId) {
        let hits = &mut self.contents.shards[shard_index];
        if hits.tally.verdict == Verdict::Open && !hits.asked_voters.contains(&node) {
            hits.asked_voters.push(node);
            self.plan_call(node).checked.push(shard_index as u32);
        }
    }

    fn send_planned_calls(&mut self) {
        let Search { coordinator, deadline, repeat_count, .. } = *self.search;
        let first_index = std::mem::replace(&mut self.sent_count, self.calls.len());
        if first_index == self.calls.len() {
            return;
        }
        let now = coordinator.runtime.now();
        let late_at = now + coordinator.health.get_hedge_delay() * (1 << repeat_count.min(MAX_DOUBLINGS));
        // A local request runs as soon as it is polled, so it goes last.
        self.calls[first_index..].sort_by_key(|call| call.node == coordinator.node_id);
        for call_index in first_index..self.calls.len() {
            let call = &mut self.calls[call_index];
            call.pinned.sort_by_key(|&index| self.contents.shards[index as usize].part_index);
            (call.sent_at, call.late_at) = (now, Some(late_at));
            let (node, request) = (call.node, Request::Confirm(self.build_request(&self.calls[call_index])));
            self.progress.record_call();
            self.responses
                .push(Box::pin(async move { (call_index, coordinator.cluster.call(node, request, deadline).await) }));
        }
    }

    fn build_request(&self, call: &Call) -> ConfirmCall {
        let Search { routes, request, parts, .. } = self.search;
        let get_hits = |index: &u32| &self.contents.shards[*index as usize];
        let is_same_part = |left: &u32, right: &u32| get_hits(left).part_index == get_hits(right).part_index;
        let fetches = call.pinned.chunk_by(is_same_part).map(|indexes| {
            let mut rows = Vec::with_capacity(self.page.len());
            for hits in indexes.iter().map(get_hits) {
                rows.extend(
                    hits.entry_indexes
                        .iter()
                        .map(|&index| (hits.shard, self.page[index].row, self.page[index].id.clone())),
                );
            }
            Fetch { pin: parts[get_hits(&indexes[0]).part_index].pin.clone(), rows }
        });
        let mut by_id = call.by_id.iter().peekable();
        let checks = call.checked.iter().map(|index| {
            let ShardHits { shard, position, ref entry_indexes, .. } = *get_hits(index);
            let ids = entry_indexes.iter().map(|&index| self.page[index].id.clone()).collect();
            Check { shard, position, ids, returns_documents: by_id.next_if_eq(&index).is_some() }
        });
        ConfirmCall {
            collection: routes.first_group,
            fetches: fetches.collect(),
            include_vector: request.include_vector,
            tenant: request.tenant.as_str().into(),
            checks: checks.collect(),
        }
    }

    fn handle_response(&mut self, call_index: usize, response: Result<Response, CallError>) -> Result<()> {
        let coordinator = self.search.coordinator;
        let now = coordinator.runtime.now();
        let call = &mut self.calls[call_index];
        (call.late_at, call.has_answered) = (None, true);
        self.progress.record_response(now);
        let reply = match response {
            Ok(Response::Confirm(reply)) => reply,
            Ok(Response::TooLarge) => return Err(create_response_size_error()),
            Ok(Response::Dropped) => return Err(self.search.routes.create_dropped_error()),
            _ => {
                coordinator.health.penalize(call.node, now);
                return Ok(());
            }
        };
        if call.node != coordinator.node_id {
            coordinator.health.record_response(call.node, call.sent_at, now);
        }
        let PageContents { documents, shards, .. } = &mut self.contents;
        for (&index, vote) in call.checked.iter().zip(reply.votes) {
            shards[index as usize].tally.add_vote(call.node, vote);
        }
        let mut received = reply.documents.into_iter();
        for &index in call.pinned.iter().chain(&call.by_id) {
            let hits = &mut shards[index as usize];
            for &entry_index in &hits.entry_indexes {
                if let Some(document) = received.next().flatten() {
                    documents[entry_index] = Some(document);
                }
            }
            hits.has_documents = hits.entry_indexes.iter().all(|&entry_index| documents[entry_index].is_some());
        }
        Ok(())
    }

    fn handle_late_calls(&mut self, now: Instant) {
        for call in self.calls.iter_mut().filter(|call| call.late_at.is_some_and(|late_at| late_at <= now)) {
            call.late_at = match self.search.coordinator.decide_hedge(call.node, call.sent_at, &self.progress, now) {
                Hedge::Now => None,
                Hedge::NotBefore(instant) => Some(instant),
            };
        }
    }
}
