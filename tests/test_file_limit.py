"""A node under a low limit of open files."""

import contextlib
import socket

from support.cluster import Cluster
from support.system import require_programs, wait_until


def test_connections_past_half_of_the_file_limit_get_429():
    require_programs("prlimit")
    with Cluster(1, prefix=("prlimit", "--nofile=512:512")) as cluster, contextlib.ExitStack() as connections:
        for _ in range(260):
            connections.enter_context(socket.create_connection(("127.0.0.1", cluster.get_port(1))))
        wait_until(lambda: cluster.send(1, "GET", "/v1/collections").status == 429, 10)
