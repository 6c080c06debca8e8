//! Searches two tenants in the same views, under the sum of their statistics.
//!
//! Each tenant gets an ordinary search. The first pauses when it has its statistics, and the second runs meanwhile, so
//! that no posting list is looked up twice. See journal/design/shared-tenant.md.

use std::cell::RefCell;

use compact_str::CompactString;
use raftsearch_model::{Cursor, ID_PREFIXES};

use crate::search::StatisticsJoin;
use crate::{Candidate, Candidates, Query, RankingOptions, Result, Statistics, find_tie_end};

impl Query {
    /// Returns the query of each tenant, if this one has a [`RankingOptions::shared_tenant`].
    pub fn split_by_tenant(&self) -> Option<[Self; 2]> {
        let shared_tenant = self.options.as_ref()?.shared_tenant.as_ref()?;
        let mut own = self.clone();
        own.options.iter_mut().for_each(|options| options.shared_tenant = None);
        own.options.take_if(|options| **options == RankingOptions::default());
        let mut queries = [own.clone(), Self { tenant: shared_tenant.clone(), ..own }];
        queries[1].extension.iter_mut().for_each(|extension| extension.excluded_id = None);
        for (query, prefix) in queries.iter_mut().zip(ID_PREFIXES) {
            let after = query.extension.as_mut().and_then(|extension| extension.sort.as_mut()?.after.as_mut());
            after.into_iter().for_each(|after| remove_prefix(after, prefix));
        }
        Some(queries)
    }
}

/// Turns a position among qualified ids into one that the same documents of the tenant with `prefix` follow.
fn remove_prefix(cursor: &mut Cursor, prefix: &str) {
    let id = std::mem::take(&mut cursor.id);
    match id.strip_prefix(prefix) {
        Some(id) => cursor.id = id.to_owned(),
        // This is the least key after that of the cursor.
        None if id.as_str() > prefix => cursor.sort_key.push(0),
        None => {}
    }
}

/// Returns the candidates of both `queries` together, or `None` if `search` does for one of them.
pub(super) fn search_tenants(
    queries: &[Query; 2],
    search: impl Fn(&Query, Option<StatisticsJoin<'_>>) -> Result<Option<Candidates>>,
) -> Result<Option<Candidates>> {
    let shared_result = RefCell::new(None);
    let search_shared = |own: &Statistics| {
        let add_own = |shared: &Statistics| {
            let mut sum = own.clone();
            sum.add(shared);
            sum
        };
        let result = search(&queries[1], Some(&add_own));
        let sum = result.iter().flatten().next().map_or_else(|| own.clone(), |shared| add_own(&shared.statistics));
        shared_result.replace(Some(result));
        sum
    };
    let Some(own) = search(&queries[0], Some(&search_shared))? else { return Ok(None) };
    // A query that needs no statistics has not paused.
    let shared = shared_result.into_inner().unwrap_or_else(|| search(&queries[1], None))?;
    Ok(shared.map(|shared| merge_candidates(&queries[0], [own, shared])))
}

fn qualify_ids(candidates: &mut Candidates, prefix: &str) {
    let qualify = |id: &str| [prefix, id].into_iter().collect::<CompactString>();
    candidates.iterate_hits_mut().for_each(|hit| hit.id = qualify(&hit.id));
    if let Some(summary) = &mut candidates.summary {
        let neighbors = std::mem::take(&mut summary.neighbors);
        summary.neighbors = neighbors.into_iter().map(|(id, neighbor)| (qualify(&id), neighbor)).collect();
    }
}

fn count_kept_hits(query: &Query, hits: &[impl AsRef<Candidate>], limit: usize) -> usize {
    if query.fuses_ties() { find_tie_end(hits, limit, |hit| hit.as_ref().score) } else { limit }
}

fn merge_candidates(query: &Query, mut tenants: [Candidates; 2]) -> Candidates {
    tenants.iter_mut().zip(ID_PREFIXES).for_each(|(candidates, prefix)| qualify_ids(candidates, prefix));
    let [mut all, shared] = tenants;
    all.statistics.add(&shared.statistics);
    all.keyword.extend(shared.keyword);
    all.keyword.sort_by(|left, right| left.candidate.compare_rank(&right.candidate));
    let keyword_limit = query.keyword.as_ref().map_or(0, |keyword| keyword.limit);
    all.keyword.truncate(count_kept_hits(query, &all.keyword, keyword_limit));
    all.vector.extend(shared.vector);
    all.vector.sort_by(Candidate::compare_rank);
    let vector_limit = query.vector.as_ref().map_or(0, |vector| vector.limit);
    all.vector.truncate(count_kept_hits(query, &all.vector, vector_limit));
    if let (Some(summary), Some(shared)) = (&mut all.summary, shared.summary) {
        summary.match_count += shared.match_count;
        summary.facets.iter_mut().zip(&shared.facets).for_each(|(counts, shared)| counts.add_counts(shared));
        summary.sorted.extend(shared.sorted);
        summary.neighbors.extend(shared.neighbors);
    }
    all
}
