//! Writes, reads and searches.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use raftsearch_context::CollectionEntry;
use raftsearch_coordinator::StageRecorder;
use raftsearch_coordinator::{CollectionRoutes, RequestKey, is_fenced};
use raftsearch_model::{
    CollectionId, Consistency, Document, DocumentKey, Error, ErrorCode, Operation, Result, SearchRequest,
    SearchResponse, SearchStage, Token, WriteOptions, WriteResult, parse_write_name,
};
use raftsearch_shard::WriteOrigin;

use super::roles::check_search_role;
use super::splits::{has_unknown_shard, iter_expected_tokens};
use super::{Access, Context, depends_on_collection};
use crate::Node;

type Entry = std::sync::Arc<CollectionEntry>;

impl Node {
    /// Fails if a search, a read or a single write of `tenant` would now be refused as overloaded, so that the caller
    /// need not parse it.
    pub fn check_admission(&self, collection: &str, tenant: &str, access: Access) -> Result<()> {
        let Some(member) = self.0.member.get() else { return Ok(()) };
        member.admission.check_request(member.get_first_group(collection), tenant, access)
    }

    /// Commits one write.
    pub async fn write(&self, collection: &str, operation: Operation, options: WriteOptions) -> Result<WriteResult> {
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Write, options.timeout).await?;
        let mut permit = context.admit_request(collection, &operation.key.tenant).await?;
        let (operation, origin) = (&operation, &WriteOrigin::new(collection));
        let key = options.idempotency_key.as_deref().map(|text| RequestKey { text, origin });
        let write = |entry: Entry| async move {
            if has_unknown_shard(&entry.routes, iter_expected_tokens(std::slice::from_ref(operation))) {
                Box::pin(context.confirm_shard_map(&entry.routes)).await?;
            }
            let (routes, origin) = context.select_write_routes(collection, &entry.routes, key)?;
            let key = key.map(|key| RequestKey { origin: origin.as_ref().unwrap_or(key.origin), ..key });
            let result = member.coordinator.write(&routes, operation.clone(), key, deadline).await;
            result.map_err(|error| {
                check_operation(collection, &routes, operation)
                    .err()
                    .filter(|it| it.code == error.code)
                    .unwrap_or(error)
            })
        };
        let write = context.run_on_collection(collection, |_| false, write);
        let result = context.await_write(&mut permit, collection, &operation.key, write).await;
        result.map_err(|error| context.report_error(&permit, collection, error))?
    }

    /// Commits many writes, and returns the result of each in order.
    pub async fn write_bulk(
        &self,
        collection: &str,
        operations: Vec<Operation>,
        options: WriteOptions,
    ) -> Result<Vec<Result<WriteResult>>> {
        self.write_lines(collection, &operations, &Vec::from_iter(0..operations.len()), options).await
    }

    /// Like [`Node::write_bulk`], for the `operations` at the ascending `line_numbers`. The others only identify the request,
    /// so that a retry may select different ones.
    ///
    /// Once a shard may have evaluated a line, the request stays in that collection, across its reindexes.
    pub async fn write_lines(
        &self,
        collection: &str,
        operations: &[Operation],
        line_numbers: &[usize],
        options: WriteOptions,
    ) -> Result<Vec<Result<WriteResult>>> {
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Write, options.timeout).await?;
        let permit = member.admission.admit_bulk_request()?;
        // Only a write with a key has the origin by which a shard refuses it after the end of its restore job.
        let restore_key = parse_write_name(collection).map(|_| member.runtime.random.generate_u64().to_string());
        let key = options.idempotency_key.as_deref().or(restore_key.as_deref());
        let origin = key.map(|text| WriteOrigin::from_bulk_request(collection, text, operations));
        let key = key.zip(origin.as_ref()).map(|(text, origin)| RequestKey { text, origin });
        // The results so far and their generation, once some lines are fenced and others may have been evaluated.
        let progress = &Mutex::new(None::<(CollectionId, Vec<Result<WriteResult>>)>);
        // A shard's own refusals hold whatever the state of the catalog.
        let has_local_refusal = &AtomicBool::new(false);
        let write = |entry: Entry| async move {
            if has_unknown_shard(&entry.routes, iter_expected_tokens(operations)) {
                Box::pin(context.confirm_shard_map(&entry.routes)).await?;
            }
            let (id, mut results) = progress.lock().clone().unwrap_or((entry.routes.id, Vec::new()));
            if id != entry.routes.id && entry.routes.generation.lineage.ancestors.iter().all(|it| it.id != id) {
                return Ok(fail_fenced_lines(results, &create_replacement_error(collection, &entry.routes)));
            }
            // A key stands for all lines of a shard, and makes repeating the applied ones harmless.
            let is_due = |&line: &usize| key.is_some() || results.get(line).is_none_or(is_fenced);
            let lines: Vec<_> = (0..line_numbers.len()).filter(is_due).collect();
            let due_numbers = Vec::from_iter(lines.iter().map(|&line| line_numbers[line]));
            let check = |operation: &Operation| {
                check_operation(collection, &entry.routes, operation)
                    .inspect_err(|_| has_local_refusal.store(true, Relaxed))
            };
            let (routes, origin) = context.select_write_routes(collection, &entry.routes, key)?;
            let key = key.map(|key| RequestKey { origin: origin.as_ref().unwrap_or(key.origin), ..key });
            let mut outcomes =
                member.coordinator.write_bulk(&routes, operations, &due_numbers, check, key, deadline).await;
            if routes.has_standby() {
                Box::pin(context.confirm_role_refusals(&routes, &mut outcomes)).await;
            }
            if results.is_empty() {
                results = outcomes;
            } else {
                for (line, outcome) in lines.into_iter().zip(outcomes) {
                    if outcome.is_ok() || results[line].as_ref().is_err_and(is_refusal) {
                        results[line] = outcome;
                    }
                }
            }
            match results.iter().find(|result| is_fenced(result)).cloned() {
                Some(fenced) => {
                    if results.iter().any(|result| is_evaluated(result) || is_unknown(result)) {
                        *progress.lock() = Some((id, results));
                    }
                    fenced.map(|_| Vec::new())
                }
                None => Ok(withhold_unconfirmed_errors(results)),
            }
        };
        let may_be_outdated = |results: &Vec<Result<WriteResult>>| {
            let has_no_effect = |error: &Error| depends_on_collection(error) || is_refusal(error);
            results.iter().all(|result| result.as_ref().is_err_and(has_no_effect))
                && (results.is_empty() || has_local_refusal.load(Relaxed))
        };
        let write = context.run_on_collection(collection, may_be_outdated, write);
        let is_needed = |routes: &CollectionRoutes, shard| {
            operations.iter().any(|it| routes.shard_map.find_shard(&it.key) == shard)
        };
        context
            .await_across_split(collection, is_needed, || drop(permit), write)
            .await
            .or_else(|error| progress.lock().take().map(|(_, results)| fail_fenced_lines(results, &error)).ok_or(error))
    }

    /// Reads a document linearizably.
    pub async fn get_document(&self, collection: &str, key: DocumentKey, timeout: Duration) -> Result<Document> {
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Read, timeout).await?;
        let mut permit = context.admit_request(collection, &key.tenant).await?;
        let key = &key;
        let read = |entry: Entry| async move {
            entry.routes.settings.check_key(key)?;
            entry.routes.check_role(Some(&key.tenant))?;
            member.coordinator.get_document(&entry.routes, key, deadline).await
        };
        let read = context.run_on_collection(collection, |_| false, read);
        let result = context
            .await_read(&mut permit, collection, |routes| vec![routes.shard_map.find_shard(key)], true, read)
            .await;
        result.map_err(|error| context.report_error(&permit, collection, error))
    }

    /// Like [`Node::get_document`], and also returns the position of the read.
    pub async fn get_document_and_token(
        &self,
        collection: &str,
        key: DocumentKey,
        timeout: Duration,
    ) -> Result<(Document, Token)> {
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Read, timeout).await?;
        let mut permit = context.admit_request(collection, &key.tenant).await?;
        let key = &key;
        let read = |entry: Entry| async move {
            entry.routes.settings.check_key(key)?;
            entry.routes.check_role(Some(&key.tenant))?;
            member.coordinator.get_document_and_token(&entry.routes, key, deadline).await
        };
        let read = context.run_on_collection(collection, |_| false, read);
        let result = context
            .await_read(&mut permit, collection, |routes| vec![routes.shard_map.find_shard(key)], true, read)
            .await;
        result.map_err(|error| context.report_error(&permit, collection, error))
    }

    /// Searches a collection.
    pub async fn search(&self, collection: &str, request: SearchRequest) -> Result<SearchResponse> {
        let context @ Context { member, deadline, .. } = self.begin_request(Access::Read, request.timeout).await?;
        let depends_on_version = request.may_have_text_conditions() || request.text_options.field_weights.is_some();
        if depends_on_version && member.may_have_missed_version() {
            Box::pin(context.confirm_cluster_version()).await?;
        }
        context.wait_for_text_settings(&request).await?;
        let mut permit = context.admit_request(collection, &request.tenant).await?;
        let request = &request;
        let search = |entry: Entry| async move {
            if has_unknown_shard(&entry.routes, &request.tokens) {
                Box::pin(context.confirm_shard_map(&entry.routes)).await?;
            }
            let converted = entry.routes.settings.convert_search(request)?;
            let request = converted.as_deref().unwrap_or(request);
            entry.routes.settings.check_search(request)?;
            check_search_role(&entry.routes, request)?;
            let weighted = entry.routes.settings.add_default_weights(request, member.catalog.get_cluster_version());
            let request = weighted.as_deref().unwrap_or(request);
            let result = member.coordinator.search(&entry.routes, request, deadline).await;
            // A search that has failed may wait for newer metadata, and then repeat.
            let response =
                result.inspect_err(|_| StageRecorder::enter_stage(&member.runtime, SearchStage::Admission))?;
            Ok(SearchResponse {
                unchecked_shards: entry.routes.get_translator().list_unchecked_shards(request),
                ..response
            })
        };
        let search = || context.run_on_collection(collection, |_| false, search);
        let list_shards = |routes: &CollectionRoutes| routes.find_search_span(request).get_shards().to_vec();
        let needs_majorities = !request.allow_partial && request.consistency != Consistency::Local;
        let search = context.search_with_current_settings(collection, request, search);
        let result = context.await_read(&mut permit, collection, list_shards, needs_majorities, search).await;
        permit.record_search(result.as_ref().err());
        result.map_err(|error| context.report_error(&permit, collection, error))
    }
}

/// Checks `operation` against the settings of `routes`, which have the name or alias `name`.
fn check_operation(name: &str, routes: &CollectionRoutes, operation: &Operation) -> Result<()> {
    routes.check_operation(operation).map_err(|error| match name == routes.name {
        true => error,
        false => Error::new(error.code, error.message + " (in the alias's current collection)")
            .with_reason(raftsearch_model::ErrorReason::AliasTarget),
    })
}

/// Returns the error of the remaining lines of a request whose `name` has passed to the collection of `routes`. Only a retry
/// through an alias gets the results of the other lines again, so only then is the error transient.
fn create_replacement_error(name: &str, routes: &CollectionRoutes) -> Error {
    if name == routes.name {
        let message = format!("collection \"{name}\" was dropped during the request; the write was not applied");
        return Error::new(ErrorCode::CollectionNotFound, message);
    }
    super::create_unavailable_error(Access::Write, &format!("alias \"{name}\" has moved during the request"))
}

/// Returns `results` with `error` for each fenced line.
fn fail_fenced_lines(mut results: Vec<Result<WriteResult>>, error: &Error) -> Vec<Result<WriteResult>> {
    results.iter_mut().filter(|result| is_fenced(result)).for_each(|result| *result = Err(error.clone()));
    withhold_unconfirmed_errors(results)
}

/// If no shard has evaluated a line and some have timed out, nothing confirms the settings by which the others are invalid.
/// They share that outcome, because a refusal would also stand for the later lines of their shards.
fn withhold_unconfirmed_errors(mut results: Vec<Result<WriteResult>>) -> Vec<Result<WriteResult>> {
    if !results.iter().any(is_evaluated) && results.iter().any(is_unknown) {
        let errors = results.iter_mut().filter_map(|result| result.as_mut().err());
        for error in errors.filter(|error| error.code == ErrorCode::InvalidRequest) {
            let message = format!("the node cannot confirm that the line is invalid ({error}); it was not applied");
            *error = Error::new(ErrorCode::OutcomeUnknown, message);
        }
    }
    results
}

fn is_unknown(result: &Result<WriteResult>) -> bool {
    result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown)
}

fn is_evaluated(result: &Result<WriteResult>) -> bool {
    result.as_ref().err().is_none_or(|error| matches!(error.code, ErrorCode::VersionConflict | ErrorCode::NotFound))
}

/// Returns whether `error` says that no shard has evaluated the write.
fn is_refusal(error: &Error) -> bool {
    use ErrorCode::{CollectionNotFound, DiskFull, NoQuorum, Overloaded};
    matches!(error.code, CollectionNotFound | NoQuorum | Overloaded | DiskFull)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_failed_in_its_shard_confirms_the_invalid_ones() {
        use ErrorCode::{InvalidRequest, OutcomeUnknown, VersionConflict};
        for (other_code, expected_code) in [(VersionConflict, InvalidRequest), (OutcomeUnknown, OutcomeUnknown)] {
            let results = [InvalidRequest, other_code, OutcomeUnknown].map(|code| Err(Error::new(code, "")));
            assert_eq!(withhold_unconfirmed_errors(results.into()).remove(0).unwrap_err().code, expected_code);
        }
    }
}
