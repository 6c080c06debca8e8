"""Open bugs of retried and concurrent writes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.requests import encode_lines

IDEMPOTENCY_HEADERS = {"Idempotency-Key": "key"}
APPEND = encode_lines([{"op": "patch", "id": "1", "tenant": "acme", "append": "comment"}])


def create_ticket(cluster, name="tickets", text="subject"):
    collection = cluster.create_collection(name, multi_tenant=True)
    cluster.write_bulk(collection, [{"id": "1", "tenant": "acme", "text": text}])
    return collection


@pytest.mark.xfail(raises=AssertionError, reason="version 2 records the request only under the id of its API key")
def test_bulk_retry_with_another_api_key_applies_once_after_version_2():
    with Cluster(1, use_tls=True, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}) as cluster:
        collection = create_ticket(cluster)
        for scope in [{"tenants": ["acme"]}] * 2:
            secret = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["write"], **scope})["secret"]
            cluster.send_checked(1, "POST", f"{collection}/bulk", APPEND, api_key=secret, headers=IDEMPOTENCY_HEADERS)
            cluster.send_checked(1, "POST", "/v1/cluster/upgrade")
        assert cluster.scroll_documents(collection, tenant="acme")["1"]["text"] == "subject\ncomment"


@pytest.mark.xfail(raises=AssertionError, reason="idempotency keys belong to the shards of one collection")
def test_keyed_retry_applies_once_after_its_alias_moves_at_version_2():
    with Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}) as cluster:
        for name, text in (("old", "subject"), ("new", "subject\ncomment")):
            collection = create_ticket(cluster, name, text)
            cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": name})
            cluster.send_checked(1, "POST", "/v1/collections/current/bulk", APPEND, headers=IDEMPOTENCY_HEADERS)
        assert cluster.scroll_documents(collection, tenant="acme")["1"]["text"] == "subject\ncomment"


@pytest.mark.xfail(raises=AssertionError, reason="idempotency keys belong to the shards of one collection")
def test_keyed_retry_succeeds_although_the_new_collection_of_its_alias_would_reject_it_at_version_2():
    with Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}) as cluster:
        request = (1, "PUT", "/v1/collections/current/documents/1?timeout_ms=20000", {"vector": [1, 0]})
        cluster.create_collection("old")
        cluster.create_collection("new", dimensions=3)
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "old"})
        cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)
        cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
        assert cluster.send(*request, headers=IDEMPOTENCY_HEADERS).status == 200


@pytest.mark.xfail(raises=AssertionError, reason="the metadata of version 2 does not record a deletion's collection")
def test_keyed_retry_of_a_tenant_deletion_spares_the_new_collection_of_its_alias_at_version_2():
    with Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}) as cluster:
        for name in ("old", "new"):
            collection = create_ticket(cluster, name)
            cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": name})
            cluster.send_checked(1, "DELETE", "/v1/collections/current/tenants/acme", headers=IDEMPOTENCY_HEADERS)
        assert list(cluster.scroll_documents(collection, tenant="acme")) == ["1"]


@pytest.mark.xfail(raises=AssertionError, reason="the guard needs a document with each negated key")
def test_deletion_with_two_negated_keys_continues_after_a_partly_applied_last_write_at_version_2():
    with Cluster(1, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": "2"}) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": key, "metadata": {key: False}} for key in ("hold", "pinned")])
        path, request = f"{collection}/delete_by_query", {"filter": {"hold": {"$ne": True}, "pinned": {"$ne": True}}}
        cluster.send_checked(1, "POST", path, {**request, "dry_run": True})
        # This leaves the state of an attempt whose last write applied in only one of two shards.
        cluster.send_checked(1, "DELETE", f"{collection}/documents/hold")
        assert cluster.send(1, "POST", path, request).status == 200


@pytest.mark.xfail(raises=AssertionError, reason="a retry is logged with its content, and recognized when it applies")
def test_late_keyed_attempt_writes_no_purged_text_to_the_disk():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        request = (1, "POST", f"{collection}/bulk?timeout_ms=20000", encode_lines([{"id": "1", "text": "zqerased"}]))
        cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)
        cluster.write_bulk(collection, [{"op": "delete", "id": "1"}])
        cluster.send_checked(1, "POST", f"{collection}/purge")
        cluster.send_checked(*request, headers=IDEMPOTENCY_HEADERS)
        cluster.stop_node(1)
        paths = cluster.get_data_directory(1).rglob("*")
        assert not [path.name for path in paths if path.is_file() and b"zqerased" in path.read_bytes()]


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="a race: a line keeps its success from the dropped collection"
)
def test_keyed_bulk_request_reports_a_line_that_fails_after_a_drop():
    lines = [{"id": "1", "text": "first"}, {"id": "1", "text": "second", "vector": [1, 0]}]
    body = encode_lines(lines + [{"id": "2", "text": f"ticket {index}"} for index in range(90_000)])
    with ThreadPoolExecutor(1) as executor, Cluster(1) as cluster:
        new_collection = cluster.create_collection("new", dimensions=3)
        # The request reaches `new_collection` only if the drop falls between two of its log entries.
        for _ in range(20):
            old_collection = cluster.create_collection("old")
            cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "old"})
            request = (1, "POST", "/v1/collections/current/bulk?timeout_ms=50000", body)
            response = executor.submit(cluster.send, *request, headers=IDEMPOTENCY_HEADERS)
            while not (response.done() or cluster.read_json(f"{old_collection}/documents/1")):
                pass
            cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": "new"})
            cluster.send_checked(1, "DELETE", old_collection)
            if response.result().status == 200 and (document := cluster.read_json(f"{new_collection}/documents/1")):
                result = response.result().body["items"][1]
                assert "error" in result or document["text"] == "second"
                return
