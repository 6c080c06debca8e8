"""Open bugs of retried and concurrent writes."""

import pytest

from support.cluster import Cluster
from support.requests import encode_lines

IDEMPOTENCY_HEADERS = {"Idempotency-Key": "key"}
APPEND = encode_lines([{"op": "patch", "id": "1", "tenant": "acme", "append": "comment"}])


def create_ticket(cluster, name="tickets", text="subject"):
    collection = cluster.create_collection(name, multi_tenant=True)
    cluster.write_bulk(collection, [{"id": "1", "tenant": "acme", "text": text}])
    return collection


@pytest.mark.xfail(raises=AssertionError, reason="the two API keys give the idempotency key different prefixes")
@pytest.mark.parametrize(("version", "first_scope"), [("3", {}), ("2", {"tenants": ["acme"]})])
def test_bulk_retry_with_another_api_key_applies_once(version, first_scope):
    with Cluster(1, use_tls=True, environment={"RAFTSEARCH_HOLD_CLUSTER_VERSION": version}) as cluster:
        collection = create_ticket(cluster)
        for scope in (first_scope, {"tenants": ["acme"]}):
            secret = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["write"], **scope})["secret"]
            cluster.send_checked(1, "POST", f"{collection}/bulk", APPEND, api_key=secret, headers=IDEMPOTENCY_HEADERS)
            cluster.send_checked(1, "POST", "/v1/cluster/upgrade")
        assert cluster.scroll_documents(collection, tenant="acme")["1"]["text"] == "subject\ncomment"


@pytest.mark.xfail(raises=AssertionError, reason="idempotency keys belong to the shards of one collection")
def test_keyed_retry_applies_once_after_its_alias_moves():
    with Cluster(1) as cluster:
        for name, text in (("old", "subject"), ("new", "subject\ncomment")):
            collection = create_ticket(cluster, name, text)
            cluster.send_checked(1, "PUT", "/v1/aliases/current", {"collection": name})
            cluster.send_checked(1, "POST", "/v1/collections/current/bulk", APPEND, headers=IDEMPOTENCY_HEADERS)
        assert cluster.scroll_documents(collection, tenant="acme")["1"]["text"] == "subject\ncomment"


@pytest.mark.xfail(raises=AssertionError, reason="the guard needs a document with each negated key")
def test_deletion_with_two_negated_keys_continues_after_a_partly_applied_last_write():
    with Cluster(1) as cluster:
        collection = cluster.create_collection()
        cluster.write_bulk(collection, [{"id": key, "metadata": {key: False}} for key in ("hold", "pinned")])
        path, request = f"{collection}/delete_by_query", {"filter": {"hold": {"$ne": True}, "pinned": {"$ne": True}}}
        cluster.send_checked(1, "POST", path, {**request, "dry_run": True})
        # This leaves the state of an attempt whose last write applied in only one of two shards.
        cluster.send_checked(1, "DELETE", f"{collection}/documents/hold")
        assert cluster.send(1, "POST", path, request).status == 200


@pytest.mark.xfail(raises=AssertionError, reason="an append with a vector needs no `if_version`")
def test_two_appends_from_one_version_leave_text_and_vector_of_one_writer():
    with Cluster(1) as cluster:
        path = f"{create_ticket(cluster)}/documents/1?tenant=acme"
        for text, vector in (("first", [1, 0]), ("second", [0, 1])):
            cluster.send(1, "PATCH", path, {"append": text, "vector": vector})
        document = cluster.send_checked(1, "GET", path)
        assert document["text"] != "subject\nfirst\nsecond" or document["vector"] is None
