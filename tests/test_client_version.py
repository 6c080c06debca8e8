"""A client that declares no version reads chunks, and removes them only if it names them."""

import pytest

from support.assertions import expect_invalid, expect_success
from support.cluster import Cluster
from support.requests import encode_lines

NO_VERSION = {"Raftsearch-Client-Version": None}
CHUNKS = [{"id": "c1", "field": "chunks", "text": "Please refund it"}]


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


def list_chunk_ids(cluster, path):
    return [chunk["id"] for chunk in cluster.send_checked(1, "GET", path).get("chunks", [])]


def test_put_removes_chunks_only_if_it_names_them_or_a_version(cluster):
    path = cluster.create_collection("puts") + "/documents/1"
    version = cluster.send_checked(1, "PUT", path, {"chunks": CHUNKS})["version"]
    for query in ("", f"?if_version={version}", "?external_version=7"):
        expect_invalid(cluster.send(1, "PUT", path + query, {"text": "new"}, headers=NO_VERSION), "upgrade")
    expect_success(cluster.send(1, "PATCH", path, {"metadata": {"status": "closed"}}, headers=NO_VERSION))
    assert list_chunk_ids(cluster, path) == ["c1"]
    expect_success(cluster.send(1, "PUT", f"{path}?external_version=7", {"chunks": []}, headers=NO_VERSION))
    assert list_chunk_ids(cluster, path) == []
    expect_success(cluster.send(1, "PUT", path, {"text": "new"}, headers=NO_VERSION))
    cluster.send_checked(1, "PUT", path, {"chunks": CHUNKS})
    cluster.send_checked(1, "PUT", path, {"text": "new"})
    assert list_chunk_ids(cluster, path) == []


# A large entry keeps its patched documents outside the index until its end.
@pytest.mark.parametrize("padding_bytes", [0, 2 << 20])
def test_bulk_line_sees_the_chunks_that_earlier_lines_have_left(cluster, padding_bytes):
    collection = cluster.create_collection(f"lines-{padding_bytes}")
    steps = [
        ({"text": "x " * (padding_bytes // 2)}, True),
        ({"op": "patch", "put_chunks": CHUNKS}, True),
        ({"text": "new"}, False),
        ({"text": "new", "external_version": 1}, False),
        ({"text": "new", "source_version": 1}, False),
        ({"op": "patch", "remove_chunks": ["c1"]}, True),
        ({"text": "new", "source_version": 1}, True),
        ({"chunks": CHUNKS}, True),
        ({"op": "patch", "metadata": {"status": "open"}}, True),
        ({"text": "new"}, False),
    ]
    body = encode_lines({"id": "1", **line} for line, _ in steps)
    items = cluster.send_checked(1, "POST", f"{collection}/bulk", body, headers=NO_VERSION)["items"]
    assert ["error" not in item for item in items] == [is_accepted for _, is_accepted in steps]
    assert list_chunk_ids(cluster, f"{collection}/documents/1") == ["c1"]


def test_retry_is_recognized_with_and_without_a_version(cluster):
    collection = cluster.create_collection("retries")
    for method, path, body in [("PUT", "/documents/1", {"text": "a"}), ("POST", "/bulk", encode_lines([{"id": "2"}]))]:
        key = {"Idempotency-Key": method}
        first = cluster.send_checked(1, method, collection + path, body, headers=key)
        assert cluster.send_checked(1, method, collection + path, body, headers=key | NO_VERSION) == first
        key = {"Idempotency-Key": f"{method} without a version"}
        first = cluster.send_checked(1, method, collection + path, body, headers=key | NO_VERSION)
        assert cluster.send_checked(1, method, collection + path, body, headers=key) == first


def test_pages_with_chunks_need_no_version(cluster):
    collection = cluster.create_collection("pages")
    cluster.send_checked(1, "PUT", f"{collection}/documents/1", {"chunks": CHUNKS})
    for method, route, body, field in [
        ("POST", "scroll", {}, "documents"),
        ("GET", "changes", None, "changes"),
        ("GET", "shards/0/export", None, "documents"),
    ]:
        page = cluster.send_checked(1, method, f"{collection}/{route}", body, headers=NO_VERSION)
        assert [chunk["id"] for chunk in page[field][0]["chunks"]] == ["c1"], route
