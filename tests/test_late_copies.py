"""Delayed and concurrent writes of `reembed_documents`."""

import contextlib
import signal
from functools import partial

import pytest
from raftsearch import ApiError, Client, OutcomeUnknownError, VersionConflictError, reembed_documents

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
from support.system import run_checked_command


@pytest.mark.parametrize(
    ("tenant", "first_tenant", "second_tenant", "events"),
    [
        (None, None, None, []),
        ("acme", None, None, ["restart"]),
        ("acme", "acme", None, ["restart"]),
        ("acme", None, "acme", ["restart"]),
        ("acme", None, None, ["restart", "reindex"]),
        (None, None, None, ["recreate"]),
    ],
)
def test_delayed_copy_restores_no_document_after_a_call_without_a_cursor(tenant, first_tenant, second_tenant, events):
    held_requests = []

    def hold_puts(request, forward):
        if b'"op":"put"' not in request.body:
            return forward(request)
        held_requests.append(request)
        return ProxyResponse(504)

    def embed_documents(documents):
        return [[1, 0]] * len(documents)

    with (
        Cluster(1) as cluster,
        Proxy(cluster.get_port(1), hold_puts) as proxy,
        Client(cluster.get_url()) as client,
        Client(proxy.url, retry_timeout=0) as proxied_client,
    ):
        cluster.write_bulk(
            cluster.create_collection("source", multi_tenant=bool(tenant)),
            [{"id": id, "tenant": tenant} for id in ("kept", "deleted")],
        )
        cluster.create_collection("target", shards=8, multi_tenant=bool(tenant))
        source, target = client.open_collection("source"), client.open_collection("target")
        with contextlib.suppress(OutcomeUnknownError):
            reembed_documents(source, proxied_client.open_collection("target"), embed_documents, tenant=first_tenant)
        source.delete("deleted", tenant=tenant)
        if "recreate" in events:
            client.drop_collection("target")
            cluster.create_collection("target")
        reembed_documents(source, target, embed_documents, tenant=second_tenant)
        if "restart" in events:
            cluster.restart_node(1, signal.SIGTERM)
        if "reindex" in events:
            run_checked_command("reindex", "target", "--shards=7", "--url", cluster.get_url())
        proxy.forward_request(held_requests[0])
        assert target.get("deleted", tenant=tenant) is None


def test_copy_continues_after_a_later_copy_began_and_failed():
    with Cluster(1) as cluster, Client(cluster.get_url()) as client:
        cluster.write_bulk(cluster.create_collection("source"), [{"id": "kept"}, {"id": "deleted"}])
        cluster.create_collection("target")
        source, target = client.open_collection("source"), client.open_collection("target")

        def embed_documents(documents):
            source.delete("deleted")
            with pytest.raises(ValueError, match="returned 0 vectors"):
                reembed_documents(source, target, lambda _: [])
            return [[1, 0]] * len(documents)

        def check_target(_cursor):
            assert target.get("deleted") is None

        reembed_documents(source, target, embed_documents, save_cursor=check_target)
        assert target.get("kept").vector == [1, 0]


def create_embedder(vector):
    return lambda documents: [vector] * len(documents)


def test_fenced_copy_has_a_document_that_was_edited_during_its_last_page():
    with Cluster(1) as cluster, Client(cluster.get_url()) as client:
        cluster.create_collection("source")
        cluster.create_collection("target")
        source, target = client.open_collection("source"), client.open_collection("target")
        cursor = reembed_documents(source, target, list)
        source.put("1", text="first")

        def embed_documents(documents):
            if documents[0].text == "first":
                source.put("1", text="second")
                with pytest.raises(ValueError, match="returned 0 vectors"):
                    reembed_documents(source, target, lambda _: [])
            return [[1, 0]] * len(documents)

        reembed_documents(source, target, embed_documents, cursor=cursor)
        assert target.count() == 1


@pytest.mark.parametrize("target_name", ["next", "first"])
def test_copy_fails_if_its_target_is_replaced_during_the_call(target_name):
    with Cluster(1) as cluster, Client(cluster.get_url()) as client:
        cluster.write_bulk(cluster.create_collection("source"), [{"id": "1"}, {"id": "2"}])
        for name in ("second", "first"):
            cluster.create_collection(name)
            client.set_alias("next", name)
        source, target, cursors = client.open_collection("source"), client.open_collection(target_name), []

        def embed_documents(documents):
            if target.count() == 1 and target_name == "next":
                client.set_alias("next", "second")
            elif target.count() == 1:
                client.drop_collection("first")
                cluster.create_collection("first")
            return [[1, 0]] * len(documents)

        with pytest.raises(ApiError, match=r"cursor_expired|invalid_token"):
            reembed_documents(source, target, embed_documents, page_size=1, save_cursor=cursors.append)
        with pytest.raises(ApiError, match=r"cursor_expired|invalid_token"):
            reembed_documents(source, target, embed_documents, cursor=cursors[-1])


def test_reindex_keeps_the_last_copy_of_a_source_version():
    with Cluster(1) as cluster, Client(cluster.get_url()) as client:
        cluster.write_bulk(cluster.create_collection("source"), [{"id": "1"}])
        cluster.create_collection("target")
        source, target = client.open_collection("source"), client.open_collection("target")
        for vector in ([1, 0], [0, 1]):
            reembed_documents(source, target, create_embedder(vector))
        client.reindex("target", shards=3)
        reembed_documents(source, target, create_embedder([1, 1]))
        assert target.get("1").vector == [1, 1]


@pytest.mark.parametrize("reindex_step", ["before the reset", "after the reset", "after the copy"])
def test_reindex_revives_no_source_version_from_before_the_target_was_empty(reindex_step):
    with Cluster(1) as cluster, Client(cluster.get_url()) as client:
        for name in ("first", "second", "target"):
            cluster.create_collection(name, shards=1)
        first, second, target = map(client.open_collection, ("first", "second", "target"))
        for _ in range(10):
            first.put("1")
        second.put("1")
        reembed_documents(first, target, create_embedder([1, 0]))
        target.delete("1")
        steps = set()

        def reach_step(step):
            if step == reindex_step and step not in steps:
                client.reindex("target", shards=3)
            steps.add(step)

        def embed_documents(documents):
            reach_step("after the reset")
            return [[0, 1]] * len(documents)

        cursor = reembed_documents(
            second, target, embed_documents, save_cursor=lambda _: reach_step("before the reset")
        )
        reach_step("after the copy")
        assert target.count() == 1
        second.delete("1")
        reembed_documents(second, target, embed_documents, cursor=cursor)
        assert target.count() == 0


def test_delayed_deletion_removes_no_document_that_was_written_after_a_call_without_a_cursor():
    held_requests = []

    def hold_writes(request, forward):
        if "/bulk" not in request.path:
            return forward(request)
        held_requests.append(request)
        return ProxyResponse(504)

    with (
        Cluster(1) as cluster,
        Proxy(cluster.get_port(1), hold_writes) as proxy,
        Client(cluster.get_url()) as client,
        Client(proxy.url, retry_timeout=0) as proxied_client,
    ):
        cluster.create_collection("source")
        cluster.create_collection("target")
        source, target = client.open_collection("source"), client.open_collection("target")
        cursor = reembed_documents(source, target, list)
        source.put("1")
        source.delete("1")
        with pytest.raises(OutcomeUnknownError):
            reembed_documents(source, proxied_client.open_collection("target"), list, cursor=cursor)
        reembed_documents(source, target, list)
        target.put("1")
        proxy.forward_request(held_requests[0])
        assert target.count() == 1


def test_fenced_copy_repeats_its_deletion():
    with Cluster(1) as cluster, Client(cluster.get_url()) as client:
        cluster.write_bulk(cluster.create_collection("source"), [{"id": "1"}])
        collection = cluster.create_collection("target")
        source, target = client.open_collection("source"), client.open_collection("target")
        cursor = reembed_documents(source, target, create_embedder([1, 0]))
        source.delete("1")
        cluster.send_checked(1, "POST", f"{collection}/begin_copy", {})
        reembed_documents(source, target, list, cursor=cursor)
        assert target.count() == 0


def test_copy_with_a_write_only_key_skips_no_document_of_an_emptied_target():
    with Cluster(1, use_tls=True) as cluster:
        cluster.write_bulk(cluster.create_collection("source"), [{"id": "1"}, {"id": "2"}])
        cluster.create_collection("target")
        secret = cluster.send_checked(1, "POST", "/v1/keys", {"actions": ["write"]})["secret"]
        create_client = partial(Client, cluster.get_url(), ca_file=cluster.credentials / "ca.pem")
        with create_client(api_key=cluster.admin_key) as client, create_client(api_key=secret) as write_client:
            source, target = client.open_collection("source"), write_client.open_collection("target")
            cursor = reembed_documents(source, target, create_embedder([1, 0]))
            source.delete("2")
            for repeated_cursor in (cursor, cursor, None):
                reembed_documents(source, target, create_embedder([1, 0]), cursor=repeated_cursor)
            target.delete("1")
            with pytest.raises(VersionConflictError, match="the action `search`"):
                reembed_documents(source, target, create_embedder([1, 0]))
            reembed_documents(source, client.open_collection("target"), create_embedder([1, 0]))
            assert client.open_collection("target").count() == 1


@pytest.mark.parametrize("has_earlier_copy", [False, True])
def test_url_length_of_a_copy_is_independent_of_the_shard_count(has_earlier_copy):
    def limit_url(request, forward):
        return ProxyResponse(414) if len(request.path) > 200 else forward(request)

    with Cluster(1) as cluster, Proxy(cluster.get_port(1), limit_url) as proxy, Client(proxy.url) as client:
        cluster.write_bulk(cluster.create_collection("source"), [{"id": "1"}])
        collection = cluster.create_collection("target", shards=32)
        if has_earlier_copy:
            cluster.write_bulk(collection, [{"op": "delete", "id": "1", "source_version": 100}])
        target = client.open_collection("target")
        reembed_documents(client.open_collection("source"), target, create_embedder([1, 0]))
        assert target.count() == 1


def test_cursor_from_before_the_first_write_keeps_no_deleted_document_in_another_target():
    with Cluster(1) as cluster, Client(cluster.get_url()) as client:
        for name in ("source", "first", "second"):
            cluster.create_collection(name)
        source, first, second = map(client.open_collection, ("source", "first", "second"))
        source.put("deleted")
        reembed_documents(source, second, create_embedder([1, 0]))
        source.delete("deleted")
        cursors = []
        reembed_documents(source, first, list, save_cursor=cursors.append)
        with pytest.raises(ApiError, match="not from collection"):
            reembed_documents(source, second, list, cursor=cursors[0])
        source.put("added")
        client.reindex("first", shards=2)
        reembed_documents(source, first, create_embedder([1, 0]), cursor=cursors[0])
        assert first.count() == 1
