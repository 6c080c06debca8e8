//! Requests to one collection, and their record.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::future::Future;
use std::rc::Rc;
use std::time::Duration;

use raftsearch_model::{
    ChangesRequest, CollectionRequest, CollectionSettings, Document, DocumentKey, Error, ErrorCode, IncludedChunks,
    LogIndex, Operation, Result, SearchRequest, SearchResponse, ShardId, ShardStatus, WriteOptions, WriteResult,
};
use raftsearch_node::Node;
use raftsearch_oracle::{Call, Condition, Event, FeedReader, History, check_history, is_read_outage};

use crate::causes::FailedRequest;
use crate::convergence::PROGRESS_TIMEOUT;
use crate::{Cluster, SimulatedNode};

pub(crate) const COLLECTION_NAME: &str = "main";
/// How long after its deadline a response may reach the client.
const DEADLINE_TOLERANCE: Duration = Duration::from_millis(5);
/// How long a client waits for a call that has no timeout of its own.
pub(crate) const ADMINISTRATION_TIMEOUT: Duration = Duration::from_secs(3);
const FAULT_CONDITIONS: [Condition; 2] = [Condition::MetadataOutage, Condition::Overload];

/// Sends requests for one collection and records them. A result is `None` if no response arrived.
pub struct Client<'a> {
    /// The cluster.
    pub cluster: &'a Cluster,
    /// The collection's first settings.
    pub settings: CollectionSettings,
    /// The probability that the client disconnects before the response.
    pub(crate) cancel_probability: Cell<f64>,
    pub(crate) history: RefCell<History>,
    pub(crate) replica_count: Cell<u32>,
    /// Whether searches ask for all chunks of their hits.
    pub(crate) has_chunks: Cell<bool>,
    /// Whether writes have components that only `f16` rounds to those of the history.
    pub(crate) sends_inexact_vectors: Cell<bool>,
    /// The shard whose split has been requested, and is not yet in `history`.
    pub(crate) splitting_shard: Cell<Option<ShardId>>,
    /// Each request in progress holds a clone.
    request_counter: Rc<()>,
    digests: RefCell<BTreeMap<(ShardId, LogIndex), String>>,
}

impl<'a> Client<'a> {
    /// Creates the collection, through any node that can.
    pub async fn create_collection(cluster: &'a Cluster, request: &CollectionRequest) -> Result<Self, String> {
        let create = async || {
            let request = request.clone();
            let call = |node: Node| async move { node.create_collection(COLLECTION_NAME, request).await };
            require_success(cluster.choose_member().call(ADMINISTRATION_TIMEOUT, call).await)
        };
        let settings = cluster.wait_until(PROGRESS_TIMEOUT, create).await?;
        let history = RefCell::new(History::new(settings.clone()));
        let (cancel_probability, has_chunks, splitting_shard, digests) = Default::default();
        let client = Self {
            cluster,
            replica_count: settings.replicas.into(),
            settings,
            cancel_probability,
            has_chunks,
            sends_inexact_vectors: Cell::default(),
            history,
            splitting_shard,
            request_counter: Rc::default(),
            digests,
        };
        client.begin_faults();
        client.record_ranges().await.map(|()| client)
    }

    /// Lets errors name an outage of the metadata or an overload from now on.
    pub(crate) fn begin_faults(&self) {
        FAULT_CONDITIONS.into_iter().for_each(|condition| self.begin_period(condition));
    }

    /// Undoes [`Self::begin_faults`], which holds from the creation on. The cluster must be healthy.
    pub(crate) fn end_faults(&self) {
        FAULT_CONDITIONS.into_iter().for_each(|condition| self.end_period(condition));
    }

    pub(crate) fn begin_period(&self, condition: Condition) {
        self.history.borrow_mut().begin_period(condition, self.cluster.simulation.get_elapsed());
    }

    pub(crate) fn end_period(&self, condition: Condition) {
        self.history.borrow_mut().end_period(condition, self.cluster.simulation.get_elapsed());
    }

    /// Tells the history the ranges of the collection's last generation, if it needs them.
    pub(crate) async fn record_ranges(&self) -> Result<(), String> {
        let has_ranges = || self.history.borrow().has_current_ranges();
        let record = async || {
            let request = |node: Node| async move { node.get_shards(COLLECTION_NAME, false).await };
            let shards = require_success(self.cluster.choose_member().call(ADMINISTRATION_TIMEOUT, request).await)?;
            self.history.borrow_mut().record_ranges(&shards);
            has_ranges().then_some(()).ok_or_else(|| format!("the shards {shards:?} are not the last ones"))
        };
        if has_ranges() { Ok(()) } else { self.cluster.wait_until(PROGRESS_TIMEOUT, record).await }
    }

    /// Sends a request, checks that the response meets `timeout`, and records what `create_calls` makes of it.
    async fn send<T, F>(
        &self,
        member: &SimulatedNode,
        timeout: Duration,
        request: impl FnOnce(Node) -> F,
        create_calls: impl FnOnce(Option<Result<T>>) -> Vec<Call>,
    ) -> Option<Result<T>>
    where
        T: Clone + Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        // A refused connection has no effect.
        member.get_node()?;
        let (simulation, ended_stalls) = (&self.cluster.simulation, member.stalls.get_ended_count());
        let is_cancelled = self.cluster.sample_event(self.cancel_probability.get());
        let cancel_after = if is_cancelled { self.cluster.sample_millis(0..=3) } else { PROGRESS_TIMEOUT };
        let (start, runtime) = (simulation.get_elapsed(), simulation.get_runtime());
        let deadline = runtime.now() + timeout + DEADLINE_TOLERANCE;
        let (concurrent_count, _counted) = (Rc::strong_count(&self.request_counter) - 1, self.request_counter.clone());
        let metadata_term = self.cluster.find_healthy_metadata_term(member.id);
        let known_collection = self.cluster.find_own_collection(member.id);
        let response = runtime.timeout_at(deadline, member.call(cancel_after, request)).await;
        let result = response.clone().ok().flatten();
        let calls = create_calls(result.clone());
        tracing::debug!(node = member.id, ?start, ?calls);
        if response.is_err() && !member.stalls.was_active_since(ended_stalls) {
            let message = format!("node {} did not respond within {timeout:?} from {start:?}: {calls:?}", member.id);
            self.cluster.report_violation("deadline", message);
        }
        let end = simulation.get_elapsed();
        if let Some(Err(error)) = &result
            && !member.stalls.was_active_since(ended_stalls)
        {
            let is_write = calls.iter().any(|call| matches!(call, Call::Write { .. }));
            let (node, latency) = (member.id, end - start);
            self.cluster.check_error_cause(&FailedRequest {
                node,
                error,
                is_write,
                concurrent_count,
                latency,
                timeout,
                metadata_term,
                known_collection,
            });
        }
        self.history.borrow_mut().events.extend(calls.into_iter().map(|call| Event { start, end, call }));
        result
    }

    /// With `sends_inexact_vectors`, moves the components up and down in turn, by less than `f16` distinguishes.
    fn perturb_vectors(&self, mut operation: Operation) -> Operation {
        const RELATIVE_ERROR: f32 = 1.0 / 8192.0;
        if let Some(content) = operation.change.get_content_mut().filter(|_| self.sends_inexact_vectors.get()) {
            let chunk_vectors = content.chunks.iter_mut().flat_map(|chunk| &mut chunk.vector);
            for vector in content.vector.iter_mut().chain(chunk_vectors) {
                let factors = [1.0 - RELATIVE_ERROR, 1.0 + RELATIVE_ERROR].into_iter().cycle();
                *vector = vector.to_f32().iter().zip(factors).map(|(component, factor)| component * factor).collect();
            }
        }
        operation
    }

    /// Writes one document through `member`.
    pub async fn write(
        &self,
        member: &SimulatedNode,
        operation: Operation,
        options: WriteOptions,
    ) -> Option<Result<WriteResult>> {
        let timeout = options.timeout;
        let (operations, idempotency_key) = (vec![operation.clone()], options.idempotency_key.clone());
        let operation = self.perturb_vectors(operation);
        let request = |node: Node| async move { node.write(COLLECTION_NAME, operation, options).await };
        let create_calls = |result: Option<Result<_>>| {
            let result = result.map(|result| Ok(vec![result]));
            vec![Call::Write { operations, is_bulk: false, idempotency_key, result }]
        };
        let result = self.send(member, timeout, request, create_calls).await?;
        Some(result.inspect(|written| self.cluster.check_retirement(member, written.token)))
    }

    /// Sends a bulk write through `member`.
    pub async fn write_bulk(
        &self,
        member: &SimulatedNode,
        operations: Vec<Operation>,
        options: WriteOptions,
    ) -> Option<Result<Vec<Result<WriteResult>>>> {
        let timeout = options.timeout;
        let sent = operations.iter().map(|operation| self.perturb_vectors(operation.clone())).collect();
        let idempotency_key = options.idempotency_key.clone();
        let request = |node: Node| async move { node.write_bulk(COLLECTION_NAME, sent, options).await };
        let create_calls = |result| vec![Call::Write { operations, is_bulk: true, idempotency_key, result }];
        self.send(member, timeout, request, create_calls).await
    }

    /// Reads one document through `member`.
    pub async fn get_document(
        &self,
        member: &SimulatedNode,
        key: DocumentKey,
        timeout: Duration,
    ) -> Option<Result<Document>> {
        let sent = key.clone();
        let request = |node: Node| async move { node.get_document(COLLECTION_NAME, sent, timeout).await };
        self.send(member, timeout, request, |result| vec![Call::Get { key, result }]).await
    }

    /// Reads from a collection that does not exist, which `member` must confirm with the metadata group.
    pub async fn read_missing_collection(&self, member: &SimulatedNode, timeout: Duration) -> Option<Error> {
        let request =
            |node: Node| async move { node.get_document("missing", DocumentKey::new("", "0"), timeout).await };
        self.send(member, timeout, request, |_| Vec::new()).await?.err()
    }

    /// Reads many documents in one request, which is recorded as a read of each.
    pub(crate) async fn get_documents(
        &self,
        member: &SimulatedNode,
        keys: Vec<DocumentKey>,
        timeout: Duration,
    ) -> Option<Error> {
        let sent = keys.clone();
        let request = |node: Node| async move {
            Ok(node.get_documents(COLLECTION_NAME, sent, |_| true, timeout).await?.into_iter().flatten().collect())
        };
        let error = self.send(member, timeout, request, |result| create_reads(keys.clone(), result)).await?.err()?;
        if !is_read_outage(&error, |shard| keys.iter().any(|key| self.may_own_key(shard, key))) {
            self.cluster.report_violation("read", format!("node {} answered {keys:?} with {error:?}", member.id));
        }
        Some(error)
    }

    /// Exports a shard, which is recorded as a read of each of its `keys`.
    pub(crate) async fn export_shard(&self, member: &SimulatedNode, shard: ShardId, mut keys: Vec<DocumentKey>) {
        let request = |node: Node| async move {
            let (mut documents, mut cursor) = (Vec::new(), None);
            loop {
                let page = node.export_shard(COLLECTION_NAME, shard, None, cursor.as_deref()).await?;
                documents.extend(page.documents.changed);
                cursor = page.next;
                if cursor.is_none() {
                    return Ok((documents, page.position.index));
                }
            }
        };
        let create_calls = |result: Option<Result<(_, LogIndex)>>| {
            let Some(Ok((documents, position))) = result else { return create_failed_read(result) };
            keys.retain(|key| self.history.borrow().list_shards(key, position).contains(&shard));
            create_reads(keys, Some(Ok(documents)))
        };
        // The last reindex may not have switched yet.
        let first_generation = self.history.borrow().reindexes.len().saturating_sub(1);
        let Some(Err(error)) = self.send(member, PROGRESS_TIMEOUT, request, create_calls).await else { return };
        let named_children = error.get_children();
        let is_expected = match error.code {
            ErrorCode::InvalidRequest => self.may_lack_shard(shard, named_children, first_generation),
            ErrorCode::NotFound => error.message.contains("cursor"),
            _ => is_read_outage(&error, |named_shard| named_shard == shard),
        };
        if !is_expected {
            let message = format!("node {} answered an export of shard {shard} with {error:?}", member.id);
            self.cluster.report_violation("read", message);
        }
    }

    /// Reads the next page of `reader` through `member`, and records the reads of `keys` that it amounts to.
    pub(crate) async fn read_changes(
        &self,
        member: &SimulatedNode,
        reader: &mut FeedReader,
        request: ChangesRequest,
        keys: &[DocumentKey],
    ) -> Option<Result<bool>> {
        let timeout = request.timeout;
        let call = |node: Node| async move { node.read_changes(COLLECTION_NAME, request).await };
        let create_calls = |result: Option<Result<_>>| {
            let reads = result.map_or(Ok(Vec::new()), |result| reader.apply_response(result, keys));
            let reads = reads.inspect_err(|message| self.cluster.report_violation("feed", message.clone()));
            reads
                .inspect(|reads| metrics::counter!("simulator_feed_reads_total").increment(reads.len() as u64))
                .unwrap_or_default()
        };
        Some(self.send(member, timeout, call, create_calls).await?.map(|page| page.has_more))
    }

    /// Searches through `member`, and asks for the positions and vectors that the checker needs.
    pub async fn search(&self, member: &SimulatedNode, request: SearchRequest) -> Option<Result<SearchResponse>> {
        let include_chunks = if self.has_chunks.get() { IncludedChunks::All } else { request.include_chunks };
        let request = SearchRequest { include_chunks, include_positions: true, include_vector: true, ..request };
        let (timeout, sent) = (request.timeout, request.clone());
        let call = |node: Node| async move { node.search(COLLECTION_NAME, sent).await };
        let create_calls = |result| vec![Call::Search { request, result }];
        self.send(member, timeout, call, create_calls).await
    }

    /// Returns the state of the shards, and checks each digest against those seen earlier at the same log index.
    pub async fn get_shards(&self, member: &SimulatedNode) -> Result<Vec<ShardStatus>, String> {
        let request = |node: Node| async move { node.get_shards(COLLECTION_NAME, true).await };
        let shards = require_success(member.call(ADMINISTRATION_TIMEOUT, request).await)?;
        let mut digests = self.digests.borrow_mut();
        for (shard, replica) in shards.iter().flat_map(|status| status.replicas.iter().map(|one| (status.shard, one))) {
            let Some(digest) = &replica.digest else { continue };
            let expected = digests.entry((shard, replica.applied_index)).or_insert_with(|| digest.clone());
            if expected != digest {
                let message = format!("shard {shard} had the digest {expected} at the index of {replica:?}");
                self.cluster.report_violation("digest", message);
            }
        }
        Ok(shards)
    }

    /// Checks the record against every promise, and reports the violations to the cluster.
    pub fn check_history(&self) {
        self.inspect_ranges();
        let history = self.history.borrow_mut();
        let verdict = check_history(&history);
        metrics::counter!("simulator_requests_total").increment(history.events.len() as u64);
        metrics::counter!("simulator_ranked_searches_total").increment(verdict.ranked_search_count as u64);
        metrics::counter!("simulator_undecided_requests_total").increment(verdict.undecided_events.len() as u64);
        for violation in verdict.violations {
            let message = format!("{}\n{:?}", violation.message, history.events[violation.event]);
            self.cluster.report_violation(&format!("{:?}", violation.kind), message);
        }
    }
}

fn create_failed_read<T>(result: Option<Result<T>>) -> Vec<Call> {
    Vec::from_iter(result.and_then(Result::err).map(|error| Call::FailedRead { error }))
}

/// Returns the reads of `keys` that a response with all of their documents amounts to.
fn create_reads(keys: Vec<DocumentKey>, result: Option<Result<Vec<Document>>>) -> Vec<Call> {
    let Some(Ok(documents)) = result else { return create_failed_read(result) };
    let create_read = |key: DocumentKey| {
        let document = documents.iter().find(|document| document.key == key).cloned();
        Call::Get { key, result: Some(document.ok_or_else(|| Error::new(ErrorCode::NotFound, "it was left out"))) }
    };
    keys.into_iter().map(create_read).collect()
}

/// Turns an error response, and the lack of a response, into a description.
pub(crate) fn require_success<T, E: Debug>(result: Option<Result<T, E>>) -> Result<T, String> {
    result.ok_or("no response")?.map_err(|error| format!("{error:?}"))
}
