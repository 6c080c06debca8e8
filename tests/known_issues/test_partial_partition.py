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
