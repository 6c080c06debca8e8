"""Open bugs of one faulty link."""

import time

import pytest

from support.network import PartitionableCluster, list_cut_links
from support.requests import encode_lines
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


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="only a large frame, which may occur by chance, exposes the link"
)
def test_lower_replica_count_keeps_a_majority_beside_an_idle_link_that_drops_large_packets():
    with PartitionableCluster() as cluster:
        collection = cluster.create_collection(shards=3)
        cluster.wait_until_green()
        time.sleep(3)
        cluster.isolate_node(3, "mtu")
        cluster.send_checked(1, "PATCH", collection, {"replicas": 2})
        time.sleep(3)
        body = encode_lines({"id": str(id), "text": "refund " * 500} for id in range(30))

        def write_large_documents():
            items = cluster.send_checked(1, "POST", f"{collection}/bulk?timeout_ms=3000", body)["items"]
            return all("error" not in item for item in items)

        assert poll_until(write_large_documents, 15)
