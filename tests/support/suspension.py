"""Suspends a node like a virtual machine, whose clocks stop."""

import contextlib
import glob
import http.client
import signal
import time

import pytest

from support.cluster import Cluster
from support.system import BINARY, get_release_binary, wait_until

FAKETIME_PATHS = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
# It exceeds four times `--client-timeout`, plus the 5 s by which two nodes may disagree on a silence.
SUSPENSION_SECONDS = 12


def assert_suspended_node_discards_request(restarted_peers, *, is_upgraded=False, skew=0):
    """Suspend node 3, whose clocks are `skew` seconds ahead, while a write waits in its socket buffer.

    If the cluster `is_upgraded`, its processes have connected at version 4, whose handshakes have no wall-clock time.
    """
    if not FAKETIME_PATHS:
        pytest.skip("needs libfaketime")
    binary = get_release_binary(4) if is_upgraded else BINARY
    with Cluster(arguments=["--cores=2", "--client-timeout=1"], binary=binary) as cluster:
        collection = cluster.create_collection()
        offset_path = cluster.directory / "offset"
        offset_path.write_text(f"{skew:+04}\n")
        cluster.environments[3] = {
            "LD_PRELOAD": FAKETIME_PATHS[0],
            "FAKETIME_TIMESTAMP_FILE": str(offset_path),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "0",
        }
        if is_upgraded:
            cluster.upgrade_all_nodes()
            cluster.wait_until_upgraded()
        else:
            cluster.restart_node(3)
        cluster.wait_until_green(3)
        time.sleep(1)
        connection = http.client.HTTPConnection("127.0.0.1", cluster.get_port(3), 60)
        cluster.signal_node(3, signal.SIGSTOP)
        start_time = time.monotonic()
        if is_upgraded:
            # Otherwise their attempts to reconnect would leave their clocks in the backlog of node 3.
            for node in restarted_peers:
                cluster.signal_node(node, signal.SIGSTOP)
        time.sleep(SUSPENSION_SECONDS)
        for node in restarted_peers:
            cluster.stop_node(node)
            cluster.start_node(node)
        for node in restarted_peers:
            wait_until(lambda node=node: cluster.send(node, "GET", f"{collection}/documents/stale").status == 404)
        connection.request("PUT", f"{collection}/documents/stale?timeout_ms=30000", "{}", {"Idempotency-Key": "old"})
        offset_path.write_text(f"{skew + 1 - int(time.monotonic() - start_time):+04}\n")
        cluster.signal_node(3, signal.SIGCONT)
        with contextlib.closing(connection), contextlib.suppress(ConnectionError):
            connection.getresponse()
        wait_until(lambda: cluster.send(3, "PUT", f"{collection}/documents/new", {}).status == 200)
        assert "was suspended" in cluster.read_log(3)
        # A restarted peer cannot tell a clock that is ahead from a suspension of its own, and closes its connections.
        assert skew or not any("was suspended" in cluster.read_log(node) for node in [1, 2])
        assert cluster.send(3 if skew else 1, "GET", f"{collection}/documents/stale").status == 404
