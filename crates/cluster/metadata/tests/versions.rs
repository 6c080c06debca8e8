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
