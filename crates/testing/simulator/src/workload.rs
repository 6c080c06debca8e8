//! Random requests on a small set of keys, a few of which are far busier than the rest.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use raftsearch_model::{
    Change, ChangesRequest, Chunk, Consistency, Content, DocumentKey, Edit, Error, ErrorCode, Filter, LogIndex,
    Metadata, Operation, Predicate, Result, Scalar, SearchRequest, Text, Token, Vector, WriteEffect, WriteOptions,
    WriteResult,
};
use raftsearch_oracle::{Condition, FeedReader};
use raftsearch_simulation::Generator;
use rand::Rng;
use serde_json::json;

use crate::faults::Fault;
use crate::purging::format_marker;
use crate::scenario::choose;
use crate::{Client, Scenario, SimulatedNode};

const WORDS: [&str; 8] = ["refund", "card", "login", "invoice", "delay", "reset", "parcel", "upgrade"];
/// The tenants of consecutive keys.
pub(crate) const TENANTS: [&str; 3] = ["acme", "acme", "globex"];
const STATUSES: [&str; 2] = ["open", "closed"];
const MAX_WRITE_ATTEMPTS: usize = 3;
const MAX_PAGE_COUNT: usize = 5;

type KeyedWrite = (Vec<Operation>, WriteOptions, bool);

/// What all clients know together.
pub(crate) struct Workload<'a> {
    pub client: &'a Client<'a>,
    pub keys: Vec<DocumentKey>,
    /// Whether the final checks split shards too.
    pub has_splits: bool,
    expects_availability: bool,
    /// Whether [`Workload::run_without_faults`] is in progress.
    is_fault_free: Cell<bool>,
    has_chunks: bool,
    /// Whether slow or full disks, or a tiny limit on unapplied entries, let a few writes be a backlog that a leader refuses.
    may_have_backlog: bool,
    /// The timeout of a search that must succeed.
    search_timeout: Duration,
    generator: RefCell<Generator>,
    write_count: Cell<u64>,
    /// The last acknowledged version of each key, or 0 after a delete.
    versions: RefCell<BTreeMap<DocumentKey, LogIndex>>,
    /// In order of acknowledgement.
    tokens: RefCell<Vec<Token>>,
    /// The readers of the change feed that have no request in progress.
    feed_readers: RefCell<VecDeque<FeedReader>>,
    /// The writes that have an idempotency key, with whether they are bulk writes. Only a run with reindexes or splits
    /// keeps them.
    keyed_writes: Option<RefCell<Vec<KeyedWrite>>>,
}

pub(crate) fn generate_keys(key_count: u32, tenants: &[&str]) -> impl Iterator<Item = DocumentKey> {
    (0..key_count).zip(tenants.iter().cycle()).map(|(id, &tenant)| DocumentKey::new(tenant, id.to_string()))
}

/// Returns an index below `count`. Low ones are far more likely.
fn sample_skewed_index(generator: &mut Generator, count: usize) -> usize {
    (generator.random::<f64>().powi(2) * count as f64) as usize
}

fn sample_text(generator: &mut Generator, max_word_count: usize) -> String {
    let word_count = generator.random_range(1..=max_word_count);
    (0..word_count).map(|_| WORDS[sample_skewed_index(generator, WORDS.len())]).collect::<Vec<_>>().join(" ")
}

/// Returns a vector of small non-zero integers, so that scores often tie.
fn sample_vector(generator: &mut Generator, dimensions: u32) -> Vector {
    (0..dimensions).map(|_| choose(generator, &[-2.0, -1.0, 1.0, 2.0, 3.0])).collect()
}

fn sample_chunks(generator: &mut Generator, dimensions: u32) -> Vec<Chunk> {
    let ids = generator.random_range(0..4)..generator.random_range(0..8);
    let sample_chunk = |id: u32| {
        let (has_text, has_vector) = choose(generator, &[(true, false), (false, true), (true, true), (true, true)]);
        let text = has_text.then(|| sample_text(generator, 3));
        Chunk::new(id.to_string(), text, has_vector.then(|| sample_vector(generator, dimensions)))
    };
    ids.map(sample_chunk).collect()
}

fn sample_filter(generator: &mut Generator) -> Filter {
    let (key, predicate) = match generator.random() {
        true => ("status", Predicate::In(vec![Scalar::String(choose(generator, &STATUSES).to_owned())])),
        false => ("priority", Predicate::GreaterOrEqual(Scalar::Integer(generator.random_range(1..4)))),
    };
    let condition = Filter::Condition { key: key.to_owned(), predicate };
    if generator.random_bool(0.2) { Filter::Not(Box::new(condition)) } else { condition }
}

/// Returns whether `operations` are so large a bulk request that one full disk refuses them.
fn is_load(operations: &[Operation]) -> bool {
    const MIN_LOAD_BYTES: usize = 4 << 10;
    /// It covers a line's key, and the lengths of its parts.
    const MAX_LINE_OVERHEAD_BYTES: usize = 64;
    let count_bytes =
        |it: &Operation| MAX_LINE_OVERHEAD_BYTES + it.change.get_content().map_or(0, Content::get_byte_count);
    operations.len() > 1
        && operations.iter().any(|it| it.change != Change::Delete)
        && operations.iter().map(count_bytes).sum::<usize>() >= MIN_LOAD_BYTES
}

impl<'a> Workload<'a> {
    pub fn new(client: &'a Client<'a>, scenario: &Scenario) -> Self {
        let Scenario { key_count, expects_availability, .. } = *scenario;
        // A search that needs a starved leader, which stalls for up to 400 ms at a time, has no other node to turn to.
        let search_timeout = match scenario.faults.contains(&Fault::CpuStarvation) {
            true => WriteOptions::default().timeout,
            false => SearchRequest::default().timeout,
        };
        let tenants = if client.settings.multi_tenant { &TENANTS[..] } else { &[""] };
        let keys = generate_keys(key_count, tenants);
        let generator = RefCell::new(client.cluster.simulation.create_generator());
        let (write_count, versions, tokens) = Default::default();
        let feed_tenants = [None, client.settings.multi_tenant.then(|| tenants[0].to_owned())];
        let mut feed_readers =
            feed_tenants.map(|tenant| FeedReader::new(tenant, scenario.faults.contains(&Fault::Purge)));
        feed_readers.iter_mut().for_each(|reader| reader.has_splits = scenario.has_splits);
        Self {
            keyed_writes: (scenario.has_reindexes || scenario.has_splits).then(RefCell::default),
            has_splits: scenario.has_splits,
            feed_readers: RefCell::new(feed_readers.into()),
            client,
            keys: keys.collect(),
            has_chunks: scenario.has_chunks,
            expects_availability,
            is_fault_free: Cell::default(),
            may_have_backlog: [Fault::FullDisk, Fault::SlowDisk].iter().any(|fault| scenario.faults.contains(fault))
                || *scenario.pool_latency.end() > Duration::from_millis(5)
                || scenario.tuning.raft.max_group_unapplied_bytes < 1 << 20,
            search_timeout,
            generator,
            write_count,
            versions,
            tokens,
        }
    }

    fn choose_key(&self, generator: &mut Generator) -> DocumentKey {
        self.keys[sample_skewed_index(generator, self.keys.len())].clone()
    }

    /// Runs `requests` with their default timeouts, while the history has no outage.
    pub async fn run_without_faults<T>(&self, requests: impl Future<Output = T>) -> T {
        if self.may_have_backlog {
            self.client.begin_period(Condition::WriteBacklog);
        }
        self.client.end_faults();
        self.is_fault_free.set(true);
        let output = requests.await;
        // The last requests must not touch the next period.
        self.client.cluster.simulation.sleep(Duration::from_millis(1)).await;
        self.is_fault_free.set(false);
        self.client.begin_faults();
        metrics::counter!("simulator_fault_free_phases_total").increment(1);
        output
    }

    /// Lets a purge expire the feed readers' cursors from now on.
    pub fn expect_purges(&self) {
        self.feed_readers.borrow_mut().iter_mut().for_each(|reader| reader.has_purges = true);
    }

    /// Forgets the tokens and accepts expired feed cursors, as clients must after a forced recovery.
    pub fn reset_positions(&self) {
        self.tokens.take();
        self.feed_readers.borrow_mut().iter_mut().for_each(|reader| reader.has_forced_recovery = true);
    }

    /// Returns content whose metadata field `write` is unique.
    pub fn create_content(&self) -> Content {
        let generator = &mut *self.generator.borrow_mut();
        self.write_count.update(|count| count + 1);
        let metadata = json!({
            "write": format_marker(self.write_count.get()),
            "status": choose(generator, &STATUSES),
            "priority": generator.random_range(0..4),
        });
        let text = match generator.random_range(0..10) {
            0 => None,
            1 => {
                Some(Text::Fields(["body", "subject"].map(|name| (name.to_owned(), sample_text(generator, 3))).into()))
            }
            _ => Some(Text::Plain(sample_text(generator, 6))),
        };
        let vector = generator.random_bool(0.9).then(|| sample_vector(generator, self.client.settings.dimensions));
        let chunks =
            if self.has_chunks { sample_chunks(generator, self.client.settings.dimensions) } else { Vec::new() };
        Content {
            text,
            vector,
            metadata: Metadata::from_object(metadata.as_object().expect("it is an object")),
            chunks,
        }
    }

    fn create_operation(&self) -> Operation {
        let content = self.create_content();
        let generator = &mut *self.generator.borrow_mut();
        let key = self.choose_key(generator);
        let change = match generator.random_range(0..20) {
            0..4 => Change::Delete,
            4 if self.has_chunks => {
                let is_removed = |id: &String| content.chunks.iter().all(|chunk| chunk.id != *id);
                let ids = (generator.random_range(0..6)..8).map(|id: u32| id.to_string());
                let removed_chunks = ids.filter(is_removed).take(3).collect();
                let content = Content { text: None, vector: None, ..content };
                Change::Edit(Box::new(Edit { content, removed_chunks, ..Edit::default() }))
            }
            4..7 => Change::Patch(Content { text: None, vector: None, ..content }),
            7 if content.text.is_some() && content.vector.is_some() => Change::Patch(content),
            _ => Change::Put(content),
        };
        let if_version =
            generator.random_bool(0.15).then(|| self.versions.borrow().get(&key).copied().unwrap_or(0).into());
        Operation { key, change, if_version }
    }

    pub fn create_search(&self) -> SearchRequest {
        let generator = &mut *self.generator.borrow_mut();
        let (has_text, has_vector) = choose(generator, &[(true, false), (false, true), (true, true)]);
        let token_count = choose(generator, &[0, 0, 1, 4]);
        let (limit, offset) = choose(generator, &[(1, 0), (3, 0), (3, 2), (10, 0), (100, 0)]);
        let levels = [Consistency::Validated, Consistency::Validated, Consistency::Linearizable, Consistency::Local];
        SearchRequest {
            tenant: self.choose_key(generator).tenant,
            text: has_text.then(|| sample_text(generator, 3)),
            vector: has_vector.then(|| sample_vector(generator, self.client.settings.dimensions)),
            filter: generator.random_bool(0.3).then(|| sample_filter(generator)),
            limit,
            offset,
            rank_window: limit + offset + choose(generator, &[0, 2, 50]),
            exact: generator.random_bool(0.7),
            tokens: self.tokens.borrow().iter().rev().take(token_count).copied().collect(),
            allow_partial: generator.random_bool(0.3),
            consistency: choose(generator, &levels),
            ..SearchRequest::default()
        }
    }

    /// Notes the acknowledged writes, and returns whether any outcome is unknown.
    fn note_results(&self, operations: &[Operation], results: &[Result<WriteResult>]) -> bool {
        for (operation, result) in operations.iter().zip(results) {
            if let Ok(WriteResult { token, effect }) = result {
                let exists = matches!(effect, WriteEffect::Created | WriteEffect::Updated);
                self.versions.borrow_mut().insert(operation.key.clone(), if exists { token.index } else { 0 });
                self.tokens.borrow_mut().push(*token);
            }
        }
        results.iter().any(|result| result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown))
    }

    /// Returns a new write or, across reindexes, sometimes a much earlier one with its idempotency key.
    fn choose_write(&self, timeout: Duration, is_bulk: bool) -> KeyedWrite {
        let cluster = self.client.cluster;
        let mut keyed_writes = self.keyed_writes.as_ref().map(RefCell::borrow_mut);
        if let Some(writes) = keyed_writes.as_ref().filter(|writes| !writes.is_empty() && cluster.sample_event(0.1)) {
            return choose(&mut self.generator.borrow_mut(), writes);
        }
        let operation_count = if is_bulk { self.generator.borrow_mut().random_range(1..=8) } else { 1 };
        let operations: Vec<_> = (0..operation_count).map(|_| self.create_operation()).collect();
        let idempotency_key = cluster.sample_event(0.5).then(|| format!("request-{}", self.write_count.get()));
        let write = (operations, WriteOptions { timeout, idempotency_key }, is_bulk);
        if let (Some(writes), Some(_)) = (&mut keyed_writes, &write.1.idempotency_key) {
            writes.push(write.clone());
        }
        write
    }

    /// Sends a write, and returns the errors of its first attempt but that of a load on a full disk. One with an idempotency key is repeated through other
    /// nodes while its outcome is unknown, and sometimes although it is known.
    async fn send_write(&self, member: &SimulatedNode, timeout: Duration, is_bulk: bool) -> Vec<Error> {
        let cluster = self.client.cluster;
        let (operations, options, is_bulk) = self.choose_write(timeout, is_bulk);
        let members = cluster.list_members();
        let ended_faults = Vec::from_iter(members.iter().map(|member| member.faults.get_ended_count()));
        let (mut member, mut first_errors) = (cluster.get_member(member.id), None);
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let results = match is_bulk {
                true => self.client.write_bulk(&member, operations.clone(), options.clone()).await,
                false => {
                    self.client.write(&member, operations[0].clone(), options.clone()).await.map(|one| Ok(vec![one]))
                }
            };
            let results = results.map(|results| results.unwrap_or_else(|error| vec![Err(error)]));
            let is_unknown = results.as_ref().is_none_or(|results| self.note_results(&operations, results));
            first_errors.get_or_insert_with(|| results.into_iter().flatten().filter_map(Result::err).collect());
            if options.idempotency_key.is_none() || !(is_unknown || cluster.sample_event(0.05)) {
                break;
            }
            member = cluster.choose_member();
        }
        let mut errors: Vec<Error> = first_errors.unwrap_or_default();
        // The fault of a run that expects availability lasts until the nodes have measured their disks again.
        let had_full_disk = members.iter().zip(&ended_faults).any(|(member, &ended_count)| {
            member.faults.was_active_since(ended_count) && member.full_disks.was_active_since(0)
        });
        errors.retain(|error| !(error.code == ErrorCode::DiskFull && had_full_disk && is_load(&operations)));
        errors
    }

    /// Returns `default` if the request must succeed, and otherwise a timeout that faults often exceed.
    fn choose_timeout(&self, default: Duration) -> Duration {
        let timeout_ms = choose(&mut self.generator.borrow_mut(), &[30, 100, 100, 300, 1500]);
        if self.expects_availability || self.is_fault_free.get() { default } else { Duration::from_millis(timeout_ms) }
    }

    /// Reads a page of the change feed with the reader that has waited longest. Returns whether more changes follow.
    pub async fn read_changes(&self, member: &SimulatedNode, limit: usize, timeout: Duration) -> Option<Result<bool>> {
        let mut reader = self.feed_readers.borrow_mut().pop_front()?;
        let request = ChangesRequest { limit, timeout, ..reader.create_request() };
        let result = self.client.read_changes(member, &mut reader, request, &self.keys).await;
        self.feed_readers.borrow_mut().push_back(reader);
        result
    }

    /// Sends a search, follows the cursors of small pages, and returns the first error.
    async fn read_pages(&self, member: &SimulatedNode, mut request: SearchRequest) -> Option<Error> {
        for _ in 0..if request.limit == 3 { MAX_PAGE_COUNT } else { 1 } {
            match self.client.search(member, request.clone()).await? {
                Ok(page) => request.search_after = Some(page.cursor?),
                Err(error) => return Some(error),
            }
        }
        None
    }

    /// Sends one random request through `member`, and returns its errors.
    async fn send_random_request(&self, member: &SimulatedNode) -> Vec<Error> {
        let timeout = self.choose_timeout(WriteOptions::default().timeout);
        let kind = self.generator.borrow_mut().random_range(0..108);
        let error = match kind {
            0..48 => return self.send_write(member, timeout, kind >= 40).await,
            48..50 => {
                let keys = (0..4).map(|_| self.choose_key(&mut self.generator.borrow_mut())).collect();
                self.client.get_documents(member, keys, timeout).await
            }
            50 => {
                let shards = self.client.list_shards();
                let shard = shards[self.generator.borrow_mut().random_range(0..shards.len() as u32) as usize];
                self.client.export_shard(member, shard, self.keys.clone()).await;
                None
            }
            51..58 => {
                let key = self.choose_key(&mut self.generator.borrow_mut());
                self.client.get_document(member, key, timeout).await.and_then(Result::err)
            }
            58..60 => {
                drop(self.client.get_shards(member).await);
                None
            }
            100.. => {
                let limit = choose(&mut self.generator.borrow_mut(), &[1, 4, 100]);
                self.read_changes(member, limit, timeout).await.and_then(Result::err)
            }
            _ => {
                // Searches that begin together share their batches.
                let search_count = if kind < 66 { 4 } else { 1 };
                let searches = (0..search_count).map(|_| {
                    let mut request = self.create_search();
                    request.timeout = self.choose_timeout(self.search_timeout);
                    request.allow_partial &= !self.expects_availability;
                    self.read_pages(member, request)
                });
                return futures::future::join_all(searches).await.into_iter().flatten().collect();
            }
        };
        Vec::from_iter(error)
    }

    /// Sends one random request through a random node, and checks its success if the scenario expects availability.
    pub async fn send_request(&self) {
        use ErrorCode::{DiskFull, NoQuorum, OutcomeUnknown, Overloaded, ShardsUnreachable, TokenNotReached};
        let cluster = self.client.cluster;
        let (member, start) = (cluster.choose_member(), cluster.simulation.get_elapsed());
        let (was_ready, ended_faults) = (member.is_ready(), member.faults.get_ended_count());
        let errors = self.send_random_request(&member).await;
        let is_well = was_ready && !member.faults.was_active_since(ended_faults) && !member.is_leaving.get();
        let is_outage = |error: &&Error| match error.code {
            Overloaded => {
                !(self.may_have_backlog && error.message.ends_with("is overloaded; the write was not applied"))
            }
            code => matches!(code, NoQuorum | ShardsUnreachable | TokenNotReached | OutcomeUnknown | DiskFull),
        };
        if let Some(error) = errors.iter().find(is_outage).filter(|_| self.expects_availability && is_well) {
            cluster.report_violation("availability", format!("{error} (sent to node {} at {start:?})", member.id));
        }
    }
}
