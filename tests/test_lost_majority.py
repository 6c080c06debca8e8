"""A cluster that has lost the disks of a majority: what it refuses, and what a forced recovery keeps."""

import signal
import time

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
from support.cluster import EPOCH_SHIFT, Cluster
from support.disks import copy_directory
from support.requests import NO_RESPONSE
from support.system import wait_until


def test_forced_recovery_keeps_the_surviving_replicas_and_invalidates_old_tokens():
    def request_recovery(**body):
        return cluster.send(1, "POST", "/v1/cluster/recovery", body, timeout=120)

    with Cluster() as cluster:
        replicated = cluster.create_collection("replicated", shards=4)
        unreplicated = cluster.create_collection("unreplicated", shards=3, replicas=1)
        old_tokens = load_lines(cluster, replicated, generate_tickets(100))
        load_lines(cluster, unreplicated, generate_tickets(100))
        wait_until_converged(cluster, replicated, 3)
        recover = ("recover", "--url", cluster.get_url(), "--accept-data-loss")
        assert "No group needs" in read_output(*recover)

        for node in (2, 3):
            cluster.stop_node(node)
            cluster.erase_directory(node)
        expect_invalid(request_recovery(lost_nodes=[2], accept_data_loss=True), "[3]")
        expect_invalid(request_recovery(lost_nodes=[2, 3, 9]), "9")
        plan = expect_success(request_recovery(lost_nodes=[2, 3]))
        causes = [group["cause"] for group in plan["groups"]]
        assert (causes.count("majority_lost"), causes.count("all_replicas_lost")) == (5, 2)
        assert plan["executed"] is False
        status = cluster.send(1, "PUT", f"{replicated}/documents/refused", {"text": "other"}).status
        assert status > NO_RESPONSE and status != 200

        output = read_output(*recover, "--lost-nodes", "2,3")
        assert "(metadata)" in output and "all documents" in output
        written = wait_for_success(lambda: cluster.send(1, "PUT", f"{replicated}/documents/new", {"text": "ticket"}))
        assert written["version"] > 1 << EPOCH_SHIFT
        search = {"text": "ticket", "limit": 200, "tokens": [written["token"]]}
        assert len(wait_for_success(lambda: send_search(cluster, replicated, search))["hits"]) == 101
        expect_error(send_search(cluster, replicated, {"text": "ticket", "tokens": old_tokens}), 400, "invalid_token")
        remaining = wait_for_success(lambda: send_search(cluster, unreplicated, {"text": "ticket", "limit": 200}))
        assert 1 <= len(remaining["hits"]) < 100

        for node in (2, 3):
            cluster.start_node(node)
        cluster.wait_until_ready(timeout=120)
        wait_until_converged(cluster, replicated, 3)
        assert len(search_ids(cluster, replicated, search, node=3)) == 101
        expect_success(cluster.send(1, "PUT", "/v1/collections/new", {"dimensions": 2}))


def test_old_copy_beside_an_empty_disk_serves_nothing_in_a_cluster_of_two():
    def read_status():
        status = cluster.send(2, "GET", f"{collection}/documents/019?timeout_ms=100").status
        return status > NO_RESPONSE and status

    with Cluster(2) as cluster:
        collection = cluster.create_collection(replicas=2)
        directory, old_copy = cluster.get_data_directory(2), cluster.directory / "old-copy"
        load_lines(cluster, collection, generate_tickets(10), node=2)
        assert cluster.stop_node(2, signal.SIGTERM) == 0
        copy_directory(directory, old_copy)
        cluster.start_node(2)
        cluster.wait_until_ready()
        load_lines(cluster, collection, generate_tickets(20), node=2)
        for node in (1, 2):
            cluster.stop_node(node)
            cluster.erase_directory(node)
        copy_directory(old_copy, directory)
        cluster.start_node(1)
        # The second start shows that the node has stored that its disk may be outdated.
        for _ in range(2):
            cluster.start_node(2)
            for _ in range(20):
                time.sleep(0.2)
                assert wait_until(read_status) == 503
            cluster.stop_node(2)
