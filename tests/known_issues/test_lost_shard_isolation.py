"""Open bugs of the reads that wait for a lost shard."""

import contextlib
import time

import pytest

from support.cluster import Cluster
from support.requests import encode_json, open_requests


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a waiting read keeps the memory of its connection")
def test_searches_of_a_lost_shard_leave_memory_for_other_connections():
    with Cluster(3, arguments=["--cores=2", "--memory-limit=2GiB"]) as cluster, contextlib.ExitStack() as stack:
        collection = cluster.create_collection(dimensions=768, shards=3, replicas=1, multi_tenant=True)
        cluster.stop_node(3)
        time.sleep(2)  # Node 1 notices the failure.
        search = {"vector": [1 / 3] * 768, "timeout_ms": 60_000}
        for tenant in range(12):
            body = encode_json({**search, "tenant": str(tenant)})
            open_requests(stack, cluster, 60, f"{collection}/search", len(body), body)
            time.sleep(0.2)  # The searches stop counting toward the limit of requests.
        body = encode_json({**search, "tenant": "other", "allow_partial": True})
        for connection in open_requests(stack, cluster, 30, f"{collection}/search", len(body), body):
            assert b" 200 " in connection.recv(100)
