"""Connection pools across forks, threads, event loops and cancellations."""

import asyncio
import http.server
import json
import multiprocessing
import socket
import ssl
import sys
import threading
import time
from collections.abc import Iterator

import httpx
import pytest

from raftsearch import AsyncClient, Client, OutcomeUnknownError


class PortEchoHandler(http.server.BaseHTTPRequestHandler):
    """Lists the client's port as the only collection."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        body = json.dumps({"collections": [self.client_address[1]]}).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


@pytest.fixture
def echo_url() -> Iterator[str]:
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), PortEchoHandler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield f"127.0.0.1:{server.server_port}"
        server.shutdown()


def test_forked_process_opens_its_own_connection(echo_url: str) -> None:
    context = multiprocessing.get_context("fork")
    with Client(echo_url) as client:
        parent_port, results = client.list_collections(), context.Queue()
        child = context.Process(target=lambda: results.put(client.list_collections()))
        child.start()
        assert results.get(timeout=60) != parent_port
        child.join()
        assert client.list_collections() == parent_port


def test_second_event_loop_opens_its_own_connection(echo_url: str) -> None:
    client = AsyncClient(echo_url)
    assert asyncio.run(client.list_collections()) != asyncio.run(client.list_collections())


def test_waiting_thread_precedes_the_next_call_of_another(monkeypatch: pytest.MonkeyPatch) -> None:
    client, paths = Client("node.invalid", max_concurrency=1), []
    waiter = threading.Thread(target=client.list_aliases)

    def respond(_: object, request: httpx.Request) -> httpx.Response:
        paths.append(request.url.path)
        if len(paths) == 1:
            waiter.start()
            while sys._current_frames()[waiter.ident].f_code.co_name != "wait":
                time.sleep(0.001)
        return httpx.Response(200, json={"collections": [], "aliases": {}})

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", respond)
    for _ in range(3):
        client.list_collections()
    waiter.join()
    assert paths.index("/v1/aliases") == 1


async def test_queued_calls_skip_a_node_that_failed_meanwhile(monkeypatch: pytest.MonkeyPatch) -> None:
    hosts = []

    async def respond(_: object, request: httpx.Request) -> httpx.Response:
        hosts.append(request.url.host)
        await asyncio.sleep(0)
        if request.url.host == "silent.invalid":
            raise httpx.ReadTimeout("scripted")
        return httpx.Response(200, json={"collections": []})

    monkeypatch.setattr(httpx.AsyncHTTPTransport, "handle_async_request", respond)
    async with AsyncClient(["silent.invalid", "node.invalid"], max_concurrency=1) as client:
        await asyncio.gather(*(client.list_collections() for _ in range(10)))
    assert hosts.count("silent.invalid") == 1


async def test_tls_error_after_a_write_is_an_unknown_outcome(monkeypatch: pytest.MonkeyPatch) -> None:
    async def respond(*_: object) -> httpx.Response:
        raise ssl.SSLError("scripted")

    monkeypatch.setattr(httpx.AsyncHTTPTransport, "handle_async_request", respond)
    with pytest.raises(OutcomeUnknownError):
        await AsyncClient("node.invalid", retry_timeout=0).open_collection("tickets").put("1")


async def test_cancelled_call_closes_its_transport(monkeypatch: pytest.MonkeyPatch) -> None:
    open_transports = set()

    async def cancel_call(transport: object, _: object) -> httpx.Response:
        open_transports.add(transport)
        raise asyncio.CancelledError

    async def close_transport(transport: object) -> None:
        open_transports.discard(transport)

    monkeypatch.setattr(httpx.AsyncHTTPTransport, "handle_async_request", cancel_call)
    monkeypatch.setattr(httpx.AsyncHTTPTransport, "aclose", close_transport)
    with pytest.raises(asyncio.CancelledError):
        await AsyncClient("node.invalid").list_collections()
    assert not open_transports


def test_proxy_of_the_environment_gets_no_request(echo_url: str, monkeypatch: pytest.MonkeyPatch) -> None:
    with socket.socket() as refusing_proxy:
        refusing_proxy.bind(("127.0.0.1", 0))
        monkeypatch.setenv("http_proxy", f"http://127.0.0.1:{refusing_proxy.getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "")
        assert Client(echo_url, retry_timeout=0).list_collections()
        assert asyncio.run(AsyncClient(echo_url, retry_timeout=0).list_collections())
