//! Deletes the documents that match a query.
//!
//! The query is expanded to keys here, page by page, so the log holds only ordinary deletes: hit validation, tokens and
//! deduplication need no special case, and no entry makes a replica scan its documents.

use raftsearch_model::limits::MAX_RESULT_WINDOW;
use raftsearch_model::{
    Change, Consistency, Deletion, Error, ErrorCode, Operation, Result, SearchRequest, Token, WriteEffect,
};
use raftsearch_runtime::Instant;

use crate::{CollectionRoutes, Coordinator};

impl Coordinator {
    /// Deletes every document that matches the tenant, text and filter of `selection` throughout the call. A document
    /// is deleted only at a version that matches. After an error, repeating the call continues the deletion.
    pub async fn delete_by_query(
        &self,
        routes: &CollectionRoutes,
        selection: &SearchRequest,
        deadline: Instant,
    ) -> Result<Deletion> {
        let mut request = SearchRequest {
            limit: MAX_RESULT_WINDOW,
            sort: Some(Vec::new()),
            consistency: Consistency::Linearizable,
            include_positions: true,
            include_fields: Some(Vec::new()),
            ..selection.clone()
        };
        let mut deleted_count = 0;
        let mut has_written = false;
        loop {
            let response = self.search(routes, &request, deadline).await;
            let mut response =
                response.map_err(|error| if has_written { describe_failure(deleted_count, &error) } else { error })?;
            let Some(last_cursor) = response.hits.last_mut().map(|hit| hit.cursor.take()) else {
                let positions = response.positions.into_iter().flatten();
                let tokens = positions.map(|(shard, index)| Token { collection: routes.id, shard, index }).collect();
                return Ok(Deletion { deleted_count, tokens });
            };
            let deletes = response.hits.into_iter().map(|hit| {
                Ok(Operation { key: hit.document.key, change: Change::Delete, if_version: Some(hit.document.version) })
            });
            has_written = true;
            let results = self.write_bulk(routes, deletes.collect(), None, deadline).await;
            deleted_count +=
                results.iter().flatten().filter(|result| result.effect == WriteEffect::Deleted).count() as u64;
            let mut errors = results.iter().filter_map(|result| result.as_ref().err()).peekable();
            // A document that changed since the search may still match, so its page is searched again.
            if errors.peek().is_none() {
                request.search_after = last_cursor;
            }
            if let Some(error) = errors.find(|error| error.code != ErrorCode::VersionConflict) {
                return Err(describe_failure(deleted_count, error));
            }
        }
    }
}

/// Any other code would claim that nothing was applied.
fn describe_failure(deleted_count: u64, cause: &Error) -> Error {
    let message =
        format!("the deletion stopped after at least {deleted_count} documents, and a retry continues it: {cause}");
    Error::new(ErrorCode::OutcomeUnknown, message)
}
