"""Splits whose steps are slow, or lose a majority."""

import signal

from support.cluster import Cluster
from support.disks import inject_fault
from support.shard_operations import (
    count_documents,
    create_filled_collection,
    get_replica_states,
    send_split,
    stall_split,
)
from support.system import poll_until, wait_until


def test_request_waits_for_the_children_of_a_slow_split():
    with Cluster() as cluster:
        collection = create_filled_collection(cluster)
        with inject_fault(cluster, cluster.nodes, "fsync", "delay_enter=4s"):
            send_split(cluster, collection).require_success()
            response = cluster.send(1, "PUT", f"{collection}/documents/1?timeout_ms=60000", {"text": "closed"})
            assert response.status == 200, response


def test_drop_during_a_slow_split_finishes():
    with Cluster(1) as cluster:
        collection = create_filled_collection(cluster)
        with stall_split(cluster, collection, [1]) as split:
            split.result()
            cluster.send(1, "DELETE", collection, timeout=5)
            wait_until(lambda: cluster.send(1, "GET", collection).status == 404)
            cluster.signal_node(1, signal.SIGSTOP)
        cluster.restart_node(1, signal.SIGKILL)
        settings = {"dimensions": 4, "shards": 1}
        assert poll_until(lambda: cluster.send(1, "PUT", collection, settings, timeout=10).status == 200, 10)


def test_pair_repairs_an_emptied_node_after_a_slow_split():
    with Cluster() as cluster:
        collection = create_filled_collection(cluster, replicas=2)
        cluster.wait_until_green()
        surviving_node, emptied_node = get_replica_states(cluster, collection)
        with stall_split(cluster, collection, [surviving_node]):
            poll_until(lambda: count_documents(cluster, collection, surviving_node, 100), 15)
            cluster.stop_node(emptied_node)
        cluster.erase_directory(emptied_node)
        cluster.start_node(emptied_node)
        assert poll_until(lambda: count_documents(cluster, collection, surviving_node) == 1000, 15)


def test_splitting_shard_serves_without_a_metadata_majority():
    with Cluster() as cluster:
        collection = create_filled_collection(cluster, replicas=1)
        cluster.wait_until_green()
        [node] = get_replica_states(cluster, collection)
        with stall_split(cluster, collection, [node]):
            for other_node in set(cluster.nodes) - {node}:
                cluster.signal_node(other_node, signal.SIGSTOP)
        assert poll_until(lambda: count_documents(cluster, collection, node) == 1000, 10)


def test_splitting_shard_without_a_majority_refuses_a_write_at_once():
    with Cluster(5) as cluster:
        collection = create_filled_collection(cluster)
        cluster.wait_until_green()
        leader, *followers = get_replica_states(cluster, collection)
        with stall_split(cluster, collection, [leader, *followers]):
            for node in followers:
                cluster.signal_node(node, signal.SIGSTOP)
        for node in followers:
            cluster.stop_node(node)
        response = cluster.send(leader, "PUT", f"{collection}/documents/1?timeout_ms=30000", {"text": "closed"})
        assert response.code == "no_quorum" and response.seconds < 2.5, response
