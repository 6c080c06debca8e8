"""The forms of the objects that a node accepts, and of the vectors that `export` writes."""

import json

import pytest

from support.assertions import expect_invalid
from support.cluster import Cluster
from support.system import run_checked_command

CHUNK = ["c1", "hello", "note", [1.0, 0.0]]
RESTORE = {"backup": "b", "selection": {}, "collections": {}}


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


def test_array_in_place_of_an_object_is_refused(cluster):
    tickets = cluster.create_collection()
    cluster.write_bulk(tickets, [{"id": "1"}])
    requests = [
        ("PUT", "documents/1", {"chunks": [CHUNK]}, "chunks[0]"),
        ("PATCH", "documents/1", {"put_chunks": [CHUNK]}, "put_chunks[0]"),
        ("POST", "search", {"text": "a", "boosts": [[{"a": 1}]]}, "boosts[0]"),
        ("POST", "search", {"text": "a", "fusion": ["rrf", 60, None]}, "fusion"),
        ("POST", "search", {"text": "a", "fusion": {"weights": [1, 2]}}, "fusion.weights"),
        ("POST", "search", {"text": "a", "highlight": ["<b>", "</b>"]}, "highlight"),
        ("POST", "search", {"text": "a", "highlight": []}, "highlight"),
        ("POST", "search", {"facets": [["a", None, 3, None, None, None]]}, "facets[0]"),
        ("POST", "search", {"facets": [{"key": "a", "ranges": [[None, 1, 2]]}]}, "facets[0]"),
        ("PUT", "synonyms", {"rules": [["a", "b"]]}, "rules[0]"),
        ("PUT", "synonyms", {"rules": [[["a", "b"], []]]}, "rules[0]"),
        ("POST", "import_deleted_versions", {"versions": [[1, 2, 3, 4, 5]]}, "versions[0]"),
    ]
    for method, route, body, field in requests:
        response = cluster.send(1, method, f"{tickets}/{route}", body)
        expect_invalid(response, f"`{field}`")
        assert "object" in response.body["error"]["message"], response
    response = cluster.send(1, "PUT", "/v1/restores/1", RESTORE | {"selection": [None, None]})
    expect_invalid(response, "`selection`")
    [item] = cluster.send_checked(1, "POST", f"{tickets}/bulk", {"id": "1", "chunks": [CHUNK]})["items"]
    assert "`chunks[0]`" in item["error"]["message"]


@pytest.mark.parametrize(("chunk_count", "dimensions"), [(66, 1536), (520, 4096)])
def test_export_writes_arrays_that_import_accepts(cluster, tmp_path, chunk_count, dimensions):
    """The arrays of the second case exceed the bytes and the values of a request."""
    vector, path = [-1.2345678e-6] * dimensions, tmp_path / "tickets.jsonl"
    chunks = [{"id": str(id), "text": "comment", "vector": vector} for id in range(chunk_count)]
    path.write_text(json.dumps({"id": "1", "chunks": chunks}))
    for name in ("tickets", "copy"):
        cluster.create_collection(name, dimensions=dimensions, shards=1)
        run_checked_command("import", name, path, "--url", cluster.get_url())
        run_checked_command("export", name, path, "--url", cluster.get_url(), "--vector-encoding=array")
        assert [chunk["vector"] == vector for chunk in json.loads(path.read_text())["chunks"]] == [True] * chunk_count
    assert (path.stat().st_size > 32 << 20) == (chunk_count > 66)
