"""Writes that nginx repeats on another node, which refuses them."""

import asyncio

import pytest
from raftsearch import ApiError, AsyncClient, BulkError, Client

from support.cluster import Cluster
from support.nginx import run_nginx
from support.proxy import Proxy
from support.system import wait_until

# Nodes send no `Server` header, so passing theirs removes that of nginx. No request header names the proxy either.
DIRECTIVES = "proxy_pass_header Server; proxy_next_upstream error timeout non_idempotent;"


def get_error(write):
    with pytest.raises((ApiError, BulkError)) as raised:
        write()
    return raised.value.result.errors[0] if isinstance(raised.value, BulkError) else raised.value


def list_write_errors(url):
    async def put_asynchronously():
        async with AsyncClient(url, retry_timeout=0) as client:
            await client.open_collection("tickets").put("3", text="refund")

    with Client(url, retry_timeout=0) as client:
        collection = client.open_collection("tickets")
        writes = [
            lambda: collection.put("1", text="refund"),
            lambda: collection.patch("1", append="comment"),
            lambda: collection.write_bulk([{"id": "2", "text": "refund"}]),
            lambda: asyncio.run(put_asynchronously()),
            lambda: client.set_alias("current", "tickets"),
        ]
        return [get_error(write) for write in writes]


def test_write_that_nginx_repeats_is_not_reported_as_refused():
    def drop_response(request, forward):
        forward(request)

    # `refusing` stands for the state of `applying` after the loss of its majority, so that one test covers all writes.
    with Cluster(1) as applying, Cluster(3) as refusing, Proxy(applying.get_port(1), drop_response) as proxy:
        collection = applying.create_collection()
        refusing.create_collection(shards=1)
        for node in (2, 3):
            refusing.stop_node(node)
        wait_until(lambda: refusing.send(1, "PUT", f"{collection}/documents/0?timeout_ms=200", {}).status == 503)
        wait_until(lambda: refusing.send(1, "GET", "/v1/aliases").status == 503)
        with run_nginx(proxy.server_port, refusing.get_port(1), DIRECTIVES) as url:
            errors = list_write_errors(url)
        assert sorted(applying.scroll_documents("/v1/collections/current")) == ["1", "2", "3"]
        assert [(error.code, "not applied" in error.message) for error in errors] == [("outcome_unknown", False)] * 5
        assert [error.code for error in list_write_errors(refusing.get_url())] == ["no_quorum"] * 5
