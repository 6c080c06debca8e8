//! Keyed retries of requests from which release 0.1.0 accepted other operations than this release does.
//!
//! The operations that it accepted are sent only to a shard in which the idempotency key is in use. They then get their
//! first results or a conflict. Where no other write has shown that, a placeholder does, and otherwise takes the key, so
//! that a late attempt through 0.1.0 cannot contradict the refusal.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftsearch_coordinator::CollectionRoutes;
use raftsearch_model::{Error, ErrorCode, Operation, Result, ShardId, WriteOptions, WriteResult};
use raftsearch_shard::create_placeholder;

use super::Access;
use crate::Node;

fn is_conflict(result: &Result<WriteResult>) -> bool {
    result.as_ref().is_err_and(|error| error.code == ErrorCode::IdempotencyConflict)
}

fn is_outage<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded || error.code.get_http_status() >= 500)
}

impl Node {
    /// Returns false if release 0.1.0 cannot have applied a write with `options` to `collection`.
    pub fn may_repeat_version_1_write(&self, collection: &str, options: &WriteOptions) -> bool {
        options.idempotency_key.as_ref().is_some_and(|key| !key.starts_with(WriteOptions::TENANT_SCOPE_PREFIX))
            && (self.0.member.get().and_then(|member| member.catalog.find_by_name_or_alias(collection)))
                .is_none_or(|entry| entry.routes.generation.began_at_version_1)
    }

    /// Returns the routes of `collection`, if it exists and began at version 1.
    async fn find_version_1_routes(
        &self,
        collection: &str,
        options: &WriteOptions,
    ) -> Result<Option<Arc<CollectionRoutes>>> {
        let context = self.begin_request(Access::Write, options.timeout).await?;
        match context.run_on_collection(collection, |_| false, async |entry| Ok(entry.routes.clone())).await {
            result if is_outage(&result) => result.map(Some),
            result => Ok(result.ok().filter(|routes| routes.generation.began_at_version_1)),
        }
    }

    /// Returns the result that release 0.1.0 gave `operation`, or else `refusal`.
    pub async fn repeat_version_1_write(
        &self,
        collection: &str,
        operation: Operation,
        options: WriteOptions,
        refusal: Error,
    ) -> Result<WriteResult> {
        if !self.may_repeat_version_1_write(collection, &options)
            || self.find_version_1_routes(collection, &options).await?.is_none()
        {
            return Err(refusal);
        }
        let probe = self.write(collection, create_placeholder(&operation.key), options.clone()).await;
        let result = if is_conflict(&probe) { self.write(collection, operation, options).await } else { probe };
        if is_conflict(&result) || result.as_ref().is_err_and(|error| error.code == ErrorCode::InvalidRequest) {
            return Err(refusal);
        }
        result
    }

    /// Follows a [`Node::write_lines`] that gave `results` for `line_numbers`. Release 0.1.0 would have accepted the
    /// `operations` at the ascending `version_1_numbers`. Returns the results that change, by line number.
    pub async fn repeat_version_1_lines(
        &self,
        collection: &str,
        operations: &[Operation],
        (line_numbers, results): (&[usize], &[Result<WriteResult>]),
        version_1_numbers: &[usize],
        options: WriteOptions,
    ) -> Vec<(usize, Result<WriteResult>)> {
        let is_refused = |number: &&usize| line_numbers.binary_search(number).is_err();
        let refused_numbers = Vec::from_iter(version_1_numbers.iter().filter(is_refused));
        let may_differ = !refused_numbers.is_empty() || results.iter().any(is_conflict);
        if version_1_numbers.is_empty() || line_numbers == version_1_numbers || !may_differ {
            return Vec::new();
        }
        let routes = match self.find_version_1_routes(collection, &options).await {
            Ok(Some(routes)) => routes,
            Ok(None) => return Vec::new(),
            Err(error) => {
                let conflicts = line_numbers.iter().zip(results).filter(|(_, result)| is_conflict(result));
                let numbers = conflicts.map(|(number, _)| number).chain(refused_numbers);
                return numbers.map(|&number| (number, Err(error.clone()))).collect();
            }
        };
        let group_by_shard = |numbers: &[usize]| {
            let mut shards = BTreeMap::<ShardId, Vec<usize>>::new();
            for &number in numbers.iter().filter(|&&it| routes.settings.check_operation(&operations[it]).is_ok()) {
                shards.entry(operations[number].key.compute_shard(routes.settings.shards)).or_default().push(number);
            }
            shards
        };
        let write_lines = async |operations: &[Operation], numbers: &[usize]| {
            let result = self.write_lines(collection, operations, numbers, options.clone()).await;
            result.unwrap_or_else(|error| vec![Err(error); numbers.len()])
        };
        let (mut accepted_shards, mut changes) = (group_by_shard(line_numbers), Vec::new());
        for (shard, numbers) in group_by_shard(version_1_numbers) {
            let accepted = accepted_shards.remove(&shard).unwrap_or_default();
            let probe = match accepted.first() {
                _ if accepted == numbers => continue,
                Some(first) => results[line_numbers.partition_point(|number| number < first)].clone(),
                None => write_lines(&[create_placeholder(&operations[numbers[0]].key)], &[0]).await.remove(0),
            };
            if is_outage(&probe) {
                let refused = numbers.iter().filter(is_refused);
                changes.extend(refused.map(|&number| (number, probe.clone())));
            } else if is_conflict(&probe)
                && let earlier_results = write_lines(operations, &numbers).await
                && !is_conflict(&earlier_results[0])
            {
                let message =
                    "release 0.1.0 refused the line in the first request with this `Idempotency-Key`; use a new key";
                let refusal = match is_outage(&earlier_results[0]) {
                    true => earlier_results[0].clone(),
                    false => Err(Error::invalid_request(message)),
                };
                let unknown_lines = accepted.into_iter().filter(|number| numbers.binary_search(number).is_err());
                changes.extend(unknown_lines.map(|number| (number, refusal.clone())));
                changes.extend(numbers.into_iter().zip(earlier_results));
            }
        }
        changes
    }
}
