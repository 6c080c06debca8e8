"""Delayed and concurrent writes of `reembed_documents`."""

import contextlib
import signal

import pytest
from raftsearch import Client, OutcomeUnknownError, reembed_documents

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse
from support.system import run_checked_command


@pytest.mark.parametrize(
    ("first_tenant", "second_tenant", "has_reindex"),
    [
        (None, None, False),
        ("acme", None, False),
        (None, "acme", False),
        (None, None, True),
    ],
)
def test_delayed_copy_restores_no_document_after_a_call_without_a_cursor(first_tenant, second_tenant, has_reindex):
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
            cluster.create_collection("source", multi_tenant=True),
            [{"id": id, "tenant": "acme"} for id in ("kept", "deleted")],
        )
        cluster.create_collection("target", shards=8, multi_tenant=True)
        source, target = client.open_collection("source"), client.open_collection("target")
        with contextlib.suppress(OutcomeUnknownError):
            reembed_documents(source, proxied_client.open_collection("target"), embed_documents, tenant=first_tenant)
        source.delete("deleted", tenant="acme")
        reembed_documents(source, target, embed_documents, tenant=second_tenant)
        cluster.restart_node(1, signal.SIGTERM)
        if has_reindex:
            run_checked_command("reindex", "target", "--shards=7", "--url", cluster.get_url())
        proxy.forward_request(held_requests[0])
        assert target.get("deleted", tenant="acme") is None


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
