"""A node under a low limit of open files."""

import contextlib
import socket
import time

import pytest

from support.cluster import Cluster
from support.system import require_programs, wait_until


def test_connections_past_half_of_the_file_limit_get_429():
    require_programs("prlimit")
    with Cluster(1, prefix=("prlimit", "--nofile=512:512")) as cluster, contextlib.ExitStack() as connections:
        for _ in range(260):
            connections.enter_context(socket.create_connection(("127.0.0.1", cluster.get_port(1))))
        wait_until(lambda: cluster.send(1, "GET", "/v1/collections").status == 429, 10)


# This is not strict, because the client may connect before the node has accepted the idle connections.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the bound of peer handshakes ignores the file limit")
def test_idle_connections_to_the_peer_port_leave_descriptors_for_clients():
    require_programs("prlimit")
    with Cluster(1, prefix=("prlimit", "--nofile=256:256")) as cluster, contextlib.ExitStack() as connections:
        for _ in range(260):
            connections.enter_context(socket.create_connection(("127.0.0.1", cluster.get_peer_port(1))))
        time.sleep(1)
        assert cluster.send(1, "GET", "/v1/collections", timeout=3).status == 200
