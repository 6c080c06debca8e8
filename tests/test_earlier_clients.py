"""A client that declares no version destroys and omits nothing that it may not know."""

import pytest

from support.assertions import expect_invalid, expect_success
from support.backups import create_tickets
from support.cluster import Cluster
from support.requests import encode_lines
from support.system import get_release_binary, run_command, wait_until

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


def test_only_a_page_with_chunks_needs_a_version(cluster):
    collection = create_tickets(cluster, "pages")
    requests = [("POST", f"{collection}/scroll", {}), ("GET", f"{collection}/changes", None)]
    headers = NO_VERSION | {"User-Agent": "python-httpx/0.28.1"}
    for request in requests:
        expect_success(cluster.send(1, *request, headers=headers))
    cluster.send_checked(1, "PUT", f"{collection}/documents/1", {"chunks": CHUNKS})
    for request in requests:
        expect_invalid(cluster.send(1, *request, headers=headers), "upgrade")
        expect_success(cluster.send(1, *request))


def test_copy_of_release_2_into_an_emptied_tenant_gets_an_error_that_it_does_not_ignore(cluster):
    collection = cluster.create_collection(multi_tenant=True)
    line = {"id": "1", "tenant": "acme", "external_version": 5}
    cluster.write_bulk(collection, [line])
    cluster.send_checked(1, "DELETE", f"{collection}/tenants/acme")
    for query, headers, expected_code in [
        ("?allow_dot_segments=true", NO_VERSION, "invalid_request"),
        ("?allow_dot_segments=true", {}, "version_conflict"),
        ("", NO_VERSION, "version_conflict"),
    ]:
        response = cluster.send_checked(1, "POST", f"{collection}/bulk{query}", encode_lines([line]), headers=headers)
        assert response["items"][0]["error"]["code"] == expected_code


def run_earlier_command(cluster, *arguments):
    return run_command(*arguments, "--url", cluster.get_url(), binary=get_release_binary(3))


@pytest.mark.parametrize("feature", ["routing", "vector_type", "max_shard_documents", "split", "none"])
def test_earlier_backup_command_is_told_to_upgrade_for_a_newer_feature(cluster, tmp_path, feature):
    values = {"routing": "tenant", "vector_type": "f16", "max_shard_documents": 100_000}
    settings = {feature: values[feature]} if feature in values else {}
    collection = cluster.create_collection(feature, multi_tenant=True, **settings)
    cluster.write_bulk(collection, [{"id": str(number), "tenant": "acme"} for number in range(20)])
    if feature == "split":
        cluster.send_checked(1, "POST", f"{collection}/shards/0/split")
        wait_until(lambda: cluster.read_json(collection).get("shards") == 2)
    result = run_earlier_command(cluster, "backup", tmp_path, "--collection", feature)
    assert (result.returncode, "upgrade" in result.stderr) == ((0, False) if feature == "none" else (1, True))


def test_earlier_export_command_names_no_false_cause_after_a_reindex_and_a_split(cluster):
    collection = create_tickets(cluster, "reindexed")
    cluster.send_checked(1, "POST", f"{collection}/reindex", {"shards": 2})
    wait_until(lambda: (info := cluster.read_json(collection)).get("shards") == 2 and "reindex" not in info)
    cluster.send_checked(1, "POST", f"{collection}/shards/0/split")
    wait_until(lambda: cluster.read_json(collection).get("shards") == 3)
    result = run_earlier_command(cluster, "export", "reindexed")
    assert result.returncode == 1 and "upgrade" in result.stderr, result.stderr
