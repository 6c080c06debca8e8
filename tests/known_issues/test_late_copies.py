"""Open bugs of `reembed_documents`."""

import contextlib

import pytest
from raftsearch import Client, OutcomeUnknownError, reembed_documents

from support.cluster import Cluster
from support.proxy import Proxy, ProxyResponse


@pytest.mark.xfail(raises=AssertionError, reason="a call without a cursor does not fence the writes of an earlier one")
def test_delayed_copy_restores_no_document_after_a_call_without_a_cursor():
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
        cluster.write_bulk(cluster.create_collection("source"), [{"id": "kept"}, {"id": "deleted"}])
        cluster.create_collection("target")
        source, target = client.open_collection("source"), client.open_collection("target")
        with contextlib.suppress(OutcomeUnknownError):
            reembed_documents(source, proxied_client.open_collection("target"), embed_documents)
        source.delete("deleted")
        reembed_documents(source, target, embed_documents)
        proxy.forward_request(held_requests[0])
        assert target.get("deleted") is None
