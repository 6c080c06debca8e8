"""Open bugs of the order of hits."""

import random

import pytest

from support.cluster import Cluster


def search_ids(cluster, collection, **request):
    response = cluster.send_checked(1, "POST", f"{collection}/search", {"timeout_ms": 20_000, **request})
    return [hit["id"] for hit in response["hits"]]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="an approximate ranking depends on the segments")
def test_offset_page_keeps_its_hits_across_a_merge():
    generator = random.Random(1)
    vectors = [[generator.randint(-99, 99) for _ in range(64)] for _ in range(40_000)]
    with Cluster(1) as cluster:
        collection = cluster.create_collection(dimensions=64)
        for start in range(0, len(vectors), 5000):
            cluster.write_bulk(collection, [{"id": id, "vector": vectors[id]} for id in range(start, start + 5000)])
        cluster.send_checked(1, "DELETE", f"{collection}/documents/0")

        def read_fifth_pages():
            return [search_ids(cluster, collection, vector=vector, offset=40) for vector in vectors[:100]]

        expected = read_fifth_pages()
        cluster.send_checked(1, "POST", f"{collection}/purge?timeout_ms=60000")
        assert read_fifth_pages() == expected
