"""`offset` pages of an approximate vector ranking."""

import random

from support.cluster import Cluster


def test_offset_pages_of_a_vector_search_repeat_no_hit():
    generator = random.Random(1)
    vectors = [generator.choices(range(-99, 100), k=64) for _ in range(10_040)]
    with Cluster(1) as cluster:
        collection = cluster.create_collection(dimensions=64)
        cluster.write_bulk(collection, [{"id": id, "vector": vector} for id, vector in enumerate(vectors[40:])])
        cluster.send_checked(1, "DELETE", f"{collection}/documents/0")

        def read_pages(vector):
            request = {"vector": vector, "limit": 15, "timeout_ms": 20_000}
            requests = ({**request, "offset": offset} for offset in range(0, 90, 15))
            return [cluster.send_checked(1, "POST", f"{collection}/search", body)["hits"] for body in requests]

        for vector in vectors[:40]:
            # Two equal results show that no merge has changed the ranking between the pages.
            previous_pages = None
            while (pages := read_pages(vector)) != previous_pages:
                previous_pages = pages
            assert len({hit["id"] for hits in pages for hit in hits}) == 90
            for hits in pages:
                assert [hit["score"] for hit in hits] == sorted((hit["vector_score"] for hit in hits), reverse=True)
        request = {"vector": vectors[0], "rank_window": 60, "track_total_hits": True, "timeout_ms": 20_000}
        for offset in (0, 80):
            assert (
                cluster.send_checked(1, "POST", f"{collection}/search", {**request, "offset": offset})["total_hits"]
                == 60
            )
