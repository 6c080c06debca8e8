//! A distributed search: gather candidates, prove their ranking exact, fuse, then fetch and validate the hits.
//!
//! The candidates of one node request form a [`Part`]. Its shards shared one pruning threshold, so a part is kept or
//! replaced as a whole. Every step may discard parts, after which the search repeats from the first step.

mod calls;
mod configurations;
mod confirm;
mod evaluation;
mod fetch;
mod fusion;
mod gather;
mod groups;
mod identifiers;
mod paging;
mod presentation;
mod probing;
mod query;
mod ranking;
mod resources;
mod rules;
mod similar;
mod summary;
mod tally;
mod tenants;
mod text_conditions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use metrics::{Counter, counter};
use raftsearch_index::{Candidates, Query};
use raftsearch_model::{
    Consistency, EPOCH_SHIFT, Error, ErrorCode, FormatVersion, History, LeadershipId, LogIndex, NO_LEADERSHIP, NodeId,
    Result, SearchRequest, SearchResponse, SearchStage, ShardId, get_epoch,
};
use raftsearch_routing::Span;
use raftsearch_runtime::{Instant, Pool};
use smallvec::SmallVec;

use self::evaluation::{Evaluation, evaluate_parts};
use self::paging::Pager;
use self::query::{QueryBuilder, parse_text, select_analyzer};
pub(crate) use self::resources::SearchResources;
pub(crate) use self::rules::TimeResolver;
use self::rules::{add_sort_tags, remove_sort_tag};
use crate::cover::Assignment;
use crate::page_groupings::hash_paged_search;
use crate::probes::Probe;
use crate::protocol::{Omission, SearchedViews};
use crate::rounds::Mailbox;
use crate::{CollectionRoutes, Coordinator, StageRecorder};

const MAX_INLINE_FREED_BYTES: usize = 1 << 20;
const SILENT_NODE_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Counts the steps beyond a search's usual two round trips.
pub(crate) struct SearchMetrics {
    pub probes: Counter,
    pub delay_measurements: Counter,
    inconclusive_probes: Counter,
    diverted_requests: Counter,
    reused_groupings: Counter,
    inexact_parts: Counter,
    stale_shards: Counter,
    leader_validations: Counter,
}

impl SearchMetrics {
    pub fn new() -> Self {
        Self {
            probes: counter!("raftsearch_search_probes_total"),
            delay_measurements: counter!("raftsearch_search_delay_measurements_total"),
            inconclusive_probes: counter!("raftsearch_search_inconclusive_probes_total"),
            diverted_requests: counter!("raftsearch_search_diverted_requests_total"),
            reused_groupings: counter!("raftsearch_search_reused_groupings_total"),
            inexact_parts: counter!("raftsearch_search_repeated_requests_total", "cause" => "bound"),
            stale_shards: counter!("raftsearch_search_repeated_requests_total", "cause" => "stale_hit"),
            leader_validations: counter!("raftsearch_search_leader_validations_total"),
        }
    }
}

/// The response of one node for some shards.
struct Part {
    node: NodeId,
    /// The searched shards, in ascending order. A candidate's `view` indexes this list and those of `views`.
    shards: Arc<[ShardId]>,
    views: Arc<SearchedViews>,
    query: Arc<Query>,
    candidates: Candidates,
}

/// The attempts on one shard that failed during this search.
#[derive(Default)]
struct ShardFailures {
    /// The replicas to skip until all have failed.
    nodes: SmallVec<[NodeId; 4]>,
    /// Whether a replica answered, but was behind a minimum index.
    is_lagging: bool,
}

/// The state of one search.
struct Search<'a> {
    coordinator: &'a Coordinator,
    routes: &'a CollectionRoutes,
    request: &'a SearchRequest,
    /// The shards that can hold the searched tenants. No other shard is asked.
    span: Span,
    /// When the round of the search's time slot leaves.
    send_time: Option<Instant>,
    mailbox: Arc<Mailbox>,
    /// The requests of an earlier page, which replace the usual ones.
    page_grouping: Option<Vec<Assignment>>,
    deadline: Instant,
    resources: SearchResources<'a>,
    queries: QueryBuilder,
    /// The calls from which the peers' votes are derived.
    probes: SmallVec<[Arc<Probe>; 2]>,
    /// The accepted parts. No shard is in two of them.
    parts: Vec<Part>,
    /// The log indexes that a shard's view must include, by the leadership that wrote them.
    minimum_indexes: BTreeMap<(ShardId, LeadershipId), LogIndex>,
    /// Shards whose minimum index is a read index of this search, so that their hits need no validation.
    current_shards: BTreeSet<ShardId>,
    /// The shards that a partial search leaves out.
    abandoned_shards: BTreeSet<ShardId>,
    failures: BTreeMap<ShardId, ShardFailures>,
    /// How often fetching or validating has made the search repeat.
    repeat_count: u32,
    /// Whether a node has refused one of its calls as overloaded.
    was_refused: bool,
    /// It exceeds the version of `queries` after a [`crate::protocol::Failure::NeedsVersion`].
    required_version: FormatVersion,
}

impl Drop for Search<'_> {
    /// Freeing millions of facet values takes too long for a worker that serves connections.
    fn drop(&mut self) {
        self.mailbox.release_round();
        if self.resources.get_memory_bytes() > MAX_INLINE_FREED_BYTES {
            let parts = std::mem::take(&mut self.parts);
            self.coordinator.runtime.tasks.spawn_blocking(Pool::Search, Box::new(|| drop(parts)));
        }
    }
}

impl Coordinator {
    /// Searches the span of `request` from this node. Its first calls wait for the round that leaves at `send_time`.
    pub(crate) async fn coordinate_search(
        &self,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        send_time: Option<Instant>,
        deadline: Instant,
    ) -> Result<SearchResponse> {
        let mut version = self.get_cluster_version();
        loop {
            let previous_version = version;
            let result = self.search_at_version(routes, request, send_time, &mut version, deadline).await;
            if version <= previous_version {
                return result;
            }
        }
    }

    /// Follows the rules of `known_version`. Fails and raises it if a replica knows of a later one.
    async fn search_at_version(
        &self,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        send_time: Option<Instant>,
        known_version: &mut FormatVersion,
        deadline: Instant,
    ) -> Result<SearchResponse> {
        StageRecorder::enter_stage(&self.runtime, SearchStage::Prepare);
        let request = &*self.translate_search(routes, request, deadline).await?;
        let request = &*remove_sort_tag(request);
        let vector = match &request.similar_to {
            Some(id) => Some(Box::pin(self.read_similar_vector(routes, request, id, deadline)).await?),
            None => request.vector.as_ref().map(|vector| vector.to_f32().into_owned()),
        };
        let (analyzer, weights) = (select_analyzer(routes, request)?, routes.settings.field_weights.clone());
        let resources = SearchResources::new(self, routes, request, deadline);
        let synonyms = match routes.find_synonyms(request) {
            Some(set) => Some(Box::pin(self.load_synonym_map(set, analyzer, &resources)).await?),
            None => None,
        };
        let version = *known_version;
        let parse = move |(): &mut (), request: &SearchRequest| {
            parse_text(analyzer, &weights, synonyms.as_deref(), request, version)
        };
        let text = resources.run_step(&mut (), parse).await?;
        drop(resources);
        let queries = QueryBuilder::new(self, routes, request, text, vector, version)?;
        let mut search = self.begin_search(routes, request, queries, deadline)?;
        search.send_time = send_time;
        let search_hash = hash_paged_search(routes, request);
        if let Some(hash) = search_hash.filter(|_| request.offset > 0) {
            search.page_grouping = Box::pin(self.fetch_page_grouping(routes, &search.span, hash, deadline)).await;
            self.search_metrics.reused_groupings.increment(search.page_grouping.is_some().into());
        }
        let mut response = search.build_response().await.inspect_err(|_| *known_version = search.required_version)?;
        add_sort_tags(request, &mut response.hits);
        self.health.record_search();
        if let Some(hash) = search_hash {
            let assignments = search.parts.iter().map(|part| (part.node, &part.shards));
            self.page_groupings.record_grouping(hash, assignments, self.runtime.now());
        }
        Ok(response)
    }

    /// Runs a sorted search without a text.
    pub(crate) async fn find_candidates(
        &self,
        routes: &CollectionRoutes,
        request: &SearchRequest,
        deadline: Instant,
    ) -> Result<SearchResponse> {
        let request = &*self.translate_search(routes, request, deadline).await?;
        let mut version = self.get_cluster_version();
        loop {
            let (analyzer, weights) = (routes.analyzer, routes.settings.field_weights.clone());
            let parse =
                move |(): &mut (), request: &SearchRequest| parse_text(analyzer, &weights, None, request, version);
            let text = SearchResources::new(self, routes, request, deadline).run_step(&mut (), parse).await?;
            let queries = QueryBuilder::new(self, routes, request, text, None, version)?;
            let mut search = self.begin_search(routes, request, queries, deadline)?;
            match search.build_response().await {
                Err(_) if search.required_version > version => version = search.required_version,
                result => return result,
            }
        }
    }

    fn begin_search<'a>(
        &'a self,
        routes: &'a CollectionRoutes,
        request: &'a SearchRequest,
        queries: QueryBuilder,
        deadline: Instant,
    ) -> Result<Search<'a>> {
        let span = routes.find_search_span(request);
        Ok(Search {
            coordinator: self,
            routes,
            request,
            send_time: None,
            mailbox: Arc::default(),
            page_grouping: None,
            deadline,
            resources: SearchResources::new(self, routes, request, deadline),
            required_version: queries.get_version(),
            queries,
            probes: SmallVec::new(),
            parts: Vec::new(),
            minimum_indexes: collect_minimum_indexes(routes, request, &span, self.runtime.now()),
            span,
            current_shards: BTreeSet::new(),
            abandoned_shards: BTreeSet::new(),
            failures: BTreeMap::new(),
            repeat_count: 0,
            was_refused: false,
        })
    }
}

/// Returns the log indexes that the request's translated tokens and the shards' recovery epochs demand.
fn collect_minimum_indexes(
    routes: &CollectionRoutes,
    request: &SearchRequest,
    span: &Span,
    now: Instant,
) -> BTreeMap<(ShardId, LeadershipId), LogIndex> {
    let cover = routes.get_cover(now);
    let epochs = cover.epochs.iter().filter(|&&(shard, _)| span.has_shard(shard));
    let mut indexes: BTreeMap<_, _> =
        epochs.map(|&(shard, epoch)| ((shard, NO_LEADERSHIP), epoch << EPOCH_SHIFT)).collect();
    for token in &request.tokens {
        let index = indexes.entry((token.shard, token.get_position(routes.id).leadership)).or_default();
        *index = token.index.max(*index);
    }
    indexes
}

impl Search<'_> {
    async fn build_response(&mut self) -> Result<SearchResponse> {
        let response = self
            .mailbox
            .clone()
            .run_search(self.find_hits())
            .await
            .map_err(|error| self.attribute_to_overload(error))?;
        Ok(self.describe_coverage(response))
    }

    /// Returns the hits, the total and the facets, which all come from the final parts.
    async fn find_hits(&mut self) -> Result<SearchResponse> {
        let runtime = &self.coordinator.runtime;
        StageRecorder::enter_stage(runtime, SearchStage::ReadIndex);
        // A local search needs no leader, and its retries wait for a child that has no replica yet.
        if self.request.consistency != Consistency::Local {
            let wait =
                self.coordinator.wait_for_children(self.routes, self.span.get_shards(), self.compute_step_deadline());
            wait.await.or_else(|error| if self.request.allow_partial { Ok(()) } else { Err(error) })?;
        }
        if self.request.consistency == Consistency::Linearizable {
            let shards = self.span.get_shards().to_vec();
            let leaderless_shards = self.require_read_indexes(&shards).await?;
            self.abandon_shards(leaderless_shards)?;
        }
        self.check_future_epochs().await?;
        self.join_probes();
        let (mut inexact_parts, mut pager, mut batch_size) = (Vec::new(), Pager::default(), usize::MAX);
        loop {
            StageRecorder::enter_stage(runtime, SearchStage::Gather);
            self.gather_parts(std::mem::take(&mut inexact_parts), None).await?;
            self.check_tokens_without_leadership()?;
            let Some(exact_matches) = self.find_exact_matches().await? else {
                self.repeat_count += 1;
                continue;
            };
            StageRecorder::enter_stage(runtime, SearchStage::Merge);
            let window = self.queries.window;
            let evaluate = move |parts: &mut Vec<Part>, request: &SearchRequest| {
                let mut pager = pager.clone();
                Ok((evaluate_parts(parts, &exact_matches, window, &mut pager, request)?, pager))
            };
            let evaluation;
            (evaluation, pager) = self.resources.run_step(&mut self.parts, evaluate).await?;
            match evaluation {
                Evaluation::Inexact { part_indexes, statistics } => {
                    self.coordinator.search_metrics.inexact_parts.increment(part_indexes.len() as u64);
                    let query = self.queries.build_exact_query(statistics);
                    for &index in part_indexes.iter().rev() {
                        inexact_parts.push(Part { query: query.clone(), ..self.parts.swap_remove(index) });
                    }
                }
                Evaluation::Window(window) => inexact_parts = self.change_window(window),
                Evaluation::Page(page, response) => {
                    StageRecorder::enter_stage(runtime, SearchStage::Confirm);
                    if let Some(hits) = self.confirm_page(&page, &mut batch_size).await? {
                        self.check_coverage()?;
                        return Ok(SearchResponse { hits, ..response });
                    }
                    self.repeat_count += 1;
                }
            }
        }
    }

    /// Removes the parts, and returns them with the queries for `window`.
    fn change_window(&mut self, window: usize) -> Vec<Part> {
        self.queries.set_window(window);
        self.parts
            .drain(..)
            .map(|part| Part {
                query: self.queries.build_query(self.routes.shard_map.compute_share(&self.span, &part.shards)),
                ..part
            })
            .collect()
    }

    /// Returns the instant at which the current step gives up on the shards that have not answered. A partial search
    /// keeps some time for finishing without them.
    fn compute_step_deadline(&self) -> Instant {
        if !self.request.allow_partial {
            return self.deadline;
        }
        let now = self.coordinator.runtime.now();
        now + (self.deadline - now) * 2 / 3
    }

    /// Raises the minimum index of `shards` to their read index. Returns those that have no leader with a majority.
    /// A search that would fail without them waits for nodes that are silent but still connected, as after a short pause.
    async fn require_read_indexes(&mut self, shards: &[ShardId]) -> Result<Vec<ShardId>> {
        let runtime = &self.coordinator.runtime;
        let mut leaderless_shards = self.try_require_read_indexes(shards).await?;
        // A node may resume between an attempt and the check, so one more attempt follows the last check.
        let mut has_silent_node = true;
        let mut backoff = SILENT_NODE_RETRY_INTERVAL;
        while has_silent_node && runtime.now() < self.deadline {
            let required_shards = Vec::from_iter(leaderless_shards.iter().filter(|&&shard| !self.is_optional(shard)));
            if required_shards.is_empty() {
                break;
            }
            has_silent_node = required_shards
                .into_iter()
                .any(|&shard| self.coordinator.has_silent_node(self.routes.get_group(shard), Duration::MAX));
            if has_silent_node {
                runtime.clock.sleep_until(self.deadline.min(runtime.now() + backoff)).await;
                backoff = self.coordinator.retry_budget.compute_next_backoff(backoff, SILENT_NODE_RETRY_INTERVAL);
            }
            leaderless_shards = self.try_require_read_indexes(&leaderless_shards).await?;
        }
        Ok(leaderless_shards)
    }

    /// Makes one attempt of [`Self::require_read_indexes`].
    async fn try_require_read_indexes(&mut self, shards: &[ShardId]) -> Result<Vec<ShardId>> {
        let indexes = self.coordinator.get_read_indexes(self.routes, shards, self.compute_step_deadline()).await?;
        let mut leaderless_shards = Vec::new();
        for (&shard, index) in shards.iter().zip(indexes) {
            match index {
                Some(index) => {
                    self.require_index(shard, index);
                    self.current_shards.insert(shard);
                }
                None => leaderless_shards.push(shard),
            }
        }
        Ok(leaderless_shards)
    }

    /// Raises a shard's minimum index, and discards its part if the view is older.
    fn require_index(&mut self, shard: ShardId, index: LogIndex) {
        let minimum = self.minimum_indexes.entry((shard, NO_LEADERSHIP)).or_default();
        *minimum = index.max(*minimum);
        self.parts.retain(|part| part.get_position(shard).is_none_or(|position| position >= index));
    }

    fn record_failure(&mut self, shard: ShardId, node: NodeId, omission: Omission) {
        let failures = self.failures.entry(shard).or_default();
        failures.nodes.push(node);
        failures.is_lagging |= omission == Omission::Lagging;
    }

    /// Reports a search as refused if it has spent its time on overloaded nodes, and the missing shards have no dead one.
    fn attribute_to_overload(&self, error: Error) -> Error {
        let is_alive = |&node: &NodeId| self.coordinator.cluster.is_node_alive(node);
        let has_live_nodes = |&shard: &ShardId| self.routes.get_group(shard).get_placement().nodes.iter().all(is_alive);
        if self.was_refused
            && error.code == ErrorCode::ShardsUnreachable
            && error.unreachable_shards.iter().all(has_live_nodes)
        {
            return Error::new(ErrorCode::Overloaded, "the search has waited for overloaded nodes until its deadline");
        }
        error
    }

    fn has_token(&self, shard: ShardId) -> bool {
        self.request.tokens.iter().any(|token| token.shard == shard)
    }

    /// Whether the search may succeed without `shard`.
    fn is_optional(&self, shard: ShardId) -> bool {
        self.request.allow_partial && !self.has_token(shard)
    }

    /// Leaves `shards` out of the search, or fails it if one of them is not optional.
    fn abandon_shards(&mut self, shards: Vec<ShardId>) -> Result<()> {
        let required: Vec<_> = shards.iter().copied().filter(|&shard| !self.is_optional(shard)).collect();
        self.parts.retain(|part| shards.iter().all(|&shard| part.get_position(shard).is_none()));
        self.abandoned_shards.extend(shards);
        if required.is_empty() {
            return Ok(());
        }
        let is_behind_token =
            |&shard: &ShardId| self.has_token(shard) && self.failures.get(&shard).is_some_and(|found| found.is_lagging);
        Err(if required.iter().all(is_behind_token) {
            self.routes.create_shard_error(ErrorCode::TokenNotReached, required)
        } else {
            let shards = self.abandoned_shards.iter().copied().collect();
            self.routes.create_shard_error(ErrorCode::ShardsUnreachable, shards)
        })
    }

    /// Refuses a token whose recovery epoch its shard has not begun. The metadata may lag, so the leader decides.
    async fn check_future_epochs(&self) -> Result<()> {
        for token in &self.request.tokens {
            let epoch = get_epoch(token.index);
            if epoch == 0 || epoch <= self.routes.get_group(token.shard).get_placement().epoch {
                continue;
            }
            let indexes = self.coordinator.get_read_indexes(self.routes, &[token.shard], self.deadline).await?;
            if indexes[0].is_some_and(|index| get_epoch(index) < epoch) {
                let message = format!("`tokens` contains \"{token}\", which is from an unknown recovery epoch");
                return Err(Error::new(ErrorCode::InvalidToken, message));
            }
        }
        Ok(())
    }

    /// The searched nodes check the other tokens. They cannot tell these from a mere minimum index.
    fn check_tokens_without_leadership(&self) -> Result<()> {
        for token in self.request.tokens.iter().filter(|token| token.issuer == self.routes.id) {
            let last_index = self.parts.iter().find_map(|part| part.get_position(token.shard));
            if last_index.is_some_and(|last_index| !History::default().contains(token.index.into(), last_index)) {
                return Err(token.create_loss_error());
            }
        }
        Ok(())
    }

    /// Proves that each key of the span is in the range of exactly one searched or abandoned shard.
    fn check_coverage(&self) -> Result<()> {
        let shards = self.parts.iter().flat_map(|part| part.shards.iter()).chain(&self.abandoned_shards);
        self.routes.check_coverage(&self.span, shards.copied())
    }

    fn describe_coverage(&self, response: SearchResponse) -> SearchResponse {
        let positions = self.request.include_positions.then(|| list_positions(&self.parts));
        SearchResponse {
            total_shards: self.span.get_shards().len() as u32,
            unreachable_shards: self.abandoned_shards.iter().copied().collect(),
            positions,
            ..response
        }
    }
}

/// Returns the log index of each searched shard's view, in ascending shard order.
fn list_positions(parts: &[Part]) -> Vec<(ShardId, LogIndex)> {
    let mut positions: Vec<_> =
        parts.iter().flat_map(|part| part.shards.iter().copied().zip(part.views.positions.iter().copied())).collect();
    positions.sort_unstable();
    positions
}

/// Returns the index of the part that has `shard`, and that of the shard's view in it.
fn locate_shard(parts: &[Part], shard: ShardId) -> (usize, u32) {
    let locate = |(index, part): (usize, &Part)| Some((index, part.shards.binary_search(&shard).ok()? as u32));
    parts.iter().enumerate().find_map(locate).expect("the parts cover the shard")
}

impl Part {
    /// Returns the log index of the view of `shard`, if this part has one.
    fn get_position(&self, shard: ShardId) -> Option<LogIndex> {
        self.shards.binary_search(&shard).ok().map(|index| self.views.positions[index])
    }
}
