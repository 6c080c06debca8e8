"""The `reason` of errors, and the messages from which clients of the previous release read the same causes."""

import pytest

from support.cluster import Cluster
from support.requests import encode_lines


@pytest.fixture
def cluster():
    with Cluster(1) as cluster:
        yield cluster


def describe_error(error, message_fragment):
    assert message_fragment in error["message"]
    return {name: value for name, value in error.items() if name not in ("message", "token")}


def test_unknown_route_differs_from_an_absent_document(cluster):
    collection = cluster.create_collection()
    assert describe_error(cluster.send(1, "GET", f"{collection}/documents/1").error, "") == {"code": "not_found"}
    error = cluster.send(1, "GET", f"/prefix{collection}/documents/1").error
    assert describe_error(error, "no route has the path") == {"code": "not_found", "reason": "unknown_route"}


def test_requests_through_an_alias_name_the_other_collection(cluster):
    collection, other_collection = cluster.create_collection(), cluster.create_collection("other")
    cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "tickets"})
    token = cluster.write_bulk(other_collection, [{"id": "1"}])[0]["token"]
    error = cluster.send(1, "POST", "/v1/collections/current/count", {"tokens": [token]}).error
    expected = {"code": "invalid_token", "reason": "other_collection"}
    assert describe_error(error, f'"{token}", which is not from collection') == expected

    line, expected = {"vector": [1, 2, 3]}, {"code": "invalid_request", "reason": "alias_target"}
    items = cluster.send_checked(1, "POST", "/v1/collections/current/bulk", encode_lines([line | {"id": "1"}]))["items"]
    for error in (items[0]["error"], cluster.send(1, "PUT", "/v1/collections/current/documents/1", line).error):
        assert describe_error(error, " (in the alias's current collection)") == expected
    assert "reason" not in cluster.send(1, "PUT", f"{collection}/documents/1", line).error


def test_conflict_of_a_copy_has_the_stored_version(cluster):
    collection = cluster.create_collection()
    cluster.write_bulk(collection, [{"id": "1", "source_version": 7}])
    items = cluster.send_checked(1, "POST", f"{collection}/bulk", encode_lines([{"id": "1", "source_version": 5}]))
    expected = {"code": "version_conflict", "reason": "already_copied", "stored": 7}
    assert describe_error(items["items"][0]["error"], "version 7 was already copied") == expected


def test_export_of_a_split_shard_has_its_children(cluster):
    collection = cluster.create_collection()
    cluster.write_bulk(collection, [{"id": str(id)} for id in range(20)])
    children = cluster.send_checked(1, "POST", f"{collection}/shards/0/split")["shards"]
    error = cluster.send(1, "GET", f"{collection}/shards/0/export").error
    expected = {"code": "invalid_request", "reason": "shard_split", "children": children}
    assert describe_error(error, f"has been split into the shards {children}") == expected
