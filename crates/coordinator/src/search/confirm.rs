//! Fetches a page's documents from the pinned views and, in the same round trip, validates them with a majority.

use std::collections::BTreeMap;

use futures::stream::{FuturesUnordered, StreamExt};
use raftsearch_model::limits::{MAX_RESPONSE_BYTES, create_response_size_error};
use raftsearch_model::{Consistency, Document, Hit, NodeId, Result, ShardId};
use raftsearch_runtime::{BoxFuture, Instant};
use smallvec::SmallVec;

use super::Search;
use super::fusion::PageEntry;
use super::tally::{Tally, Verdict};
use crate::CallError;
use crate::protocol::{Check, ConfirmCall, ConfirmReply, Fetch, Omission, Request, Response};

/// The most doublings of the time that a search grants a slow node before it repeats that node's part elsewhere.
const MAX_DOUBLINGS: u32 = 6;

/// What one node is asked for, as indexes into the search's parts and the confirmation's tallies.
#[derive(Default)]
struct Assignment {
    part_indexes: SmallVec<[usize; 2]>,
    tally_indexes: SmallVec<[usize; 10]>,
}

/// The requests that confirm one page.
struct Confirmation<'s, 'a> {
    search: &'s Search<'a>,
    page: &'s [PageEntry],
    documents: Vec<Option<Document>>,
    tallies: Vec<Tally>,
    /// The calls that have not answered.
    pending_calls: Vec<(NodeId, Assignment)>,
    responses: FuturesUnordered<BoxFuture<'a, (NodeId, Result<Response, CallError>)>>,
    /// The parts whose documents could not be fetched.
    lost_parts: Vec<usize>,
}

impl Search<'_> {
    /// Returns the hits of `page`, or `None` after discarding the parts that are stale or lost.
    pub(super) async fn confirm_page(&mut self, page: &[PageEntry]) -> Result<Option<Vec<Hit>>> {
        let mut confirmation = Confirmation {
            search: self,
            page,
            documents: vec![None; page.len()],
            tallies: self.create_tallies(page),
            pending_calls: Vec::new(),
            responses: FuturesUnordered::new(),
            lost_parts: Vec::new(),
        };
        confirmation.collect_responses().await?;
        let Confirmation { documents, tallies, mut lost_parts, .. } = confirmation;

        if documents.iter().flatten().map(|document| document.content.get_byte_count()).sum::<usize>()
            > MAX_RESPONSE_BYTES
        {
            return Err(create_response_size_error());
        }
        let part_count = self.parts.len();
        lost_parts.sort_unstable();
        lost_parts.dedup();
        for &index in lost_parts.iter().rev() {
            let part = self.parts.swap_remove(index);
            for &shard in part.shards.iter() {
                self.record_failure(shard, part.node, Omission::Unavailable);
            }
        }
        self.apply_verdicts(&tallies, !lost_parts.is_empty()).await?;
        if self.parts.len() < part_count {
            return Ok(None);
        }
        let hits = page.iter().zip(documents).map(|(entry, document)| {
            let PageEntry { score, keyword_score, vector_score, .. } = *entry;
            Some(Hit { cursor: entry.cursor.clone(), ..Hit::new(document?, score, keyword_score, vector_score) })
        });
        Ok(hits.collect())
    }

    fn create_tallies(&self, page: &[PageEntry]) -> Vec<Tally> {
        if self.request.consistency != Consistency::Validated {
            return Vec::new();
        }
        let create_tally = |shard, position| Tally::new(Check { shard, position, ids: SmallVec::new() });
        let mut entries: Vec<_> = page.iter().collect();
        entries.sort_unstable_by_key(|entry| entry.shard);
        let mut tallies = Vec::with_capacity(page.len());
        for entries in entries.chunk_by(|left, right| left.shard == right.shard) {
            let tally = tallies.push_mut(create_tally(entries[0].shard, entries[0].position));
            tally.check.ids.extend(entries.iter().map(|entry| entry.id.clone()));
        }
        // Even an empty answer must not come from a dropped collection.
        if let Some(part) = self.parts.first().filter(|_| page.is_empty()) {
            tallies.push(create_tally(part.shards[0], part.positions[0]));
        }
        tallies.retain(|tally| !self.current_shards.contains(&tally.check.shard));
        tallies
    }

    /// Discards the parts with a stale hit, and settles through the leader what the votes left open.
    async fn apply_verdicts(&mut self, tallies: &[Tally], has_lost_parts: bool) -> Result<()> {
        let metrics = &self.coordinator.search_metrics;
        let mut will_repeat = has_lost_parts;
        let mut undecided_shards = Vec::new();
        for tally in tallies {
            match tally.verdict {
                Verdict::Current => {}
                // A document that is written again and again could be stale in every repetition. A read index ends that.
                Verdict::Stale(index) if self.repeat_count == 0 => {
                    metrics.stale_shards.increment(1);
                    self.require_index(tally.check.shard, index);
                    will_repeat = true;
                }
                Verdict::Stale(_) | Verdict::Undecided | Verdict::Open => undecided_shards.push(tally.check.shard),
            }
        }
        if undecided_shards.is_empty() || (will_repeat && self.repeat_count == 0) {
            return Ok(());
        }
        metrics.leader_validations.increment(undecided_shards.len() as u64);
        let mut unreachable_shards = self.require_read_indexes(&undecided_shards).await?;
        if !unreachable_shards.is_empty() {
            unreachable_shards.extend(self.list_shards_without_majority());
            unreachable_shards.sort_unstable();
            unreachable_shards.dedup();
        }
        self.abandon_shards(unreachable_shards)
    }

    /// Returns the shards of which half the replicas or more are on dead or penalized nodes. Abandoning them together
    /// saves a repetition for each one.
    fn list_shards_without_majority(&self) -> impl Iterator<Item = ShardId> {
        let now = self.coordinator.runtime.now();
        (0..self.routes.settings.shards).filter(move |&shard| {
            let nodes = &self.routes.get_group(shard).get_placement().nodes;
            nodes.iter().filter(|&&node| self.coordinator.is_responsive(node, now)).count() * 2 <= nodes.len()
        })
    }
}

impl Confirmation<'_, '_> {
    /// Returns when the page is confirmed, must be searched again, or has nothing left to wait for.
    async fn collect_responses(&mut self) -> Result<()> {
        let coordinator = self.search.coordinator;
        let runtime = &coordinator.runtime;
        let step_deadline = self.search.compute_step_deadline();
        let hedge_delay = coordinator.health.get_hedge_delay() * (1 << self.search.repeat_count.min(MAX_DOUBLINGS));
        let sent_at = runtime.now();
        let mut late_at = sent_at + hedge_delay;
        self.send_first_requests(sent_at);
        while self.must_wait() {
            match runtime.timeout_at(late_at.min(step_deadline), self.responses.next()).await {
                Ok(Some((node, response))) => self.handle_response(node, response, sent_at)?,
                Ok(None) => break,
                Err(_) => {
                    let now = runtime.now();
                    late_at = now + hedge_delay;
                    if self.handle_late_calls(now, now >= step_deadline) {
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    fn must_wait(&self) -> bool {
        let has_verdict = |verdict: fn(Verdict) -> bool| self.tallies.iter().any(|tally| verdict(tally.verdict));
        let is_stale = self.search.repeat_count == 0 && has_verdict(|verdict| matches!(verdict, Verdict::Stale(_)));
        self.lost_parts.is_empty()
            && !is_stale
            && (has_verdict(|verdict| verdict == Verdict::Open) || self.documents.iter().any(Option::is_none))
    }

    /// Asks each part's node for its documents, and a majority of each shard for votes, using few nodes.
    fn send_first_requests(&mut self, now: Instant) {
        let Search { coordinator, routes, parts, .. } = self.search;
        let mut assignments = BTreeMap::<NodeId, Assignment>::new();
        for entry in self.page {
            let part_indexes = &mut assignments.entry(parts[entry.part_index].node).or_default().part_indexes;
            if !part_indexes.contains(&entry.part_index) {
                part_indexes.push(entry.part_index);
            }
        }
        for (tally_index, tally) in self.tallies.iter_mut().enumerate() {
            let placement = routes.get_group(tally.check.shard).get_placement();
            // Among equals the next higher id wins, which spreads the coordinators evenly over their peers.
            let get_rank = |node: NodeId| {
                let is_new_call = node != coordinator.node_id && !assignments.contains_key(&node);
                (!coordinator.is_responsive(node, now), is_new_call, node.wrapping_sub(coordinator.node_id))
            };
            let mut nodes: SmallVec<[_; 4]> = placement.nodes.iter().map(|&node| (get_rank(node), node)).collect();
            nodes.sort_unstable();
            for &(_, node) in nodes.iter().take(nodes.len() / 2 + 1) {
                assignments.entry(node).or_default().tally_indexes.push(tally_index);
                tally.asked_nodes.push(node);
            }
        }
        self.send_requests(assignments);
    }

    /// Sends the open checks to every replica that has not been asked.
    fn ask_remaining_voters(&mut self) {
        let mut assignments = BTreeMap::<NodeId, Assignment>::new();
        for (tally_index, tally) in self.tallies.iter_mut().enumerate() {
            if tally.verdict != Verdict::Open {
                continue;
            }
            for &node in &self.search.routes.get_group(tally.check.shard).get_placement().nodes {
                let is_busy = self.pending_calls.iter().any(|(other, _)| *other == node);
                if !is_busy && !tally.asked_nodes.contains(&node) {
                    tally.asked_nodes.push(node);
                    assignments.entry(node).or_default().tally_indexes.push(tally_index);
                }
            }
        }
        self.send_requests(assignments);
    }

    /// Sends one call per node. A node never has two pending calls.
    fn send_requests(&mut self, mut assignments: BTreeMap<NodeId, Assignment>) {
        let Search { coordinator, routes, request, deadline, ref parts, .. } = *self.search;
        // A local request runs as soon as it is polled, so it goes last.
        let local = assignments.remove_entry(&coordinator.node_id);
        for (node, assignment) in assignments.into_iter().chain(local) {
            let fetches = assignment.part_indexes.iter().map(|&part_index| {
                let entries = self.page.iter().filter(|entry| entry.part_index == part_index);
                let rows = entries.map(|entry| (entry.shard, entry.row)).collect();
                Fetch { pin: parts[part_index].pin.clone(), rows }
            });
            let call = ConfirmCall {
                collection: routes.first_group,
                fetches: fetches.collect(),
                include_vector: request.include_vector,
                tenant: request.tenant.as_str().into(),
                checks: assignment.tally_indexes.iter().map(|&index| self.tallies[index].check.clone()).collect(),
            };
            self.pending_calls.push((node, assignment));
            self.responses.push(Box::pin(async move {
                (node, coordinator.cluster.call(node, Request::Confirm(call), deadline).await)
            }));
        }
    }

    fn handle_response(&mut self, node: NodeId, response: Result<Response, CallError>, sent_at: Instant) -> Result<()> {
        let coordinator = self.search.coordinator;
        let now = coordinator.runtime.now();
        let call_index = self.pending_calls.iter().position(|(other, _)| *other == node);
        let (_, assignment) = self.pending_calls.swap_remove(call_index.expect("each response has a pending call"));
        match response {
            Ok(Response::Confirm(reply)) => {
                if node != coordinator.node_id {
                    coordinator.health.record_response(node, sent_at, now);
                }
                self.accept_reply(&assignment, reply);
            }
            Ok(Response::TooLarge) => return Err(create_response_size_error()),
            Ok(Response::Dropped) => return Err(self.search.routes.create_dropped_error()),
            _ => {
                coordinator.health.penalize(node, now);
                self.lost_parts.extend(assignment.part_indexes);
            }
        }
        let is_awaited = |index: usize| self.pending_calls.iter().any(|(_, call)| call.tally_indexes.contains(&index));
        let mut tallies = self.tallies.iter().enumerate();
        if tallies.any(|(index, tally)| tally.verdict == Verdict::Open && !is_awaited(index)) {
            self.ask_remaining_voters();
        }
        Ok(())
    }

    fn accept_reply(&mut self, assignment: &Assignment, reply: ConfirmReply) {
        for (&tally_index, vote) in assignment.tally_indexes.iter().zip(reply.votes) {
            self.tallies[tally_index].add_vote(vote);
        }
        let mut fetches = reply.documents.into_iter();
        for &part_index in &assignment.part_indexes {
            let mut documents = fetches.next().flatten().unwrap_or_default().into_iter();
            let slots = self.page.iter().zip(&mut self.documents).filter(|(entry, _)| entry.part_index == part_index);
            for (_, slot) in slots {
                *slot = documents.next();
                if slot.is_none() {
                    self.lost_parts.push(part_index);
                }
            }
        }
    }

    /// Asks other voters, and gives up the parts of late nodes. Returns whether waiting is over.
    fn handle_late_calls(&mut self, now: Instant, is_final: bool) -> bool {
        let coordinator = self.search.coordinator;
        for (node, assignment) in &self.pending_calls {
            if is_final || coordinator.try_hedge(*node, now) {
                self.lost_parts.extend(&assignment.part_indexes);
            }
        }
        // Votes are cheap, so they are hedged outside the budget.
        self.ask_remaining_voters();
        is_final || self.pending_calls.iter().all(|(node, _)| !coordinator.cluster.is_node_alive(*node))
    }
}
