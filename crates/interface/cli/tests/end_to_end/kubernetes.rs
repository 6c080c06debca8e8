//! The pods of `deploy/kubernetes.yaml`, as local processes that run its script and answer its probes.

use std::net::TcpStream;
use std::process::Command;

use crate::commands::{ChildGuard, find_free_ports};
use crate::harness::*;

const MANIFEST: &str = include_str!("../../../../../deploy/kubernetes.yaml");
const POD_COUNT: u16 = 4;

/// Returns the text between the first `start` and the next `end`.
fn read_manifest(start: &str, end: &str) -> &'static str {
    MANIFEST.split_once(start).and_then(|(_, rest)| rest.split_once(end)).expect(start).0
}

#[test]
fn pods_found_a_cluster_behind_their_probes_and_a_further_pod_joins() {
    let (directory, first_port) = (tempfile::tempdir().unwrap(), find_free_ports(7000, 2 * POD_COUNT));
    let path = directory.path().to_str().unwrap();
    let get_address = |offset: u16| format!("127.0.0.1:{}", first_port + offset);
    run_command(&["create-credentials", &format!("{path}/credentials")]).unwrap();

    // This command stands for the image's, and for the names that the headless service publishes.
    let service = read_manifest("serviceName: ", "\n");
    assert!(read_manifest(&format!("  name: {service}\n"), "---").contains("publishNotReadyAddresses: true"));
    let names: String = (0..POD_COUNT)
        .map(|pod| format!("s/raftsearch-{pod}[.]{service}:7801/{}/g;", get_address(POD_COUNT + pod)))
        .collect();
    write_shell_script(
        &directory.path().join("raftsearch"),
        &format!("exec '{BINARY}' $(echo \"$@\" | sed '{names}')"),
    );

    let get_probe_path = |probe: &str| read_manifest(&format!("{probe}:\n            httpGet: {{ path: "), ",");
    let probe_pod = |pod, probe| Resource { url: format!("http://{}", get_address(pod)) }.get(get_probe_path(probe));
    let start_pod = |pod: u16| {
        let mut command = Command::new("sh");
        command.args(["-ec", read_manifest("            - |\n", "          env:")]).envs([
            ("PATH", format!("{path}:{}", std::env::var("PATH").unwrap())),
            ("HOSTNAME", format!("raftsearch-{pod}")),
            ("RAFTSEARCH_DATA_DIR", format!("{path}/{pod}")),
            ("RAFTSEARCH_CREDENTIALS", format!("{path}/credentials/node")),
            ("RAFTSEARCH_HTTP_ADDR", get_address(pod)),
            ("RAFTSEARCH_PEER_ADDR", get_address(POD_COUNT + pod)),
            ("ZONE", ["a", "b", "c", ""][usize::from(pod)].into()),
            ("RAFTSEARCH_CORES", "2".into()),
            ("RUST_LOG", "error".into()),
        ]);
        let process = ChildGuard(command.spawn().unwrap());
        wait_for("the pod to listen", || TcpStream::connect(get_address(pod)).ok());
        probe_pod(pod, "startupProbe").expect_success();
        process
    };
    let wait_until_ready = |pod| drop(wait_for_success(|| probe_pod(pod, "readinessProbe")));

    let mut pods = vec![start_pod(0), start_pod(1)];
    assert_eq!(probe_pod(0, "readinessProbe").status, 503);
    assert_eq!(read_manifest("podManagementPolicy: ", "\n"), "Parallel", "no founder is ready before the last starts");
    pods.extend([2, 3].map(start_pod));
    (0..POD_COUNT).for_each(wait_until_ready);
    let url = format!("--url=https://{}", get_address(3));
    let ca_file = format!("--ca-file={path}/credentials/node/ca.pem");
    let key_file = format!("--api-key-file={path}/credentials/node/admin-key");
    let status = wait_for("the status", || run_command(&["status", &url, &ca_file, &key_file]).ok());
    let has_row = |node, zone| status.lines().any(|line| line.split_whitespace().take(2).eq([node, zone]));
    assert!(has_row("1", "a") && has_row("3", "c"), "{status}");
    for pod in (0..POD_COUNT).rev() {
        pods[usize::from(pod)].terminate();
        pods[usize::from(pod)] = start_pod(pod);
        wait_until_ready(pod);
    }
}
