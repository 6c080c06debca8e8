"""A node under a low limit of open files."""

import contextlib
import http.client
import os
import re
import signal
import socket
import time

import pytest

from support.cluster import Cluster
from support.disks import Ext4Volume
from support.shard_operations import purge_collection
from support.system import poll_until, require_programs, wait_until


def test_connections_past_half_of_the_file_limit_get_429():
    require_programs("prlimit")
    with Cluster(1, prefix=("prlimit", "--nofile=512:512")) as cluster, contextlib.ExitStack() as connections:
        for _ in range(260):
            connections.enter_context(socket.create_connection(("127.0.0.1", cluster.get_port(1))))
        wait_until(lambda: cluster.send(1, "GET", "/v1/collections").status == 429, 10)


@pytest.mark.parametrize("use_tls", [False, True])
def test_idle_connections_to_the_peer_port_leave_descriptors_for_clients(use_tls):
    require_programs("prlimit")
    prefix = ("prlimit", "--nofile=256:256")
    with Cluster(1, prefix=prefix, use_tls=use_tls) as cluster, contextlib.ExitStack() as stack:
        address = ("127.0.0.1", cluster.get_peer_port(1))
        connections = [stack.enter_context(socket.create_connection(address, timeout=10)) for _ in range(260)]
        time.sleep(1)
        assert cluster.send(1, "GET", "/v1/collections", timeout=3).status == 200
        # A peer may wait behind them, so the later ones do not get the 20 s of a handshake.
        assert connections[20].recv(1) == b""


def test_start_names_the_file_limit_that_its_segments_need():
    require_programs("prlimit")
    with Cluster(1) as cluster, contextlib.ExitStack() as connections:
        collection = cluster.create_collection(shards=150)
        cluster.write_bulk(collection, [{"id": id, "text": "refund"} for id in range(3000)])
        cluster.write_bulk(collection, [{"id": id, "text": "invoice"} for id in range(3000)])
        purge_collection(cluster, collection)
        cluster.stop_node(1, signal.SIGTERM)
        cluster.prefixes[1] = ["prlimit", "--nofile=128"]
        cluster.start_node(1)
        assert poll_until(cluster.get_exit_codes, 20) == {1: 1}
        file_limit = int(re.search(r"segment files needs at least (\d+)", cluster.read_log(1))[1])
        cluster.prefixes[1] = ["prlimit", f"--nofile={file_limit}"]
        cluster.start_all_nodes()
        assert len(cluster.scroll_documents(collection, text="invoice")) == 3000

        # Half of the limit is more than the segments leave, and a purge needs new files.
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", cluster.get_port(1), timeout=60)) as client:
            client.connect()
            for _ in range(file_limit // 2):
                connections.enter_context(socket.create_connection(("127.0.0.1", cluster.get_port(1))))
            for method, path in [("DELETE", "documents/1"), ("POST", "purge?timeout_ms=20000")]:
                client.request(method, f"{collection}/{path}")
                response = client.getresponse()
                assert (response.read(), response.status)[1] == 200


def test_node_restarts_under_the_file_limit_that_it_has_run_under():
    require_programs("prlimit")
    with Cluster(1, prefix=("prlimit", "--nofile=256")) as cluster:
        collection = cluster.create_collection(shards=180)
        cluster.write_bulk(collection, [{"id": id, "text": "refund"} for id in range(3000)] * 2)
        purge_collection(cluster, collection)
        cluster.stop_node(1)
        # A crash can leave segments that no checkpoint names.
        directory = next(cluster.get_data_directory(1).glob("data/groups/*/*.segment")).parent
        for index in range(100):
            (directory / f"{index:032x}.segment").touch()
        cluster.start_all_nodes()
        assert len(cluster.scroll_documents(collection, text="refund")) == 3000
        assert "segment files needs at least" in cluster.read_log(1)


def test_reads_from_disk_leave_descriptors_for_clients():
    require_programs("prlimit")
    with Cluster(1, arguments=("--cores", "2", "--max-cache-mib", "2"), volumes={1: Ext4Volume()}) as cluster:
        collection = cluster.create_collection(dimensions=64, shards=150)
        cluster.write_bulk(collection, [{"id": id, "text": f"refund {id} " * 20} for id in range(20_000)])
        purge_collection(cluster, collection)
        cluster.prefixes[1] = ["prlimit", "--nofile=280"]
        cluster.stop_node(1, signal.SIGTERM)
        cluster.volumes[1].remount()  # The reads miss the page cache.
        cluster.start_node(1)
        cluster.wait_until_ready()

        def count_descriptors():
            return len(os.listdir(f"/proc/{cluster.processes[1].pid}/fd"))

        # One connection serves all reads, since the node may accept no other.
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", cluster.get_port(1), timeout=60)) as connection:
            for id in range(0, 20_000, 5):
                connection.request("GET", f"{collection}/documents/{id}")
                connection.getresponse().read()
        if "io_uring is unavailable" in cluster.read_log(1):
            pytest.skip("needs io_uring")
        assert poll_until(lambda: count_descriptors() <= 280 - 20, 5), count_descriptors()
