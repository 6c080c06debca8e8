"""An open bug of elections beside a slow disk."""

import pytest

from support.cluster import Cluster
from support.disks import inject_fault
from support.system import poll_until, wait_until


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a second term adds two syncs")
def test_election_with_a_slow_voter_ends_within_five_syncs():
    with Cluster() as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": "1"}])
        leader = wait_until(lambda: cluster.list_shards(collection)[0]["leader"])
        slow_node, healthy_node = (node for node in cluster.nodes if node != leader)
        with inject_fault(cluster, [slow_node], "fdatasync", "delay_enter=3s"):
            cluster.stop_node(leader)
            assert poll_until(lambda: cluster.read_json(f"{collection}/documents/1", healthy_node), 15)
