"""An open bug of hybrid searches."""

import pytest

from support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ids decide which equal scores are in the keyword window")
def test_vector_orders_more_equal_keyword_scores_than_the_window_holds():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        lines = [{"id": f"{index:03}", "text": "printer", "vector": [200 - index, index]} for index in range(200)]
        cluster.write_bulk(collection, lines)
        body = {"text": "printer", "vector": [0, 1], "exact": True, "consistency": "linearizable", "timeout_ms": 30_000}
        hits = cluster.send_checked(1, "POST", f"{collection}/search", body)["hits"]
        assert [int(hit["id"]) for hit in hits] == list(range(199, 189, -1))
