"""Open bugs of availability under partial partitions."""

import pytest

from support.network import PartitionableCluster, list_cut_links
from support.system import poll_until


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="only the metadata leader sends metadata entries")
def test_node_without_a_link_to_the_metadata_leader_learns_of_a_new_collection():
    with PartitionableCluster() as cluster:
        # Node 1 founds the metadata group, and leads it unless it stalls.
        cluster.set_link_faults(list_cut_links([1], [3]))
        request = (3, "PUT", f"{cluster.create_collection(node=2)}/documents/1?timeout_ms=2000", {})
        assert poll_until(lambda: cluster.send(*request).status == 200, 8), cluster.send(*request)
