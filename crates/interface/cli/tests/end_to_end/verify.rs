//! Short, fixed runs of the fault test.

use serde_json::Value;

use crate::harness::{TestCluster, run_command};

const LIGHT_LOAD: &str = "--seed 1 --clients 6 --shards 4 --filler-rate 256";

/// Runs `verify` with `arguments`, and returns the counts of its verdict. A failure keeps the histories and logs.
fn run_verify(arguments: &str) -> Value {
    let directory = tempfile::tempdir().unwrap().keep();
    let arguments = format!("verify {LIGHT_LOAD} {arguments} --output-dir");
    run_command(&arguments.split(' ').chain([directory.to_str().unwrap()]).collect::<Vec<_>>()).unwrap();
    let verdict: Value = serde_json::from_slice(&std::fs::read(directory.join("verdict.json")).unwrap()).unwrap();
    std::fs::remove_dir_all(directory).unwrap();
    assert_eq!(verdict["violations"], Value::Array(Vec::new()));
    for name in ["keys read back", "searches equal to the oracle", "equal digests", "data reads equal to the model"] {
        assert!(verdict["counts"]["checks"][name].as_u64().unwrap() > 0, "{name} in {verdict}");
    }
    verdict["counts"].clone()
}

#[test]
fn a_history_under_faults_has_no_violation() {
    let counts = run_verify("--faults 12");
    assert!(counts["checks"]["faults"].as_u64().unwrap() >= 12);
}

#[test]
fn a_history_with_reindexes_under_faults_has_no_violation() {
    run_verify("--faults 8 --reindex");
}

#[test]
fn a_history_with_splits_chunks_and_tenant_routing_under_faults_has_no_violation() {
    let counts = run_verify("--faults 8 --split --chunks --routing tenant --vector-type f16");
    for name in ["splits during the faults", "writes during backups"] {
        assert!(counts["checks"][name].is_number(), "{name} in {counts}");
    }
}

#[test]
fn a_history_of_two_replicas_under_faults_has_no_violation() {
    let counts = run_verify("--faults 8 --replicas 2 --fault-kinds kill,pause,isolate,wipe");
    assert!(counts["faults"]["wipe"].is_number() && counts["faults"]["kill"].is_number(), "{counts}");
}

#[test]
fn a_running_cluster_is_checked_through_its_urls() {
    let cluster = TestCluster::start(3);
    let counts = run_verify(&format!("--duration 2 --urls {}", cluster.list_urls().join(",")));
    assert!(counts["faults"].is_null());
}

#[test]
#[ignore = "needs the binary of the previous release in RAFTSEARCH_VERSION_5_BINARY"]
fn an_upgrade_from_the_previous_release_has_no_violation() {
    let previous_binary = crate::harness::find_release_binary(crate::harness::LATEST_VERSION - 1).unwrap();
    let counts = run_verify(&format!("--faults 0 --upgrade-from {}", previous_binary.display()));
    assert_eq!(counts["upgrade"]["completed upgrade"], 1);
}
