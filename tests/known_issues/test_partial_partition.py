"""Open bugs of one faulty link."""

import pytest

from support.network import PartitionableCluster, list_cut_links
from support.system import poll_until


@pytest.mark.xfail(raises=AssertionError, reason="version 2 has no relays")
def test_node_behind_a_cut_link_learns_of_a_new_collection_at_version_2():
    with PartitionableCluster(environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}) as cluster:
        # The metadata leader is at one end of one of these links.
        for peer, third_node in ((3, 2), (2, 3)):
            cluster.set_link_faults(list_cut_links([1], [peer]))
            path = f"{cluster.create_collection(f'tickets{peer}', node=third_node)}/documents/1?timeout_ms=2000"
            for request in ((node, "PUT", path, {}) for node in (1, peer)):
                assert poll_until(lambda request=request: cluster.send(*request).status == 200, 8)


@pytest.mark.xfail(raises=AssertionError, reason="lanes with an unpadded handshake connect over the faulty link")
def test_lanes_stop_stalling_on_a_link_that_drops_large_packets_in_one_direction():
    with PartitionableCluster() as cluster:
        collection = cluster.create_collection(shards=6)
        cluster.set_link_faults([(3, 1, "mtu")])

        def write_and_count_stalls():
            for id in range(12):
                cluster.send(3, "PUT", f"{collection}/documents/{id}", {"text": "open " * 4000})
            return sum(cluster.read_log(node).count("a lane has stalled") for node in (1, 3))

        assert not poll_until(lambda: write_and_count_stalls() > 3, 25)
