"""One faulty link between two of three nodes, which both reach a majority."""

import time

import pytest

from support.network import PartitionableCluster, list_cut_links
from support.system import poll_until

FAILURE_DETECTION_SECONDS = 2


@pytest.mark.xfail(raises=AssertionError, reason="the metadata log is not relayed around a cut link")
def test_write_through_alias_succeeds_with_cut_link():
    with PartitionableCluster() as cluster:
        cluster.create_collection()
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})

        def write_through_all_nodes():
            path = "/v1/collections/current/documents/1?timeout_ms=1000"
            return all(cluster.send(node, "PUT", path, {"text": "open"}).status == 200 for node in cluster.nodes)

        # At least one of these links ends at the metadata leader.
        for peer in (2, 3):
            cluster.set_link_faults(list_cut_links([1], [peer]))
            time.sleep(FAILURE_DETECTION_SECONDS)
            assert poll_until(write_through_all_nodes, 5)


@pytest.mark.xfail(raises=AssertionError, reason="a call is not relayed while the leader answers heartbeats")
def test_large_write_succeeds_with_link_that_drops_large_packets():
    with PartitionableCluster() as cluster:
        collection = cluster.create_collection()
        cluster.wait_until_green()
        leader = cluster.list_shards(collection)[0]["leader"]
        follower = leader % 3 + 1
        cluster.set_link_faults(list_cut_links([leader], [follower], "mtu"))
        path, document = f"{collection}/documents/1?timeout_ms=2000", {"text": "open " * 4000}
        assert poll_until(lambda: cluster.send(follower, "PUT", path, document).status == 200, 8)
