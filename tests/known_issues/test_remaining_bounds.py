"""Open bugs of the bounds on time."""

import pytest

from support.cluster import Cluster


@pytest.mark.xfail(raises=AssertionError, reason="edits coalesce only within an entry of 8 MiB")
def test_bulk_request_stores_each_edited_document_once():
    with Cluster(1) as cluster:
        collection, ids = cluster.create_collection(), list(range(12))
        cluster.write_bulk(collection, [{"id": id, "text": " " * 840_000} for id in ids])
        items = cluster.write_bulk(collection, [{"op": "patch", "id": id, "append": "sent"} for id in ids * 2])
        assert len({item["version"] for item in items[::12]}) == 1
