"""Links that begin to drop large packets while the cluster is idle."""

import time

from support.network import PartitionableCluster
from support.requests import encode_lines
from support.system import poll_until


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
