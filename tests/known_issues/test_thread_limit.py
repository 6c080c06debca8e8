"""Open bugs at a limit of threads."""

import pytest

from support.cluster import Cluster
from support.disks import inject_fault
from support.system import poll_until


@pytest.mark.xfail(raises=AssertionError, reason="the first search starts a pool, and a failed thread start panics")
def test_node_survives_a_failed_thread_start():
    with Cluster(1) as cluster:
        collection = cluster.create_collection(shards=4)
        cluster.write_bulk(collection, [{"id": id, "text": "refund", "vector": [1, id]} for id in range(50_000)])
        with inject_fault(cluster, [1], "clone,clone3", "error=EAGAIN"):
            cluster.send(1, "POST", f"{collection}/search", {"text": "refund", "vector": [1, 2], "exact": True})
        assert not poll_until(cluster.get_exit_codes, 5)
