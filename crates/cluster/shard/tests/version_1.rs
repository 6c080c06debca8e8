//! The bytes and the meaning of format version 1: entries, outputs, the descriptor and a checkpoint's inline data.

mod version_2;
mod version_3;
mod version_5;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use raftsearch_fixture::Fixtures;
use raftsearch_index::IndexOptions;
use raftsearch_model::WriteEffect::{Created, Deleted, NotFound, Updated};
use raftsearch_model::{
    Change, CollectionSettings, Content, DocumentKey, ErrorCode, LogIndex, Metadata, Metric, Operation, Text, Token,
    WriteEffect, WriteResult,
};
use raftsearch_multiraft::{Checkpoint, StateMachine};
use raftsearch_shard::{
    AttemptId, Command, Idempotency, IdempotencyScope, ShardDescriptor, ShardReader, ShardStateMachine,
    compute_fingerprint, decode_output,
};
use raftsearch_simulation::Simulation;

/// The log index of the results and each operation's result, or the error of the whole entry.
type Expected<'a> = Result<(LogIndex, &'a [Result<WriteEffect, ErrorCode>]), ErrorCode>;

fn load_fixtures() -> Fixtures {
    Fixtures::parse(include_str!("fixtures/version-1.txt"))
}

fn create_descriptor(metric: Metric) -> ShardDescriptor {
    let settings = CollectionSettings {
        dimensions: 2,
        vector_type: Default::default(),
        metric,
        shards: 4,
        replicas: 5,
        multi_tenant: true,
        routing: Default::default(),
        analyzer: "standard".into(),
        analyzer_version: 1,
        max_shard_documents: None,
        field_weights: [("title".into(), 2.5)].into(),
    };
    ShardDescriptor { collection: 900, shard: 3, settings, initial_version: raftsearch_model::FormatVersion::V1 }
}

struct Replica {
    simulation: Simulation,
    fixtures: Fixtures,
    machine: ShardStateMachine,
    log_index: LogIndex,
}

impl Replica {
    fn open(checkpoint: Option<&Checkpoint>, log_index: LogIndex) -> Self {
        let simulation = Simulation::new(1);
        let (runtime, descriptor) = (simulation.add_host("a").start(), create_descriptor(Metric::Dot).encode());
        let machine =
            ShardStateMachine::open(&runtime, &descriptor, Path::new("/"), IndexOptions::default(), checkpoint);
        Self { simulation, fixtures: load_fixtures(), machine: machine.unwrap(), log_index }
    }

    fn create_write(&self, scope: Option<IdempotencyScope>, operations: &[Operation]) -> Bytes {
        let attempt = AttemptId { node: 7, session: 1 << 60, sequence: 300 + self.log_index, floor: 200 };
        let idempotency = scope.map(|scope| Idempotency { key: "key".into(), scope });
        Command::Write { attempt, idempotency, operations: operations.to_vec() }.encode()
    }

    fn apply_entry(&mut self, entry: &Bytes) -> Bytes {
        self.log_index += 1;
        let output = self.machine.apply(self.log_index, entry).unwrap();
        self.machine.publish(self.log_index);
        output
    }

    fn check_output(&mut self, name: &str, entry: &Bytes, expected: Expected) {
        let output = self.apply_entry(entry);
        let results = decode_output(&self.fixtures.check_bytes(&format!("{name}.output"), &output));
        let actual = results.map(|results| results.into_iter().map(|result| result.map_err(|error| error.code)));
        let expected = expected.map(|(index, effects)| {
            let token = Token { issuer: 900, shard: 3, split_id: Default::default(), index };
            effects.iter().map(|effect| effect.map(|effect| WriteResult { token, effect })).collect()
        });
        assert_eq!(actual.map(Vec::from_iter).map_err(|error| error.code), expected, "{name}");
    }

    fn check_entry(&mut self, name: &str, entry: &Bytes, expected: Expected) {
        let entry = self.fixtures.check_bytes(&format!("{name}.entry"), entry);
        self.check_output(name, &entry, expected);
    }

    fn check_write(
        &mut self,
        name: &str,
        scope: Option<IdempotencyScope>,
        operations: &[Operation],
        expected: Expected,
    ) {
        self.check_entry(name, &self.create_write(scope, operations), expected);
    }

    fn get_document(&self, id: &str) -> Option<(LogIndex, Content)> {
        let reader: Arc<ShardReader> = self.machine.get_reader().downcast().unwrap();
        let document = reader.get_view().get_document(&DocumentKey::new("acme", id)).unwrap();
        document.map(|document| (document.version, document.content))
    }
}

fn create_content(text: Option<Text>, vector: Option<f32>, metadata: &str) -> Content {
    let metadata = Metadata::from_stored_json(metadata.into());
    Content { text, vector: vector.map(|value| vec![value, -0.5]).map(Into::into), metadata, chunks: Vec::new() }
}

fn create_fields(fields: &[(&str, &str)]) -> Option<Text> {
    Some(Text::Fields(fields.iter().map(|&(name, text)| (name.into(), text.into())).collect()))
}

fn create_operation(id: &str, change: Change, if_version: Option<LogIndex>) -> Operation {
    Operation { key: DocumentKey::new("acme", id), change, if_version: if_version.map(Into::into) }
}

fn create_deletes(ids: &[&str]) -> Vec<Operation> {
    ids.iter().map(|id| create_operation(id, Change::Delete, None)).collect()
}

#[test]
fn descriptors_keep_their_bytes() {
    let mut fixtures = load_fixtures();
    for (name, metric) in [("cosine", Metric::Cosine), ("dot", Metric::Dot), ("l2", Metric::L2)] {
        let descriptor = create_descriptor(metric);
        let bytes = fixtures.check_bytes(&format!("descriptor.{name}"), &descriptor.encode());
        assert_eq!(ShardDescriptor::decode(&bytes).unwrap(), descriptor);
    }
}

#[test]
fn operations_keep_their_bytes_and_effects() {
    let mut replica = Replica::open(None, 0);
    let plain = create_content(Some(Text::Plain("Refund 返金".into())), Some(1.5), r#"{"a":1,"b":{"c":2},"d":3}"#);
    let fields = create_content(create_fields(&[("body", "b"), ("title", "t")]), None, "{}");
    let contents = [("plain", plain.clone()), ("fields", fields), ("empty", Content::default())];
    let puts = contents.clone().map(|(id, content)| create_operation(id, Change::Put(content), None));
    replica.check_write("put", None, &puts, Ok((1, &[Ok(Created); 3])));
    for (id, content) in contents {
        assert_eq!(replica.get_document(id), Some((1, content)));
    }

    let create_patch = |id, text, vector, metadata, if_version| {
        create_operation(id, Change::Patch(create_content(text, vector, metadata)), if_version)
    };
    let patches = [
        create_patch("plain", None, Some(2.5), "{}", Some(1)),
        create_patch("plain", None, None, r#"{"a":null,"b":{"e":null},"f":[1e30]}"#, None),
        create_patch("fields", create_fields(&[("comments", "c")]), Some(3.5), r#"{"g":true}"#, None),
    ];
    replica.check_write("patch", None, &patches, Ok((2, &[Ok(Updated); 3])));
    let (version, patched) = replica.get_document("plain").unwrap();
    assert_eq!((version, patched.text, patched.vector), (2, plain.text.clone(), Some(vec![2.5, -0.5].into())));
    replica.fixtures.check_bytes("patch.metadata", patched.metadata.as_json().as_bytes());
    // A patch of version 1 replaces all text fields.
    let replaced = create_content(create_fields(&[("comments", "c")]), Some(3.5), r#"{"g":true}"#);
    assert_eq!(replica.get_document("fields"), Some((2, replaced)));

    let refused = [
        create_patch("absent", None, None, "{}", Some(9)),
        create_patch("plain", plain.text, None, "{}", None),
        create_patch("plain", None, Some(1.0), "{}", None),
        create_operation("plain", Change::Delete, Some(1000)),
        create_operation("absent", Change::Put(Content::default()), Some(1)),
    ];
    let (invalid, conflict) = (ErrorCode::InvalidRequest, ErrorCode::VersionConflict);
    let errors = [ErrorCode::NotFound, invalid, invalid, conflict, conflict].map(Err);
    replica.check_write("refused", None, &refused, Ok((3, &errors)));

    replica.check_write("delete", None, &create_deletes(&["plain", "plain"]), Ok((4, &[Ok(Deleted), Ok(NotFound)])));
    assert_eq!(replica.get_document("plain"), None);

    // The first patch fills the limit of 1 MiB exactly.
    let large = format!(r#"{{"x":"{}"}}"#, "z".repeat((1 << 20) - 8));
    let patches = [&large, r#"{"y":1}"#].map(|metadata| create_patch("empty", None, None, metadata, None));
    let expected = Ok((5, &[Ok(Updated), Err(ErrorCode::TooLarge)][..]));
    replica.check_output("too_large", &replica.create_write(None, &patches), expected);

    let content = Content { vector: Some(vec![1.0].into()), ..Content::default() };
    replica.check_write("malformed", None, &[create_operation("a", Change::Put(content), None)], Err(invalid));
}

#[test]
fn other_kinds_keep_their_bytes_and_effects() {
    let mut replica = Replica::open(None, 0);
    for (name, command) in [("compact", Command::Compact), ("purge", Command::Purge), ("drop", Command::Drop)] {
        replica.check_entry(name, &command.encode(), Ok((0, &[])));
    }
    replica.check_write("dropped", None, &[], Err(ErrorCode::CollectionNotFound));
}

#[test]
fn deduplication_keeps_its_bytes_and_effects() {
    use IdempotencyScope::{Document, FirstPart, LaterPart, Shard};
    let mut replica = Replica::open(None, 0);
    let lines = create_deletes(&["a", "b", "c"]);
    let fingerprint = compute_fingerprint(&lines);
    let first_entry = replica.create_write(Some(Document), &lines[..1]);
    replica.check_entry("scope_document", &first_entry, Ok((1, &[Ok(NotFound)])));
    replica.check_write("scope_other_document", Some(Document), &lines[1..2], Ok((2, &[Ok(NotFound)])));
    replica.check_write("scope_first_part", Some(FirstPart { fingerprint }), &lines[..2], Ok((3, &[Ok(NotFound); 2])));
    let later_part = Some(LaterPart { fingerprint, offset: 2 });
    replica.check_write("scope_later_part", later_part, &lines[2..], Ok((4, &[Ok(NotFound)])));

    let checkpoint = replica.simulation.block_on(replica.machine.begin_checkpoint()).unwrap();
    let data = replica.fixtures.check_bytes("checkpoint", &checkpoint.data);
    let mut replica = Replica::open(Some(&Checkpoint { data, files: Vec::new() }), 4);
    replica.check_output("scope_document", &first_entry, Ok((1, &[Ok(NotFound)])));
    replica.check_write("retry_document", Some(Document), &lines[1..2], Ok((2, &[Ok(NotFound)])));
    replica.check_write("retry_shard", Some(Shard), &lines, Ok((3, &[Ok(NotFound); 2])));
    replica.check_write("retry_later_part", later_part, &lines[2..], Ok((4, &[Ok(NotFound)])));
    replica.check_write("conflict", Some(Shard), &lines[..2], Err(ErrorCode::IdempotencyConflict));
    let attempt = AttemptId { node: 7, session: 1 << 60, sequence: 199, floor: 0 };
    let entry = Command::Write { attempt, idempotency: None, operations: lines }.encode();
    replica.check_entry("abandoned", &entry, Err(ErrorCode::OutcomeUnknown));
}

#[test]
fn stamps_expire_a_key_after_15_minutes_of_one_clock() {
    let mut replica = Replica::open(None, 0);
    for minute in 0..=16_u64 {
        let mut entry = replica.create_write(Some(IdempotencyScope::Shard), &create_deletes(&["a"])).to_vec();
        entry[2..18].copy_from_slice([77, minute * 60_000].map(u64::to_le_bytes).as_flattened());
        let results = decode_output(&replica.apply_entry(&entry.into())).unwrap();
        assert_eq!(results[0].as_ref().unwrap().token.index, if minute <= 15 { 1 } else { 17 });
    }
}
