//! Searches views through a combined index.

use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use raftsearch_blockfile::{Corruption, prefetch_lines};
use raftsearch_model::ShardId;
use raftsearch_runtime::{run_uninterrupted, should_stop};
use smallvec::SmallVec;

use super::shared_tenant::search_tenants;
use super::{CombinedIndex, CombinedView};
use crate::hashing::{HashedKey, HashedTenant};
use crate::search::{StatisticsJoin, needs_stored_text};
use crate::tenant_index::TenantTable;
use crate::{Candidates, Query, Result, RowAddress, SearchPlan, View};

/// A search follows no further shard after this many changes, and no shard that has more than four times as many.
const MAX_FOLLOWED_CHANGES: u64 = 64;
/// Changes that take longer, such as writes of huge documents, are left to the maintenance.
const MAX_FOLLOWING_COST_NS: usize = 2_000_000;
/// The index is used only if it answers for its shards divided by this, because it reads the masked rows as well.
const MIN_COVERAGE_DIVISOR: usize = 8;

impl CombinedIndex {
    /// Returns what a [`SearchPlan`] of `views` and `query` returns, or `None` if `is_admitted` refuses its
    /// [`SearchPlan::get_row_count`]. `shards` has the distinct shard of each view.
    ///
    /// A candidate's row may be [`RowAddress::UNKNOWN`], because few candidates are fetched.
    pub fn search_views(
        &self,
        shards: &[ShardId],
        views: &[&View],
        query: &Query,
        is_admitted: impl Fn(u64) -> bool,
    ) -> Result<Option<Candidates>> {
        match query.split_by_tenant() {
            Some(queries) => {
                search_tenants(&queries, |query, join| self.search_tenant(shards, views, query, join, &is_admitted))
            }
            None => self.search_tenant(shards, views, query, None, &is_admitted),
        }
    }

    fn search_tenant(
        &self,
        shards: &[ShardId],
        views: &[&View],
        query: &Query,
        join: Option<StatisticsJoin<'_>>,
        is_admitted: &impl Fn(u64) -> bool,
    ) -> Result<Option<Candidates>> {
        let (mut has_failed, tenant_indexes) = (false, self.tenant_indexes.published.load());
        let lists_tenants = query.extension.as_ref().is_some_and(|extension| extension.tenants.is_some());
        if views.len() > 1
            && self.settings.shards >= self.options.min_combined_shards
            && !lists_tenants
            && !needs_stored_text(views[0].analyzer, query)
        {
            self.search_count.fetch_add(1, Ordering::Relaxed);
            if let Some((combined, direct_indexes)) = self.catch_up(shards, views) {
                self.search_counters[usize::from(!direct_indexes.is_empty())].increment(1);
                match combined.search_views((shards, views), &direct_indexes, &tenant_indexes, query, join, is_admitted)
                {
                    Ok(candidates) => return Ok(candidates),
                    Err(error) if should_stop(0) => return Err(error),
                    Err(_) => has_failed = true,
                }
            }
        }
        let plan = SearchPlan::with_tenant_indexes(views, query, Some(&tenant_indexes))?;
        let candidates = is_admitted(plan.get_row_count()).then(|| plan.execute_with(join)).transpose()?;
        // Neither the query nor a shard has caused the failure.
        if has_failed && candidates.is_some() && !should_stop(0) {
            let error = Corruption::new("a search failed, but not on the shards themselves").into();
            self.discard_after_error(&mut self.follower.lock(), &error);
        }
        Ok(candidates)
    }

    /// Follows `views` as far as that is cheap. Returns the index's state and the indexes of the views that it does not
    /// answer for, unless it answers for too few.
    fn catch_up(&self, shards: &[ShardId], views: &[&View]) -> Option<(Arc<CombinedView>, Vec<usize>)> {
        let mut combined = self.published.load_full()?;
        views.iter().for_each(|&view| prefetch_lines(view, 1));
        let mut direct_indexes = combined.find_other_revisions(shards, views);
        if !direct_indexes.is_empty()
            && let Some(mut slot) = self.follower.try_lock()
        {
            self.update_follower(&mut slot, |follower| {
                let mut change_count = 0;
                for &index in &direct_indexes {
                    let (shard, view) = (shards[index], views[index]);
                    if change_count < MAX_FOLLOWED_CHANGES
                        && let Some(cost_ns) =
                            run_uninterrupted(|| follower.estimate_cost_ns(shard, view, 4 * MAX_FOLLOWED_CHANGES))?
                        && cost_ns <= MAX_FOLLOWING_COST_NS
                        && !should_stop(cost_ns)
                    {
                        change_count += run_uninterrupted(|| follower.follow_view(shard, view))?;
                    }
                }
                Ok(())
            });
            combined = self.published.load_full()?;
            drop(slot);
            direct_indexes = combined.find_other_revisions(shards, views);
        }
        let covered_count = views.len() - direct_indexes.len();
        (covered_count * MIN_COVERAGE_DIVISOR > combined.shard_count).then_some((combined, direct_indexes))
    }
}

impl CombinedView {
    /// Returns the indexes of the `views` whose revisions or bases this state does not hold.
    fn find_other_revisions(&self, shards: &[ShardId], views: &[&View]) -> Vec<usize> {
        (0..views.len())
            .filter(|&index| {
                let (shard, view) = (shards[index] as usize, views[index]);
                self.revisions[shard] != Some(view.revision) || !self.bases[shard].is_start_of(view)
            })
            .collect()
    }

    fn search_views(
        &self,
        (shards, views): (&[ShardId], &[&View]),
        direct_indexes: &[usize],
        tenant_indexes: &TenantTable,
        query: &Query,
        join: Option<StatisticsJoin<'_>>,
        is_admitted: &impl Fn(u64) -> bool,
    ) -> Result<Option<Candidates>> {
        // Each view that still has sources to search, and their number.
        let mut searched_views = SmallVec::<[_; 32]>::from_slice(&[(&*self.view, self.view.snapshots.len())]);
        let mut other_indexes = SmallVec::<[u32; 32]>::new();
        let mut remaining_indexes = direct_indexes.iter().peekable();
        for (index, (&shard, &view)) in shards.iter().zip(views).enumerate() {
            let source_count = match remaining_indexes.next_if_eq(&&index) {
                Some(_) => view.snapshots.len(),
                None => self.bases[shard as usize].count_segments(),
            };
            if source_count > 0 {
                other_indexes.push(index as u32);
                searched_views.push((view, source_count));
            }
        }
        let mut plan = SearchPlan::with_oldest_sources(&searched_views, query, Some(tenant_indexes))?;
        if !is_admitted(plan.get_row_count()) {
            return Ok(None);
        }
        let mut covered_shards = Vec::new();
        if views.len() - direct_indexes.len() < self.shard_count {
            covered_shards.resize(self.revisions.len(), false);
            shards.iter().for_each(|&shard| covered_shards[shard as usize] = true);
            direct_indexes.iter().for_each(|&index| covered_shards[shards[index] as usize] = false);
            plan.restrict_first_view(&self.shard_map, &covered_shards);
        }
        let mut candidates = plan.execute_with(join)?;

        let view_indexes = LazyCell::new(|| {
            let mut indexes = vec![None; self.revisions.len()];
            (0..).zip(shards).for_each(|(index, &shard)| indexes[shard as usize] = Some(index));
            indexes
        });
        let (tenant, router) = (HashedTenant::new(&query.tenant), self.shard_map.select_tenant(&query.tenant));
        for hit in candidates.iterate_hits_mut() {
            if let Some(index) = hit.view.checked_sub(1) {
                hit.view = other_indexes[index as usize];
                continue;
            }
            let shard = router.find_shard(HashedKey::new(tenant, &hit.id).hash);
            let create_error = || Corruption::new(format!("hit \"{}\" belongs to no searched shard", hit.id));
            (hit.view, hit.row) = (view_indexes[shard as usize].ok_or_else(create_error)?, RowAddress::UNKNOWN);
        }
        Ok(Some(candidates))
    }
}
