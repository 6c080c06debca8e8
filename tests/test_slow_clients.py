"""Clients that send or read large bodies slowly get no small request refused."""

import contextlib
import random
import select

from support.assertions import expect_success, send_search
from support.cluster import Cluster
from support.requests import encode_json, open_requests


def test_slow_uploads_leave_memory_for_other_connections():
    with Cluster(1, arguments=["--cores=2", "--memory-limit=2GiB"]) as cluster, contextlib.ExitStack() as stack:
        collection, body = cluster.create_collection(dimensions=768), encode_json({"vector": [1 / 3] * 768})
        uploads = open_requests(stack, cluster, 130, f"{collection}/bulk", 1_000_000, b" " * 8000)
        assert b" 429 " in select.select(uploads, [], [], 60)[0][0].recv(100)
        for connection in open_requests(stack, cluster, 30, f"{collection}/search", len(body), body):
            assert b" 200 " in connection.recv(100)


def test_slow_readers_leave_memory_for_small_searches():
    with Cluster(1, arguments=["--cores=2", "--memory-limit=2GiB"]) as cluster, contextlib.ExitStack() as stack:
        collection, vector = cluster.create_collection(dimensions=1536), [random.gauss(0, 0.03) for _ in range(1536)]
        ids = [str(index) for index in range(2500)]
        for first in range(0, len(ids), 500):
            cluster.write_bulk(collection, [{"id": id, "vector": vector} for id in ids[first : first + 500]])
        cluster.write_bulk(collection, [{"id": f"t{index}", "text": "ticket " + "word " * 2000} for index in range(10)])
        body = encode_json({"ids": ids, "timeout_ms": 60_000})
        for connection in open_requests(stack, cluster, 20, f"{collection}/mget", len(body), body):
            connection.recv(12)
        assert len(expect_success(send_search(cluster, collection, {"text": "ticket"}))["hits"]) == 10
