//! Searches many local shards at once.

use std::time::Duration;

use metrics::{Counter, counter};
use raftsearch_admission::{Scheduler, Slot};
use raftsearch_coordinator::ViewSet;
use raftsearch_coordinator::protocol::{Omission, Pin, PinnedViews, Response, SearchCall, SearchReply};
use raftsearch_index::{Candidates, CombinedIndex, IndexError, Query, SearchPlan};
use raftsearch_model::{LogIndex, ShardId};
use raftsearch_runtime::{Instant, Pool, Runtime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::confirm::cast_early_vote;
use super::views::{Omissions, take_views};
use super::{DroppedError, Origin, Service};
use crate::catalog::LocalReplicas;

/// A search whose [`estimate_cost`] is higher, which is about 2 ms, leaves the workers that serve connections.
const MAX_INLINE_COST: u64 = 8_000_000;
/// The cost of selecting one candidate, in rows scanned.
const CANDIDATE_COST: u64 = 1000;
/// The cost of one row for each pattern or facet of a search with an extension, which prunes nothing.
const EXHAUSTIVE_ROW_COST: u64 = 100;
/// The dimensions that an exact comparison handles in the time of one quantized row.
const EXACT_DIMENSIONS_PER_UNIT: u64 = 2;

/// The waits beyond which cheap and costly searches are refused.
const MAX_INLINE_WAIT: Duration = Duration::from_millis(50);
const MAX_OFFLOADED_WAIT: Duration = Duration::from_millis(500);
/// The cheap searches that may always wait.
const MIN_REFUSING_INLINE_LENGTH: usize = 256;

/// Costly searches have slots of their own, so that they never hold up the cheap ones.
pub(super) struct SearchQueues {
    inline: Scheduler,
    offloaded: Scheduler,
    refusals: Counter,
}

impl SearchQueues {
    pub fn new(runtime: &Runtime) -> Self {
        let core_count = runtime.tasks.get_parallelism();
        Self {
            inline: Scheduler::new(core_count, MAX_INLINE_WAIT, MIN_REFUSING_INLINE_LENGTH),
            offloaded: Scheduler::new(core_count, MAX_OFFLOADED_WAIT, 0),
            refusals: counter!("raftsearch_admission_refusals_total", "kind" => "search"),
        }
    }
}

/// Why a node has no candidates.
enum SearchError {
    Dropped,
    /// The search was refused, or its deadline passed while it waited.
    Overloaded,
    Index(IndexError),
}

impl Service {
    pub(super) async fn search_shards(
        &self,
        call: SearchCall,
        origin: Origin,
        deadline: Instant,
    ) -> Result<Response, DroppedError> {
        self.multiraft.record_read();
        let replicas = self.get_replicas(call.collection)?;
        self.wait_for_indexes(&replicas, &call).await;
        let (views, omissions, Findings { positions, candidates }) =
            match self.schedule_search(&replicas, &call, deadline).await {
                Ok(found) => found,
                Err(SearchError::Dropped) => return Err(DroppedError),
                Err(SearchError::Overloaded) => {
                    self.search_queues.refusals.increment(1);
                    return Ok(Response::Overloaded);
                }
                Err(SearchError::Index(error)) => {
                    report_search_error(&replicas, &call, &error);
                    let omissions = call.shards.iter().map(|&shard| (shard, Omission::Unavailable));
                    (PinnedViews::default(), omissions.collect(), Findings::default())
                }
            };
        let mut votes = Vec::new();
        if call.is_validated && origin == Origin::Remote {
            let shards = list_searched_shards(&call, &omissions).zip(&positions);
            votes.extend(shards.map(|(shard, &position)| cast_early_vote(replicas.find_replica(shard)?, position)));
        }
        let pin = match origin {
            Origin::Local => Pin::Local(views),
            Origin::Remote => self.pins.insert(views, self.runtime.now(), deadline),
        };
        Ok(Response::Search(SearchReply { omissions, positions, votes, pin, candidates }))
    }

    /// Takes the views only when the search has its turn, so that its hits are as fresh as they can be.
    async fn schedule_search(
        &self,
        replicas: &LocalReplicas,
        call: &SearchCall,
        deadline: Instant,
    ) -> Result<(PinnedViews, Omissions, Findings), SearchError> {
        let slot = self.acquire_slot(&self.search_queues.inline, call, deadline).await?;
        // Everything else goes first, so that a backlog forms in the scheduler and not in the sockets.
        self.runtime.tasks.yield_to_io().await;
        let (views, omissions) = match call.pin.as_ref().and_then(|pin| self.pins.get_views(pin)) {
            Some(views) => (views, Vec::new()),
            None => take_views(replicas, call).map_err(|DroppedError| SearchError::Dropped)?,
        };
        let mut findings = run_search(replicas.combined.as_deref(), &views, call, &omissions, MAX_INLINE_COST);
        drop(slot);
        if matches!(findings, Ok(None)) {
            let _slot = self.acquire_slot(&self.search_queues.offloaded, call, deadline).await?;
            let (views, call, omissions) = (views.clone(), call.clone(), omissions.clone());
            let combined = replicas.combined.clone();
            let job = self.runtime.run_blocking(Pool::Compute, move || {
                run_search(combined.as_deref(), &views, &call, &omissions, u64::MAX)
            });
            findings = job.await;
        }
        Ok((views, omissions, findings.map_err(SearchError::Index)?.unwrap_or_default()))
    }

    async fn acquire_slot<'a>(
        &self,
        scheduler: &'a Scheduler,
        call: &SearchCall,
        deadline: Instant,
    ) -> Result<Slot<'a>, SearchError> {
        let tenant = xxh3_64_with_seed(call.query.tenant.as_bytes(), call.collection);
        let now = self.runtime.now();
        // The wait ends before the deadline, so that the client learns of the overload and not of unreachable shards.
        let slot = self.runtime.timeout_at(now + (deadline - now) * 2 / 3, scheduler.acquire_slot(tenant, now)).await;
        slot.ok().and_then(Result::ok).filter(|_| self.runtime.now() < deadline).ok_or(SearchError::Overloaded)
    }

    async fn wait_for_indexes(&self, replicas: &LocalReplicas, call: &SearchCall) {
        let wait = async {
            for &(shard, index) in &call.minimum_indexes {
                if let Some(replica) = replicas.find_replica(shard).filter(|replica| replica.is_ready()) {
                    // A replica that closes meanwhile is left out when the views are taken.
                    replica.handle.wait_until_applied(index).await.ok();
                }
            }
        };
        self.runtime.timeout_at(self.runtime.now() + Duration::from_millis(call.wait_ms.into()), wait).await.ok();
    }
}

/// What a node found in the shards that it did not omit.
#[derive(Default)]
struct Findings {
    positions: Vec<LogIndex>,
    candidates: Candidates,
}

fn list_searched_shards(call: &SearchCall, omissions: &Omissions) -> impl Iterator<Item = ShardId> {
    call.shards.iter().copied().filter(|shard| omissions.binary_search_by_key(shard, |&(shard, _)| shard).is_err())
}

/// Returns `None` without searching if the search would cost more than `max_cost`.
fn run_search(
    combined: Option<&CombinedIndex>,
    views: &ViewSet,
    call: &SearchCall,
    omissions: &Omissions,
    max_cost: u64,
) -> Result<Option<Findings>, IndexError> {
    let count = call.shards.len();
    let mut columns = (Vec::with_capacity(count), (Vec::with_capacity(count), Vec::with_capacity(count)));
    columns.extend(list_searched_shards(call, omissions).filter_map(|shard| Some((shard, views.get_view(shard)?))));
    let (shards, (positions, views)) = columns;
    // A node that does not know the collection has no view.
    let Some(combined) = combined else { return Ok(Some(Findings::default())) };
    let is_admitted = |row_count| estimate_cost(&call.query, row_count) <= max_cost;
    let candidates = combined.search_views(&shards, &views, &call.query, is_admitted)?;
    Ok(candidates.map(|candidates| Findings { positions, candidates }))
}

/// Returns the work of a search of `row_count` rows, in units of one quantized vector.
fn estimate_cost(query: &Query, row_count: u64) -> u64 {
    let keyword = query.keyword.as_ref().map(|keyword| (keyword.terms.len() as u64, keyword.limit));
    let vector = query.vector.as_ref().map(|vector| {
        (if vector.exact { vector.vector.len() as u64 / EXACT_DIMENSIONS_PER_UNIT } else { 1 }, vector.limit)
    });
    let extension = query.extension.as_ref().map(|extension| {
        let pattern_count = extension.text.as_ref().map_or(0, |text| text.patterns.len());
        let limit = extension.sort.as_ref().map_or(0, |sort| sort.limit);
        ((1 + pattern_count + extension.facet_keys.len()) as u64 * EXHAUSTIVE_ROW_COST, limit)
    });
    // These scan dictionaries or all tenants, whatever the row count.
    let scans_more_than_rows = query.extension.as_ref().is_some_and(|extension| {
        extension.tenants.is_some()
            || extension.text.iter().flat_map(|text| &text.patterns).any(|pattern| pattern.is_expanded())
    });
    if scans_more_than_rows {
        return u64::MAX;
    }
    keyword
        .into_iter()
        .chain(vector)
        .chain(extension)
        .map(|(row_cost, limit)| row_count * row_cost + limit as u64 * CANDIDATE_COST)
        .sum()
}

/// Finds the replicas that made a search fail, by searching each alone.
fn report_search_error(replicas: &LocalReplicas, call: &SearchCall, error: &IndexError) {
    tracing::error!("a search failed: {error}");
    for replica in call.shards.iter().filter_map(|&shard| replicas.find_replica(shard)) {
        let view = replica.reader.get_view();
        if let Err(error) = SearchPlan::new(&[&view], &call.query).and_then(SearchPlan::execute) {
            replica.report_error(&error);
        }
    }
}
