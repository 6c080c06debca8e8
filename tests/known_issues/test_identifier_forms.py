"""Open bugs of the identifiers in searches."""

import pytest

from support.assertions import expect_success, send_search
from support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the analyzer forms no span of this identifier")
@pytest.mark.parametrize("identifier", ["주문-7"])
def test_rare_identifier_ranks_its_document_first(identifier):
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        lines = [{"id": str(index), "text": "where is my order", "vector": [1, 0]} for index in range(20)]
        cluster.write_bulk(collection, [*lines, {"id": "expected", "text": identifier, "vector": [0, 1]}])
        request = {"text": f"where is my order {identifier}", "vector": [1, 0]}
        assert expect_success(send_search(cluster, collection, request))["hits"][0]["id"] == "expected"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a number is compared only with a metadata key `id`")
def test_numeric_bound_of_ids_is_applied_or_refused():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": 3}, {"id": 7}])
        request = {"text": "id:>5", "syntax": "query", "consistency": "linearizable"}
        response = cluster.send(1, "POST", f"{collection}/search", request)
        assert response.status == 400 or [hit["id"] for hit in response.body["hits"]] == ["7"]
