"""Strings sort by all their bytes."""

import pytest

from support.cluster import Cluster
from support.system import get_release_binary

VALUES = ["x" * length + suffix for length in (1022, 1023, 1024, 5000) for suffix in ("", "\0", "\1", "a", "z")]


def load_values(cluster, values):
    collection = cluster.create_collection(shards=2)
    lines = [{"id": f"{999 - index}", "metadata": {"path": value}} for index, value in enumerate(values)]
    cluster.write_bulk(collection, lines)
    return collection


def search_sorted(cluster, collection, direction="asc", **fields):
    body = {"sort": [{"path": direction}], "consistency": "linearizable", "timeout_ms": 30_000, **fields}
    return cluster.send(1, "POST", f"{collection}/search", body)


@pytest.mark.parametrize("direction", ["asc", "desc"])
def test_pages_follow_whole_strings_before_and_after_a_seal(direction):
    with Cluster(1) as cluster:
        collection = load_values(cluster, VALUES)
        for _ in range(2):
            values, cursor = [], None
            while hits := search_sorted(cluster, collection, direction, limit=1, search_after=cursor).body["hits"]:
                values.append(hits[0]["metadata"]["path"])
                cursor = hits[0]["cursor"]
            assert values == sorted(VALUES, reverse=direction == "desc")
            cluster.send_checked(1, "POST", f"{collection}/purge", {})


def test_values_beyond_the_budget_fail_only_a_search_that_selects_them():
    with Cluster(1) as cluster:
        collection = load_values(cluster, ["a"] * 100 + ["x" * 500_000 + suffix for suffix in "ab"])
        assert len(search_sorted(cluster, collection, limit=100).body["hits"]) == 100
        hits = search_sorted(cluster, collection, "desc", limit=2).body["hits"]
        assert [hit["metadata"]["path"][-1] for hit in hits] == ["b", "a"]
        response = search_sorted(cluster, collection, "desc", limit=100)
        assert response.status == 400 and "values of `sort` are too long" in response.body["error"]["message"]


def test_truncated_cursor_of_version_3_is_refused_and_a_whole_one_continues():
    with Cluster(1, binary=get_release_binary(3)) as cluster:
        collection = load_values(cluster, ["a", "x" * 2000])
        short_cursor, long_cursor = [hit["cursor"] for hit in search_sorted(cluster, collection).body["hits"]]
        cluster.upgrade_all_nodes()
        cluster.wait_until_upgraded()
        assert len(search_sorted(cluster, collection, search_after=short_cursor).body["hits"]) == 1
        assert search_sorted(cluster, collection, search_after=long_cursor).status == 400
