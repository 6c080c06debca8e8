"""An open bug of elections after a restart."""

import pytest

from support.network import PartitionableCluster
from support.system import poll_until, wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a query for a voter's log needs a connection to it")
def test_majority_serves_after_a_restart_beside_a_voter_that_cannot_be_dialed():
    with PartitionableCluster() as cluster:
        path = f"{cluster.create_collection()}/documents/1?timeout_ms=1000"
        cluster.wait_until_green()
        cluster.stop_all_nodes()
        cluster.set_link_faults([(2, 1, "dial"), (3, 1, "dial")])
        cluster.start_node(1)
        wait_until(lambda: cluster.send(1, "GET", "/health").status == 200)
        cluster.start_node(2)
        cluster.start_node(3)
        assert poll_until(lambda: cluster.send(3, "PUT", path, {"text": "refund"}).status == 200, 10)
