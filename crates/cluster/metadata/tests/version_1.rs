//! The bytes and the meaning of format version 1: commands, outcomes, the descriptor and checkpoints.

mod version_2;
mod version_3;
mod version_5;

use std::sync::Arc;

use raftsearch_fixture::Fixtures;
use raftsearch_metadata::{
    ClusterState, Collection, Command, ConfigurationReport, MetadataReader, MetadataStateMachine, Move, Outcome,
    ShardPlacement, decode_outcome, encode_descriptor,
};
use raftsearch_model::{
    Action, ApiKey, CollectionSettings, EPOCH_SHIFT, ErrorCode, Filter, Grant, LogIndex, Metric, Predicate, Scalar,
};
use raftsearch_multiraft::{Checkpoint, GroupId, StateMachine, Target};
use raftsearch_simulation::Simulation;

const FIRST_INDEX: LogIndex = (1 << EPOCH_SHIFT) + 1;

fn load_fixtures() -> Fixtures {
    Fixtures::parse(include_str!("fixtures/version-1.txt"))
}

fn create_collection() -> Collection {
    let settings = CollectionSettings {
        dimensions: 384,
        vector_type: Default::default(),
        metric: Metric::L2,
        shards: 1,
        replicas: 3,
        multi_tenant: false,
        routing: Default::default(),
        analyzer: "english".into(),
        analyzer_version: 1,
        max_shard_documents: None,
        field_weights: [("title".into(), 2.5)].into(),
    };
    let shards = vec![ShardPlacement {
        initial_members: vec![(1, 10), (2, 20), (3, 30)],
        target: Target { version: 5, voters: vec![1, 2, 3], learners: vec![6], preferred_leader: Some(2) },
        current_nodes: vec![3, 2, 1],
        configuration_index: 8,
        learner_nodes: Vec::new(),
    }];
    Collection {
        initial_shard_count: None,
        last_merge_index: None,
        id: 900,
        name: "tickets".into(),
        settings,
        first_group: 4,
        shard_map: raftsearch_routing::ShardMap::default().with_first_group(4).into(),
        first_epoch: 2,
        is_dropping: false,
        shards,
    }
}

/// Returns a key with every action, filter, predicate and scalar.
fn create_key() -> Box<ApiKey> {
    let predicates = [
        Predicate::Exists,
        Predicate::In(vec![Scalar::Null, Scalar::Boolean(true)]),
        Predicate::Greater(Scalar::Integer(-300)),
        Predicate::GreaterOrEqual(Scalar::Integer(u64::MAX.into())),
        Predicate::Less(Scalar::Float(0.25)),
        Predicate::LessOrEqual(Scalar::String("2026-01-02T03:04:05Z".into())),
    ];
    let conditions = predicates.map(|predicate| Filter::Condition { key: "k".into(), predicate });
    let grant = Grant {
        earlier_version: None,
        extension: Default::default(),
        name: "reader".into(),
        actions: vec![Action::Search, Action::Write, Action::Monitor, Action::Admin],
        collections: Some(vec!["tickets".into()]),
        tenants: Some(vec!["acme".into()]),
        filter: Some(Filter::And(vec![Filter::Not(Box::new(Filter::Or(conditions.into())))])),
        expires_at: Some(1_900_000_000),
    };
    Box::new(ApiKey { id: "key".into(), secret_hash: std::array::from_fn(|index| 200 + index as u8), grant })
}

type Log = Vec<(&'static str, Command, Result<Outcome, ErrorCode>)>;

fn create_initial_state() -> ClusterState {
    ClusterState::create_initial((1..=3).map(|node| (node, format!("n{node}:7000"), node * 10)))
}

fn create_log() -> Log {
    let done = Ok(Outcome::Done);
    let group = GroupId(1 << EPOCH_SHIFT);
    let registration = Command::RegisterNode { node: 4, address: "d:7000".into(), zone: Some("z".into()), disk: 40 };
    let creation = Command::CreateCollection { collection: create_collection(), base_index: 300 };
    let report = ConfigurationReport::from_voters(group, 400, vec![1, 2]);
    let change = Move { group, base_version: 5, voters: vec![2, 3, 1], preferred_leader: 3 };
    let set_alias = |collection| Command::SetAlias { alias: "current".into(), collection, base_index: 1 << 50 };
    vec![
        ("register_node", registration.clone(), done),
        ("create_collection", creation.clone(), done),
        ("outdated", creation, Ok(Outcome::Outdated)),
        ("report_configurations", Command::ReportConfigurations(vec![report]), done),
        ("apply_moves", Command::ApplyMoves(vec![change]), done),
        ("set_metadata_voters", Command::SetMetadataVoters { base_version: 2, voters: vec![3] }, done),
        ("drain_node", Command::DrainNode(4), done),
        ("drain_absent_node", Command::DrainNode(9), Err(ErrorCode::NotFound)),
        ("drain_needed_node", Command::DrainNode(1), Err(ErrorCode::InvalidRequest)),
        ("remove_node", Command::RemoveNode(4), done),
        ("register_removed_node", registration, Ok(Outcome::NodeRemoved)),
        ("create_key", Command::CreateKey { key: create_key(), base_index: 500 }, done),
        ("revoke_key", Command::RevokeKey("key".into()), done),
        ("set_alias", set_alias(Some(900)), done),
        ("remove_alias", set_alias(None), done),
        ("finish_recovery", Command::FinishRecovery, done),
        ("begin_drop", Command::BeginDrop(900), done),
        ("finish_drop", Command::FinishDrop(900), done),
    ]
}

fn get_state(machine: &MetadataStateMachine) -> Arc<ClusterState> {
    machine.get_reader().downcast::<MetadataReader>().unwrap().get_state()
}

#[test]
fn commands_keep_their_bytes_and_effects() {
    check_log(load_fixtures(), create_log());
}

fn check_log(mut fixtures: Fixtures, log: Log) {
    let initial_state = create_initial_state();
    let descriptor = fixtures.check_bytes("descriptor", &encode_descriptor(&initial_state));
    let simulation = Simulation::new(1);
    let runtime = simulation.add_host("host").start();
    let open_machine = |checkpoint: Option<&Checkpoint>| {
        MetadataStateMachine::open(&runtime, &descriptor, "/".as_ref(), checkpoint).unwrap()
    };
    let mut machine = open_machine(None);
    assert_eq!(*get_state(&machine), initial_state);
    for (index, (name, command, expected)) in (FIRST_INDEX..).zip(log) {
        let previous_state = ClusterState { index, ..(*get_state(&machine)).clone() };
        let entry = fixtures.check_bytes(&format!("{name}.entry"), &command.encode());
        let output = fixtures.check_bytes(&format!("{name}.output"), &machine.apply(index, &entry).unwrap());
        assert_eq!(decode_outcome(&output).unwrap().map_err(|error| error.code), expected, "{name}");
        machine.publish(index);
        assert_eq!(*get_state(&machine) != previous_state, expected == Ok(Outcome::Done), "{name}");

        let checkpoint = simulation.block_on(machine.begin_checkpoint()).unwrap();
        let data = fixtures.check_bytes(&format!("{name}.checkpoint"), &checkpoint.data);
        let reopened = open_machine(Some(&Checkpoint { data, files: Vec::new() }));
        assert_eq!(get_state(&reopened), get_state(&machine), "{name}");
    }
}

#[test]
fn error_codes_of_outcomes_keep_their_numbers() {
    let names = "invalid_request invalid_token unauthenticated forbidden not_found collection_not_found \
                 version_conflict already_exists idempotency_conflict too_large overloaded no_quorum \
                 shards_unreachable token_not_reached outcome_unknown disk_full";
    for (number, name) in (0..).zip(names.split(' ')) {
        let error = decode_outcome(&[1, 1, number, 1, b'm', 1, 7]).unwrap().unwrap_err();
        assert_eq!(
            (error.code.to_string(), error.message, error.unreachable_shards),
            (name.into(), "m".into(), vec![7])
        );
    }
}
