//! Deletes the documents that match a query.
//!
//! The query is expanded to keys here, page by page, so the log holds only ordinary deletes: hit validation, tokens and
//! deduplication need no special case, and no entry makes a replica scan its documents.

mod text;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use raftsearch_model::limits::MAX_RESULT_WINDOW;
use raftsearch_model::{
    Change, Consistency, Deletion, DeletionPreview, DeletionRequest, Error, ErrorCode, Filter, NegationProbe,
    Operation, Result, SearchRequest, Token, WriteEffect,
};
use raftsearch_runtime::Instant;

use crate::search::SearchResources;
use crate::{CollectionRoutes, Coordinator};

/// The ids that a dry run returns.
const SAMPLE_ID_COUNT: usize = 10;

/// What the calls for one deletion have done. A reindex may end one of them, and the next continues on the new shards.
#[derive(Default)]
pub struct DeletionProgress {
    deleted_count: AtomicU64,
    has_written: AtomicBool,
}

impl DeletionProgress {
    /// Returns the error of the deletion that ends with `cause`. After a write, any other code would claim that nothing
    /// was applied.
    pub fn describe_failure(&self, cause: Error) -> Error {
        if !self.has_written.load(Ordering::Relaxed) {
            return cause;
        }
        let deleted_count = self.deleted_count.load(Ordering::Relaxed);
        let message =
            format!("the deletion stopped after at least {deleted_count} documents, and a retry continues it: {cause}");
        Error::new(ErrorCode::OutcomeUnknown, message)
    }
}

impl Coordinator {
    /// Deletes every document that matches the tenant, text and filter of the selection throughout the call. A document
    /// is deleted only at a version that matches. After an error, repeating the call continues the deletion. Pass
    /// the last error through [`DeletionProgress::describe_failure`].
    pub async fn delete_by_query(
        &self,
        routes: &CollectionRoutes,
        DeletionRequest { selection, is_dry_run }: &DeletionRequest,
        progress: &DeletionProgress,
        deadline: Instant,
    ) -> Result<Deletion> {
        let version = self.get_cluster_version();
        let text = text::parse_selection(&SearchResources::new(self, routes, selection, deadline), routes).await?;
        let mut request = SearchRequest {
            filter: selection.filter.as_ref().map(|filter| self.resolve_filter(filter, version)).transpose()?,
            limit: MAX_RESULT_WINDOW,
            sort: Some(Vec::new()),
            consistency: Consistency::Linearizable,
            include_positions: true,
            include_fields: Some(if text.is_some() {
                vec!["text".into(), "metadata.language".into()]
            } else {
                Vec::new()
            }),
            text: None,
            ..selection.clone()
        };
        let mut probes = request.filter.as_ref().map_or(Ok(Vec::new()), Filter::plan_negation_probes)?;
        let mut preview = is_dry_run.then(DeletionPreview::default);
        if progress.has_written.load(Ordering::Relaxed) {
            probes.clear();
        }
        loop {
            let query = text.as_ref().and_then(|text| text.candidate_query.clone());
            let response = self.find_candidates(routes, &request, query, deadline).await;
            if request.limit > 1 && response.as_ref().is_err_and(|error| error.code == ErrorCode::TooLarge) {
                request.limit = request.limit.div_ceil(8);
                continue;
            }
            let mut response = response?;
            let Some(last_cursor) = response.hits.last_mut().map(|hit| hit.cursor.take()) else {
                let positions = response.positions.into_iter().flatten();
                let tokens = positions.map(|(shard, index)| Token { collection: routes.id, shard, index }).collect();
                return Ok(Deletion { deleted_count: progress.deleted_count.load(Ordering::Relaxed), preview, tokens });
            };
            if let Some(text) = &text {
                let resources = SearchResources::new(self, routes, &request, deadline);
                response.hits = text::retain_matches(&resources, text.clone(), response.hits).await?;
            }
            if response.hits.is_empty() {
                request.search_after = last_cursor;
                continue;
            }
            // A deletion that finds nothing is not probed, so that repeating a finished one succeeds.
            self.check_negations(routes, &request.tenant, std::mem::take(&mut probes), deadline).await?;
            if let Some(DeletionPreview { matched_count, sample_ids }) = &mut preview {
                *matched_count += response.hits.len() as u64;
                let ids = response.hits.into_iter().map(|hit| hit.document.key.id);
                sample_ids.extend(ids.take(SAMPLE_ID_COUNT - sample_ids.len()));
                request.search_after = last_cursor;
                continue;
            }
            let deletes = response.hits.into_iter().map(|hit| Operation {
                key: hit.document.key,
                change: Change::Delete,
                if_version: Some(hit.document.version),
            });
            let deletes = Vec::from_iter(deletes);
            progress.has_written.store(true, Ordering::Relaxed);
            let results = self.write_bulk(routes, &Vec::from_iter(&deletes), |_| Ok(()), None, deadline).await;
            let deleted_count = results.iter().flatten().filter(|result| result.effect == WriteEffect::Deleted).count();
            progress.deleted_count.fetch_add(deleted_count as u64, Ordering::Relaxed);
            let mut errors = results.iter().filter_map(|result| result.as_ref().err()).peekable();
            // A document that changed since the search may still match, so its page is searched again.
            if errors.peek().is_none() {
                request.search_after = last_cursor;
            }
            if let Some(error) = errors.find(|error| error.code != ErrorCode::VersionConflict) {
                return Err(error.clone());
            }
        }
    }

    async fn check_negations(
        &self,
        routes: &CollectionRoutes,
        tenant: &str,
        probes: Vec<NegationProbe>,
        deadline: Instant,
    ) -> Result<()> {
        for NegationProbe { filter, error } in probes {
            let request = SearchRequest {
                tenant: tenant.into(),
                filter: Some(filter),
                limit: 0,
                track_total_hits: true,
                consistency: Consistency::Linearizable,
                ..SearchRequest::default()
            };
            if self.coordinate_search(routes, &request, None, deadline).await?.total_hits == Some(0) {
                return Err(error);
            }
        }
        Ok(())
    }
}
