//! Searches many local shards at once.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use raftsearch_admission::search_cost::*;
use raftsearch_admission::{ExecutionError, SearchPermit, StepKind};
use raftsearch_context::LocalReplicas;
use raftsearch_index::{Candidates, IndexError, Query, SearchPlan};
use raftsearch_model::{FormatVersion, Position};
use raftsearch_protocol::{
    Answer, BatchCall, CallDurations, CallRequest, Failure, MinimumIndex, Omission, Pin, PinnedViews, Reply,
    SearchCall, SearchedViews,
};
use raftsearch_runtime::{Instant, Interruption, should_stop};
use tokio::sync::oneshot;

use super::confirm::cast_early_votes;
use super::metering::start_search_timer;
use super::pins::PinEntry;
use super::views::{SharedViews, TakenViews, take_views};
use super::{Origin, Service, convert_execution_error};

/// Where a call comes from, and when.
#[derive(Clone, Copy)]
pub struct CallContext {
    pub(crate) origin: Origin,
    pub(crate) arrival: Instant,
    pub(crate) deadline: Instant,
}

/// A search that continues on another thread.
pub(crate) struct CostlySearch {
    kind: StepKind,
    views: Arc<TakenViews>,
    /// That of the interrupted attempt.
    run_time: Duration,
}

/// How far a search has got without waiting.
pub(crate) enum Progress {
    Done(Reply),
    /// [`Service::search_shards`] continues it. Without a [`CostlySearch`], it has not started.
    Deferred(Option<CostlySearch>),
}

/// A replica has failed, and has been reported.
struct ReplicaError;

impl Service {
    /// Answers a call that is in no batch.
    pub async fn answer_call(&self, call: BatchCall, origin: Origin) -> Reply {
        let context = self.create_context(origin, call.deadline);
        match call.request {
            CallRequest::Search(call) => {
                self.record_search_calls(1);
                self.search_shards(&call, context, None).await
            }
            CallRequest::Confirm(call) => self.confirm_hits(call, context).await,
        }
    }

    /// Returns the context of a call that arrives now.
    pub fn create_context(&self, origin: Origin, deadline: Instant) -> CallContext {
        CallContext { origin, arrival: self.runtime.now(), deadline }
    }

    pub(crate) fn record_search_calls(&self, call_count: usize) {
        (0..call_count).for_each(|_| self.multiraft.record_read());
        self.search_call_count.fetch_add(call_count as u64, Ordering::Relaxed);
    }

    /// Tells the peers if the wait for `slot` shows a backlog.
    pub(crate) fn record_backlog<'a>(
        &self,
        slot: Result<SearchPermit<'a>, ExecutionError>,
    ) -> Result<SearchPermit<'a>, Failure> {
        if slot.as_ref().map_or_else(|&error| error == ExecutionError::Overloaded, SearchPermit::has_met_backlog) {
            self.multiraft.record_read_backlog(self.runtime.now());
        }
        slot.map_err(convert_execution_error)
    }

    pub(crate) fn create_reply(
        &self,
        mut result: Result<Answer, Failure>,
        context: CallContext,
        run_time: Duration,
    ) -> Reply {
        let now = self.runtime.now();
        // A peer still waits after the deadline only if this node's clock has jumped, which is no overload.
        if matches!(result, Err(Failure::Overloaded)) && context.origin == Origin::Remote && now >= context.deadline {
            result = Err(Failure::Lost);
        }
        Reply {
            result,
            durations: CallDurations { queue_time: (now - context.arrival).saturating_sub(run_time), run_time },
        }
    }

    /// Searches on the calling thread, which has a scheduler slot at `now`, unless `call` has to wait for anything.
    pub(crate) fn try_search(
        &self,
        call: &SearchCall,
        context: CallContext,
        shared_views: &SharedViews,
        now: Instant,
    ) -> Progress {
        let search = || {
            let replicas = self.find_searched_replicas(call)?;
            if now >= context.deadline {
                return Err(Failure::Overloaded);
            }
            let runner = self.executor.create_runner(call.collection, &call.query.tenant, context.deadline);
            if replicas.is_importing || !has_reached_indexes(&replicas, call) || runner.is_over_share() {
                return Ok(Progress::Deferred(None));
            }
            let views = match self.find_pinned_views(call, context) {
                Some(views) => views,
                None => shared_views.get_views(&replicas, call)?,
            };
            Ok(self.search_inline(&replicas, views, call, context, now))
        };
        search().unwrap_or_else(|failure| Progress::Done(self.create_reply(Err(failure), context, Duration::ZERO)))
    }

    /// Waits for whatever `call` needs. Takes the views only when it has a slot, so that its hits are as fresh as they can be.
    pub(crate) async fn search_shards(
        &self,
        call: &SearchCall,
        context: CallContext,
        mut costly_search: Option<CostlySearch>,
    ) -> Reply {
        let search = async {
            let mut replicas = self.find_searched_replicas(call)?;
            if replicas.is_importing && costly_search.is_none() {
                replicas = Box::pin(self.wait_for_switch(call.collection, context.deadline)).await?;
            }
            if costly_search.is_none() {
                self.wait_for_indexes(&replicas, call).await;
            }
            let runner = self.executor.create_runner(call.collection, &call.query.tenant, context.deadline);
            loop {
                if let Some(search) = costly_search.take()
                    && let Some(reply) = Box::pin(self.offload_search(search, &replicas, call, context)).await?
                {
                    return Ok(reply);
                }
                let _slot = self.record_backlog(runner.acquire_inline_slot().await)?;
                let now = self.runtime.now();
                let views = match self.find_pinned_views(call, context) {
                    Some(views) => views,
                    None => Arc::new(take_views(&replicas, call, context.deadline)?),
                };
                match self.search_inline(&replicas, views, call, context, now) {
                    Progress::Done(reply) => return Ok(reply),
                    Progress::Deferred(search) => costly_search = search,
                }
            }
        };
        search.await.unwrap_or_else(|failure| self.create_reply(Err(failure), context, Duration::ZERO))
    }

    fn find_searched_replicas(&self, call: &SearchCall) -> Result<Arc<LocalReplicas>, Failure> {
        // The caller may have missed the rise, for example if it is no member anymore. A list of tenants ranks nothing.
        let version = self.catalog.get_cluster_version().max(FormatVersion::OLDEST_SERVED);
        let lists_tenants = call.query.extension.as_ref().is_some_and(|extension| extension.tenants.is_some());
        if call.query.version < version && !lists_tenants {
            return Err(Failure::NeedsVersion(version));
        }
        Ok(self.get_replicas(call.collection)?)
    }

    fn find_pinned_views(&self, call: &SearchCall, context: CallContext) -> Option<Arc<TakenViews>> {
        let views = self.pins.get_views(call.pin.as_ref()?)?;
        Some(Arc::new(TakenViews::new(views, call, Vec::new(), context.deadline)))
    }

    fn search_inline(
        &self,
        replicas: &LocalReplicas,
        views: Arc<TakenViews>,
        call: &SearchCall,
        context: CallContext,
        start: Instant,
    ) -> Progress {
        let result =
            self.executor.create_runner(call.collection, &call.query.tenant, context.deadline).try_inline(|| {
                let _timer =
                    start_search_timer(&self.runtime, replicas, &call.shards, self.search_meter.sample_search(start));
                run_search(replicas, &views, call, MAX_INLINE_COST).transpose()
            });
        let run_time = self.runtime.now() - start;
        let kind = match result {
            Ok(Some(candidates)) => {
                let answer = self.create_answer(replicas, &views, call, context, candidates);
                return Progress::Done(self.create_reply(Ok(answer), context, run_time));
            }
            Err(Interruption::DiskRead) => StepKind::DiskSearch,
            Ok(None) | Err(_) => StepKind::Costly,
        };
        Progress::Deferred(Some(CostlySearch { kind, views, run_time }))
    }

    /// Returns `None` if the views are evicted before the search ends.
    async fn offload_search(
        &self,
        CostlySearch { kind, views, run_time }: CostlySearch,
        replicas: &Arc<LocalReplicas>,
        call: &SearchCall,
        context: CallContext,
    ) -> Result<Option<Reply>, Failure> {
        let runner = self.executor.create_runner(call.collection, &call.query.tenant, context.deadline);
        // The pin of shared views could be old enough for an eviction when the search ends.
        let views = Arc::new(TakenViews::new(views.set.clone(), call, views.omissions.clone(), context.deadline));
        let (eviction_signal, eviction) = oneshot::channel();
        let _pin = self.pin_views(call.collection, views.set.clone(), Some(eviction_signal), context.deadline);
        let inputs = (self.runtime.clone(), replicas.clone(), views.clone(), call.clone());
        let search = runner.offload(kind, Some(0), move || {
            let (runtime, replicas, views, call) = inputs;
            let (start, _timer) = (runtime.now(), start_search_timer(&runtime, &replicas, &call.shards, 1));
            (run_search(&replicas, &views, &call, u64::MAX).transpose(), runtime.now() - start)
        });
        let (candidates, offloaded_time) = tokio::select! {
            biased;
            result = search => result.map_err(convert_execution_error)?,
            _ = eviction => return Ok(None),
        };
        let answer = candidates.map(|candidates| self.create_answer(replicas, &views, call, context, candidates));
        Ok(answer.map(|answer| self.create_reply(Ok(answer), context, run_time + offloaded_time)))
    }

    /// Pins `views` unless another call has, and casts the votes that `candidates` may need.
    fn create_answer(
        &self,
        replicas: &LocalReplicas,
        views: &TakenViews,
        call: &SearchCall,
        context: CallContext,
        candidates: Result<Candidates, ReplicaError>,
    ) -> Answer {
        let Ok(mut candidates) = candidates else {
            let omissions = call.shards.iter().map(|&shard| (shard, Omission::Unavailable)).collect();
            let pin = self.pin_views(call.collection, PinnedViews::default(), None, context.deadline);
            let views = SearchedViews { omissions, positions: Vec::new(), votes: Vec::new(), pin };
            return Answer::Search(Arc::new(views), Candidates::default());
        };
        let searched = views.searched.get_or_init(|| {
            let positions = views.shards.iter().filter_map(|&shard| Some(views.set.get_view(shard)?.0)).collect();
            let vote_count = if call.is_validated && context.origin == Origin::Remote { views.shards.len() } else { 0 };
            let pin = self.pin_views(call.collection, views.set.clone(), None, views.deadline);
            let votes = vec![OnceLock::new(); vote_count];
            Arc::new(SearchedViews { omissions: views.omissions.clone(), positions, votes, pin })
        });
        cast_early_votes(replicas, &views.shards, searched, &mut candidates);
        Answer::Search(searched.clone(), candidates)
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

    /// Returns whether `call` can start without waiting for a replica to apply a write.
    pub fn has_reached_indexes(&self, call: &SearchCall) -> bool {
        has_reached_indexes(&self.get_replicas(call.collection).unwrap_or_default(), call)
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

fn has_reached_indexes(replicas: &LocalReplicas, call: &SearchCall) -> bool {
    call.minimum_indexes.iter().all(|&MinimumIndex(shard, Position { index, .. })| {
        replicas.find_replica(shard).is_none_or(|replica| replica.handle.get_applied_index() >= index)
    })
}

/// Returns `None` without searching if the search would cost more than `max_cost`.
fn run_search(
    replicas: &LocalReplicas,
    views: &TakenViews,
    call: &SearchCall,
    max_cost: u64,
) -> Result<Option<Candidates>, ReplicaError> {
    // A node that does not know the collection has no view.
    let Some(combined) = &replicas.combined else { return Ok(Some(Candidates::default())) };
    let mut searched_views = Vec::with_capacity(views.shards.len());
    searched_views.extend(views.shards.iter().filter_map(|&shard| Some(views.set.get_view(shard)?.1)));
    let is_admitted = |row_count| estimate_cost(&call.query, row_count) <= max_cost;
    combined.search_views(&views.shards, &searched_views, &call.query, is_admitted).map_err(|error| {
        report_search_error(replicas, call, &error);
        ReplicaError
    })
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
