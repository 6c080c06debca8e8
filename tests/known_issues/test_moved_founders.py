"""Open bugs of nodes that change their addresses together."""

import signal

import pytest

from support.cluster import Cluster
from support.disks import copy_directory
from support.system import poll_until


@pytest.mark.xfail(raises=AssertionError, reason="the founders look like clones, and dial no stored address")
def test_copies_of_all_founders_reach_a_member_that_has_not_moved(tmp_path):
    with Cluster() as cluster:
        founders = list(cluster.nodes)
        cluster.join_node(4)
        cluster.wait_until_ready()
        for node in founders:
            cluster.stop_node(node, signal.SIGTERM)
            copy_directory(cluster.get_data_directory(node), tmp_path / "copy")
            copy_directory(tmp_path / "copy", cluster.get_data_directory(node))
        cluster.move_founders(founders)
        assert poll_until(lambda: cluster.get_health(1).get("status") == "green", 10)
