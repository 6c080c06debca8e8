"""Revocations, recoveries and drains in a cluster of the previous release and this one."""

import signal

from support.cluster import Cluster
from support.system import get_release_binary, wait_until


def test_revocations_hold_through_and_on_both_releases():
    with Cluster(binary=get_release_binary(5), use_tls=True) as cluster:
        for node in (1, 2):
            cluster.replace_binary(node)
        for revoking_node in (1, 3):
            key = cluster.send_checked(revoking_node, "POST", "/v1/keys", {"actions": ["monitor"]})

            def list_statuses(secret=key["secret"]):
                return [cluster.send(node, "GET", "/v1/cluster", api_key=secret).status for node in cluster.nodes]

            wait_until(lambda: list_statuses() == [200] * 3)
            cluster.send_checked(revoking_node, "DELETE", f"/v1/keys/{key['id']}")
            assert list_statuses() == [401] * 3


def test_recovery_plan_has_the_commit_index_of_both_releases():
    with Cluster(4, binary=get_release_binary(5)) as cluster:
        collection = cluster.create_collection(replicas=4)
        cluster.replace_binary(1)
        version = cluster.write_bulk(collection, [{"id": "1"}])[0]["version"]
        search = ("POST", f"{collection}/count", {"consistency": "local"})
        wait_until(lambda: all(cluster.send(node, *search).body.get("count") == 1 for node in (1, 2)))
        for node in (3, 4):
            cluster.stop_node(node, signal.SIGTERM)

        def get_kept_index(source_node):
            request = (1, "POST", "/v1/cluster/recovery", {"lost_nodes": [3, 4], "source_node": source_node})
            groups = cluster.send_checked(*request)["groups"]
            return next((group["last_kept_index"] for group in groups if group["shard"] == 0), -1)

        wait_until(lambda: get_kept_index(1) >= version)
        wait_until(lambda: get_kept_index(2) >= version)


def test_drained_node_exits_with_the_previous_release_and_without_peers():
    with Cluster(2, binary=get_release_binary(5)) as cluster:
        cluster.replace_binary(2)
        current_binary = cluster.binaries[2]
        wait_until(lambda: cluster.send(1, "DELETE", "/v1/cluster/nodes/2").status == 200)
        assert cluster.processes[2].wait(60) == 0
        assert (cluster.get_data_directory(2) / "removed-node-2").exists()

        def run_drained_node(binary):
            cluster.binaries[2] = binary
            cluster.start_node(2)
            return cluster.processes[2].wait(60)

        assert run_drained_node(get_release_binary(5)) == 0
        cluster.stop_node(1)
        assert run_drained_node(current_binary) == 0
