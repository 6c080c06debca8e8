"""Open bugs of nodes that change their addresses together."""

import signal

import pytest

from support.cluster import Cluster
from support.system import poll_until


@pytest.mark.xfail(raises=AssertionError, reason="the founders look like clones, and dial no stored address")
def test_founders_that_move_together_reach_a_member_that_has_not_moved():
    with Cluster() as cluster:
        founders = list(cluster.nodes)
        cluster.join_node(4)
        cluster.wait_until_ready()
        for node in founders:
            cluster.stop_node(node, signal.SIGTERM)
        cluster.get_peer_port = lambda node: cluster.get_port(node) + 21
        addresses = ",".join(f"{node}={cluster.get_peer_address(node)}" for node in founders)
        for node in founders:
            cluster.membership_arguments[node] = ["--initial-cluster", addresses]
            cluster.start_node(node)
        cluster.wait_until_ready(founders)
        assert poll_until(lambda: cluster.get_health(4).get("status") == "green", 15)
