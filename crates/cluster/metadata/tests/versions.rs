//! The cluster version, and entries of other releases.

use bytes::Bytes;
use raftsearch_metadata::{ClusterState, Command, MetadataReader, MetadataStateMachine, Outcome, decode_outcome};
use raftsearch_model::{ErrorCode, FormatVersion};
use raftsearch_multiraft::StateMachine;
use raftsearch_simulation::Simulation;

fn create_state() -> ClusterState {
    ClusterState::create_initial((1..=2).map(|node| (node, format!("node{node}:7801"), node * 10)))
}

#[test]
fn version_rises_only_if_the_disk_of_every_member_is_prepared() {
    let mut state = create_state();
    for (prepared_nodes, outcome, version) in [
        (vec![(1, 10)], Outcome::Outdated, FormatVersion::V1),
        (vec![(1, 10), (2, 21)], Outcome::Outdated, FormatVersion::V1),
        (vec![(1, 10), (2, 20)], Outcome::Done, FormatVersion::V2),
    ] {
        let command = Command::RaiseVersion { version: FormatVersion::V2, prepared_nodes };
        assert_eq!((state.apply_command(1, command), state.version), (Ok(outcome), version));
        assert_eq!(ClusterState::decode(&state.encode()).unwrap(), state);
    }
}

#[test]
fn unknown_command_is_refused_without_failing_the_replica() {
    let (simulation, state) = (Simulation::new(1), create_state());
    let runtime = simulation.add_host("host").start();
    let mut machine = MetadataStateMachine::open(&runtime, &state.encode(), "/".as_ref(), None).unwrap();
    let drain = &Command::DrainNode(1).encode()[1..];
    for entry in [vec![1, 100], [&[2], drain].concat(), [&[200], drain].concat()] {
        let output = machine.apply(1, &Bytes::from(entry)).unwrap();
        assert_eq!(decode_outcome(&output).unwrap().unwrap_err().code, ErrorCode::InvalidRequest);
    }
    machine.publish(0);
    assert_eq!(*machine.get_reader().downcast::<MetadataReader>().unwrap().get_state(), state);
}

#[test]
fn raise_to_version_6_keeps_the_initial_version_of_earlier_collections() {
    let mut state =
        ClusterState { version: FormatVersion::V5, ..ClusterState::create_initial([(1, "a".to_owned(), 1)]) };
    let create_collection = |state: &mut ClusterState, index, name| {
        let request = serde_json::from_slice(br#"{"dimensions": 2}"#).unwrap();
        let collection = raftsearch_metadata::plan_collection(state, index, name, request, 1, |_| true).unwrap();
        state.apply_command(index, Command::CreateCollection { collection, base_index: index - 1 }).unwrap();
    };
    create_collection(&mut state, 1, "earlier");
    state.apply_command(2, Command::RaiseVersion { version: FormatVersion::V6, prepared_nodes: vec![(1, 1)] }).unwrap();
    create_collection(&mut state, 3, "later");

    let state = ClusterState::decode(&state.encode()).unwrap();
    let versions = ["earlier", "later"].map(|name| state.get_initial_version(&state.collections[name]));
    assert_eq!(versions, [FormatVersion::V5, FormatVersion::V6]);
}

#[test]
fn raise_to_version_4_keeps_the_versions_of_earlier_keys_and_collections() {
    for version in [FormatVersion::V1, FormatVersion::V2, FormatVersion::V3] {
        let mut state = ClusterState { version, ..ClusterState::create_initial([(1, "a".to_owned(), 1)]) };
        let key = raftsearch_model::ApiKey { id: "a".to_owned(), secret_hash: [0; 32], grant: Default::default() };
        state.apply_command(1, Command::create_key(&key, 0)).unwrap();
        let request = serde_json::from_slice(br#"{"dimensions": 2}"#).unwrap();
        let collection = raftsearch_metadata::plan_collection(&state, 7, "tickets", request, 1, |_| true);
        state.apply_command(2, Command::CreateCollection { collection: collection.unwrap(), base_index: 1 }).unwrap();
        let command = Command::RaiseVersion { version: FormatVersion::V4, prepared_nodes: vec![(1, 1)] };
        state.apply_command(3, command).unwrap();

        let decoded = ClusterState::decode(&state.encode()).unwrap();
        assert_eq!((decoded.version, &decoded), (FormatVersion::V4, &state));
        assert_eq!(decoded.get_initial_version(&decoded.collections["tickets"]), version);
        assert_eq!(decoded.api_keys["a"].grant.earlier_version, (version < FormatVersion::V3).then_some(version));
    }
}
