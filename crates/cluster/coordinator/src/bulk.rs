//! Bulk writes, which yield to searches.
//!
//! The lines of one shard are one log entry, unless the node's clients also read. They are then
//! committed in parts, one after another, because applying a large entry takes a core of each replica for too long.
//! A shard also ends an entry at a bound on its work, and the next part begins there.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use raftsearch_model::{Error, ErrorCode, Operation, Result, ShardId, WriteOptions, WriteResult};
use raftsearch_runtime::Instant;
use raftsearch_shard::{
    Idempotency, IdempotencyScope, MAX_ENTRY_WORK_BYTES, compute_fingerprint, count_work_bytes, create_placeholder,
};

use crate::{CollectionRoutes, Coordinator, LeaderFailure, RequestKey, is_fenced, is_lookup_outdated};

/// A bulk write up to this size is an application's edit and not a load.
const MAX_UNTHROTTLED_OPERATIONS: usize = 32;
/// These two decide where the parts begin. Changing them would make a retry across an upgrade apply lines twice.
const MIN_PART_OPERATIONS: usize = 32;
const MAX_PART_COUNT: usize = 32;
/// Deletions count as no work, but each replica decodes all of an entry's operations at once.
const MAX_ENTRY_OPERATIONS: usize = 32 << 10;
/// The work of an entry omits the names of the fields that its patches copy, which take up to 19 KiB for each document.
const MAX_PATCHED_DOCUMENTS: usize = 2048;
/// A request with less time may not have enough for one commit after another.
const MIN_SPLITTING_TIME: Duration = Duration::from_secs(2);

/// What the writes of one request to all shards share.
struct BulkWrite<'a> {
    coordinator: &'a Coordinator,
    routes: &'a CollectionRoutes,
    idempotency_key: Option<RequestKey<'a>>,
    is_throttled: bool,
    start: Instant,
    deadline: Instant,
}

impl Coordinator {
    /// Commits the `operations` at the ascending `line_numbers`, those of each shard in order, and returns their results in
    /// order. An operation that `check_operation` rejects gets that error.
    pub async fn write_bulk(
        &self,
        routes: &CollectionRoutes,
        operations: &[Operation],
        line_numbers: &[usize],
        check_operation: impl Fn(&Operation) -> Result<()>,
        idempotency_key: Option<RequestKey<'_>>,
        deadline: Instant,
    ) -> Vec<Result<WriteResult>> {
        let retired_routes = &routes.generation.retired_routes;
        if idempotency_key.is_none() || retired_routes.is_empty() {
            return self
                .write_lines(routes, operations, line_numbers, check_operation, idempotency_key, deadline)
                .await;
        }
        // The lines that no retired shard remembers go on to the next generation. They are the same in every attempt, as
        // their fingerprint has to be, unless a shard fails to answer.
        let mut results = vec![Err(routes.create_dropped_error()); line_numbers.len()];
        for generation in retired_routes.iter().map(AsRef::as_ref).chain([routes]) {
            let lines = Vec::from_iter((0..results.len()).filter(|&line| is_fenced(&results[line])));
            let remaining = Vec::from_iter(lines.iter().map(|&line| line_numbers[line]));
            let answers =
                self.write_lines(generation, operations, &remaining, &check_operation, idempotency_key, deadline).await;
            if answers.iter().any(is_lookup_outdated) {
                // The caller repeats the fenced lines with newer routes.
                lines
                    .into_iter()
                    .zip(answers)
                    .filter(|(_, it)| !is_lookup_outdated(it))
                    .for_each(|(line, it)| results[line] = it);
                break;
            }
            let is_outage = |error: &&Error| error.code == ErrorCode::Overloaded || error.code.get_http_status() >= 500;
            let outage = answers.iter().filter_map(|answer| answer.as_ref().err()).find(is_outage);
            let outage = outage.filter(|_| generation.generation.is_retired).cloned();
            for (line, answer) in lines.into_iter().zip(answers) {
                results[line] = outage.clone().filter(|_| is_fenced(&answer)).map_or(answer, Err);
            }
        }
        results
    }

    async fn write_lines(
        &self,
        routes: &CollectionRoutes,
        operations: &[Operation],
        line_numbers: &[usize],
        check_operation: impl Fn(&Operation) -> Result<()>,
        idempotency_key: Option<RequestKey<'_>>,
        deadline: Instant,
    ) -> Vec<Result<WriteResult>> {
        let is_throttled = line_numbers.len() > MAX_UNTHROTTLED_OPERATIONS && !routes.generation.is_retired;
        let start = self.runtime.now();
        let write = &BulkWrite { coordinator: self, routes, idempotency_key, is_throttled, start, deadline };
        let mut results = Vec::with_capacity(line_numbers.len());
        let mut batches = BTreeMap::<(ShardId, bool), (Vec<usize>, Vec<Cow<Operation>>)>::new();
        for &line in line_numbers {
            let operation = &operations[line];
            let check = match routes.generation.is_retired {
                true => routes.settings.check_operation(operation).map_err(|_| routes.create_dropped_error()),
                false => check_operation(operation),
            };
            match check.and_then(|()| routes.settings.convert_operation(operation)) {
                Ok(operation) => {
                    let is_refused = routes.check_role(Some(&operation.key.tenant)).is_err();
                    let batch = batches.entry((routes.shard_map.find_shard(&operation.key), is_refused)).or_default();
                    batch.0.push(line);
                    batch.1.push(operation);
                }
                Err(error) => results.push((line, Err(error))),
            }
        }
        let writes = batches.into_iter().map(|((shard, _), (lines, operations))| async move {
            let operations = Vec::from_iter(operations.iter().map(AsRef::as_ref));
            let results = write.write_batch(shard, &operations, &lines).await;
            lines.into_iter().zip(results)
        });
        results.extend(join_all(writes).await.into_iter().flatten());
        results.sort_unstable_by_key(|&(line, _)| line);
        results.into_iter().map(|(_, result)| result).collect()
    }
}

/// Returns how many of `operations` one entry can apply at most.
fn count_fitting_operations(operations: &[&Operation], dimensions: u32) -> usize {
    let operations = &operations[..operations.len().min(MAX_ENTRY_OPERATIONS)];
    let mut work_bytes = 0;
    let last_index = operations.iter().position(|operation| {
        work_bytes += count_work_bytes(operation, dimensions);
        work_bytes >= MAX_ENTRY_WORK_BYTES
    });
    last_index.map_or(operations.len(), |index| index + 1)
}

/// Returns the length of the longest prefix of `operations` that patches at most `max_count` documents.
fn limit_patched_documents(operations: &[&Operation], max_count: usize) -> usize {
    let mut keys = BTreeSet::new();
    let is_excess = |&index: &usize| {
        operations[index].change.is_patch() && keys.insert(&operations[index].key) && keys.len() > max_count
    };
    (0..operations.len()).find(is_excess).unwrap_or(operations.len())
}

/// Returns the idempotency key that a shard stores. A retry of only the lines that failed has the same `last_line`.
fn create_shard_key(key: &str, last_line: &Operation) -> String {
    let tenant = &last_line.key.tenant;
    match key.starts_with(WriteOptions::TENANT_SCOPE_PREFIX) {
        true => format!("{}:{tenant}{key}", tenant.len()),
        false => key.to_owned(),
    }
}

impl BulkWrite<'_> {
    /// Returns the result of each of the `lines` of `shard`. Those that [`Operation::check_vector_patch`] refuses count
    /// in the fingerprint and become placeholders, as in the attempts that release 0.3.0 coordinates.
    async fn write_batch(
        &self,
        shard: ShardId,
        lines: &[&Operation],
        line_numbers: &[usize],
    ) -> Vec<Result<WriteResult>> {
        let refusals = Vec::from_iter(lines.iter().enumerate().filter_map(|(index, line)| {
            Some((index, line.check_vector_patch().err()?, create_placeholder(&line.key)))
        }));
        let (mut operations, mut results) = (lines.to_vec(), Vec::with_capacity(lines.len()));
        refusals.iter().for_each(|(index, _, placeholder)| operations[*index] = placeholder);
        let fingerprint = (!refusals.is_empty()).then(|| compute_fingerprint(lines));
        if let Err(error) = self.commit_batch(shard, operations, line_numbers, fingerprint, &mut results).await {
            results.resize(lines.len(), Err(error));
        }
        for (index, refusal, _) in refusals {
            if results[index].as_ref().is_err_and(|error| error.code == ErrorCode::InvalidRequest) {
                results[index] = Err(refusal);
            }
        }
        results
    }

    /// Appends the result of each operation to `results`, or returns the error of all that have none yet. `fingerprint`
    /// replaces that of `operations`.
    ///
    /// Attempts with one idempotency key may differ in whether they split. The output of the key's first entry shows
    /// what the first attempt did, and every attempt continues from there.
    async fn commit_batch(
        &self,
        shard: ShardId,
        operations: Vec<&Operation>,
        line_numbers: &[usize],
        mut fingerprint: Option<u64>,
        results: &mut Vec<Result<WriteResult>>,
    ) -> Result<()> {
        let Self { coordinator, routes, deadline, .. } = *self;
        let total_count = operations.len();
        let part_size = total_count.div_ceil(MAX_PART_COUNT).max(MIN_PART_OPERATIONS);
        let executor = coordinator.cluster.get_executor();
        let is_split = deadline - self.start >= MIN_SPLITTING_TIME && executor.has_frequent_reads();
        let has_placeholders = fingerprint.is_some();
        while results.len() < total_count {
            let offset = results.len();
            let mut end = if is_split || offset > 0 { total_count.min(offset + part_size) } else { total_count };
            end = offset + count_fitting_operations(&operations[offset..end], routes.settings.dimensions);
            end = offset + limit_patched_documents(&operations[offset..end], MAX_PATCHED_DOCUMENTS);
            let identity = self.idempotency_key.map(|key| {
                let mut get_fingerprint = || *fingerprint.get_or_insert_with(|| compute_fingerprint(&operations));
                let scope = match offset {
                    0 if end == total_count && !has_placeholders => IdempotencyScope::Shard,
                    0 => IdempotencyScope::FirstPart { fingerprint: get_fingerprint() },
                    _ => IdempotencyScope::LaterPart { fingerprint: get_fingerprint(), offset: offset as u64 },
                };
                let idempotency = Idempotency { key: create_shard_key(key.text, operations[total_count - 1]), scope };
                (idempotency, key.origin.with_line_numbers(&line_numbers[offset..end]))
            });
            let part = &operations[offset..end];
            let _permit = if self.is_throttled {
                let byte_count = part.iter().map(|it| count_work_bytes(it, routes.settings.dimensions)).sum();
                let latest_start = self.draw_latest_start(offset, end, total_count);
                executor.acquire_bulk_slot(routes.first_group, part.len(), byte_count, latest_start).await
            } else {
                None
            };
            let part_results = coordinator.write_shard(routes, shard, part, identity, true, deadline).await?;
            let count = part_results.len();
            if !(1..=total_count - offset).contains(&count) {
                return Err(routes.describe_write_failure(shard, LeaderFailure::Unknown));
            }
            results.extend(part_results);
        }
        Ok(())
    }

    /// The queue delays entries but never fails them: they start by themselves, spread over half of the time.
    fn draw_latest_start(&self, offset: usize, end: usize, total_count: usize) -> Instant {
        let fraction = self.coordinator.runtime.random.generate_u64() as f64 / u64::MAX as f64;
        let progress = (offset as f64 + (end - offset) as f64 * fraction) / total_count as f64;
        self.start + (self.deadline - self.start).mul_f64(progress / 2.0)
    }
}
