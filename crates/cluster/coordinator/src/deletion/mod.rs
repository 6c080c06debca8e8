//! Deletes the documents that match a query.
//!
//! The query is expanded to keys here, page by page, so the log holds only ordinary deletes: hit validation, tokens and
//! deduplication need no special case, and no entry makes a replica scan its documents.

mod guards;
mod memory;
mod scan;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use raftsearch_model::{
    Change, Deletion, DeletionPreview, DeletionRequest, Document, Error, ErrorCode, Operation, Result, Syntax,
    WriteEffect,
};
use raftsearch_runtime::Instant;

use self::scan::Selection;
use crate::search::TimeResolver;
use crate::{CollectionRoutes, Coordinator};

/// The ids that a dry run returns.
const SAMPLE_ID_COUNT: usize = 10;
/// The matches among which a refused deletion looks for a witness of an earlier attempt.
const MAX_WITNESS_LOOKUPS: usize = 128;

/// What the attempts of one deletion share through the metadata.
pub trait DeletionRecords: Sync {
    /// Runs between the search and the deletes of each page. Its error ends the deletion.
    fn confirm_page(&self) -> impl Future<Output = Result<()>> + Send;
    /// Records that the selection has passed the guard of its negations, and is about to delete `witness`.
    fn record_witness(&self, witness: &Document) -> impl Future<Output = Result<()>> + Send;
    /// Returns whether one of `documents` is recorded at its version.
    fn has_recorded_witness(&self, documents: &[Document]) -> impl Future<Output = Result<bool>> + Send;
}

/// What the calls for one deletion have done. A reindex may end one of them, and the next continues on the new shards.
#[derive(Default)]
pub struct DeletionProgress {
    deleted_count: AtomicU64,
    has_written: AtomicBool,
}

impl DeletionProgress {
    /// Returns the count of deleted documents, or `None` if no write was sent.
    pub fn get_deleted_count(&self) -> Option<u64> {
        self.has_written.load(Ordering::Relaxed).then(|| self.deleted_count.load(Ordering::Relaxed))
    }

    /// Returns the error of the deletion that ends with `cause`. After a write, any other code would claim that nothing
    /// was applied.
    pub fn describe_failure(&self, cause: Error) -> Error {
        let Some(deleted_count) = self.get_deleted_count() else { return cause };
        let cause = cause.to_string().replace("; the write was not applied", "");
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
        DeletionRequest { selection: request, is_dry_run }: &DeletionRequest,
        progress: &DeletionProgress,
        records: &impl DeletionRecords,
        deadline: Instant,
    ) -> Result<Deletion> {
        if request.text_options.syntax == Syntax::Query {
            return Err(Error::invalid_request(
                "`syntax` is \"query\", in which parentheses and colons of a text are ambiguous, so a deletion does not \
                 accept it; combine the conditions in `filter`, with `$text`",
            ));
        }
        let resolver = TimeResolver::new(self);
        let selection = Selection { coordinator: self, routes, request, resolver, deadline };
        let _reservation = selection.reserve_memory()?;
        let (mut scan, field_probes) = selection.scan_matches().await?;
        selection.check_year_bounds().await?;
        selection.check_wide_integers().await?;
        let witness_ids = selection.find_witnesses(field_probes).await?;
        let mut page = scan.read_page().await?;
        // A deletion that finds nothing is not refused, so that repeating a finished one succeeds.
        let is_guarded = !page.is_empty() && progress.get_deleted_count().is_none();
        let first_matches = &page[..page.len().min(MAX_WITNESS_LOOKUPS)];
        let witness_ids = match witness_ids {
            Err(error) if is_guarded && !records.has_recorded_witness(first_matches).await? => return Err(error),
            witness_ids => witness_ids.unwrap_or_default(),
        };
        let (mut preview, mut witnesses) = (is_dry_run.then(DeletionPreview::default), Vec::new());
        while !page.is_empty() || !witnesses.is_empty() {
            if let Some(DeletionPreview { matched_count, sample_ids, .. }) = &mut preview {
                *matched_count += page.len() as u64;
                sample_ids.extend(page.into_iter().map(|document| document.key.id));
                sample_ids.sort_unstable();
                sample_ids.truncate(SAMPLE_ID_COUNT);
            } else {
                // The witnesses go last, because without them the repeat of an interrupted deletion would be refused.
                if page.is_empty() {
                    page = std::mem::take(&mut witnesses);
                    // Several shards may apply only a part of this write.
                    if page.len() > 1 {
                        for witness in &page {
                            records.record_witness(witness).await?;
                        }
                    }
                } else {
                    witnesses.extend(page.extract_if(.., |document| witness_ids.contains(&document.key.id)));
                }
                records.confirm_page().await?;
                // A document that changed since the search may still match, so it is read again.
                scan.changed_ids.extend(self.delete_documents(routes, page, progress, deadline).await?);
            }
            page = scan.read_page().await?;
        }
        let undecided = request.matches_text().then_some(scan.undecided);
        let deleted_count = progress.get_deleted_count().unwrap_or(0);
        let tokens = self.issue_tokens(routes, scan.log_indexes, deadline).await?;
        Ok(Deletion { deleted_count, preview, undecided, tokens })
    }

    /// Deletes each of `documents` at its version. Returns the ids of those that have another version.
    async fn delete_documents(
        &self,
        routes: &CollectionRoutes,
        documents: Vec<Document>,
        progress: &DeletionProgress,
        deadline: Instant,
    ) -> Result<Vec<String>> {
        let create_delete =
            |Document { key, version, .. }| Operation { key, change: Change::Delete, if_version: Some(version.into()) };
        let deletes = Vec::from_iter(documents.into_iter().map(create_delete));
        progress.has_written.fetch_or(!deletes.is_empty(), Ordering::Relaxed);
        let results =
            self.write_bulk(routes, &deletes, &Vec::from_iter(0..deletes.len()), |_| Ok(()), None, deadline).await;
        let deleted_count = results.iter().flatten().filter(|result| result.effect == WriteEffect::Deleted).count();
        progress.deleted_count.fetch_add(deleted_count as u64, Ordering::Relaxed);
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        let failed_deletes = deletes.iter().zip(&results).filter(|(_, result)| result.is_err());
        match errors.find(|error| error.code != ErrorCode::VersionConflict) {
            Some(error) => Err(error.clone()),
            None => Ok(failed_deletes.map(|(delete, _)| delete.key.id.clone()).collect()),
        }
    }
}
