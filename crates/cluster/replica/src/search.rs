//! Searches many local shards at once.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use raftsearch_admission::search_cost::*;
use raftsearch_admission::{ExecutionError, SearchPermit, StepKind};
use raftsearch_context::LocalReplicas;
use raftsearch_index::{Candidates, IndexError, Query, SearchPlan};
use raftsearch_model::{FormatVersion, LogIndex, Position, ShardId};
use raftsearch_protocol::{MinimumIndex, Omission, Pin, PinnedViews, Response, SearchCall, SearchReply, ViewSet};
use raftsearch_runtime::{Instant, Interruption, should_stop};
use tokio::sync::oneshot;

use super::confirm::cast_early_votes;
use super::metering::start_search_timer;
use super::pins::PinEntry;
use super::views::{Omissions, take_views};
use super::{DroppedError, Origin, Service, describe_execution_error};

/// Why a node has no candidates.
enum SearchError {
    Dropped,
    Execution(ExecutionError),
    /// A replica has failed, and has been reported.
    Index,
}

impl Service {
    pub(super) async fn search_shards(
        &self,
        call: SearchCall,
        origin: Origin,
        deadline: Instant,
    ) -> Result<Response, DroppedError> {
        // The caller may have missed the rise, for example if it is no member anymore. A list of tenants ranks nothing.
        let version = self.catalog.get_cluster_version().max(FormatVersion::OLDEST_SERVED);
        let lists_tenants = call.query.extension.as_ref().is_some_and(|extension| extension.tenants.is_some());
        if call.query.version < version && !lists_tenants {
            return Ok(Response::NeedsVersion(version));
        }
        self.multiraft.record_read();
        self.search_call_count.fetch_add(1, Ordering::Relaxed);
        let mut replicas = self.get_replicas(call.collection)?;
        if replicas.is_importing {
            replicas = Box::pin(self.wait_for_switch(call.collection, deadline)).await?;
        }
        self.wait_for_indexes(&replicas, &call).await;
        let (views, omissions, ShardResults { positions, mut candidates }) =
            match self.schedule_search(&replicas, &call, deadline).await {
                Ok(found) => found,
                Err(SearchError::Dropped) => return Err(DroppedError),
                Err(SearchError::Execution(error)) => return Ok(describe_execution_error(error)),

                Err(SearchError::Index) => {
                    let omissions = call.shards.iter().map(|&shard| (shard, Omission::Unavailable));
                    (PinnedViews::default(), omissions.collect(), ShardResults::default())
                }
            };
        let mut votes = Vec::new();
        if call.is_validated && origin == Origin::Remote {
            votes = cast_early_votes(&replicas, list_searched_shards(&call, &omissions), &positions, &mut candidates);
        }
        let pin = self.pin_views(call.collection, views, None, deadline);
        Ok(Response::Search(SearchReply { omissions, positions, votes, pin, candidates }))
    }

    fn pin_views(
        &self,
        collection: u64,
        views: PinnedViews,
        eviction_signal: Option<oneshot::Sender<()>>,
        deadline: Instant,
    ) -> Pin {
        let entry = PinEntry { collection, views, created_at: self.runtime.now(), _eviction_signal: eviction_signal };
        self.pins.insert(entry, deadline)
    }

    /// Takes the views only when the search has a slot, so that its hits are as fresh as they can be.
    async fn schedule_search(
        &self,
        replicas: &Arc<LocalReplicas>,
        call: &SearchCall,
        deadline: Instant,
    ) -> Result<(PinnedViews, Omissions, ShardResults), SearchError> {
        let runner = self.executor.create_runner(call.collection, &call.query.tenant, deadline);
        loop {
            let slot = runner.acquire_inline_slot().await;
            if slot.as_ref().map_or_else(|&error| error == ExecutionError::Overloaded, SearchPermit::has_met_backlog) {
                self.multiraft.record_read_backlog(self.runtime.now());
            }
            let slot = slot.map_err(SearchError::Execution)?;
            let (views, omissions) = match call.pin.as_ref().and_then(|pin| self.pins.get_views(pin)) {
                Some(views) => (views, Vec::new()),
                None => take_views(replicas, call).map_err(|DroppedError| SearchError::Dropped)?,
            };
            let search_inline = || {
                let _timer = start_search_timer(&self.runtime, replicas, &call.shards);
                run_search(replicas, &views, call, &omissions, MAX_INLINE_COST)
            };
            let (mut shard_results, kind) = match runner.try_inline(search_inline) {
                Err(Interruption::DiskRead) => (None, StepKind::DiskSearch),
                result => (result.unwrap_or(Ok(None))?, StepKind::Costly),
            };
            drop(slot);
            if shard_results.is_none() {
                shard_results =
                    Box::pin(self.offload_search(kind, replicas, &views, call, &omissions, deadline)).await?;
            }
            if let Some(shard_results) = shard_results {
                return Ok((views, omissions, shard_results));
            }
        }
    }

    /// Returns `None` if `views` are evicted before the search ends.
    async fn offload_search(
        &self,
        kind: StepKind,
        replicas: &Arc<LocalReplicas>,
        views: &PinnedViews,
        call: &SearchCall,
        omissions: &Omissions,
        deadline: Instant,
    ) -> Result<Option<ShardResults>, SearchError> {
        let runner = self.executor.create_runner(call.collection, &call.query.tenant, deadline);
        let (eviction_signal, eviction) = oneshot::channel();
        let _pin = self.pin_views(call.collection, views.clone(), Some(eviction_signal), deadline);
        let (replicas, views, call, omissions) = (replicas.clone(), views.clone(), call.clone(), omissions.clone());
        let runtime = self.runtime.clone();
        let search = runner.offload(kind, Some(0), move || {
            let _timer = start_search_timer(&runtime, &replicas, &call.shards);
            run_search(&replicas, &views, &call, &omissions, u64::MAX)
        });
        tokio::select! {
            biased;
            result = search => result.map_err(SearchError::Execution)?,
            _ = eviction => Ok(None),
        }
    }

    /// Returns whether `call` can start without waiting for a replica to apply a write.
    pub fn has_reached_indexes(&self, call: &SearchCall) -> bool {
        call.minimum_indexes.iter().all(|&MinimumIndex(shard, Position { index, .. })| {
            let replicas = self.get_replicas(call.collection).unwrap_or_default();
            replicas.find_replica(shard).is_none_or(|replica| replica.handle.get_applied_index() >= index)
        })
    }

    async fn wait_for_indexes(&self, replicas: &LocalReplicas, call: &SearchCall) {
        if call.minimum_indexes.is_empty() {
            return;
        }
        let wait = async {
            for &MinimumIndex(shard, Position { index, .. }) in &call.minimum_indexes {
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
struct ShardResults {
    positions: Vec<LogIndex>,
    candidates: Candidates,
}

fn list_searched_shards(call: &SearchCall, omissions: &Omissions) -> impl Iterator<Item = ShardId> {
    call.shards.iter().copied().filter(|shard| omissions.binary_search_by_key(shard, |&(shard, _)| shard).is_err())
}

/// Returns `None` without searching if the search would cost more than `max_cost`.
fn run_search(
    replicas: &LocalReplicas,
    views: &ViewSet,
    call: &SearchCall,
    omissions: &Omissions,
    max_cost: u64,
) -> Result<Option<ShardResults>, SearchError> {
    let count = call.shards.len();
    let mut columns = (Vec::with_capacity(count), (Vec::with_capacity(count), Vec::with_capacity(count)));
    columns.extend(list_searched_shards(call, omissions).filter_map(|shard| Some((shard, views.get_view(shard)?))));
    let (shards, (positions, views)) = columns;
    // A node that does not know the collection has no view.
    let Some(combined) = &replicas.combined else { return Ok(Some(ShardResults::default())) };
    let is_admitted = |row_count| estimate_cost(&call.query, row_count) <= max_cost;
    let candidates = combined.search_views(&shards, &views, &call.query, is_admitted).map_err(|error| {
        report_search_error(replicas, call, &error);
        SearchError::Index
    })?;
    Ok(candidates.map(|candidates| ShardResults { positions, candidates }))
}

/// Returns the work of a search of `row_count` rows, in units of one quantized vector.
fn estimate_cost(query: &Query, row_count: u64) -> u64 {
    let keyword = query.keyword.as_ref().map(|keyword| (keyword.terms.len() as u64, keyword.limit));
    let vector = query.vector.as_ref().map(|vector| {
        (if vector.exact { vector.vector.len() as u64 / EXACT_DIMENSIONS_PER_UNIT } else { 1 }, vector.limit)
    });
    let extension = query.extension.as_ref().map(|extension| {
        let collector_count = extension.facet_keys.len() + usize::from(extension.sort.is_some());
        let limit = extension.sort.as_ref().map_or(0, |sort| sort.limit);
        (collector_count as u64 * COLLECTED_ROW_COST, limit)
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
        .chain(query.options.as_ref().map(|options| (options.boosts.len() as u64, 0)))
        .chain([(query.iterate_text_conditions().count() as u64, 0)])
        .map(|(row_cost, limit)| row_count * row_cost + limit as u64 * CANDIDATE_COST)
        .sum()
}

/// Finds the replicas that made a search fail, by searching each alone. An interrupted search proves nothing.
fn report_search_error(replicas: &LocalReplicas, call: &SearchCall, error: &IndexError) {
    if should_stop(0) {
        return;
    }
    tracing::error!("a search failed: {error}");
    let queries = call.query.split_by_tenant().map_or_else(|| vec![Query::clone(&call.query)], Vec::from);
    for replica in call.shards.iter().filter_map(|&shard| replicas.find_replica(shard)) {
        let view = replica.reader.get_view();
        if let Err(error) = queries.iter().try_for_each(|query| SearchPlan::new(&[&view], query)?.execute().map(drop))
            && !should_stop(0)
        {
            replica.report_error(&error);
        }
    }
}
