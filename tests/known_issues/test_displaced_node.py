"""The open bug of a second process with the id of a stopped node."""

import pytest

from support.cluster import Cluster
from support.system import poll_until


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="peers accept an empty directory at any address")
def test_empty_directory_at_another_address_does_not_replace_a_stopped_node(tmp_path):
    with Cluster() as cluster:
        cluster.wait_until_green()
        cluster.stop_node(3)
        cluster.get_data_directory = lambda node: tmp_path
        cluster.get_peer_port = lambda node: cluster.get_port(node) + (21 if node == 3 else 1)
        cluster.join_node(3)
        assert not poll_until(lambda: cluster.send(3, "GET", "/ready").status == 200, 20)
