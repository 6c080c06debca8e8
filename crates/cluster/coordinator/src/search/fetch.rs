//! Asks replicas for a page's documents and votes, with as few calls as possible.
//!
//! A document comes from the searched view, or by its id from any replica that is past that view and has no later write
//! to it. A searched node that has voted already is therefore not called again: the next voter returns the documents.

use std::time::Duration;

use raftsearch_model::limits::create_response_size_error;
use raftsearch_model::{Document, LogIndex, NodeId, Result, ShardId};
use raftsearch_runtime::Instant;
use smallvec::SmallVec;

use super::Search;
use super::calls::{Call, CallState, Completion, HedgedCalls};
use super::fusion::PageEntry;
use super::tally::{Tally, Verdict};
use crate::probes::Probe;
use crate::protocol::{Answer, CallRequest, Check, ConfirmCall, ConfirmReply, Failure, Fetch, Reply};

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

    /// Limits the calls about these hits to votes.
    pub fn skip_documents(&mut self) {
        self.has_documents = true;
    }
}

/// What the replicas answered about a page.
pub(super) struct PageContents {
    /// The document of each entry of the page.
    pub documents: Vec<Option<Document>>,
    pub shards: Vec<ShardHits>,
    /// The parts of which some document could not be fetched.
    pub lost_parts: Vec<usize>,
    /// Whether a node has refused a call as overloaded.
    pub was_refused: bool,
}

impl PageContents {
    /// Counts the votes that `probe` shows for the `checked` shards. Its node may be asked about the hits of the others.
    fn add_probe_votes(&mut self, search: &Search, page: &[PageEntry], probe: &Probe, checked: &[u32]) {
        for &index in checked {
            let hits = &mut self.shards[index as usize];
            let key_hashes = hits.entry_indexes.iter().map(|&index| search.compute_key_hash(&page[index]));
            match probe.derive_vote(hits.shard, hits.position, key_hashes) {
                Some(vote) => hits.tally.add_vote(probe.node, vote),
                None => {
                    search.coordinator.search_metrics.inconclusive_probes.increment(1);
                    hits.asked_voters.retain(|node| *node != probe.node);
                }
            }
        }
    }
}

/// Indexes into [`PageContents::shards`].
type ShardIndexes = SmallVec<[u32; 12]>;

/// What one call asks for.
#[derive(Default)]
struct Assignment {
    /// The shards whose documents come from the searched views. Those of one part are adjacent.
    pinned: ShardIndexes,
    checked: ShardIndexes,
    /// The checked shards whose documents come by id.
    by_id: ShardIndexes,
    /// Set if the call only waits for this one of the search's probes, which may bring the votes on `checked`.
    probe_index: Option<usize>,
}

/// The calls about one page.
struct Fetching<'s, 'a> {
    search: &'s Search<'a>,
    page: &'s [PageEntry],
    contents: PageContents,
    calls: HedgedCalls<'a, Assignment>,
    /// The calls that are not sent yet.
    planned: Vec<(NodeId, Assignment)>,
}

impl Search<'_> {
    /// Returns when the page is confirmed, must be searched again, or has nothing left to wait for.
    pub(super) async fn fetch_page(&self, page: &[PageEntry], shards: Vec<ShardHits>) -> Result<PageContents> {
        let runtime = &self.coordinator.runtime;
        let (now, step_deadline) = (runtime.now(), self.compute_step_deadline());
        let mut fetching = Fetching {
            search: self,
            page,
            contents: PageContents {
                documents: vec![None; page.len()],
                shards,
                lost_parts: Vec::new(),
                was_refused: false,
            },
            calls: HedgedCalls::new(self, now, None, 0),
            planned: Vec::new(),
        };
        fetching.use_probes(now);
        fetching.plan_first_calls(now);
        while fetching.must_wait() {
            fetching.send_planned_calls();
            let has_hedged_calls = fetching.calls.sent.iter().any(|call| call.state == CallState::Hedged);
            let liveness_check = has_hedged_calls.then(|| runtime.now() + LIVENESS_INTERVAL);
            let timers = fetching.calls.get_next_late_time().into_iter().chain(liveness_check);
            match fetching.calls.wait_for_response(timers.fold(step_deadline, Instant::min)).await {
                Some(completion) => fetching.handle_response(completion)?,
                None if runtime.now() >= step_deadline => {
                    let missing = fetching.contents.shards.iter().filter(|hits| !hits.has_documents);
                    fetching.contents.lost_parts.extend(missing.map(|hits| hits.part_index));
                    break;
                }
                None => _ = fetching.calls.hedge_late_calls(runtime.now()),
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
        let may_answer = |call: &Call<Assignment>| {
            call.is_active()
                || (call.state == CallState::Hedged && self.search.coordinator.cluster.is_node_alive(call.node))
        };
        !will_repeat
            && (!self.planned.is_empty() || self.calls.sent.iter().any(may_answer))
            && shards.iter().any(|hits| !hits.has_documents || hits.tally.verdict == Verdict::Open)
    }

    /// Counts the votes of the probes that have returned. Each other one becomes a call, which is hedged if it is late.
    fn use_probes(&mut self, now: Instant) {
        let Search { routes, probes, .. } = self.search;
        for (probe_index, probe) in probes.iter().enumerate() {
            let (cover, mut checked) = (routes.get_cover(now), ShardIndexes::new());
            for (index, hits) in (0..).zip(&mut self.contents.shards) {
                if hits.tally.verdict == Verdict::Open
                    && !hits.asked_voters.contains(&probe.node)
                    && cover.replicas[hits.shard as usize].contains(&probe.node)
                {
                    hits.asked_voters.push(probe.node);
                    checked.push(index);
                }
            }
            if !probe.is_pending() {
                self.contents.add_probe_votes(self.search, self.page, probe, &checked);
            } else if !checked.is_empty() {
                let (node, probe) = (probe.node, probe.clone());
                let reply = async move {
                    let answer = Answer::Confirm(ConfirmReply { documents: Vec::new(), votes: Vec::new() });
                    Reply::from(probe.wait_for_reply().await.and(Ok(answer)).or(Err(Failure::Lost)))
                };
                let work = Assignment { checked, probe_index: Some(probe_index), ..Assignment::default() };
                self.calls.add_polled_call(node, reply, work, 1.0, now, self.compute_hedge_delay());
            }
        }
    }

    fn compute_hedge_delay(&self) -> Duration {
        self.search.coordinator.health.get_hedge_delay() * (1 << self.search.repeat_count.min(MAX_DOUBLINGS))
    }

    /// Asks a bare majority of each shard, and one node of it for the documents.
    fn plan_first_calls(&mut self, now: Instant) {
        let Search { coordinator, routes, parts, .. } = self.search;
        let cover = routes.get_cover(now);
        for shard_index in 0..self.contents.shards.len() {
            let hits = &self.contents.shards[shard_index];
            let (searched_node, is_open) = (parts[hits.part_index].node, hits.tally.verdict == Verdict::Open);
            if !hits.has_documents && (!is_open || !hits.asked_voters.contains(&searched_node)) {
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
                let is_new_call = node != coordinator.node_id && self.planned.iter().all(|&(other, _)| other != node);
                (!coordinator.cluster.is_node_alive(node), coordinator.check_load(node, now), is_new_call)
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
            let is_awaited = |is_asked: fn(&Assignment, &u32) -> bool| {
                let active = self.calls.sent.iter().filter(|call| call.is_active()).map(|call| &call.work);
                active
                    .chain(self.planned.iter().map(|(_, work)| work))
                    .any(|work| is_asked(work, &(shard_index as u32)))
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
                    // If every source is late, a repetition of the search would be late too, and add to the load.
                    None if !hits.asked_sources.is_empty()
                        && hits.asked_sources.iter().all(|&node| self.may_return_documents(node, shard_index)) => {}
                    None => self.contents.lost_parts.push(hits.part_index),
                }
            }
            // One of the further calls may be enough.
            self.search.mailbox.wake_for_each_reply();
            if needs_voters {
                replicas.iter().for_each(|&node| self.request_vote(shard_index, node));
            }
        }
    }

    /// Returns whether `node` is alive and has not answered a call for the documents of a shard.
    fn may_return_documents(&self, node: NodeId, shard_index: usize) -> bool {
        let is_pending = |call: &Call<Assignment>| {
            call.node == node
                && call.state != CallState::Finished
                && [&call.work.pinned, &call.work.by_id].iter().any(|indexes| indexes.contains(&(shard_index as u32)))
        };
        self.search.coordinator.cluster.is_node_alive(node) && self.calls.sent.iter().any(is_pending)
    }

    fn plan_call(&mut self, node: NodeId) -> &mut Assignment {
        match self.planned.iter().position(|&(other, _)| other == node) {
            Some(index) => &mut self.planned[index].1,
            None => &mut self.planned.push_mut((node, Assignment::default())).1,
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
        let coordinator = self.search.coordinator;
        if self.planned.is_empty() {
            return;
        }
        let now = coordinator.runtime.now();
        let hedge_delay = self.compute_hedge_delay();
        for (node, mut work) in std::mem::take(&mut self.planned) {
            work.pinned.sort_by_key(|&index| self.contents.shards[index as usize].part_index);
            let request = CallRequest::Confirm(self.build_request(&work));
            self.calls.send_request(node, request, work, 1.0, now, hedge_delay);
        }
    }

    fn build_request(&self, call: &Assignment) -> ConfirmCall {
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
            Fetch { pin: parts[get_hits(&indexes[0]).part_index].views.pin.clone(), rows }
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
            parts: self.search.select_document_parts(),
            tenant: request.tenant.as_str().into(),
            checks: checks.collect(),
            shared_tenant: request.shared_tenant.clone(),
        }
    }

    fn handle_response(&mut self, completion: Completion) -> Result<()> {
        let Completion { call_index, result, byte_count, received_at: now } = completion;
        let coordinator = self.search.coordinator;
        let Call { node, ref work, .. } = self.calls.sent[call_index];
        self.search.resources.add_memory(byte_count)?;
        let reply = match (result, work.probe_index) {
            (Ok(Answer::Confirm(reply)), None) => reply,
            (Ok(_), Some(index)) => {
                self.contents.add_probe_votes(self.search, self.page, &self.search.probes[index], &work.checked);
                return Ok(());
            }
            (Err(Failure::TooLarge), _) => return Err(create_response_size_error()),
            (Err(Failure::Dropped), _) => return Err(self.search.routes.create_dropped_error()),
            (result, _) => {
                match result {
                    Err(Failure::Overloaded) => self.contents.was_refused |= now < self.search.deadline,
                    _ => coordinator.health.delays.record_stall(node, now),
                }
                return Ok(());
            }
        };
        let PageContents { documents, shards, .. } = &mut self.contents;
        for (&index, vote) in work.checked.iter().zip(reply.votes) {
            shards[index as usize].tally.add_vote(node, vote);
        }
        let mut received = reply.documents.into_iter();
        for &index in work.pinned.iter().chain(&work.by_id) {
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
}
