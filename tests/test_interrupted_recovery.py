"""Forced recoveries that meet a drain, lose a node or their response, or precede an upgrade."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.system import BINARY, get_release_binary, poll_until, run_checked_command, wait_until


def test_members_take_over_the_shards_that_a_recovery_keeps_on_a_removed_node():
    with Cluster(4) as cluster:
        cluster.create_collection(shards=4)
        cluster.wait_until_green()
        cluster.send_checked(1, "DELETE", "/v1/cluster/nodes/4")
        # The crash races with the deletion of node 4's replicas, so this polls without a delay.
        wait_until(lambda: any(len(cluster.read_json("/v1/cluster", 2).get("nodes", [])) == 3 for _ in range(10_000)))
        for node in (4, 1, 2, 3):
            cluster.stop_node(node)
        for node in (1, 4):
            cluster.start_node(node)

        def recover_groups():
            source_node = 1 if cluster.get_exit_codes() else 4
            request = {"lost_nodes": [2, 3], "source_node": source_node, "accept_data_loss": True}
            return cluster.send(1, "POST", "/v1/cluster/recovery", request).status == 200

        assert poll_until(recover_groups, 60)
        for node in (2, 3):
            cluster.erase_directory(node)
            cluster.join_node(node)
        assert poll_until(lambda: cluster.get_health().get("status") == "green", 15), cluster.get_health()


@pytest.mark.parametrize("delay_ms", [20, 40, 60])
def test_metadata_is_recoverable_if_its_survivor_is_lost_during_a_recovery(delay_ms):
    with Cluster(4) as cluster, ThreadPoolExecutor() as executor:
        cluster.wait_until_green()
        for node in (2, 3):
            cluster.stop_node(node)
        path, request = "/v1/cluster/recovery", {"lost_nodes": [2, 3], "source_node": 4}
        wait_until(lambda: cluster.send(4, "POST", path, request).status == 200)
        executor.submit(cluster.send, 4, "POST", path, {**request, "accept_data_loss": True})
        # The loss races with the transfer of a snapshot to node 1, so this polls without a delay.
        poll_until(lambda: any("this replica the only voter" in cluster.read_log(4) for _ in range(100_000)), 30)
        time.sleep(delay_ms / 1000)
        cluster.stop_node(4)
        request = {"lost_nodes": [2, 3, 4]}
        poll_until(lambda: cluster.send(1, "POST", path, request).status == 200, 3)
        assert not cluster.send(1, "POST", path, request).error


def test_repeated_recover_names_the_shards_of_a_lost_response():
    with Cluster() as cluster:
        cluster.create_collection()
        cluster.wait_until_green()
        for node in (2, 3):
            cluster.stop_node(node)
        cluster.force_recovery(1, [2, 3])
        cluster.restart_node(1)
        command = ("recover", "--lost-nodes=2,3", "--accept-data-loss", "--url", cluster.get_url())
        assert "tickets" in run_checked_command(*command).stdout


def test_record_of_a_recovery_at_version_2_is_written_when_the_version_rises():
    with Cluster(binary=get_release_binary(2)) as cluster:
        cluster.stop_all_nodes()
        cluster.binaries.update(dict.fromkeys(cluster.nodes, BINARY))
        cluster.start_node(1)
        cluster.force_recovery(1, [2, 3])
        for node in (2, 3):
            cluster.erase_directory(node)
            cluster.join_node(node)
        cluster.wait_until_upgraded()
        assert poll_until((cluster.get_data_directory(1) / "recovery-record").exists, 5)
