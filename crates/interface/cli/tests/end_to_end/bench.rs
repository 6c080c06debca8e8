//! `raftsearch bench` runs, checks and reports.

use std::path::Path;
use std::process::Command;
use std::thread;

use serde_json::{Value, json};

use crate::harness::{BINARY, TestCluster, generate_name, run_command};

const SMALL_RUN: &str =
    "--documents 3000 --shards 4 --rate 100 --settle-timeout 0 --warmup 0 --step-duration 1 --threads 2";

/// Runs `bench` with `arguments`, and returns the JSON report or the standard error.
fn run_bench(arguments: &str, report_path: &Path) -> Result<Value, String> {
    let arguments = ["bench"].into_iter().chain(arguments.split(' ')).chain(["--json", report_path.to_str().unwrap()]);
    run_command(&arguments.collect::<Vec<_>>())?;
    Ok(serde_json::from_slice(&std::fs::read(report_path).unwrap()).unwrap())
}

fn count_searches(phase: &Value) -> u64 {
    phase["summary"]["requests"]["search"]["succeeded"]["count"].as_u64().unwrap()
}

#[test]
fn a_run_with_a_killed_and_restarted_node_has_no_wrong_answer() {
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        format!("{SMALL_RUN} --phases load,mixed,visibility --duration 4 --events 1:kill:2,2:start:2,2:wait");
    let report = run_bench(&arguments, &directory.path().join("report")).unwrap();
    assert_eq!(report["checks"]["violations"], json!({}));
    assert_eq!(report["checks"]["counts"]["digests"], 12);
    for name in ["responses", "samples", "read_backs"] {
        assert!(report["checks"]["counts"][name].as_u64() > Some(0), "{name}");
    }
    assert_eq!(report["phases"][2]["events"].as_array().unwrap().len(), 3);
}

#[test]
fn a_growth_run_is_checked_and_reported_by_class() {
    let directory = tempfile::tempdir().unwrap();
    let traffic = "--duration 3 --events 0:writes:50,0:import:200 --import-rate 100";
    let arguments = format!("{SMALL_RUN} --workload growth --tenants 50 --dimensions 160 --nodes 1 {traffic}");
    let report = run_bench(&arguments, &directory.path().join("report")).unwrap();
    assert_eq!(report["checks"]["violations"], json!({}));
    for class in ["tiny", "small", "medium", "large"] {
        let searches = &report["classes"]["2"][class]["0"]["searches"];
        assert!(searches["succeeded"]["count"].as_u64() > Some(0), "{class}: {searches}");
    }
}

#[test]
fn an_isolated_node_causes_failovers_and_an_impaired_run_has_no_wrong_answer() {
    let directory = tempfile::tempdir().unwrap();
    let events = "0:writes:50,1:isolate:2,4:heal:2,4:starve:3,5:heal:3,5:wait";
    let report =
        run_bench(&format!("{SMALL_RUN} --duration 6 --events {events}"), &directory.path().join("report")).unwrap();
    assert_eq!(report["checks"]["violations"], json!({}));
    assert!(report["phases"][2]["summary"]["failover_count"].as_f64() > Some(0.0));
}

#[test]
fn instances_share_a_corpus_and_their_reports_merge() {
    let (cluster, directory, name) = (TestCluster::get_shared(), tempfile::tempdir().unwrap(), generate_name());
    let common = format!("{SMALL_RUN} --duration 2 --collection {name} --urls {}", cluster.list_urls().join(","));
    let get_path = |share: usize| directory.path().join(share.to_string());
    let run_instances = |phase: &str| {
        let run_instance = |share| {
            let history = get_path(share).with_extension("history");
            let arguments = format!("{common} --phases {phase} --share {share}/2 --history {}", history.display());
            run_bench(&arguments, &get_path(share)).unwrap()
        };
        thread::scope(|scope| {
            [0, 1].map(|share| scope.spawn(move || run_instance(share))).map(|run| run.join().unwrap())
        })
    };
    run_instances("load");
    assert_eq!(cluster.open_collection(1, &name).get("").expect_success()["document_count"], 3000);
    run_instances("mixed");
    // This run's answers are right only if it knows the writes of the previous one.
    let reports = run_instances("mixed");

    let merged =
        run_bench(&format!("merge {} {}", get_path(0).display(), get_path(1).display()), &get_path(2)).unwrap();
    let expected: u64 = reports.iter().map(|report| count_searches(&report["phases"][0])).sum();
    assert_eq!(count_searches(&merged["phases"][0]), expected);

    let mut command = Command::new(BINARY);
    command.args(["bench", "merge"]).args([get_path(0), get_path(1)]).arg("--json").arg(get_path(3));
    let output = command.stdout(std::io::pipe().unwrap().1).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "a closed pipe gave {output:?}");
    assert!(get_path(3).exists());
}

#[test]
fn a_change_that_the_driver_did_not_make_fails_the_run() {
    let (cluster, directory, name) = (TestCluster::get_shared(), tempfile::tempdir().unwrap(), generate_name());
    let (history, report_path) = (directory.path().join("history"), directory.path().join("report"));
    let target = format!("--collection {name} --urls {} --history {}", cluster.get_url(1), history.display());
    let run_phase =
        |phase| run_bench(&format!("{SMALL_RUN} {target} --duration 2 --tenants 1 --phases {phase}"), &report_path);
    run_phase("load").unwrap();
    assert!(run_phase("load").unwrap_err().contains("has 3000 documents, expected 0"));

    let changes = (0..100).map(|id| json!({"id": id.to_string(), "tenant": "t0000", "metadata": {"status": "open"}}));
    cluster.open_collection(1, &name).load(changes);
    let error = run_phase("mixed").unwrap_err();
    assert!(error.contains("lost_write") && error.contains("wrong_ranking"), "{error}");
}
