//! The semantics of writes, and their survival through checkpoints.

mod aliases;
mod appends;
mod external_versions;
mod feed;
mod reopening;
mod repetitions;
mod retirement;
mod roles;
mod splits;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raftsearch_index::IndexOptions;
use raftsearch_model::limits::MAX_METADATA_BYTES;
use raftsearch_model::{
    Change, CollectionSettings, Content, DocumentKey, ErrorCode, FormatVersion, LogIndex, Metadata, Metric, Operation,
    Result, Text, WriteEffect, WriteResult,
};
use raftsearch_multiraft::{Checkpoint, StateMachine};
use raftsearch_runtime::Runtime;
use raftsearch_shard::{
    AttemptId, Command, Idempotency, IdempotencyScope, ShardDescriptor, ShardReader, ShardStateMachine, Stamper,
    decode_output, encode_write, may_write_key, verify_file,
};
use raftsearch_simulation::{Host, Simulation};
use rand::Rng;

const DIRECTORY: &str = "/";

struct Replica<'a> {
    simulation: &'a Simulation,
    host: Host,
    runtime: Runtime,
    stamper: Stamper,
    machine: ShardStateMachine,
    log_index: LogIndex,
}

fn open_machine(
    runtime: &Runtime,
    initial_version: FormatVersion,
    checkpoint: Option<&Checkpoint>,
) -> ShardStateMachine {
    let settings = CollectionSettings {
        dimensions: 2,
        vector_type: Default::default(),
        metric: Metric::Dot,
        shards: 4,
        replicas: 3,
        multi_tenant: true,
        routing: Default::default(),
        analyzer: "standard".into(),
        analyzer_version: 1,
        max_shard_documents: None,
        field_weights: Default::default(),
    };
    let descriptor = ShardDescriptor { collection: 9, shard: 3, settings, initial_version }.encode();
    let options = IndexOptions { max_memtable_rows: 8, ..IndexOptions::default() };
    ShardStateMachine::open(runtime, &descriptor, Path::new(DIRECTORY), options, checkpoint).unwrap()
}

impl<'a> Replica<'a> {
    fn new(simulation: &'a Simulation, name: &str) -> Self {
        Self::with_version(simulation, name, FormatVersion::LATEST)
    }

    fn with_version(simulation: &'a Simulation, name: &str, version: FormatVersion) -> Self {
        let host = simulation.add_host(name);
        let runtime = host.start();
        let (stamper, machine) = (Stamper::new(&runtime), open_machine(&runtime, version, None));
        Self { simulation, host, runtime, stamper, machine, log_index: 0 }
    }

    fn apply_entry(&mut self, entry: &Bytes) -> Bytes {
        self.log_index += 1;
        self.machine.apply(self.log_index, entry).unwrap()
    }

    fn apply_command(&mut self, command: &Command) -> Result<Vec<Result<WriteResult>>> {
        let output = self.apply_entry(&self.stamper.stamp_time(command.encode()).unwrap());
        self.machine.publish(self.log_index);
        decode_output(&output)
    }

    /// Writes `operations` as a new attempt, and returns each one's effect and version.
    fn write_batch(&mut self, key: Option<&str>, operations: Vec<Operation>) -> Result<Vec<Summary>, ErrorCode> {
        let results = self.apply_command(&create_write(self.log_index, self.log_index, key, operations));
        let summarize = |result: Result<WriteResult>| {
            result.map(|result| (result.effect, result.token.index)).map_err(|error| error.code)
        };
        Ok(results.map_err(|error| error.code)?.into_iter().map(summarize).collect())
    }

    fn write_at_version(
        &mut self,
        version: FormatVersion,
        key: Option<&Idempotency>,
        operations: &[Operation],
    ) -> Result<Vec<Result<WriteResult>>> {
        let attempt = AttemptId { node: 1, session: 77, sequence: self.log_index, floor: self.log_index };
        decode_output(&self.apply_entry(&encode_write(version, attempt, key, operations)))
    }

    fn write_one(&mut self, key: Option<&str>, operation: Operation) -> Summary {
        self.write_batch(key, vec![operation])?[0]
    }

    fn get_reader(&self) -> Arc<ShardReader> {
        self.machine.get_reader().downcast().unwrap()
    }

    fn get_content(&self, id: &str) -> Option<Content> {
        self.get_reader().get_view().get_document(&DocumentKey::new("acme", id)).unwrap().map(|found| found.content)
    }

    fn restart_from_checkpoint(&mut self) -> Checkpoint {
        self.machine.publish(self.log_index);
        let checkpoint = self.simulation.block_on(self.machine.begin_checkpoint()).unwrap();
        self.machine.remove_unused_files(&checkpoint.files).unwrap();
        self.host.cut_power();
        self.runtime = self.host.start();
        self.stamper = Stamper::new(&self.runtime);
        self.machine = open_machine(&self.runtime, FormatVersion::V1, Some(&checkpoint));
        self.machine.publish(self.log_index);
        checkpoint
    }

    fn advance_minutes(&mut self, minutes: u32) {
        for _ in 0..minutes {
            self.write_batch(None, Vec::new()).unwrap();
            self.host.advance_monotonic_clock(Duration::from_secs(60));
        }
    }
}

type Summary = Result<(WriteEffect, LogIndex), ErrorCode>;

fn create_write(sequence: u64, floor: u64, key: Option<&str>, operations: Vec<Operation>) -> Command {
    let scope = if operations.len() > 1 { IdempotencyScope::Shard } else { IdempotencyScope::Document };
    let idempotency = key.map(|key| Idempotency { key: key.into(), scope });
    Command::Write { attempt: AttemptId { node: 1, session: 77, sequence, floor }, idempotency, operations }
}

fn create_content(text: Option<&str>, vector: Option<f32>, metadata: &str) -> Content {
    Content {
        text: text.map(|text| Text::Plain(text.into())),
        vector: vector.map(|value| vec![value, 1.0]).map(Into::into),
        metadata: Metadata::from_stored_json(metadata.into()),
        chunks: Vec::new(),
    }
}

fn create_operation(id: &str, change: Change, if_version: Option<LogIndex>) -> Operation {
    Operation { key: DocumentKey::new("acme", id), change, if_version: if_version.map(Into::into) }
}

fn create_put(id: &str, text: &str) -> Operation {
    create_operation(id, Change::Put(create_content(Some(text), None, "{}")), None)
}

fn create_delete(id: &str) -> Operation {
    create_operation(id, Change::Delete, None)
}

fn set_external_version(operation: Operation, version: u64) -> Operation {
    Operation { change: operation.change.with_external_version(Some(version), false).unwrap(), ..operation }
}

#[test]
fn if_version_is_compare_and_set() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let mut write =
        |operation, version: u64| replica.write_one(None, Operation { if_version: Some(version.into()), ..operation });
    assert_eq!(write(create_put("1", "a"), 0), Ok((WriteEffect::Created, 1)));
    assert_eq!(write(create_put("1", "b"), 0), Err(ErrorCode::VersionConflict));
    assert_eq!(write(create_put("1", "c"), 1), Ok((WriteEffect::Updated, 3)));
    assert_eq!(write(create_put("1", "d"), 1), Err(ErrorCode::VersionConflict));
    assert_eq!(write(create_delete("1"), 3), Ok((WriteEffect::Deleted, 5)));
    assert_eq!(write(create_delete("1"), 3), Err(ErrorCode::VersionConflict));
    assert_eq!(write(create_delete("1"), 0), Ok((WriteEffect::NotFound, 7)));
}

#[test]
fn a_patch_never_separates_a_text_from_its_vector() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let original = create_content(Some("old"), Some(1.0), r#"{"a":1,"b":2}"#);
    replica
        .write_batch(None, vec![create_operation("1", Change::Put(original), None), create_put("2", "old")])
        .unwrap();
    let mut patch = |id, text, vector, metadata, if_version| {
        replica.write_one(None, create_operation(id, Change::Patch(create_content(text, vector, metadata)), if_version))
    };
    assert_eq!(patch("1", Some("new"), None, "{}", Some(1)), Err(ErrorCode::InvalidRequest));
    assert_eq!(patch("1", None, Some(2.0), "{}", None), Err(ErrorCode::InvalidRequest));
    assert_eq!(patch("1", None, Some(2.0), "{}", Some(1)), Ok((WriteEffect::Updated, 4)));
    assert_eq!(patch("1", Some("new"), Some(3.0), r#"{"c":3}"#, None), Ok((WriteEffect::Updated, 5)));
    assert_eq!(patch("1", None, None, r#"{"a":null}"#, Some(5)), Ok((WriteEffect::Updated, 6)));
    assert_eq!(patch("2", Some("new"), None, "{}", None), Ok((WriteEffect::Updated, 7)));
    assert_eq!(patch("3", None, None, "{}", None), Err(ErrorCode::NotFound));
    assert_eq!(patch("3", Some("new"), None, "{}", Some(1)), Err(ErrorCode::NotFound));
    let large = ["x", "y"].map(|key| format!(r#"{{"{key}":"{}"}}"#, "z".repeat(MAX_METADATA_BYTES / 2)));
    assert!(patch("2", None, None, &large[0], None).is_ok());
    assert!(patch("2", None, None, &large[0], None).is_ok());
    assert_eq!(patch("2", None, None, &large[1], None), Err(ErrorCode::TooLarge));
    assert_eq!(replica.get_content("1"), Some(create_content(Some("new"), Some(3.0), r#"{"b":2,"c":3}"#)));
    assert!(replica.get_content("2") == Some(create_content(Some("new"), None, &large[0])));
}

#[test]
fn operations_in_one_entry_have_the_results_of_separate_entries() {
    for seed in 0..20 {
        let simulation = Simulation::new(seed);
        let mut random = simulation.create_generator();
        let (mut together, mut separate) = (Replica::new(&simulation, "a"), Replica::new(&simulation, "b"));
        let puts = ["0", "1", "2"].map(|id| create_put(id, "old"));
        assert_eq!(together.write_batch(None, puts.to_vec()), separate.write_batch(None, puts.to_vec()));
        // After this much work, the patches of one document are coalesced.
        let mut operations = vec![create_put("large", &" ".repeat(1 << 20))];
        for step in 0..40 {
            let value = ["null".to_owned(), step.to_string(), format!("\"{}\"", "x".repeat(600_000))];
            let metadata = format!(r#"{{"k{}":{}}}"#, step % 3, value[random.random_range(0..3)]);
            let (text, vector) = (random.random_bool(0.3).then(|| format!("w{step}")), random.random_bool(0.2));
            let content = create_content(text.as_deref(), vector.then_some(step as f32), &metadata);
            let change = match random.random_range(0..12) {
                0 => Change::Delete,
                1 | 2 => Change::Put(content),
                _ => Change::Patch(content),
            };
            let if_version = random.random_bool(0.3).then(|| random.random_range(0..3));
            operations.push(create_operation(&random.random_range(0..4).to_string(), change, if_version));
        }
        let write_as_version_2 = |operation: &Operation| {
            let entry = create_write(separate.log_index, 0, None, vec![operation.clone()]).encode();
            separate.log_index += 1;
            decode_output(&separate.machine.apply(2, &entry).unwrap()).unwrap().remove(0)
        };
        let expected: Vec<_> = operations.iter().map(write_as_version_2).collect();
        separate.machine.publish(2);
        let actual = together.apply_command(&create_write(1, 0, None, operations)).unwrap();
        // Each repetition of an index begins a leadership.
        let remove_issuer = |result: Result<WriteResult>| {
            result.map(|it| (it.token.index, it.effect)).map_err(|error| (error.code, error.message))
        };
        let [actual, expected] =
            [actual, expected].map(|results| Vec::from_iter(results.into_iter().map(remove_issuer)));
        assert_eq!(actual, expected, "seed {seed}");
        let digests = [together, separate].map(|replica| replica.get_reader().get_view().compute_digest().unwrap());
        assert_eq!(digests[0], digests[1], "seed {seed}");
    }
}

#[test]
fn a_repeated_attempt_does_not_resurrect_a_deleted_document() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let put = create_write(5, 5, None, vec![create_put("1", "a")]);
    let first_results = replica.apply_command(&put);
    replica.apply_command(&create_write(6, 5, None, vec![create_delete("1")])).unwrap();
    replica.restart_from_checkpoint();
    assert_eq!(replica.apply_command(&put), first_results);
    replica.apply_command(&create_write(7, 7, None, Vec::new())).unwrap();
    assert_eq!(replica.apply_command(&put).unwrap_err().code, ErrorCode::OutcomeUnknown);
    assert_eq!(replica.get_content("1"), None);
}

#[test]
fn an_idempotency_key_is_scoped_and_bound_to_its_body() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    assert_eq!(replica.write_one(Some("k"), create_put("1", "a")), Ok((WriteEffect::Created, 1)));
    assert_eq!(replica.write_one(Some("k"), create_put("1", "b")), Err(ErrorCode::IdempotencyConflict));
    assert_eq!(replica.write_one(Some("k"), create_put("2", "b")), Ok((WriteEffect::Created, 3)));
    let lines = vec![create_delete("1"), create_delete("1")];
    let expected = Ok(vec![Ok((WriteEffect::Deleted, 4)), Ok((WriteEffect::NotFound, 4))]);
    assert_eq!(replica.write_batch(Some("k"), lines.clone()), expected);
    assert_eq!(replica.write_batch(Some("k"), lines), expected);
    assert_eq!(replica.write_batch(Some("k"), vec![create_delete("2"); 2]), Err(ErrorCode::IdempotencyConflict));
    assert_eq!(replica.write_one(Some("k"), create_put("1", "a")), Ok((WriteEffect::Created, 1)));
    assert_eq!(replica.get_content("1"), None);
}

#[test]
fn idempotency_keys_survive_a_restart_and_then_expire_with_their_files() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let write_keyed =
        |replica: &mut Replica, number: u64| replica.write_one(Some(&number.to_string()), create_delete("1"));
    for number in 1..=20_000 {
        write_keyed(&mut replica, number).unwrap();
    }
    let checkpoint = replica.restart_from_checkpoint();
    assert!(checkpoint.files.len() >= 2 && checkpoint.data.len() < 300_000);
    for name in &checkpoint.files {
        verify_file(&replica.runtime, &Path::new(DIRECTORY).join(name)).unwrap();
    }
    replica.host.set_wall_clock_offset_ms(86_400_000);
    replica.advance_minutes(11);
    for number in [1, 10_000, 20_000] {
        assert_eq!(write_keyed(&mut replica, number), Ok((WriteEffect::NotFound, number)));
    }
    replica.advance_minutes(5);
    assert_eq!(write_keyed(&mut replica, 1), Ok((WriteEffect::NotFound, replica.log_index)));
    replica.restart_from_checkpoint();
    let remaining_files = replica.runtime.disk.list_directory(Path::new(DIRECTORY)).unwrap();
    assert!(!remaining_files.iter().any(|name| name.starts_with("idempotency")), "{remaining_files:?}");
}

#[test]
fn a_later_part_is_deduplicated_wherever_it_ends() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::with_version(&simulation, "a", FormatVersion::V1);
    let scope = IdempotencyScope::LaterPart { fingerprint: 5, offset: 32 };
    let (key, lines) = (Idempotency { key: "k".into(), scope }, [create_put("1", "a"), create_put("2", "b")]);
    let results = replica.write_at_version(FormatVersion::V1, Some(&key), &lines);
    assert_eq!(replica.write_at_version(FormatVersion::V3, Some(&key), &lines[..1]), results);
}

#[test]
fn an_entry_of_32_lines_counts_each_patched_document_once() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let padding = " ".repeat(120 << 10);
    let edit = Change::Edit(Box::new(raftsearch_model::Edit {
        appended_text: Some(Text::Plain("closed".into())),
        added_values: Metadata::from_stored_json(r#"{"tags":[1]}"#.into()),
        ..Default::default()
    }));
    let versioned = Change::Versioned { external_version: 1, content: None };
    for (padding, change, expected_count) in
        [(&padding, &edit, 32), (&padding.repeat(3), &edit, 12), (&padding.repeat(3), &versioned, 32)]
    {
        let content = create_content(Some(padding), None, &format!(r#"{{"a":"{padding}"}}"#));
        let lines = Vec::from_iter((0..32).map(|id| create_operation(&id.to_string(), change.clone(), None)));
        for line in &lines {
            replica.write_one(None, Operation { change: Change::Put(content.clone()), ..line.clone() }).unwrap();
        }
        assert_eq!(replica.write_at_version(FormatVersion::V3, None, &lines).unwrap().len(), expected_count);
    }
}

#[test]
fn a_drop_is_final() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    assert!(!replica.get_reader().is_dropped());
    assert_eq!(replica.apply_command(&Command::Drop), Ok(Vec::new()));
    assert!(replica.get_reader().is_dropped());
    replica.restart_from_checkpoint();
    assert!(replica.get_reader().is_dropped());
    assert_eq!(replica.write_one(None, create_put("1", "a")), Err(ErrorCode::CollectionNotFound));
}

#[test]
fn a_dropped_replica_seals_its_memtable_from_version_3_on() {
    for (version, is_sealed) in [(FormatVersion::V2, false), (FormatVersion::V3, true)] {
        let simulation = Simulation::new(1);
        let mut replica = Replica::with_version(&simulation, "a", version);
        replica.write_at_version(version, None, &[create_put("1", "a")]).unwrap();
        replica.apply_command(&Command::Drop).unwrap();
        assert_eq!(replica.apply_command(&Command::Compact).unwrap_err().code, ErrorCode::CollectionNotFound);
        assert_eq!(replica.get_reader().get_view().has_pending_builds(), is_sealed, "{version:?}");
    }
}

#[test]
fn entries_name_the_keys_that_they_may_write() {
    let hash_key = |id: u32| DocumentKey::new("acme", id.to_string()).compute_hash();
    let entry = create_write(0, 0, None, (0..50).map(|id| create_delete(&id.to_string())).collect()).encode();
    assert!((0..100).all(|id| may_write_key(&entry, hash_key(id)) == (id < 50)));
    assert!(may_write_key(&entry[..30], hash_key(99)));
    assert!(may_write_key(&Command::Drop.encode(), hash_key(99)));
    assert!(!may_write_key(&Command::Compact.encode(), hash_key(99)));
}

#[test]
fn malformed_writes_are_refused_and_unknown_formats_stop_the_replica() {
    let simulation = Simulation::new(1);
    let mut replica = Replica::new(&simulation, "a");
    let entry = create_write(0, 0, None, vec![create_put("1", "a")]).encode();
    let output = replica.apply_entry(&entry.slice(..entry.len() - 1));
    assert_eq!(decode_output(&output).unwrap_err().code, ErrorCode::InvalidRequest);
    let content = Content { vector: Some(vec![1.0; 3].into()), ..Content::default() };
    assert_eq!(
        replica.write_one(None, create_operation("1", Change::Put(content), None)),
        Err(ErrorCode::InvalidRequest)
    );
    let future_entry = Bytes::from([&[200], &entry[1..]].concat());
    assert_eq!(replica.stamper.stamp_time(future_entry.clone()), None);
    assert!(replica.machine.apply(9, &future_entry).is_err());
}

#[test]
fn outputs_and_digests_do_not_depend_on_batching_or_restarts() {
    for seed in 0..10 {
        let simulation = Simulation::new(seed);
        let mut random = simulation.create_generator();
        let (mut steady, mut restarted) = (Replica::new(&simulation, "a"), Replica::new(&simulation, "b"));
        for step in 0..300_u64 {
            let id = random.random_range(0..30).to_string();
            let content = create_content(Some(&format!("w{} w{id}", step % 3)), Some(1.0), r#"{"a":1}"#);
            let change = match random.random_range(0..5) {
                0 => Change::Delete,
                1 => Change::Patch(create_content(None, None, &format!(r#"{{"a":{}}}"#, step % 4))),
                _ => Change::Put(content),
            };
            let (key, sequence) = (random.random_bool(0.3).then_some("k"), step + random.random_range(0..8));
            let command = match random.random_range(0..50) {
                0 => Command::Compact,
                1 => Command::Purge,
                _ => create_write(sequence, step + 1, key, vec![create_operation(&id, change, None)]),
            };
            steady.host.advance_monotonic_clock(Duration::from_secs(20));
            let entry = steady.stamper.stamp_time(command.encode()).unwrap();
            assert_eq!(steady.apply_entry(&entry), restarted.apply_entry(&entry), "seed {seed}, step {step}");
            steady.machine.publish(steady.log_index);
            if random.random_bool(0.05) {
                restarted.restart_from_checkpoint();
                let digests =
                    [&steady, &restarted].map(|replica| replica.get_reader().get_view().compute_digest().unwrap());
                assert_eq!(digests[0], digests[1], "seed {seed}, step {step}");
            }
        }
    }
}
