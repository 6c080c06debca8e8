"""A deletion that has reached its deadline continues when it is repeated."""

import pytest

from support.cluster import Cluster


def test_interrupted_deletion_continues_after_the_documents_with_its_negated_key():
    with Cluster() as cluster:
        collection = cluster.create_collection(shards=3)
        lines = [{"id": f"{id:06}", "metadata": {"hold": False} if id < 100 else {}} for id in range(60_000)]
        cluster.write_bulk(collection, lines)
        request, statuses = {"filter": {"hold": {"$ne": True}}, "timeout_ms": 10}, []
        while 200 not in statuses:
            response = cluster.send(1, "POST", f"{collection}/delete_by_query", request)
            assert response.status in (200, 429, 503, 504), response
            statuses.append(response.status)
            request["timeout_ms"] += request["timeout_ms"] // 10
        assert cluster.scroll_documents(collection) == {}
        if 504 not in statuses:
            pytest.skip("no deadline interrupted the deletion")
