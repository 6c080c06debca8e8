"""Open bugs of the identifiers in a hybrid search."""

import pytest

from support.assertions import expect_success, send_search
from support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the analyzer forms no span of these identifiers")
@pytest.mark.parametrize("identifier", ["12.7", "주문-7"])
def test_rare_identifier_ranks_its_document_first(identifier):
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        lines = [{"id": str(index), "text": "where is my order", "vector": [1, 0]} for index in range(20)]
        cluster.write_bulk(collection, [*lines, {"id": "expected", "text": identifier, "vector": [0, 1]}])
        request = {"text": f"where is my order {identifier}", "vector": [1, 0]}
        assert expect_success(send_search(cluster, collection, request))["hits"][0]["id"] == "expected"
