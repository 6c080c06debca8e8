"""A node at a limit of threads."""

from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.disks import inject_fault


def test_node_serves_while_no_thread_can_start():
    with Cluster(1, arguments=("--cores", "16")) as cluster, ThreadPoolExecutor(8) as pool:
        collection = cluster.create_collection(shards=4)
        cluster.write_bulk(collection, [{"id": id, "text": "refund", "vector": [1, id]} for id in range(50_000)])
        search = {"text": "refund", "vector": [1, 2], "exact": True, "timeout_ms": 30_000}
        with inject_fault(cluster, [1], "clone,clone3", "error=EAGAIN"):
            statuses = pool.map(lambda _: cluster.send(1, "POST", f"{collection}/search", search).status, range(8))
            assert set(statuses) - {429} == {200}
            assert cluster.send(1, "GET", "/metrics").status == 200
        assert not cluster.get_exit_codes()
