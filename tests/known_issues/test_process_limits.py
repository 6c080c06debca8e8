"""Open bugs of the limits on a node's memory, file descriptors and address space."""

import base64
import contextlib
import http.client
import os
import signal
import struct

import pytest

from support.cluster import Cluster
from support.disks import Ext4Volume
from support.requests import encode_lines
from support.shard_operations import purge_collection
from support.system import poll_until, require_programs, wait_until


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="an export page reserves no memory before it is read")
def test_concurrent_export_pages_stay_within_the_memory_limit():
    vector = base64.b64encode(struct.pack("<4096f", *range(4096))).decode()
    chunks = [{"id": str(id), "text": "refund", "vector": vector} for id in range(400)]
    with Cluster(1, arguments=("--cores", "2", "--memory-limit", "512MiB")) as cluster, contextlib.ExitStack() as stack:
        collection = cluster.create_collection(dimensions=4096)
        cluster.write_bulk(collection, [{"id": "1", "chunks": chunks}])
        connections = [http.client.HTTPConnection("127.0.0.1", cluster.get_port(1), timeout=120) for _ in range(100)]
        cluster.signal_node(1, signal.SIGSTOP)  # The requests arrive together.
        for connection in connections:
            stack.callback(connection.close)
            path = f"{collection}/shards/0/export?vector_encoding=typed_base64"
            connection.request("GET", path, headers={"Raftsearch-Client-Version": "4"})
        cluster.signal_node(1, signal.SIGCONT)
        statuses = {connection.getresponse().status for connection in connections}
        assert cluster.read_memory_mib(1, "VmHWM") <= 512
        assert 200 in statuses and statuses <= {200, 429}


@pytest.mark.xfail(raises=AssertionError, reason="each segment keeps a second descriptor, without a budget")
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


@pytest.mark.xfail(raises=AssertionError, reason="each segment maps at least 4 MiB, which no budget counts")
def test_segments_abort_no_node_under_an_address_space_limit():
    require_programs("prlimit")
    with Cluster(1) as cluster:
        collection = cluster.create_collection(shards=1024)
        limit_bytes = (cluster.read_memory_mib(1, "VmSize") + 3072) << 20
        cluster.stop_node(1)
        cluster.prefixes[1] = ["prlimit", f"--as={limit_bytes}", "--core=0"]
        cluster.start_node(1)
        wait_until(lambda: cluster.get_exit_codes() or cluster.send(1, "GET", "/ready").status == 200)
        for start in range(0, 100_000, 10_000):
            lines = ({"id": id, "text": "refund"} for id in range(start, start + 10_000))
            cluster.send(1, "POST", f"{collection}/bulk?timeout_ms=20000", encode_lines(lines))
        cluster.send(1, "POST", f"{collection}/purge")
        # Exit status 1 is a refusal to start under the limit.
        assert poll_until(cluster.get_exit_codes, 10) in (None, {1: 1}), cluster.read_log(1)[-500:]
