"""The version of a new cluster, and how a cluster's version rises."""

import signal

from support.assertions import (
    expect_error,
    expect_invalid,
    expect_success,
    generate_tickets,
    load_lines,
    read_output,
    search_ids,
    send_search,
    wait_for_success,
    wait_until_converged,
)
from support.cluster import Cluster
from support.system import BINARY, get_release_binary, wait_until

UPGRADE_PATH = "/v1/cluster/upgrade"
LATEST_VERSION = 6
PREVIOUS_VERSION = LATEST_VERSION - 1


def wait_until_disks_are_upgraded(cluster):
    expected = {"supported_version": LATEST_VERSION, "disk_version": LATEST_VERSION, "outdated_replicas": 0}

    def is_upgraded():
        status = cluster.read_json(UPGRADE_PATH)
        return status.get("cluster_version") == LATEST_VERSION and all(
            expected.items() <= (node.get("versions") or {}).items() for node in status["nodes"]
        )

    wait_until(is_upgraded, describe=lambda: cluster.read_json(UPGRADE_PATH))


def test_new_cluster_is_founded_at_the_latest_version():
    with Cluster() as cluster:
        cluster.stop_node(3)
        status = expect_success(cluster.send(1, "GET", UPGRADE_PATH))
        assert (status["cluster_version"], status["nodes"][2].get("versions")) == (LATEST_VERSION, None)
        assert "the cluster is at version 1" not in cluster.read_log(1)


def test_held_version_rises_on_request_once_every_node_answers():
    def write_with_key(node):
        path, headers = f"{collection}/documents/a", {"Idempotency-Key": "key"}
        return wait_for_success(lambda: cluster.send(node, "PUT", path, {"text": "refund"}, headers=headers))

    def read_refusal_of_the_metadata_leader():
        message = expect_error(cluster.send(1, "POST", UPGRADE_PATH, {}), 503, "no_quorum")
        return "cannot rise" in message and message

    with Cluster(arguments=("--cores", "2", "--hold-cluster-version=5")) as cluster:
        collection = cluster.create_collection(shards=3)
        description = expect_success(cluster.send(1, "GET", collection))
        assert description["analyzer_version"] == 4 and "reindex_recommendation" not in description
        load_lines(cluster, collection, generate_tickets(50))
        tokens = load_lines(cluster, collection, generate_tickets(50))
        expect_success(cluster.send(1, "POST", f"{collection}/purge", {}, timeout=120))
        first_response = write_with_key(1)
        search = {"text": "ticket", "limit": 100, "tokens": tokens}
        expected_hits = expect_success(send_search(cluster, collection, search, node=2))["hits"]

        assert cluster.stop_node(3, signal.SIGTERM) == 0
        assert "node 3 does not answer" in wait_until(read_refusal_of_the_metadata_leader)
        cluster.start_node(3)
        cluster.wait_until_ready()
        status = expect_success(cluster.send(2, "GET", UPGRADE_PATH))
        versions = {"supported_version": LATEST_VERSION, "disk_version": 5, "held_version": 5, "outdated_replicas": 0}
        assert (status["cluster_version"], status["nodes"][1]["versions"]) == (5, versions)

        output = read_output("upgrade", "--finish", "--url", cluster.get_url(2))
        assert f"The cluster is at version {LATEST_VERSION}." in output
        wait_until_disks_are_upgraded(cluster)
        for node in cluster.nodes:
            cluster.signal_node(node, signal.SIGTERM)
        assert [cluster.processes[node].wait(120) for node in cluster.nodes] == [0, 0, 0]
        cluster.start_all_nodes()
        wait_until_disks_are_upgraded(cluster)
        assert write_with_key(3) == first_response
        assert expect_success(send_search(cluster, collection, search, node=2))["hits"] == expected_hits
        wait_until_converged(cluster, collection, 3)


def test_cluster_of_the_previous_release_rises_by_itself_and_then_refuses_that_release():
    with Cluster(binary=get_release_binary(PREVIOUS_VERSION)) as cluster:
        collection = cluster.create_collection(shards=3)
        tokens = load_lines(cluster, collection, generate_tickets(50))
        for node in cluster.nodes:
            if node == 3:
                expect_invalid(cluster.send(1, "POST", UPGRADE_PATH, {}), "node 3 runs an earlier release")
            assert cluster.stop_node(node, signal.SIGTERM) == 0
            cluster.binaries[node] = BINARY
            cluster.start_node(node)
            cluster.wait_until_ready()
        wait_until_disks_are_upgraded(cluster)
        assert len(search_ids(cluster, collection, {"text": "ticket", "limit": 100, "tokens": tokens}, node=3)) == 50

        cluster.membership_arguments[4] = ["--join", ",".join(map(cluster.get_peer_address, cluster.nodes))]
        cluster.start_node(4)
        reason = (
            f"the cluster is at version {LATEST_VERSION}, "
            f"but the release of node 4 supports versions up to {PREVIOUS_VERSION}"
        )
        wait_until(lambda: reason in cluster.read_log(4))
        assert len(expect_success(cluster.send(1, "GET", "/v1/cluster"))["nodes"]) == 3


def test_cluster_rises_to_the_held_version_and_then_to_the_latest_without_rewriting_segments():
    def list_segments():
        return sorted(cluster.get_data_directory(1).rglob("*.segment"))

    with Cluster(1, binary=get_release_binary(3)) as cluster:
        collection = cluster.create_collection()
        cluster.environments[1]["RAFTSEARCH_HOLD_CLUSTER_VERSION"] = "5"
        cluster.upgrade_all_nodes()
        wait_until(lambda: cluster.read_json(UPGRADE_PATH).get("cluster_version") == 5)
        for _ in range(2):
            load_lines(cluster, collection, generate_tickets(50))
        expect_success(cluster.send(1, "POST", f"{collection}/purge", {}, timeout=120))
        segments = list_segments()
        assert segments and cluster.read_json(UPGRADE_PATH)["cluster_version"] == 5
        expect_success(cluster.send(1, "POST", UPGRADE_PATH, {}))
        wait_until_disks_are_upgraded(cluster)
        assert list_segments() == segments
